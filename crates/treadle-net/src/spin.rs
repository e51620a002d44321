//! Decides when a thread should busy-wait for a reply that is about to come. Waking a sleeping core costs more than a
//! small task does, and a round trip has four or more such wake-ups. `journal/spin-before-sleep.md` has the
//! measurements.

use std::fs;
use std::io::Read;
use std::sync::LazyLock;

use treadle_core::protocol::time::Time;

use crate::timing::{BRIEF_WAIT, LONGEST_SPIN, LOOK_AT_LOAD_EVERY};

const BRIEF_WAITS_IN_A_ROW: u8 = 4;

/// Decides whether one waiter should spin. A waiter spins only after several brief waits in a row, and only while the
/// machine has idle cores.
#[derive(Debug, Default)]
pub struct Spin {
    began_at: Time,
    brief_waits: u8,
    cores_are_idle: bool,
    look_at_load_at: Time,
}

impl Spin {
    /// Begins a wait, and returns the time until which the caller should poll before it goes to sleep.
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

/// Whether the whole machine has at most half as many runnable threads as there are cores that this process may use.
fn cores_are_idle() -> bool {
    static CORES: LazyLock<usize> = LazyLock::new(crate::cores);
    // One read gets the whole line. Reading to the end would take five system calls instead of three.
    let mut line = [0; 128];
    let length = fs::File::open("/proc/loadavg").and_then(|mut file| file.read(&mut line)).unwrap_or(0);
    runnable_threads(&String::from_utf8_lossy(&line[..length])).is_some_and(|runnable| runnable <= *CORES / 2)
}

fn runnable_threads(load: &str) -> Option<usize> {
    load.split_whitespace().nth(3)?.split_once('/')?.0.parse().ok()
}
