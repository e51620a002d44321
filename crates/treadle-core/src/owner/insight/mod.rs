//! What people are told of a job.
//!
//! In the order to read them: `explain`, `printing`, `task_counts`, `reports`.

pub(super) mod explain;
pub(super) mod printing;
pub(super) mod reports;
pub(super) mod task_counts;
