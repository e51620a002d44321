//! Gives each stored result two replicas, and replaces the replicas that are lost.
//!
//! The replicator guarantees four things:
//!
//! - A commit ends only when every stripe of the result has been acknowledged by a second node, or when every other
//!   node is full or has been given up on.
//! - A stripe that is short of a replica is copied as long as some node could take it. That needs no owner to be awake.
//! - A planned departure relies only on replicas that their holders have verified against their checksums.
//! - The owner and the other holders of a stripe end up with the right list of holders, because each node reports only
//!   on its own replicas, over ordered channels.
//!
//! It removes only replicas that are damaged. It leaves holding the bytes to the store, and reporting a result to the
//! executor.
//!
//! - `committer` makes the first two replicas of a result.
//! - `targets` chooses the nodes that get replicas. A new placement rule belongs there.
//! - `pusher` sends one replica until some node keeps it, and `receiver` takes in the replicas that other nodes send.
//! - `replica_table` lists the other holders of each stripe, and `repair_planner` decides from that list what to copy.
//!   A new reason to copy a stripe belongs in the planner. `repairer` carries the plan out.
//! - `scrub_planner` decides which replicas to verify, in the background or because a co-holder has asked, and
//!   `scrubber` carries that plan out. `co_holder_verification` keeps track of what this node has asked its co-holders
//!   to verify.
//! - `catch_up` lets a restarted node wait until the replicas that it lost have been replaced.
//! - `job_records` knows whether the job history has its copies.

mod catch_up;
mod co_holder_verification;
mod committer;
mod job_records;
mod pusher;
mod receiver;
mod repair_planner;
mod repairer;
mod replica_table;
mod scrub_planner;
mod scrubber;
mod targets;
#[cfg(test)]
mod tests;

use std::ops::Range;

use self::catch_up::CatchUp;
use self::co_holder_verification::CoHolderVerification;
use self::committer::Committer;
pub(super) use self::committer::{CommitRequest, NoRoom};
use self::job_records::JobRecords;
pub(super) use self::pusher::Replica;
use self::pusher::{PushReason, Pusher};
use self::receiver::Receiver;
use self::repair_planner::Shortfall;
use self::repairer::Repairer;
use self::replica_table::{ReplicaSet, ReplicaTable};
use self::scrubber::Scrubber;
use crate::Map;
use crate::node::cluster::{Peers, Transfer};
use crate::node::context::Context;
use crate::node::event::{IoResult, JobRecordCopies};
use crate::node::store::{ReplyTo, Role, Store, StripeId};
use crate::protocol::ids::{AttemptId, JobId, NodeId};
use crate::protocol::member::{Health, MemberStatus};
use crate::protocol::message::{NodeToNode, PushOrigin, PushResult, RequestId};
use crate::protocol::replica_locations::{ReplicaLocations, StripeRow};
use crate::protocol::time::Time;

#[derive(Debug, Default)]
pub(crate) struct Replicator {
    table: ReplicaTable,
    pusher: Pusher,
    receiver: Receiver,
    committer: Committer,
    repairer: Repairer,
    scrubber: Scrubber,
    co_holder_verification: CoHolderVerification,
    catch_up: CatchUp,
    job_records: JobRecords,
    /// The joining nodes that wait for this node's repairs.
    repair_waiters: Map<NodeId, RepairWaiter>,
}

#[derive(Debug)]
struct RepairWaiter {
    asked_at: Time,
    /// Since when this node's repairs have been done, so that it waits only for its co-holders to verify their
    /// replicas.
    repaired_since: Option<Time>,
}

#[derive(Debug)]
pub(crate) enum ReplicatorEvent {
    /// The commit of this attempt's output has ended, and this is where the output's replicas are.
    CommitEnded(AttemptId, Result<ReplicaLocations, NoRoom>),
}

/// These methods make the first two replicas of a result, and take in the replicas that other nodes push here.
impl Replicator {
    pub fn next_event(&mut self) -> Option<ReplicatorEvent> {
        self.committer.next_ended().map(|(attempt_id, result)| ReplicatorEvent::CommitEnded(attempt_id, result))
    }

    /// Stores a result here and pushes its stripes to other nodes. [`ReplicatorEvent::CommitEnded`] gives the outcome.
    pub fn commit(&mut self, ctx: &mut Context, peers: &mut Peers, store: &mut Store, request: CommitRequest) {
        if let Some((stripe, set)) = self.committer.start(ctx, peers, store, &mut self.pusher, request) {
            self.track(ctx, peers, store, stripe, set);
        }
        self.handle_ended_pushes(ctx, peers, store);
    }

    pub fn is_committing(&self, attempt_id: AttemptId) -> bool {
        self.committer.contains(attempt_id)
    }

