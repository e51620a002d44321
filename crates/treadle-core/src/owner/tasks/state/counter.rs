//! Counts this process's tasks by function, and keeps an example of each kind of failure.

use std::sync::{Arc, Weak};

use crate::Set;
use crate::protocol::failure::Failure;
use crate::protocol::progress::Progress;

#[derive(Debug, Default)]
pub struct TaskCounter {
    progress: Progress,
    changes: u64,
    is_withdrawing: bool,
    /// The places in `progress` of the functions whose repeats the user has been warned of.
    warned_of: Set<usize>,
    /// The most recent failure and its message. A failure that spreads to many dependent tasks is described only once.
    last_failure: (Weak<Failure>, String),
}

impl TaskCounter {
    pub fn progress(&self) -> &Progress {
        &self.progress
    }

    pub fn has_unended_tasks(&self) -> bool {
        self.progress.functions.iter().any(|it| it.tasks.ended() < it.tasks.submitted)
    }

    /// Returns a number that rises whenever the progress changes.
    pub fn changes(&self) -> u64 {
        self.changes
    }

    #[inline]
    pub fn on_submitted(&mut self, function: &str) {
        self.progress.counts_of(function).submitted += 1;
        self.changes += 1;
    }

    #[inline]
    pub fn on_succeeded(&mut self, function: &str) {
        self.progress.counts_of(function).succeeded += 1;
        self.changes += 1;
    }

    pub fn on_repeated(&mut self, function: &str) {
        self.progress.counts_of(function).repeated += 1;
        self.changes += 1;
    }

    /// Returns true only once for each function that is counted apart.
    pub fn should_warn_of_repeats(&mut self, function: &str) -> bool {
        self.warned_of.insert(self.progress.place_of(function))
    }

    pub fn set_withdrawing(&mut self, is_withdrawing: bool) {
        self.is_withdrawing = is_withdrawing;
    }

    pub fn on_failed(&mut self, function: &str, failure: &Arc<Failure>) {
        if self.is_withdrawing {
            self.progress.counts_of(function).submitted -= 1;
            self.changes += 1;
            return;
        }
        if self.last_failure.0.as_ptr() != Arc::as_ptr(failure) {
            self.last_failure = (Arc::downgrade(failure), Progress::shorten_message(&failure.describe()));
        }
        self.progress.counts_of(function).failed += 1;
        self.progress.add_failures(function, &self.last_failure.1, 1);
        self.changes += 1;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_failure_is_listed_with_its_own_message_even_if_the_last_one_was_dropped() {
        let mut counter = TaskCounter::default();
        for function in ["first", "second"] {
            let failure = Arc::new(Failure::WorkerCrashed { reason: format!("{function} crashed") });
            (0..3).for_each(|_| counter.on_failed(function, &failure));
        }
        let groups: Vec<_> = counter.progress().failures.iter().map(|group| (&*group.message, group.count)).collect();
        assert_eq!(groups, [("WorkerCrashedError: first crashed", 3), ("WorkerCrashedError: second crashed", 3)]);
    }
}
