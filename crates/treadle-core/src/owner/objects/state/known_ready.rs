//! The borrowed records that are known to be ready, although this process does not have their outcomes.
//!
//! A process forgets a record's outcome with its last ref, and may be given the ref again. `wait` must then still report
//! the record as ready. Neighbouring ids share an entry, and the entries that have gone unused for longest are dropped.

use std::mem;

use crate::Map;
use crate::protocol::ids::RecordId;

/// Each entry stands for up to 64 records.
const MOST_RECENT_ENTRIES: usize = 1 << 16;

#[derive(Debug, Default)]
pub struct KnownReady {
    recent: Map<RecordId, u64>,
    older: Map<RecordId, u64>,
}

/// Returns the key of the record's entry, and the record's bit in that entry.
fn position_of(id: RecordId) -> (RecordId, u64) {
    match id.item {
        0 => (RecordId { serial: id.serial / 64, ..id }, 1 << (id.serial % 64)),
        item => (RecordId { item: item / 64 + 1, ..id }, 1 << (item % 64)),
    }
}

impl KnownReady {
    pub fn insert(&mut self, id: RecordId) {
        if self.recent.len() >= MOST_RECENT_ENTRIES {
            self.older = mem::take(&mut self.recent);
        }
        let (key, bit) = position_of(id);
        *self.recent.entry(key).or_default() |= bit;
    }

    pub fn contains(&self, id: RecordId) -> bool {
        let (key, bit) = position_of(id);
        [&self.recent, &self.older].iter().any(|entries| entries.get(&key).is_some_and(|bits| bits & bit != 0))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::owner::samples::sample_record;

    #[test]
    fn neighbouring_records_and_items_are_told_apart() {
        let ids = (0..130).flat_map(|serial| (0..130).map(move |item| RecordId { item, ..sample_record(serial) }));
        let is_ready = |id: &RecordId| (id.serial + u64::from(id.item)) % 3 == 1;
        let mut known = KnownReady::default();
        ids.clone().filter(is_ready).for_each(|id| known.insert(id));
        assert!(ids.into_iter().all(|id| known.contains(id) == is_ready(&id)));
    }
}
