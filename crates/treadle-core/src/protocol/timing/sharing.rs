//! Sharing the cluster between jobs. Nothing but speed depends on these.

use std::time::Duration;

use super::{TICK, fit_within};

/// An actor that has had no call for this long may have its CPUs lent to other users.
pub const ACTOR_IS_IDLE_AFTER: Duration = Duration::from_millis(500);

/// A node works out which jobs have room at most this often.
pub const RULE_ON_ROOM_AT_MOST_EVERY: Duration = Duration::from_millis(10);
/// How often a node asks how much its disks have free, whether it spills or not.
pub const SURVEY_DISK_EVERY: Duration = Duration::from_secs(15);
/// For this long after a scaler has looked at a node, the cluster is expected to grow if it must.
pub const SCALER_COUNTS_FOR: Duration = Duration::from_secs(60);
/// A job is idle once it has run no task and freed nothing for this long. Other jobs then stop counting on its room.
pub const JOB_IS_IDLE_AFTER: Duration = Duration::from_secs(15);
/// So is a job whose tasks are running, if none has ended for this long.
pub const HUNG_JOB_IS_IDLE_AFTER: Duration = Duration::from_secs(3600);
/// A job that may go on, and has stored nothing for this long, claims room only for the tasks that it has sent.
pub const UNUSED_ROOM_LAPSES_AFTER: Duration = Duration::from_secs(60);
/// How long a job waits for room that idle jobs hold, or that only silent or further nodes could give.
pub const WAIT_FOR_IDLE_JOBS: Duration = Duration::from_secs(180);
/// How long jobs wait for each other's room before the newest gives way. Any stale claim has been corrected by then.
pub const WAIT_IN_DEADLOCK: Duration = Duration::from_secs(20);
/// A job fails once it has been known for this long to be larger than the cluster.
pub const TOO_LARGE_AFTER: Duration = Duration::from_secs(2);
/// When the user is first told that a job waits for room, and how often after that.
pub const MENTION_WAIT_AFTER: Duration = Duration::from_secs(2);
pub const MENTION_WAIT_EVERY: Duration = Duration::from_secs(60);

/// How often an owner repeats its demand, and how long a demand counts if it is not repeated.
pub const RENEW_DEMAND_EVERY: Duration = Duration::from_secs(3);
pub const DEMAND_LASTS: Duration = Duration::from_secs(8);
const _: () = assert!(fit_within(&[RENEW_DEMAND_EVERY, TICK, RENEW_DEMAND_EVERY, TICK], DEMAND_LASTS));
/// How often a node divides the cluster afresh while demands keep changing.
pub const REASSIGN_AT_MOST_EVERY: Duration = Duration::from_millis(40);
/// Jobs are taken to have stopped arriving when none has for this long.
pub const ARRIVALS_SETTLE_IN: Duration = Duration::from_millis(200);
/// The longest that a new job waits for other jobs to stop arriving.
pub const LONGEST_WAIT_FOR_ARRIVALS: Duration = Duration::from_secs(1);
