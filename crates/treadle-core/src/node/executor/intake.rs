//! What the executor does with the messages of the owners that place tasks on this node, and with those owners' deaths.

use std::sync::Arc;

use super::Executor;
use super::actor_host::CallRefused;
use super::clients::Client;
use super::result_reporter::Storage;
use super::tasks::{Task, TaskState};
use crate::Set;
use crate::node::context::Context;
use crate::node::store::PartTable;
use crate::protocol::failure::Failure;
use crate::protocol::ids::{Attempt, AttemptId, JobId, OwnerId, RecordId};
use crate::protocol::member::Health;
use crate::protocol::message::{
    ActorCall, AttemptReport, AttemptResult, Batch, ChildPolicy, NodeToOwner, OutputBody, RetirePolicy, TaskOutput,
    TaskSpec,
};
use crate::protocol::progress::Progress;
use crate::protocol::resources::Resources;
use crate::protocol::segment::Segment;
use crate::protocol::task::{Constraint, Job};
use crate::protocol::time::Time;
use crate::protocol::timing::ACTOR_IS_IDLE_AFTER;
use crate::protocol::timing::SUSPECT_AFTER;

/// These methods handle the start and the end of jobs, and of the processes that send tasks here.
impl Executor {
    pub fn client(&mut self, owner: OwnerId) -> &mut Client {
        self.clients.entry(owner).or_default()
    }

    pub fn define_job(&mut self, ctx: &mut Context, owner: OwnerId, job: Arc<Job>) {
        self.client(owner).set_job(job.id);
        if !ctx.is_dead(job.id.driver) {
            ctx.request_death_notice(job.id.driver);
            self.scheduler.add_job(job.id, job.origin.claim());
            self.workers.add_job(job.id);
            self.jobs.define(job);
        }
    }

    pub fn on_progress(&mut self, owner: OwnerId, progress: Progress) {
        if let Some(job) = self.job_of(owner) {
            self.jobs.set_progress(job, owner, progress);
        }
    }

    pub fn set_silent_drivers(&mut self, silent: &Set<OwnerId>) {
        self.jobs.ids().for_each(|job| self.scheduler.set_driver_silent(job, silent.contains(&job.driver)));
    }

    /// Ends the dead process's actors and cancels its tasks, because nobody is left to hear how they went. The calls
    /// that the process made to other owners' actors still run.
    pub fn on_process_died(&mut self, ctx: &mut Context, owner: OwnerId) {
        for (actor, epoch, _) in Vec::from_iter(self.actors.owned_by(owner)) {
            self.halt_actor(ctx, actor, epoch, RetirePolicy::WhenIdle);
        }
        self.job_of(owner).into_iter().for_each(|job| self.jobs.close_progress(job, owner));
        if self.clients.remove(&owner).is_some() {
            self.give_up_groups(ctx, |_, group| group.owner == owner);
            self.stop_work_in(ctx, |group| group.owner == owner);
            for attempt_id in self.tasks.select(|id, task| id.record.owner == owner && task.batch.call.is_none()) {
                self.cancel(ctx, attempt_id, false, ChildPolicy::Orphaned);
            }
        }
    }

    /// Kills the job's workers and drops its queued tasks. Returns whether the executor knew of the job.
    pub fn end_job(&mut self, ctx: &mut Context, job: JobId) -> bool {
        if !self.jobs.remove(job) {
            return false;
        }
        self.give_up_groups(ctx, |its_job, _| its_job == job);
        self.ended_actors.end_job(job);
        self.scheduler.remove_job(job);
        self.installations.remove_job(job);
        self.workers.end_job(ctx, job);
        for attempt_id in self.tasks.select(|_, task| task.job == job && task.worker().is_none()) {
            self.remove_task(ctx, attempt_id);
        }
        if self.jobs.is_empty() {
            self.tasks.shrink_to_fit();
        }
        true
    }
}

/// These methods accept, cancel and hand back tasks, and commit large puts.
impl Executor {
    /// Takes in a batch of attempts that an owner has placed here, queues them, and may begin to fetch their inputs.
    pub fn accept_tasks(
        &mut self,
        ctx: &mut Context,
        parts: &PartTable,
        owner: OwnerId,
        batch: Arc<Batch>,
        specs: Vec<TaskSpec>,
    ) {
        // If the job has ended, the sender is about to be killed.
        let Some(job) = self.job_of(owner) else { return };
        let function = self.clients[&owner].function(batch.template.function);
        let mut last = None;
        for mut spec in specs {
            let attempt_id =
                AttemptId { record: RecordId { owner, serial: spec.serial, item: 0 }, attempt: spec.attempt };
            let input_list = spec.inputs.take().map(|(id, indices)| (self.clients[&owner].input_list(id), indices));
            let has_inputs = input_list.is_some();
            self.tasks
                .insert(attempt_id, Task::new(ctx, parts, job, batch.clone(), function.clone(), spec, input_list));
            match batch.call {
                Some(call) => self.enqueue_call(ctx, call, attempt_id),
                None => self.enqueue(ctx, attempt_id),
            }
            if has_inputs && self.tasks.reserve_prefetch(ctx, attempt_id) {
                self.fetch_inputs(ctx.now(), attempt_id);
            } else if has_inputs && batch.call.is_none() {
                self.tasks.await_prefetch(ctx, attempt_id);
            }
            last = Some(attempt_id);
        }
        if let Some(last) = last.filter(|_| batch.call.is_none()) {
            self.backpressure.time_wait_of(ctx.now(), last);
        }
    }

