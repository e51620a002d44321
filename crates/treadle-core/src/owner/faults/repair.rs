//! Keeping two good copies of every stripe that anyone holds, and no copy of anything else.

use std::mem;
use std::ops::Range;
use std::sync::Arc;

use indexmap::IndexSet;
use rustc_hash::FxBuildHasher;

use crate::ids::{NodeId, RecordId, Version};
use crate::member::{Health, Standing};
use crate::message::{OwnerToNode, RequestId};
use crate::owner::Owner;
use crate::owner::objects::record::State;
use crate::seal::{Holders, Seal};
use crate::{Map, Set};

/// Repair runs beside the job that it protects, so it takes a little at a time.
pub(super) const REPAIRS_AT_ONCE: usize = 128;

#[derive(Debug, Default)]
pub(crate) struct Repairs {
    stored_records: usize,
    /// Every node that has had a copy of ours since we last had none.
    holders: Set<NodeId>,
    running: Map<RequestId, Repair>,
    /// Records that wait for their turn, and records whose repair failed and is tried again at the next tick.
    queued: IndexSet<RecordId, FxBuildHasher>,
    failed: Vec<RecordId>,
}

#[derive(Clone, Copy, Debug)]
struct Repair {
    version: Version,
    stripe: u32,
    source: NodeId,
}

impl Repairs {
    pub fn count_in(&mut self, seal: &Seal) {
        self.stored_records += 1;
        let moved = seal.moved.iter().flat_map(|(_, holders)| holders);
        self.holders.extend(seal.row.iter().chain(moved).chain([&seal.home]));
    }

    pub fn count_out(&mut self) {
        self.stored_records -= 1;
        if self.stored_records == 0 {
            self.holders.clear();
        }
    }

    pub fn has_copies(&self) -> bool {
        self.stored_records > 0
    }

    pub fn holders(&self) -> impl Iterator<Item = NodeId> {
        self.holders.iter().copied()
    }
}

impl Owner {
    /// The seal, if this is the attempt that counts.
    fn seal_of(&self, version: Version) -> Option<&Arc<Seal>> {
        self.records.get(&version.record)?.seal().filter(|seal| seal.attempt == version.attempt)
    }

    fn set_holders(&mut self, id: RecordId, stripe: u32, holders: Holders) {
        self.repairs.holders.extend(&holders);
        if let State::Stored(seal) = &mut self.records[&id].state {
            Arc::make_mut(seal).set_holders(stripe, holders);
        }
    }

    /// Every stripe that is wanted has a healthy holder.
    pub(super) fn repair(&mut self, id: RecordId) {
        let record = &self.records[&id];
        let Some(seal) = record.seal().cloned() else { return };
        let copies = if record.wants_one_copy() { 1 } else { 2 };
        let draining = |owner: &Owner, node: NodeId| owner.view.standing(node) == Some(Standing::Draining);
        let mut leavers = Vec::new();
        for stripe in 0..seal.stripes() {
            let holders = seal.holders(stripe);
            let good = |node: &NodeId| self.health(*node) < Health::GivenUp && !draining(self, *node);
            let good: Holders = holders.iter().copied().filter(good).collect();
            let wanted = self.records[&id].refs.overlaps(seal.indices_of(stripe));
            if wanted && (self.could_be_safer(&holders, &good, copies) || self.detours.awaits_copy(id, stripe)) {
                self.start_repair(seal.version(id), stripe, seal.indices_of(stripe), holders);
            } else if (!wanted || good.iter().any(|&node| self.health(node) == Health::Healthy))
                && holders.iter().any(|&node| draining(self, node))
            {
                let (leaving, staying): (Holders, Holders) =
                    holders.into_iter().partition(|&node| draining(self, node));
                self.set_holders(id, stripe, staying);
                leavers.extend(leaving);
            }
        }
        leavers.dedup();
        for node in leavers {
            if !self.records[&id].seal().is_some_and(|seal| seal.is_held_by(node)) {
                self.tell_node(node, OwnerToNode::Drop(seal.version(id)));
            }
        }
    }

