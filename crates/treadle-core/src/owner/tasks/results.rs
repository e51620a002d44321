//! What a node's report on an attempt means for the attempt's task.

use std::sync::Arc;

use super::repeats::repeat_after;
use super::retries::{move_to_larger_node, release_source};
use super::state::call_queues::DroppedCalls;
use super::{Task, TaskEvent, Tasks};
use crate::owner::objects::Objects;
use crate::owner::placement::{Placement, release_from_quarantine};
use crate::owner::session::Context;
use crate::protocol::failure::Failure;
use crate::protocol::groups::group_removed;
use crate::protocol::ids::{AttemptId, NodeId, RecordId};
use crate::protocol::message::{AttemptReport, AttemptResult, ErrorItem, OutputBody, TaskOutput};
use crate::protocol::task::{Fate, Kind, Strategy};
use crate::protocol::timing::TICK;

/// A task that has been handed back this often stops looking for a fit node, because every node may be unfit.
const MOST_HAND_BACKS: u8 = 64;

impl Tasks {
    pub fn on_attempt_ended(
        &mut self,
        ctx: &mut Context,
        objects: &mut Objects,
        placement: &mut Placement,
        node: NodeId,
        report: AttemptReport,
    ) {
        if let Some(repeat) = repeat_after(&report).filter(|_| report.attempt_id.record.item == 0) {
            self.note_possible_start(report.attempt_id, repeat);
        }
        let AttemptReport { attempt_id, result, took, borrower, calls_kept, error_item, .. } = report;
        let (id, ends_in_error) = (attempt_id.record, error_item.is_some());
        self.note_if_stopped(attempt_id, &result, borrower);
        if let Some(worker) = borrower
            && !(matches!(result, AttemptResult::Succeeded(_)) && !ends_in_error && self.in_flight.contains(attempt_id))
            && self.table.get(id).is_some_and(Task::is_unfinished)
        {
            self.former_workers.add(ctx, id, worker);
        }
        if self.is_speculative_attempt_better(ctx, attempt_id, &result) {
            objects.discard_result(ctx, attempt_id, result);
            self.abandon(ctx, objects, placement, attempt_id.task());
            return self.try_again(ctx, objects, placement, id.task());
        }
        if id.item > 0 {
            return self.on_item(ctx, objects, placement, attempt_id, result);
        }
        let result = self.heed_memory_kills(attempt_id, result);
        let result = match self.refuse_if_unreplicated(ctx, objects, attempt_id, result) {
            AttemptResult::Hindered { error, retryable, is_name_taken }
                if !(self.is_wanted_rerun(objects, id) || (is_name_taken && self.may_await_predecessor(id))) =>
            {
                AttemptResult::Failed { failure: Failure::Raised(error), retryable }
            }
            result => result,
        };
        let after = matches!(result, AttemptResult::InputMissing(_)).then_some(id.serial);
        let dropped = calls_kept.as_deref().map(|kept| DroppedCalls { after, kept });
        let yielded = self.in_flight.get(attempt_id).map(|attempt| attempt.yielded).unwrap_or_default();
        let has_released_arguments = self.in_flight.get(attempt_id).is_some_and(|it| it.has_released_arguments);
        objects.report_when_awaited(attempt_id.record, false);
        if self.remove_attempt(ctx, placement, attempt_id, took).is_none() {
            self.unwanted_reruns.remove(attempt_id);
            if let Some((actor, dropped)) = self.calls.take_withdrawn(attempt_id).zip(dropped) {
                self.take_back_calls(ctx, objects, placement, actor, dropped);
            }
            return objects.discard_result(ctx, attempt_id, result);
        }
        // The task's code has run, so its inputs were within reach, and a later miss begins a new outage.
        if matches!(
            result,
            AttemptResult::Failed { failure: Failure::Raised(_), .. }
                | AttemptResult::Interrupted { .. }
                | AttemptResult::Hindered { .. }
        ) {
            self.partitions.end_outage_of_task(id.serial);
        }
        if let Some(worker) = borrower {
            if !has_released_arguments {
                self.pin_arguments(ctx, objects, attempt_id, worker.into());
            }
            if self.table[id].template.kind == Kind::Actor {
                self.events.push_back(TaskEvent::ConstructorRanIn(id, worker));
            }
        }
        if let Some(took) = took {
            placement.note_run_time(self.table[id].template.function, took);
        }
        if let Some((actor, dropped)) = self.table[id].target.actor().zip(dropped) {
            self.take_back_calls(ctx, objects, placement, actor, dropped);
        }
        if matches!(result, AttemptResult::Hindered { .. }) && !self.is_wanted_rerun(objects, id) {
            self.await_predecessor(ctx, id, borrower);
        }
        let fate = match result {
            AttemptResult::Failed { failure: Failure::Raised(_), .. } => Some(Fate::Raised),
            AttemptResult::Failed { .. } => Some(Fate::Lost),
            _ => (took.is_some() || borrower.is_some()).then_some(Fate::Lost),
        };
        if ends_in_error && objects[id].is_pending() && self.may_other_attempt_succeed(ctx, id) {
            self.discard_held_items(ctx, objects, attempt_id);
            objects.discard_result(ctx, attempt_id, result);
        } else if let Some(result) = self.on_end_of_run(ctx, objects, placement, attempt_id, yielded, result) {
            if error_item == Some(ErrorItem::Hindered) && objects[id].is_pending() {
                self.forget_item(objects, RecordId { item: yielded.count, ..id });
            }
            self.act_on_result(ctx, objects, placement, node, attempt_id, result);
        }
        let is_undecided = |task: &Task| task.template.has_fates() && objects[id].is_pending();
        if let Some(fate) = fate.filter(|_| self.table.get(id).is_some_and(is_undecided)) {
            self.losers.insert(attempt_id, fate);
        }
    }

