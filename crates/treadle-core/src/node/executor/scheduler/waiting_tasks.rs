//! Limits the workers that a job starts while its earlier tasks wait.
//!
//! A task that waits lends out its CPUs but keeps its process, so tasks that all wait for one busy actor would each get a
//! process. A plain limit would deadlock, because the waiting tasks may need the task that is held back. So there are two
//! ways past the limit. Only waiting tasks that are nested at least as deeply count against a task, so a child never waits
//! for its ancestors. And the limit rises whenever none of the waiting tasks has ended for a while. The ends of more
//! deeply nested tasks put that off only for a limited time, because their waiting parents may replace them for ever.

use std::time::Duration;

use crate::Map;
use crate::protocol::ids::AttemptId;
use crate::protocol::time::Time;
use crate::protocol::timing::{
    LEAST_PATIENCE_WHEN_MEMORY_IS_SHORT, LEAST_PATIENCE_WITH_WAITERS, MOST_PATIENCE_WITH_WAITERS,
};

/// The limit begins at this many waiting tasks for each CPU, or at `LEAST_LIMIT` if that is more.
const LIMIT_PER_CPU: usize = 8;
const LEAST_LIMIT: usize = 32;

#[derive(Debug, Default)]
pub(super) struct WaitingTasks {
    /// The running tasks that have waited at some time, each with its depth.
    depths: Map<AttemptId, u16>,
    limit: usize,
    longest_recent_gap: Duration,
    /// When a waiting task last ended, or the first began to wait.
    progressed_at: Time,
    /// For each depth, when a waiting task of that depth last ended.
    ended_at: Map<u16, Time>,
    raised_at: Time,
    is_memory_short: bool,
}

impl WaitingTasks {
    pub fn add(&mut self, now: Time, cpus: usize, attempt_id: AttemptId, depth: u16) {
        if self.depths.is_empty() {
            *self = Self {
                limit: LEAST_LIMIT.max(LIMIT_PER_CPU * cpus),
                progressed_at: now,
                raised_at: now,
                ..Self::default()
            };
        }
        self.depths.insert(attempt_id, depth);
    }

    /// Call this when a task leaves its worker, whether or not it has waited.
    pub fn remove(&mut self, now: Time, attempt_id: AttemptId) {
        if let Some(depth) = self.depths.remove(&attempt_id) {
            self.ended_at.insert(depth, now);
            self.longest_recent_gap = (now - self.progressed_at).max(self.longest_recent_gap * 7 / 8);
            self.progressed_at = now;
        }
    }

    /// While memory is short, the limit stays where the job has got to, and rises only slowly.
    pub fn set_memory_short(&mut self, cpus: usize, is_short: bool) {
        self.is_memory_short = is_short;
        if is_short {
            self.limit = self.limit.min(self.depths.len().max(cpus).max(1));
        }
    }

    /// Returns when a task of this depth may have a new worker, or `None` if the limit does not apply to it.
    pub fn holds_back_until(&self, depth: u16) -> Option<Time> {
        let counted = || self.depths.values().filter(|&&other| other >= depth).count();
        if self.depths.len() < self.limit.max(1) || counted() < self.limit {
            return None;
        }
        let ends = self.ended_at.iter().filter(|&(&other, _)| other <= depth).map(|(_, &at)| at);
        Some(self.stalled_at().min(ends.fold(self.raised_at, Time::max) + MOST_PATIENCE_WITH_WAITERS))
    }

    /// Returns when the waiting tasks will count as stalled, unless one of them ends before then.
    fn stalled_at(&self) -> Time {
        let least =
            if self.is_memory_short { LEAST_PATIENCE_WHEN_MEMORY_IS_SHORT } else { LEAST_PATIENCE_WITH_WAITERS };
        self.progressed_at.max(self.raised_at) + (2 * self.longest_recent_gap).clamp(least, MOST_PATIENCE_WITH_WAITERS)
    }

    pub fn on_worker_started(&mut self, now: Time, depth: u16) {
        if self.holds_back_until(depth).is_some() {
            let step = if self.is_memory_short || now < self.stalled_at() { 1 } else { self.limit.div_ceil(4) };
            (self.limit, self.raised_at) = (self.limit + step, now);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::node::testing::attempt;

    fn at_the_limit() -> WaitingTasks {
        let mut waiting = WaitingTasks::default();
        (0..LEAST_LIMIT as u64).for_each(|serial| waiting.add(Time(0), 2, attempt(serial), 1));
        waiting
    }

    #[test]
    fn a_child_is_not_held_back_and_a_sibling_only_until_nothing_has_ended_for_a_while() {
        let mut waiting = at_the_limit();
        assert_eq!(
            [2, 1].map(|depth| waiting.holds_back_until(depth)),
            [None, Some(Time(0) + LEAST_PATIENCE_WITH_WAITERS)]
        );
        waiting.on_worker_started(Time(0) + LEAST_PATIENCE_WITH_WAITERS, 1);
        assert_eq!(waiting.holds_back_until(1), None);
    }

    #[test]
    fn tasks_that_end_slowly_but_steadily_do_not_raise_the_limit() {
        let (mut waiting, gap) = (at_the_limit(), Duration::from_secs(1));
        waiting.remove(Time(0) + gap, attempt(0));
        waiting.add(Time(0) + gap, 2, attempt(99), 1);
        assert!(waiting.holds_back_until(1) > Some(Time(0) + 2 * gap));
    }
}
