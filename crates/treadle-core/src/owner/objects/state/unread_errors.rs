//! Finds the failures of this process's tasks that nobody has read, so that they can be shown.
//!
//! One error may be the outcome of several records, because a task fails with the error of its input, and a stream's
//! item fails with the error of its task. Those records share one `Arc`, so an error is identified by its address, and
//! it has been dropped when this list has the only reference to it.

use std::cell::Cell;
use std::collections::VecDeque;
use std::sync::Arc;
use std::{mem, ptr};

use crate::protocol::failure::{EXITED, Failure, KILLED};
use crate::protocol::groups::GROUP_REMOVED;
use crate::protocol::ids::RecordId;
use crate::{Map, Set};

/// A tick looks at this many errors, and the next one goes on from there.
const MOST_PER_TICK: usize = 10_000;

/// Which of the unread errors nobody will read any more.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Unread {
    Dropped,
    OfLastCalls,
    All,
}

#[derive(Debug, Default)]
pub struct UnreadErrors {
    /// Only last calls are tracked until the process asks for more.
    is_enabled: bool,
    /// The errors that have not been dropped.
    errors: VecDeque<Arc<Failure>>,
    /// What is known of each of `errors`, by its address.
    states: Map<usize, State>,
    /// The serial of the first task that this process's actor submitted as it ended.
    first_last_call: Option<u64>,
    has_failed_last_call: bool,
    /// The last calls that were running when their actors ended, and so may have asked for that.
    exiting_calls: Set<RecordId>,
    /// What [`Self::take_news`] last said.
    had_any: bool,
}

#[derive(Debug, Default)]
struct State {
    is_read: Cell<bool>,
    is_of_last_call: bool,
}

fn address(failure: &Failure) -> usize {
    ptr::from_ref(failure).addr()
}

impl UnreadErrors {
    pub fn enable(&mut self) {
        self.is_enabled = true;
    }

    pub fn count_as_last_calls_from(&mut self, serial: u64) {
        self.first_last_call = Some(serial);
    }

    fn is_last_call(&self, id: RecordId) -> bool {
        self.first_last_call.is_some_and(|first| id.serial >= first)
    }

    pub fn on_actor_gone(&mut self, call: RecordId, may_have_run: bool) {
        if may_have_run && self.is_last_call(call) {
            self.exiting_calls.insert(call);
        }
    }

    /// Notes that one of this process's records has failed, unless the program has asked for that.
    pub fn track(&mut self, id: RecordId, failure: &Arc<Failure>) {
        let is_asked_for = match &**failure {
            Failure::Cancelled { .. } | Failure::CancelledWhileRunning { .. } | Failure::EndOfStream => true,
            Failure::ActorDied { actor, .. } | Failure::Unschedulable { actor: Some(actor), .. } if *actor == id => {
                true
            }
            // A last call to an actor that is gone is lost, whoever has ended that actor.
            Failure::ActorDied { reason, .. } if self.is_last_call(id) => {
                reason == EXITED && self.exiting_calls.contains(&id)
            }
            Failure::ActorDied { reason, .. } => [KILLED, EXITED, GROUP_REMOVED].contains(&reason.as_str()),
            Failure::Unschedulable { reason, .. } => reason == GROUP_REMOVED,
            _ => false,
        };
        if !is_asked_for {
            self.track_constructor(id, failure);
        }
    }

    /// An actor's record fails however the actor ends, so its owner says when that is because the constructor has failed.
    pub fn track_constructor(&mut self, id: RecordId, failure: &Arc<Failure>) {
        let is_of_last_call = self.is_last_call(id);
        if self.is_enabled || is_of_last_call {
            let state = self.states.entry(address(failure)).or_insert_with(|| {
                self.errors.push_back(failure.clone());
                State::default()
            });
            if is_of_last_call {
                (*state, self.has_failed_last_call) = (State { is_read: Cell::new(false), is_of_last_call }, true);
            }
        }
    }

    /// Notes that the error has been raised to the program, or has been sent to another process that may raise it.
    pub fn mark_read(&self, failure: &Failure) {
        self.states.get(&address(failure)).into_iter().for_each(|state| state.is_read.set(true));
    }

    pub fn is_empty(&self) -> bool {
        self.errors.is_empty()
    }

    /// Returns whether there are any errors, if that has changed since the last call.
    pub fn take_news(&mut self) -> Option<bool> {
        let has_any = !self.is_empty();
        (mem::replace(&mut self.had_any, has_any) != has_any).then_some(has_any)
    }

    /// Forgets the errors that have been read, and those of this kind. Returns the unread ones: of last calls, and the others.
    pub fn take(&mut self, which: Unread) -> (Vec<Arc<Failure>>, Vec<Arc<Failure>>) {
        let count = match which {
            Unread::Dropped => self.errors.len().min(MOST_PER_TICK),
            Unread::OfLastCalls if !mem::take(&mut self.has_failed_last_call) => 0,
            Unread::OfLastCalls | Unread::All => self.errors.len(),
        };
        let (mut of_last_calls, mut others) = (Vec::new(), Vec::new());
        for error in Vec::from_iter(self.errors.drain(..count)) {
            let State { is_read, is_of_last_call } = &self.states[&address(&error)];
            let (is_read, is_of_last_call) = (is_read.get(), *is_of_last_call);
            let is_due = which == Unread::All || (which == Unread::OfLastCalls && is_of_last_call);
            if !is_read && !is_due && Arc::strong_count(&error) > 1 {
                self.errors.push_back(error);
                continue;
            }
            self.states.remove(&address(&error));
            if is_of_last_call { &mut of_last_calls } else { &mut others }.extend((!is_read).then_some(error));
        }
        (of_last_calls, others)
    }

    pub fn check_invariants(&self) {
        let is_indexed = |error: &Arc<Failure>| self.states.contains_key(&address(error));
        assert!(self.errors.len() == self.states.len() && self.errors.iter().all(is_indexed), "an error has leaked");
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::owner::session::Context;

    #[test]
    fn an_error_is_returned_once_after_its_last_holder_has_dropped_it_unread() {
        let mut errors = UnreadErrors::default();
        errors.enable();
        let [read, shared] = ["read", "shared"].map(|text| Arc::new(Failure::Raised(text.into())));
        let id = Context::sample_worker().own_record(1);
        let second_holder = shared.clone();
        [&read, &shared, &second_holder, &Arc::new(Failure::EndOfStream)]
            .into_iter()
            .for_each(|it| errors.track(id, it));
        errors.mark_read(&read);
        drop((read, shared));
        assert!(errors.take(Unread::Dropped).1.is_empty());
        errors.check_invariants();
        drop(second_holder);
        assert_eq!(errors.take(Unread::Dropped).1, [Arc::new(Failure::Raised("shared".into()))]);
        assert!(errors.is_empty());
    }
}
