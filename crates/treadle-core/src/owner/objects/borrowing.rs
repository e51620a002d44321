//! Distributed reference counting: keeping an object alive while refs to it are in other processes, or on their way there.
//!
//! The protocol has three sides, each of which has its own module: `borrowed_refs` in the borrower, `borrowers` in the
//! owner, and `in_transit` in whoever passes a ref on. `barrier` covers the death of any of them. Read `borrowed_refs`
//! first.

use super::state::borrowers::Borrowers;
use super::state::in_transit::{ContainingMessage, InTransitPins, RefsInTransit};
use super::state::table::Record;
use super::{ObjectEvent, Objects};
use crate::owner::session::Context;
use crate::protocol::ids::{AttemptId, Endpoint, InputListId, NodeId, ObjectId, OwnerId, RecordId, Span};
use crate::protocol::message::{OwnerToOwner, RequestId};
use crate::protocol::time::Time;
use crate::{Map, Set};

/// These methods register and release this process's borrows of records that other processes own.
impl Objects {
    pub fn borrowed_record_count(&self) -> usize {
        self.borrowed.record_count()
    }

    pub fn borrows_from(&self, owner: OwnerId) -> bool {
        self.borrowed.borrows_from(owner)
    }

    /// The processes that this one borrows from, or awaits a confirmation from.
    pub fn owners_of_borrowed_records(&self) -> impl Iterator<Item = OwnerId> {
        self.borrowed.owners()
    }

    /// Sends a message once every borrow that this process has taken so far is confirmed.
    pub fn send_once_registered(&mut self, to: OwnerId, message: OwnerToOwner) {
        self.borrowed.send_once_registered(to, message);
    }

    pub fn on_attempts_arrived(&mut self, ctx: &Context, attempts: impl Iterator<Item = AttemptId>) {
        self.borrowed.on_attempts_arrived(ctx, attempts);
    }

    /// Lets an attempt's owner stop keeping its arguments, once the borrows that may have come from them are confirmed.
    pub fn release_arguments(&mut self, to: OwnerId, attempt_id: AttemptId) {
        self.borrowed.release_arguments(to, attempt_id);
    }

    /// Releases nothing, and passes no borrow barrier, until [`Self::confirm_request`] is called with this id.
    pub fn delay_releases_until(&mut self, confirmed: RequestId) {
        self.borrowed.delay_releases_until(confirmed);
    }

    pub fn confirm_request(&mut self, id: RequestId) {
        self.borrowed.confirm(id);
    }

    /// Returns whether this process has refs that their owners may not know of, and begins to register any such refs.
    pub fn start_registering_new_refs(&mut self) -> bool {
        self.borrowed.start_registering_new_refs(&self.table)
    }

    pub fn start_sending_releases(&mut self) {
        self.borrowed.start_round_unless_deferred();
    }

    pub fn has_borrows_to_register(&self) -> bool {
        self.borrowed.has_work()
    }

    pub fn has_unconfirmed_requests(&self) -> bool {
        self.borrowed.is_busy()
    }

    pub fn register_borrows(&mut self, ctx: &mut Context) {
        for id in self.borrowed.advance_round(ctx, &mut self.table) {
            if self.table.contains(id) {
                self.collect_borrowed(ctx, id);
            }
        }
    }

    /// `oldest_read` says when the `get` that has been reading for longest began to read.
    pub fn tick_registration_deferral(&mut self, ctx: &Context, oldest_read: impl FnOnce() -> Option<Time>) {
        // A driver never defers the registration of its borrows. A driver is not one of hundreds of processes that do
        // the same, and it tends to keep its refs.
        if !ctx.is_driver() {
            self.borrowed.tick_deferral(ctx.now(), oldest_read);
        }
    }

    pub fn tick_borrows(&mut self, ctx: &Context) {
        self.borrowed.start_round_unless_deferred();
        // The borrows that a dead owner had yet to confirm must first have been moved to the driver.
        if !self.lookups.is_scanning() && !self.lookups.has_unsent() {
            self.borrowed.stop_awaiting_needless_confirmations(ctx);
        }
        self.borrowed.note_arrivals_while_an_owner_is_silent(ctx);
        self.borrowers.expire(ctx, &self.barrier);
    }

    /// Releases the borrows of all records but these, for a process whose program has been halted and will never drop
    /// its refs. A record is borrowed again if a new ref to it arrives.
    pub fn abandon_borrows_except(&mut self, needed: &Set<RecordId>) {
        let borrowed = self.table.iter().map(|(id, _)| id).filter(|&id| !self.owns(id) && !needed.contains(&id));
        for id in borrowed.collect::<Vec<_>>() {
            if self.table[id].set_abandoned(true) {
                self.borrowed.on_released(id);
            }
        }
    }

