//! A piece is one object's bytes: a header with a checksum, a body, and padding. The process that makes a piece writes
//! the checksum, and the process that uses the piece checks it, so every memory, wire and disk in between is covered.
//!
//! The checksum also covers the object's id, so an intact piece that turns up in another object's place is rejected
//! too.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use crate::protocol::ids::{ObjectId, RecordId, Span};

pub const HEADER_BYTES: usize = 16;
/// Pieces are padded to a multiple of this, so that arrays inside them stay aligned however the pieces are packed.
pub const ALIGNMENT: usize = 16;
/// A body longer than this is checksummed block by block, so that several threads can share the work.
pub const BLOCK_BYTES: usize = 4 << 20;

/// A hash of an object's id, or of a list of ids in order. A piece's checksum is that of its contents, XORed with the
/// hash of its id.
///
/// A reader recovers the hash from each piece, and compares the hash of the whole list with the one that it expects. So a
/// worker can verify thousands of inputs without being told their ids. The default is the hash of the empty list, which
/// is also what pieces that are not objects carry, such as a task's arguments.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct IdHash(u64);

impl IdHash {
    /// The base of the polynomial hash of a list. It is odd, so that no change to one entry can cancel out.
    const BASE: u64 = 0x9e37_79b9_7f4a_7c15;

    pub fn of(ObjectId { record, index }: ObjectId) -> Self {
        let numbers = u64::from(record.owner.number) << 32 | u64::from(record.item);
        let words = [record.owner.home.bits(), record.serial, numbers].map(u64::to_le_bytes);
        Self(block_sum(words.as_flattened())).later(index)
    }

    /// Returns the hash of the object that comes `by` places after this one in the same record.
    pub fn later(self, by: u32) -> Self {
        Self(self.0.wrapping_add(by.into()))
    }

    /// Returns the hash of this list with one more object at its end.
    pub fn followed_by(self, next: IdHash) -> Self {
        Self(self.0.wrapping_mul(Self::BASE).wrapping_add(next.0))
    }

    pub fn of_spans(spans: &[Span]) -> Self {
        spans.iter().fold(Self::default(), |list, span| {
            let first = Self::of(span.first());
            (0..span.end - span.start).fold(list, |list, offset| list.followed_by(first.later(offset)))
        })
    }
}

/// Gives the [`IdHash`] of the objects that have the same index in each of a list of records, in constant time.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct ColumnHashes {
    at_index_zero: IdHash,
    /// The amount by which the hash grows from each index to the next.
    step: IdHash,
}

impl ColumnHashes {
    pub fn of(records: impl Iterator<Item = RecordId>) -> Self {
        records.fold(Self::default(), |hashes, record| Self {
            at_index_zero: hashes.at_index_zero.followed_by(IdHash::of(record.object(0))),
            step: hashes.step.followed_by(IdHash(1)),
        })
    }

