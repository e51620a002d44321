//! Lends stored bytes to Python, uncopied and read-only.

use std::ffi::c_int;

use bytes::Bytes;
use pyo3::ffi;
use pyo3::prelude::*;
use pyo3::types::PyMemoryView;
use treadle_net::memory;

/// It owns its bytes, so an array made on it outlives the ref, the session and the node.
#[pyclass(frozen, module = "treadle._native")]
#[derive(Debug)]
pub struct View(Bytes);

impl View {
    /// For a value that goes on using these bytes.
    pub fn lasting(bytes: Bytes) -> PyResult<Self> {
        Ok(Self(memory::to_keep(bytes)?))
    }

    /// For a pickle, which is only read while it is loaded.
    pub fn brief(bytes: Bytes) -> Self {
        Self(bytes)
    }

    pub fn into_memoryview(self, py: Python<'_>) -> PyResult<Bound<'_, PyMemoryView>> {
        PyMemoryView::from(Bound::new(py, self)?.as_any())
    }
}

#[pymethods]
impl View {
    /// # Safety
    ///
    /// `view` must be valid for writing, as it is when Python calls this.
    unsafe fn __getbuffer__(slf: Bound<'_, Self>, view: *mut ffi::Py_buffer, flags: c_int) -> PyResult<()> {
        const READ_ONLY: c_int = 1;
        let bytes = &slf.get().0;
        let (start, length) = (bytes.as_ptr().cast_mut().cast(), bytes.len() as ffi::Py_ssize_t);
        // SAFETY: Python gives a valid `view`. The call makes it hold a reference to `slf`, whose bytes never move or
        // change, and refuses any request for write access.
        match unsafe { ffi::PyBuffer_FillInfo(view, slf.as_ptr(), start, length, READ_ONLY, flags) } {
            0 => Ok(()),
            _ => Err(PyErr::fetch(slf.py())),
        }
    }
}
