//! The values that go into an owner and come out of it. Every component may use these types.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::outage::Outage;
use crate::protocol::failure::{Failure, Interruption, Loss};
use crate::protocol::frame::Frame;
use crate::protocol::groups::GroupView;
use crate::protocol::ids::{Attempt, JobId, NodeId, ObjectId, OperationId, OwnerId, RecordId, Span};
use crate::protocol::member::{Isolation, Member, MemberState};
use crate::protocol::message::{Explanation, HistoryPage, LineageEntry, Listing, NamedActor, Sources};
use crate::protocol::piece::IdHash;
use crate::protocol::report::NodeReport;
use crate::protocol::segment::Segment;
use crate::protocol::task::{Fate, Function, Prospect, Template};
use crate::protocol::wire::Blob;

/// Something that the shell must do for the owner. Effects come out of [`Owner::poll`](super::Owner::poll).
#[derive(Debug)]
pub enum Effect {
    /// Send this frame to the node that this process is attached to.
    Send(Frame),
    /// The caller that waits for this operation should look at it again.
    Wake(OperationId),
    /// `next_task` may have a new task to return.
    TaskArrived,
    /// Install the packages of the environment that has these settings, and then call `packages_installed`.
    InstallPackages(Blob),
    /// Interrupt this running task, which was cancelled. For a function, the effect is repeated until the task ends.
    Interrupt(RecordId),
    /// Show this warning to the user.
    Warn(String),
    /// This driver must leave its node. Attach to one of these nodes, which are listed best first, and then call
    /// `reattached`. The effect is repeated until that call. If the present node answers but is isolated, only a node that
    /// says that it is better off will do.
    Reattach(Vec<Arc<Member>>, Option<Isolation>),
    /// The cluster has ended this driver's job, so nothing that the driver waits for will arrive.
    Stopped,
    /// This worker will get no more tasks. Clean up as a program does when it ends, and then call `wound_down`.
    WindDown,
    /// The actor's running calls are about to be killed. Give them this long to close their files, stop them, and then call
    /// `cut_short` with one that is still open.
    CutShort(Duration),
    /// Tell the node of this driver's submitted command what would fail the job if it ended now, before any later frame is sent.
    LeftWork(JobId, Option<String>),
    /// Stop all user code in this worker where it is, for good. The owner must go on being polled.
    Halt,
    /// No process needs this worker any more. Call `leave`, send the remaining frames, and exit.
    Exit,
    /// Run Python's cycle collector, because a store is nearly full.
    CollectGarbage,
    /// These finished tasks are being forgotten, to keep the lineage within its budgets. There is nothing to do.
    LineageCut(Vec<RecordId>),
    /// This driver has submitted a task in place of a worker that is leaving. There is nothing to do.
    TaskTaken { old: RecordId, new: RecordId },
}

/// A task, an actor's constructor or a call to an actor, as its caller describes it.
#[derive(Debug)]
pub struct Submission {
    pub template: Arc<Template>,
    pub target: Target,
    /// The encoded arguments, with gaps where `inputs` go.
    pub arguments: Bytes,
    /// The refs that were given as whole arguments. The task starts when they are saved, and is given their values.
    pub inputs: Vec<ObjectId>,
    /// The total size of the inputs that were large arguments, and were put for this task alone.
    pub put_bytes: u64,
    /// The refs inside `arguments` and inside the function. They are kept alive until the task ends.
    pub nested: Vec<Span>,
    /// The running task that is submitting this one. It decides the new task's depth, and cancels it recursively.
    pub parent: Option<RecordId>,
    /// This is set for a plain function or a constructor that the driver of a named run submits.
    pub call: Option<Box<Call>>,
}

/// What a life of a named run recognises a task by, beside its inputs.
#[derive(Clone, Debug)]
pub struct Call {
    /// A hash of the function, its options, its environment and its arguments, in which each ref counts only by its place. The
    /// error says why the task always runs.
    pub fingerprint: Result<u128, Verdict>,
    /// The user has said that the task's result may stand in for running it. No other task is ever adopted.
    pub is_marked: bool,
    /// How many of the submission's `nested` spans the task may read. The fingerprint covers what the others contain.
    pub nested_inputs: usize,
}

/// Whether a task of a named run was adopted, or why not.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    Adopted,
    Undecided,
    NewCall,
    InputChanged,
    ResultGone,
    InputUnknown,
    Unmarked,
    HoldsRefs,
    Declined,
    Indescribable,
    LedgerFull,
    NoPlainTask,
    NoTask,
}

impl Verdict {
    /// Whether a later life could adopt a task that has finished with this verdict.
    pub(crate) fn is_in_ledger(self) -> bool {
        matches!(self, Self::Adopted | Self::NewCall | Self::InputChanged | Self::ResultGone)
    }

