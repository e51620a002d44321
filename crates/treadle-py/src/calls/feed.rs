//! Hearing of refs as they stop being pending: what futures, `await` and `as_completed` are built on.

use std::sync::Arc;
use std::time::Duration;

use pyo3::prelude::*;
use treadle_core::protocol::ids::{OperationId, RecordId, Span};
use treadle_core::protocol::time::Time;

use crate::clock;
use crate::refs::ObjectRef;
use crate::refs::ledger::Dropped;
use crate::session::waiting::{Bell, Look};
use crate::session::{self, CHUNK, Session};

/// A feed says nothing of an object that is lost after it was saved, so whoever waits on one also looks this often.
pub const LOOK_AGAIN_AFTER: Duration = Duration::from_secs(2);

#[pyclass(frozen, module = "treadle._native")]
#[derive(Debug)]
pub struct Feed {
    session: Arc<Session>,
    operation: OperationId,
}

impl Feed {
    fn open(session: &Arc<Session>) -> PyResult<Self> {
        Ok(Self { operation: session.with(|owner| owner.open_feed())?, session: Arc::clone(session) })
    }

    fn follow_all(&self, records: impl IntoIterator<Item = (RecordId, u64)>) -> PyResult<()> {
        let records = records.into_iter();
        self.session.with(|owner| records.for_each(|(record, token)| owner.follow(self.operation, record, token)))?;
        self.session.flush_soon();
        Ok(())
    }

    /// Each span's token is its place in the list.
    pub fn following(session: &Arc<Session>, spans: &[Span]) -> PyResult<Self> {
        let (feed, mut tokens) = (Self::open(session)?, 0..);
        for chunk in spans.chunks(CHUNK) {
            feed.follow_all(chunk.iter().map(|span| span.record).zip(&mut tokens))?;
        }
        Ok(feed)
    }

    pub fn operation(&self) -> OperationId {
        self.operation
    }

    /// `None` if time ran out.
    pub fn take_by(&self, py: Python<'_>, most: usize, deadline: Time) -> PyResult<Option<Vec<u64>>> {
        self.session.block_on(py, deadline, |state, visit| {
            let tokens = state.owner.take_tokens(self.operation, most);
            if !tokens.is_empty() {
                return Look::Found(tokens);
            }
            visit.give_up_slot(&mut state.owner);
            Look::Again(Bell::OperationId(self.operation))
        })
    }
}

#[pymethods]
impl Feed {
    #[new]
    fn new(py: Python<'_>) -> PyResult<Self> {
        Self::open(&session::connect::current(py)?)
    }

    fn follow(&self, r#ref: &ObjectRef, token: u64) -> PyResult<()> {
        self.follow_all([(r#ref.id()?.record, token)])
    }

    #[pyo3(signature = (most, timeout = None))]
    fn take(&self, py: Python<'_>, most: usize, timeout: Option<f64>) -> PyResult<Vec<u64>> {
        Ok(self.take_by(py, most, clock::deadline(timeout)?)?.unwrap_or_default())
    }
}

impl Drop for Feed {
    fn drop(&mut self) {
        self.session.ledger.push(Dropped::OperationId(self.operation));
    }
}
