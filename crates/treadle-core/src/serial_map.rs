//! A hash map for keys that are inserted and removed roughly in the order of their serial numbers, as tasks are.
//! Consecutive serials hash to neighbouring buckets, so a map that has outgrown the CPU's cache misses once for several
//! keys.

use std::hash::{BuildHasherDefault, Hasher};

use rustc_hash::FxHasher;

const NEIGHBOURS: u64 = 8;

/// The last `u64` in a key is taken to be its serial. The hasher has no random seed, so a simulated run replays
/// exactly.
#[expect(clippy::disallowed_types, reason = "its hasher has no random seed")]
pub(crate) type SerialMap<K, V> = std::collections::HashMap<K, V, BuildHasherDefault<SerialHasher>>;

#[derive(Default)]
pub(crate) struct SerialHasher {
    neighbourhood: FxHasher,
    place: u64,
}

impl Hasher for SerialHasher {
    #[inline]
    fn write(&mut self, bytes: &[u8]) {
        self.neighbourhood.write(bytes);
    }

    #[inline]
    fn write_u32(&mut self, number: u32) {
        self.neighbourhood.write_u32(number);
    }

    #[inline]
    fn write_usize(&mut self, length: usize) {
        self.neighbourhood.write_usize(length);
    }

    #[inline]
    fn write_u64(&mut self, serial: u64) {
        self.neighbourhood.write_u64(serial / NEIGHBOURS);
        self.place = serial % NEIGHBOURS;
    }

    /// The low bits choose the bucket, and the high bits tell apart the keys that are near it.
    #[inline]
    fn finish(&self) -> u64 {
        self.neighbourhood.finish() ^ self.place ^ (self.place << 61)
    }
}
