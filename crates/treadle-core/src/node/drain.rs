//! Takes the node out of the cluster without losing anything.
//!
//! A draining node publishes that status, and accepts no new tasks or replicas. Its work is stopped when the drain runs
//! out of time. The node leaves when each worker has handed over what it owns and has exited, and every replica that the
//! node holds is also on nodes that are staying. As the last step, those nodes verify their replicas against their
//! checksums, and the history's replicas confirm that they have this node's job records. The waits for workers and for
//! replicas have no time limit. The node keeps its own replicas to the end, and goes on serving reads from them. A
//! worker that stays frozen beyond the drain's time is killed, but only if it has nothing to hand over.
//!
//! A drain may have a [`Deadline`], for a machine that is about to be taken away. Every wait then ends in time, and the
//! report says what was left behind.
//!
//! This component only decides when the node may leave. The replicator makes the copies, so a drain needs no owner to
//! be awake. A new condition for leaving belongs in [`Drain::tick`].

use std::time::Duration;

use crate::node::cluster::{Cluster, Peers};
use crate::node::context::Context;
use crate::node::event::Effect;
use crate::node::executor::Executor;
use crate::node::left_results::LeftResults;
use crate::node::left_stops;
use crate::node::replicator::Replicator;
use crate::node::runs::Runs;
use crate::protocol::ids::{NodeId, OwnerId};
use crate::protocol::member::{Health, MemberState, MemberStatus};
use crate::protocol::message::{GossipUpdate, NodeToNode};
use crate::protocol::report::DrainReport;
use crate::protocol::task::Kind;
use crate::protocol::time::Time;
use crate::protocol::timing::{DEFAULT_DRAIN_TIMEOUT, TICK, TIME_TO_EXIT};
use crate::{Map, Set};

#[derive(Debug, Default)]
pub(crate) struct Drain {
    phase: Phase,
    /// The number of submitted commands that are running on this node.
    submitted_jobs: usize,
    /// The work that was stopped when the drain ran out of time.
    stopped_work: Option<Work>,
    /// The frozen workers that were killed because they had nothing to hand over.
    killed_workers: Set<OwnerId>,
    /// How many workers were still there when the deadline let them wait no longer.
    abandoned_workers: Option<usize>,
    left_results: LeftResults,
    /// The deadline lets the node stay no longer.
    is_due: bool,
}

#[derive(Clone, Copy, Debug)]
struct Work {
    retryable_tasks: usize,
    unretryable_tasks: usize,
    actors: usize,
    submitted_jobs: usize,
}

impl Work {
    fn of(executor: &Executor, submitted_jobs: usize) -> Self {
        let functions = || executor.task_templates().filter(|template| template.kind == Kind::Function);
        Self {
            retryable_tasks: functions().filter(|template| template.retries > 0).count(),
            unretryable_tasks: functions().filter(|template| template.retries == 0).count(),
            actors: executor.actor_count(),
            submitted_jobs,
        }
    }
}

#[derive(Debug, Default)]
enum Phase {
    #[default]
    Staying,
    Draining(Draining),
    /// The node has listed itself as dead, and the current poll sends that news.
    SayingGoodbye,
    Gone,
}

#[derive(Debug)]
struct Draining {
    /// At this time the node stops its tasks, actors and submitted jobs.
    stop_work_at: Time,
    deadline: Option<Deadline>,
    /// The drain has been given more than the default time, and so waits for owners that have been given up on.
    awaits_silent_owners: bool,
    /// The machine is shutting down, so the node does not wait if every other node is leaving too.
    is_shutdown: bool,
    /// The co-holders that have been sent `Leaving`, and whether each has answered. Without that exchange, two holders
    /// that began to drain at the same moment could each leave because the other has a replica.
    co_holders_told: Map<NodeId, bool>,
    /// Since when the node has been waiting only for its co-holders to verify their replicas.
    ready_since: Option<Time>,
}

/// The latest times for the steps of a drain that must end. They are by the clock that includes pauses, since whoever takes
/// the machine away does not wait for those.
#[derive(Clone, Copy, Debug)]
struct Deadline {
    stop_work_at: Time,
    /// Workers stop waiting for the tasks and actors that they own, so that their saved objects can still be handed over.
    hand_over_at: Time,
    leave_at: Time,
}

