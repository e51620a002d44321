//! How a saved object outlives the worker that created it.
//!
//! The creator owns a record for as long as it lives. But a saved record never changes, so another process can keep a
//! *standby record* of it. When a task returns refs, its caller becomes an *heir*: it is sent a standby record for each
//! ref, and keeps that until the creator frees the record. The bytes are then either in the standby record or on two nodes.
//!
//! If the creator dies, the job's driver *inherits*: it becomes the record's one owner. Heirs that are workers send their
//! standby records to the driver as soon as the creator is suspect. Every process and node knows its job's driver, so all
//! of them agree on the new owner without an election or a search.
//!
//! **Guarantees.** A standby record is sent only when neither its bytes nor its task depend on its creator. A creator
//! that is only silent stays the owner, so nothing is freed in its absence. The driver frees nothing that it has inherited until every
//! borrower must have registered with the driver.
//!
//! **Left to others.** `objects` keeps the standby records, and has a borrower turn to the driver (`objects/heirs`).
//! `recovery` finds the replicas of an inherited record.
//!
//! **Where a new rule goes.** Each role has a file: `creator` prepares standby records, `bequests` gets their tasks to
//! the driver, `confirmations` answers for those, `heir` keeps the creator and the driver informed of them, `takeover` is the driver after a creator's death,
//! and `handover` is a worker about to exit.

mod bequests;
mod confirmations;
mod creator;
mod handover;
mod heir;
mod takeover;

use std::sync::Arc;

use self::confirmations::Confirmations;
use self::creator::Creator;
use self::handover::Handover;
use self::heir::Heir;
use self::takeover::Takeovers;
use super::objects::Objects;
use super::session::Context;
use super::types::Bequest;
use crate::Set;
use crate::protocol::ids::{AttemptId, NodeId, OwnerId, RecordId, Span};
use crate::protocol::member::Health;
use crate::protocol::message::{AttemptResult, Inheritance, LineageEntry, SavedLineage, SavedRecord};
use crate::protocol::time::Time;

#[derive(Debug, Default)]
pub struct InheritanceProtocol {
    creator: Creator,
    confirmations: Confirmations,
    heir: Heir,
    takeovers: Takeovers,
    handover: Handover,
    /// The lineage that was handed over needs objects of other workers, which the driver may have yet to borrow.
    has_passed_refs_on: bool,
    /// The driver has been sent this worker's unfinished tasks, and has not said that it has them.
    is_transferring_tasks: bool,
    /// This worker's records that those tasks need.
    needed_by_transferred_tasks: Set<RecordId>,
}

/// What an exiting worker has that other processes may need.
#[derive(Debug, Default)]
pub struct Estate {
    pub records: Set<RecordId>,
    pub lineage: Bequest,
}

/// These methods handle the inheritance messages of other processes, and the events of `objects`.
impl InheritanceProtocol {
    /// Returns the lineage that the driver has been left by this message.
    pub fn on_message(
        &mut self,
        ctx: &mut Context,
        objects: &mut Objects,
        from: OwnerId,
        message: Inheritance,
    ) -> Vec<LineageEntry> {
        match message {
            Inheritance::RequestStandby { records, inline_bytes } => {
                self.creator.on_requested(ctx, objects, from, records.unfold(), inline_bytes);
            }
            Inheritance::StandbyRecords { saved, declined } => {
                objects.accept_standby_records(ctx, from, saved);
                declined.into_iter().for_each(|id| objects.on_standby_declined(id));
            }
            Inheritance::StandbyAccepted(records) => {
                self.creator.on_accepted(ctx, objects, from, records.unfold());
            }
            Inheritance::Freed(records) => {
                records.unfold().into_iter().for_each(|id| _ = objects.remove_standby_record(ctx, id));
            }
            Inheritance::HandOver { id, saved, escaped, no_other_borrowers } => {
                objects.accept_standby_records(ctx, from, saved);
                escaped.iter().flat_map(|span| span.objects()).for_each(|object| _ = objects.mark_escaped(ctx, object));
                if no_other_borrowers {
                    self.takeovers.waive_grace_period(ctx.now(), from);
                }
                ctx.send_inheritance(from, Inheritance::HandedOver(id));
            }
            Inheritance::Escaped(span) => span.objects().for_each(|object| _ = objects.mark_escaped(ctx, object)),
            Inheritance::Lineage { position, lineage } => {
                self.confirmations.add(ctx, from, position, if ctx.is_driver() { &lineage.entries } else { &[] });
                if !ctx.is_driver() {
                    self.creator.relay_lineage(ctx, lineage);
                } else if self.takeovers.note_lineage(lineage.creator, lineage.number) {
                    let SavedLineage { entries, records, .. } = Arc::unwrap_or_clone(lineage);
                    objects.accept_standby_records(ctx, from, records);
                    return entries;
                }
            }
            Inheritance::LineageKept(position) => self.creator.on_lineage_confirmed(from, position),
            Inheritance::HandedOver(id) => {
                objects.confirm_request(id);
                self.handover.on_received(id);
            }
            Inheritance::IsHeir { creator, is_heir } => self.takeovers.note_heir(creator, from, is_heir),
            Inheritance::Lookup { creator_died, records } => {
                self.takeovers.on_lookup(ctx, objects, from, creator_died, records.unfold());
            }
            Inheritance::Found(outcomes) => objects.on_found_at_driver(ctx, outcomes),
            Inheritance::NotFound { creator_died, records } => {
                objects.on_not_found_at_driver(ctx, creator_died, &records.unfold());
            }
            Inheritance::LookAgain => objects.start_creator_scan(),
        }
        Vec::new()
    }

