//! What a stage's results have shown of their sizes.

use crate::Map;
use crate::protocol::striping::ResultShape;

/// An index is hot if its piece is large in one result of this many. Chance alone makes a few pieces of each result large.
const HOT_IN_ONE_OF: u64 = 3;

#[derive(Debug, Default)]
pub(super) struct StageSizes {
    results: u64,
    bytes: u64,
    /// For each index, the number of results in which its piece was large, and the size of those pieces together.
    large: Map<u32, (u64, u64)>,
}

impl StageSizes {
    pub fn add(&mut self, shape: &ResultShape) {
        (self.results, self.bytes) = (self.results + 1, self.bytes.saturating_add(shape.bytes));
        for &(index, size) in shape.large_pieces.iter().filter(|(index, _)| *index < shape.pieces) {
            let (count, bytes) = self.large.entry(index).or_default();
            (*count, *bytes) = (*count + 1, bytes.saturating_add(size));
        }
    }

    pub fn results(&self) -> usize {
        self.results as usize
    }

    pub fn mean_result_bytes(&self) -> Option<u64> {
        self.bytes.checked_div(self.results)
    }

    /// The mean size of an index's pieces, if the index is hot.
    pub fn hot_piece_bytes(&self, index: u32) -> Option<u64> {
        let &(count, bytes) = self.large.get(&index)?;
        (count > 1 && count * HOT_IN_ONE_OF >= self.results).then(|| bytes / self.results)
    }

    /// The expected size of each piece of a result. The first results of sorted data have all their bytes in a few pieces, and
    /// the later ones in others. So no piece is expected to have less than half of the mean.
    pub fn expected_pieces(&self, pieces: u32) -> Vec<f64> {
        let result = self.mean_result_bytes().unwrap_or(0).max(1) as f64;
        let hot: f64 = self.large.keys().filter_map(|&index| self.hot_piece_bytes(index)).map(|it| it as f64).sum();
        let usual = (result - hot).max(result / 2.0) / f64::from(pieces);
        (0..pieces).map(|index| self.hot_piece_bytes(index).map_or(usual, |bytes| usual.max(bytes as f64))).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_index_is_hot_only_if_it_is_large_in_many_results() {
        let mut sizes = StageSizes::default();
        for nth in 0..8 {
            sizes.add(&ResultShape { pieces: 100, bytes: 1200, large_pieces: [(50, 200), (nth, 60)].into() });
        }
        let expected = sizes.expected_pieces(100);
        assert_eq!([expected[0], expected[50], expected[99]], [10.0, 200.0, 10.0]);
    }
}
