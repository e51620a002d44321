//! A map from ids to records, which is fast for the order in which an owner visits them.
//!
//! Records are mostly visited in the order in which they were made, each several times over. So a lookup first tries the
//! position of the last record found and the two after it, and only then the hash table, where every probe is a cache miss.

use std::cell::Cell;

use indexmap::IndexMap;
use rustc_hash::FxBuildHasher;

use super::record::Record;
use crate::protocol::ids::RecordId;

const LEAST_CAPACITY: usize = 1024;

#[derive(Debug, Default)]
pub(super) struct RecordMap {
    /// The entries are dense, so that they can be scanned a few at a time while the map changes.
    all: IndexMap<RecordId, Record, FxBuildHasher>,
    last_found: Cell<usize>,
}

/// A scan over all records that can be spread over many polls. It runs from the last position down, and a removal moves
/// the last record into the gap, so the scan misses no record that existed when it began.
#[derive(Clone, Copy, Debug, Default)]
pub struct RecordScan {
    /// The records below this position have yet to be visited.
    remaining: usize,
}

impl RecordScan {
    pub fn over(record_count: usize) -> Self {
        Self { remaining: record_count }
    }

    pub fn is_running(self) -> bool {
        self.remaining > 0
    }
}

impl RecordMap {
    pub fn len(&self) -> usize {
        self.all.len()
    }

    #[inline]
    fn position(&self, id: RecordId) -> Option<usize> {
        let last = self.last_found.get();
        let nearby = (last..last + 3).find(|&position| self.id_at(position) == Some(id));
        nearby.or_else(|| self.all.get_index_of(&id)).inspect(|&position| self.last_found.set(position))
    }

    fn id_at(&self, position: usize) -> Option<RecordId> {
        self.all.get_index(position).map(|(id, _)| *id)
    }

    pub fn get(&self, id: RecordId) -> Option<&Record> {
        self.position(id).map(|position| &self.all[position])
    }

    pub fn get_mut(&mut self, id: RecordId) -> Option<&mut Record> {
        self.position(id).map(|position| &mut self.all[position])
    }

    pub fn insert(&mut self, id: RecordId, record: Record) -> &mut Record {
        let (position, _) = self.all.insert_full(id, record);
        self.last_found.set(position);
        &mut self.all[position]
    }

    pub fn remove(&mut self, id: RecordId) -> Option<Record> {
        let record = self.all.swap_remove(&id);
        if self.all.len() < self.all.capacity() / 8 {
            self.all.shrink_to((2 * self.all.len()).max(LEAST_CAPACITY));
        }
        record
    }

    pub fn iter(&self) -> impl Iterator<Item = (RecordId, &Record)> {
        self.all.iter().map(|(id, record)| (*id, record))
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = (RecordId, &mut Record)> {
        self.all.iter_mut().map(|(id, record)| (*id, record))
    }

    pub fn next_in_scan(&self, scan: &mut RecordScan) -> Option<RecordId> {
        let position = scan.remaining.min(self.len()).checked_sub(1);
        scan.remaining = position.unwrap_or(0);
        self.id_at(position?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Set;
    use crate::owner::samples::sample_record;

    #[test]
    fn a_scan_misses_no_record_although_others_are_removed_meanwhile() {
        let mut map = RecordMap::default();
        (0..100).for_each(|serial| _ = map.insert(sample_record(serial), Record::default()));
        let (mut scan, mut seen, mut to_remove) = (RecordScan::over(map.len()), Set::default(), (0..100).step_by(3));
        while let Some(id) = map.next_in_scan(&mut scan) {
            seen.insert(id);
            to_remove.next().and_then(|serial| map.remove(sample_record(serial)));
        }
        assert!(!scan.is_running() && map.iter().all(|(id, _)| seen.contains(&id)));
    }
}
