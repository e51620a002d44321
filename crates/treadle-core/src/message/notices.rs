//! What a node tells an owner.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{Batch, Children, Ended, Execution, Finding, HistoryPage, Miss, RequestId, Runs, Sources, StreamId};
use crate::ids::{Attempt, NodeId, ObjectId, OwnerId, Party, RecordId, Ticket, Version};
use crate::member::Listing;
use crate::node::Report;
use crate::resources::Resources;
use crate::task::{Function, Job};
use crate::time::Time;
use crate::wire::Blobs;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum NodeToOwner {
    Ended(Ended),
    /// This task has given up its slot to wait, so there is room for another.
    Blocked(Version),
    /// The worker that was sent this task has stopped answering. Sent when it becomes suspect, and when it is given up on.
    WorkerFrozen {
        version: Version,
        is_given_up: bool,
    },
    /// Your tasks are waiting for these resources here. `Free` follows when the resources are going spare.
    Full(Resources),
    Free(Resources),
    /// `more` if others of yours are still waiting.
    Recalled {
        demand: Resources,
        more: bool,
    },
    ActorEnded {
        actor: RecordId,
        epoch: Attempt,
        reason: String,
        may_restart: bool,
    },
    /// This instance's process has been given up on while its node runs on, or has answered again since.
    ActorFrozen {
        actor: RecordId,
        epoch: Attempt,
        is_frozen: bool,
    },
    RenewLease {
        asked: Time,
    },

    Subscribe(Runs<RecordId>),
    Fetch {
        id: RequestId,
        objects: Vec<ObjectId>,
    },
    /// The sender has these replicas, all stored by `stamp`. Answered by `Unwanted`, if any of them is.
    Replicas {
        stamp: u64,
        replicas: Vec<(Version, Range<u32>)>,
    },
    /// We were thought to have these pieces, and have no good copy of them.
    CopyLost {
        version: Version,
        indices: Range<u32>,
    },
    /// These copies are on a disk that was last known to be readable `stalled_for` ago. `DiskStirred` follows if it recovers.
    DiskStalled {
        copies: Vec<(Version, Range<u32>)>,
        stalled_for: Duration,
    },
    DiskStirred,
    /// Answers `FlushReports`.
    ReportsFlushed(RequestId),
    /// Who else must answer this call.
    Roll {
        id: RequestId,
        parties: Vec<Party>,
    },
    Report(Ticket, Box<Report>),
    Explained(Ticket, Box<Finding>),
    History(Ticket, HistoryPage),

    // The rest go only to a node's own processes.
    Outcomes(Sources),
    Gathered {
        id: RequestId,
        result: Result<Blobs, Miss>,
    },
    /// Some pieces of a bulk read, sent ahead. The message that completes the read leaves these positions empty.
    Streamed {
        stream: StreamId,
        positions: Vec<u32>,
        #[serde(serialize_with = "crate::wire::kept_for_long")]
        pieces: Blobs,
    },
    /// This attempt will not be sent here after all, so drop the inputs that were streamed for it.
    DropInputs(Version),
    /// Before a driver's first `Roster`: there are no more drivers here than CPUs, so start your tasks here.
    Uncrowded,
    Roster(Vec<Listing>),
    NodeSet(super::NodeSet),
    /// All the nodes that the roster calls silent, though they still answer us.
    StillHeard(Vec<NodeId>),
    Job(Arc<Job>),
    Define(Arc<Function>),
    ForgetFunctions,
    Execute {
        batch: Arc<Batch>,
        executions: Vec<Execution>,
    },
    Interrupt {
        version: Version,
        children: Children,
    },
    /// This result could not be stored, so the refs inside it need not be kept.
    Discarded(Version),
    /// On this machine's clock.
    LeaseUntil(Time),
    /// Answers a call's `InputMissing`: the node has taken back that caller's later calls, so any that follow may run.
    ResumeCalls(OwnerId),
    Retire(Retire),
}

/// When a worker is to exit, from the least urgent to the most. It always finishes the tasks that it is running.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Retire {
    /// When no other process borrows from it, and the tasks that it submitted have ended.
    WhenUnneeded,
    /// When the tasks that it submitted have ended. The driver inherits what others still borrow from it.
    WhenItsTasksEnd,
    /// The same, but its node is leaving, so it cannot stay on to serve its objects while the driver is silent.
    BeforeItsNodeLeaves,
    /// Without waiting for the tasks that it submitted. The driver inherits those of its records that are saved.
    WhenIdle,
}
