//! The standby records that this process keeps as an heir, for records that other workers created and returned to it.
//!
//! A standby record is not a ref, and does not keep its record alive. It lasts until the creator says that it has freed the
//! record, even if this process has dropped its own refs, because other processes may still have some. The `inheritance`
//! component decides what happens to standby records when their creator fails.

use std::ops::Range;
use std::sync::Arc;
use std::{iter, mem};

use crate::protocol::ids::{AttemptId, NodeId, OwnerId, RecordId};
use crate::protocol::message::SavedRecord;
use crate::protocol::outcome::Outcome;
use crate::{Map, Set};

#[derive(Debug, Default)]
pub struct StandbyRecords {
    by_creator: Map<OwnerId, OfCreator>,
    /// The bytes of the values in the standby records.
    value_bytes: usize,
    /// What their replicas take, and what those of all the records that were ever here have taken.
    stored_bytes: u64,
    stored_bytes_ever: u64,
    unsent: Map<OwnerId, UnsentToCreator>,
}

/// At least one of the two collections is not empty.
#[derive(Debug, Default)]
struct OfCreator {
    records: Map<RecordId, SavedRecord>,
    /// The records that the creator has been asked for, and has yet to send or decline.
    requested: Set<RecordId>,
}

/// What one creator has yet to be told.
#[derive(Debug, Default)]
pub struct UnsentToCreator {
    pub requested: Vec<RecordId>,
    pub accepted: Vec<RecordId>,
}

impl StandbyRecords {
    pub fn is_empty(&self) -> bool {
        self.by_creator.is_empty()
    }

    /// The number of records that are kept or requested.
    pub fn len(&self) -> usize {
        self.by_creator.values().map(|of| of.records.len() + of.requested.len()).sum()
    }

    pub fn value_bytes(&self) -> usize {
        self.value_bytes
    }

    pub fn stored_bytes(&self) -> u64 {
        self.stored_bytes
    }

    pub fn stored_bytes_ever(&self) -> u64 {
        self.stored_bytes_ever
    }

    pub fn get(&self, id: RecordId) -> Option<&SavedRecord> {
        self.by_creator.get(&id.owner)?.records.get(&id)
    }

    pub fn is_requested(&self, id: RecordId) -> bool {
        self.by_creator.get(&id.owner).is_some_and(|of| of.requested.contains(&id))
    }

    pub fn creators(&self) -> impl Iterator<Item = OwnerId> {
        self.by_creator.keys().copied()
    }

    pub fn ids_of(&self, creator: OwnerId) -> impl Iterator<Item = RecordId> {
        self.by_creator.get(&creator).into_iter().flat_map(|of| of.records.keys().copied())
    }

    pub fn creators_with_unsent_messages(&self) -> impl ExactSizeIterator<Item = OwnerId> {
        self.unsent.keys().copied()
    }

    pub fn take_unsent(&mut self) -> Map<OwnerId, UnsentToCreator> {
        mem::take(&mut self.unsent)
    }

    /// Keeps a record. Returns the standby record that it replaces.
    pub fn insert(&mut self, record: SavedRecord) -> Option<SavedRecord> {
        let id = record.id;
        let of_creator = self.by_creator.entry(id.owner).or_default();
        of_creator.requested.remove(&id);
        self.value_bytes += record.value_bytes();
        let stored_bytes = record.stored_bytes();
        let replaced = of_creator.records.insert(id, record);
        let stored_before = replaced.as_ref().map_or(0, SavedRecord::stored_bytes);
        self.stored_bytes = self.stored_bytes + stored_bytes - stored_before;
        self.stored_bytes_ever += stored_bytes.saturating_sub(stored_before);
        match &replaced {
            Some(replaced) => self.value_bytes -= replaced.value_bytes(),
            None => self.unsent.entry(id.owner).or_default().accepted.push(id),
        }
        replaced
    }

    /// Notes that a node has these pieces. Returns whether they belong to the attempt that a standby record names.
    pub fn add_holder(&mut self, node: NodeId, attempt_id: AttemptId, indices: Range<u32>) -> bool {
        let id = attempt_id.record;
        let saved = self.by_creator.get_mut(&id.owner).and_then(|of| of.records.get_mut(&id));
        let Some(SavedRecord { outcome: Outcome::Stored(locations), .. }) = saved else { return false };
        if locations.attempt != attempt_id.attempt {
            return false;
        }
        for (held, holders) in Vec::from_iter(locations.holdings_with(indices)) {
            if !holders.contains(&node) {
                Arc::make_mut(locations).set_holders(held.start, iter::once(node).chain(holders).collect());
            }
        }
        true
    }

