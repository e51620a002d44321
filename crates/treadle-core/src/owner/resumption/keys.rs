//! The keys by which a life recognises a call that an earlier life has made.

use twox_hash::XxHash3_128;

use crate::Map;

/// A life tells this many different calls apart. Later ones get no key, and so always run.
const MOST_CALLS: usize = 1 << 20;

/// A hash of a call, of the calls and puts that its inputs come from, and of how many equal calls came before it.
pub(super) type Key = u128;

/// Enough of a key for a report, in which a collision does no harm.
pub(super) type ShortKey = [u8; 8];

pub(super) fn short(key: Key) -> ShortKey {
    (key as u64).to_le_bytes()
}

/// A hash that depends on the order of the words.
pub(super) fn hash(words: impl IntoIterator<Item = u128>) -> u128 {
    XxHash3_128::oneshot(Vec::from_iter(words.into_iter().map(u128::to_le_bytes)).as_flattened())
}

/// Counts equal calls, so that two calls of a random function are never given the same result.
#[derive(Debug, Default)]
pub(super) struct EqualCalls(Map<u128, u64>);

impl EqualCalls {
    pub fn next_key(&mut self, call: u128) -> Option<Key> {
        let count = if self.0.len() < MOST_CALLS { self.0.entry(call).or_default() } else { self.0.get_mut(&call)? };
        *count += 1;
        Some(hash([call, u128::from(*count)]))
    }
}
