//! Adding and releasing refs, and collecting the records that have none left.
//!
//! A record whose count may have run out is only put on a worklist, and is looked at later under the poll's budget.

use super::state::borrowed_refs::counting_process;
use super::state::table::{Compactions, EarlyRelease, NewBorrow, Record};
use super::{ObjectEvent, Objects};
use crate::BUDGET;
use crate::owner::session::Context;
use crate::owner::types::Effect;
use crate::protocol::ids::{RecordId, Span};
use crate::protocol::message::OwnerToOwner;
use crate::protocol::timing::COLLECT_GARBAGE_EVERY;

/// A list of refs this long is most likely one reducer's column of a shuffle. The neighbouring objects in its records are
/// then wanted for just as long, so the records are pinned whole.
const PIN_LISTS_FROM: usize = 16;

impl Objects {
    /// Makes a pending record that this process owns, with one ref to each of its objects.
    pub fn create(&mut self, id: RecordId, pieces: u32) {
        self.table.create(id, pieces);
    }

    /// Counts one more ref to each object.
    pub fn add_refs(&mut self, ctx: &Context, spans: &[Span]) {
        for &span in spans {
            self.add_ref(ctx, span);
            if ctx.is_driver() && !span.record.owner.is_driver() {
                self.mark_wanted(span.record);
            }
        }
    }

    /// Counts the driver's refs to what a worker's lineage or standby record names. The worker may drop its own refs before
    /// these are registered, so they do not show that the objects, or what their tasks need, still exist.
    pub fn add_refs_for_worker(&mut self, ctx: &Context, spans: &[Span]) {
        for &span in spans {
            if self.add_ref(ctx, span) == Some(NewBorrow::Record) {
                self.table[span.record].set_dormant(true);
            }
        }
    }

    /// Some process has a ref to this record that is counted or covered, so its creator has kept what its task needs.
    pub fn mark_wanted(&mut self, id: RecordId) {
        let has_woken = self.table.get_mut(id).is_some_and(|record| record.set_dormant(false));
        if has_woken && (self.owns(id) || self.unavailable.contains(id)) {
            self.unavailable.examine_soon(id);
        }
    }

    #[inline]
    fn add_ref(&mut self, ctx: &Context, span: Span) -> Option<NewBorrow> {
        let borrow = self.table.add_refs(span)?;
        self.borrowed.on_borrowed(ctx, span.record, borrow);
        if borrow == NewBorrow::Record && !span.record.owner.is_driver() {
            self.on_borrowed_from_worker(ctx, span.record);
        }
        Some(borrow)
    }

    /// Counts one more ref to each input of a task that is run again. The task has had no refs since it ended, so the
    /// owner of a borrowed input may have freed that input already. So may the creator of an inherited one.
    pub fn add_refs_for_rerun(&mut self, ctx: &Context, inputs: &[Span]) {
        for &input in inputs {
            let was_kept = self.get(input.record).is_some_and(|record| record.keeps(input.indices()));
            self.add_refs(ctx, &[input]);
            if !was_kept && input.record.owner != ctx.id() {
                self.table[input.record].mark_possibly_freed(input.indices());
            }
        }
    }

    /// Whether these are small values of this process that have no refs, and are kept only because some task names them.
    pub fn can_revive(&self, span: Span) -> bool {
        let record =
            self.get(span.record).filter(|it| self.owns(span.record) && it.is_in_memory() && it.is_in_lineage());
        record.is_some_and(|it| {
            !it.refs().covers(span.indices()) && span.indices().all(|index| it.piece(index).is_some())
        })
    }

    /// Counts one more ref to each of these objects, which this process owns.
    pub fn add_own_refs(&mut self, spans: &[Span]) {
        spans.iter().for_each(|&span| _ = self.table.add_refs(span));
    }

    pub fn release(&mut self, ctx: &Context, span: Span) {
        // A borrowed record is removed at once, so that a task that has dropped its arguments is seen to have kept nothing.
        if self.table.release(span) {
            self.collect_borrowed(ctx, span.record);
        }
    }

    /// Exchanges one ref to each object for a weak ref.
    pub fn weaken(&mut self, ctx: &Context, spans: &[Span]) {
        spans.iter().for_each(|span| _ = self.add_ref(ctx, span.weak()));
        self.release_all(ctx, spans);
    }

