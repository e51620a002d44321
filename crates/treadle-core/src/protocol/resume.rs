//! What drivers and nodes say about runs. A *run* is a job with a name, and each start of its script is a *life*.

use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::protocol::ids::{AttemptId, JobId, OwnerId, RecordId};
use crate::protocol::wire::Blob;

/// The results of any earlier lives are dropped.
const MOST_LIVES: usize = 256;
/// If a tenth of the machines vanish together with the driver's, one ledger in 100,000 goes with them.
pub(crate) const KEEPERS: usize = 6;

#[derive(Clone, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RunName {
    pub user: String,
    pub name: String,
}

/// Of two lives, the greater is the later.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Life {
    pub number: u64,
    pub driver: OwnerId,
}

/// What every node knows of a run. Merging gives the same state in any order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunState {
    pub name: RunName,
    /// The lives with lower numbers have been forgotten.
    first_number: u64,
    /// The other lives, earliest first.
    lives: Vec<Life>,
    /// Nothing is to be adopted from the lives with lower numbers.
    first_adoptable: u64,
}

impl RunState {
    pub fn new(name: RunName) -> Self {
        Self { name, first_number: 0, lives: Vec::new(), first_adoptable: 0 }
    }

    pub fn lives(&self) -> &[Life] {
        &self.lives
    }

    pub fn latest(&self) -> Option<Life> {
        self.lives.last().copied()
    }

    /// Adds the latest life. Its number is at least the time of its start, so that it also follows the lives that only some
    /// silent node knows of.
    pub fn begin_life(&mut self, driver: OwnerId, started: u64) -> Life {
        let life = Life { number: self.next_number().max(started), driver };
        self.merge(&Self { lives: vec![life], ..Self::new(self.name.clone()) });
        life
    }

    pub fn forget_lives(&mut self) {
        self.first_number = self.next_number();
        self.lives.clear();
    }

    /// Makes the next life start from the beginning.
    pub fn void_ledgers(&mut self) {
        self.first_adoptable = self.next_number();
    }

    pub fn may_adopt_from(&self, life: Life) -> bool {
        life.number >= self.first_adoptable && self.lives.contains(&life)
    }

    fn next_number(&self) -> u64 {
        self.latest().map_or(self.first_number, |life| life.number.saturating_add(1))
    }

    pub fn merge(&mut self, other: &Self) {
        self.lives.extend(&other.lives);
        self.lives.sort_unstable();
        self.lives.dedup();
        let oldest_kept = self.lives.iter().rev().nth(MOST_LIVES - 1).map_or(0, |life| life.number);
        self.first_number = self.first_number.max(other.first_number).max(oldest_kept);
        self.first_adoptable = self.first_adoptable.max(other.first_adoptable);
        self.lives.retain(|life| life.number >= self.first_number);
    }
}

/// From the driver of a run to a node.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum RunRequest {
    /// To every node, before a life begins. Answered by `Known`.
    Survey(RunName),
    /// To every node that has answered, with the sender as the latest life. Answered by `Pages` for each of `ledgers`, by any
    /// number of `Holdings`, and then by `Claimed`.
    Claim { state: RunState, ledgers: Vec<Life> },
    /// To a new keeper of the ledger, and to any node that must hear that the run is to be forgotten.
    Announce(RunState),
    /// To a keeper: the page of the sender's ledger with this index, which the keeper may have already. Nodes do not open it.
    KeepPage(usize, Blob),
}

/// From a node to the driver of a run.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum RunReply {
    /// `ledgers` has the number of pages that the node keeps of each life's ledger.
    Known {
        state: Option<RunState>,
        ledgers: Vec<(Life, usize)>,
    },
    Pages(Life, Vec<Blob>),
    /// What the node has of the earlier lives' results.
    Holdings(Vec<Holding>),
    Claimed,
}

impl RunRequest {
    pub(crate) fn bytes(&self) -> usize {
        if let Self::KeepPage(_, page) = self { page.len() } else { 0 }
    }
}

impl RunReply {
    pub(crate) fn bytes(&self) -> usize {
        match self {
            Self::Pages(_, pages) => pages.iter().map(|page| page.len()).sum(),
            Self::Holdings(holdings) => size_of_val(&holdings[..]),
            Self::Known { .. } | Self::Claimed => 0,
        }
    }
}

/// A node has the same pieces of this many records, whose serials follow each other.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Holding {
    pub first: AttemptId,
    pub count: u32,
    /// These ascend, and no two touch.
    pub indices: Vec<Range<u32>>,
}

impl Holding {
    pub fn attempts(&self) -> impl Iterator<Item = AttemptId> {
        let AttemptId { record, attempt } = self.first;
        let serials = (0..self.count).map(move |nth| record.serial.wrapping_add(nth.into()));
        serials.map(move |serial| AttemptId { record: RecordId { serial, ..record }, attempt })
    }
}

/// One node's part of what people are told of a run whose driver is gone or silent.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ResumableRun {
    pub name: RunName,
    pub latest: JobId,
    pub bytes: u64,
    /// This is `None` while the driver is only silent.
    pub expires_in: Option<Duration>,
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::protocol::ids::NodeId;

    #[test]
    fn a_life_that_ended_well_is_not_revived_by_a_node_that_missed_its_end() {
        let driver = |nth| OwnerId::driver(NodeId::from_bits(1), nth);
        let mut stale = RunState::new(RunName { user: "ann".into(), name: "sales".into() });
        stale.begin_life(driver(0), 100);
        let mut state = stale.clone();
        state.forget_lives();
        let next = state.begin_life(driver(1), 50);
        state.merge(&stale);
        stale.merge(&state);
        assert_eq!((state.lives(), &stale), (&[next][..], &state));
    }
}
