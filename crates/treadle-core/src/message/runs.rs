//! Lists of ids on the wire, as runs of consecutive serials. A flood's ids mostly come in the order in which they were
//! made, so the one node that relays a million of them to their owner has next to nothing to encode.

use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::ids::{RecordId, Span};

pub(super) trait Numbered: Copy + Eq + Serialize + DeserializeOwned {
    /// The same thing of the record that its owner made this much later.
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

/// Each run is its first id and how many follow. That count is a byte, which bounds what a frame can unfold to.
pub(super) fn serialize<T: Numbered, S: Serializer>(ids: &[T], serializer: S) -> Result<S::Ok, S::Error> {
    let mut runs: Vec<(T, u8)> = Vec::new();
    for &id in ids {
        match runs.last_mut() {
            Some((first, more)) if *more < u8::MAX && first.later(*more + 1) == id => *more += 1,
            _ => runs.push((id, 0)),
        }
    }
    runs.serialize(serializer)
}

pub(super) fn deserialize<'de, T: Numbered, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<T>, D::Error> {
    let runs = Vec::<(T, u8)>::deserialize(deserializer)?;
    let mut ids = Vec::with_capacity(runs.iter().map(|&(_, more)| 1 + usize::from(more)).sum());
    runs.into_iter().for_each(|(first, more)| ids.extend((0..=more).map(|by| first.later(by))));
    Ok(ids)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ids::{NodeId, OwnerId};
    use crate::wire;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct List(#[serde(with = "super")] Vec<RecordId>);

    #[test]
    fn runs_and_strays_come_back_in_order_and_runs_are_short() {
        let owner = OwnerId::worker(NodeId::from_bits(1), 1);
        let serials = (0..1000).chain([7, 7, u64::MAX, 0, 5000]);
        let list = List(serials.map(|serial| RecordId { owner, serial, item: u32::from(serial == 300) }).collect());
        let bytes = wire::to_bytes(&list);
        assert!(bytes.len() < 200);
        assert_eq!(wire::from_bytes::<List>(&bytes).ok(), Some(list));
    }
}
