//! A reference count for each index of a record, stored as runs of equal counts. So 2,000 refs that are made and
//! dropped in order cost one entry.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::{iter, mem};

use smallvec::SmallVec;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Run {
    start: u32,
    end: u32,
    count: u32,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RefCounts(Runs);

/// The runs are in ascending order and do not overlap. No run has a zero count, and runs that touch have different
/// counts.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
enum Runs {
    #[default]
    None,
    One(Run),
    /// The runs, keyed by their ends. They need a tree, because refs that are dropped in random order leave a run for
    /// every few refs. The records of one stage have the same counts, and may share the tree.
    Many(Arc<BTreeMap<u32, Run>>),
}

impl RefCounts {
    pub fn is_empty(&self) -> bool {
        matches!(self.0, Runs::None)
    }

    /// Adds one to the count of each index in the range.
    pub fn add(&mut self, indices: Range<u32>) {
        self.change(indices, |count| count + 1);
    }

    /// Subtracts `amount` from the count of each index in the range. A count that would become negative becomes zero.
    pub fn subtract(&mut self, indices: Range<u32>, amount: u32) {
        self.change(indices, |count| count.saturating_sub(amount));
    }

    /// Whether any index in the range has a count above zero.
    pub fn overlaps(&self, indices: Range<u32>) -> bool {
        self.ending_from(indices.start + 1).next().is_some_and(|run| run.start < indices.end)
    }

    pub fn count_of(&self, index: u32) -> u32 {
        self.runs().find(|(indices, _)| indices.contains(&index)).map_or(0, |(_, count)| count)
    }

    pub fn contains(&self, index: u32) -> bool {
        self.overlaps(index..index + 1)
    }

    /// Whether every index in the range has a count above zero.
    pub fn covers(&self, indices: Range<u32>) -> bool {
        let mut reached = indices.start;
        for run in self.ending_from(indices.start + 1) {
            if reached >= indices.end || run.start > reached {
                break;
            }
            reached = run.end;
        }
        reached >= indices.end
    }

    pub fn runs(&self) -> impl Iterator<Item = (Range<u32>, u32)> {
        self.ending_from(0).map(|run| (run.start..run.end, run.count))
    }

    /// Returns the indices that have a count here and none in `other`.
    pub fn without(&self, other: &RefCounts) -> Vec<Range<u32>> {
        let mut rest = self.clone();
        other.runs().for_each(|(indices, _)| rest.subtract(indices, u32::MAX));
        rest.support()
    }

    /// Returns the indices that have a count above zero.
    pub fn support(&self) -> Vec<Range<u32>> {
        let mut support: Vec<Range<u32>> = Vec::new();
        for (indices, _) in self.runs() {
            match support.last_mut() {
                Some(last) if last.end == indices.start => last.end = indices.end,
                _ => support.push(indices),
            }
        }
        support
    }

    fn ending_from(&self, least_end: u32) -> impl Iterator<Item = Run> {
        let (mut one, mut many) = match &self.0 {
            Runs::None => (None, None),
            Runs::One(run) => ((run.end >= least_end).then_some(*run), None),
            Runs::Many(runs) => (None, Some(runs.range(least_end..))),
        };
        iter::from_fn(move || one.take().or_else(|| many.as_mut()?.next().map(|(_, run)| *run)))
    }

    #[inline]
    fn change(&mut self, indices: Range<u32>, change: impl Fn(u32) -> u32) {
        // Most records have one object, so their counts change without any run being split or merged.
        let count = match self.0 {
            Runs::None if !indices.is_empty() => change(0),
            Runs::One(run) if indices == (run.start..run.end) => change(run.count),
            _ => return self.rebuild_runs(indices, change),
        };
        self.0 = if count == 0 { Runs::None } else { Runs::One(Run { start: indices.start, end: indices.end, count }) };
    }

    fn rebuild_runs(&mut self, indices: Range<u32>, change: impl Fn(u32) -> u32) {
        // Runs that only touch the range are rebuilt too, so that they can merge with it.
        let old: SmallVec<[Run; 4]> =
            self.ending_from(indices.start).take_while(|run| run.start <= indices.end).collect();
        let mut rebuilt = SmallVec::<[Run; 4]>::new();
        let mut push = |start: u32, end: u32, count: u32| match rebuilt.last_mut() {
            _ if start >= end || count == 0 => {}
            Some(last) if last.end == start && last.count == count => last.end = end,
            _ => rebuilt.push(Run { start, end, count }),
        };
        let mut reached = indices.start;
        for run in &old {
            push(run.start, run.end.min(indices.start), run.count);
            push(reached, run.start.min(indices.end), change(0));
            push(run.start.max(indices.start), run.end.min(indices.end), change(run.count));
            push(run.start.max(indices.end), run.end, run.count);
            reached = reached.max(run.end);
        }
        push(reached, indices.end, change(0));
        self.replace(&old, &rebuilt);
    }

    fn replace(&mut self, old: &[Run], new: &[Run]) {
        let mut shared = match (mem::take(&mut self.0), old, new) {
            (Runs::None, _, []) | (Runs::One(_), [_], []) => return,
            (Runs::None, _, &[run]) | (Runs::One(_), [_], &[run]) | (Runs::One(run), [], []) => {
                return self.0 = Runs::One(run);
            }
            (Runs::None, ..) => Arc::default(),
            (Runs::One(run), ..) => Arc::new(BTreeMap::from([(run.end, run)])),
            (Runs::Many(runs), ..) => runs,
        };
        let runs = Arc::make_mut(&mut shared);
        old.iter().for_each(|run| _ = runs.remove(&run.end));
        runs.extend(new.iter().map(|run| (run.end, *run)));
        self.0 = match runs.len() {
            0 | 1 => runs.values().next().copied().map_or(Runs::None, Runs::One),
            _ => Runs::Many(shared),
        };
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn a_million_refs_can_be_dropped_in_any_order() {
        let mut indices: Vec<u32> = (0..1_000_000).collect();
        fastrand::Rng::with_seed(1).shuffle(&mut indices);
        let (mut ref_counts, kept) = (RefCounts::default(), indices[0]);
        ref_counts.add(0..1_000_000);
        indices[1..].iter().for_each(|&index| ref_counts.subtract(index..index + 1, 1));
        assert_eq!(ref_counts.0, Runs::One(Run { start: kept, end: kept + 1, count: 1 }));
    }

    proptest! {
        #[test]
        fn agrees_with_a_count_for_each_index(steps in prop::collection::vec((0..24u32, 1..9u32, any::<bool>()), 0..60)) {
            let (mut ref_counts, mut plain) = (RefCounts::default(), [0u32; 32]);
            for (start, length, up) in steps {
                if up { ref_counts.add(start..start + length) } else { ref_counts.subtract(start..start + length, 1) }
                for count in &mut plain[start as usize..(start + length) as usize] {
                    *count = if up { *count + 1 } else { count.saturating_sub(1) };
                }
                let mut unrolled = [0; 32];
                for (indices, count) in ref_counts.runs() {
                    indices.for_each(|index| unrolled[index as usize] = count);
                }
                prop_assert_eq!(unrolled, plain);
                prop_assert_eq!(ref_counts.runs().count(), plain.chunk_by(|a, b| a == b).filter(|run| run[0] > 0).count());
                let (window, counts) = (start / 2..start + 1, &plain[start as usize / 2..=start as usize]);
                prop_assert_eq!(ref_counts.overlaps(window.clone()), counts.iter().any(|&count| count > 0));
                prop_assert_eq!(ref_counts.covers(window), counts.iter().all(|&count| count > 0));
            }
        }
    }
}
