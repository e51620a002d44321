//! Pushes one replica to another node. A target that is silent, slow or full is passed over for another.
//!
//! A push ends when some node has acknowledged that it keeps the replica, or when no node is left to try. A replica
//! that a commit needs goes to the machine of the other replica only if every other machine has been given up on. Which
//! replicas to push is decided by the `committer` for a new result, and by the `repair_planner` afterwards.
//!
//! The stripes of a new result go through the `outboxes`, and any other push leaves at once. A stripe that has not left depends on
//! nobody: its sink is neither watched nor judged, and it is aimed elsewhere for free. Only one that has left can be *hedged*, by
//! sending it again to another node. That cannot feed an overload, since a sink is then sent nothing more until that batch has arrived.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use super::outboxes::{BatchId, Outboxes, Queued};
use super::refuges::Refuges;
use super::repair_planner::Goal;
use super::replica_table::ReplicaSet;
use super::steps::{load_step, step_bytes};
use super::targets::TargetSelector;
use super::targets::{can_take_replicas, may_push_to};
use crate::node::cluster::{Peers, Transfer};
use crate::node::context::Context;
use crate::node::event::IoResult;
use crate::node::store::{Store, StripeId};
use crate::protocol::ids::{AttemptId, NodeId};
use crate::protocol::member::Health;
use crate::protocol::message::{
    Message, NodeToNode, PushBody, PushOrigin, PushResult, RESERVE_FROM_BYTES, RepairOrigin, RequestId,
};
use crate::protocol::replica_locations::Holders;
use crate::protocol::segment::Segment;
use crate::protocol::striping::StageId;
use crate::protocol::time::Time;
use crate::protocol::timing::{BATCH_STALLS_AFTER, RETRY_REPAIR_AFTER, SEARCH_FOR_ROOM_FOR};
use crate::transport::Receipt;
use crate::{Map, Set};

/// However long the search for room has taken, it goes on until this many nodes have refused a replica. It then goes on
/// to new machines, until this many machines have. A cluster with several zones has no such limit.
const LEAST_REFUSALS: usize = 8;
/// A stripe that has been hedged may meet a second slow sink, and would then hold up its result for as long as that one takes.
const MOST_HEDGES_OF_A_STRIPE: u8 = 2;

#[derive(Debug, Default)]
pub(super) struct Pusher {
    targets: TargetSelector,
    pub refuges: Refuges,
    pub outboxes: Outboxes,
    outgoing: Map<RequestId, Outgoing>,
    /// The sinks that have yet to receive a batch which was hedged.
    backed_up: Map<NodeId, Receipt>,
    ended: VecDeque<EndedPush>,
    abandoned: Map<RequestId, AbandonedPush>,
}

/// The pieces of one stripe, except for any that have been freed.
#[derive(Debug)]
pub(crate) struct Replica {
    pub stripe: StripeId,
    pub segment: Segment,
}

impl Replica {
    pub fn whole(self) -> (StripeId, PushBody) {
        (self.stripe, PushBody::Whole(self.segment))
    }

    pub fn slice(attempt_id: AttemptId, whole: &Segment, indices: Range<u32>) -> Self {
        Self { segment: whole.slice(indices.clone()), stripe: StripeId { attempt_id, indices } }
    }
}

#[derive(Clone, Copy, Debug)]
pub(super) enum PushReason {
    /// The second replica of a stripe of a new result, with the node that it is meant for.
    SecondReplica {
        intended: NodeId,
        /// The commit can do without this replica, so the push does not wait for a suspect node to recover.
        is_optional: bool,
    },
    /// The first replica of a stripe of a new result, for which this node had no room.
    FirstReplica {
        /// The value is saved already, so the commit had better fail than wait.
        is_optional: bool,
    },
    Repair(Goal),
}

/// How a stripe of a new result goes through the outboxes.
#[derive(Clone, Copy, Debug)]
pub(super) struct Queueing {
    pub stage: StageId,
    /// It may wait for later results' stripes, until it first leaves.
    pub may_wait: bool,
    pub since: Time,
    pub has_left: bool,
}

#[derive(Debug)]
pub(super) struct EndedPush {
    pub stripe: StripeId,
    pub reason: PushReason,
    /// The node that keeps the replica, if any node does.
    pub holder: Option<NodeId>,
    /// How long the replica was on its way to that node.
    pub took: Duration,
    pub met_full_nodes: bool,
    pub met_stalled_disk: bool,
    pub is_recomputable: bool,
}

