//! Gives each stored result two replicas, and replaces the replicas that are lost.
//!
//! The replicator guarantees four things:
//!
//! - A commit succeeds only when every stripe of the result is on two machines, or when every other machine has been
//!   given up on. It fails if the other machines are full, and waits while their disks are stalled. The two are in
//!   different zones, if another zone answers and has room.
//! - A stripe that is short of a replica is copied as long as some node could take it. That needs no owner to be awake.
//! - A planned departure relies only on replicas that their holders have verified against their checksums.
//! - The owner and the other holders of a stripe end up with the right list of holders, because each node reports only
//!   on its own replicas, over ordered channels.
//!
//! It removes no replica but a spare one. It leaves holding the bytes to the store, and reporting a result to the
//! executor.
//!
//! - `committer` makes the first two replicas of a result, once `stage_plans` has said how its owner wants it striped.
//! - `targets` chooses the nodes for every replica that no owner has placed. A new rule for those belongs there.
//! - `pusher` sends one replica until some node keeps it, and `receiver` takes in the replicas that other nodes send.
//! - `outboxes` decides when the stripes of new results leave, and batches them for each sink.
//! - `replica_table` lists the other holders of each stripe, and `repair_planner` decides from that list what to copy.
//!   A new reason to copy a stripe belongs in the planner. `repairer` carries the plan out.
//! - `steps` copies a large stripe from disk to disk.
//! - `refuges` keeps a replica off the nodes that run work which may bring them down.
//! - `early_repairs` limits what is copied while a holder is only suspect.
//! - `restorer` stores the lost stripes of a result that has been computed again.
//! - `gaps` knows which pieces each holder cannot serve, so that a replica with gaps is kept but not counted.
//! - `spare_requests` tells owners when results have the spare replicas that stand in for their lineage, and `spares` gives
//!   those up when their room is needed.
//! - `scrub_planner` decides which replicas to verify, in the background or because a co-holder has asked, and
//!   `scrubber` carries that plan out. `co_holder_verification` keeps track of what this node has asked its co-holders
//!   to verify.
//! - `catch_up` lets a restarted node wait until everything has its copies, and `repair_waiters` answers such nodes.
//! - `job_records` knows whether the job history has its copies.

mod catch_up;
mod co_holder_verification;
mod committer;
mod early_repairs;
mod gaps;
mod job_records;
mod outboxes;
mod pusher;
mod receiver;
mod refuges;
mod repair_planner;
mod repair_waiters;
mod repairer;
mod replica_table;
mod restorer;
mod scrub_planner;
mod scrubber;
mod spare_requests;
mod spares;
mod stage_plans;
mod steps;
mod targets;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use self::catch_up::{CatchUp, Question};
use self::co_holder_verification::CoHolderVerification;
use self::committer::Committer;
pub(super) use self::committer::{CommitRequest, Committed, NoRoom};
use self::gaps::Gaps;
use self::job_records::JobRecords;
pub(super) use self::pusher::Replica;
use self::pusher::{PushReason, Pusher};
use self::receiver::Receiver;
pub(super) use self::refuges::Danger;
use self::repair_planner::Shortfall;
use self::repair_waiters::RepairWaiters;
use self::repairer::Repairer;
use self::replica_table::{ReplicaSet, ReplicaTable};
use self::restorer::{Progress, Restorer};
use self::scrubber::Scrubber;
use self::spare_requests::SpareRequests;
use self::spares::Spares;
use self::stage_plans::StagePlans;
use self::steps::ReceivedSteps;
pub(super) use self::steps::StepsHeader;
use crate::Set;
use crate::node::cluster::{Peers, Transfer};
use crate::node::context::Context;
use crate::node::event::{Effect, IoResult, JobRecordCopies};
use crate::node::memory_gauge::Tables;
use crate::node::store::{Admission, ReplyTo, Role, Store, StripeId, StripeSet};
use crate::protocol::ids::{AttemptId, JobId, NodeId, OwnerId};
use crate::protocol::member::{Health, MemberStatus};
use crate::protocol::message::{NodeToNode, PushOrigin, PushResult, RefugeMessage, RequestId};
use crate::protocol::report::Obstacle;
use crate::protocol::segment::Segment;
use crate::protocol::striping::{StageId, StagePlan};
use crate::protocol::time::Time;
use crate::protocol::timing::{OUTBOXES_ARE_BEHIND_AFTER, RETRY_REPAIR_AFTER};

