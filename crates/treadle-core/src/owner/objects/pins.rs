//! Keeping whole records alive for a while. A count on an object means splitting a run of its record's tally, whereas
//! a pin is one increment: releases are put aside until the last pin goes. The price is that meanwhile none of the
//! record's pieces is freed.

use std::{iter, mem};

use super::take_next;
use crate::BUDGET;
use crate::owner::Owner;
use crate::protocol::ids::{RecordId, Span};

/// A list this long is most likely a column of an exchange, whose neighbours are wanted just as long.
const LONG_LIST: usize = 16;
const MOST_SHARED_LISTS: usize = 4;

#[derive(Debug, Default)]
pub(crate) struct Pins {
    to_unpin: Vec<RecordId>,
    /// Every column of an exchange names the same records. Each list here has one pin on each of its records, which
    /// stands for as many equal lists as its count says. No two are equal, and no count is zero.
    shared: Vec<(Vec<RecordId>, usize)>,
}

impl Pins {
    pub fn has_work(&self) -> bool {
        !self.to_unpin.is_empty()
    }

    pub fn unpin_later(&mut self, records: impl IntoIterator<Item = RecordId>) {
        self.to_unpin.extend(records);
    }

    /// Counts a long list. Returns whether the caller must pin its records.
    fn add_list(&mut self, spans: &[Span]) -> bool {
        if let Some(position) = self.position_of(spans) {
            self.shared[position].1 += 1;
            return false;
        }
        if self.shared.len() < MOST_SHARED_LISTS {
            self.shared.push((spans.iter().map(|span| span.record).collect(), 1));
        }
        true
    }

    /// Returns whether the caller must unpin the list's records. Equal lists are interchangeable, so it does not matter
    /// whether this is one that shared its pins or one that found no room to.
    fn remove_list(&mut self, spans: &[Span]) -> bool {
        let Some(position) = self.position_of(spans) else { return true };
        self.shared[position].1 -= 1;
        let was_last = self.shared[position].1 == 0;
        if was_last {
            self.shared.swap_remove(position);
        }
        was_last
    }

    fn position_of(&self, spans: &[Span]) -> Option<usize> {
        let is_same = |list: &[RecordId]| {
            list.len() == spans.len() && iter::zip(list, spans).all(|(id, span)| *id == span.record)
        };
        self.shared.iter().position(|(list, _)| is_same(list))
    }
}

impl Owner {
    /// Keeps objects that the caller holds alive for a task or a loan, until `let_go` is given the same list.
    pub(crate) fn keep_alive(&mut self, spans: &[Span]) {
        if spans.len() < LONG_LIST {
            self.hold(spans);
        } else if self.pins.add_list(spans) {
            spans.iter().for_each(|span| self.records[&span.record].pins += 1);
        }
    }

    pub(crate) fn let_go(&mut self, spans: &[Span]) {
        if spans.len() < LONG_LIST {
            return self.release_all(spans);
        }
        if !self.pins.remove_list(spans) {
            return;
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::protocol::ids::{NodeId, OwnerId};

    #[test]
    fn a_lists_records_are_pinned_for_exactly_as_long_as_any_equal_list_is_counted() {
        const LISTS: usize = MOST_SHARED_LISTS + 2;
        let column = |list: usize, index: u32| {
            let owner = OwnerId::worker(NodeId::from_bits(0), 1);
            [0, list as u64 + 1].map(|serial| RecordId { owner, serial, item: 0 }.object(index).span())
        };
        let (mut pins, mut counted, mut pinned) = (Pins::default(), [0_u32; LISTS], [0_u32; LISTS]);
        for step in 0..10_000_u32 {
            let scrambled = (step.wrapping_mul(step).wrapping_mul(0x9e37_79b9) >> 16) as usize;
            let list = scrambled % LISTS;
            if counted[list] == 0 || (scrambled / LISTS).is_multiple_of(3) {
                counted[list] += 1;
                pinned[list] += u32::from(pins.add_list(&column(list, step)));
            } else {
                counted[list] -= 1;
                pinned[list] -= u32::from(pins.remove_list(&column(list, step)));
            }
            assert_eq!(pinned[list] > 0, counted[list] > 0);
        }
    }
}
