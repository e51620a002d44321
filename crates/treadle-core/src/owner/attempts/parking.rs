//! Tasks whose last attempt met a transient loss. They spend no retry, and are parked until another attempt is worth making.
//!
//! A task whose own code raised the loss waits until the source of the loss looks well to this process. It also waits
//! out an exponential backoff, because the worker may be behind a partition that this process cannot see. A task whose
//! node could not read an input has run no code, so it waits only for a short pause.
//!
//! This module decides when a task may be tried again. `faults/blocked` tells the task's waiters in the meantime.

use std::collections::VecDeque;
use std::sync::Arc;

use crate::Map;
use crate::owner::Owner;
use crate::owner::waiting::readiness::Readability;
use crate::protocol::failure::{Failure, Interruption, Loss, lost};
use crate::protocol::ids::{ObjectId, RecordId};
use crate::protocol::member::Health;
use crate::protocol::time::Time;
use crate::protocol::timing::{FORGET_AFTER, LONGEST_RETRY_PAUSE, RETRY_PAUSE};

/// By serial. A task keeps its entry from when it is first parked until it ends, so that its backoff grows.
#[derive(Debug, Default)]
pub(crate) struct ParkedTasks {
    all: Map<u64, Entry>,
    /// The tasks that are parked now, and some that have ended.
    queue: VecDeque<u64>,
    /// How many at the front of the queue have yet to be checked since the last tick.
    unchecked: usize,
}

#[derive(Debug)]
struct Entry {
    first_parked_at: Time,
    interruptions: u32,
    last_occurrence: Option<u64>,
    parking: Option<Parking>,
}

#[derive(Clone, Debug)]
pub(crate) struct Parking {
    not_before: Time,
    /// What the task's code could not reach, and why.
    source: Option<(ObjectId, Loss)>,
    /// What the task's waiters are told while it is parked.
    pub loss: Option<Arc<Failure>>,
}

impl Parking {
    /// Whether the task's code has run, so that an actor's later calls may have run too.
    pub fn has_run(&self) -> bool {
        self.source.is_some()
    }

    /// The ref that the owner holds, so that it hears how the source stands.
    fn held_object(&self) -> Option<ObjectId> {
        self.source.map(|(object, _)| object)
    }
}

impl ParkedTasks {
    pub fn get(&self, serial: u64) -> Option<&Parking> {
        if self.all.is_empty() { None } else { self.all.get(&serial)?.parking.as_ref() }
    }

    pub fn was_ever_parked(&self, serial: u64) -> bool {
        !self.all.is_empty() && self.all.contains_key(&serial)
    }

    pub fn has_expired(&self, now: Time, serial: u64) -> bool {
        self.get(serial).is_some() && now - self.all[&serial].first_parked_at >= FORGET_AFTER
    }

    /// Whether the task has raised this very error before. It is then reading the recorded outcome of a task that
    /// could not be retried, which will never change.
    fn is_repeat(&self, serial: u64, interruption: Interruption) -> bool {
        self.all.get(&serial).is_some_and(|entry| entry.last_occurrence == Some(interruption.occurrence))
    }

    /// Parks a task that is not parked. `interruption` is what its code raised, if that ran.
    fn park(&mut self, now: Time, serial: u64, interruption: Option<Interruption>, loss: Option<Arc<Failure>>) {
        let new = Entry { first_parked_at: now, interruptions: 0, last_occurrence: None, parking: None };
        let entry = self.all.entry(serial).or_insert(new);
        let mut pause = RETRY_PAUSE;
        if let Some(interruption) = interruption {
            pause = pause.saturating_mul(2_u32.saturating_pow(entry.interruptions)).min(LONGEST_RETRY_PAUSE);
            entry.interruptions = entry.interruptions.saturating_add(1);
            entry.last_occurrence = Some(interruption.occurrence);
        }
        let source = interruption.map(|it| (it.object, it.cause));
        let earlier = entry.parking.replace(Parking { not_before: now + pause, source, loss });
        debug_assert!(earlier.is_none(), "a task is parked once at a time");
        self.queue.push_back(serial);
    }

    fn unpark(&mut self, serial: u64) -> Option<Parking> {
        self.all.get_mut(&serial)?.parking.take()
    }

    fn forget(&mut self, serial: u64) -> Option<Parking> {
        if self.all.is_empty() { None } else { self.all.remove(&serial)?.parking }
    }

    pub fn tick(&mut self) {
        self.unchecked = self.queue.len();
    }

    fn next_to_check(&mut self) -> Option<u64> {
        self.unchecked = self.unchecked.checked_sub(1)?;
        self.queue.pop_front()
    }
}

