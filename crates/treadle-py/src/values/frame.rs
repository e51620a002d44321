//! Encodes pandas frames and series as a row of simpler values. `treadle._serialization.pandas_frames` takes them apart and makes them again.
//!
//! The body is the number of items and then each item's tag and length, as 64-bit words. The bodies of the items follow,
//! each aligned. An item is a scalar, a NumPy array or an Arrow column, and is encoded as it would be alone.

use bytes::Bytes;
use pyo3::intern;
use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use pyo3::types::PyTuple;
use smallvec::smallvec;
use treadle_core::protocol::piece::ALIGNMENT;

use super::Tag;
use super::decode::{Checked, malformed};
use super::encode::{Encoded, Part, Parts, Schemas};
use crate::interpreter;
use crate::session::Session;

/// `None` if the value is not exactly a pandas frame or series, or must be pickled.
pub(super) fn encode(value: &Bound<'_, PyAny>, schemas: &mut Schemas) -> PyResult<Option<Parts>> {
    static SPLITTER: PyOnceLock<Py<PyAny>> = PyOnceLock::new();
    let (py, class) = (value.py(), value.get_type());
    // Before pandas 3, whose internals differ, these classes named modules further inside the package.
    let is_named = |names: &[&str]| class.name().is_ok_and(|name| names.iter().any(|wanted| name == *wanted));
    if !class.module().is_ok_and(|module| module == "pandas") || !is_named(&["DataFrame", "Series"]) {
        return Ok(None);
    }
    let split = match &schemas.split_pandas {
        Some(split) => split,
        None => {
            let splitter =
                interpreter::call(SPLITTER.import(py, "treadle._serialization.pandas_frames", "Splitter")?, (), None)?;
            schemas.split_pandas.insert(splitter.getattr(intern!(py, "split"))?.unbind())
        }
    };
    let Some(items) = interpreter::call(split.bind(py), (value,), None)?.extract::<Option<Vec<Bound<'_, PyAny>>>>()?
    else {
        return Ok(None);
    };
    let mut head = (items.len() as u64).to_le_bytes().to_vec();
    let mut parts: Parts = smallvec![Part::Owned(Vec::new())];
    for item in &items {
        let encoded = Encoded::repeatable_among(item, schemas)?;
        if !encoded.nested.refs.is_empty() {
            return Ok(None); // Refs are listed in an envelope, which only a whole value has.
        }
        head.extend(((encoded.body_bytes() as u64) << 8 | encoded.tag as u64).to_le_bytes());
        parts.extend(encoded.into_parts());
    }
    parts[0] = Part::Owned(head);
    Ok(Some(parts))
}

pub(super) fn decode<'py>(py: Python<'py>, session: &Session, body: &Bytes) -> PyResult<Bound<'py, PyAny>> {
    static ASSEMBLE: PyOnceLock<Py<PyAny>> = PyOnceLock::new();
    // Otherwise each column would be copied by itself.
    let body = treadle_net::memory::copy_out_of_arena(body.clone())?;
    let [count, words @ ..] = body.as_chunks::<8>().0 else { return Err(malformed("it has no items")) };
    let count = u64::from_le_bytes(*count) as usize;
    let (mut items, mut end) = (Vec::with_capacity(count), 8 * (1 + count));
    for word in &words[..count] {
        let tag = Tag::from_repr(word[0]).ok_or_else(|| malformed("one of its items is of an unknown kind"))?;
        let start = end.next_multiple_of(ALIGNMENT);
        end = start + (u64::from_le_bytes(*word) >> 8) as usize;
        items.push(Checked::inside_another(py, tag, body.slice(start..end)).decode(py, session)?);
    }
    interpreter::call(
        ASSEMBLE.import(py, "treadle._serialization.pandas_frames", "assemble")?,
        PyTuple::new(py, items)?,
        None,
    )
}
