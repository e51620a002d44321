//! What the executor does when a worker attaches, reports on a task, blocks, freezes, overruns a deadline, runs out of
//! memory or exits.

use std::time::Duration;

use super::memory_monitor::MemoryKill;
use super::result_batcher::ResultBatcher;
use super::result_reporter::Storage;
use super::tasks::{Inputs, Task, TaskState};
use super::worker_pool::{Release, Stopping, Worker};
use super::{Executor, ExecutorEvent};
use crate::Set;
use crate::node::cluster::Peers;
use crate::node::context::Context;
use crate::node::event::MemorySample;
use crate::node::incident::Incident;
use crate::node::reader::Reader;
use crate::node::reader::describe_miss;
use crate::protocol::failure::EXITED;
use crate::protocol::failure::Failure;
use crate::protocol::ids::{AttemptId, OwnerId};
use crate::protocol::member::Health;
use crate::protocol::message::{
    AttemptReport, AttemptResult, NodeToOwner, ReadMiss, RequestId, RetirePolicy, SavedRecord, Sources,
};
use crate::protocol::task::{Kind, Strategy};
use crate::protocol::time::Time;
use crate::protocol::timing::{DISK_UNUSABLE_AFTER, SUSPECT_AFTER};
use crate::protocol::wire::Blob;

/// These methods handle a worker that is working normally.
impl Executor {
    /// A worker that this node started has attached, and can be sent its tasks. This does nothing unless `id` is one of
    /// this node's workers.
    pub fn on_worker_attached(&mut self, ctx: &mut Context, id: OwnerId) {
        let Some(worker) = self.workers.on_attached(ctx.now(), id) else { return };
        self.awaiting_workers.drain().for_each(|owner| ctx.send_to_owner(owner, NodeToOwner::WorkersStart));
        if let Some(job) = self.jobs.definition(worker.job) {
            ctx.send_to_owner(id, NodeToOwner::DefineJob(job.clone()));
            if worker.is_installing() {
                ctx.send_to_owner(id, NodeToOwner::InstallPackages(worker.environment.clone()));
            }
        }
        worker.unsent.clone().into_iter().for_each(|attempt_id| self.update_input_recipient(attempt_id));
        self.scheduler.mark_dirty();
    }

    /// Queues the tasks that waited for the worker's installation, or fails them with its error.
    pub fn on_packages_installed(&mut self, ctx: &mut Context, id: OwnerId, result: Result<(), Blob>) {
        // A worker that is being killed is dealt with when it has exited.
        if !self.workers.get(id).is_some_and(|worker| worker.is_installing() && !worker.is_retiring()) {
            return;
        }
        self.workers.end_installing(ctx.now(), id);
        if result.is_err() {
            self.workers.retire(ctx, id, RetirePolicy::WhenUnneeded);
        }
        for attempt_id in self.installations.end(id, result.is_ok()) {
            match &result {
                Ok(()) => {
                    self.tasks.return_to_queue(attempt_id);
                    self.enqueue(ctx, attempt_id);
                    self.backpressure.time_wait_of(ctx.now(), attempt_id);
                }
                Err(error) => self.end_task(
                    ctx,
                    attempt_id,
                    AttemptResult::Hindered { error: error.clone(), retryable: false, is_name_taken: false },
                ),
            }
        }
    }

