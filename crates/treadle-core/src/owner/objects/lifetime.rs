//! Counting refs. A record whose count may have run out is only noted here, and is looked at later, under the budget.

use std::collections::VecDeque;

use super::record::{Record, State};
use super::take_next;
use crate::failure::{Loss, lost};
use crate::ids::{RecordId, Span};
use crate::message::Sources;
use crate::outcome::Outcome;
use crate::owner::{Hints, Owner};
use crate::{BUDGET, Set};

/// A hint that carried a larger value would cost more than the question that it saves.
const HINT_VALUE_BYTES: usize = 256;

#[derive(Debug, Default)]
pub(crate) struct Lifetimes {
    pub to_release: Vec<Span>,
    /// Records that may have nothing left to live for.
    pub unsettled: VecDeque<RecordId>,
    /// Records that have lost some refs, but not all.
    pub thinned: Set<RecordId>,
    /// The bytes of our own values that are in our own memory.
    pub held_bytes: usize,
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
    /// Counts one more ref to each object: for refs that were just unpickled.
    pub fn acquire(&mut self, spans: &[Span], hints: Hints) {
        self.hold(spans);
        for (record, outcome) in hints.0.0 {
            self.learn(record, outcome);
        }
    }

    pub(crate) fn hold(&mut self, spans: &[Span]) {
        for span in spans {
            let owned = self.owns(span.record);
            let new = !self.records.contains_key(&span.record);
            if new {
                let state = match span.record {
                    _ if owned => State::Failed(lost(span.first(), Loss::Freed)),
                    record if record.is_run_of_puts() => State::WithOwner,
                    _ => State::Pending,
                };
                self.records.insert(span.record, Record { state, ..Record::default() });
            }
            let record = &mut self.records[&span.record];
            let widens = !owned && !record.refs.covers(span.indices());
            record.refs.add(span.indices());
            if widens {
                self.holds.note(span.record, new);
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
        if record.refs.is_empty() && span.record.owner != self.id {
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
    pub fn hints(&self, spans: &[Span]) -> Hints {
        let hint = |spans: &[Span]| {
            let id = Some(spans[0].record).filter(|id| !id.is_run_of_puts())?;
            match self.records.get(&id)?.outcome().filter(|_| !self.recovery.is_troubled(id))? {
                Outcome::Value(piece) if piece.len() > HINT_VALUE_BYTES => Some((id, Outcome::WithOwner)),
                Outcome::Failed(_) => None,
                outcome => Some((id, outcome)),
            }
        };
        Hints(Sources(spans.chunk_by(|left, right| left.record == right.record).filter_map(hint).collect()))
    }
}
