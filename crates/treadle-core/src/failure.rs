//! Why there is no value.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::ids::{NodeId, ObjectId, RecordId};
use crate::wire::Blob;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Failure {
    /// The task raised this exception, as Python encoded it.
    Raised(Blob),
    WorkerCrashed {
        reason: String,
    },
    NodeDied(NodeId),
    Cancelled {
        task: RecordId,
    },
    TimedOut(Duration),
    /// The task, or else `actor`, is tied to a node that is gone, or can never run it.
    Unschedulable {
        actor: Option<RecordId>,
        reason: String,
    },
    /// `cause` is the exception, if the constructor raised one.
    ActorDied {
        actor: RecordId,
        reason: String,
        cause: Option<Blob>,
    },
    /// The call may or may not have run. The actor may come back.
    ActorUnavailable {
        actor: RecordId,
        reason: String,
    },
    /// Too few nodes have room for the copies of what this one made, in their stores or on their disks.
    NoRoom {
        node: NodeId,
    },
    /// The stream ended before this item.
    EndOfStream,
    /// `object` is this object, or an input that its task needed.
    Lost {
        object: ObjectId,
        cause: Loss,
    },
}

impl Failure {
    /// Any other failure is a task's recorded outcome, and counts as ready.
    pub fn is_loss(&self) -> bool {
        matches!(self, Self::Lost { .. })
    }

    /// The object is still being made again, so this loss may pass.
    pub(crate) fn is_slow_rerun(&self) -> bool {
        matches!(self, Self::Lost { cause: Loss::RerunTooSlow, .. })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Loss {
    OwnerDied,
    /// The owner may yet come back.
    OwnerSilent,
    /// No copy can be reached, and the object cannot be computed again.
    NoCopy,
    /// No copy can be reached, and computing it again is taking too long. A later read may succeed.
    RerunTooSlow,
    /// Its owner can reach a node that has a copy, but the reader cannot, or that node's disk has stalled.
    Unreachable,
    /// Its owner knew of no holder, and let it go.
    Freed,
}

pub(crate) fn lost(object: ObjectId, cause: Loss) -> Arc<Failure> {
    Arc::new(Failure::Lost { object, cause })
}
