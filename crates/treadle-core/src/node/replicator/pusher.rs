//! Pushes one replica to another node. A target that is silent, slow or full is passed over for another.
//!
//! A push ends when some node has acknowledged that it keeps the replica, or when no node is left to try. Which
//! replicas to push is decided by the `committer` for a new result, and by the `repair_planner` afterwards.

use std::collections::VecDeque;
use std::ops::Range;

use super::repair_planner::Goal;
use super::replica_table::ReplicaSet;
use super::targets::TargetSelector;
use super::targets::may_push_to;
use crate::Map;
use crate::node::cluster::{LocalHealth, Peers, Transfer};
use crate::node::context::Context;
use crate::node::store::{Store, StripeId};
use crate::protocol::ids::{AttemptId, NodeId};
use crate::protocol::member::Health;
use crate::protocol::message::{NodeToNode, PushOrigin, PushResult, RESERVE_FROM_BYTES, RepairOrigin, RequestId};
use crate::protocol::replica_locations::Holders;
use crate::protocol::segment::Segment;
use crate::protocol::time::Time;

/// After this many refusals, the cluster is taken to have no room for a replica.
const MOST_REFUSALS: usize = 8;

#[derive(Debug, Default)]
pub(super) struct Pusher {
    targets: TargetSelector,
    outgoing: Map<RequestId, Outgoing>,
    ended: VecDeque<EndedPush>,
}

/// The pieces of one stripe, except for any that have been freed.
#[derive(Debug)]
pub(crate) struct Replica {
    pub stripe: StripeId,
    pub segment: Segment,
}

impl Replica {
    pub fn slice(attempt_id: AttemptId, whole: &Segment, indices: Range<u32>) -> Self {
        Self { segment: whole.slice(indices.clone()), stripe: StripeId { attempt_id, indices } }
    }
}

#[derive(Clone, Copy, Debug)]
pub(super) enum PushReason {
    /// The second replica of a stripe of a new result, with the node of the stripe row that it is meant for.
    SecondReplica {
        stripe: u32,
        intended: NodeId,
        /// The commit can do without this replica, so the push does not wait for a suspect node to recover.
        is_optional: bool,
    },
    /// The first replica of a stripe of a new result, for which this node had no room.
    FirstReplica {
        stripe: u32,
    },
    Repair(Goal),
}

#[derive(Debug)]
pub(super) struct EndedPush {
    pub stripe: StripeId,
    pub reason: PushReason,
    /// The node that keeps the replica, if any node does.
    pub holder: Option<NodeId>,
    pub met_full_nodes: bool,
}

#[derive(Debug)]
struct Push {
    replica: Replica,
    reason: PushReason,
    origin: PushOrigin,
    /// The nodes that must not be tried: this node, the nodes that have a replica, and the nodes that have refused one.
    except: Holders,
    /// How often a node has had no room for the replica, or has received it damaged.
    refusals: usize,
    /// The push has been withdrawn from a slow node. That is done only once.
    is_hedged: bool,
}

#[derive(Debug)]
struct Outgoing {
    push: Push,
    /// The node that the replica was sent to, or `None` while the push waits for a suspect node to recover.
    to: Option<NodeId>,
    sent_at: Time,
}

impl Outgoing {
    fn transfer(&self, now: Time) -> Transfer {
        Transfer { took: now - self.sent_at, bytes: self.push.replica.segment.contents.bytes() }
    }
}

impl Pusher {
    pub fn targets(&mut self) -> &mut TargetSelector {
        &mut self.targets
    }

    pub fn next_ended(&mut self) -> Option<EndedPush> {
        self.ended.pop_front()
    }

    pub fn pushes(&self) -> impl Iterator<Item = (&StripeId, PushReason)> {
        self.outgoing.values().map(|outgoing| (&outgoing.push.replica.stripe, outgoing.push.reason))
    }

    pub fn in_flight(&self, now: Time) -> impl Iterator<Item = (NodeId, Transfer)> {
        self.outgoing.values().filter_map(move |outgoing| Some((outgoing.to?, outgoing.transfer(now))))
    }

    pub fn push_second_replica(
        &mut self,
        ctx: &mut Context,
        peers: &mut Peers,
        store: &Store,
        replica: Replica,
        (stripe, intended): (u32, NodeId),
        is_optional: bool,
    ) {
        let (reason, except) =
            (PushReason::SecondReplica { stripe, intended, is_optional }, Holders::from_elem(ctx.me(), 1));
        let push = Push { replica, reason, origin: PushOrigin::Commit, except, refusals: 0, is_hedged: false };
        if may_push_to(ctx, peers, intended) {
            let to = self.faster_target(ctx, peers, store, &push, intended).unwrap_or(intended);
            self.send(ctx, peers, store, push, Some(to));
        } else {
            self.try_next_target(ctx, peers, store, push);
        }
    }

