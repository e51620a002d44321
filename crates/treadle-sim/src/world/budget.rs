//! Telling a run that goes round in circles from one that is merely long. Work has a fixed budget of happenings. Waiting
//! out the hour for an unproved death costs heartbeats for each party that is left, so that is held to a rate instead.
//! Audits and the like come in rounds, so a few seconds' worth may be in hand.

/// Six times the most that was seen.
const WORK_PER_NODE: u64 = 1_000_000;
/// About twice the most that was seen, over a whole wait.
const WAITING_PER_ENDPOINT_PER_SECOND: u64 = 100;
/// Four times what the largest burst that was seen needed.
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

    /// Pays for the heartbeats and probes of a fault that lasts far longer than any work.
    pub fn allow_for_silence(&mut self, seconds: u64, endpoints: usize) {
        self.for_work += WAITING_PER_ENDPOINT_PER_SECOND * seconds * endpoints as u64;
    }

    /// Neither account ever pays for the other.
    pub fn begin_second(&mut self, is_waiting: bool, endpoints: usize) {
        self.is_waiting = is_waiting;
        if is_waiting {
            let rate = WAITING_PER_ENDPOINT_PER_SECOND * endpoints as u64;
            self.for_waiting = self.for_waiting.saturating_add(rate).min(BURST_SECONDS * rate);
        }
    }

    /// Returns whether one more happening could be afforded.
    pub fn spend(&mut self) -> bool {
        let account = if self.is_waiting { &mut self.for_waiting } else { &mut self.for_work };
        account.checked_sub(1).map(|left| *account = left).is_some()
    }
}