#[derive(Debug, Default)]
pub(crate) struct Replicator {
    table: ReplicaTable,
    gaps: Gaps,
    pusher: Pusher,
    receiver: Receiver,
    pub steps: ReceivedSteps,
    committer: Committer,
    stage_plans: StagePlans,
    /// The results in the outboxes whose owners have not been told so. An owner that is told sends another task, so none is while
    /// the outboxes are full or behind.
    unannounced: VecDeque<AttemptId>,
    are_outboxes_full: bool,
    are_outboxes_behind: bool,
    restorer: Restorer,
    /// The reruns whose stripes have been restored, and that have yet to be reported.
    restored: Vec<AttemptId>,
    repairer: Repairer,
    has_news_of_refuges: bool,
    scrubber: Scrubber,
    spares: Spares,
    spare_requests: SpareRequests,
    co_holder_verification: CoHolderVerification,
    catch_up: CatchUp,
    job_records: JobRecords,
    repair_waiters: RepairWaiters,
}

#[derive(Debug)]
pub(crate) enum ReplicatorEvent {
    /// This attempt's output may wait in the outboxes for later results of its stage.
    ResultQueued(AttemptId),
    /// The commit of this attempt's output has ended, and this is where the output's replicas are.
    CommitEnded(AttemptId, Result<Committed, NoRoom>),
}

/// These methods make the first two replicas of a result, and take in the replicas that other nodes push here.
impl Replicator {
    pub fn next_event(&mut self) -> Option<ReplicatorEvent> {
        if let Some(rerun) = self.restored.pop() {
            return Some(ReplicatorEvent::CommitEnded(rerun, Ok(Committed::Restored)));
        }
        if let Some(attempt_id) =
            self.unannounced.pop_front_if(|_| !self.are_outboxes_full && !self.are_outboxes_behind)
        {
            return Some(ReplicatorEvent::ResultQueued(attempt_id));
        }
        let (attempt_id, result) = self.committer.next_ended()?;
        self.unannounced.retain(|&it| it != attempt_id);
        Some(ReplicatorEvent::CommitEnded(attempt_id, result.map(Committed::At)))
    }

    /// Stores a result here and pushes its stripes to other nodes. [`ReplicatorEvent::CommitEnded`] gives the outcome.
    pub fn commit(&mut self, ctx: &mut Context, peers: &mut Peers, store: &mut Store, request: CommitRequest) {
        let Some(request) = self.restorer.start(ctx, peers, store, request) else { return };
        self.stage_plans.add(ctx, request);
        self.start_commits(ctx, peers, store);
    }

    pub fn plan_stage(
        &mut self,
        ctx: &mut Context,
        peers: &mut Peers,
        store: &mut Store,
        stage: StageId,
        plan: StagePlan,
    ) {
        self.pusher.targets().follow_plan(stage, &plan);
        self.stage_plans.set(stage, plan);
        self.start_commits(ctx, peers, store);
    }

    fn start_commits(&mut self, ctx: &mut Context, peers: &mut Peers, store: &mut Store) {
        while let Some((request, plan)) = self.stage_plans.next_released() {
            self.unannounced.extend(request.may_wait_under(&plan).then_some(request.attempt_id));
            if let Some((stripe, set)) = self.committer.start(ctx, peers, store, &mut self.pusher, request, plan) {
                self.track(ctx, peers, store, stripe, set);
            }
        }
        self.handle_ended_pushes(ctx, peers, store);
    }

    /// Call this when a commit has ended, before its result is reported.
    pub fn report_shape(&mut self, ctx: &mut Context, attempt_id: AttemptId) {
        self.stage_plans.report_shape(ctx, attempt_id);
    }

    pub fn has_commits(&self) -> bool {
        !self.committer.is_empty() || self.stage_plans.held().chain(self.restorer.under_way()).next().is_some()
    }

    pub fn is_committing(&self, attempt_id: AttemptId) -> bool {
        self.committer.contains(attempt_id)
            || self.stage_plans.held().chain(self.restorer.under_way()).any(|held| held == attempt_id)
    }

    /// From now on the job's second replicas stay on these nodes. If there are none, they follow the grid.
    pub fn set_node_set(&mut self, job: JobId, nodes: Arc<[NodeId]>) {
        self.pusher.targets().set_node_set(job, nodes);
    }

    pub fn forget_dead_owners(&mut self, ctx: &Context) {
        self.stage_plans.forget_dead_owners(ctx);
        self.pusher.targets().forget_dead_owners(ctx);
    }

    pub fn end_job(&mut self, job: JobId) {
        self.set_node_set(job, Arc::default());
    }

