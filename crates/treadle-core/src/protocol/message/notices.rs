//! The messages that a node sends to a driver or a worker.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{
    AttemptReport, Batch, ChildPolicy, Execution, Explanation, HistoryPage, IdRuns, Listing, ReadMiss, RequestId,
    Sources, StreamId,
};
use crate::protocol::groups::GroupNotice;
use crate::protocol::ids::{Attempt, AttemptId, Endpoint, NodeId, ObjectId, OperationId, OwnerId, RecordId};
use crate::protocol::member::MemberState;
use crate::protocol::piece::IdHash;
use crate::protocol::report::NodeReport;
use crate::protocol::resources::Resources;
use crate::protocol::task::{Constraint, Creator, Function, Job};
use crate::protocol::time::Time;
use crate::protocol::wire::{Blob, Blobs};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum NodeToOwner {
    /// To the owner of a task or a put: reports how an attempt that it sent with `RunTasks`, or a `Put`, has ended.
    AttemptEnded(AttemptReport),
    /// To a task's owner, from a node that was sent `KeepResult`.
    ResultLeft(Box<LeftResult>),
    /// Answers `AskForLeftResults`, behind every `ResultLeft` that the sender has had for this process.
    LeftResultsSent(RequestId),
    /// To an owner whose tasks were handed back because no worker would start: one has now.
    WorkersStart,
    /// To the receiver of a stop whose worker has gone.
    StopLeft(Box<super::LeftStop>),
    /// To a task's owner: says that the task has given up its slot in order to wait, so the node has room for another
    /// task.
    TaskBlocked(AttemptId),
    /// To a task's owner: says that the worker that was sent the task has stopped answering. It is sent when the worker
    /// becomes suspect, and again when the worker is given up on.
    WorkerFrozen { attempt_id: AttemptId, is_given_up: bool },
    /// To a generator's owner: says that the frozen worker answers again.
    WorkerThawed(AttemptId),
    /// To a task's owner: says that the attempt has ended after running for this long, and that its result waits in the outboxes.
    /// `AttemptEnded` follows when the result is saved.
    ResultQueued { attempt_id: AttemptId, took: Option<Duration> },
    /// To a task's owner: says that the attempt's result, or its next item, has waited `GIVE_UP_AFTER` to be saved.
    ResultStalled(AttemptId),
    /// To a task's owner: says that the attempt had begun when this worker was stopped, and that this node runs it again.
    AttemptRestarted(AttemptId, OwnerId),
    /// To a task's owner, ahead of any report: the attempt's worker has been killed for memory, this long after it was sent the attempt.
    KilledForMemory { attempt_id: AttemptId, after: Duration, reason: String },
    /// To an owner whose tasks are queued on this node for these resources. `ResourcesAvailable` follows when the node
    /// has room again.
    ResourcesBusy(Resources),
    /// To an owner that was sent `ResourcesBusy`: says that these resources are free again.
    ResourcesAvailable(Resources),
    /// Answers `RecallQueuedTasks`, after each recalled task has been reported as `NotStarted`. `more` means that other
    /// tasks of that class are still queued.
    QueuedTasksRecalled { resources: Resources, constraint: Box<Constraint>, more: bool },
    /// To an actor's owner: says that the process of this instance of the actor has ended.
    ActorEnded { actor: RecordId, epoch: Attempt, reason: String, may_restart: bool },
    /// To each process that has called this instance of an actor, which has ended: says that the node will still report
    /// on every call that it was sent, however long a result takes to commit.
    CallsWillBeAnswered { actor: RecordId, epoch: Attempt },
    /// Answers `AskAboutCalls`, if the node has not heard that the instance has ended.
    CallsMayNotBeAnswered { actor: RecordId, epoch: Attempt },
    /// To an actor's owner: says that this instance's process has been given up on while its node runs on, or that the
    /// process has answered again.
    ActorFrozen { actor: RecordId, epoch: Attempt, is_frozen: bool },
    /// To the owner of actors that this node hosts: asks for permission to keep running them. `asked` is on the node's
    /// clock. Answered by `GrantLease`.
    RenewLease { asked: Time },
    /// To the owner of an attempt whose worker is silent, and has left an actor or a generator on this node. Answered by
    /// `Superseded` only if the attempt no longer counts.
    AskIfSuperseded(Box<Creator>),
    /// To a placement group's creator.
    Group(Box<GroupNotice>),

    /// To the owner of records that this node's processes are waiting for. Answered by `Outcomes`, as each record
    /// becomes ready.
    Subscribe(IdRuns<RecordId>),
    /// To an owner that keeps these small objects in its own memory. Answered by `Fetched`.
    Fetch { id: RequestId, objects: Vec<ObjectId> },
    /// To the owner of large objects that this node has cached. Answered by `HasRefs`.
    AskAboutRefs(Vec<ObjectId>),
    /// To an owner: lists replicas of its records that this node has. `reported_up_to` is the store's latest sequence
    /// number, which covers all of them. Answered by `DeleteOrphans`, if the owner does not want some of them.
    ReplicaReport { reported_up_to: u64, replicas: Vec<(AttemptId, Range<u32>)> },
    /// To an owner: says that this node was thought to hold these pieces, but has no good replica of them.
    ReplicaLost { attempt_id: AttemptId, indices: Range<u32> },
    /// To an owner: lists all the pieces of this attempt that this node lacks although it holds their stripes.
    DamagedPieces { attempt_id: AttemptId, pieces: Vec<u32> },
    /// To an owner: says which pieces of these attempts this node cannot read from its disk just now. Each entry replaces
    /// any earlier one for its attempt.
    Unreadable(Vec<UnreadablePieces>),
    /// To the owners of this node's replicas, when its store is nearly full: asks them to run Python's cycle collector,
    /// since refs in unreachable cycles keep objects alive.
    CollectGarbage,
    /// To each process that has sent `KeepsLineage`, when this node's disk is full and a replica has found no room
    /// elsewhere: asks it to free what it keeps here only for reruns.
    /// `is_urgent` means that an earlier request has not made enough room. Unless the shortage `is_lasting`, the process
    /// should free only what no result depends on.
    DiskFull { is_urgent: bool, is_lasting: bool },
    /// To an owner: says that this many bytes of its records have been spilled. Each record stands for its neighbours too.
    /// `has_overflowed` means that the store or the machine was short of room.
    Spilled { samples: Vec<(RecordId, u64)>, has_overflowed: bool },
    /// To a driver: a line to show to its user.
    Warning(String),
    /// Answers `MakeSpares`, once each copy has been made, or has found no room.
    SparesMade { id: RequestId, has_lacked_room: bool },
    /// Answers `FlushReports`.
    ReportsFlushed(RequestId),
    /// Answers `ListBarrierParticipants`, with the further endpoints that must answer the borrow barrier.
    BarrierParticipants { id: RequestId, endpoints: Vec<Endpoint> },
    /// Answers `AskReport`.
    Report(OperationId, Box<NodeReport>),
    /// Answers `OwnerToNode::Explain`.
    Explained(OperationId, Box<Explanation>),
    /// Answers `AskHistory`.
    History(OperationId, HistoryPage),
    /// Answers `AskListing`.
    Listing(OperationId, Listing),
    /// Answers `AskIfWindingDown`.
    WindingDown(OperationId, bool),

    // A node sends the remaining messages only to its own processes.
    /// Answers `OfferPut`, when the node has reserved memory for the value.
    InvitePut(AttemptId),
    /// Answers `WatchRecords`, with the outcomes of the records that have become ready.
    Outcomes(Sources),
    /// Answers `Read`, `Reread` or `ReadInputBatch`, with the pieces or with the first object that could not be read.
    ReadResult { id: RequestId, result: Result<Blobs, ReadMiss> },
    /// Says which objects the `ReadResult` of a `ReadInputBatch` is for. There are none if the next is too large to be read
    /// ahead, or if the attempt has ended.
    InputBatchChosen { id: RequestId, objects: Vec<ObjectId>, ids: IdHash },
    /// Answers `RecallAttempt` for an attempt that streams its inputs and is not handed back, with the positions of those that
    /// it has yet to read. It is sent again whenever they change.
    InputsUnread { attempt_id: AttemptId, positions: Vec<std::ops::Range<u32>> },
    /// To the driver of a named run, in answer to its `Run`.
    Run(Box<crate::protocol::resume::RunReply>),
    /// Answers `CheckRead`, behind any pieces of that read which have been sent.
    ReadChecked { id: RequestId, is_under_way: bool },
    /// To a process that has a large read under way: sends some of the pieces ahead. The message that completes the
    /// read leaves these positions empty.
    Streamed { stream: StreamId, positions: Vec<u32>, pieces: Blobs },
    /// To a worker: says that this attempt will not be sent to it after all, so it should drop the inputs that were
    /// streamed for the attempt.
    DropInputs(AttemptId),
    /// To a driver, before its first `Membership`: says that this node has no more drivers than CPUs, so the driver
    /// should start its tasks here.
    PreferLocalNode,
    /// To a driver whose link is lossy, to find out how long messages wait. It has the node's time. Answered by `Echoed`.
    Echo(Time),
    /// Answers `SubscribeToMembership`, first with every node's state and then with the states that have changed.
    Membership(Vec<MemberState>),
    /// Answers `Demand`, with the nodes that the process's job is to work on.
    NodeSet(super::NodeSet),
    /// Answers `AskForRoom`, with the bytes that the store and its disk could still take.
    Room(u64),
    /// To the owner of a stage that has a plan, for each result of that stage.
    StageResult { shape: crate::protocol::striping::ResultShape, late: crate::protocol::striping::LateTakers },
    /// To a process that subscribes to the membership: lists all the nodes that this node reaches only through relays,
    /// because of a partial partition.
    PartitionedNodes(Vec<NodeId>),
    /// To a process, on behalf of a node that is catching up: asks whether any of its objects has replicas only on
    /// these silent nodes. Answered by `DependsOnAbsentNodes`.
    AskAboutAbsentNodes { id: RequestId, absent: Vec<NodeId> },
    /// To a worker, before its first task: describes the job that the worker runs for.
    DefineJob(Arc<Job>),
    /// To a worker, before its first task: asks it to install the packages of the environment that has these settings.
    /// Answered by `PackagesInstalled`.
    InstallPackages(Blob),
    /// To a worker, before the first `Execute` that names the function.
    DefineFunction(Arc<Function>),
    /// To a worker that has been sent too many functions: tells it to drop them all. The node sends each again when it
    /// is needed.
    ForgetFunctions,
    /// To a worker: gives it tasks to run, with their inputs. Each task is answered by `AttemptEnded`.
    Execute { batch: Arc<Batch>, executions: Vec<Execution> },
    /// To a worker: tells it to cancel this attempt. The attempt still ends with an `AttemptEnded`.
    Interrupt { attempt_id: AttemptId, children: ChildPolicy },
    /// To a worker that is about to be killed for this attempt: tells it to cancel the attempt's children by force. Answered
    /// by `ChildrenCancelled`.
    CancelChildren(AttemptId),
    /// To a worker: says that this result could not be stored, so the worker need not keep the refs inside it alive.
    ResultDiscarded(AttemptId),
    /// To a worker: answers its `ConfirmItems` for this task.
    ItemsConfirmed(AttemptId),
    /// To a worker: the items are stored, but `ItemsConfirmed` must wait for a caller that has been given up on.
    CallerSilent(AttemptId),
    /// To an actor's worker: says until when the actor may run, on the clock that the worker shares with its node.
    LeaseUntil(Time),
    /// To an actor's worker, in answer to a call's `InputMissing`: says that the node has taken back that caller's
    /// later calls, so any call that arrives from now on may run.
    ResumeCalls(OwnerId),
    /// To a worker: tells it when to exit.
    Retire(RetirePolicy),
    /// To a worker whose node's drain has run out of time, or that uses too much memory: tells it to stop its tasks or
    /// its actor where they are. Answered by `ProgramStopped`.
    Halt,
    /// To a worker whose actor is exiting: says that `kill` has been called on it, so its running calls get less time.
    ActorKilled,
    /// To a worker that is exiting: other work has been given its GPU, so it must not stay for peers that have been given up on.
    GpuGivenOut,
}

