//! The pending records whose tasks wait, directly or through other tasks, for an input that is out of reach.
//!
//! Such a task is *delayed*. It is blocked only later, if its owner gives up on the input. An owner that falls silent in
//! between cannot say so. It therefore tells its borrowers of the delay at once, and they count from the input's fault.

use super::table::ObjectTable;
use crate::Map;
use crate::protocol::ids::RecordId;
use crate::protocol::time::Time;
use crate::protocol::timing::{DELAY_DEADLINE, SUSPECT_AFTER};

/// The delayed records that this process owns, and the borrowed ones whose owners have said that they are delayed.
#[derive(Debug, Default)]
pub struct DelayedRecords {
    all: Map<RecordId, Delay>,
}

#[derive(Debug)]
struct Delay {
    /// When the input was last known to be good.
    since: Time,
    is_overdue: bool,
}

impl DelayedRecords {
    pub fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    pub fn since(&self, id: RecordId) -> Option<Time> {
        if self.all.is_empty() { None } else { self.all.get(&id).map(|delay| delay.since) }
    }

    pub fn is_overdue(&self, id: RecordId) -> bool {
        !self.all.is_empty() && self.all.get(&id).is_some_and(|delay| delay.is_overdue)
    }

    /// Returns whether this is news. Two reports of one silence may give slightly different times for its start.
    pub fn set(&mut self, id: RecordId, since: Option<Time>) -> bool {
        match (self.since(id), since) {
            (None, None) => false,
            (Some(known), Some(since)) if since.max(known) - since.min(known) < SUSPECT_AFTER => false,
            (_, Some(since)) => {
                self.all.insert(id, Delay { since, is_overdue: false });
                true
            }
            (Some(_), None) => self.all.remove(&id).is_some(),
        }
    }

    /// Lists the delayed records that have got their outcomes.
    pub fn ended(&self, table: &ObjectTable) -> Vec<RecordId> {
        self.all.keys().copied().filter(|&id| !table[id].is_pending()).collect()
    }

    /// Returns the borrowed records that have just become overdue. A delay is forgotten at its deadline if the record's
    /// owner `answers`, since that owner has then said itself whether the record is blocked.
    pub fn tick(&mut self, now: Time, table: &ObjectTable, answers: impl Fn(RecordId) -> bool) -> Vec<RecordId> {
        let mut overdue = Vec::new();
        self.all.retain(|&id, delay| {
            let is_due = table.borrows(id) && now - delay.since >= DELAY_DEADLINE;
            let is_kept = !(is_due && answers(id));
            if is_kept && is_due && !delay.is_overdue {
                delay.is_overdue = true;
                overdue.push(id);
            }
            is_kept
        });
        overdue
    }

    pub fn check_invariants(&self, table: &ObjectTable) {
        assert!(self.all.keys().all(|&id| table.contains(id)), "a record that was removed is still delayed");
    }
}
