//! Splits a worker's output into lines, and writes them to the node's log.

use std::io::{self, Write};
use std::mem;

use rustix::pipe::PIPE_BUF;

/// A line longer than this is split. UTF-8 text is split only between characters.
const LINE_BYTES: usize = 4096;

/// The start of a line whose newline has not arrived yet.
#[derive(Default)]
pub struct PartialLine(Vec<u8>);

impl PartialLine {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Appends a chunk of output, and returns the lines that it completes.
    pub fn add(&mut self, chunk: &[u8]) -> Vec<String> {
        let mut lines = Vec::new();
        for &byte in chunk {
            let starts_a_character = byte & 0xc0 != 0x80;
            let is_full = self.0.len() >= if starts_a_character { LINE_BYTES } else { LINE_BYTES + 3 };
            if byte == b'\n' || is_full {
                lines.push(String::from_utf8_lossy(&mem::take(&mut self.0)).into_owned());
            }
            if byte != b'\n' {
                self.0.push(byte);
            }
        }
        lines
    }
}

/// Writes each line after its label. All of a node's workers share one pipe, and only a write of at most `PIPE_BUF`
/// bytes is atomic, so the lines are written in batches of that size.
pub fn write_labelled(log: &mut impl Write, label: &str, lines: &[String]) -> io::Result<()> {
    let mut batch = String::new();
    for line in lines {
        let labelled = ["(", label, ") ", line, "\n"];
        if batch.len() + labelled.iter().map(|part| part.len()).sum::<usize>() > PIPE_BUF {
            log.write_all(batch.as_bytes())?;
            batch.clear();
        }
        batch.extend(labelled);
    }
    log.write_all(batch.as_bytes())
}