    pub fn on_admission_decided(
        &mut self,
        ctx: &mut Context,
        peers: &mut Peers,
        store: &Store,
        reply_to: ReplyTo,
        admission: Admission,
    ) {
        match reply_to {
            ReplyTo::Commit(attempt_id) => {
                self.committer.on_first_replica_decided(ctx, peers, store, &mut self.pusher, attempt_id, admission);
                self.handle_ended_pushes(ctx, peers, store);
            }
            ReplyTo::Restoration(rerun, nth) => {
                let (kept, progress) = self.restorer.on_decided(rerun, nth, admission);
                if let Some(stripe) = kept.filter(|it| self.table.get(it).is_none() && store.parts().bytes_of(it) > 0) {
                    self.track(ctx, peers, store, stripe.clone(), ReplicaSet::new([], true).recomputable_if(true));
                    store.report_added(ctx, stripe, false);
                }
                match progress {
                    Progress::UnderWay => {}
                    Progress::Restored => self.restored.push(rerun),
                    // The commit starts at the next tick.
                    Progress::Refused(request) => self.stage_plans.add(ctx, request),
                }
            }
            ReplyTo::Push(node, id) => self.answer_push(ctx, peers, store, (node, id), admission),
        }
    }

    fn answer_push(
        &mut self,
        ctx: &mut Context,
        peers: &mut Peers,
        store: &Store,
        push: (NodeId, RequestId),
        admission: Admission,
    ) {
        let stripe = self.receiver.answer(ctx, peers, store, &mut self.table, push, admission);
        self.review_spare(store, &stripe);
        self.gaps.review(ctx, store, &mut self.table, &stripe);
    }

    /// Takes in a replica. If this node has the stripe already, it keeps only the pieces that fill its gaps.
    pub fn on_push(
        &mut self,
        ctx: &mut Context,
        peers: &mut Peers,
        store: &mut Store,
        push: (NodeId, RequestId),
        Replica { stripe, segment }: Replica,
        origin: PushOrigin,
    ) {
        let (role, gaps) = match &origin {
            PushOrigin::Repair(repair) => (Role::Repair, repair.gaps.clone()),
            PushOrigin::Commit { .. } => (Role::Primary, Vec::new()),
        };
        if !self.accept_push(ctx, peers, store, push, (&stripe, Some(&segment)), origin) {
            return;
        }
        let (attempt_id, reply_to) = (stripe.attempt_id, ReplyTo::Push(push.0, push.1));
        if self.table.get(&stripe).is_none() {
            store.insert(ctx, stripe, segment, role, reply_to);
            return store.note_gaps_of_last_part(attempt_id, &gaps);
        }
        let own_gaps = store.parts().gaps_in(&stripe);
        match segment.only(|index| own_gaps.binary_search(&index).is_ok()) {
            patch if patch.contents.count() > 0 => store.insert(ctx, stripe, patch, role, reply_to),
            _ => self.answer_push(ctx, peers, store, push, Admission::Admitted),
        }
    }

    /// Takes in a replica that has come in steps, once its file has been verified.
    pub fn on_received_step_ended(
        &mut self,
        ctx: &mut Context,
        peers: &mut Peers,
        store: &mut Store,
        push: (NodeId, RequestId),
        result: IoResult,
    ) {
        let Some((header, file)) = self.steps.on_io_ended(ctx, store, push, result) else { return };
        let StepsHeader { stripe, job, contents, origin } = header;
        let (attempt_id, reply_to) = (stripe.attempt_id, ReplyTo::Push(push.0, push.1));
        let gaps = if let PushOrigin::Repair(repair) = &origin { repair.gaps.clone() } else { Vec::new() };
        if !store.expect_replica(ctx, attempt_id, job) {
            ctx.send_to_node(push.0, NodeToNode::Pushed { id: push.1, push_result: PushResult::Declined });
        } else if self.accept_push(ctx, peers, store, push, (&stripe, None), origin) {
            let is_new = self.table.get(&stripe).is_none();
            if is_new || store.parts().gaps_in(&stripe).into_iter().any(|index| contents.find(index).is_some()) {
                store.insert_file(ctx, stripe, contents, file, reply_to);
                return store.note_gaps_of_last_part(attempt_id, if is_new { &gaps } else { &[] });
            }
            self.answer_push(ctx, peers, store, push, Admission::Admitted);
        }
        ctx.emit(Effect::Delete(file));
    }

    fn accept_push(
        &mut self,
        ctx: &mut Context,
        peers: &Peers,
        store: &mut Store,
        push: (NodeId, RequestId),
        (stripe, unverified): (&StripeId, Option<&Segment>),
        origin: PushOrigin,
    ) -> bool {
        // A spare replica gives way on a full disk, just as lineage does.
        if origin.is_spare()
            && let Some(job) = store.job_of(stripe.attempt_id)
        {
            store.add_lineage_keeper(ctx, job.driver);
        }
        self.receiver.accept(ctx, peers, store, push, (stripe, unverified), origin)
    }

