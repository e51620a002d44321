//! Counting refs. A record whose count may have run out is only noted here, and is looked at later, under the budget.

use std::collections::VecDeque;

use super::record::{Record, State};
use super::take_next;
use crate::owner::inheritance::lookup::Lender;
use crate::owner::{Hints, Owner};
use crate::protocol::failure::{Loss, lost};
use crate::protocol::ids::{RecordId, Span};
use crate::protocol::outcome::Outcome;
use crate::{BUDGET, Set};

/// A hint that carried a larger value would cost more than the question that it saves.
const HINT_VALUE_BYTES: usize = 256;
/// A longer list of workers' records is most likely a column of an exchange. Every column names the same records, so it
/// costs the driver far less to tell each worker once where they are than to say so in the arguments of every task.
const MOST_HINTS_FROM_DRIVER: usize = 64;
/// A very long list is given its hints in several parts.
const LISTS_REMEMBERED: usize = 4;

#[derive(Debug, Default)]
pub(crate) struct Lifetimes {
    pub to_release: Vec<Span>,
    /// Records that may have nothing left to live for.
    pub unsettled: VecDeque<RecordId>,
    /// Records that have lost some refs, but not all.
    pub thinned: Set<RecordId>,
    /// The bytes of our own values that are in our own memory.
    pub held_bytes: usize,
    /// The latest long lists of records that were passed on with the hint `all_from_driver`.
    lists_found_at_driver: VecDeque<Vec<RecordId>>,
}

impl Lifetimes {
    pub fn has_work(&self) -> bool {
        !self.unsettled.is_empty() || !self.to_release.is_empty()
    }

    pub fn unsettle(&mut self, record: RecordId) {
        if self.unsettled.back() != Some(&record) {
            self.unsettled.push_back(record);
        }
    }
}

impl Owner {
    /// Counts one more ref to each object: for refs that were just unpickled, with the hints made for them.
    pub fn acquire(&mut self, spans: &[Span], hints: Hints) {
        self.hold(spans);
        if hints.all_from_driver {
            self.borrow_all_from_driver(spans);
        }
        hints.from_creators.0.into_iter().for_each(|(record, outcome)| self.learn(record, outcome));
        hints.from_driver.0.into_iter().for_each(|(record, outcome)| self.borrow_from_driver(record, outcome));
    }

    pub(crate) fn hold(&mut self, spans: &[Span]) {
        for span in spans {
            let owned = self.owns(span.record);
            let new = !self.records.contains_key(&span.record);
            if new {
                let state = match span.record {
                    _ if owned => State::Failed(lost(span.first(), Loss::Freed)),
                    record if is_always_with_owner(record) => State::WithOwner,
                    _ => State::Pending,
                };
                self.records.insert(span.record, Record { state, ..Record::default() });
            }
            let record = &mut self.records[&span.record];
            let widens = !owned && !record.refs.covers(span.indices());
            record.refs.add(span.indices());
            if widens {
                self.holds.note(span.record, new);
                if new && !span.record.owner.is_driver() {
                    self.on_borrowed_from_worker(span.record);
                }
            }
        }
    }

    /// Makes a record of our own, with one count on each of its objects.
    pub(crate) fn create(&mut self, id: RecordId, pieces: u32) -> &mut Record {
        let record = self.records.insert(id, Record::default());
        record.refs.add(0..pieces);
        record
    }

    pub fn release(&mut self, span: Span) {
        let Some(record) = self.records.get_mut(&span.record) else { return };
        if record.pins > 0 {
            return record.rare().dropped.add(span.indices());
        }
        record.refs.subtract(span.indices(), 1);
        if record.refs.is_empty() && span.record.owner != self.id && record.lender != Lender::Nobody {
            // At once, so that a task that has dropped its arguments is seen to have kept nothing.
            self.settle_borrowed(span.record);
        } else if !record.refs.covers(span.indices()) {
            self.lifetimes.unsettle(span.record);
        }
    }

    /// Letting go late is always safe, so a long list goes under the budget.
    pub(crate) fn release_all(&mut self, spans: &[Span]) {
        let (now, later) = spans.split_at(spans.len().min(BUDGET));
        now.iter().for_each(|&span| self.release(span));
        self.lifetimes.to_release.extend(later);
    }

    pub(crate) fn release_one(&mut self) -> bool {
        take_next(&mut self.lifetimes.to_release).map(|span| self.release(span)).is_some()
    }

    /// What to send along with these refs. Hints differ between attempts, so keep them out of tasks' results.
    pub fn hints(&mut self, spans: &[Span]) -> Hints {
        let records = || spans.chunk_by(|left, right| left.record == right.record).map(|spans| spans[0].record);
        let all_from_driver = self.are_all_found_at_driver(records().filter(|id| !id.owner.is_driver()));
        let mut hints = Hints { all_from_driver, ..Hints::default() };
        for id in records().filter(|id| id.owner.is_driver() || !hints.all_from_driver) {
            let is_worth_a_hint = |_: &&Record| !is_always_with_owner(id) && !self.recovery.is_troubled(id);
            let Some(record) = self.records.get(&id).filter(is_worth_a_hint) else { continue };
            match (record.outcome_for_borrower(), self.driver_stands_in_for(record)) {
                (None | Some(Outcome::Failed(_)), _) => {}
                (Some(outcome), true) => hints.from_driver.0.extend(fits_in_a_hint(record).then_some((id, outcome))),
                (Some(Outcome::Value(_)), false) if !fits_in_a_hint(record) => {
                    hints.from_creators.0.push((id, Outcome::WithOwner));
                }
                (Some(outcome), false) => hints.from_creators.0.push((id, outcome)),
            }
        }
        hints
    }

    /// Whether this is a long list of workers' records, and the driver stands in for all of them.
    fn are_all_found_at_driver(&mut self, records: impl Iterator<Item = RecordId> + Clone) -> bool {
        if records.clone().nth(MOST_HINTS_FROM_DRIVER).is_none() {
            return false;
        }
        // At the driver the answer stays true, and comparing two lists is far quicker than looking each record up.
        let checked = &self.lifetimes.lists_found_at_driver;
        if checked.iter().any(|list| list.iter().copied().eq(records.clone())) {
            return true;
        }
        let is_found = |id| self.records.get(&id).is_some_and(|it| self.driver_stands_in_for(it) && fits_in_a_hint(it));
        let all_are_found = records.clone().all(is_found);
        if all_are_found && self.id.is_driver() {
            self.lifetimes.lists_found_at_driver.truncate(LISTS_REMEMBERED - 1);
            self.lifetimes.lists_found_at_driver.push_front(records.collect());
        }
        all_are_found
    }
}

/// Whether all that a reader needs to know of the record is small, and does not depend on its owner.
fn fits_in_a_hint(record: &Record) -> bool {
    match &record.state {
        State::Value(piece) => piece.len() <= HINT_VALUE_BYTES,
        state => matches!(state, State::Stored(_)),
    }
}

/// A driver's run of puts was saved in its memory before anyone had its id, and stays there, so nobody need ask about
/// it. A worker's run moves to the store if a task returns a ref to it.
fn is_always_with_owner(id: RecordId) -> bool {
    id.is_run_of_puts() && id.owner.is_driver()
}
