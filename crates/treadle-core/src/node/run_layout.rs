//! Says where each piece lies in a *run*, which is a spill file that holds its parts' pieces by index and then by task.
//!
//! A reducer wants one index of every task. In a run those pieces are neighbours, and the next reducer's follow them, so
//! a shuffle reads each run once from start to end. The pieces that are read only after a failure are not merged. They
//! follow the merged ones as they lay in memory, so that the disk takes them without a copy.
//!
//! The store addresses a run as if its parts lay back to back, like any other file. Whoever does the I/O builds this
//! layout, off the core loop, and translates. See journal/merged-runs.md.

use std::iter;
use std::ops::Range;

use crate::protocol::ids::OwnerId;
use crate::protocol::segment::Contents;

/// A shorter range is not worth the padding that would spare it a copy.
const ALIGN_FROM_BYTES: u64 = 64 << 10;

/// One of the parts in a new run.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RunRow {
    /// Only one owner's parts are merged with each other, since other owners' are read at other times.
    pub owner: OwnerId,
    pub contents: Contents,
    /// The ascending ranges of the indices to merge, or `None` for all of them.
    pub merged: Option<Vec<Range<u32>>>,
}

/// A part that stays in its file when the file is trimmed.
#[derive(Clone, Debug)]
pub struct KeptRow {
    /// The store's address of the part until now.
    pub address: u64,
    pub before: Contents,
    pub after: Contents,
}

/// Some bytes of a row, and the offset in the file at which they are to be written.
#[derive(Debug)]
pub struct Placed {
    pub row: usize,
    pub bytes: Range<u64>,
    pub offset: u64,
}

#[derive(Debug, Default)]
pub struct RunLayout {
    rows: Vec<Row>,
    /// Where each piece is in the file, row after row. The high halves are empty unless some offset needs one.
    low_offsets: Vec<u32>,
    high_offsets: Vec<u32>,
    /// The merged pieces come first, and end here.
    merged_bytes: u64,
    mean_column_bytes: u64,
    unmerged_rows: usize,
    size: u64,
}

#[derive(Debug)]
struct Row {
    /// The store's address of the row's first byte.
    start: u64,
    first_piece: usize,
    contents: Contents,
}

impl RunRow {
    fn merged_ranks(&self) -> Vec<Range<usize>> {
        match &self.merged {
            Some(ranges) => ranges.iter().map(|it| self.contents.rank(it.start)..self.contents.rank(it.end)).collect(),
            None => iter::once(0..self.contents.count()).collect(),
        }
    }
}

impl KeptRow {
    /// Lists the addresses that the kept pieces have had until now.
    pub fn addresses(&self) -> impl Iterator<Item = Range<u64>> {
        let places = self.after.iter().map(|(index, _)| self.before.find(index).expect("trimming adds no piece"));
        places.map(|place| self.address + place.start..self.address + place.end)
    }
}

impl RunLayout {
    /// Direct I/O needs addresses, offsets and lengths to be multiples of the disk's block size, and no common disk has
    /// larger blocks than this.
    pub const BLOCK_BYTES: u64 = 4096;
    /// The memory that a layout takes for each of its pieces, and for each of its rows.
    pub(super) const PIECE_BYTES: u64 = size_of::<u32>() as u64;
    pub(super) const ROW_BYTES: u64 = size_of::<Row>() as u64;

