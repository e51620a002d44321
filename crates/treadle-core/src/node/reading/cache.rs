//! Pieces fetched from elsewhere that others here may want too. Objects never change, so nothing here is ever stale,
//! and no owner needs to know: an entry simply goes when it has not been used for a while.
//!
//! As in the 2Q algorithm, a scan does not fill the cache: its pieces are kept on probation, under a small limit, unless
//! they are asked for a second time.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;

use super::gather::GatherIndex;
use crate::Map;
use crate::protocol::ids::{NodeId, ObjectId};
use crate::protocol::time::Time;
use crate::protocol::timing::TICK;

const KEEP_FOR: Duration = Duration::from_secs(5);
/// How many readers of a large piece are served by one node before later ones are sent to them.
const FAN_OUT: usize = 2;

const PROBATION_BYTES: u64 = 16 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Admission {
    AtOnce,
    OnProbation,
}

#[derive(Debug)]
pub(crate) struct Cache {
    capacity: u64,
    bytes: u64,
    pieces: Map<ObjectId, (Bytes, Time)>,
    /// The latest pieces that came on probation, oldest first, each with its size.
    probation: VecDeque<(ObjectId, u64)>,
    probation_bytes: u64,
    /// When each piece of a scan came, for as long as it has been asked for only once. It may have been evicted since.
    asked_once: Map<ObjectId, Time>,
    /// Pieces on their way, and who is waiting for each.
    awaited: Map<ObjectId, Vec<GatherIndex>>,
    /// The nodes that have lately asked us for a large piece, in order.
    readers: Map<ObjectId, (Vec<NodeId>, Time)>,
}

impl Cache {
    pub fn new(capacity: u64) -> Self {
        let (pieces, probation, asked_once, awaited, readers) = Default::default();
        Self { capacity, bytes: 0, pieces, probation, probation_bytes: 0, asked_once, awaited, readers }
    }

    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    pub fn get(&mut self, now: Time, object: ObjectId) -> Option<Bytes> {
        let (piece, used_at) = self.pieces.get_mut(&object)?;
        *used_at = now;
        self.asked_once.remove(&object);
        Some(piece.clone())
    }

    /// Returns false, and does nothing, if the piece is not on its way.
    pub fn join(&mut self, object: ObjectId, target: GatherIndex) -> bool {
        self.awaited.get_mut(&object).map(|targets| targets.push(target)).is_some()
    }

    pub fn expect(&mut self, object: ObjectId, target: GatherIndex) {
        self.awaited.insert(object, vec![target]);
    }

    /// Returns who was waiting. The last piece in may overfill the cache, so that any one object can be shared.
    pub(super) fn arrived(
        &mut self,
        now: Time,
        object: ObjectId,
        piece: Option<&Bytes>,
        admission: Admission,
    ) -> Vec<GatherIndex> {
        let waiting = self.awaited.remove(&object).unwrap_or_default();
        let Some(piece) = piece.filter(|_| self.bytes < self.capacity) else { return waiting };
        self.remove(object);
        self.bytes += piece.len() as u64;
        self.pieces.insert(object, (piece.clone(), now));
        let was_asked_before = self.asked_once.remove(&object).is_some() || waiting.len() > 1;
        if admission == Admission::OnProbation && !was_asked_before {
            self.put_on_probation(now, object, piece.len() as u64);
        }
        waiting
    }

    fn put_on_probation(&mut self, now: Time, object: ObjectId, bytes: u64) {
        self.asked_once.insert(object, now);
        self.probation.push_back((object, bytes));
        self.probation_bytes += bytes;
        let limit = PROBATION_BYTES.min(self.capacity / 2);
        while let Some((oldest, bytes)) = self.probation.pop_front_if(|_| self.probation_bytes > limit) {
            self.probation_bytes -= bytes;
            if self.asked_once.contains_key(&oldest) {
                self.remove(oldest);
            }
        }
    }

    pub fn remove(&mut self, object: ObjectId) {
        self.bytes -= self.pieces.remove(&object).map_or(0, |(piece, _)| piece.len() as u64);
    }

    /// Who should serve this reader, if not us. Readers form a tree, so no node sends a hot piece more than twice.
    pub fn redirect(&mut self, now: Time, object: ObjectId, reader: NodeId) -> Option<NodeId> {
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
        if self.pieces.is_empty() {
            (self.probation, self.probation_bytes) = Default::default();
        }
        self.asked_once.retain(|_, came_at| now - *came_at < KEEP_FOR);
        self.asked_once.shrink_to(2 * self.asked_once.len());
        self.readers.retain(|_, (_, asked_at)| now - *asked_at < KEEP_FOR);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::node::reading::request::tests::request;

    #[test]
    fn a_scan_leaves_little_in_the_cache_unless_it_is_repeated() {
        let (mut cache, piece) = (Cache::new(1 << 30), Bytes::from(vec![0; 1 << 20]));
        let mut scan = || {
            for object in (0..100).map(|serial| request(serial, 0).object()) {
                if cache.get(Time(0), object).is_none() {
                    cache.arrived(Time(0), object, Some(&piece), Admission::OnProbation);
                }
            }
            cache.bytes()
        };
        assert_eq!([scan(), scan()], [PROBATION_BYTES, 100 << 20]);
    }
}
