//! Decodes pieces into Python values. The types ensure that a piece is decoded only after it has passed its checksum.

use std::ops::Range;

use bytes::{Buf, Bytes};
use pyo3::intern;
use pyo3::prelude::*;
use pyo3::types::{PyBool, PyBytes, PyDict, PyFloat, PyInt, PyString};
use treadle_core::protocol::ids::Span;
use treadle_core::protocol::piece::{self, ALIGNMENT, BLOCK_BYTES, HEADER_BYTES, Header, IdHash};
use treadle_core::protocol::wire;
use treadle_net::memory;

use super::format::{Envelope, RELEASE_GIL_FROM_BYTES, Tag, malformed};
use super::view::{View, make_private};
use super::{array, dataframe, table};
use crate::interpreter::{self, Cached};
use crate::refs::ObjectRef;
use crate::session::Session;

/// How many more times a value is read after its checksum fails. On each of these reads the nodes verify their
/// replicas, and drop any that is corrupt.
pub const MOST_REREADS: usize = 3;

/// Copying a body that is shorter than this costs next to nothing.
const TINY_BYTES: usize = 1024;

/// A piece that has passed its checksum.
#[derive(Debug)]
pub struct VerifiedPiece {
    pub(super) tag: Tag,
    pub(super) body: Bytes,
    /// The decoded value, if it is a `bytes` object. It is copied straight after the checksum, while the body is still
    /// in the CPU's cache, and the body is then dropped.
    copy: Option<Py<PyBytes>>,
    /// Whether the body is part of memory that was made private to the value that is being decoded.
    is_private: bool,
    /// A pickle's buffers, if they have been made private and cut off the body.
    buffers: Option<Box<Bytes>>,
}

impl VerifiedPiece {
    /// Verifies a piece that is not an object, and so has no id, such as an argument or a function.
    pub fn new(py: Python<'_>, piece: Bytes) -> Option<Self> {
        Self::identify(py, piece).filter(|(id, _)| *id == IdHash::default()).map(|(_, checked)| checked)
    }

    /// The two share their memory.
    pub fn clone_ref(&self, py: Python<'_>) -> Self {
        let copy = self.copy.as_ref().map(|copy| copy.clone_ref(py));
        Self { body: self.body.clone(), copy, buffers: self.buffers.clone(), ..*self }
    }

    /// Wraps a value that lies inside a piece which has already been verified, and made private.
    fn inside_another(py: Python<'_>, tag: Tag, body: Bytes) -> Self {
        let copy = (tag == Tag::Bytes).then(|| PyBytes::new(py, &body).unbind());
        Self { tag, copy, body, is_private: true, buffers: None }
    }

    /// Computes a piece's checksum, and derives from it the hash of the id that the piece was written for. The piece is
    /// valid only if that hash is the expected one, which the caller must check.
    pub(super) fn identify(py: Python<'_>, mut piece: Bytes) -> Option<(IdHash, Self)> {
        let (header, body) = Header::split(&piece)?;
        let (tag, compute) = (Tag::from_repr(header.tag)?, || header_of(header.tag, body));
        let computed = if body.len() < RELEASE_GIL_FROM_BYTES { compute() } else { py.detach(compute) };
        let copy = (tag == Tag::Bytes).then(|| PyBytes::new(py, body).unbind());
        piece.advance(HEADER_BYTES);
        piece.truncate(header.body_bytes);
        let body = if copy.is_some() { Bytes::new() } else { piece };
        Some((header.id_hash(computed), Self { tag, body, copy, is_private: false, buffers: None }))
    }