impl Deadline {
    fn new(now: Time, notice: Duration) -> Self {
        // The steps are taken at ticks, so each may come a tick late.
        let stay = notice.saturating_sub(TIME_TO_EXIT.min(notice / 10) + TICK);
        let after = |share: Duration| now + share.min(stay);
        Self { stop_work_at: after(notice / 2), hand_over_at: after(notice * 3 / 4), leave_at: after(stay) }
    }

    fn earliest_steps(self, other: Self) -> Self {
        Self {
            stop_work_at: self.stop_work_at.min(other.stop_work_at),
            hand_over_at: self.hand_over_at.min(other.hand_over_at),
            leave_at: self.leave_at.min(other.leave_at),
        }
    }
}

impl Drain {
    pub fn set_submitted_jobs(&mut self, count: usize) {
        self.submitted_jobs = count;
    }

    /// Begins a drain, or gives a new timeout to the drain that is under way.
    pub fn begin(
        &mut self,
        ctx: &mut Context,
        cluster: &mut Cluster,
        replicator: &mut Replicator,
        executor: &mut Executor,
        timeout: Duration,
    ) {
        let (stop_work_at, awaits_silent_owners) = (ctx.now() + timeout, timeout > DEFAULT_DRAIN_TIMEOUT);
        match &mut self.phase {
            Phase::Staying => {
                let co_holders_told = Map::default();
                self.phase = Phase::Draining(Draining {
                    stop_work_at,
                    deadline: None,
                    awaits_silent_owners,
                    is_shutdown: false,
                    co_holders_told,
                    ready_since: None,
                });
                cluster.publish_own_status(ctx, MemberStatus::Draining);
                executor.begin_drain(ctx);
                replicator.assess(ctx, cluster.peers_mut());
            }
            Phase::Draining(draining) if self.stopped_work.is_none() => {
                (draining.stop_work_at, draining.awaits_silent_owners) = (stop_work_at, awaits_silent_owners)
            }
            Phase::Draining(_) | Phase::SayingGoodbye | Phase::Gone => {}
        }
    }

    /// Begins a drain with the default timeout, or shortens a longer drain to that timeout.
    pub fn begin_for_shutdown(
        &mut self,
        ctx: &mut Context,
        cluster: &mut Cluster,
        replicator: &mut Replicator,
        executor: &mut Executor,
    ) {
        let timeout = self.time_left(ctx).map_or(DEFAULT_DRAIN_TIMEOUT, |left| left.min(DEFAULT_DRAIN_TIMEOUT));
        self.begin(ctx, cluster, replicator, executor, timeout);
        if let Phase::Draining(draining) = &mut self.phase {
            draining.is_shutdown = true;
        }
    }

    pub fn set_deadline(&mut self, ctx: &Context, notice: Duration) {
        if let Phase::Draining(draining) = &mut self.phase {
            let deadlines = draining.deadline.into_iter().chain([Deadline::new(ctx.real_now(), notice)]);
            draining.deadline = deadlines.reduce(Deadline::earliest_steps);
        }
    }

