//! Tells another thread whether the running function is computing or is idle.
//!
//! A function may wait for another thread in ways that Treadle cannot see, such as a lock, an event loop or a loop of
//! sleeps. It may equally compute while that thread waits. So a waiting thread samples the main thread, on which functions
//! run, and releases the function's slot only while the main thread is idle.

use std::cell::Cell;
use std::fs;
use std::time::Duration;

use treadle_core::protocol::time::Time;

use crate::clock;

/// The interval between samples doubles from the first of these to the second, for as long as they all agree.
const LEAST_INTERVAL: Duration = Duration::from_millis(4);
const MOST_INTERVAL: Duration = Duration::from_millis(128);
/// One sample may catch a computing thread while it waits for the GIL.
const IDLE_AFTER_SAMPLES: u8 = 2;

thread_local! {
    static LATEST: Cell<Option<Sample>> = const { Cell::new(None) };
}

#[derive(Clone, Copy, Debug)]
struct Sample {
    /// The run of a function that the sample is of.
    function: u64,
    taken_at: Time,
    cpu_time: Duration,
    /// How many samples in a row have found the main thread idle.
    idle_samples: u8,
    interval: Duration,
}

/// Returns whether this thread's latest samples have found the function idle.
pub(super) fn is_idle(function: u64) -> bool {
    let now = clock::now();
    let is_usable = |sample: &Sample| sample.function == function && now - sample.taken_at < 16 * MOST_INTERVAL;
    let first = || Sample { function, taken_at: now, cpu_time: cpu_time(), idle_samples: 0, interval: LEAST_INTERVAL };
    let latest = LATEST.get().filter(is_usable).unwrap_or_else(first);
    LATEST.set(Some(latest));
    latest.idle_samples == IDLE_AFTER_SAMPLES
}

pub(super) fn next_sample_at() -> Time {
    LATEST.get().map_or(clock::NEVER, |latest| latest.taken_at + latest.interval)
}

/// Call this without the GIL, since the main thread would otherwise be waiting for it.
pub(super) fn sample_if_due() {
    let now = clock::now();
    let Some(latest) = LATEST.get().filter(|_| now >= next_sample_at()) else { return };
    let cpu_time = cpu_time();
    // On a crowded machine a computing thread gets little CPU time, but it stays runnable.
    let is_idle = 3 * cpu_time.saturating_sub(latest.cpu_time) < now - latest.taken_at && !is_runnable();
    let idle_samples = if is_idle { IDLE_AFTER_SAMPLES.min(latest.idle_samples + 1) } else { 0 };
    let interval = if idle_samples == latest.idle_samples { 2 * latest.interval } else { LEAST_INTERVAL };
    LATEST.set(Some(Sample { taken_at: now, cpu_time, idle_samples, interval: interval.min(MOST_INTERVAL), ..latest }));
}

fn cpu_time() -> Duration {
    // This is how Linux numbers a thread's CPU clock. The main thread has the id of its process.
    let clock = (!rustix::process::getpid().as_raw_nonzero().get() << 3) | 6;
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: the pointer is to a `timespec`, which stays zero if the call fails.
    unsafe { libc::clock_gettime(clock, &mut time) };
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

fn is_runnable() -> bool {
    // The state follows the name, which is in parentheses and may itself contain any bytes.
    let stat = fs::read("/proc/self/stat").unwrap_or_default();
    stat.rsplit(|&byte| byte == b')').next().is_some_and(|fields| fields.starts_with(b" R"))
}
