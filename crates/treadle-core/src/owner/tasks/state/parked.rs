//! The tasks whose last attempt met a transient loss. Such a task spends no retry, and is parked until another attempt is
//! worth making.
//!
//! A task whose own code raised the loss waits until the source of the loss looks healthy to this process. It also waits
//! out an exponential backoff, because its worker may be behind a partition that this process cannot see. A task whose node
//! could not read an input has run no code, so it waits only for a short pause.
//!
//! A task that is retried for an exception of its own is parked for the same pause, so that a brief outage of whatever it
//! uses does not take all its retries.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use super::table::{Task, TaskTable};
use crate::owner::session::Context;
use crate::protocol::failure::{Failure, Interruption, Loss};
use crate::protocol::ids::ObjectId;
use crate::protocol::time::Time;
use crate::protocol::timing::PARTITION_BELIEVED_FOR;
use crate::protocol::timing::{FORGET_AFTER, LONGEST_RETRY_PAUSE, RETRY_PAUSE};
use crate::{Map, Set};

#[derive(Debug, Default)]
pub struct ParkedTasks {
    /// By serial. A task keeps its entry from when it is first parked until it ends, so that its backoff grows.
    all: Map<u64, Entry>,
    /// The tasks that are parked now, and some that have ended.
    queue: VecDeque<u64>,
    /// How many tasks at the front of the queue have yet to be checked since the last tick.
    unchecked: usize,
}

#[derive(Debug)]
struct Entry {
    first_parked_at: Time,
    interruptions: u32,
    /// The exceptions, crashes and lost nodes that a rerun has outlasted without a retry.
    excused_failures: u32,
    last_occurrence: Option<u64>,
    parking: Option<Parking>,
}

impl Entry {
    fn next_longer_pause(&mut self) -> Duration {
        let pause = RETRY_PAUSE.saturating_mul(2_u32.saturating_pow(self.interruptions));
        self.interruptions = self.interruptions.saturating_add(1);
        pause.min(LONGEST_RETRY_PAUSE)
    }
}

#[derive(Clone, Debug)]
pub struct Parking {
    pub not_before: Time,
    /// After this time the task's waiters are told of `loss` only while its source is seen to be out of reach.
    pub loss_believed_until: Time,
    /// The object that the task's code could not reach, and why. This process keeps a ref to that object while the task
    /// is parked, so that it hears when the object is back.
    pub source: Option<(ObjectId, Loss)>,
    /// What the task's waiters are told while it is parked.
    pub loss: Option<Arc<Failure>>,
    /// Whether the task's code ran. An actor's later calls may then have run too.
    pub has_run: bool,
}

impl ParkedTasks {
    pub fn get(&self, serial: u64) -> Option<&Parking> {
        if self.all.is_empty() { None } else { self.all.get(&serial)?.parking.as_ref() }
    }

    pub fn was_ever_parked(&self, serial: u64) -> bool {
        !self.all.is_empty() && self.all.contains_key(&serial)
    }

    pub fn excused_failures(&self, serial: u64) -> u32 {
        self.all.get(&serial).map_or(0, |entry| entry.excused_failures)
    }

    pub fn count_excused_failure(&mut self, serial: u64) {
        if let Some(entry) = self.all.get_mut(&serial) {
            entry.excused_failures = entry.excused_failures.saturating_add(1);
        }
    }

    pub fn has_expired(&self, now: Time, serial: u64) -> bool {
        self.get(serial).is_some() && now - self.all[&serial].first_parked_at >= FORGET_AFTER
    }

    /// Whether the task has raised this very error before. It is then reading the recorded outcome of a task that could
    /// not be retried, which will never change.
    pub fn is_repeat(&self, serial: u64, interruption: Interruption) -> bool {
        self.all.get(&serial).is_some_and(|entry| entry.last_occurrence == Some(interruption.occurrence))
    }

