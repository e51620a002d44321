//! Replacing lost replicas, without the owner: connects the [`Replicator`](super::replicator::Replicator) to the store,
//! the failure detector and the other holders.
//!
//! A node only ever reports on its own replicas. When it takes one in a repair it tells the other holders and the
//! owner, and when it finds one corrupt it tells them that. Channels keep order, so everyone ends with the right list
//! of holders, even if the owner is silent through a whole chain of repairs and the earlier holders have died by then.

use std::ops::Range;

use super::replica_table::{ReplicaSet, StripeId};
use super::replicator::{ClusterView, Goal, Sibling};
use crate::node::storing::io::Pending;
use crate::node::storing::store::{Part, Store};
use crate::node::{Extent, FileId, IoError, IoJob, IoResult, Node};
use crate::protocol::ids::{AttemptId, NodeId};
use crate::protocol::member::{Health, MemberStatus};
use crate::protocol::message::{GossipUpdate, NodeToNode, NodeToOwner};
use crate::protocol::segment::{Contents, Segment};

/// How many possible targets are listed from this machine, and how many from others. It only has to exceed the number
/// of a stripe's living siblings, for the list to show whether the stripe has anywhere to go.
const TARGET_SAMPLE: usize = 8;

/// A stripe that is being read from disk in order to be copied.
#[derive(Debug)]
pub(crate) struct RepairLoad {
    stripe: StripeId,
    goal: Goal,
    contents: Contents,
    file: FileId,
}

impl Node {
    /// Starts to look after a stripe that the store has kept.
    pub(super) fn track_replica(&mut self, stripe: StripeId, set: ReplicaSet) {
        let bytes = stored_bytes(&self.store, stripe.attempt_id, stripe.indices.clone());
        self.replicas.insert(stripe, bytes, set);
        self.hear(GossipUpdate::ReplicasExist, None);
    }

    /// Brings the replica table up to date with what the store has dropped or compacted.
    pub(super) fn follow_store(&mut self) {
        for attempt_id in self.store.take_changed() {
            self.replicas.resize(attempt_id, |indices| stored_bytes(&self.store, attempt_id, indices));
        }
    }

    /// Watches the siblings, and works out what needs copying.
    pub(crate) fn assess_replicas(&mut self) {
        self.follow_store();
        let view = self.cluster_view();
        for &node in view.siblings.keys() {
            self.liveness.watch(self.now, node.into());
        }
        self.replicator.assess(self.now, &self.replicas, &view);
    }

    fn cluster_view(&self) -> ClusterView {
        let describe = |node: NodeId| {
            let (member_state, health) = (self.membership.member_state(node)?, self.health(node.into()));
            // A node that was paused has counted none of a sibling's silence. A copy too many does no harm, so here
            // the word of the others is enough.
            let others_have_given_up = health == Health::Suspect && member_state.status == MemberStatus::Silent;
            let health = if others_have_given_up { Health::GivenUp } else { health };
            (health != Health::Dead)
                .then_some((node, Sibling { health, is_draining: member_state.has_begun_to_drain() }))
        };
        let sample = |on_this_machine: bool| {
            let is_there = move |node: &NodeId| (node.machine() == self.me.id.machine()) == on_this_machine;
            self.membership.others().filter(is_there).filter(|&node| self.may_push_to(node)).take(TARGET_SAMPLE)
        };
        let targets = || sample(false).chain(sample(true)).chain(self.last_resort_targets().take(TARGET_SAMPLE));
        let has_replicas = self.replicas.groups().next().is_some();
        ClusterView {
            me: self.me.id,
            is_draining: self.is_leaving(),
            siblings: self.replicas.siblings().filter_map(describe).collect(),
            targets: if has_replicas { targets().collect() } else { Vec::new() },
        }
    }

    pub(crate) fn start_repairs(&mut self) {
        self.follow_store();
        let is_on_disk = |stripe: &StripeId| part_with(&self.store, stripe).is_some_and(|it| it.file().is_some());
        for (stripe, goal) in self.replicator.start(self.now, &self.replicas, is_on_disk) {
            let part = part_with(&self.store, &stripe).expect("the table follows the store");
            let (contents, place) = part.contents.cut(stripe.indices.clone());
            match part.extent(place) {
                Extent::Memory(data) => self.push_repair(stripe, Segment { contents, data: data.into() }, goal),
                extent @ Extent::Disk { file, .. } => {
                    let load = RepairLoad { stripe, goal, contents, file };
                    self.start_io(IoJob::Pack(vec![extent]), Pending::Repair(load.into()));
                }
            }
        }
    }

