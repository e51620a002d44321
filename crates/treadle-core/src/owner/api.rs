//! What goes into an owner, and what comes out.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::Outage;
use crate::protocol::failure::{Failure, Interruption};
use crate::protocol::frame::Frame;
use crate::protocol::ids::{Attempt, ObjectId, OperationId, RecordId, Span};
use crate::protocol::member::{Member, MemberState};
use crate::protocol::message::{Explanation, HistoryPage, NamedActor, Sources};
use crate::protocol::piece::IdHash;
use crate::protocol::report::NodeReport;
use crate::protocol::segment::Segment;
use crate::protocol::task::{Function, Template};
use crate::protocol::wire::Blob;

#[derive(Debug)]
pub enum Effect {
    /// To this process's node.
    Send(Frame),
    /// Whoever holds this ticket should look again.
    Wake(OperationId),
    /// `next_task` may have something new.
    TaskArrived,
    /// This running task was cancelled. For a function, repeated until it ends.
    Interrupt(RecordId),
    /// For the user's eyes.
    Warn(String),
    /// This driver's node is silent. Attach to one of these, best first, and call `reattached`. Repeated until then.
    Reattach(Vec<Arc<Member>>),
    /// The cluster has ended this driver's job. Nothing that it waits for will come.
    Stopped,
    /// This worker is no longer needed: let go of what it holds, call `leave`, send what is left, and exit.
    Exit,
}

#[derive(Debug)]
pub struct Submission {
    pub template: Arc<Template>,
    pub target: Target,
    /// The encoded arguments, with gaps where `inputs` go.
    pub arguments: Bytes,
    /// The refs given as whole arguments. The task starts when they are saved, and is given their values.
    pub inputs: Vec<ObjectId>,
    /// The size of those inputs that were large arguments, put for this task alone.
    pub put_bytes: u64,
    /// The refs inside `arguments` and inside the function. They are kept alive for the task.
    pub nested: Vec<Span>,
    /// The task of this worker that is submitting, for depth and for recursive cancellation.
    pub parent: Option<RecordId>,
}

#[derive(Clone, Debug)]
pub enum Target {
    /// For a function or a constructor. Nodes forget it once every clone of this `Arc` is gone.
    Function(Arc<Function>),
    /// For a method. A handle to an actor is a ref to object zero of its constructor's record.
    Actor(RecordId),
}

impl Target {
    pub fn actor(&self) -> Option<RecordId> {
        if let Self::Actor(actor) = self { Some(*actor) } else { None }
    }
}

/// The backlog is full. Nothing was submitted; the ticket is woken when there is room.
#[derive(Debug)]
pub struct Backpressure(pub OperationId);

/// A method cannot be cancelled by force.
#[derive(Debug)]
pub struct CannotForce;

/// Refs on their way to another process, with what is known of those that are ready, so that it need not ask.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Hints {
    /// Records whose creators count the receiver's holds.
    pub(crate) from_creators: Sources,
    /// Records that the job's driver has inherited or is an heir to. The receiver deals only with the driver about them.
    pub(crate) from_driver: Sources,
    /// Stands for a long `from_driver`: it would list every record here that a worker created. The receiver asks the
    /// driver where they are, unless it remembers that from an earlier list.
    pub(crate) all_from_driver: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Status {
    Pending,
    Saved,
    /// Ready, unless the failure is a loss. After a transient loss the status can change again.
    Failed(Arc<Failure>),
}

#[derive(Debug)]
pub enum Waited {
    /// Enough are ready: `status` says which.
    Enough,
    /// Not enough are ready, and these are lost.
    Lost(Vec<(Span, Arc<Failure>)>),
    /// Ask again when this is woken, and `forget` it.
    Pending(OperationId),
}

#[derive(Debug)]
pub enum Step {
    Done(Answer),
    /// When this is woken, `take_answer` has the answer.
    Pending(OperationId),
}

#[derive(Debug)]
pub enum Answer {
    /// In the order asked for, and not yet checked against their checksums. If one fails, the next get is given the
    /// outage so far, so that damage does not start its clock again.
    Pieces(Vec<Bytes>, Outage),
    /// The first object found to have failed.
    Failed(ObjectId, Arc<Failure>),
    /// Who has the name. After a claim, `None` means that the claim succeeded.
    Name(Option<NamedActor>),
    Membership(Vec<MemberState>),
    /// From each node that is answering.
    Reports(Vec<NodeReport>),
    Finding(Explanation),
    History(HistoryPage),
}

/// A task for this worker to run.
#[derive(Debug)]
pub struct Assignment {
    pub task: RecordId,
    pub attempt: Attempt,
    pub template: Arc<Template>,
    pub target: Target,
    pub arguments: Bytes,
    /// A piece for each of the submission's inputs, not yet checked against their checksums.
    pub inputs: Vec<Bytes>,
    /// The hash of the ids of `inputs`, which their checksums must bear out.
    pub input_ids: IdHash,
    pub gpus: Vec<u32>,
    /// For a constructor, whether the actor has run before.
    pub restarted: bool,
}

/// Values that a task made.
#[derive(Debug)]
pub struct Output {
    pub segment: Segment,
    /// The refs inside each piece that has any. The caller holds them until the call that takes this returns.
    pub nested: Vec<(u32, Vec<Span>)>,
}

#[derive(Debug)]
pub enum Ending {
    Returned(Output),
    Raised {
        error: Blob,
        retryable: bool,
    },
    /// It raised `error` because of a transient loss. If it may be retried at all, it runs again at no cost.
    Blocked {
        error: Blob,
        retryable: bool,
        by: Interruption,
    },
    /// It stopped because of `Effect::Interrupt`.
    Cancelled,
    /// A method asked its actor to end. The actor is not restarted.
    ActorExited,
    /// `reread_inputs` failed, so the task was not run.
    Unreadable,
}

/// Sizes and totals, for tests and benchmarks.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Census {
    pub owned_records: usize,
    pub borrowed_records: usize,
    /// The records that this process keeps as an heir, or has asked for.
    pub standby_records: usize,
    pub input_lists: usize,
    pub loans: usize,
    pub operations: usize,
    pub backlog_bytes: usize,
    pub messages_sent: u64,
    pub packets_sent: u64,
    pub reruns: u64,
    pub backups: u64,
}
