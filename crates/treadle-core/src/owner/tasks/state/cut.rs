//! One cut of the lineage: the tasks that are to be forgotten, and how far the further copies of their results have got.

use std::sync::Arc;

use crate::protocol::ids::{NodeId, OwnerId, RecordId};
use crate::protocol::message::RequestId;
use crate::protocol::replica_locations::ReplicaLocations;
use crate::protocol::time::Time;
use crate::{Map, Set};

#[derive(Debug)]
pub struct Cut {
    pub phase: Phase,
    /// What has yet to be chosen.
    pub excess: Size,
    /// In a worker, the tasks up to this serial that it has left to the driver are chosen too.
    pub bequeathed_up_to: Option<u64>,
    /// In the driver, the living workers whose tasks were chosen, each with the last serial. They cut those themselves.
    pub left_to_creators: Map<OwnerId, u64>,
    pub tasks: Set<RecordId>,
    /// Whether some task may read what a chosen one has made.
    pub may_have_readers: bool,
    /// The stored results of the chosen tasks that are still wanted.
    pub results: Vec<(RecordId, Arc<ReplicaLocations>)>,
    /// The wanted results that were in this process's memory when they were chosen. They may yet be stored for an heir.
    pub results_in_memory: Vec<RecordId>,
    /// The results that have one pin until the cut ends, so that a chain cannot move on past them meanwhile.
    pub pinned: Vec<RecordId>,
    /// The requests for copies that have yet to be answered, each with its node and its results.
    pub unanswered: Map<RequestId, (NodeId, Vec<RecordId>)>,
    /// The results that have a stripe with no holder that could be asked.
    pub unasked: Vec<RecordId>,
}

#[derive(Debug)]
pub enum Phase {
    /// The tasks of one kind are being looked at, oldest first. Those of the other kind follow, unless this `is_second`.
    Choosing { kind: Kind, after: Option<RecordId>, is_second: bool },
    /// The holders have been asked for the further copies.
    Copying { until: Time },
    /// These tasks have yet to be forgotten.
    Forgetting(Vec<RecordId>),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Kind {
    #[default]
    Own,
    Inherited,
}

impl Kind {
    pub fn other(self) -> Self {
        if self == Self::Own { Self::Inherited } else { Self::Own }
    }
}

/// An amount of lineage, in each of the two things that it takes up.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Size {
    pub memory: u64,
    pub stored: u64,
}

impl Size {
    pub fn is_zero(self) -> bool {
        self == Self::default()
    }

    /// Whether cutting something of this size would reduce `excess`.
    pub fn reduces(self, excess: Self) -> bool {
        excess.without(self) != excess
    }

    pub fn without(self, other: Self) -> Self {
        Self { memory: self.memory.saturating_sub(other.memory), stored: self.stored.saturating_sub(other.stored) }
    }
}

impl Cut {
    pub fn new(excess: Size, first: Kind, bequeathed_up_to: Option<u64>) -> Self {
        Self {
            phase: Phase::Choosing { kind: first, after: None, is_second: false },
            excess,
            bequeathed_up_to,
            left_to_creators: Map::default(),
            tasks: Set::default(),
            may_have_readers: false,
            results: Vec::new(),
            results_in_memory: Vec::new(),
            pinned: Vec::new(),
            unanswered: Map::default(),
            unasked: Vec::new(),
        }
    }
}
