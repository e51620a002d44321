//! The payloads of the messages that carry a task to its worker, and that report how the attempt ended.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{InputIndices, InputPieces, SavedRecord};
use crate::protocol::failure::{Failure, Interruption};
use crate::protocol::ids::{Attempt, AttemptId, InputListId, NodeId, ObjectId, OwnerId, RecordId, Span};
use crate::protocol::piece::IdHash;
use crate::protocol::profile::Usage;
use crate::protocol::replica_locations::ReplicaLocations;
use crate::protocol::segment::Segment;
use crate::protocol::task::Template;
use crate::protocol::time::Time;
use crate::protocol::wire::Blob;

/// The details that the tasks in one message have in common.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Batch {
    pub template: Arc<Template>,
    /// How long tasks of this template have lately taken, if any has run.
    pub estimate: Option<Duration>,
    /// Whether one such task, with a core to itself, takes less time than starting a worker would.
    pub short: bool,
    /// A result up to this size is sent to the owner inside the `AttemptReport`, and is not stored.
    pub inline_bytes: u32,
    pub call: Option<ActorCall>,
    /// Whether a constructor's actor has run before, or a function is run again because its result was lost.
    pub restarted: bool,
    pub restores: Option<Arc<LostStripes>>,
}

/// The stripes for whose sake a task is run again, while the rest of its result is within reach.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LostStripes {
    /// The attempt that made the result, and the result's digest. Only a rerun with the same digest may add to it.
    pub attempt: Attempt,
    pub digest: u64,
    pub stripes: Vec<Range<u32>>,
}

impl Batch {
    /// Whether the tasks are so short that running them one by one would cost more in messages than in work.
    pub fn is_brief(&self) -> bool {
        self.estimate.is_some_and(|estimate| estimate < Duration::from_micros(250))
    }
}

/// Identifies the actor instance that a batch of method calls is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ActorCall {
    pub actor: RecordId,
    /// The attempt of the actor's constructor, which tells one instance of the actor from its restarts.
    pub epoch: Attempt,
    /// When a call's input is missing, the node drops every later call from that caller, until the caller has heard of
    /// the miss and has begun a new round. The node and the caller each count one round for each such miss, and for
    /// each call that a transient loss has interrupted.
    pub round: u32,
}

/// One task in a `RunTasks`, as its owner sends it to a node.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TaskSpec {
    pub serial: u64,
    pub attempt: Attempt,
    /// The nesting depth, which is the number of tasks between this task and the driver.
    pub depth: u16,
    /// Lets the node hand the task back rather than start it beside another job's task, since another node may be idle.
    pub may_spill_back: bool,
    /// The task has spent a retry, so it may well crash its worker, and must then be known as the cause.
    pub must_run_alone: bool,
    /// The task is given a long list of refs, and none of those that its submitter owns is pending.
    pub is_list_ready: bool,
    /// Actors whose handles the owner has seen among the arguments. It protects the result from their ends itself.
    pub given_actors: Box<[RecordId]>,
    pub arguments: Blob,
    /// The objects that are passed to the task as arguments, given as one piece of each record of an input list.
    pub inputs: Option<(InputListId, InputIndices)>,
}

/// Says what happens to the tasks that a cancelled task has submitted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ChildPolicy {
    Spared,
    /// No user asked for this cancellation, so no user may observe it. The attempt is dropped if it has not started, and
    /// otherwise runs to its end. Its children are left alone.
    Unwanted,
    /// As `Unwanted`, but a user waits to hear which it was. So an attempt that has started answers with `RunsOn`.
    UnlessStarted,
    /// The attempt has been given up on, or has lost to another. A function is halted at once, so that it cannot overwrite
    /// what has been written since. Its worker then exits, as after `Orphaned`.
    Superseded,
    /// Nobody is left who could cancel the attempt, as when its owner has died. It is interrupted, and halted if it does not
    /// stop. Its worker then exits, which orphans those of its children that no other process needs.
    Orphaned,
    Cancelled,
}