    pub fn on_push_invited(
        &mut self,
        ctx: &mut Context,
        peers: &mut Peers,
        store: &mut Store,
        push: (NodeId, RequestId),
        from: u64,
    ) {
        self.pusher.on_invited(ctx, store, push, from);
        self.handle_ended_pushes(ctx, peers, store);
    }

    pub fn on_step_loaded(
        &mut self,
        ctx: &mut Context,
        peers: &mut Peers,
        store: &mut Store,
        push: (NodeId, RequestId),
        from: u64,
        read: IoResult,
    ) {
        self.pusher.on_step_loaded(ctx, store, push, from, read);
        self.handle_ended_pushes(ctx, peers, store);
    }

    pub fn on_pushed(
        &mut self,
        ctx: &mut Context,
        peers: &mut Peers,
        store: &mut Store,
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

    /// Gives the store the first replicas that it refused while its disk was stalled, and that no other node took.
    /// Begins the commits that have waited too long for their stages' plans.
    pub fn resume_stalled_commits(&mut self, ctx: &mut Context, peers: &mut Peers, store: &mut Store) {
        for (stripe, set) in self.committer.resume_stalled(ctx, store) {
            self.track(ctx, peers, store, stripe, set);
        }
        self.committer.offer_stalled_again(ctx, peers, store, &mut self.pusher);
        self.stage_plans.release_overdue(ctx.now());
        self.start_commits(ctx, peers, store);
    }

    pub fn longest_promising_push(&self, now: Time) -> Duration {
        self.pusher.longest_promising_push(now)
    }

    pub fn pushes_in_flight(&self, now: Time) -> impl Iterator<Item = (NodeId, Transfer)> {
        self.pusher.in_flight(now)
    }

    /// Call this after anything that may have ended a push.
    fn handle_ended_pushes(&mut self, ctx: &mut Context, peers: &mut Peers, store: &Store) {
        while let Some(ended) = self.pusher.next_ended() {
            match ended.reason {
                PushReason::SecondReplica { .. } => {
                    self.stage_plans.note_taker(ctx.now(), ended.stripe.attempt_id, ended.holder, ended.took);
                    let set = ReplicaSet::new(ended.holder, true).recomputable_if(ended.is_recomputable);
                    self.track(ctx, peers, store, ended.stripe.clone(), set);
                    self.committer.on_push_ended(ctx, peers, store, &mut self.pusher, ended);
                }
                PushReason::FirstReplica { .. } => {
                    self.committer.on_push_ended(ctx, peers, store, &mut self.pusher, ended)
                }
                // The new holder has already announced itself, on the same channel as its acknowledgement.
                PushReason::Repair(_) => self.repairer.on_push_ended(ctx, store, &ended),
            }
        }
        for holder_and_stripe in self.pusher.take_late_holders(|stripe| self.table.get(stripe).is_some()) {
            self.on_replica_added(ctx, peers, store, holder_and_stripe, None, Vec::new());
        }
    }

    fn track(&mut self, ctx: &mut Context, peers: &mut Peers, store: &Store, stripe: StripeId, set: ReplicaSet) {
        self.table.insert(stripe.clone(), store.parts().bytes_of(&stripe), set);
        self.review_spare(store, &stripe);
        self.gaps.apply_deferred(&stripe);
        self.gaps.review(ctx, store, &mut self.table, &stripe);
        peers.publish_that_replicas_exist(ctx);
    }

    pub fn check_invariants(&self, store: &Store) {
        self.table.check_invariants(|stripe| store.parts().bytes_of(stripe));
        self.gaps.check_invariants(&self.table);
        self.committer.check_invariants(&self.pusher);
        self.pusher.check_invariants();
        self.repairer.check_invariants(store, &self.pusher);
        self.scrubber.check_invariants(store);
    }
}

/// These methods send the stripes of new results in batches, and answer the batches that come here.
impl Replicator {
    pub fn has_queued_pushes(&self) -> bool {
        !self.pusher.outboxes.is_idle()
    }

    pub fn has_batches_to_send(&self) -> bool {
        self.pusher.outboxes.has_batches_to_send()
    }

    /// Unless the outboxes are open, stripes wait for the further results of each stage that `has_tasks` here.
    pub fn send_batches(
        &mut self,
        ctx: &mut Context,
        store: &Store,
        is_open: bool,
        has_tasks: impl Fn(StageId) -> bool,
    ) {
        self.pusher.outboxes.flush_ended_stages(ctx.now(), has_tasks);
        // Work that may bring this node down would take the unsaved results with it.
        self.pusher.send_batches(ctx, store, is_open || self.pusher.refuges.is_exposed());
        self.are_outboxes_full = self.pusher.outboxes.are_full(ctx);
    }

