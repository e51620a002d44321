//! Encodes pandas frames and series as a row of simpler values. `treadle._serialization.pandas_frames` takes them
//! apart, and assembles them again.
//!
//! The body starts with 64-bit words: the number of items, and then each item's tag and length. The bodies of the items
//! follow, each aligned. An item is a scalar, a NumPy array or an Arrow column, and is encoded as it would be alone.
//! The first is the schema. Consecutive frames that share it are taken apart together, and are assembled together.

use std::ops::Range;

use bytes::Bytes;
use pyo3::prelude::*;
use pyo3::types::PyTuple;
use treadle_core::protocol::piece::ALIGNMENT;

use super::format::{GROUP_VALUES, Part, Parts, Tag, malformed};
use crate::interpreter::{self, Cached};

/// No frame joins a run that is this large, since the run's pieces are held until all of its frames have been made.
const RUN_BYTES: usize = 1 << 20;

pub(super) fn is_pandas(value: &Bound<'_, PyAny>) -> bool {
    let class = value.get_type();
    // Before pandas 3, whose internals differ, these classes had longer module names, so they do not match here.
    class.module().is_ok_and(|module| module == "pandas")
        && class.name().is_ok_and(|name| name == "DataFrame" || name == "Series")
}

/// Takes frames, or series, apart into their items. Gives `None` for each that must be pickled.
pub(super) fn split<'py>(frames: &[Bound<'py, PyAny>]) -> PyResult<Vec<Option<Bound<'py, PyTuple>>>> {
    static SPLIT: Cached<Py<PyAny>> = Cached::new();
    let split = SPLIT.import(frames[0].py(), "treadle._serialization.pandas_frames", "split_all")?;
    without_collection(split.py(), || interpreter::call(split, (frames,), None))?.extract()
}

/// Pauses Python's collector. A frame is dozens of containers, and each few hundred new ones would start a collection.
fn without_collection<T>(_attached: Python<'_>, work: impl FnOnce() -> T) -> T {
    // SAFETY: this thread is attached to the interpreter.
    let was_enabled = crate::switch!("PAUSE", 1) == 1 && unsafe { pyo3::ffi::PyGC_Disable() } != 0;
    let result = work();
    if was_enabled {
        // SAFETY: it still is.
        unsafe { pyo3::ffi::PyGC_Enable() };
    }
    result
}

/// Builds a frame's body from its encoded items.
pub(super) struct Body {
    head: Vec<u8>,
    /// The first part is a placeholder for `head`.
    parts: Parts,
}

impl Body {
    pub fn new(items: usize) -> Self {
        let mut body = Self { head: Vec::with_capacity(8 * (1 + items)), parts: Parts::with_capacity(1 + 2 * items) };
        body.head.extend((items as u64).to_le_bytes());
        body.parts.push(Part::Owned(Vec::new()));
        body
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

/// Returns the tag of each item, and where its body lies.
fn items_in(body: &[u8]) -> Option<Vec<(Tag, Range<usize>)>> {
    let (count, words) = body.as_chunks::<8>().0.split_first()?;
    let words = words.get(..u64::from_le_bytes(*count) as usize).filter(|words| !words.is_empty())?;
    let mut end = 8 * (1 + words.len());
    let items = words.iter().map(|word| {
        let start = end.next_multiple_of(ALIGNMENT);
        end = start + (u64::from_le_bytes(*word) >> 8) as usize;
        (end <= body.len()).then_some((Tag::from_repr(word[0])?, start..end))
    });
    items.collect()
}

/// Assembles the first of these frames, and some of the next if they have its schema.
pub(super) fn decode_leading<'a, 'py>(
    py: Python<'py>,
    bodies: impl Iterator<Item = &'a [u8]>,
    private_body: impl Fn(usize) -> PyResult<Bytes>,
    decode_items: impl Fn(&[(Tag, Bytes)]) -> PyResult<Vec<Bound<'py, PyAny>>>,
) -> PyResult<Vec<Bound<'py, PyAny>>> {
    static ASSEMBLE: Cached<Py<PyAny>> = Cached::new();
    let (mut schema, mut by_position, mut bytes) = (None, Vec::<Vec<_>>::new(), 0);
    for (position, body) in bodies.take(GROUP_VALUES).enumerate() {
        let mut items = items_in(body).ok_or_else(|| malformed("its frame is cut short"))?;
        let own_schema = &body[items.remove(0).1];
        if bytes >= RUN_BYTES || *schema.get_or_insert(own_schema) != own_schema {
            break;
        }
        let body = private_body(position)?;
        bytes += body.len();
        by_position.resize_with(items.len(), Vec::new);
        by_position.iter_mut().zip(items).for_each(|(alike, (tag, span))| alike.push((tag, body.slice(span))));
    }
    let items = by_position.iter().map(|alike| decode_items(alike)).collect::<PyResult<Vec<_>>>()?;
    let assemble = ASSEMBLE.import(py, "treadle._serialization.pandas_frames", "assemble_all")?;
    without_collection(py, || interpreter::call(assemble, (schema, items), None))?.extract()
}