impl Owner {
    /// The task's code raised `error` because of a transient loss. Returns whether the task will be run again for that.
    pub(super) fn park_interrupted_task(&mut self, id: RecordId, interruption: Interruption) -> bool {
        let task = self.task_mut(id);
        if task.template.retries == 0 || task.cancelled || self.parked.is_repeat(id.serial, interruption) {
            return false;
        }
        let loss = lost(interruption.object, interruption.cause);
        // If our own silence is over, the next attempt will succeed. If it is not, that one will be back at once.
        let may_be_over = self.is_our_own_silence(&loss) && !self.parked.was_ever_parked(id.serial);
        self.park(id, Some(interruption), (!may_be_over).then_some(loss));
        self.try_again(id);
        true
    }

    /// For a task whose attempt has just ended. Its waiters are told of `loss` while it is parked.
    pub(crate) fn park(&mut self, id: RecordId, interruption: Option<Interruption>, loss: Option<Arc<Failure>>) {
        // A backup attempt may have ended in the same way.
        if self.parked.get(id.serial).is_some() {
            return;
        }
        self.parked.park(self.now, id.serial, interruption, loss);
        if let Some(object) = self.parked.get(id.serial).and_then(Parking::held_object) {
            self.hold(&[object.span()]);
        }
        if self.parked.has_expired(self.now, id.serial) {
            self.lifetimes.unsettle(id);
        }
    }

    /// For a task that has ended, or a constructor that has succeeded.
    pub(crate) fn forget_parking(&mut self, id: RecordId) {
        if let Some(object) = self.parked.forget(id.serial).and_then(|parking| parking.held_object()) {
            self.release(object.span());
        }
    }

    pub(crate) fn check_one_parked_task(&mut self) -> bool {
        let Some(serial) = self.parked.next_to_check() else { return false };
        let Some(&Parking { not_before, source, .. }) = self.parked.get(serial) else { return true };
        if self.now < not_before || source.is_some_and(|(object, cause)| self.is_still_out_of_reach(object, cause)) {
            self.parked.queue.push_back(serial);
            return true;
        }
        if let Some(object) = self.parked.unpark(serial).and_then(|parking| parking.held_object()) {
            self.release(object.span());
        }
        self.review(self.own_record(serial));
        true
    }

    /// This is false too if the source is gone for good, since the task must then run again to meet the final error.
    fn is_still_out_of_reach(&mut self, object: ObjectId, cause: Loss) -> bool {
        let is_silent = |owner| matches!(self.health(owner), Health::Suspect | Health::GivenUp);
        match cause {
            _ if self.required_owner(object.record).is_some_and(is_silent) => true,
            Loss::ActorSilent | Loss::ActorOwnerSilent => self.is_actor_out_of_reach(object.record),
            _ => match self.readability(object) {
                Readability::Failed(failure) => failure.is_transient(),
                Readability::Doubted => true,
                Readability::Readable => self.lost_parts(object.span()).any(|(_, loss)| loss.is_transient()),
                Readability::Pending => false,
            },
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::protocol::ids::{NodeId, OwnerId};

    fn interruption(occurrence: u64) -> Interruption {
        let record = RecordId { owner: OwnerId::worker(NodeId::from_bits(1), 1), serial: 1, item: 0 };
        Interruption { object: record.object(0), cause: Loss::OwnerSilent, occurrence }
    }

    fn pause_after(parked: &mut ParkedTasks, interruption: Option<Interruption>) -> Duration {
        parked.park(Time(0), 7, interruption, None);
        parked.unpark(7).expect("it was parked").not_before - Time(0)
    }

    #[test]
    fn the_backoff_doubles_up_to_its_limit_but_only_for_a_task_whose_code_ran() {
        let mut parked = ParkedTasks::default();
        let pauses: Vec<_> = (0..100).map(|nth| pause_after(&mut parked, Some(interruption(nth)))).collect();
        assert_eq!(pauses[..2], [RETRY_PAUSE, 2 * RETRY_PAUSE]);
        assert!(pauses.is_sorted() && pauses[99] == LONGEST_RETRY_PAUSE);
        assert_eq!(pause_after(&mut parked, None), RETRY_PAUSE);
    }

    #[test]
    fn only_the_very_same_error_is_a_repeat() {
        let mut parked = ParkedTasks::default();
        assert!(!parked.is_repeat(7, interruption(1)));
        pause_after(&mut parked, Some(interruption(1)));
        assert!(parked.is_repeat(7, interruption(1)) && !parked.is_repeat(7, interruption(2)));
    }

    #[test]
    fn each_parked_task_is_checked_once_a_tick() {
        let mut parked = ParkedTasks::default();
        parked.park(Time(0), 7, None, None);
        assert_eq!(parked.next_to_check(), None);
        parked.tick();
        assert_eq!(parked.next_to_check(), Some(7));
        parked.queue.push_back(7);
        assert_eq!(parked.next_to_check(), None);
    }
}
