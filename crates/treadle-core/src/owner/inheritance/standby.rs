//! The heir's side of inheritance: the standby copies of records that other workers created and returned to us.
//!
//! A standby copy is not a ref, and does not keep its record alive. It lasts until the creator says that it has freed the record,
//! even if this process has dropped its own refs, because other processes may still have some. If the creator falls
//! silent or dies, a worker sends its standby copies to the driver, and the driver keeps them (`succession`). A worker
//! tells the driver whose heir it is, so that the driver does not call a record lost while that worker is paused.

use std::ops::Range;
use std::sync::Arc;
use std::{iter, mem};

use crate::owner::Owner;
use crate::owner::attempts::launch::inline_limit;
use crate::owner::objects::record::State;
use crate::protocol::ids::{AttemptId, NodeId, OwnerId, RecordId, Span};
use crate::protocol::member::Health;
use crate::protocol::message::{IdRuns, Inheritance, LIST_LIMIT, SavedRecord};
use crate::protocol::outcome::Outcome;
use crate::{Map, Set};

#[derive(Debug, Default)]
pub(crate) struct Standby {
    by_creator: Map<OwnerId, OfCreator>,
    /// The bytes of the values that are kept here.
    value_bytes: usize,
    unsent: Map<OwnerId, Unsent>,
    /// The creators that the driver has been told this worker is an heir of.
    announced: Set<OwnerId>,
}

/// Never empty.
#[derive(Debug, Default)]
struct OfCreator {
    records: Map<RecordId, SavedRecord>,
    /// The records that the creator has been asked for, and has yet to send or decline.
    requested: Set<RecordId>,
}

#[derive(Debug, Default)]
struct Unsent {
    requested: Vec<RecordId>,
    accepted: Vec<RecordId>,
}

impl Standby {
    pub fn is_empty(&self) -> bool {
        self.by_creator.is_empty() && self.announced.is_empty()
    }

    pub fn len(&self) -> usize {
        self.by_creator.values().map(|of| of.records.len() + of.requested.len()).sum()
    }

    pub fn value_bytes(&self) -> usize {
        self.value_bytes
    }

    pub fn get(&self, id: RecordId) -> Option<&SavedRecord> {
        self.by_creator.get(&id.owner)?.records.get(&id)
    }

    pub fn is_requested(&self, id: RecordId) -> bool {
        self.by_creator.get(&id.owner).is_some_and(|of| of.requested.contains(&id))
    }

    pub(super) fn creators(&self) -> impl Iterator<Item = OwnerId> {
        self.by_creator.keys().copied()
    }

    pub(super) fn ids_of(&self, creator: OwnerId) -> Vec<RecordId> {
        self.by_creator.get(&creator).map(|of| of.records.keys().copied().collect()).unwrap_or_default()
    }

    /// Keeps a record, and returns the copy of it that this one replaces.
    fn insert(&mut self, record: SavedRecord) -> Option<SavedRecord> {
        let id = record.id;
        let of_creator = self.by_creator.entry(id.owner).or_default();
        of_creator.requested.remove(&id);
        self.value_bytes += record.value_bytes();
        let replaced = of_creator.records.insert(id, record);
        match &replaced {
            Some(replaced) => self.value_bytes -= replaced.value_bytes(),
            None => self.unsent.entry(id.owner).or_default().accepted.push(id),
        }
        replaced
    }

    /// Notes that a node has these pieces. Returns whether they are of the attempt that a standby copy names.
    pub fn add_holder(&mut self, node: NodeId, attempt_id: AttemptId, indices: Range<u32>) -> bool {
        let saved =
            self.by_creator.get_mut(&attempt_id.record.owner).and_then(|of| of.records.get_mut(&attempt_id.record));
        let Some(SavedRecord { outcome: Outcome::Stored(locations), .. }) = saved else { return false };
        if locations.attempt != attempt_id.attempt {
            return false;
        }
        for stripe in locations.stripes_with(indices) {
            let holders = locations.holders(stripe);
            if !holders.contains(&node) {
                Arc::make_mut(locations).set_holders(stripe, iter::once(node).chain(holders).collect());
            }
        }
        true
    }

    /// Asks the creator for a record, unless it is here or has been asked for.
    fn request(&mut self, id: RecordId) {
        let of_creator = self.by_creator.entry(id.owner).or_default();
        if !of_creator.records.contains_key(&id) && of_creator.requested.insert(id) {
            self.unsent.entry(id.owner).or_default().requested.push(id);
        }
    }

    fn cancel_request(&mut self, id: RecordId) {
        self.change(id.owner, |of| of.requested.remove(&id));
    }

