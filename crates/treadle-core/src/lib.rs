//! Every decision Treadle makes, as two pure state machines: the [`owner::Owner`] inside each Python process and the
//! [`node::Node`] inside each daemon. Events and the time go in; effects come out as data. Nothing here knows of
//! sockets, threads, clocks or Python, and nothing here takes a callback, so nothing here can be re-entered.

#![forbid(unsafe_code)]
#![warn(clippy::print_stdout, clippy::print_stderr)]

pub mod node;
pub mod owner;
pub mod protocol;
mod ref_counts;
mod serial_map;
mod transport;

/// Peers with another version are refused in the handshake.
pub const PROTOCOL_VERSION: u32 = 9;

/// A hash map whose iteration order replays.
pub type Map<K, V> = rustc_hash::FxHashMap<K, V>;
/// A hash set whose iteration order replays.
pub type Set<T> = rustc_hash::FxHashSet<T>;

/// The most items that any one loop handles in one `poll`.
const BUDGET: usize = 2048;

/// Takes one from a count, and removes it at zero.
fn count_down<K: std::hash::Hash + Eq>(counts: &mut Map<K, usize>, key: K) {
    let std::collections::hash_map::Entry::Occupied(mut count) = counts.entry(key) else { panic!("nothing to count") };
    *count.get_mut() -= 1;
    if *count.get() == 0 {
        count.remove();
    }
}
