//! Staying awake for a reply that is about to come. Waking a sleeping core costs more than a small task does, and a
//! round trip has four such wakes or more. `journal/latency.md` has the measurements.

use std::fs;
use std::sync::LazyLock;
use std::time::Duration;

use treadle_core::protocol::time::Time;

const LONGEST_SPIN: Duration = Duration::from_micros(250);
/// Longer than a spin, because an exchange is slower while everyone in it still sleeps.
const BRIEF_WAIT: Duration = Duration::from_millis(1);
const BRIEF_WAITS_IN_A_ROW: u8 = 4;
const LOOK_AT_LOAD_EVERY: Duration = Duration::from_millis(5);

/// Decides whether one waiter should spin: only in a quick exchange, and only on a core that nobody else wants.
#[derive(Debug, Default)]
pub struct Spin {
    began_at: Time,
    brief_waits: u8,
    cores_are_idle: bool,
    look_at_load_at: Time,
}

impl Spin {
    /// Begins a wait, and says until when to keep looking before going to sleep.
    pub fn begin(&mut self, now: Time) -> Time {
        self.began_at = now;
        if self.brief_waits < BRIEF_WAITS_IN_A_ROW {
            return now;
        }
        if now >= self.look_at_load_at {
            (self.cores_are_idle, self.look_at_load_at) = (cores_are_idle(), now + LOOK_AT_LOAD_EVERY);
        }
        if self.cores_are_idle { now + LONGEST_SPIN } else { now }
    }

    pub fn end(&mut self, now: Time) {
        self.brief_waits = if now - self.began_at < BRIEF_WAIT { self.brief_waits.saturating_add(1) } else { 0 };
    }
}

/// Whether at most half as many threads can run, on the whole machine, as there are cores that we may use.
fn cores_are_idle() -> bool {
    static CORES: LazyLock<usize> = LazyLock::new(crate::cores);
    let load = fs::read_to_string("/proc/loadavg").unwrap_or_default();
    runnable_threads(&load).is_some_and(|runnable| runnable <= *CORES / 2)
}

fn runnable_threads(load: &str) -> Option<usize> {
    load.split_whitespace().nth(3)?.split_once('/')?.0.parse().ok()
}