    /// Returns the layout, and what to write, in the order of the file. `memory_address` says where a row's data begins.
    pub fn new(parts: &[RunRow], memory_address: impl Fn(usize) -> u64) -> (Self, impl Iterator<Item = Placed>) {
        let mut layout = Self::of_rows(parts.iter().map(|part| &part.contents));
        let merged =
            Vec::from_iter(parts.iter().map(|it| if parts.len() > 1 { it.merged_ranks() } else { Vec::new() }));
        let (order, columns) = merge(parts, &merged);
        let bytes_of = |(row, rank): (u32, u32)| parts[row as usize].contents.entry(rank as usize).1;
        order.iter().for_each(|&(row, rank)| layout.append(row as usize, rank as usize));
        (layout.merged_bytes, layout.mean_column_bytes) = (layout.size, layout.size / columns.max(1));

        let mut unmerged = Vec::new();
        for (row, (RunRow { contents, .. }, merged)) in parts.iter().zip(merged).enumerate() {
            for ranks in gaps(merged, contents.count()) {
                let bytes = contents.entry(ranks.start).1.start..contents.entry(ranks.end - 1).1.end;
                if bytes.end - bytes.start >= ALIGN_FROM_BYTES {
                    layout.size += (memory_address(row) + bytes.start).wrapping_sub(layout.size) % Self::BLOCK_BYTES;
                }
                unmerged.push(Placed { row, bytes, offset: layout.size });
                ranks.for_each(|rank| layout.append(row, rank));
            }
        }
        layout.unmerged_rows = unmerged.chunk_by(|one, next| one.row == next.row).count();

        let placed = order.into_iter().scan(0, move |end, piece| {
            let (bytes, offset) = (bytes_of(piece), *end);
            *end += bytes.end - bytes.start;
            Some(Placed { row: piece.0 as usize, bytes, offset })
        });
        (layout, placed.chain(unmerged))
    }

    /// Returns a layout that has only these rows' pieces, which stay where they are. `old` is `None` for a plain file.
    pub fn trimmed(old: Option<&Self>, kept: &[KeptRow]) -> Self {
        let mut layout = Self::of_rows(kept.iter().map(|row| &row.after));
        let Some(old @ &Self { merged_bytes, mean_column_bytes, unmerged_rows, size, .. }) = old else {
            kept.iter()
                .flat_map(KeptRow::addresses)
                .enumerate()
                .for_each(|(piece, at)| layout.set_offset(piece, at.start));
            return Self { size: kept.iter().map(|row| row.address + row.before.bytes()).max().unwrap_or(0), ..layout };
        };
        let old_pieces = kept.iter().flat_map(|KeptRow { address, before, after }| {
            let first_piece = old.row_at(*address).first_piece;
            after.iter().map(move |(index, _)| first_piece + before.rank(index))
        });
        old_pieces.enumerate().for_each(|(piece, old_piece)| layout.set_offset(piece, old.offset(old_piece)));
        Self { merged_bytes, mean_column_bytes, unmerged_rows, size, ..layout }
    }

