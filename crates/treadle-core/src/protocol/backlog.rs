//! The work that waits for room on a node, by which a scaler sizes the cluster.

use serde::{Deserialize, Serialize};

use crate::protocol::ids::{NodeId, RecordId};
use crate::protocol::labels::LabelSelector;
use crate::protocol::resources::Resources;

/// Tasks, actors or bundles that are ready to be placed, and that each need the same.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Waiting {
    pub resources: Resources,
    pub label_selector: LabelSelector,
    pub count: u64,
    /// For the bundles of a placement group that need a node each, that group and the nodes which have one already.
    pub spread: Option<(RecordId, Vec<NodeId>)>,
}

/// What one node tells a scaler.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Load {
    /// The work that is queued on the node, or in the processes that are attached to it.
    pub waiting: Vec<Waiting>,
    /// The tasks that are queued or running, or whose owners have yet to acknowledge their results.
    pub tasks: usize,
    /// The bytes of the node's replicas, in memory and on disk. Its cache does not count.
    pub replica_bytes: u64,
    /// The node has an actor, a bundle, a driver, or a worker that owns unfinished tasks or actors.
    pub has_residents: bool,
}
