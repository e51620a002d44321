//! Lends stored bytes to Python through the buffer protocol. Large values are not copied.

use std::ffi::c_int;

use bytes::Bytes;
use pyo3::buffer::{PyBuffer, PyUntypedBuffer};
use pyo3::prelude::*;
use pyo3::types::PyMemoryView;
use pyo3::{ffi, intern};
use treadle_core::protocol::piece::ALIGNMENT;
use treadle_net::memory;

use super::format::RELEASE_GIL_FROM_BYTES;
use crate::hooks::Problem;

/// Returns the same bytes in memory that belongs to one decoded value alone. Some of NumPy's and pandas' functions
/// write to an array even if it is read-only, and that must neither change the saved object nor crash the process.
pub fn make_private(py: Python<'_>, bytes: &[u8]) -> PyResult<Bytes> {
    let make = || memory::private_view(bytes);
    if bytes.len() < RELEASE_GIL_FROM_BYTES { make() } else { py.detach(make) }?.ok_or_else(|| {
        Problem::OutOfMemory.error(
            "This process keeps too many large arrays or tables that it has read, or slices of them, and each takes \
             one of the memory mappings that the kernel allows. Keep a copy() of a small slice, or raise \
             vm.max_map_count.",
        )
    })
}

/// A view keeps its bytes alive, so an array that is made on it can outlive the ref, the session and the node.
#[pyclass(frozen, module = "treadle._native")]
#[derive(Debug)]
pub struct View {
    bytes: Bytes,
    access: Access,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Access {
    /// Others may read the same memory.
    Shared,
    /// The memory came from [`make_private`], and is lent as read-only.
    Private,
    /// The memory came from [`make_private`], and is lent as writable.
    Writable,
}

impl View {
    /// Makes a view for a value that keeps using the bytes, which must have come from [`make_private`].
    pub fn private(bytes: Bytes) -> Self {
        Self { bytes, access: Access::Private }
    }

    /// Does what [`Self::private`] does, for a value that may be changed.
    pub fn writable(bytes: Bytes) -> Self {
        Self { bytes, access: Access::Writable }
    }

    /// Makes a view for bytes that are read only briefly, such as a pickle while it is loaded.
    pub fn temporary(bytes: Bytes) -> Self {
        Self { bytes, access: Access::Shared }
    }

    /// Returns the bytes of a buffer that pickle hands back. They are copied unless the buffer is a whole private view.
    pub fn bytes_of(buffer: &Bound<'_, PyAny>) -> PyResult<Bytes> {
        let py = buffer.py();
        if buffer.is_instance_of::<PyMemoryView>()
            && let Ok(view) = buffer.getattr(intern!(py, "obj"))?.cast::<Self>()
            && view.get().access != Access::Shared
            && view.get().bytes.len() == buffer.len()?
        {
            return Ok(view.get().bytes.clone());
        }
        Ok(PyBuffer::<u8>::get(buffer)?.to_vec(py)?.into())
    }

    /// Returns the same bytes, copied only if they do not start at a multiple of [`ALIGNMENT`].
    pub fn aligned(bytes: Bytes) -> Bytes {
        if bytes.as_ptr().addr().is_multiple_of(ALIGNMENT) { bytes } else { Self::aligned_copy(&bytes) }
    }

    fn aligned_copy(bytes: &[u8]) -> Bytes {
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
        let Self { bytes, access } = slf.get();
        let is_read_only = c_int::from(*access != Access::Writable);
        let (start, length) = (bytes.as_ptr().cast_mut().cast(), bytes.len() as ffi::Py_ssize_t);
        // SAFETY: Python gives a valid `view`. The call makes it hold a reference to `slf`, whose bytes never move. It
        // grants write access only to writable memory that nothing else reads.
        match unsafe { ffi::PyBuffer_FillInfo(view, slf.as_ptr(), start, length, is_read_only, flags) } {
            0 => Ok(()),
            _ => Err(PyErr::fetch(slf.py())),
        }
    }
}

/// Returns a writable view of a contiguous NumPy array's items, if the array was decoded in place.
#[pyfunction]
pub fn writable_view(array: &Bound<'_, PyAny>) -> Option<View> {
    let py = array.py();
    let mut base = array.clone();
    while !base.is_instance_of::<View>() {
        let link = if base.is_instance_of::<PyMemoryView>() { intern!(py, "obj") } else { intern!(py, "base") };
        base = base.getattr(link).ok()?;
    }
    let View { bytes, access } = base.cast::<View>().ok()?.get();
    let items =
        PyUntypedBuffer::get(array).ok().filter(|items| items.is_c_contiguous() || items.is_fortran_contiguous())?;
    let start = items.buf_ptr().addr().checked_sub(bytes.as_ptr().addr())?;
    let end = start + items.len_bytes();
    (*access != Access::Shared && end <= bytes.len())
        .then(|| View { bytes: bytes.slice(start..end), access: Access::Writable })
}
