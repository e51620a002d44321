//! The end of a job's output, together with its position in the whole output.

use serde::{Deserialize, Serialize};

/// The job history keeps about this many bytes of each job's output.
pub const KEPT_OUTPUT_BYTES: usize = 64 << 10;

/// Consecutive text from a job's output. Positions count the bytes that the job has printed since it started, so a
/// reader can tell what it has seen already and what it has missed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct OutputTail {
    /// The position of the first byte of `text`.
    pub start: u64,
    pub text: String,
}

impl OutputTail {
    pub fn end(&self) -> u64 {
        self.start.saturating_add(self.text.len() as u64)
    }

    /// Appends `text`, and forgets the oldest text beyond `kept_bytes`. Up to an eighth more is kept, so that the text
    /// is not moved on every call.
    pub fn push(&mut self, text: &str, kept_bytes: usize) {
        self.text.push_str(text);
        if self.text.len() > kept_bytes + kept_bytes / 8 {
            *self = self.range(self.end() - kept_bytes as u64, usize::MAX);
        }
    }

    /// Appends the part of `later` that this tail does not have yet. If there is a gap between the two, only `later` is
    /// kept.
    pub fn extend(&mut self, later: &Self, kept_bytes: usize) {
        if later.start > self.end() {
            *self = Self { start: later.start, text: String::new() };
        }
        self.push(&later.range(self.end(), usize::MAX).text, kept_bytes);
    }

    /// Returns up to `most_bytes` from the position `from`, or from `start` if the earlier text is forgotten.
    pub fn range(&self, from: u64, most_bytes: usize) -> Self {
        let first = self.text.ceil_char_boundary(from.saturating_sub(self.start) as usize);
        let last = self.text.floor_char_boundary(first.saturating_add(most_bytes));
        Self { start: self.start.saturating_add(first as u64), text: self.text[first..last].to_owned() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn tail(start: u64, text: &str) -> OutputTail {
        OutputTail { start, text: text.to_owned() }
    }

    #[test]
    fn old_text_is_forgotten_without_splitting_a_character() {
        let mut output = OutputTail::default();
        output.push("abc集計", 5);
        assert_eq!((&output, output.end()), (&tail(6, "計"), 9));
        assert_eq!(tail(2, "a集計").range(0, 5), tail(2, "a集"));
        assert_eq!(output.range(99, 5), tail(9, ""));
    }

    #[test]
    fn text_that_arrives_twice_is_kept_once_and_a_gap_is_not_hidden() {
        let mut output = tail(0, "one ");
        for later in [tail(4, "two "), tail(0, "one two three"), tail(4, "two ")] {
            output.extend(&later, 100);
        }
        assert_eq!(output, tail(0, "one two three"));
        output.extend(&tail(50, "ten"), 100);
        assert_eq!(output, tail(50, "ten"));
    }
}
