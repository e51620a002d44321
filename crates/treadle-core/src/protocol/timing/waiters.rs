//! The deadline for waiters, and what has to fit within it.

use std::time::Duration;

use super::{
    GIVE_UP_AFTER, HARMLESS_PAUSE, PROBE_EVERY, PROMISED_LIMIT, RETRY_PAUSE, SUSPECT_AFTER, SUSPECT_AT_THE_LATEST,
    TICK, fit_within,
};

/// How long a task avoids a node that could not read its input.
pub const AVOID_AFTER_MISS_FOR: Duration = Duration::from_secs(1);
/// How long a task avoids a node that had no room for its result, or is otherwise unfit to run it.
pub const AVOID_UNFIT_NODE_FOR: Duration = Duration::from_secs(20);
/// How long after a source was last known to be good its waiters are given a transient loss, whatever the cause. They are
/// told sooner, when its holders are given up on, if there is no rerun and no other way to the object left to wait for.
pub const LOSS_DEADLINE: Duration = Duration::from_secs(20);
/// The same while the source is being computed again. That may not begin until `GIVE_UP_AFTER`, so it is given what can be spared.
pub const RERUN_DEADLINE: Duration = Duration::from_secs(24);
/// The same for a borrower whose owner answers, and so may be computing the source again.
pub const BORROWED_RERUN_DEADLINE: Duration = Duration::from_secs(25);
const _: () = assert!(fit_within(&[RERUN_DEADLINE, TICK, TICK], BORROWED_RERUN_DEADLINE));
const _: () = assert!(fit_within(&[BORROWED_RERUN_DEADLINE, TICK, TICK], DELAY_DEADLINE));
const _: () = assert!(fit_within(&[BORROWED_RERUN_DEADLINE, TICK, LOOK_AHEAD_EVERY, TICK], SMALL_READ_DEADLINE));
/// The longest that a node lets a read go without progress before it reports a miss.
pub const LONGEST_STALLED_READ: Duration = SUSPECT_AT_THE_LATEST;
/// The least time that an owner has to say where an object is, or to make it again, however old the outage is.
pub const TIME_TO_LOCATE: Duration = SUSPECT_AFTER;
/// A reader's misses belong to one outage if no two are further apart than this.
pub const LONGEST_GAP_BETWEEN_READ_MISSES: Duration = Duration::from_secs(10);
/// A partition between a reader and a holder is assumed to last for this long after a read has met it.
pub const PARTITION_BELIEVED_FOR: Duration = Duration::from_secs(2);
// A waiter that is not reading is told by the owner's timers: one tick finds that `LOSS_DEADLINE` has passed, and the
// next wakes every waiter.
const _: () = assert!(fit_within(&[LOSS_DEADLINE, TIME_TO_LOCATE, TICK, TICK], Duration::from_secs(25)));
/// How long after its source was last good a small read that has met a fault fails, though it may still be moving.
pub const SMALL_READ_DEADLINE: Duration = LOSS_DEADLINE.saturating_add(LONGEST_STALLED_READ);
/// A process asks its node about a read that has shown no progress for this long.
pub const CHECK_READ_AFTER: Duration = PROBE_EVERY;
/// A read of any size fails when it has shown no progress for this long, even if no fault is known.
pub const IDLE_READ_DEADLINE: Duration = Duration::from_secs(25);
const _: () = assert!(fit_within(&[CHECK_READ_AFTER, GIVE_UP_AFTER], IDLE_READ_DEADLINE));
// The question about a read counts as progress until it is acknowledged.
const _: () = assert!(fit_within(&[CHECK_READ_AFTER, TICK, TICK, IDLE_READ_DEADLINE, TICK], SMALL_READ_DEADLINE));
/// What a link of 1 Mbit/s carries within `SMALL_READ_DEADLINE`. On a link that lags, only a larger transfer may take longer.
pub const BYTES_WITHIN_DEADLINE: u64 = 125_000 * SMALL_READ_DEADLINE.as_secs();
// A waiter whose read began just before `LOSS_DEADLINE` is told when that read misses.
const _: () = assert!(fit_within(&[LOSS_DEADLINE, LONGEST_STALLED_READ, TICK, TICK], Duration::from_secs(29)));
const _: () = assert!(fit_within(&[Duration::from_secs(29)], PROMISED_LIMIT));
// A reader that keeps retrying stays within one outage, and a parked task that keeps retrying keeps a known partition
// from expiring.
const _: () = assert!(fit_within(&[RETRY_PAUSE, TICK, LONGEST_STALLED_READ, TICK], LONGEST_GAP_BETWEEN_READ_MISSES));
const _: () = assert!(fit_within(&[RETRY_PAUSE, TICK, TICK], PARTITION_BELIEVED_FOR));
// A source that is only suspect, as in a harmless pause, is never overdue.
const _: () = assert!(fit_within(&[GIVE_UP_AFTER, PARTITION_BELIEVED_FOR], LOSS_DEADLINE));

/// How often an owner looks for tasks that are delayed by a fault, while there is one.
pub const REVIEW_DELAYS_EVERY: Duration = Duration::from_secs(1);
/// How long after the input of a delayed task was last good its borrowers give up, if its owner has fallen silent too.
pub const DELAY_DEADLINE: Duration = Duration::from_secs(26);
// An owner that answers has blocked the task by then. A harmless pause of the input and another of the owner are over.
const _: () = assert!(fit_within(&[LOSS_DEADLINE, TIME_TO_LOCATE, TICK, TICK], DELAY_DEADLINE));
const _: () = assert!(fit_within(&[PROBE_EVERY, HARMLESS_PAUSE, REVIEW_DELAYS_EVERY, HARMLESS_PAUSE], DELAY_DEADLINE));
const _: () = assert!(fit_within(&[DELAY_DEADLINE, SUSPECT_AFTER, TICK, TICK], PROMISED_LIMIT));

/// How often a long get checks the objects that it has yet to read.
pub const LOOK_AHEAD_EVERY: Duration = Duration::from_secs(2);
const _: () =
    assert!(fit_within(&[LOSS_DEADLINE, TIME_TO_LOCATE, TICK, LOOK_AHEAD_EVERY, TICK], Duration::from_secs(25)));

/// A get that has waited this long for a task has the holders verify its other objects.
pub const VERIFY_AWAITED_AFTER: Duration = Duration::from_secs(20);
