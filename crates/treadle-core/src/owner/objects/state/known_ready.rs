//! The borrowed records that are known to be ready, although this process does not have their outcomes.
//!
//! A process forgets a record's outcome with its last ref, and may be given the ref again. `wait` must then still report
//! the record as ready. So a record is listed here until its owner says that it no longer exists, which the owners are
//! asked whenever the list has doubled. Neighbouring ids share an entry.

use std::collections::hash_map::Entry;

use crate::Map;
use crate::protocol::ids::RecordId;
use crate::protocol::message::RecordBlock;

/// A shorter list is never reviewed.
const REVIEW_FROM_ENTRIES: usize = 1 << 15;

#[derive(Debug, Default)]
pub struct KnownReady {
    blocks: Map<RecordId, u64>,
    /// The fewest entries that the list has had since the last review began.
    fewest: usize,
}

impl KnownReady {
    pub fn insert(&mut self, id: RecordId) {
        let RecordBlock { key, bits } = RecordBlock::of(id);
        *self.blocks.entry(key).or_default() |= bits;
    }

    pub fn contains(&self, id: RecordId) -> bool {
        let RecordBlock { key, bits } = RecordBlock::of(id);
        self.blocks.get(&key).is_some_and(|known| known & bits != 0)
    }

    pub fn is_review_due(&self) -> bool {
        self.blocks.len() >= REVIEW_FROM_ENTRIES.max(2 * self.fewest)
    }

    /// Returns the records to ask about.
    pub fn begin_review(&mut self) -> impl Iterator<Item = RecordBlock> {
        self.fewest = self.blocks.len();
        self.blocks.iter().map(|(&key, &bits)| RecordBlock { key, bits })
    }

    pub fn remove(&mut self, RecordBlock { key, bits }: RecordBlock) {
        if let Entry::Occupied(mut known) = self.blocks.entry(key) {
            *known.get_mut() &= !bits;
            if *known.get() == 0 {
                known.remove();
            }
        }
        self.fewest = self.fewest.min(self.blocks.len());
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

    #[test]
    fn only_the_records_that_no_longer_exist_are_dropped_and_the_list_stays_short() {
        let kept = [0, 70, RecordId::RUN_OF_PUTS].map(|item| RecordId { item, ..sample_record(65) });
        let mut known = KnownReady::default();
        kept.into_iter().for_each(|id| known.insert(id));
        for serial in 0..5 * REVIEW_FROM_ENTRIES as u64 {
            known.insert(RecordId { item: 65, ..sample_record(serial) });
            if known.is_review_due() {
                let gone = Vec::from_iter(known.begin_review().map(|block| block.only(|id| !kept.contains(&id))));
                gone.into_iter().for_each(|block| known.remove(block));
            }
            assert!(known.blocks.len() <= REVIEW_FROM_ENTRIES);
        }
        assert!(kept.into_iter().all(|id| known.contains(id)));
    }
}
