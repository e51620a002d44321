//! Takes a value apart into slices of memory. Nothing large is copied until [`super::pack`] writes it.

use std::{mem, slice};

use bytes::Bytes;
use pyo3::buffer::PyUntypedBuffer;
use pyo3::intern;
use pyo3::prelude::*;
use pyo3::pybacked::{PyBackedBytes, PyBackedStr};
use pyo3::sync::PyOnceLock;
use pyo3::types::{PyBool, PyBytes, PyDict, PyFloat, PyInt, PyList, PyString, PyTuple};
use smallvec::{SmallVec, smallvec};
use treadle_core::protocol::ids::Span;
use treadle_core::protocol::piece::{self, ALIGNMENT, IdHash};
use treadle_core::protocol::wire;

use super::pack::Unfrozen;
use super::table::{self, LastSchema};
use super::{Envelope, Tag, array, frame, pack};
use crate::refs::{ObjectRef, pickling};
use crate::session::Session;
use crate::{hooks, interpreter};

const PICKLE_PROTOCOL: u8 = 5;
/// Past these, cloudpickle's cost of starting no longer shows, so it is not worth looking further.
const PLAIN_ITEMS: usize = 256;
const PLAIN_DEPTH: usize = 8;
/// A put this small is written while the owner is locked, in memory that the owner provides. That takes microseconds.
const WRITE_UNDER_LOCK_BYTES: usize = 16 << 10;

#[derive(Debug)]
pub(super) enum Part {
    Word([u8; 8]),
    Owned(Vec<u8>),
    Bytes(PyBackedBytes),
    Str(PyBackedStr),
    Buffer(PyUntypedBuffer),
    /// Memory of an Arrow array. It may be a NumPy array's too, and so may change.
    Shared(Bytes),
}

pub(super) type Parts = SmallVec<[Part; 1]>;

/// What has been learned about the schemas and the classes of a task's earlier returns.
#[derive(Debug, Default)]
pub struct Schemas {
    /// The classes that the pickler has written for them. `None` if the task's code may change a class between returns.
    pickled_classes: Option<Py<PyDict>>,
    /// For the values of pyarrow and Polars.
    last: LastSchema,
    /// The `split` method of a `treadle._serialization.pandas_frames.Splitter`.
    pub(super) split_pandas: Option<Py<PyAny>>,
}

impl Schemas {
    /// For returns that all exist before the first is encoded.
    pub fn of_finished_returns(py: Python<'_>) -> Self {
        Self { pickled_classes: Some(PyDict::new(py).unbind()), ..Self::default() }
    }
}

impl Part {
    fn as_slice(&self) -> &[u8] {
        match self {
            Self::Word(word) => word,
            Self::Owned(bytes) => bytes,
            Self::Bytes(bytes) => bytes,
            Self::Shared(bytes) => bytes,
            Self::Str(text) => text.as_bytes(),
            Self::Buffer(buffer) if buffer.len_bytes() == 0 => &[],
            // SAFETY: only contiguous memory is made a part, and it stays in place while we hold the export. We
            // only copy it and then sum the copy, so a thread that writes to it meanwhile spoils only its own value.
            Self::Buffer(buffer) => unsafe { slice::from_raw_parts(buffer.buf_ptr().cast(), buffer.len_bytes()) },
        }
    }
}

