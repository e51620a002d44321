//! The messages that drivers and workers send each other: distributed reference counting, and the locations of objects
//! and actors.
//!
//! A *borrower* is a process that has a ref to an object that another process owns. A *borrow* is the count that the
//! borrower registers with the owner, which keeps the object alive.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::TransferredTask;
use super::{ActorState, ChildPolicy, ExplainTarget, Explanation, IdRuns, Inheritance, PrintedLines, RequestId};
use crate::protocol::failure::{Failure, Loss};
use crate::protocol::groups::GroupMessage;
use crate::protocol::ids::{AttemptId, NodeId, ObjectId, OperationId, OwnerId, RecordId, Span};
use crate::protocol::outcome::Outcome;
use crate::protocol::profile::Measurements;
use crate::protocol::progress::Repeat;
use crate::protocol::task::{Fate, Prospect};
use crate::protocol::wire::Blob;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum OwnerToOwner {
    /// From a borrower to the owner of these objects: registers one borrow of each. Answered by `BorrowsAdded`.
    AddBorrows {
        id: RequestId,
        spans: IdRuns<Span>,
    },
    /// From an owner to a borrower, in answer to `AddBorrows`: confirms that the borrows are counted.
    BorrowsAdded(RequestId),
    /// From a borrower to the owner of these objects: withdraws one borrow of each.
    RemoveBorrows(IdRuns<Span>),
    /// From a task's owner to the worker that ran the attempt: asks the worker to register the refs that it kept from
    /// the task's arguments. Answered by `BorrowsFlushed`.
    FlushBorrows(AttemptId),
    /// From a worker to a task's owner, once the worker's borrows are confirmed. The owner can then unpin the task's
    /// arguments.
    BorrowsFlushed(AttemptId),
    /// From a worker that exits in good order, and so may never read `FlushBorrows`, to the owner of its last task: says
    /// that no ref from that attempt's arguments is left. It may overtake the attempt's result.
    ArgumentsReleased(AttemptId),
    /// From a task's owner to the worker that ran the attempt: says that the owner has registered the refs inside the
    /// result, so the worker can unpin them.
    UnpinResultRefs(AttemptId),
    /// From an owner that wants to release a dead process's borrows, to every process of the job. Answered by
    /// `BorrowBarrierReached`.
    BorrowBarrier(RequestId),
    /// Answers `BorrowBarrier`, once every borrow that the sender has taken is confirmed.
    BorrowBarrierReached(RequestId),
    /// From a process that remembers these records as ready, to their owner: asks which of them no longer exist. Answered
    /// by `Gone`.
    AskWhichAreGone(Vec<RecordBlock>),
    /// Answers `AskWhichAreGone`.
    Gone(Vec<RecordBlock>),
    /// To the owner of records that are kept for reruns, or are inside such records: asks whether they keep an actor alive.
    /// Each asker is sent `FoundActors` if so.
    LookForActors(Vec<ActorQuestion>),
    /// To a process that began a `LookForActors`: says that these records keep an actor alive.
    FoundActors(Vec<RecordId>),
    /// From a driver whose lineage is over its budget, to a worker: asks it to cut the tasks up to this serial that it has left
    /// to the driver.
    CutLineage {
        up_to: u64,
    },
    /// Carries one message of the protocol by which saved objects outlive their creator.
    Inheritance(Inheritance),

    /// From a borrower to an owner: says that the borrower could not read this object. Answered by `Located`, `Lost` or
    /// `PartlyLost`.
    Locate(ObjectId),
    /// From an owner to a borrower: says where the record's pieces are now, which cancels any earlier loss.
    Located {
        record: RecordId,
        outcome: Outcome,
    },
    /// From an owner to a borrower, before the answer to `Locate`: says that this piece was freed, and that nothing can
    /// make it again.
    PieceFreed(ObjectId),
    /// From an owner to a borrower: says that the record is lost. The loss stands until a `Located` arrives.
    Lost {
        record: RecordId,
        cause: Loss,
    },
    /// From an owner to a borrower: says that only these pieces are lost, and that the others are where `outcome` says.
    /// The loss stands until a `Located` or a `Lost` arrives.
    PartlyLost {
        record: RecordId,
        outcome: Outcome,
        pieces: Vec<(Range<u32>, Loss)>,
    },
    /// From an owner to a borrower: says that a transient loss blocks this pending record or, with `None`, that it no
    /// longer does.
    RecordBlocked {
        record: RecordId,
        loss: Option<Arc<Failure>>,
    },
    /// From an owner to a borrower: says for how long an input of this pending record's task has been out of reach or, with
    /// `None`, that none is any more.
    RecordDelayed {
        record: RecordId,
        delayed_for: Option<Duration>,
    },
    /// From a borrower to an owner: asks the owner to cancel the task that makes this record.
    Cancel {
        record: RecordId,
        force: bool,
        children: ChildPolicy,
    },
    /// From a worker to a task's owner: the task was cancelled `UnlessStarted`, and had started.
    RunsOn(RecordId),
    /// From a task's owner to a worker in which an attempt has ended: cancels the children that the attempt has left.
    CancelChildrenOf {
        task: RecordId,
        force: bool,
    },
    /// To the worker in which a task has finished: what the task has left is to be stopped, unless somebody refers to it.
    /// The policy is that by which its ancestor was stopped.
    AbandonChildrenOf(RecordId, ChildPolicy),
    /// From a halted worker that is exiting, to the owners of the tasks that it was running: it has never created a record.
    SubmittedNothing,
    /// From a worker whose node is leaving, to the driver: asks it to submit these unfinished tasks as its own, in this order.
    /// Answered by `TasksTaken`.
    TakeTasks(Vec<TransferredTask>),
    TasksTaken,
    /// From any process to the owner of some tasks: asks what has become of these attempts, each in this worker. Answered by
    /// `AttemptFates`.
    AskAboutAttempts(OperationId, Vec<(AttemptId, OwnerId)>),
    /// Answers `AskAboutAttempts`, in the order of the question.
    AttemptFates(OperationId, Vec<(Fate, Prospect)>),

    /// From a caller to an actor's owner. Answered by `ActorState`, at once and whenever the state changes.
    SubscribeToActor(RecordId),
    /// From an actor's owner to a caller that has subscribed: gives the actor's current state.
    ActorState {
        actor: RecordId,
        actor_state: ActorState,
    },
    /// From a process that has an actor's handle to the actor's owner: asks the owner to kill the actor. `restart` lets
    /// the actor use its remaining restarts, and is answered by `KillHeard`.
    KillActor {
        actor: RecordId,
        restart: Option<RequestId>,
    },
    /// From an actor's owner, in answer to `KillActor`: says that no later `ActorState` names the killed instance.
    KillHeard {
        actor: RecordId,
        request: RequestId,
    },
    /// From any process to the job's driver, which keeps the actors' names: looks a name up, and takes it for `claim`
    /// if it is free. Answered by `ActorNameResolved`.
    ResolveActorName {
        operation: OperationId,
        name: String,
        claim: Option<NamedActor>,
    },
    /// From the driver, in answer to `ResolveActorName`: gives the actor that already had the name, if there is one.
    ActorNameResolved {
        operation: OperationId,
        existing: Option<NamedActor>,
    },
    /// From a process that has found an actor by its name to the actor's owner, after the `AddBorrows` of its handle.
    /// Answered by `ActorLives`.
    AskIfActorLives(OperationId, RecordId),
    /// Answers `AskIfActorLives`.
    ActorLives(OperationId, bool),
    /// Answers `AskIfActorLives` for an actor that is ending with its creator, so that its name will soon be free.
    ActorIsEnding(OperationId),
    /// From an actor's owner, or a process that it has told, to the job's driver: releases the name of an actor that has ended.
    RemoveActorName(RecordId),
    /// From a process that has been given a name to the job's driver: says that the actor's constructor has been submitted.
    ConfirmActorName(RecordId),
    /// Asks or tells about placement groups.
    Group(Box<GroupMessage>),
    /// From an actor to the process that created it: says that it has a `__ray_shutdown__`, or actors of its own.
    MayMakeLastCalls {
        actor: RecordId,
        has_hook: bool,
    },
    /// From an ending creator to the worker of one of its actors: has the actor run its hook, and stay. Answered by `TurnTaken`.
    TakeTurn,
    /// Answers `TakeTurn`, once the actor's hook, its calls and the turns of its own actors have ended.
    TurnTaken,
    /// From an ending creator to a driver that is waiting to end the job: says that another actor has begun to end.
    TurnBegun,
    /// From any process to the job's driver.
    Ending(EndingNews),
    /// From a driver that is about to end the job to a worker that has unread errors.
    PrintUnreadErrors,
    /// From a driver that is about to end the job to a worker that has told it its debts. Answered by
    /// `EndingNews::ProgramOver` or `EndingNews::Busy`.
    EndProgram,
    /// From a driver that is about to end the job to an actor that has no handle left, and may be in a call. Answered by
    /// `EndingNews::CutShort`.
    CutShort {
        has_ended: bool,
    },
    /// Answers `EndingNews::Owes`.
    DebtsHeard,
    /// From the driver to an actor's creator: says that the actor has an output, so that its end must be reported.
    HasOutput(RecordId),
    /// From a process that is about to remove a group, ahead of its later releases: lists the receiver's actors whose handles it has.
    HeldAtRemoval(RecordId, Vec<RecordId>),
    /// From a process that is about to remove this group to the creator of some of its actors, or to the driver: has the hooks that may
    /// call a sibling take their turns. Answered by `HooksInGroup`.
    AdvanceHooksIn(OperationId, RecordId),
    /// Answers `AdvanceHooksIn`, as `Answer::HooksInGroup` does.
    HooksInGroup(OperationId, bool, Vec<OwnerId>),
    /// From any process to the job's driver: asks for the names of the job's actors. Answered by `ActorNames`.
    ListActorNames(OperationId),
    /// Answers `ListActorNames`.
    ActorNames(OperationId, Vec<String>),
    /// From a worker to the job's driver, once for each node: says that the worker has created an actor there.
    HasActorOn(NodeId),
    /// From the job's driver to such a worker, which passes the question on to that node. In the last turn, a worker
    /// whose actor has ended first ends all of its own. For a node that the driver has given up on, the worker itself
    /// answers with `NothingWindsDown`.
    AskIfWindingDown {
        operation: OperationId,
        node: NodeId,
        is_last_turn: bool,
        is_node_given_up: bool,
    },
    /// Answers `AskIfWindingDown`, after the news of the actors that have ended on that node.
    NothingWindsDown(OperationId),
    /// From an actor's owner, before it passes that question on, to a process that may have dropped the actor's handle.
    /// It is also sent when the actor's group has been removed. Answered by `ReleasesSent`.
    SendReleases,
    /// Answers `SendReleases`, after the `RemoveBorrows` of every ref that the sender had dropped by then. It lists the
    /// asker's actors to which the sender has no handle but unfinished calls, each with the number of those.
    ReleasesSent(Vec<(RecordId, u64)>),
    /// From a halted worker to a process that may need its actors. Answered by `IsIdle`, or not at all if the process is busy.
    AskIfIdle(RequestId),
    /// Answers `AskIfIdle`.
    IsIdle(RequestId, IdleProcess),

    /// From a worker that runs a generator with backpressure to the task's owner. Answered by `ItemsRead`, at once and
    /// whenever the number changes.
    SubscribeToReads(RecordId),
    /// From a task's owner to a worker that has subscribed: says how many of the task's items the program has read.
    /// `u32::MAX` means that the stream has been dropped, so the generator need not wait any more.
    ItemsRead {
        task: RecordId,
        count: u32,
    },
    /// From an owner that was sent `NodeToOwner::CollectGarbage` to each of its borrowers, whose refs may be the ones
    /// that keep the store full.
    CollectGarbage,

    /// From any process to a task's owner or worker: asks why the task has not finished. Answered by `Explained`.
    Explain(OperationId, ExplainTarget),
    /// Answers `Explain`.
    Explained(OperationId, Box<Explanation>),
    /// From a worker to the job's driver: carries lines that a task printed.
    Printed(PrintedLines),
    /// From a worker of this age to the job's driver: carries what it has measured since its last such message.
    Measured {
        measurements: Box<Measurements>,
        age: Duration,
    },
    /// To the driver: says that a task which this worker owns is being started again.
    TaskRepeated {
        function: String,
        repeat: Repeat,
    },
    /// To a rerun's owner: says whether the sender has unfinished tasks that descend from that attempt.
    HasLeftovers {
        rerun: AttemptId,
        has_any: bool,
    },
    /// To a process that has such tasks: has it cancel them.
    CancelLeftovers(AttemptId),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NamedActor {
    pub actor: RecordId,
    /// The details that Python needs in order to make a handle. They leave out the ref itself, because a name does not
    /// keep an actor alive.
    pub description: Blob,
}

/// What the end of the job must not destroy in silence.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum EndingNews {
    /// From an actor's creator: says how the instance in this worker stands.
    Listed(OwnerId, Box<ListedActor>),
    /// From an actor's creator: the instance in this worker has not ended in good order, and owes no hook.
    Excused(OwnerId),
    /// From a task's owner: the attempts before this one have been replaced or cancelled by force, so their living actors owe no hook.
    ReplacedBy(AttemptId),
    /// The last calls of the worker's actor, whose class is named here, are under way.
    Began(RecordId, String),
    Over,
    /// Says, for people, how a last call of this actor has failed. It comes from the actor or from its creator.
    Failed(RecordId, String),
    HasUnreadErrors(bool),
    /// Replaces what the worker has said before. Answered by `OwnerToOwner::DebtsHeard`.
    Owes(Box<Debts>),
    /// Like `Owes`, from a worker that owes nothing and owed nothing before. It must only be asked to end its program.
    StillOwesNothing(Option<RecordId>),
    /// Says, for people, which file the worker could not finish. Nothing takes this back.
    LostOutput(String),
    /// The worker is in a task, so its program cannot end now.
    Busy,
    /// The worker's program has ended, or has no need to. Its last `Owes` is final.
    ProgramOver,
    /// The actor has said what it has open, in an `Owes`, and runs no more Python code.
    CutShort,
}

