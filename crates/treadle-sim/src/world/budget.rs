//! Telling a run that goes round in circles from one that is merely long. Work has a fixed budget of happenings. Waiting
//! out the hour for an unproved death costs heartbeats for each party that is left, so that is held to a rate instead.
//! Audits and the like come in rounds, so the rate is over a minute, and it must be kept in every one.

/// Six times the most that was seen.
const WORK_A_NODE: u64 = 1_000_000;
/// About twice the most that was seen, over a whole wait.
const WAITING_A_PARTY_A_SECOND: u64 = 100;
const SECONDS_A_MINUTE: u64 = 60;

#[derive(Debug)]
pub struct Budget {
    for_work: u64,
    for_waiting: u64,
    is_waiting: bool,
    seconds_waited: u64,
}

impl Budget {
    pub fn new(nodes: u32) -> Self {
        Self { for_work: WORK_A_NODE * u64::from(nodes), for_waiting: 0, is_waiting: false, seconds_waited: 0 }
    }

    /// Neither account ever pays for the other, and no minute for a later one.
    pub fn begin_second(&mut self, is_waiting: bool, parties: usize) {
        self.is_waiting = is_waiting;
        if is_waiting && self.seconds_waited.is_multiple_of(SECONDS_A_MINUTE) {
            self.for_waiting = WAITING_A_PARTY_A_SECOND * SECONDS_A_MINUTE * parties as u64;
        }
        self.seconds_waited += u64::from(is_waiting);
    }

    /// Returns whether one more happening could be afforded.
    pub fn spend(&mut self) -> bool {
        let account = if self.is_waiting { &mut self.for_waiting } else { &mut self.for_work };
        account.checked_sub(1).map(|left| *account = left).is_some()
    }
}
