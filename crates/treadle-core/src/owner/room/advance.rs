//! Tells whether a stuck job is coming nearer to its room.
//!
//! A *step* is a fall of half a result in what the owner holds, at once or bit by bit. One that follows from the owner's own work
//! starts the job's time again. Any other only puts the refusal off for a little, in case more follow. It may be a borrower
//! that reads on, but it may as well be what is left of another of the job's processes, which has just been refused.

use std::mem;

use crate::protocol::time::Time;
use crate::protocol::timing::{JOB_IS_IDLE_AFTER, WAIT_IN_DEADLOCK};

#[derive(Debug, Default)]
pub(super) struct Advance {
    /// The bytes from which the next step is measured.
    mark: u64,
    stepped_at: Option<Time>,
    has_dropped_ref: bool,
    /// When the program last dropped a ref, or a task or a call began or ended, or a task was running and not blocked.
    worked_at: Time,
}

impl Advance {
    pub fn on_ref_dropped(&mut self) {
        self.has_dropped_ref = true;
    }

    pub fn note_work(&mut self, now: Time, held: u64, has_task_changed: bool, has_running_tasks: bool) {
        if mem::take(&mut self.has_dropped_ref) || has_task_changed || has_running_tasks {
            self.worked_at = now;
        }
        // The results of tasks that were already on their way are no setback.
        if has_task_changed {
            self.mark = self.mark.max(held);
        }
    }

    pub fn measure_from(&mut self, held: u64) {
        self.mark = held;
    }

    /// Notes a step, if there has been one. Returns whether it starts the job's time again.
    pub fn has_earned_time(&mut self, now: Time, held: u64, result_bytes: u64) -> bool {
        let is_step = self.mark.saturating_sub(held) > result_bytes / 2;
        if is_step {
            (self.mark, self.stepped_at) = (held, Some(now));
        }
        is_step && now - self.worked_at < JOB_IS_IDLE_AFTER
    }

    pub fn is_being_freed(&self, now: Time) -> bool {
        self.stepped_at.is_some_and(|at| now - at < WAIT_IN_DEADLOCK)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::protocol::timing::WAIT_FOR_IDLE_JOBS;

    const RESULT: u64 = 100;

    fn holding(bytes: u64) -> Advance {
        Advance { mark: bytes, ..Advance::default() }
    }

    /// The program drops a ref after each long pause. Returns which of those start the time again.
    fn drops<const N: usize>(mut advance: Advance, held: [u64; N]) -> [bool; N] {
        let mut now = Time(0);
        held.map(|held| {
            now = now + WAIT_FOR_IDLE_JOBS / 2;
            advance.on_ref_dropped();
            advance.note_work(now, held, false, false);
            advance.has_earned_time(now, held, RESULT)
        })
    }

    #[test]
    fn a_slow_reader_earns_time_with_each_result_and_small_objects_add_up() {
        assert_eq!(drops(holding(1000), [900, 800, 770, 740, 710]), [true, true, false, true, false]);
    }

    #[test]
    fn a_program_that_drops_only_what_it_has_just_put_earns_none() {
        assert_eq!(drops(holding(1000), [1500, 1000, 1500, 990]), [false; 4]);
    }

    #[test]
    fn results_that_arrive_late_count_when_they_are_dropped() {
        let mut advance = holding(1000);
        advance.note_work(Time(0), 1500, true, false);
        assert_eq!(drops(advance, [1400]), [true]);
    }

    #[test]
    fn what_another_process_frees_only_puts_the_refusal_off() {
        let (mut advance, now) = (holding(1000), Time(0) + WAIT_FOR_IDLE_JOBS);
        advance.note_work(now, 500, false, false);
        assert!(!advance.has_earned_time(now, 500, RESULT));
        assert!(advance.is_being_freed(now + WAIT_IN_DEADLOCK / 2) && !advance.is_being_freed(now + WAIT_IN_DEADLOCK));
        // A task of this process may take long over each object that it drops.
        advance.note_work(now, 400, false, true);
        assert!(advance.has_earned_time(now, 400, RESULT));
    }
}
