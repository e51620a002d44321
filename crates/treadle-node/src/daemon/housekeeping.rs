//! What the core loop does now and then about memory: the machine's, and its own.

use std::fs;
use std::time::Duration;

use treadle_core::node::Event;
use treadle_core::time::Time;

const PERIOD: Duration = Duration::from_secs(2);
/// A period with fewer inputs is a quiet one.
const BUSY_INPUTS: usize = 200;
/// A trim can take milliseconds, so a node that stays quiet trims only once in this many periods.
const QUIET_PERIODS_A_TRIM: u32 = 3;
const LEAST_AVAILABLE_PERCENT: u64 = 10;

#[derive(Debug, Default)]
pub struct Housekeeping {
    period_ends: Time,
    inputs: usize,
    quiet_periods: u32,
}

impl Housekeeping {
    pub fn turn(&mut self, now: Time, inputs: usize, has_workers: bool) -> Option<Event> {
        self.inputs += inputs;
        if now < self.period_ends {
            return None;
        }
        self.quiet_periods = if self.inputs < BUSY_INPUTS { self.quiet_periods + 1 } else { 0 };
        (self.period_ends, self.inputs) = (now + PERIOD, 0);
        if self.quiet_periods % QUIET_PERIODS_A_TRIM == 1 {
            trim_heap();
        }
        (has_workers && is_short(&fs::read_to_string("/proc/meminfo").ok()?)?).then_some(Event::MemoryPressure)
    }
}

/// glibc keeps the free pages in the middle of its heap until it is asked for them.
fn trim_heap() {
    #[cfg(target_env = "gnu")]
    // SAFETY: it has no preconditions.
    unsafe {
        libc::malloc_trim(0);
    }
}

fn is_short(meminfo: &str) -> Option<bool> {
    let kibibytes = |name| meminfo.split_once(name)?.1.split_whitespace().next()?.parse::<u64>().ok();
    Some(kibibytes("MemAvailable:")? * 100 < kibibytes("MemTotal:")? * LEAST_AVAILABLE_PERCENT)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shortage_goes_by_what_is_available_not_by_what_is_free() {
        let meminfo = |available| format!("MemTotal:  1000 kB\nMemFree:  1 kB\nMemAvailable:  {available} kB\n");
        assert_eq!(is_short(&meminfo(99)), Some(true));
        assert_eq!(is_short(&meminfo(100)), Some(false));
        assert_eq!(is_short(""), None);
    }
}
