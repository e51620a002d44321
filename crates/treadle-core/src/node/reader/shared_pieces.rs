//! Keeps the large pieces that this node has fetched for as long as they are wanted, so that a broadcast object is fetched
//! once.
//!
//! Such a piece is in shared memory. While a local process has it mapped, dropping it would free nothing, and the next reader
//! would be given a second copy. So a mapped piece is always kept, and takes none of the capacity. An *idle* piece, which no
//! process has, is kept while there is room for it and its owner keeps saying that the object has refs. Most pieces are never read
//! again, so those that have been read only once get just the least capacity.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;

use crate::Map;
use crate::protocol::ids::ObjectId;
use crate::protocol::time::Time;
use crate::protocol::timing::{KEEP_CACHED_FOR, REVIEW_SHARED_PIECES_EVERY};

/// Says whether any local process has these bytes mapped.
pub(crate) type IsMapped = fn(&[u8]) -> bool;

#[derive(Debug)]
pub(super) struct SharedPieces {
    entries: Map<ObjectId, Entry>,
    /// The pieces that are not known to be mapped: those that were read once, and those that were read again.
    idle: [Idle; 2],
    last_rank: u64,
    least_capacity: u64,
    capacity: u64,
    next_review_at: Time,
    is_mapped: IsMapped,
}

#[derive(Debug, Default)]
struct Idle {
    /// The least recently used comes first.
    by_rank: BTreeMap<u64, ObjectId>,
    bytes: u64,
}

#[derive(Debug)]
struct Entry {
    piece: Bytes,
    /// The entry's key in `idle`, unless the piece is known to be mapped.
    rank: Option<u64>,
    is_reused: bool,
    used_at: Time,
    wanted_at: Time,
}

impl SharedPieces {
    pub fn new(least_capacity: u64) -> Self {
        let (entries, idle, next_review_at) = Default::default();
        Self {
            entries,
            idle,
            last_rank: 0,
            least_capacity,
            capacity: least_capacity,
            next_review_at,
            is_mapped: |_| false,
        }
    }

    pub fn set_mapping_test(&mut self, is_mapped: IsMapped) {
        self.is_mapped = is_mapped;
    }

    /// Returns what dropping every piece could free.
    pub fn idle_bytes(&self) -> u64 {
        self.idle.iter().map(|idle| idle.bytes).sum()
    }

    fn idle(&self) -> impl Iterator<Item = (ObjectId, &Entry)> {
        self.idle.iter().flat_map(|idle| idle.by_rank.values()).map(|object| (*object, &self.entries[object]))
    }

    pub fn get(&mut self, now: Time, object: ObjectId) -> Option<Bytes> {
        let Entry { piece, .. } = self.take(object)?;
        self.add_idle(now, object, piece.clone(), true);
        Some(piece)
    }

    pub fn insert(&mut self, now: Time, object: ObjectId, piece: Bytes, is_reused: bool) {
        self.take(object);
        self.add_idle(now, object, piece, is_reused);
        self.evict_beyond_capacity();
    }

    pub fn remove(&mut self, object: ObjectId) {
        self.take(object);
    }

    fn add_idle(&mut self, now: Time, object: ObjectId, piece: Bytes, is_reused: bool) {
        self.last_rank += 1;
        let idle = &mut self.idle[usize::from(is_reused)];
        idle.by_rank.insert(self.last_rank, object);
        idle.bytes += piece.len() as u64;
        self.entries
            .insert(object, Entry { piece, rank: Some(self.last_rank), is_reused, used_at: now, wanted_at: now });
    }

    fn take(&mut self, object: ObjectId) -> Option<Entry> {
        let entry = self.entries.remove(&object)?;
        if let Some(rank) = entry.rank {
            let idle = &mut self.idle[usize::from(entry.is_reused)];
            idle.by_rank.remove(&rank);
            idle.bytes -= entry.piece.len() as u64;
        }
        Some(entry)
    }

    /// Takes a piece off the idle list, and drops it unless it turns out to be mapped.
    fn evict(&mut self, object: ObjectId) {
        if let Some(entry) = self.take(object).filter(|entry| (self.is_mapped)(&entry.piece)) {
            self.entries.insert(object, Entry { rank: None, ..entry });
        }
    }

    /// The latest piece may overfill the cache, so that a single object of any size can be shared.
    fn evict_beyond_capacity(&mut self) {
        loop {
            let (is_full, has_too_many_new) =
                (self.idle_bytes() > self.capacity, self.idle[0].bytes > self.least_capacity);
            let oldest = self.idle().find(|(_, entry)| entry.rank != Some(self.last_rank));
            match oldest {
                Some((object, entry)) if is_full || (has_too_many_new && !entry.is_reused) => self.evict(object),
                _ => return,
            }
        }
    }

