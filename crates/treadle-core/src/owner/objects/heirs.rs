//! What inheritance means for the records themselves. The `inheritance` component describes the whole protocol.
//!
//! As soon as a borrowed record's creator is suspect, the borrower asks the driver whether the record has an heir. If it has
//! one, the answer says where the bytes are, and the record stays readable. The record's waiters fail only when the creator
//! has been given up on or has died, *and* the driver has said that it knows of no heir. That answer is not final, because
//! the driver tells the borrower to look again if a standby record reaches it later.
//!
//! When the creator has died, the borrower also registers its borrow again, with the driver. A borrower that got its ref
//! from the driver does that at once, because the driver's own borrow covers it, and it never deals with the creator.

use std::ops::Range;
use std::sync::Arc;

use super::state::standby::{StandbyRecords, UnsentToCreator};
use super::state::table::{CountedBy, HeirStatus, Record, RecordState};
use super::{ObjectEvent, Objects};
use crate::Map;
use crate::owner::session::Context;
use crate::protocol::failure::{Loss, lost};
use crate::protocol::ids::{AttemptId, NodeId, OwnerId, RecordId, Span};
use crate::protocol::member::Health;
use crate::protocol::message::{OwnerToNode, OwnerToOwner, SavedRecord, Sources};
use crate::protocol::outcome::Outcome;
use crate::protocol::replica_locations::ReplicaLocations;
use crate::protocol::time::Time;

/// Whether a process that is passed a ref to this record can deal with the driver in place of the record's creator.
pub(super) fn driver_stands_in_for(ctx: &Context, record: &Record) -> bool {
    match record.counted_by() {
        CountedBy::Creator => ctx.is_driver() && record.heir() == HeirStatus::Known,
        CountedBy::Driver => record.heir() == HeirStatus::Known,
        CountedBy::ThisProcess => true,
    }
}

/// These methods say which process answers for a record: the process that created it, or the job's driver.
impl Objects {
    /// The process to ask about a record. It is not always the creator that the id names, so use this and not `id.owner`.
    pub fn current_owner(&self, ctx: &Context, id: RecordId) -> OwnerId {
        let Some(record) = self.get(id).filter(|_| !id.owner.is_driver()) else { return id.owner };
        let driver_stands_in = match (record.counted_by(), record.heir()) {
            (CountedBy::ThisProcess, _) | (CountedBy::Driver, HeirStatus::Known) => true,
            (CountedBy::Creator, HeirStatus::Known) => {
                ctx.health(id.owner) != Health::Healthy && (ctx.is_driver() || self.standby.get(id).is_none())
            }
            _ => false,
        };
        if driver_stands_in { ctx.driver_id() } else { id.owner }
    }

    /// The process without which this record cannot be read, and whose silence or death therefore fails its waiters. There
    /// is none if this process owns the record, or if the record is saved, has an heir, and no read of it has missed.
    #[inline]
    pub fn required_owner(&self, ctx: &Context, id: RecordId) -> Option<OwnerId> {
        if id.owner == ctx.id() {
            return None;
        }
        let Some(record) = self.get(id).filter(|_| !id.owner.is_driver()) else { return Some(id.owner) };
        match record.heir() {
            _ if record.counted_by() == CountedBy::ThisProcess => None,
            HeirStatus::Known => {
                (record.is_pending() || self.unavailable.contains(id)).then(|| self.current_owner(ctx, id))
            }
            heir if heir.is_awaited(ctx.health_for_waiters(id.owner)) => Some(ctx.driver_id()),
            _ => Some(id.owner),
        }
    }

    /// Whether the process without which this record cannot be read has been given up on, or has died.
    pub fn has_lost_required_owner(&self, ctx: &Context, id: RecordId) -> bool {
        self.required_owner(ctx, id).is_some_and(|owner| ctx.health_for_waiters(owner) >= Health::GivenUp)
    }

