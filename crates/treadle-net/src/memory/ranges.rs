//! A free list of address ranges, with best-fit allocation. Ranges that touch are merged.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::{Duration, Instant};

#[derive(Debug)]
pub(super) struct Ranges {
    /// Maps the start of each range to its end, and to the mean time at which its bytes were freed. Because it is a
    /// mean, a trickle of small allocations does not make a whole long range look recently used.
    by_start: BTreeMap<usize, (usize, Instant)>,
    /// The same ranges, as (length, start).
    by_length: BTreeSet<(usize, usize)>,
    bytes: usize,
}

impl Ranges {
    pub const fn new() -> Self {
        Self { by_start: BTreeMap::new(), by_length: BTreeSet::new(), bytes: 0 }
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Adds a free range, and returns the merged range that it has become part of.
    pub fn add(&mut self, range: Range<usize>) -> Range<usize> {
        self.add_at(range, Instant::now())
    }

    fn add_at(&mut self, mut range: Range<usize>, now: Instant) -> Range<usize> {
        let before = self.by_start.range(..range.start).next_back().filter(|(_, (end, _))| *end == range.start);
        let after = self.by_start.get_key_value(&range.end);
        let mut byte_seconds = 0.0;
        for (start, (end, freed_at)) in
            [before, after].map(|it| it.map(|(&start, &rest)| (start, rest))).into_iter().flatten()
        {
            self.remove(start);
            byte_seconds += (end - start) as f64 * (now - freed_at).as_secs_f64();
            range = range.start.min(start)..range.end.max(end);
        }
        self.insert(range.clone(), now - Duration::from_secs_f64(byte_seconds / range.len() as f64));
        range
    }

    fn insert(&mut self, range: Range<usize>, freed_at: Instant) {
        self.by_start.insert(range.start, (range.end, freed_at));
        self.by_length.insert((range.len(), range.start));
        self.bytes += range.len();
    }

    /// Takes `len` bytes from the shortest range that is long enough.
    pub fn take(&mut self, len: usize) -> Option<Range<usize>> {
        let &(_, start) = self.by_length.range((len, 0)..).next()?;
        let (_, freed_at) = self.by_start[&start];
        let rest = start + len..self.remove(start).end;
        if !rest.is_empty() {
            self.insert(rest, freed_at);
        }
        Some(start..start + len)
    }

    /// Takes all but `kept` bytes, and leaves those in the longest ranges.
    pub fn take_beyond(&mut self, kept: usize) -> Vec<Range<usize>> {
        let mut surplus = self.bytes.saturating_sub(kept);
        let next = || {
            let len = self.by_length.first().filter(|_| surplus > 0)?.0.min(surplus);
            surplus -= len;
            self.take(len)
        };
        std::iter::from_fn(next).collect()
    }

    /// Takes at most `most_bytes` from the ranges that have this age, and the shortest of them first.
    pub fn take_older_than(&mut self, age: Duration, mut most_bytes: usize) -> Vec<Range<usize>> {
        let old = self.by_length.iter().map(|(_, start)| (*start, self.by_start[start].1));
        let old = Vec::from_iter(old.filter(|(_, freed_at)| freed_at.elapsed() >= age));
        let take = |(start, freed_at)| {
            let end = (most_bytes > 0).then(|| self.remove(start).end)?;
            let cut = end - most_bytes.min(end - start);
            if cut > start {
                self.insert(start..cut, freed_at);
            }
            most_bytes -= end - cut;
            Some(cut..end)
        };
        old.into_iter().map_while(take).collect()
    }

    pub fn remove(&mut self, start: usize) -> Range<usize> {
        let (end, _) = self.by_start.remove(&start).expect("a range starts there");
        self.by_length.remove(&(end - start, start));
        self.bytes -= end - start;
        start..end
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_range_grows_younger_by_the_share_of_it_that_was_used() {
        let (mut ranges, start) = (Ranges::new(), Instant::now());
        let mut age_after_reuse = |len, seconds| {
            let (now, range) = (start + Duration::from_secs(seconds), ranges.take(len).unwrap_or(0..len));
            assert_eq!(ranges.add_at(range, now), 0..1000);
            (now - ranges.by_start[&0].1).as_secs_f64().round()
        };
        assert_eq!(age_after_reuse(1000, 0), 0.0);
        assert_eq!(age_after_reuse(1, 100), 100.0);
        assert_eq!(age_after_reuse(750, 100), 25.0);
    }
}
