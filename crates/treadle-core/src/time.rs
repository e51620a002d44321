//! Time as an argument, and the durations that the promises are made of.

use std::ops::{Add, Sub};
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// Microseconds on this machine's `CLOCK_BOOTTIME`. Never compared with a time from another machine.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Time(pub u64);

impl Time {
    pub fn earlier_by(self, duration: Duration) -> Time {
        Time(self.0.saturating_sub(duration.as_micros().try_into().unwrap_or(u64::MAX)))
    }
}

impl Add<Duration> for Time {
    type Output = Time;

    fn add(self, duration: Duration) -> Time {
        Time(self.0.saturating_add(duration.as_micros().try_into().unwrap_or(u64::MAX)))
    }
}

impl Sub for Time {
    type Output = Duration;

    fn sub(self, earlier: Time) -> Duration {
        Duration::from_micros(self.0.saturating_sub(earlier.0))
    }
}

/// How often a busy machine looks at its timers.
pub const TICK: Duration = Duration::from_millis(250);
/// How often heartbeats, pulses and probes are sent.
pub const BEAT: Duration = Duration::from_millis(500);
/// Silence after which a peer gets no new work, and its work is started elsewhere.
pub const SUSPECT_AFTER: Duration = Duration::from_secs(2);
/// Silence after which waiters that nothing else can help are failed. Nothing is deleted.
pub const GIVE_UP_AFTER: Duration = Duration::from_secs(15);
/// Silence after which a peer counts as dead, and what was kept for it is deleted.
pub const FORGET_AFTER: Duration = Duration::from_secs(3600);
/// How long reads may go on missing an object that its owner can reach, before the reader is told.
pub const UNREACHABLE_AFTER: Duration = Duration::from_secs(18);
/// How long a stalled disk is waited for when it has the last copy. Readers then miss, and try again until the above, so
/// this must fit after it: the last of their tries may be the first to meet the stall.
pub const GIVE_UP_ON_DISK_AFTER: Duration = Duration::from_secs(5);
/// How long after a fault a waiter may be kept hoping for a rerun. The promise is 30 s; the rest is slack.
pub const RECOVERY_LIMIT: Duration = Duration::from_secs(22);
/// How long a dead process's holds last at the least, so that whoever it passed a ref to can register.
pub const HOLD_GRACE: Duration = Duration::from_secs(30);
/// How long an actor may run after its node asked for a lease that was then granted.
pub const LEASE: Duration = Duration::from_secs(13);

/// A clock that stands still while its process is paused, so that a process that was paused accuses no one.
#[derive(Debug)]
pub(crate) struct RunningClock {
    last_seen: Time,
    running: Time,
}

impl RunningClock {
    /// Longer than any gap between the turns of a machine that is waiting for something.
    const LONGEST_STEP: Duration = Duration::from_millis(600);

    pub fn new(now: Time) -> Self {
        Self { last_seen: now, running: now }
    }

    pub fn advance(&mut self, now: Time) -> Time {
        self.running = self.running + (now - self.last_seen).min(Self::LONGEST_STEP);
        self.last_seen = self.last_seen.max(now);
        self.running
    }

    /// The machine's time, pauses included.
    pub fn real(&self) -> Time {
        self.last_seen
    }

    /// When the running clock will show `running`, if there is no pause before then.
    pub fn to_real(&self, running: Time) -> Time {
        self.last_seen + (running - self.running)
    }
}
