//! Speculative execution, and attempts on nodes or workers that have fallen silent.
//!
//! An attempt on a node that has been given up on, or has died, is abandoned. Until then a suspect or degraded node is only
//! asked to hand back what it has not started. The exceptions are an idempotent task, and a result that has long been
//! unsaved. Such an attempt is a *straggler*: it stays in flight, and another is queued without spending a retry.

use std::cmp::Reverse;
use std::sync::Arc;
use std::time::Duration;

use super::Tasks;
use super::silent_sources::Silence;
use super::state::in_flight::AttemptInFlight;
use super::state::table::{Task, TaskState};
use crate::owner::objects::Objects;
use crate::owner::placement::{Placement, quarantine};
use crate::owner::session::Context;
use crate::protocol::failure::Failure;
use crate::protocol::ids::{AttemptId, NodeId, RecordId};
use crate::protocol::member::{Health, MemberState, MemberStatus};
use crate::protocol::message::{AttemptReport, AttemptResult, OutputBody, OwnerToNode, TaskOutput};
use crate::protocol::progress::Repeat;
use crate::protocol::replica_locations::ReplicaLocations;
use crate::protocol::task::Kind;
use crate::protocol::timing::GIVE_UP_AFTER;

/// A degraded node may answer this process well, and yet be very slow, or unable to fetch inputs or replicate results.
fn is_unreliable(ctx: &Context, node: NodeId) -> bool {
    let has_alternative = || ctx.cluster().known_nodes().any(|other| ctx.is_usable(other));
    ctx.health(node) != Health::Healthy
        || (ctx.cluster().status(node) == Some(MemberStatus::Degraded) && has_alternative())
}

fn stored_locations(result: &AttemptResult) -> Option<&ReplicaLocations> {
    match result {
        AttemptResult::Succeeded(TaskOutput { body: OutputBody::Stored(locations), .. }) => Some(locations),
        _ => None,
    }
}

impl Tasks {
    pub fn on_node_health_changed(&mut self, ctx: &mut Context, objects: &mut Objects, placement: &mut Placement) {
        placement.tasks_tied_to_expired_nodes(ctx).for_each(|serial| objects.mark_for_gc(ctx.own_record(serial)));
        self.resume_sources_that_answer(ctx, objects, placement);
        self.to_advance.extend(self.blocked_on_silent_nodes.drain());
        if ctx.has_no_node() || !self.in_flight.nodes().any(|node| is_unreliable(ctx, node)) {
            return;
        }
        for node in self.in_flight.nodes().filter(|&node| ctx.is_given_up(node)).collect::<Vec<_>>() {
            self.mark_unacknowledged_attempts(ctx, node, false);
        }
        let mut affected: Vec<_> =
            self.in_flight.iter().filter(|(_, attempt)| is_unreliable(ctx, attempt.node)).collect();
        // Each task goes to the front of its queue, so the latest task is handled first.
        affected.sort_unstable_by_key(|(serial, _)| Reverse(*serial));
        for (serial, attempt) in affected {
            let id = ctx.own_record(serial);
            if self.in_flight.contains(attempt.attempt_id(id)) {
                self.replace_unreliable_attempt(ctx, objects, placement, id, attempt);
            }
        }
    }