    /// Asks the creator for a record, unless the record is here or has been asked for.
    pub fn request(&mut self, id: RecordId) {
        let of_creator = self.by_creator.entry(id.owner).or_default();
        if !of_creator.records.contains_key(&id) && of_creator.requested.insert(id) {
            self.unsent.entry(id.owner).or_default().requested.push(id);
        }
    }

    pub fn cancel_request(&mut self, id: RecordId) {
        self.change(id.owner, |of| of.requested.remove(&id));
    }

    pub fn cancel_requests_to(&mut self, creator: OwnerId) {
        self.change(creator, |of| of.requested.clear());
    }

    pub fn remove(&mut self, id: RecordId) -> Option<SavedRecord> {
        let record = self.change(id.owner, |of| of.records.remove(&id)).flatten()?;
        self.value_bytes -= record.value_bytes();
        self.stored_bytes -= record.stored_bytes();
        Some(record)
    }

    pub fn take_records_of(&mut self, creator: OwnerId) -> Vec<SavedRecord> {
        let records = self.change(creator, |of| mem::take(&mut of.records)).unwrap_or_default();
        self.value_bytes -= records.values().map(SavedRecord::value_bytes).sum::<usize>();
        self.stored_bytes -= records.values().map(SavedRecord::stored_bytes).sum::<u64>();
        records.into_values().collect()
    }

    fn change<T>(&mut self, creator: OwnerId, change: impl FnOnce(&mut OfCreator) -> T) -> Option<T> {
        let of_creator = self.by_creator.get_mut(&creator)?;
        let result = change(of_creator);
        if of_creator.records.is_empty() && of_creator.requested.is_empty() {
            self.by_creator.remove(&creator);
        }
        Some(result)
    }

    pub fn check_invariants(&self) {
        let records = self.by_creator.values().flat_map(|of| of.records.values());
        assert_eq!(self.stored_bytes, records.clone().map(SavedRecord::stored_bytes).sum(), "replicas are miscounted");
        assert_eq!(self.value_bytes, records.map(SavedRecord::value_bytes).sum(), "standby values are miscounted");
        for OfCreator { records, requested } in self.by_creator.values() {
            assert!(records.len() + requested.len() > 0, "a creator with no standby records is still listed");
            assert!(!requested.iter().any(|id| records.contains_key(id)), "a record that is here is still requested");
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::owner::samples::{sample_node, sample_record, stored_on};
    use crate::protocol::ids::Attempt;

    fn stored(attempt: u32) -> SavedRecord {
        SavedRecord {
            outcome: Outcome::Stored(stored_on(attempt, [1, 3])),
            ..SavedRecord::sample(sample_record(1), b"")
        }
    }

    #[test]
    fn a_record_is_requested_and_accepted_once_and_leaves_nothing_behind() {
        let (mut standby, id) = (StandbyRecords::default(), sample_record(1));
        standby.request(id);
        standby.request(id);
        assert!(standby.is_requested(id));
        standby.insert(SavedRecord::sample(id, b"value"));
        standby.insert(SavedRecord::sample(id, b"value"));
        standby.request(id);
        let UnsentToCreator { requested, accepted } = &standby.unsent[&id.owner];
        assert_eq!((&requested[..], &accepted[..]), (&[id][..], &[id][..]));
        assert!(!standby.is_requested(id) && standby.value_bytes() == 5);
        standby.remove(id);
        assert!(standby.is_empty() && standby.value_bytes() == 0);
    }

    #[test]
    fn only_holders_of_the_attempt_that_a_standby_record_names_are_added_to_it() {
        let (mut standby, node, record) = (StandbyRecords::default(), sample_node(2), sample_record(1));
        standby.insert(stored(2));
        let attempt_id = |attempt| AttemptId { record, attempt: Attempt(attempt) };
        assert!(!standby.add_holder(node, attempt_id(1), 0..1));
        assert_eq!(standby.get(record), Some(&stored(2)));
        assert!(standby.add_holder(node, attempt_id(2), 0..1));
        let holders = standby.get(record).map(|saved| saved.outcome.sources(record.object(0)));
        assert!(holders.is_some_and(|holders| holders.contains(&node.into())));
    }

    #[test]
    fn open_requests_outlast_a_handover_since_a_silent_creator_may_yet_answer() {
        let mut standby = StandbyRecords::default();
        standby.insert(SavedRecord::sample(sample_record(1), b"value"));
        standby.request(sample_record(2));
        assert_eq!(standby.take_records_of(sample_record(1).owner).len(), 1);
        assert!(standby.is_requested(sample_record(2)) && standby.value_bytes() == 0);
        standby.cancel_requests_to(sample_record(1).owner);
        assert!(standby.is_empty());
    }
}
