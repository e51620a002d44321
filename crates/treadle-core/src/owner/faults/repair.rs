//! Keeping the owner's lists of holders true, while the holders replace lost replicas by themselves (`node/copying`).
//!
//! Each node reports its own replicas, at once when it takes one in a repair and again in every audit. The owner lists
//! any node that has a replica of the attempt that counts, and tells a node to drop a replica of anything else. It
//! never has a replica of a wanted attempt dropped, since other holders may be counting on that one.
//!
//! Reports can lag behind the news of a death, above all when the owner has been paused. So before the owner concludes
//! that a record has no holder left, it makes one round trip to every node, which flushes out any reports on their way.
//! The round trip also asks who has those replicas: an heir has missed the reports that went to a record's creator, and
//! a push that was given up for a faster one may have arrived after all.
//!
//! A node that does not answer may have a replica too. The loss is final only once every node has answered or is dead.

use std::mem;
use std::ops::Range;
use std::sync::Arc;

use crate::owner::Owner;
use crate::owner::objects::record::State;
use crate::protocol::ids::{AttemptId, NodeId, RecordId};
use crate::protocol::member::{Health, MemberStatus};
use crate::protocol::message::{LIST_LIMIT, OwnerToNode, RequestId};
use crate::protocol::replica_locations::{Holders, ReplicaLocations};
use crate::protocol::time::Time;
use crate::protocol::timing::FLUSH_REPORTS_WITHIN;
use crate::{Map, Set};

#[derive(Debug, Default)]
pub(crate) struct Repairs {
    stored_records: usize,
    /// What those records take up, with two copies of each.
    stored_bytes: u64,
    /// Every node that has had a copy of ours since we last had none.
    holders: Set<NodeId>,
    /// Reports that overtook the result which they are about. They are applied once that result has arrived.
    early_reports: Set<(NodeId, AttemptId, Range<u32>)>,
    flush: Option<Flush>,
    /// Records with no known holder that were noticed after the running flush began, and so need the next one.
    awaiting_flush: Set<RecordId>,
    /// Records that had no known holder throughout a flush.
    flushed: Map<RecordId, Reports>,
    /// The nodes that did not answer a flush. Another is due as soon as one of them can answer, or is known to be gone.
    unanswered: Set<NodeId>,
}

/// How sure the owner is that it knows every holder of a record.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Reports {
    /// The nodes are being asked.
    Awaited,
    /// A node that may be alive has not answered.
    Incomplete,
    Complete,
}

/// One round trip to every node.
#[derive(Debug)]
struct Flush {
    id: RequestId,
    records: Set<RecordId>,
    asked: Set<NodeId>,
    answered: Set<NodeId>,
    ends_at: Time,
}

impl Repairs {
    pub fn count_in(&mut self, locations: &ReplicaLocations) {
        self.stored_records += 1;
        self.stored_bytes += 2 * locations.bytes;
        self.watch_holders_of(locations);
    }

    pub fn watch_holders_of(&mut self, locations: &ReplicaLocations) {
        let moved = locations.moved.iter().flat_map(|(_, holders)| holders);
        self.holders.extend(locations.row.iter().chain(moved).chain([&locations.home]));
    }

    pub fn count_out(&mut self, id: RecordId, locations: &ReplicaLocations) {
        self.stored_bytes -= 2 * locations.bytes;
        self.stored_records -= 1;
        self.forget_flush_of(id);
        if self.stored_records == 0 {
            self.holders.clear();
        }
    }

    pub fn stored_bytes(&self) -> u64 {
        self.stored_bytes
    }

    pub fn has_copies(&self) -> bool {
        self.stored_records > 0
    }

    pub fn holders(&self) -> impl Iterator<Item = NodeId> {
        self.holders.iter().copied()
    }

    /// Has the next flush ask who holds this record, which another process created.
    pub fn search_for_holders(&mut self, id: RecordId) {
        self.awaiting_flush.insert(id);
    }

    pub fn forget_flush_of(&mut self, id: RecordId) {
        if !self.flushed.is_empty() {
            self.flushed.remove(&id);
        }
    }
}

impl Owner {
    /// The seal, if this is the attempt that counts.
    fn locations_of(&self, attempt_id: AttemptId) -> Option<&Arc<ReplicaLocations>> {
        self.records.get(&attempt_id.record)?.locations().filter(|locations| locations.attempt == attempt_id.attempt)
    }

