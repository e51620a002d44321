//! The steps that the executor takes in each poll to give tasks to workers. `schedule` declares their order.

use std::mem;
use std::time::Duration;

use super::actor_host::{MissedCall, ReadyCalls};
use super::clients::Client;
use super::tasks::Task;
use super::{Executor, ExecutorEvent};
use crate::BUDGET;
use crate::node::context::Context;
use crate::node::reader::send_ahead_if_bulk;
use crate::protocol::ids::{AttemptId, OwnerId};
use crate::protocol::message::{
    AttemptReport, AttemptResult, Execution, InputPieces, NodeToOwner, RetirePolicy, StreamId,
};
use crate::protocol::task::Kind;
use crate::protocol::time::Time;
use crate::protocol::timing::{EXTRA_SLOT_DELAY, TICK};
use crate::protocol::wire::Blobs;

impl Executor {
    pub fn grants_due_at(&self, now: Time) -> Option<Time> {
        self.scheduler.due_at(now)
    }

    /// Gives slots and workers to the tasks that the scheduler chooses.
    pub fn grant_slots(&mut self, ctx: &mut Context) {
        if !self.scheduler.start_round_if_due(ctx.now()) {
            return;
        }
        let mut budget = BUDGET;
        while let Some(attempt_id) = self.scheduler.choose_next(ctx, &self.tasks, &self.workers) {
            let task = &self.tasks[attempt_id];
            if task.may_spill_back && !self.scheduler.has_regular_slot_for(task.resources()) {
                self.backpressure.signal_busy(ctx, attempt_id.record.owner, task.resources(), Duration::ZERO);
                self.end_task(ctx, attempt_id, AttemptResult::NotStarted);
            } else if self.installations.is_needed_by(task) {
                self.wait_for_packages(ctx, attempt_id);
            } else {
                self.start_task(ctx, attempt_id);
            }
            budget -= 1;
            if budget == 0 {
                self.scheduler.mark_dirty();
                break;
            }
        }
        while let Some(attempt_id) = self.tasks.next_to_prefetch(ctx) {
            self.fetch_inputs(ctx.now(), attempt_id);
        }
        self.answer_creators(ctx, false);
        self.backpressure.check_all_again();
        self.signal_available(ctx);
    }

    fn signal_available(&mut self, ctx: &mut Context) {
        let job_of = |owner| self.clients.get(&owner).and_then(Client::job);
        self.backpressure.signal_available(ctx, |ctx, owner, resources| {
            job_of(owner).is_none_or(|job| self.scheduler.could_start_at_once(ctx, job, resources))
        });
    }

    /// Takes a task out of its queue until its packages have been installed, and starts a worker to install them unless
    /// one is doing so already.
    fn wait_for_packages(&mut self, ctx: &mut Context, attempt_id: AttemptId) {
        let installer = self.installations.worker_for(&self.tasks[attempt_id]).unwrap_or_else(|| {
            let installer = self.start_worker_for(ctx, attempt_id);
            self.workers.begin_installing(installer);
            installer
        });
        self.scheduler.on_task_removed(attempt_id, &self.tasks[attempt_id]);
        self.installations.add_waiting(installer, attempt_id, &self.tasks[attempt_id]);
        self.tasks.await_packages(attempt_id, installer);
    }

    fn start_worker_for(&mut self, ctx: &mut Context, attempt_id: AttemptId) -> OwnerId {
        let task = &self.tasks[attempt_id];
        let worker = self.workers.start(ctx, task.job, &task.batch.template);
        self.events.push_back(ExecutorEvent::WorkerStarted(worker));
        worker
    }

    /// Grants a slot for the task, assigns it to an idle worker or a new one, and asks for its inputs.
    fn start_task(&mut self, ctx: &mut Context, first: AttemptId) {
        let Task { job, ref batch, .. } = self.tasks[first];
        let gpus = self.scheduler.gpus_for(&batch.template.resources);
        let idle = if self.scheduler.needs_new_worker(first) {
            None
        } else {
            self.workers.take_idle(ctx, job, &batch.template, &gpus)
        };
        if idle.is_none() && batch.template.kind == Kind::Function {
            self.scheduler.on_worker_started(ctx.now(), &self.tasks[first]);
        }
        // Each such task may leave behind a worker that the next one cannot use.
        if idle.is_none() && batch.template.is_stopped_by_a_kill() {
            self.workers.retire_surplus(ctx);
        }
        let worker = idle.unwrap_or_else(|| self.start_worker_for(ctx, first));
        self.warn_if_gpus_are_shared(ctx, job, &gpus);
        self.hurry_earlier_holders(ctx, &gpus);
        let assigned = self.scheduler.grant_slot(ctx, &self.tasks, first, worker);
        assigned.iter().for_each(|&attempt_id| self.tasks.assign(attempt_id, worker));
        self.workers.assign(worker, assigned, gpus);
        self.update_input_recipient(first);
        self.fetch_inputs(ctx.now(), first);
    }