    /// Accepts an attempt's result, or retries or fails the attempt's task. The attempt was in flight until now.
    fn act_on_result(
        &mut self,
        ctx: &mut Context,
        objects: &mut Objects,
        placement: &mut Placement,
        node: NodeId,
        attempt_id: AttemptId,
        result: AttemptResult,
    ) {
        crate::dbg(format!("r:{}", crate::head(&result)), 1);
        let id = attempt_id.record;
        let may_be_this_attempts_alone = matches!(
            result,
            AttemptResult::Failed { failure: Failure::Raised(_) | Failure::WorkerCrashed { .. }, .. }
                | AttemptResult::Failed { failure: Failure::OutOfMemory { .. }, retryable: false }
                | AttemptResult::NodeUnfit { failure: Failure::OutOfMemory { .. }, .. }
        );
        if may_be_this_attempts_alone && self.may_other_attempt_succeed(ctx, id) {
            return;
        }
        let task = &mut self.table[id];
        let (kind, is_rerun) = (task.template.kind, !objects[id].is_pending());
        if matches!(result, AttemptResult::Succeeded(_)) {
            self.suspect_children.on_returned(&task.template);
            if kind == Kind::Function {
                release_from_quarantine(&mut task.template);
            }
        }
        match (result, task.target.actor()) {
            (AttemptResult::Succeeded(output), _) if kind == Kind::Actor => {
                self.on_constructed(ctx, objects, attempt_id, output);
                self.events.push_back(TaskEvent::ActorConstructed(node, attempt_id));
            }
            (AttemptResult::Succeeded(output), _) if is_rerun => {
                self.on_rerun_succeeded(ctx, objects, placement, attempt_id, output)
            }
            (AttemptResult::Succeeded(output), _) => {
                task.digest = output.digest;
                let state = objects.accept_output(ctx, attempt_id, output);
                self.resolve(ctx, objects, id, state);
                self.finish(ctx, objects, placement, id, true);
            }
            // The task has run to its end, and its result has waited for room. Another attempt would only repeat its effects.
            (AttemptResult::Failed { failure, .. }, _) if failure.is_lack_of_room() => {
                self.prefer_other_nodes(ctx, placement, id, node);
                if !self.may_other_attempt_succeed(ctx, id) {
                    let failure = if self.table[id].counts_for_room { self.room.explain(failure) } else { failure };
                    self.retry_or_fail(ctx, objects, placement, id, failure, false);
                }
            }
            // This attempt is a rerun that has exceeded its timeout. The task ended in time when it first ran, so a
            // slow machine is likelier than a hang. The rerun is therefore tried again, because failing it would lose
            // the object.
            (AttemptResult::Failed { failure: Failure::TimedOut(limit), .. }, _)
                if kind == Kind::Function && (is_rerun || task.template.replaces.is_some()) =>
            {
                Arc::make_mut(&mut task.template).timeout = Some(limit.saturating_mul(2));
                self.put_off_rerun(ctx, objects, placement, id);
            }
            (
                AttemptResult::Failed { failure: Failure::OutOfMemory { .. }, .. }
                | AttemptResult::NodeUnfit { failure: Failure::OutOfMemory { .. }, .. },
                _,
            ) if kind == Kind::Function
                && task.template.retries > 0
                && move_to_larger_node(ctx, task, id.serial, node) =>
            {
                self.try_again(ctx, objects, placement, id);
            }
            (AttemptResult::Failed { failure, .. }, _)
                if kind == Kind::Function
                    && (is_rerun || task.template.replaces.is_some() || task.template.serves_rerun.is_some())
                    && task.template.retries > 0
                    && failure == group_removed() =>
            {
                self.try_again(ctx, objects, placement, id)
            }
            (AttemptResult::Failed { failure, retryable }, _) => {
                self.retry_or_fail(ctx, objects, placement, id, failure, retryable)
            }
            (AttemptResult::Interrupted { error, retryable, by, has_started }, _) => {
                let may_run_again = task.template.retries > 0 || !has_started;
                if may_run_again && self.park_interrupted_task(ctx, objects, id, *by) {
                    self.try_again(ctx, objects, placement, id);
                } else {
                    self.retry_or_fail(ctx, objects, placement, id, Failure::Raised(error), retryable);
                }
            }
            (AttemptResult::Hindered { .. }, _) => {
                if !self.is_wanted_rerun(objects, id) {
                    // It stays parked until its predecessor has gone.
                    self.parked.back_off_further(ctx.now(), id.serial);
                    return self.try_again(ctx, objects, placement, id);
                }
                self.prefer_other_nodes(ctx, placement, id, node);
                self.put_off_rerun(ctx, objects, placement, id);
            }
            (AttemptResult::InputMissing(miss) | AttemptResult::InputMissingOutOfOrder(miss), _) => {
                self.on_input_missing(ctx, objects, placement, id, node, miss);
            }
            (AttemptResult::ActorGone { may_have_run }, Some(actor)) => {
                objects.unread_errors_mut().on_actor_gone(id, may_have_run);
                self.calls.on_instance_gone(actor, id.serial, may_have_run);
            }
            (AttemptResult::ActorGone { .. }, None) => self.events.push_back(TaskEvent::ConstructorExited(id)),
            (AttemptResult::NodeUnfit { failure, retryable }, _) => {
                // A task that was killed for memory may have run for long, so it gets only a few such tries.
                let cost = if matches!(failure, Failure::OutOfMemory { .. }) { MOST_HAND_BACKS / 8 } else { 1 };
                task.spillbacks = task.spillbacks.saturating_add(cost);
                let may_move = matches!(task.template.strategy, Strategy::OnNode { soft: true, .. })
                    || placement.has_other_node(&task.template, node);
                if may_move && task.spillbacks < MOST_HAND_BACKS {
                    self.act_on_result(ctx, objects, placement, node, attempt_id, AttemptResult::NoWorker);
                } else if self.is_wanted_rerun(objects, id) {
                    self.prefer_other_nodes(ctx, placement, id, node);
                    self.put_off_rerun(ctx, objects, placement, id);
                } else if retryable || !self.may_other_attempt_succeed(ctx, id) {
                    self.retry_or_fail(ctx, objects, placement, id, failure, retryable);
                }
            }
            // The node may no longer have the task's bundle, and the group's creator has yet to say so.
            (AttemptResult::NoWorker, _) if task.template.resources.bundle.is_some() => {
                placement.exclude(&task.template, node, ctx.now() + TICK);
                self.try_again(ctx, objects, placement, id);
            }
            (AttemptResult::NoWorker, _) => {
                // A node that can start no worker is unavailable, which is when a soft affinity gives way.
                if matches!(task.template.strategy, Strategy::OnNode { soft: true, .. }) {
                    Arc::make_mut(&mut task.template).strategy = Strategy::Default;
                }
                self.prefer_other_nodes(ctx, placement, id, node);
                self.try_again(ctx, objects, placement, id);
            }
            (AttemptResult::NotStarted, _) => {
                task.spillbacks = task.spillbacks.saturating_add(1);
                if !self.in_flight.has_any(id.serial) {
                    self.untie(ctx, objects, placement, &[id]);
                }
                self.try_again(ctx, objects, placement, id);
            }
        }
    }

