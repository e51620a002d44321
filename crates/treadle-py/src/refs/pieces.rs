//! What `treadle.tables.merged(pieces)` returns: an argument whose refs become inputs that the task is given as one table.

use pyo3::exceptions::PyTypeError;
use pyo3::prelude::*;
use pyo3::types::PyTuple;
use treadle_core::protocol::ids::ObjectId;

use super::ObjectRef;
use super::lazy::LazyRefs;

#[pyclass(frozen, module = "treadle._native")]
#[derive(Debug)]
pub struct Merged {
    pub refs: Py<PyTuple>,
    pub index: u32,
    /// The task is given a list, with a table for each run of tables that could be merged, and any other value as it is.
    pub as_runs: bool,
}

#[pymethods]
impl Merged {
    #[new]
    #[pyo3(signature = (refs, index, as_runs = false))]
    fn new(refs: Py<PyTuple>, index: u32, as_runs: bool) -> Self {
        Self { refs, index, as_runs }
    }

    fn __reduce__(&self) -> PyResult<()> {
        Err(PyTypeError::new_err(
            "merged(pieces) must be a whole argument of .remote(). It cannot be put, returned or nested in another value.",
        ))
    }
}

/// Appends the ids of these refs. A task's [`LazyRefs`] may stand among them for its ref at `index`, which is then not made.
pub fn append_ids(refs: &Bound<'_, PyTuple>, index: u32, ids: &mut Vec<ObjectId>) -> PyResult<()> {
    ids.reserve(refs.len());
    for item in refs.iter_borrowed() {
        ids.push(match item.cast_exact::<LazyRefs>() {
            Ok(returns) => returns.get().id(refs.py(), index)?,
            Err(_) => item.cast_exact::<ObjectRef>()?.get().id()?,
        });
    }
    Ok(())
}
