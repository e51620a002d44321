//! Exports stored arrays as an Arrow C stream, which is how Polars imports them.

use std::ffi::{c_char, c_int};
use std::{ptr, vec};

use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use pyo3::types::PyCapsule;

use super::ffi::{ArrowArray, ArrowArrayStream, ArrowSchema, STREAM_CAPSULE};
use super::schema::Field;

/// The schema and the remaining arrays of a stream that this crate exports.
struct Queued {
    field: Field,
    arrays: vec::IntoIter<ArrowArray>,
}

fn export(queued: Queued) -> ArrowArrayStream {
    /// # Safety
    ///
    /// `this` must be a stream that was made here, and `out` must be valid for writing.
    unsafe extern "C" fn get_schema(this: *mut ArrowArrayStream, out: *mut ArrowSchema) -> c_int {
        // SAFETY: the consumer passes the stream that was made here, and a place for the result.
        unsafe { out.write((*(*this).private_data.cast::<Queued>()).field.export()) };
        0
    }
    /// # Safety
    ///
    /// `this` must be a stream that was made here, and `out` must be valid for writing.
    unsafe extern "C" fn get_next(this: *mut ArrowArrayStream, out: *mut ArrowArray) -> c_int {
        // SAFETY: the consumer passes the stream that was made here, and a place for the result.
        unsafe { out.write((*(*this).private_data.cast::<Queued>()).arrays.next().unwrap_or_default()) };
        0
    }
    extern "C" fn get_last_error(_: *mut ArrowArrayStream) -> *const c_char {
        ptr::null()
    }
    let mut stream = ArrowArrayStream {
        get_schema: Some(get_schema),
        get_next: Some(get_next),
        get_last_error: Some(get_last_error),
        ..ArrowArrayStream::default()
    };
    stream.own(Box::new(queued));
    stream
}

/// Offers arrays, once, to any library that reads Arrow's PyCapsule interface.
#[pyclass(module = "treadle._native")]
#[derive(Debug)]
pub struct StreamSource(Option<ArrowArrayStream>);

impl StreamSource {
    pub fn new(field: Field, arrays: Vec<ArrowArray>) -> Self {
        Self(Some(export(Queued { field, arrays: arrays.into_iter() })))
    }
}

#[pymethods]
impl StreamSource {
    #[pyo3(signature = (requested_schema = None))]
    fn __arrow_c_stream__<'py>(
        &mut self,
        py: Python<'py>,
        requested_schema: Option<&Bound<'py, PyAny>>,
    ) -> PyResult<Bound<'py, PyCapsule>> {
        // The interface lets a producer ignore the request.
        let _ = requested_schema;
        let stream = self.0.take().ok_or_else(|| PyValueError::new_err("This stream has already been read."))?;
        PyCapsule::new_with_value(py, stream, STREAM_CAPSULE)
    }
}