    pub fn holds_confirmations(&self) -> bool {
        !self.confirmations.is_empty()
    }

    pub fn awaits_copies_of_arguments(&self) -> bool {
        self.confirmations.awaits_copies()
    }

    pub fn on_all_arguments_copied(&mut self) {
        self.confirmations.on_all_copies_made();
    }

    pub fn confirm_lineage(&mut self, ctx: &mut Context, is_being_copied: impl Fn(RecordId) -> bool) {
        self.confirmations.send_those_due(ctx, is_being_copied);
    }

    /// Sends a process the standby record of a saved record, without waiting to be asked.
    pub fn offer_standby_record(&mut self, ctx: &mut Context, objects: &mut Objects, heir: OwnerId, id: RecordId) {
        self.creator.on_requested(ctx, objects, heir, vec![id], 0);
    }

    /// Moves a worker's run of puts to the store, as it would be for an heir.
    pub fn store_to_make_room(&mut self, ctx: &mut Context, objects: &mut Objects, run: RecordId) {
        self.creator.store_to_make_room(ctx, objects, run);
    }

    /// Some process has become healthy, silent or dead.
    pub fn on_owner_health_changed(&mut self, ctx: &mut Context, objects: &mut Objects) {
        self.heir.check_creators(ctx, objects, &mut self.takeovers);
        if objects.borrowed_record_count() > 0 {
            objects.start_creator_scan();
        }
    }

    /// Handles [`ObjectEvent::StandbyRecordAdded`].
    pub fn on_standby_record_added(&mut self, ctx: &mut Context, id: RecordId) {
        self.takeovers.on_standby_record_added(ctx, id);
    }

    /// Handles [`ObjectEvent::SavedRecordChanged`].
    pub fn on_saved_record_changed(&mut self, ctx: &mut Context, objects: &mut Objects, id: RecordId) {
        self.creator.send_again(ctx, objects, id);
    }

    /// A [`Watcher::Heirs`] has fired.
    pub fn on_requested_record_changed(&mut self, ctx: &mut Context, objects: &mut Objects, id: RecordId) {
        self.creator.on_requested_record_changed(ctx, objects, id);
    }

    /// An owned record has been freed, so its heirs can drop their standby records.
    pub fn on_freed(&mut self, id: RecordId) {
        self.creator.on_freed(id);
    }

    /// Whether some worker may have standby records of this creator that the driver lacks.
    pub fn has_heirs_of(&self, creator: OwnerId) -> bool {
        self.takeovers.has_heirs_of(creator)
    }

    /// Whether this is a value that was only in this process's memory, and is on its way to the store for an heir.
    pub fn is_storing(&self, attempt_id: AttemptId) -> bool {
        self.creator.is_storing(attempt_id)
    }

    /// The node has finished storing a value for which [`Self::is_storing`] is true.
    pub fn on_stored(
        &mut self,
        ctx: &mut Context,
        objects: &mut Objects,
        attempt_id: AttemptId,
        result: AttemptResult,
    ) {
        self.creator.on_stored(ctx, objects, attempt_id, result);
    }

