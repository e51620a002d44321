//! The creator's side of inheritance: preparing standby records for an heir.
//!
//! Standby records travel in batches. A batch has the records that were asked for, and every saved record that is named
//! inside them. It is sent only when none of its bytes depends on this process: small values travel in the batch, and the
//! rest are first stored on two nodes. A record that is still pending is left out, and the heir asks for it separately.
//! If the copies for an heir cannot be on two machines, the values travel in the batch after all.
//!
//! A batch that has the result of a task then waits until that task has been left to the driver (`bequests`).
//!
//! The creator also remembers who has accepted each record, so that it can tell those heirs when it frees the record.

use std::mem;
use std::sync::Arc;

use bytes::BytesMut;
use smallvec::SmallVec;

use super::bequests::Bequests;
use crate::owner::objects::{INLINE_BYTES, Objects, Record, RecordState, Watcher};
use crate::owner::session::Context;
use crate::owner::types::Bequest;
use crate::protocol::failure::Failure;
use crate::protocol::ids::{Attempt, AttemptId, NodeId, OwnerId, RecordId};
use crate::protocol::member::MemberStatus;
use crate::protocol::message::{
    AttemptResult, IdRuns, Inheritance, LIST_LIMIT, OutputBody, OwnerToNode, SavedLineage, SavedRecord, TaskOutput,
};
use crate::protocol::outcome::Outcome;
use crate::protocol::replica_locations::ReplicaLocations;
use crate::protocol::segment::{Contents, Segment};
use crate::protocol::time::Time;
use crate::protocol::timing::RETRY_REPAIR_AFTER;
use crate::protocol::wire::{Blob, Blobs};
use crate::{Map, Set};

/// The values that travel in one batch add up to no more than this, except for tiny values. The rest are stored.
const INLINE_TOTAL_BYTES: usize = 1 << 20;
/// A small value that is moved to the store for an heir is stored under an attempt number of at least this. No task has
/// so many attempts, so the value's replicas are never mistaken for those of an attempt at the task that made it.
const LOWEST_ATTEMPT_FOR_HEIRS: u32 = 1 << 31;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Recipient {
    /// The caller of the task that made this result. The node holds the result back until the batch is complete.
    Result(AttemptId),
    /// An heir that has asked.
    Heir(OwnerId),
    /// The driver, because this worker is about to exit.
    Handover,
    /// The driver, together with the lineage that has this position.
    Lineage(u64),
    /// Nobody: the values are stored only to make room in this process, where they stay if that fails.
    Nobody,
}

impl Recipient {
    fn heir(self, ctx: &Context) -> OwnerId {
        match self {
            Self::Result(attempt_id) => attempt_id.record.owner,
            Self::Heir(heir) => heir,
            Self::Handover | Self::Lineage(_) | Self::Nobody => ctx.driver_id(),
        }
    }
}

#[derive(Debug, PartialEq, Eq)]
struct StandbyBatch {
    recipient: Recipient,
    saved: Vec<SavedRecord>,
    /// The records that cannot be inherited: actors, records that have been freed, and those that could not be stored.
    declined: Vec<RecordId>,
    /// Why a record could not be stored, if one could not.
    failure: Option<Failure>,
}

impl StandbyBatch {
    fn new(recipient: Recipient) -> Self {
        Self { recipient, saved: Vec::new(), declined: Vec::new(), failure: None }
    }
}

#[derive(Debug, Default)]
pub(super) struct Creator {
    /// Each batch that waits for values to be stored, with the number of values that it still waits for.
    incomplete: Map<u64, (StandbyBatch, usize)>,
    last_batch: u64,
    /// The complete batches whose tasks have yet to be looked up.
    without_lineage: Vec<StandbyBatch>,
    /// The batches that wait for the driver to have the lineage up to a position.
    behind_lineage: Vec<(StandbyBatch, u64)>,
    /// Something has happened that may end the wait of those batches.
    is_review_due: bool,
    bequests: Bequests,
    /// The values that are on their way to the store, each with the batches that wait for it.
    storing: Map<RecordId, (Attempt, SmallVec<[u64; 1]>)>,
    stores_begun: u32,
    /// The records of one value that found no room for a handover. Such a value travels in the batch, however large.
    unstorable: Set<RecordId>,
    /// A record of several values has found no room for a handover, and is not stored again before this time.
    store_again_at: Time,
    /// The heirs that have asked for each pending record, each with the largest value that it takes in a message.
    requests: Map<RecordId, SmallVec<[(OwnerId, u32); 1]>>,
    /// The processes that have accepted a standby record of each record.
    heirs: Map<RecordId, SmallVec<[OwnerId; 1]>>,
    unsent: Map<OwnerId, UnsentToHeir>,
}

