//! What has gone wrong on this node, for the log and the dashboard. Repeats of an incident are counted and not listed,
//! so a flood of failures costs little.

use std::{fmt, mem};

use serde::{Deserialize, Serialize};

use crate::protocol::ids::JobId;
use crate::protocol::member::Member;

/// The most distinct incidents that are kept until the shell takes them.
const MOST_INCIDENTS: usize = 32;
/// Names and causes are truncated to this many characters.
const LONGEST_TEXT: usize = 200;

/// An incident about a node names the node by its address.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Incident {
    /// One attempt failed. The task may have been retried since.
    TaskFailed {
        job: JobId,
        name: String,
        cause: String,
    },
    NodeSilent(String),
    NodeDied(String),
    NodeDegraded(String),
    NodeSlow(String),
    /// Holds the addresses of the link's two ends, in sorted order.
    TransfersStalled([String; 2]),
    /// Holds the addresses of two nodes that reach each other only through relays, in sorted order.
    PartitionBypassed([String; 2]),
    CorruptReplica,
    SpillFailed,
}

impl Incident {
    pub(crate) fn task_failed(job: JobId, name: &str, cause: &str) -> Self {
        let truncate = |text: &str| text.chars().take(LONGEST_TEXT).collect();
        Self::TaskFailed { job, name: truncate(name), cause: truncate(cause) }
    }

    pub(crate) fn partition_bypassed(one: &Member, other: &Member) -> Self {
        let mut ends = [one.address(), other.address()];
        ends.sort();
        Self::PartitionBypassed(ends)
    }

    pub fn job(&self) -> Option<JobId> {
        if let Self::TaskFailed { job, .. } = self { Some(*job) } else { None }
    }

    /// Returns whether several nodes may each report this same event.
    pub fn is_about_a_peer(&self) -> bool {
        matches!(self, Self::NodeSilent(_) | Self::NodeDied(_) | Self::TransfersStalled(_) | Self::PartitionBypassed(_))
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
            Self::PartitionBypassed([one, other]) => {
                write!(f, "{one} and {other} talk through a relay: check the network and firewalls between them")
            }
            Self::CorruptReplica => write!(f, "a stored copy failed its checksum, and was dropped"),
            Self::SpillFailed => write!(f, "the disk refused a spill: it may be full"),
        }
    }
}

/// The incidents that the shell has not taken yet, each with how often it happened.
#[derive(Debug, Default)]
pub(crate) struct IncidentLog(Vec<(Incident, u64)>);

impl IncidentLog {
    pub fn record(&mut self, incident: Incident) {
        let has_room = self.0.len() < MOST_INCIDENTS;
        match self.0.iter_mut().find(|(known, _)| *known == incident) {
            Some((_, count)) => *count += 1,
            None if has_room => self.0.push((incident, 1)),
            None => {}
        }
    }

    pub fn take(&mut self) -> Vec<(Incident, u64)> {
        mem::take(&mut self.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_full_log_drops_new_incidents_but_still_counts_repeats() {
        let mut log = IncidentLog::default();
        (0..2 * MOST_INCIDENTS).chain([0]).for_each(|nth| log.record(Incident::NodeDied(nth.to_string())));
        let incidents = log.take();
        assert_eq!((incidents.len(), incidents[0].1), (MOST_INCIDENTS, 2));
        assert_eq!(log.take(), []);
    }
}