#[derive(Debug)]
struct Push {
    stripe: StripeId,
    body: PushBody,
    reason: PushReason,
    origin: PushOrigin,
    /// The nodes that must not be tried: this node, the nodes that have a replica, and the nodes that have refused one.
    except: Holders,
    /// The holders whose replicas have gaps. They are tried first, because they need to take only a few pieces.
    lacking: Holders,
    /// The nodes that have had no room for the replica, or have received it damaged, and when the first said so.
    refused_by: Vec<NodeId>,
    first_refused_at: Option<Time>,
    /// The refusers that could make room at the cost of lineage. It is `None` once they have been asked to.
    could_make_room: Option<Vec<NodeId>>,
    asked_for_room: Vec<NodeId>,
    /// The nodes whose disks were stalled, each with when to try it again.
    stalled: Vec<(NodeId, Time)>,
    /// How many times the push has been withdrawn from a slow node after it had left.
    hedges: u8,
    queueing: Option<Queueing>,
    /// Until this time, full nodes are asked again.
    seeks_room_until: Time,
}

#[derive(Debug)]
struct Outgoing {
    push: Push,
    /// The node that the replica is aimed at, or `None` while the push waits for a node or a disk to recover.
    to: Option<NodeId>,
    aimed_at: Time,
    passage: Passage,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Passage {
    /// The push left when it was aimed, if it is aimed at any node.
    Alone,
    Queued,
    InBatch(BatchId),
}

/// A new result's replica that was sent to another node instead. The first node may store it after all, and then counts
/// on this node's replica, so this node must tell it of any damage.
#[derive(Debug)]
struct AbandonedPush {
    to: NodeId,
    stripe: StripeId,
    is_stored: bool,
}

impl Outgoing {
    fn transfer(&self, now: Time, outboxes: &Outboxes) -> Transfer {
        match self.passage {
            Passage::InBatch(batch) => outboxes.transfer(now, batch),
            Passage::Alone => Transfer { took: now - self.aimed_at, bytes: self.push.body.contents().bytes() },
            Passage::Queued => Transfer { took: Duration::ZERO, bytes: 0 },
        }
    }

    fn may_be_aimed_again(&self) -> bool {
        let most_hedges = if self.passage == Passage::Alone { 1 } else { MOST_HEDGES_OF_A_STRIPE };
        self.passage == Passage::Queued || self.push.hedges < most_hedges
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
        self.outgoing.values().map(|outgoing| (&outgoing.push.stripe, outgoing.push.reason))
    }

    pub fn in_flight(&self, now: Time) -> impl Iterator<Item = (NodeId, Transfer)> {
        let alone = self.outgoing.values().filter(|it| it.passage == Passage::Alone);
        let alone = alone.filter_map(move |it| Some((it.to?, it.transfer(now, &self.outboxes))));
        alone.chain(self.outboxes.telling_transfers(now))
    }

    /// Returns the results with a stripe that has yet to have its first turn.
    pub fn unsent_results(&self) -> Set<AttemptId> {
        let is_unsent =
            |it: &&Outgoing| it.passage == Passage::Queued && it.push.queueing.is_some_and(|it| !it.has_left);
        self.outgoing.values().filter(is_unsent).map(|it| it.push.stripe.attempt_id).collect()
    }

    /// Returns the results that wait only for sinks with batches in flight, and not for any turn, each with those sinks.
    pub fn results_behind_sinks(&self) -> Map<AttemptId, Vec<NodeId>> {
        let (busy, mut results) = (self.outboxes.busy_sinks(), Map::<AttemptId, Vec<NodeId>>::default());
        for Outgoing { push, to, .. } in self.outgoing.values().filter(|it| it.passage != Passage::Alone) {
            results.entry(push.stripe.attempt_id).or_default().extend(*to);
        }
        results.retain(|_, sinks| sinks.iter().all(|sink| busy.contains(sink)));
        results
    }

    /// Returns the age of the oldest stripe that went into the outboxes, and that no node has taken yet.
    pub fn longest_in_outboxes(&self, now: Time) -> Duration {
        self.outgoing.values().filter_map(|it| Some(now - it.push.queueing?.since)).max().unwrap_or_default()
    }

    /// Whether the second replica of an irreplaceable result has been in flight since this time or earlier.
    pub fn has_unguarded_commits(&self, since: Time) -> bool {
        let is_unguarded = |it: &Outgoing| matches!(it.push.origin, PushOrigin::Commit { is_recomputable: false });
        self.outgoing.values().any(|it| it.to.is_some() && it.aimed_at <= since && is_unguarded(it))
    }

    /// Returns for how long the oldest push has been in flight to a node that has not refused its latest replica.
    pub fn longest_promising_push(&self, now: Time) -> Duration {
        let promising = self.outgoing.values().filter(|it| it.to.is_some_and(|node| !self.targets.has_refused(node)));
        promising.map(|it| it.transfer(now, &self.outboxes).took).max().unwrap_or_default()
    }