    pub fn flush_result(&mut self, attempt_id: AttemptId) {
        self.pusher.outboxes.flush(|push| push.attempt_id == attempt_id);
    }

    pub fn tick_outboxes(&mut self, ctx: &mut Context) {
        self.pusher.outboxes.tick(ctx.now());
        self.receiver.send_all_answers(ctx);
        self.stage_plans.report_stragglers(ctx, self.pusher.results_behind_sinks());
        self.are_outboxes_full = self.pusher.outboxes.are_full(ctx);
        self.are_outboxes_behind = self.pusher.longest_in_outboxes(ctx.now()) >= OUTBOXES_ARE_BEHIND_AFTER;
    }

    pub fn are_outboxes_behind(&self) -> bool {
        self.are_outboxes_behind
    }

    pub fn unsent_results(&self) -> Set<AttemptId> {
        self.pusher.unsent_results()
    }

    /// Call this when a push arrives, whatever becomes of it.
    pub fn follow_batch(&mut self, ctx: &mut Context, from: NodeId, is_amid_batch: bool) {
        self.receiver.follow_batch(ctx, from, is_amid_batch);
    }
}

/// These methods replace the replicas that have been lost.
impl Replicator {
    pub fn on_store_changed(&mut self, ctx: &mut Context, store: &Store, attempt_id: AttemptId) {
        let stripes = self.table.stripes_of(attempt_id);
        self.table.resize(attempt_id, |indices| store.parts().bytes_of(&StripeId { attempt_id, indices }));
        stripes.iter().for_each(|stripe| self.gaps.review(ctx, store, &mut self.table, stripe));
    }

    /// Some of these pieces have proved corrupt. The other holders are told of each stripe that has no good piece left.
    pub fn on_found_corrupt(&mut self, ctx: &mut Context, store: &Store, attempt_id: AttemptId, among: Range<u32>) {
        let is_lost = |stripe: &StripeId| {
            stripe.indices.start < among.end && among.start < stripe.indices.end && store.parts().bytes_of(stripe) == 0
        };
        for stripe in self.table.stripes_of(attempt_id).into_iter().filter(is_lost) {
            let (_, set) = self.table.remove(&stripe).expect("the table has just listed the stripe");
            self.gaps.review(ctx, store, &mut self.table, &stripe);
            for &node in set.co_holders() {
                ctx.send_to_node(node, NodeToNode::ReplicaLost { attempt_id, indices: stripe.indices.clone() });
            }
        }
    }

    /// Has all that is spilled verified, because a disk that has lost or changed one file may have done so to any.
    pub fn doubt_disk(&mut self) {
        self.scrubber.is_disk_in_doubt = true;
    }

    pub fn on_replica_added(
        &mut self,
        ctx: &mut Context,
        peers: &Peers,
        store: &Store,
        (holder, stripe): (NodeId, StripeId),
        replaces: Option<NodeId>,
        gaps: Vec<u32>,
    ) {
        if self.table.get(&stripe).is_none() {
            // The new holder was told by its source that this node has a replica, and must not count on that.
            let StripeId { attempt_id, indices } = stripe;
            return ctx.send_to_node(holder, NodeToNode::ReplicaLost { attempt_id, indices });
        }
        let is_still_a_holder = |node: NodeId| Some(node) != replaces && peers.status(node) != MemberStatus::Dead;
        self.table.update_co_holders(&stripe, Some(holder), is_still_a_holder);
        self.gaps.tell(ctx, &stripe, holder);
        self.on_replica_gaps(ctx, store, holder, &stripe, gaps);
    }

    pub fn on_replica_lost(&mut self, ctx: &mut Context, store: &Store, holder: NodeId, stripe: &StripeId) {
        self.table.update_co_holders(stripe, None, |node| node != holder);
        let gaps = if self.is_awaiting_acknowledgement(stripe) {
            store
                .parts()
                .sound_pieces(stripe)
                .iter()
                .flat_map(|it| it.contents.iter())
                .map(|(index, _)| index)
                .collect()
        } else {
            Vec::new()
        };
        self.on_replica_gaps(ctx, store, holder, stripe, gaps);
    }

    /// A push is acknowledged in the lane for bulk data, so news of its replica can come first.
    fn is_awaiting_acknowledgement(&self, stripe: &StripeId) -> bool {
        self.table.get(stripe).is_none() && self.committer.contains(stripe.attempt_id)
    }

    pub fn on_replica_gaps(
        &mut self,
        ctx: &mut Context,
        store: &Store,
        holder: NodeId,
        stripe: &StripeId,
        gaps: Vec<u32>,
    ) {
        if self.is_awaiting_acknowledgement(stripe) {
            return self.gaps.defer(stripe, holder, gaps);
        }
        self.gaps.set(stripe, holder, gaps);
        self.gaps.review(ctx, store, &mut self.table, stripe);
    }