    /// A sentence for people.
    pub fn describe(self) -> Option<String> {
        let reason = match self {
            Self::NoTask => return None,
            Self::Adopted => return Some("It was adopted from an earlier life.".to_owned()),
            Self::Undecided => return Some("It will be adopted if its inputs turn out as they did before.".to_owned()),
            Self::NewCall => {
                "no earlier life saved a call with this function, modules, environment, options and arguments"
            }
            Self::InputChanged => "an input is not what it was in the earlier life",
            Self::ResultGone => "its earlier result has been freed or lost, and is needed",
            Self::InputUnknown => "an input comes from an actor or a generator, or has refs inside",
            Self::Unmarked => "it is not marked with resume=True, or named in resume_tasks",
            Self::HoldsRefs => "its result has refs inside",
            Self::Declined => "it says resume=False",
            Self::Indescribable => "its function or an argument cannot be pickled in a repeatable way",
            Self::LedgerFull => "its run has more tasks than can be recorded",
            Self::NoPlainTask => "only the driver's own calls of plain functions are",
        };
        Some(format!("It was not adopted, because {reason}."))
    }
}

/// What a task runs.
#[derive(Clone, Debug)]
pub enum Target {
    /// A function or a constructor. Nodes are told to forget its code once every clone of this `Arc` is gone.
    Function(Arc<Function>),
    /// A method of this actor. A handle to an actor is a ref to object zero of its constructor's record.
    Actor(RecordId),
}

impl Target {
    pub fn actor(&self) -> Option<RecordId> {
        if let Self::Actor(actor) = self { Some(*actor) } else { None }
    }
}

/// The backlog of unfinished tasks is full, so nothing was submitted. The operation is woken when there is room.
#[derive(Debug)]
pub struct Backpressure(pub OperationId);

/// A call to an actor cannot be cancelled by force.
#[derive(Debug)]
pub struct CannotForce;

/// The known outcomes of refs that are being passed to another process. They save the receiver from asking.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Hints {
    /// The records whose creators count the receiver's borrows.
    pub(crate) from_creators: Sources,
    /// The records that the job's driver has inherited or is an heir to. The receiver deals only with the driver about
    /// these records.
    pub(crate) from_driver: Sources,
    /// This flag replaces a long `from_driver` that would list every record here that a worker created. The receiver
    /// asks the driver where those records are, unless it remembers that from an earlier list.
    pub(crate) all_from_driver: bool,
    /// The other records that are ready, whose outcomes are too large to pass on or are not known.
    pub(crate) ready: Vec<RecordId>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Status {
    Pending,
    Saved,
    /// A failed object counts as ready, unless the failure is a loss. After a transient loss the status can change again.
    Failed(Arc<Failure>),
}

/// The result of `wait`.
#[derive(Debug)]
pub enum Waited {
    /// Enough objects are ready. `status` says which ones.
    Enough,
    /// Too few objects are ready, and these objects are lost.
    Lost(Vec<(Span, Arc<Failure>)>),
    /// When this operation is woken, `forget` it and call `wait` again.
    Pending(OperationId),
}

/// The result of a call that may not be able to answer at once.
#[derive(Debug)]
pub enum Step {
    Done(Answer),
    /// When this operation is woken, `take_answer` returns its answer.
    Pending(OperationId),
}

#[derive(Debug)]
pub enum Answer {
    /// The pieces, in the order in which they were asked for. Their checksums have not been verified. If one is wrong,
    /// the caller passes the outage to its next `get`, so that corruption does not restart the reader's deadline.
    ///
    /// If some pieces were adopted, their checksums cover other ids than were asked for. The hash of those is then given.
    Pieces(Vec<Bytes>, Outage, Option<IdHash>),
    /// The next of a task's streamed inputs, with their unverified pieces, or with the outage to pass to `get_after_miss`.
    InputBatch(Vec<ObjectId>, Result<Vec<Bytes>, Outage>, IdHash),
    /// The first object that was found to have failed.
    Failed(ObjectId, Arc<Failure>),
    /// The actor that has the name. After a claim, `None` means that the claim succeeded.
    Name(Option<NamedActor>),
    /// The names of the job's living actors.
    Names(Vec<String>),
    Groups(Vec<Arc<GroupView>>),
    Membership(Vec<MemberState>),
    /// One report from each node that is answering.
    Reports(Vec<NodeReport>),
    Explanation(Explanation),
    History(HistoryPage),
    Listing(Listing),
    /// Whether an actor of this job is winding down on the node that was asked.
    WindingDown(bool),
    /// Whether the process that was asked has hooks in the group whose turns have yet to end. The driver also lists the other
    /// processes that have created actors with hooks there.
    HooksInGroup(bool, Vec<OwnerId>),
    /// The actor lives, but is ending with its creator.
    ActorIsEnding,
    /// Whether an actor lives.
    ActorLives(bool),
    /// What has become of each attempt that was asked about, and of its task.
    Fates(Vec<(Fate, Prospect)>),
    /// The life may begin. The ledgers of its run have entries for this many tasks.
    RunOpened {
        earlier_lives: usize,
        finished_tasks: usize,
    },
    /// The process that was asked is dead or silent.
    Unanswered(Loss),
}

