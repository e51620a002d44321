//! The payloads of the messages with which owners and nodes divide the cluster between jobs.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::protocol::ids::{JobId, NodeId, OwnerId};
use crate::protocol::share::Claim;

/// How much of the cluster one owner could use.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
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

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DataDemand {
    /// The bytes that the owner's objects take up in the nodes' stores, including replicas.
    pub stored_bytes: u64,
    pub has_stage: bool,
    /// The expected size of all the results of the owner's present stages, if it knows of any stage's sizes.
    pub stage_bytes: Option<u64>,
    /// If those stages are *large*, how many eighths of the largest one have been made. A large stage would not end within
    /// seconds even if it went first, so it is placed for the sake of throughput.
    pub large_made_eighths: Option<u8>,
    /// Where the largest of those stages puts its stripes, and whether it is too late to change that.
    pub sinks: Arc<[NodeId]>,
    pub is_settled: bool,
    /// More nodes than this would add links, and no speed.
    pub most_nodes: Option<usize>,
    /// The owner has sent a stage's last tasks, and any that are queued go to where its data is. So it has no use for a set of its own.
    pub is_reading: bool,
}

impl DataDemand {
    pub fn is_large(&self) -> bool {
        self.large_made_eighths.is_some()
    }
}

/// The nodes that a job is to work on.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum NodeSet {
    #[default]
    All,
    Only {
        /// The tasks that could run anywhere run only on these nodes, which are in ascending order.
        nodes: Arc<[NodeId]>,
        /// Where a new stage should put its stripes. It is as wide as the share that the job can expect when they are read.
        home: Arc<[NodeId]>,
        /// These nodes should take no stripes either. Their drivers feed most of a large cluster, and need the CPU.
        spared: Arc<[NodeId]>,
    },
    /// The owner is to place no task that the set would confine until it is sent another set.
    Undecided,
}

impl NodeSet {
    pub fn spares(&self, node: NodeId) -> bool {
        matches!(self, Self::Only { spared, .. } if spared.contains(&node))
    }
}
