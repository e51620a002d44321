//! Detects a livelock, by limiting how many events a run may take.
//!
//! Work has a fixed budget of events. A run that waits an hour for an unproved death also needs heartbeats for each
//! endpoint that is left, so that wait is limited to a rate instead. Periodic work comes in bursts, so the rate is a
//! token bucket.

/// The events that a run may take for each node. This is six times the most that any run was seen to need.
const WORK_PER_NODE: u64 = 1_000_000;
/// The rate of events allowed while a run waits an hour for an unproved death. This is about twice the highest mean
/// that was seen over a whole wait.
const WAITING_PER_ENDPOINT_PER_SECOND: u64 = 100;
/// The size of the token bucket, in seconds of the rate. This is four times what the largest observed burst needed.
const BURST_SECONDS: u64 = 5;

#[derive(Debug)]
pub struct Budget {
    for_work: u64,
    for_waiting: u64,
    is_waiting: bool,
}

impl Budget {
    pub fn new(nodes: u32) -> Self {
        Self { for_work: WORK_PER_NODE * u64::from(nodes), for_waiting: u64::MAX, is_waiting: false }
    }

    /// Adds to the budget for the heartbeats and probes of a fault that lasts far longer than any work.
    pub fn allow_for_silence(&mut self, seconds: u64, endpoints: usize) {
        self.for_work += WAITING_PER_ENDPOINT_PER_SECOND * seconds * endpoints as u64;
    }

    /// Chooses which budget pays for the next second's events. Neither budget ever pays for the other.
    pub fn begin_second(&mut self, is_waiting: bool, endpoints: usize) {
        self.is_waiting = is_waiting;
        if is_waiting {
            let rate = WAITING_PER_ENDPOINT_PER_SECOND * endpoints as u64;
            self.for_waiting = self.for_waiting.saturating_add(rate).min(BURST_SECONDS * rate);
        }
    }

    /// Takes one event from the current budget, and returns false if that budget is empty.
    pub fn spend(&mut self) -> bool {
        let account = if self.is_waiting { &mut self.for_waiting } else { &mut self.for_work };
        account.checked_sub(1).map(|left| *account = left).is_some()
    }
}
