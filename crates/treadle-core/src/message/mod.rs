//! What parties say to each other, over channels that deliver it once and in order.

mod inheritance;
mod insight;
mod nodes;
mod notices;
mod owners;
mod pieces;
mod requests;
mod runs;
mod sharing;
mod sources;
mod work;

use serde::{Deserialize, Serialize};

pub use self::inheritance::{Inheritance, SavedRecord};
pub use self::insight::{Cause, Finding, HistoryPage, Lead, PastRun, Printed};
pub use self::nodes::{
    DriverState, DriverStatus, FetchOptions, FetchStatus, NodeToNode, PushOrigin, Reception, Redirect, RepairOrigin,
    Rumour,
};
pub use self::notices::{NodeToOwner, Retire};
pub use self::owners::OwnerToOwner;
pub use self::pieces::{Pieces, StreamId};
pub use self::requests::OwnerToNode;
pub use self::runs::Runs;
pub use self::sharing::{Demand, NodeSet};
pub use self::sources::{Picks, Sources};
pub use self::work::{
    Batch, Body, Call, Children, Ended, Execution, Fate, Miss, Nested, Order, Product, RefsByPiece, Whereabouts,
};

/// The most entries in one message's list, so that no message takes long to handle.
pub const LIST_LIMIT: usize = 4096;
/// A subscription this short is somebody's get, not part of a flood, and may overtake longer ones.
pub(crate) const SHORT_LIST: usize = 16;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Message {
    OwnerToNode(OwnerToNode),
    NodeToOwner(NodeToOwner),
    NodeToNode(NodeToNode),
    OwnerToOwner(OwnerToOwner),
}

/// Matches an answer to its request. Each party numbers its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RequestId(pub u64);

impl Message {
    /// Roughly the bytes that it keeps in memory, for credits.
    pub(crate) fn weight(&self) -> usize {
        use {NodeToNode as Peer, NodeToOwner as Notice, OwnerToNode as Request};
        const ENTRY: usize = 64;
        let payload = match self {
            Self::OwnerToNode(Request::Define(_, payload) | Request::Table { sources: payload, .. }) => payload.0.len(),
            Self::NodeToOwner(Notice::Define(function)) => function.code.len(),
            Self::OwnerToNode(Request::Run { orders, .. }) => {
                orders.iter().map(|order| ENTRY + order.arguments.len()).sum()
            }
            Self::NodeToOwner(Notice::Execute { executions, .. }) => {
                executions.iter().map(|task| ENTRY + task.arguments.len() + task.inputs.expected_bytes()).sum()
            }
            Self::OwnerToNode(Request::Outcomes(outcomes)) | Self::NodeToOwner(Notice::Outcomes(outcomes)) => {
                outcomes.0.len() * ENTRY + outcomes.carried_bytes()
            }
            Self::OwnerToNode(Request::Watch(records)) | Self::NodeToOwner(Notice::Subscribe(records)) => {
                records.count() * ENTRY
            }
            Self::OwnerToNode(Request::Ended(ended)) | Self::NodeToOwner(Notice::Ended(ended)) => ended.inline_bytes(),
            Self::OwnerToNode(Request::Fetched { pieces, .. })
            | Self::NodeToNode(Peer::Fetched { pieces, .. })
            | Self::NodeToOwner(Notice::Gathered { result: Ok(pieces), .. } | Notice::Streamed { pieces, .. }) => {
                pieces.bytes()
            }
            Self::OwnerToNode(Request::Put { segment, .. }) | Self::NodeToNode(Peer::Push { segment, .. }) => {
                segment.data.len()
            }
            Self::OwnerToOwner(OwnerToOwner::Hold { spans, .. } | OwnerToOwner::Release(spans)) => {
                spans.count() * ENTRY
            }
            Self::OwnerToNode(Request::Bequest { records: Ok(saved), .. })
            | Self::OwnerToOwner(OwnerToOwner::Inheritance(
                Inheritance::Bequest { saved, .. } | Inheritance::HandOver { saved, .. },
            )) => SavedRecord::weight_of(saved),
            Self::OwnerToOwner(OwnerToOwner::Inheritance(Inheritance::Found(outcomes))) => {
                outcomes.0.len() * ENTRY + outcomes.carried_bytes()
            }
            Self::OwnerToOwner(OwnerToOwner::Printed(printed)) => printed.bytes(),
            Self::NodeToOwner(Notice::History(_, page)) => page.runs.len() * ENTRY,
            _ => 0,
        };
        4 * ENTRY + payload
    }

    /// Whether two far nodes may exchange it through a relay. Any other message between nodes earns them a direct link.
    pub(crate) fn may_be_relayed(&self) -> bool {
        use NodeToNode::{AwaitRepairs, Fetch, Fetched, RepairsDone};
        matches!(self, Self::NodeToNode(Fetch { .. } | Fetched { .. } | AwaitRepairs(_) | RepairsDone))
    }

    /// Whether it may be overtaken by later messages, and so may take the bulk lane.
    pub(crate) fn may_be_overtaken(&self) -> bool {
        matches!(self, Self::NodeToNode(NodeToNode::Push { .. } | NodeToNode::Fetched { .. }))
    }
}
