//! A run-length encoding for lists of ids. The ids of a large burst of tasks mostly have consecutive serials. A list
//! stays encoded until it is processed, so a million queued ids cost their owner and its node almost nothing.

use serde::{Deserialize, Serialize};

use crate::protocol::ids::{RecordId, Span};

/// An id that contains the serial number of a record.
pub trait Numbered: Copy + Eq {
    /// Returns the corresponding id for the record whose serial is higher by `by`.
    fn later(self, by: u8) -> Self;
}

impl Numbered for RecordId {
    fn later(self, by: u8) -> Self {
        Self { serial: self.serial.wrapping_add(by.into()), ..self }
    }
}

impl Numbered for Span {
    fn later(self, by: u8) -> Self {
        Self { record: self.record.later(by), ..self }
    }
}

/// A list of ids. Each run is its first id and the number of ids that follow. That number is one byte, which bounds how
/// far a frame can expand.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IdRuns<T>(Vec<(T, u8)>);

impl<T: Numbered> IdRuns<T> {
    pub fn of(ids: &[T]) -> Self {
        let mut runs: Vec<(T, u8)> = Vec::new();
        for &id in ids {
            match runs.last_mut() {
                Some((first, more)) if *more < u8::MAX && first.later(*more + 1) == id => *more += 1,
                _ => runs.push((id, 0)),
            }
        }
        Self(runs)
    }

    pub fn count(&self) -> usize {
        self.0.iter().map(|&(_, more)| 1 + usize::from(more)).sum()
    }

    pub fn unfold(&self) -> Vec<T> {
        let mut ids = Vec::with_capacity(self.count());
        self.0.iter().for_each(|&(first, more)| ids.extend((0..=more).map(|by| first.later(by))));
        ids
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::protocol::ids::{NodeId, OwnerId};
    use crate::protocol::wire;

    #[test]
    fn runs_and_strays_come_back_in_order_and_runs_are_short() {
        let owner = OwnerId::worker(NodeId::from_bits(1), 1);
        let serials = (0..1000).chain([7, 7, u64::MAX, 0, 5000]);
        let list: Vec<_> = serials.map(|serial| RecordId { owner, serial, item: u32::from(serial == 300) }).collect();
        let bytes = wire::to_bytes(&IdRuns::of(&list));
        assert!(bytes.len() < 200);
        assert_eq!(wire::from_bytes::<IdRuns<RecordId>>(&bytes).ok().map(|runs| runs.unfold()), Some(list));
    }
}
