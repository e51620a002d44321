//! The messages that a driver or a worker sends to a node.

use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::{
    AttemptReport, Batch, ChildPolicy, IdRuns, InputIndices, ListingOf, RequestId, SavedRecord, Sources, TaskSpec,
};
use crate::protocol::backlog::Waiting;
use crate::protocol::failure::Failure;
use crate::protocol::groups::GroupRequest;
use crate::protocol::ids::{
    Attempt, AttemptId, Endpoint, FunctionId, InputListId, JobId, NodeId, ObjectId, OperationId, OwnerId, RecordId,
};
use crate::protocol::job::DriverReport;
use crate::protocol::member::Member;
use crate::protocol::metrics::{Measurement, Series};
use crate::protocol::progress::Progress;
use crate::protocol::resources::Resources;
use crate::protocol::segment::Segment;
use crate::protocol::task::{Constraint, Creator, Job};
use crate::protocol::time::Time;
use crate::protocol::wire::{Blob, Blobs, DeduplicatedBlob};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum OwnerToNode {
    /// To a node, before the owner's first `RunTasks`: describes the owner's job.
    DefineJob(Arc<Job>),
    /// To a node, before the first `RunTasks` that names the function: gives the function's pickled code.
    DefineFunction(FunctionId, DeduplicatedBlob),
    /// To a node that was sent the function: says that the owner will not name the function again.
    ForgetFunction(FunctionId),
    /// To a node, before the first `RunTasks` that names the list. `sources` is an already encoded [`Sources`], so that
    /// it is encoded once however many nodes get it.
    DefineInputList { id: InputListId, sources: DeduplicatedBlob },
    /// To a node that was sent the input list: says that the owner will not name the list again.
    ForgetInputList(InputListId),
    /// To a node that runs the job's tasks: tells it to keep the second replicas of the job's results on these nodes, unless
    /// their stage has a plan. With no nodes, they go to the node's own row of the grid.
    KeepReplicasOn(Arc<[crate::protocol::ids::NodeId]>),
    /// To a node that runs a stage's tasks: says how to stripe the owner's results of this many pieces from now on.
    PlanStage { pieces: u32, plan: crate::protocol::striping::StagePlan },
    /// To a node that has sent `ResultQueued`: says that somebody waits for that result.
    FlushResult(AttemptId),
    /// To a node that takes a large stage's stripes. Answered by `Room`, if the node has measured its disk.
    AskForRoom,
    /// Tells its own node what the sender has queued and has not placed. Each list replaces the last.
    Backlog(Vec<Waiting>),
    /// To the node on which the owner has placed these tasks. Each task is answered by `AttemptEnded`.
    RunTasks { batch: Arc<Batch>, specs: Vec<TaskSpec> },
    /// To an attempt's node, when one of its inputs has become unreachable: asks for the attempt back, unless it has
    /// its inputs already. The attempt is answered by `AttemptEnded` either way.
    RecallAttempt(AttemptId),
    /// To a suspect or degraded node: asks for a function's attempt back, unless it has been sent to a worker.
    RecallIfUnstarted(AttemptId),
    /// To a busy node: asks for up to `most` queued tasks of one scheduling class back, so that they can run elsewhere. Answered by
    /// `QueuedTasksRecalled`.
    RecallQueuedTasks { resources: Resources, constraint: Box<Constraint>, most: u32 },
    /// To an attempt's node: cancels the attempt. With `force`, the node kills the worker instead of interrupting it.
    Cancel { attempt_id: AttemptId, force: bool, children: ChildPolicy },
    /// From an actor's owner to its node: ends this instance of the actor. With `force`, the node kills the process
    /// instead of asking it to exit.
    StopActor { actor: RecordId, epoch: Attempt, force: bool },
    /// From an actor's owner to its node: ends this instance at once, although no user has asked for that. Its process
    /// runs no more user code, and hands over what it owns.
    HaltActor { actor: RecordId, epoch: Attempt },
    /// From a caller that has heard of this instance's end from elsewhere. Answered by `CallsWillBeAnswered` or
    /// `CallsMayNotBeAnswered`, after every result that is on its way.
    AskAboutCalls { actor: RecordId, epoch: Attempt },
    /// To every node, when one has died in mid-drain. Answered by `LeftResultsSent`.
    AskForLeftResults(RequestId),
    /// From an actor's owner to its node: kills the actor's process as if it had crashed. Once the process is gone, the
    /// node answers with `ActorEnded`, or with the failure of the actor's constructor. An instance that is exiting already
    /// is only sent `ActorKilled`.
    CrashActor { actor: RecordId, epoch: Attempt },
    /// From an actor's owner to its node: says that only dead or silent processes may still have a handle to the actor,
    /// so that other work may use its CPUs, or that this is no longer so.
    ActorUnreferenced { actor: RecordId, epoch: Attempt, is_unreferenced: bool },
    /// From the owner of actors to their node, in answer to `RenewLease`. The lease runs from `asked`.
    GrantLease { asked: Time },
    /// Answers `AskIfSuperseded`.
    Superseded(Box<Creator>),
    /// From a placement group's creator.
    Group(Box<GroupRequest>),

    /// From an owner to a holder: deletes everything that the holder stores of these attempts.
    DeleteReplicas(Arc<[AttemptId]>),
    /// From an owner to a holder: says that in each of these outputs only the pieces in `live` are still referenced, so
    /// the holder may delete the others.
    CompactReplicas {
        attempt_ids: Vec<AttemptId>,
        live: Vec<Range<u32>>,
        /// Makes the holder delete the other pieces even if that saves little room, because the refs inside them are no
        /// longer kept alive.
        must_delete: bool,
    },
    /// From an owner to a holder, in answer to `ReplicaReport`: deletes the replicas of these attempts, except those
    /// that were stored after `reported_up_to`.
    DeleteOrphans { reported_up_to: u64, attempt_ids: Vec<AttemptId> },
    /// From a process to a holder: says that the process keeps objects only for reruns, and can free those if the
    /// holder's disk fills up. Answered by `DiskFull`, whenever that happens.
    KeepsLineage,
    /// From a worker to its node, just before it sends a stop: has the node deliver that if the worker goes first.
    KeepStop(Box<super::Stop>),
    /// From a worker to its node: this receiver has acknowledged every stop that the node keeps for it.
    StopsHeard(Endpoint),
    /// From a process whose lineage has become incomplete, to a holder: asks it to give each of the job's outputs
    /// that has one replica a spare replica, whenever there is room, until the job ends.
    WantSpares(JobId),
    /// From a process that is about to forget the tasks behind these stripes, to one holder of each: asks it to give them
    /// a spare replica whenever there is room. Answered by `SparesMade`, which a passing lack of room holds back if
    /// `waits_for_room`.
    MakeSpares { id: RequestId, stripes: Vec<(AttemptId, Range<u32>)>, waits_for_room: bool },
    /// Goes with `MakeSpares` to the other holders of those stripes, and names the holder that was asked for each. They make
    /// the spare replica if that one goes, so it depends on no one node, and not on the owner.
    BackUpSpares(Vec<(AttemptId, Range<u32>, NodeId)>),
    /// From an owner to a holder of these stripes: each of these nodes should have a spare replica of them.
    CopyForCheckpoint { stripes: Vec<(AttemptId, Range<u32>)>, to: Vec<NodeId> },
    /// From an owner to a node that may have an unreported replica. Answered at once by `ReportsFlushed`, which the
    /// channel delivers after any earlier `ReplicaReport`.
    FlushReports(RequestId),
    /// From an owner or an heir that can reach no holder, to other nodes. Answered by `ReplicaReport`, if the node has
    /// any of these attempts' replicas.
    FindReplicas(Vec<AttemptId>),
    /// From an owner to a node, in answer to `Subscribe`: gives the outcomes of the records that have become ready.
    Outcomes(Sources),
    /// From an owner to a node, in answer to `NodeToOwner::Fetch`. A piece that the owner no longer has is empty.
    Fetched { id: RequestId, pieces: Blobs },
    /// From an owner to a node, in answer to `AskAboutRefs`: says of each object whether any process has a ref to it.
    HasRefs(Vec<(ObjectId, bool)>),
    /// From an owner that runs a borrow barrier, to each node: asks for the job's workers on that node. The `first`
    /// node to be asked also lists the other nodes and the driver. Answered by `BarrierParticipants`, unless some node
    /// is out of touch.
    ListBarrierParticipants { id: RequestId, job: JobId, first: bool },
    /// To any node: asks for its [`NodeReport`](crate::protocol::report::NodeReport). Answered by `Report`.
    AskReport(OperationId),
    /// To an attempt's node: asks why the attempt has not finished. Answered by `Explained`.
    Explain(OperationId, AttemptId),
    /// To any node: asks for a page of the job's attempts that have finished there. Answered by `History`.
    AskHistory { operation: OperationId, job: JobId, before: u64 },
    /// To any node: asks what the job has there at the moment. Answered by `Listing`.
    AskListing { operation: OperationId, job: JobId, what: ListingOf },
    /// To any node: asks whether an actor of the job may be winding down there. The job's driver is sent `WindingDown`.
    /// In the last turn, only the actors that have just ended count. Every actor of `awaited_creator` counts, since that
    /// process may be about to end it.
    AskIfWindingDown { operation: OperationId, job: JobId, is_last_turn: bool, awaited_creator: Option<OwnerId> },

    /// From the driver of a named run, to any node.
    Run(Box<crate::protocol::resume::RunRequest>),

    // A process sends the remaining messages only to its own node.
    /// Changes to the metrics that the program has recorded.
    Metrics(JobId, Vec<(Series, Measurement)>),
    /// Asks the node to subscribe to these borrowed records at their owners. Answered by `Outcomes`, as each record
    /// stops being pending.
    WatchRecords(IdRuns<RecordId>),
    /// Asks the node for one piece of each record in `sources`. `verify` makes the holders check the pieces' checksums
    /// first. Answered by `ReadResult`.
    Read { id: RequestId, sources: Sources, input_indices: InputIndices, verify: bool },
    /// Asks whether the node is still working on a `Read` that has had no answer for a while. Answered by `ReadChecked`.
    CheckRead(RequestId),
    /// To a holder: asks it to check these pieces, if they are on its disk. Any damage is reported to their owner.
    VerifyPieces(Vec<(AttemptId, Range<u32>)>),
    /// Asks the node to store and replicate a value that the process has made. Answered by `AttemptEnded`.
    Put { attempt_id: AttemptId, segment: Segment, second_copy: bool },
    /// From a driver on another machine, before a `Put` of this size. Answered by `InvitePut`, or by `AttemptEnded`.
    OfferPut { attempt_id: AttemptId, bytes: u64 },
    /// Is like `Put` with two replicas, for a value that is already saved in the process's memory and that an heir is
    /// waiting for. The answer does not wait for a second node that is out of reach or full.
    PutForHeir { attempt_id: AttemptId, segment: Segment },
    /// Answers `AskAboutAbsentNodes`.
    DependsOnAbsentNodes { id: RequestId, answer: bool },
    /// Asks for the cluster's membership. Answered by `Membership`, at once and whenever the membership changes.
    SubscribeToMembership,
    /// From a driver: names a node that it knew earlier, and whose address another node now has. If every node has been
    /// restarted, only the driver remembers the old one, and no node would otherwise prove it dead.
    RecallMember(Arc<Member>),
    /// Answers `Echo`.
    Echoed(Time),
    /// Says how much of the cluster the process could use. Answered by `NodeSet`, at once and whenever the set changes,
    /// until the demand is withdrawn.
    Demand(super::Demand),
    /// From a worker: reports how far the tasks that it has submitted have got. It is sent at most once a tick.
    Progress(Box<Progress>),
    /// From a driver: reports its own tasks' progress and its job's output. It is sent at most once a tick.
    DriverReport(Box<DriverReport>),
    /// From a worker: reports how an attempt from `Execute` ended, or carries an item that the attempt yielded.
    AttemptEnded(AttemptReport),
    /// From a worker: gives the standby records that go with a result that the worker has already reported, or says why
    /// their values could not be stored.
    StandbyRecords { attempt_id: AttemptId, records: Result<Vec<SavedRecord>, Failure> },
    /// From a worker: says that its task has begun (`true`) or ceased (`false`) to wait for other work. The node
    /// lends the task's CPUs to other tasks meanwhile.
    WorkerBlocked(bool),
    /// From a worker: says that its function has begun (`true`) or ceased (`false`) to be a generator that waits for a
    /// reader who has been given up on. The node may then kill it for its resources, if it may be retried.
    ReaderSilent(bool),
    /// From an actor's worker: this generator waits for a reader that has been given up on.
    CallStalled(AttemptId),
    /// From a worker: asks to be told when this item of a generator, and all before it, have been reported to their owner.
    ConfirmItems(AttemptId),
    /// From a worker: says that it has started a call that ends a window, and so has room for the inputs of more calls.
    /// It also says so of a call that it has started beside another, for the timeline.
    CallStarted(AttemptId),
    /// From a worker: answers `CancelChildren`, so that the worker can now be killed.
    ChildrenCancelled,
    /// From a worker: answers `InstallPackages`. The error is an exception, as Python encoded it.
    PackagesInstalled(Result<(), Blob>),
    /// From a worker: says that an input of this attempt failed its checksum, and asks for the inputs again. Answered
    /// by `ReadResult`.
    Reread { id: RequestId, attempt_id: AttemptId },
    /// From a worker: asks for the next batch of this attempt's streamed inputs. `is_ahead` means that the task is still
    /// busy with the batch before. Answered by `InputBatchChosen`, and by `ReadResult`.
    ReadInputBatch { id: RequestId, attempt_id: AttemptId, cursor: super::InputCursor, is_ahead: bool },
    /// From a worker: says that this attempt has the streamed inputs at these positions in hand, verified.
    InputsRead { attempt_id: AttemptId, positions: std::ops::Range<u32> },
    /// From a worker: says that its actor asks to end for good, whether or not a call is running.
    ExitActor,
    /// From a worker: says that it has interrupted a task that no user had cancelled, and so will run no other.
    WorkerTainted,
    /// From a worker: says that its program is busy with something that is no task, so it must be given no more tasks.
    WorkerOccupied,
    /// From a worker: says that it has created a record, which others may come to need, or has a thread that may create one.
    /// It takes no task with a timeout from now on, because such a task is stopped by killing its worker.
    WorkerOwnsRecords,
    /// From a worker: says whether its earlier tasks have left unfinished tasks or living actors, which would be lost with it.
    WorkerHasDependents(bool),
    /// From a worker: says that what its task with GPUs leaves behind may need that task's resources, or has no end.
    WorkerYieldsGpus,
    /// From a worker: says that it will run no more user code, and will not report on the tasks that it still has. It
    /// stays only to hand over what it owns.
    /// `last_started` is the fingerprint of the last attempt that it began.
    ProgramStopped { is_halted: bool, last_started: Option<u64> },
    /// From a worker, ahead of a result: says whether its finished tasks have left threads or processes at work.
    WorkerHasLeftWork(bool),
}
