//! Tells the user what a slow command is waiting for, and notices when it has ceased to advance.

use std::time::{Duration, Instant};

use treadle_node::timing::SHOW_PROGRESS_EVERY;

use super::say_meanwhile;

pub struct Progress {
    advanced_at: Instant,
    show_at: Instant,
    shown: String,
}

impl Progress {
    pub fn new() -> Self {
        Self { advanced_at: Instant::now(), show_at: Instant::now() + SHOW_PROGRESS_EVERY, shown: String::new() }
    }

    pub fn note_advance(&mut self) {
        self.advanced_at = Instant::now();
    }

    pub fn has_stalled_for(&self, time: Duration) -> bool {
        self.advanced_at.elapsed() >= time
    }

    pub fn show(&mut self, line: &str) {
        if Instant::now() >= self.show_at && line != self.shown {
            say_meanwhile(line);
            (self.show_at, self.shown) = (Instant::now() + SHOW_PROGRESS_EVERY, line.to_owned());
        }
    }
}
