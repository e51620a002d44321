//! Free ranges of addresses, joined when they touch.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Instant;

#[derive(Debug)]
pub(super) struct Ranges {
    /// For the start of each range: its end, and when it last changed.
    by_start: BTreeMap<usize, (usize, Instant)>,
    /// The same ranges, as (length, start).
    by_length: BTreeSet<(usize, usize)>,
}

impl Ranges {
    pub const fn new() -> Self {
        Self { by_start: BTreeMap::new(), by_length: BTreeSet::new() }
    }

    pub fn is_empty(&self) -> bool {
        self.by_start.is_empty()
    }

    /// Returns the range that it has become part of.
    pub fn add(&mut self, Range { mut start, mut end }: Range<usize>) -> Range<usize> {
        if let Some((&before, _)) = self.by_start.range(..start).next_back().filter(|(_, (until, _))| *until == start) {
            start = self.remove(before).start;
        }
        if self.by_start.contains_key(&end) {
            end = self.remove(end).end;
        }
        self.by_start.insert(start, (end, Instant::now()));
        self.by_length.insert((end - start, start));
        start..end
    }

    /// Cuts `len` bytes from the shortest range that has them.
    pub fn take(&mut self, len: usize) -> Option<Range<usize>> {
        let &(_, start) = self.by_length.range((len, 0)..).next()?;
        let rest = start + len..self.remove(start).end;
        if !rest.is_empty() {
            self.add(rest);
        }
        Some(start..start + len)
    }

    pub fn take_unchanged(&mut self, is_old: impl Fn(Instant) -> bool) -> Vec<Range<usize>> {
        let old = self.by_start.iter().filter(|(_, (_, changed))| is_old(*changed));
        let starts: Vec<usize> = old.map(|(&start, _)| start).collect();
        starts.into_iter().map(|start| self.remove(start)).collect()
    }

    pub fn remove(&mut self, start: usize) -> Range<usize> {
        let (end, _) = self.by_start.remove(&start).expect("a range starts there");
        self.by_length.remove(&(end - start, start));
        start..end
    }
}