    /// Makes now the copy that decoding would make, so that a small piece no longer keeps the buffer in which it came. A
    /// piece that is mostly pickle stays, since its copy would be a further one.
    pub(super) fn leave_buffer(&mut self, py: Python<'_>) -> PyResult<()> {
        match self.tag {
            _ if self.body.len() + HEADER_BYTES >= wire::SHARE_FROM_BYTES => {}
            Tag::Array | Tag::Table | Tag::Frame => (self.body, self.is_private) = (self.private_body(py, 0)?, true),
            Tag::PickleWithEnvelope => {
                let (Envelope { lengths, .. }, envelope_end) = self.envelope()?;
                let (_, buffers_start) = self.layout(&lengths, envelope_end)?;
                if buffers_start <= self.body.len() / 2 {
                    self.buffers = Some(Box::new(self.private_body(py, buffers_start)?));
                    self.body = Bytes::copy_from_slice(&self.body[..buffers_start]);
                }
            }
            Tag::Pickle | Tag::Str | Tag::Refs if self.body.len() >= TINY_BYTES => {}
            _ => self.body = Bytes::copy_from_slice(&self.body),
        }
        Ok(())
    }

    pub fn decode<'py>(&self, py: Python<'py>, session: &Session) -> PyResult<Bound<'py, PyAny>> {
        Ok(match self.tag {
            Tag::None => py.None().into_bound(py),
            Tag::False | Tag::True => PyBool::new(py, self.tag == Tag::True).to_owned().into_any(),
            Tag::Int => PyInt::new(py, i64::from_le_bytes(self.word()?)).into_any(),
            Tag::Float => PyFloat::new(py, f64::from_le_bytes(self.word()?)).into_any(),
            Tag::Bytes => self.copy.as_ref().expect("it was copied as it was checked").bind(py).clone().into_any(),
            Tag::Str => PyString::from_bytes(py, &self.body)?.into_any(),
            Tag::Array => array::decode(py, &self.private_body(py, 0)?, View::private)?,
            Tag::Table => table::decode(py, self.private_body(py, 0)?)?,
            Tag::PackedTable => table::decode_packed(py, &self.body)?,
            Tag::Frame => leading_frames(py, session, std::slice::from_ref(self))?.remove(0),
            Tag::Refs => {
                let (Envelope { refs, hints, .. }, _) = self.envelope()?;
                session.acquire(&refs, hints)?;
                session.flush_later();
                ObjectRef::adopt_all(py, session, &refs)?.into_any()
            }
            Tag::Pickle => unpickle(py, self.body.clone(), None)?,
            Tag::PickleWithEnvelope => self.unpickle_with_envelope(py, session)?,
            Tag::Inputs
            | Tag::Keyword
            | Tag::Ancestry
            | Tag::RerunNote
            | Tag::Stream
            | Tag::Merged
            | Tag::MergedRuns => {
                return Err(malformed("it is part of a task's arguments"));
            }
        })
    }

    /// Returns the body from `start` on, in memory that the decoded value may keep.
    pub(super) fn private_body(&self, py: Python<'_>, start: usize) -> PyResult<Bytes> {
        if self.is_private { Ok(self.body.slice(start..)) } else { make_private(py, &self.body[start..]) }
    }

    pub fn refs(&self) -> PyResult<Vec<Span>> {
        Ok(if matches!(self.tag, Tag::Refs | Tag::PickleWithEnvelope) { self.envelope()?.0.refs } else { Vec::new() })
    }

    fn unpickle_with_envelope<'py>(&self, py: Python<'py>, session: &Session) -> PyResult<Bound<'py, PyAny>> {
        let (Envelope { refs, hints, lengths }, envelope_end) = self.envelope()?;
        let (pickle, buffers_start) = self.layout(&lengths, envelope_end)?;
        let memory = self.buffers.as_deref().cloned().map_or_else(|| self.private_body(py, buffers_start), Ok)?;
        let (pickle, mut end) = (self.body.slice(pickle), 0_usize);
        let buffers = lengths[1..].iter().map(|length| {
            let start = end.next_multiple_of(ALIGNMENT);
            end = start + length;
            View::private(memory.slice(start..end)).into_memoryview(py)
        });
        let options = PyDict::new(py);
        options.set_item(intern!(py, "buffers"), buffers.collect::<PyResult<Vec<_>>>()?)?;
        // Each ref adds its own reference count as it is unpickled. These extra counts only keep the hints until then.
        if !refs.is_empty() {
            session.acquire(&refs, hints)?;
        }
        let value = unpickle(py, pickle, Some(&options));
        refs.into_iter().for_each(|span| session.drop_queue.release(span));
        value
    }

    /// Returns where the pickle lies in a body that has an envelope with these lengths, and where its buffers begin.
    fn layout(&self, lengths: &[usize], envelope_end: usize) -> PyResult<(Range<usize>, usize)> {
        let start = envelope_end.next_multiple_of(ALIGNMENT);
        let end = start + lengths.first().ok_or_else(|| malformed("it has no pickle"))?;
        Ok((start..end, end.next_multiple_of(ALIGNMENT).min(self.body.len())))
    }

    /// Returns the first eight bytes of the body.
    pub(super) fn word(&self) -> PyResult<[u8; 8]> {
        self.body.first_chunk().copied().ok_or_else(|| malformed("it is too short"))
    }

    /// Returns the body's envelope, and the offset at which the envelope ends.
    fn envelope(&self) -> PyResult<(Envelope, usize)> {
        let end = 8 + u64::from_le_bytes(self.word()?) as usize;
        Ok((wire::from_bytes(&self.body[8..end]).map_err(malformed)?, end))
    }
}

