//! Takes Polars frames and series apart into Arrow arrays, and assembles them again. Neither step needs pyarrow.

use std::sync::Arc;

use pyo3::prelude::*;
use pyo3::types::PyList;

use super::ffi::{ArrowArray, ArrowArrayStream};
use super::schema::{Class, LastSchema, Schema};
use super::stream::StreamSource;
use crate::hooks;
use crate::interpreter::{self, are_equal, attribute};

pub fn schema_of(value: &Bound<'_, PyAny>, class: Class, last: &mut LastSchema) -> PyResult<Option<Arc<Schema>>> {
    let py = value.py();
    let (names, types) = if class == Class::PolarsFrame {
        (attribute(value, "columns")?, attribute(value, "dtypes")?)
    } else {
        let alone = |name| PyList::new(py, [attribute(value, name)?]).map(Bound::into_any);
        (alone("name")?, alone("dtype")?)
    };
    let own_schema = (&names, &types).into_pyobject(py)?.into_any();
    let describe = || {
        // The types are checked first, because Polars panics inside a C callback when it exports some schemas.
        if !hooks::call(py, "polars_survives_arrow", (&names, &types))?.is_truthy()? {
            return Ok(None);
        }
        Ok(ArrowArrayStream::of(value)?.schema().and_then(|exported| Schema::describe(class, &exported)))
    };
    last.reuse_or(class, &own_schema, are_equal, describe)
}

pub fn batches_of(value: &Bound<'_, PyAny>) -> PyResult<Option<Vec<ArrowArray>>> {
    Ok(ArrowArrayStream::of(value)?.arrays())
}

pub fn assemble<'py>(py: Python<'py>, schema: &Schema, batches: Vec<ArrowArray>) -> PyResult<Bound<'py, PyAny>> {
    let make = schema.in_library.get_or_compute(|| {
        let is_frame = schema.class == Class::PolarsFrame;
        hooks::call(py, "polars_reader", (is_frame, schema.root.has_dictionary())).map(Bound::unbind)
    })?;
    interpreter::call(make.bind(py), (StreamSource::new(schema.root.clone(), batches),), None)
}
