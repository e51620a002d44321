//! The work that waits for room on a node, by which a scaler sizes the cluster.

use serde::{Deserialize, Serialize};

use crate::protocol::labels::LabelSelector;
use crate::protocol::resources::Resources;

/// Tasks or actors that are ready to start, and that each need the same.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Waiting {
    pub resources: Resources,
    pub label_selector: LabelSelector,
    pub count: u64,
}

/// What one node tells a scaler.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Load {
    /// The work that is queued on the node, or in the processes that are attached to it.
    pub waiting: Vec<Waiting>,
    /// The bytes of the node's replicas, in memory and on disk. Its cache does not count.
    pub replica_bytes: u64,
    /// The node has an actor, a driver, or a worker that owns unfinished tasks or actors.
    pub has_residents: bool,
}