    /// Releasing late is always safe, so the end of a long list goes on a worklist.
    pub fn release_all(&mut self, ctx: &Context, spans: &[Span]) {
        let (now, later) = spans.split_at(spans.len().min(BUDGET));
        now.iter().for_each(|&span| self.release(ctx, span));
        self.table.release_later(later.iter().copied());
    }

    pub fn has_refs_to_release(&self) -> bool {
        self.table.has_refs_to_release()
    }

    pub fn release_one(&mut self, ctx: &Context) {
        if let Some(span) = self.table.next_to_release() {
            self.release(ctx, span);
        }
    }

    /// Keeps objects that the caller has refs to alive, until [`Self::stop_keeping_alive`] is given the same list.
    pub fn keep_alive(&mut self, ctx: &Context, spans: &[Span]) {
        if Self::pins_list(spans) { self.table.pin_list(spans) } else { self.add_refs(ctx, spans) }
    }

    pub fn stop_keeping_alive(&mut self, ctx: &Context, spans: &[Span]) {
        if Self::pins_list(spans) { self.table.unpin_list(spans) } else { self.release_all(ctx, spans) }
    }

    /// Whether [`Self::keep_alive`] pins the records of this list, and so adds nothing to their counts.
    pub fn pins_list(spans: &[Span]) -> bool {
        spans.len() >= PIN_LISTS_FROM
    }

    /// Keeps alive every object of the record that has a ref now.
    pub fn pin(&mut self, id: RecordId) {
        self.table.pin(id);
    }

    pub fn unpin(&mut self, id: RecordId) {
        self.table.unpin(id);
    }

    /// Says that this many pins on each of these records are now needed only for the `wanted` indices.
    pub fn release_early(&mut self, pins: impl Iterator<Item = (RecordId, u32)>, wanted: impl Iterator<Item = u32>) {
        let mut release = EarlyRelease::except(wanted);
        for (id, pins) in pins {
            if self.owns(id) {
                self.table.release_early(id, pins, &mut release);
            }
        }
    }

    pub fn unpin_later(&mut self, records: impl IntoIterator<Item = RecordId>) {
        self.table.unpin_later(records);
    }

    pub fn has_records_to_unpin(&self) -> bool {
        self.table.has_records_to_unpin()
    }

    pub fn unpin_one(&mut self) {
        self.table.unpin_one();
    }

    /// Keeps an owned record, though not its replicas, for the sake of a task that may have to be run again.
    pub fn add_lineage_ref(&mut self, id: RecordId) {
        self.table.add_lineage_ref(id);
    }

    pub fn release_lineage_ref(&mut self, id: RecordId) {
        self.table.release_lineage_ref(id);
    }

    /// Has the garbage collector look at the record, because something that kept it may have gone.
    pub fn mark_for_gc(&mut self, id: RecordId) {
        self.table.mark_for_gc(id);
    }

    /// Has Python release the refs that only its reference cycles hold. Returns `false` if that was done too recently.
    pub fn request_cycle_collection(&mut self, ctx: &mut Context) -> bool {
        let is_due = ctx.now() >= self.next_cycle_collection_at;
        if is_due {
            self.next_cycle_collection_at = ctx.now() + COLLECT_GARBAGE_EVERY;
            ctx.emit(Effect::CollectGarbage);
        }
        is_due
    }

    pub fn request_cycle_collection_of_borrowers_too(&mut self, ctx: &mut Context) {
        if self.request_cycle_collection(ctx) {
            for borrower in self.borrowers.iter() {
                if ctx.has_credit(borrower) {
                    ctx.send_to_owner(borrower, OwnerToOwner::CollectGarbage);
                }
            }
        }
    }

    /// Notes a result if these refs inside it may close a cycle. Any other ref is to something older than what has it, so
    /// each cycle has a result with a ref to something newer. A value may have joined a run of puts at any time.
    pub(super) fn note_cycle_candidate(&mut self, ctx: &Context, id: RecordId, inside: &[Span]) {
        let may_be_newer = |it: RecordId| {
            it.serial > id.serial || (it.is_run_of_puts() && self.get(it).is_some_and(Record::has_refs_inside))
        };
        let may_close_one = |span: &Span| span.record.owner == ctx.id() && may_be_newer(span.record);
        if id.owner == ctx.id() && self.cycle_candidates.back() != Some(&id) && inside.iter().any(may_close_one) {
            self.cycle_candidates.push_back(id);
        }
    }

