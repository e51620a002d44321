//! What an owner asks of a node.

use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::{AttemptReport, Batch, ChildPolicy, IdRuns, InputIndices, RequestId, SavedRecord, Sources, TaskSpec};
use crate::protocol::failure::Failure;
use crate::protocol::ids::{Attempt, AttemptId, FunctionId, InputListId, JobId, OperationId, RecordId};
use crate::protocol::job::TaskCounts;
use crate::protocol::resources::Resources;
use crate::protocol::segment::Segment;
use crate::protocol::task::Job;
use crate::protocol::time::Time;
use crate::protocol::wire::{Blobs, DeduplicatedBlob};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum OwnerToNode {
    /// Comes before this owner's first `Run`, as do the functions and tables that a `Run` names.
    DefineJob(Arc<Job>),
    DefineFunction(FunctionId, DeduplicatedBlob),
    ForgetFunction(FunctionId),
    /// `sources` is an encoded [`Sources`], so that it is encoded once however many nodes get it.
    DefineInputList {
        id: InputListId,
        sources: DeduplicatedBlob,
    },
    ForgetInputList(InputListId),
    /// From now on, keep the second copies of this job's results on these nodes. If there are none, use the grid.
    SetStripeRow(crate::protocol::replica_locations::StripeRow),
    RunTasks {
        batch: Arc<Batch>,
        specs: Vec<TaskSpec>,
    },
    /// An input is out of reach. Hand this attempt back, unless it has its inputs already.
    RecallAttempt(AttemptId),
    /// Hand back up to `most` tasks that have not started. Answered by `Recalled`.
    RecallQueuedTasks {
        demand: Resources,
        most: u32,
    },
    Cancel {
        attempt_id: AttemptId,
        force: bool,
        children: ChildPolicy,
    },
    StopActor {
        actor: RecordId,
        epoch: Attempt,
        force: bool,
    },
    /// Kill its process as if by accident. Answered by `ActorEnded`, or by its constructor's failure, once it is gone.
    CrashActor {
        actor: RecordId,
        epoch: Attempt,
    },
    /// Answers `RenewLease`.
    GrantLease {
        asked: Time,
    },

    DeleteReplicas(AttemptId),
    /// Nobody holds the other pieces.
    CompactReplicas {
        attempt_id: AttemptId,
        live: Vec<Range<u32>>,
        /// Delete them even if that saves little room, because the refs inside them are no longer kept alive.
        must_delete: bool,
    },
    /// Answers `Replicas`.
    DeleteOrphans {
        stamp: u64,
        attempt_ids: Vec<AttemptId>,
    },
    /// Give this stripe one more replica than it has. The node that takes it sends `Replicas`.
    AddReplica {
        attempt_id: AttemptId,
        indices: Range<u32>,
    },
    /// Answered at once by `ReportsFlushed`, which the channel delivers after any earlier report of a replica.
    FlushReports(RequestId),
    /// From an owner or an heir that can reach no holder. Answered by `Replicas`, if the node has any of these.
    FindReplicas(Vec<AttemptId>),
    /// Answers `Subscribe`.
    Outcomes(Sources),
    /// Answers `Fetch`. A piece that is gone is empty.
    Fetched {
        id: RequestId,
        pieces: Blobs,
    },
    /// Answered by `Roll`, unless some node is out of touch. The `first` to be asked also lists the nodes and the driver.
    ListBarrierParticipants {
        id: RequestId,
        job: JobId,
        first: bool,
    },
    AskReport(OperationId),
    /// Answered by `Explained`.
    Explain(OperationId, AttemptId),
    /// Answered by `History`.
    AskHistory {
        operation: OperationId,
        job: JobId,
        before: u64,
    },

    // The rest go only to the sender's own node.
    /// Answered by `Outcomes`, as each stops being pending.
    WatchRecords(IdRuns<RecordId>),
    /// Answered by `Gathered`.
    Read {
        id: RequestId,
        sources: Sources,
        input_indices: InputIndices,
        verify: bool,
    },
    /// Answered by `AttemptReport`.
    Put {
        attempt_id: AttemptId,
        segment: Segment,
        second_copy: bool,
    },
    /// Answered by `Membership`, now and whenever it changes.
    SubscribeToMembership,
    /// Answered by `NodeSet`, now and whenever that changes, until the demand is withdrawn.
    Demand(super::Demand),
    /// Once a tick at most.
    TaskCounts(TaskCounts),
    /// From a worker: how a task went, or an item that it yielded.
    AttemptEnded(AttemptReport),
    /// From a worker: the records that go with a result that it has reported, or why they could not be stored.
    StandbyRecords {
        attempt_id: AttemptId,
        records: Result<Vec<SavedRecord>, Failure>,
    },
    WorkerBlocked(bool),
    /// From a worker: an input failed its checksum. Answered by `Gathered`.
    Reread {
        id: RequestId,
        attempt_id: AttemptId,
    },
    /// From a worker: its actor asks to end for good, whether or not a call is running.
    ExitActor,
}
