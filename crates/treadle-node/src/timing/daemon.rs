//! The daemon's loop, and the processes, disks and memory that it looks after.

use std::time::Duration;

use treadle_core::protocol::timing::SUSPECT_AFTER;

// The core loop, its threads and its end.

/// Even an idle loop turns this often, because the heartbeat thread answers peers only while the loop keeps turning.
pub const LONGEST_IDLE_WAIT: Duration = Duration::from_secs(1);
pub const TIME_FOR_GOODBYES: Duration = Duration::from_secs(1);
/// Unlike a peer, the caller of a drain has no other way to learn how it ended. One that has hung up is not waited for.
pub const TIME_FOR_DRAIN_CALLERS: Duration = Duration::from_secs(10);
pub const BETWEEN_DRAIN_REPORTS: Duration = Duration::from_secs(1);
/// This is less than the time for which a command waits for an answer.
pub const LONGEST_WAIT_FOR_JOIN: Duration = Duration::from_secs(8);
/// A signal to a process group arrives twice if the node's parent passes signals on, as process 1 and `timeout` do.
pub const SIGNALS_ARE_ONE_WITHIN: Duration = Duration::from_secs(1);
pub const IDLE_THREAD_LIFE: Duration = Duration::from_secs(2);

// Zygotes.

pub const IDLE_ZYGOTE_LIFE: Duration = Duration::from_secs(60);
pub const PYTHON_ANSWERS_WITHIN: Duration = Duration::from_secs(10);
pub const ZYGOTE_EXITS_WITHIN: Duration = Duration::from_secs(5);
pub const KILLED_ZYGOTE_DIES_WITHIN: Duration = Duration::from_secs(1);
/// This pause keeps a Python that cannot start from being tried in a tight loop.
pub const PAUSE_AFTER_FAILED_ZYGOTE: Duration = Duration::from_millis(200);

// Disks.

/// How long a band of a run is cached. This also bounds how stale the bytes are by which the store judges its disk and its replicas.
pub const KEEP_BANDS_FOR: Duration = Duration::from_secs(4);
pub const EXPIRE_BANDS_EVERY: Duration = Duration::from_secs(1);
/// The store gives up on a read soon after this, and reads wait for the answer.
pub const SPILL_DISK_ANSWERS_WITHIN: Duration = Duration::from_secs(2);
pub const MEASURE_SPILL_DISK_EVERY: Duration = Duration::from_secs(1);
/// A disk that takes longer than this to make room counts as stalled, and output is dropped until it has made room.
pub const LONGEST_WAIT_FOR_LOG_DISK: Duration = Duration::from_secs(1);

// Sampling memory, and trimming the heap.

pub const SHORTEST_SAMPLING_PAUSE: Duration = Duration::from_millis(10);
pub const LONGEST_SAMPLING_PAUSE: Duration = Duration::from_secs(1);
pub const HOUSEKEEPING_PERIOD: Duration = Duration::from_secs(2);
pub const TRIM_WHILE_SHORT_EVERY: Duration = Duration::from_millis(200);

// The memory brake, which pauses the workers that are growing.

pub const SHORTEST_BRAKE_SLEEP: Duration = Duration::from_millis(1);
pub const SHORTEST_BRAKE_SLEEP_WHILE_FALLING: Duration = Duration::from_micros(100);
pub const LONGEST_BRAKE_SLEEP: Duration = Duration::from_secs(1);
/// The thread goes on watching for this long after the node was last busy.
pub const BRAKE_WATCHES_FOR: Duration = Duration::from_secs(2);
/// While memory stays short, one process goes on after each such time. It may have to run in order to give up its memory.
pub const BRAKE_TURN: Duration = Duration::from_millis(250);
/// No process is paused for so long at a time that it would be taken for frozen.
pub const LONGEST_BRAKING: Duration = SUSPECT_AFTER.checked_div(2).unwrap();