    pub fn has_workers_to_feed(&self) -> bool {
        self.workers.has_dirty()
    }

    /// Sends each worker the tasks that are assigned to it, once the worker has attached and the tasks have their
    /// inputs.
    pub fn feed_workers(&mut self, ctx: &mut Context) {
        while let Some((worker, assigned)) = self.workers.next_ready(&self.tasks) {
            let task = &self.tasks[assigned[0]];
            self.workers.define_function(
                ctx,
                worker,
                task.function.as_ref().expect("an owner defines a function before it runs it"),
            );
            if let Some(timeout) = task.batch.template.timeout {
                self.workers.start_timeout(ctx.now(), worker, timeout);
            }
            if let Some(tenure) = task.batch.template.tenure.as_deref().filter(|_| task.batch.template.needs_tenure()) {
                self.workers.set_tenure(worker, tenure.clone());
            }
            if task.batch.template.kind == Kind::Actor {
                self.host_actor(ctx, assigned[0], worker);
            }
            self.execute(ctx, worker, &assigned);
        }
    }

    pub fn has_begun_to_hold(&self) -> bool {
        self.workers.has_begun_to_hold()
    }

    /// Whether some task could start now, but for its quarantine.
    pub fn holds_suspect_work(&mut self) -> bool {
        !self.workers.held(&self.tasks).is_empty()
    }

    /// Lets those tasks start. Returns the actors' constructors among them, each with its actor's probation.
    pub fn release_suspect_work(&mut self) -> Vec<(AttemptId, Duration)> {
        let mut constructors = Vec::new();
        for id in self.workers.held(&self.tasks) {
            for &attempt_id in &self.workers.get(id).expect("the worker was just listed").unsent {
                self.tasks.release_from_quarantine(attempt_id);
                let template = &self.tasks[attempt_id].batch.template;
                if let (Kind::Actor, Some(probation)) = (template.kind, template.probation()) {
                    constructors.push((attempt_id, probation));
                }
            }
            self.workers.mark_dirty(id);
        }
        constructors
    }

    pub fn runs_suspect_tasks(&self) -> bool {
        self.tasks.iter().any(|(_, task)| task.batch.template.is_suspect() && !task.is_held)
    }

    pub fn has_task(&self, attempt_id: AttemptId) -> bool {
        self.tasks.get(attempt_id).is_some()
    }

    /// Whether the actor that this attempt constructed is still here.
    pub fn hosts(&self, constructor: AttemptId) -> bool {
        self.actors.epoch_of(constructor.record) == Some(constructor.attempt)
    }

    fn host_actor(&mut self, ctx: &mut Context, constructor: AttemptId, worker: OwnerId) {
        let actor = constructor.record;
        if let Some(earlier_epoch) = self.actors.epoch_of(actor) {
            self.halt_actor(ctx, actor, earlier_epoch, RetirePolicy::Replaced);
        }
        self.workers.set_actor(worker, actor);
        self.actors.add(actor, constructor.attempt, worker, self.tasks[constructor].batch.template.name.clone());
        let until = self.leases.renew(ctx, actor.owner);
        ctx.send_to_owner(worker, NodeToOwner::LeaseUntil(until));
    }

    pub fn may_have_tasks_to_pipeline(&self) -> bool {
        self.may_pipeline
    }

    /// Sends the next tasks to the workers that are running their last short task, so that those workers never wait for
    /// the node. A worker hands back what it has not started if the task before it turns out to be long.
    pub fn pipeline_tasks(&mut self, ctx: &mut Context) {
        self.may_pipeline = false;
        // While several jobs have tasks queued, each slot must come free so that the jobs can take turns.
        let Some(job) = self.scheduler.only_job_with_queued_tasks() else { return };
        for worker in self.workers.on_their_last_task().collect::<Vec<_>>() {
            let Some(next) = self.scheduler.next_to_pipeline(ctx, &self.tasks, &self.workers, job, worker) else {
                continue;
            };
            if self.tasks[next].has_inputs() {
                let batch = self.scheduler.take_dispatch_batch(&self.tasks, next);
                self.execute(ctx, worker, &batch);
            } else {
                self.fetch_inputs(ctx.now(), next);
            }
        }
    }

    pub fn has_actors_to_feed(&self, ctx: &Context) -> bool {
        self.actors.has_dirty() || self.pacing.next_to_resume(ctx).is_some()
    }

