//! Recording that a record is unavailable, lost or blocked, and telling its waiters and borrowers.
//!
//! Only a record's owner decides that the record is lost, in the `recovery` component. A borrower whose read misses
//! asks the owner. If the owner has not answered within `LOSS_DEADLINE` of the record's last being readable, the
//! borrower tells its own waiters.

use std::mem;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use super::state::subscriptions::outcome_for_borrower;
use super::state::table::{Record, SearchResult};
use super::state::unavailable::{DeclaredLoss, Recheck, UnavailableRecords};
use super::{ObjectEvent, Objects};
use crate::owner::outage::Outage;
use crate::owner::session::Context;
use crate::protocol::failure::{Failure, Loss, lost};
use crate::protocol::ids::{NodeId, ObjectId, OwnerId, RecordId, Span};
use crate::protocol::member::{Health, MemberStatus};
use crate::protocol::message::OwnerToOwner;
use crate::protocol::outcome::Outcome;
use crate::protocol::replica_locations::{Holders, ReplicaLocations};
use crate::protocol::time::Time;

/// These methods record that a saved record cannot be read, or can be read again, and tell those who wait for it.
impl Objects {
    pub fn unavailable(&self) -> &UnavailableRecords {
        &self.unavailable
    }

    /// The parts of `span` that are lost although their record is readable, in order, each with its loss.
    pub fn lost_parts(&self, span: Span) -> impl Iterator<Item = (Span, Arc<Failure>)> {
        self.unavailable.lost_parts(span).map(|(part, cause)| (part, lost(part.first(), cause)))
    }

    /// Whether this one piece was freed while others of its record live, and nothing can compute it again.
    pub fn is_piece_freed(&self, object: ObjectId) -> bool {
        self.get(object.record).is_some_and(|it| !it.can_recompute_pieces() && it.has_freed_piece(object.index))
    }

    /// Counts a failed read as part of a reader's [`Outage`]. Returns whether that outage has now lasted for
    /// `LOSS_DEADLINE`.
    pub fn count_miss(&mut self, now: Time, outage: &mut Outage, id: RecordId, stalled_for: Duration) -> bool {
        outage.add_miss(now, id, stalled_for);
        self.unavailable.on_miss(id, *outage);
        outage.is_overdue(now)
    }

    /// A read of this object has missed, so whoever judges its replicas must look for it.
    pub fn report_miss(&mut self, ctx: &mut Context, object: ObjectId) {
        let id = object.record;
        if self.judges_replicas_of(ctx, id) {
            self.ask_for_if_trimmed(object);
            self.events.push_back(ObjectEvent::ReadMissed(id));
        } else if self.contains(id) && !self.unavailable.contains(id) {
            self.unavailable.insert_if_new(ctx.now(), id);
            self.lookups.clear_cache();
            ctx.send_to_owner(self.current_owner(ctx, id), OwnerToOwner::Locate(object));
        } else if self.unavailable.is_partly_lost(id) {
            ctx.send_to_owner(self.current_owner(ctx, id), OwnerToOwner::Locate(object));
        }
    }

    /// A rerun wants this input again. If the input was freed, its own rerun is queued, so a long lineage does not recurse.
    pub fn recompute_if_freed(&mut self, now: Time, object: ObjectId) {
        let record = &self.table[object.record];
        if record.is_freed() || (self.owns(object.record) && record.has_trimmed(object.span().indices())) {
            self.ask_for_if_trimmed(object);
            self.unavailable.insert_if_new(now, object.record);
            self.unavailable.examine_soon(object.record);
        }
    }

    /// A rerun or a read needs this object, so its task must run again if the object has been trimmed.
    pub fn ask_for_if_trimmed(&mut self, object: ObjectId) {
        if let Some(record) = self.table.get_mut(object.record) {
            record.ask_for_if_trimmed(object.index);
        }
    }

    /// Has `recovery` work out afresh whether the record can be read.
    pub fn examine_soon(&mut self, id: RecordId) {
        self.unavailable.examine_soon(id);
    }

    pub fn next_to_examine(&mut self) -> Option<RecordId> {
        self.unavailable.next_to_examine()
    }

    /// Has everyone who is waiting look at their objects again, at the next tick.
    pub fn request_recheck(&mut self) {
        self.unavailable.request_recheck();
    }

