//! What a node tells an owner.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{
    AttemptReport, Batch, ChildPolicy, Execution, Explanation, HistoryPage, IdRuns, ReadMiss, RequestId, Sources,
    StreamId,
};
use crate::protocol::ids::{Attempt, AttemptId, Endpoint, NodeId, ObjectId, OperationId, OwnerId, RecordId};
use crate::protocol::member::MemberState;
use crate::protocol::report::NodeReport;
use crate::protocol::resources::Resources;
use crate::protocol::task::{Function, Job};
use crate::protocol::time::Time;
use crate::protocol::wire::Blobs;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum NodeToOwner {
    AttemptEnded(AttemptReport),
    /// This task has given up its slot to wait, so there is room for another.
    TaskBlocked(AttemptId),
    /// The worker that was sent this task has stopped answering. Sent when it becomes suspect, and when it is given up on.
    WorkerFrozen {
        attempt_id: AttemptId,
        is_given_up: bool,
    },
    /// Your tasks are waiting for these resources here. `Free` follows when the resources are going spare.
    ResourcesBusy(Resources),
    ResourcesAvailable(Resources),
    /// `more` if others of yours are still waiting.
    QueuedTasksRecalled {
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

    Subscribe(IdRuns<RecordId>),
    Fetch {
        id: RequestId,
        objects: Vec<ObjectId>,
    },
    /// The sender has these replicas, all stored by `stamp`. Answered by `Unwanted`, if any of them is.
    ReplicaReport {
        stamp: u64,
        replicas: Vec<(AttemptId, Range<u32>)>,
    },
    /// We were thought to have these pieces, and have no good copy of them.
    CopyLost {
        attempt_id: AttemptId,
        indices: Range<u32>,
    },
    /// These copies are on a disk that was last known to be readable `stalled_for` ago. `DiskStirred` follows if it recovers.
    DiskStalled {
        copies: Vec<(AttemptId, Range<u32>)>,
        stalled_for: Duration,
    },
    DiskRecovered,
    /// Answers `FlushReports`.
    ReportsFlushed(RequestId),
    /// Who else must answer this call.
    BarrierParticipants {
        id: RequestId,
        endpoints: Vec<Endpoint>,
    },
    Report(OperationId, Box<NodeReport>),
    Explained(OperationId, Box<Explanation>),
    History(OperationId, HistoryPage),

    // The rest go only to a node's own processes.
    Outcomes(Sources),
    ReadResult {
        id: RequestId,
        result: Result<Blobs, ReadMiss>,
    },
    /// Some pieces of a bulk read, sent ahead. The message that completes the read leaves these positions empty.
    Streamed {
        stream: StreamId,
        positions: Vec<u32>,
        #[serde(serialize_with = "crate::protocol::wire::kept_for_long")]
        pieces: Blobs,
    },
    /// This attempt will not be sent here after all, so drop the inputs that were streamed for it.
    DropInputs(AttemptId),
    /// Before a driver's first `Membership`: there are no more drivers here than CPUs, so start your tasks here.
    PreferLocalNode,
    Membership(Vec<MemberState>),
    NodeSet(super::NodeSet),
    /// All the nodes that the roster calls silent, though they still answer us.
    StillReachable(Vec<NodeId>),
    DefineJob(Arc<Job>),
    DefineFunction(Arc<Function>),
    ForgetFunctions,
    Execute {
        batch: Arc<Batch>,
        executions: Vec<Execution>,
    },
    Interrupt {
        attempt_id: AttemptId,
        children: ChildPolicy,
    },
    /// This result could not be stored, so the refs inside it need not be kept.
    ResultDiscarded(AttemptId),
    /// On this machine's clock.
    LeaseUntil(Time),
    /// Answers a call's `InputMissing`: the node has taken back that caller's later calls, so any that follow may run.
    ResumeCalls(OwnerId),
    Retire(RetirePolicy),
}

/// When a worker is to exit, from the least urgent to the most. It always finishes the tasks that it is running.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum RetirePolicy {
    /// When no other process borrows from it, and the tasks that it submitted have ended.
    WhenUnneeded,
    /// When the tasks that it submitted have ended. The driver inherits what others still borrow from it.
    WhenItsTasksEnd,
    /// The same, but its node is leaving, so it cannot stay on to serve its objects while the driver is silent.
    BeforeItsNodeLeaves,
    /// Without waiting for the tasks that it submitted. The driver inherits those of its records that are saved.
    WhenIdle,
}
