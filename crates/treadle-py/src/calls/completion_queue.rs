//! The completion queue, which reports refs as they stop being pending.
//!
//! Futures, `await` and `as_completed` are built on it, and so are `get` and `wait` on very long lists. The caller
//! gives each ref a token, and gets each token back once. The owner keeps the queue's contents.

use std::sync::{Arc, Mutex};

use pyo3::prelude::*;
use treadle_core::Set;
use treadle_core::owner::Owner;
use treadle_core::protocol::ids::{ObjectId, OperationId, Span};
use treadle_core::protocol::time::Time;

use crate::clock;
use crate::refs::ObjectRef;
use crate::session::drop_queue::Dropped;
use crate::session::waiting::Poll;
use crate::session::{self, CHUNK, Session, WakeKey};
use crate::sync::lock;

#[pyclass(frozen, module = "treadle._native")]
#[derive(Debug)]
pub struct CompletionQueue {
    session: Arc<Session>,
    operation: OperationId,
    /// This is locked only while the session's state is.
    awaited: Mutex<Awaited>,
}

/// Says whether a thread that takes from the queue is waiting on behalf of the running function. The thread that serves
/// futures is always taking, and is doing so only while the function has a future that is not done.
#[derive(Debug, Default)]
struct Awaited {
    /// The run of a function during which the latest token was added.
    by: Option<u64>,
    /// The tokens that were added during that run, and have been neither taken nor withdrawn.
    tokens: Set<u64>,
}

impl CompletionQueue {
    fn open(session: &Arc<Session>) -> PyResult<Self> {
        let operation = session.with(|owner| owner.open_completion_queue())?;
        Ok(Self { operation, session: Arc::clone(session), awaited: Mutex::default() })
    }

    fn watch_all(&self, objects: impl IntoIterator<Item = (ObjectId, u64)>, needs_values: bool) -> PyResult<()> {
        let begins_wait = self.session.with(|owner| {
            let mut awaited = lock(&self.awaited);
            let by = owner.running_function();
            if awaited.by != by {
                *awaited = Awaited { by, tokens: Set::default() };
            }
            let is_first = by.is_some() && awaited.tokens.is_empty();
            for (object, token) in objects {
                let follow = if needs_values { Owner::follow } else { Owner::follow_as_wait_does };
                follow(owner, self.operation, object, token);
                awaited.tokens.extend(by.map(|_| token));
            }
            is_first
        })?;
        if begins_wait {
            self.session.wake(WakeKey::Operation(self.operation));
        }
        self.session.flush_soon();
        Ok(())
    }

    /// Opens a queue that watches all these spans. Each span's token is its index in `spans`.
    pub fn watching(session: &Arc<Session>, spans: &[Span]) -> PyResult<Self> {
        let (queue, mut tokens) = (Self::open(session)?, 0..);
        for chunk in spans.chunks(CHUNK) {
            queue.watch_all(chunk.iter().map(|span| span.first()).zip(&mut tokens), true)?;
        }
        Ok(queue)
    }

    pub fn operation(&self) -> OperationId {
        self.operation
    }

    /// Blocks until there are tokens, and returns at most `most` of them. Returns `None` if the deadline passes first.
    pub fn take_by(&self, py: Python<'_>, most: usize, deadline: Time) -> PyResult<Option<Vec<u64>>> {
        self.session.block_on(py, deadline, |state, guard| {
            let tokens = state.owner.take_tokens(self.operation, most);
            let mut awaited = lock(&self.awaited);
            if !tokens.is_empty() {
                tokens.iter().for_each(|token| _ = awaited.tokens.remove(token));
                return Poll::Ready(tokens);
            }
            if !awaited.tokens.is_empty() && awaited.by == state.owner.running_function() {
                guard.release_slot(&mut state.owner);
            } else {
                guard.take_slot_back(&mut state.owner);
            }
            Poll::Pending(WakeKey::Operation(self.operation))
        })
    }
}

#[pymethods]
impl CompletionQueue {
    #[new]
    fn new(py: Python<'_>) -> PyResult<Self> {
        Self::open(&session::connect::current(py)?)
    }

    #[pyo3(signature = (r#ref, token, *, needs_value = true))]
    fn watch(&self, r#ref: &ObjectRef, token: u64, needs_value: bool) -> PyResult<()> {
        self.watch_all([(r#ref.id()?, token)], needs_value)
    }

    fn unwatch(&self, r#ref: &ObjectRef, token: u64) {
        let ends_wait = self.session.with(|owner| {
            owner.unfollow(self.operation, r#ref.object().record, token);
            let tokens = &mut lock(&self.awaited).tokens;
            tokens.remove(&token) && tokens.is_empty()
        });
        // A session that has ended watches nothing.
        if ends_wait.unwrap_or(false) {
            self.session.wake(WakeKey::Operation(self.operation));
        }
    }

    #[pyo3(signature = (most, timeout = None))]
    fn take(&self, py: Python<'_>, most: usize, timeout: Option<f64>) -> PyResult<Vec<u64>> {
        Ok(self.take_by(py, most, clock::deadline(timeout)?)?.unwrap_or_default())
    }
}

impl Drop for CompletionQueue {
    fn drop(&mut self) {
        self.session.drop_queue.push(Dropped::Operation(self.operation));
    }
}