    /// Parks a task that is not parked. `interruption` is what the task's code raised, if that code ran.
    pub fn park(&mut self, now: Time, serial: u64, interruption: Option<Interruption>, loss: Option<Arc<Failure>>) {
        let new =
            Entry { first_parked_at: now, interruptions: 0, excused_failures: 0, last_occurrence: None, parking: None };
        let entry = self.all.entry(serial).or_insert(new);
        let mut pause = RETRY_PAUSE;
        if let Some(interruption) = interruption {
            pause = entry.next_longer_pause();
            entry.last_occurrence = Some(interruption.occurrence);
        }
        let source = interruption.map(|it| (it.object, it.cause));
        let earlier = entry.parking.replace(Parking {
            not_before: now + pause,
            loss_believed_until: now + PARTITION_BELIEVED_FOR,
            source,
            loss,
            has_run: source.is_some(),
        });
        debug_assert!(earlier.is_none(), "a task is parked once at a time");
        self.queue.push_back(serial);
    }

    /// Returns whether the parked task's waiters were being told of a loss until now.
    pub fn withdraw_loss(&mut self, serial: u64) -> bool {
        self.all.get_mut(&serial).and_then(|entry| entry.parking.as_mut()?.loss.take()).is_some()
    }

    /// Has the parked task's waiters told of this loss, unless they are being told of one. Returns whether it did.
    pub fn restore_loss(&mut self, serial: u64, loss: Arc<Failure>) -> bool {
        let parking = self.all.get_mut(&serial).and_then(|entry| entry.parking.as_mut());
        parking.filter(|it| it.loss.is_none()).map(|it| it.loss = Some(loss)).is_some()
    }

    /// Parks a task whose code has raised an exception that is to be retried, unless the task is parked already.
    pub fn back_off(&mut self, now: Time, serial: u64) {
        if self.get(serial).is_none() {
            self.park(now, serial, None, None);
            let parking = self.all.get_mut(&serial).and_then(|entry| entry.parking.as_mut());
            parking.expect("the task has just been parked").has_run = true;
        }
    }

    /// Does what `back_off` does, with a pause that doubles each time, for a task whose attempts are not limited in number.
    pub fn back_off_further(&mut self, now: Time, serial: u64) {
        if self.get(serial).is_none() {
            self.back_off(now, serial);
            let entry = self.all.get_mut(&serial).expect("the task has just been parked");
            let not_before = now + entry.next_longer_pause();
            entry.parking.iter_mut().for_each(|parking| parking.not_before = not_before);
        }
    }

    pub fn unpark(&mut self, serial: u64) -> Option<Parking> {
        self.all.get_mut(&serial)?.parking.take()
    }

    /// Unparks the task, and resets its backoff.
    pub fn forget(&mut self, serial: u64) -> Option<Parking> {
        if self.all.is_empty() { None } else { self.all.remove(&serial)?.parking }
    }

    pub fn start_checks(&mut self) {
        self.unchecked = self.queue.len();
    }

    pub fn has_tasks_to_check(&self) -> bool {
        self.unchecked > 0
    }

    pub fn next_to_check(&mut self) -> Option<u64> {
        self.unchecked = self.unchecked.checked_sub(1)?;
        self.queue.pop_front()
    }

    pub fn check_again_at_next_tick(&mut self, serial: u64) {
        self.queue.push_back(serial);
    }

    pub fn check_invariants(&self, ctx: &Context, table: &TaskTable) {
        let queued: Set<u64> = self.queue.iter().copied().collect();
        for (serial, entry) in &self.all {
            assert!(table.get(ctx.own_record(*serial)).is_some_and(Task::is_unfinished), "a finished task is parked");
            assert!(entry.parking.is_none() || queued.contains(serial), "a parked task would never be checked");
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::owner::samples::sample_record;

    fn interruption(occurrence: u64) -> Interruption {
        Interruption { object: sample_record(1).object(0), cause: Loss::OwnerSilent, occurrence }
    }

    fn pause_after(parked: &mut ParkedTasks, interruption: Option<Interruption>) -> Duration {
        parked.park(Time(0), 7, interruption, None);
        parked.unpark(7).expect("the task was parked").not_before - Time(0)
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
        parked.start_checks();
        assert_eq!(parked.next_to_check(), Some(7));
        parked.check_again_at_next_tick(7);
        assert_eq!(parked.next_to_check(), None);
    }
}