    pub fn push_first_replica(
        &mut self,
        ctx: &mut Context,
        peers: &mut Peers,
        store: &Store,
        replica: Replica,
        stripe: u32,
        set: &ReplicaSet,
    ) {
        let push = Push::joining(ctx, replica, PushReason::FirstReplica { stripe }, set.co_holders().into(), set);
        self.try_next_target(ctx, peers, store, push);
    }

    pub fn push_repair(
        &mut self,
        ctx: &mut Context,
        peers: &mut Peers,
        store: &Store,
        replica: Replica,
        goal: Goal,
        set: &ReplicaSet,
    ) {
        // The new holder is not told of co-holders that have been given up on. It would count on them until it had
        // given up on them too.
        let reachable = set.co_holders().iter().copied().filter(|&node| peers.health(ctx, node) < Health::GivenUp);
        let push = Push::joining(ctx, replica, PushReason::Repair(goal), reachable.chain([ctx.me()]).collect(), set);
        self.targets.refresh_row(ctx, peers);
        self.try_next_target(ctx, peers, store, push);
    }

    fn send(&mut self, ctx: &mut Context, peers: &mut Peers, store: &Store, push: Push, to: Option<NodeId>) {
        let id = ctx.new_request_id();
        if let Some(node) = to {
            peers.watch(ctx, node);
            match push.replica.segment.contents.bytes() {
                bytes @ RESERVE_FROM_BYTES.. => ctx.send_to_node(node, NodeToNode::OfferPush { id, bytes }),
                _ => push.send_bytes(ctx, store, node, id),
            }
        }
        self.outgoing.insert(id, Outgoing { push, to, sent_at: ctx.now() });
    }

    pub fn on_invited(&mut self, ctx: &mut Context, store: &Store, by: NodeId, id: RequestId) {
        match self.outgoing.get(&id) {
            Some(outgoing) => outgoing.push.send_bytes(ctx, store, by, id),
            None => ctx.send_to_node(by, NodeToNode::WithdrawPush(id)),
        }
    }

    fn try_next_target(&mut self, ctx: &mut Context, peers: &mut Peers, store: &Store, push: Push) {
        if push.refusals >= MOST_REFUSALS || store.is_abandoned(ctx, push.replica.stripe.attempt_id) {
            return self.end(push, None);
        }
        let to = self.next_target(ctx, peers, store, &push, &push.except);
        let goes_on = match push.reason {
            // A repair does not wait for a target, because the planner tries it again later.
            PushReason::Repair(goal) => to.is_some_and(|node| goal.accepts(ctx.me(), node)),
            PushReason::SecondReplica { is_optional: true, .. } => to.is_some(),
            _ => to.is_some() || has_possible_target(ctx, peers, &push.except),
        };
        if goes_on { self.send(ctx, peers, store, push, to) } else { self.end(push, None) }
    }

    /// Chooses the node to try next for a push, leaving out the nodes in `except`.
    fn next_target(
        &self,
        ctx: &mut Context,
        peers: &Peers,
        store: &Store,
        push: &Push,
        except: &[NodeId],
    ) -> Option<NodeId> {
        let (apart_from, attempt_id) = (push.staying_holder(ctx, peers), push.replica.stripe.attempt_id);
        let preferred = match push.reason {
            PushReason::SecondReplica { intended, .. } => self
                .targets
                .choose_in_row_of_job(ctx, peers, store.job_of(attempt_id), apart_from, except)
                .or_else(|| self.targets.fallback_for(ctx, peers, intended, except)),
            PushReason::FirstReplica { .. } | PushReason::Repair(_) => None,
        };
        preferred.or_else(|| self.targets.choose(ctx, peers, apart_from, except))
    }

    /// Returns another target for a new result's second replica, if `to` is slow and the replica would be as safe at
    /// the other target. Repairs are never hedged, because no task waits for them.
    fn faster_target(
        &self,
        ctx: &mut Context,
        peers: &Peers,
        store: &Store,
        push: &Push,
        to: NodeId,
    ) -> Option<NodeId> {
        if !peers.is_slow(ctx, to) || push.is_hedged || !matches!(push.reason, PushReason::SecondReplica { .. }) {
            return None;
        }
        let except: Holders = push.except.iter().copied().chain([to]).collect();
        let node = self.next_target(ctx, peers, store, push, &except)?;
        let is_as_safe = !ctx.is_on_this_machine(node) || ctx.is_on_this_machine(to);
        (is_as_safe && !peers.is_slow(ctx, node)).then_some(node)
    }

