//! Caches fetched pieces that other readers on this node may want too. Objects never change, so an entry is never stale.
//! A small piece is evicted when it has not been used for a while, and a large one is left to `shared_pieces`.
//!
//! As in the 2Q algorithm, a scan does not fill the cache. The pieces of a scan are kept on probation, under a small
//! limit, unless they are asked for a second time.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;

use super::gather::GatherIndex;
use super::shared_pieces::SharedPieces;
use crate::Map;
use crate::protocol::ids::ObjectId;
use crate::protocol::time::Time;
use crate::protocol::timing::{KEEP_CACHED_FOR, TICK};
use crate::protocol::wire::SHARE_FROM_BYTES;

const PROBATION_BYTES: u64 = 16 << 20;

/// A tiny piece takes more than its size: its entries here, in tables that may be half empty, and its buffer's header.
fn charge(piece: &Bytes) -> u64 {
    piece.len().max(512) as u64
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum CacheAdmission {
    AtOnce,
    OnProbation,
}

#[derive(Debug)]
pub(super) struct Cache {
    capacity: u64,
    bytes: u64,
    /// Each piece, with the time of its last use.
    pieces: Map<ObjectId, (Bytes, Time)>,
    /// The latest pieces that came on probation, oldest first, each with its size.
    probation: VecDeque<(ObjectId, u64)>,
    probation_bytes: u64,
    /// When each piece of a scan came, for as long as the piece has been asked for only once. The piece may have been
    /// evicted since.
    asked_once: Map<ObjectId, Time>,
    /// The pieces that are being pulled, and the gathers that wait for each.
    awaited: Map<ObjectId, Vec<GatherIndex>>,
    pub shared: SharedPieces,
}

impl Cache {
    pub fn new(capacity: u64) -> Self {
        let (pieces, probation, asked_once, awaited) = Default::default();
        Self {
            capacity,
            bytes: 0,
            pieces,
            probation,
            probation_bytes: 0,
            asked_once,
            awaited,
            shared: SharedPieces::new(capacity),
        }
    }

    pub fn bytes(&self) -> u64 {
        self.bytes + self.shared.idle_bytes()
    }

    pub fn get(&mut self, now: Time, object: ObjectId) -> Option<Bytes> {
        let Some((piece, used_at)) = self.pieces.get_mut(&object) else { return self.shared.get(now, object) };
        *used_at = now;
        self.asked_once.remove(&object);
        let piece = piece.clone();
        if piece.len() >= SHARE_FROM_BYTES {
            self.remove(object);
            self.shared.insert(now, object, piece.clone(), true);
        }
        Some(piece)
    }

    /// Adds a waiter to a piece that is being pulled. Returns false, and does nothing, if the piece is not being
    /// pulled.
    pub fn join(&mut self, object: ObjectId, target: GatherIndex) -> bool {
        self.awaited.get_mut(&object).map(|targets| targets.push(target)).is_some()
    }

    /// Returns whether an earlier scan has lately read this piece.
    pub fn was_asked_for(&self, object: ObjectId) -> bool {
        self.asked_once.contains_key(&object)
    }

    pub fn expect(&mut self, object: ObjectId, target: GatherIndex) {
        self.awaited.insert(object, vec![target]);
    }

    /// Ends the pull of a piece, and returns the gathers that were waiting for it.
    pub fn arrived(
        &mut self,
        now: Time,
        object: ObjectId,
        piece: Option<&Bytes>,
        admission: CacheAdmission,
    ) -> Vec<GatherIndex> {
        let waiting = self.awaited.remove(&object).unwrap_or_default();
        let Some(piece) = piece else { return waiting };
        self.remove(object);
        let was_asked_before = self.asked_once.remove(&object).is_some() || waiting.len() > 1;
        let is_on_probation = admission == CacheAdmission::OnProbation && !was_asked_before;
        if piece.len() >= SHARE_FROM_BYTES && !is_on_probation {
            self.shared.insert(now, object, piece.clone(), was_asked_before);
        } else if self.bytes < self.capacity {
            self.bytes += charge(piece);
            self.pieces.insert(object, (piece.clone(), now));
            if is_on_probation {
                self.put_on_probation(now, object, charge(piece));
            }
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
        self.shared.remove(object);
        self.bytes -= self.pieces.remove(&object).map_or(0, |(piece, _)| charge(&piece));
    }

    pub fn expire(&mut self, now: Time) {
        // A full cache keeps only what is in use, to let new pieces in.
        self.evict_small(now, if self.bytes < self.capacity { KEEP_CACHED_FOR } else { TICK });
    }

    pub fn evict_unused(&mut self, now: Time, unused_for: Duration) {
        self.shared.review_mappings(now.earlier_by(unused_for));
        self.shared.evict_unused(now, unused_for);
        self.evict_small(now, unused_for);
    }

    fn evict_small(&mut self, now: Time, unused_for: Duration) {
        self.pieces.retain(|_, (_, used_at)| now - *used_at < unused_for);
        self.bytes = self.pieces.values().map(|(piece, _)| charge(piece)).sum();
        self.pieces.shrink_to(2 * self.pieces.len());
        if self.pieces.is_empty() {
            (self.probation, self.probation_bytes) = Default::default();
        }
        self.asked_once.retain(|_, came_at| now - *came_at < KEEP_CACHED_FOR);
        self.asked_once.shrink_to(2 * self.asked_once.len());
    }

    pub fn waiting_targets(&self) -> impl Iterator<Item = GatherIndex> {
        self.awaited.values().flatten().copied()
    }

    /// `being_pulled` lists the piece of each shared pull that is under way.
    pub fn check_invariants(&self, being_pulled: impl Iterator<Item = ObjectId>) {
        let bytes: u64 = self.pieces.values().map(|(piece, _)| charge(piece)).sum();
        assert_eq!(self.bytes, bytes, "the cache has miscounted its bytes");
        self.shared.check_invariants();
        let being_pulled: Vec<ObjectId> = being_pulled.collect();
        let is_one_each =
            being_pulled.len() == self.awaited.len() && being_pulled.iter().all(|it| self.awaited.contains_key(it));
        assert!(is_one_each, "an awaited piece does not have exactly one shared pull");
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::node::reader::request::tests::request;

    #[test]
    fn a_scan_leaves_little_in_the_cache_unless_it_is_repeated() {
        let (mut cache, piece) = (Cache::new(1 << 30), Bytes::from(vec![0; 1 << 20]));
        let mut scan = || {
            for object in (0..100).map(|serial| request(serial, 0).object()) {
                if cache.get(Time(0), object).is_none() {
                    cache.arrived(Time(0), object, Some(&piece), CacheAdmission::OnProbation);
                }
            }
            cache.bytes()
        };
        assert_eq!([scan(), scan()], [PROBATION_BYTES, 100 << 20]);
    }
}