    pub fn push_second_replica(
        &mut self,
        ctx: &mut Context,
        peers: &mut Peers,
        store: &Store,
        replica: Replica,
        (intended, queueing): (NodeId, Option<Queueing>),
        (is_optional, is_recomputable, seeks_room_until): (bool, bool, Time),
    ) {
        let (reason, except) = (PushReason::SecondReplica { intended, is_optional }, Holders::from_elem(ctx.me(), 1));
        let push = Push {
            seeks_room_until,
            queueing,
            ..Push::new(replica.whole(), reason, PushOrigin::Commit { is_recomputable }, except)
        };
        let is_in_wrong_zone = peers.membership().spans_zones() && intended.shares_zone_with(ctx.me());
        if may_push_to(ctx, peers, intended)
            && !is_in_wrong_zone
            && !push.passes_over(&self.refuges, intended)
            && push.machine_to_avoid(ctx, peers) != Some(intended.machine())
        {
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
        is_optional: bool,
        set: &ReplicaSet,
    ) {
        let push = Push::joining(
            ctx,
            peers,
            store,
            replica.whole(),
            PushReason::FirstReplica { is_optional },
            set.co_holders().into(),
            set,
        );
        self.try_next_target(ctx, peers, store, push);
    }

    pub fn push_repair(
        &mut self,
        ctx: &mut Context,
        peers: &mut Peers,
        store: &Store,
        replica: (StripeId, PushBody),
        goal: Goal,
        set: &ReplicaSet,
    ) {
        // The new holder is not told of co-holders that have been given up on. It would count on them until it had
        // given up on them too.
        let reachable = set.co_holders().iter().copied().filter(|&node| peers.health(ctx, node) < Health::GivenUp);
        let holders = reachable.chain([ctx.me()]).collect();
        let push = Push::joining(ctx, peers, store, replica, PushReason::Repair(goal), holders, set);
        self.targets.refresh_row(ctx, peers);
        self.try_next_target(ctx, peers, store, push);
    }

    fn send(&mut self, ctx: &mut Context, peers: &mut Peers, store: &Store, push: Push, to: Option<NodeId>) {
        let id = ctx.new_request_id();
        let (bytes, mut passage) = (push.body.contents().bytes(), Passage::Alone);
        if let Some(node) = to {
            match push.queueing {
                _ if matches!(push.body, PushBody::InSteps(_)) => {
                    ctx.send_to_node(node, NodeToNode::OfferPush { id, bytes: step_bytes(ctx) })
                }
                _ if bytes >= ctx.scale().of(RESERVE_FROM_BYTES) => {
                    ctx.send_to_node(node, NodeToNode::OfferPush { id, bytes })
                }
                Some(Queueing { stage, may_wait, since, has_left }) => {
                    let (attempt_id, waits_for) = (push.stripe.attempt_id, (may_wait && !has_left).then_some(stage));
                    self.outboxes.add(node, Queued { id, attempt_id, bytes, waits_for, since });
                    passage = Passage::Queued;
                }
                None => push.send_bytes(ctx, store, &self.refuges, node, id),
            }
            if passage == Passage::Alone {
                peers.watch(ctx, node);
            }
        }
        self.outgoing.insert(id, Outgoing { push, to, aimed_at: ctx.now(), passage });
    }

    pub fn send_batches(&mut self, ctx: &mut Context, store: &Store, is_open: bool) {
        for (batch, sink, ids) in self.outboxes.take_batches(ctx, is_open) {
            let mut messages = Vec::with_capacity(ids.len());
            for (nth, &id) in ids.iter().enumerate() {
                let Outgoing { push, passage, .. } = self.outgoing.get_mut(&id).expect("an ended push is not queued");
                *passage = Passage::InBatch(batch);
                push.queueing.iter_mut().for_each(|it| it.has_left = true);
                messages.push(push.message(ctx, store, &self.refuges, (sink, id), nth + 1 < ids.len()));
            }
            ctx.transport.send_together(sink.into(), messages.into_iter().map(Message::NodeToNode).collect());
        }
    }

    /// Forgets where a push is aimed, without its having been answered.
    fn take(&mut self, id: RequestId) -> Option<Outgoing> {
        let outgoing = self.outgoing.remove(&id)?;
        match (outgoing.passage, outgoing.to) {
            (Passage::Queued, Some(sink)) => self.outboxes.remove(sink, id),
            (Passage::InBatch(batch), _) => _ = self.outboxes.forget_push_of(batch),
            _ => {}
        }
        Some(outgoing)
    }

    fn is_slow(&self, ctx: &Context, peers: &Peers, node: NodeId) -> bool {
        peers.is_slow(ctx, node) || self.backed_up.contains_key(&node)
    }

    /// The target is ready for the push's bytes, and has those before `from` already.
    pub fn on_invited(&mut self, ctx: &mut Context, store: &mut Store, (by, id): (NodeId, RequestId), from: u64) {
        match self.outgoing.get(&id).map(|outgoing| &outgoing.push) {
            Some(Push { stripe, body: PushBody::InSteps(contents), .. }) if from < contents.bytes() => {
                if !load_step(ctx, store, (by, id), stripe, contents, from) {
                    self.withdraw(ctx, by, id);
                }
            }
            Some(push) => push.send_bytes(ctx, store, &self.refuges, by, id),
            None => self.withdraw(ctx, by, id),
        }
    }

    pub fn on_step_loaded(
        &mut self,
        ctx: &mut Context,
        store: &mut Store,
        (to, id): (NodeId, RequestId),
        from: u64,
        read: IoResult,
    ) {
        match (self.outgoing.get(&id), read) {
            (Some(outgoing), Ok(data)) => {
                let size = outgoing.push.body.contents().bytes();
                ctx.send_to_node(to, NodeToNode::PushStep { id, size, from, data: data.into() });
            }
            (outgoing, _) => {
                outgoing.into_iter().for_each(|it| store.doubt(ctx, &it.push.stripe));
                self.withdraw(ctx, to, id);
            }
        }
    }

    fn withdraw(&mut self, ctx: &mut Context, to: NodeId, id: RequestId) {
        ctx.send_to_node(to, NodeToNode::WithdrawPush(id));
        self.take(id).into_iter().for_each(|outgoing| self.end(outgoing.push, None));
    }

    fn try_next_target(&mut self, ctx: &mut Context, peers: &mut Peers, store: &Store, mut push: Push) {
        // A node that has only received the replica damaged is not full, so it counts for nothing once it is given up on.
        push.refused_by.retain(|node| push.except.contains(node) || peers.health(ctx, *node) < Health::GivenUp);
        match self.next_step(ctx, peers, store, &push) {
            NextStep::SendTo(node) => self.send(ctx, peers, store, push, Some(node)),
            // This node may have room before that disk moves, so the commit tries both in turn.
            NextStep::Wait if matches!(push.reason, PushReason::FirstReplica { .. }) && !push.stalled.is_empty() => {
                self.ended.push_back(EndedPush { met_stalled_disk: true, ..push.ended(None) });
            }
            NextStep::Wait => self.send(ctx, peers, store, push, None),
            NextStep::GiveUp if push.ask_for_room(ctx, peers, store) => self.try_next_target(ctx, peers, store, push),
            NextStep::GiveUp
                if ctx.now() < push.seeks_room_until
                    && push.refused_by.iter().any(|it| push.except.contains(it))
                    && !store.is_abandoned(ctx, push.stripe.attempt_id) =>
            {
                push.wait_for_disk(push.refused_by[0], ctx.now() + RETRY_REPAIR_AFTER);
                (push.could_make_room, push.asked_for_room) = (Some(Vec::new()), Vec::new());
                self.send(ctx, peers, store, push, None);
            }
            NextStep::GiveUp => self.end(push, None),
        }
    }

    /// Looks for a target on the other machines, and then on the machine that has the other replica. Within each of
    /// those, other zones come first. A commit waits for a zone that is only suspect, but not for one that has no room.
    fn next_step(&self, ctx: &mut Context, peers: &Peers, store: &Store, push: &Push) -> NextStep {
        if store.is_abandoned(ctx, push.stripe.attempt_id) {
            return NextStep::GiveUp;
        }
        let (avoided, is_untried, now) = (push.machine_to_avoid(ctx, peers), push.untried(ctx.now(), peers), ctx.now());
        let avoided_zone = push.other_holder(ctx, peers).and_then(NodeId::zone);
        for is_apart in [true, false] {
            let is_placed_so = |node: NodeId| (Some(node.machine()) != avoided) == is_apart;
            let suits_goal = |node| if let PushReason::Repair(goal) = push.reason { goal.accepts(node) } else { true };
            let is_possible = |node: NodeId| is_placed_so(node) && is_untried(node) && suits_goal(node);
            let is_allowed = |node: NodeId| is_possible(node) && !push.is_stalled(now, node);
            if avoided_zone.is_some() {
                let is_best = |node: NodeId| node.zone() != avoided_zone && is_allowed(node);
                if let Some(node) = self.next_target(ctx, peers, store, push, is_best) {
                    return NextStep::SendTo(node);
                }
                if push.is_required() && peers.within_reach(ctx).any(|it| is_best(it) && peers.status(it).is_running())
                {
                    return NextStep::Wait;
                }
            }
            if let Some(node) = self.next_target(ctx, peers, store, push, is_allowed) {
                return NextStep::SendTo(node);
            }
            // Nothing else waits, because the planner makes up for it later.
            if push.is_required() && peers.within_reach(ctx).any(is_possible) {
                return NextStep::Wait;
            }
            let is_another_machine_full = push.refused_by.iter().any(|&node| is_placed_so(node))
                || (matches!(push.reason, PushReason::FirstReplica { .. }) && is_placed_so(ctx.me()));
            if push.is_required() && is_another_machine_full {
                break;
            }
        }
        NextStep::GiveUp
    }

    /// Chooses one of the allowed nodes to try next.
    fn next_target(
        &self,
        ctx: &mut Context,
        peers: &Peers,
        store: &Store,
        push: &Push,
        is_allowed: impl Fn(NodeId) -> bool,
    ) -> Option<NodeId> {
        let mut choose = |is_best: &dyn Fn(NodeId) -> bool| {
            self.choose_target(ctx, peers, store, push, |node| is_allowed(node) && is_best(node))
        };
        if !push.seeks_refuge(&self.refuges) || !self.refuges.knows_of_exposed_nodes() {
            return choose(&|_| true);
        }
        let holders = if let PushOrigin::Repair(origin) = &push.origin { &origin.holders[..] } else { &[] };
        choose(&|node| !push.passes_over(&self.refuges, node))
            .or_else(|| choose(&|node| holders.iter().all(|holder| holder.machine() != node.machine())))
            .or_else(|| choose(&|_| true))
    }

    fn choose_target(
        &self,
        ctx: &mut Context,
        peers: &Peers,
        store: &Store,
        push: &Push,
        is_allowed: impl Fn(NodeId) -> bool,
    ) -> Option<NodeId> {
        let job = store.job_of(push.stripe.attempt_id);
        let is_promising = |node: NodeId| {
            is_allowed(node) && push.refused_by.iter().all(|refuser| refuser.machine() != node.machine())
        };
        let preferred = match push.reason {
            PushReason::SecondReplica { intended, .. } => push
                .queueing
                .and_then(|Queueing { stage, .. }| {
                    let is_ready = |node| is_promising(node) && !self.backed_up.contains_key(&node);
                    self.targets.choose_in_stage(ctx, peers, (stage, push.stripe.indices.start), is_ready)
                })
                .or_else(|| self.targets.choose_in_node_set(ctx, peers, job, is_promising))
                .or_else(|| self.targets.fallback_for(ctx, peers, intended).filter(|&node| is_promising(node))),
            PushReason::Repair(Goal::CheckpointReplica { on }) => {
                return Some(on).filter(|&node| is_allowed(node) && can_take_replicas(ctx, peers, node));
            }
            PushReason::FirstReplica { .. } | PushReason::Repair(_) => {
                push.lacking.iter().copied().find(|&node| is_allowed(node) && can_take_replicas(ctx, peers, node))
            }
        };
        preferred.or_else(|| self.targets.choose(ctx, peers, &is_allowed, &push.refused_by))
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
        if !self.is_slow(ctx, peers, to) || !matches!(push.reason, PushReason::SecondReplica { .. }) {
            return None;
        }
        let me = ctx.me();
        let is_as_safe = |node: NodeId| {
            (node.machine() != me.machine() || to.machine() == me.machine())
                && (!node.shares_zone_with(me) || to.shares_zone_with(me))
                && !push.passes_over(&self.refuges, node)
        };
        let (is_untried, now) = (push.untried(ctx.now(), peers), ctx.now());
        let is_allowed =
            |node: NodeId| node != to && is_as_safe(node) && is_untried(node) && !push.is_stalled(now, node);
        self.next_target(ctx, peers, store, push, is_allowed).filter(|&node| !self.is_slow(ctx, peers, node))
    }

    fn end(&mut self, push: Push, holder: Option<NodeId>) {
        self.ended.push_back(push.ended(holder));
    }

    pub fn on_pushed(
        &mut self,
        ctx: &mut Context,
        peers: &mut Peers,
        store: &mut Store,
        id: RequestId,
        result: PushResult,
    ) {
        if let Some(abandoned) = self.abandoned.remove(&id).filter(|_| result == PushResult::Stored) {
            self.abandoned.insert(id, AbandonedPush { is_stored: true, ..abandoned });
        }
        let Some(outgoing @ Outgoing { to: Some(node), .. }) = self.outgoing.remove(&id) else { return };
        let (transfer, mut push) = (outgoing.transfer(ctx.now(), &self.outboxes), outgoing.push);
        if let Passage::InBatch(batch) = outgoing.passage {
            self.outboxes.on_answered(ctx.now(), batch);
        }
        match result {
            PushResult::Stored => {
                peers.record_transfer(ctx, node, transfer);
                self.targets.forget_refusals_by(node);
                return self.ended.push_back(EndedPush { took: transfer.took, ..push.ended(Some(node)) });
            }
            // Only the receiver has verified these bytes, so the damage may be this node's. It may also be that disk's.
            PushResult::Damaged if matches!(push.body, PushBody::InSteps(_)) => {
                store.doubt(ctx, &push.stripe);
                self.targets.note_refusal(ctx.now(), node);
                return self.end(push, None);
            }
            PushResult::NoRoom | PushResult::NoRoomUnlessMade | PushResult::Damaged => {
                self.targets.note_refusal(ctx.now(), node);
                push.except.extend((result != PushResult::Damaged).then_some(node));
                if let Some(nodes) = &mut push.could_make_room {
                    nodes.extend((result == PushResult::NoRoomUnlessMade).then_some(node));
                }
                push.refused_by.push(node);
                push.first_refused_at.get_or_insert(ctx.now());
            }
            PushResult::Stalled if push.is_required() => {
                self.targets.note_refusal(ctx.now(), node);
                push.wait_for_disk(node, ctx.now() + RETRY_REPAIR_AFTER);
            }
            PushResult::Exposed => self.refuges.on_turned_away(node),
            PushResult::Stalled | PushResult::Declined => push.except.push(node),
        }
        self.try_next_target(ctx, peers, store, push);
    }

    /// Sends the pushes whose targets are unhealthy or slow to other nodes.
    pub fn review(&mut self, ctx: &mut Context, peers: &mut Peers, store: &Store) {
        let (mut stuck, mut slow) = (Vec::new(), Vec::new());
        self.backed_up.retain(|_, receipt| !ctx.transport.is_delivered(*receipt));
        for (&id, outgoing) in &self.outgoing {
            let is_possible = |&node: &NodeId| match outgoing.passage {
                Passage::Queued => {
                    can_take_replicas(ctx, peers, node) && !store.is_abandoned(ctx, outgoing.push.stripe.attempt_id)
                }
                Passage::Alone | Passage::InBatch(_) => peers.is_healthy(ctx, node),
            };
            let Some(node) = outgoing.to.filter(is_possible) else {
                stuck.push(id);
                continue;
            };
            if outgoing.passage == Passage::Alone
                || outgoing.transfer(ctx.now(), &self.outboxes).took >= BATCH_STALLS_AFTER
            {
                peers.watch(ctx, node);
            }
            slow.extend((outgoing.may_be_aimed_again() && self.is_slow(ctx, peers, node)).then_some((id, node)));
        }
        if !stuck.is_empty() {
            peers.probe_for_isolation(ctx);
        }
        stuck.sort_unstable();
        slow.sort_unstable();
        let mut recalled = Map::default();
        for id in stuck {
            let push = self.abandon(id, &mut recalled);
            self.try_next_target(ctx, peers, store, push);
        }
        // A node that is not watched is never given up on, and so would be waited for without end.
        let waiting = self.outgoing.values().filter(|outgoing| outgoing.to.is_none());
        let is_awaited = |node: &NodeId| waiting.clone().any(|outgoing| !outgoing.push.except.contains(node));
        if waiting.clone().next().is_some() {
            let awaited = peers.within_reach(ctx).filter(is_awaited).collect();
            peers.search_among(ctx, awaited);
        }
        for (id, node) in slow {
            if let Some(faster) = self.faster_target(ctx, peers, store, &self.outgoing[&id].push, node) {
                let has_left = self.outgoing[&id].passage != Passage::Queued;
                let push = self.abandon(id, &mut recalled);
                ctx.counters.transfers_hedged += u64::from(has_left);
                self.send(ctx, peers, store, Push { hedges: push.hedges + u8::from(has_left), ..push }, Some(faster));
            }
        }
        // A stripe keeps all of its result in memory, and would do so uncounted until its late sink had acknowledged it.
        for (sink, ids) in recalled {
            let is_recalled =
                |it: &Message| matches!(it, Message::NodeToNode(NodeToNode::Push { id, .. }) if ids.contains(id));
            ctx.transport.withdraw(sink.into(), is_recalled);
            self.backed_up.insert(sink, ctx.transport.request_receipt(sink.into()));
        }
        self.abandoned.retain(|_, it| peers.is_addressable(ctx, it.to) && store.parts().bytes_of(&it.stripe) > 0);
    }

    /// A push that has left in a batch is added to `recalled`.
    fn abandon(&mut self, id: RequestId, recalled: &mut Map<NodeId, Set<RequestId>>) -> Push {
        let Outgoing { push, to, passage, .. } = self.take(id).expect("the push was just listed");
        if let (Some(sink), Passage::InBatch(_)) = (to, passage) {
            recalled.entry(sink).or_default().insert(id);
        }
        // The receiver of any other push announces itself.
        if let (Some(to), PushOrigin::Commit { .. }) = (to.filter(|_| passage != Passage::Queued), &push.origin) {
            self.abandoned.insert(id, AbandonedPush { to, stripe: push.stripe.clone(), is_stored: false });
        }
        push
    }

    /// Returns the nodes that have stored the replicas of abandoned pushes, for the stripes that are ready to list them.
    pub fn take_late_holders(&mut self, is_ready: impl Fn(&StripeId) -> bool) -> Vec<(NodeId, StripeId)> {
        let late = self.abandoned.extract_if(|_, it| it.is_stored && is_ready(&it.stripe));
        late.map(|(_, it)| (it.to, it.stripe)).collect()
    }

    pub fn check_invariants(&self) {
        self.outboxes.check_invariants(self.outgoing.iter().filter_map(|(&id, it)| match it.passage {
            Passage::Alone => None,
            Passage::Queued => Some((id, it.to?, None)),
            Passage::InBatch(batch) => Some((id, it.to?, Some(batch))),
        }));
    }
}

#[derive(Clone, Copy, Debug)]
enum NextStep {
    SendTo(NodeId),
    Wait,
    GiveUp,
}

fn is_spare(reason: PushReason) -> bool {
    matches!(reason, PushReason::Repair(goal) if goal.is_spare())
}

impl Push {
    fn new((stripe, body): (StripeId, PushBody), reason: PushReason, origin: PushOrigin, except: Holders) -> Self {
        let (lacking, refused_by, first_refused_at, stalled) = Default::default();
        Self {
            stripe,
            body,
            reason,
            origin,
            except,
            lacking,
            refused_by,
            first_refused_at,
            could_make_room: Some(Vec::new()),
            asked_for_room: Vec::new(),
            stalled,
            hedges: 0,
            queueing: None,
            seeks_room_until: Time(0),
        }
    }

