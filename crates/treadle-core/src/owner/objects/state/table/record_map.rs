//! A map from ids to records, which is fast for the order in which an owner visits them.
//!
//! Records that were made together lie side by side, in the order of their serials. So a lookup first tries the position
//! that is as far from the last record found as the two serials are apart, which finds such records in any order. Where the
//! serials have gaps, records are still mostly visited in the order in which they were made, so a lookup next tries the two
//! positions after the last record found. Only then does it use the hash table, where a probe is often a cache miss.

use std::cell::Cell;
use std::hash::BuildHasherDefault;

use indexmap::IndexMap;

use super::record::Record;
use crate::protocol::ids::RecordId;
use crate::serial_map::SerialHasher;

const LEAST_CAPACITY: usize = 1024;

#[derive(Debug, Default)]
pub(super) struct RecordMap {
    /// The entries are dense, so that they can be scanned a few at a time while the map changes.
    all: IndexMap<RecordId, Record, BuildHasherDefault<SerialHasher>>,
    /// The position and the serial of the last record found. They are only a hint, so a removal may leave them stale.
    last_found: Cell<(usize, u64)>,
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
        let position = self.guess_position(id).or_else(|| self.all.get_index_of(&id))?;
        self.last_found.set((position, id.serial));
        Some(position)
    }

    #[inline]
    fn guess_position(&self, id: RecordId) -> Option<usize> {
        let (last, last_serial) = self.last_found.get();
        let by_serial = last.wrapping_add(id.serial.wrapping_sub(last_serial) as usize);
        let if_there = |position| (self.id_at(position) == Some(id)).then_some(position);
        if_there(by_serial).or_else(|| if_there(last + 1)).or_else(|| if_there(last + 2))
    }

    #[inline]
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
        self.last_found.set((position, id.serial));
        &mut self.all[position]
    }

    pub fn remove(&mut self, id: RecordId) -> Option<Record> {
        let (_, record) = self.all.swap_remove_index(self.position(id)?)?;
        if self.all.len() < self.all.capacity() / 8 {
            self.all.shrink_to((2 * self.all.len()).max(LEAST_CAPACITY));
        }
        Some(record)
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
    fn records_that_were_made_together_are_found_in_any_order_without_the_hash_table() {
        let mut map = RecordMap::default();
        (500..600).for_each(|serial| _ = map.insert(sample_record(serial), Record::default()));
        for serial in [599, 598, 500, 564, 532] {
            assert_eq!(map.guess_position(sample_record(serial)), Some(serial as usize - 500));
            assert!(map.get(sample_record(serial)).is_some());
        }
        assert!(map.remove(sample_record(532)).is_some() && map.get(sample_record(532)).is_none());
        assert!(map.get(sample_record(599)).is_some() && map.get(sample_record(0)).is_none());
    }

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
