//! The records that the driver answers for only while their creator is silent.
//!
//! To make a silent creator's result again, the driver may need an input that the creator has freed, or has never given to an
//! heir. And a reader may ask it for a result that it has no ref to. It then keeps a *provisional record*, as if it were an heir
//! with a ref. Its own refs to that record are not registered, because they protect nothing, and a registration that a silent
//! creator cannot confirm would hold up every release.

use super::Objects;
use super::state::table::{HeirStatus, NewBorrow, Record, RecordState};
use crate::Set;
use crate::owner::session::Context;
use crate::protocol::ids::{RecordId, Span};
use crate::protocol::member::Health;

impl Objects {
    /// Counts one more ref to an object of a silent creator, for a task that the driver runs in that creator's place.
    pub fn add_ref_for_stand_in(&mut self, ctx: &Context, span: Span) {
        let id = span.record;
        let is_unregistered = self.get(id).is_none_or(Record::is_abandoned);
        if !is_unregistered {
            self.add_refs_for_rerun(ctx, &[span]);
        } else if self.table.add_refs(span) == Some(NewBorrow::Record) {
            self.borrowed.on_borrowed(ctx, id, NewBorrow::Record);
            self.provisional.insert(id, None);
        }
        self.table[id].set_abandoned(is_unregistered);
        if let Some(saved) = self.standby.get(id) {
            self.learn_from_heir(id, saved.outcome.clone());
        } else if self.table[id].set_heir(HeirStatus::Known) != HeirStatus::Known {
            self.provisional.insert(id, None);
            if self.table[id].is_pending() || matches!(self.table[id].state(), RecordState::WithOwner) {
                self.table[id].set_borrowed_state(RecordState::Freed);
                self.unavailable.insert_if_new(ctx.now(), id);
                self.table.fire_watchers(id);
            }
        }
        self.examine_soon(id);
    }

    /// A reader has missed a record of which the driver has only a standby record. The driver cannot tell when the reader has
    /// finished with it, and so keeps it for as long as the creator is silent.
    pub fn stand_in_for_reader(&mut self, ctx: &Context, id: RecordId) {
        let is_stored = self.standby.get(id).is_some_and(|saved| saved.attempt().is_some());
        let is_kept = self.provisional.get(&id).map_or(self.contains(id), Option::is_some);
        if ctx.is_driver() && ctx.health(id.owner) == Health::GivenUp && is_stored && !is_kept {
            self.add_ref_for_stand_in(ctx, id.span(0..1));
            let span = id.span(0..self.table[id].piece_count());
            self.add_ref_for_stand_in(ctx, span);
            self.release(ctx, id.span(0..1));
            self.provisional.insert(id, Some(span));
        }
    }

    /// Treats like any other borrowed records those whose creators are back or dead, and returns them.
    pub fn end_provisional_records(&mut self, ctx: &Context) -> Set<RecordId> {
        let ended = Vec::from_iter(self.provisional.extract_if(|id, _| ctx.health(id.owner) != Health::GivenUp));
        for &(id, for_readers) in &ended {
            self.table.release_later(for_readers);
            if self.owns(id) {
                continue;
            }
            let record = &mut self.table[id];
            record.set_heir(HeirStatus::Unknown);
            if record.is_freed() {
                record.set_borrowed_state(RecordState::Pending);
                self.unavailable.remove(id);
                self.table.fire_watchers(id);
            }
            self.on_borrowed_from_worker(ctx, id);
        }
        ended.into_iter().map(|(id, _)| id).collect()
    }

    /// Deletes what the driver has made of a provisional record that nothing needs any more.
    pub(super) fn forget_provisional(&mut self, id: RecordId) {
        if !self.provisional.is_empty()
            && self.provisional.remove(&id).is_some()
            && !self.owns(id)
            && self.table[id].set_remade(false)
            && let Some(locations) = self.table[id].locations().cloned()
        {
            self.table.delete_replicas_at_next_tick(id, locations);
        }
    }
}
