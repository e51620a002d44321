//! The payloads of the messages with which owners and nodes divide the cluster between jobs.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::protocol::ids::{JobId, NodeId, OwnerId};
use crate::protocol::ring::Stretch;
use crate::protocol::share::Claim;

/// How much of the cluster one owner could use.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Demand {
    pub owner: OwnerId,
    pub job: JobId,
    pub claim: Claim,
    /// The demand with the highest number is the owner's latest.
    pub sequence: u64,
    /// The CPUs that the owner could use, in [`crate::protocol::resources::UNIT`]s. Zero withdraws the demand.
    pub cpu: u64,
    pub data: DataDemand,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DataDemand {
    /// The bytes that the owner's objects take up in the nodes' stores, including replicas.
    pub stored_bytes: u64,
    /// The size of the results that the owner's stages have yet to make, if it knows of any stage's sizes.
    pub bytes_left: Option<u64>,
    /// Many of the owner's tasks follow their inputs to nodes outside its set, so the set would often stand idle.
    pub works_elsewhere: bool,
}

/// The nodes that a job is to work on.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum NodeSet {
    #[default]
    All,
    Only {
        /// The tasks that could run anywhere run only on these nodes, which are in ascending order.
        nodes: Arc<[NodeId]>,
        /// The share that the job can expect when its present stages are read, since much smaller jobs will have ended.
        when_read: Stretch,
    },
    /// The owner is to place no task that the set would confine until it is sent another set.
    Undecided,
}