    /// Takes a worker's report on a task, or on one item of a task that returns a stream.
    pub fn on_worker_report(&mut self, ctx: &mut Context, peers: &Peers, worker: OwnerId, mut report: AttemptReport) {
        let attempt_id = report.attempt_id.task();
        let Some(task) = self.tasks.get(attempt_id).filter(|task| task.state == TaskState::Sent(worker)) else {
            return;
        };
        // A halt cancels the task's children, so the way in which the task ends afterwards means nothing.
        if self.workers.get(worker).is_some_and(|worker| worker.stopping().is_some()) {
            return;
        }
        let (job, kind, template) = (task.job, task.batch.template.kind, &task.batch.template);
        // `copies=1` counts on a rerun. Only a result with two copies is striped, and so has stripes to restore.
        let second_copy = template.second_copy
            || (template.may_be_rerun() && report.may_not_repeat())
            || task.batch.restores.is_some();
        let storage = Storage {
            inline_bytes: task.batch.inline_bytes,
            second_copy,
            accepts_one_copy: !template.second_copy,
            is_already_saved: false,
            job: Some(job),
            charged_job: Some(job),
            stored_as: task.batch.template.replaces.map(|_| task.batch.template.stored_as(report.attempt_id)),
            is_recomputable: task.batch.template.may_be_rerun(),
            waits_for_room: task.batch.template.may_be_rerun(),
            restores: task.batch.restores.clone(),
        };
        if report.attempt_id != attempt_id {
            self.tasks.note_yielded(attempt_id);
            return self.report_output(ctx, report, storage);
        }
        if let Some(running) = &report.calls_kept {
            report.calls_kept = Some(self.drop_unstarted_calls(ctx, worker, attempt_id, running));
        }
        match (&report.result, kind) {
            (AttemptResult::NotStarted | AttemptResult::NoWorker, _) => return self.requeue(ctx, worker, attempt_id),
            (AttemptResult::Succeeded(_), _) | (_, Kind::Function) => {}
            (_, Kind::Actor) => self.retire_actor(ctx, worker, None),
            (AttemptResult::ActorGone { .. }, Kind::Method) => self.on_exit_actor(ctx, worker),
            (&AttemptResult::InputMissing(miss), Kind::Method) => {
                return self.take_back_calls(ctx, worker, attempt_id, miss);
            }
            (
                AttemptResult::Failed { .. }
                | AttemptResult::NodeUnfit { .. }
                | AttemptResult::Interrupted { .. }
                | AttemptResult::Hindered { .. }
                | AttemptResult::InputMissingOutOfOrder(_),
                Kind::Method,
            ) => {}
        }
        self.workers.count_call(ctx, worker, &self.tasks[attempt_id].batch.template);
        let task = self.remove_task(ctx, attempt_id).expect("the task was just seen");
        ctx.counters.tasks_finished += 1;
        task.complete_usage(&mut report.usage);
        self.jobs.count_if_failed(ctx, &task, &report.result);
        // The time at which the task ended is by this machine's clock. It is kept for this node's timeline of runs, and
        // is not sent to the owner.
        if let (ended_at, Some(took)) = (report.at.take(), report.took) {
            self.scheduler.note_run_time(&task, took);
            ended_at.into_iter().for_each(|at| self.jobs.record_run(ctx, &task, worker, &report.result, at, took));
        }
        if ResultBatcher::accepts(&task.batch, &report) && !peers.processes().is_attached(attempt_id.record.owner) {
            self.result_batcher.add(ctx.now(), job, report);
        } else {
            self.report_output(ctx, report, storage);
            if kind == Kind::Method {
                self.hold_actor_if_caller_is_behind(ctx, worker, attempt_id.record.owner);
            }
        }
    }

    /// The worker could not read an input of the call `unread`, and has dropped the calls that the same caller made
    /// after it. They all return to the front of the caller's queue, as if this node had found the input missing.
    fn take_back_calls(&mut self, ctx: &mut Context, worker: OwnerId, unread: AttemptId, miss: ReadMiss) {
        ctx.send_to_owner(worker, NodeToOwner::ResumeCalls(unread.record.owner));
        for attempt_id in self.calls_sent_from(worker, unread).into_iter().rev() {
            let task = &self.tasks[attempt_id];
            let actor = task.batch.call.expect("an actor's worker is sent only calls").actor;
            if task.is_cancelled {
                self.end_task(ctx, attempt_id, AttemptResult::failed(Failure::Cancelled { task: attempt_id.record }));
            } else if self.actors.enqueue_at_front(actor, worker, attempt_id, task.batch.template.concurrency_group) {
                self.release_from_worker(ctx, worker, attempt_id, Release::HandedBack);
                self.tasks.return_to_queue(attempt_id);
                if attempt_id == unread {
                    self.tasks.set_inputs(attempt_id, Err(miss));
                }
            } else {
                self.end_task(ctx, attempt_id, AttemptResult::ActorGone { may_have_run: false });
            }
        }
    }

    /// The worker has dropped all the calls of this call's caller but those that are `running`. This node drops them too,
    /// along with those that are queued or on their way, and the caller sends them all again in a new round. Returns the
    /// attempts on which this node will still report.
    fn drop_unstarted_calls(
        &mut self,
        ctx: &mut Context,
        worker: OwnerId,
        interrupted: AttemptId,
        running: &[AttemptId],
    ) -> Box<[AttemptId]> {
        let caller = interrupted.record.owner;
        let call = self.tasks[interrupted].batch.call.expect("only a call keeps its place");
        ctx.send_to_owner(worker, NodeToOwner::ResumeCalls(caller));
        let sent = self.workers.get(worker).into_iter().flat_map(|worker| worker.sent.iter().copied());
        let unstarted = sent.filter(|it| it.record.owner == caller && *it != interrupted && !running.contains(it));
        for dropped in Vec::from_iter(unstarted).into_iter().chain(self.actors.void_round(call, caller)) {
            self.remove_task(ctx, dropped);
        }
        let held = self.results.tasks_with_held_reports().filter(|it| it.record.owner == caller);
        running.iter().copied().chain(held).collect()
    }

    /// Lists a call that the worker has been sent, and the calls of the same caller that it was sent afterwards.
    fn calls_sent_from(&self, worker: OwnerId, first: AttemptId) -> Vec<AttemptId> {
        let sent = self.workers.get(worker).into_iter().flat_map(|worker| self.tasks.in_order_sent(&worker.sent));
        sent.filter(|call| call.record.owner == first.record.owner).skip_while(|&call| call != first).collect()
    }

