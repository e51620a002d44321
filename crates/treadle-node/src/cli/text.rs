//! Formats tables, times and amounts for a terminal.

use comfy_table::Table;
use comfy_table::presets::NOTHING;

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

/// Lays out a table without borders. Columns are aligned by display width, so wide characters do not shift them.
pub fn table<const N: usize>(headings: [&str; N], rows: impl IntoIterator<Item = [String; N]>) -> String {
    let mut table = Table::new();
    let rows = rows.into_iter().map(|cells| cells.map(|cell| escape_controls(&cell)));
    table.load_style(NOTHING).set_header(headings).add_rows(rows);
    table.column_iter_mut().for_each(|column| _ = column.set_padding((0, 2)));
    table.trim_fmt()
}

pub fn duration(seconds: u64) -> String {
    match seconds {
        ..60 => format!("{seconds}s"),
        60..3600 => format!("{}m{:02}s", seconds / 60, seconds % 60),
        _ => format!("{}h{:02}m", seconds / 3600, seconds / 60 % 60),
    }
}

/// Formats seconds since 1970 in this machine's time zone.
pub fn time_of_day(seconds: u64) -> String {
    let time = jiff::Timestamp::from_second(seconds.try_into().unwrap_or(i64::MAX)).unwrap_or(jiff::Timestamp::MAX);
    jiff::tz::TimeZone::system().to_datetime(time).strftime("%F %T").to_string()
}

/// Indents each line of a text that another user may have written, and escapes its control characters.
pub fn indented(text: &str) -> String {
    text.lines().map(|line| format!("    {}", escape_controls(line))).collect::<Vec<_>>().join("\n")
}

pub fn amount(amount: f64) -> String {
    ((amount * 100.0).round() / 100.0).to_string()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn columns_line_up_whatever_the_width_of_their_characters() {
        let rows = [["集計", "1"], ["a\nb", ""], ["report", "2"]].map(|cells| cells.map(String::from));
        assert_eq!(table(["NAME", "N"], rows), "NAME    N\n集計    1\na\\nb\nreport  2");
    }
}
