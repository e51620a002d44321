//! The iterator that a task is given for a `treadle.tables.batches` argument.
//!
//! How many pieces the node sends at a time depends on faults, so they are grouped again here, by their sizes alone.

use std::iter;

use pyo3::prelude::*;

use super::input_stream::{InputStream, not_the_end};
use crate::session;
use crate::values::partitioned::{self, Group};
use crate::values::piece_list::PieceList;

#[pyclass(module = "treadle._native")]
#[derive(Debug)]
pub struct TableBatches {
    stream: Py<InputStream>,
    received: PieceList,
    /// It outlasts a read that raises, so that the task may ask again after a transient error.
    group: Group,
}

#[pymethods]
impl TableBatches {
    #[new]
    fn new(stream: Py<InputStream>) -> Self {
        Self { stream, received: PieceList::default(), group: Group::default() }
    }

    fn __iter__(slf: Py<Self>) -> Py<Self> {
        slf
    }

    fn __next__<'py>(&mut self, py: Python<'py>) -> PyResult<Option<Bound<'py, PyAny>>> {
        while !self.group.fill(&mut iter::from_fn(|| self.received.take(py))) {
            let Some(received) = self.stream.get().next_batch(py)? else { break };
            self.received = received;
        }
        if self.group.pieces.is_empty() {
            return Ok(None);
        }
        let (pieces, session) = (self.group.pieces.iter().map(|it| it.clone_ref(py)), session::connect::current(py)?);
        let table = partitioned::merge(py, &session, pieces).map_err(|error| not_the_end(py, error))?;
        self.group = Group::default();
        Ok(Some(table))
    }
}