/// A task for this worker to run.
#[derive(Debug)]
pub struct Assignment {
    pub task: RecordId,
    pub attempt: Attempt,
    pub template: Arc<Template>,
    pub target: Target,
    pub arguments: Bytes,
    /// One piece for each input that is not streamed, and for the first batch of the others. Their checksums have not been
    /// verified.
    pub inputs: Vec<Bytes>,
    /// The hash of the ids of `inputs`, against which their checksums are verified.
    pub input_ids: IdHash,
    pub gpus: Vec<u32>,
    /// Whether a constructor's actor has run before, or a function is run again because its result was lost.
    pub restarted: bool,
    /// Whether the node waits to hear that this call has started, so that the owner must be polled without delay.
    pub ends_window: bool,
}

/// The values that a task returned or yielded.
#[derive(Debug)]
pub struct Output {
    /// A hash of the values, which a rerun must repeat. The owner does not read the data, which may be with the node already.
    pub digest: u64,
    pub segment: Segment,
    /// The refs inside each piece that has any. The caller keeps these refs until it has passed on this `Output`.
    pub nested: Vec<(u32, Vec<Span>)>,
    /// If these values are accepted, this is added to the arguments of the task's later attempts.
    pub rerun_note: Option<Box<Blob>>,
}

/// How a task ended in this worker.
#[derive(Debug)]
pub enum Ending {
    Returned(Output),
    Raised {
        error: Blob,
        retryable: bool,
    },
    /// The task raised `error` because of a transient loss. If it may be retried at all, it runs again and spends no retry.
    Blocked {
        error: Blob,
        retryable: bool,
        by: Interruption,
        /// False if the loss kept this worker from setting up the task's environment.
        has_started: bool,
    },
    /// The task raised `error` for lack of memory, disk space, packages, time or a process.
    Hindered {
        error: Blob,
        retryable: bool,
        /// What it lacked was the name of an actor or a group.
        is_name_taken: bool,
    },
    /// The task was not run, because this machine's disk refused its environment with `error`.
    NodeUnfit {
        error: Blob,
    },
    /// The task stopped because of [`Effect::Interrupt`].
    Cancelled,
    /// A method asked its actor to end. The actor is not restarted.
    ActorExited,
    /// `reread_inputs` failed, so the task was not run.
    Unreadable,
}

/// The sizes of an owner's tables and the totals of its work, for tests and benchmarks.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Census {
    pub owned_records: usize,
    pub borrowed_records: usize,
    /// The records that this process keeps as an heir, or has asked their creators for.
    pub standby_records: usize,
    /// The tasks and the items that workers have left to this driver.
    pub inherited_tasks: usize,
    pub input_lists: usize,
    /// The attempts whose arguments or results are pinned until another process has registered the refs in them.
    pub in_transit_pins: usize,
    pub operations: usize,
    pub backlog_bytes: usize,
    pub messages_sent: u64,
    pub packets_sent: u64,
    pub reruns: u64,
    pub speculative_attempts: u64,
}

/// The most items that a generator may have yielded and its caller not read. `None` means no limit.
#[derive(Clone, Copy, Debug)]
pub struct UnreadLimits {
    pub of_task: Option<u32>,
    /// This limit is on the sum over all of the worker's generators, including those that have ended.
    pub of_actor: Option<u32>,
}

/// What a worker has yet to tell the driver of its lineage.
#[derive(Debug, Default)]
pub struct Bequest {
    pub entries: Vec<LineageEntry>,
    /// The worker's records that those tasks need, and cannot compute again.
    pub records: Vec<RecordId>,
}

/// How large a saved object is, and where it lies.
#[derive(Debug, PartialEq, Eq)]
pub struct ObjectPlace {
    /// For one of a task's several stored results, this is their mean.
    pub bytes: u64,
    /// The holders that have not been given up on. There are none if the object is in its owner's memory.
    pub holders: Vec<NodeId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ActorPhase {
    Starting,
    Alive,
    /// The actor is restarting or silent, and calls wait for it.
    Unavailable,
    Dead,
}
