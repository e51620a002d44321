//! The facts about a job that are shown to people.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::protocol::ids::JobId;
use crate::protocol::output_tail::OutputTail;
use crate::protocol::patience::Patience;
use crate::protocol::profile::Profile;
use crate::protocol::progress::{Progress, shorten};
use crate::protocol::share::{Claim, Priority, UserId};

const LONGEST_NAME: usize = 80;
const LONGEST_ERROR_BYTES: usize = 8 << 10;

/// Who started a job, as its driver reports it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobOrigin {
    pub name: String,
    pub user: String,
    pub host: String,
    pub pid: u32,
    /// The time at which the job started, in seconds since 1970.
    pub started: u64,
    /// The submitted job whose command started this driver, if there is one. Such a driver cannot outlive the node that
    /// runs the command, which is the `home` in this id.
    pub submission: Option<JobId>,
    /// If that command has retries: the id that all its lives share, and the number of this one.
    #[serde(default)]
    pub life: Option<(JobId, u32)>,
    /// That command has an id or retries, so the job's workers run only under its lease.
    #[serde(default)]
    pub is_leased: bool,
    /// Whether the job's tasks are idempotent unless their options say otherwise.
    #[serde(default)]
    pub is_idempotent: bool,
    #[serde(default)]
    pub priority: Priority,
    #[serde(default)]
    pub patience: Patience,
}

impl JobOrigin {
    pub fn claim(&self) -> Claim {
        Claim { user: UserId::of(&self.user), priority: self.priority }
    }

    /// Truncates a job's or a user's name to the length that is worth showing.
    pub fn truncate_name(name: &str) -> String {
        name.chars().take(LONGEST_NAME).collect()
    }
}

/// What a driver tells its node for the job history. Each report replaces the earlier ones, except for its `output`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DriverReport {
    pub origin: JobOrigin,
    /// The number of times that the driver has attached to a node since its first.
    pub moves: u32,
    /// Covers the tasks that the driver itself submitted.
    pub progress: Progress,
    /// Covers the tasks of the whole job.
    pub profile: Profile,
    /// What the job's workers have printed since the driver's last report to this node.
    pub output: OutputTail,
    /// This is set only in the report that a driver sends as it shuts down.
    pub ending: Option<JobEnding>,
    /// The driver is shutting down as its process exits, and does not know its exit status yet. Another report follows.
    pub awaits_exit_status: bool,
    /// How long the job had been running when the report was made.
    pub age: Duration,
    /// How long the report had waited, for a node that would take it, when it was sent.
    pub delay: Duration,
}

impl DriverReport {
    pub fn shows_success(&self) -> bool {
        let is_good = |ending: &JobEnding| ending.error.is_none() && ending.exit_status.unwrap_or(0) == 0;
        !self.awaits_exit_status && self.ending.as_ref().is_some_and(is_good)
    }
}

/// A node's answer to a driver's last report. In each case the node has recorded the report.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Receipt {
    /// The record would survive the loss of this node, or the cluster has no other node.
    Safe,
    /// The record has not yet reached another node, or another machine if the cluster has one.
    OnlyHere,
    /// The node is leaving, so the driver should try another.
    Leaving,
}

/// How a driver's program, or a submitted command, ended.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobEnding {
    /// The exception that ended the program with its traceback, or a sentence that says what else went wrong.
    pub error: Option<String>,
    pub exit_status: Option<i32>,
}

impl JobEnding {
    /// Shortens `error` if it is too long to keep.
    pub fn new(error: Option<&str>, exit_status: Option<i32>) -> Self {
        Self { error: error.map(|error| shorten(error, LONGEST_ERROR_BYTES)), exit_status }
    }
}

/// One node's statistics for one job. The statistics of all nodes add up to those of the whole job.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobStats {
    pub job: JobId,
    /// This is set only by the node that the driver is attached to, or by every node while the driver is silent.
    pub origin: Option<JobOrigin>,
    pub driver_is_silent: bool,
    /// Counts the tasks that this node's processes submitted, wherever those tasks ran.
    pub progress: Progress,
    /// The CPUs that the job is using on this node, in [`crate::protocol::resources::UNIT`]s.
    pub cpu: u64,
    pub workers: usize,
    /// What the job's workers used at the node's latest sample.
    pub memory_bytes: u64,
    pub tasks_running: usize,
    /// How many of the job's tasks on this node are waiting for each thing, which is named for people.
    pub waiting_for: BTreeMap<String, usize>,
    /// If a process of the job on this node waits for room: how much the job needs, and who has it.
    pub waiting_for_room: Option<String>,
}
