//! The creator's side of inheritance: getting records ready for an heir.
//!
//! A *bequest* is a set of saved records, with every saved record that is named inside them, on its way to one
//! recipient. It is sent only when none of their bytes depends on this process: small values travel in it, and the rest
//! are first stored on two nodes. A record that is still pending is left out, and the heir asks for it separately.
//!
//! The creator also remembers who has accepted each record, so that it can tell them when it frees the record.

use std::mem;
use std::sync::Arc;

use bytes::{Bytes, BytesMut};
use smallvec::SmallVec;

use crate::owner::Owner;
use crate::owner::objects::record::{Record, State, Watcher};
use crate::protocol::failure::Failure;
use crate::protocol::ids::{Attempt, AttemptId, OwnerId, RecordId};
use crate::protocol::message::{
    AttemptResult, IdRuns, Inheritance, LIST_LIMIT, OutputBody, OwnerToNode, OwnerToOwner, SavedRecord, TaskOutput,
};
use crate::protocol::outcome::Outcome;
use crate::protocol::replica_locations::ReplicaLocations;
use crate::protocol::segment::{Contents, Segment};
use crate::{Map, Set};

/// The values that travel in one bequest add up to no more than this, except for tiny ones. The rest are stored.
const INLINE_TOTAL_BYTES: usize = 1 << 20;
/// A value this small takes no more room than the list of nodes that would hold it.
const TINY_BYTES: usize = 256;
/// A value that is moved to the store is numbered from here, so that its copies are never taken for those of an attempt
/// at the task that made it.
const FIRST_STORE_ATTEMPT: u32 = 1 << 31;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Recipient {
    /// The caller of the task that made this result. Our node holds the result back until the bequest is complete.
    Result(AttemptId),
    /// An heir that has asked.
    Heir(OwnerId),
    /// The driver, because this worker is about to exit.
    Handover,
}

#[derive(Debug, PartialEq, Eq)]
pub(super) struct Bequest {
    pub recipient: Recipient,
    pub saved: Vec<SavedRecord>,
    /// The records that cannot be inherited: actors, records that have been freed, and those that could not be stored.
    pub declined: Vec<RecordId>,
    /// Why a record could not be stored, if one could not.
    pub failure: Option<Failure>,
}

impl Bequest {
    fn new(recipient: Recipient) -> Self {
        Self { recipient, saved: Vec::new(), declined: Vec::new(), failure: None }
    }
}

#[derive(Debug, Default)]
pub(crate) struct Bequests {
    /// Each bequest that waits for values to be stored, with the number that it still waits for.
    incomplete: Map<u64, (Bequest, usize)>,
    last_bequest: u64,
    /// The values that are on their way to the store, with the bequests that wait for each.
    storing: Map<RecordId, (Attempt, SmallVec<[u64; 1]>)>,
    stores_begun: u32,
    /// The heirs that have asked for each pending record, with the largest value that each will take.
    requests: Map<RecordId, SmallVec<[(OwnerId, u32); 1]>>,
    heirs: Map<RecordId, SmallVec<[OwnerId; 1]>>,
    unsent: Map<OwnerId, Unsent>,
}

#[derive(Debug, Default)]
struct Unsent {
    saved: Vec<SavedRecord>,
    declined: Vec<RecordId>,
    freed: Vec<RecordId>,
}

impl Bequests {
    pub fn is_storing(&self, attempt_id: AttemptId) -> bool {
        !self.storing.is_empty()
            && self.storing.get(&attempt_id.record).is_some_and(|(it, _)| *it == attempt_id.attempt)
    }

    pub fn is_idle(&self) -> bool {
        self.incomplete.is_empty()
    }

    pub(super) fn has_unsent(&self) -> bool {
        !self.unsent.is_empty()
    }

    pub(super) fn has_heirs(&self) -> bool {
        !self.heirs.is_empty()
    }

    /// Keeps a bequest until all of these records are stored. Returns the versions that the caller must start to store,
    /// which leaves out those that an earlier bequest has started.
    fn wait_for(&mut self, bequest: Bequest, records: &[RecordId]) -> Vec<AttemptId> {
        self.last_bequest += 1;
        self.incomplete.insert(self.last_bequest, (bequest, records.len()));
        let mut to_store = Vec::new();
        for &record in records {
            let (_, waiting) = self.storing.entry(record).or_insert_with(|| {
                self.stores_begun = self.stores_begun.wrapping_add(1);
                let attempt = Attempt(FIRST_STORE_ATTEMPT | self.stores_begun);
                to_store.push(AttemptId { record, attempt });
                (attempt, SmallVec::new())
            });
            waiting.push(self.last_bequest);
        }
        to_store
    }

