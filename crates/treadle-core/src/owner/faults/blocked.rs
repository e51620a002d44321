//! Tasks that cannot go on because of a transient loss, such as an input behind a partition or an actor on a paused node.
//!
//! A blocked task has no outcome. Its record stays pending, and whoever waits for it, in any process, is given the
//! transient loss in the meantime. That includes its dependents, which become blocked in their turn.
//!
//! This module keeps which records are blocked, and tells their waiters of each change. `tasks/review` decides whether a
//! task is blocked. A task that has been blocked for [`FORGET_AFTER`], and whose result nobody holds, is dropped.

use std::sync::Arc;

use crate::Map;
use crate::owner::Owner;
use crate::protocol::failure::Failure;
use crate::protocol::ids::{OwnerId, RecordId};
use crate::protocol::message::OwnerToOwner;
use crate::protocol::time::Time;
use crate::protocol::timing::{EXPIRE_BLOCKED_TASKS_EVERY, FORGET_AFTER, OWN_SILENCE_WITHDRAWN_WITHIN};

/// The blocked records that this process owns, and the borrowed ones whose owners have said that they are blocked.
#[derive(Debug, Default)]
pub(crate) struct BlockedRecords {
    all: Map<RecordId, Blocked>,
    /// Reports of our own silence, and when each takes effect unless it is withdrawn first.
    deferred: Map<RecordId, (Time, Arc<Failure>)>,
    next_expiry_check: Time,
}

#[derive(Debug)]
struct Blocked {
    loss: Arc<Failure>,
    since: Time,
    /// The borrowers that have been told. Each must hear of the end, even if it has dropped its ref in between.
    borrowers: Vec<OwnerId>,
}

impl BlockedRecords {
    /// The transient loss that blocks this record, if any does.
    pub fn loss(&self, id: RecordId) -> Option<&Arc<Failure>> {
        if self.all.is_empty() { None } else { self.all.get(&id).map(|blocked| &blocked.loss) }
    }

    /// Blocks the record, or changes the reason why it is blocked. Returns the borrowers to tell, if this is news.
    fn block(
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
        let new = || Blocked { loss: loss.clone(), since: now, borrowers: borrowers.collect() };
        let blocked = self.all.entry(id).or_insert_with(new);
        blocked.loss = loss.clone();
        Some(blocked.borrowers.clone())
    }

    /// Returns the borrowers to tell, if the record was blocked.
    pub fn unblock(&mut self, id: RecordId) -> Option<Vec<OwnerId>> {
        if !self.deferred.is_empty() {
            self.deferred.remove(&id);
        }
        if self.all.is_empty() { None } else { self.all.remove(&id).map(|blocked| blocked.borrowers) }
    }

    /// Notes a new borrower of the record. Returns the loss to tell it of, if the record is blocked.
    pub fn add_borrower(&mut self, id: RecordId, borrower: OwnerId) -> Option<Arc<Failure>> {
        let blocked = self.all.get_mut(&id)?;
        if !blocked.borrowers.contains(&borrower) {
            blocked.borrowers.push(borrower);
        }
        Some(blocked.loss.clone())
    }

    fn has_expired(&self, now: Time, id: RecordId) -> bool {
        !self.all.is_empty() && self.all.get(&id).is_some_and(|blocked| now - blocked.since >= FORGET_AFTER)
    }

    /// The records that have been blocked for [`FORGET_AFTER`]. The list is empty unless it is time to check again.
    fn check_expiry(&mut self, now: Time) -> Vec<RecordId> {
        if now < self.next_expiry_check {
            return Vec::new();
        }
        self.next_expiry_check = now + EXPIRE_BLOCKED_TASKS_EVERY;
        self.all.keys().copied().filter(|&id| self.has_expired(now, id)).collect()
    }
}

impl Owner {
    /// Says what blocks a record now, if anything does, and tells its waiters if that has changed.
    pub(crate) fn set_blocked_by(&mut self, id: RecordId, loss: Option<Arc<Failure>>) {
        let news = match &loss {
            Some(loss) => {
                let concerns_borrowers = self.block_concerns_borrowers(id);
                self.blocked.block(self.now, id, loss, self.borrowers.of(id).filter(|_| concerns_borrowers))
            }
            None => self.blocked.unblock(id),
        };
        let Some(borrowers) = news else { return };
        for borrower in borrowers {
            self.tell_owner(borrower, OwnerToOwner::RecordBlocked { record: id, loss: loss.clone() });
        }
        self.fire_local_watchers(id);
        if let Some(task) = self.task(id) {
            task.target.actor().into_iter().for_each(|actor| self.callers.stir(actor));
            for item in self.awaited_items(id) {
                self.set_blocked_by(item, loss.clone());
            }
        }
    }

