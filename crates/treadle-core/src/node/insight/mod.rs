//! What people are told of jobs and faults.
//!
//! In the order to read them: `history`, `job_stats`, `incidents`.

pub(super) mod history;
pub(super) mod incidents;
pub(super) mod job_stats;
