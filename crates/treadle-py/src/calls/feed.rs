//! Hearing of refs as they stop being pending: what futures, `await` and `as_completed` are built on.

use std::sync::Arc;

use pyo3::prelude::*;
use treadle_core::ids::{RecordId, Ticket};
use treadle_core::time::Time;

use crate::clock;
use crate::refs::ObjectRef;
use crate::refs::ledger::Dropped;
use crate::session::waiting::{Bell, Look};
use crate::session::{self, Session};

#[pyclass(frozen, module = "treadle._native")]
#[derive(Debug)]
pub struct Feed {
    session: Arc<Session>,
    ticket: Ticket,
}

impl Feed {
    pub fn open(session: &Arc<Session>) -> PyResult<Self> {
        Ok(Self { ticket: session.with(|owner| owner.open_feed())?, session: Arc::clone(session) })
    }

    pub fn follow_all(&self, records: impl IntoIterator<Item = (RecordId, u64)>) -> PyResult<()> {
        let records = records.into_iter();
        self.session.with(|owner| records.for_each(|(record, token)| owner.follow(self.ticket, record, token)))?;
        self.session.flush_soon();
        Ok(())
    }

    /// `None` if time ran out.
    pub fn take_by(&self, py: Python<'_>, most: usize, deadline: Time) -> PyResult<Option<Vec<u64>>> {
        self.session.block_on(py, deadline, |state, visit| {
            let tokens = state.owner.take_tokens(self.ticket, most);
            if !tokens.is_empty() {
                return Look::Found(tokens);
            }
            visit.give_up_slot(&mut state.owner);
            Look::Again(Bell::Ticket(self.ticket))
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
        self.session.ledger.push(Dropped::Feed(self.ticket));
    }
}
