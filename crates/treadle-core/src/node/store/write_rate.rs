//! Measures how fast the disk takes the writes that bypass the kernel's cache, over the time in which any of them is running.

use std::time::Duration;

use crate::protocol::time::Time;
use crate::protocol::timing::WRITE_RATE_HALF_LIFE;

#[derive(Debug, Default)]
pub(super) struct WriteRate {
    running: usize,
    counted_until: Time,
    busy_for: Duration,
    bytes: u64,
}

impl WriteRate {
    pub fn on_started(&mut self, now: Time) {
        if self.running == 0 {
            self.counted_until = now;
        }
        self.running += 1;
    }

    pub fn on_ended(&mut self, now: Time, bytes: u64) {
        if self.busy_for > WRITE_RATE_HALF_LIFE {
            (self.busy_for, self.bytes) = (self.busy_for / 2, self.bytes / 2);
        }
        self.running -= 1;
        self.busy_for += now - std::mem::replace(&mut self.counted_until, now);
        self.bytes += bytes;
    }

    /// It is false until a write has ended.
    pub fn is_below(&self, bytes_per_second: u64) -> bool {
        (self.bytes as f64) < bytes_per_second as f64 * self.busy_for.as_secs_f64()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn writes_that_overlap_share_their_time_and_idle_time_does_not_count() {
        let (mut rate, at) = (WriteRate::default(), |seconds| Time(0) + Duration::from_secs(seconds));
        assert!(!rate.is_below(u64::MAX));
        for start in [10, 50] {
            (0..2).for_each(|_| rate.on_started(at(start)));
            (1..3).for_each(|took| rate.on_ended(at(start + took), 100));
        }
        assert!(rate.is_below(101) && !rate.is_below(100));
    }
}