/// One task in an `Execute`, as a node sends it to a worker.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Execution {
    pub attempt_id: AttemptId,
    pub depth: u16,
    pub arguments: Blob,
    pub inputs: InputPieces,
    /// The hash of the ids of `inputs`, against which the worker verifies them.
    pub input_ids: IdHash,
    pub gpus: Vec<u32>,
    /// Whether the node holds back the actor's further calls until it is sent `CallStarted` for this one.
    pub ends_window: bool,
    /// If there are more batches to read, the last input. It is the one that an error names if the node falls silent.
    pub last_unread_input: Option<Box<ObjectId>>,
    /// As in [`TaskSpec`].
    pub is_list_ready: bool,
    /// As in [`TaskSpec`].
    pub given_actors: Box<[RecordId]>,
}

/// Reports how an attempt, a stream's item or a large put ended. It goes from the worker to its node, and from there to
/// the owner.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AttemptReport {
    pub attempt_id: AttemptId,
    pub result: AttemptResult,
    pub took: Option<Duration>,
    /// The time at which the attempt ended, on the clock that a worker shares with its node. The node does not forward
    /// it.
    pub at: Option<Time>,
    /// The worker, if it ran the task and may have kept refs that their owners do not know of yet, or if the
    /// attempt has left unfinished children. The worker of an actor's constructor is always named.
    pub borrower: Option<OwnerId>,
    /// This is set if the attempt is a call that may be sent again and must not be overtaken. The caller's other calls
    /// have been dropped, apart from these, on which the node will still report. If the result is `InputMissing`, the
    /// calls that were sent before this one are kept too.
    pub calls_kept: Option<Box<[AttemptId]>>,
    /// This is set if the task has dynamic returns, and its last item is an exception. Such an attempt is reported as a
    /// success.
    pub error_item: Option<ErrorItem>,
    /// This is `None` if all of it is zero, as it is for most small tasks.
    pub usage: Option<Box<Usage>>,
    pub caveats: Option<Box<Caveats>>,
}

/// What an attempt or one of its descendants has met that bears on its task's reruns, and what they have left.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Caveats {
    /// Even a deterministic task may not give these bytes again. It has used an actor that its owner did not give it,
    /// or its result has a set that could not be put in order.
    pub may_not_repeat: bool,
    /// The lost nodes that tasks or actors were tied to, and for which they were refused.
    pub refused_nodes: BTreeSet<NodeId>,
    /// The finished functions that have left unfinished tasks, each with the worker that can have those stopped.
    pub left_work: Vec<(RecordId, OwnerId)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ErrorItem {
    Raised,
    /// A rerun never yields such an error, but ends as [`AttemptResult::Hindered`].
    Hindered,
}

impl AttemptReport {
    /// Returns a report for an attempt that no worker reported on.
    pub fn new(attempt_id: AttemptId, result: AttemptResult) -> Self {
        let (took, at, borrower, calls_kept, error_item, usage, caveats) = Default::default();
        Self { attempt_id, result, took, at, borrower, calls_kept, error_item, usage, caveats }
    }

    /// Whether a rerun cannot be counted on for this result. The refs that a run creates have other ids in each rerun.
    pub(crate) fn may_not_repeat(&self) -> bool {
        let AttemptResult::Succeeded(TaskOutput { nested, .. }) = &self.result else { return false };
        let mut refs = nested.iter().flat_map(|it| &it.by_piece).flat_map(|(_, spans)| spans);
        refs.any(|it| it.record.owner != self.attempt_id.record.owner && !it.record.owner.is_driver())
            || self.caveats.as_ref().is_some_and(|it| it.may_not_repeat)
    }

    pub(crate) fn inline_bytes(&self) -> usize {
        match &self.result {
            AttemptResult::Succeeded(TaskOutput { body, nested, .. }) => {
                let records = nested.as_ref().and_then(|nested| nested.records.as_deref()).unwrap_or_default();
                SavedRecord::weight_of(records)
                    + if let OutputBody::Inline(segment) = body { segment.data.len() } else { 0 }
            }
            _ => self.exception().map_or(0, |error| error.len()),
        }
    }

    /// The encoded exception that the attempt raised, if it did.
    pub(crate) fn exception(&self) -> Option<&Blob> {
        match &self.result {
            AttemptResult::Failed { failure: Failure::Raised(error), .. }
            | AttemptResult::Interrupted { error, .. }
            | AttemptResult::Hindered { error, .. } => Some(error),
            _ => None,
        }
    }
}