#[derive(Debug, Default)]
struct UnsentToHeir {
    saved: Vec<SavedRecord>,
    declined: Vec<RecordId>,
    freed: Vec<RecordId>,
}

/// An owned record, unless it has been freed or stands for an actor, which cannot outlive its owner.
fn inheritable(objects: &Objects, id: RecordId) -> Option<&Record> {
    objects.get(id).filter(|record| record.has_refs() && !record.is_freed() && !record.is_living_actor())
}

/// Whether one machine has every replica of some stripe, although the cluster is known to have another.
fn is_confined_to_one_machine(ctx: &Context, locations: &ReplicaLocations) -> bool {
    let staying = ctx.cluster().member_states().filter(|state| state.status < MemberStatus::Expired);
    let staying = staying.filter(|state| !state.has_begun_to_drain()).map(|state| state.member.id);
    let machines: Set<u32> = staying.chain([ctx.node().id]).map(NodeId::machine).collect();
    locations.holdings().any(|(_, holders)| {
        let only = holders.first().map(|it| it.machine()).filter(|&it| holders.iter().all(|node| node.machine() == it));
        only.is_some_and(|only| machines.iter().any(|&other| other != only))
    })
}

/// Returns an outcome that carries all the values of a record that is in this process's memory.
fn carrying_its_values(record: &Record) -> Option<Outcome> {
    match record.state() {
        RecordState::Pieces(pieces) if pieces.len() > 1 => Some(Outcome::Values(Arc::new(Blobs(pieces.clone())))),
        _ => Some(Outcome::Value(Blob(record.piece(0)?.clone()))),
    }
}

/// These methods collect standby records into batches, and wait for the values in a batch to be stored.
impl Creator {
    /// Collects the standby records for the refs in a task's result. Returns the records if they need wait for
    /// nothing.
    pub fn collect_for_result(
        &mut self,
        ctx: &mut Context,
        objects: &mut Objects,
        attempt_id: AttemptId,
        records: Vec<RecordId>,
        inline_bytes: u32,
    ) -> Option<Vec<SavedRecord>> {
        let batch = self.collect(ctx, objects, Recipient::Result(attempt_id), records, inline_bytes)?;
        Some(self.hold_for_lineage(objects, batch)?.saved)
    }

    /// Collects the standby records that an exiting worker leaves to the driver. Returns the records if none of their
    /// values must be stored first. Otherwise call this again after [`Self::is_waiting_for_store`] has turned false.
    pub fn collect_for_handover(
        &mut self,
        ctx: &mut Context,
        objects: &mut Objects,
        records: Vec<RecordId>,
    ) -> Option<Vec<SavedRecord>> {
        Some(self.collect(ctx, objects, Recipient::Handover, records, INLINE_BYTES)?.saved)
    }

    pub fn store_to_make_room(&mut self, ctx: &mut Context, objects: &mut Objects, run: RecordId) {
        self.collect(ctx, objects, Recipient::Nobody, vec![run], 0);
    }

