//! Takes Polars frames and series apart into Arrow arrays, and assembles them again. Neither step needs pyarrow.

use pyo3::intern;
use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use pyo3::types::PyList;

use super::ffi::{ArrowArray, ArrowArrayStream};
use super::schema::{Class, LastSchema, Schema, Source};
use super::stream::StreamSource;
use crate::{hooks, interpreter};

pub fn take_apart(value: &Bound<'_, PyAny>, class: Class, last: &mut LastSchema) -> PyResult<Option<Source>> {
    let py = value.py();
    let (names, types) = if class == Class::PolarsFrame {
        (value.getattr(intern!(py, "columns"))?, value.getattr(intern!(py, "dtypes"))?)
    } else {
        let alone = |attribute| PyList::new(py, [value.getattr(attribute)?]).map(Bound::into_any);
        (alone(intern!(py, "name"))?, alone(intern!(py, "dtype"))?)
    };
    let own_schema = (&names, &types).into_pyobject(py)?.into_any();
    let describe = || {
        // The types are checked first, because Polars panics inside a C callback when it exports some schemas.
        if !hooks::call(py, "polars_survives_arrow", (&names, &types))?.is_truthy()? {
            return Ok(None);
        }
        Ok(ArrowArrayStream::of(value)?.schema().and_then(|exported| Schema::describe(class, &exported)))
    };
    let Some(schema) = last.reuse_or(class, &own_schema, |one, other| one.eq(other), describe)? else {
        return Ok(None);
    };
    Ok(ArrowArrayStream::of(value)?.arrays().map(|batches| (schema, batches)))
}

pub fn writes_to_foreign_memory(py: Python<'_>) -> PyResult<bool> {
    static WRITES: PyOnceLock<bool> = PyOnceLock::new();
    WRITES.get_or_try_init(py, || hooks::call(py, "polars_writes_to_foreign_memory", ())?.is_truthy()).copied()
}

pub fn assemble<'py>(py: Python<'py>, schema: &Schema, batches: Vec<ArrowArray>) -> PyResult<Bound<'py, PyAny>> {
    static FRAME: PyOnceLock<Py<PyAny>> = PyOnceLock::new();
    static SERIES: PyOnceLock<Py<PyAny>> = PyOnceLock::new();
    let make = match schema.class {
        Class::PolarsFrame => {
            FRAME.get_or_try_init(py, || hooks::call(py, "polars_frame_maker", ()).map(Bound::unbind))?.bind(py)
        }
        _ => SERIES.import(py, "polars", "Series")?,
    };
    interpreter::call(make, (StreamSource::new(schema.root.clone(), batches),), None)
}