    fn ended(self, holder: Option<NodeId>) -> EndedPush {
        let Self { stripe, reason, origin, refused_by, .. } = self;
        let (met_full_nodes, is_recomputable) = (!refused_by.is_empty(), origin.is_recomputable());
        EndedPush {
            stripe,
            reason,
            holder,
            took: Duration::ZERO,
            met_full_nodes,
            met_stalled_disk: false,
            is_recomputable,
        }
    }

    /// No node is left to try. Asks the full nodes that can to make room, and returns whether any is worth trying again.
    fn ask_for_room(&mut self, ctx: &mut Context, peers: &Peers, store: &Store) -> bool {
        let attempt_id = self.stripe.attempt_id;
        if self.could_make_room.as_ref().is_none_or(Vec::is_empty) || is_spare(self.reason) {
            return false;
        }
        // A repair does not wait for a suspect node, which may have room when the repair is next tried.
        let is_any_suspect =
            || peers.within_reach(ctx).any(|node| !self.except.contains(&node) && !peers.is_healthy(ctx, node));
        let is_needed = self.is_required() || (matches!(self.reason, PushReason::Repair(_)) && !is_any_suspect());
        let nodes = self.could_make_room.take().filter(|_| is_needed && !store.is_abandoned(ctx, attempt_id));
        let nodes = nodes.unwrap_or_default();
        nodes.iter().for_each(|&node| ctx.send_to_node(node, NodeToNode::MakeRoom(attempt_id)));
        self.except.retain(|node| !nodes.contains(node));
        self.refused_by.retain(|node| !nodes.contains(node));
        self.asked_for_room = nodes;
        !self.asked_for_room.is_empty()
    }