    /// Notes an inherited record that has one of the driver's own refs inside, since nothing orders those two.
    pub(super) fn note_inherited_cycle_candidate(&mut self, ctx: &Context, id: RecordId) {
        if self.table[id].nested_refs().iter().flat_map(|(_, spans)| spans).any(|span| span.record.owner == ctx.id()) {
            self.cycle_candidates.push_back(id);
        }
    }

    pub fn cycle_candidate_count(&self) -> usize {
        self.cycle_candidates.len()
    }

    /// Returns the candidate whose turn it is, and queues it again. One that has been freed is dropped instead.
    pub fn next_cycle_candidate(&mut self) -> Option<RecordId> {
        let id = self.cycle_candidates.pop_front().filter(|&id| self.get(id).is_some_and(Record::has_refs_inside))?;
        self.cycle_candidates.push_back(id);
        Some(id)
    }

    pub fn has_gc_candidates(&self) -> bool {
        self.table.has_gc_candidates()
    }

    /// Looks at one record that may be garbage. Returns it if this process owns it and it has no refs or pins. The caller
    /// then calls [`Self::free`], unless a task or an actor still needs the record. A living actor's weak handles do
    /// not count as refs here.
    pub fn next_unreferenced(&mut self, ctx: &Context) -> Option<RecordId> {
        let id = self.table.next_gc_candidate()?;
        match self.table.get(id)? {
            _ if !self.owns(id) => self.collect_borrowed(ctx, id),
            record if record.is_pinned() => {}
            record if record.is_living_actor() && !record.refs().contains(0) => return Some(id),
            record if record.has_refs() => self.table.trim_at_next_tick(id),
            _ => return Some(id),
        }
        None
    }

    /// Frees an owned record's value or replicas. Returns whether the record was removed too. It stays while the lineage
    /// of another record names it.
    pub fn free(&mut self, ctx: &mut Context, id: RecordId) -> bool {
        self.unavailable.remove(id);
        self.kept_arguments.take(id);
        if !self.kept_arguments.former.is_empty()
            && let Some(former) = self.kept_arguments.former.remove(&id)
        {
            self.table.delete_replicas(ctx, id, former);
        }
        let may_remove = self.table.free(ctx, id);
        if may_remove {
            self.remove(id);
        }
        may_remove
    }

    /// Removes a borrowed record that nothing needs any more. If its owner must be told first, that is arranged instead.
    pub(super) fn collect_borrowed(&mut self, ctx: &Context, id: RecordId) {
        let record = &self.table[id];
        if record.has_refs() || record.is_pinned() || record.has_registered_borrows() {
            return self.borrowed.on_released(id);
        }
        if record.is_ready() {
            self.known_ready.insert(id);
        }
        self.borrowed.on_removed(id, counting_process(ctx, id, record));
        self.unavailable.remove(id);
        self.remove(id);
    }

    fn remove(&mut self, id: RecordId) {
        self.forget_provisional(id);
        self.blocked.unblock(id);
        self.kept_arguments.take(id);
        self.delayed.set(id, None);
        if self.table.remove(id) {
            self.events.push_back(ObjectEvent::ActorHandleRemoved(id));
        }
    }

    /// Frees the pieces that nobody refers to, in the records that still have some refs. A piece that has only weak refs
    /// stays, and the refs inside it become weak in their turn.
    pub fn trim_records(&mut self, ctx: &mut Context) {
        let mut compactions = Compactions::default();
        for (id, only_on) in self.table.take_records_to_trim() {
            if !self.table.get(id).is_some_and(Record::has_refs) {
                continue;
            }
            let has_released_any = self.table.trim(id, only_on, &mut compactions);
            let weakened = self.table[id].weaken_nested_refs();
            self.weaken(ctx, &weakened);
            if has_released_any || !weakened.is_empty() {
                self.on_saved_record_changed(id);
            }
            if self.unavailable.contains(id) {
                self.unavailable.examine_soon(id);
            }
        }
        compactions.send(ctx);
    }

    pub fn has_deletions_for_next_tick(&self) -> bool {
        self.table.replicas().has_deletions_for_next_tick()
    }

    pub fn make_deletions_due(&mut self) {
        self.table.make_deletions_due();
    }

    pub fn has_due_deletions(&self) -> bool {
        self.table.replicas().has_due_deletions()
    }

    pub fn send_one_deletion(&mut self, ctx: &mut Context) {
        self.table.send_one_deletion(ctx);
    }
}
