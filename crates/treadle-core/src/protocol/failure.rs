//! The reasons why an object has no value: its task failed, or the object was lost.

use std::borrow::Cow;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::protocol::ids::{NodeId, ObjectId, RecordId};
use crate::protocol::member::Member;
use crate::protocol::wire::{self, Blob};

/// No pickle ends like this.
const STORED_CAUSE: &[u8] = b"stored cause";

/// Adds the id of the object that holds the exception to an encoded error. It goes last, so finding it takes no search.
pub fn with_stored_cause(error: Vec<u8>, cause: ObjectId) -> Vec<u8> {
    let id = wire::to_bytes(&cause);
    [&error, &id[..], &[id.len() as u8], STORED_CAUSE].concat()
}

pub fn stored_cause_in(error: &[u8]) -> Option<ObjectId> {
    let (&length, rest) = error.strip_suffix(STORED_CAUSE)?.split_last()?;
    wire::from_bytes(&rest[rest.len().checked_sub(length.into())?..]).ok()
}

/// The reasons of a `Failure::ActorDied` that the program itself has brought about.
pub const KILLED: &str = "it was killed by `kill`";
pub const EXITED: &str = "it called exit_actor";

/// The error that `get` raises in place of an object's value.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Failure {
    /// The task raised this exception. Python encodes it as UTF-8 text for people, a zero byte, and then a pickle.
    /// A large exception is an object of its own, which [`with_stored_cause`] names after that.
    Raised(Blob),
    /// The worker's process ended while it was running the task, and the task had no retry left.
    WorkerCrashed { reason: String },
    /// The node killed the task's worker because memory ran out, or had no memory for a value. `reason` names the node,
    /// and gives advice.
    OutOfMemory { reason: String },
    /// The node that was running the task was lost, and the task had no retry left.
    NodeDied(NodeId),
    /// The user cancelled `task`, which is this object's task or a task that it depends on.
    Cancelled { task: RecordId },
    /// As for `Cancelled`, but the code of `task` had begun to run and was interrupted.
    CancelledWhileRunning { task: RecordId },
    /// The task ran for longer than this timeout.
    TimedOut(Duration),
    /// The task is tied to a node that is gone or can never run it. If `actor` is set, it is that actor which is so
    /// tied.
    Unschedulable { actor: Option<RecordId>, reason: String },
    /// The actor has ended for good. `cause` is the exception, if the actor's constructor raised one.
    ActorDied { actor: RecordId, reason: String, cause: Option<Blob> },
    /// The call may or may not have run, and will not be sent again. The actor may take later calls.
    ActorUnavailable { actor: RecordId, reason: String },
    /// Too few nodes have room, in their stores or on their disks, for the replicas of the result that `node` made.
    NoRoom { node: NodeId },
    /// The job needs more room than it can get. `reason` says how much, and who has it.
    RoomRefused { reason: String },
    /// As `NoRoom`, but what is lacking is the memory to keep track of the result. Users see it as `OutOfMemory`.
    TooManyObjects { reason: String },
    /// The generator had to be run again, and did not repeat the items that its reader had been given.
    StreamDiverged,
    /// An earlier life's result of this function had to be made again, and differed after others had been adopted by it.
    ResumeDiverged { function: String },
    /// The stream ended before this item.
    EndOfStream,
    /// An object cannot be read. `object` is the object that was asked for, or an input or actor that its task needed.
    Lost { object: ObjectId, cause: Loss },
}

impl Failure {
    /// Says that `node` could not take `what` into its memory.
    pub(crate) fn no_memory_for(what: &str, node: &Member) -> Self {
        let address = node.address();
        Self::OutOfMemory {
            reason: format!(
                "the node at {address} has too little memory for {what}. Work on less data at a time, as \
                 treadle.stream(refs) does for a task with many inputs, or give the node more memory"
            ),
        }
    }

    /// Returns the object that holds the exception, if that was too large to travel with the failure.
    pub(crate) fn stored_cause(&self) -> Option<ObjectId> {
        let (Self::Raised(error) | Self::ActorDied { cause: Some(error), .. }) = self else { return None };
        stored_cause_in(error)
    }