    /// Counts the pieces that are no longer mapped as idle, and as last used at this time.
    pub fn review_mappings(&mut self, used_at: Time) {
        let is_released = |_: &ObjectId, entry: &mut Entry| entry.rank.is_none() && !(self.is_mapped)(&entry.piece);
        for (object, entry) in self.entries.extract_if(is_released).collect::<Vec<_>>() {
            self.add_idle(used_at, object, entry.piece, entry.is_reused);
        }
    }

    fn evict_where(&mut self, test: impl Fn(&Entry) -> bool) {
        let evicted = Vec::from_iter(self.idle().filter(|(_, entry)| test(entry)).map(|(object, _)| object));
        evicted.into_iter().for_each(|object| self.evict(object));
    }

    /// Drops the idle pieces that have not been read for this long.
    pub fn evict_unused(&mut self, now: Time, unused_for: Duration) {
        self.evict_where(|entry| now - entry.used_at >= unused_for);
    }

    /// Call this at each tick, with the room that the store is not using. It returns the objects whose owners should be
    /// asked whether they still have refs.
    pub fn tick(&mut self, now: Time, unused_room: u64) -> Vec<ObjectId> {
        self.capacity = unused_room.max(self.least_capacity);
        self.evict_beyond_capacity();
        if now < self.next_review_at {
            return Vec::new();
        }
        self.next_review_at = now + REVIEW_SHARED_PIECES_EVERY;
        self.review_mappings(now);
        self.evict_where(|entry| now - entry.wanted_at >= KEEP_CACHED_FOR);
        let fits = self.idle_bytes() <= self.capacity;
        self.idle()
            .filter(|(_, entry)| fits && now - entry.used_at >= REVIEW_SHARED_PIECES_EVERY)
            .map(|(object, _)| object)
            .collect()
    }

    pub fn on_owner_answered(&mut self, now: Time, object: ObjectId, has_refs: bool) {
        match self.entries.get_mut(&object) {
            Some(entry) if has_refs => entry.wanted_at = now,
            _ => self.remove(object),
        }
    }

    pub fn check_invariants(&self) {
        let ranked = self.entries.values().filter(|entry| entry.rank.is_some());
        let bytes: u64 = ranked.clone().map(|entry| entry.piece.len() as u64).sum();
        assert_eq!((self.idle().count(), self.idle_bytes()), (ranked.count(), bytes), "idle pieces are miscounted");
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::node::reader::request::tests::request;
    use crate::protocol::timing::TICK;

    fn object(serial: u64) -> ObjectId {
        request(serial, 0).object()
    }

    /// The piece of object 0 is mapped, and the others are not.
    fn cache_of(count: u64, capacity: u64) -> SharedPieces {
        let mut cache = SharedPieces::new(capacity);
        cache.set_mapping_test(|piece| piece[0] == 0);
        (0..count).for_each(|serial| cache.insert(Time(0), object(serial), vec![serial as u8; 100].into(), false));
        cache
    }

    fn kept(cache: &SharedPieces) -> Vec<u64> {
        cache.check_invariants();
        (0..10).filter(|&serial| cache.entries.contains_key(&object(serial))).collect()
    }

    #[test]
    fn a_mapped_piece_takes_no_room_and_outlasts_a_shortage_until_it_is_released() {
        let mut cache = cache_of(5, 200);
        assert_eq!(kept(&cache), [0, 3, 4]);
        cache.evict_unused(Time(0), Duration::ZERO);
        assert_eq!((kept(&cache), cache.idle_bytes()), (vec![0], 0));
        cache.set_mapping_test(|_| false);
        cache.review_mappings(Time(0));
        cache.evict_unused(Time(0), Duration::ZERO);
        assert_eq!(kept(&cache), []);
    }

    #[test]
    fn pieces_that_are_read_once_neither_fill_the_unused_room_nor_displace_one_that_is_read_again() {
        let mut cache = cache_of(2, 200);
        cache.get(Time(0), object(1));
        cache.tick(Time(0), 1000);
        (2..10).for_each(|serial| cache.insert(Time(0), object(serial), vec![1; 100].into(), false));
        assert_eq!(kept(&cache), [0, 1, 8, 9]);
    }

    #[test]
    fn an_idle_piece_stays_while_its_owner_says_that_it_has_refs() {
        let mut cache = cache_of(4, 1000);
        for now in (0..100).map(|ticks| Time(0) + TICK * ticks) {
            for asked in cache.tick(now, 1000).into_iter().filter(|&asked| asked != object(3)) {
                cache.on_owner_answered(now, asked, asked != object(2));
            }
        }
        assert_eq!(kept(&cache), [0, 1]);
    }
}