/// How one attempt ended. The owner decides whether that is the task's outcome, or whether the task runs again.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum AttemptResult {
    Succeeded(TaskOutput),
    Failed {
        failure: Failure,
        retryable: bool,
    },
    /// The task raised `error` because of a transient loss. That error is the task's outcome only if the task cannot be
    /// run again.
    Interrupted {
        error: Blob,
        retryable: bool,
        by: Box<Interruption>,
        /// False if the loss kept the worker from setting up the task's environment. Any task can then be run again.
        has_started: bool,
    },
    /// The task, or the setting up of its environment, raised `error` for lack of memory, disk space, packages, time or a
    /// process. That says nothing of whether the task is deterministic, so a rerun waits. For a first run this counts as
    /// `Failed`.
    Hindered {
        error: Blob,
        retryable: bool,
        /// What it lacked was the name of an actor or a group.
        is_name_taken: bool,
    },
    /// No replica of an input could be read. That may be the fault of the node, so it is not an outcome. If the task is
    /// an actor call, none of its caller's later calls has run, and all of those calls have been dropped.
    InputMissing(ReadMiss),
    /// An input could not be read for a call to an actor that runs several calls at once, and that has already started
    /// a later call. Only this call is sent again.
    InputMissingOutOfOrder(ReadMiss),
    /// The node handed the task back without starting it.
    NotStarted,
    /// The node handed the task back without starting it, because the node cannot start a worker just now.
    NoWorker,
    /// The task has not run, because of a fault of this node: its worker could not start, or could not write the task's
    /// environment to the disk. This counts as `Failed` only if no other node could run the task.
    NodeUnfit {
        failure: Failure,
        retryable: bool,
    },
    /// The actor is no longer on this node. The actor's owner will tell the caller what became of it.
    ActorGone {
        may_have_run: bool,
    },
}

impl AttemptResult {
    pub fn failed(failure: Failure) -> Self {
        Self::Failed { failure, retryable: false }
    }
}

/// The return values of a successful attempt.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TaskOutput {
    pub body: OutputBody,
    /// A hash of the pieces. An owner accepts a rerun's result only if it has the same digest as the first result.
    pub digest: u64,
    pub nested: Option<Box<NestedRefs>>,
    /// What a rerun must find after its arguments in order to give the same digest. Few results need any.
    pub rerun_note: Option<Box<Blob>>,
}

/// The refs inside a result.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NestedRefs {
    /// The worker that made the result. It keeps the refs alive until it is sent `UnpinResultRefs`.
    pub worker: OwnerId,
    pub by_piece: RefsByPiece,
    /// The records to which the caller becomes an heir. This is `None` while the worker is still storing their bytes,
    /// and the node then holds the result back until `OwnerToNode::StandbyRecords` supplies them.
    pub records: Option<Vec<SavedRecord>>,
}

/// For each piece that contains refs, the piece's index and those refs.
pub type RefsByPiece = Vec<(u32, Vec<Span>)>;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum OutputBody {
    Inline(Segment),
    Stored(Arc<ReplicaLocations>),
    /// A rerun has stored its [`LostStripes`], and nothing under its own id. Its node has reported them as replicas.
    Restored,
}

/// The state of an actor, as its owner tells it to the actor's callers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ActorState {
    /// The actor is starting or restarting, and calls wait for it.
    Starting,
    At {
        node: NodeId,
        epoch: Attempt,
    },
    /// Calls are blocked by this transient loss: the actor or its node is silent, or its constructor is blocked.
    Unavailable(Arc<Failure>),
    Dead(Arc<Failure>),
}

/// Describes an object that a node could not read.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ReadMiss {
    pub object: ObjectId,
    /// How long the object's sources have made no progress. The time that a slow but moving read took does not count.
    pub sought_for: Duration,
    /// Whether the node hears from none of the endpoints that have the object.
    pub cut_off: bool,
    /// The object's sources are not at fault. The node has too little memory to take the object in.
    pub lacks_memory: bool,
}
