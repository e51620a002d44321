//! Encodes pandas frames and series as a row of simpler values. `treadle._serialization.pandas_frames` takes them
//! apart, and assembles them again.
//!
//! The body starts with 64-bit words: the number of items, and then each item's tag and length. The bodies of the items
//! follow, each aligned. An item is a scalar, a NumPy array or an Arrow column, and is encoded as it would be alone.

use bytes::Bytes;
use pyo3::prelude::*;
use pyo3::types::PyTuple;
use smallvec::smallvec;
use treadle_core::protocol::piece::ALIGNMENT;

use super::format::{Part, Parts, Tag, malformed};
use crate::interpreter::{self, Cached};

/// Takes a frame or a series apart into its items. Returns `None` for any other value, or if it must be pickled.
pub(super) fn split<'py>(value: &Bound<'py, PyAny>) -> PyResult<Option<Vec<Bound<'py, PyAny>>>> {
    static SPLIT: Cached<Py<PyAny>> = Cached::new();
    let (py, class) = (value.py(), value.get_type());
    // Before pandas 3, whose internals differ, these classes had longer module names, so they do not match here.
    let is_named = |names: &[&str]| class.name().is_ok_and(|name| names.iter().any(|wanted| name == *wanted));
    if !class.module().is_ok_and(|module| module == "pandas") || !is_named(&["DataFrame", "Series"]) {
        return Ok(None);
    }
    interpreter::call(SPLIT.import(py, "treadle._serialization.pandas_frames", "split")?, (value,), None)?.extract()
}

/// Builds a frame's body from its encoded items.
pub(super) struct Body {
    head: Vec<u8>,
    /// The first part is a placeholder for `head`.
    parts: Parts,
}

impl Body {
    pub fn new(items: usize) -> Self {
        Self { head: (items as u64).to_le_bytes().to_vec(), parts: smallvec![Part::Owned(Vec::new())] }
    }

    pub fn push(&mut self, tag: Tag, body_bytes: usize, parts: Parts) {
        self.head.extend(((body_bytes as u64) << 8 | tag as u64).to_le_bytes());
        self.parts.extend(parts);
    }

    pub fn finish(mut self) -> Parts {
        self.parts[0] = Part::Owned(self.head);
        self.parts
    }
}

/// Assembles a frame or a series. `decode_item` decodes one of its items from the item's tag and body.
pub(super) fn decode<'py>(
    py: Python<'py>,
    body: &Bytes,
    decode_item: impl Fn(Tag, Bytes) -> PyResult<Bound<'py, PyAny>>,
) -> PyResult<Bound<'py, PyAny>> {
    static ASSEMBLE: Cached<Py<PyAny>> = Cached::new();
    let [count, words @ ..] = body.as_chunks::<8>().0 else { return Err(malformed("it has no items")) };
    let count = u64::from_le_bytes(*count) as usize;
    let (mut items, mut end) = (Vec::with_capacity(count), 8 * (1 + count));
    for word in &words[..count] {
        let tag = Tag::from_repr(word[0]).ok_or_else(|| malformed("one of its items is of an unknown kind"))?;
        let start = end.next_multiple_of(ALIGNMENT);
        end = start + (u64::from_le_bytes(*word) >> 8) as usize;
        items.push(decode_item(tag, body.slice(start..end))?);
    }
    interpreter::call(
        ASSEMBLE.import(py, "treadle._serialization.pandas_frames", "assemble")?,
        PyTuple::new(py, items)?,
        None,
    )
}
