//! Long lists of refs that share their pins. Every reducer of a shuffle is passed a list that names the same records, so one
//! pin on each record can stand for all of those lists.

use std::iter;

use crate::protocol::ids::{RecordId, Span};

const MOST_SHARED_LISTS: usize = 4;

#[derive(Debug, Default)]
pub(super) struct PinnedLists {
    /// Each list here has one pin on each of its records, which stands for as many equal lists as its count says. No two
    /// lists are equal, and no count is zero.
    shared: Vec<(Vec<RecordId>, usize)>,
}

impl PinnedLists {
    /// Counts a list. Returns whether the caller must pin its records.
    pub fn add(&mut self, spans: &[Span]) -> bool {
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
    /// whether this list shared its pins or found no room here.
    pub fn remove(&mut self, spans: &[Span]) -> bool {
        let Some(position) = self.position_of(spans) else { return true };
        self.shared[position].1 -= 1;
        let was_last = self.shared[position].1 == 0;
        if was_last {
            self.shared.swap_remove(position);
        }
        was_last
    }

    pub fn records(&self) -> impl Iterator<Item = RecordId> {
        self.shared.iter().flat_map(|(records, _)| records).copied()
    }

    fn position_of(&self, spans: &[Span]) -> Option<usize> {
        let is_same = |list: &[RecordId]| {
            list.len() == spans.len() && iter::zip(list, spans).all(|(id, span)| *id == span.record)
        };
        self.shared.iter().position(|(list, _)| is_same(list))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::owner::samples::sample_record;

    #[test]
    fn a_lists_records_are_pinned_for_exactly_as_long_as_any_equal_list_is_counted() {
        const LISTS: usize = MOST_SHARED_LISTS + 2;
        let column =
            |list: usize, index: u32| [0, list as u64 + 1].map(|serial| sample_record(serial).object(index).span());
        let (mut lists, mut counted, mut pinned) = (PinnedLists::default(), [0_u32; LISTS], [0_u32; LISTS]);
        for step in 0..10_000_u32 {
            let scrambled = (step.wrapping_mul(step).wrapping_mul(0x9e37_79b9) >> 16) as usize;
            let list = scrambled % LISTS;
            if counted[list] == 0 || (scrambled / LISTS).is_multiple_of(3) {
                counted[list] += 1;
                pinned[list] += u32::from(lists.add(&column(list, step)));
            } else {
                counted[list] -= 1;
                pinned[list] -= u32::from(lists.remove(&column(list, step)));
            }
            assert_eq!(pinned[list] > 0, counted[list] > 0);
        }
    }
}
