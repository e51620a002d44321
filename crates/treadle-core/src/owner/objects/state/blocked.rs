//! The pending records whose tasks cannot proceed because of a transient loss, such as an input behind a partition or an
//! actor on a paused node.
//!
//! A blocked task has no outcome. Its record stays pending, and whoever waits for it, in any process, is given the transient
//! loss in the meantime. That includes the tasks that depend on it, which become blocked in their turn.

use std::sync::Arc;

use super::table::ObjectTable;
use crate::Map;
use crate::protocol::failure::Failure;
use crate::protocol::ids::{OwnerId, RecordId};
use crate::protocol::time::Time;
use crate::protocol::timing::{EXPIRE_BLOCKED_TASKS_EVERY, FORGET_AFTER, OWN_SILENCE_WITHDRAWN_WITHIN};

/// The blocked records that this process owns, and the borrowed ones whose owners have said that they are blocked.
#[derive(Debug, Default)]
pub struct BlockedRecords {
    all: Map<RecordId, BlockedRecord>,
    /// Reports that this process's own silence blocks a borrowed record. Each takes effect at the given time, unless it is
    /// withdrawn first.
    deferred: Map<RecordId, (Time, Arc<Failure>)>,
    next_expiry_check: Time,
}

#[derive(Debug)]
struct BlockedRecord {
    loss: Arc<Failure>,
    since: Time,
    /// The borrowers that have been told. Each must hear when the record is no longer blocked, even if it has dropped
    /// its ref in between.
    borrowers: Vec<OwnerId>,
}

impl BlockedRecords {
    /// The transient loss that blocks this record, if any does.
    #[inline]
    pub fn loss(&self, id: RecordId) -> Option<&Arc<Failure>> {
        if self.all.is_empty() { None } else { self.all.get(&id).map(|blocked| &blocked.loss) }
    }

    /// Blocks the record, or changes the reason why it is blocked. Returns the borrowers to tell, if this is news.
    pub fn block(
        &mut self,
        now: Time,
        id: RecordId,
        loss: &Arc<Failure>,
        borrowers: impl Iterator<Item = OwnerId>,
    ) -> Option<Vec<OwnerId>> {
        debug_assert!(loss.is_transient(), "a final failure is an outcome: {loss:?}");
        self.deferred.remove(&id);
        if self.loss(id) == Some(loss) {
            return None;
        }
        let new = || BlockedRecord { loss: loss.clone(), since: now, borrowers: borrowers.collect() };
        let blocked = self.all.entry(id).or_insert_with(new);
        blocked.loss = loss.clone();
        Some(blocked.borrowers.clone())
    }

    /// Returns the borrowers to tell, if the record was blocked.
    #[inline]
    pub fn unblock(&mut self, id: RecordId) -> Option<Vec<OwnerId>> {
        if !self.deferred.is_empty() {
            self.deferred.remove(&id);
        }
        if self.all.is_empty() { None } else { self.all.remove(&id).map(|blocked| blocked.borrowers) }
    }

    /// Keeps a report of this process's own silence aside, because its sender will most likely withdraw it soon.
    pub fn defer(&mut self, now: Time, id: RecordId, loss: Arc<Failure>) {
        self.deferred.entry(id).or_insert((now + OWN_SILENCE_WITHDRAWN_WITHIN, loss));
    }

    /// Returns the deferred reports that were not withdrawn in time.
    pub fn take_due(&mut self, now: Time) -> Vec<(RecordId, Arc<Failure>)> {
        self.deferred.extract_if(|_, (at, _)| *at <= now).map(|(id, (_, loss))| (id, loss)).collect()
    }

    /// Notes a new borrower of the record. Returns the loss to tell the borrower of, if the record is blocked.
    pub fn add_borrower(&mut self, id: RecordId, borrower: OwnerId) -> Option<Arc<Failure>> {
        let blocked = self.all.get_mut(&id)?;
        if !blocked.borrowers.contains(&borrower) {
            blocked.borrowers.push(borrower);
        }
        Some(blocked.loss.clone())
    }

    /// Whether the record has been blocked for `FORGET_AFTER`.
    pub fn has_expired(&self, now: Time, id: RecordId) -> bool {
        !self.all.is_empty() && self.all.get(&id).is_some_and(|blocked| now - blocked.since >= FORGET_AFTER)
    }

    /// Returns the records that have expired. The list is empty unless it is time to check again.
    pub fn check_expiry(&mut self, now: Time) -> Vec<RecordId> {
        if now < self.next_expiry_check {
            return Vec::new();
        }
        self.next_expiry_check = now + EXPIRE_BLOCKED_TASKS_EVERY;
        self.all.keys().copied().filter(|&id| self.has_expired(now, id)).collect()
    }

    pub fn check_invariants(&self, table: &ObjectTable) {
        let mut ids = self.all.keys().chain(self.deferred.keys());
        assert!(ids.all(|&id| table.contains(id)), "a record that was removed is still blocked");
        assert!(self.all.values().all(|blocked| blocked.loss.is_transient()), "a final failure blocks a record");
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::iter;

    use crate::owner::samples::{other_worker, sample_record};
    use crate::protocol::failure::{Loss, lost};

    #[test]
    fn every_borrower_that_was_told_of_a_block_is_told_of_its_end_and_of_nothing_twice() {
        let (mut blocked, task) = (BlockedRecords::default(), sample_record(1));
        let loss = lost(task.object(0), Loss::Unreachable);
        assert_eq!(blocked.add_borrower(task, other_worker(4)), None);
        assert_eq!(blocked.block(Time(0), task, &loss, iter::once(other_worker(2))), Some(vec![other_worker(2)]));
        assert_eq!(blocked.block(Time(0), task, &loss, iter::once(other_worker(2))), None);
        assert_eq!(blocked.add_borrower(task, other_worker(3)), Some(loss));
        assert_eq!(blocked.unblock(task), Some(vec![other_worker(2), other_worker(3)]));
        assert_eq!(blocked.unblock(task), None);
    }

    #[test]
    fn a_change_of_cause_does_not_put_off_the_expiry() {
        let (mut blocked, task) = (BlockedRecords::default(), sample_record(1));
        blocked.block(Time(0), task, &lost(task.object(0), Loss::Unreachable), iter::empty());
        let halfway = Time(0) + FORGET_AFTER / 2;
        blocked.block(halfway, task, &lost(task.object(0), Loss::OwnerSilent), iter::empty());
        assert_eq!(blocked.check_expiry(halfway), []);
        assert_eq!(blocked.check_expiry(Time(0) + FORGET_AFTER), [task]);
    }
}