    fn enqueue_call(&mut self, ctx: &mut Context, call: ActorCall, attempt_id: AttemptId) {
        match self.actors.enqueue(call, attempt_id, self.tasks[attempt_id].batch.template.concurrency_group) {
            Ok(()) => {}
            Err(CallRefused::ActorNotHere) => {
                self.end_task(ctx, attempt_id, AttemptResult::ActorGone { may_have_run: false })
            }
            Err(CallRefused::StaleRound) => _ = self.remove_task(ctx, attempt_id),
        }
    }

    pub fn cancel(&mut self, ctx: &mut Context, attempt_id: AttemptId, force: bool, children: ChildPolicy) {
        let cancelled = Failure::Cancelled { task: attempt_id.record };
        match self.tasks.mark_cancelled(attempt_id) {
            // Only the worker knows the task's children. If it does not answer, they are stopped as orphans.
            Some(TaskState::Sent(worker)) if force && children == ChildPolicy::Cancelled => {
                ctx.send_to_owner(worker, NodeToOwner::CancelChildren(attempt_id));
                if self.workers.mark_killed_to_stop(worker, attempt_id, cancelled) {
                    self.workers.set_deadline(worker, Some(ctx.now() + SUSPECT_AFTER));
                }
            }
            Some(TaskState::Sent(worker)) if force => self.kill_worker_to_stop(ctx, worker, attempt_id, cancelled),
            // A frozen worker would run on for a moment when it thaws, so it is killed if nothing else is lost with it.
            Some(TaskState::Sent(worker))
                if children == ChildPolicy::Superseded && self.is_frozen_and_useless(worker) =>
            {
                self.workers.mark_killed_to_stop(worker, attempt_id, cancelled);
                self.workers.kill(ctx, worker);
            }
            Some(TaskState::Sent(worker)) => ctx.send_to_owner(worker, NodeToOwner::Interrupt { attempt_id, children }),
            Some(TaskState::Queued | TaskState::AwaitingPackages(_) | TaskState::Assigned(_)) => {
                self.end_task(ctx, attempt_id, AttemptResult::failed(cancelled))
            }
            None => {}
        }
    }

    fn is_frozen_and_useless(&self, id: OwnerId) -> bool {
        self.workers.get(id).is_some_and(|worker| {
            worker.is_frozen_with_nothing_to_hand_over() && worker.sent.iter().all(|&it| self.tasks[it].is_cancelled)
        })
    }

    pub fn recall_if_unstarted(&mut self, ctx: &mut Context, attempt_id: AttemptId) {
        if self.tasks.get(attempt_id).is_some_and(|task| !matches!(task.state, TaskState::Sent(_))) {
            self.end_task(ctx, attempt_id, AttemptResult::NotStarted);
        }
    }

    /// Hands an attempt back to its owner if the attempt is still waiting for its inputs. A call must keep its place, so
    /// its inputs are fetched instead, and it goes back if they are missing.
    pub fn recall_attempt(&mut self, ctx: &mut Context, attempt_id: AttemptId) {
        match self.tasks.get(attempt_id).filter(|task| !task.has_inputs() && !matches!(task.state, TaskState::Sent(_)))
        {
            Some(task) if task.batch.call.is_some() => self.fetch_inputs(ctx.now(), attempt_id),
            Some(_) => self.end_task(ctx, attempt_id, AttemptResult::NotStarted),
            None => {}
        }
    }

    /// Hands back up to `most` of the owner's queued tasks that need these resources and have this constraint, starting with those that would
    /// run last.
    pub fn recall_queued_tasks(
        &mut self,
        ctx: &mut Context,
        owner: OwnerId,
        resources: Resources,
        constraint: Box<Constraint>,
        most: u32,
    ) {
        let recallable = |job| self.scheduler.recallable(&self.tasks, job, owner, &resources, &constraint);
        let mut recalled: Vec<_> =
            self.job_of(owner).into_iter().flat_map(recallable).take(most as usize + 1).collect();
        let more = recalled.len() > most as usize;
        recalled.truncate(most as usize);
        recalled.into_iter().for_each(|attempt_id| self.end_task(ctx, attempt_id, AttemptResult::NotStarted));
        if !more {
            self.backpressure.allow_next_signal(owner, &resources);
        }
        ctx.send_to_owner(owner, NodeToOwner::QueuedTasksRecalled { resources, constraint, more });
        self.scheduler.mark_dirty();
    }

