//! How often a job's progress is recorded and passed on.

use std::time::Duration;

/// A busy job costs the history's replicas one write in this time.
pub const CHECKPOINT_HISTORY_EVERY: Duration = Duration::from_secs(5);
/// A running job that has nothing new to report is published this often, which keeps its `last_seen_ms` roughly right.
pub const REFRESH_JOB_EVERY_MS: u64 = 60_000;
/// A job whose driver has shut down is listed as lost if the exit status has not followed within this time.
pub const EXIT_STATUS_DUE_MS: u64 = 15_000;
/// The results of this long share a page of a named run's ledger.
pub const LEDGER_PAGE_EVERY: Duration = Duration::from_millis(10);
/// How often the allowance of printed lines is refilled.
pub const REFILL_PRINTING_EVERY: Duration = Duration::from_secs(1);
/// A job may have thousands of workers, so each sends its profile seldom.
pub const SEND_PROFILE_EVERY: Duration = Duration::from_secs(2);
/// The job may end with a worker's task. So the worker sends at once then, if its subtasks have run for so long that a message
/// costs nothing beside them.
pub const SEND_PROFILE_WITH_RESULT_FROM: Duration = Duration::from_millis(100);
