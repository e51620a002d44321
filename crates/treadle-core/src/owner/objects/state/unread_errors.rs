//! Finds the errors of this process's tasks that were dropped before anyone read them, so that they can be shown.
//!
//! One error may be the outcome of several records, because a task fails with the error of its input, and a stream's
//! item fails with the error of its task. Those records share one `Arc`, so an error is identified by its address, and
//! it has been dropped when this list has the only reference to it.

use std::cell::Cell;
use std::ptr;
use std::sync::Arc;

use crate::Map;
use crate::protocol::failure::Failure;

/// Every tracked error is looked at on each tick, so errors beyond this many are not tracked and are never shown.
const MOST_TRACKED: usize = 10_000;

#[derive(Debug, Default)]
pub struct UnreadErrors {
    /// Nothing is tracked until the process asks for it.
    is_enabled: bool,
    /// The errors that have not been dropped, oldest first.
    errors: Vec<Arc<Failure>>,
    /// Whether each of `errors` has been read, by its address.
    is_read: Map<usize, Cell<bool>>,
}

fn address(failure: &Failure) -> usize {
    ptr::from_ref(failure).addr()
}

impl UnreadErrors {
    pub fn enable(&mut self) {
        self.is_enabled = true;
    }

    /// Notes that one of this process's records has failed. Only a task's exception and a worker's crash are tracked,
    /// because the other failures are asked for, or are reported in other ways.
    pub fn track(&mut self, failure: &Arc<Failure>) {
        let is_tracked = self.is_enabled
            && matches!(**failure, Failure::Raised(_) | Failure::WorkerCrashed { .. } | Failure::OutOfMemory { .. });
        if is_tracked && self.errors.len() < MOST_TRACKED && !self.is_read.contains_key(&address(failure)) {
            self.is_read.insert(address(failure), Cell::new(false));
            self.errors.push(failure.clone());
        }
    }

    /// Notes that the error has been raised to the program, or has been sent to another process that may raise it.
    pub fn mark_read(&self, failure: &Failure) {
        self.is_read.get(&address(failure)).into_iter().for_each(|is_read| is_read.set(true));
    }

    pub fn is_empty(&self) -> bool {
        self.errors.is_empty()
    }

    /// Forgets the errors that have been read or dropped, and returns those that were dropped unread.
    pub fn take_dropped(&mut self) -> Vec<Arc<Failure>> {
        let is_read = &mut self.is_read;
        let is_settled = |error: &mut Arc<Failure>| Arc::strong_count(error) == 1 || is_read[&address(error)].get();
        let mut settled: Vec<_> = self.errors.extract_if(.., is_settled).collect();
        settled.retain(|error| is_read.remove(&address(error)).is_some_and(|is_read| !is_read.get()));
        settled
    }

    pub fn check_invariants(&self) {
        let is_indexed = |error: &Arc<Failure>| self.is_read.contains_key(&address(error));
        assert!(self.errors.len() == self.is_read.len() && self.errors.iter().all(is_indexed), "an error has leaked");
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_error_is_returned_once_after_its_last_holder_has_dropped_it_unread() {
        let mut errors = UnreadErrors::default();
        errors.enable();
        let [read, shared] = ["read", "shared"].map(|text| Arc::new(Failure::Raised(text.into())));
        let second_holder = shared.clone();
        [&read, &shared, &second_holder, &Arc::new(Failure::EndOfStream)].into_iter().for_each(|it| errors.track(it));
        errors.mark_read(&read);
        drop((read, shared));
        assert!(errors.take_dropped().is_empty());
        errors.check_invariants();
        drop(second_holder);
        assert_eq!(errors.take_dropped(), [Arc::new(Failure::Raised("shared".into()))]);
        assert!(errors.is_empty());
    }
}
