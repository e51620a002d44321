//! A count for each index of a record, kept as runs: 2,000 refs that are made and dropped in order cost one entry.

use std::ops::Range;

use smallvec::SmallVec;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Run {
    start: u32,
    end: u32,
    count: u32,
}

/// Runs ascend, do not overlap, have no zero count, and differ in count where they touch.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Tally(SmallVec<[Run; 1]>);

impl Tally {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn add(&mut self, indices: Range<u32>) {
        self.change(indices, |count| count + 1);
    }

    /// Stops at zero.
    pub fn subtract(&mut self, indices: Range<u32>, amount: u32) {
        self.change(indices, |count| count.saturating_sub(amount));
    }

    pub fn overlaps(&self, indices: Range<u32>) -> bool {
        self.0.get(self.0.partition_point(|run| run.end <= indices.start)).is_some_and(|run| run.start < indices.end)
    }

    /// Whether every one of these has a count.
    pub fn covers(&self, indices: Range<u32>) -> bool {
        let mut reached = indices.start;
        for run in &self.0[self.0.partition_point(|run| run.end <= indices.start)..] {
            if reached >= indices.end || run.start > reached {
                break;
            }
            reached = run.end;
        }
        reached >= indices.end
    }

    pub fn runs(&self) -> impl Iterator<Item = (Range<u32>, u32)> {
        self.0.iter().map(|run| (run.start..run.end, run.count))
    }

    /// The indices that have a count here and none in `other`.
    pub fn without(&self, other: &Tally) -> Vec<Range<u32>> {
        let mut rest = self.clone();
        other.runs().for_each(|(indices, _)| rest.subtract(indices, u32::MAX));
        rest.support()
    }

    /// The indices that have a count.
    pub fn support(&self) -> Vec<Range<u32>> {
        let touching = self.0.chunk_by(|left, right| left.end == right.start);
        touching.map(|runs| runs[0].start..runs[runs.len() - 1].end).collect()
    }

    fn change(&mut self, indices: Range<u32>, change: impl Fn(u32) -> u32) {
        // Runs that merely touch the range are taken too, so that they can merge with it.
        let first = self.0.partition_point(|run| run.end < indices.start);
        let last = self.0.partition_point(|run| run.start <= indices.end);
        let mut rebuilt = SmallVec::<[Run; 4]>::new();
        let mut push = |start: u32, end: u32, count: u32| match rebuilt.last_mut() {
            _ if start >= end || count == 0 => {}
            Some(last) if last.end == start && last.count == count => last.end = end,
            _ => rebuilt.push(Run { start, end, count }),
        };
        let mut reached = indices.start;
        for run in &self.0[first..last] {
            push(run.start, run.end.min(indices.start), run.count);
            push(reached, run.start.min(indices.end), change(0));
            push(run.start.max(indices.start), run.end.min(indices.end), change(run.count));
            push(run.start.max(indices.end), run.end, run.count);
            reached = reached.max(run.end);
        }
        push(reached, indices.end, change(0));

        if rebuilt.len() == last - first {
            self.0[first..last].copy_from_slice(&rebuilt);
        } else {
            self.0.drain(first..last);
            self.0.insert_from_slice(first, &rebuilt);
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn agrees_with_a_count_for_each_index(steps in prop::collection::vec((0..24u32, 1..9u32, any::<bool>()), 0..60)) {
            let (mut tally, mut plain) = (Tally::default(), [0u32; 32]);
            for (start, length, up) in steps {
                if up { tally.add(start..start + length) } else { tally.subtract(start..start + length, 1) }
                for count in &mut plain[start as usize..(start + length) as usize] {
                    *count = if up { *count + 1 } else { count.saturating_sub(1) };
                }
                let mut unrolled = [0; 32];
                for (indices, count) in tally.runs() {
                    indices.for_each(|index| unrolled[index as usize] = count);
                }
                prop_assert_eq!(unrolled, plain);
                prop_assert_eq!(tally.0.len(), plain.chunk_by(|a, b| a == b).filter(|run| run[0] > 0).count());
                let (window, counts) = (start / 2..start + 1, &plain[start as usize / 2..=start as usize]);
                prop_assert_eq!(tally.overlaps(window.clone()), counts.iter().any(|&count| count > 0));
                prop_assert_eq!(tally.covers(window), counts.iter().all(|&count| count > 0));
            }
        }
    }
}