    fn set_holders(&mut self, id: RecordId, stripe: u32, holders: Holders) {
        self.repairs.holders.extend(&holders);
        if let State::Stored(locations) = &mut self.records[&id].state {
            Arc::make_mut(locations).set_holders(stripe, holders);
        }
        self.recovery.examine_soon(id);
    }

    /// Whether this attempt's result has yet to arrive, and may still be accepted.
    fn is_expected(&self, attempt_id: AttemptId) -> bool {
        let is_ours = attempt_id.record.owner == self.id;
        is_ours
            && (self.puts.is_storing(attempt_id)
                || self.bequests.is_storing(attempt_id)
                || self.flights.is_out(attempt_id))
    }

    pub(crate) fn on_replica_report(&mut self, node: NodeId, stamp: u64, replicas: Vec<(AttemptId, Range<u32>)>) {
        let mut attempt_ids = Vec::new();
        for (attempt_id, indices) in replicas {
            let is_on_standby = self.standby.add_holder(node, attempt_id, indices.clone());
            let is_wanted = if self.locations_of(attempt_id).is_some() {
                self.list_holder(node, attempt_id, indices);
                // The driver may know where a dead worker's copies are only because it once read them as a borrower.
                self.owns(attempt_id.record) || !self.transport.is_dead(attempt_id.record.owner.into())
            } else if self.is_expected(attempt_id) {
                self.repairs.early_reports.insert((node, attempt_id, indices));
                true
            } else {
                false
            };
            if !is_wanted && !is_on_standby && !self.defer_unclaimed_copy(node, stamp, attempt_id) {
                attempt_ids.push(attempt_id);
            }
        }
        if !attempt_ids.is_empty() {
            self.tell_node(node, OwnerToNode::DeleteOrphans { stamp, attempt_ids });
        }
    }

    fn list_holder(&mut self, node: NodeId, attempt_id: AttemptId, indices: Range<u32>) {
        let Some(locations) =
            self.locations_of(attempt_id).filter(|locations| node != locations.home || !locations.moved.is_empty())
        else {
            return;
        };
        let unlisted =
            |stripe| Some((stripe, locations.holders(stripe))).filter(|(_, holders)| !holders.contains(&node));
        for (stripe, mut holders) in locations.stripes_with(indices).filter_map(unlisted).collect::<Vec<_>>() {
            holders.retain(|&mut holder| self.health(holder) != Health::Dead);
            holders.push(node);
            self.set_holders(attempt_id.record, stripe, holders);
            // The new holder was not among those who were told to drop the pieces that have been freed.
            if self.records[&attempt_id.record].rare.as_ref().is_some_and(|rare| !rare.trimmed.is_empty()) {
                self.lifetimes.thinned.insert(attempt_id.record);
            }
        }
    }

    pub(crate) fn on_copy_lost(&mut self, node: NodeId, attempt_id: AttemptId, indices: Range<u32>) {
        let Some(locations) = self.locations_of(attempt_id).cloned() else {
            return self.repairs.early_reports.retain(|report| (report.0, report.1) != (node, attempt_id));
        };
        if self.records[&attempt_id.record].rare.as_ref().is_some_and(|rare| rare.trimmed.covers(indices.clone())) {
            return;
        }
        for stripe in locations.stripes_with(indices) {
            let holders = locations.holders(stripe);
            if holders.contains(&node) {
                self.set_holders(attempt_id.record, stripe, holders.into_iter().filter(|&it| it != node).collect());
            }
        }
    }

    /// Whether a record may have holders that are not listed. `health` is that of the holders which are. If none of
    /// those is within reach, the nodes are asked, and the record is examined again whenever this answer changes.
    pub(super) fn replica_reports(&mut self, id: RecordId, health: Health) -> Reports {
        if health < Health::GivenUp || self.records[&id].locations().is_none() {
            self.repairs.forget_flush_of(id);
            return Reports::Complete;
        }
        if let Some(&reports) = self.repairs.flushed.get(&id) {
            return reports;
        }
        if self.has_no_node() {
            return Reports::Incomplete;
        }
        let Repairs { flush, awaiting_flush, .. } = &mut self.repairs;
        if flush.as_ref().is_none_or(|flush| !flush.records.contains(&id)) {
            awaiting_flush.insert(id);
        }
        Reports::Awaited
    }

