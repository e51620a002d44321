//! Encodes the tables and columns of pyarrow and Polars without pickle, through Arrow's C data interface.
//!
//! A decoded value equals the encoded one, and reads its buffers in place. The bytes depend only on the value's schema,
//! chunks and rows. This module declines any value for which it cannot guarantee both, and the caller then pickles that
//! value. No library is imported until one of its values is met. journal/tables.md says why the format is not Arrow's
//! IPC format.
//!
//! The body is a sequence of items, each padded to 16 bytes:
//!
//! 1. The length of the schema and the number of batches, as two 64-bit words.
//! 2. The schema. It is described once for consecutive values that share it, and parsed once in each process.
//! 3. For each batch, its arrays in depth-first order. An array is its counts of rows and of nulls, as two words, and
//!    then its buffers as Arrow's columnar format lays them out. Their lengths follow from the counts and the offsets.

mod ffi;
mod polars;
mod pyarrow;
mod read;
mod schema;
mod stream;
mod write;

use std::sync::Arc;

use bytes::Bytes;
use pyo3::exceptions::PyException;
use pyo3::prelude::*;
use pyo3::types::PyTuple;

use self::schema::Class;
pub use self::schema::LastSchema;
use super::format::{Part, Parts};
use super::view::View;

/// Returns `None` if the value is not a table or a column, or if it must be pickled.
pub(super) fn encode(value: &Bound<'_, PyAny>, last: &mut LastSchema) -> PyResult<Option<Parts>> {
    let Some(class) = Class::of(value) else { return Ok(None) };
    let take_apart = if class.is_polars() { polars::take_apart } else { pyarrow::take_apart };
    match take_apart(value, class, last) {
        Ok(source) => Ok(source.and_then(|(schema, batches)| write::table(&schema, batches))),
        // The library cannot export this value, or is too old to export any. `KeyboardInterrupt` is not an `Exception`,
        // so it is still raised.
        Err(error) if error.is_instance_of::<PyException>(value.py()) => Ok(None),
        Err(error) => Err(error),
    }
}

/// The body must be private to this value.
pub(super) fn decode(py: Python<'_>, body: Bytes) -> PyResult<Bound<'_, PyAny>> {
    assemble(py, Arc::new([View::aligned(body)]))
}

fn assemble(py: Python<'_>, parts: Arc<[Bytes]>) -> PyResult<Bound<'_, PyAny>> {
    let (schema, batches) = read::table(&parts)?;
    let assemble = if schema.class.is_polars() { polars::assemble } else { pyarrow::assemble };
    assemble(py, &schema, batches)
}

/// Encodes a table that is inside a value being pickled. [`restore_table`] rebuilds the table from the buffers.
#[pyfunction]
pub fn table_buffers(value: &Bound<'_, PyAny>) -> PyResult<Option<Vec<View>>> {
    let lend = |part| match part {
        Part::Owned(bytes) => View::temporary(bytes.into()),
        Part::Shared(bytes) => View::temporary(bytes),
        _ => unreachable!("a table is written only in owned and shared parts"),
    };
    Ok(encode(value, &mut LastSchema::default())?.map(|parts| parts.into_iter().map(lend).collect()))
}

#[pyfunction(signature = (*buffers))]
pub fn restore_table<'py>(buffers: &Bound<'py, PyTuple>) -> PyResult<Bound<'py, PyAny>> {
    let parts = buffers.iter().map(|buffer| View::bytes_of(&buffer).map(View::aligned));
    assemble(buffers.py(), parts.collect::<PyResult<_>>()?)
}
