//! Tasks on their way to a worker, and how they went.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{Picks, Pieces, SavedRecord};
use crate::failure::{Failure, Interruption};
use crate::ids::{Attempt, NodeId, ObjectId, OwnerId, RecordId, Span, TableId, Version};
use crate::piece::IdHash;
use crate::seal::Seal;
use crate::segment::Segment;
use crate::task::Template;
use crate::time::Time;
use crate::wire::Blob;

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
    pub call: Option<Call>,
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
pub struct Call {
    pub actor: RecordId,
    pub epoch: Attempt,
    /// When a call's input is missing, its node drops every later call, until the caller has heard of that and has
    /// begun a new round. The node and the caller each count one round for each such report.
    pub round: u32,
}

/// From an owner to a node: run this.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Order {
    pub serial: u64,
    pub attempt: Attempt,
    /// How many tasks stand between this one and the driver.
    pub depth: u16,
    /// Hand it back rather than start it beside another job's task: there may be an idle node.
    pub may_bounce: bool,
    pub arguments: Blob,
    pub inputs: Option<(TableId, Picks)>,
}

/// What becomes of the tasks that a cancelled task has submitted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Children {
    Spared,
    /// Cancelled if nobody holds their results once it has stopped. No user asked for this, so no user may see it.
    Unwanted,
    Cancelled,
}

/// From a node to a worker: run this.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Execution {
    pub version: Version,
    pub depth: u16,
    pub arguments: Blob,
    pub inputs: Pieces,
    /// The hash of the ids of `inputs`, against which the worker verifies them.
    pub input_ids: IdHash,
    pub gpus: Vec<u32>,
}

/// How an attempt, a stream's item or a large put ended. Goes from the worker to its node, and on to the owner.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Ended {
    pub version: Version,
    pub fate: Fate,
    pub took: Option<Duration>,
    /// When it ended, on the clock that a worker shares with its node. It goes no further than the node.
    pub at: Option<Time>,
    /// The worker, if it ran and may have kept refs that their owners do not know of yet.
    pub borrower: Option<OwnerId>,
}

impl Ended {
    /// For an attempt that no worker reported on.
    pub fn new(version: Version, fate: Fate) -> Self {
        Self { version, fate, took: None, at: None, borrower: None }
    }

    pub(crate) fn inline_bytes(&self) -> usize {
        match &self.fate {
            Fate::Made(Product { body, nested, .. }) => {
                let records = nested.as_ref().and_then(|nested| nested.records.as_deref()).unwrap_or_default();
                SavedRecord::weight_of(records) + if let Body::Inline(segment) = body { segment.data.len() } else { 0 }
            }
            Fate::Failed { failure: Failure::Raised(error), .. } | Fate::Interrupted { error, .. } => error.len(),
            _ => 0,
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Fate {
    Made(Product),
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
    InputMissing(Miss),
    /// As `InputMissing`, for a call to an actor that runs several at once and has started a later one. Only this call
    /// is sent again.
    Overtaken(Miss),
    /// Handed back untouched.
    Unstarted,
    /// Handed back untouched, because no worker is starting on this node.
    NoWorker,
    /// The actor is not here any more. Its owner will say what became of it.
    ActorGone {
        may_have_run: bool,
    },
}

impl Fate {
    pub fn failed(failure: Failure) -> Self {
        Self::Failed { failure, retryable: false }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Product {
    pub body: Body,
    pub digest: u64,
    pub nested: Option<Box<Nested>>,
}

/// The refs inside a result.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Nested {
    /// It keeps them alive until it is sent `Unpin`.
    pub worker: OwnerId,
    pub by_piece: RefsByPiece,
    /// The records that the caller becomes an heir to. While the worker is still storing their bytes this is `None`, and
    /// its node holds the result back until `OwnerToNode::Bequest` supplies them.
    pub records: Option<Vec<SavedRecord>>,
}

pub type RefsByPiece = Vec<(u32, Vec<Span>)>;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Body {
    Inline(Segment),
    Stored(Arc<Seal>),
}

/// What an actor's owner tells its callers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Whereabouts {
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
pub struct Miss {
    pub object: ObjectId,
    /// How long the object's sources have made no progress. The time that a slow but moving read took does not count.
    pub sought_for: Duration,
    /// The node hears from none of those who have it.
    pub cut_off: bool,
    /// Nor from a good part of the others that it deals with, so the fault is likelier its own.
    pub isolated: bool,
}