    /// Whether this process decides that a record's replicas are out of reach. The record's owner does, and so does the
    /// driver while it stands in for a creator that has been given up on.
    pub fn judges_replicas_of(&self, ctx: &Context, id: RecordId) -> bool {
        let has_replicas = |it: &Record| it.locations().is_some() || it.is_freed();
        let is_heir = || self.get(id).is_some_and(|it| has_replicas(it) && driver_stands_in_for(ctx, it));
        self.owns(id) || (ctx.is_driver() && ctx.health(id.owner) == Health::GivenUp && is_heir())
    }
}

/// These methods run in the worker that created a record, and prepare the record for its heirs.
impl Objects {
    /// The standby form of an owned record, or `None` if the record is pending.
    pub fn to_saved_record(&self, id: RecordId) -> Option<SavedRecord> {
        let record = &self.table[id];
        let outcome = record.outcome()?;
        self.mark_any_error_read(id);
        let nested = record.nested_refs().iter().cloned().chain(self.nested.uncounted_in(id)).collect();
        Some(SavedRecord { id, outcome, nested, one_copy: record.wants_one_replica() })
    }

    /// The value of an owned record, which was only in this process's memory, has been stored for the sake of an heir.
    pub fn replace_value_with_replicas(&mut self, ctx: &mut Context, id: RecordId, locations: Arc<ReplicaLocations>) {
        let record = &mut self.table[id];
        for index in 0..record.piece_count() {
            if record.piece(index).is_none() {
                record.mark_trimmed(index);
            }
        }
        // `copies=1` applies to large values. A small value was never exposed to the loss of another node, and stays so.
        record.set_wants_one_replica(false);
        for (indices, holders) in locations.holdings().filter(|_| record.is_owed_a_spare()) {
            for &backup in &holders[1..] {
                let stripes = vec![(locations.stored_as(id), indices.clone(), holders[0])];
                ctx.send_to_node(backup, OwnerToNode::BackUpSpares(stripes));
            }
            let (request, stripes) = (ctx.new_request(), vec![(locations.stored_as(id), indices)]);
            let message = OwnerToNode::MakeSpares { id: request, stripes, waits_for_room: true };
            ctx.send_to_node(holders[0], message);
        }
        self.table.store_value(ctx, id, locations);
        self.unavailable.examine_soon(id);
        // The borrowers would otherwise go on asking this process for the bytes, and miss.
        for borrower in self.borrowers.of(id) {
            ctx.send_to_owner(borrower, OwnerToOwner::Located { record: id, outcome: self.outcome_of(id) });
        }
    }

    /// The only replica of a record has been lost. If the record's value was stored for an heir and is still in this
    /// process's memory, it is served from there and stored again, and this returns true.
    pub fn restore_value(&mut self, ctx: &mut Context, id: RecordId) -> bool {
        let is_restored = self.table.restore_value(ctx, id);
        if is_restored {
            self.mark_available(ctx, id);
            self.on_saved_record_changed(id);
        }
        is_restored
    }

    pub(super) fn on_saved_record_changed(&mut self, id: RecordId) {
        self.table[id].mark_changed_since_saved();
        self.events.push_back(ObjectEvent::SavedRecordChanged(id));
    }
}

/// These methods run in an heir, and keep its standby records of other workers' records.
impl Objects {
    pub fn standby(&self) -> &StandbyRecords {
        &self.standby
    }

    /// Becomes an heir to these records, and asks for the records named inside them that were left out.
    pub fn accept_standby_records(&mut self, ctx: &Context, from: OwnerId, saved: Vec<SavedRecord>) {
        let inside: Vec<RecordId> = saved.iter().flat_map(SavedRecord::records_inside).collect();
        for record in saved {
            // Only what the creator itself sends is sure to be as recent as a standby record that is here already.
            let id = record.id;
            if self.owns(id) || (id.owner != from && self.standby.get(id).is_some()) {
                continue;
            }
            let outcome = record.outcome.clone();
            self.add_refs_for_worker(ctx, &refs_kept_for(ctx, &record));
            if let Some(replaced) = self.standby.insert(record) {
                self.table.release_later(refs_kept_for(ctx, &replaced));
            }
            self.learn_from_heir(id, outcome);
            self.events.push_back(ObjectEvent::StandbyRecordAdded(id));
        }
        inside.into_iter().for_each(|id| self.request_standby_record(ctx, id));
    }

