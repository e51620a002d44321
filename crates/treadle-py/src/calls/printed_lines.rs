//! Gives a driver the lines that its workers print.

use std::sync::Arc;

use pyo3::prelude::*;
use treadle_core::protocol::message::PrintedLines;

use crate::session::{self, Session};

/// The receiver keeps its session alive, so that the last lines can still be taken after the session has ended.
#[pyclass(frozen, module = "treadle._native")]
#[derive(Debug)]
pub struct PrintedLinesReceiver(Arc<Session>);

#[pymethods]
impl PrintedLinesReceiver {
    #[new]
    fn new(py: Python<'_>) -> PyResult<Self> {
        session::connect::current(py).map(Self)
    }

    fn take(&self, py: Python<'_>) -> Vec<(String, bool, Vec<String>, u64)> {
        let fields = |PrintedLines { label, is_stderr, lines, omitted }| (label, is_stderr, lines, omitted);
        py.detach(|| self.0.await_printed()).into_iter().map(fields).collect()
    }
}
