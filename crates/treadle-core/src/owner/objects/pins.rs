//! Keeping whole records alive for a while. A count on an object means splitting a run of its record's tally, whereas
//! a pin is one increment: releases are put aside until the last pin goes. The price is that meanwhile none of the
//! record's pieces is freed.

use std::mem;

use super::take_next;
use crate::BUDGET;
use crate::ids::{RecordId, Span};
use crate::owner::Owner;

/// A list this long is most likely a column of an exchange, whose neighbours are wanted just as long.
const LONG_LIST: usize = 16;

#[derive(Debug, Default)]
pub(crate) struct Pins {
    to_unpin: Vec<RecordId>,
}

impl Pins {
    pub fn has_work(&self) -> bool {
        !self.to_unpin.is_empty()
    }

    pub fn unpin_later(&mut self, records: impl IntoIterator<Item = RecordId>) {
        self.to_unpin.extend(records);
    }
}

impl Owner {
    /// Keeps objects that the caller holds alive for a task or a loan, until `let_go` is given the same list.
    pub(crate) fn keep_alive(&mut self, spans: &[Span]) {
        if spans.len() < LONG_LIST {
            self.hold(spans);
        } else {
            spans.iter().for_each(|span| self.records[&span.record].pins += 1);
        }
    }

    pub(crate) fn let_go(&mut self, spans: &[Span]) {
        if spans.len() < LONG_LIST {
            return self.release_all(spans);
        }
        let (now, later) = spans.split_at(spans.len().min(BUDGET));
        now.iter().for_each(|span| self.unpin(span.record));
        self.pins.to_unpin.extend(later.iter().rev().map(|span| span.record));
    }

    pub(crate) fn unpin_one(&mut self) -> bool {
        take_next(&mut self.pins.to_unpin).map(|id| self.unpin(id)).is_some()
    }

    pub(crate) fn unpin(&mut self, id: RecordId) {
        let record = &mut self.records[&id];
        record.pins -= 1;
        if record.pins == 0 {
            let dropped = record.rare.as_mut().map(|rare| mem::take(&mut rare.dropped)).unwrap_or_default();
            dropped.runs().for_each(|(indices, count)| record.refs.subtract(indices, count));
            if !dropped.is_empty() || record.refs.is_empty() {
                self.lifetimes.unsettle(id);
            }
        }
    }
}
