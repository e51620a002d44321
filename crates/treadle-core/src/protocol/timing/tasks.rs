//! When a task is tried again or rerun, and how long it waits for others.

use std::time::Duration;

use super::{DETECTION_LIMIT, HARMLESS_PAUSE, TICK, fit_within};

// Retries and reruns.

/// How long a task is parked after an attempt that met a transient loss.
pub const RETRY_PAUSE: Duration = Duration::from_secs(1);
/// The pause before a retry doubles each time that the task's own code is interrupted by a transient loss, up to this
/// limit.
pub const LONGEST_RETRY_PAUSE: Duration = Duration::from_secs(8);
/// How long a rerun that must be tried again waits for the tasks that its last try started, before it cancels them.
pub const LEFTOVERS_LIMIT: Duration = Duration::from_secs(300);
/// Work that was lost with a node waits this long at most for its next node to copy results that can probably be computed again.
pub const GUARD_RECOMPUTABLE_FOR: Duration = Duration::from_secs(2);
/// It waits for the copies of those that cannot, unless copying has made no headway for this long.
pub const REFUGE_STALLED_AFTER: Duration = Duration::from_secs(15);
/// An actor that was lost with a node is suspected of having brought it down for at least this long after its restart.
pub const LEAST_PROBATION: Duration = Duration::from_secs(512);
/// Until a shortage of room has lasted this long, new objects wait, and nothing that protects a saved result is given up.
pub const SHORTAGE_LASTS_AFTER: Duration = HARMLESS_PAUSE;
/// A shortage that has cost nothing is over once no object has lacked room for this long.
pub const BRIEF_SHORTAGE_ENDS_AFTER: Duration = Duration::from_secs(15);
/// The same for one that has lasted, so that a job which keeps the disks full does not wait again and again.
pub const SHORTAGE_ENDS_AFTER: Duration = Duration::from_secs(60);
/// How long a rerun waits for the machine or the bundle that its task is tied to, before it tries elsewhere.
pub const UNTIE_RERUN_AFTER: Duration = Duration::from_secs(5);
/// A process that hears that its own silence blocks a borrowed record waits this long for the report to be withdrawn.
pub const OWN_SILENCE_WITHDRAWN_WITHIN: Duration = Duration::from_secs(5);
const _: () = assert!(fit_within(&[DETECTION_LIMIT, OWN_SILENCE_WITHDRAWN_WITHIN, TICK], Duration::from_secs(25)));
/// How often an owner looks for tasks that have been blocked for `FORGET_AFTER` and that nobody wants any more.
pub const EXPIRE_BLOCKED_TASKS_EVERY: Duration = Duration::from_secs(15);

// Tasks that wait for others.

/// A list of refs counts as stalled after twice the usual run time of the task that it waits for, within these bounds.
pub const LEAST_PATIENCE_WITH_A_LIST: Duration = Duration::from_secs(2);
pub const MOST_PATIENCE_WITH_A_LIST: Duration = Duration::from_secs(60);
/// A process that has left an endless call never exits, and callers must get an answer all the same.
pub const LONGEST_WAIT_FOR_PREDECESSOR: Duration = Duration::from_secs(45);
pub const LEAST_PATIENCE_WITH_RERUNS: Duration = Duration::from_secs(10);
/// An input list reports only its worst record, which may have been read. So no event tells of the others.
pub const REVIEW_UNREAD_INPUTS_EVERY: Duration = Duration::from_secs(1);
