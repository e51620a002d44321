//! Pushing one replica to another node, and receiving one. A target that is silent, slow or full is passed over.
//!
//! A push ends when some node has acknowledged that it keeps the replica, or when no node is left to try. Which
//! replicas to push is decided by `commit` for a new result, and by the `replicator` afterwards.

use std::ops::Range;

use super::replica_table::{ReplicaSet, StripeId};
use super::replicator::Goal;
use crate::Map;
use crate::node::Node;
use crate::node::cluster::local_health::LocalHealth;
use crate::node::cluster::outliers::Transfer;
use crate::node::storing::store::Role;
use crate::node::storing::upkeep::Depositor;
use crate::protocol::ids::{AttemptId, NodeId};
use crate::protocol::member::{Health, MemberStatus};
use crate::protocol::message::{NodeToNode, PushOrigin, PushResult, RepairOrigin, RequestId};
use crate::protocol::replica_locations::Holders;
use crate::protocol::segment::Segment;
use crate::protocol::time::Time;

/// After this many nodes have had no room, the cluster is taken to be full.
const REFUSALS: usize = 8;

#[derive(Debug, Default)]
pub(crate) struct Pushes {
    outgoing: Map<RequestId, Outgoing>,
    /// Replicas that have arrived, and for which the store is making room.
    incoming: Map<(NodeId, RequestId), (StripeId, PushOrigin)>,
}

impl Pushes {
    pub fn under_way(&self, now: Time) -> impl Iterator<Item = (NodeId, Transfer)> {
        self.outgoing.values().filter_map(move |outgoing| Some((outgoing.to?, outgoing.transfer(now))))
    }
}

#[derive(Debug)]
struct Outgoing {
    push: Push,
    /// The node that it was sent to, or `None` while it waits for one.
    to: Option<NodeId>,
    sent_at: Time,
}

impl Outgoing {
    fn transfer(&self, now: Time) -> Transfer {
        Transfer { took: now - self.sent_at, bytes: self.push.replica.segment.contents.bytes() }
    }
}

/// The pieces of one stripe, less any that were freed.
#[derive(Debug)]
pub(crate) struct Replica {
    stripe: StripeId,
    segment: Segment,
}

impl Replica {
    pub fn cut(attempt_id: AttemptId, whole: &Segment, indices: Range<u32>) -> Self {
        Self { segment: whole.cut(indices.clone()), stripe: StripeId { attempt_id, indices } }
    }
}

#[derive(Debug)]
struct Push {
    replica: Replica,
    reason: Reason,
    origin: PushOrigin,
    /// This node, the nodes that have a replica, and those that refused one.
    except: Holders,
    refusals: usize,
    /// It has been withdrawn from a slow node, which is done only once.
    is_hedged: bool,
}

#[derive(Clone, Copy, Debug)]
enum Reason {
    /// The second copy of a new result, with the number of its stripe and the node that it is meant for.
    SecondCopy(u32, NodeId),
    /// The first copy of a new result that found no room here, with the number of its stripe.
    FirstCopy(u32),
    Repair(Goal),
}

impl Node {
    pub(super) fn may_push_to(&self, node: NodeId) -> bool {
        self.health(node.into()) == Health::Healthy && self.membership.status(node) == MemberStatus::Alive
    }

    pub(super) fn push_stripe(&mut self, replica: Replica, stripe: u32, to: NodeId) {
        let (reason, except) = (Reason::SecondCopy(stripe, to), Holders::from_elem(self.me.id, 1));
        let push = Push { replica, reason, origin: PushOrigin::Commit, except, refusals: 0, is_hedged: false };
        if self.may_push_to(to) {
            let to = self.faster_target(&push, to).unwrap_or(to);
            self.send_push(push, Some(to));
        } else {
            self.redirect(push);
        }
    }

    pub(super) fn push_first_copy(&mut self, replica: Replica, stripe: u32, set: ReplicaSet) {
        self.push_another(replica, Reason::FirstCopy(stripe), set.siblings().into(), &set);
    }

    pub(super) fn push_repair(&mut self, stripe: StripeId, segment: Segment, goal: Goal) {
        self.follow_store();
        let Some(set) = self.replicas.get(&stripe).map(|(_, set)| set.clone()) else {
            // It was freed while it was being read from disk.
            return self.replicator.finished(self.now, &stripe, false);
        };
        // The new holder would take a sibling that has been given up on for a good one, until it had given up too.
        let reachable = set.siblings().iter().copied().filter(|&node| self.health(node.into()) < Health::GivenUp);
        let holders = reachable.chain([self.me.id]).collect();
        self.refresh_row();
        self.push_another(Replica { stripe, segment }, Reason::Repair(goal), holders, &set);
    }

    fn push_another(&mut self, replica: Replica, reason: Reason, holders: Holders, set: &ReplicaSet) {
        let was_intact = replica.segment.is_intact(replica.stripe.attempt_id.record);
        let origin = PushOrigin::Repair(RepairOrigin { holders, second_copy: set.second_copy(), was_intact }.into());
        let except = set.siblings().iter().copied().chain([self.me.id]).collect();
        self.redirect(Push { replica, reason, origin, except, refusals: 0, is_hedged: false });
    }