    pub fn take_recheck(&mut self) -> Option<Recheck> {
        self.unavailable.take_recheck()
    }

    /// Returns the unavailable records whose `LOSS_DEADLINE` has passed since the last call.
    pub fn take_newly_overdue(&mut self, now: Time) -> Vec<RecordId> {
        self.unavailable.take_newly_overdue(now)
    }

    /// No replica of the record has been known to be good since `last_good`.
    pub fn mark_unavailable(&mut self, now: Time, id: RecordId, last_good: Time) {
        self.unavailable.insert(now, id, last_good);
    }

    /// Lets tasks read all but these pieces of an unavailable record. With an empty list they may read none.
    pub fn set_sought_pieces(&mut self, id: RecordId, pieces: Vec<Range<u32>>) {
        self.unavailable.set_sought(id, pieces);
    }

    /// If the record was unavailable, tells its waiters and borrowers that it can be read again.
    pub fn mark_available(&mut self, ctx: &mut Context, id: RecordId) {
        if let Some(mut interested) = self.unavailable.remove(id) {
            interested.extend(self.borrowers.of(id));
            interested.into_iter().for_each(|borrower| self.send_location(ctx, id, borrower));
            self.table.fire_watchers(id);
        }
    }

    pub fn declare_lost(&mut self, ctx: &mut Context, id: RecordId, declared: DeclaredLoss) {
        if let Some(interested) = self.unavailable.declare(ctx.now(), id, declared, self.borrowers.of(id)) {
            interested.into_iter().for_each(|borrower| self.announce_any_loss(ctx, id, borrower));
            self.table.fire_watchers(id);
        }
    }

    /// Tells a borrower where a record is, or that it is lost. If neither is known yet, the borrower is told later.
    pub fn answer_locate(&mut self, ctx: &mut Context, id: RecordId, borrower: OwnerId) {
        if self.unavailable.add_interested(id, borrower) {
            self.send_any_loss(ctx, id, borrower);
        } else {
            self.send_location(ctx, id, borrower);
        }
    }

    fn send_location(&self, ctx: &mut Context, id: RecordId, borrower: OwnerId) {
        ctx.send_to_owner(
            borrower,
            OwnerToOwner::Located { record: id, outcome: outcome_for_borrower(&self.table, id) },
        );
    }

    /// Tells a borrower of a loss that it has not asked about. If this process's node is degraded and the rest of the
    /// cluster still hears a holder of each stripe, the fault is most likely here, so the news is withheld for as long
    /// as that lasts. A borrower whose own read misses still asks, and is answered.
    pub(super) fn announce_any_loss(&mut self, ctx: &mut Context, id: RecordId, borrower: OwnerId) {
        let has_status = |node, status| ctx.cluster().status(node) == Some(status);
        let is_within_reach_of_others = |locations: &Arc<ReplicaLocations>| {
            locations.is_all_held_by(|node| has_status(node, MemberStatus::Alive) && !ctx.is_dead(node))
        };
        let is_in_doubt = self.unavailable.declared(id).is_some()
            && has_status(ctx.node().id, MemberStatus::Degraded)
            && borrower.home != ctx.node().id
            && self.get(id).and_then(Record::locations).is_some_and(is_within_reach_of_others);
        if is_in_doubt {
            _ = self.withheld_losses.insert((id, borrower))
        } else {
            self.send_any_loss(ctx, id, borrower)
        }
    }

    pub fn review_withheld_losses(&mut self, ctx: &mut Context) {
        for (id, borrower) in mem::take(&mut self.withheld_losses) {
            self.announce_any_loss(ctx, id, borrower);
        }
    }

    fn send_any_loss(&mut self, ctx: &mut Context, id: RecordId, borrower: OwnerId) {
        let message = match self.unavailable.declared(id).cloned() {
            Some(DeclaredLoss::Whole(cause)) => OwnerToOwner::Lost { record: id, cause },
            Some(DeclaredLoss::Pieces(pieces)) => {
                OwnerToOwner::PartlyLost { record: id, outcome: self.outcome_of(id), pieces }
            }
            None => return,
        };
        self.unavailable.add_interested(id, borrower);
        ctx.send_to_owner(borrower, message);
    }