    /// A task has returned a ref to this record. If no standby record came with the result, the creator is asked for one.
    pub(super) fn request_standby_record(&mut self, ctx: &Context, id: RecordId) {
        if !id.owner.is_driver() && !self.owns(id) && !ctx.is_dead(id.owner) {
            self.standby.request(id);
        }
    }

    pub fn on_standby_declined(&mut self, id: RecordId) {
        self.standby.cancel_request(id);
        // The record's outcome may have been ignored while the request was open.
        if self.get(id).is_some_and(|record| matches!(record.state(), RecordState::Subscribed)) {
            self.subscriptions.subscribe_to(id);
        }
    }

    pub fn cancel_standby_requests_to(&mut self, creator: OwnerId) {
        self.standby.cancel_requests_to(creator);
    }

    pub fn remove_standby_record(&mut self, ctx: &Context, id: RecordId) -> Option<SavedRecord> {
        self.standby.remove(id).inspect(|saved| self.table.release_later(refs_kept_for(ctx, saved)))
    }

    /// Takes a worker's standby records of one creator, in order to send them to the driver.
    pub fn take_standby_records_of(&mut self, creator: OwnerId) -> Vec<SavedRecord> {
        self.standby.take_records_of(creator)
    }

    pub fn take_unsent_to_creators(&mut self) -> Map<OwnerId, UnsentToCreator> {
        self.standby.take_unsent()
    }

    /// Notes that a node has these pieces. Returns whether they belong to the attempt that a standby record names.
    pub fn add_standby_holder(&mut self, node: NodeId, attempt_id: AttemptId, indices: Range<u32>) -> bool {
        self.standby.add_holder(node, attempt_id, indices)
    }

    /// Where the bytes of a record are, if this process owns it or has a standby record of it.
    pub fn outcome_as_heir(&self, id: RecordId) -> Option<Outcome> {
        match self.get(id) {
            Some(record) if self.owns(id) || (self.standby.get(id).is_some() && record.locations().is_some()) => {
                record.outcome()
            }
            _ => self.standby.get(id).map(|saved| saved.outcome.clone()),
        }
    }

    /// The attempt that counts, if another process created the record and its bytes are on nodes.
    pub fn attempt_as_heir(&self, ctx: &Context, id: RecordId) -> Option<AttemptId> {
        match self.outcome_as_heir(id) {
            Some(Outcome::Stored(locations)) if id.owner != ctx.id() => Some(locations.attempt_id(id)),
            _ => None,
        }
    }

    /// Whether nothing of a dead worker's record can be read, and no standby record is about to change that.
    pub fn has_died_with_its_creator(&self, id: RecordId) -> bool {
        let is_left = |record: &Record| self.owns(id) || record.is_in_memory() || self.standby.get(id).is_some();
        !self.get(id).is_some_and(is_left)
    }

    /// Makes the driver the owner of a record that a dead worker had freed or had given to no heir, and that a rerun wants
    /// again. The caller adds a ref to it.
    pub fn inherit_as_freed(&mut self, ctx: &mut Context, id: RecordId) {
        if self.contains(id) {
            self.borrowed.on_removed(id, id.owner);
            self.unavailable.remove(id);
        }
        self.table.take_ownership(id);
        self.table.set_state(ctx, id, RecordState::Freed);
        self.table.unpin(id);
    }