    pub fn tick(
        &mut self,
        ctx: &mut Context,
        cluster: &mut Cluster,
        replicator: &mut Replicator,
        executor: &mut Executor,
        runs: &mut Runs,
    ) {
        let Phase::Draining(draining) = &mut self.phase else { return };
        executor.retire_idle_workers(ctx);
        let co_holders_know = draining.tell_co_holders(ctx, cluster.peers(), replicator);
        let is_out_of_time = draining.time_for_work(ctx).is_zero();
        if is_out_of_time && self.stopped_work.is_none() {
            self.stopped_work = Some(Work::of(executor, self.submitted_jobs));
            executor.stop_all_work(ctx);
            ctx.emit(Effect::EndSubmittedJobs);
        }
        if is_out_of_time {
            let frozen =
                executor.workers_without_estate().filter(|&it| cluster.peers().health(ctx, it) == Health::GivenUp);
            for worker in frozen.filter(|&it| self.killed_workers.insert(it)).collect::<Vec<_>>() {
                executor.kill_in_place_of_halt(ctx, worker);
            }
        }
        if self.abandoned_workers.is_none() && draining.deadline.is_some_and(|it| ctx.real_now() >= it.hand_over_at) {
            self.abandoned_workers = Some(executor.attached_worker_count());
            executor.abandon_unfinished_work(ctx);
        }
        // A command that was accepted just before the drain began may be counted only now.
        if let Some(work) = self.stopped_work.as_mut().filter(|work| self.submitted_jobs > work.submitted_jobs) {
            work.submitted_jobs = self.submitted_jobs;
            ctx.emit(Effect::EndSubmittedJobs);
        }
        // A driver's puts are first stored on its own node, so a driver that stayed could add replicas for ever.
        if is_out_of_time && replicator.shortfall().to_move > 0 {
            cluster.peers().processes().send_drivers_away(ctx);
        }
        let is_idle = !is_delivering_results(ctx, cluster.peers_mut(), draining.awaits_silent_owners)
            && executor.worker_count() == 0
            && !executor.has_results_awaiting_commit();
        let are_ledgers_kept = runs.hand_over_ledgers(ctx, cluster.peers_mut());
        let is_safe = co_holders_know && are_ledgers_kept && replicator.shortfall().to_move == 0;
        // A silent node counts as a possible target for replicas, because it may be behind a partition that heals.
        let has_no_target = cluster.peers().membership().others().next().is_none();
        let is_done = is_idle || (is_out_of_time && executor.attached_worker_count() == 0);
        let must_hand_over = is_done || (draining.deadline.is_some() && is_out_of_time);
        let are_results_safe = must_hand_over && self.left_results.hand_over(ctx, cluster.peers_mut()) && is_done;
        let are_stops_safe = is_done && left_stops::hand_over(ctx, cluster.peers_mut());
        let is_ready = is_safe && self.submitted_jobs == 0 && are_results_safe && are_stops_safe;
        if is_ready && draining.ready_since.is_none() {
            replicator.confirm_job_records(ctx);
        }
        draining.ready_since = is_ready.then(|| draining.ready_since.unwrap_or(ctx.now()));
        let since =
            draining.ready_since.filter(|&since| replicator.have_co_holders_verified(ctx, cluster.peers(), since));
        let is_verified = since.is_some_and(|since| replicator.are_job_records_copied(ctx, cluster.peers(), since));
        if is_verified {
            cluster.publish_end_of_drain(ctx, self.left_results.are_kept(ctx));
        }
        // The job history, unlike a replica, is read again after a restart, so it need not wait for a silent node.
        let has_only_history = since.is_some() && replicator.may_job_records_stay_on_disk(cluster.peers());
        self.is_due = draining.deadline.is_some_and(|it| ctx.real_now() >= it.leave_at);
        if is_verified || self.is_due || (draining.is_shutdown && (has_no_target || has_only_history)) {
            self.leave(ctx, cluster, executor);
        }
    }

    /// Whether this worker's frames must be dropped. It may thaw just before its kill, and nobody may then learn of a record
    /// that it makes.
    pub fn has_killed(&self, worker: OwnerId) -> bool {
        !self.killed_workers.is_empty() && self.killed_workers.contains(&worker)
    }

    pub fn on_co_holder_leaving(
        &self,
        ctx: &mut Context,
        cluster: &mut Cluster,
        co_holder: NodeId,
        state: MemberState,
    ) {
        cluster.merge(ctx, GossipUpdate::Node(state), Some(co_holder));
        ctx.send_to_node(co_holder, NodeToNode::LeavingNoted(cluster.peers().membership().own().clone()));
    }

    pub fn on_leaving_noted(
        &mut self,
        ctx: &mut Context,
        cluster: &mut Cluster,
        co_holder: NodeId,
        state: MemberState,
    ) {
        cluster.merge(ctx, GossipUpdate::Node(state), Some(co_holder));
        if let Phase::Draining(draining) = &mut self.phase {
            draining.co_holders_told.insert(co_holder, true);
        }
    }

    /// Leaves the cluster at the end of the next poll, whatever the node still holds.
    pub fn leave(&mut self, ctx: &Context, cluster: &mut Cluster, executor: &mut Executor) {
        if !matches!(self.phase, Phase::Gone) {
            self.phase = Phase::SayingGoodbye;
            if cluster.peers().membership().own().has_begun_to_drain() && !self.left_results.has_had_keepers() {
                cluster.publish_leaving_without_keepers(ctx);
            } else {
                cluster.publish_own_status(ctx, MemberStatus::Dead);
            }
            executor.stop_accepting_tasks();
        }
    }

