//! Encodes NumPy arrays of plain numbers without pickle, whose overhead is many times the cost of copying a small
//! array.
//!
//! The body starts with 64-bit words: the type's format letter and the order's, the number of dimensions, and each dimension. The
//! array's items follow.

use bytes::Bytes;
use pyo3::buffer::PyUntypedBuffer;
use pyo3::intern;
use pyo3::prelude::*;
use pyo3::types::{PyTuple, PyType};
use treadle_core::protocol::piece::ALIGNMENT;

use super::format::{Part, malformed};
use super::view::View;
use crate::interpreter::{self, Cached};

/// The format letters that mean the same type in Python's buffer protocol and in NumPy.
const PLAIN_FORMATS: &[u8] = b"?bBhHiIlLqQefd";

static NDARRAY: Cached<Py<PyType>> = Cached::new();

/// Returns `None` unless the value is exactly an `ndarray`, contiguous, whose format letter and shape describe it
/// fully.
pub(super) fn encode(value: &Bound<'_, PyAny>) -> Option<[Part; 2]> {
    let py = value.py();
    if !is_ndarray(&value.get_type()) {
        return None;
    }
    let items = PyUntypedBuffer::get(value).ok()?;
    let order = if items.is_c_contiguous() { b'C' } else { items.is_fortran_contiguous().then_some(b'F')? };
    let &[letter] = items.format().to_bytes() else { return None };
    let metadata = value.getattr(intern!(py, "dtype")).ok()?.getattr(intern!(py, "metadata")).ok()?;
    if !PLAIN_FORMATS.contains(&letter) || !metadata.is_none() {
        return None;
    }
    let words = [u16::from_le_bytes([letter, order]).into(), items.dimensions()]
        .into_iter()
        .chain(items.shape().iter().copied());
    Some([Part::Owned(words.flat_map(|word| (word as u64).to_le_bytes()).collect()), Part::Buffer(items)])
}

/// Compares the class's name first, so that a program that uses no arrays never imports NumPy.
fn is_ndarray(class: &Bound<'_, PyType>) -> bool {
    let py = class.py();
    let may_be = NDARRAY.get().is_some() || class.name().is_ok_and(|name| name == "ndarray");
    may_be && NDARRAY.import(py, "numpy", "ndarray").is_ok_and(|ndarray| ndarray.is(class))
}

/// Returns an array that reads the body's bytes in place. They must be private to this value.
pub(super) fn decode<'py>(py: Python<'py>, body: &Bytes, lend: fn(Bytes) -> View) -> PyResult<Bound<'py, PyAny>> {
    let [[letter, order, ..], dimensions, rest @ ..] = body.as_chunks::<8>().0 else {
        return Err(malformed("it has no shape"));
    };
    let dimensions = u64::from_le_bytes(*dimensions) as usize;
    let shape = PyTuple::new(py, rest[..dimensions].iter().map(|word| u64::from_le_bytes(*word)))?;
    let items = lend(body.slice((8 * (2 + dimensions)).next_multiple_of(ALIGNMENT)..));
    let arguments = (shape, char::from(*letter), items, 0, py.None(), char::from(*order));
    interpreter::call(NDARRAY.import(py, "numpy", "ndarray")?, arguments, None)
}
