//! Describes what is to be run: a task's options, its function and its job.

use std::collections::BTreeSet;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::protocol::ids::{Attempt, AttemptId, FunctionId, JobId, NodeId, OwnerId, RecordId};
use crate::protocol::job::JobOrigin;
use crate::protocol::labels::LabelSelector;
use crate::protocol::resources::{BundleChoice, MEMORY, Resources};
use crate::protocol::timing::LEAST_PROBATION;
use crate::protocol::wire::Blob;

/// The options that a remote function was called with. All calls with the same options share one template.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Template {
    pub kind: Kind,
    /// Identifies the function. For a method, this is any id that is the same for each of its calls, because run times
    /// are remembered under it.
    pub function: FunctionId,
    /// The name that is shown to people.
    pub name: String,
    pub returns: Returns,
    /// The resources that are held while the task runs, or for an actor's whole life. A method needs none.
    pub resources: Resources,
    pub strategy: Strategy,
    /// Every attempt runs on a node that the selector allows, whatever the strategy is.
    pub label_selector: LabelSelector,
    /// The number of further attempts after a crash or a retryable exception, or the number of an actor's restarts.
    /// `u32::MAX` means no limit.
    pub retries: u32,
    /// Whether the user has said that a function may run twice at once, and so need not wait to be given up on.
    pub is_idempotent: bool,
    /// A worker retires after this many calls of the function. Zero means no limit.
    pub max_calls: u32,
    pub timeout: Option<Duration>,
    /// Whether stored results get a second replica.
    pub second_copy: bool,
    /// For a method, whether later calls may run ahead of a call whose input has not been made yet.
    pub may_be_passed: bool,
    /// For a method, how many calls of its concurrency group its actor runs at once.
    pub concurrency: u64,
    /// For a method, the number of its concurrency group. Each group has its own limit on the calls that run at once.
    /// The default group is zero.
    pub concurrency_group: u16,
    /// The options that only Python reads, such as the method's name, the exceptions to retry and an actor's
    /// concurrency.
    pub details: Blob,
    /// The folder in which the task or the actor starts, in terms that only Python reads. It is empty for the job's own.
    pub folder: Blob,
    /// Which libraries a worker that is started for this task may be forked with, in terms that only Python reads.
    /// Workers with equal requests are forked from the same zygote. It is empty for most tasks.
    pub preload: Blob,
    pub environment: Environment,
    /// For a task with which the driver makes inherited records again, the task that first made them, and the attempt number under which
    /// the result of the task's first attempt is stored.
    pub replaces: Option<AttemptId>,
    /// The nearest rerun that this task descends from, if there is one.
    pub serves_rerun: Option<AttemptId>,
    /// The nodes for which the first run of this task, or of the rerun that it serves, had descendants refused.
    pub refused_nodes: BTreeSet<NodeId>,
    /// The suspect work that submitted this task, which makes it suspect too. See `owner/tasks/suspect_children.rs`.
    pub suspect_parent: Option<RecordId>,
    /// The bundles that a rerun was given, while it runs outside them. Its code is still told that it is in their group.
    pub left_bundle: Option<Box<BundleChoice>>,
    /// The owner sets this for each actor, and for a generator that has more than CPUs.
    pub tenure: Option<Box<Tenure>>,
    /// The inputs from this position on are streamed: the task reads them in batches while it runs.
    pub streams_inputs_from: Option<u32>,
}

/// Says whether a node may kill an actor or a generator for its resources, once that or its owner has been given up on.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tenure {
    /// It may be evicted and has a restart or a retry left, or one of its creators has been superseded.
    pub is_replaceable: bool,
    /// What submitted it, and what that works for.
    pub creators: Vec<Creator>,
    /// A rerun submitted it, or a task that descends from one.
    pub serves_rerun: bool,
}

/// The run of a function, or the instance of an actor, that submitted a task.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Creator {
    pub attempt_id: AttemptId,
    pub worker: OwnerId,
    pub is_actor: bool,
}

/// What decides, beside its resources, which nodes a task may be placed on.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Constraint {
    pub strategy: Strategy,
    pub label_selector: LabelSelector,
    /// Unlike a task that is spread, an actor does not keep to its job's node set.
    pub spreads_actors: bool,
}

impl Constraint {
    pub fn is_none(&self) -> bool {
        self.strategy == Strategy::Default && self.label_selector.is_empty()
    }
}

impl Template {
    /// If this is suspect work, returns for how long an actor stays so after its constructor. See `node/quarantine.rs`.
    pub fn probation(&self) -> Option<Duration> {
        match self.strategy {
            Strategy::Quarantined { probation_s, .. } => Some(Duration::from_secs(probation_s.into())),
            _ => self.suspect_parent.map(|_| LEAST_PROBATION),
        }
    }

    pub fn is_suspect(&self) -> bool {
        self.probation().is_some()
    }

    /// Whether a task is run again when its result is lost.
    pub fn may_be_rerun(&self) -> bool {
        self.kind == Kind::Function && self.retries > 0
    }

    /// Whether the owner may be asked which of the task's attempts has counted.
    pub fn has_fates(&self) -> bool {
        self.kind == Kind::Function || self.retries > 0
    }