    /// Commits a large `put`. A put does not count against its job's uncommitted bytes, because no task produced it.
    pub fn on_put(
        &mut self,
        ctx: &mut Context,
        attempt_id: AttemptId,
        segment: Segment,
        second_copy: bool,
        is_already_saved: bool,
    ) {
        let job = self.workers.get(attempt_id.record.owner).map(|worker| worker.job);
        let output = TaskOutput { body: OutputBody::Inline(segment), digest: 0, nested: None, rerun_note: None };
        let storage = Storage { second_copy, is_already_saved, job, ..Storage::default() };
        self.report_output(ctx, AttemptReport::new(attempt_id, AttemptResult::Succeeded(output)), storage);
    }
}

/// These methods end the actors that this node hosts.
impl Executor {
    pub fn stop_actor(&mut self, ctx: &mut Context, actor: RecordId, epoch: Attempt, force: bool) {
        if force {
            self.hasten_exit(ctx, actor);
        }
        self.stop_instance(ctx, actor, epoch, force);
    }

    fn stop_instance(&mut self, ctx: &mut Context, actor: RecordId, epoch: Attempt, force: bool) {
        match self.actors.worker_of(actor, epoch) {
            Some(worker) if force => {
                self.remove_actor(ctx, worker);
                self.workers.kill(ctx, worker);
            }
            Some(worker) => self.retire_actor(ctx, worker, None),
            // The actor's constructor may still be waiting for a worker.
            None => self.cancel(ctx, AttemptId { record: actor, attempt: epoch }, true, ChildPolicy::Unwanted),
        }
    }

    /// Ends an actor at once, but lets its process stay as `policy` says, and hand over what it owns.
    pub fn halt_actor(&mut self, ctx: &mut Context, actor: RecordId, epoch: Attempt, policy: RetirePolicy) {
        let is_attached = |&worker: &OwnerId| self.workers.get(worker).is_some_and(|it| it.is_attached());
        let Some(worker) = self.actors.worker_of(actor, epoch).filter(is_attached) else {
            return self.stop_instance(ctx, actor, epoch, true);
        };
        ctx.send_to_owner(worker, NodeToOwner::Halt);
        self.workers.retire(ctx, worker, policy);
        self.retire_actor(ctx, worker, None);
        self.ended_actors.stop_awaiting(worker);
    }

    pub fn crash_actor(&mut self, ctx: &mut Context, actor: RecordId, epoch: Attempt) {
        self.hasten_exit(ctx, actor);
        self.actors.worker_of(actor, epoch).into_iter().for_each(|worker| self.workers.kill(ctx, worker));
    }

    /// Passes a kill on to an actor that is exiting already. Only its worker knows whether any of its calls is running.
    fn hasten_exit(&self, ctx: &mut Context, actor: RecordId) {
        for (id, worker) in self.workers.iter() {
            if worker.actor() == Some(actor) && worker.is_attached() && !self.actors.is_hosted_by(actor, id) {
                ctx.send_to_owner(id, NodeToOwner::ActorKilled);
            }
        }
    }

    /// Lets the actor in this worker exit in good order. If there is a `reason`, the actor's owner is told it.
    pub(super) fn retire_actor(&mut self, ctx: &mut Context, worker: OwnerId, reason: Option<&str>) {
        let is_frozen = self.workers.get(worker).and_then(|it| it.actor()).is_some_and(|it| self.actors.is_frozen(it));
        let Some((actor, epoch)) = self.remove_actor(ctx, worker) else { return };
        if let Some(reason) = reason.map(str::to_owned) {
            ctx.send_to_owner(actor.owner, NodeToOwner::ActorEnded { actor, epoch, reason, may_restart: false });
        }
        self.workers.retire(ctx, worker, RetirePolicy::WhenIdle);
        self.ended_actors.on_ended(ctx.now(), worker);
        if is_frozen {
            self.on_worker_health(ctx, worker, Health::GivenUp);
        }
    }

    /// Stops hosting the actor in this worker, and returns that actor and its epoch, if the worker still hosts one.
    fn remove_actor(&mut self, ctx: &mut Context, worker: OwnerId) -> Option<(RecordId, Attempt)> {
        let actor = self.workers.get(worker)?.actor()?;
        Some((actor, self.hand_back_calls_to(ctx, actor, worker)?))
    }