    pub(super) fn remove(&mut self, id: RecordId) -> Option<SavedRecord> {
        let record = self.change(id.owner, |of| of.records.remove(&id)).flatten()?;
        self.value_bytes -= record.value_bytes();
        Some(record)
    }

    pub(super) fn take_records_of(&mut self, creator: OwnerId) -> Vec<SavedRecord> {
        let records = self.change(creator, |of| mem::take(&mut of.records)).unwrap_or_default();
        self.value_bytes -= records.values().map(SavedRecord::value_bytes).sum::<usize>();
        records.into_values().collect()
    }

    fn cancel_requests_to(&mut self, creator: OwnerId) {
        self.change(creator, |of| of.requested.clear());
    }

    fn change<T>(&mut self, creator: OwnerId, change: impl FnOnce(&mut OfCreator) -> T) -> Option<T> {
        let of_creator = self.by_creator.get_mut(&creator)?;
        let result = change(of_creator);
        if of_creator.records.is_empty() && of_creator.requested.is_empty() {
            self.by_creator.remove(&creator);
        }
        Some(result)
    }
}

impl Owner {
    /// Becomes an heir to these records, and asks for those inside them that were left out.
    pub(crate) fn accept_bequest(&mut self, from: OwnerId, saved: Vec<SavedRecord>) {
        let inside: Vec<RecordId> = saved.iter().flat_map(SavedRecord::records_inside).collect();
        for record in saved {
            // Only what the creator itself says is sure to be as recent as a copy that is here already.
            let id = record.id;
            if self.owns(id) || (id.owner != from && self.standby.get(id).is_some()) {
                continue;
            }
            let outcome = record.outcome.clone();
            self.hold(&self.refs_kept_for(&record));
            if let Some(replaced) = self.standby.insert(record) {
                self.lifetimes.to_release.extend(self.refs_kept_for(&replaced));
            }
            self.learn_from_heir(id, outcome);
            self.on_standby_copy_added(id);
        }
        inside.into_iter().for_each(|id| self.request_bequest(id));
    }

    /// The refs inside a record that its standby copy keeps alive. A creator that is silent for an hour loses its holds
    /// on other processes' objects, while its own stay readable. So the driver holds those objects too.
    pub(super) fn refs_kept_for(&self, record: &SavedRecord) -> Vec<Span> {
        let inside = record.nested.iter().flat_map(|(_, spans)| spans).filter(|_| self.id.is_driver());
        inside.copied().filter(|span| span.record.owner != record.id.owner).collect()
    }

    /// A task has returned a ref to this record. If no standby copy came with the result, its creator is asked for one.
    pub(crate) fn request_bequest(&mut self, id: RecordId) {
        if !id.owner.is_driver() && !self.owns(id) && !self.transport.is_dead(id.owner.into()) {
            self.standby.request(id);
        }
    }

    pub(super) fn on_standby_records(&mut self, creator: OwnerId, saved: Vec<SavedRecord>, declined: &[RecordId]) {
        self.accept_bequest(creator, saved);
        for &id in declined {
            debug_assert_eq!(id.owner, creator, "a process declines only its own records");
            self.standby.cancel_request(id);
            // Its outcome may have been ignored while the request was open.
            if self.records.get(&id).is_some_and(|record| matches!(record.state, State::Watched)) {
                self.subscriptions.subscribe_to(id);
            }
        }
    }

    pub(super) fn on_creator_freed(&mut self, records: &[RecordId]) {
        for &id in records {
            if let Some(record) = self.standby.remove(id) {
                self.lifetimes.to_release.extend(self.refs_kept_for(&record));
            }
        }
    }

    pub(super) fn tend_standby(&mut self) {
        // Without a node every creator seems silent, and the driver could not be told anyway.
        if self.standby.is_empty() || self.has_no_node() {
            return;
        }
        let is_unwell = |&creator: &OwnerId| self.health(creator) != Health::Healthy;
        for creator in self.standby.creators().filter(is_unwell).collect::<Vec<_>>() {
            let has_died = self.health(creator) == Health::Dead;
            if has_died {
                self.standby.cancel_requests_to(creator);
            }
            if !self.id.is_driver() {
                let saved = self.standby.take_records_of(creator);
                self.send_to_driver(saved);
            } else if has_died {
                self.start_succession(creator);
            }
        }
        let Standby { by_creator, announced, .. } = &mut self.standby;
        let has_none = |creator: &OwnerId| by_creator.get(creator).is_none_or(|of| of.records.is_empty());
        for creator in announced.extract_if(has_none).collect::<Vec<_>>() {
            self.tell_about_inheritance(self.driver_id(), Inheritance::IsHeir { creator, is_heir: false });
        }
    }