    /// A replica that has gone bad on disk must not be passed on, so what was loaded is verified first.
    pub(crate) fn on_loaded_for_repair(&mut self, load: RepairLoad, data: IoResult) {
        let RepairLoad { stripe, goal, contents, file } = load;
        self.replicator.loaded(&stripe);
        match data.map(|data| Segment { contents, data: data.into() }) {
            Ok(segment) if segment.is_intact(stripe.attempt_id.record) => {
                return self.push_repair(stripe, segment, goal);
            }
            Err(IoError::Transient) => return self.replicator.finished(self.now, &stripe, true),
            Ok(_) | Err(IoError::Damaged) => {}
        }
        // The file may have been compacted away during the read, which is no fault of the replica.
        let is_in_that_file = |part: &Part| part.file() == Some(file);
        self.drop_corrupt_copy(stripe.attempt_id, is_in_that_file);
        self.replicator.finished(self.now, &stripe, false);
    }

    /// An owner wants one more replica of a stripe, because a reader cannot reach those that there are.
    pub(crate) fn on_add_replica(&mut self, attempt_id: AttemptId, indices: Range<u32>) {
        self.follow_store();
        let stripe = StripeId { attempt_id, indices };
        if self.replicas.get(&stripe).is_some() {
            self.replicator.request(stripe);
        } else {
            self.report_lost_replica(attempt_id, stripe.indices);
        }
    }

    /// Tells the other holders and the owner that this node has taken a replica in a repair.
    pub(super) fn announce_replica(&mut self, stripe: StripeId, siblings: &[NodeId], replaces: Option<NodeId>) {
        let StripeId { attempt_id, indices } = stripe;
        for &node in siblings {
            self.tell_node(node, NodeToNode::ReplicaAdded { attempt_id, indices: indices.clone(), replaces });
        }
        let report =
            NodeToOwner::ReplicaReport { stamp: self.store.last_stamp(), replicas: vec![(attempt_id, indices)] };
        self.tell_owner(self.responsible_for(attempt_id), report);
    }

    /// Tells the other holders and the owner that this node has no good replica of these pieces.
    pub(crate) fn report_lost_replica(&mut self, attempt_id: AttemptId, indices: Range<u32>) {
        let is_lost = |it: &StripeId| indices.start <= it.indices.start && it.indices.end <= indices.end;
        for stripe in self.replicas.stripes_of(attempt_id).into_iter().filter(is_lost) {
            let (_, set) = self.replicas.remove(&stripe).expect("it was just listed");
            for &node in set.siblings() {
                self.tell_node(node, NodeToNode::ReplicaLost { attempt_id, indices: stripe.indices.clone() });
            }
        }
        self.tell_owner(self.responsible_for(attempt_id), NodeToOwner::CopyLost { attempt_id, indices });
    }

    pub(crate) fn on_replica_added(&mut self, holder: NodeId, stripe: StripeId, replaces: Option<NodeId>) {
        self.follow_store();
        if self.replicas.get(&stripe).is_none() {
            // The new holder was told by its source that this node has a replica, and must not count on that.
            let StripeId { attempt_id, indices } = stripe;
            return self.tell_node(holder, NodeToNode::ReplicaLost { attempt_id, indices });
        }
        let keep = |node: NodeId| Some(node) != replaces && self.membership.status(node) != MemberStatus::Dead;
        self.replicas.update_siblings(&stripe, Some(holder), keep);
    }

    pub(crate) fn on_replica_lost(&mut self, holder: NodeId, stripe: StripeId) {
        self.replicas.update_siblings(&stripe, None, |node| node != holder);
    }
}

fn part_with<'a>(store: &'a Store, stripe: &StripeId) -> Option<&'a Part> {
    store.parts_of(stripe.attempt_id).iter().find(|part| part.contents.bytes_within(stripe.indices.clone()) > 0)
}

fn stored_bytes(store: &Store, attempt_id: AttemptId, indices: Range<u32>) -> u64 {
    let stripe = StripeId { attempt_id, indices };
    part_with(store, &stripe).map_or(0, |part| part.contents.bytes_within(stripe.indices))
}