    pub fn is_saying_goodbye(&self) -> bool {
        matches!(self.phase, Phase::SayingGoodbye)
    }

    pub fn finish_leaving(&mut self, ctx: &mut Context) {
        if self.is_saying_goodbye() {
            self.phase = Phase::Gone;
            ctx.emit(Effect::Left);
        }
    }

    fn time_left(&self, ctx: &Context) -> Option<Duration> {
        match &self.phase {
            Phase::Staying => None,
            Phase::Draining(draining) => Some(draining.time_for_work(ctx)),
            Phase::SayingGoodbye | Phase::Gone => Some(Duration::ZERO),
        }
    }

    pub fn has_run_out_of_time(&self) -> bool {
        self.stopped_work.is_some()
    }

    /// Returns how far the drain has got, or `None` unless the node is draining or has left.
    pub fn report(
        &self,
        ctx: &Context,
        peers: &Peers,
        replicator: &Replicator,
        executor: &Executor,
    ) -> Option<DrainReport> {
        let time_left = self.time_left(ctx)?;
        let Work { retryable_tasks, unretryable_tasks, actors, submitted_jobs } =
            self.stopped_work.unwrap_or_else(|| Work::of(executor, self.submitted_jobs));
        let draining = if let Phase::Draining(draining) = &self.phase { Some(draining) } else { None };
        let ready_since = draining.and_then(|it| it.ready_since);
        let is_stopped = self.stopped_work.is_some();
        Some(DrainReport {
            time_left,
            retryable_tasks,
            unretryable_tasks,
            actors,
            submitted_jobs,
            is_moving_job_records: ready_since
                .is_some_and(|since| !replicator.are_job_records_copied(ctx, peers, since)),
            needed_workers: if is_stopped { executor.attached_worker_count() } else { executor.idle_worker_count() },
            undelivered_results: ctx.undelivered_results().count(),
            keepers_of_results: self.left_results.complete_keepers(ctx),
            undelivered_stops: left_stops::undelivered_count(ctx),
            bytes_to_move: replicator.shortfall().to_move,
            last_copy_bytes: replicator.shortfall().last_copies,
            longest_copy: replicator.longest_promising_push(ctx.now()),
            deadline_in: draining
                .and_then(|it| it.deadline)
                .map(|it| it.leave_at - ctx.real_now())
                .or(self.is_due.then_some(Duration::ZERO)),
            abandoned_workers: self.abandoned_workers.unwrap_or(0),
            is_complete: peers.membership().own().has_drained(),
        })
    }

    pub fn check_invariants(&self, peers: &Peers) {
        let status = peers.membership().own().status;
        let is_published = match self.phase {
            Phase::Staying => status <= MemberStatus::Degraded,
            Phase::Draining(_) => status == MemberStatus::Draining,
            Phase::SayingGoodbye | Phase::Gone => status == MemberStatus::Dead,
        };
        assert!(is_published, "a node's status does not match its drain: {status:?} in {:?}", self.phase);
    }
}

impl Draining {
    fn time_for_work(&self, ctx: &Context) -> Duration {
        let by_deadline = self.deadline.map_or(Duration::MAX, |it| it.stop_work_at - ctx.real_now());
        by_deadline.min(self.stop_work_at - ctx.now())
    }

    /// Sends `Leaving` once to each healthy co-holder, and returns whether all of those co-holders have answered.
    fn tell_co_holders(&mut self, ctx: &mut Context, peers: &Peers, replicator: &Replicator) -> bool {
        let mut all_have_answered = true;
        for node in replicator.co_holders() {
            if peers.is_healthy(ctx, node) && peers.member(node).is_some() {
                all_have_answered &= *self.co_holders_told.entry(node).or_insert_with(|| {
                    ctx.send_to_node(node, NodeToNode::Leaving(peers.membership().own().clone()));
                    false
                });
            }
        }
        all_have_answered
    }
}

