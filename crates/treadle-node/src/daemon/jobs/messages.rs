//! What commands and other nodes ask of a node about jobs, and what it replies.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use treadle_core::job_history::{JobRecord, Query, Stamp, Version};
use treadle_core::job_starts::{Briefing, LatestLife};
use treadle_core::protocol::ids::JobId;

use super::losses::Loss;
use super::statements::Statement;
use super::submission::{Follower, LiveOutput, Submission, SubmitError, Submitted};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum JobRequest {
    /// Runs a command on this node. Answered by `Submitted`.
    Submit(Arc<Submission>),
    /// Asks what this node knows of the latest life that has this `--id`. Answered by `Latest`.
    Latest(String),
    /// From the node that runs this life of a job: asks this one to start the next if need be. Answered by `StandingBy`.
    StandBy(Arc<Submission>, LatestLife),
    /// Asks which jobs this node would start again. Answered by `Standbys`.
    Standbys,
    /// Asks for the output of a command that this node runs, from this position on. If there is none yet, the answer
    /// comes after a second. Answered by `Output`.
    Output(JobId, u64, Follower),
    /// Asks for this node's own copies of some records. Answered by `Records`.
    Records(Query),
    /// Asks for those copies and the replicas' too, for a command that can reach no other node. Answered by `Records`.
    RecordsOfReplicas(Query),
    /// From a node to a replica: lists records that the sender has. Answered by `Wanted` or `Leaving`.
    Offer(Vec<(JobId, Version)>),
    /// From a node to a replica: gives it records. Answered by `Stored` or `Leaving`.
    Store(Vec<Arc<JobRecord>>),
    /// From a node that is joining: asks for a reading of the history's clock. Answered by `Clock`.
    Clock,
    /// From a node that is joining. Answered by `Briefing`.
    Briefing,
    /// Says that the nodes which have not come back never will. Answered by `Forgotten`.
    ForgetAbsent,
    /// Has every node save that these jobs were stopped. Answered by `StopsSavedExcept`.
    SaveStopsEverywhere(Vec<JobId>),
    /// From that node to each other. Answered by `StopsSaved`, within a second.
    SaveStops(Vec<JobId>),
    /// From the node that has seen these jobs or commands end: asks what was destroyed with their workers. Answered by
    /// `Losses`, within a second.
    Losses(Vec<JobId>),
    /// From a node that has left, to a replica. Answered by `Losses`, with none.
    KeepLosses(Vec<Loss>),
    /// From a node that has had workers of a submitted job, to the node of its command. Answered by `Losses`, with none.
    Statement(Statement),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum JobReply {
    Submitted(Result<Submitted, SubmitError>),
    Latest(Option<LatestLife>),
    Standbys(Vec<JobId>),
    StandingBy(bool),
    /// This holds `None` if the node does not run the command, and has not run it lately.
    Output(Option<LiveOutput>),
    Records(Records),
    /// Lists the offered records that the replica lacks.
    Wanted(Vec<JobId>),
    /// The replica has the records in memory, and on its disk unless that disk is slow or full. This is its clock.
    Stored(Stamp),
    Clock(Stamp),
    Briefing(Briefing),
    Forgotten(usize),
    /// The replica is draining, so the sender must not count on it.
    Leaving,
    StopsSavedExcept(UnsavedStop),
    StopsSaved(bool),
    /// `is_complete` is false while those workers are still there.
    Losses {
        losses: Vec<Loss>,
        is_complete: bool,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Records {
    pub records: Vec<JobRecord>,
    pub gap: Option<Gap>,
    /// The jobs that the answering node would start again.
    pub standing_by: Vec<JobId>,
    /// Those include the jobs of all other nodes.
    pub has_all_standbys: bool,
}

/// Why a node may lack records that its disk once had.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Gap {
    DamagedFile,
    UnreadDisk,
}

impl JobReply {
    /// Whether there is no use in asking again.
    pub(super) fn is_finished(&self) -> bool {
        !matches!(self, Self::StopsSaved(false) | Self::Losses { is_complete: false, .. })
    }
}

/// The addresses of the nodes that may not have a stop on their disks.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct UnsavedStop {
    pub not_answering: Vec<String>,
    pub with_bad_disks: Vec<String>,
}
