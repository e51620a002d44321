//! The time that callers pass to the state machines, and a clock that does not count pauses.

use std::ops::{Add, Sub};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::protocol::timing::LONGEST_CLOCK_STEP;

/// Microseconds on this machine's `CLOCK_BOOTTIME`. A time is never compared with a time from another machine.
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

/// A clock that stands still while its process is paused, so that the process does not take its own pause for its
/// peers' silence.
#[derive(Debug)]
pub(crate) struct RunningClock {
    last_seen: Time,
    running: Time,
}

impl RunningClock {
    pub fn new(now: Time) -> Self {
        Self { last_seen: now, running: now }
    }

    pub fn advance(&mut self, now: Time) -> Time {
        self.running = self.running + (now - self.last_seen).min(LONGEST_CLOCK_STEP);
        self.last_seen = self.last_seen.max(now);
        self.running
    }

    /// Returns the machine's time, which includes pauses.
    pub fn real(&self) -> Time {
        self.last_seen
    }

    /// Returns the machine's time at which this clock will show `running`, if there is no pause before then.
    pub fn to_real(&self, running: Time) -> Time {
        self.last_seen + (running - self.running)
    }
}
