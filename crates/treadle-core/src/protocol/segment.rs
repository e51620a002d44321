//! A segment is several pieces of one record, packed into one buffer. It may hold all of a task's returns, a stripe of
//! them, or the pieces that compaction has left of either. Decoding checks a segment's layout, so no method here can
//! panic on a segment that came from a peer.

use std::ops::{Deref, Range};
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::protocol::ids::RecordId;
use crate::protocol::piece::{self, Header};
use crate::protocol::wire::Blob;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Indices {
    /// The indices are consecutive, and start at this one.
    From(u32),
    /// The indices have gaps, which compaction leaves. These are the consecutive stretches, in ascending order.
    Gapped(Box<[Stretch]>),
}

/// The index and the rank of the first of some pieces whose indices are consecutive.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Stretch {
    index: u32,
    rank: u32,
}

/// The offset at which each piece ends, in ascending order. Most segments have one piece, and those that have thousands
/// are cheap to clone.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Ends {
    One(u64),
    Several(Arc<[u64]>),
}

impl From<&[u64]> for Ends {
    fn from(ends: &[u64]) -> Self {
        match *ends {
            [only] => Self::One(only),
            _ => Self::Several(ends.into()),
        }
    }
}

impl Deref for Ends {
    type Target = [u64];

    fn deref(&self) -> &[u64] {
        match self {
            Self::One(end) => std::slice::from_ref(end),
            Self::Several(ends) => ends,
        }
    }
}

/// Says which pieces a segment's buffer holds, and where each one is.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Contents {
    indices: Indices,
    ends: Ends,
}

impl Contents {
    /// Returns the layout of pieces that have these indices and lengths, and lie back to back.
    pub fn packed(pieces: impl IntoIterator<Item = (u32, u64)>) -> Self {
        let (mut stretches, mut ends, mut next_index) = (Vec::new(), Vec::new(), None);
        for (index, length) in pieces {
            if std::mem::replace(&mut next_index, index.checked_add(1)) != Some(index) {
                stretches.push(Stretch { index, rank: ends.len() as u32 });
            }
            ends.push(ends.last().unwrap_or(&0) + length);
        }
        let indices = match stretches[..] {
            [] => Indices::From(0),
            [only] => Indices::From(only.index),
            _ => Indices::Gapped(stretches.into()),
        };
        Self { indices, ends: ends[..].into() }
    }

    pub fn count(&self) -> usize {
        self.ends.len()
    }

    /// Returns the memory that the lists of offsets and indices take.
    pub fn heap_bytes(&self) -> u64 {
        let ends = if let Ends::Several(ends) = &self.ends { 2 * size_of::<usize>() + size_of_val(&**ends) } else { 0 };
        let indices = if let Indices::Gapped(all) = &self.indices { size_of_val(&**all) } else { 0 };
        (ends + indices) as u64
    }

    /// Returns one more than the highest index. That exceeds `count` if there are gaps.
    pub fn index_limit(&self) -> u32 {
        self.count().checked_sub(1).map_or(0, |last| self.entry(last).0 + 1)
    }

    pub fn bytes(&self) -> u64 {
        self.ends.last().copied().unwrap_or(0)
    }

    /// Returns the total size of the pieces in a range of indices.
    pub fn bytes_within(&self, indices: Range<u32>) -> u64 {
        let bytes_before = |index| self.rank(index).checked_sub(1).map_or(0, |last| self.ends[last]);
        bytes_before(indices.end).saturating_sub(bytes_before(indices.start))
    }

    /// Returns how many of the pieces have an index below `index`.
    #[inline]
    pub(crate) fn rank(&self, index: u32) -> usize {
        match &self.indices {
            Indices::From(first) => (index.saturating_sub(*first) as usize).min(self.count()),
            Indices::Gapped(all) => {
                let (before, after) = all.split_at(all.partition_point(|it| it.index <= index));
                let end = after.first().map_or(self.count(), |next| next.rank as usize);
                before.last().map_or(0, |it| end.min(it.rank as usize + (index - it.index) as usize))
            }
        }
    }

    /// Returns how many of the pieces end at or before this offset, which is the rank of the piece that has that byte.
    pub(crate) fn rank_at(&self, offset: u64) -> usize {
        self.ends.partition_point(|&end| end <= offset)
    }

    /// Returns the index and the byte range of the piece that has `rank` others before it.
    #[inline]
    pub(crate) fn entry(&self, rank: usize) -> (u32, Range<u64>) {
        let index = match &self.indices {
            Indices::From(first) => first + rank as u32,
            Indices::Gapped(all) => {
                let stretch = all[all.partition_point(|it| it.rank as usize <= rank) - 1];
                stretch.index + (rank as u32 - stretch.rank)
            }
        };
        (index, rank.checked_sub(1).map_or(0, |before| self.ends[before])..self.ends[rank])
    }

    #[inline]
    pub fn find(&self, index: u32) -> Option<Range<u64>> {
        let (found, place) = self.entry(Some(self.rank(index)).filter(|&rank| rank < self.count())?);
        (found == index).then_some(place)
    }