    /// Watches the other holders, and works out afresh which stripes need copying.
    pub fn assess(&mut self, ctx: &mut Context, peers: &mut Peers) {
        let endangered = self.pusher.refuges.review(ctx, peers, &self.table);
        self.repairer.assess(ctx, peers, &self.table, &self.co_holder_verification, endangered);
        self.spare_requests.answer_if_done(ctx, &self.table, self.repairer.planner());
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
        stripes: Vec<StripeId>,
        results: Vec<IoResult>,
    ) {
        for (stripe, result) in stripes.into_iter().zip(results) {
            if let Some((replica, goal)) = self.repairer.verify_loaded(ctx, store, stripe, result) {
                self.repairer.push(ctx, peers, store, &self.table, &mut self.pusher, (replica, goal));
            }
        }
        self.handle_ended_pushes(ctx, peers, store);
    }

    /// Returns how safe this node's stripes were at the last assessment.
    pub fn shortfall(&self) -> Shortfall {
        self.repairer.planner().shortfall()
    }

    /// Lists every node that shares a stripe with this node.
    pub fn co_holders(&self) -> impl Iterator<Item = NodeId> {
        self.table.co_holders()
    }
}

/// These methods keep a replica off the nodes that are exposed to suspect work.
impl Replicator {
    pub fn set_danger(&mut self, ctx: &mut Context, danger: Danger) {
        self.has_news_of_refuges = false;
        self.pusher.refuges.set_danger(ctx, danger);
    }

    /// Returns whether the suspect work that waits may start, because each stripe has a refuge or can have none.
    pub fn secure(&mut self, ctx: &mut Context, peers: &mut Peers) -> bool {
        let (now, exposed_at) = (ctx.now(), self.pusher.refuges.exposed_since().expect("work that waits exposes"));
        self.assess(ctx, peers);
        let planner = self.repairer.planner();
        let suspects = Vec::from_iter(peers.within_reach(ctx).filter(|&node| !peers.is_healthy(ctx, node)));
        let is_awaited = |set: &ReplicaSet| {
            let may_yet_find_one =
                || set.is_irreplaceable() && suspects.iter().any(|it| !set.co_holders().contains(it));
            self.pusher.refuges.is_undecided(set)
                || (planner.is_endangered(set) && (planner.has_taker_for(set) || may_yet_find_one()))
        };
        let left: u64 = self.table.groups().filter(|(set, _)| is_awaited(set)).map(|(_, group)| group.bytes).sum();
        // These replicas are not in the table yet, and were placed without regard to this exposure.
        let has_unlisted =
            self.pusher.has_unguarded_commits(exposed_at) || self.receiver.has_unanswered_from_before(exposed_at);
        let is_amid_a_long_copy = self.longest_promising_push(now) >= RETRY_REPAIR_AFTER;
        (left == 0 && !has_unlisted) || self.pusher.refuges.has_stalled(now, left, is_amid_a_long_copy)
    }

    pub fn on_refuge_message(&mut self, ctx: &mut Context, from: NodeId, message: RefugeMessage) {
        self.pusher.refuges.on_message(ctx, from, message);
        self.has_news_of_refuges = true;
    }

    pub fn has_news_of_refuges(&self) -> bool {
        self.has_news_of_refuges
    }

    pub fn is_no_refuge_for(&self, stripe: &StripeId) -> bool {
        self.pusher.refuges.is_exposed() && self.table.get(stripe).is_none()
    }

    pub fn turn_away(&mut self, ctx: &mut Context, (from, id): (NodeId, RequestId)) {
        self.steps.forget(ctx, (from, id));
        self.pusher.refuges.note_told(from);
        ctx.send_to_node(from, NodeToNode::Pushed { id, push_result: PushResult::Exposed });
    }
}

/// These methods keep spare replicas for the results whose lineage is forgotten, and for checkpoints.
impl Replicator {
    pub fn make_spares(
        &mut self,
        ctx: &mut Context,
        peers: &mut Peers,
        owner: OwnerId,
        id: RequestId,
        stripes: Vec<(AttemptId, Range<u32>)>,
        waits_for_room: bool,
    ) {
        let stripes = Vec::from_iter(stripes.into_iter().map(|(attempt_id, indices)| StripeId { attempt_id, indices }));
        stripes.iter().for_each(|stripe| self.table.want_spare(stripe));
        self.spare_requests.add(ctx.now(), owner, id, stripes, waits_for_room);
        self.assess(ctx, peers);
    }