    /// Returns the text of the exception that a task raised: a line that names the task and its process, and then the
    /// traceback, which ends with the exception's message.
    pub fn exception_text(&self) -> Option<Cow<'_, str>> {
        let Self::Raised(error) = self else { return None };
        error.split(|&byte| byte == 0).next().map(String::from_utf8_lossy)
    }

    /// Describes the failure for a list of a job's failures. The text starts with the type of the error, unless it is
    /// an exception's traceback.
    pub fn describe(&self) -> Cow<'_, str> {
        let description = match self {
            Self::Raised(_) => return self.exception_text().unwrap_or_default(),
            Self::WorkerCrashed { reason } => format!("WorkerCrashedError: {reason}"),
            Self::OutOfMemory { reason } | Self::TooManyObjects { reason } => format!("OutOfMemoryError: {reason}"),
            Self::NodeDied(node) => format!("NodeDiedError: node {node} was lost while it ran the task"),
            Self::Cancelled { .. } | Self::CancelledWhileRunning { .. } => {
                "TaskCancelledError: the task, or a task that it needed, was cancelled".into()
            }
            Self::TimedOut(limit) => format!("TaskTimeoutError: the task ran for more than {limit:?}"),
            Self::Unschedulable { reason, .. } => format!("TaskUnschedulableError: {reason}"),
            Self::ActorDied { reason, cause, .. } => {
                let cause = cause.clone().map(|error| Self::Raised(error).describe().into_owned());
                format!("ActorDiedError: {reason}\n{}", cause.unwrap_or_default())
            }
            Self::ActorUnavailable { reason, .. } => format!("ActorUnavailableError: {reason}"),
            Self::NoRoom { node } => format!("OutOfDiskError: node {node} found no room for the result"),
            Self::RoomRefused { reason } => format!("OutOfDiskError: {reason}"),
            Self::StreamDiverged => "GeneratorDivergedError: the generator was retried, and yielded other items".into(),
            Self::ResumeDiverged { function } => format!("ResumeError: {function}() did not repeat its earlier result"),
            Self::EndOfStream => "ObjectRefStreamEndOfStreamError: the generator ended before this item".into(),
            Self::Lost { object, cause } => format!("ObjectLostError: object {object} is lost ({cause:?})"),
        };
        description.into()
    }

    /// Whether a value was made, and could not be stored.
    pub(crate) fn is_lack_of_room(&self) -> bool {
        matches!(self, Self::NoRoom { .. } | Self::TooManyObjects { .. })
    }

    /// Whether this is a loss. Any other failure is a task's recorded outcome, and `wait` counts it as ready.
    pub fn is_loss(&self) -> bool {
        matches!(self, Self::Lost { .. })
    }

    /// Whether this is a loss that may be temporary. Such a failure is never recorded as an outcome, and a later read
    /// may succeed.
    pub fn is_transient(&self) -> bool {
        matches!(self, Self::Lost { cause, .. } if !cause.is_final())
    }
}

/// The reason why an object cannot be read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Loss {
    /// The object's owner died, and no other process inherited the object.
    OwnerDied,
    /// The owner does not answer, and may yet come back.
    OwnerSilent,
    /// Every replica has been destroyed, and the object cannot be computed again.
    NoCopy,
    /// No replica can be reached, and computing the object again is taking too long.
    RerunTooSlow,
    /// A replica may still exist, but its node is silent, its disk has stalled, or the reader is partitioned from it.
    Unreachable,
    /// The object's owner knew of no reference to the object, and freed it.
    Freed,
    /// The object is an actor whose process or node does not answer.
    ActorSilent,
    /// The object is an actor whose owner does not answer, so that its lease cannot be renewed.
    ActorOwnerSilent,
}

impl Loss {
    /// Whether the loss is permanent, so that waiting cannot help.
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
    /// Identifies one raising of the loss. It stays the same when that exception propagates from task to task.
    pub occurrence: u64,
}

pub fn lost(object: ObjectId, cause: Loss) -> Arc<Failure> {
    Arc::new(Failure::Lost { object, cause })
}