    fn replace_unreliable_attempt(
        &mut self,
        ctx: &mut Context,
        objects: &mut Objects,
        placement: &mut Placement,
        id: RecordId,
        attempt: AttemptInFlight,
    ) {
        let (attempt_id, node) = (attempt.attempt_id(id), attempt.node);
        if attempt.is_unsent {
            let report = AttemptReport::new(attempt_id, AttemptResult::NotStarted);
            return self.on_attempt_ended(ctx, objects, placement, node, report);
        }
        if ctx.health(node) == Health::GivenUp
            && ctx.may_be_alive(node)
            && self.keep_if_source(ctx, objects, placement, attempt_id, Silence::Node)
        {
            return;
        }
        let task = &self.table[id];
        // If an unacknowledged retry cost a retry, one fault could spend them all: a partition round this process, or the
        // loss of a machine with several nodes. A task that hangs or kills its node still pays, since that node has
        // acknowledged it.
        let is_unstarted_retry = attempt.is_unacknowledged && (attempt.is_straggler || task.has_spent_a_retry());
        // An operator's drain is not the task's fault, so a task that may run twice at all spends no retry.
        let was_drained =
            task.template.retries > 0 && ctx.cluster().member_state(node).is_some_and(MemberState::has_begun_to_drain);
        let has_drained = ctx.cluster().member_state(node).is_some_and(MemberState::has_drained);
        // A silence destroys nothing, so it must not use up the retries on which a saved object depends.
        let is_silent_rerun = ctx.health(node) == Health::GivenUp && self.is_wanted_rerun(objects, id);
        // On a node that answers, a second attempt is worth making only if it can run elsewhere, and a third never is.
        let has_other_node = placement.has_other_node(&task.template, node);
        let may_speculate = has_other_node && self.in_flight.of(id.serial).len() < 2;
        // Each attempt may bring down its node, so a task has no more at once than it could have one after another.
        let has_attempt_left = task.may_retry() && self.in_flight.of(id.serial).len() <= task.retries_left as usize;
        let may_run_twice = has_attempt_left && (task.template.is_idempotent || attempt.is_result_stalled);
        if task.template.kind != Kind::Method && ctx.health(node) >= Health::GivenUp && !has_drained {
            quarantine(&mut self.table[id].template, node, Duration::ZERO);
        }
        let task = &self.table[id];
        match (ctx.health(node), task.template.kind) {
            (Health::Healthy, _) if !may_speculate => {}
            // The calls to one actor are abandoned together, in `calls`.
            (_, Kind::Method) => {}
            // A constructor can wait, since its callers are told that it is unavailable. `actors` decides on a restart.
            (Health::GivenUp, Kind::Actor) => {}
            (Health::GivenUp | Health::Dead, Kind::Function)
                if (is_unstarted_retry || was_drained || is_silent_rerun) && !task.is_cancelled =>
            {
                self.abandon(ctx, objects, placement, attempt_id);
                self.try_again(ctx, objects, placement, id);
            }
            (Health::GivenUp | Health::Dead, _) => self.give_up_on_attempt(ctx, objects, placement, attempt_id, node),
            _ if attempt.is_straggler => {}
            (health, Kind::Function) if may_run_twice => {
                if health == Health::Suspect {
                    quarantine(&mut self.table[id].template, node, Duration::ZERO);
                }
                self.speculate(ctx, objects, placement, attempt_id)
            }
            (_, Kind::Function) => {
                if has_other_node {
                    ctx.send_to_node(node, OwnerToNode::RecallIfUnstarted(attempt_id));
                }
                self.advance(ctx, objects, placement, id);
            }
            _ => {}
        }
    }

    /// Abandons an attempt whose node is lost, and spends a retry on another.
    pub fn give_up_on_attempt(
        &mut self,
        ctx: &mut Context,
        objects: &mut Objects,
        placement: &mut Placement,
        attempt_id: AttemptId,
        node: NodeId,
    ) {
        self.expect_predecessor(attempt_id);
        self.abandon(ctx, objects, placement, attempt_id);
        self.retry_or_fail(ctx, objects, placement, attempt_id.record, Failure::NodeDied(node), true);
    }

    pub fn on_result_stalled(
        &mut self,
        ctx: &mut Context,
        objects: &mut Objects,
        placement: &mut Placement,
        attempt_id: AttemptId,
    ) {
        let attempt = self.in_flight.mark_result_stalled(attempt_id);
        if let Some(attempt) = attempt.filter(|it| !ctx.has_no_node() && is_unreliable(ctx, it.node)) {
            self.replace_unreliable_attempt(ctx, objects, placement, attempt_id.record, attempt);
        }
    }

    /// For a node that has died, call this before the channel to it is dropped.
    pub fn mark_unacknowledged_attempts(&mut self, ctx: &mut Context, node: NodeId, is_dead: bool) {
        // Only an attempt that is about to be replaced is taken. `actors` decides what becomes of a constructor.
        let is_lost = ctx.health(node) >= Health::GivenUp || is_dead;
        let is_function = |id| self.table.get(id).is_some_and(|task| task.template.kind == Kind::Function);
        ctx.take_back_unsent(node, |it| is_lost && is_function(it.record) && self.in_flight.mark_unsent(it));
        ctx.unacknowledged_attempts(node).into_iter().for_each(|it| self.in_flight.mark_unacknowledged(it));
    }

