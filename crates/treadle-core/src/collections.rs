//! The hash collections that the core uses. They have no random seed, so a simulated run replays exactly.

use std::collections::hash_map::Entry;
use std::hash::Hash;

/// A hash map whose order of iteration depends only on the operations that were applied to it.
pub type Map<K, V> = rustc_hash::FxHashMap<K, V>;
/// A hash set whose order of iteration depends only on the operations that were applied to it.
pub type Set<T> = rustc_hash::FxHashSet<T>;

/// The most items of one collection that a single `poll` works through. The rest wait for the next `poll`.
pub(crate) const BUDGET: usize = 2048;

/// Subtracts one from the count of `key`, and removes the entry when the count reaches zero. The key must be present.
pub(crate) fn count_down<K: Hash + Eq>(counts: &mut Map<K, usize>, key: K) {
    let Entry::Occupied(mut count) = counts.entry(key) else { panic!("nothing to count") };
    *count.get_mut() -= 1;
    if *count.get() == 0 {
        count.remove();
    }
}