    /// A node has reported a replica of a record that this process does not know. If the record's creator is a dead worker
    /// whose takeover is open, an heir may yet claim the replica. This then returns true, and answers the node later.
    pub fn defer_unclaimed_replica(
        &mut self,
        ctx: &Context,
        node: NodeId,
        reported_up_to: u64,
        attempt_id: AttemptId,
    ) -> bool {
        attempt_id.record.owner != ctx.id()
            && self.takeovers.defer_unclaimed_replica(ctx.now(), node, reported_up_to, attempt_id)
    }
}

/// These methods supply standby records when a worker reports a result, and when the worker is about to exit.
impl InheritanceProtocol {
    /// The standby records for the refs in a result. If they must wait for values to be stored, or for the driver to have
    /// their tasks, this returns `None`, and the node is sent the records later.
    pub fn records_for_result(
        &mut self,
        ctx: &mut Context,
        objects: &mut Objects,
        attempt_id: AttemptId,
        records: Vec<RecordId>,
        inline_bytes: u32,
    ) -> Option<Vec<SavedRecord>> {
        self.creator.collect_for_result(ctx, objects, attempt_id, records, inline_bytes)
    }

    /// Once its handover has begun, a worker confirms no more borrows, because the driver would not hear of them. Such a
    /// borrower stays covered by whoever gave it the ref, until it has found the worker dead and registered with the driver.
    pub fn has_handover_begun(&self) -> bool {
        self.handover != Handover::NotBegun
    }

    /// Leaves to the driver the worker's `estate`, every standby record that this worker has, and the
    /// objects whose refs have escaped. Call this until the handover has begun, since values may have to be stored
    /// first. `may_lend_more` says whether the worker's tasks, or refs in transit, can add a borrower.
    pub fn advance_handover(
        &mut self,
        ctx: &mut Context,
        objects: &mut Objects,
        may_lend_more: bool,
        estate: impl FnOnce(&mut Objects) -> Estate,
    ) {
        let is_busy = self.creator.is_waiting_for_store(ctx.now()) || self.creator.has_batches_without_lineage();
        if self.has_handover_begun() || is_busy {
            return;
        }
        let (Estate { records: mut lent, lineage }, escaped) = (estate(objects), Vec::from_iter(objects.escaped()));
        lent.extend(&self.needed_by_transferred_tasks);
        self.queue_lineage(ctx, objects, |_, _| lineage);
        if self.creator.is_waiting_for_store(ctx.now()) {
            return;
        }
        let is_an_heir = !objects.standby().is_empty() || !self.heir.is_idle();
        if lent.is_empty() && escaped.is_empty() && !is_an_heir && !self.creator.has_heirs() {
            self.handover = Handover::Needless;
            return;
        }
        let Some(mut saved) = self.creator.collect_for_handover(ctx, objects, Vec::from_iter(lent)) else { return };
        for creator in objects.standby().creators().collect::<Vec<_>>() {
            saved.extend(objects.take_standby_records_of(creator));
        }
        let (id, driver) = (ctx.new_request(), ctx.driver_id());
        let no_other_borrowers = !may_lend_more && objects.borrowers().iter().all(|borrower| borrower == driver);
        let is_redundant =
            escaped.is_empty() && saved.iter().all(|record| self.creator.driver_has_accepted(ctx, objects, record.id));
        self.creator.send_lineage(ctx, objects, true);
        ctx.send_inheritance(driver, Inheritance::HandOver { id, saved, escaped, no_other_borrowers });
        self.handover = Handover::Sent { id, is_redundant };
        self.heir.check_creators(ctx, objects, &mut self.takeovers);
    }

    pub fn has_batches_without_lineage(&self) -> bool {
        self.creator.has_batches_without_lineage()
    }

    /// Leaves to the driver the tasks behind the results that are on their way to heirs, so that those results can be
    /// computed again even if this worker crashes. `bequeath` is given those results.
    pub fn queue_lineage(
        &mut self,
        ctx: &mut Context,
        objects: &mut Objects,
        bequeath: impl FnOnce(&mut Objects, Vec<RecordId>) -> Bequest,
    ) {
        let me = ctx.id();
        self.creator.queue_lineage(ctx, objects, |objects, records| {
            let bequest = bequeath(objects, records);
            let is_another_workers = |span: &Span| !span.record.owner.is_driver() && span.record.owner != me;
            let passes_refs_on = |entry: &LineageEntry| matches!(entry, LineageEntry::Task(task) if task.held.iter().any(is_another_workers));
            self.has_passed_refs_on |= bequest.entries.iter().any(passes_refs_on);
            bequest
        });
    }

