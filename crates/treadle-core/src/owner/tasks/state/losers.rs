//! The attempts whose results have not counted. Their children may outlive both them and their tasks.

use std::collections::BTreeMap;

use crate::protocol::ids::{Attempt, AttemptId, OwnerId, RecordId};
use crate::protocol::task::Fate;

/// Beyond this many, the attempts of the oldest tasks are forgotten.
const MOST_LOSERS: usize = 1 << 16;

/// A task's serial and one of its attempts. A node may run an attempt again under the same id, so a worker narrows the key to
/// the one run that was cut short there.
type Key = (u64, Attempt, Option<OwnerId>);

#[derive(Debug, Default)]
pub struct Losers(BTreeMap<Key, Fate>);

impl Losers {
    pub fn add(&mut self, attempt_id: AttemptId) {
        self.insert(attempt_id, Fate::Lost);
    }

    pub fn insert(&mut self, attempt_id: AttemptId, fate: Fate) {
        self.insert_key(key(attempt_id, None), fate);
    }

    pub fn add_run(&mut self, attempt_id: AttemptId, worker: OwnerId) {
        self.insert_key(key(attempt_id, Some(worker)), Fate::Lost);
    }

    fn insert_key(&mut self, key: Key, fate: Fate) {
        self.0.insert(key, fate);
        if self.0.len() > MOST_LOSERS {
            self.0.pop_first();
        }
    }

    /// No attempt has won against those of a task that has failed for good.
    pub fn forget(&mut self, task: RecordId) {
        let first = |serial| (serial, Attempt(0), None);
        while let Some((&key, _)) = self.0.range(first(task.serial)..first(task.serial + 1)).next() {
            self.0.remove(&key);
        }
    }

    pub fn fate_of(&self, attempt_id: AttemptId) -> Option<Fate> {
        self.0.get(&key(attempt_id, None)).copied()
    }

    pub fn has_run(&self, attempt_id: AttemptId, worker: OwnerId) -> bool {
        self.0.contains_key(&key(attempt_id, Some(worker)))
    }
}

fn key(attempt_id: AttemptId, worker: Option<OwnerId>) -> Key {
    (attempt_id.record.serial, attempt_id.attempt, worker)
}
