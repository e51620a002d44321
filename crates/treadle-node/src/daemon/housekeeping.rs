//! The core loop's periodic checks on memory. They return the daemon's free heap pages to the kernel, and tell the node
//! when the machine is short of memory.

use std::time::Duration;

use treadle_core::node::Event;
use treadle_core::protocol::time::Time;
use treadle_core::protocol::timing::NODE_KEEPS_FREED_PAGES_FOR;
use treadle_net::memory;

use crate::memory_limits;

const PERIOD: Duration = Duration::from_secs(2);
/// A period with fewer inputs than this counts as quiet.
const BUSY_INPUTS: usize = 200;
/// Trimming the heap can take milliseconds, so a node that stays quiet trims only once in this many periods.
const QUIET_PERIODS_A_TRIM: u32 = 3;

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
            mimalloc::collect(true); // An idle mimalloc keeps its free pages until it is asked for them.
        }
        let is_short = (has_workers || memory::has_freed_pages()) && memory_limits::any_is_near();
        memory::keep_freed_pages_for(if is_short { Duration::ZERO } else { NODE_KEEPS_FREED_PAGES_FOR });
        is_short.then_some(Event::MemoryPressure)
    }
}
