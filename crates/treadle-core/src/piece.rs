//! One object's bytes: a header with a checksum, a body, and padding. The process that makes a piece writes the
//! checksum and the process that uses it checks it, so every memory, wire and disk in between is covered.

use twox_hash::XxHash3_64;

pub const HEADER_BYTES: usize = 16;
/// Pieces are padded to this, so that arrays inside them stay aligned however they are packed.
pub const ALIGNMENT: usize = 16;
/// A longer body is summed block by block, so that several threads can share the work.
pub const BLOCK_BYTES: usize = 4 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Header {
    pub checksum: u64,
    /// How the body is encoded. Means nothing to the core.
    pub tag: u8,
    pub body_bytes: usize,
}

impl Header {
    pub fn of(tag: u8, body: &[u8]) -> Self {
        Self::from_block_sums(tag, body.len(), body.chunks(BLOCK_BYTES).map(block_sum))
    }

    /// The same as [`Header::of`], given the [`block_sum`] of each [`BLOCK_BYTES`] of the body.
    pub fn from_block_sums(tag: u8, body_bytes: usize, sums: impl IntoIterator<Item = u64>) -> Self {
        Self { checksum: fold_sums(u64::from(tag) ^ (body_bytes as u64) << 8, sums), tag, body_bytes }
    }

    pub fn to_bytes(self) -> [u8; HEADER_BYTES] {
        let word = (self.body_bytes as u64) << 8 | u64::from(self.tag);
        (u128::from(word) << 64 | u128::from(self.checksum)).to_le_bytes()
    }

    /// The header and body of a piece, unchecked.
    pub fn split(piece: &[u8]) -> Option<(Header, &[u8])> {
        let (header, rest) = piece.split_first_chunk()?;
        let bits = u128::from_le_bytes(*header);
        let header = Header { checksum: bits as u64, tag: (bits >> 64) as u8, body_bytes: (bits >> 72) as usize };
        Some((header, rest.get(..header.body_bytes)?))
    }
}

pub fn block_sum(block: &[u8]) -> u64 {
    XxHash3_64::oneshot(block)
}

/// Sums in order, into one.
pub(crate) fn fold_sums(seed: u64, sums: impl IntoIterator<Item = u64>) -> u64 {
    let fold = |folded: u64, sum: u64| block_sum(&(u128::from(folded) << 64 | u128::from(sum)).to_le_bytes());
    sums.into_iter().fold(fold(seed, 0), fold)
}

/// The length of the piece that holds a body of this length.
pub fn padded_len(body_bytes: usize) -> usize {
    (HEADER_BYTES + body_bytes).next_multiple_of(ALIGNMENT)
}

/// Appends a whole piece.
pub fn write(out: &mut Vec<u8>, tag: u8, body: &[u8]) {
    let end = out.len() + padded_len(body.len());
    out.reserve(end - out.len());
    out.extend_from_slice(&Header::of(tag, body).to_bytes());
    out.extend_from_slice(body);
    out.resize(end, 0);
}

/// The tag and body, if the piece is as it was written.
pub fn open(piece: &[u8]) -> Option<(u8, &[u8])> {
    let (header, body) = Header::split(piece)?;
    (header == Header::of(header.tag, body)).then_some((header.tag, body))
}
