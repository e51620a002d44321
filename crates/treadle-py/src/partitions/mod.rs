//! Sorts a table's rows into partitions, for `treadle.tables`. This is the only module that uses arrow-rs.
//!
//! It knows nothing of objects. [`crate::values::partitioned`] cuts the sorted table into pieces.

mod hash;
mod strings;

use arrow_array::cast::AsArray;
use arrow_array::ffi_stream::{FFI_ArrowArrayStream, RecordBatchStreamReader};
use arrow_array::{Array, ArrayRef, RecordBatch, RecordBatchIterator, RecordBatchReader, UInt32Array};
use arrow_schema::{ArrowError, DataType, SchemaRef};
use arrow_select::{concat::concat, take::take};
use pyo3::buffer::PyBuffer;
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use pyo3::types::{PyByteArray, PyCapsule};

use crate::interpreter;

const STREAM_CAPSULE: &std::ffi::CStr = c"arrow_array_stream";

#[derive(Debug, IntoPyObject)]
pub enum Hashed<'py> {
    Partitions(Bound<'py, PyByteArray>),
    /// The position and the type of a column that cannot be hashed.
    Refused(usize, String),
}

/// Returns the partition of each row of a table that has only key columns.
#[pyfunction]
pub fn hash_partitions<'py>(keys: &Bound<'py, PyAny>, count: u32) -> PyResult<Hashed<'py>> {
    let (schema, batches) = import(keys)?;
    // The types are checked even if there are no rows, so that every map of a shuffle fails alike.
    if let Some((position, field)) = schema.fields().iter().enumerate().find(|(_, field)| !hash::accepts(field)) {
        let kind = field.extension_type_name().map_or_else(|| field.data_type().to_string(), str::to_owned);
        return Ok(Hashed::Refused(position, kind));
    }
    let partitions = keys.py().detach(|| {
        let mut partitions = Vec::new();
        for batch in &batches {
            partitions.extend(hash::rows(batch).iter().map(|hash| (((hash >> 32) * u64::from(count)) >> 32) as u32));
        }
        partitions
    });
    to_python(keys.py(), &partitions).map(Hashed::Partitions)
}

/// A stable counting sort. Returns the rows in order of partition, and the bounds of the partitions among them.
#[pyfunction]
pub fn sort_rows(
    py: Python<'_>,
    partitions: PyBuffer<u32>,
    count: u32,
) -> PyResult<(Bound<'_, PyByteArray>, Vec<u32>)> {
    let partitions = partitions.to_vec(py)?;
    let too_long = |_| PyValueError::new_err("A table of 2**32 rows or more cannot be partitioned. Use more maps.");
    let rows = u32::try_from(partitions.len()).map_err(too_long)?;
    let mut bounds = vec![0; count as usize + 1];
    partitions.iter().for_each(|&partition| bounds[partition as usize + 1] += 1);
    (0..count as usize).for_each(|partition| bounds[partition + 1] += bounds[partition]);
    let (mut next, mut order) = (bounds.clone(), vec![0; partitions.len()]);
    for (row, partition) in (0..rows).zip(partitions) {
        order[next[partition as usize] as usize] = row;
        next[partition as usize] += 1;
    }
    Ok((to_python(py, &order)?, bounds))
}

/// Returns a table, which has at least one batch, with its rows in this order.
#[pyfunction]
pub fn take_rows(table: &Bound<'_, PyAny>, rows: PyBuffer<u32>) -> PyResult<TakenRows> {
    let ((schema, batches), rows) = (import(table)?, UInt32Array::from(rows.to_vec(table.py())?));
    // A column is joined just before its rows are taken, so that it is still in the CPU's cache.
    let take_column = |column: usize| -> Result<ArrayRef, ArrowError> {
        let chunks: Vec<&dyn Array> = batches.iter().map(|batch| batch.column(column).as_ref()).collect();
        let whole = concat(&chunks)?;
        match whole.data_type() {
            DataType::Utf8 => Ok(strings::take(whole.as_string::<i32>(), rows.values())),
            DataType::LargeUtf8 => Ok(strings::take(whole.as_string::<i64>(), rows.values())),
            _ => take(&whole, &rows, None),
        }
    };
    let columns = table.py().detach(|| (0..schema.fields().len()).map(take_column).collect::<Result<_, _>>());
    columns.and_then(|columns| RecordBatch::try_new(schema, columns)).map(TakenRows).map_err(invalid)
}

#[pyclass(frozen, module = "treadle._native")]
#[derive(Debug)]
pub struct TakenRows(RecordBatch);

#[pymethods]
impl TakenRows {
    #[pyo3(signature = (requested_schema = None))]
    fn __arrow_c_stream__<'py>(
        &self,
        py: Python<'py>,
        requested_schema: Option<&Bound<'py, PyAny>>,
    ) -> PyResult<Bound<'py, PyCapsule>> {
        // The interface lets a producer ignore the request.
        let _ = requested_schema;
        let batches = RecordBatchIterator::new([Ok(self.0.clone())], self.0.schema());
        PyCapsule::new_with_value(py, FFI_ArrowArrayStream::new(Box::new(batches)), STREAM_CAPSULE)
    }
}

fn import(table: &Bound<'_, PyAny>) -> PyResult<(SchemaRef, Vec<RecordBatch>)> {
    let capsule = interpreter::call(&table.getattr("__arrow_c_stream__")?, (), None)?;
    let stream = capsule.cast::<PyCapsule>()?.pointer_checked(Some(STREAM_CAPSULE))?;
    // SAFETY: a capsule of this name holds a stream, and a released stream is left in its place.
    let reader = unsafe { RecordBatchStreamReader::from_raw(stream.cast().as_ptr()) }.map_err(invalid)?;
    Ok((reader.schema(), reader.collect::<Result<_, _>>().map_err(invalid)?))
}

fn to_python<'py>(py: Python<'py>, numbers: &[u32]) -> PyResult<Bound<'py, PyByteArray>> {
    PyByteArray::new_with(py, size_of_val(numbers), |bytes| {
        bytes.as_chunks_mut().0.iter_mut().zip(numbers).for_each(|(slot, number)| *slot = number.to_ne_bytes());
        Ok(())
    })
}

fn invalid(error: ArrowError) -> PyErr {
    PyValueError::new_err(format!("This table cannot be partitioned: {error}."))
}
