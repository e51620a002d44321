//! A job as people see it. Nothing here bears on any decision.

use std::ops::AddAssign;

use serde::{Deserialize, Serialize};

use crate::protocol::ids::JobId;

/// Who started a job, in the driver's own words.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobOrigin {
    pub name: String,
    pub user: String,
    pub host: String,
    pub pid: u32,
    /// Seconds since 1970.
    pub started: u64,
}

/// How many tasks and actor calls were submitted, and how they have ended. Retries and reruns do not count.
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

/// One node's part in one job. The parts add up to the whole.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobStats {
    pub job: JobId,
    /// Only from the node that the driver is attached to, or from every node while the driver is silent.
    pub origin: Option<JobOrigin>,
    pub driver_is_silent: bool,
    /// Of the tasks that this node's processes submitted, wherever they ran.
    pub task_counts: TaskCounts,
    /// In [`crate::protocol::resources::UNIT`]s.
    pub cpu: u64,
    pub workers: usize,
    pub tasks_running: usize,
}