    fn send_push(&mut self, push: Push, to: Option<NodeId>) {
        let id = self.new_request();
        if let Some(node) = to {
            let StripeId { attempt_id, indices } = push.replica.stripe.clone();
            let (segment, origin) = (push.replica.segment.clone(), push.origin.clone());
            self.counters.bytes_pushed += segment.contents.bytes();
            self.liveness.watch(self.now, node.into());
            let job = self.worker_jobs.job_of(attempt_id.record.owner);
            self.tell_node(node, NodeToNode::Push { id, attempt_id, job, indices, segment, origin });
        }
        self.pushes.outgoing.insert(id, Outgoing { push, to, sent_at: self.now });
    }

    fn redirect(&mut self, push: Push) {
        if push.refusals >= REFUSALS || self.is_abandoned(push.replica.stripe.attempt_id) {
            return self.finish_push(push, None);
        }
        let to = self.next_target(&push, &push.except);
        match (push.reason, to) {
            (Reason::Repair(goal), Some(node)) if goal.accepts(self.me.id, node) => self.send_push(push, to),
            // A repair does not wait for a target: the replicator tries it again later.
            (Reason::Repair(_), _) => self.finish_push(push, None),
            _ if to.is_some() || self.awaits_any_but(&push.except) => self.send_push(push, to),
            _ => self.finish_push(push, None),
        }
    }

    fn next_target(&mut self, push: &Push, except: &[NodeId]) -> Option<NodeId> {
        let apart_from = self.staying_holder(push);
        let preferred = match push.reason {
            Reason::SecondCopy(_, node) => self
                .target_in_row_of_job(push.replica.stripe.attempt_id, apart_from, except)
                .or_else(|| self.fallback_target(node, except)),
            Reason::FirstCopy(_) => None,
            Reason::Repair(_) => self.owners_node_as_target(push),
        };
        preferred.or_else(|| self.choose_target(apart_from, except))
    }

    /// Where to push a new result instead, if `to` is slow and the copy would be as safe there. A repair holds nobody up.
    fn faster_target(&mut self, push: &Push, to: NodeId) -> Option<NodeId> {
        if !self.is_slow_peer(to) || push.is_hedged || !matches!(push.reason, Reason::SecondCopy(..)) {
            return None;
        }
        let except: Holders = push.except.iter().copied().chain([to]).collect();
        let is_as_far = |node: NodeId, me: NodeId| node.machine() != me.machine() || to.machine() == me.machine();
        self.next_target(push, &except).filter(|&node| !self.is_slow_peer(node) && is_as_far(node, self.me.id))
    }

    /// The holder that the new replica should not share a machine with.
    fn staying_holder(&self, push: &Push) -> NodeId {
        let PushOrigin::Repair(origin) = &push.origin else { return self.me.id };
        let is_staying = |node: &NodeId| self.membership.member_state(*node).is_some_and(|it| !it.has_begun_to_drain());
        origin.holders.iter().copied().rfind(is_staying).unwrap_or(self.me.id)
    }

    /// A node that can reach few others prefers the owner's node, which the owner's readers can most likely reach too.
    fn owners_node_as_target(&self, push: &Push) -> Option<NodeId> {
        let node = self.membership.node_of(self.responsible_for(push.replica.stripe.attempt_id));
        let will_do = node.machine() != self.me.id.machine() && !push.except.contains(&node) && self.may_push_to(node);
        (will_do && self.local_health() >= LocalHealth::Degraded).then_some(node)
    }

    /// One copy will do only when every other node is taken to be gone. A suspect one may be back in a moment.
    fn awaits_any_but(&self, except: &[NodeId]) -> bool {
        let is_isolated = self.local_health() == LocalHealth::LongIsolated;
        let within_reach = |node: &NodeId| !is_isolated || node.machine() == self.me.id.machine();
        let may_return = |node: NodeId| !except.contains(&node) && self.health(node.into()) < Health::GivenUp;
        self.membership.others().filter(within_reach).any(may_return)
    }

    fn finish_push(&mut self, push: Push, holder: Option<NodeId>) {
        let id = push.replica.stripe;
        match push.reason {
            Reason::SecondCopy(stripe, _) => {
                self.on_stripe_placed(id.attempt_id, stripe, holder, holder.is_none() && push.refusals > 0);
            }
            Reason::FirstCopy(stripe) => self.on_first_copy_relocated(id.attempt_id, stripe, holder),
            // The new holder has already announced itself, on the same channel as its acknowledgement.
            Reason::Repair(_) => self.replicator.finished(self.now, &id, holder.is_none()),
        }
    }

    pub(crate) fn on_pushed(&mut self, id: RequestId, push_result: PushResult) {
        let Some(outgoing @ Outgoing { to: Some(node), .. }) = self.pushes.outgoing.remove(&id) else { return };
        let (transfer, mut push) = (outgoing.transfer(self.now), outgoing.push);
        if push_result == PushResult::Stored {
            self.outliers.on_completed(self.now, node, transfer);
            return self.finish_push(push, Some(node));
        }
        push.except.push(node);
        push.refusals += usize::from(push_result == PushResult::NoRoom);
        self.redirect(push);
    }