    /// A task that is run again can be blocked while its record is saved. A borrower that has not yet asked for that record
    /// would fail its reads, although a replica may be within reach. It hears of a saved record's loss separately.
    pub(crate) fn block_concerns_borrowers(&self, id: RecordId) -> bool {
        self.records.get(&id).is_none_or(|record| record.is_pending())
    }

    /// The owner of a borrowed record says that it is blocked, or that it no longer is.
    pub(crate) fn on_borrowed_record_blocked(&mut self, id: RecordId, loss: Option<Arc<Failure>>) {
        match loss {
            _ if !self.records.contains_key(&id) => {}
            Some(loss) if self.is_our_own_silence(&loss) => {
                self.blocked.deferred.entry(id).or_insert((self.now + OWN_SILENCE_WITHDRAWN_WITHIN, loss));
            }
            loss => self.set_blocked_by(id, loss),
        }
    }

    /// Whether this loss is that another process could not hear this one. Such a report usually dates from a pause that
    /// has just ended, and must then cost no error. But it can also come across a partition that is open one way.
    pub(crate) fn is_our_own_silence(&self, loss: &Failure) -> bool {
        matches!(*loss, Failure::Lost { object, cause } if cause.is_owners_silence() && object.record.owner == self.id)
    }

    pub(crate) fn tend_blocked_records(&mut self) {
        let due: Vec<_> = self.blocked.deferred.extract_if(|_, (at, _)| *at <= self.now).collect();
        due.into_iter().for_each(|(id, (_, loss))| self.set_blocked_by(id, Some(loss)));
        // These are dropped if nobody holds their results any more.
        self.blocked.check_expiry(self.now).into_iter().for_each(|id| self.lifetimes.unsettle(id));
    }

    /// Drops an unfinished task whose result nobody holds, if it has been blocked for too long.
    pub(crate) fn drop_if_long_blocked(&mut self, id: RecordId) {
        if self.blocked.has_expired(self.now, id) || self.parked.has_expired(self.now, id.serial) {
            self.fail(id, Arc::new(Failure::Cancelled { task: id }));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::iter;

    use super::*;
    use crate::owner::Status;
    use crate::protocol::failure::{Loss, lost};
    use crate::protocol::ids::NodeId;
    use crate::protocol::member::Member;

    fn process(nth: u32) -> OwnerId {
        OwnerId::worker(NodeId::from_bits(1), nth)
    }

    fn task() -> RecordId {
        RecordId { owner: process(1), serial: 1, item: 0 }
    }

    #[test]
    fn every_borrower_that_was_told_of_a_block_is_told_of_its_end_and_of_nothing_twice() {
        let (mut blocked, loss) = (BlockedRecords::default(), lost(task().object(0), Loss::Unreachable));
        assert_eq!(blocked.add_borrower(task(), process(4)), None);
        assert_eq!(blocked.block(Time(0), task(), &loss, iter::once(process(2))), Some(vec![process(2)]));
        assert_eq!(blocked.block(Time(0), task(), &loss, iter::once(process(2))), None);
        assert_eq!(blocked.add_borrower(task(), process(3)), Some(loss));
        assert_eq!(blocked.unblock(task()), Some(vec![process(2), process(3)]));
        assert_eq!(blocked.unblock(task()), None);
    }

    #[test]
    fn a_report_of_our_own_silence_reaches_our_waiters_only_if_it_is_not_soon_withdrawn() {
        for is_withdrawn in [false, true] {
            let mut owner = Owner::worker(process(2), Member::sample(NodeId::from_bits(1)), 0, Time(0));
            owner.hold(&[task().span(0..1)]);
            let loss = lost(owner.own_record(1).object(0), Loss::OwnerSilent);
            owner.on_borrowed_record_blocked(task(), Some(loss.clone()));
            assert_eq!(owner.status(task()), Status::Pending);
            if is_withdrawn {
                owner.on_borrowed_record_blocked(task(), None);
            }
            owner.now = Time(0) + OWN_SILENCE_WITHDRAWN_WITHIN;
            owner.tend_blocked_records();
            assert_eq!(owner.status(task()), if is_withdrawn { Status::Pending } else { Status::Failed(loss) });
        }
    }

    #[test]
    fn a_change_of_cause_does_not_put_off_the_expiry() {
        let (mut blocked, object) = (BlockedRecords::default(), task().object(0));
        blocked.block(Time(0), task(), &lost(object, Loss::Unreachable), iter::empty());
        let halfway = Time(0) + FORGET_AFTER / 2;
        blocked.block(halfway, task(), &lost(object, Loss::OwnerSilent), iter::empty());
        assert_eq!(blocked.check_expiry(halfway), []);
        assert_eq!(blocked.check_expiry(Time(0) + FORGET_AFTER), [task()]);
    }
}