    fn of_rows<'c>(all_contents: impl Iterator<Item = &'c Contents>) -> Self {
        let (mut start, mut pieces) = (0, 0);
        let rows = Vec::from_iter(all_contents.map(|contents| {
            let row = Row { start, first_piece: pieces, contents: contents.clone() };
            (start, pieces) = (start + contents.bytes(), pieces + contents.count());
            row
        }));
        Self { rows, low_offsets: vec![0; pieces], ..Self::default() }
    }

    fn append(&mut self, row: usize, rank: usize) {
        let (_, bytes) = self.rows[row].contents.entry(rank);
        self.set_offset(self.rows[row].first_piece + rank, self.size);
        self.size += bytes.end - bytes.start;
    }

    fn set_offset(&mut self, piece: usize, offset: u64) {
        self.low_offsets[piece] = offset as u32;
        if offset > u32::MAX.into() {
            self.high_offsets.resize(self.low_offsets.len(), 0);
            self.high_offsets[piece] = (offset >> u32::BITS) as u32;
        }
    }

    fn offset(&self, piece: usize) -> u64 {
        u64::from(self.high_offsets.get(piece).copied().unwrap_or(0)) << u32::BITS | u64::from(self.low_offsets[piece])
    }

    /// Returns where the first row's first piece is in the file.
    pub fn first_offset(&self) -> Option<u64> {
        (!self.low_offsets.is_empty()).then(|| self.offset(0))
    }

    pub fn size(&self) -> u64 {
        self.size
    }

    /// The merged pieces lie before this offset, and the others from there on.
    pub fn merged_bytes(&self) -> u64 {
        self.merged_bytes
    }

    /// Returns how much of the merged pieces one reader is likely to want.
    pub fn mean_column_bytes(&self) -> u64 {
        self.mean_column_bytes
    }

    pub fn unmerged_rows(&self) -> usize {
        self.unmerged_rows
    }

    /// Lists, in order, the ranges of whole blocks in which no piece lies.
    pub fn holes(&self) -> Vec<Range<u64>> {
        let end = self.rows.last().map_or(0, |row| row.start + row.contents.bytes());
        let mut used = Vec::from_iter(self.locate(0..end, &mut 0));
        used.sort_unstable_by_key(|range| range.start);
        let block = Self::BLOCK_BYTES;
        let unused = gaps(used, self.size.next_multiple_of(block));
        unused.map(|it| it.start.next_multiple_of(block)..it.end / block * block).filter(|it| !it.is_empty()).collect()
    }

    /// Translates a range of the store's addresses into the ranges of the file that hold those bytes, in the same order.
    ///
    /// `last_index` is the index of the piece that was last located. It affects only speed: a reader nearly always wants
    /// the same index of another row, and searching that row would cost it ten misses of the CPU's cache.
    pub fn locate(&self, mut wanted: Range<u64>, last_index: &mut u32) -> impl Iterator<Item = Range<u64>> {
        let mut pieces = iter::from_fn(move || {
            let (offset, most) = (!wanted.is_empty()).then(|| self.find(wanted.start, last_index))?;
            let length = most.min(wanted.end - wanted.start);
            wanted.start += length;
            *last_index += u32::from(!wanted.is_empty());
            Some(offset..offset + length)
        })
        .peekable();
        iter::from_fn(move || {
            let mut range = pieces.next()?;
            while let Some(next) = pieces.next_if(|next| next.start == range.end) {
                range.end = next.end;
            }
            Some(range)
        })
    }

    /// Prepares for locating this many pieces of one index. Each row's offsets are a miss of the CPU's cache, and in a loop
    /// as short as this one the misses overlap.
    pub fn prefetch(&self, index: u32, pieces: usize) {
        for Row { contents, first_piece, .. } in self.rows.iter().take_while(|_| 2 * pieces >= self.rows.len()) {
            std::hint::black_box((
                contents.find(index),
                self.low_offsets.get(first_piece + contents.rank(index)).copied(),
            ));
        }
    }

    fn row_at(&self, address: u64) -> &Row {
        &self.rows[self.rows.partition_point(|row| row.start <= address) - 1]
    }

    /// Returns where one byte is in the file, and how much of its piece is left from there on.
    fn find(&self, address: u64, last_index: &mut u32) -> (u64, u64) {
        let row = self.row_at(address);
        let at = address - row.start;
        let has_it = |&rank: &usize| rank < row.contents.count() && row.contents.entry(rank).1.contains(&at);
        let rank = Some(row.contents.rank(*last_index)).filter(has_it).unwrap_or_else(|| row.contents.rank_at(at));
        let (index, piece) = row.contents.entry(rank);
        *last_index = index;
        (self.offset(row.first_piece + rank) + at - piece.start, piece.end - at)
    }
}

/// Lists what these ascending ranges leave out of `0..end`.
fn gaps<T: Copy + Default + Ord>(ranges: Vec<Range<T>>, end: T) -> impl Iterator<Item = Range<T>> {
    let gap_before = |from: &mut T, next: Range<T>| Some(std::mem::replace(from, next.end)..next.start);
    ranges.into_iter().chain(iter::once(end..end)).scan(T::default(), gap_before).filter(|gap| !gap.is_empty())
}

