//! Encodes the tables and columns of pyarrow and Polars without pickle, through Arrow's C data interface.
//!
//! A decoded value equals the encoded one, and reads its buffers in place. The bytes depend only on the value's schema,
//! chunks and rows. Whatever this module cannot promise that for, it declines, and the caller pickles it. No library is
//! imported until one of its values is met. journal/tables.md says why this is not Arrow's IPC format.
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
mod write;

use std::sync::Arc;

use bytes::Bytes;
use pyo3::exceptions::PyException;
use pyo3::prelude::*;
use pyo3::types::PyTuple;
use serde::{Deserialize, Serialize};
use treadle_net::memory;

use self::ffi::ArrowArray;
use self::schema::Schema;
use super::encode::{Part, Parts};
use super::view::View;

/// The Python class of an encoded value. The first four are pyarrow's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Class {
    Table,
    RecordBatch,
    Array,
    ChunkedArray,
    PolarsFrame,
    PolarsSeries,
}

impl Class {
    /// Goes by names, so that nothing is imported. A user's subclass is in another module, and so is pickled.
    fn of(value: &Bound<'_, PyAny>) -> Option<Self> {
        let (module, name) = (value.get_type().module().ok()?, value.get_type().name().ok()?);
        match (module.to_str().ok()?, name.to_str().ok()?) {
            ("pyarrow.lib", "Table") => Some(Self::Table),
            ("pyarrow.lib", "RecordBatch") => Some(Self::RecordBatch),
            ("pyarrow.lib", "ChunkedArray") => Some(Self::ChunkedArray),
            ("pyarrow.lib", name) if name.ends_with("Array") => Some(Self::Array),
            ("polars.dataframe.frame" | "polars", "DataFrame") => Some(Self::PolarsFrame),
            ("polars.series.series" | "polars", "Series") => Some(Self::PolarsSeries),
            _ => None,
        }
    }

    fn is_polars(self) -> bool {
        matches!(self, Self::PolarsFrame | Self::PolarsSeries)
    }

    /// Whether a value without rows is given one empty batch, as the library itself would have made it.
    fn needs_batch(self) -> bool {
        self != Self::ChunkedArray
    }
}

/// A value's schema and its batches, which still belong to its library.
type Source = (Arc<Schema>, Vec<ArrowArray>);

/// Remembers the schema of the last value, so that the returns of a task describe theirs only once.
///
/// It must not outlive the task. Schemas that a library calls equal may differ in their bytes, for example in the order
/// of their metadata, and a result must not depend on what the worker ran before.
#[derive(Debug, Default)]
pub struct LastSchema(Option<(Class, Py<PyAny>, Option<Arc<Schema>>)>);

impl LastSchema {
    /// `own_schema` is the library's object for the schema. The result is `None` if the schema is left to pickle.
    fn reuse_or(
        &mut self,
        class: Class,
        own_schema: &Bound<'_, PyAny>,
        are_equal: impl FnOnce(&Bound<'_, PyAny>, &Bound<'_, PyAny>) -> PyResult<bool>,
        describe: impl FnOnce() -> PyResult<Option<Arc<Schema>>>,
    ) -> PyResult<Option<Arc<Schema>>> {
        if let Some((last_class, last, schema)) = &self.0
            && *last_class == class
            && are_equal(own_schema, last.bind(own_schema.py()))?
        {
            return Ok(schema.clone());
        }
        let schema = describe()?;
        self.0 = Some((class, own_schema.clone().unbind(), schema.clone()));
        Ok(schema)
    }
}

/// `None` if the value is not a table or a column, or must be pickled.
pub(super) fn encode(value: &Bound<'_, PyAny>, last: &mut LastSchema) -> PyResult<Option<Parts>> {
    let Some(class) = Class::of(value) else { return Ok(None) };
    let take_apart = if class.is_polars() { polars::take_apart } else { pyarrow::take_apart };
    match take_apart(value, class, last) {
        Ok(source) => Ok(source.and_then(|(schema, batches)| write::table(&schema, batches))),
        // The library cannot export this value, or is too old to export any. An interrupt is not an `Exception`.
        Err(error) if error.is_instance_of::<PyException>(value.py()) => Ok(None),
        Err(error) => Err(error),
    }
}

pub(super) fn decode<'py>(py: Python<'py>, body: &Bytes) -> PyResult<Bound<'py, PyAny>> {
    assemble(py, Arc::new([View::aligned(memory::copy_out_of_arena(body.clone())?)]))
}

fn assemble(py: Python<'_>, parts: Arc<[Bytes]>) -> PyResult<Bound<'_, PyAny>> {
    let (schema, mut batches) = read::table(&parts)?;
    if !schema.class.is_polars() {
        return pyarrow::assemble(py, &schema, batches);
    }
    if polars::writes_to_foreign_memory(py)? {
        (_, batches) = read::table(&parts.iter().map(|part| View::aligned_copy(part)).collect())?;
    }
    polars::assemble(py, &schema, batches)
}

/// For a table inside a value that is being pickled: the buffers from which [`restore_table`] makes it again.
#[pyfunction]
pub fn table_buffers(value: &Bound<'_, PyAny>) -> PyResult<Option<Vec<View>>> {
    let lend = |part| match part {
        Part::Owned(bytes) => View::brief(bytes.into()),
        Part::Shared(bytes) => View::brief(bytes),
        _ => unreachable!("a table is written only in owned and shared parts"),
    };
    Ok(encode(value, &mut LastSchema::default())?.map(|parts| parts.into_iter().map(lend).collect()))
}

#[pyfunction(signature = (*buffers))]
pub fn restore_table<'py>(buffers: &Bound<'py, PyTuple>) -> PyResult<Bound<'py, PyAny>> {
    let parts = buffers.iter().map(|buffer| View::bytes_of(&buffer).map(View::aligned));
    assemble(buffers.py(), parts.collect::<PyResult<_>>()?)
}
