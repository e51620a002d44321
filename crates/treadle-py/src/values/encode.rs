//! Chooses a value's encoding, and takes the value apart into slices of memory.
//!
//! Nothing large is copied here. [`super::pack`] later copies the slices straight into the buffer that carries them.

use pyo3::buffer::PyUntypedBuffer;
use pyo3::intern;
use pyo3::prelude::*;
use pyo3::types::{PyBool, PyBytes, PyDict, PyFloat, PyInt, PyList, PyString, PyTuple};
use smallvec::{SmallVec, smallvec};
use treadle_core::protocol::ids::{RecordId, Span};
use treadle_core::protocol::piece::ALIGNMENT;
use treadle_core::protocol::wire;
use twox_hash::XxHash3_128;

use super::format::{Envelope, GROUP_VALUES, Part, Parts, Tag, Tagged};
use super::table::{self, LastSchema};
use super::{array, dataframe};
use crate::hooks;
use crate::interpreter::{self, Cached};
use crate::refs::{self, ObjectRef};
use crate::session::Session;

const PICKLE_PROTOCOL: u8 = 5;
/// The search for a value that the C pickler can take directly stops at this many items, and at this depth. In a larger
/// value, cloudpickle's fixed cost no longer matters.
const PLAIN_ITEMS: usize = 256;
const PLAIN_DEPTH: usize = 8;

/// Remembers the schemas and classes of a task's earlier return values, so that each is encoded only once.
#[derive(Debug, Default)]
pub struct EncodingCache {
    /// The record that the values are results of. `None` for other values, whose bytes need not be repeatable.
    record: Option<RecordId>,
    /// How many of the record's values have been pickled.
    pickled_values: u64,
    /// The classes that the pickler has written so far. `None` if the task's code may change a class between returns.
    pickled_classes: Option<Py<PyDict>>,
    /// The schema of the last value of pyarrow or Polars.
    last_schema: LastSchema,
}

impl EncodingCache {
    pub fn of_results(record: RecordId) -> Self {
        Self { record: Some(record), ..Self::default() }
    }

    /// Makes a cache for return values that all exist before the first is encoded, so that no class can change.
    pub fn of_finished_returns(py: Python<'_>, record: RecordId) -> Self {
        Self { pickled_classes: Some(PyDict::new(py).unbind()), ..Self::of_results(record) }
    }

    /// Returns a name for the next result that is pickled. It is unique, and the same in every run of the task.
    fn next_result_name(&mut self) -> Option<String> {
        self.pickled_values += 1;
        self.record.map(|record| format!("{record}.{}", self.pickled_values))
    }
}

/// A value that is ready to be written as a piece. It keeps the refs inside the value alive.
#[derive(Debug)]
pub struct Encoded {
    pub(super) tag: Tag,
    parts: Parts,
    pub nested: Nested,
}

/// The refs inside a value, both as spans of ids and as the Python objects that keep them alive.
#[derive(Debug, Default)]
pub struct Nested {
    pub spans: Vec<Span>,
    pub refs: Vec<Py<ObjectRef>>,
}

impl Nested {
    fn of(refs: Vec<Py<ObjectRef>>) -> PyResult<Self> {
        let mut spans = Vec::new();
        for reference in &refs {
            Span::push(&mut spans, reference.get().id()?);
        }
        Ok(Self { spans, refs })
    }

    /// Returns the refs if the value is a list of nothing but refs. Each ref is visited only once, because the refs in
    /// a shuffle's column lie far apart in memory, and every visit is a cache miss.
    fn of_list(value: &Bound<'_, PyAny>) -> PyResult<Option<Self>> {
        let Ok(list) = value.cast_exact::<PyList>() else { return Ok(None) };
        let mut nested = Self::default();
        for item in list {
            let Ok(reference) = item.cast_into_exact::<ObjectRef>() else { return Ok(None) };
            Span::push(&mut nested.spans, reference.get().id()?);
            nested.refs.push(reference.unbind());
        }
        Ok((!nested.refs.is_empty()).then_some(nested))
    }
}

impl Encoded {
    /// Encodes a task's result. Equal values give equal bytes, so a task that runs again gives the same digest.
    pub fn deterministic(value: &Bound<'_, PyAny>, record: RecordId) -> PyResult<Self> {
        Self::deterministic_with_cache(value, &mut EncodingCache::of_results(record))
    }