    pub fn on_standby_records(
        &mut self,
        ctx: &mut Context,
        attempt_id: AttemptId,
        records: Result<Vec<SavedRecord>, Failure>,
    ) {
        if let Some(id) = self.results.on_standby_records(ctx, attempt_id, records) {
            self.kill_if_nothing_is_awaited(ctx, id);
        }
    }

    /// Kills a worker whose killing was delayed, unless another task's result still waits for its records.
    pub fn kill_if_nothing_is_awaited(&mut self, ctx: &mut Context, id: OwnerId) {
        let worker = self.workers.get(id).filter(|worker| worker.stopping().is_none());
        let stopped_task = worker.and_then(|worker| worker.killed_to_stop.as_ref()).map(|(task, _)| *task);
        if stopped_task.is_some_and(|task| self.results.tasks_awaiting_records_from(id).all(|other| other == task)) {
            self.stop_worker(ctx, id);
        }
    }

    pub fn reread_inputs(
        &mut self,
        ctx: &mut Context,
        peers: &Peers,
        worker: OwnerId,
        id: RequestId,
        attempt_id: AttemptId,
    ) {
        if let Some((list, input_indices)) = self.tasks.get(attempt_id).and_then(|task| task.input_list.clone()) {
            self.events.push_back(ExecutorEvent::ReadNeeded {
                verify: true,
                worker,
                id,
                sources: list.sources.clone(),
                input_indices,
            });
        } else {
            let miss = describe_miss(ctx, peers, &Sources::default(), attempt_id.record.object(0), Duration::ZERO);
            ctx.send_to_owner(worker, NodeToOwner::ReadResult { id, result: Err(miss) });
        }
    }

    /// Other tasks may use a worker's CPUs while its task waits for other work. An actor keeps its CPUs.
    pub fn on_worker_blocked(&mut self, ctx: &mut Context, id: OwnerId, is_blocked: bool) {
        let Some(worker) = self.workers.set_blocked(id, is_blocked) else { return };
        if let Some(&attempt_id) = worker.sent.iter().next().filter(|_| is_blocked) {
            ctx.send_to_owner(attempt_id.record.owner, NodeToOwner::TaskBlocked(attempt_id));
            self.scheduler.on_task_blocked(ctx, attempt_id, &self.tasks[attempt_id]);
        }
        if let Some(&running) = worker.sent.iter().min_by_key(|&&it| self.tasks[it].sent_order) {
            self.tasks.set_blocked(ctx.now(), running, is_blocked);
        }
        self.scheduler.set_cpus_lent(id, !worker.is_active());
    }

    pub fn on_worker_tainted(&mut self, ctx: &mut Context, worker: OwnerId) {
        self.workers.retire(ctx, worker, RetirePolicy::OutOfTime);
    }

    pub fn on_worker_occupied(&mut self, ctx: &mut Context, worker: OwnerId) {
        self.workers.retire(ctx, worker, RetirePolicy::WhenUnneeded);
    }

    pub fn on_worker_owns_records(&mut self, worker: OwnerId) {
        self.workers.note_owns_records(worker);
    }

    pub fn on_worker_has_estate(&mut self, worker: OwnerId, has_any: bool) {
        self.workers.set_has_estate(worker, has_any);
    }

    pub fn on_worker_has_left_work(&mut self, worker: OwnerId, has_any: bool) {
        self.workers.set_has_left_work(worker, has_any);
    }

    pub fn on_worker_has_dependents(&mut self, worker: OwnerId, has_any: bool) {
        self.workers.set_has_dependents(worker, has_any);
        if self.workers.get(worker).is_some_and(|it| !it.has_work()) {
            self.settle_slot(worker);
        }
        self.scheduler.mark_dirty();
    }

    pub fn on_exit_actor(&mut self, ctx: &mut Context, worker: OwnerId) {
        self.retire_actor(ctx, worker, Some(EXITED));
    }
}

