//! Finds the peaks of a worker's memory that fall between its node's samples.
//!
//! The kernel's high-water mark is never reset, because users read it too. So it tells only of a task that raises it.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use crate::timing::LEAST_RUN_TIME_WITH_A_PEAK;

static KNOWN_PEAK: AtomicU64 = AtomicU64::new(0);

/// Call this as a task ends. Returns this process's greatest resident size in bytes, if that has risen.
pub fn new_peak(took: Duration) -> Option<u64> {
    if took < LEAST_RUN_TIME_WITH_A_PEAK {
        return None;
    }
    // SAFETY: `rusage` is plain numbers, which the call fills in.
    let usage = unsafe {
        let mut usage: libc::rusage = std::mem::zeroed();
        libc::getrusage(libc::RUSAGE_THREAD, &mut usage);
        usage
    };
    let peak = (usage.ru_maxrss as u64) << 10;
    (KNOWN_PEAK.fetch_max(peak, Ordering::Relaxed) < peak).then_some(peak)
}