    pub(crate) fn on_reports_flushed(&mut self, node: NodeId, id: RequestId) {
        if let Some(flush) = self.repairs.flush.as_mut().filter(|flush| flush.id == id) {
            flush.answered.insert(node);
        }
    }

    pub(crate) fn tend_repairs(&mut self) {
        for (node, attempt_id, indices) in mem::take(&mut self.repairs.early_reports) {
            if self.locations_of(attempt_id).is_some() {
                self.list_holder(node, attempt_id, indices);
            } else if self.is_expected(attempt_id) {
                self.repairs.early_reports.insert((node, attempt_id, indices));
            }
        }
        let has_news = |&node: &NodeId| self.may_answer(node) || !self.may_be_holder(node);
        if self.repairs.flush.is_none() && self.repairs.unanswered.iter().any(has_news) {
            let Repairs { awaiting_flush, flushed, unanswered, .. } = &mut self.repairs;
            awaiting_flush.extend(flushed.iter().filter(|(_, it)| **it == Reports::Incomplete).map(|(id, _)| id));
            unanswered.clear();
        }
        if self.repairs.flush.is_none() && !self.repairs.awaiting_flush.is_empty() {
            self.subscribe_to_membership();
            let (id, records) = (self.new_request(), mem::take(&mut self.repairs.awaiting_flush));
            let (asked, answered, ends_at) = (Set::default(), Set::default(), self.now + FLUSH_REPORTS_WITHIN);
            self.repairs.flush = Some(Flush { id, records, asked, answered, ends_at });
        }
        self.advance_flush();
    }

    fn possible_holders(&self) -> impl Iterator<Item = NodeId> {
        self.view.member_states.keys().copied().filter(|&node| self.may_be_holder(node))
    }

    /// Whether a node is not known to be dead, and has not been silent for so long that it has left the cluster.
    fn may_be_holder(&self, node: NodeId) -> bool {
        self.view.member_states.get(&node).is_some_and(|it| it.status < MemberStatus::Expired)
            && self.health(node) != Health::Dead
    }

    /// Whether no node that may be alive is out of touch. Such a node may have what seems to be lost.
    pub(crate) fn every_node_may_answer(&self) -> bool {
        self.possible_holders().all(|node| self.may_answer(node))
    }

    fn may_answer(&self, node: NodeId) -> bool {
        self.view.status(node).is_some_and(MemberStatus::is_running) && self.health(node) == Health::Healthy
    }

    /// A node that is learnt of during the flush is asked too: after a pause, the roster itself may be out of date.
    fn advance_flush(&mut self) {
        let Some(mut flush) = self.repairs.flush.take() else { return };
        let unanswered: Vec<NodeId> = self.possible_holders().filter(|node| !flush.answered.contains(node)).collect();
        let awaited: Vec<NodeId> = unanswered.iter().copied().filter(|&node| self.may_answer(node)).collect();
        if awaited.is_empty() || self.now >= flush.ends_at {
            let reports = if unanswered.is_empty() { Reports::Complete } else { Reports::Incomplete };
            self.repairs.unanswered.extend(unanswered);
            for id in flush.records {
                if self.judges_copies_of(id) && self.records.get(&id).is_some_and(|record| record.locations().is_some())
                {
                    self.repairs.flushed.insert(id, reports);
                    self.recovery.examine_soon(id);
                } else {
                    self.repairs.forget_flush_of(id);
                }
            }
            return;
        }
        let own_attempt_id = |id: RecordId| Some(self.records.get(&id)?.locations()?.attempt_id(id));
        let sought: Vec<AttemptId> =
            flush.records.iter().filter_map(|&id| self.attempt_id_as_heir(id).or_else(|| own_attempt_id(id))).collect();
        for node in awaited.into_iter().filter(|&node| flush.asked.insert(node)) {
            for attempt_ids in sought.chunks(LIST_LIMIT) {
                self.tell_node(node, OwnerToNode::FindReplicas(attempt_ids.to_vec()));
            }
            self.tell_node(node, OwnerToNode::FlushReports(flush.id));
        }
        self.repairs.flush = Some(flush);
    }
}

#[cfg(test)]
mod tests;
