//! Lends stored bytes to Python through the buffer protocol, read-only and without a copy.

use std::ffi::c_int;

use bytes::Bytes;
use pyo3::buffer::PyBuffer;
use pyo3::prelude::*;
use pyo3::types::PyMemoryView;
use pyo3::{ffi, intern};
use treadle_core::protocol::piece::ALIGNMENT;
use treadle_net::memory;

/// A view keeps its bytes alive, so an array that is made on it can outlive the ref, the session and the node.
#[pyclass(frozen, module = "treadle._native")]
#[derive(Debug)]
pub struct View(Bytes);

impl View {
    /// Makes a view for a value that keeps using the bytes. If they are in the shared arena, they are copied
    /// out first, because the arena is reused.
    pub fn long_lived(bytes: Bytes) -> PyResult<Self> {
        Ok(Self(memory::copy_out_of_arena(bytes)?))
    }

    /// Makes a view for bytes that are read only briefly, such as a pickle while it is loaded.
    pub fn temporary(bytes: Bytes) -> Self {
        Self(bytes)
    }

    /// Returns the bytes of a buffer that pickle hands back. They are copied unless the buffer is the whole of a view.
    pub fn bytes_of(buffer: &Bound<'_, PyAny>) -> PyResult<Bytes> {
        let py = buffer.py();
        if buffer.is_instance_of::<PyMemoryView>()
            && let Ok(view) = buffer.getattr(intern!(py, "obj"))?.cast::<Self>()
            && view.get().0.len() == buffer.len()?
        {
            return Ok(view.get().0.clone());
        }
        Ok(PyBuffer::<u8>::get(buffer)?.to_vec(py)?.into())
    }

    /// Returns the same bytes, copied only if they do not start at a multiple of [`ALIGNMENT`].
    pub fn aligned(bytes: Bytes) -> Bytes {
        if bytes.as_ptr().addr().is_multiple_of(ALIGNMENT) { bytes } else { Self::aligned_copy(&bytes) }
    }

    pub fn aligned_copy(bytes: &[u8]) -> Bytes {
        let mut copy = Vec::<u8>::with_capacity(bytes.len() + ALIGNMENT);
        let start = copy.as_ptr().align_offset(ALIGNMENT);
        copy.resize(start, 0);
        copy.extend_from_slice(bytes);
        Bytes::from(copy).slice(start..)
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
