//! What owners and nodes say about sharing the cluster between jobs.

use serde::{Deserialize, Serialize};

use crate::protocol::ids::{JobId, OwnerId};
use crate::protocol::replica_locations::StripeRow;

/// How much of the cluster one owner could use.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Demand {
    pub owner: OwnerId,
    pub job: JobId,
    /// The demand with the highest number is the owner's latest.
    pub sequence: u64,
    /// In [`crate::protocol::resources::UNIT`]s. Zero withdraws the demand.
    pub cpu: u64,
    /// What its objects take up in the nodes' stores, replicas included.
    pub stored_bytes: u64,
}

/// The nodes that a job is to work on.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum NodeSet {
    #[default]
    All,
    /// In ascending order.
    Only(StripeRow),
    /// The owner is to place no confined task until it is told more.
    Undecided,
}
