//! The attempts at functions whose results have not counted. Their children may outlive both them and their tasks.

use std::collections::BTreeMap;

use crate::protocol::ids::{Attempt, AttemptId, RecordId};
use crate::protocol::task::Fate;

/// Beyond this many, the attempts of the oldest tasks are forgotten.
const MOST_LOSERS: usize = 1 << 16;

#[derive(Debug, Default)]
pub struct Losers(BTreeMap<(u64, Attempt), Fate>);

impl Losers {
    pub fn add(&mut self, attempt_id: AttemptId) {
        self.insert(attempt_id, Fate::Lost);
    }

    pub fn insert(&mut self, attempt_id: AttemptId, fate: Fate) {
        self.0.insert((attempt_id.record.serial, attempt_id.attempt), fate);
        if self.0.len() > MOST_LOSERS {
            self.0.pop_first();
        }
    }

    /// No attempt has won against those of a task that has failed for good.
    pub fn forget(&mut self, task: RecordId) {
        while let Some((&key, _)) = self.0.range((task.serial, Attempt(0))..(task.serial + 1, Attempt(0))).next() {
            self.0.remove(&key);
        }
    }

    pub fn fate_of(&self, attempt_id: AttemptId) -> Option<Fate> {
        self.0.get(&(attempt_id.record.serial, attempt_id.attempt)).copied()
    }
}
