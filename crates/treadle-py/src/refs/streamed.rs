//! What `treadle.stream(refs)` returns: an argument whose refs become inputs that the task reads as it goes.

use pyo3::exceptions::PyTypeError;
use pyo3::prelude::*;
use pyo3::types::PyTuple;
use pyo3::{PyTraverseError, PyVisit};

use super::ObjectRef;
use super::lazy::LazyRefs;

#[pyclass(frozen, module = "treadle._native")]
#[derive(Debug)]
pub struct Streamed {
    pub refs: Py<PyTuple>,
    /// The worker calls this with the stream, and passes the result to the task.
    pub reader: Option<Py<PyAny>>,
    /// See [`super::pieces::append_ids`].
    pub index: u32,
}

#[pymethods]
impl Streamed {
    #[new]
    #[pyo3(signature = (refs, reader = None, index = 0))]
    fn new(refs: &Bound<'_, PyAny>, reader: Option<Py<PyAny>>, index: u32) -> PyResult<Self> {
        let not_refs = |found: &Bound<'_, PyAny>| {
            PyTypeError::new_err(format!("stream() takes a list of ObjectRefs, but found {}.", found.get_type()))
        };
        if refs.is_exact_instance_of::<ObjectRef>() {
            return Err(not_refs(refs));
        }
        let refs = refs.py().get_type::<PyTuple>().call1((refs,))?.cast_into::<PyTuple>()?;
        if let Some(item) = refs
            .iter_borrowed()
            .find(|item| !item.is_exact_instance_of::<ObjectRef>() && !item.is_exact_instance_of::<LazyRefs>())
        {
            return Err(not_refs(&item));
        }
        Ok(Self { refs: refs.unbind(), reader, index })
    }

    fn __reduce__(&self) -> PyResult<()> {
        Err(PyTypeError::new_err(
            "stream(refs) must be a whole argument of .remote(). It cannot be put, returned or nested in another value. \
             Pass the list of refs there instead.",
        ))
    }

    fn __traverse__(&self, visit: PyVisit<'_>) -> Result<(), PyTraverseError> {
        visit.call(&self.refs)?;
        visit.call(&self.reader)
    }
}