/// These methods handle a worker that is stuck, must be stopped, or has died.
impl Executor {
    /// A worker will run no more user code, but stays to hand over what it owns. Its tasks and its actor end as they would
    /// with this node.
    pub fn on_program_stopped(&mut self, ctx: &mut Context, id: OwnerId, is_halted: bool) {
        self.workers.note_stopped(id, is_halted);
        let Some(worker) = self.workers.get(id) else { return };
        match worker.stopping() {
            // The tasks of a worker that is about to exit end when it has, since its memory is not free until then.
            Some(Stopping::ToExit) => return,
            Some(Stopping::ToStay) => return self.spare(ctx, id, None),
            Some(Stopping::ToShrink | Stopping::Shrunk { .. }) => return self.workers.note_shrunk(id, false),
            None => {}
        }
        let (actor, sent) = (worker.actor(), self.tasks.in_order_sent(&worker.sent));
        self.jobs.record_runs_cut_short(ctx, worker.job, id, self.tasks.begun(&sent, Some(0)));
        for attempt_id in sent {
            let template = &self.tasks[attempt_id].batch.template;
            let result = match template.kind {
                Kind::Method => AttemptResult::ActorGone { may_have_run: true },
                // A drain is not the task's fault, so a task that may run twice at all spends no retry.
                Kind::Function if template.retries > 0 => AttemptResult::NotStarted,
                Kind::Function | Kind::Actor => {
                    AttemptResult::Failed { failure: Failure::NodeDied(ctx.me()), retryable: true }
                }
            };
            self.end_task_with(ctx, AttemptReport { borrower: Some(id), ..AttemptReport::new(attempt_id, result) });
        }
        if let Some(actor) = actor
            && let Some(epoch) = self.hand_back_calls_to(ctx, actor, id)
        {
            let reason = format!("node {} was drained", ctx.me());
            ctx.send_to_owner(actor.owner, NodeToOwner::ActorEnded { actor, epoch, reason, may_restart: true });
        }
        self.settle_slot(id);
    }

    /// Acts on a change in the health of a process. It does nothing unless `id` is one of this node's workers.
    ///
    /// A frozen worker is not killed for that alone, because it may own objects or be an actor, and it may thaw. It gets no more
    /// tasks, and lends out its CPUs. A frozen actor keeps its slot and its calls, and its owner is told when the actor
    /// is given up on and when it answers again.
    pub fn on_worker_health(&mut self, ctx: &mut Context, id: OwnerId, health: Health) {
        let Some(worker) = self.workers.get(id) else { return };
        if let Some(actor) = worker.actor() {
            // The callers of an actor that has ended were promised answers, which a frozen worker cannot give.
            if health == Health::GivenUp && !self.actors.is_hosted_by(actor, id) {
                self.results.on_worker_exited(ctx, id, &AttemptResult::ActorGone { may_have_run: true });
                self.ended_actors.stop_awaiting(id);
                return self.on_program_stopped(ctx, id, true);
            }
            return self.actors.set_frozen(ctx, actor, id, health == Health::GivenUp);
        }
        let is_frozen = health != Health::Healthy;
        for &generator in worker.sent.iter().filter(|&&it| !is_frozen && self.tasks[it].has_yielded) {
            ctx.send_to_owner(generator.record.owner, NodeToOwner::WorkerThawed(generator));
        }
        // An installer owns no objects, and its lock would keep every node of its machine from installing the packages.
        if worker.is_installing() && health == Health::GivenUp {
            self.workers.kill(ctx, id);
        }
        let is_active = self.workers.set_health(ctx.now(), id, health).is_active();
        if is_frozen {
            self.workers.allow_for_pause(id);
            self.move_tasks_off_frozen_worker(ctx, id, health == Health::GivenUp);
        }
        self.scheduler.set_cpus_lent(id, !is_active);
        self.scheduler.mark_dirty();
    }

    /// A signal has stopped the worker, which is known before its silence is.
    pub fn on_worker_stopped(&mut self, ctx: &Context, id: OwnerId) {
        self.workers.note_paused(ctx.now(), id);
    }

    /// The tasks that the worker has not been sent return to the queue. It may have started the others, so those stay
    /// with it and their owners are told. Only an owner knows whether a task may run twice.
    fn move_tasks_off_frozen_worker(&mut self, ctx: &mut Context, id: OwnerId, is_given_up: bool) {
        let worker = self.workers.get(id).expect("a frozen worker has not exited");
        let (unsent, sent) = (worker.unsent.clone(), Vec::from_iter(worker.sent.iter().copied()));
        unsent.into_iter().for_each(|attempt_id| self.requeue(ctx, id, attempt_id));
        // A finished task is held up too if its result waits for this worker to supply the records of the refs inside.
        for attempt_id in sent.into_iter().chain(self.results.tasks_awaiting_records_from(id)).collect::<Set<_>>() {
            ctx.send_to_owner(attempt_id.record.owner, NodeToOwner::WorkerFrozen { attempt_id, is_given_up });
        }
    }

