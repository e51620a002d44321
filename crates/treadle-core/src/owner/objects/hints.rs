//! Hints: the known outcomes that travel with refs to another process, so that the receiver need not ask for them.

use super::Objects;
use super::heirs::driver_stands_in_for;
use super::state::table::{HeirStatus, Record, RecordState, is_always_with_owner};
use crate::owner::session::Context;
use crate::owner::types::Hints;
use crate::protocol::ids::{RecordId, Span};
use crate::protocol::message::Sources;
use crate::protocol::outcome::Outcome;

/// A hint that carried a larger value would cost more than the request that it saves.
const MOST_HINT_VALUE_BYTES: usize = 256;
/// A longer list of workers' records is most likely one reducer's column of a shuffle. Every column names the same records,
/// so it costs the driver far less to tell each worker once where they are than to say so in the arguments of every task.
const MOST_HINTS_FROM_DRIVER: usize = 64;

impl Objects {
    /// Returns what this process knows of these objects' outcomes, to be sent along with refs to them.
    pub fn hints(&mut self, ctx: &Context, spans: &[Span]) -> Hints {
        let records = || spans.chunk_by(|left, right| left.record == right.record).map(|spans| spans[0].record);
        let all_from_driver = self.are_all_found_at_driver(ctx, records().filter(|id| !id.owner.is_driver()));
        let mut hints = Hints { all_from_driver, ..Hints::default() };
        for id in records().filter(|id| id.owner.is_driver() || !all_from_driver) {
            let Some(record) = self.get(id).filter(|_| !is_always_with_owner(id)) else { continue };
            let outcome = record.outcome_for_borrower().filter(|_| !self.unavailable.contains(id));
            match (outcome, driver_stands_in_for(ctx, record)) {
                (None | Some(Outcome::Failed(_)), _) => hints.ready.extend(self.is_known_to_be_ready(id).then_some(id)),
                (Some(_), true) if !fits_in_a_hint(record) => hints.ready.push(id),
                (Some(outcome), true) => hints.from_driver.0.push((id, outcome)),
                (Some(Outcome::Value(_) | Outcome::Values(_)), false) if !fits_in_a_hint(record) => {
                    hints.from_creators.0.push((id, Outcome::WithOwner));
                }
                (Some(outcome), false) => hints.from_creators.0.push((id, outcome)),
            }
        }
        hints
    }

    /// Whether this is a long list of workers' records, and the driver stands in for all of them.
    fn are_all_found_at_driver(&mut self, ctx: &Context, records: impl Iterator<Item = RecordId> + Clone) -> bool {
        if records.clone().nth(MOST_HINTS_FROM_DRIVER).is_none() {
            return false;
        }
        // In the driver the answer stays true, and comparing two lists is far quicker than looking each record up.
        if self.lookups.is_list_found_at_driver(records.clone()) {
            return true;
        }
        let is_found = |id| self.get(id).is_some_and(|it| driver_stands_in_for(ctx, it) && fits_in_a_hint(it));
        let all_are_found = records.clone().all(is_found);
        if all_are_found && ctx.is_driver() {
            self.lookups.remember_list_found_at_driver(records.collect());
        }
        all_are_found
    }

    /// Counts refs that have just arrived from another process, and takes in the hints that came with them.
    pub fn acquire(&mut self, ctx: &Context, spans: &[Span], hints: Hints) {
        self.add_refs(ctx, spans);
        if hints.all_from_driver && !ctx.is_driver() {
            self.borrow_all_from_driver(ctx, spans);
        }
        hints.ready.into_iter().for_each(|id| self.known_ready.insert(id));
        hints.from_creators.0.into_iter().for_each(|(id, outcome)| self.learn_outcome(ctx, id, outcome));
        hints.from_driver.0.into_iter().for_each(|(id, outcome)| self.borrow_from_driver(ctx, id, outcome));
        if spans.len() > ctx.scale().of(MOST_HINTS_FROM_DRIVER) && !ctx.is_driver() {
            self.recall_locations(ctx, spans);
        }
    }

    /// A column of a shuffle has no hints for the maps that had not ended when it was passed. But this worker's last task
    /// was most likely given another column of the same maps.
    fn recall_locations(&mut self, ctx: &Context, spans: &[Span]) {
        self.lookups.note_cache_use(ctx.now());
        for id in spans.iter().map(|span| span.record).filter(|id| id.owner.is_driver()) {
            if let Some(outcome) = self.lookups.cached(id) {
                self.learn_outcome(ctx, id, outcome.clone());
            }
        }
    }

    /// Takes in the outcomes that this process has subscribed to.
    pub fn on_outcomes(&mut self, ctx: &Context, outcomes: Sources) {
        let is_reading_columns = self.lookups.is_cache_in_use(ctx.now());
        for (id, outcome) in outcomes.0 {
            if is_reading_columns && id.owner.is_driver() && matches!(outcome, Outcome::Stored(_)) {
                self.lookups.add_to_cache(ctx.now(), id, outcome.clone());
            }
            self.learn_outcome(ctx, id, outcome);
        }
    }

    /// Takes in a hint from the driver, or from a process that had it from the driver. The borrow is then registered with
    /// the driver too, so a task that is passed refs from a thousand workers deals with none of those workers.
    fn borrow_from_driver(&mut self, ctx: &Context, id: RecordId, outcome: Outcome) {
        if ctx.is_driver() || id.owner == ctx.id() {
            return self.learn_outcome(ctx, id, outcome);
        }
        self.learn_from_heir(id, outcome);
        if self.get(id).is_some_and(|record| !record.has_registered_borrows()) {
            self.move_borrow_to_driver(ctx, id);
        }
    }

    /// Takes in the hint that the driver stands in for every worker that created one of these objects.
    fn borrow_all_from_driver(&mut self, ctx: &Context, spans: &[Span]) {
        self.lookups.note_cache_use(ctx.now());
        for id in spans.iter().map(|span| span.record).filter(|id| !id.owner.is_driver() && id.owner != ctx.id()) {
            let record = &mut self.table[id];
            match self.lookups.cached(id) {
                Some(outcome) => self.borrow_from_driver(ctx, id, outcome.clone()),
                None if matches!(record.state(), RecordState::Pending) && !record.has_registered_borrows() => {
                    record.set_borrowed_state(RecordState::Subscribed);
                    record.set_heir(HeirStatus::Known);
                    self.known_ready.insert(id);
                    self.lookups.ask_about(id, false);
                    self.move_borrow_to_driver(ctx, id);
                }
                None => {}
            }
        }
    }
}

/// Whether all that a reader needs to know of the record is small, and does not depend on the record's owner.
fn fits_in_a_hint(record: &Record) -> bool {
    match record.state() {
        RecordState::Value(piece) => piece.len() <= MOST_HINT_VALUE_BYTES,
        state => matches!(state, RecordState::Stored(_)),
    }
}