    /// Makes the driver the owner of a dead worker's record, if it has the standby record. Returns whether it had. The
    /// inherited record has one pin, which the caller removes once every borrower must have registered here.
    pub fn inherit(&mut self, ctx: &mut Context, id: RecordId) -> bool {
        let Some(saved) = self.remove_standby_record(ctx, id) else { return false };
        if self.contains(id) {
            self.borrowed.on_removed(id, id.owner);
        }
        // As a borrower, the driver may have been told of holders that are missing from the standby record.
        let state = match self.table.take_ownership(id) {
            RecordState::Stored(locations) if saved.attempt() == Some(locations.attempt) => {
                RecordState::Stored(locations)
            }
            _ => saved.outcome.into(),
        };
        if saved.one_copy {
            self.set_wants_one_replica(id);
        }
        self.table.set_state(ctx, id, state);
        for (index, spans) in saved.nested {
            self.add_refs(ctx, &spans);
            self.table[id].add_nested_refs(index, spans);
        }
        self.note_inherited_cycle_candidate(ctx, id);
        self.mark_available(ctx, id);
        self.unavailable.examine_soon(id);
        self.table.fire_watchers(id);
        true
    }
}

/// The refs inside a record that its standby record keeps alive. A creator that is silent for `FORGET_AFTER` (an hour)
/// loses its borrows of other processes' objects, while its own objects stay readable. So the driver borrows those
/// other objects too.
fn refs_kept_for(ctx: &Context, record: &SavedRecord) -> Vec<Span> {
    let inside = record.nested.iter().flat_map(|(_, spans)| spans).filter(|_| ctx.is_driver());
    inside.copied().filter(|span| span.record.owner != record.id.owner).collect()
}

/// These methods run in a borrower of a worker's record, and turn to the driver when that worker does not answer.
impl Objects {
    /// Whether the creator of some borrowed record does not answer.
    pub fn relies_on_driver(&self) -> bool {
        self.lookups.relies_on_driver()
    }

    pub(super) fn on_borrowed_from_worker(&mut self, ctx: &Context, id: RecordId) {
        if let Some(saved) = self.standby.get(id) {
            self.learn_from_heir(id, saved.outcome.clone());
        }
        self.check_creator(ctx, id);
    }

    /// Takes in where a record's bytes are, from a source that does not depend on the record's creator.
    pub(super) fn learn_from_heir(&mut self, id: RecordId, outcome: Outcome) {
        let Some(record) = self.table.get_mut(id).filter(|it| it.counted_by() != CountedBy::ThisProcess) else {
            return;
        };
        record.set_heir(HeirStatus::Known);
        if record.is_pending() || matches!(record.state(), RecordState::WithOwner) {
            record.set_borrowed_state(outcome.into());
            self.table.fire_watchers(id);
        }
    }

    pub(super) fn move_borrow_to_driver(&mut self, ctx: &Context, id: RecordId) {
        if self.table[id].move_borrow_to_driver() {
            self.borrowed.on_moved_to_driver(id, ctx.driver_id());
        }
    }

    /// Begins to look at the creator of every borrowed record again.
    pub fn start_creator_scan(&mut self) {
        self.lookups.start_scan(&self.table);
    }

    pub fn is_scanning_creators(&self) -> bool {
        self.lookups.is_scanning()
    }

    pub fn scan_one_creator(&mut self, ctx: &mut Context) {
        if let Some(id) = self.lookups.next_in_scan(&self.table).filter(|&id| !id.owner.is_driver() && !self.owns(id)) {
            self.check_creator(ctx, id);
            self.retry_if_locate_is_stale(ctx, id);
        }
    }

    /// Acts on the health of a borrowed record's creator.
    fn check_creator(&mut self, ctx: &Context, id: RecordId) {
        let (health, record) = (ctx.health(id.owner), &mut self.table[id]);
        if health == Health::Healthy {
            if record.heir() == HeirStatus::NoneDuringSilence {
                record.set_heir(HeirStatus::Unknown);
            }
            // The creator is about to have the driver's replicas deleted.
            if record.set_remade(false)
                && let Some(saved) = self.standby.get(id)
            {
                record.set_borrowed_state(saved.outcome.clone().into());
            }
            return;
        }
        self.lookups.note_silent_creator();
        let needs_creator = !record.is_in_memory() && !matches!(record.state(), RecordState::Failed(_));
        if record.heir() != HeirStatus::Known && needs_creator {
            self.lookups.ask_about(id, health == Health::Dead);
            self.lookups.start_deadline(ctx.now(), id);
        }
        if health == Health::Dead && !ctx.is_driver() {
            self.move_borrow_to_driver(ctx, id);
        }
    }