    /// Retires the workers that have been idle for long, and hands back the tasks whose workers are failing to start.
    pub fn review_workers(&mut self, ctx: &mut Context, reader: &Reader) {
        self.workers.retire_long_idle(ctx);
        self.results.announce_stalls(ctx);
        if !self.workers.are_starts_stalled(ctx.now()) {
            return;
        }
        // A task whose inputs are still coming stays, so that a miss is reported as a miss. A bulk read that has paused
        // for want of a worker will never end, though.
        let may_move = |&attempt_id: &AttemptId| {
            let task = &self.tasks[attempt_id];
            !matches!(task.batch.template.strategy, Strategy::OnNode { soft: false, .. })
                && (!matches!(task.inputs, Inputs::Coming) || reader.are_inputs_paused(ctx, attempt_id))
                && ctx.now() - task.arrived_at >= DISK_UNUSABLE_AFTER
        };
        let starting = self.workers.iter().filter(|(_, worker)| !worker.is_attached());
        let held_up =
            starting.flat_map(|(id, worker)| worker.unsent.iter().copied().chain(self.installations.waiting_for(id)));
        for attempt_id in held_up.filter(may_move).collect::<Vec<_>>() {
            self.awaiting_workers.insert(attempt_id.record.owner);
            self.end_task(ctx, attempt_id, AttemptResult::NoWorker);
        }
    }

    pub fn next_worker_deadline(&self) -> Option<Time> {
        self.workers.next_deadline()
    }

    /// A worker's deadline is its task's timeout, or the end of a delayed kill.
    pub fn kill_overdue_workers(&mut self, ctx: &mut Context) {
        while let Some((id, worker)) = self.workers.next_overdue(ctx.now()) {
            let timeout = |&attempt_id: &AttemptId| Some((attempt_id, self.tasks[attempt_id].batch.template.timeout?));
            match worker.sent.iter().find_map(timeout) {
                _ if worker.stopping() == Some(Stopping::ToShrink) => self.workers.kill_after_handover(ctx, id),
                Some((attempt_id, timeout)) if worker.killed_to_stop.is_none() => {
                    self.kill_worker_to_stop(ctx, id, attempt_id, Failure::TimedOut(timeout))
                }
                _ => self.workers.kill(ctx, id),
            }
        }
    }

    /// Retires the idle workers and kills at most one other worker, if the workers use more memory than they may.
    /// `spillable` is the memory that the store can give up for them.
    pub fn on_memory_sampled(&mut self, ctx: &mut Context, sample: &MemorySample, spillable: u64) {
        ctx.memory.keep_free_for_workers(sample.kept_free() + self.inputs_to_come(sample));
        if ctx.memory.shortfall() > 0 {
            self.drop_prefetched_inputs();
        }
        self.scheduler.set_memory_short(ctx, sample.are_workers_near_their_limit());
        if self.workers.set_headroom(sample.headroom()) {
            self.scheduler.mark_dirty();
        }
        self.judge_shrunk_workers(ctx, sample);
        for &(worker, bytes) in &sample.workers {
            let only_task = self.workers.get(worker).map(|it| &it.sent).filter(|sent| sent.len() == 1);
            only_task.into_iter().flatten().for_each(|&task| self.tasks.note_memory(task, bytes));
        }
        let resources_of = |worker| self.scheduler.resources_of(worker);
        let Some(relief) =
            self.memory.on_sample(ctx.now(), sample, spillable, &self.workers, &self.tasks, resources_of)
        else {
            return;
        };
        relief.idle_workers.into_iter().for_each(|id| self.workers.retire(ctx, id, RetirePolicy::WhenUnneeded));
        let Some((id, kill)) = relief.victim else { return };
        ctx.counters.workers_killed_for_memory += 1;
        // The victim's task needs a new worker, in the room that it leaves.
        self.workers.set_headroom(kill.bytes);
        if sample.is_machine_short() && kill.may_fit_alone {
            let now = ctx.now();
            ctx.memory.want(now, kill.bytes);
        }
        let may_shrink =
            |task| self.workers.get(id).is_some_and(|it| it.has_live_dependents() && it.sent.contains(&task));
        match kill.task {
            Some(task) if may_shrink(task) => {
                self.workers.mark_killed_to_stop(id, task, self.failure_of(ctx, task, &kill));
                self.workers.interrupt_and_keep(ctx, id);
            }
            Some(task) => self.kill_worker_to_stop(ctx, id, task, self.failure_of(ctx, task, &kill)),
            None => self.workers.kill_after_handover(ctx, id),
        }
    }

    /// Returns how much the workers have yet to grow by, to hold the bulk inputs that are being read for them.
    fn inputs_to_come(&self, sample: &MemorySample) -> u64 {
        let to_come = |&(id, used): &(OwnerId, u64)| {
            let task = &self.tasks[*self.workers.get(id)?.unsent.first()?];
            (task.has_bulk_inputs() && !task.has_inputs()).then(|| task.input_size.bytes.saturating_sub(used))
        };
        sample.workers.iter().filter_map(to_come).sum()
    }