    /// From now on the job's second replicas go to the nodes of `row`. If `row` is empty, they follow the grid.
    pub fn set_stripe_row(&mut self, job: JobId, row: StripeRow) {
        self.pusher.targets().set_row_of_job(job, row);
    }

    pub fn end_job(&mut self, job: JobId) {
        self.set_stripe_row(job, StripeRow::default());
    }

    pub fn on_admission_decided(
        &mut self,
        ctx: &mut Context,
        peers: &mut Peers,
        store: &Store,
        reply_to: ReplyTo,
        is_admitted: bool,
    ) {
        match reply_to {
            ReplyTo::Commit(attempt_id) => {
                self.committer.on_first_replica_decided(ctx, peers, store, &mut self.pusher, attempt_id, is_admitted);
                self.handle_ended_pushes(ctx, peers, store);
            }
            ReplyTo::Push(node, id) => {
                self.receiver.answer(ctx, peers, store, &mut self.table, (node, id), is_admitted)
            }
        }
    }

    pub fn on_push(
        &mut self,
        ctx: &mut Context,
        peers: &mut Peers,
        store: &mut Store,
        push: (NodeId, RequestId),
        replica: Replica,
        origin: PushOrigin,
    ) {
        let was_intact = if let PushOrigin::Repair(repair) = &origin { Some(repair.was_intact) } else { None };
        let Some(Replica { stripe, segment }) = self.receiver.accept(ctx, peers, store, push, replica, origin) else {
            return;
        };
        if self.table.get(&stripe).is_some() {
            self.receiver.answer(ctx, peers, store, &mut self.table, push, true);
        } else {
            if let Some(was_intact) = was_intact {
                self.scrubber.note_repair(ctx, stripe.clone(), was_intact);
            }
            store.insert(ctx, stripe, segment, Role::Primary, ReplyTo::Push(push.0, push.1));
        }
    }

    pub fn on_push_invited(&mut self, ctx: &mut Context, store: &Store, by: NodeId, id: RequestId) {
        self.pusher.on_invited(ctx, store, by, id);
    }

    pub fn on_pushed(
        &mut self,
        ctx: &mut Context,
        peers: &mut Peers,
        store: &Store,
        id: RequestId,
        result: PushResult,
    ) {
        self.pusher.on_pushed(ctx, peers, store, id, result);
        self.handle_ended_pushes(ctx, peers, store);
    }

    /// Sends the pushes whose targets have stopped answering, or are slow, to other nodes.
    pub fn review_pushes(&mut self, ctx: &mut Context, peers: &mut Peers, store: &Store) {
        self.pusher.review(ctx, peers, store);
        self.handle_ended_pushes(ctx, peers, store);
    }

    pub fn pushes_in_flight(&self, now: Time) -> impl Iterator<Item = (NodeId, Transfer)> {
        self.pusher.in_flight(now)
    }

    /// Call this after anything that may have ended a push.
    fn handle_ended_pushes(&mut self, ctx: &mut Context, peers: &mut Peers, store: &Store) {
        while let Some(ended) = self.pusher.next_ended() {
            match ended.reason {
                PushReason::SecondReplica { .. } => {
                    self.track(ctx, peers, store, ended.stripe.clone(), ReplicaSet::new(ended.holder, true));
                    self.committer.on_push_ended(ctx, peers, store, &mut self.pusher, ended);
                }
                PushReason::FirstReplica { .. } => {
                    self.committer.on_push_ended(ctx, peers, store, &mut self.pusher, ended)
                }
                // The new holder has already announced itself, on the same channel as its acknowledgement.
                PushReason::Repair(_) => self.repairer.on_push_ended(ctx, &ended),
            }
        }
    }

    fn track(&mut self, ctx: &Context, peers: &mut Peers, store: &Store, stripe: StripeId, set: ReplicaSet) {
        self.table.insert(stripe.clone(), store.parts().bytes_of(&stripe), set);
        peers.publish_that_replicas_exist(ctx);
    }

    pub fn check_invariants(&self, store: &Store) {
        self.table.check_invariants(|stripe| store.parts().bytes_of(stripe));
        self.committer.check_invariants(&self.pusher);
        self.repairer.check_invariants(store, &self.pusher);
        self.scrubber.check_invariants(store);
    }
}

/// These methods replace the replicas that have been lost.
impl Replicator {
    pub fn on_store_changed(&mut self, store: &Store, attempt_id: AttemptId) {
        self.table.resize(attempt_id, |indices| store.parts().bytes_of(&StripeId { attempt_id, indices }));
    }

