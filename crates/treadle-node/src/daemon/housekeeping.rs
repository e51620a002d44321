//! The core loop's periodic checks on memory. They return the daemon's free heap pages to the kernel, and tell the node
//! when the machine is short of memory.

use treadle_core::node::Event;
use treadle_core::protocol::time::Time;
use treadle_core::protocol::timing::{BUSY_NODE_KEEPS_FREED_PAGES_FOR, NODE_KEEPS_FREED_PAGES_FOR};
use treadle_net::{memory, memory_limits};

use super::page_warmer::PageWarmer;
use crate::timing::{HOUSEKEEPING_PERIOD, TRIM_WHILE_SHORT_EVERY};

/// A period with fewer inputs than this counts as quiet.
const BUSY_INPUTS: usize = 200;
/// Trimming the heap can take milliseconds, so a node that stays quiet trims only once in this many periods.
const QUIET_PERIODS_A_TRIM: u32 = 3;
/// An idle node that keeps this much for reuse watches the machine's memory.
const WATCH_FROM_BYTES: usize = 32 << 20;

#[derive(Debug)]
pub struct Housekeeping {
    period_ends: Time,
    inputs: usize,
    quiet_periods: u32,
    next_trim_at: Time,
    page_warmer: PageWarmer,
    /// How many of the kernel's kills have been put down to a worker, or are too old to explain any worker's exit.
    kills_explained: u64,
    kills_at_period_start: u64,
}

impl Housekeeping {
    pub fn new(warm_bytes: u64) -> Self {
        let kills = memory_limits::kills_by_kernel();
        Self {
            period_ends: Time(0),
            inputs: 0,
            quiet_periods: 0,
            next_trim_at: Time(0),
            page_warmer: PageWarmer::new(warm_bytes),
            kills_explained: kills,
            kills_at_period_start: kills,
        }
    }

    /// Call this when SIGKILL has ended a worker. It returns whether the kernel has just killed a process for its memory.
    pub fn claim_kill_by_kernel(&mut self) -> bool {
        let is_new = memory_limits::kills_by_kernel() > self.kills_explained;
        self.kills_explained += u64::from(is_new);
        is_new
    }

    /// Small replicas are on the heap, so spilling them gives the machine nothing back until the heap is trimmed.
    pub fn on_memory_short(&mut self, now: Time) {
        if now >= self.next_trim_at {
            self.next_trim_at = now + TRIM_WHILE_SHORT_EVERY;
            mimalloc::collect(true);
        }
    }

    pub fn keeps_many_pages(&self) -> bool {
        self.page_warmer.is_warming() || memory::freed_bytes() >= WATCH_FROM_BYTES
    }

    pub fn turn(&mut self, now: Time, inputs: usize, has_workers: bool) -> Option<Event> {
        self.inputs += inputs;
        if now < self.period_ends {
            return None;
        }
        self.quiet_periods = if self.inputs < BUSY_INPUTS { self.quiet_periods + 1 } else { 0 };
        (self.period_ends, self.inputs) = (now + HOUSEKEEPING_PERIOD, 0);
        if self.quiet_periods % QUIET_PERIODS_A_TRIM == 1 {
            mimalloc::collect(true); // An idle mimalloc keeps its free pages until it is asked for them.
        }
        self.kills_explained = self.kills_explained.max(self.kills_at_period_start);
        self.kills_at_period_start = memory_limits::kills_by_kernel();
        if self.quiet_periods > 0 {
            memory::keep_freed_pages_for(NODE_KEEPS_FREED_PAGES_FOR);
            self.page_warmer.top_up();
        } else {
            memory::keep_freed_pages_for(BUSY_NODE_KEEPS_FREED_PAGES_FOR);
        }
        let is_short = (has_workers || memory::freed_bytes() > 0) && memory_limits::any_is_near();
        is_short.then_some(Event::MemoryPressure)
    }
}