    pub(crate) fn tend_pushes(&mut self) {
        let (mut stuck, mut slow) = (Vec::new(), Vec::new());
        for (&id, outgoing) in &self.pushes.outgoing {
            match outgoing.to {
                Some(node) if self.health(node.into()) == Health::Healthy => {
                    self.liveness.watch(self.now, node.into());
                    slow.extend(self.is_slow_peer(node).then_some((id, node)));
                }
                _ => stuck.push(id),
            }
        }
        if !stuck.is_empty() {
            self.sample_other_nodes();
        }
        for id in stuck {
            let outgoing = self.pushes.outgoing.remove(&id).expect("it was just listed");
            self.redirect(outgoing.push);
        }
        slow.into_iter().for_each(|(id, node)| self.hedge_push(id, node));
    }

    /// If the slow node keeps its replica after all, nobody counts on it, and the store's audit removes it.
    fn hedge_push(&mut self, id: RequestId, slow: NodeId) {
        let outgoing = self.pushes.outgoing.remove(&id).expect("it is under way");
        if let Some(node) = self.faster_target(&outgoing.push, slow) {
            self.counters.transfers_hedged += 1;
            self.send_push(Push { is_hedged: true, ..outgoing.push }, Some(node));
        } else {
            self.pushes.outgoing.insert(id, outgoing);
        }
    }

    pub(crate) fn on_push(&mut self, from: NodeId, id: RequestId, stripe: StripeId, data: Segment, origin: PushOrigin) {
        // A drain or a rolling restart destroys the source of a repair as soon as the new replica is acknowledged.
        let was_intact = matches!(&origin, PushOrigin::Repair(repair) if repair.was_intact);
        let is_damaged = was_intact && !data.is_intact(stripe.attempt_id.record);
        self.counters.corrupt_copies += u64::from(is_damaged);
        if is_damaged || self.is_leaving() || self.is_abandoned(stripe.attempt_id) {
            return self.tell_node(from, NodeToNode::Pushed { id, push_result: PushResult::Declined });
        }
        self.follow_store();
        let is_held_already = self.replicas.get(&stripe).is_some();
        self.pushes.incoming.insert((from, id), (stripe.clone(), origin));
        if is_held_already {
            self.answer_push(from, id, true);
        } else {
            self.deposit(stripe.attempt_id, stripe.indices, data, Role::Primary, Depositor::Peer(from, id));
        }
    }

    /// The store has kept a replica that `from` pushed, or has had no room for it.
    pub(crate) fn answer_push(&mut self, from: NodeId, id: RequestId, kept: bool) {
        let (stripe, origin) = self.pushes.incoming.remove(&(from, id)).expect("each push is answered once");
        // A node that began to drain meanwhile may be about to leave, and must not be counted on.
        let push_result = match kept {
            true if self.is_leaving() => PushResult::Declined,
            true => PushResult::Stored,
            false => PushResult::NoRoom,
        };
        if push_result == PushResult::Stored {
            let (holders, second_copy) = match &origin {
                PushOrigin::Commit => (&[from][..], true),
                PushOrigin::Repair(repair) => (&repair.holders[..], repair.second_copy),
            };
            let known = self.replicas.get(&stripe).map_or(&[][..], |(_, set)| set.siblings());
            self.track_replica(stripe.clone(), ReplicaSet::new(holders.iter().chain(known).copied(), second_copy));
            if matches!(origin, PushOrigin::Repair(_)) {
                self.announce_replica(stripe, holders, Some(from).filter(|from| !holders.contains(from)));
            }
        }
        self.tell_node(from, NodeToNode::Pushed { id, push_result });
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::protocol::ids::{Attempt, OwnerId, RecordId};
    use crate::protocol::member::Member;
    use crate::protocol::piece;

    #[test]
    fn a_repair_that_was_damaged_on_its_way_is_not_kept() {
        for is_damaged in [false, true] {
            let (me, source) = (NodeId::new(0, 0), NodeId::new(1, 0));
            let mut node = Node::new(Arc::unwrap_or_clone(Member::sample(me)), 0, Time(0));
            let record = RecordId { owner: OwnerId::driver(source, 0), serial: 1, item: 0 };
            let mut data = Vec::new();
            piece::write(&mut data, 0, &[7; 64]);
            piece::bind(&mut data, piece::IdHash::of(record.object(0)));
            data[40] ^= u8::from(is_damaged);
            let stripe = StripeId { attempt_id: AttemptId { record, attempt: Attempt(0) }, indices: 0..1 };
            let origin = RepairOrigin { holders: [source].into_iter().collect(), second_copy: true, was_intact: true };
            let segment = Segment::new([data.len() as u64], data.into());
            node.on_push(source, RequestId(1), stripe, segment, PushOrigin::Repair(origin.into()));
            assert_eq!(node.store.iter().count(), usize::from(!is_damaged));
        }
    }
}