    pub fn back_up_spares(&mut self, stripes: Vec<(AttemptId, Range<u32>, NodeId)>) {
        for (attempt_id, indices, maker) in stripes {
            self.table.leave_spare_to(&StripeId { attempt_id, indices }, maker);
        }
    }

    pub fn copy_for_checkpoint(&mut self, stripes: Vec<(AttemptId, Range<u32>)>, to: &[NodeId]) {
        for (attempt_id, indices) in stripes {
            self.table.want_on(&StripeId { attempt_id, indices }, to);
        }
    }

    pub fn want_spares(&mut self, ctx: &mut Context, store: &mut Store, job: JobId) {
        if store.want_spares(ctx, job) {
            let groups = self.table.groups().filter(|(set, _)| !set.second_copy());
            let stripes = StripeSet::from_iter(groups.flat_map(|(_, group)| group.stripes.iter()));
            stripes.iter().for_each(|stripe| self.review_spare(store, &stripe));
        }
    }

    fn review_spare(&mut self, store: &Store, stripe: &StripeId) {
        if store.wants_spare(stripe.attempt_id) && self.table.get(stripe).is_some_and(|(_, set)| !set.second_copy()) {
            self.table.want_spare(stripe);
        }
    }

    /// Handles [`StoreEvent::RoomNeeded`](crate::node::store::StoreEvent::RoomNeeded).
    pub fn offer_spares(&mut self, ctx: &mut Context, peers: &Peers) {
        self.spares.offer_all(ctx, peers, &self.table);
    }

    pub fn on_spares_offered(
        &mut self,
        ctx: &mut Context,
        peers: &Peers,
        store: &Store,
        from: NodeId,
        stripes: Vec<(AttemptId, Range<u32>)>,
    ) {
        for stripe in self.spares.on_offer(ctx, peers, (store, &self.table, &self.pusher.refuges), from, stripes) {
            self.on_replica_lost(ctx, store, from, &stripe);
        }
    }

    pub fn on_spares_answered(
        &mut self,
        ctx: &mut Context,
        store: &mut Store,
        agreed: Vec<(AttemptId, Range<u32>)>,
        refused: Vec<(AttemptId, Range<u32>)>,
    ) {
        self.spares.on_answer(ctx, store, &self.table, (agreed, refused));
    }
}

/// These methods find damaged replicas, by having this node and the other holders verify theirs.
impl Replicator {
    pub fn on_verify_replicas(&mut self, ctx: &Context, peers: &Peers, co_holder: NodeId, within: Duration) {
        self.scrubber.on_request(ctx, peers, &self.table, co_holder, within);
    }

    pub fn plan_scrubs(&mut self, ctx: &Context, peers: &Peers, store: &Store, has_tasks: bool) {
        self.scrubber.review_requests(ctx, peers, &self.table, (has_tasks, self.shortfall().to_replace > 0));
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

    /// Returns whether every co-holder that a drain counts on has verified its replicas `since` then. The co-holders that
    /// have not are asked to.
    pub fn have_co_holders_verified(&mut self, ctx: &mut Context, peers: &Peers, since: Time) -> bool {
        let (now, verification) = (ctx.now(), &mut self.co_holder_verification);
        let mut have_all_verified = true;
        for node in self.table.co_holders().filter(|&node| peers.member(node).is_some()) {
            if peers.is_healthy(ctx, node) && !verification.has_failed(now, node) {
                have_all_verified &= verification.verify(ctx, node, since);
            }
        }
        have_all_verified
    }

    pub fn on_replicas_verified(&mut self, ctx: &Context, co_holder: NodeId, is_complete: bool) {
        self.co_holder_verification.on_answer(ctx.now(), co_holder, is_complete);
    }

    /// Stops waiting for a dead node to verify its replicas. This starts no repair. Repairs start from [`Self::tick`],
    /// which finds every stripe that is short of a replica, whatever the cause.
    pub fn on_node_died(&mut self, node: NodeId) {
        self.co_holder_verification.on_node_died(node);
        self.spares.on_node_died(node);
        self.pusher.refuges.on_node_died(node);
        self.pusher.targets().forget_refusals_by(node);
    }
}

/// These methods handle ticks and changes of the membership, and let a restarted node catch up.
impl Replicator {
    /// Looks for stripes that need repair, and answers the joining nodes that have waited for this node's repairs.
    pub fn tick(&mut self, ctx: &mut Context, peers: &mut Peers) {
        ctx.memory.set_metadata(Tables::Replicator, self.table.metadata_bytes() + self.scrubber.metadata_bytes());
        self.steps.forget_silent_senders(ctx, peers);
        self.gaps.keep_deferred(|stripe| self.committer.contains(stripe.attempt_id));
        self.assess(ctx, peers);
        self.answer_repair_waiters(ctx, peers);
        let Some(Question { id, absent, to }) = self.catch_up.tick(ctx, peers) else { return };
        for node in to {
            if node == ctx.me() {
                self.repair_waiters.on_question(ctx, peers, node, id, absent.clone());
            } else {
                let state = peers.membership().own().clone();
                ctx.send_to_node(node, NodeToNode::AwaitRepairs { id, state, absent: absent.clone() });
            }
        }
    }