/// A result is safest with its owner, since nothing replaces a keeper that crashes.
fn is_delivering_results(ctx: &Context, peers: &mut Peers, awaits_silent_owners: bool) -> bool {
    let gone_from = if awaits_silent_owners { Health::Dead } else { Health::GivenUp };
    let owners: Set<OwnerId> = ctx.owners_of_undelivered_results().collect();
    owners.iter().for_each(|&owner| peers.watch(ctx, owner));
    owners.into_iter().any(|owner| peers.health(ctx, owner) < gone_from)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::node::replicator::Replica;
    use crate::node::store::{Admission, ReplyTo, Store, StripeId};
    use crate::node::testing::{attempt, cluster_with, effects, member, node, output, sent_to_nodes};
    use crate::protocol::message::{PushOrigin, RequestId};
    use crate::protocol::timing::RETRY_REPAIR_AFTER;

    /// A draining node that has no tasks, and holds the second replica of one result of `node(1)`.
    struct Fixture {
        ctx: Context,
        cluster: Cluster,
        replicator: Replicator,
        executor: Executor,
        drain: Drain,
    }

    impl Fixture {
        fn new() -> Self {
            let (mut ctx, mut cluster) = cluster_with([node(1)]);
            let (mut store, mut replicator, mut drain) = (Store::default(), Replicator::default(), Drain::default());
            let replica = Replica { stripe: StripeId { attempt_id: attempt(0), indices: 0..1 }, segment: output(0, 1) };
            let (peers, id) = (cluster.peers_mut(), RequestId(1));
            replicator.on_push(
                &mut ctx,
                peers,
                &mut store,
                (node(1), id),
                replica,
                PushOrigin::Commit { is_recomputable: false },
            );
            replicator.on_admission_decided(&mut ctx, peers, &store, ReplyTo::Push(node(1), id), Admission::Admitted);
            let mut executor = Executor::new(ctx.member());
            drain.begin(&mut ctx, &mut cluster, &mut replicator, &mut executor, Duration::ZERO);
            sent_to_nodes(&mut ctx);
            Self { ctx, cluster, replicator, executor, drain }
        }

        fn leaves_at_next_tick(&mut self) -> bool {
            self.replicator.assess(&mut self.ctx, self.cluster.peers_mut());
            let runs = &mut Runs::default();
            self.drain.tick(&mut self.ctx, &mut self.cluster, &mut self.replicator, &mut self.executor, runs);
            self.drain.finish_leaving(&mut self.ctx);
            self.drain.check_invariants(self.cluster.peers());
            effects(&mut self.ctx).iter().any(|effect| matches!(effect, Effect::Left))
        }

        fn co_holder_answers(&mut self, incarnation: u32, status: MemberStatus) {
            let state = MemberState::new(member(node(1)), incarnation, status);
            self.drain.on_leaving_noted(&mut self.ctx, &mut self.cluster, node(1), state);
        }
    }

    #[test]
    fn a_node_leaves_only_after_its_co_holder_has_answered_and_has_verified_its_replica() {
        let mut fixture = Fixture::new();
        assert!(!fixture.leaves_at_next_tick() && !fixture.leaves_at_next_tick());
        assert!(matches!(sent_to_nodes(&mut fixture.ctx)[..], [(_, NodeToNode::Leaving(_))]));
        fixture.co_holder_answers(0, MemberStatus::Alive);
        for is_complete in [false, true] {
            assert!(!fixture.leaves_at_next_tick());
            assert!(matches!(sent_to_nodes(&mut fixture.ctx)[..], [(_, NodeToNode::VerifyReplicas { .. })]));
            fixture.replicator.on_replicas_verified(&fixture.ctx, node(1), is_complete);
            assert_eq!(fixture.leaves_at_next_tick(), is_complete);
            for _ in 0..RETRY_REPAIR_AFTER.div_duration_f32(TICK) as u32 {
                fixture.ctx.advance_clock(fixture.ctx.real_now() + TICK);
            }
        }
    }

    #[test]
    fn a_node_stays_if_its_co_holder_is_draining_too_unless_the_machine_is_shutting_down() {
        let mut fixture = Fixture::new();
        fixture.co_holder_answers(MemberState::FIRST_DRAINING_INCARNATION, MemberStatus::Draining);
        assert!(!fixture.leaves_at_next_tick());
        let Fixture { ctx, cluster, replicator, executor, drain } = &mut fixture;
        drain.begin_for_shutdown(ctx, cluster, replicator, executor);
        assert!(fixture.leaves_at_next_tick());
    }
}
