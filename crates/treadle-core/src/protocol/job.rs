//! The facts about a job that are shown to people. No decision depends on any of them.

use std::ops::AddAssign;

use serde::{Deserialize, Serialize};

use crate::protocol::ids::JobId;

/// Who started a job, as its driver reports it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobOrigin {
    pub name: String,
    pub user: String,
    pub host: String,
    pub pid: u32,
    /// The time at which the job started, in seconds since 1970.
    pub started: u64,
}

/// Counts the tasks and actor calls that were submitted, and how they have ended. Retries and reruns do not count.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TaskCounts {
    pub submitted: u64,
    pub succeeded: u64,
    pub failed: u64,
}

impl TaskCounts {
    pub fn ended(self) -> u64 {
        self.succeeded + self.failed
    }
}

impl AddAssign for TaskCounts {
    fn add_assign(&mut self, other: Self) {
        self.submitted += other.submitted;
        self.succeeded += other.succeeded;
        self.failed += other.failed;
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
    pub task_counts: TaskCounts,
    /// The CPUs that the job is using on this node, in [`crate::protocol::resources::UNIT`]s.
    pub cpu: u64,
    pub workers: usize,
    pub tasks_running: usize,
}