    /// Sends each actor the calls that have their inputs and are next in their caller's order.
    pub fn feed_actors(&mut self, ctx: &mut Context) {
        self.resume_actors_whose_callers_caught_up(ctx);
        while let Some(ReadyCalls { worker, calls, awaiting_inputs, missed }) = self.actors.next_ready(&mut self.tasks)
        {
            awaiting_inputs.into_iter().for_each(|call| self.fetch_inputs(ctx.now(), call));
            self.resume_actor_for_other_callers(ctx, worker, &calls);
            self.execute(ctx, worker, &calls);
            missed.into_iter().for_each(|missed| self.report_missed_call(ctx, worker, missed));
        }
    }

    fn report_missed_call(&mut self, ctx: &mut Context, worker: OwnerId, missed: MissedCall) {
        let MissedCall { call, miss, dropped, queued_in_other_groups } = missed;
        let group_of = |call| self.tasks[call].batch.template.concurrency_group;
        let sent = self.workers.get(worker).into_iter().flat_map(|worker| worker.sent.iter().copied());
        let started = sent.filter(|&it| group_of(it) != group_of(call)).chain(self.results.tasks_with_held_reports());
        let kept = started.filter(|it| it.record.owner == call.record.owner).chain(queued_in_other_groups).collect();
        let report = AttemptReport::new(call, AttemptResult::InputMissing(miss));
        self.end_task_with(ctx, AttemptReport { calls_kept: Some(kept), ..report });
        dropped.into_iter().for_each(|call| _ = self.remove_task(ctx, call));
    }

    /// Sends these attempts to a worker, with their inputs, in `Execute` messages.
    fn execute(&mut self, ctx: &mut Context, worker: OwnerId, attempt_ids: &[AttemptId]) {
        self.workers.note_sent(worker, attempt_ids, &self.tasks);
        let gpus = self.scheduler.gpus_of(worker).unwrap_or_default();
        let mut messages = Vec::new();
        for &attempt_id in attempt_ids {
            let is_bulk = self.tasks[attempt_id].has_bulk_inputs();
            let (batch, mut execution) = self.tasks.send(ctx, attempt_id, worker, gpus);
            if is_bulk {
                stream_inputs(ctx, worker, &mut execution);
            }
            match messages.last_mut() {
                Some(NodeToOwner::Execute { batch: same, executions }) if same == batch => executions.push(execution),
                _ => messages.push(NodeToOwner::Execute { batch: batch.clone(), executions: vec![execution] }),
            }
        }
        messages.into_iter().for_each(|message| ctx.send_to_owner(worker, message));
    }

    pub fn backpressure_due_at(&self) -> Option<Time> {
        self.backpressure.due_at()
    }

    /// Tells the owners whose tasks have been queued for a while that this node is busy, and the generators whose callers
    /// have caught up that they may go on.
    pub fn signal_backpressure(&mut self, ctx: &mut Context) {
        self.results.item_receipts.confirm_delivered(ctx);
        let now = ctx.now();
        if self.backpressure.is_check_due(now) {
            self.signal_available(ctx);
        }
        let mut has_any_waited = false;
        while let Some((attempt_id, task)) = self.backpressure.next_overdue(now, &self.tasks) {
            has_any_waited = true;
            // A task that is about to get an extra slot is better off here, where its job may have a warm worker.
            if self.scheduler.is_about_to_get_extra_slot(ctx, task, &self.workers) {
                self.backpressure.look_again_at(now + EXTRA_SLOT_DELAY, attempt_id);
            } else {
                self.backpressure.signal_busy(ctx, attempt_id.record.owner, task.resources(), TICK);
            }
        }
        // By the next tick, a task that has taken up the offer might have left for another node's.
        if has_any_waited && self.has_offered_evictions {
            self.evict_for_waiting_work(ctx);
        }
    }

    pub fn batched_results_due_at(&self) -> Option<Time> {
        self.result_batcher.due_at()
    }

    pub fn send_batched_results(&mut self, ctx: &mut Context) {
        for reports in self.result_batcher.take_due(ctx.now(), |job| self.scheduler.queued_count(job)) {
            reports.into_iter().for_each(|report| self.results.report(ctx, report));
        }
    }
}

fn stream_inputs(ctx: &mut Context, worker: OwnerId, execution: &mut Execution) {
    let mut pieces = mem::take(&mut execution.inputs).into_list();
    send_ahead_if_bulk(ctx, worker, StreamId::Task(execution.attempt_id), &mut pieces);
    execution.inputs = InputPieces::Listed(Blobs(pieces));
}
