//! The command line.

use std::time::Duration;

// Requests to a cluster.

pub const COMMAND_TIMEOUT: Duration = Duration::from_secs(10);
/// The timeout for each node when every node is asked, and the result is useful even without some answers.
pub const TIMEOUT_FOR_EACH_NODE: Duration = Duration::from_secs(2);
/// A submission carries the job's files, which may be large and may cross a slow link.
pub const TIMEOUT_FOR_SUBMISSION: Duration = Duration::from_secs(600);
pub const SHOW_PROGRESS_EVERY: Duration = Duration::from_secs(2);

// Starting, stopping, draining and forgetting nodes.

/// A start fails once it has not advanced for this long. A node's own limits on its join end sooner, and say more.
pub const START_STALLED_AFTER: Duration = Duration::from_secs(120);
pub const POLL_START_EVERY: Duration = Duration::from_millis(20);
/// A forked child of the launcher keeps the socket open, so the node also checks this often whether its parent has
/// changed.
pub const CHECK_PARENT_EVERY: Duration = Duration::from_millis(500);
pub const REPEAT_OWN_INTERRUPT_EVERY: Duration = Duration::from_millis(100);
pub const NODE_LEAVES_WITHIN: Duration = Duration::from_secs(5);
pub const KILLED_NODE_DIES_WITHIN: Duration = Duration::from_secs(30);
pub const POLL_PROCESSES_EVERY: Duration = Duration::from_millis(2);
pub const BETWEEN_DRAIN_PROGRESS_LINES: Duration = Duration::from_secs(5);
/// A busy disk takes minutes to remove many files. The limit is for a node that hangs, or whose machine has gone meanwhile.
pub const TIME_TO_REMOVE_FILES: Duration = Duration::from_secs(600);
/// A node that answers within this time is not forgotten, unless the command is forced.
pub const LIVE_NODE_ANSWERS_WITHIN: Duration = Duration::from_secs(1);

// Following jobs and logs.

/// A command that follows a job gives up when no node has answered for this long.
pub const KEEP_FOLLOWING_FOR: Duration = Duration::from_secs(60);
pub const POLL_STOP_EVERY: Duration = Duration::from_millis(200);
pub const POLL_SUBMITTED_JOB_EVERY: Duration = Duration::from_secs(1);
pub const POLL_LOGS_EVERY: Duration = Duration::from_secs(1);
pub const CHECK_LAST_REPORT_EVERY: Duration = Duration::from_millis(500);

// The scaler.

pub const BETWEEN_SCALER_LOOKS: Duration = Duration::from_secs(1);
pub const MACHINE_LISTING_LIMIT: Duration = Duration::from_secs(60);
/// The pause before a start or a stop that has failed is tried again.
pub const RETRY_SCALING_AFTER: Duration = Duration::from_secs(15);