    /// Releases every borrow at once, for a process that is exiting and that no other process relies on.
    pub fn release_all_borrows(&mut self, ctx: &mut Context) {
        self.borrowed.release_everything(ctx, &mut self.table);
    }
}

/// These methods count other processes' borrows of the records that this process owns.
impl Objects {
    pub fn borrowers(&self) -> &Borrowers {
        &self.borrowers
    }

    /// The other processes that have a ref to this record, or have been sent one that they have yet to register.
    pub fn other_holders_of(&self, id: RecordId) -> impl Iterator<Item = OwnerId> {
        self.borrowers.of(id).chain(self.in_transit.possible_holders_of(id))
    }

    /// Returns those of these actors whose every handle is kept only for processes that are dead or have been given up on.
    pub fn actors_without_live_handles(&self, ctx: &Context, actors: impl Iterator<Item = RecordId>) -> Set<RecordId> {
        let mut handles: Map<RecordId, u32> = actors.map(|id| (id, self[id].refs().count_of(0))).collect();
        for borrows in self.borrowers.out_of_reach(ctx) {
            for (id, count) in &mut handles {
                *count = count.saturating_sub(borrows.get(id).map_or(0, |counts| counts.count_of(0)));
            }
        }
        for span in self.in_transit.out_of_reach(ctx).filter(|span| span.start == 0) {
            // A long list pins its records, and adds no refs to them.
            let counted = handles.get_mut(&span.record).filter(|_| !self[span.record].is_pinned());
            counted.into_iter().for_each(|count| *count = count.saturating_sub(1));
        }
        handles.into_iter().filter(|&(_, count)| count == 0).map(|(id, _)| id).collect()
    }

    /// Counts another process's borrows, without confirming them.
    pub fn add_borrows(&mut self, ctx: &Context, borrower: OwnerId, spans: &[Span]) {
        self.add_refs(ctx, spans);
        self.borrowers.add(borrower, spans);
    }

    /// Confirms the borrows that were just added, and tells the borrower which of those records are lost or blocked.
    pub fn confirm_borrows(&mut self, ctx: &mut Context, borrower: OwnerId, id: RequestId, spans: &[Span]) {
        // The driver also counts borrows of records that it borrows itself. Its own borrow must then cover those.
        if spans.iter().all(|&span| self.owns(span.record) || self.borrowed.is_confirmed(ctx, &self.table, span)) {
            ctx.send_to_owner(borrower, OwnerToOwner::BorrowsAdded(id));
        } else {
            self.borrowed.send_once_registered(borrower, OwnerToOwner::BorrowsAdded(id));
        }
        for span in spans {
            self.announce_any_loss(ctx, span.record, borrower);
            if self.delayed.since(span.record).is_some() {
                self.announce_delay(ctx, span.record, borrower);
            }
            if self.block_concerns_borrowers(span.record)
                && let loss @ Some(_) = self.blocked.add_borrower(span.record, borrower)
            {
                ctx.send_to_owner(borrower, OwnerToOwner::RecordBlocked { record: span.record, loss });
            }
        }
    }

    pub fn remove_borrows(&mut self, ctx: &Context, borrower: OwnerId, spans: &[Span]) {
        let removed = self.borrowers.remove(borrower, spans);
        self.release_all(ctx, &removed);
    }

    /// The borrowers whose refs lead to one of this process's actors, or to another process's object, which may be a handle.
    pub fn borrowers_that_may_have_handles(&self) -> impl Iterator<Item = OwnerId> {
        self.borrowers.iter().filter(|&borrower| self.may_lead_to_a_handle(self.borrowers.spans_of(borrower)))
    }

    pub fn may_lead_to_a_handle(&self, spans: impl IntoIterator<Item = Span>) -> bool {
        self.walk_from(spans).any(|id| !self.owns(id) || self.get(id).is_none_or(Record::is_living_actor))
    }

    pub fn has_expired_borrows(&self) -> bool {
        self.borrowers.has_expired_borrows()
    }

    pub fn release_one_expired_borrow(&mut self, ctx: &Context) {
        let Some((id, counts)) = self.borrowers.next_expired_borrow() else { return };
        for (indices, count) in counts.runs() {
            (0..count).for_each(|_| self.release(ctx, id.span(indices.clone())));
        }
    }
}

/// These methods keep objects alive while this process is passing refs to them to another process.
impl Objects {
    pub fn in_transit(&self) -> &InTransitPins {
        &self.in_transit
    }

    /// Returns whether the object had not escaped before.
    pub fn mark_escaped(&mut self, ctx: &Context, object: ObjectId) -> bool {
        let is_new = self.escaped.insert(object);
        if is_new {
            self.add_refs(ctx, &[object.span()]);
        }
        is_new
    }

    pub fn escaped(&self) -> impl Iterator<Item = Span> {
        self.escaped.iter().map(|object| object.span())
    }