    /// Tells the other holders that this node no longer has a good replica of these pieces.
    pub fn on_pieces_lost(&mut self, ctx: &mut Context, attempt_id: AttemptId, lost: Range<u32>) {
        let is_lost = |stripe: &StripeId| lost.start <= stripe.indices.start && stripe.indices.end <= lost.end;
        for stripe in self.table.stripes_of(attempt_id).into_iter().filter(is_lost) {
            let (_, set) = self.table.remove(&stripe).expect("the table has just listed the stripe");
            for &node in set.co_holders() {
                ctx.send_to_node(node, NodeToNode::ReplicaLost { attempt_id, indices: stripe.indices.clone() });
            }
        }
    }

    pub fn on_replica_added(
        &mut self,
        ctx: &mut Context,
        peers: &Peers,
        holder: NodeId,
        stripe: StripeId,
        replaces: Option<NodeId>,
    ) {
        if self.table.get(&stripe).is_none() {
            // The new holder was told by its source that this node has a replica, and must not count on that.
            let StripeId { attempt_id, indices } = stripe;
            return ctx.send_to_node(holder, NodeToNode::ReplicaLost { attempt_id, indices });
        }
        let is_still_a_holder = |node: NodeId| Some(node) != replaces && peers.status(node) != MemberStatus::Dead;
        self.table.update_co_holders(&stripe, Some(holder), is_still_a_holder);
    }

    pub fn on_replica_lost(&mut self, holder: NodeId, stripe: &StripeId) {
        self.table.update_co_holders(stripe, None, |node| node != holder);
    }

    /// Watches the other holders, and works out afresh which stripes need copying.
    pub fn assess(&mut self, ctx: &Context, peers: &mut Peers) {
        self.repairer.assess(ctx, peers, &self.table, &self.co_holder_verification);
    }

    pub fn has_repairs_to_start(&self) -> bool {
        self.repairer.planner().has_work()
    }

    pub fn start_repairs(&mut self, ctx: &mut Context, peers: &mut Peers, store: &mut Store) {
        self.repairer.start(ctx, peers, store, &self.table, &mut self.pusher);
        self.handle_ended_pushes(ctx, peers, store);
    }

    pub fn on_loaded(
        &mut self,
        ctx: &mut Context,
        peers: &mut Peers,
        store: &mut Store,
        stripe: StripeId,
        results: Vec<IoResult>,
    ) {
        if let Some((replica, goal)) = self.repairer.verify_loaded(ctx, store, stripe, results) {
            self.repairer.push(ctx, peers, store, &self.table, &mut self.pusher, (replica, goal));
            self.handle_ended_pushes(ctx, peers, store);
        }
    }

    /// Returns how safe this node's stripes were at the last assessment.
    pub fn shortfall(&self) -> Shortfall {
        self.repairer.planner().shortfall()
    }

    /// Lists every node that shares a stripe with this node. A node may be listed more than once.
    pub fn co_holders(&self) -> impl Iterator<Item = NodeId> {
        self.table.co_holders()
    }
}

/// These methods find damaged replicas, by having this node and the other holders verify theirs.
impl Replicator {
    pub fn on_verify_replicas(&mut self, ctx: &Context, store: &Store, co_holder: NodeId, must_read_all: bool) {
        self.scrubber.on_request(ctx, store, &self.table, co_holder, must_read_all);
    }

    pub fn plan_background_scrub(&mut self, ctx: &Context, store: &Store) {
        self.scrubber.tick(ctx, store, &self.table);
    }

    pub fn scrub_due_at(&self) -> Option<Time> {
        self.scrubber.due_at()
    }

    pub fn scrub(&mut self, ctx: &mut Context, store: &mut Store) {
        self.scrubber.run(ctx, store);
    }

    pub fn on_scrubbed(&mut self, ctx: &mut Context, store: &mut Store, results: Vec<IoResult>) {
        self.scrubber.on_verified(ctx, store, results);
    }

    /// Returns whether every co-holder that a drain counts on has verified its replicas, in answer to a question that
    /// was asked at `since` or later. The co-holders that have not are asked to.
    pub fn have_co_holders_verified(&mut self, ctx: &mut Context, peers: &Peers, since: Time) -> bool {
        let now = ctx.now();
        self.ask_co_holders_unless(ctx, peers, |verification, node| {
            verification.has_verified(node, since) || verification.has_failed(now, node)
        })
    }

    /// Asks each healthy co-holder that is not done to verify its replicas, and returns whether there is no such
    /// co-holder.
    fn ask_co_holders_unless(
        &mut self,
        ctx: &mut Context,
        peers: &Peers,
        is_done: impl Fn(&CoHolderVerification, NodeId) -> bool,
    ) -> bool {
        let mut are_all_done = true;
        for node in self.table.co_holders() {
            if peers.is_healthy(ctx, node)
                && peers.member(node).is_some()
                && !is_done(&self.co_holder_verification, node)
            {
                are_all_done = false;
                if self.co_holder_verification.ask(ctx.now(), node) {
                    ctx.send_to_node(node, NodeToNode::VerifyReplicas { must_read_all: peers.is_leaving() });
                }
            }
        }
        are_all_done
    }

