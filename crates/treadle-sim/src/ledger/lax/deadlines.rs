//! Nobody waits for ever, and nobody waits more than 30 s for what has been lost.

use std::time::Duration;

use treadle_core::failure::{Failure, Loss};
use treadle_core::ids::{ObjectId, OwnerId};
use treadle_core::time::Time;

use super::{Harm, HarmKind};
use crate::ledger::{Ledger, Waiter};

const PATIENCE: Duration = Duration::from_secs(30);

impl Ledger {
    pub fn check_not_overdue_laxly(&self, reader: OwnerId, waiter: &Waiter) {
        let resumed = self.lives[&reader.into()].paused_until;
        let since = waiter.since.max(self.last_fault).max(resumed);
        if self.now - since <= PATIENCE || self.job_has_ended(reader) && !reader.is_driver() {
            return;
        }
        let lost = |object: &ObjectId| {
            let orphaned = |object: ObjectId| self.now - self.owner_lost_at(object) > PATIENCE;
            let never_made = |input: ObjectId| !self.was_made(input) && orphaned(input);
            self.ready_since(*object).is_none()
                && (orphaned(*object) || self.ancestry(*object).into_iter().any(never_made))
        };
        let long_ready = |object| self.ready_since(object).is_some_and(|since| self.now - since > PATIENCE);
        let all_ready = !waiter.objects.is_empty() && waiter.objects.iter().copied().all(long_ready);
        let overdue = all_ready || waiter.needs_all && waiter.objects.iter().any(lost);
        let node_resumed = self.lives[&reader.home.into()].paused_until;
        let frozen = !reader.is_driver() && self.now - node_resumed <= PATIENCE;
        assert!(!overdue || frozen, "a waiter had no answer in 30 s: {reader:?} {waiter:?}");

        let stalled = self.now - self.last_activity > PATIENCE && !self.work_may_be_held_up(reader);
        assert!(!stalled, "no progress: {reader:?} {waiter:?}");
    }

    /// A waiter on a task that has had no turn is not overdue by the above, so the error is timed too, when it comes.
    pub(crate) fn check_told_in_time(&self, reader: OwnerId, asked: Time, failure: &Failure) {
        // Damage is found only by a read, and a cut between two other nodes only by a task that is sent to one.
        let needs_a_read =
            |harm: &Harm| harm.kind == HarmKind::Rot || harm.kind == HarmKind::Silence && harm.beyond_promise;
        if matches!(failure, Failure::Lost { cause: Loss::Unreachable, .. }) && !self.harms.iter().any(needs_a_read) {
            let resumed = self.lives.values().map(|life| life.paused_until).max().unwrap_or_default();
            // A drain does its harm when the node leaves, which may be long after it was asked to.
            let left =
                self.nodes().filter_map(|node| Some(self.lives[&node.into()].ended?.0)).max().unwrap_or_default();
            let waited = self.now - asked.max(self.last_fault).max(resumed).max(left);
            assert!(waited <= PATIENCE, "a waiter was told late: {reader:?} of {failure:?}, after {waited:?}");
        }
    }

    /// Now, if it has not been.
    fn owner_lost_at(&self, object: ObjectId) -> Time {
        self.lives[&object.record.owner.into()].ended.map_or(self.now, |(time, _)| time)
    }

    /// Tasks may wait for a fault to end if they have nowhere to run until then, or if their job is cut off.
    fn work_may_be_held_up(&self, reader: OwnerId) -> bool {
        let lately = self.now.earlier_by(PATIENCE);
        let driver = self.lives[&reader.into()].driver.unwrap_or(reader);
        let nowhere_to_run = self.harms.iter().any(|harm| harm.beyond_promise) && lately <= self.calm_from;
        nowhere_to_run || self.was_silenced(reader, lately) || self.was_silenced(driver, lately)
    }
}