impl EndingNews {
    /// The others only start or end a wait of the driver's for their sender, which the sender's death ends too.
    pub(super) fn must_outlive_its_sender(&self) -> bool {
        !matches!(self, Self::StillOwesNothing(_) | Self::Busy | Self::ProgramOver | Self::CutShort)
    }
}

/// What would be lost if a worker were killed now, in words for people.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Debts {
    /// The threads, the executors' work and the processes that its finished tasks have left.
    pub left_work: Option<String>,
    /// A file that its actor has open for writing, or that its functions have kept open.
    pub output: Option<String>,
    /// Its `atexit` functions have begun, and have yet to return.
    pub is_in_exit_handlers: bool,
    pub actor: Option<RecordId>,
}

impl Debts {
    pub fn is_empty(&self) -> bool {
        self.left_work.is_none() && self.output.is_none() && !self.is_in_exit_handlers
    }

    /// Whether the job fails unless the worker exits as a program. What becomes of an actor's file depends on its handles.
    pub fn needs_an_exit(&self) -> bool {
        self.left_work.is_some() || self.is_in_exit_handlers || (self.output.is_some() && self.actor.is_none())
    }
}

/// An actor of which the end of the job may have to give an account.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListedActor {
    pub actor: RecordId,
    pub class: String,
    /// Whether the actor has a `__ray_shutdown__` that has yet to begin.
    pub has_hook: bool,
    pub standing: Standing,
    pub group: Option<RecordId>,
    /// The attempt that created the actor, if that was a function's.
    pub made_by: Option<AttemptId>,
    /// The attempts above that one, and the instances of the actors above this one.
    pub works_for: Vec<AttemptId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Standing {
    Living,
    /// The actor lives, and the attempt that created it has been replaced before its end.
    OfReplacedAttempt,
    /// The actor lives, and the function that created it has ended.
    LeftByItsTask,
    /// The job is ending, and only unfinished calls keep the actor alive.
    OnlyCalled,
    /// The actor has ended in good order, although it may not know that yet.
    Ended,
}

