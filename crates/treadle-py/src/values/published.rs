//! The encodings of a published value.
//!
//! A version's *root* is the value's pickle, with the catalogue of its records as one more buffer. A piece that is small or has refs
//! inside travels in that catalogue, bound to no id, and each reading job binds it to an id of its own.

use bytes::Bytes;
use pyo3::buffer::PyUntypedBuffer;
use pyo3::prelude::*;
use pyo3::types::PyBytes;
use treadle_core::protocol::ids::{ObjectId, RecordId};
use treadle_core::protocol::message::Catalogue;
use treadle_core::protocol::piece::{self, ALIGNMENT, Header, IdHash};
use treadle_core::protocol::wire;

use super::decode::VerifiedPiece;
use super::encode::{Encoded, Nested};
use super::format::{Part, RenamedHead, Tag, malformed};

pub fn encode_root(pickle: &Bound<'_, PyBytes>, buffers: &[Bound<'_, PyAny>], catalogue: Bytes) -> PyResult<Encoded> {
    let mut parts = vec![Part::Bytes(pickle.clone().into())];
    for buffer in buffers {
        parts.push(Part::Buffer(PyUntypedBuffer::get(buffer)?));
    }
    parts.push(Part::Shared(catalogue));
    Encoded::enveloped(Tag::PickleWithEnvelope, parts, Nested::default(), None)
}

pub fn catalogue_in(root: &VerifiedPiece) -> PyResult<Catalogue> {
    let length = root.envelope()?.0.lengths.pop().unwrap_or(0);
    wire::from_bytes(&root.body[root.body.len() - length..]).map_err(malformed)
}

/// Returns a copy of a piece that is bound to no id.
pub fn unbound(py: Python<'_>, piece: &VerifiedPiece) -> Bytes {
    let mut copy = Vec::new();
    piece::write(&mut copy, piece.tag as u8, &piece.whole_body(py));
    copy.into()
}

/// Makes an [`unbound`] piece into this object. `renaming` gives the new id of each record that it refers to.
pub fn bound(unbound: &[u8], object: ObjectId, renaming: Vec<(RecordId, RecordId)>) -> PyResult<Bytes> {
    let mut piece = Vec::new();
    if renaming.is_empty() {
        piece.extend_from_slice(unbound);
    } else {
        let (Header { tag, .. }, inner) = Header::split(unbound).ok_or_else(|| malformed("it is too short"))?;
        let head = wire::to_bytes(&RenamedHead { tag, renaming });
        let mut body = [&(head.len() as u64).to_le_bytes()[..], &head].concat();
        body.resize(body.len().next_multiple_of(ALIGNMENT), 0);
        body.extend_from_slice(inner);
        piece::write(&mut piece, Tag::Renamed as u8, &body);
    }
    piece::bind(&mut piece, IdHash::of(object));
    Ok(piece.into())
}