    fn send_bytes(&self, ctx: &mut Context, store: &Store, refuges: &Refuges, to: NodeId, id: RequestId) {
        let message = self.message(ctx, store, refuges, (to, id), false);
        ctx.send_to_node(to, message);
    }

    fn message(
        &self,
        ctx: &mut Context,
        store: &Store,
        refuges: &Refuges,
        (to, id): (NodeId, RequestId),
        is_amid_batch: bool,
    ) -> NodeToNode {
        let StripeId { attempt_id, indices } = self.stripe.clone();
        let (body, origin, job) = (self.body.clone(), self.origin.clone(), store.job_of(attempt_id));
        ctx.counters.bytes_pushed += body.contents().bytes();
        let needs_room = self.asked_for_room.contains(&to);
        // A node that is known to be exposed is sent such a replica only because no other would take it.
        let seeks_refuge = self.seeks_refuge(refuges) && !refuges.is_known_exposed(to);
        NodeToNode::Push { id, attempt_id, job, indices, body, origin, needs_room, seeks_refuge, is_amid_batch }
    }

    /// Whether this replica may be the only one on a node that is not exposed.
    fn seeks_refuge(&self, refuges: &Refuges) -> bool {
        match self.origin {
            PushOrigin::Commit { is_recomputable } => !is_recomputable && refuges.is_exposed(),
            PushOrigin::Repair(_) => self.origin.is_irreplaceable() || refuges.is_exposed(),
        }
    }

