//! Verifies and decodes the pieces of a task's inputs, or of one `get`, so that the process holds them only once.
//!
//! Small pieces arrive in buffers of a few MiB, and a value gets memory of its own. So each piece is dropped as soon as it has
//! been copied, and the pages of the emptied buffers go back to the kernel while the values grow. Pieces arrive in any order,
//! so whatever runs none of the user's code is copied buffer by buffer. Pickles are loaded in the order of the list.

use std::vec;

use bytes::Bytes;
use pyo3::exceptions::PyRuntimeError;
use pyo3::prelude::*;
use treadle_core::protocol::piece::{IdHash, received_len};
use treadle_net::memory;

use super::arrivals;
use super::decode::{self, VerifiedPiece};
use crate::session::Session;

/// A process may hold this much twice, because reusing pages is several times cheaper than getting fresh ones.
pub const SPARE_BYTES: usize = 32 << 20;
/// Pages are given back whenever this much more has been copied.
const STEP_BYTES: usize = 4 << 20;
/// A reader that has tried one value this often means to pass over it, and would go on for ever.
const MOST_TRIES: u32 = 1000;

/// Pieces that have passed their checksums, and have yet to be decoded.
#[derive(Debug, Default)]
pub struct PieceList {
    pieces: vec::IntoIter<VerifiedPiece>,
    /// The next values, if they were decoded together with an earlier one.
    decoded: vec::IntoIter<Py<PyAny>>,
    /// It is `None` for a short list, whose buffers are all kept for reuse.
    pages: Option<PageReturn>,
    received_bytes: usize,
    /// How often in a row the next piece has failed to decode.
    failed_tries: u32,
}

#[derive(Debug, Default)]
struct PageReturn {
    copied_bytes: usize,
}

impl PageReturn {
    fn before_copying(&mut self, py: Python<'_>, bytes: usize) {
        if self.copied_bytes >= STEP_BYTES {
            self.copied_bytes = 0;
            py.detach(|| memory::release_freed_pages_beyond(SPARE_BYTES));
        }
        self.copied_bytes += bytes;
    }
}

/// Returns whether these pieces are too much to hold twice.
pub fn is_long(pieces: &[Bytes]) -> bool {
    pieces.len() > 1 && pieces.iter().map(Bytes::len).sum::<usize>() > SPARE_BYTES
}

impl From<Vec<VerifiedPiece>> for PieceList {
    fn from(pieces: Vec<VerifiedPiece>) -> Self {
        Self { pieces: pieces.into_iter(), ..Self::default() }
    }
}

impl PieceList {
    /// Returns `None` if a checksum fails. `ids` is the hash of the ids that the pieces must have, in order.
    pub fn verify(py: Python<'_>, pieces: Vec<Bytes>, ids: IdHash) -> PyResult<Option<Self>> {
        let received_bytes = pieces.iter().map(received_len).sum();
        if !is_long(&pieces) {
            let identified = pieces.into_iter().map(|piece| arrivals::identify(py, piece));
            return Ok(check_ids(identified, ids).map(|pieces| Self::new(pieces, None, received_bytes)));
        }
        let mut by_buffer = Vec::from_iter(pieces.into_iter().enumerate());
        by_buffer.sort_unstable_by_key(|(_, piece)| piece.as_ptr());
        let (mut pages, mut order) = (PageReturn::default(), Vec::with_capacity(by_buffer.len()));
        let mut identified = Vec::from_iter(by_buffer.iter().map(|_| None));
        for (position, piece) in by_buffer {
            pages.before_copying(py, piece.len());
            identified[position] = arrivals::identify(py, piece);
            order.push(position);
        }
        let Some(mut pieces) = check_ids(identified.into_iter(), ids) else { return Ok(None) };
        for position in order {
            pages.before_copying(py, pieces[position].body.len());
            pieces[position].leave_buffer(py)?;
        }
        Ok(Some(Self::new(pieces, Some(pages), received_bytes)))
    }

