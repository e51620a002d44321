//! Formats tables, durations and amounts for a terminal.

use std::fmt::Write;

/// Escapes control characters. Other users write job names and logs, and must not be able to send commands to the
/// reader's terminal.
pub fn escape_controls(text: &str) -> String {
    let mut shown = String::new();
    for character in text.chars() {
        if character.is_control() && character != '\t' {
            shown.extend(character.escape_default());
        } else {
            shown.push(character);
        }
    }
    shown
}

pub fn table<const N: usize>(headings: [&str; N], rows: impl IntoIterator<Item = [String; N]>) -> String {
    let rows = rows.into_iter().map(|cells| cells.map(|cell| escape_controls(&cell)));
    let lines: Vec<_> = [headings.map(String::from)].into_iter().chain(rows).collect();
    let widths: [usize; N] =
        std::array::from_fn(|column| lines.iter().map(|cells| cells[column].chars().count()).max().unwrap_or(0));
    let pad = |cells: &[String; N]| {
        let mut line = String::new();
        cells.iter().zip(widths).for_each(|(cell, width)| _ = write!(line, "{cell:width$}  "));
        line.trim_end().to_owned()
    };
    lines.iter().map(pad).collect::<Vec<_>>().join("\n")
}

pub fn duration(seconds: u64) -> String {
    match seconds {
        ..60 => format!("{seconds}s"),
        60..3600 => format!("{}m{:02}s", seconds / 60, seconds % 60),
        _ => format!("{}h{:02}m", seconds / 3600, seconds / 60 % 60),
    }
}

pub fn amount(amount: f64) -> String {
    ((amount * 100.0).round() / 100.0).to_string()
}