    /// Does what [`Self::deterministic`] does, for one of several results that may share a schema or a class.
    pub fn deterministic_with_cache(value: &Bound<'_, PyAny>, cache: &mut EncodingCache) -> PyResult<Self> {
        Self::new(value, None, cache)
    }

    /// Encodes the first of a task's remaining results, and the next ones too if they are tables of the same class.
    pub fn of_leading(values: &[Bound<'_, PyAny>], cache: &mut EncodingCache) -> PyResult<SmallVec<[Self; 1]>> {
        let first = &values[0];
        if let Some(scalar) = Self::scalar(first) {
            return Ok(smallvec![scalar]);
        }
        let is_pandas = dataframe::is_pandas(first);
        if !is_pandas && table::Class::of(first).is_none() || has_serializer(first)? {
            return Ok(smallvec![Self::new(first, None, cache)?]);
        }
        let alike = values.iter().take(GROUP_VALUES).take_while(|it| it.get_type_ptr() == first.get_type_ptr());
        let group = &values[..alike.count()];
        if is_pandas {
            let split = group.iter().zip(dataframe::split(group)?);
            return split.map(|(frame, items)| Self::of_frame(frame, items, None, cache)).collect();
        }
        let mut encoded = table::encode_together(group, &mut cache.last_schema)?.unwrap_or_default().into_iter();
        group
            .iter()
            .map(|value| encoded.next().flatten().map(Self::tagged).map_or_else(|| Self::new(value, None, cache), Ok))
            .collect()
    }

    /// Encodes a function or a class. Any arrays that it has captured are copied into the pickle, so that each worker
    /// has its own, which it may change.
    pub fn function(target: &Bound<'_, PyAny>, dumps: &Bound<'_, PyAny>) -> PyResult<Self> {
        let (pickle, refs) = refs::collect_pickled(|| interpreter::call(dumps, (target,), None));
        Self::pickled(vec![Part::Bytes(pickle?.extract()?)], refs, None)
    }

    /// Encodes an argument or a `put`. What the owner knows about the refs inside is included, so that the reader need
    /// not ask for it.
    pub fn with_hints(value: &Bound<'_, PyAny>, session: &Session) -> PyResult<Self> {
        Self::new(value, Some(session), &mut EncodingCache::default())
    }

    fn new(value: &Bound<'_, PyAny>, hints_from: Option<&Session>, cache: &mut EncodingCache) -> PyResult<Self> {
        if let Some(scalar) = Self::scalar(value) {
            return Ok(scalar);
        }
        if let Some(nested) = Nested::of_list(value)? {
            return Self::enveloped(Tag::Refs, Vec::new(), nested, hints_from);
        }
        let mut search = PlainSearch { items_left: PLAIN_ITEMS, strings: cache.record.map(|_| SmallVec::new()) };
        if search.is_plain(value, PLAIN_DEPTH) {
            static DUMPS: Cached<Py<PyAny>> = Cached::new();
            let pickle =
                interpreter::call(DUMPS.import(value.py(), "pickle", "dumps")?, (value, PICKLE_PROTOCOL), None)?;
            return Ok(Self::simple(Tag::Pickle, Part::Bytes(pickle.extract()?)));
        }
        if has_serializer(value)? {
            return Self::general(value, hints_from, cache);
        }
        if let Some(parts) = array::encode(value) {
            Ok(Self::tagged((Tag::Array, parts.into_iter().collect())))
        } else if let Some(table) = table::encode(value, &mut cache.last_schema)? {
            Ok(Self::tagged(table))
        } else if dataframe::is_pandas(value) {
            Self::of_frame(value, dataframe::split(std::slice::from_ref(value))?.remove(0), hints_from, cache)
        } else {
            Self::general(value, hints_from, cache)
        }
    }

    /// Encodes a pandas frame or series as its items, or pickles it if it has none.
    fn of_frame(
        frame: &Bound<'_, PyAny>,
        items: Option<Bound<'_, PyTuple>>,
        hints_from: Option<&Session>,
        cache: &mut EncodingCache,
    ) -> PyResult<Self> {
        let Some(items) = items else { return Self::general(frame, hints_from, cache) };
        let mut body = dataframe::Body::new(items.len());
        for item in items {
            let encoded = Self::deterministic_with_cache(&item, cache)?;
            if !encoded.nested.refs.is_empty() {
                // Refs are listed in an envelope, which only a whole value has.
                return Self::general(frame, hints_from, cache);
            }
            body.push(encoded.tag, encoded.body_bytes(), encoded.parts);
        }
        Ok(Self::tagged((Tag::Frame, body.finish())))
    }

    /// Encodes the value with cloudpickle, which can take any value.
    fn general(value: &Bound<'_, PyAny>, hints_from: Option<&Session>, cache: &mut EncodingCache) -> PyResult<Self> {
        let (parts, refs) = refs::collect_pickled(|| cloudpickle(value, cache));
        Self::pickled(parts?, refs, hints_from)
    }

    fn pickled(mut parts: Vec<Part>, refs: Vec<Py<ObjectRef>>, hints_from: Option<&Session>) -> PyResult<Self> {
        if parts.len() == 1 && refs.is_empty() {
            return Ok(Self::simple(Tag::Pickle, parts.remove(0)));
        }
        Self::enveloped(Tag::PickleWithEnvelope, parts, Nested::of(refs)?, hints_from)
    }

    pub(super) fn simple(tag: Tag, body: Part) -> Self {
        Self::tagged((tag, smallvec![body]))
    }

    pub(super) fn tagged((tag, parts): Tagged) -> Self {
        Self { tag, parts, nested: Nested::default() }
    }

    /// Encodes a value of a builtin scalar type. A subclass is left to pickle, because it must come back as itself.
    fn scalar(value: &Bound<'_, PyAny>) -> Option<Self> {
        let (tag, body) = if let Ok(bytes) = value.cast_exact::<PyBytes>() {
            (Tag::Bytes, Part::Bytes(bytes.clone().into()))
        } else if value.is_exact_instance_of::<PyInt>() {
            (Tag::Int, Part::Word(value.extract::<i64>().ok()?.to_le_bytes()))
        } else if value.is_none() {
            (Tag::None, Part::Owned(Vec::new()))
        } else if let Ok(text) = value.cast_exact::<PyString>() {
            (Tag::Str, Part::Str(text.clone().try_into().ok()?))
        } else if let Ok(number) = value.cast_exact::<PyFloat>() {
            (Tag::Float, Part::Word(number.value().to_le_bytes()))
        } else {
            let truth = value.cast_exact::<PyBool>().ok()?.is_true();
            (if truth { Tag::True } else { Tag::False }, Part::Owned(Vec::new()))
        };
        Some(Self::simple(tag, body))
    }

    pub(super) fn enveloped(
        tag: Tag,
        parts: Vec<Part>,
        nested: Nested,
        hints_from: Option<&Session>,
    ) -> PyResult<Self> {
        let hints = match hints_from {
            Some(session) if !nested.spans.is_empty() => session.hints(&nested.spans)?,
            _ => Vec::new(),
        };
        let lengths = parts.iter().map(|part| part.as_slice().len()).collect();
        let envelope = wire::to_bytes(&Envelope { refs: nested.spans.clone(), hints, lengths });
        let head = Part::Owned([&(envelope.len() as u64).to_le_bytes()[..], &envelope].concat());
        Ok(Self { tag, parts: [head].into_iter().chain(parts).collect(), nested })
    }

    /// Copies any memory that this shares with the original value, after which the value may be changed.
    pub fn copy_shared_memory(&mut self) {
        for part in self.parts.iter_mut().filter(|part| matches!(part, Part::Buffer(_) | Part::Shared(_))) {
            *part = Part::Owned(part.as_slice().to_vec());
        }
    }

    /// Returns each part, with the offset in the body at which it starts.
    pub(super) fn layout(&self) -> impl Iterator<Item = (usize, &[u8])> {
        self.parts.iter().map(Part::as_slice).scan(0_usize, |end, part| {
            let start = end.next_multiple_of(ALIGNMENT);
            *end = start + part.len();
            Some((start, part))
        })
    }

    pub(super) fn hash(&self) -> [u8; 16] {
        let parts = self.parts.iter().map(|part| XxHash3_128::oneshot(part.as_slice()));
        let words = Vec::from_iter(parts.chain([self.tag as u128]).map(u128::to_le_bytes));
        XxHash3_128::oneshot(words.as_flattened()).to_le_bytes()
    }

    /// Hashes the value that this was made from, so that another life of the run gets the same hash. The bytes will not do if
    /// they may have the ids of refs, the line numbers of code, or the names of modules that may change.
    pub(super) fn describe(&self, value: &Bound<'_, PyAny>) -> PyResult<Option<[u8; 16]>> {
        let is_plain = || PlainSearch { items_left: PLAIN_ITEMS, strings: None }.is_plain(value, PLAIN_DEPTH);
        match self.tag {
            Tag::Refs => Ok(Some((self.nested.spans.len() as u128).to_le_bytes())),
            Tag::Pickle if is_plain() => Ok(Some(self.hash())),
            Tag::Pickle | Tag::PickleWithEnvelope => {
                hooks::call(value.py(), "describe_value", (value, PyList::new(value.py(), &self.nested.refs)?))?
                    .extract()
            }
            _ => Ok(Some(self.hash())),
        }
    }

    pub fn body_bytes(&self) -> usize {
        self.layout().last().map_or(0, |(start, part)| start + part.len())
    }
}

struct PlainSearch {
    items_left: usize,
    /// The hashes of the strings seen so far, if the value is a result. A result with two equal strings is not plain,
    /// because the C pickler would write other bytes in a process where the two happen to be one object.
    strings: Option<SmallVec<[isize; 16]>>,
}

impl PlainSearch {
    /// Whether the value is made only of builtin containers and scalars, which the C pickler can take directly.
    fn is_plain(&mut self, value: &Bound<'_, PyAny>, depth: usize) -> bool {
        if depth == 0 || self.items_left == 0 {
            return false;
        }
        self.items_left -= 1;
        let mut plain = |item: Bound<'_, PyAny>| self.is_plain(&item, depth - 1);
        if let Ok(tuple) = value.cast_exact::<PyTuple>() {
            tuple.iter().all(plain)
        } else if let Ok(list) = value.cast_exact::<PyList>() {
            list.iter().all(plain)
        } else if let Ok(dict) = value.cast_exact::<PyDict>() {
            dict.iter().all(|(key, item)| plain(key) && plain(item))
        } else if value.is_exact_instance_of::<PyString>() {
            self.is_new(value)
        } else {
            value.is_exact_instance_of::<PyInt>()
                || value.is_exact_instance_of::<PyFloat>()
                || value.is_exact_instance_of::<PyBytes>()
                || value.is_exact_instance_of::<PyBool>()
                || value.is_none()
        }
    }