    fn end(&mut self, Push { replica, reason, refusals, .. }: Push, holder: Option<NodeId>) {
        self.ended.push_back(EndedPush { stripe: replica.stripe, reason, holder, met_full_nodes: refusals > 0 });
    }

    pub fn on_pushed(
        &mut self,
        ctx: &mut Context,
        peers: &mut Peers,
        store: &Store,
        id: RequestId,
        result: PushResult,
    ) {
        let Some(outgoing @ Outgoing { to: Some(node), .. }) = self.outgoing.remove(&id) else { return };
        let (transfer, mut push) = (outgoing.transfer(ctx.now()), outgoing.push);
        if result == PushResult::Stored {
            peers.record_transfer(ctx, node, transfer);
            return self.end(push, Some(node));
        }
        push.except.extend((result != PushResult::Damaged).then_some(node));
        push.refusals += usize::from(result != PushResult::Declined);
        self.try_next_target(ctx, peers, store, push);
    }

    /// Sends the pushes whose targets are unhealthy or slow to other nodes.
    pub fn review(&mut self, ctx: &mut Context, peers: &mut Peers, store: &Store) {
        let (mut stuck, mut slow) = (Vec::new(), Vec::new());
        for (&id, outgoing) in &self.outgoing {
            match outgoing.to {
                Some(node) if peers.is_healthy(ctx, node) => {
                    peers.watch(ctx, node);
                    slow.extend(peers.is_slow(ctx, node).then_some((id, node)));
                }
                _ => stuck.push(id),
            }
        }
        if !stuck.is_empty() {
            peers.probe_for_isolation(ctx);
        }
        for id in stuck {
            let outgoing = self.outgoing.remove(&id).expect("the push was just listed");
            self.try_next_target(ctx, peers, store, outgoing.push);
        }
        for (id, node) in slow {
            // If the slow node stores its replica after all, no process counts on that replica, and orphan collection
            // removes it.
            if let Some(faster) = self.faster_target(ctx, peers, store, &self.outgoing[&id].push, node) {
                let outgoing = self.outgoing.remove(&id).expect("the push was just listed");
                ctx.counters.transfers_hedged += 1;
                self.send(ctx, peers, store, Push { is_hedged: true, ..outgoing.push }, Some(faster));
            }
        }
    }
}

impl Push {
    fn send_bytes(&self, ctx: &mut Context, store: &Store, to: NodeId, id: RequestId) {
        let StripeId { attempt_id, indices } = self.replica.stripe.clone();
        let (segment, origin, job) = (self.replica.segment.clone(), self.origin.clone(), store.job_of(attempt_id));
        ctx.counters.bytes_pushed += segment.contents.bytes();
        ctx.send_to_node(to, NodeToNode::Push { id, attempt_id, job, indices, segment, origin });
    }

    /// Describes a push whose receiver joins existing `holders`, and announces itself to them and to the owner.
    fn joining(ctx: &Context, replica: Replica, reason: PushReason, holders: Holders, set: &ReplicaSet) -> Self {
        let was_intact = replica.segment.is_intact(replica.stripe.attempt_id.record);
        let origin = PushOrigin::Repair(RepairOrigin { holders, second_copy: set.second_copy(), was_intact }.into());
        let except = set.co_holders().iter().copied().chain([ctx.me()]).collect();
        Self { replica, reason, origin, except, refusals: 0, is_hedged: false }
    }

    /// Returns the holder with which the new replica should not share a machine.
    fn staying_holder(&self, ctx: &Context, peers: &Peers) -> NodeId {
        let PushOrigin::Repair(origin) = &self.origin else { return ctx.me() };
        let is_staying =
            |&node: &NodeId| peers.membership().member_state(node).is_some_and(|it| !it.has_begun_to_drain());
        origin.holders.iter().copied().rfind(is_staying).unwrap_or(ctx.me())
    }
}

/// Returns whether any node outside `except` is healthy or only suspect. A result makes do with one replica only when
/// every other node has been given up on. A suspect node may be back in a moment.
fn has_possible_target(ctx: &Context, peers: &Peers, except: &[NodeId]) -> bool {
    let is_isolated = peers.local_health() == LocalHealth::LongIsolated;
    let mut within_reach = peers.membership().others().filter(|&node| !is_isolated || ctx.is_on_this_machine(node));
    within_reach.any(|node| !except.contains(&node) && peers.health(ctx, node) < Health::GivenUp)
}