/// Decodes one or more of the first pieces together, which is cheaper for pandas frames. Returns `None` for other values.
pub fn leading_run<'py>(
    py: Python<'py>,
    session: &Session,
    pieces: &[VerifiedPiece],
) -> PyResult<Option<Vec<Bound<'py, PyAny>>>> {
    pieces.first().is_some_and(|first| first.tag == Tag::Frame).then(|| leading_frames(py, session, pieces)).transpose()
}

fn leading_frames<'py>(
    py: Python<'py>,
    session: &Session,
    pieces: &[VerifiedPiece],
) -> PyResult<Vec<Bound<'py, PyAny>>> {
    let private_body = |position: usize, start| pieces[position].private_body(py, start);
    let bodies = pieces.iter().take_while(|piece| piece.tag == Tag::Frame).map(|piece| &piece.body[..]);
    dataframe::decode_leading(py, bodies, private_body, |items| decode_items(py, session, items))
}

/// Decodes the same item of each of several frames.
fn decode_items<'py>(py: Python<'py>, session: &Session, items: &[(Tag, Bytes)]) -> PyResult<Vec<Bound<'py, PyAny>>> {
    let decode = |(tag, body): &(Tag, Bytes)| match tag {
        Tag::Array => array::decode(py, body, View::writable),
        Tag::PackedTable => table::decode_packed(py, body),
        _ => VerifiedPiece::inside_another(py, *tag, body.clone()).decode(py, session),
    };
    items.iter().map(decode).collect()
}

/// Computes [`Header::of`], on several threads if the body is long.
fn header_of(tag: u8, body: &[u8]) -> Header {
    if body.len() <= 2 * BLOCK_BYTES {
        return Header::of(tag, body);
    }
    Header::from_block_sums(tag, body.len(), memory::read_blocks(body, BLOCK_BYTES, piece::block_sum))
}

fn unpickle<'py>(py: Python<'py>, pickle: Bytes, options: Option<&Bound<'py, PyDict>>) -> PyResult<Bound<'py, PyAny>> {
    /// The opcode with which a pickle names a class or a function. A pickle without this byte imports nothing.
    const STACK_GLOBAL: u8 = 0x93;
    /// The opcode that follows each string and set of a task's result, and that only Treadle's unpickler accepts.
    const BINPERSID: u8 = b'Q';
    static WITH_IMPORTS: Cached<Py<PyAny>> = Cached::new();
    static PLAIN: Cached<Py<PyAny>> = Cached::new();
    let loads = if pickle.contains(&STACK_GLOBAL) || pickle.contains(&BINPERSID) {
        WITH_IMPORTS.import(py, "treadle._serialization.imports", "loads")?
    } else {
        PLAIN.import(py, "pickle", "loads")?
    };
    interpreter::call(loads, (View::temporary(pickle),), options)
}