    fn passes_over(&self, refuges: &Refuges, node: NodeId) -> bool {
        self.seeks_refuge(refuges) && refuges.is_known_exposed(node) && !self.lacking.contains(&node)
    }

    /// Describes a push whose receiver joins existing `holders`, and announces itself to them and to the owner.
    fn joining(
        ctx: &Context,
        peers: &Peers,
        store: &Store,
        (stripe, body): (StripeId, PushBody),
        reason: PushReason,
        holders: Holders,
        set: &ReplicaSet,
    ) -> Self {
        // The repairer has just verified what it pushes, or else leaves that to the receiver.
        let was_intact = matches!(reason, PushReason::Repair(_))
            || matches!(&body, PushBody::Whole(segment) if ctx.is_intact(segment, stripe.attempt_id));
        let mut gaps = store.parts().gaps_in(&stripe);
        gaps.retain(|&index| body.contents().find(index).is_none());
        let origin = RepairOrigin {
            holders,
            second_copy: set.second_copy(),
            wants_spare: set.wants_spare(),
            is_spare: is_spare(reason),
            is_recomputable: set.is_recomputable(),
            is_from_a_drain: peers.is_leaving(),
            was_intact,
            gaps,
        };
        let push = Self::new(
            (stripe, body),
            reason,
            PushOrigin::Repair(origin.into()),
            set.whole().chain([ctx.me()]).collect(),
        );
        Self { lacking: set.lacking().into(), ..push }
    }

