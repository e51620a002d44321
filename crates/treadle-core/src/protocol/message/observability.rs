//! The payloads of the messages that tell people about their jobs: why a future is pending, what has run, and what was
//! printed. Nothing else in the protocol depends on any of them.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::LIST_LIMIT;
use crate::protocol::ids::{AttemptId, Endpoint, JobId, NodeId, OwnerId, RecordId};
use crate::protocol::labels::LabelSelector;
use crate::protocol::resources::Resources;
use crate::protocol::task::Kind;

/// Names the task and the process that printed the lines.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ExplainTarget {
    Owner(RecordId),
    Node(NodeId, AttemptId),
    Worker(OwnerId, AttemptId),
}

impl ExplainTarget {
    pub fn endpoint(self) -> Endpoint {
        match self {
            Self::Owner(record) => record.owner.into(),
            Self::Node(node, _) => node.into(),
            Self::Worker(worker, _) => worker.into(),
        }
    }
}

/// What one endpoint knows about why a task has not finished.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Explanation {
    /// The task's name, which only the task's owner fills in.
    pub name: Option<String>,
    pub cause: PendingReason,
    /// How long the task has been in this state, where that is known.
    pub lasted: Option<Duration>,
    /// The endpoint or the task to ask about next, if there is more to find out.
    pub next: Option<ExplainTarget>,
    /// Further records without which the task cannot go on. Any of them may lead to a deadlock.
    pub also_awaited: Vec<RecordId>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PendingReason {
    Ready,
    WaitingForInput,
    /// The task is a call to an actor that has not started or is restarting.
    WaitingForActor,
    /// The task is a call that must wait for an earlier call to the same actor.
    WaitingForEarlierCall,
    /// No node in the cluster has these resources and is allowed by this selector.
    Infeasible(Resources, LabelSelector),
    /// The task waits for these resources, in its owner's backlog or in its node's queue.
    WaitingForResources(Resources),
    /// A process of this job keeps some of these resources during a silence, and may not be killed for them.
    KeptDuringSilence(Resources, JobId),
    /// The task waits for a bundle of its placement group, which is `next`, to be reserved.
    WaitingForGroup,
    /// The task is held back until its result will fit. The text completes "It waits for ...".
    WaitingForRoom(String),
    /// This is a placement group whose missing bundles need this much in all. `is_feasible` if an idle cluster could take them.
    GroupPending {
        missing: Resources,
        is_feasible: bool,
    },
    /// The task has been sent on, and the `next` endpoint knows more.
    SentOnward,
    /// The task's node is fetching its inputs.
    Fetching,
    WorkerStarting,
    /// The task was lost with another node, and its node may not risk it yet.
    Quarantined,
    /// The packages of the task's `runtime_env` are being installed.
    InstallingPackages,
    /// The task is running. If `next` is set, the task is blocked in `get` or `wait` on that target.
    Running,
    /// The task is blocked on `next`, but has a timeout or could go on with another ref instead.
    BlockedWithWayOut,
    /// The task is on its way to a worker, or its result is on its way back.
    InTransit,
}

impl Explanation {
    pub(crate) fn of(cause: PendingReason) -> Self {
        Self { name: None, cause, lasted: None, next: None, also_awaited: Vec::new() }
    }

    pub(crate) fn see(self, next: Option<ExplainTarget>) -> Self {
        Self { next, ..self }
    }

    pub(crate) fn awaiting_all(self, mut records: impl Iterator<Item = RecordId>) -> Self {
        let next = records.next().map(ExplainTarget::Owner);
        Self { next, also_awaited: records.take(LIST_LIMIT).collect(), ..self }
    }

    pub(crate) fn lasting(self, lasted: Option<Duration>) -> Self {
        Self { lasted, ..self }
    }
}

/// Some of one job's finished attempts on one node, newest first.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct HistoryPage {
    pub runs: Vec<PastRun>,
    /// The number of attempts that ended before those on this page. If asking for them gives no runs, the node has
    /// forgotten them.
    pub earlier: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PastRun {
    pub name: Arc<str>,
    pub worker: u32,
    /// Machines do not share a clock, so this counts back from when the page was made.
    pub ended_ago: Duration,
    pub took: Duration,
    pub failed: bool,
}

/// Lines that one worker printed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PrintedLines {
    /// Says which task and process.
    pub label: String,
    pub is_stderr: bool,
    pub lines: Vec<String>,
    /// The number of further lines that were left out after these.
    pub omitted: u64,
}

impl PrintedLines {
    pub(crate) fn bytes(&self) -> usize {
        size_of::<Self>()
            + self.label.len()
            + self.lines.iter().map(|line| size_of_val(line) + line.len()).sum::<usize>()
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum ListingOf {
    Tasks,
    Actors,
}

/// One job's unfinished attempts, or its actors, on one node.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Listing {
    pub entries: Vec<Listed>,
    pub is_complete: bool,
}

impl Listing {
    pub fn new(mut all: impl Iterator<Item = Listed>) -> Self {
        Self { entries: all.by_ref().take(super::LIST_LIMIT).collect(), is_complete: all.next().is_none() }
    }
}

/// An actor is listed as the attempt at its constructor that made this instance.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Listed {
    pub attempt_id: AttemptId,
    pub name: String,
    pub kind: Kind,
    pub actor: Option<RecordId>,
    pub worker: Option<OwnerId>,
    /// Whether a task has been sent to its worker, or an actor has been constructed.
    pub is_running: bool,
}
