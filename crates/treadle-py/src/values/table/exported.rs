//! A table on its way between its library and its stored form.

use std::ops::Range;
use std::sync::Arc;

use pyo3::exceptions::PyException;
use pyo3::prelude::*;
use smallvec::{SmallVec, smallvec};
use treadle_core::protocol::wire::SHARE_FROM_BYTES;

use super::ffi::ArrowArray;
use super::schema::{Class, LastSchema, Schema};
use super::{packed, polars, pyarrow, read, write};
use crate::interpreter;
use crate::values::format::{Part, Tag, Tagged};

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

    pub(super) fn with_last_schema(value: &Bound<'_, PyAny>, last: &mut LastSchema) -> PyResult<Option<Self>> {
        let Some(class) = Class::of(value) else { return Ok(None) };
        let Some(schema) = schema_of(value, class, last)? else { return Ok(None) };
        let batches = if class.is_polars() { polars::batches_of(value) } else { pyarrow::batches_of(value, &schema) };
        Ok(unless_refused(value.py(), batches)?.map(|batches| Self { schema, batches }))
    }

    /// Reads a table in place, from parts that are as [`read::table`] needs them.
    pub(super) fn in_place(parts: &Arc<[bytes::Bytes]>) -> PyResult<Self> {
        read::table(parts).map(|(schema, batches)| Self { schema, batches })
    }

    pub fn into_value(self, py: Python<'_>) -> PyResult<Bound<'_, PyAny>> {
        let assemble = if self.schema.class.is_polars() { polars::assemble } else { pyarrow::assemble };
        let value = assemble(py, &self.schema, self.batches)?;
        if self.schema.class == Class::PandasFrame { convert_pandas("frame_of", &value) } else { Ok(value) }
    }

    pub(super) fn write_all<T>(self, write: impl FnOnce(&Schema, &Arc<Vec<ArrowArray>>, &[Range<usize>]) -> T) -> T {
        let rows: SmallVec<[_; 1]> = self.batches.iter().map(|batch| 0..batch.length as usize).collect();
        write(&self.schema, &Arc::new(self.batches), &rows)
    }
}

fn convert_pandas<'py>(function: &str, value: &Bound<'py, PyAny>) -> PyResult<Bound<'py, PyAny>> {
    let module = interpreter::import(value.py(), "treadle._serialization.frames_as_tables")?;
    interpreter::call(&module.getattr(function)?, (value,), None)
}

pub(super) fn schema_of(
    value: &Bound<'_, PyAny>,
    class: Class,
    last: &mut LastSchema,
) -> PyResult<Option<Arc<Schema>>> {
    let schema_of = if class.is_polars() { polars::schema_of } else { pyarrow::schema_of };
    unless_refused(value.py(), schema_of(value, class, last))
}

/// Gives `None` if the library cannot export a value, or is too old to export any. `KeyboardInterrupt` is not an
/// `Exception`, so it is still raised.
fn unless_refused<T>(py: Python<'_>, result: PyResult<Option<T>>) -> PyResult<Option<T>> {
    result.or_else(|error| if error.is_instance_of::<PyException>(py) { Ok(None) } else { Err(error) })
}

/// Writes these rows of each batch, in the form that suits their size.
pub(super) fn store(schema: &Schema, batches: &Arc<Vec<ArrowArray>>, rows: &[Range<usize>]) -> Option<Tagged> {
    store_packed_below(SHARE_FROM_BYTES, schema, batches, rows)
}

pub(super) fn store_packed_below(
    bytes: usize,
    schema: &Schema,
    batches: &Arc<Vec<ArrowArray>>,
    rows: &[Range<usize>],
) -> Option<Tagged> {
    match packed::write::table(schema, batches, rows, bytes) {
        Some(body) => Some((Tag::PackedTable, smallvec![Part::Owned(body)])),
        None => write::table(schema, batches, rows).map(|parts| (Tag::Table, parts)),
    }
}