/// Lists the pieces with these ranks, each as its row and its rank in that row, by owner, then by index, and then by row.
/// Also returns the number of columns, each of which is one owner's pieces of one index.
fn merge(parts: &[RunRow], ranks: &[Vec<Range<usize>>]) -> (Vec<(u32, u32)>, u64) {
    let (mut order, mut row, mut columns) = (Vec::new(), 0, 0);
    for siblings in parts.chunk_by(|one, next| one.owner == next.owner) {
        let mut pieces = Vec::new();
        for part in siblings {
            let ranks = ranks[row as usize].iter().cloned().flatten();
            pieces.extend(ranks.map(|rank| (part.contents.entry(rank).0, row, rank as u32)));
            row += 1;
        }
        pieces.sort_by_key(|&(index, ..)| index);
        columns += pieces.chunk_by(|one, next| one.0 == next.0).count() as u64;
        order.extend(pieces.into_iter().map(|(_, row, rank)| (row, rank)));
    }
    (order, columns)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::protocol::ids::NodeId;

    fn row(owner: u32, first_index: u32, lengths: impl IntoIterator<Item = u64>) -> RunRow {
        let contents = Contents::packed((first_index..).zip(lengths));
        RunRow { owner: OwnerId::driver(NodeId::from_bits(1), owner), contents, merged: None }
    }

    fn cut(text: &str, at: Range<u64>) -> &str {
        &text[at.start as usize..at.end as usize]
    }

    /// Each part is its owner, its first index and its pieces. Returns the file, having checked every range of it.
    fn file_of(parts: &[(u32, u32, &[&str])], merged: Option<Vec<Range<u32>>>) -> String {
        let row = |&(owner, first, pieces): &(u32, u32, &[&str])| RunRow {
            merged: merged.clone(),
            ..row(owner, first, pieces.iter().map(|it| it.len() as u64))
        };
        let (rows, data): (Vec<_>, Vec<_>) = parts.iter().map(|part| (row(part), part.2.concat())).unzip();
        let (layout, order) = RunLayout::new(&rows, |_| 0);
        let file: String = order.map(|it| cut(&data[it.row], it.bytes)).collect();
        for end in 0..=file.len() as u64 {
            for start in 0..=end {
                let read: String = layout.locate(start..end, &mut 1).map(|at| cut(&file, at)).collect();
                assert_eq!(read, cut(&data.concat(), start..end));
            }
        }
        file
    }

    #[test]
    fn pieces_lie_by_owner_then_by_index_and_then_by_task() {
        let parts: [(_, _, &[_]); 3] = [(0, 0, &["a", "bb", "c"]), (0, 1, &["B", "CCC"]), (1, 0, &["x", "y"])];
        assert_eq!(file_of(&parts, None), "abbBcCCCxy");
        assert_eq!(file_of(&parts[..1], None), "abbc");
    }

    #[test]
    fn empty_pieces_and_empty_parts_take_no_place() {
        assert_eq!(file_of(&[(0, 0, &["", "a", ""]), (0, 0, &["", ""]), (0, 0, &["B", "", "C"])], None), "BaC");
    }

    #[test]
    fn unmerged_pieces_follow_the_merged_ones_as_they_lay() {
        let parts: [(_, _, &[_]); 2] = [(0, 0, &["a", "b", "c", "d", "e"]), (0, 0, &["A", "B", "C", "D", "E"])];
        assert_eq!(file_of(&parts, Some(vec![1..2, 4..9])), "bBeEacdACD");
    }

    #[test]
    fn a_long_unmerged_range_lies_in_its_blocks_as_it_does_in_its_pages() {
        let rows = vec![RunRow { merged: Some(vec![0..1, 2..3]), ..row(0, 0, [48, 100_000, 32, 200_016]) }; 2];
        let address = |row: usize| 80 + row as u64 * 1600;
        let long = Vec::from_iter(RunLayout::new(&rows, address).1.skip(4));
        assert_eq!(long.len(), 4);
        assert!(long.iter().all(|it| it.offset % 4096 == (address(it.row) + it.bytes.start) % 4096));
    }

    #[test]
    fn trimming_moves_no_piece_and_leaves_holes_only_where_whole_blocks_are_free() {
        for piece in [5000, 3 << 30] {
            let rows = vec![row(0, 0, [piece; 3]); 2];
            let after = Contents::packed([(1, piece), (2, piece)]);
            let kept = KeptRow { address: 3 * piece, before: rows[1].contents.clone(), after };
            let layout = RunLayout::trimmed(Some(&RunLayout::new(&rows, |_| 0).0), &[kept]);
            assert!(layout.locate(0..2 * piece, &mut 0).eq([3 * piece..4 * piece, 5 * piece..6 * piece]));
            let holes = [0..3 * piece / 4096 * 4096, (4 * piece).next_multiple_of(4096)..5 * piece / 4096 * 4096];
            assert_eq!(layout.holes(), holes);
        }
    }
}