    pub fn on_located(&mut self, ctx: &mut Context, id: RecordId, outcome: Outcome) {
        if self.table.borrows(id) {
            self.table[id].set_borrowed_state(outcome.into());
            self.mark_available(ctx, id);
            self.table.fire_watchers(id);
        }
    }

    pub fn on_lost(&mut self, ctx: &mut Context, id: RecordId, cause: Loss) {
        if !self.table.borrows(id) {
            return;
        }
        if !is_outdated(ctx, id, cause) {
            self.declare_lost(ctx, id, DeclaredLoss::Whole(cause));
        } else {
            self.mark_available(ctx, id);
        }
    }

    pub fn on_partly_lost(
        &mut self,
        ctx: &mut Context,
        id: RecordId,
        outcome: Outcome,
        pieces: Vec<(Range<u32>, Loss)>,
    ) {
        if pieces.iter().all(|&(_, cause)| is_outdated(ctx, id, cause)) {
            self.on_located(ctx, id, outcome);
        } else if self.table.borrows(id) {
            self.table[id].set_borrowed_state(outcome.into());
            self.declare_lost(ctx, id, DeclaredLoss::Pieces(pieces));
        }
    }

    /// An earlier life had freed these pieces of a result that has just been adopted.
    pub fn on_pieces_freed(&mut self, span: Span) {
        self.table[span.record].mark_all_trimmed(span.indices());
    }

    pub fn on_piece_freed(&mut self, object: ObjectId) {
        if let Some(record) = self.table.get_mut(object.record).filter(|it| !it.has_trimmed(object.span().indices())) {
            record.mark_trimmed(object.index);
        }
    }
}

/// `recovery` uses these methods to keep each record's list of holders true.
impl Objects {
    /// The caller has the record examined, if that may find a change.
    pub fn set_holders(&mut self, id: RecordId, index: u32, holders: Holders) {
        self.table.set_holders(id, index, holders);
    }

    /// Has this process's node watch the holders of a record that this process judges but does not own.
    pub fn watch_holders_of(&mut self, id: RecordId) {
        self.table.watch_holders_of(id);
    }

    /// Tells a new holder which pieces it may delete, if any of the record's pieces have been freed.
    pub fn repeat_trim(&mut self, id: RecordId, new_holder: NodeId) {
        if self.table[id].has_trimmed_any() {
            self.table.repeat_trim_at_next_tick(id, new_holder);
        }
    }

    /// The result is forgotten when the record gets other replicas or another owner.
    pub fn set_search_result(&mut self, id: RecordId, result: Option<SearchResult>) {
        if let Some(record) = self.table.get_mut(id) {
            record.set_search_result(result);
        }
    }
}

/// These methods record that a pending record's task is blocked by a transient loss, or no longer is.
impl Objects {
    pub fn blocked_by(&self, id: RecordId) -> Option<&Arc<Failure>> {
        self.blocked.loss(id)
    }

    pub fn has_been_blocked_too_long(&self, now: Time, id: RecordId) -> bool {
        self.blocked.has_expired(now, id)
    }

    /// Sets what blocks a record, if anything does. If that is a change, tells the record's waiters and returns true.
    #[inline]
    pub fn set_blocked_by(&mut self, ctx: &mut Context, id: RecordId, loss: Option<&Arc<Failure>>) -> bool {
        let news = match loss {
            Some(loss) => {
                let concerns_borrowers = self.block_concerns_borrowers(id);
                self.blocked.block(ctx.now(), id, loss, self.borrowers.of(id).filter(|_| concerns_borrowers))
            }
            None => self.blocked.unblock(id),
        };
        let Some(borrowers) = news else { return false };
        for borrower in borrowers {
            ctx.send_to_owner(borrower, OwnerToOwner::RecordBlocked { record: id, loss: loss.cloned() });
        }
        self.table.fire_local_watchers(id);
        true
    }

    /// A task that is run again can be blocked while its record is saved. A borrower that has not yet asked for that record
    /// would fail its reads, although a replica may be within reach. It hears of a saved record's loss separately.
    pub(super) fn block_concerns_borrowers(&self, id: RecordId) -> bool {
        self.get(id).is_none_or(Record::is_pending)
    }

