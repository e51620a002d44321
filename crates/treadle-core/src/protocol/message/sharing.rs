//! The payloads of the messages with which owners and nodes divide the cluster between jobs.

use serde::{Deserialize, Serialize};

use crate::protocol::ids::{JobId, OwnerId};
use crate::protocol::replica_locations::StripeRow;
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
    /// The bytes that the owner's objects take up in the nodes' stores, including replicas.
    pub stored_bytes: u64,
}

/// The nodes that a job is to work on.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum NodeSet {
    #[default]
    All,
    /// The job works only on these nodes, which are in ascending order.
    Only(StripeRow),
    /// The owner is to place no task that the set would confine until it is sent another set.
    Undecided,
}
