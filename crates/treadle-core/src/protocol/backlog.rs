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
    pub domain: Option<Domain>,
}

/// All the nodes of a placement group must have the same value of a label.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Domain {
    pub group: RecordId,
    pub label: String,
    /// A node that has one of its bundles already.
    pub host: Option<NodeId>,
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
    /// What is free of each GPU that is partly in use.
    pub parts_of_gpus: Vec<u64>,
    /// The node has an actor, a bundle, a driver, or a worker that owns unfinished tasks or actors.
    pub has_residents: bool,
}
