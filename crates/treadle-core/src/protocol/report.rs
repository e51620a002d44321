//! What a node reports about itself, for people and for metrics.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::protocol::ids::JobId;
use crate::protocol::member::MemberState;
use crate::protocol::resources::Resources;

/// A node's view of itself, for people and for metrics.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeReport {
    pub member_state: MemberState,
    pub available: Resources,
    pub workers: usize,
    pub tasks_queued: usize,
    pub tasks_running: usize,
    pub jobs: Vec<JobId>,
    pub stored_parts: usize,
    /// Copies and cached pieces in memory.
    pub memory_bytes: u64,
    pub spilled_bytes: u64,
    /// Bytes that should have two copies, of which this node has the only one within reach.
    pub under_replicated_bytes: u64,
    /// The node has taken the place of a lost one, whose copies are still being replaced.
    pub is_catching_up: bool,
    pub drain: Option<DrainReport>,
    /// Records that local processes are waiting for.
    pub subscriptions: usize,
    pub counters: Counters,
}

/// Totals since the node started.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Counters {
    pub tasks_finished: u64,
    pub tasks_failed: u64,
    pub workers_started: u64,
    pub peers_suspected: u64,
    pub peers_given_up: u64,
    /// Nodes that this one found dead, or was the first to call silent.
    pub peers_lost: u64,
    /// Times that transfers with a peer failed, though it answered heartbeats.
    pub links_stalled: u64,
    /// Times that this node found its machine far slower than its peers' machines.
    pub times_found_slow: u64,
    /// Pushes and fetches that were withdrawn from a slow peer, and made with another.
    pub transfers_hedged: u64,
    pub corrupt_copies: u64,
    pub spills_failed: u64,
    pub bytes_pushed: u64,
    pub bytes_fetched: u64,
}

/// What a draining node is waiting for. Once the node has left, this is what ended with it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DrainReport {
    /// How much longer tasks, actors and workers are waited for.
    pub time_left: Duration,
    /// Tasks that their owners would run again elsewhere, without spending a retry.
    pub retryable_tasks: usize,
    /// Tasks that would fail, because they were submitted with no retries.
    pub unretryable_tasks: usize,
    pub actors: usize,
    /// Workers that run nothing, but that stay because other processes still need something that they own.
    pub needed_workers: usize,
    /// Finished tasks whose owners have not yet acknowledged the result.
    pub undelivered_results: usize,
    /// Replicas that must still be copied to other nodes.
    pub bytes_to_move: u64,
    /// Those of them that no healthy node which is staying has at all.
    pub last_copy_bytes: u64,
}
