//! Every decision Treadle makes, as two pure state machines: the [`owner::Owner`] inside each Python process and the
//! [`node::Node`] inside each daemon. Events and the time go in; effects come out as data. Nothing here knows of
//! sockets, threads, clocks or Python, and nothing here takes a callback, so nothing here can be re-entered.

#![forbid(unsafe_code)]

pub mod failure;
pub mod frame;
pub mod ids;
pub mod member;
pub mod message;
pub mod node;
pub mod outcome;
pub mod owner;
pub mod piece;
pub mod resources;
pub mod seal;
pub mod segment;
pub mod task;
pub mod time;
pub mod wire;

/// Peers with another version are refused in the handshake.
pub const PROTOCOL_VERSION: u32 = 1;

/// A hash map whose iteration order replays.
pub type Map<K, V> = rustc_hash::FxHashMap<K, V>;
/// A hash set whose iteration order replays.
pub type Set<T> = rustc_hash::FxHashSet<T>;