/// A value, ready to be written as a piece. It keeps the refs inside the value alive.
#[derive(Debug)]
pub struct Encoded {
    pub(super) tag: Tag,
    parts: Parts,
    pub nested: Nested,
}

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

    /// If the value is a list of nothing but refs. Each is visited once, since in a column every visit is a cache miss.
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
    /// For a result. The same value gives the same bytes, so a rerun gives the same digest.
    pub fn repeatable(value: &Bound<'_, PyAny>) -> PyResult<Self> {
        Self::repeatable_among(value, &mut Schemas::default())
    }

    /// For one of several results, which may share a schema.
    pub fn repeatable_among(value: &Bound<'_, PyAny>, schemas: &mut Schemas) -> PyResult<Self> {
        Self::new(value, None, schemas)
    }

    /// The arrays that it captured are in the pickle, so that each worker has its own, which it may change.
    pub fn function(target: &Bound<'_, PyAny>, dumps: &Bound<'_, PyAny>) -> PyResult<Self> {
        let (pickle, refs) = pickling::collecting(|| interpreter::call(dumps, (target,), None));
        Self::pickled(vec![Part::Bytes(pickle?.extract()?)], refs, None)
    }

    /// For an argument or a put. What is known of the refs inside goes along, so that the reader need not ask.
    pub fn with_hints(value: &Bound<'_, PyAny>, session: &Session) -> PyResult<Self> {
        Self::new(value, Some(session), &mut Schemas::default())
    }

    fn new(value: &Bound<'_, PyAny>, hints_from: Option<&Session>, schemas: &mut Schemas) -> PyResult<Self> {
        if let Some(scalar) = Self::scalar(value) {
            return Ok(scalar);
        }
        if let Some(nested) = Nested::of_list(value)? {
            return Self::enveloped(Tag::Refs, Vec::new(), nested, hints_from);
        }
        if is_plain(value, PLAIN_DEPTH, &mut { PLAIN_ITEMS }) {
            static DUMPS: PyOnceLock<Py<PyAny>> = PyOnceLock::new();
            let pickle = DUMPS.import(value.py(), "pickle", "dumps")?.call1((value, PICKLE_PROTOCOL))?;
            return Ok(Self::simple(Tag::Pickle, Part::Bytes(pickle.extract()?)));
        }
        if has_serializer(value)? {
            return Self::general(value, hints_from, schemas);
        }
        let (tag, parts) = if let Some(parts) = array::encode(value) {
            (Tag::Array, parts.into_iter().collect())
        } else if let Some(parts) = table::encode(value, &mut schemas.last)? {
            (Tag::Table, parts)
        } else if let Some(parts) = frame::encode(value, schemas)? {
            (Tag::Frame, parts)
        } else {
            return Self::general(value, hints_from, schemas);
        };
        Ok(Self { tag, parts, nested: Nested::default() })
    }

    /// The encoding that can take any value.
    fn general(value: &Bound<'_, PyAny>, hints_from: Option<&Session>, schemas: &Schemas) -> PyResult<Self> {
        let (parts, refs) = pickling::collecting(|| cloudpickle(value, schemas.pickled_classes.as_ref()));
        Self::pickled(parts?, refs, hints_from)
    }

    pub(super) fn into_parts(self) -> Parts {
        self.parts
    }

    fn pickled(mut parts: Vec<Part>, refs: Vec<Py<ObjectRef>>, hints_from: Option<&Session>) -> PyResult<Self> {
        if parts.len() == 1 && refs.is_empty() {
            return Ok(Self::simple(Tag::Pickle, parts.remove(0)));
        }
        Self::enveloped(Tag::RoutedFrame, parts, Nested::of(refs)?, hints_from)
    }

    pub(super) fn simple(tag: Tag, body: Part) -> Self {
        Self { tag, parts: smallvec![body], nested: Nested::default() }
    }

    /// Only exact types: a subclass must come back as itself.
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

    fn enveloped(tag: Tag, parts: Vec<Part>, nested: Nested, hints_from: Option<&Session>) -> PyResult<Self> {
        let hints = match hints_from {
            Some(session) if !nested.spans.is_empty() => session.hints(&nested.spans)?,
            _ => Vec::new(),
        };
        let lengths = parts.iter().map(|part| part.as_slice().len()).collect();
        let envelope = wire::to_bytes(&Envelope { refs: nested.spans.clone(), hints, lengths });
        let head = Part::Owned([&(envelope.len() as u64).to_le_bytes()[..], &envelope].concat());
        Ok(Self { tag, parts: [head].into_iter().chain(parts).collect(), nested })
    }

    /// Copies the memory that it shares with the value, which may then change.
    pub fn detach(&mut self) {
        for part in self.parts.iter_mut().filter(|part| matches!(part, Part::Buffer(_) | Part::Shared(_))) {
            *part = Part::Owned(part.as_slice().to_vec());
        }
    }

    /// Makes it an object. Does not wait for a large one to be stored.
    pub fn put(mut self, py: Python<'_>, session: &Session, second_copy: bool) -> PyResult<ObjectRef> {
        let (nested, length) = (mem::take(&mut self.nested.spans), pack::piece_bytes(&self));
        let written = (length > WRITE_UNDER_LOCK_BYTES).then(|| Unfrozen::write(py, slice::from_ref(&self), None));
        let written = written.transpose()?;
        let object = session.with(|owner| {
            let object = owner.next_put_id(length, !nested.is_empty());
            let mut piece = written.unwrap_or_else(|| Unfrozen::write_in(owner.buffer_for_put(object, length), &self));
            piece::bind(piece.bytes(), IdHash::of(object));
            owner.put(piece.freeze(), nested, second_copy)
        })?;
        session.flush_later();
        Ok(ObjectRef::adopt(session, object))
    }

    /// Each part, and where in the body it starts.
    pub(super) fn layout(&self) -> impl Iterator<Item = (usize, &[u8])> {
        self.parts.iter().map(Part::as_slice).scan(0_usize, |end, part| {
            let start = end.next_multiple_of(ALIGNMENT);
            *end = start + part.len();
            Some((start, part))
        })
    }

    pub fn body_bytes(&self) -> usize {
        self.layout().last().map_or(0, |(start, part)| start + part.len())
    }
}

