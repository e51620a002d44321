//! What people are told of their jobs: why a future is pending, what has run, and what was printed.
//! Nothing else in the protocol depends on any of it.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::protocol::ids::{AttemptId, Endpoint, NodeId, OwnerId, RecordId};
use crate::protocol::resources::Resources;

/// Whom to ask about a task. Its owner knows where it is, its node whether it has a slot, and its worker the rest.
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

/// What one party knows of a task.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Explanation {
    /// Given by the task's owner.
    pub name: Option<String>,
    pub cause: PendingReason,
    /// How long this has been so, where that is known.
    pub lasted: Option<Duration>,
    pub next: Option<ExplainTarget>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PendingReason {
    Ready,
    WaitingForInput,
    /// A call, whose actor has not started or is restarting.
    WaitingForActor,
    /// A call that has not had its turn.
    WaitingForEarlierCall,
    Infeasible(Resources),
    /// In its owner's backlog or its node's queue.
    WaitingForResources(Resources),
    /// The next lead knows more.
    SentOnward,
    Fetching,
    WorkerStarting,
    /// With a next lead, it is blocked in `get` or `wait` on that.
    Running,
    /// On its way to a worker, or its result is on its way back.
    InTransit,
}

impl Explanation {
    pub(crate) fn of(cause: PendingReason) -> Self {
        Self { name: None, cause, lasted: None, next: None }
    }

    pub(crate) fn see(self, next: Option<ExplainTarget>) -> Self {
        Self { next, ..self }
    }

    pub(crate) fn lasting(self, lasted: Option<Duration>) -> Self {
        Self { lasted, ..self }
    }
}

/// Some of one job's finished attempts on one node, newest first.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct HistoryPage {
    pub runs: Vec<PastRun>,
    /// How many ended before these. They are forgotten if asking for them gives no runs.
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
    /// How many more were left out after them.
    pub omitted: u64,
}

impl PrintedLines {
    pub(crate) fn bytes(&self) -> usize {
        size_of::<Self>()
            + self.label.len()
            + self.lines.iter().map(|line| size_of_val(line) + line.len()).sum::<usize>()
    }
}