/// A report that its owner had not acknowledged when its node was drained.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LeftResult {
    pub node: NodeId,
    pub report: AttemptReport,
    /// The node has left no later one for this owner.
    pub is_last: bool,
}

/// Says when a worker is to exit. The variants go from the least urgent to the most. Under every policy, the worker
/// exits only after the driver has the records that other processes need.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum RetirePolicy {
    /// The worker exits when the tasks and the actors that it created have ended.
    WhenUnneeded,
    /// The worker exits as for `WhenUnneeded`. Its node is leaving, so it cannot stay to serve its objects while the
    /// driver is silent, or until the grace period of a dead process has ended.
    BeforeItsNodeLeaves,
    /// The worker's actor has ended in good order. The worker starts no more calls, and exits when the tasks and the
    /// calls that it submitted have ended. The actors that it created end first, each after those that may call it.
    WhenIdle,
    /// The node's drain has run out of time, or the worker's task has lost its owner. The worker ends those of its actors,
    /// and of its stopped tasks' children, that no other process needs. It exits when the rest have ended.
    OutOfTime,
    /// The worker's actor has been halted, and its next instance may need what this one's tasks hold. The worker waits only
    /// for its calls, and for the tasks whose results it has lent. The rest end with it, as after a crash.
    Replaced,
    /// The worker has been halted, and is about to be killed. It hands over what is saved, and waits for nothing else.
    BeforeItIsKilled,
}

/// The pieces of one attempt's output that a holder keeps and cannot read.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UnreadablePieces {
    pub attempt_id: AttemptId,
    /// This is empty if the pieces can be read again, or are no longer kept.
    pub pieces: Vec<Range<u32>>,
    /// How long ago they were last known to be readable.
    pub unreadable_for: Duration,
    /// How long the whole disk has been unreadable, which is longer if the pieces were stored since it failed.
    pub disk_unreadable_for: Duration,
}