    fn judge_shrunk_workers(&mut self, ctx: &mut Context, sample: &MemorySample) {
        let stopping: Vec<_> = self.workers.iter().filter_map(|(id, worker)| Some((id, worker.stopping()?))).collect();
        for (id, stopping) in stopping {
            let Stopping::Shrunk { has_been_sampled } = stopping else { continue };
            match self.memory.spare_if_there_is_room(id, sample) {
                Some(kill) => self.spare(ctx, id, Some(&kill)),
                None if has_been_sampled => self.workers.kill_after_handover(ctx, id),
                None => self.workers.note_shrunk(id, true),
            }
        }
    }

    fn failure_of(&self, ctx: &Context, task: AttemptId, kill: &MemoryKill) -> Failure {
        let name = format!("{}()", self.tasks[task].batch.template.name);
        Failure::OutOfMemory { reason: kill.describe(&name, &ctx.member().address()) }
    }

    pub fn on_last_started(&mut self, worker: OwnerId, fingerprint: u64) {
        self.workers.note_last_started(worker, fingerprint);
    }

    pub fn on_killed_by_kernel(&mut self, worker: OwnerId) {
        self.workers.note_killed_by_kernel(worker);
    }

    /// A task whose inputs found no room is tried again when the other running tasks have ended. If there are none, it
    /// fails.
    pub(super) fn on_no_memory_for_inputs(&mut self, ctx: &mut Context, attempt_id: AttemptId) {
        self.tasks.forget_inputs(attempt_id);
        let task = &self.tasks[attempt_id];
        let failure = Failure::no_memory_for(&format!("the inputs of {}()", task.batch.template.name), ctx.member());
        match (task.worker(), task.batch.call) {
            // The inputs were only being fetched ahead.
            (None, None) => return,
            (Some(worker), None) => {
                let mut competitors = self.memory.running_tasks(&self.workers, &self.tasks);
                competitors.retain(|&(other, _)| other != attempt_id);
                if !competitors.is_empty() && self.retry_alone(ctx, worker, attempt_id, &competitors, 0) {
                    return;
                }
            }
            (_, Some(_)) => {}
        }
        self.end_task(ctx, attempt_id, AttemptResult::failed(failure));
    }

    /// Kills a worker in order to stop one task, which then ends with `failure`. If an earlier task's result still
    /// waits for the worker to supply its records, the worker is first given a moment to do so, because that task would
    /// otherwise fail through no fault of its own.
    pub(super) fn kill_worker_to_stop(&mut self, ctx: &mut Context, id: OwnerId, task: AttemptId, failure: Failure) {
        let owes_records = self.results.tasks_awaiting_records_from(id).any(|other| other != task);
        // The worker is on its way out already, and a second reason must not cut its handover short.
        if !self.workers.mark_killed_to_stop(id, task, failure) {
            return;
        }
        if owes_records && !self.workers.get(id).is_some_and(Worker::may_own_earlier_tasks_records) {
            self.workers.set_deadline(id, Some(ctx.now() + SUSPECT_AFTER));
        } else {
            self.stop_worker(ctx, id);
        }
    }

    /// Stops a worker's code at once. Its process stays if it has dependents, unless the node needs its memory.
    fn stop_worker(&mut self, ctx: &mut Context, id: OwnerId) {
        // The other tasks that it has been sent may be leaving dependents at this very moment.
        let may_have_any =
            |it: &Worker| it.has_live_dependents() || (it.sent.len() > 1 && it.actor().is_none() && !it.is_frozen());
        if self.workers.get(id).is_some_and(may_have_any) && !self.memory.is_victim(id) {
            self.workers.halt_and_keep(ctx, id);
        } else {
            self.workers.kill_after_handover(ctx, id);
        }
    }

    /// The tasks of a worker that has been stopped end as if it had been killed, but its process stays.
    fn spare(&mut self, ctx: &mut Context, id: OwnerId, memory_kill: Option<&MemoryKill>) {
        let Some((stopped, failure)) = self.workers.spare(id) else { return };
        let Some(worker) = self.workers.get(id) else { return };
        let sent = self.tasks.in_order_sent(&worker.sent);
        let last_started = worker.position_of_last_started(&sent);
        for (position, attempt_id) in sent.into_iter().enumerate() {
            if attempt_id == stopped {
                let task = &self.tasks[stopped];
                self.jobs.record_runs_cut_short(ctx, task.job, id, std::iter::once(task));
                self.end_stopped_task(ctx, id, stopped, &failure, memory_kill);
            } else {
                if Some(position) <= last_started {
                    self.announce_restart(ctx, id, attempt_id);
                }
                self.tasks.require_to_run_alone(attempt_id);
                self.requeue(ctx, id, attempt_id);
            }
        }
    }