    /// Lets readers try again and ask afresh, in two cases. The process that was asked about a missed read may now never
    /// answer. And a loss that the driver declared in a silent creator's place is over when the creator is back, although
    /// the driver may have released the record by then and will not say so.
    fn retry_if_locate_is_stale(&mut self, ctx: &mut Context, id: RecordId) {
        let has_heir = self.table[id].heir() == HeirStatus::Known;
        if !has_heir || !self.unavailable.contains(id) || self.judges_replicas_of(ctx, id) || self.table[id].is_freed()
        {
            return;
        }
        let partial_causes = self.unavailable.lost_parts(id.span(0..u32::MAX)).map(|(_, cause)| cause);
        let was_silent = partial_causes.chain(self.unavailable.loss(id)).any(|cause| cause == Loss::OwnerSilent);
        let is_back = was_silent && (ctx.is_driver() || ctx.health(id.owner) == Health::Healthy);
        if is_back || self.unavailable.is_being_located(id) || ctx.health(id.owner) == Health::Dead {
            self.on_located(ctx, id, self.outcome_of(id));
        }
    }

    pub fn has_unsent_lookups(&self) -> bool {
        self.lookups.has_unsent()
    }

    pub fn send_lookups(&mut self, ctx: &mut Context) {
        self.lookups.send(ctx);
    }

    pub fn has_cached_lookups(&self) -> bool {
        self.lookups.has_cache()
    }

    pub fn expire_cached_lookups(&mut self, now: Time) {
        self.lookups.expire_cache(now);
    }

    /// Whether a record has been pending for `LOSS_DEADLINE` since its creator stopped answering. That one period
    /// covers the creator's silence, the proof of its death and the wait for the driver's word on it.
    pub(super) fn is_lookup_overdue(&self, ctx: &Context, id: RecordId) -> bool {
        self.lookups.is_overdue(id) && ctx.health(id.owner) != Health::Healthy
    }

    /// Tells the waiters of the records whose lookups have just become overdue.
    pub fn tick_lookup_deadlines(&mut self, ctx: &Context) {
        let is_in_doubt = |id: RecordId| {
            self.table.borrows(id) && self.table[id].is_pending() && ctx.health(id.owner) != Health::Healthy
        };
        for id in self.lookups.tick_deadlines(ctx.now(), is_in_doubt) {
            self.table.fire_local_watchers(id);
            self.request_recheck();
        }
    }

    /// The driver says where these records are.
    pub fn on_found_at_driver(&mut self, ctx: &mut Context, outcomes: Sources) {
        for (id, outcome) in outcomes.0 {
            if !self.table.borrows(id) {
                continue;
            }
            let record = &mut self.table[id];
            if record.set_heir(HeirStatus::Known) == HeirStatus::Known && record.is_pending() {
                self.lookups.add_to_cache(ctx.now(), id, outcome.clone());
            } else {
                self.unavailable.request_recheck();
            }
            self.on_located(ctx, id, outcome);
        }
    }

    /// The driver knows of no heir to these records.
    pub fn on_not_found_at_driver(&mut self, ctx: &mut Context, creator_died: bool, records: &[RecordId]) {
        for &id in records {
            let Some(record) = self.table.get_mut(id) else { continue };
            if record.heir() == HeirStatus::Known {
                // The driver stood in for the record when the ref was passed on, so the record must have been freed since.
                if record.is_pending() {
                    self.on_located(ctx, id, Outcome::Failed(lost(id.object(0), Loss::Freed)));
                }
                continue;
            }
            record.set_heir(if creator_died { HeirStatus::NoneAfterDeath } else { HeirStatus::NoneDuringSilence });
            if self.has_lost_required_owner(ctx, id) {
                self.table.fire_watchers(id);
                self.unavailable.request_recheck();
            }
        }
    }
}
