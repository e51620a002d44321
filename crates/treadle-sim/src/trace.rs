//! The log of a run's events that `replay` prints. When tracing is off, nothing is formatted.

use std::fmt::{Arguments, Write as _};

use treadle_core::protocol::time::Time;

#[derive(Debug)]
pub struct Trace(Option<String>);

impl Trace {
    pub fn new(wanted: bool) -> Self {
        Self(wanted.then(String::new))
    }

    pub fn note(&mut self, now: Time, what: Arguments) {
        if let Some(text) = &mut self.0 {
            writeln!(text, "{:4}.{:06} {what}", now.0 / 1_000_000, now.0 % 1_000_000).expect("a string has room");
        }
    }

    pub fn into_text(self) -> String {
        self.0.unwrap_or_default()
    }
}
