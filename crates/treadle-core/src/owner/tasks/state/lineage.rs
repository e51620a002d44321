//! The finished tasks that are kept so that they can be run again, and what each of them keeps alive.

use std::collections::{BTreeMap, BTreeSet};

use super::cut::Kind;
use crate::protocol::ids::{NodeId, OwnerId, RecordId, Span};
use crate::protocol::time::Time;
use crate::{Map, Set};

#[derive(Debug, Default)]
pub struct Lineage {
    by_serial: BTreeMap<u64, Needs>,
    /// The tasks that keep some object alive.
    holding: BTreeSet<u64>,
    bytes: usize,
    announced_to: Set<NodeId>,
    /// Some task has been forgotten for lack of room on the disks.
    is_incomplete: bool,
    asked_for_spares: Set<NodeId>,
    /// The driver has asked this worker to cut the tasks up to this serial that it has left to the driver.
    pub asked_to_cut_up_to: Option<u64>,
    /// The tasks that were given handles of this process's own actors, all of which are alive.
    pub resting_on_actors: BTreeSet<u64>,
    /// The tasks that may have been given an actor's handle, and have yet to be looked at.
    pub unreviewed: BTreeSet<u64>,
    /// The generators that have just had a subtask refused for a node. A rerun is refused those that made their earlier items too.
    pub refused_generators: BTreeSet<u64>,
    pub has_actor_ended: bool,
    /// The dead workers from which the driver has inherited results since it last looked at their tasks.
    pub unreviewed_creators: BTreeSet<OwnerId>,
    /// The new results whose holders have yet to be asked for a further copy. One message asks for many.
    pub due_copies: Vec<RecordId>,
    /// The results that are due a further copy, under each holder that was given up on and so could not be asked.
    pub owed_copies: Map<NodeId, Set<RecordId>>,
    /// Further copies have waited for room in vain. Until this time no others do, or each cut would take as long again.
    pub shortage_ends_at: Time,
    pub kind_cut_first: Kind,
    /// Each cut that ends lets one more permit be renewed, however far the cuts are behind.
    pub has_permit_since_cut: bool,
    pub has_warned_of_single_copies: bool,
}

/// What a rerun needs, apart from the inputs that can be computed again.
#[derive(Debug, Default)]
pub struct Needs {
    /// The inputs that keep no actor alive, and such refs inside the task's arguments unless `holds_nested_refs`.
    pub held: Vec<Span>,
    /// Weak refs to the other inputs, and to the other objects that the arguments refer to.
    pub weak: Vec<Span>,
    /// Whether none of the refs inside the arguments keeps an actor alive, so that they are held as one list.
    pub holds_nested_refs: bool,
}

impl Needs {
    pub fn holds_any(&self) -> bool {
        self.holds_nested_refs || !self.held.is_empty() || !self.weak.is_empty()
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&self.held[..]) + size_of_val(&self.weak[..])
    }
}

impl Lineage {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn is_empty(&self) -> bool {
        self.by_serial.is_empty()
    }

    pub fn next_after(&self, serial: Option<u64>) -> Option<u64> {
        self.by_serial.range(serial.map_or(0, |it| it + 1)..).next().map(|(&serial, _)| serial)
    }

    pub fn next_holding_after(&self, serial: Option<u64>) -> Option<u64> {
        self.holding.range(serial.map_or(0, |it| it + 1)..).next().copied()
    }

    pub fn get(&self, serial: u64) -> Option<&Needs> {
        self.by_serial.get(&serial)
    }

    pub fn holding(&self) -> impl ExactSizeIterator<Item = u64> {
        self.holding.iter().copied()
    }

    /// Returns whether the node had yet to be told that this process keeps objects for reruns.
    pub fn mark_announced_to(&mut self, node: NodeId) -> bool {
        self.announced_to.insert(node)
    }

    pub fn is_incomplete(&self) -> bool {
        self.is_incomplete
    }

    pub fn mark_incomplete(&mut self) {
        self.is_incomplete = true;
    }

    /// Returns whether the node had yet to be asked for spare replicas.
    pub fn mark_asked_for_spares(&mut self, node: NodeId) -> bool {
        self.asked_for_spares.insert(node)
    }

    pub fn insert(&mut self, serial: u64, needs: Needs) {
        self.holding.extend(needs.holds_any().then_some(serial));
        self.unreviewed.extend((!needs.weak.is_empty()).then_some(serial));
        self.bytes += needs.bytes();
        self.by_serial.insert(serial, needs);
    }

    pub fn remove(&mut self, serial: u64) -> Option<Needs> {
        let needs = self.by_serial.remove(&serial)?;
        self.holding.remove(&serial);
        self.resting_on_actors.remove(&serial);
        self.bytes -= needs.bytes();
        Some(needs)
    }
}
