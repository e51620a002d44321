//! Running tasks on one node.

use std::time::Duration;

use super::fit_within;

// Sharing a node's CPUs between jobs.

/// The longest that a function which is known to be short may take to get past other jobs' long tasks.
const SHORT_TASK_LIMIT: Duration = Duration::from_millis(250);
/// How long a task waits for a regular slot before it may take an extra one, which may cost starting a worker.
pub const EXTRA_SLOT_DELAY: Duration = Duration::from_millis(10);
/// A task that takes this long counts as long: it is kept out of the extra slots that are reserved for short tasks.
pub const LONG_TASK: Duration = Duration::from_millis(100);
// A task that is not long waits for a regular slot for at most that long, and then it runs in an extra one.
const _: () = assert!(fit_within(&[LONG_TASK, LONG_TASK], SHORT_TASK_LIMIT));
/// How long an idle worker is kept if the node has room for it, and how long it is kept otherwise.
pub const KEEP_IDLE_WORKER: Duration = Duration::from_secs(60);
pub const KEEP_SURPLUS_WORKER: Duration = Duration::from_secs(2);

// Dispatching tasks and reporting their results.

/// An owner is told that this node is busy when one of its tasks has been queued for this long.
pub const SIGNAL_BUSY_AFTER: Duration = Duration::from_millis(5);
pub const CHECK_MORE_BUSY_OWNERS_AFTER: Duration = Duration::from_millis(1);
/// The longest that a brief task's result waits for others to share its packet.
pub const HOLD_RESULTS_FOR: Duration = Duration::from_millis(5);
/// The pause between two tasks is not worth hiding if the tasks take longer than this.
pub const PIPELINE_BELOW: Duration = Duration::from_millis(40);
/// A retired worker that has not exited after this long is staying to serve its objects, so its memory counts again.
pub const TIME_TO_RETIRE: Duration = Duration::from_secs(1);

// The scheduler.

/// A reservation depends on how long tasks have waited and run, so it is reviewed this often even if nothing happens.
pub const REVIEW_RESERVATION_AFTER: Duration = Duration::from_millis(20);
/// A job with very many queues has them looked at a few at a time, this far apart.
pub const LOOK_AT_MORE_QUEUES_AFTER: Duration = Duration::from_millis(1);
/// Brief tasks are sent to a worker in batches of about this much work.
pub const DISPATCH_BATCH_TIME: Duration = Duration::from_millis(1);
/// While jobs take turns no task is sent ahead, so a worker waits for the node after each batch. Longer batches keep that
/// from costing a job of short tasks much of its share.
pub const DISPATCH_BATCH_TIME_IN_TURNS: Duration = Duration::from_millis(4);
/// An actor of this age is never expected to end. Most last, and each new one would otherwise idle its node for as long as a large task
/// or group had waited.
pub const AGE_OF_A_LASTING_ACTOR: Duration = Duration::from_secs(10);
pub const LEAST_RATIONED_RUN: Duration = Duration::from_millis(1);
/// A job's limit on waiting workers rises after twice the longest recent gap between their tasks' ends, within these bounds.
pub const LEAST_PATIENCE_WITH_WAITERS: Duration = Duration::from_millis(100);
pub const MOST_PATIENCE_WITH_WAITERS: Duration = Duration::from_secs(10);
pub const LEAST_PATIENCE_WHEN_MEMORY_IS_SHORT: Duration = Duration::from_secs(1);
/// Queued functions are handed back when the running one has taken this much longer than twice the expected time.
pub const HAND_BACK_AFTER: Duration = Duration::from_millis(3);
