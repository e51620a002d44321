//! What has gone wrong here, for the log and the dashboard. Repeats are counted, so a flood of failures costs little.

use std::{fmt, mem};

use serde::{Deserialize, Serialize};

use crate::node::Node;
use crate::protocol::failure::Failure;
use crate::protocol::ids::{AttemptId, JobId, NodeId};
use crate::protocol::member::MemberStatus;
use crate::protocol::message::AttemptResult;

/// How many different ones are kept until the next `take_incidents`.
const MOST_INCIDENTS: usize = 32;
const LONGEST_TEXT: usize = 200;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Incident {
    /// One attempt, which may have been tried again.
    TaskFailed {
        job: JobId,
        name: String,
        cause: String,
    },
    /// By its address.
    NodeSilent(String),
    NodeDied(String),
    NodeDegraded(String),
    NodeSlow(String),
    /// By the addresses of the two ends, in sorted order.
    TransfersStalled([String; 2]),
    CorruptCopy,
    SpillFailed,
}

impl Incident {
    pub fn job(&self) -> Option<JobId> {
        if let Self::TaskFailed { job, .. } = self { Some(*job) } else { None }
    }

    /// Whether several nodes may each tell of the one event.
    pub fn is_about_a_peer(&self) -> bool {
        matches!(self, Self::NodeSilent(_) | Self::NodeDied(_) | Self::TransfersStalled(_))
    }
}

impl fmt::Display for Incident {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::TaskFailed { name, cause, .. } => write!(f, "{name} {cause}"),
            Self::NodeSilent(address) => write!(f, "the node at {address} stopped answering"),
            Self::NodeDied(address) => write!(f, "the node at {address} died"),
            Self::NodeDegraded(address) => {
                write!(f, "the node at {address} is degraded: check its network for packet loss or a wrong MTU")
            }
            Self::NodeSlow(address) => {
                write!(f, "the node at {address} is slow: check its machine for a CPU quota or other busy programs")
            }
            Self::TransfersStalled([one, other]) => write!(f, "transfers between {one} and {other} stalled"),
            Self::CorruptCopy => write!(f, "a stored copy failed its checksum, and was dropped"),
            Self::SpillFailed => write!(f, "the disk refused a spill: it may be full"),
        }
    }
}

impl Node {
    /// Each incident since the last call, and how often it happened.
    pub fn take_incidents(&mut self) -> Vec<(Incident, u64)> {
        mem::take(&mut self.incidents)
    }

    pub(crate) fn note(&mut self, incident: Incident) {
        let has_room = self.incidents.len() < MOST_INCIDENTS;
        match self.incidents.iter_mut().find(|(known, _)| *known == incident) {
            Some((_, count)) => *count += 1,
            None if has_room => self.incidents.push((incident, 1)),
            None => {}
        }
    }

    /// A node that was draining is expected to go, and may be found gone before its goodbye arrives.
    pub(crate) fn note_loss_of(&mut self, node: NodeId, incident: fn(String) -> Incident) {
        let unexpected =
            matches!(self.membership.status(node), MemberStatus::Alive | MemberStatus::Degraded | MemberStatus::Silent);
        if let Some(member) = self.member(node).filter(|_| unexpected) {
            self.note(incident(member.address()));
            self.counters.peers_lost += 1;
        }
    }

    /// Call this while the task is still known. One that was killed because its job has ended did not fail.
    pub(crate) fn note_result(&mut self, attempt_id: AttemptId, result: &AttemptResult) {
        let cause = match result {
            AttemptResult::Failed { failure: Failure::Raised(_), .. } => "raised an exception".to_owned(),
            AttemptResult::Failed { failure: Failure::WorkerCrashed { reason }, .. } => {
                format!("lost its worker: {reason}")
            }
            AttemptResult::Failed { failure: Failure::TimedOut(limit), .. } => {
                format!("ran for more than its {limit:?}")
            }
            AttemptResult::Interrupted { by, .. } => format!("could not reach {}", by.object),
            AttemptResult::ActorGone { may_have_run: true } => "was running when its actor ended".to_owned(),
            _ => return,
        };
        let Some(task) = self.tasks.get(&attempt_id).filter(|task| self.jobs.contains_key(&task.job)) else { return };
        let (job, name) = (task.job, shortened(&task.batch.template.name));
        self.counters.tasks_failed += 1;
        self.note(Incident::TaskFailed { job, name, cause: shortened(&cause) });
    }
}

fn shortened(text: &str) -> String {
    text.chars().take(LONGEST_TEXT).collect()
}