    pub fn on_replicas_verified(&mut self, ctx: &Context, co_holder: NodeId, is_complete: bool) {
        self.co_holder_verification.on_answer(ctx.now(), co_holder, is_complete);
    }

    /// Stops waiting for a dead node to verify its replicas. This starts no repair. Repairs start from [`Self::tick`],
    /// which finds every stripe that is short of a replica, whatever the cause.
    pub fn on_node_died(&mut self, node: NodeId) {
        self.co_holder_verification.on_node_died(node);
    }
}

/// These methods handle ticks and changes of the membership, and let a restarted node catch up.
impl Replicator {
    /// Looks for stripes that need repair, and answers the joining nodes that have waited for this node's repairs.
    pub fn tick(&mut self, ctx: &mut Context, peers: &mut Peers) {
        self.assess(ctx, peers);
        // A restarted node may have read job records from its disk that no other node has.
        if self.catch_up.is_under_way() && self.job_records.are_copied(ctx, peers, Time(0)) {
            self.catch_up.tick(ctx, peers);
        }
        for (node, RepairWaiter { asked_at, repaired_since }) in std::mem::take(&mut self.repair_waiters) {
            let are_done = self.are_repairs_done_since(ctx, peers, asked_at);
            let repaired_since = are_done.then(|| repaired_since.unwrap_or(ctx.now()));
            if repaired_since.is_some_and(|since| {
                self.ask_co_holders_unless(ctx, peers, |verification, co_holder| {
                    verification.has_answered(co_holder, since)
                })
            }) {
                ctx.send_to_node(node, NodeToNode::RepairsDone);
            } else {
                self.repair_waiters.insert(node, RepairWaiter { asked_at, repaired_since });
            }
        }
    }

    /// The joining node may be replacing a node whose death this node has not noticed yet. So every co-holder must have
    /// been heard from since the question came, or must have been given up on.
    fn are_repairs_done_since(&self, ctx: &Context, peers: &Peers, asked_at: Time) -> bool {
        let is_judged = |node: NodeId| match peers.health(ctx, node) {
            _ if peers.member(node).is_none() => true,
            Health::Healthy => peers.silence(ctx, node) < ctx.now() - asked_at,
            Health::Suspect => false,
            Health::GivenUp | Health::Dead => true,
        };
        self.table.co_holders().all(is_judged)
            && self.repairer.planner().is_settled_since(ctx.now(), asked_at)
            && self.are_job_records_copied(ctx, peers, asked_at)
    }

    pub fn on_job_record_copies(&mut self, ctx: &Context, peers: &mut Peers, copies: JobRecordCopies) {
        self.job_records.on_report(ctx, peers, copies);
    }

    pub fn confirm_job_records(&mut self, ctx: &mut Context) {
        self.job_records.confirm(ctx);
    }

    /// Returns whether each of the history's replicas has every job record that this node had at `since`.
    pub fn are_job_records_copied(&self, ctx: &Context, peers: &Peers, since: Time) -> bool {
        self.job_records.are_copied(ctx, peers, since)
    }

    /// A node catches up whenever it joins a cluster that has stored a replica, because the machine that it replaces
    /// may have vanished too recently to be listed as lost. A new cluster is not asked anything, so that a thousand
    /// nodes can start together without each talking to all the others.
    pub fn on_joined(&mut self, peers: &Peers) {
        if peers.membership().replicas_exist() || peers.membership().member_states().any(|it| !it.status.is_running()) {
            self.catch_up.start();
        }
    }

    /// A member that has this node's address is this node's predecessor, even if no node has noticed its death.
    pub fn on_member_changed(&mut self, ctx: &Context, has_same_address: bool) {
        self.pusher.targets().mark_row_stale(ctx.now());
        if has_same_address {
            self.catch_up.start();
        }
    }

    /// Whether this node is catching up, or another node that is catching up waits for this one.
    pub fn has_waiters(&self) -> bool {
        self.is_catching_up() || !self.repair_waiters.is_empty()
    }

    pub fn is_catching_up(&self) -> bool {
        self.catch_up.is_under_way()
    }

    pub fn on_await_repairs(&mut self, ctx: &Context, joining_node: NodeId) {
        self.repair_waiters.insert(joining_node, RepairWaiter { asked_at: ctx.now(), repaired_since: None });
    }

    pub fn on_repairs_done(&mut self, holder: NodeId) {
        self.catch_up.on_answer(holder);
    }
}