    /// Ends the task that a worker was stopped for, unless it lacked memory and may fit alone.
    fn end_stopped_task(
        &mut self,
        ctx: &mut Context,
        worker: OwnerId,
        task: AttemptId,
        failure: &Failure,
        memory_kill: Option<&MemoryKill>,
    ) {
        memory_kill.into_iter().for_each(|kill| announce_memory_kill(ctx, task, &self.tasks[task], kill));
        if !memory_kill.is_some_and(|kill| self.retry_if_it_may_fit(ctx, worker, task, kill)) {
            let retryable = self.tasks[task].has_yielded && memory_kill.is_some_and(|kill| self.may_fit(task, kill));
            let (failure, may_move) = (failure.clone(), self.tasks[task].may_be_rerun_here());
            let result = match may_move && memory_kill.is_some_and(|kill| self.memory.was_crowded_out(worker, kill)) {
                true => AttemptResult::NodeUnfit { failure, retryable },
                false => AttemptResult::Failed { failure, retryable },
            };
            self.end_task_with(ctx, AttemptReport { borrower: Some(worker), ..AttemptReport::new(task, result) });
        }
    }

    /// Ends or queues again the tasks of a worker that has exited. This does nothing unless `id` is one of this node's
    /// workers.
    pub fn on_worker_exited(&mut self, ctx: &mut Context, id: OwnerId, reason: &str) {
        let Some(mut worker) = self.workers.remove(id) else { return };
        // An installer that was never given a task does not count, or its tasks could lose their turn again and again.
        if worker.has_been_used()
            && self.installations.has_finished(worker.job, &worker.environment)
            && !self.workers.iter().any(|(_, it)| it.job == worker.job && it.environment == worker.environment)
        {
            self.installations.forget(worker.job, &worker.environment);
        }
        self.ended_actors.stop_awaiting(id);
        self.scheduler.release_slot(id);
        self.scheduler.note_release();
        worker
            .sent
            .iter()
            .for_each(|&attempt_id| self.scheduler.on_task_left_worker(ctx.now(), worker.job, attempt_id));
        let mut memory_kill = self.memory.on_worker_exited(id);
        if worker.is_killed_by_kernel && memory_kill.is_none() && worker.killed_to_stop.is_none() {
            ctx.counters.workers_killed_for_memory += 1;
            let kill = memory_kill.insert(self.memory.kill_by_kernel(id, &worker, &self.workers, &self.tasks));
            worker.killed_to_stop = kill.task.map(|task| (task, self.failure_of(ctx, task, kill)));
        }
        let out_of_memory =
            memory_kill.as_ref().map(|kill| kill.describe("memory ran out, and it", &ctx.member().address()));
        let reason = out_of_memory.as_deref().unwrap_or(reason);
        let crash =
            AttemptResult::Failed { failure: Failure::WorkerCrashed { reason: reason.to_owned() }, retryable: true };
        let lost_result =
            if worker.actor().is_some() { AttemptResult::ActorGone { may_have_run: true } } else { crash.clone() };
        self.results.on_worker_exited(ctx, id, &lost_result);
        self.end_sent_tasks(ctx, id, &worker, &crash, memory_kill.as_ref());
        let unfit =
            AttemptResult::NodeUnfit { failure: Failure::WorkerCrashed { reason: reason.to_owned() }, retryable: true };
        // These tasks spend a retry, because an installation that always kills its worker would otherwise never end.
        for attempt_id in self.installations.end(id, false) {
            self.end_task(ctx, attempt_id, if worker.is_attached() { crash.clone() } else { unfit.clone() });
        }
        for &attempt_id in &worker.unsent {
            if let Some((_, failure)) = worker.killed_to_stop.as_ref().filter(|(stopped, _)| *stopped == attempt_id) {
                if !memory_kill.as_ref().is_some_and(|kill| self.retry_if_it_may_fit(ctx, id, attempt_id, kill)) {
                    self.end_task(ctx, attempt_id, AttemptResult::failed(failure.clone()));
                }
                continue;
            }
            // A worker that never attached could not be started, and another worker would most likely fail in the same
            // way.
            if worker.is_attached() && self.jobs.contains(worker.job) {
                self.requeue(ctx, id, attempt_id);
            } else {
                self.end_task(ctx, attempt_id, unfit.clone());
            }
        }
        if let Some(actor) = worker.actor()
            && let Some(epoch) = self.hand_back_calls_to(ctx, actor, id)
        {
            let reason = format!("its process ended: {reason}");
            ctx.send_to_owner(actor.owner, NodeToOwner::ActorEnded { actor, epoch, reason, may_restart: true });
        }
    }

