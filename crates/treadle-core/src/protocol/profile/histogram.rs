//! Counts values in logarithmic buckets, which gives a median in bounded memory and can be added up.

use serde::{Deserialize, Serialize};

use super::Spread;

const FRACTION_BITS: u32 = 4;
pub(super) const BUCKETS_PER_DOUBLING: u64 = 1 << FRACTION_BITS;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Histogram {
    /// Zeros are not counted, since most of a small task's figures are zero.
    counts: Vec<u64>,
    max: u64,
    total: u64,
}

/// This is about `BUCKETS_PER_DOUBLING` times the binary logarithm, less a constant.
#[inline]
pub(super) fn bucket_of(value: u64) -> u64 {
    let shift = (value | BUCKETS_PER_DOUBLING).ilog2() - FRACTION_BITS;
    u64::from(shift) * BUCKETS_PER_DOUBLING + (value >> shift)
}

fn middle_of(bucket: u64) -> u64 {
    let shift = (bucket / BUCKETS_PER_DOUBLING).saturating_sub(1);
    ((bucket - shift * BUCKETS_PER_DOUBLING) << shift) + (1 << shift) / 2
}

impl Histogram {
    #[inline]
    pub fn add(&mut self, value: u64) {
        if value > 0 {
            *self.count_at(bucket_of(value) as usize) += 1;
            (self.max, self.total) = (self.max.max(value), self.total.saturating_add(value));
        }
    }

    pub fn merge(&mut self, other: &Self) {
        other.counts.iter().enumerate().for_each(|(bucket, count)| *self.count_at(bucket) += count);
        (self.max, self.total) = (self.max.max(other.max), self.total.saturating_add(other.total));
    }

    #[inline]
    fn count_at(&mut self, bucket: usize) -> &mut u64 {
        if bucket >= self.counts.len() {
            self.counts.resize(bucket + 1, 0);
        }
        &mut self.counts[bucket]
    }

    pub fn count_above_zero(&self) -> u64 {
        self.counts.iter().sum()
    }

    /// `count` includes the zeros. Of two middle values, the median is the lower.
    pub fn spread(&self, count: u64) -> Spread {
        let mut at_or_above = 0;
        let bucket = self.counts.iter().rposition(|here| {
            at_or_above += here;
            at_or_above > count / 2
        });
        let median = if count == 1 { self.max } else { bucket.map_or(0, |it| middle_of(it as u64).min(self.max)) };
        Spread { median, max: self.max, total: self.total }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn the_median_of_merged_histograms_is_near_the_true_one(
            values in prop::collection::vec((any::<u64>(), 0..70u32), 1..60),
        ) {
            let mut values: Vec<u64> = values.iter().map(|(bits, shift)| bits.unbounded_shr(*shift)).collect();
            let mut halves = [Histogram::default(), Histogram::default()];
            values.iter().enumerate().for_each(|(nth, &value)| halves[nth % 2].add(value));
            let [mut whole, other] = halves;
            whole.merge(&other);
            values.sort();
            let (spread, median) = (whole.spread(values.len() as u64), values[(values.len() - 1) / 2]);
            prop_assert!(spread.median.abs_diff(median) <= median / 32);
            prop_assert_eq!(spread.max, values[values.len() - 1]);
        }
    }
}