    /// Returns whether a commit cannot do without this replica.
    fn is_required(&self) -> bool {
        matches!(
            self.reason,
            PushReason::FirstReplica { is_optional: false, .. } | PushReason::SecondReplica { is_optional: false, .. }
        )
    }

    /// Returns the holder of the replica from which this one must be kept apart.
    fn other_holder(&self, ctx: &Context, peers: &Peers) -> Option<NodeId> {
        let is_staying =
            |&node: &NodeId| peers.membership().member_state(node).is_some_and(|it| !it.has_begun_to_drain());
        match &self.origin {
            PushOrigin::Commit { .. } => Some(ctx.me()),
            PushOrigin::Repair(origin) => {
                origin.holders.iter().copied().rfind(is_staying).or(origin.holders.last().copied())
            }
        }
    }

    /// Returns the machine of the other replica, unless there is no such replica or no other machine.
    fn machine_to_avoid(&self, ctx: &Context, peers: &Peers) -> Option<u32> {
        match self.reason {
            PushReason::Repair(Goal::AnotherMachine { than }) => Some(than),
            _ if peers.membership().other_machines() == 0 => None,
            _ => self.other_holder(ctx, peers).map(NodeId::machine),
        }
    }

    /// Returns a test of whether a node is still worth asking for room. Each refusal costs the sending of the replica,
    /// so a search that has gone on for long passes over the other nodes of the machines that have refused.
    fn untried(&self, now: Time, peers: &Peers) -> impl Fn(NodeId) -> bool {
        let is_late = self.refused_by.len() >= LEAST_REFUSALS
            && self.first_refused_at.is_some_and(|at| now - at >= SEARCH_FOR_ROOM_FOR);
        let full: Set<u32> = self.refused_by.iter().filter(|_| is_late).map(|node| node.machine()).collect();
        // Other zones are asked first, so a limit could end the search before it has come to this one.
        let goes_on = full.len() < LEAST_REFUSALS || peers.membership().spans_zones();
        move |node| !self.except.contains(&node) && !full.contains(&node.machine()) && goes_on
    }

    /// A stall may last for any time, and a full node may find room meanwhile, so the full nodes are asked again too.
    fn wait_for_disk(&mut self, node: NodeId, retry_at: Time) {
        let full: Vec<NodeId> = self.refused_by.extract_if(.., |refuser| self.except.contains(refuser)).collect();
        self.except.retain(|other| !full.contains(other));
        self.stalled.retain(|(other, _)| *other != node && !full.contains(other));
        self.stalled.extend(full.into_iter().chain([node]).map(|other| (other, retry_at)));
    }

    fn is_stalled(&self, now: Time, node: NodeId) -> bool {
        self.stalled.iter().any(|&(stalled, retry_at)| stalled == node && now < retry_at)
    }
}
