//! Why there is no value.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::protocol::ids::{NodeId, ObjectId, RecordId};
use crate::protocol::wire::Blob;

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
    /// The call may or may not have run, and will not be sent again. The actor may take later calls.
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
    /// `object` is this object, or an input or an actor that its task needed.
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

    /// Whether this is a loss that may pass. Such a failure is never recorded as an outcome, and a later read may succeed.
    pub fn is_transient(&self) -> bool {
        matches!(self, Self::Lost { cause, .. } if !cause.is_final())
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Loss {
    OwnerDied,
    /// The owner does not answer, and may yet come back.
    OwnerSilent,
    /// Every copy has been destroyed, and the object cannot be computed again.
    NoCopy,
    /// No copy can be reached, and computing the object again is taking too long.
    RerunTooSlow,
    /// A copy may still exist, but its node is silent, its disk has stalled, or the reader is partitioned from it.
    Unreachable,
    /// Its owner knew of no holder, and let it go.
    Freed,
    /// The object is an actor whose process or node does not answer.
    ActorSilent,
    /// The object is an actor whose owner does not answer, so that its lease cannot be renewed.
    ActorOwnerSilent,
}

impl Loss {
    /// Whether waiting cannot help.
    pub fn is_final(self) -> bool {
        matches!(self, Self::OwnerDied | Self::NoCopy | Self::Freed)
    }

    pub(crate) fn is_owners_silence(self) -> bool {
        matches!(self, Self::OwnerSilent | Self::ActorOwnerSilent)
    }
}

/// A transient loss that was raised to a task's code, and that the code did not handle.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Interruption {
    pub object: ObjectId,
    pub cause: Loss,
    /// Differs each time that a loss is raised, and stays the same when that exception is passed on.
    pub occurrence: u64,
}

pub(crate) fn lost(object: ObjectId, cause: Loss) -> Arc<Failure> {
    Arc::new(Failure::Lost { object, cause })
}