    /// Notes how storing a record ended, and returns the bequests that are now complete. The error is `None` if the
    /// record was freed meanwhile.
    fn on_stored(&mut self, id: RecordId, result: &Result<SavedRecord, Option<Failure>>) -> Vec<Bequest> {
        let (_, waiting) = self.storing.remove(&id).expect("only a value that is being stored can finish");
        let mut complete = Vec::new();
        for number in waiting {
            let (bequest, missing) = self.incomplete.get_mut(&number).expect("it waits for this record");
            match result {
                Ok(record) => bequest.saved.push(record.clone()),
                Err(failure) => {
                    bequest.declined.push(id);
                    bequest.failure = bequest.failure.take().or_else(|| failure.clone());
                }
            }
            *missing -= 1;
            if *missing == 0 {
                complete.extend(self.incomplete.remove(&number).map(|(bequest, _)| bequest));
            }
        }
        complete
    }

    fn add_heir(&mut self, id: RecordId, heir: OwnerId) {
        let heirs = self.heirs.entry(id).or_default();
        if !heirs.contains(&heir) {
            heirs.push(heir);
        }
    }

    /// Tells the record's heirs that they can drop their standby copies.
    pub fn on_freed(&mut self, id: RecordId) {
        if !self.heirs.is_empty() {
            for heir in self.heirs.remove(&id).unwrap_or_default() {
                self.unsent.entry(heir).or_default().freed.push(id);
            }
        }
    }
}

impl Owner {
    /// The records that go with a result, or `None` if some must be stored first. Our node is then sent them later.
    pub(crate) fn bequeath_with_result(
        &mut self,
        attempt_id: AttemptId,
        records: Vec<RecordId>,
        inline_bytes: u32,
    ) -> Option<Vec<SavedRecord>> {
        let bequest =
            self.start_bequest(Recipient::Result(attempt_id), attempt_id.record.owner, records, inline_bytes)?;
        Some(bequest.saved)
    }

    /// Collects these records and those inside them for `heir`. Returns the bequest if it is complete already.
    pub(super) fn start_bequest(
        &mut self,
        recipient: Recipient,
        heir: OwnerId,
        mut records: Vec<RecordId>,
        inline_bytes: u32,
    ) -> Option<Bequest> {
        let (mut bequest, mut to_store) = (Bequest::new(recipient), Vec::new());
        let (mut seen, mut room) = (Set::default(), INLINE_TOTAL_BYTES);
        while let Some(id) = records.pop() {
            // A job ends with its driver, so the driver's records need no heir.
            if id.owner.is_driver() || id.owner == heir || !seen.insert(id) {
                continue;
            }
            if id.owner != self.id {
                // If we have no standby copy to pass on, the heir asks the creator.
                if let Some(record) = self.standby.get(id) {
                    records.extend(record.records_inside());
                    bequest.saved.push(record.clone());
                }
                continue;
            }
            let Some(record) = self.inheritable(id) else {
                bequest.declined.push(id);
                continue;
            };
            let Some(mut saved) = self.saved_record(id) else { continue };
            records.extend(saved.records_inside());
            match only_value(record) {
                Some(value) if value.len() <= room.min(inline_bytes as usize).max(TINY_BYTES) => {
                    room = room.saturating_sub(value.len());
                    saved.outcome = Outcome::Value(value.clone().into());
                    bequest.saved.push(saved);
                }
                _ if matches!(record.state, State::Value(_) | State::Pieces(_)) => to_store.push(id),
                _ => bequest.saved.push(saved),
            }
            // An heir's copy must stay right, so a run of puts takes no more values.
            self.puts.close_run(id);
        }
        if to_store.is_empty() {
            return Some(bequest);
        }
        for attempt_id in self.bequests.wait_for(bequest, &to_store) {
            let segment = pack(&self.records[&attempt_id.record]);
            self.tell_own_node(OwnerToNode::Put { attempt_id, segment, second_copy: true });
        }
        None
    }

    /// One of our own records, unless it has been freed or stands for an actor, which cannot outlive its owner.
    fn inheritable(&self, id: RecordId) -> Option<&Record> {
        let is_held = |record: &&Record| !record.refs.is_empty() && !matches!(record.state, State::Freed);
        self.records.get(&id).filter(is_held).filter(|_| !self.actors.is_alive(id))
    }

    /// Whether the driver is sure to have a standby copy of one of our records, as that record is now.
    pub(super) fn driver_has_accepted(&self, id: RecordId) -> bool {
        self.bequests.heirs.get(&id).is_some_and(|heirs| heirs.contains(&self.driver_id()))
            && self.inheritable(id).is_some_and(|record| record.rare.as_ref().is_none_or(|it| !it.changed_since_saved))
    }