    /// Collects these records and the records inside them. Returns the batch if it is complete already.
    fn collect(
        &mut self,
        ctx: &mut Context,
        objects: &mut Objects,
        recipient: Recipient,
        mut records: Vec<RecordId>,
        inline_bytes: u32,
    ) -> Option<StandbyBatch> {
        let heir = recipient.heir(ctx);
        let (mut batch, mut to_store) = (StandbyBatch::new(recipient), Vec::new());
        let (mut seen, mut room) = (Set::default(), INLINE_TOTAL_BYTES);
        while let Some(id) = records.pop() {
            // A job ends with its driver, so the driver's records need no heir.
            if id.owner.is_driver() || id.owner == heir || !seen.insert(id) {
                continue;
            }
            if id.owner != ctx.id() {
                // If this process has no standby record to pass on, the heir asks the record's creator.
                if let Some(saved) = objects.standby().get(id) {
                    records.extend(saved.records_inside());
                    batch.saved.push(saved.clone());
                }
                continue;
            }
            let Some(record) = inheritable(objects, id) else {
                batch.declined.push(id);
                continue;
            };
            let Some(mut saved) = objects.to_saved_record(id) else { continue };
            records.extend(saved.records_inside());
            let is_unstorable = recipient == Recipient::Handover && self.unstorable.contains(&id);
            match record.piece(0).filter(|_| record.piece_count() == 1) {
                Some(value)
                    if is_unstorable || value.len() <= room.min(inline_bytes as usize).max(Record::TINY_BYTES) =>
                {
                    room = room.saturating_sub(value.len());
                    saved.outcome = Outcome::Value(value.clone().into());
                    batch.saved.push(saved);
                }
                _ if record.is_in_memory() => to_store.push(id),
                _ => batch.saved.push(saved),
            }
            // A standby record must not go out of date, so no more small puts may join this record.
            objects.close_run_of_puts(id);
        }
        if to_store.is_empty() {
            return Some(batch);
        }
        for attempt_id in self.wait_for_stores(batch, &to_store) {
            let segment = pack(objects[attempt_id.record].state());
            // A result is not saved until the values inside it have two replicas. An heir that has asked is waiting for a
            // value that is saved already, and that would be lost with this process for as long as the store took.
            ctx.send_to_own_node(match recipient {
                Recipient::Heir(_) | Recipient::Lineage(_) => OwnerToNode::PutForHeir { attempt_id, segment },
                Recipient::Result(_) | Recipient::Handover | Recipient::Nobody => {
                    OwnerToNode::Put { attempt_id, segment, second_copy: true }
                }
            });
        }
        None
    }

    /// Keeps a batch until all of these records are stored. Returns the attempts that the caller must start to store,
    /// which leaves out the records that an earlier batch has started to store.
    fn wait_for_stores(&mut self, batch: StandbyBatch, records: &[RecordId]) -> Vec<AttemptId> {
        self.last_batch += 1;
        self.incomplete.insert(self.last_batch, (batch, records.len()));
        let mut to_store = Vec::new();
        for &record in records {
            let (_, waiting) = self.storing.entry(record).or_insert_with(|| {
                self.stores_begun = self.stores_begun.wrapping_add(1);
                let attempt = Attempt(LOWEST_ATTEMPT_FOR_HEIRS | self.stores_begun);
                to_store.push(AttemptId { record, attempt });
                (attempt, SmallVec::new())
            });
            waiting.push(self.last_batch);
        }
        to_store
    }

    pub fn is_storing(&self, attempt_id: AttemptId) -> bool {
        !self.storing.is_empty()
            && self.storing.get(&attempt_id.record).is_some_and(|(attempt, _)| *attempt == attempt_id.attempt)
    }

    pub fn is_waiting_for_store(&self, now: Time) -> bool {
        !self.incomplete.is_empty() || now < self.store_again_at
    }

    /// Sends the batches that this value completes.
    pub fn on_stored(
        &mut self,
        ctx: &mut Context,
        objects: &mut Objects,
        attempt_id: AttemptId,
        result: AttemptResult,
    ) {
        let id = attempt_id.record;
        let is_for_heir =
            matches!(self.incomplete[&self.storing[&id].1[0]].0.recipient, Recipient::Heir(_) | Recipient::Lineage(_));
        let lacks_second_machine = |result: &AttemptResult| match result {
            AttemptResult::Succeeded(TaskOutput { body: OutputBody::Stored(locations), .. }) => {
                is_confined_to_one_machine(ctx, locations)
            }
            result => matches!(result, AttemptResult::Failed { .. }),
        };
        let travelling = inheritable(objects, id)
            .filter(|_| is_for_heir && lacks_second_machine(&result))
            .and_then(carrying_its_values);
        let result = match result {
            result if travelling.is_some() => {
                objects.discard_result(ctx, attempt_id, result);
                let with_values = |(saved, outcome)| SavedRecord { outcome, ..saved };
                objects.to_saved_record(id).zip(travelling).map(with_values).ok_or(None)
            }
            AttemptResult::Succeeded(TaskOutput { body: OutputBody::Stored(locations), .. })
                if inheritable(objects, id).is_some() =>
            {
                objects.replace_value_with_replicas(ctx, id, locations);
                objects.to_saved_record(id).ok_or(None)
            }
            AttemptResult::Failed { failure, .. } => Err(Some(failure)),
            result => {
                objects.discard_result(ctx, attempt_id, result);
                Err(None)
            }
        };
        for batch in self.complete_batches(id, &result) {
            match batch.recipient {
                Recipient::Handover if batch.failure.is_some() => {
                    for id in batch.declined {
                        match inheritable(objects, id).map(Record::piece_count) {
                            Some(1) => _ = self.unstorable.insert(id),
                            Some(_) => self.store_again_at = ctx.now() + RETRY_REPAIR_AFTER,
                            None => {}
                        }
                    }
                }
                _ => self.on_complete(ctx, objects, batch),
            }
        }
    }

