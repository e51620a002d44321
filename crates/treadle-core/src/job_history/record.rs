//! What the history says of one job.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::clock::Stamp;
use crate::protocol::ids::{JobId, NodeId};
use crate::protocol::job::{JobEnding, JobOrigin};
use crate::protocol::output_tail::OutputTail;
use crate::protocol::profile::Profile;
use crate::protocol::progress::Progress;

/// Records are saved as JSON, and must stay readable after an upgrade. So give any new field `#[serde(default)]`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobRecord {
    pub id: JobId,
    pub origin: JobOrigin,
    /// The command of a submitted job, or `None` in the record of a driver.
    pub command: Option<Vec<String>>,
    /// The id that the command's submitter chose. Several jobs have the same if all but the last have failed.
    #[serde(default)]
    pub submission_id: Option<String>,
    /// This is set if the command was submitted with retries.
    #[serde(default)]
    pub life: Option<Life>,
    /// Whatever the submitter's client wants to find with the job.
    #[serde(default)]
    pub metadata: BTreeMap<String, String>,
    /// The node that wrote this version.
    pub node: NodeId,
    /// The number of times that the driver had moved from one node to another when it came to `node`.
    pub moves: u32,
    /// `node` raises the revision each time that it changes the record.
    pub revision: u64,
    /// When the job ended, or else when it was last known to be running, in milliseconds since 1970.
    pub last_seen_ms: u64,
    /// When the job started, and when it was last seen, by the history's own clock. Only these put jobs in order.
    #[serde(default)]
    pub started_at: Stamp,
    #[serde(default)]
    pub last_seen_at: Stamp,
    pub state: JobState,
    pub ending: JobEnding,
    pub progress: Progress,
    #[serde(default)]
    pub profile: Profile,
    pub output: OutputTail,
}

/// One start of a command that may be started again. Each has a record of its own, whose id names the node that runs it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Life {
    /// The id of all the lives together, which no record has.
    pub job: JobId,
    /// The first life is number 1.
    pub number: u32,
    pub retries_left: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum JobState {
    Running,
    /// Nothing is heard from the job. This state is not final, because silence does not prove that the job has ended.
    Lost,
    Succeeded,
    Failed,
    Stopped,
}

impl JobState {
    /// Returns the outcome of a job that ended by itself in this way.
    pub fn after(ending: &JobEnding) -> Self {
        let has_failed = ending.error.is_some() || ending.exit_status.is_some_and(|status| status != 0);
        if has_failed { Self::Failed } else { Self::Succeeded }
    }

    pub fn is_final(self) -> bool {
        !matches!(self, Self::Running | Self::Lost)
    }

    /// Returns the state as users see it.
    pub fn name(self) -> &'static str {
        match self {
            Self::Running => "running",
            Self::Lost => "lost",
            Self::Succeeded => "succeeded",
            Self::Failed => "failed",
            Self::Stopped => "stopped",
        }
    }
}

/// Orders the copies of one record. An outcome beats any guess, and otherwise the driver's latest node wins. No clock
/// takes part.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Version {
    is_final: bool,
    moves: u32,
    revision: u64,
}

impl Version {
    pub fn is_final(self) -> bool {
        self.is_final
    }
}

impl JobRecord {
    /// Returns the record of a job that `node` has just heard of.
    pub fn new(id: JobId, origin: JobOrigin, node: NodeId) -> Self {
        let (command, moves, revision, last_seen_ms, ending, progress, profile, output) = Default::default();
        let (state, started_at, last_seen_at) = (JobState::Running, Stamp::default(), Stamp::default());
        Self {
            id,
            origin,
            command,
            submission_id: None,
            life: None,
            metadata: BTreeMap::new(),
            node,
            moves,
            revision,
            last_seen_ms,
            started_at,
            last_seen_at,
            state,
            ending,
            progress,
            profile,
            output,
        }
    }

    pub fn version(&self) -> Version {
        Version { is_final: self.state.is_final(), moves: self.moves, revision: self.revision }
    }

    /// Returns a key that is greater for a job that was seen later.
    pub fn recency(&self) -> (Stamp, u64) {
        (self.last_seen_at, self.last_seen_ms)
    }

    /// Returns the id under which users see this record. The drivers that a command starts are part of its job.
    pub fn listed_id(&self) -> JobId {
        self.origin.submission.unwrap_or(self.id)
    }

    /// Returns the id that this record shares with the other lives of its command, or else its own.
    pub fn job(&self) -> JobId {
        self.life.map_or(self.id, |life| life.job)
    }

    /// The life with the greatest rank counts. In an earlier version, two could have the same number.
    pub fn rank_among_lives(&self) -> (u32, JobId) {
        (self.life.map_or(0, |life| life.number), self.id)
    }

    /// Returns about how much memory or disk the record takes.
    pub fn bytes(&self) -> usize {
        const BYTES_OF_SMALL_FIELDS: usize = 512;
        let Progress { functions, failures } = &self.progress;
        let texts = self.command.iter().flatten().chain(&self.ending.error).chain([&self.output.text]);
        BYTES_OF_SMALL_FIELDS
            + self.profile.bytes()
            + self.metadata.iter().map(|(key, value)| key.len() + value.len()).sum::<usize>()
            + texts.map(String::len).sum::<usize>()
            + functions.iter().map(|function| size_of_val(function) + function.name.len()).sum::<usize>()
            + failures.iter().map(|group| size_of_val(group) + group.message.len()).sum::<usize>()
    }

    /// Returns a copy for a list of jobs, without the output, the profile and the tasks' failures.
    pub fn summary(&self) -> Self {
        let progress = Progress { functions: self.progress.functions.clone(), failures: Vec::new() };
        let (origin, command, ending) = (self.origin.clone(), self.command.clone(), self.ending.clone());
        let (submission_id, metadata) = (self.submission_id.clone(), self.metadata.clone());
        Self {
            origin,
            command,
            submission_id,
            metadata,
            ending,
            progress,
            profile: Profile::default(),
            output: OutputTail::default(),
            ..*self
        }
    }
}