    /// `None` if the record is pending.
    fn saved_record(&self, id: RecordId) -> Option<SavedRecord> {
        let record = &self.records[&id];
        let outcome = record.outcome()?;
        let held = record.rare.iter().flat_map(|rare| rare.nested.iter().cloned());
        let nested = held.chain(self.nested.unheld_in(id)).collect();
        Some(SavedRecord { id, outcome, nested, one_copy: record.wants_one_copy() })
    }

    /// Our node has finished storing a value that was only in our memory.
    pub(crate) fn on_stored_for_heirs(&mut self, attempt_id: AttemptId, result: AttemptResult) {
        let id = attempt_id.record;
        let result = match result {
            AttemptResult::Succeeded(TaskOutput { body: OutputBody::Stored(locations), .. })
                if self.inheritable(id).is_some() =>
            {
                self.replace_value_with_copies(id, locations);
                self.saved_record(id).ok_or(None)
            }
            AttemptResult::Failed { failure, .. } => Err(Some(failure)),
            result => {
                self.discard(attempt_id, result);
                Err(None)
            }
        };
        self.bequests.on_stored(id, &result).into_iter().for_each(|bequest| self.send_bequest(bequest));
    }

    fn replace_value_with_copies(&mut self, id: RecordId, locations: Arc<ReplicaLocations>) {
        let record = &mut self.records[&id];
        let pieces = if let State::Pieces(pieces) = &record.state { pieces.len() as u32 } else { 1 };
        for index in (0..pieces).filter(|&index| record.piece(index).is_none()).collect::<Vec<_>>() {
            record.rare().trimmed.add(index..index + 1);
        }
        // `copies=1` applies to large values. A small one was never exposed to the loss of another node, and stays so.
        record.rare.iter_mut().for_each(|rare| rare.one_copy = false);
        self.set_state(id, State::Stored(locations));
        self.recovery.examine_soon(id);
        // Borrowers would otherwise go on asking us for the bytes, and miss.
        for borrower in self.borrowers.of(id).collect::<Vec<_>>() {
            self.tell_owner(borrower, OwnerToOwner::Located { record: id, outcome: self.outcome_of(id) });
        }
    }

    pub(super) fn send_bequest(&mut self, Bequest { recipient, saved, declined, failure }: Bequest) {
        match recipient {
            Recipient::Result(attempt_id) => {
                self.tell_own_node(OwnerToNode::StandbyRecords { attempt_id, records: failure.map_or(Ok(saved), Err) });
            }
            Recipient::Heir(_) if saved.is_empty() && declined.is_empty() => {}
            Recipient::Heir(heir) => {
                let unsent = self.bequests.unsent.entry(heir).or_default();
                unsent.saved.extend(saved);
                unsent.declined.extend(declined);
            }
            Recipient::Handover => self.finish_handover(saved),
        }
    }

    pub(super) fn on_standby_requested(&mut self, heir: OwnerId, records: Vec<RecordId>, inline_bytes: u32) {
        let is_pending = |id: &RecordId| self.inheritable(*id).is_some_and(Record::is_pending);
        let (pending, ready): (Vec<_>, Vec<_>) = records.into_iter().partition(is_pending);
        for id in pending {
            let requests = self.bequests.requests.entry(id).or_default();
            requests.push((heir, inline_bytes));
            if requests.len() == 1 {
                self.watch(id, Watcher::Heirs);
            }
        }
        if let Some(bequest) = self.start_bequest(Recipient::Heir(heir), heir, ready, inline_bytes) {
            self.send_bequest(bequest);
        }
    }

    /// A pending record that heirs have asked for has been saved, has failed or has been freed.
    pub(crate) fn on_requested_record_changed(&mut self, id: RecordId) {
        for (heir, inline_bytes) in self.bequests.requests.remove(&id).unwrap_or_default() {
            self.on_standby_requested(heir, vec![id], inline_bytes);
        }
    }

    pub(super) fn on_standby_accepted(&mut self, heir: OwnerId, records: Vec<RecordId>) {
        for id in records {
            self.bequests.add_heir(id, heir);
            match self.inheritable(id) {
                None => self.bequests.on_freed(id),
                // The heir's copy may have come by way of another heir, and be from before that change.
                Some(record) if record.rare.as_ref().is_some_and(|rare| rare.changed_since_saved) => {
                    self.on_standby_requested(heir, vec![id], 0);
                }
                Some(_) => {}
            }
        }
    }

    /// Sends a record to its heirs again, because it has been recomputed or some of the refs inside it have been let go.
    pub(crate) fn update_heirs(&mut self, id: RecordId) {
        self.records[&id].rare().changed_since_saved = true;
        for heir in self.bequests.heirs.get(&id).cloned().unwrap_or_default() {
            self.on_standby_requested(heir, vec![id], 0);
        }
    }

