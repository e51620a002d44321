//! The attempts at functions whose results have not counted. Their children may outlive both them and their tasks.

use std::collections::BTreeSet;

use crate::protocol::ids::{Attempt, AttemptId};

/// Beyond this many, the attempts of the oldest tasks are forgotten.
const MOST_LOSERS: usize = 1 << 16;

#[derive(Debug, Default)]
pub struct Losers(BTreeSet<(u64, Attempt)>);

impl Losers {
    pub fn add(&mut self, attempt_id: AttemptId) {
        self.0.insert((attempt_id.record.serial, attempt_id.attempt));
        if self.0.len() > MOST_LOSERS {
            self.0.pop_first();
        }
    }

    pub fn contains(&self, attempt_id: AttemptId) -> bool {
        self.0.contains(&(attempt_id.record.serial, attempt_id.attempt))
    }
}
