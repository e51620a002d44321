//! The kills and cancellations that outlive the worker which sent them. See `node/left_stops.rs`.

use serde::{Deserialize, Serialize};

use super::{ChildPolicy, OwnerToNode, OwnerToOwner, RequestId};
use crate::protocol::ids::{AttemptId, Endpoint, JobId, NodeId, OwnerId, RecordId};

/// A message that stops work, and whose place the news of its sender's death does not take. It does no harm if it arrives twice.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Stop {
    ToOwner(OwnerId, OwnersStop),
    /// An [`OwnerToNode::Cancel`] that a user has asked for.
    ToNode {
        node: NodeId,
        attempt_id: AttemptId,
        force: bool,
        children: ChildPolicy,
    },
}

/// Each variant stands for the [`OwnerToOwner`] of the same name.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum OwnersStop {
    KillActor { actor: RecordId, restart: Option<RequestId> },
    Cancel { record: RecordId, force: bool, children: ChildPolicy },
    CancelChildrenOf { task: RecordId, force: bool },
    AbandonChildrenOf(RecordId, ChildPolicy),
    CancelLeftovers(AttemptId),
}

/// A stop that nodes carry, because its worker has gone.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct LeftStop {
    pub job: JobId,
    pub worker: OwnerId,
    pub stop: Stop,
}

impl Stop {
    pub(crate) fn to_owner(owner: OwnerId, message: &OwnerToOwner) -> Option<Self> {
        let stop = match *message {
            OwnerToOwner::KillActor { actor, restart } => OwnersStop::KillActor { actor, restart },
            OwnerToOwner::Cancel { record, force, children } => OwnersStop::Cancel { record, force, children },
            OwnerToOwner::CancelChildrenOf { task, force } => OwnersStop::CancelChildrenOf { task, force },
            OwnerToOwner::AbandonChildrenOf(task, policy) => OwnersStop::AbandonChildrenOf(task, policy),
            OwnerToOwner::CancelLeftovers(rerun) => OwnersStop::CancelLeftovers(rerun),
            _ => return None,
        };
        Some(Self::ToOwner(owner, stop))
    }

    pub(crate) fn to_node(node: NodeId, message: &OwnerToNode) -> Option<Self> {
        let OwnerToNode::Cancel { attempt_id, force, children } = *message else { return None };
        let is_asked_for = matches!(children, ChildPolicy::Cancelled | ChildPolicy::Spared);
        is_asked_for.then_some(Self::ToNode { node, attempt_id, force, children })
    }

    pub(crate) fn receiver(self) -> Endpoint {
        match self {
            Self::ToOwner(owner, _) => owner.into(),
            Self::ToNode { node, .. } => node.into(),
        }
    }
}

impl From<OwnersStop> for OwnerToOwner {
    fn from(stop: OwnersStop) -> Self {
        match stop {
            OwnersStop::KillActor { actor, restart } => Self::KillActor { actor, restart },
            OwnersStop::Cancel { record, force, children } => Self::Cancel { record, force, children },
            OwnersStop::CancelChildrenOf { task, force } => Self::CancelChildrenOf { task, force },
            OwnersStop::AbandonChildrenOf(task, policy) => Self::AbandonChildrenOf(task, policy),
            OwnersStop::CancelLeftovers(rerun) => Self::CancelLeftovers(rerun),
        }
    }
}
