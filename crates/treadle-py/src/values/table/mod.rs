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
pub mod ffi;
mod groups;
mod packed;
mod polars;
mod pyarrow;
mod read;
pub mod schema;
mod stream;
mod write;

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use pyo3::exceptions::PyException;
use pyo3::prelude::*;
use pyo3::types::PyTuple;
use smallvec::SmallVec;

use self::ffi::ArrowArray;
pub use self::groups::{cut, decoded_bytes, merge};
pub(super) use self::groups::{decode_leading, encode_together};
pub use self::schema::{Class, LastSchema, Schema};
use super::encode::Encoded;
use super::format::{Part, Tag, malformed};
use super::view::View;
use crate::interpreter;

/// A table or a column as the arrays of Arrow's C data interface.
#[derive(Debug)]
pub struct Exported {
    pub schema: Arc<Schema>,
    pub batches: Vec<ArrowArray>,
}

impl Exported {
    /// Returns `None` if the value is not a table or a column, or if it must be pickled.
    pub fn of(value: &Bound<'_, PyAny>) -> PyResult<Option<Self>> {
        Self::with_last_schema(value, &mut LastSchema::default())
    }

    /// Does what [`Self::of`] does, and takes a pandas frame too.
    pub fn of_any_library(value: &Bound<'_, PyAny>) -> PyResult<Option<Self>> {
        if value.get_type().module()? != "pandas" {
            return Self::of(value);
        }
        let Some(Self { schema, batches }) = Self::of(&convert_pandas("table_of", value)?)? else { return Ok(None) };
        Ok(Schema::describe(Class::PandasFrame, &schema.root.export()).map(|schema| Self { schema, batches }))
    }

    fn with_last_schema(value: &Bound<'_, PyAny>, last: &mut LastSchema) -> PyResult<Option<Self>> {
        let Some(class) = Class::of(value) else { return Ok(None) };
        let Some(schema) = schema_of(value, class, last)? else { return Ok(None) };
        let batches = if class.is_polars() { polars::batches_of(value) } else { pyarrow::batches_of(value, &schema) };
        Ok(unless_refused(value.py(), batches)?.map(|batches| Self { schema, batches }))
    }

    pub fn into_value(self, py: Python<'_>) -> PyResult<Bound<'_, PyAny>> {
        let assemble = if self.schema.class.is_polars() { polars::assemble } else { pyarrow::assemble };
        let value = assemble(py, &self.schema, self.batches)?;
        if self.schema.class == Class::PandasFrame { convert_pandas("frame_of", &value) } else { Ok(value) }
    }

    fn write_all<T>(self, write: impl FnOnce(&Schema, &Arc<Vec<ArrowArray>>, &[Range<usize>]) -> T) -> T {
        let rows: SmallVec<[_; 1]> = self.batches.iter().map(|batch| 0..batch.length as usize).collect();
        write(&self.schema, &Arc::new(self.batches), &rows)
    }
}

fn convert_pandas<'py>(function: &str, value: &Bound<'py, PyAny>) -> PyResult<Bound<'py, PyAny>> {
    let module = interpreter::import(value.py(), "treadle._serialization.frames_as_tables")?;
    interpreter::call(&module.getattr(function)?, (value,), None)
}

fn schema_of(value: &Bound<'_, PyAny>, class: Class, last: &mut LastSchema) -> PyResult<Option<Arc<Schema>>> {
    let schema_of = if class.is_polars() { polars::schema_of } else { pyarrow::schema_of };
    unless_refused(value.py(), schema_of(value, class, last))
}

/// Gives `None` if the library cannot export a value, or is too old to export any. `KeyboardInterrupt` is not an
/// `Exception`, so it is still raised.
fn unless_refused<T>(py: Python<'_>, result: PyResult<Option<T>>) -> PyResult<Option<T>> {
    result.or_else(|error| if error.is_instance_of::<PyException>(py) { Ok(None) } else { Err(error) })
}

fn store(schema: &Schema, batches: &Arc<Vec<ArrowArray>>, rows: &[Range<usize>]) -> Option<Encoded> {
    match packed::write::table(schema, batches, rows) {
        Some(body) => Some(Encoded::simple(Tag::PackedTable, Part::Owned(body))),
        None => write::table(schema, batches, rows).map(|parts| Encoded::of_parts(Tag::Table, parts)),
    }
}

fn cut_short() -> PyErr {
    malformed("its table is cut short")
}

/// Returns `None` if the value is not a table or a column, or if it must be pickled.
pub(super) fn encode(value: &Bound<'_, PyAny>, last: &mut LastSchema) -> PyResult<Option<Encoded>> {
    Ok(Exported::with_last_schema(value, last)?.and_then(|table| table.write_all(store)))
}

/// The body must be private to this value.
pub(super) fn decode(py: Python<'_>, body: Bytes) -> PyResult<Bound<'_, PyAny>> {
    read::table(&Arc::from([View::aligned(body)]))?.into_value(py)
}

pub(super) fn decode_packed<'py>(py: Python<'py>, body: &[u8]) -> PyResult<Bound<'py, PyAny>> {
    let table = packed::read::Table::parse(body).ok_or_else(cut_short)?;
    let schema = Schema::parse(table.schema)?;
    let batches = table.batches.iter().map(|&batch| packed::read::concatenate(&schema.root, &[batch]));
    Exported { batches: batches.collect::<Option<_>>().ok_or_else(cut_short)?, schema }.into_value(py)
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
    read::table(&parts.collect::<PyResult<_>>()?)?.into_value(buffers.py())
}