    /// Returns the index and the byte range of each piece in a range of indices.
    pub fn within(&self, indices: Range<u32>) -> impl Iterator<Item = (u32, Range<u64>)> {
        (self.rank(indices.start)..self.rank(indices.end)).map(|rank| self.entry(rank))
    }

    pub fn iter(&self) -> impl Iterator<Item = (u32, Range<u64>)> {
        self.within(0..u32::MAX)
    }

    /// Returns the layout of the pieces in a range of indices, and the part of the buffer that they fill.
    pub fn slice(&self, indices: Range<u32>) -> (Contents, Range<u64>) {
        let start = self.within(indices.clone()).next().map_or(0, |(_, place)| place.start);
        let contents = Self::packed(self.within(indices).map(|(index, place)| (index, place.end - place.start)));
        let end = start + contents.bytes();
        (contents, start..end)
    }

    /// An index of `u32::MAX` is invalid, because no range of indices could include it.
    fn is_valid(&self) -> bool {
        let indices_are_valid = match &self.indices {
            Indices::From(first) => u64::from(*first) + self.count() as u64 <= u64::from(u32::MAX),
            Indices::Gapped(all) => {
                let last = (u64::from(u32::MAX), self.count() as u64);
                let starts = all.iter().map(|it| (u64::from(it.index), u64::from(it.rank))).chain([last]);
                all.first().is_some_and(|first| first.rank == 0)
                    && starts.is_sorted_by(|one, next| one.1 < next.1 && one.0 + (next.1 - one.1) <= next.0)
            }
        };
        indices_are_valid && self.ends.is_sorted()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "(Contents, Blob)")]
pub struct Segment {
    pub contents: Contents,
    /// The buffer, whose length is always the one that `contents` gives.
    pub data: Blob,
}

impl TryFrom<(Contents, Blob)> for Segment {
    type Error = &'static str;

    fn try_from((contents, data): (Contents, Blob)) -> Result<Self, Self::Error> {
        let is_valid = contents.is_valid() && contents.bytes() == data.len() as u64;
        is_valid.then_some(Self { contents, data }).ok_or("a segment's contents do not match its data")
    }
}

impl Segment {
    /// Returns a segment whose pieces are numbered from zero, and end at the offsets `ends`.
    pub fn new(ends: impl IntoIterator<Item = u64>, data: Bytes) -> Self {
        let ends: SmallVec<[u64; 1]> = ends.into_iter().collect();
        let contents = Contents { indices: Indices::From(0), ends: ends[..].into() };
        Self::try_from((contents, Blob(data))).expect("the caller measured what it wrote")
    }

    pub fn single(piece: Bytes) -> Self {
        Self::new([piece.len() as u64], piece)
    }

    pub fn piece(&self, index: u32) -> Option<Bytes> {
        self.contents.find(index).map(|place| slice(&self.data, place))
    }

    /// Returns the pieces in a range of indices, without copying them.
    pub fn slice(&self, indices: Range<u32>) -> Segment {
        let (contents, place) = self.contents.slice(indices);
        Segment { contents, data: Blob(slice(&self.data, place)) }
    }

    /// Returns the pieces that pass the test, which are copied unless they all do.
    pub fn only(self, is_wanted: impl Fn(u32) -> bool) -> Segment {
        let wanted = || self.contents.iter().filter(|&(index, _)| is_wanted(index));
        if wanted().count() == self.contents.count() {
            return self;
        }
        let data: Vec<Bytes> = wanted().map(|(_, place)| slice(&self.data, place)).collect();
        let contents = Contents::packed(wanted().map(|(index, place)| (index, place.end - place.start)));
        Segment { contents, data: Blob(data.concat().into()) }
    }

    /// Whether every piece passes its checksum for its index in this record.
    pub fn is_intact(&self, record: RecordId) -> bool {
        self.contents
            .iter()
            .all(|(index, place)| piece::open(&slice(&self.data, place), record.object(index)).is_some())
    }

    pub fn digest(&self) -> u64 {
        let mut digest = Digest::of_pieces(self.contents.count());
        self.contents.iter().for_each(|(_, place)| digest.add(&self.data[place.start as usize..]));
        digest.0
    }
}

/// A hash of the checksums of a result's pieces. Two attempts have the same digest only if they made the same bytes.
#[derive(Debug)]
pub struct Digest(pub u64);

impl Digest {
    pub fn of_pieces(count: usize) -> Self {
        Self(piece::fold_sums(count as u64, []))
    }

    /// Adds the piece with which `bytes` begin.
    pub fn add(&mut self, bytes: &[u8]) {
        self.0 = piece::fold(self.0, Header::split(bytes).map_or(0, |(header, _)| header.checksum));
    }
}

pub(crate) fn slice(data: &Bytes, place: Range<u64>) -> Bytes {
    data.slice(place.start as usize..place.end as usize)
}