    /// Only a task that is known to have been started loses a retry for its worker's crash. The others are queued
    /// again, and each then runs alone so that it can be blamed or cleared.
    fn end_sent_tasks(
        &mut self,
        ctx: &mut Context,
        id: OwnerId,
        worker: &Worker,
        crash: &AttemptResult,
        memory_kill: Option<&MemoryKill>,
    ) {
        let sent = self.tasks.in_order_sent(&worker.sent);
        // A worker reports brief tasks together, so several of those may have run unreported. Otherwise only the first
        // has.
        let is_batch = sent.len() > 1 && sent.iter().any(|&attempt_id| self.tasks[attempt_id].batch.is_brief());
        let last_started = worker.position_of_last_started(&sent);
        // A worker that names some other task died before it began these. A task that must not run twice fails anyway.
        let has_begun_none = worker.last_started.is_some()
            && sent.first().is_some_and(|&attempt_id| self.tasks[attempt_id].may_be_rerun_here());
        let started = last_started.map_or(usize::from(!is_batch && !has_begun_none), |position| position + 1);
        self.jobs.record_runs_cut_short(ctx, worker.job, id, self.tasks.begun(&sent, started.checked_sub(1)));
        if let Some(kill) = memory_kill.filter(|_| worker.actor().is_some()) {
            let has_begun = |&(position, it): &(usize, &AttemptId)| {
                let task = &self.tasks[*it];
                position + 1 == started.max(1) || task.started_at.is_some() || task.batch.template.concurrency > 1
            };
            for (_, &attempt_id) in sent.iter().enumerate().filter(has_begun) {
                let task = &self.tasks[attempt_id];
                ctx.record_incident(Incident::task_failed(
                    task.job,
                    &task.batch.template.name,
                    "ran its actor out of memory",
                ));
                announce_memory_kill(ctx, attempt_id, task, kill);
            }
        }
        let crashed = if worker.killed_to_stop.is_none() { started } else { 0 };
        for (position, attempt_id) in sent.into_iter().enumerate() {
            let result = match &worker.killed_to_stop {
                Some((stopped, failure)) if *stopped == attempt_id => {
                    self.end_stopped_task(ctx, id, attempt_id, failure, memory_kill);
                    continue;
                }
                _ if self.tasks[attempt_id].batch.call.is_some() => AttemptResult::ActorGone { may_have_run: true },
                _ if position >= crashed && self.jobs.contains(worker.job) => {
                    if position < started {
                        self.announce_restart(ctx, id, attempt_id);
                    }
                    self.tasks.require_to_run_alone(attempt_id);
                    self.requeue(ctx, id, attempt_id);
                    continue;
                }
                _ => crash.clone(),
            };
            self.end_task_with(ctx, AttemptReport { borrower: Some(id), ..AttemptReport::new(attempt_id, result) });
        }
    }

    fn announce_restart(&self, ctx: &mut Context, worker: OwnerId, attempt_id: AttemptId) {
        let task = &self.tasks[attempt_id];
        if matches!(task.state, TaskState::Sent(_)) && !task.is_cancelled {
            ctx.send_to_owner(attempt_id.record.owner, NodeToOwner::AttemptRestarted(attempt_id, worker));
        }
    }

    fn may_fit(&self, task: AttemptId, kill: &MemoryKill) -> bool {
        kill.may_fit_alone
            || (kill.is_within_limit() && self.scheduler.has_retried_early(&self.tasks, &self.workers, task))
    }

    fn retry_if_it_may_fit(&mut self, ctx: &mut Context, worker: OwnerId, task: AttemptId, kill: &MemoryKill) -> bool {
        self.may_fit(task, kill)
            && self.retry_alone(ctx, worker, task, &kill.competitors, kill.negligible_competition())
    }

    /// Queues a task again that was killed for lack of memory, and returns whether it could. The task loses no
    /// retry. Once the owner has been sent a stream's item, only the owner can retry
    /// that stream.
    fn retry_alone(
        &mut self,
        ctx: &mut Context,
        worker: OwnerId,
        attempt_id: AttemptId,
        competitors: &[(AttemptId, u64)],
        negligible: u64,
    ) -> bool {
        let task = &self.tasks[attempt_id];
        let template = &task.batch.template;
        let may_run_again = task.may_be_rerun_here() && !task.is_cancelled;
        if !may_run_again || !self.scheduler.retry_alone(&self.tasks, attempt_id, competitors, negligible) {
            return false;
        }
        ctx.record_incident(Incident::task_failed(
            task.job,
            &template.name,
            "ran out of memory, and was retried alone",
        ));
        self.announce_restart(ctx, worker, attempt_id);
        self.tasks.require_to_run_alone(attempt_id);
        self.tasks.forbid_spill_back(attempt_id);
        self.requeue(ctx, worker, attempt_id);
        true
    }
}

fn announce_memory_kill(ctx: &mut Context, attempt_id: AttemptId, task: &Task, kill: &MemoryKill) {
    let who = match task.batch.template.kind {
        Kind::Function => format!("{}()", task.batch.template.name),
        Kind::Actor | Kind::Method => format!("the actor that ran {}()", task.batch.template.name),
    };
    let (after, reason) = (ctx.real_now() - task.sent_at, kill.describe(&who, &ctx.member().address()));
    ctx.send_to_owner(attempt_id.record.owner, NodeToOwner::KilledForMemory { attempt_id, after, reason });
}