    pub fn at(self, index: u32) -> IdHash {
        IdHash(self.at_index_zero.0.wrapping_add(self.step.0.wrapping_mul(index.into())))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Header {
    pub checksum: u64,
    /// Says how the body is encoded. Only the Python extension interprets the tag.
    pub tag: u8,
    pub body_bytes: usize,
}

impl Header {
    pub fn of(tag: u8, body: &[u8]) -> Self {
        Self::from_block_sums(tag, body.len(), body.chunks(BLOCK_BYTES).map(block_sum))
    }

    /// Returns the same header as [`Header::of`], given the [`block_sum`] of each [`BLOCK_BYTES`] of the body.
    pub fn from_block_sums(tag: u8, body_bytes: usize, sums: impl IntoIterator<Item = u64>) -> Self {
        Self { checksum: fold_sums(u64::from(tag) ^ (body_bytes as u64) << 8, sums), tag, body_bytes }
    }

    /// Returns the id that this stored header claims, given the header `computed` from the body that came with it. If
    /// the body or the header was damaged, the result is no object's hash.
    pub fn id_hash(self, computed: Header) -> IdHash {
        IdHash(self.checksum ^ computed.checksum)
    }

    fn from_bytes(bytes: [u8; HEADER_BYTES]) -> Self {
        let bits = u128::from_le_bytes(bytes);
        Self { checksum: bits as u64, tag: (bits >> 64) as u8, body_bytes: (bits >> 72) as usize }
    }

    /// Encodes this header, which goes in front of the piece's body.
    pub fn to_bytes(self) -> [u8; HEADER_BYTES] {
        let word = (self.body_bytes as u64) << 8 | u64::from(self.tag);
        (u128::from(word) << 64 | u128::from(self.checksum)).to_le_bytes()
    }

    /// Splits a piece into its header and its body, without verifying the checksum.
    pub fn split(piece: &[u8]) -> Option<(Header, &[u8])> {
        let (header, rest) = piece.split_first_chunk()?;
        let header = Self::from_bytes(*header);
        Some((header, rest.get(..header.body_bytes)?))
    }
}

pub fn block_sum(block: &[u8]) -> u64 {
    XxHash3_64::oneshot(block)
}

pub(crate) fn fold(folded: u64, sum: u64) -> u64 {
    block_sum(&(u128::from(folded) << 64 | u128::from(sum)).to_le_bytes())
}

/// Combines a sequence of checksums into one, which depends on their order.
pub(crate) fn fold_sums(seed: u64, sums: impl IntoIterator<Item = u64>) -> u64 {
    sums.into_iter().fold(fold(seed, 0), fold)
}

/// Returns the length of the piece that holds a body of this length.
pub fn padded_len(body_bytes: usize) -> usize {
    (HEADER_BYTES + body_bytes).next_multiple_of(ALIGNMENT)
}

/// Appends a whole piece. A piece that is to be an object must then be bound to its id with [`bind`].
pub fn write(out: &mut Vec<u8>, tag: u8, body: &[u8]) {
    let end = out.len() + padded_len(body.len());
    out.reserve(end - out.len());
    out.extend_from_slice(&Header::of(tag, body).to_bytes());
    out.extend_from_slice(body);
    out.resize(end, 0);
}

/// Makes the checksum of a newly written piece cover the id of its object.
pub fn bind(piece: &mut [u8], id: IdHash) {
    let checksum = piece.first_chunk_mut().expect("a piece begins with its checksum");
    *checksum = (u64::from_le_bytes(*checksum) ^ id.0).to_le_bytes();
}

/// Returns the checksum of an object's piece without its id, which is the same for any object with these bytes.
pub fn content_sum(piece: &[u8], object: ObjectId) -> u64 {
    Header::split(piece).map_or(0, |(header, _)| header.checksum) ^ IdHash::of(object).0
}

/// Returns the tag and the body, if the piece is undamaged and was written for this object.
pub fn open(piece: &[u8], object: ObjectId) -> Option<(u8, &[u8])> {
    let (header, body) = Header::split(piece)?;
    (header.id_hash(Header::of(header.tag, body)) == IdHash::of(object)).then_some((header.tag, body))
}

/// Whether [`open`] would accept the piece that lies at `place`. It asks `read` for the header and then for each block.
pub(crate) fn is_intact_at<E>(
    place: Range<u64>,
    object: ObjectId,
    mut read: impl FnMut(Range<u64>) -> Result<Bytes, E>,
) -> Result<bool, E> {
    let body_start = place.start + HEADER_BYTES as u64;
    let Some(&header) = read(place.start..body_start.min(place.end))?.first_chunk() else { return Ok(false) };
    let header = Header::from_bytes(header);
    let body_end = body_start + header.body_bytes as u64;
    if body_end > place.end {
        return Ok(false);
    }
    let blocks =
        (body_start..body_end).step_by(BLOCK_BYTES).map(|start| start..body_end.min(start + BLOCK_BYTES as u64));
    let sums: Vec<u64> = blocks.map(|block| Ok(block_sum(&read(block)?))).collect::<Result<_, E>>()?;
    Ok(header.id_hash(Header::from_block_sums(header.tag, header.body_bytes, sums)) == IdHash::of(object))
}

/// Returns the length of a piece that a process has received. The process may have copied it out on arrival, and left in its
/// place a ticket that holds only its length. No piece is as short as that.
pub fn received_len(piece: &bytes::Bytes) -> usize {
    piece[..].try_into().map_or(piece.len(), usize::from_ne_bytes)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::protocol::ids::{NodeId, OwnerId};

    fn record(serial: u64) -> RecordId {
        RecordId { owner: OwnerId::driver(NodeId::new(1, 1), 0), serial, item: 0 }
    }

    #[test]
    fn a_piece_opens_only_undamaged_and_as_the_object_that_it_was_written_for() {
        let (object, mut piece) = (record(1).object(3), Vec::new());
        write(&mut piece, 7, b"sixteen bytes...");
        bind(&mut piece, IdHash::of(object));
        assert_eq!(open(&piece, object), Some((7, &b"sixteen bytes..."[..])));
        for other in [record(1).object(4), record(2).object(3), RecordId { item: 1, ..record(1) }.object(3)] {
            assert_eq!(open(&piece, other), None);
        }
        for position in 0..piece.len() {
            let mut damaged = piece.clone();
            damaged[position] ^= 1;
            assert_eq!(open(&damaged, object), None);
        }
    }

    #[test]
    fn a_piece_of_several_blocks_is_verified_a_block_at_a_time() {
        let (object, mut piece) = (record(1).object(0), Vec::new());
        write(&mut piece, 7, &vec![1; BLOCK_BYTES + ALIGNMENT]);
        bind(&mut piece, IdHash::of(object));
        let is_intact = |piece: &[u8]| {
            is_intact_at(0..piece.len() as u64, object, |range| {
                assert!(range.end - range.start <= BLOCK_BYTES as u64);
                Ok::<_, ()>(Bytes::copy_from_slice(&piece[range.start as usize..range.end as usize]))
            })
        };
        assert_eq!(is_intact(&piece), Ok(true));
        for position in (0..=HEADER_BYTES).chain([piece.len() - 1]) {
            piece[position] ^= 1;
            assert_eq!(is_intact(&piece), Ok(false));
            piece[position] ^= 1;
        }
    }

    #[test]
    fn the_hash_of_a_list_depends_on_its_order_and_not_on_how_it_is_computed() {
        let column = |serials: [u64; 3]| IdHash::of_spans(&serials.map(|serial| record(serial).span(5..6)));
        assert_eq!(column([1, 2, 3]), ColumnHashes::of((1..=3).map(record)).at(5));
        assert_ne!(column([1, 2, 3]), column([2, 1, 3]));
        assert_eq!(
            IdHash::of_spans(&[record(1).span(4..6)]),
            IdHash::of(record(1).object(4)).followed_by(IdHash::of(record(1).object(5)))
        );
    }
}