    /// The joining node may be replacing a node whose death this node has not noticed yet. So every co-holder must have
    /// verified its replicas since the question came, or must have been given up on and replaced.
    fn answer_repair_waiters(&mut self, ctx: &mut Context, peers: &Peers) {
        let lacks_replicas = self.shortfall().to_replace > 0;
        let Self { table, job_records, co_holder_verification: verification, repair_waiters, catch_up, .. } = self;
        let shortage = |ctx: &Context, since| match lacks_replicas {
            true => Some(Obstacle::ShortOfReplicas),
            false => (!job_records.are_copied(ctx, peers, since)).then_some(Obstacle::JobRecords),
        };
        let verify = |ctx: &mut Context, since| {
            let mut verified_since = Some(since);
            for node in table.co_holders() {
                if peers.member(node).is_some() && peers.health(ctx, node) < Health::GivenUp {
                    if !verification.has_failed(ctx.now(), node) {
                        verification.verify(ctx, node, since);
                    }
                    verified_since = verified_since.min(verification.verified_since(node));
                }
            }
            verified_since
        };
        for (node, id, obstacle) in repair_waiters.tick(ctx, peers, shortage, verify) {
            if node == ctx.me() {
                catch_up.on_answer(node, id, obstacle);
            } else {
                ctx.send_to_node(node, NodeToNode::RepairStatus { id, obstacle });
            }
        }
    }

    pub fn on_job_record_copies(&mut self, ctx: &Context, peers: &mut Peers, copies: JobRecordCopies) {
        self.job_records.on_report(ctx, peers, copies);
    }

    pub fn confirm_job_records(&mut self, ctx: &mut Context) {
        self.job_records.confirm(ctx);
    }

    /// Returns whether each of the history's replicas has every job record that this node had at `since`.
    pub fn are_job_records_copied(&self, ctx: &Context, peers: &Peers, since: Time) -> bool {
        self.job_records.are_handed_over(ctx, peers, since)
    }

    pub fn may_job_records_stay_on_disk(&self, peers: &Peers) -> bool {
        self.job_records.may_stay_on_disk(peers)
    }

    /// A node catches up whenever it joins a cluster that has stored a replica, because the machine that it replaces
    /// may have vanished too recently to be listed as lost. A new cluster is not asked anything, so that a thousand
    /// nodes can start together without each talking to all the others.
    pub fn on_joined(&mut self, ctx: &mut Context, peers: &Peers) {
        if peers.membership().may_have_lost_replicas() {
            self.catch_up.start(ctx);
        }
    }

    /// A member that has this node's address is this node's predecessor, even if no node has noticed its death.
    pub fn on_member_changed(&mut self, ctx: &mut Context, has_same_address: bool) {
        self.pusher.targets().mark_row_stale(ctx.now());
        if has_same_address {
            self.catch_up.start(ctx);
        }
    }

    /// Whether this node is catching up, or another node or an owner waits for this one's copies.
    pub fn has_waiters(&self) -> bool {
        self.is_catching_up() || !self.repair_waiters.is_empty() || !self.spare_requests.is_empty()
    }

    pub fn is_catching_up(&self) -> bool {
        self.catch_up.is_under_way()
    }

    /// Returns the address of a node for which this node waits in order to catch up, and the reason.
    pub fn held_back_by(&self, peers: &Peers) -> Option<(String, Obstacle)> {
        let (obstacle, node) = self.catch_up.obstacle()?;
        Some((peers.member(node)?.address(), obstacle))
    }

    pub fn on_await_repairs(
        &mut self,
        ctx: &mut Context,
        peers: &Peers,
        node: NodeId,
        id: RequestId,
        absent: Vec<NodeId>,
    ) {
        self.repair_waiters.on_question(ctx, peers, node, id, absent);
    }

    pub fn on_owner_answered(&mut self, ctx: &Context, owner: OwnerId, id: RequestId, depends_on_absent_nodes: bool) {
        self.repair_waiters.on_owner_answered(ctx.now(), owner, id, depends_on_absent_nodes);
    }

    pub fn on_repair_status(&mut self, node: NodeId, id: RequestId, obstacle: Option<Obstacle>) {
        self.catch_up.on_answer(node, id, obstacle);
    }
}
