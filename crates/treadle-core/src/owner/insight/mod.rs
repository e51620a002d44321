//! What people are told of a job.
//!
//! In the order to read them: `explain`, `printing`, `score`, `reports`.

pub(super) mod explain;
pub(super) mod printing;
pub(super) mod reports;
pub(super) mod score;