    fn is_new(&mut self, string: &Bound<'_, PyAny>) -> bool {
        let Some(seen) = &mut self.strings else { return true };
        string.hash().ok().filter(|hash| !seen.contains(hash)).map(|hash| seen.push(hash)).is_some()
    }
}

/// Whether the user has registered a serializer for the value's class. Only the pickler applies those.
pub(super) fn has_serializer(value: &Bound<'_, PyAny>) -> PyResult<bool> {
    static SERIALIZERS: Cached<Py<PyDict>> = Cached::new();
    let serializers = SERIALIZERS.import(value.py(), "treadle._serialization.pickling", "serializers")?;
    Ok(!serializers.is_empty() && serializers.contains(value.get_type())?)
}

/// The pickle, and then its out-of-band buffers.
fn cloudpickle(value: &Bound<'_, PyAny>, cache: &mut EncodingCache) -> PyResult<Vec<Part>> {
    let (py, result_name) = (value.py(), cache.next_result_name());
    let pickled =
        hooks::call(py, "pickle_parts", (value, &cache.pickled_classes, result_name))?.cast_into::<PyList>()?;
    let mut parts = vec![Part::Bytes(pickled.get_item(0)?.extract()?)];
    for buffer in pickled.iter().skip(1) {
        parts.push(Part::Buffer(PyUntypedBuffer::get(&buffer.call_method0(intern!(py, "raw"))?)?));
    }
    Ok(parts)
}
