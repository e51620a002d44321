//! Copies the pieces of a bulk read out of the link's arena as they arrive, so that a few pages carry the whole read.
//!
//! A `bytes` or an array is summed and copied straight to the memory that its value will have. A packed table is copied to the
//! heap, whose pages the unpacked tables then reuse. A *ticket* takes the piece's place in the read, and is redeemed when the
//! whole list is verified. Decoding any other piece may run the user's code or trusts its contents, so it only moves to a
//! private buffer.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, Mutex, Weak};

use bytes::Bytes;
use pyo3::prelude::*;
use treadle_core::protocol::piece::{HEADER_BYTES, Header, IdHash};
use treadle_core::protocol::wire::SHARE_FROM_BYTES;
use treadle_net::memory::Buffer;

use super::decode::VerifiedPiece;
use super::format::Tag;
use crate::session;
use crate::sync::{GilCell, lock};

/// A shorter piece costs less to copy twice than a ticket does.
const TICKET_FROM_BYTES: usize = 2048;

/// The tickets that have not been redeemed, by address. An entry keeps its address from being used again.
static TICKETS: GilCell<BTreeMap<usize, Weak<Copied>>> = GilCell::new(BTreeMap::new());

struct Copied {
    /// The piece's length, which is all that its ticket says. No piece is as short as this.
    label: [u8; 8],
    piece: Mutex<Option<(IdHash, VerifiedPiece)>>,
}

struct Ticket(Arc<Copied>);

impl AsRef<[u8]> for Ticket {
    fn as_ref(&self) -> &[u8] {
        &self.0.label
    }
}

impl Drop for Copied {
    fn drop(&mut self) {
        if lock(&self.piece).take().is_some() {
            session::note_abandoned_copies();
        }
    }
}

pub const HANDLER: session::ArrivalHandler = session::ArrivalHandler { copy_out, forget_abandoned };

fn forget_abandoned(py: Python<'_>) {
    TICKETS.get(py).retain(|_, copied| copied.strong_count() > 0);
}

fn copy_out(py: Python<'_>, pieces: &[Bytes], arena: &Range<usize>) -> PyResult<Vec<Bytes>> {
    let ticket_or_piece = |piece: &Bytes| Ok(ticket_for(py, piece)?.unwrap_or_else(|| piece.clone()));
    let mut pieces = pieces.iter().map(ticket_or_piece).collect::<PyResult<Vec<_>>>()?;
    let lent = Vec::from_iter(pieces.iter_mut().filter(|piece| arena.contains(&piece.as_ptr().addr())));
    let (len, mut offset) = (lent.iter().map(|piece| piece.len()).sum(), 0);
    let mut buffer = Buffer::private(len)?;
    buffer.prepare(0..len);
    for piece in &lent {
        buffer[offset..][..piece.len()].copy_from_slice(piece);
        offset += piece.len();
    }
    let mut copies = buffer.freeze();
    lent.into_iter().for_each(|piece| *piece = copies.split_to(piece.len()));
    Ok(pieces)
}

fn ticket_for(py: Python<'_>, piece: &Bytes) -> PyResult<Option<Bytes>> {
    if piece.len() < TICKET_FROM_BYTES {
        return Ok(None);
    }
    let tag = Header::split(piece).and_then(|(header, _)| Tag::from_repr(header.tag));
    let is_only_copied = tag == Some(Tag::Bytes)
        || (matches!(tag, Some(Tag::Array | Tag::PackedTable)) && piece.len() < SHARE_FROM_BYTES);
    let Some((id, mut verified)) = is_only_copied.then(|| VerifiedPiece::identify(py, piece.clone())).flatten() else {
        return Ok(None);
    };
    verified.leave_buffer(py)?;
    let copied = Arc::new(Copied { label: piece.len().to_ne_bytes(), piece: Mutex::new(Some((id, verified))) });
    TICKETS.get(py).insert(copied.label.as_ptr().addr(), Arc::downgrade(&copied));
    Ok(Some(Bytes::from_owner(Ticket(copied))))
}

/// Does what [`VerifiedPiece::identify`] does, for a piece or for its ticket.
pub fn identify(py: Python<'_>, piece: Bytes) -> Option<(IdHash, VerifiedPiece)> {
    if piece.len() >= HEADER_BYTES {
        return VerifiedPiece::identify(py, piece);
    }
    let copied = TICKETS.get(py).remove(&piece.as_ptr().addr())?.upgrade()?;
    lock(&copied.piece).take()
}