    /// The driver is being sent unfinished tasks that need these objects.
    pub fn begin_transfer(&mut self, ctx: &Context, held: &[Span]) {
        self.is_transferring_tasks = true;
        self.has_passed_refs_on |= !held.is_empty();
        self.needed_by_transferred_tasks.extend(held.iter().map(|span| span.record).filter(|id| id.owner == ctx.id()));
    }

    pub fn on_tasks_taken(&mut self) {
        self.is_transferring_tasks = false;
    }

    pub fn is_transferring_tasks(&self) -> bool {
        self.is_transferring_tasks
    }

    pub fn has_passed_refs_on(&self) -> bool {
        self.has_passed_refs_on
    }

    /// Returns whether an exiting worker has finished leaving its records to the driver. [`Handover::is_over`] has the
    /// rule.
    pub fn is_handover_over(&self, ctx: &Context, may_stay: bool) -> bool {
        self.handover.is_over(may_stay, || ctx.health(ctx.driver_id()) == Health::Healthy)
    }
}

/// The owner's schedule calls these methods, in a poll or at a tick.
impl InheritanceProtocol {
    pub fn has_records_to_inherit(&self) -> bool {
        self.takeovers.has_records_to_inherit()
    }

    /// Returns the record that was inherited, if one was.
    pub fn inherit_one(&mut self, ctx: &mut Context, objects: &mut Objects) -> Option<RecordId> {
        self.takeovers.inherit_one(ctx, objects)
    }

    pub fn has_unsent(&self, objects: &Objects) -> bool {
        self.creator.has_unsent() || objects.standby().creators_with_unsent_messages().len() > 0
    }

    /// Sends the inheritance messages that have been queued since the last poll, in batches. An heir is a process that
    /// keeps standby records, and a creator is the worker that owns the originals. This process may be both.
    pub fn send(&mut self, ctx: &mut Context, objects: &mut Objects) {
        self.creator.send(ctx, objects, self.handover != Handover::NotBegun);
        self.heir.send(ctx, objects, &mut self.takeovers);
    }

    /// Returns the workers whose takeovers have been completed.
    pub fn tick(&mut self, ctx: &mut Context, objects: &mut Objects) -> Vec<OwnerId> {
        self.creator.send_lineage(ctx, objects, self.handover != Handover::NotBegun);
        self.heir.check_creators(ctx, objects, &mut self.takeovers);
        self.takeovers.tick(ctx, objects)
    }

    pub fn needs_ticks(&self, objects: &Objects) -> bool {
        !objects.standby().is_empty()
            || !self.heir.is_idle()
            || !self.takeovers.is_idle()
            || self.creator.has_unconfirmed_lineage()
    }

    /// The positions of the last message of lineage, and of the last that the driver has confirmed.
    pub fn lineage_positions(&self) -> (u64, u64) {
        self.creator.lineage_positions()
    }

    /// Returns when each dead worker's grace period began. The driver frees nothing that it has inherited from that
    /// worker until the period is over.
    pub fn grace_period_starts(&self) -> impl Iterator<Item = Time> {
        self.takeovers.grace_period_starts()
    }

    /// The processes whose silence or death this one must hear of, beyond those that it borrows from.
    pub fn watched_processes(&self, ctx: &Context, objects: &Objects) -> impl Iterator<Item = OwnerId> {
        // Whether the driver is silent too decides whether a silent borrower is ever forgotten.
        let has_silent_peers = !ctx.is_driver() && objects.has_lent_any() && !ctx.cluster().is_all_healthy();
        let needs_driver = objects.relies_on_driver() || self.has_handover_begun() || has_silent_peers;
        let driver = ctx.job().filter(|_| needs_driver).map(|job| job.id.driver);
        objects.standby().creators().chain(self.takeovers.awaited_workers()).chain(driver)
    }

    pub fn check_invariants(&self, ctx: &Context, objects: &Objects) {
        self.creator.check_invariants();
        self.takeovers.check_invariants(objects);
        assert!(!ctx.is_driver() || (self.heir.is_idle() && !self.has_handover_begun()), "a driver acted as a worker");
    }
}
