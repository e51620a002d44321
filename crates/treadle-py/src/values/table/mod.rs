//! Encodes the tables and columns of pyarrow and Polars without pickle, through Arrow's C data interface.
//!
//! A decoded value equals the encoded one. The bytes depend only on the value's schema,
//! chunks and rows. This module declines any value for which it cannot guarantee both, and the caller then pickles that
//! value. No library is imported until one of its values is met. journal/tables.md says why the format is not Arrow's
//! IPC format.
//!
//! A small table is stored as [`packed`] describes. A large one, or one inside a pickle, is read in place. Its body is a
//! sequence of items, each padded to 16 bytes:
//!
//! 1. The length of the schema and the number of batches, as two 64-bit words.
//! 2. The schema. It is described once for consecutive values that share it, and parsed once in each process.
//! 3. For each batch, its arrays in depth-first order. An array is its counts of rows and of nulls, as two words, and
//!    then its buffers as Arrow's columnar format lays them out. Their lengths follow from the counts and the offsets.

mod buffers;
mod exported;
pub mod ffi;
mod groups;
mod packed;
mod polars;
mod pyarrow;
mod read;
pub mod schema;
mod stream;
mod write;

use std::sync::Arc;

use bytes::Bytes;
use pyo3::prelude::*;
use pyo3::types::PyTuple;

pub use self::exported::Exported;
use self::exported::store;
pub use self::groups::{cut, decoded_bytes, merge};
pub(super) use self::groups::{decode_packed, encode_together};
pub use self::schema::{Class, LastSchema};
use super::format::{Part, Tagged};
use super::view::View;

/// Returns `None` if the value is not a table or a column, or if it must be pickled.
pub(super) fn encode(value: &Bound<'_, PyAny>, last: &mut LastSchema) -> PyResult<Option<Tagged>> {
    Ok(Exported::with_last_schema(value, last)?.and_then(|table| table.write_all(store)))
}

/// The body must be private to this value.
pub(super) fn decode(py: Python<'_>, body: Bytes) -> PyResult<Bound<'_, PyAny>> {
    Exported::in_place(&Arc::from([View::aligned(body)]))?.into_value(py)
}

/// Encodes a table that is inside a value being pickled. [`restore_table`] rebuilds the table from the buffers.
#[pyfunction]
pub fn table_buffers(value: &Bound<'_, PyAny>) -> PyResult<Option<Vec<View>>> {
    let lend = |part| match part {
        Part::Owned(bytes) => View::temporary(bytes.into()),
        Part::Shared(bytes) => View::temporary(bytes),
        _ => unreachable!("a table is written only in owned and shared parts"),
    };
    let parts = Exported::of(value)?.and_then(|table| table.write_all(write::table));
    Ok(parts.map(|parts| parts.into_iter().map(lend).collect()))
}

#[pyfunction(signature = (*buffers))]
pub fn restore_table<'py>(buffers: &Bound<'py, PyTuple>) -> PyResult<Bound<'py, PyAny>> {
    let parts = buffers.iter().map(|buffer| View::bytes_of(&buffer).map(View::aligned));
    Exported::in_place(&parts.collect::<PyResult<_>>()?)?.into_value(buffers.py())
}
