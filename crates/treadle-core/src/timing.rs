//! Every duration that failure handling depends on, with compile-time checks that they add up to the promises.

use std::time::Duration;

/// The longest that a waiter may be left without its bytes or an error, counted from the fault (promise 4).
pub const PROMISED_LIMIT: Duration = Duration::from_secs(30);

/// Whether these durations, one after another, end before `limit`.
const fn fit_within(durations: &[Duration], limit: Duration) -> bool {
    let (mut total, mut next) = (0, 0);
    while next < durations.len() {
        total += durations[next].as_micros();
        next += 1;
    }
    total < limit.as_micros()
}

// The event loop.

/// How often a busy machine looks at its timers.
pub const TICK: Duration = Duration::from_millis(250);
/// How often heartbeats, pulses and probes are sent.
pub const BEAT: Duration = Duration::from_millis(500);

// The failure detector.

/// Silence after which a peer gets no new work, and its work is started elsewhere.
pub const SUSPECT_AFTER: Duration = Duration::from_secs(2);
/// Silence after which waiters that nothing else can help are failed. Nothing is deleted.
pub const GIVE_UP_AFTER: Duration = Duration::from_secs(15);
const _: () = assert!(fit_within(&[GIVE_UP_AFTER, BEAT, TICK], PROMISED_LIMIT));

// Relays.

// Transfers between nodes.

// Disks and the store.

/// How long a stalled disk is waited for when it has the last copy. Readers then miss, and try again until the above, so
/// this must fit after it: the last of their tries may be the first to meet the stall.
pub const GIVE_UP_ON_DISK_AFTER: Duration = Duration::from_secs(5);

// The deadline for waiters.

/// How long reads may go on missing an object that its owner can reach, before the reader is told.
pub const UNREACHABLE_AFTER: Duration = Duration::from_secs(18);
/// How long after a fault a waiter may be kept hoping for a rerun. The promise is 30 s; the rest is slack.
pub const RECOVERY_LIMIT: Duration = Duration::from_secs(22);

// Repair and draining.

// Drivers, and silences that last.

/// Silence after which a peer counts as dead, and what was kept for it is deleted.
pub const FORGET_AFTER: Duration = Duration::from_secs(3600);

// Actors.

/// How long an actor may run after its node asked for a lease that was then granted.
pub const LEASE: Duration = Duration::from_secs(13);

// Borrowed and inherited references.

/// How long a dead process's holds last at the least, so that whoever it passed a ref to can register.
pub const HOLD_GRACE: Duration = Duration::from_secs(30);