    /// An idempotent attempt whose worker is suspect is a straggler. Any attempt is abandoned once its node has given up on that worker.
    pub fn on_worker_frozen(
        &mut self,
        ctx: &mut Context,
        objects: &mut Objects,
        placement: &mut Placement,
        attempt_id: AttemptId,
        is_given_up: bool,
    ) {
        let Some(&AttemptInFlight { is_straggler, .. }) = self.in_flight.get(attempt_id) else { return };
        self.on_slot_released(ctx, placement, attempt_id);
        if is_given_up && self.keep_if_source(ctx, objects, placement, attempt_id, Silence::Worker) {
            return;
        }
        if is_given_up && self.is_wanted_rerun(objects, attempt_id.record) {
            self.abandon(ctx, objects, placement, attempt_id);
            self.put_off_rerun(ctx, objects, placement, attempt_id.record);
        } else if is_given_up {
            let reason = format!("it stopped answering for {GIVE_UP_AFTER:?}. Something may have paused or traced it");
            self.abandon(ctx, objects, placement, attempt_id);
            self.retry_or_fail(ctx, objects, placement, attempt_id.record, Failure::WorkerCrashed { reason }, true);
        } else if self.allows_speculation(attempt_id.record)
            && self.table[attempt_id.record].may_retry()
            && !is_straggler
        {
            self.speculate(ctx, objects, placement, attempt_id);
        }
    }

    fn speculate(&mut self, ctx: &mut Context, objects: &mut Objects, placement: &mut Placement, straggler: AttemptId) {
        // No other attempt may add to a stream while its source is in flight.
        if self.source_of_stream(straggler.record) != Some(straggler.attempt) {
            self.mark_straggler(straggler, Repeat::Straggler);
            self.try_again(ctx, objects, placement, straggler.record);
        }
    }

    /// Whether to ignore a failure, and wait for the task's other attempts. An attempt can fail just because another has
    /// taken a name or a lock, or has the only node that suits it. The task is retried as usual if those are given up on.
    /// Once a stream has an item, its source decides how it ends.
    pub(super) fn may_other_attempt_succeed(&self, ctx: &Context, id: RecordId) -> bool {
        let is_worth_waiting_for = |attempt: &AttemptInFlight| {
            !attempt.is_straggler || ctx.cluster().status(attempt.node) != Some(MemberStatus::Degraded)
        };
        let (task, others) = (&self.table[id], self.in_flight.of(id.serial));
        task.may_retry()
            && self.source_of_stream(id).is_none()
            && !others.is_empty()
            && others.iter().all(is_worth_waiting_for)
    }

    /// No further attempt can start. That fails the task only if it has no attempt in flight which may still succeed.
    pub(super) fn fail_to_start(
        &mut self,
        ctx: &mut Context,
        objects: &mut Objects,
        placement: &mut Placement,
        id: RecordId,
        failure: Arc<Failure>,
    ) {
        let is_in_flight = |attempt| self.in_flight.contains(AttemptId { record: id, attempt });
        let is_streaming = self.source_of_stream(id).is_some_and(is_in_flight);
        if self.table[id].template.kind == Kind::Function && (is_streaming || self.may_other_attempt_succeed(ctx, id)) {
            self.table[id].set_state(TaskState::Placed);
            if is_streaming {
                self.forget_missing_items(objects, id, 0);
            }
            self.set_blocked_by(ctx, objects, id, None);
            self.advance(ctx, objects, placement, id);
        } else {
            self.fail(ctx, objects, placement, id, failure);
        }
    }

    /// A node behind a one-way partition can still report a result, although nobody can read that result from it.
    pub(super) fn is_speculative_attempt_better(
        &self,
        ctx: &Context,
        attempt_id: AttemptId,
        result: &AttemptResult,
    ) -> bool {
        let Some(locations) = stored_locations(result) else { return false };
        self.in_flight.get(attempt_id).is_some_and(|attempt| attempt.is_straggler)
            && self.source_of_stream(attempt_id.record.task()) != Some(attempt_id.attempt)
            && !locations.is_all_held_by(|node| ctx.health(node) == Health::Healthy)
    }

    /// Turns a result into a failure if its node found nobody to take a second replica, and is silent itself. The result is
    /// accepted unless its task is idempotent, because the node replicates it as soon as it can reach another node.
    pub(super) fn refuse_if_unreplicated(
        &self,
        ctx: &mut Context,
        objects: &mut Objects,
        attempt_id: AttemptId,
        result: AttemptResult,
    ) -> AttemptResult {
        let Some(locations) = stored_locations(&result) else { return result };
        let node = locations.home;
        let has_one_replica = locations.moved_holdings().any(|(_, holders)| holders[..] == [node]);
        let may_run_again = |task: &Task| task.template.allows_speculation() && task.retries_left > 0;
        let is_at_risk = has_one_replica && ctx.health(node) != Health::Healthy && self.in_flight.contains(attempt_id);
        if !is_at_risk || !self.table.get(attempt_id.record).is_some_and(may_run_again) {
            return result;
        }
        objects.discard_result(ctx, attempt_id, result);
        AttemptResult::Failed { failure: Failure::NodeDied(node), retryable: true }
    }
}