/// Whether the value is made only of builtin containers and scalars, which the C pickler can take directly.
fn is_plain(value: &Bound<'_, PyAny>, depth: usize, items_left: &mut usize) -> bool {
    if depth == 0 || *items_left == 0 {
        return false;
    }
    *items_left -= 1;
    let mut plain = |item: Bound<'_, PyAny>| is_plain(&item, depth - 1, items_left);
    if let Ok(tuple) = value.cast_exact::<PyTuple>() {
        tuple.iter().all(plain)
    } else if let Ok(list) = value.cast_exact::<PyList>() {
        list.iter().all(plain)
    } else if let Ok(dict) = value.cast_exact::<PyDict>() {
        dict.iter().all(|(key, item)| plain(key) && plain(item))
    } else {
        value.is_exact_instance_of::<PyInt>()
            || value.is_exact_instance_of::<PyString>()
            || value.is_exact_instance_of::<PyFloat>()
            || value.is_exact_instance_of::<PyBytes>()
            || value.is_exact_instance_of::<PyBool>()
            || value.is_none()
    }
}

/// Whether the user has registered a serializer for the value's class. Only the pickler applies those.
fn has_serializer(value: &Bound<'_, PyAny>) -> PyResult<bool> {
    static SERIALIZERS: PyOnceLock<Py<PyDict>> = PyOnceLock::new();
    let serializers = SERIALIZERS.import(value.py(), "treadle._serialization.pickling", "serializers")?;
    Ok(!serializers.is_empty() && serializers.contains(value.get_type())?)
}

/// The pickle, and then its out-of-band buffers.
fn cloudpickle(value: &Bound<'_, PyAny>, classes: Option<&Py<PyDict>>) -> PyResult<Vec<Part>> {
    let py = value.py();
    let pickled = hooks::call(py, "pickle_parts", (value, classes))?.cast_into::<PyList>()?;
    let mut parts = vec![Part::Bytes(pickled.get_item(0)?.extract()?)];
    for buffer in pickled.iter().skip(1) {
        parts.push(Part::Buffer(PyUntypedBuffer::get(&buffer.call_method0(intern!(py, "raw"))?)?));
    }
    Ok(parts)
}
