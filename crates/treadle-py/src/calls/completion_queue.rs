//! The completion queue, which reports refs as they stop being pending.
//!
//! Futures, `await` and `as_completed` are built on it, and so are `get` and `wait` on very long lists. The caller
//! gives each ref a token, and gets each token back once. The owner keeps the queue's contents.

use std::sync::Arc;
use std::time::Duration;

use pyo3::prelude::*;
use treadle_core::owner::Owner;
use treadle_core::protocol::ids::{OperationId, RecordId, Span};
use treadle_core::protocol::time::Time;

use crate::clock;
use crate::refs::ObjectRef;
use crate::session::drop_queue::Dropped;
use crate::session::waiting::Poll;
use crate::session::{self, CHUNK, Session, WakeKey};

/// A completion queue does not report an object that is lost after it was saved. So a caller that must notice such a
/// loss also asks the owner about its objects at this interval.
pub const CHECK_FOR_LOSSES_EVERY: Duration = Duration::from_secs(2);

#[pyclass(frozen, module = "treadle._native")]
#[derive(Debug)]
pub struct CompletionQueue {
    session: Arc<Session>,
    operation: OperationId,
}

impl CompletionQueue {
    fn open(session: &Arc<Session>) -> PyResult<Self> {
        Ok(Self { operation: session.with(|owner| owner.open_completion_queue())?, session: Arc::clone(session) })
    }

    fn watch_all(&self, records: impl IntoIterator<Item = (RecordId, u64)>) -> PyResult<()> {
        let records = records.into_iter();
        self.session.with(|owner| records.for_each(|(record, token)| owner.follow(self.operation, record, token)))?;
        self.session.flush_soon();
        Ok(())
    }

    /// Opens a queue that watches all these spans. Each span's token is its index in `spans`.
    pub fn watching(session: &Arc<Session>, spans: &[Span]) -> PyResult<Self> {
        let (queue, mut tokens) = (Self::open(session)?, 0..);
        for chunk in spans.chunks(CHUNK) {
            queue.watch_all(chunk.iter().map(|span| span.record).zip(&mut tokens))?;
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
            if !tokens.is_empty() {
                return Poll::Ready(tokens);
            }
            guard.release_slot(&mut state.owner);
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

    fn watch(&self, r#ref: &ObjectRef, token: u64) -> PyResult<()> {
        self.watch_all([(r#ref.id()?.record, token)])
    }

    fn unwatch(&self, r#ref: &ObjectRef, token: u64) {
        let unfollow = |owner: &mut Owner| owner.unfollow(self.operation, r#ref.object().record, token);
        let _an_ended_session_watches_nothing = self.session.with(unfollow);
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