    fn on_complete(&mut self, ctx: &mut Context, objects: &Objects, batch: StandbyBatch) {
        if let Some(batch) = self.hold_for_lineage(objects, batch) {
            self.deliver(ctx, batch);
        }
    }

    fn deliver(&mut self, ctx: &mut Context, batch: StandbyBatch) {
        match batch.recipient {
            Recipient::Result(attempt_id) => {
                let records = batch.failure.map_or(Ok(batch.saved), Err);
                ctx.send_to_own_node(OwnerToNode::StandbyRecords { attempt_id, records });
            }
            Recipient::Heir(heir) => self.queue_for_heir(heir, batch),
            // Lineage is no reason for anything to fail, so it goes without the values that found no room.
            Recipient::Lineage(position) => self.bequests.complete(position, batch.saved),
            Recipient::Handover | Recipient::Nobody => {}
        }
    }

    /// Notes how storing a record ended, and returns the batches that are now complete. The error is `None` if the record
    /// was freed meanwhile.
    fn complete_batches(&mut self, id: RecordId, result: &Result<SavedRecord, Option<Failure>>) -> Vec<StandbyBatch> {
        let (_, waiting) = self.storing.remove(&id).expect("only a value that is being stored can finish");
        let mut complete = Vec::new();
        for number in waiting {
            let (batch, missing) = self.incomplete.get_mut(&number).expect("the batch waits for this record");
            match result {
                Ok(record) => batch.saved.push(record.clone()),
                Err(failure) => {
                    batch.declined.push(id);
                    batch.failure = batch.failure.take().or_else(|| failure.clone());
                }
            }
            *missing -= 1;
            if *missing == 0 {
                complete.extend(self.incomplete.remove(&number).map(|(batch, _)| batch));
            }
        }
        complete
    }
}

/// These methods get the tasks behind a batch's records to the driver, before any heir has those records.
impl Creator {
    /// Returns the batch, unless it has to wait.
    fn hold_for_lineage(&mut self, objects: &Objects, batch: StandbyBatch) -> Option<StandbyBatch> {
        // The task behind another worker's record may be in the lineage that this worker is passing on.
        let may_have_task = |id| {
            if objects.owns(id) { objects.get(id).is_some_and(Record::has_task) } else { !self.bequests.is_empty() }
        };
        let is_for_heir = matches!(batch.recipient, Recipient::Result(_) | Recipient::Heir(_));
        if is_for_heir && batch.saved.iter().any(|saved| saved.attempt().is_some() && may_have_task(saved.id)) {
            self.without_lineage.push(batch);
            return None;
        }
        Some(batch)
    }

    pub fn has_batches_without_lineage(&self) -> bool {
        !self.without_lineage.is_empty()
    }

    /// Queues what `bequeath` says that the driver lacks, for the records of the batches that wait.
    pub fn queue_lineage(
        &mut self,
        ctx: &mut Context,
        objects: &mut Objects,
        bequeath: impl FnOnce(&mut Objects, Vec<RecordId>) -> Bequest,
    ) {
        let batches = mem::take(&mut self.without_lineage);
        let records = batches.iter().flat_map(|batch| &batch.saved).map(|saved| saved.id).collect();
        let Bequest { entries, records } = bequeath(objects, records);
        if !entries.is_empty() {
            let recipient = Recipient::Lineage(self.bequests.add(ctx, entries));
            if let Some(batch) = self.collect(ctx, objects, recipient, records, INLINE_BYTES) {
                self.deliver(ctx, batch);
            }
        }
        self.behind_lineage.extend(batches.into_iter().map(|batch| (batch, self.bequests.last_position())));
        self.is_review_due = true;
    }

    pub fn relay_lineage(&mut self, ctx: &Context, lineage: Arc<SavedLineage>) {
        self.bequests.relay(ctx, lineage);
    }

