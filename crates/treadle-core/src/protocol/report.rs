//! What a node reports about itself, for people and for metrics.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::protocol::backlog::Load;
use crate::protocol::ids::JobId;
use crate::protocol::member::MemberState;
use crate::protocol::resources::Resources;

/// A snapshot of one node's state.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeReport {
    pub member_state: MemberState,
    pub available: Resources,
    pub workers: usize,
    pub tasks_queued: usize,
    pub tasks_running: usize,
    pub jobs: Vec<JobId>,
    pub resumable_runs: Vec<crate::protocol::resume::ResumableRun>,
    pub stored_parts: usize,
    /// The bytes of replicas and cached pieces that are in memory.
    pub memory_bytes: u64,
    pub spilled_bytes: u64,
    /// How much more the store and its disk could take. It is unknown until something has been spilled.
    pub room_bytes: Option<u64>,
    /// Counts the bytes that should have two replicas, but whose only reachable replica is on this node.
    pub under_replicated_bytes: u64,
    /// The node has taken the place of a lost node, whose replicas are still being replaced.
    pub is_catching_up: bool,
    /// While the node is catching up, this is the address of a node that it waits for, and the reason.
    pub held_back_by: Option<(String, Obstacle)>,
    pub drain: Option<DrainReport>,
    /// The number of records that this node's processes are waiting for.
    pub subscriptions: usize,
    pub counters: Counters,
    pub load: Load,
}

/// Why a node cannot yet say that everything it knows of has its copies. The later variants say more.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Obstacle {
    Verification,
    NoAnswer,
    JobRecords,
    ShortOfReplicas,
    /// A driver cannot be asked about its objects, because the node to which it was attached is silent or dead.
    DriverOutOfReach,
    /// One of the node's processes owns an object whose replicas are all on silent nodes.
    ReplicasOutOfReach,
}

impl NodeReport {
    /// Says in a sentence why the node is catching up, if it is.
    pub fn why_catching_up(&self) -> Option<String> {
        self.explain_catching_up(|address| address)
    }

    /// Says the same without any node's address, for a reader who has no key.
    pub fn why_catching_up_in_public(&self) -> Option<String> {
        let mut why = self.explain_catching_up(|_| "a node")?;
        why.get_mut(..1)?.make_ascii_uppercase();
        Some(why)
    }

    fn explain_catching_up(&self, name: impl Fn(&str) -> &str) -> Option<String> {
        let Some((address, obstacle)) = &self.held_back_by else {
            return self
                .is_catching_up
                .then(|| "It is asking the other nodes whether any copies are missing.".to_owned());
        };
        let node = name(address);
        Some(match obstacle {
            Obstacle::Verification => format!("The copies of the objects on {node} are being checked."),
            Obstacle::NoAnswer => format!("{node} has not answered, and may have the last copies of some objects."),
            Obstacle::JobRecords => format!("The job records on {node} are short of copies."),
            Obstacle::ShortOfReplicas => format!(
                "Objects on {node} are short of their second copy. Making it needs a disk that can be read, and a node \
                 with room, on another machine if there is one."
            ),
            Obstacle::DriverOutOfReach => format!(
                "A job that was attached to {node} cannot be asked whether silent nodes have the last copies of its \
                 objects. Bring those nodes back, restart them if their copies are gone, or stop the job."
            ),
            Obstacle::ReplicasOutOfReach => format!(
                "A job on {node} has objects whose only copies are on silent nodes. Bring those nodes back, restart \
                 them if their copies are gone, or stop the job."
            ),
        })
    }
}

/// Totals since the node started.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Counters {
    pub tasks_finished: u64,
    pub tasks_failed: u64,
    pub workers_started: u64,
    pub workers_killed_for_memory: u64,
    pub peers_suspected: u64,
    pub peers_given_up: u64,
    /// Counts the nodes that this node found dead, or was the first to call silent.
    pub peers_lost: u64,
    /// Counts the times that transfers with a peer failed, though the peer answered heartbeats.
    pub links_stalled: u64,
    /// Counts the times that this node found its machine far slower than its peers' machines.
    pub times_found_slow: u64,
    /// Counts the pushes and fetches that were withdrawn from a slow peer, and made with another peer.
    pub transfers_hedged: u64,
    /// Times that this node began to send to a peer through relays, because the two were partitioned from each other.
    pub partitions_bypassed: u64,
    /// What this node has passed on between peers that were partitioned from each other.
    pub bytes_relayed: u64,
    pub corrupt_copies: u64,
    pub spills_failed: u64,
    pub bytes_pushed: u64,
    pub bytes_fetched: u64,
}

/// Lists what a draining node is waiting for. Once the drain has run out of time, the tasks, actors and submitted jobs
/// are those that it ended.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DrainReport {
    /// How much longer tasks, actors and submitted jobs are waited for.
    pub time_left: Duration,
    /// Tasks that their owners would run again elsewhere, without spending a retry.
    pub retryable_tasks: usize,
    /// Tasks that would fail, because they were submitted with no retries.
    pub unretryable_tasks: usize,
    pub actors: usize,
    /// Submitted jobs whose commands run on the node.
    pub submitted_jobs: usize,
    /// The node would leave if the nodes that keep the job history had its records.
    pub is_moving_job_records: bool,
    /// Workers that run nothing, but that stay because other processes still need something that they own.
    pub needed_workers: usize,
    /// Finished tasks whose owners have not yet acknowledged the result.
    pub undelivered_results: usize,
    /// How many other nodes have all of those.
    pub keepers_of_results: usize,
    /// The kills and cancellations of this node's workers that neither their receivers nor another node have.
    pub undelivered_stops: usize,
    /// The bytes of replicas that must still be copied to other nodes.
    pub bytes_to_move: u64,
    /// The part of `bytes_to_move` of which no healthy node that is staying has any replica.
    pub last_copy_bytes: u64,
    /// How long the oldest copy has been under way to a node that has not refused one. A copy is given up if its link stalls.
    pub longest_copy: Duration,
    /// How much longer the node may stay, if its drain has a deadline.
    pub deadline_in: Option<Duration>,
    /// Workers that were made to exit for the deadline, and whose unfinished tasks and actors ended with them.
    pub abandoned_workers: usize,
    /// The node has left only after everything was handed over and verified.
    pub is_complete: bool,
}
