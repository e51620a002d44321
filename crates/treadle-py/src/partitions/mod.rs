//! Sorts a table's rows into partitions, for `treadle.tables`. This is the only module that uses arrow-rs.
//!
//! It knows nothing of objects. [`crate::values::partitioned`] cuts the sorted table into pieces.

mod hash;
mod order;

use arrow_array::ffi_stream::{FFI_ArrowArrayStream, RecordBatchStreamReader};
use arrow_array::{RecordBatch, RecordBatchIterator, RecordBatchReader};
use arrow_schema::{ArrowError, SchemaRef};
use pyo3::buffer::PyBuffer;
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use pyo3::types::{PyByteArray, PyCapsule};

use crate::interpreter;

const STREAM_CAPSULE: &std::ffi::CStr = c"arrow_array_stream";

#[derive(Debug, IntoPyObject)]
pub enum Hashed<'py> {
    Numbers(Bound<'py, PyByteArray>),
    /// The position and the type of a column that cannot be hashed.
    Refused(usize, String),
}

/// Returns the partition of each row of a table that has only key columns.
#[pyfunction]
pub fn hash_partitions<'py>(keys: &Bound<'py, PyAny>, count: u32, seed: u32) -> PyResult<Hashed<'py>> {
    // With the count in the seed, the rows of one partition spread over any other number of partitions.
    let seed = u64::from(seed) << 32 | u64::from(count);
    hashed(keys, seed, |hash| ((((hash >> 32) * u64::from(count)) >> 32) as u32).to_ne_bytes())
}

/// Returns the whole hash of each row of such a table.
#[pyfunction]
pub fn hash_rows<'py>(keys: &Bound<'py, PyAny>) -> PyResult<Hashed<'py>> {
    hashed(keys, 0, u64::to_ne_bytes)
}

fn hashed<'py, const WIDTH: usize>(
    keys: &Bound<'py, PyAny>,
    seed: u64,
    number: impl Fn(u64) -> [u8; WIDTH] + Sync,
) -> PyResult<Hashed<'py>> {
    let (schema, batches) = import(keys)?;
    // The types are checked even if there are no rows, so that every map of a shuffle fails alike.
    if let Some((position, field)) = schema.fields().iter().enumerate().find(|(_, field)| !hash::accepts(field)) {
        let kind = field.extension_type_name().map_or_else(|| field.data_type().to_string(), str::to_owned);
        return Ok(Hashed::Refused(position, kind));
    }
    let numbers = keys.py().detach(|| {
        let mut numbers = Vec::with_capacity(batches.iter().map(RecordBatch::num_rows).sum());
        batches.iter().for_each(|batch| numbers.extend(hash::rows(batch, seed).into_iter().map(&number)));
        numbers
    });
    Ok(Hashed::Numbers(PyByteArray::new(keys.py(), numbers.as_flattened())))
}

#[pyclass(frozen, module = "treadle._native")]
#[derive(Debug)]
pub struct RowOrder(order::Order);

#[pymethods]
impl RowOrder {
    #[new]
    fn new(py: Python<'_>, partitions: PyBuffer<u32>, count: usize) -> PyResult<Self> {
        if u32::try_from(partitions.item_count()).is_err() {
            return Err(PyValueError::new_err("A table of 2**32 rows or more cannot be partitioned. Use more maps."));
        }
        Ok(Self(order::Order::new(partitions.to_vec(py)?, count)))
    }

    fn bounds(&self) -> &[u32] {
        &self.0.bounds
    }

    fn rows<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyByteArray>> {
        to_python(py, &self.0.rows)
    }

    fn apply(&self, table: &Bound<'_, PyAny>) -> PyResult<SortedRows> {
        let (schema, batches) = import(table)?;
        let [batch] = &batches[..] else {
            return Err(PyValueError::new_err(
                "A column has 2 GiB of strings or more. Cast it to large_string or large_binary, or use more maps.",
            ));
        };
        let columns: Option<_> =
            table.py().detach(|| batch.columns().iter().map(|column| self.0.apply(column)).collect());
        let columns =
            columns.ok_or_else(|| PyValueError::new_err("Only numbers, times and strings are sorted here."))?;
        RecordBatch::try_new(schema, columns).map(SortedRows).map_err(invalid)
    }
}

#[pyclass(frozen, module = "treadle._native")]
#[derive(Debug)]
pub struct SortedRows(RecordBatch);

#[pymethods]
impl SortedRows {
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