/// Names an actor for people.
pub fn actor_name(class: &str, actor: RecordId) -> String {
    format!("Actor {class} ({actor})")
}

/// Asks whether the record `inside` keeps an actor alive. It is the record `about`, or is somewhere inside that one.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ActorQuestion {
    pub asker: OwnerId,
    pub about: RecordId,
    pub inside: RecordId,
    /// How often the question has been passed on.
    pub hops: u8,
}

/// Some of 64 records whose ids are neighbours: either serials of one owner, or items of one task.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct RecordBlock {
    /// The records' owner is its `owner`. Its other fields only tell one block from another.
    pub key: RecordId,
    pub bits: u64,
}

impl RecordBlock {
    pub(crate) fn of(id: RecordId) -> Self {
        match id.item {
            0 => Self { key: RecordId { serial: id.serial / 64, ..id }, bits: 1 << (id.serial % 64) },
            item => Self { key: RecordId { item: item / 64 + 1, ..id }, bits: 1 << (item % 64) },
        }
    }

    pub(crate) fn only(self, is_wanted: impl Fn(RecordId) -> bool) -> Self {
        let key = self.key;
        let id_at = |bit: u32| match key.item {
            0 => RecordId { serial: key.serial * 64 + u64::from(bit), ..key },
            item => RecordId { item: (item - 1) * 64 + bit, ..key },
        };
        let wanted = (0..64).filter(|&bit| self.bits >> bit & 1 == 1 && is_wanted(id_at(bit)));
        Self { key, bits: wanted.map(|bit| 1 << bit).sum() }
    }
}

/// What a halted worker or an idle actor says of itself. It will use no handle, unless one of these processes makes it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IdleProcess {
    pub needed_by: Vec<OwnerId>,
    /// How often another process has registered borrows with this one.
    pub borrows_added: u64,
}