    pub fn on_lineage_confirmed(&mut self, by: OwnerId, position: u64) {
        self.bequests.on_confirmed(by, position);
        self.is_review_due = true;
    }

    pub fn lineage_positions(&self) -> (u64, u64) {
        (self.bequests.last_position(), self.bequests.confirmed_position())
    }

    pub fn has_unconfirmed_lineage(&self) -> bool {
        !self.bequests.is_empty()
    }

    /// Sends the lineage that is complete, and the batches that need no longer wait for it. A worker that `is_exiting`
    /// holds nothing back, because the driver gets all of its lineage ahead of its handover.
    pub fn send_lineage(&mut self, ctx: &mut Context, objects: &mut Objects, is_exiting: bool) {
        self.is_review_due = false;
        self.bequests.send(ctx);
        for (mut batch, position) in mem::take(&mut self.behind_lineage) {
            let heir = batch.recipient.heir(ctx);
            let follows_lineage =
                batch.recipient == Recipient::Heir(ctx.driver_id()) && self.bequests.has_sent(position);
            if !(follows_lineage || self.bequests.is_safe_with(heir, position) || ctx.is_dead(heir) || is_exiting) {
                self.bequests.ask_to_stand_in(ctx, heir, position);
                self.behind_lineage.push((batch, position));
                continue;
            }
            // A batch that has waited must not undo a later one.
            if let Recipient::Heir(heir) = batch.recipient {
                let is_stale = |saved: &mut SavedRecord| {
                    let record = inheritable(objects, saved.id)
                        .filter(|it| objects.owns(saved.id) && it.has_changed_since_saved());
                    record.is_some_and(|it| {
                        saved.attempt().is_some_and(|sent| it.locations().is_none_or(|now| now.attempt != sent))
                    })
                };
                let stale = batch.saved.extract_if(.., is_stale).map(|saved| saved.id).collect();
                self.on_requested(ctx, objects, heir, stale, 0);
            }
            self.deliver(ctx, batch);
        }
    }
}

/// These methods answer heirs' requests for standby records, and keep the heirs informed when a record changes or is
/// freed.
impl Creator {
    pub fn on_requested(
        &mut self,
        ctx: &mut Context,
        objects: &mut Objects,
        heir: OwnerId,
        records: Vec<RecordId>,
        inline_bytes: u32,
    ) {
        let is_pending = |id: &RecordId| inheritable(objects, *id).is_some_and(Record::is_pending);
        let (pending, ready): (Vec<_>, Vec<_>) = records.into_iter().partition(is_pending);
        for id in pending {
            let requests = self.requests.entry(id).or_default();
            requests.push((heir, inline_bytes));
            if requests.len() == 1 {
                objects.watch(ctx, id, Watcher::Heirs);
            }
        }
        if let Some(batch) = self.collect(ctx, objects, Recipient::Heir(heir), ready, inline_bytes) {
            self.on_complete(ctx, objects, batch);
        }
    }

    /// A pending record that heirs have asked for has been saved, has failed or has been freed.
    pub fn on_requested_record_changed(&mut self, ctx: &mut Context, objects: &mut Objects, id: RecordId) {
        for (heir, inline_bytes) in self.requests.remove(&id).unwrap_or_default() {
            self.on_requested(ctx, objects, heir, vec![id], inline_bytes);
        }
    }

    pub fn on_accepted(&mut self, ctx: &mut Context, objects: &mut Objects, heir: OwnerId, records: Vec<RecordId>) {
        for id in records {
            self.add_heir(id, heir);
            match inheritable(objects, id) {
                None => self.on_freed(id),
                // The heir's standby record may have come by way of another heir, and may be older than the change.
                Some(record) if record.has_changed_since_saved() => self.on_requested(ctx, objects, heir, vec![id], 0),
                Some(_) => {}
            }
        }
    }

    fn add_heir(&mut self, id: RecordId, heir: OwnerId) {
        let heirs = self.heirs.entry(id).or_default();
        if !heirs.contains(&heir) {
            heirs.push(heir);
        }
    }

    pub fn has_heirs(&self) -> bool {
        !self.heirs.is_empty()
    }

    /// Whether the driver is sure to have a standby record of an owned record, as that record is now.
    pub fn driver_has_accepted(&self, ctx: &Context, objects: &Objects, id: RecordId) -> bool {
        self.heirs.get(&id).is_some_and(|heirs| heirs.contains(&ctx.driver_id()))
            && inheritable(objects, id).is_some_and(|record| !record.has_changed_since_saved())
    }

