//! Takes pyarrow's tables, record batches, arrays and chunked arrays apart, and assembles them again.

use std::sync::Arc;

use pyo3::exceptions::PyException;
use pyo3::intern;
use pyo3::prelude::*;
use pyo3::types::{IntoPyDict, PyList};

use super::ffi::{ArrowArray, ArrowDeviceArray, ArrowSchema, address};
use super::schema::{Class, LastSchema, Schema};
use crate::interpreter::{self, Cached, call};
use crate::values::format::malformed;

/// The functions of pyarrow that this module calls. They are looked up once.
struct Functions {
    import_schema: Py<PyAny>,
    import_type: Py<PyAny>,
    import_batch: Py<PyAny>,
    import_array: Py<PyAny>,
    table_from_batches: Py<PyAny>,
    chunked_array: Py<PyAny>,
}

fn functions(py: Python<'_>) -> PyResult<&Functions> {
    static FUNCTIONS: Cached<Functions> = Cached::new();
    FUNCTIONS.get_or_compute(|| {
        let pyarrow = interpreter::import(py, "pyarrow")?;
        let method = |class, name| pyarrow.getattr(class)?.getattr(name).map(Bound::unbind);
        Ok(Functions {
            import_schema: method("Schema", "_import_from_c")?,
            import_type: method("DataType", "_import_from_c")?,
            import_batch: method("RecordBatch", "_import_from_c")?,
            import_array: method("Array", "_import_from_c")?,
            table_from_batches: method("Table", "from_batches")?,
            chunked_array: pyarrow.getattr("chunked_array")?.unbind(),
        })
    })
}

fn has_columns(class: Class) -> bool {
    matches!(class, Class::Table | Class::RecordBatch | Class::PandasFrame)
}

pub fn schema_of(value: &Bound<'_, PyAny>, class: Class, last: &mut LastSchema) -> PyResult<Option<Arc<Schema>>> {
    let py = value.py();
    let own_schema = value.getattr(if has_columns(class) { intern!(py, "schema") } else { intern!(py, "type") })?;
    last.reuse_or(class, &own_schema, are_equal, || describe(class, &own_schema))
}

pub fn batches_of(value: &Bound<'_, PyAny>, schema: &Schema) -> PyResult<Option<Vec<ArrowArray>>> {
    let (py, class) = (value.py(), schema.class);
    let batches = match class {
        Class::Table => export_each(&call(&value.getattr(intern!(py, "to_batches"))?, (), None)?)?,
        Class::ChunkedArray => export_each(&value.getattr(intern!(py, "chunks"))?)?,
        _ => export(value)?.map(|array| vec![array]),
    };
    let Some(batches) = batches else { return Ok(None) };
    // `to_batches` cuts all the columns wherever one of them has a boundary, and leaves out empty batches. That would
    // repeat a dictionary or lose it, so such a table is pickled, which encodes each of its columns alone.
    let spoils_dictionary = class == Class::Table && batches.len() != 1 && schema.root.has_dictionary();
    // A column's pickle has each dictionary once, however many chunks share it.
    let may_repeat_dictionary = batches.len() > 1 && schema.root.is_dictionary;
    Ok((!spoils_dictionary && !may_repeat_dictionary).then_some(batches))
}

/// Exports a record batch or an array. Returns `None` if its buffers are not in main memory.
///
/// Asking a whole table for `is_cpu` or for a stream instead would cost more than all the rest of its encoding.
fn export(batch: &Bound<'_, PyAny>) -> PyResult<Option<ArrowArray>> {
    let mut exported = ArrowDeviceArray::default();
    call(&batch.getattr(intern!(batch.py(), "_export_to_c_device"))?, (address(&mut exported),), None)?;
    Ok(exported.in_main_memory())
}

fn export_each(batches: &Bound<'_, PyAny>) -> PyResult<Option<Vec<ArrowArray>>> {
    batches.cast::<PyList>()?.iter().map(|batch| export(&batch)).collect()
}

/// Describes a schema, or returns `None` if the reader would not get an equal one back. For example, the C data
/// interface cuts a name short at a NUL.
fn describe(class: Class, own_schema: &Bound<'_, PyAny>) -> PyResult<Option<Arc<Schema>>> {
    let py = own_schema.py();
    let mut exported = ArrowSchema::default();
    call(&own_schema.getattr(intern!(py, "_export_to_c"))?, (address(&mut exported),), None)?;
    let Some(schema) = Schema::describe(class, &exported) else { return Ok(None) };
    Ok(are_equal(own_schema, in_pyarrow(py, &schema)?)?.then_some(schema))
}

fn are_equal(one: &Bound<'_, PyAny>, other: &Bound<'_, PyAny>) -> PyResult<bool> {
    let py = one.py();
    let options = [(intern!(py, "check_metadata"), true)].into_py_dict(py)?;
    call(&one.getattr(intern!(py, "equals"))?, (other,), Some(&options))?.is_truthy()
}

fn in_pyarrow<'a, 'py>(py: Python<'py>, schema: &'a Schema) -> PyResult<&'a Bound<'py, PyAny>> {
    let imported = schema.in_library.get_or_compute(|| {
        let functions = functions(py)?;
        let import = if has_columns(schema.class) { &functions.import_schema } else { &functions.import_type };
        call(import.bind(py), (address(&mut schema.root.export()),), None).map(Bound::unbind)
    })?;
    Ok(imported.bind(py))
}

/// The writer has read its own schema back, so only another release of pyarrow can fail to.
fn unknown_type(py: Python<'_>, cause: PyErr) -> PyErr {
    if !cause.is_instance_of::<PyException>(py) {
        return cause;
    }
    let message = format!(
        "This value has a type that this release of pyarrow cannot read ({cause}). Install the same pyarrow for the driver \
         and on every node"
    );
    let class = interpreter::import(py, "treadle.exceptions").and_then(|module| module.getattr("SerializationError"));
    class.and_then(|class| call(&class, (message,), None)).map_or_else(|error| error, PyErr::from_value)
}

pub fn assemble<'py>(py: Python<'py>, schema: &Schema, batches: Vec<ArrowArray>) -> PyResult<Bound<'py, PyAny>> {
    let (functions, own_schema) = (functions(py)?, in_pyarrow(py, schema).map_err(|cause| unknown_type(py, cause))?);
    let import = if has_columns(schema.class) { &functions.import_batch } else { &functions.import_array };
    let mut batches =
        batches.into_iter().map(|mut batch| call(import.bind(py), (address(&mut batch), own_schema), None));
    let combine = match schema.class {
        Class::Table | Class::PandasFrame => &functions.table_from_batches,
        Class::ChunkedArray => &functions.chunked_array,
        _ => return batches.next().ok_or_else(|| malformed("its array is missing"))?,
    };
    call(combine.bind(py), (PyList::new(py, batches.collect::<PyResult<Vec<_>>>()?)?, own_schema), None)
}
