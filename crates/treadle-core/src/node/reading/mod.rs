//! Finding pieces, for tasks, gets and other nodes.
//!
//! In the order to read them:
//!
//! - `gather`: collects the list of pieces that one reader wants, and streams a long list to it.
//! - `resolved_inputs` and `cache`: the two ways to avoid looking anything up or fetching it again.
//! - `request`: one piece that must be pulled, and the sources that have yet to be tried.
//! - `pull_manager`: batches those requests by source, and paces the bulk ones.
//! - `sources`: chooses the next source. It is the only part that asks who is answering.
//! - `pull`: sends the batches, and acts on the answers.
//! - `serve`: answers other nodes' fetches from the store.
//! - `proxy`: fetches for a node that a partition has parted from the holders.

pub(super) mod cache;
pub(super) mod gather;
pub(super) mod proxy;
pub(super) mod pull;
pub(super) mod pull_manager;
pub(super) mod request;
pub(super) mod resolved_inputs;
pub(super) mod serve;
mod sources;

/// The size of one step of a bulk read: one request, one read of the disk, or one range of a large spilled piece.
const STEP_BYTES: u64 = 4 << 20;