    pub(super) fn send_to_heirs(&mut self) {
        if !self.bequests.has_unsent() {
            return;
        }
        for (heir, Unsent { saved, declined, freed }) in mem::take(&mut self.bequests.unsent) {
            if !saved.is_empty() || !declined.is_empty() {
                self.tell_about_inheritance(heir, Inheritance::StandbyRecords { saved, declined });
            }
            for records in freed.chunks(LIST_LIMIT) {
                self.tell_about_inheritance(heir, Inheritance::Freed(IdRuns::of(records)));
            }
        }
    }
}

/// The record's value, if it has exactly one and that is in this process.
fn only_value(record: &Record) -> Option<&Bytes> {
    record.piece(0).filter(|_| !matches!(&record.state, State::Pieces(pieces) if pieces.len() > 1))
}

/// The pieces that are in this process, in one buffer. Those that have been freed are left out.
fn pack(record: &Record) -> Segment {
    let pieces = match &record.state {
        State::Value(piece) => return Segment::single(piece.clone()),
        State::Pieces(pieces) => pieces,
        state => unreachable!("only values in our own memory are stored for heirs, not {state:?}"),
    };
    let kept = (0..).zip(pieces).filter(|(_, piece)| !piece.is_empty());
    let contents = Contents::packed(kept.map(|(index, piece)| (index, piece.len() as u64)));
    let mut data = BytesMut::with_capacity(contents.bytes() as usize);
    pieces.iter().for_each(|piece| data.extend_from_slice(piece));
    Segment { contents, data: data.freeze().into() }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::protocol::ids::NodeId;

    fn worker(nth: u32) -> OwnerId {
        OwnerId::worker(NodeId::from_bits(1), nth)
    }

    fn record(serial: u64) -> RecordId {
        RecordId { owner: worker(0), serial, item: 0 }
    }

    fn for_heir(nth: u32) -> Bequest {
        Bequest::new(Recipient::Heir(worker(nth)))
    }

    #[test]
    fn a_value_is_stored_once_and_a_bequest_is_complete_only_with_its_last_value() {
        let mut bequests = Bequests::default();
        let first = bequests.wait_for(for_heir(1), &[record(1), record(2)]);
        assert!(first.len() == 2 && first.iter().all(|&attempt_id| bequests.is_storing(attempt_id)));
        assert_eq!(bequests.wait_for(for_heir(2), &[record(1)]), []);

        let (one, two) = (SavedRecord::sample(record(1), b"one"), SavedRecord::sample(record(2), b"two"));
        assert_eq!(bequests.on_stored(one.id, &Ok(one.clone())), [Bequest { saved: vec![one.clone()], ..for_heir(2) }]);
        assert_eq!(bequests.on_stored(two.id, &Ok(two.clone())), [Bequest { saved: vec![one, two], ..for_heir(1) }]);
        assert!(bequests.is_idle() && !bequests.is_storing(first[0]));
    }

    #[test]
    fn a_value_that_finds_no_room_is_declined_and_its_next_try_has_another_name() {
        let (mut bequests, no_room) = (Bequests::default(), Failure::NoRoom { node: NodeId::from_bits(1) });
        let first = bequests.wait_for(for_heir(1), &[record(1)]);
        let expected = Bequest { declined: vec![record(1)], failure: Some(no_room.clone()), ..for_heir(1) };
        assert_eq!(bequests.on_stored(record(1), &Err(Some(no_room))), [expected]);
        assert_ne!(bequests.wait_for(for_heir(1), &[record(1)]), first);
    }

    #[test]
    fn each_heir_is_told_once_that_a_record_is_freed() {
        let mut bequests = Bequests::default();
        [1, 2, 1].into_iter().for_each(|nth| bequests.add_heir(record(1), worker(nth)));
        bequests.on_freed(record(1));
        bequests.on_freed(record(1));
        assert!([1, 2].iter().all(|&nth| bequests.unsent[&worker(nth)].freed == [record(1)]));
        assert!(!bequests.has_heirs());
    }

    #[test]
    fn a_run_is_packed_without_its_freed_pieces_and_keeps_its_indices() {
        let pieces = ["", "ab", "", "c", ""].map(Bytes::from).to_vec();
        let segment = pack(&Record { state: State::Pieces(pieces), ..Record::default() });
        let found: Vec<_> = (0..5).map(|index| segment.piece(index)).collect();
        assert_eq!(found, [None, Some("ab".into()), None, Some("c".into()), None]);
        assert_eq!(segment.contents.index_limit(), 4);
    }
}
