//! Pieces fetched from elsewhere that others here may want too. Objects never change, so nothing here is ever stale,
//! and no owner needs to know: an entry simply goes when it has not been used for a while.

use std::time::Duration;

use bytes::Bytes;

use super::gather::Slot;
use crate::Map;
use crate::ids::{NodeId, ObjectId};
use crate::time::Time;
use crate::timing::TICK;

const KEEP_FOR: Duration = Duration::from_secs(5);
/// How many readers of a large piece are served by one node before later ones are sent to them.
const FAN_OUT: usize = 2;

#[derive(Debug)]
pub(crate) struct Cache {
    capacity: u64,
    bytes: u64,
    pieces: Map<ObjectId, (Bytes, Time)>,
    /// Pieces on their way, and who is waiting for each.
    awaited: Map<ObjectId, Vec<Slot>>,
    /// The nodes that have lately asked us for a large piece, in order.
    readers: Map<ObjectId, (Vec<NodeId>, Time)>,
}

impl Cache {
    pub fn new(capacity: u64) -> Self {
        Self { capacity, bytes: 0, pieces: Map::default(), awaited: Map::default(), readers: Map::default() }
    }

    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    pub fn get(&mut self, now: Time, object: ObjectId) -> Option<Bytes> {
        let (piece, used_at) = self.pieces.get_mut(&object)?;
        *used_at = now;
        Some(piece.clone())
    }

    /// Returns false, and does nothing, if the piece is not on its way.
    pub fn join(&mut self, object: ObjectId, slot: Slot) -> bool {
        self.awaited.get_mut(&object).map(|slots| slots.push(slot)).is_some()
    }

    pub fn expect(&mut self, object: ObjectId, slot: Slot) {
        self.awaited.insert(object, vec![slot]);
    }

    /// Returns who was waiting. The last piece in may overfill the cache, so that any one object can be shared.
    pub fn arrived(&mut self, now: Time, object: ObjectId, piece: Option<&Bytes>) -> Vec<Slot> {
        if let Some(piece) = piece.filter(|_| self.bytes < self.capacity) {
            self.remove(object);
            self.bytes += piece.len() as u64;
            self.pieces.insert(object, (piece.clone(), now));
        }
        self.awaited.remove(&object).unwrap_or_default()
    }

    pub fn remove(&mut self, object: ObjectId) {
        self.bytes -= self.pieces.remove(&object).map_or(0, |(piece, _)| piece.len() as u64);
    }

    /// Who should serve this reader, if not us. Readers form a tree, so no node sends a hot piece more than twice.
    pub fn refer(&mut self, now: Time, object: ObjectId, reader: NodeId) -> Option<NodeId> {
        let (readers, asked_at) = self.readers.entry(object).or_default();
        *asked_at = now;
        let position = readers.iter().position(|&known| known == reader).unwrap_or_else(|| {
            readers.push(reader);
            readers.len() - 1
        });
        (position / FAN_OUT).checked_sub(1).map(|parent| readers[parent])
    }

    pub fn expire(&mut self, now: Time) {
        // A full cache keeps only what is in use, to let new pieces in.
        self.drop_unused(now, if self.bytes < self.capacity { KEEP_FOR } else { TICK });
    }

    pub fn drop_unused(&mut self, now: Time, unused_for: Duration) {
        self.pieces.retain(|_, (_, used_at)| now - *used_at < unused_for);
        self.bytes = self.pieces.values().map(|(piece, _)| piece.len() as u64).sum();
        self.pieces.shrink_to(2 * self.pieces.len());
        self.readers.retain(|_, (_, asked_at)| now - *asked_at < KEEP_FOR);
    }
}
