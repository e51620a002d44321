//! From bytes to lines, and from lines to the node's log.

use std::io::{self, Write};
use std::mem;

use rustix::pipe::PIPE_BUF;

/// A longer line is split, between two characters if it is text.
const LINE_BYTES: usize = 4096;

/// The start of a line whose end has not come.
#[derive(Default)]
pub struct Unfinished(Vec<u8>);

impl Unfinished {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns the lines that are then complete.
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

/// All of a node's workers share one pipe, which keeps a write in one piece only up to `PIPE_BUF`.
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