    /// Sends a record that has changed to all of its heirs again.
    pub fn send_again(&mut self, ctx: &mut Context, objects: &mut Objects, id: RecordId) {
        for heir in self.heirs.get(&id).cloned().unwrap_or_default() {
            self.on_requested(ctx, objects, heir, vec![id], 0);
        }
    }

    pub fn on_freed(&mut self, id: RecordId) {
        if self.has_heirs() {
            for heir in self.heirs.remove(&id).unwrap_or_default() {
                self.unsent.entry(heir).or_default().freed.push(id);
            }
        }
    }

    fn queue_for_heir(&mut self, heir: OwnerId, StandbyBatch { saved, declined, .. }: StandbyBatch) {
        if !saved.is_empty() || !declined.is_empty() {
            let unsent = self.unsent.entry(heir).or_default();
            unsent.saved.extend(saved);
            unsent.declined.extend(declined);
        }
    }

    pub fn has_unsent(&self) -> bool {
        !self.unsent.is_empty() || self.has_batches_without_lineage() || self.is_review_due || self.bequests.can_send()
    }

    pub fn send(&mut self, ctx: &mut Context, objects: &mut Objects, is_exiting: bool) {
        if !self.has_unsent() {
            return;
        }
        self.send_lineage(ctx, objects, is_exiting);
        for (heir, UnsentToHeir { saved, declined, freed }) in mem::take(&mut self.unsent) {
            if !saved.is_empty() || !declined.is_empty() {
                ctx.send_inheritance(heir, Inheritance::StandbyRecords { saved, declined });
            }
            for records in freed.chunks(LIST_LIMIT) {
                ctx.send_inheritance(heir, Inheritance::Freed(IdRuns::of(records)));
            }
        }
    }

    pub fn check_invariants(&self) {
        for (number, (_, missing)) in &self.incomplete {
            let awaited = self.storing.values().filter(|(_, batches)| batches.contains(number)).count();
            assert!(awaited > 0 && awaited == *missing, "a batch waits for a value that is not being stored");
        }
        assert!(self.heirs.values().all(|heirs| !heirs.is_empty()), "a record with no heir is still listed");
    }
}

