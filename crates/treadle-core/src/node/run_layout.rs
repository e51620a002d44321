//! Says where each piece lies in a *run*, which is a spill file that holds its parts' pieces by index and then by task.
//!
//! A reducer wants one index of every task. In a run those pieces are neighbours, and the next reducer's follow them, so
//! a shuffle reads each run once from start to end. The store addresses a run as if its parts lay back to back, like any
//! other file. Whoever does the I/O builds this layout, off the core loop, and translates. See journal/merged-runs.md.

use std::ops::Range;

use crate::protocol::ids::OwnerId;
use crate::protocol::segment::Contents;

/// One of the parts in a run.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RunRow {
    /// Only one owner's parts are merged with each other, since other owners' are read at other times.
    pub owner: OwnerId,
    pub contents: Contents,
}

#[derive(Debug)]
pub struct RunLayout {
    rows: Vec<Row>,
    /// Where each piece is in the file, row after row. It is empty for a run of one part, which may be of any size.
    offsets: Vec<u32>,
}

#[derive(Debug)]
struct Row {
    /// The store's address of the row's first byte.
    start: u64,
    first_piece: usize,
    contents: Contents,
}

impl RunLayout {
    /// The memory that a layout takes for each of its pieces, and for each of its rows.
    pub(super) const PIECE_BYTES: u64 = size_of::<u32>() as u64;
    pub(super) const ROW_BYTES: u64 = size_of::<Row>() as u64;

    /// Returns the layout, and what to write in order: the number of a row, and a range of that row's bytes.
    pub fn new(parts: &[RunRow]) -> (Self, impl Iterator<Item = (usize, Range<u64>)>) {
        let (mut rows, mut start, mut pieces) = (Vec::with_capacity(parts.len()), 0, 0);
        for RunRow { contents, .. } in parts {
            rows.push(Row { start, first_piece: pieces, contents: contents.clone() });
            (start, pieces) = (start + contents.bytes(), pieces + contents.count());
        }
        let (whole, merged) =
            if let [only] = parts { (Some((0, 0..only.contents.bytes())), &[][..]) } else { (None, parts) };
        let order = merge(merged);
        let place = |(row, rank): (u32, u32)| (row as usize, parts[row as usize].contents.entry(rank as usize).1);
        let (mut offsets, mut end) = (vec![0; order.len()], 0);
        for &(row, rank) in &order {
            offsets[rows[row as usize].first_piece + rank as usize] =
                u32::try_from(end).expect("the store merges less than 4 GiB");
            let (_, bytes) = place((row, rank));
            end += bytes.end - bytes.start;
        }
        (Self { rows, offsets }, whole.into_iter().chain(order.into_iter().map(place)))
    }

    /// Translates a range of the store's addresses into the ranges of the file that hold those bytes, in the same order.
    ///
    /// `last_index` is the index of the piece that was last located. It affects only speed: a reader nearly always wants
    /// the same index of another row, and searching that row would cost it ten misses of the CPU's cache.
    pub fn locate(&self, mut wanted: Range<u64>, last_index: &mut u32) -> impl Iterator<Item = Range<u64>> {
        std::iter::from_fn(move || {
            if wanted.is_empty() {
                return None;
            }
            let (offset, most) =
                if self.offsets.is_empty() { (wanted.start, u64::MAX) } else { self.find(wanted.start, last_index) };
            let length = most.min(wanted.end - wanted.start);
            wanted.start += length;
            Some(offset..offset + length)
        })
    }

    /// Returns where one byte is in the file, and how much of its piece is left from there on.
    fn find(&self, address: u64, last_index: &mut u32) -> (u64, u64) {
        let row = &self.rows[self.rows.partition_point(|row| row.start <= address) - 1];
        let at = address - row.start;
        let has_it = |&rank: &usize| rank < row.contents.count() && row.contents.entry(rank).1.contains(&at);
        let rank = Some(row.contents.rank(*last_index)).filter(has_it).unwrap_or_else(|| row.contents.rank_at(at));
        let (index, piece) = row.contents.entry(rank);
        *last_index = index;
        (u64::from(self.offsets[row.first_piece + rank]) + at - piece.start, piece.end - at)
    }
}

/// Lists every piece as its row and its rank in that row, by owner, then by index, and then by row.
fn merge(parts: &[RunRow]) -> Vec<(u32, u32)> {
    let (mut order, mut row) = (Vec::new(), 0);
    for siblings in parts.chunk_by(|one, next| one.owner == next.owner) {
        let mut pieces = Vec::new();
        for part in siblings {
            pieces.extend(part.contents.iter().zip(0..).map(|((index, _), rank)| (index, row, rank)));
            row += 1;
        }
        order.extend(pieces.into_iter().map(|(_, row, rank)| (row, rank)));
    }
    order
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::protocol::ids::NodeId;

    /// Each part is its owner, its first index and its pieces. Returns the file, having checked every range of it.
    fn file_of(parts: &[(u32, u32, &[&str])]) -> String {
        let row = |&(owner, first, pieces): &(u32, u32, &[&str])| RunRow {
            owner: OwnerId::driver(NodeId::from_bits(1), owner),
            contents: Contents::packed((first..).zip(pieces.iter().map(|it| it.len() as u64))),
        };
        let (rows, data): (Vec<_>, Vec<_>) = parts.iter().map(|part| (row(part), part.2.concat())).unzip();
        let cut = |text: &str, at: Range<u64>| text[at.start as usize..at.end as usize].to_owned();
        let (layout, order) = RunLayout::new(&rows);
        let file: String = order.map(|(row, at)| cut(&data[row], at)).collect();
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
        assert_eq!(file_of(&parts), "abbBcCCCxy");
        assert_eq!(file_of(&parts[..1]), "abbc");
    }

    #[test]
    fn empty_pieces_and_empty_parts_take_no_place() {
        assert_eq!(file_of(&[(0, 0, &["", "a", ""]), (0, 0, &["", ""]), (0, 0, &["B", "", "C"])]), "BaC");
    }
}