    /// Whether a task is started again as soon as its attempt, or every replica of its result, is suspect.
    pub fn allows_speculation(&self) -> bool {
        self.may_be_rerun() && self.is_idempotent
    }

    /// Whether the task can run only on nodes that it names, and to which `other` is not tied as well. A node that is
    /// restarted has a new id, so this task may then have to run where it cannot repeat its result.
    pub fn may_be_outlived_by(&self, other: &Self) -> bool {
        let is_tied = matches!(self.strategy, Strategy::OnNode { soft: false, .. });
        (is_tied && self.strategy != other.strategy)
            || (self.label_selector != other.label_selector && self.label_selector.named_nodes().is_some())
    }

    /// Whether the task may keep, for as long as its owner is silent, something that cannot be lent.
    pub fn needs_tenure(&self) -> bool {
        (self.kind == Kind::Actor || self.returns.yields_items())
            && (self.resources.has_named() || self.resources.bundle.is_some())
    }

    /// Whether a silence may cost the task a retry or a restart. An actor gives up its state only for a GPU or a custom resource.
    pub fn may_be_evicted(&self) -> bool {
        self.retries > 0 && (self.kind != Kind::Actor || self.resources.named().any(|(name, _)| name != MEMORY))
    }

    pub fn constraint(&self) -> Constraint {
        // Actors and tasks that need nothing take up no slot, so filling one node before the next would put them all on one.
        let takes_no_slot = self.kind == Kind::Actor || self.resources == Resources::default();
        let is_spread = takes_no_slot && self.strategy == Strategy::Default;
        let strategy = if is_spread { Strategy::Spread } else { self.strategy };
        let spreads_actors = self.kind == Kind::Actor && strategy == Strategy::Spread;
        Constraint { strategy, label_selector: self.label_selector.clone(), spreads_actors }
    }

    /// Returns the id to which this attempt's result or item is bound, and under which that is stored.
    pub fn stored_as(&self, attempt_id: AttemptId) -> AttemptId {
        let replacing = |first: AttemptId| AttemptId {
            record: RecordId { item: attempt_id.record.item, ..first.record },
            attempt: Attempt(first.attempt.0 + attempt_id.attempt.0),
        };
        self.replaces.map_or(attempt_id, replacing)
    }

    /// Returns whether the task's worker is killed if the task overruns.
    pub fn is_stopped_by_a_kill(&self) -> bool {
        self.kind == Kind::Function && self.timeout.is_some()
    }
}

/// The `runtime_env` under which a function or an actor runs. A worker serves only one environment in its life.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Environment {
    /// How the environment differs from the job's, in terms that only Python reads. It is empty for most tasks.
    pub settings: Blob,
    /// Whether a node must have a worker install the environment's packages before it gives any task a slot.
    pub installs_packages: bool,
    /// Which code the submitter had in its own modules and classes, in terms that only Python reads. Tasks that differ here may share
    /// a worker, since code that replaces other code changes the settings too.
    pub modules: Blob,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Kind {
    Function,
    /// An actor's constructor. It returns one piece, and its worker then serves the actor's methods.
    Actor,
    Method,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Returns {
    /// The task has this many returns, which is at least one. A task that returns nothing has one piece that no ref
    /// points to.
    Fixed(u32),
    /// The task yields any number of items, and then returns one piece that marks the end.
    Stream,
    /// The task yields any number of items, and then returns one piece that stands for the refs to them. None of the items
    /// counts until that piece does.
    Dynamic,
}

impl Returns {
    /// The number of pieces in the task's own record.
    pub fn pieces(self) -> u32 {
        match self {
            Self::Fixed(count) => count,
            Self::Stream | Self::Dynamic => 1,
        }
    }

    pub fn yields_items(self) -> bool {
        matches!(self, Self::Stream | Self::Dynamic)
    }
}

/// The scheduling strategy, as in Ray.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Strategy {
    Default,
    Spread,
    /// The task must run on `node`. If `soft` is set, any node will do when that node is gone or too small.
    OnNode {
        node: NodeId,
        soft: bool,
    },
    /// No user asks for this. An owner gives it to work that was `lost` with a node, and may have brought that node down. An actor
    /// stays suspect for `probation_s` seconds after its constructor. See `node/quarantine.rs`.
    Quarantined {
        lost: NodeId,
        probation_s: u32,
    },
}

impl Strategy {
    pub fn is_quarantined(self) -> bool {
        matches!(self, Self::Quarantined { .. })
    }
}

/// A pickled function or class. It is sent to each node, and to each worker, only once.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Function {
    pub id: FunctionId,
    pub code: Blob,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Job {
    pub id: JobId,
    pub origin: JobOrigin,
    /// What a worker needs before its first task, such as the driver's module path. Only Python reads it.
    pub setup: Blob,
}

/// What has become of an attempt at a function.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fate {
    Running,
    /// It is running, but only to repeat a result that was lost.
    Repeating,
    /// Its code raised an exception, and its task was retried.
    Raised,
    /// It crashed, was interrupted or given up on, or lost to another attempt.
    Lost,
    /// Its result is the task's, or the task has failed for good.
    Counted,
}

/// Whether a task may have further attempts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Prospect {
    Undecided,
    /// It has its outcome, and is run again if that is lost.
    MayRerun,
    Over,
}