/// Puts the pieces that are in this process into one buffer. The pieces that have been freed are left out.
fn pack(state: &RecordState) -> Segment {
    let pieces = match state {
        RecordState::Value(piece) => return Segment::single(piece.clone()),
        RecordState::Pieces(pieces) => pieces,
        state => unreachable!("only values in this process's memory are stored for heirs, not {state:?}"),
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
    use bytes::Bytes;

    use crate::owner::samples::{other_worker, sample_node, sample_record};

    fn for_heir(nth: u32) -> StandbyBatch {
        StandbyBatch::new(Recipient::Heir(other_worker(nth)))
    }

    #[test]
    fn a_value_is_stored_once_and_a_batch_is_complete_only_with_its_last_value() {
        let mut creator = Creator::default();
        let first = creator.wait_for_stores(for_heir(2), &[sample_record(1), sample_record(2)]);
        assert!(first.len() == 2 && first.iter().all(|&attempt_id| creator.is_storing(attempt_id)));
        assert_eq!(creator.wait_for_stores(for_heir(3), &[sample_record(1)]), []);
        creator.check_invariants();

        let (one, two) = (SavedRecord::sample(sample_record(1), b"one"), SavedRecord::sample(sample_record(2), b"two"));
        let expected = StandbyBatch { saved: vec![one.clone()], ..for_heir(3) };
        assert_eq!(creator.complete_batches(one.id, &Ok(one.clone())), [expected]);
        let expected = StandbyBatch { saved: vec![one, two.clone()], ..for_heir(2) };
        assert_eq!(creator.complete_batches(two.id, &Ok(two)), [expected]);
        assert!(!creator.is_waiting_for_store(Time(0)) && !creator.is_storing(first[0]));
    }

    #[test]
    fn a_value_that_finds_no_room_is_declined_and_its_next_try_has_another_attempt_id() {
        let (mut creator, id, no_room) =
            (Creator::default(), sample_record(1), Failure::NoRoom { node: sample_node(1) });
        let first = creator.wait_for_stores(for_heir(2), &[id]);
        let expected = StandbyBatch { declined: vec![id], failure: Some(no_room.clone()), ..for_heir(2) };
        assert_eq!(creator.complete_batches(id, &Err(Some(no_room))), [expected]);
        assert_ne!(creator.wait_for_stores(for_heir(2), &[id]), first);
    }

    #[test]
    fn a_value_that_finds_no_room_during_a_handover_goes_to_the_driver_in_the_message() {
        let (mut ctx, mut creator) = (Context::sample_worker(), Creator::default());
        let (mut objects, value) = (Objects::new(ctx.id()), Bytes::from(vec![7; 60 << 10]));
        let span = objects.put(&mut ctx, value.clone(), Vec::new(), true).span();
        assert_eq!(creator.collect_for_handover(&mut ctx, &mut objects, vec![span.record]), None);
        let attempt_id = AttemptId { record: span.record, attempt: creator.storing[&span.record].0 };
        let no_room = AttemptResult::failed(Failure::NoRoom { node: sample_node(1) });
        creator.on_stored(&mut ctx, &mut objects, attempt_id, no_room);
        let saved = creator.collect_for_handover(&mut ctx, &mut objects, vec![span.record]).expect("it is complete");
        assert_eq!(saved.into_iter().map(|record| record.outcome).collect::<Vec<_>>(), [Outcome::Value(value.into())]);
    }

    #[test]
    fn a_handover_waits_for_room_for_a_record_of_several_values() {
        let (mut ctx, mut creator) = (Context::sample_worker(), Creator::default());
        let mut objects = Objects::new(ctx.id());
        let [record, _] = [(); 2].map(|()| objects.put(&mut ctx, Bytes::from("value"), Vec::new(), true).record);
        for _ in 0..2 {
            assert_eq!(creator.collect_for_handover(&mut ctx, &mut objects, vec![record]), None);
            let attempt_id = AttemptId { record, attempt: creator.storing[&record].0 };
            let no_room = AttemptResult::failed(Failure::NoRoom { node: sample_node(1) });
            creator.on_stored(&mut ctx, &mut objects, attempt_id, no_room);
            assert!(creator.is_waiting_for_store(ctx.now()));
            assert!(!creator.is_waiting_for_store(ctx.now() + RETRY_REPAIR_AFTER));
        }
    }

    #[test]
    fn a_run_that_fills_near_the_budget_is_stored_and_stays_if_it_finds_no_room() {
        let (mut ctx, mut creator) = (Context::sample_worker(), Creator::default());
        let (mut objects, value) = (Objects::new(ctx.id()), Bytes::from(vec![7; 64 << 10]));
        let fitting = ctx.value_memory_budget() / value.len();
        let mut put = || {
            let put = objects.put(&mut ctx, value.clone(), Vec::new(), true);
            objects.has_filled_run_to_store(&ctx, put).then_some(put)
        };
        let last = (0..fitting).find_map(|_| put()).expect("a run fills before the budget is spent");
        creator.store_to_make_room(&mut ctx, &mut objects, last.record);
        let attempt_id = AttemptId { record: last.record, attempt: creator.storing[&last.record].0 };
        let no_room = AttemptResult::failed(Failure::NoRoom { node: sample_node(1) });
        creator.on_stored(&mut ctx, &mut objects, attempt_id, no_room);
        assert!(!creator.is_waiting_for_store(ctx.now()) && !creator.has_unsent());
        assert_eq!(objects[last.record].piece(last.index), Some(&value));
    }

    #[test]
    fn each_heir_is_told_once_that_a_record_is_freed() {
        let (mut creator, id) = (Creator::default(), sample_record(1));
        [2, 3, 2].into_iter().for_each(|nth| creator.add_heir(id, other_worker(nth)));
        creator.on_freed(id);
        creator.on_freed(id);
        assert!([2, 3].iter().all(|&nth| creator.unsent[&other_worker(nth)].freed == [id]));
        assert!(!creator.has_heirs());
    }

    #[test]
    fn a_run_is_packed_without_its_freed_pieces_and_keeps_its_indices() {
        let segment = pack(&RecordState::Pieces(["", "ab", "", "c", ""].map(Bytes::from).to_vec()));
        let found: Vec<_> = (0..5).map(|index| segment.piece(index)).collect();
        assert_eq!(found, [None, Some("ab".into()), None, Some("c".into()), None]);
        assert_eq!(segment.contents.index_limit(), 4);
    }
}