    fn new(pieces: Vec<VerifiedPiece>, pages: Option<PageReturn>, received_bytes: usize) -> Self {
        Self { pieces: pieces.into_iter(), pages, received_bytes, ..Self::default() }
    }

    pub fn len(&self) -> usize {
        self.decoded.len() + self.pieces.len()
    }

    /// The size of the pieces that were verified.
    pub fn received_bytes(&self) -> usize {
        self.received_bytes
    }

    /// Removes the pieces from this position on, if there are any, and returns them. None may have been decoded yet.
    pub fn split_off(&mut self, at: usize) -> Self {
        let mut pieces = Vec::from_iter(std::mem::take(&mut self.pieces));
        let rest = pieces.split_off(at.min(pieces.len()));
        self.pieces = pieces.into_iter();
        rest.into()
    }

    pub fn decode_next<'py>(&mut self, py: Python<'py>, session: &Session) -> Option<PyResult<Bound<'py, PyAny>>> {
        self.decode_next_of(py, session, usize::MAX)
    }

    /// Decodes the next of `wanted` values, and leaves the pieces after those as they are.
    pub fn decode_next_of<'py>(
        &mut self,
        py: Python<'py>,
        session: &Session,
        wanted: usize,
    ) -> Option<PyResult<Bound<'py, PyAny>>> {
        if self.decoded.len() == 0 {
            let run = match decode::leading_run(py, session, &self.pieces.as_slice()[..wanted.min(self.pieces.len())]) {
                Ok(Some(run)) => run,
                Ok(None) => return self.take(py).map(|piece| piece.decode(py, session)),
                Err(error) => return self.take(py).map(|_| Err(error)),
            };
            run.iter().for_each(|_| drop(self.take(py)));
            self.decoded = Vec::from_iter(run.into_iter().map(Bound::unbind)).into_iter();
        }
        self.decoded.next().map(|value| Ok(value.into_bound(py)))
    }

    /// Decodes the next piece by itself, and removes it only if that succeeds. No value may be left from [`Self::decode_next`].
    pub fn decode_or_keep<'py>(&mut self, py: Python<'py>, session: &Session) -> PyResult<Option<Bound<'py, PyAny>>> {
        let decoded = self.pieces.as_slice().first().map(|piece| piece.decode(py, session)).transpose();
        let value = decoded.map_err(|error| self.on_failed_try(py, error))?;
        self.failed_tries = 0;
        self.take(py);
        Ok(value)
    }

    fn on_failed_try(&mut self, py: Python<'_>, error: PyErr) -> PyErr {
        self.failed_tries = (self.failed_tries + 1) % MOST_TRIES;
        if self.failed_tries > 0 {
            return error;
        }
        let stuck = PyRuntimeError::new_err(format!(
            "One value of the stream has failed to unpickle {MOST_TRIES} times, and a stream skips nothing. To pass over \
             such values, give the task a list of refs, and get each."
        ));
        stuck.set_cause(py, Some(error));
        stuck
    }

    /// Removes the next piece without decoding it. No value may be left from [`Self::decode_next`].
    pub fn take(&mut self, py: Python<'_>) -> Option<VerifiedPiece> {
        let piece = self.pieces.next()?;
        if let Some(pages) = &mut self.pages {
            pages.before_copying(py, piece.body.len());
        }
        Some(piece)
    }
}

fn check_ids(
    identified: impl ExactSizeIterator<Item = Option<(IdHash, VerifiedPiece)>>,
    ids: IdHash,
) -> Option<Vec<VerifiedPiece>> {
    let (mut all, mut found) = (Vec::with_capacity(identified.len()), IdHash::default());
    for piece in identified {
        let (id, piece) = piece?;
        found = found.followed_by(id);
        all.push(piece);
    }
    (found == ids).then_some(all)
}