    /// Whether some other process may have a ref that only this process keeps alive.
    pub fn has_lent_any(&self) -> bool {
        !self.borrowers.is_empty() || !self.in_transit.is_empty() || !self.escaped.is_empty()
    }

    /// Whether this process owns a record, keeps one alive for others, or has yet to hear that the driver has what it sent.
    pub fn may_be_relied_on(&self) -> bool {
        self.len() > self.borrowed_record_count() || self.has_lent_any() || self.borrowed.awaits_other_confirmations()
    }

    /// The owned records to which other processes may have refs, registered or not. `in_arguments` lists the refs in the
    /// arguments of unfinished tasks. Nothing lists the refs inside an attempt's inputs, so all refs inside values stand
    /// in for those. An actor's weak handles do not count.
    pub fn lent_records(&self, in_arguments: impl Iterator<Item = Span>) -> Set<RecordId> {
        let inside_values = self.table.iter().flat_map(|(_, record)| record.nested_refs()).flat_map(|(_, spans)| spans);
        let unregistered = self.in_transit.spans().chain(inside_values.copied()).chain(in_arguments);
        let is_lent = |span: &Span| {
            self.owns(span.record)
                && self.get(span.record).is_some_and(|record| !record.is_living_actor() || span.first().index == 0)
        };
        self.borrowers.spans().chain(unregistered).chain(self.escaped()).filter(is_lent).map(|it| it.record).collect()
    }

    /// Keeps the refs that an attempt was given alive beyond the attempt's end, until `to` has registered those that it
    /// kept. The caller keeps `input_list` in use until [`ObjectEvent::InputListReleased`].
    pub fn pin_arguments(
        &mut self,
        ctx: &mut Context,
        attempt_id: AttemptId,
        to: Endpoint,
        spans: Vec<Span>,
        input_list: Option<InputListId>,
    ) {
        self.pin_in_transit(ctx, ContainingMessage::Arguments(attempt_id), RefsInTransit { to, spans, input_list });
        if let Endpoint::Owner(worker) = to {
            ctx.send_to_owner(worker, OwnerToOwner::FlushBorrows(attempt_id));
        }
    }

    pub fn unpin_arguments(&mut self, ctx: &Context, attempt_id: AttemptId) {
        self.unpin_in_transit(ctx, ContainingMessage::Arguments(attempt_id));
    }

    /// Keeps the refs inside a result that this worker made alive, until the task's owner has registered them.
    pub fn pin_result_refs(&mut self, ctx: &Context, attempt_id: AttemptId, spans: Vec<Span>) {
        let refs = RefsInTransit { to: attempt_id.record.owner.into(), spans, input_list: None };
        self.pin_in_transit(ctx, ContainingMessage::Result(attempt_id), refs);
    }

    pub fn unpin_result_refs(&mut self, ctx: &Context, attempt_id: AttemptId) {
        self.unpin_in_transit(ctx, ContainingMessage::Result(attempt_id));
    }

    fn pin_in_transit(&mut self, ctx: &Context, carrier: ContainingMessage, refs: RefsInTransit) {
        self.keep_alive(ctx, &refs.spans);
        self.unpin_in_transit(ctx, carrier);
        self.in_transit.insert(carrier, refs);
    }

    fn unpin_in_transit(&mut self, ctx: &Context, carrier: ContainingMessage) {
        if let Some(refs) = self.in_transit.remove(carrier) {
            self.stop_keeping_alive(ctx, &refs.spans);
            self.events.extend(refs.input_list.map(ObjectEvent::InputListReleased));
        }
    }

    pub fn expire_in_transit_pins(&mut self, ctx: &Context) {
        for carrier in self.in_transit.find_expired(ctx, &self.barrier) {
            self.unpin_in_transit(ctx, carrier);
        }
    }
}

/// These methods run the borrow barrier, which decides when the borrows of a dead process may be released.
impl Objects {
    /// Whether every ref that a process passed on before it died at `since` must have been registered by now.
    pub fn is_grace_over(&self, now: Time, since: Time) -> bool {
        self.barrier.is_grace_over(now, since)
    }

    /// Advances the borrow barrier. `other_starts` says when the grace periods that other components wait for began.
    pub fn tick_barrier(&mut self, ctx: &mut Context, other_starts: impl Iterator<Item = Time>) {
        let starts = self.borrowers.grace_period_starts().chain(self.in_transit.grace_period_starts());
        self.barrier.tick(ctx, starts.chain(other_starts));
    }

    pub fn on_barrier_participants(
        &mut self,
        ctx: &mut Context,
        node: NodeId,
        id: RequestId,
        endpoints: Vec<Endpoint>,
    ) {
        self.barrier.on_participants(ctx, node, id, endpoints);
    }

    pub fn on_barrier_reached(&mut self, from: OwnerId, id: RequestId) {
        self.barrier.on_answer(id, from.into());
    }
}