    /// The owner of a borrowed record says that the record is blocked, or that it no longer is.
    pub fn on_borrowed_record_blocked(&mut self, ctx: &mut Context, id: RecordId, loss: Option<Arc<Failure>>) {
        match loss {
            _ if !self.contains(id) => {}
            Some(loss) if is_own_silence(ctx, &loss) => self.blocked.defer(ctx.now(), id, loss),
            loss => _ = self.set_blocked_by(ctx, id, loss.as_ref()),
        }
    }

    pub fn tick_blocked_records(&mut self, ctx: &mut Context) {
        for (id, loss) in self.blocked.take_due(ctx.now()) {
            self.set_blocked_by(ctx, id, Some(&loss));
        }
        // A task that has been blocked for too long is dropped if nobody refers to its result any more.
        self.blocked.check_expiry(ctx.now()).into_iter().for_each(|id| self.table.mark_for_gc(id));
    }
}

/// These methods record that a pending record's task is delayed by an input that is out of reach, or no longer is.
impl Objects {
    /// Whether a delay may have begun or ended, of which some borrower would have to be told.
    pub fn may_have_delays(&self, ctx: &Context) -> bool {
        let has_fault = !ctx.cluster().is_all_healthy() || !self.unavailable.is_empty();
        (has_fault && !self.borrowers.is_empty()) || !self.delayed.is_empty()
    }

    /// If a fault keeps a record's waiters waiting, returns when its source was last known to be good.
    pub fn out_of_reach_since(&self, ctx: &Context, id: RecordId) -> Option<Time> {
        if !self.get(id)?.is_pending() {
            return self.unavailable.last_good(id).filter(|_| self.unavailable.is_being_located(id));
        }
        let is_silent = self.table.borrows(id) && ctx.health(id.owner) != Health::Healthy;
        // The start of a silence is forgotten once it has ended in death.
        let silent_since = || ctx.last_known_good(id.owner).min(self.lookups.asked_at(id).unwrap_or(ctx.now()));
        is_silent.then(silent_since).into_iter().chain(self.delayed.since(id)).min()
    }

    pub fn set_delayed_since(&mut self, ctx: &mut Context, id: RecordId, since: Option<Time>) {
        if self.delayed.set(id, since) {
            self.borrowers.of(id).for_each(|borrower| self.announce_delay(ctx, id, borrower));
        }
    }

    pub(super) fn announce_delay(&self, ctx: &mut Context, id: RecordId, borrower: OwnerId) {
        let delayed_for = self.delayed.since(id).map(|since| ctx.now() - since);
        ctx.send_to_owner(borrower, OwnerToOwner::RecordDelayed { record: id, delayed_for });
    }

    pub fn on_borrowed_record_delayed(&mut self, ctx: &mut Context, id: RecordId, delayed_for: Option<Duration>) {
        if self.table.borrows(id) {
            self.set_delayed_since(ctx, id, delayed_for.map(|duration| ctx.now().earlier_by(duration)));
        }
    }

    pub(super) fn is_delay_overdue(&self, ctx: &Context, id: RecordId) -> bool {
        self.delayed.is_overdue(id) && ctx.health(id.owner) != Health::Healthy
    }

    /// Tells the waiters of the delayed records whose owners have not said in time what became of them.
    pub fn tick_delays(&mut self, ctx: &mut Context) {
        for id in self.delayed.ended(&self.table) {
            self.set_delayed_since(ctx, id, None);
        }
        for id in self.delayed.tick(ctx.now(), &self.table, |id| ctx.health(id.owner) == Health::Healthy) {
            self.table.fire_local_watchers(id);
            self.request_recheck();
        }
    }
}

/// Whether the driver has declared this loss in the place of a creator that this process hears. The readers here then
/// try again, and their own deadlines still hold.
fn is_outdated(ctx: &Context, id: RecordId, cause: Loss) -> bool {
    cause == Loss::OwnerSilent && ctx.health(id.owner) == Health::Healthy
}

/// Whether this loss says that another process could not hear this one. Such a report usually dates from a pause that has
/// just ended, and must then cause no error. But it can also come across a partition that is open in one direction.
pub fn is_own_silence(ctx: &Context, loss: &Failure) -> bool {
    matches!(*loss, Failure::Lost { object, cause } if cause.is_owners_silence() && object.record.owner == ctx.id())
}