    pub(super) fn send_to_creators(&mut self) {
        if self.standby.unsent.is_empty() {
            return;
        }
        // A result can arrive after its worker has died. The driver must have its records before a reader asks for them.
        if self.standby.unsent.keys().any(|&creator| self.health(creator) != Health::Healthy) {
            self.tend_standby();
        }
        let inline_bytes = inline_limit(self.held_bytes());
        for (creator, Unsent { requested, accepted }) in mem::take(&mut self.standby.unsent) {
            if !accepted.is_empty() && !self.id.is_driver() && self.standby.announced.insert(creator) {
                self.tell_about_inheritance(self.driver_id(), Inheritance::IsHeir { creator, is_heir: true });
            }
            for records in requested.chunks(LIST_LIMIT).map(IdRuns::of) {
                self.tell_about_inheritance(creator, Inheritance::RequestStandby { records, inline_bytes });
            }
            for records in accepted.chunks(LIST_LIMIT).map(IdRuns::of) {
                self.tell_about_inheritance(creator, Inheritance::StandbyAccepted(records));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::protocol::ids::Attempt;
    use crate::protocol::replica_locations::ReplicaLocations;
    use crate::protocol::time::Time;

    fn record(serial: u64) -> RecordId {
        RecordId { owner: OwnerId::worker(NodeId::from_bits(1), 1), serial, item: 0 }
    }

    fn stored(attempt: u32) -> SavedRecord {
        let (attempt, home) = (Attempt(attempt), NodeId::from_bits(1));
        let locations =
            ReplicaLocations { attempt, pieces: 1, bytes: 1, home, row: Default::default(), moved: Vec::new() };
        SavedRecord { outcome: Outcome::Stored(Arc::new(locations)), ..SavedRecord::sample(record(1), b"") }
    }

    #[test]
    fn a_record_is_requested_and_accepted_once_and_leaves_nothing_behind() {
        let (mut standby, id) = (Standby::default(), record(1));
        standby.request(id);
        standby.request(id);
        assert!(standby.is_requested(id));
        standby.insert(SavedRecord::sample(id, b"value"));
        standby.insert(SavedRecord::sample(id, b"value"));
        standby.request(id);
        let Unsent { requested, accepted } = &standby.unsent[&id.owner];
        assert_eq!((&requested[..], &accepted[..]), (&[id][..], &[id][..]));
        assert!(!standby.is_requested(id) && standby.value_bytes() == 5);
        standby.remove(id);
        assert!(standby.is_empty() && standby.value_bytes() == 0);
    }

    #[test]
    fn only_holders_of_the_attempt_that_a_standby_copy_names_are_added_to_it() {
        let (mut standby, node) = (Standby::default(), NodeId::from_bits(2));
        standby.insert(stored(2));
        let attempt_id = |attempt| AttemptId { record: record(1), attempt: Attempt(attempt) };
        assert!(!standby.add_holder(node, attempt_id(1), 0..1));
        assert_eq!(standby.get(record(1)), Some(&stored(2)));
        assert!(standby.add_holder(node, attempt_id(2), 0..1));
        let holders = standby.get(record(1)).map(|saved| saved.outcome.sources(record(1).object(0)));
        assert!(holders.is_some_and(|holders| holders.contains(&node.into())));
    }

    #[test]
    fn open_requests_outlast_a_hand_over_since_a_silent_creator_may_yet_answer() {
        let mut standby = Standby::default();
        standby.insert(SavedRecord::sample(record(1), b"value"));
        standby.request(record(2));
        assert_eq!(standby.take_records_of(record(1).owner).len(), 1);
        assert!(standby.is_requested(record(2)) && standby.value_bytes() == 0);
        standby.cancel_requests_to(record(1).owner);
        assert!(standby.is_empty());
    }

    #[test]
    fn records_that_arrive_after_their_creators_death_go_to_the_driver_without_waiting_for_a_tick() {
        let (mut heir, creator) = (Owner::sample_worker(), OwnerId::worker(NodeId::from_bits(2), 1));
        heir.on_death(creator.into());
        heir.poll(Time(0), &mut Vec::new());
        heir.accept_bequest(creator, vec![SavedRecord::sample(RecordId { owner: creator, ..record(1) }, b"value")]);
        heir.poll(Time(0), &mut Vec::new());
        assert_eq!(heir.standby.len(), 0);
    }
}
