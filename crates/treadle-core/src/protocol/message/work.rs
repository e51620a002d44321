//! Tasks on their way to a worker, and how they went.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{InputIndices, InputPieces, SavedRecord};
use crate::protocol::failure::{Failure, Interruption};
use crate::protocol::ids::{Attempt, AttemptId, InputListId, NodeId, ObjectId, OwnerId, RecordId, Span};
use crate::protocol::piece::IdHash;
use crate::protocol::replica_locations::ReplicaLocations;
use crate::protocol::segment::Segment;
use crate::protocol::task::Template;
use crate::protocol::time::Time;
use crate::protocol::wire::Blob;

/// What the tasks that are sent together have in common.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Batch {
    pub template: Arc<Template>,
    /// How long such tasks have lately taken, if any has run.
    pub estimate: Option<Duration>,
    /// Whether one, if nothing else wants the core, takes less time than starting a worker for it.
    pub short: bool,
    /// Results up to this size go to the owner with the news, and are not stored.
    pub inline_bytes: u32,
    pub call: Option<ActorCall>,
    /// For a constructor, whether the actor has run before.
    pub restarted: bool,
}

impl Batch {
    /// Whether these are so short that messages, not work, would be the cost of running them one by one.
    pub fn is_brief(&self) -> bool {
        self.estimate.is_some_and(|estimate| estimate < Duration::from_micros(250))
    }
}

/// Which actor a batch of methods is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ActorCall {
    pub actor: RecordId,
    pub epoch: Attempt,
    /// When a call's input is missing, its node drops every later call, until the caller has heard of that and has
    /// begun a new round. The node and the caller each count one round for each such report.
    pub round: u32,
}

/// From an owner to a node: run this.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TaskSpec {
    pub serial: u64,
    pub attempt: Attempt,
    /// How many tasks stand between this one and the driver.
    pub depth: u16,
    /// Hand it back rather than start it beside another job's task: there may be an idle node.
    pub may_spill_back: bool,
    pub arguments: Blob,
    pub inputs: Option<(InputListId, InputIndices)>,
}

/// What becomes of the tasks that a cancelled task has submitted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ChildPolicy {
    Spared,
    /// Cancelled if nobody holds their results once it has stopped. No user asked for this, so no user may see it.
    Unwanted,
    Cancelled,
}

/// From a node to a worker: run this.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Execution {
    pub attempt_id: AttemptId,
    pub depth: u16,
    pub arguments: Blob,
    pub inputs: InputPieces,
    /// The hash of the ids of `inputs`, against which the worker verifies them.
    pub input_ids: IdHash,
    pub gpus: Vec<u32>,
}

/// How an attempt, a stream's item or a large put ended. Goes from the worker to its node, and on to the owner.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AttemptReport {
    pub attempt_id: AttemptId,
    pub result: AttemptResult,
    pub took: Option<Duration>,
    /// When it ended, on the clock that a worker shares with its node. It goes no further than the node.
    pub at: Option<Time>,
    /// The worker, if it ran and may have kept refs that their owners do not know of yet.
    pub borrower: Option<OwnerId>,
}

impl AttemptReport {
    /// For an attempt that no worker reported on.
    pub fn new(attempt_id: AttemptId, result: AttemptResult) -> Self {
        Self { attempt_id, result, took: None, at: None, borrower: None }
    }

    pub(crate) fn inline_bytes(&self) -> usize {
        match &self.result {
            AttemptResult::Succeeded(TaskOutput { body, nested, .. }) => {
                let records = nested.as_ref().and_then(|nested| nested.records.as_deref()).unwrap_or_default();
                SavedRecord::weight_of(records)
                    + if let OutputBody::Inline(segment) = body { segment.data.len() } else { 0 }
            }
            AttemptResult::Failed { failure: Failure::Raised(error), .. }
            | AttemptResult::Interrupted { error, .. } => error.len(),
            _ => 0,
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum AttemptResult {
    Succeeded(TaskOutput),
    Failed {
        failure: Failure,
        retryable: bool,
    },
    /// The task raised `error` because of a transient loss. That is its outcome only if it cannot be run again.
    Interrupted {
        error: Blob,
        retryable: bool,
        by: Box<Interruption>,
    },
    /// No copy of this input could be read. That may be this node's fault, so it is not an outcome.
    /// If the task is a call, none of its caller's later calls has run, and all of those have been dropped.
    InputMissing(ReadMiss),
    /// As `InputMissing`, for a call to an actor that runs several at once and has started a later one. Only this call
    /// is sent again.
    InputMissingOutOfOrder(ReadMiss),
    /// Handed back untouched.
    NotStarted,
    /// Handed back untouched, because no worker is starting on this node.
    NoWorker,
    /// The actor is not here any more. Its owner will say what became of it.
    ActorGone {
        may_have_run: bool,
    },
}

impl AttemptResult {
    pub fn failed(failure: Failure) -> Self {
        Self::Failed { failure, retryable: false }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TaskOutput {
    pub body: OutputBody,
    pub digest: u64,
    pub nested: Option<Box<NestedRefs>>,
}

/// The refs inside a result.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NestedRefs {
    /// It keeps them alive until it is sent `Unpin`.
    pub worker: OwnerId,
    pub by_piece: RefsByPiece,
    /// The records that the caller becomes an heir to. While the worker is still storing their bytes this is `None`, and
    /// its node holds the result back until `OwnerToNode::StandbyRecords` supplies them.
    pub records: Option<Vec<SavedRecord>>,
}

pub type RefsByPiece = Vec<(u32, Vec<Span>)>;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum OutputBody {
    Inline(Segment),
    Stored(Arc<ReplicaLocations>),
}

/// What an actor's owner tells its callers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ActorState {
    /// Calls wait.
    Starting,
    At {
        node: NodeId,
        epoch: Attempt,
    },
    /// Calls are blocked by this transient loss: the actor or its node is silent, or its constructor is blocked.
    Unavailable(Arc<Failure>),
    Dead(Arc<Failure>),
}

/// An input that a node could not get.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ReadMiss {
    pub object: ObjectId,
    /// How long the object's sources have made no progress. The time that a slow but moving read took does not count.
    pub sought_for: Duration,
    /// The node hears from none of those who have it.
    pub cut_off: bool,
    /// Nor from a good part of the others that it deals with, so the fault is likelier its own.
    pub isolated: bool,
}