    /// A constructor stays unfinished while its actor lives, and keeps its arguments for as long as it may be restarted.
    fn on_constructed(&mut self, ctx: &mut Context, objects: &mut Objects, attempt_id: AttemptId, output: TaskOutput) {
        let id = attempt_id.record;
        if objects[id].is_pending() {
            let state = objects.accept_output(ctx, attempt_id, output);
            self.resolve(ctx, objects, id, state);
        } else {
            objects.discard_result(ctx, attempt_id, AttemptResult::Succeeded(output));
        }
        release_source(ctx, objects, self.parked.forget(id.serial));
        self.table.mark_constructed(id);
        self.wake_submitters_if_room(ctx);
        if self.table[id].retries_left == 0
            && let Some(dependencies) = self.table.drop_arguments(id)
        {
            objects.stop_keeping_alive(ctx, &dependencies.nested);
            if let Some(list) = dependencies.input_list() {
                self.input_lists.remove_user(ctx, objects, list);
                self.input_lists.release(ctx, objects, list);
            }
        }
    }

    /// A rerun's result is accepted only if it has the same bytes as the first, and is still needed.
    fn on_rerun_succeeded(
        &mut self,
        ctx: &mut Context,
        objects: &mut Objects,
        placement: &mut Placement,
        attempt_id: AttemptId,
        output: TaskOutput,
    ) {
        let id = attempt_id.record;
        let is_same = output.digest == self.table[id].digest;
        let is_whole = !matches!(output.body, OutputBody::Restored);
        if is_same && is_whole && (objects.unavailable().contains(id) || objects[id].lacks_wanted_pieces()) {
            objects.accept_recomputed_output(ctx, id, attempt_id, output);
        } else {
            objects.discard_result(ctx, attempt_id, AttemptResult::Succeeded(output));
        }
        if !is_whole {
            // A stripe that has been lost since the rerun was sent has not been searched for.
            objects.set_search_result(id, None);
        }
        self.finish(ctx, objects, placement, id, is_same);
        objects.examine_soon(id);
    }
}
