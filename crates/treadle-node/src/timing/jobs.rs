//! Submitted jobs and the job history.

use std::time::Duration;

// The job history.

/// Changes that arrive within this time share one transaction, unless someone is waiting for them.
pub const PAUSE_AFTER_HISTORY_WRITE: Duration = Duration::from_millis(100);
pub const PAUSE_AFTER_FAILED_SAVE: Duration = Duration::from_secs(5);
pub const CHECK_MEMBERSHIP_EVERY: Duration = Duration::from_secs(1);
pub const PAUSE_AFTER_FAILED_HISTORY_PUSH: Duration = Duration::from_secs(2);
pub const CLOSE_IDLE_HISTORY_LINK_AFTER: Duration = Duration::from_secs(10);
pub const HISTORY_REQUEST_TIMEOUT: Duration = Duration::from_secs(30);
pub const LONGEST_WAIT_FOR_HISTORY_REPLICAS: Duration = Duration::from_secs(2);
pub const HISTORY_READ_TIMEOUT: Duration = Duration::from_secs(2);

// Requests about jobs, between nodes.

/// A node that has not finished says so after a second. The rest is for the way there and back.
pub const JOB_REQUEST_ANSWERED_WITHIN: Duration = Duration::from_secs(3);
/// A node that has left spends this long on telling others what only it knows.
pub const TIME_FOR_LAST_PUSH: Duration = Duration::from_secs(1);

// A submitted command's start, output and end.

/// A disk that is only slow is no reason to refuse a job, so after this time the job is taken on trust.
pub const LONGEST_WAIT_FOR_UNPACKING: Duration = Duration::from_secs(15);
/// This pause after each read keeps a command that floods its output from occupying the daemon.
pub const PAUSE_AFTER_READING_OUTPUT: Duration = Duration::from_millis(2);
pub const LONGEST_WAIT_FOR_OUTPUT: Duration = Duration::from_secs(1);
pub const KEEP_OUTPUT_AFTER_END: Duration = Duration::from_secs(30);
/// A submitter that has not asked for output in this time may have hung up.
pub const LONGEST_WAIT_FOR_SUBMITTER: Duration = Duration::from_secs(30);
/// A disk that takes longer than this is reported as stalled or full.
pub const TIME_TO_SAVE_A_STOP: Duration = Duration::from_secs(15);
/// A job's workers are killed when it ends, so one that outlasts this is stuck.
pub const LONGEST_WAIT_FOR_WORKERS: Duration = Duration::from_secs(30);

// A job's files.

pub const LONGEST_WAIT_FOR_FILE_SEARCH: Duration = Duration::from_secs(4);
pub const LOOK_FOR_REMOVAL_EVERY: Duration = Duration::from_millis(200);
pub const KEEP_REMOVING_FOR: Duration = Duration::from_secs(10);
pub const PAUSE_BETWEEN_REMOVALS: Duration = Duration::from_millis(20);