    /// Whether there are too few good copies, or they would fail together, and some other node could put that right.
    fn could_be_safer(&self, holders: &Holders, good: &Holders, copies: usize) -> bool {
        let mut spare = self.view.listings.keys().filter(|node| !holders.contains(node) && self.is_usable(**node));
        let is_apart = |node: &NodeId| node.machine() != good[0].machine();
        match good.len() {
            count if count < copies => spare.next().is_some(),
            _ => copies > 1 && self.view.spans_machines && !good.iter().any(is_apart) && spare.any(is_apart),
        }
    }

    pub(super) fn start_repair(&mut self, version: Version, stripe: u32, indices: Range<u32>, holders: Holders) {
        if self.repairs.running.len() >= REPAIRS_AT_ONCE {
            self.repairs.queued.insert(version.record);
        } else if !self.repairs.running.values().any(|repair| repair.version == version && repair.stripe == stripe)
            && let Some(&source) = holders.iter().find(|&&node| self.health(node) == Health::Healthy)
        {
            let id = self.new_request();
            self.repairs.running.insert(id, Repair { version, stripe, source });
            self.tell_node(source, OwnerToNode::Copy { id, version, indices, holders });
        }
    }

    pub(crate) fn on_copied(&mut self, id: RequestId, holder: Option<NodeId>) {
        let Some(Repair { version, stripe, .. }) = self.repairs.running.remove(&id) else { return };
        self.detours.note_answer(version.record, stripe);
        match (self.seal_of(version), holder) {
            (Some(seal), Some(holder)) => {
                let mut holders = seal.holders(stripe);
                holders.retain(|&mut node| node != holder && self.health(node) != Health::Dead);
                holders.push(holder);
                self.set_holders(version.record, stripe, holders);
                self.recovery.examine_soon(version.record);
            }
            (Some(_), None) => self.repairs.failed.push(version.record),
            (None, Some(holder)) => self.tell_node(holder, OwnerToNode::Drop(version)),
            (None, None) => {}
        }
        self.resume_queued_repairs();
    }

    fn resume_queued_repairs(&mut self) {
        if self.repairs.running.len() <= REPAIRS_AT_ONCE / 2 {
            let first = self.repairs.queued.len().saturating_sub(REPAIRS_AT_ONCE / 2);
            self.repairs.queued.drain(first..).for_each(|id| self.recovery.examine_soon(id));
        }
    }

    pub(crate) fn tend_repairs(&mut self) {
        self.repairs.queued.extend(mem::take(&mut self.repairs.failed));
        self.resume_queued_repairs();
    }

    /// A repair whose source is silent is forgotten. The scan that follows any news of nodes starts another.
    pub(crate) fn reconsider_repairs(&mut self) {
        let mut running = mem::take(&mut self.repairs.running);
        running.retain(|_, repair| self.health(repair.source) == Health::Healthy);
        self.repairs.running = running;
    }

    pub(crate) fn on_copy_lost(&mut self, node: NodeId, version: Version, indices: Range<u32>) {
        let Some(seal) = self.seal_of(version).cloned().filter(|seal| indices.end <= seal.pieces) else { return };
        if self.records[&version.record].rare.as_ref().is_some_and(|rare| rare.trimmed.covers(indices.clone())) {
            return;
        }
        for stripe in seal.stripe_of(indices.start)..=seal.stripe_of(indices.end - 1) {
            let holders = seal.holders(stripe);
            if holders.contains(&node) {
                self.set_holders(version.record, stripe, holders.into_iter().filter(|&it| it != node).collect());
                self.recovery.examine_soon(version.record);
            }
        }
    }

    pub(crate) fn on_audit(&mut self, node: NodeId, stamp: u64, mut versions: Vec<Version>) {
        let repairing: Set<Version> = self.repairs.running.values().map(|repair| repair.version).collect();
        versions.retain(|&version| {
            let counts = self.seal_of(version).is_some_and(|seal| seal.is_held_by(node));
            !counts && !repairing.contains(&version) && !self.puts.is_storing(version) && !self.flights.is_out(version)
        });
        if !versions.is_empty() {
            self.tell_node(node, OwnerToNode::Unwanted { stamp, versions });
        }
    }
}
