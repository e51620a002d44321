//! Choosing a node for each task.

use std::time::Duration;

use super::{LATE_AFTER, SUSPECT_AFTER};

// Which nodes may take a class of tasks.

/// How long the news of a node that has just joined may take to reach this process. A fault that holds it up has by then
/// made somebody suspect.
pub const MEMBERSHIP_LAG: Duration = SUSPECT_AFTER.saturating_add(LATE_AFTER);
pub const WARN_OF_INFEASIBLE_AFTER: Duration = Duration::from_secs(1);
pub const FORGET_CLASS_AFTER: Duration = Duration::from_secs(30);

// How much work a node is sent, and how long it keeps the tasks that prefer it.

/// The expected run time that may be on its way to one slot, or waiting for it.
pub const SLOT_WINDOW: Duration = Duration::from_millis(8);
/// An idle slot is given at least this much work at once, if that much is queued.
pub const LEAST_BATCH_WORK: Duration = Duration::from_micros(500);
/// The tasks that were queued for a node, because it has their inputs, are not recalled or stolen by another column
/// while the node is expected to finish them within this time.
pub const KEEP_TASKS_ON_NODE_FOR: Duration = Duration::from_secs(2);
/// The tasks that were queued for a node go only to that node's column of the grid, until the node has finished none of
/// them for this long. It must then be running a long task, so any idle node may take the rest.
pub const KEEP_TASKS_IN_COLUMN_FOR: Duration = Duration::from_secs(20);
/// A reader whose inputs take this long to send waits for a suspect node. Most suspicions on a busy cluster are false, and
/// each would otherwise send all that node's inputs across the network, which overloads more nodes.
pub const DEAR_TO_MOVE_FROM: Duration = Duration::from_millis(250);
pub const LEAST_WORKER_START: Duration = Duration::from_millis(100);

// What a task counts for.

/// A task counts for its expected run time in a node's window, within these bounds. The upper bound makes four long tasks
/// for each slot: one running, one that its worker has in hand, one whose result is being replicated, and one whose inputs
/// are on their way.
pub const LEAST_TASK_WORK: Duration = Duration::from_micros(20);
pub const MOST_TASK_WORK: Duration = Duration::from_millis(2);
/// A node keeps the arguments and the small inputs of queued tasks in memory, so each KiB counts for at least this much.
pub const WORK_PER_KIB: Duration = Duration::from_micros(4);
/// A task this long is worth an idle node, even at the price of starting a worker there.
pub const SPILL_BACK_FROM: Duration = Duration::from_millis(20);
/// A task that is shorter than this takes less time than starting a worker for it.
pub const SHORT_TASK_BELOW: Duration = Duration::from_millis(5);
/// This is less than any owner spends on a task, so that the fan-out limit never leaves an owner short of slots.
pub const OWNERS_TIME_PER_TASK: Duration = Duration::from_micros(2);
/// Sparse tasks may come in bursts of this much work, which is less than it takes to start a worker.
pub const SPARSE_BURST: Duration = Duration::from_millis(16);
/// What the briefest task counts for in such a burst.
pub const LEAST_SPARSE_WORK: Duration = Duration::from_millis(1);
