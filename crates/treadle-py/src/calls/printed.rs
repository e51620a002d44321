//! A driver's end of what its workers print.

use std::sync::Arc;

use pyo3::prelude::*;
use treadle_core::protocol::message::PrintedLines;

use crate::session::{self, Session};

/// Holds on to its session, so that the last lines can still be taken once that has ended.
#[pyclass(frozen, module = "treadle._native")]
#[derive(Debug)]
pub struct Printout(Arc<Session>);

#[pymethods]
impl Printout {
    #[new]
    fn new(py: Python<'_>) -> PyResult<Self> {
        session::connect::current(py).map(Self)
    }

    fn take(&self, py: Python<'_>) -> Vec<(String, bool, Vec<String>, u64)> {
        let fields = |PrintedLines { label, is_stderr, lines, omitted }| (label, is_stderr, lines, omitted);
        py.detach(|| self.0.await_printed()).into_iter().map(fields).collect()
    }
}