    /// If `worker` still hosts the actor, this stops hosting it, hands back its queued calls and returns its epoch.
    pub(super) fn hand_back_calls_to(
        &mut self,
        ctx: &mut Context,
        actor: RecordId,
        worker: OwnerId,
    ) -> Option<Attempt> {
        let (epoch, calls) = self.actors.remove(ctx, actor, worker)?;
        calls.into_iter().for_each(|call| self.end_task(ctx, call, AttemptResult::ActorGone { may_have_run: false }));
        Some(epoch)
    }

    pub fn on_asked_about_calls(&self, ctx: &mut Context, caller: OwnerId, actor: RecordId, epoch: Attempt) {
        let answer = match self.actors.worker_of(actor, epoch) {
            Some(_) => NodeToOwner::CallsMayNotBeAnswered { actor, epoch },
            None => NodeToOwner::CallsWillBeAnswered { actor, epoch },
        };
        ctx.send_to_owner(caller, answer);
    }

    pub fn renew_leases(&mut self, ctx: &mut Context) {
        self.actors.forget_dead_callers(ctx);
        self.leases.renew_only(ctx, self.actors.owners().chain(self.scheduler.creators_of_groups()).collect());
    }

    /// Makes room for other work beside the actors that may never be used again.
    pub fn review_actors(&mut self, ctx: &mut Context) {
        self.review_pacing(ctx);
        let silent = self.leases.take_lapsed(ctx.now());
        if !silent.is_empty() {
            self.hand_back_tasks_of(ctx, &silent);
        }
        self.review_loans();
        let is_idle = |&id: &OwnerId| {
            self.workers.get(id).is_some_and(|worker| worker.has_had_no_task_for(ctx.now(), ACTOR_IS_IDLE_AFTER))
        };
        self.scheduler.lend_cpus_of(&self.actors.workers(&self.leases).map(|(it, _)| it).filter(is_idle).collect());
        self.has_offered_evictions = false;
        if self.evict_for_waiting_work(ctx) {
            self.offer_evictions(ctx);
        }
        self.review_groups(ctx);
        if self.has_actors()
            && self.scheduler.has_task_that_waits_for(self.actors.workers(&self.leases).map(|(it, _)| it), &self.tasks)
        {
            self.actors.request_garbage_collection(ctx, &self.leases);
        }
    }

    pub fn on_reader_silent(&mut self, ctx: &mut Context, id: OwnerId, is_silent: bool) {
        let Some(worker) = self.workers.set_reader_silent(id, is_silent) else { return };
        self.scheduler.set_cpus_lent(id, !worker.is_active());
        if is_silent {
            let readers = worker.sent.iter().map(|generator| generator.record.owner).collect();
            self.hand_back_tasks_of(ctx, &readers);
        }
    }

    /// A silent owner's queued tasks must not take what comes free because of its silence.
    fn hand_back_tasks_of(&mut self, ctx: &mut Context, silent: &Set<OwnerId>) {
        let queued = self.scheduler.queued_tasks().filter(|it| silent.contains(&it.record.owner));
        for attempt_id in queued.collect::<Vec<_>>() {
            self.end_task(ctx, attempt_id, AttemptResult::NotStarted);
        }
    }

    pub fn on_actor_unreferenced(&mut self, actor: RecordId, epoch: Attempt, is_unreferenced: bool) {
        self.actors.set_unreferenced(actor, epoch, is_unreferenced);
    }

    pub fn on_call_started(&mut self, ctx: &Context, attempt_id: AttemptId) {
        self.tasks.note_started(ctx, attempt_id);
        if let Some(call) = self.tasks.get(attempt_id).and_then(|task| task.batch.call) {
            self.actors.on_call_left_queue_of_worker(call.actor, attempt_id);
        }
    }

    pub fn on_heard_from(&mut self, now: Time, owner: OwnerId) {
        self.leases.on_heard(now, owner);
    }

    fn review_loans(&mut self) {
        for (worker, is_out_of_reach) in self.actors.workers(&self.leases) {
            self.scheduler.set_cpus_lent(worker, is_out_of_reach);
        }
    }

    pub fn on_lease_granted(&mut self, ctx: &mut Context, owner: OwnerId, asked: Time) {
        let had_lapsed = self.leases.has_lapsed(owner);
        let Some(until) = self.leases.on_granted(owner, asked) else { return };
        // The owner is about to send its queued work again, which must not take the CPUs that its own actors have lent.
        if had_lapsed {
            self.review_loans();
            self.review_groups(ctx);
        }
        self.extend_leases_of_groups(owner, until);
        for (.., worker) in self.actors.owned_by(owner).filter(|(.., worker)| !self.pacing.holds(*worker)) {
            ctx.send_to_owner(worker, NodeToOwner::LeaseUntil(until));
        }
    }
}
