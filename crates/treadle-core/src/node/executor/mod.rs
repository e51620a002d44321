//! Runs the tasks and actors that owners place on this node, in worker processes.
//!
//! The executor guarantees three things:
//!
//! - Every attempt that it accepts for a living job is reported to its owner once, after the attempt's result has been
//!   committed. The exception is an actor call that is dropped behind a call whose input is missing or that was
//!   interrupted, which the caller knows to send again.
//! - The calls from one caller to one actor reach the actor's worker in order.
//! - An attempt is reported as crashed only if it is known to have been started by a worker that died before reporting
//!   on it.
//!
//! It leaves to owners which node a task runs on and whether a task is retried. It touches no bytes itself. It asks for
//! inputs and for commits with [`ExecutorEvent`]s, so it can be tested with nothing but a context.
//!
//! - `clients` and `jobs` hold what owners have defined, and `tasks` holds the attempts.
//! - `scheduler` decides which task gets the next slot. A new scheduling rule belongs there.
//! - `worker_pool` starts, tracks and stops workers, and `idle_workers` decides how many idle ones to keep.
//! - `installations` holds the tasks that wait for the packages of their `runtime_env`.
//! - `actor_host` orders the calls to each actor, and `leases` renews the leases under which the actors run.
//! - `ended_actors` knows which actors a job's end must wait for.
//! - `result_reporter` and `result_batcher` send results to owners, and `backpressure` tells owners when to stop
//!   sending.
//! - `call_pacing` holds back an actor whose results come faster than its caller takes them.
//! - `memory_monitor` chooses which worker must end when memory runs out.
//! - `history` remembers when tasks ran.
//!
//! Those modules do not change each other. `Executor` moves a task between them, in this file and five more: `intake`
//! acts on what owners send, `dispatch` gives tasks to workers, `worker_events` acts on what workers do, `groups` acts
//! on what placement groups ask for, and `evictions` ends the processes whose resources other work needs.

mod actor_host;
mod backpressure;
mod call_pacing;
mod clients;
mod dispatch;
mod ended_actors;
mod evictions;
mod groups;
mod history;
mod idle_workers;
mod input_batches;
mod input_size;
mod installations;
mod intake;
mod item_receipts;
mod jobs;
mod leases;
mod listing;
mod memory_monitor;
mod result_batcher;
mod result_reporter;
mod scheduler;
mod streamed_inputs;
mod tasks;
#[cfg(test)]
mod tests;
mod worker_events;
mod worker_pool;

use std::collections::VecDeque;
use std::sync::Arc;

use self::actor_host::ActorHost;
use self::backpressure::Backpressure;
use self::call_pacing::CallPacing;
use self::clients::Client;
use self::ended_actors::EndedActors;
use self::installations::Installations;
use self::jobs::JobTable;
use self::leases::Leases;
use self::memory_monitor::MemoryMonitor;
use self::result_batcher::ResultBatcher;
use self::result_reporter::{ResultReporter, Storage};
use self::scheduler::Scheduler;
use self::tasks::{Inputs, Task, TaskState, TaskTable};
use self::worker_pool::{Release, Worker, WorkerPool};
use crate::node::cluster::Peers;
use crate::node::context::Context;
use crate::node::reader::{InputRequest, Reader};
use crate::node::replicator::{CommitRequest, Committed, NoRoom, Replicator};
use crate::protocol::failure::Failure;
use crate::protocol::ids::{AttemptId, JobId, OwnerId};
use crate::protocol::job::{JobOrigin, JobStats};
use crate::protocol::member::Member;
use crate::protocol::message::{
    AttemptReport, AttemptResult, ExplainTarget, Explanation, HistoryPage, InputIndices, InputPieces, Message,
    NodeToOwner, PendingReason, ReadMiss, RequestId, RetirePolicy, Sources,
};
use crate::protocol::resources::{CPU, Resources};
use crate::protocol::striping::StageId;
use crate::protocol::task::{Strategy, Template};
use crate::protocol::time::Time;
use crate::protocol::timing::DISK_UNUSABLE_AFTER;
use crate::{Map, Set};

#[derive(Debug)]
pub(crate) struct Executor {
    clients: Map<OwnerId, Client>,
    jobs: JobTable,
    tasks: TaskTable,
    scheduler: Scheduler,
    workers: WorkerPool,
    installations: Installations,
    memory: MemoryMonitor,
    actors: ActorHost,
    leases: Leases,
    /// When owners may next be asked whether the attempts that created stranded actors still count.
    ask_about_creators_at: Time,
    warned_of_shared_gpus: Set<JobId>,
    /// The owners that avoid this node because its workers have been slow to start.
    awaiting_workers: Set<OwnerId>,
    /// At the last tick an owner was told that it can have what some expendable process holds.
    has_offered_evictions: bool,
    /// The creators of pending groups that wait for this node's vacancy, each with the count of releases that it knows.
    vacancy_askers: Vec<(OwnerId, u64)>,
    ended_actors: EndedActors,
    pacing: CallPacing,
    results: ResultReporter,
    result_batcher: ResultBatcher,
    backpressure: Backpressure,
    /// The node is leaving, so a task that would be queued is handed back to its owner instead.
    is_leaving: bool,
    /// A queued task has got its inputs since `pipeline_tasks` last ran.
    may_pipeline: bool,
    events: VecDeque<ExecutorEvent>,
}

#[derive(Debug)]
pub(crate) enum ExecutorEvent {
    /// The answer must be given to [`Executor::on_inputs_gathered`].
    InputsNeeded(InputRequest),
    InputsNotNeeded(AttemptId),
    /// From now on, the attempt's inputs may be streamed to this worker, or to none.
    InputRecipientChanged(AttemptId, Option<OwnerId>),
    /// A running task needs a batch of its streamed inputs, or verified copies of inputs of which one has failed its checksum.
    ReadNeeded {
        verify: bool,
        worker: OwnerId,
        id: RequestId,
        sources: Arc<Sources>,
        input_indices: InputIndices,
    },
    /// The answer must be given to [`Executor::on_commit_ended`].
    CommitNeeded(CommitRequest),
    /// This attempt's output will never be reported to its owner, so its first replica can be removed.
    ResultDiscarded(AttemptId),
    WorkerStarted(OwnerId),
}

/// These methods are the steps of a task's life that several of the executor's files share.
impl Executor {
    pub fn new(me: &Member) -> Self {
        Self {
            clients: Map::default(),
            jobs: JobTable::default(),
            tasks: TaskTable::default(),
            scheduler: Scheduler::new(&me.resources),
            workers: WorkerPool::default(),
            installations: Installations::default(),
            memory: MemoryMonitor::default(),
            actors: ActorHost::default(),
            leases: Leases::default(),
            ask_about_creators_at: Time(0),
            warned_of_shared_gpus: Set::default(),
            awaiting_workers: Set::default(),
            has_offered_evictions: false,
            vacancy_askers: Vec::new(),
            ended_actors: EndedActors::default(),
            pacing: CallPacing::default(),
            results: ResultReporter::default(),
            result_batcher: ResultBatcher::default(),
            backpressure: Backpressure::default(),
            is_leaving: false,
            may_pipeline: false,
            events: VecDeque::new(),
        }
    }

    pub fn next_event(&mut self) -> Option<ExecutorEvent> {
        if self.events.is_empty() {
            return self.results.next_discarded().map(ExecutorEvent::ResultDiscarded);
        }
        self.events.pop_front()
    }

    /// Puts a function or a constructor in the scheduler's queue.
    fn enqueue(&mut self, ctx: &mut Context, attempt_id: AttemptId) {
        let task = &self.tasks[attempt_id];
        if task.is_cancelled {
            // The worker handed the task back, or died, before it had acted on the cancellation.
            self.end_task(ctx, attempt_id, AttemptResult::failed(Failure::Cancelled { task: attempt_id.record }));
        } else if self.scheduler.lacks_bundle_for(task.resources()) {
            self.end_task(ctx, attempt_id, AttemptResult::NoWorker);
        } else if self.is_leaving {
            self.end_task(ctx, attempt_id, AttemptResult::NotStarted);
        } else if !self.scheduler.enqueue(attempt_id, &self.tasks[attempt_id]) {
            // The task's worker handed it back after the job had ended.
            self.remove_task(ctx, attempt_id);
        }
    }

    /// Takes a task that has not run away from its worker, and queues it again.
    fn requeue(&mut self, ctx: &mut Context, worker: OwnerId, attempt_id: AttemptId) {
        self.release_from_worker(ctx, worker, attempt_id, Release::HandedBack);
        // The node no longer has the inputs that it streamed to that worker, so they must be read again.
        if let Some(streamed_to) = self.tasks.return_to_queue(attempt_id) {
            self.events.push_back(ExecutorEvent::InputsNotNeeded(attempt_id));
            ctx.send_to_owner(streamed_to, NodeToOwner::DropInputs(attempt_id));
        }
        self.update_input_recipient(attempt_id);
        self.enqueue(ctx, attempt_id);
        self.backpressure.time_wait_of(ctx.now(), attempt_id);
    }

    /// Ends an attempt on which no worker will report. It does nothing if the attempt has ended already.
    fn end_task(&mut self, ctx: &mut Context, attempt_id: AttemptId, result: AttemptResult) {
        self.end_task_with(ctx, AttemptReport::new(attempt_id, result));
    }

    fn end_task_with(&mut self, ctx: &mut Context, report: AttemptReport) {
        if let Some(task) = self.remove_task(ctx, report.attempt_id) {
            self.jobs.count_if_failed(ctx, &task, &report.result);
            self.results.report(ctx, report);
        }
    }

    /// Removes an attempt from all of the executor's tables, without telling its owner.
    fn remove_task(&mut self, ctx: &mut Context, attempt_id: AttemptId) -> Option<Box<Task>> {
        let task = self.tasks.remove(attempt_id)?;
        if matches!(task.inputs, Inputs::Coming) {
            self.events.push_back(ExecutorEvent::InputsNotNeeded(attempt_id));
        }
        if let Some(worker) = task.streamed_to {
            ctx.send_to_owner(worker, NodeToOwner::DropInputs(attempt_id));
        }
        self.scheduler.on_task_removed(attempt_id, &task);
        if let TaskState::AwaitingPackages(installer) = task.state {
            self.installations.remove_waiting(installer, attempt_id);
        }
        if let Some(call) = task.batch.call {
            self.actors.on_call_left_queue_of_worker(call.actor, attempt_id);
        }
        match (task.worker(), task.batch.call) {
            (Some(worker), _) => self.release_from_worker(ctx, worker, attempt_id, Release::Ended),
            (None, Some(call)) => self.actors.mark_dirty(call.actor, attempt_id.record.owner),
            (None, None) => {}
        }
        Some(task)
    }

    /// A worker keeps its slot until it has no task left. An actor's worker keeps its slot until it exits.
    fn release_from_worker(&mut self, ctx: &Context, worker: OwnerId, attempt_id: AttemptId, release: Release) {
        if let Some(job) = self.workers.get(worker).map(|worker| worker.job) {
            self.scheduler.on_task_left_worker(ctx.now(), job, attempt_id);
        }
        if self.workers.release_task(ctx.now(), worker, attempt_id, release) {
            self.settle_slot(worker);
        }
    }

    /// Asks for a task's inputs, unless the task has none or they have been asked for already.
    fn fetch_inputs(&mut self, now: Time, attempt_id: AttemptId) {
        if self.tasks[attempt_id].needs_inputs() {
            let recipient = self.input_recipient(&self.tasks[attempt_id]);
            self.events.push_back(ExecutorEvent::InputsNeeded(self.tasks.request_inputs(now, attempt_id, recipient)));
        }
    }

    /// Gives up the inputs of the tasks that have no slot yet. Even a tiny piece keeps its whole stripe in memory, so
    /// spilling frees nothing while a queued reducer has a piece of each.
    fn drop_prefetched_inputs(&mut self) {
        let prefetched = self.tasks.iter().filter(|(_, task)| task.has_prefetched());
        for attempt_id in Vec::from_iter(prefetched.map(|(attempt_id, _)| attempt_id)) {
            if matches!(self.tasks.take_prefetched(attempt_id), Inputs::Coming) {
                self.events.push_back(ExecutorEvent::InputsNotNeeded(attempt_id));
            }
        }
    }

    /// Call this whenever the result of `input_recipient` may have changed for a task.
    fn update_input_recipient(&mut self, attempt_id: AttemptId) {
        let task = &self.tasks[attempt_id];
        if matches!(task.inputs, Inputs::Coming) {
            self.events.push_back(ExecutorEvent::InputRecipientChanged(attempt_id, self.input_recipient(task)));
        }
    }

    /// Returns the worker that will run a task, if that is settled and the worker has attached.
    fn input_recipient(&self, task: &Task) -> Option<OwnerId> {
        let worker = task.batch.call.map_or(task.worker(), |call| self.actors.worker_of(call.actor, call.epoch))?;
        self.workers.get(worker).is_some_and(|worker| worker.is_attached()).then_some(worker)
    }

    pub fn on_inputs_streamed(&mut self, attempt_id: AttemptId, worker: OwnerId) {
        self.tasks.note_streamed(attempt_id, worker);
    }

    pub fn on_inputs_gathered(
        &mut self,
        ctx: &mut Context,
        attempt_id: AttemptId,
        result: Result<InputPieces, ReadMiss>,
    ) {
        self.tasks.note_inputs_gathered(ctx.now(), attempt_id);
        let Some(task) = self.tasks.set_inputs(attempt_id, result) else { return };
        match (task.batch.call, &task.inputs, task.worker()) {
            (_, Inputs::Missing(ReadMiss { lacks_memory: true, .. }), _) => {
                self.on_no_memory_for_inputs(ctx, attempt_id)
            }
            (Some(call), Inputs::Missing(_), _) => self.actors.on_input_missing(call.actor, attempt_id.record.owner),
            (Some(call), ..) => self.actors.mark_dirty(call.actor, attempt_id.record.owner),
            (None, &Inputs::Missing(miss), _) => self.end_task(ctx, attempt_id, AttemptResult::InputMissing(miss)),
            (None, _, Some(worker)) => self.workers.mark_dirty(worker),
            (None, _, None) => self.may_pipeline = true,
        }
    }

    /// Reports a result to its owner, after a commit if the result is too large to go in the report.
    fn report_output(&mut self, ctx: &mut Context, report: AttemptReport, storage: Storage) {
        let charged_job = storage.charged_job;
        if let Some(request) = self.results.report_output(ctx, report, storage) {
            if let Some(job) = charged_job {
                self.scheduler.count_uncommitted(job, request.segment.contents.bytes() as i64);
            }
            self.events.push_back(ExecutorEvent::CommitNeeded(request));
        }
    }

    pub fn confirm_items(&mut self, ctx: &mut Context, worker: OwnerId, item: AttemptId) {
        self.results.confirm_items(ctx, worker, item);
    }

    pub fn on_result_queued(&mut self, ctx: &mut Context, stored_as: AttemptId) {
        self.results.announce_queued(ctx, stored_as);
    }

    pub fn has_tasks_of(&self, stage: StageId) -> bool {
        self.tasks.has_any_of(stage)
    }

    /// Whether stripes may wait for later results without anything idling for it.
    pub fn is_busy_making(&self, ctx: &Context) -> bool {
        !self.is_leaving && self.scheduler.is_busy_making(ctx)
    }

    /// Call this at each tick, with the results that have yet to have their turn in some outbox.
    pub fn review_outboxes(&mut self, now: Time, unsent: Set<AttemptId>, are_behind: bool) {
        unsent.into_iter().for_each(|stored_as| self.results.note_unsent(now, stored_as));
        self.scheduler.set_outboxes_behind(are_behind);
    }

    pub fn on_commit_ended(&mut self, ctx: &mut Context, attempt_id: AttemptId, result: Result<Committed, NoRoom>) {
        if let Some((job, bytes)) = self.results.on_commit_ended(ctx, attempt_id, result) {
            self.scheduler.count_uncommitted(job, -(bytes as i64));
        }
    }
}

/// These methods hand work back to its owners when this node drains or is found to be slow.
impl Executor {
    pub fn stop_accepting_tasks(&mut self) {
        self.is_leaving = true;
    }

    pub fn begin_drain(&mut self, ctx: &mut Context) {
        self.stop_accepting_tasks();
        self.give_up_groups(ctx, |_, _| true);
        self.hand_back_queued_tasks(ctx);
        self.installations.workers().for_each(|installer| self.workers.kill(ctx, installer));
        self.workers.begin_drain(ctx);
    }

    /// A task that may not run twice gets no speculative attempt, so handing it back is its only way to a better node.
    pub fn hand_back_queued_tasks(&mut self, ctx: &mut Context) {
        let awaiting_packages = self.installations.workers().flat_map(|it| self.installations.waiting_for(it));
        for attempt_id in self.scheduler.queued_tasks().chain(awaiting_packages).collect::<Vec<_>>() {
            self.end_task(ctx, attempt_id, AttemptResult::NotStarted);
        }
    }

    /// Hands back the tasks that cannot start until their job's results are committed. Call this while the disk is stalled.
    pub fn hand_back_tasks_behind_commits(&mut self, ctx: &mut Context) {
        let may_move = |&attempt_id: &AttemptId| {
            let task = &self.tasks[attempt_id];
            !matches!(task.batch.template.strategy, Strategy::OnNode { soft: false, .. })
                && ctx.now() - task.arrived_at >= DISK_UNUSABLE_AFTER
        };
        for attempt_id in self.scheduler.tasks_behind_commits(ctx).filter(may_move).collect::<Vec<_>>() {
            self.end_task(ctx, attempt_id, AttemptResult::NoWorker);
        }
    }

    pub fn retire_idle_workers(&mut self, ctx: &mut Context) {
        self.workers.retire_all_idle(ctx);
    }

    pub fn has_results_awaiting_commit(&self) -> bool {
        !self.results.is_empty()
    }

    /// Stops every task and actor, because the drain has run out of time. The workers exit once they have handed over.
    pub fn stop_all_work(&mut self, ctx: &mut Context) {
        let unsent = self.workers.iter().flat_map(|(_, worker)| &worker.unsent).copied();
        for attempt_id in unsent.collect::<Vec<_>>() {
            self.end_task(ctx, attempt_id, AttemptResult::NotStarted);
        }
        for id in self.workers.iter().map(|(id, _)| id).collect::<Vec<_>>() {
            let worker = self.workers.get(id).expect("the worker was just listed");
            if !worker.is_attached() {
                self.workers.kill(ctx, id);
                continue;
            }
            if !worker.sent.is_empty() || worker.actor().is_some_and(|actor| self.actors.is_hosted_by(actor, id)) {
                ctx.send_to_owner(id, NodeToOwner::Halt);
            }
            self.workers.retire(ctx, id, RetirePolicy::OutOfTime);
        }
    }

    /// Has the workers, which have been stopped, hand over what is saved and exit without waiting for anything else.
    pub fn abandon_unfinished_work(&mut self, ctx: &mut Context) {
        for id in self.workers.iter().filter(|(_, it)| it.is_attached()).map(|(id, _)| id).collect::<Vec<_>>() {
            self.workers.retire(ctx, id, RetirePolicy::BeforeItIsKilled);
        }
    }

    /// The workers that have nothing to hand over.
    pub fn workers_without_estate(&self) -> impl Iterator<Item = OwnerId> {
        self.workers.iter().filter(|(_, worker)| worker.is_attached() && !worker.has_estate).map(|(id, _)| id)
    }

    /// Kills a worker that cannot be halted. Its tasks and its actor end as they would after a halt.
    pub fn kill_in_place_of_halt(&mut self, ctx: &mut Context, id: OwnerId) {
        self.on_program_stopped(ctx, id, true);
        self.workers.kill(ctx, id);
    }

    /// The number of attached workers that have no task and host no actor.
    pub fn idle_worker_count(&self) -> usize {
        let is_idle = |(id, worker): &(OwnerId, &Worker)| {
            let hosts_an_actor = worker.actor().is_some_and(|actor| self.actors.is_hosted_by(actor, *id));
            worker.is_attached() && worker.sent.is_empty() && worker.unsent.is_empty() && !hosts_an_actor
        };
        self.workers.iter().filter(is_idle).count()
    }

    pub fn job_of_worker(&self, id: OwnerId) -> Option<JobId> {
        self.workers.get(id).map(|worker| worker.job)
    }

    /// The number of workers that have attached, and so may own something.
    pub fn attached_worker_count(&self) -> usize {
        self.workers.iter().filter(|(_, worker)| worker.is_attached()).count()
    }
}

/// These methods tell the rest of the node, and people, what the executor is doing.
impl Executor {
    pub fn has_jobs(&self) -> bool {
        !self.jobs.is_empty()
    }

    pub fn origin_of(&self, job: JobId) -> Option<&JobOrigin> {
        self.jobs.origin(job)
    }

    pub fn submitted_jobs(&self) -> impl Iterator<Item = (JobId, JobId)> {
        self.jobs.submitted()
    }

    pub fn jobs(&self) -> impl Iterator<Item = JobId> {
        self.jobs.ids()
    }

    /// Returns the job of an owner that has defined its job here, unless that job has ended.
    pub fn job_of(&self, owner: OwnerId) -> Option<JobId> {
        self.clients.get(&owner)?.job().filter(|&job| self.jobs.contains(job))
    }

    /// Lists the job's processes, on any node, that have defined the job here.
    pub fn clients_of(&self, job: JobId) -> impl Iterator<Item = OwnerId> {
        self.clients.iter().filter(move |(_, client)| client.job() == Some(job)).map(|(&owner, _)| owner)
    }

    pub fn attached_workers_of(&self, job: JobId) -> impl Iterator<Item = OwnerId> {
        self.workers.iter().filter(move |(_, worker)| worker.job == job && worker.is_attached()).map(|(id, _)| id)
    }

    /// Whether a result has refs inside that nothing but its dead worker's borrows keeps alive, until its owner has it.
    pub fn has_undelivered_refs_of_dead_workers(&self, ctx: &Context, job: JobId) -> bool {
        let sent = ctx.transport.undelivered_messages().filter_map(|message| match message {
            Message::NodeToOwner(NodeToOwner::AttemptEnded(report)) => Some(report),
            _ => None,
        });
        sent.chain(self.results.held_reports()).any(|report| {
            let AttemptResult::Succeeded(output) = &report.result else { return false };
            output.nested.as_ref().is_some_and(|nested| self.workers.get(nested.worker).is_none())
                && self.job_of(report.attempt_id.record.owner) == Some(job)
        })
    }

    /// Returns whether the process is one of this node's workers, and has not been sent any task.
    pub fn is_worker_idle(&self, process: OwnerId) -> bool {
        self.workers.get(process).is_some_and(|worker| worker.sent.is_empty())
    }

    pub fn worker_count(&self) -> usize {
        self.workers.count()
    }

    pub fn actor_count(&self) -> usize {
        self.actors.count()
    }

    pub fn has_tasks(&self) -> bool {
        self.tasks.count() > 0
    }

    pub fn has_actors(&self) -> bool {
        !self.actors.is_empty()
    }

    pub fn queued_and_running_tasks(&self) -> (usize, usize) {
        let queued = self.tasks.iter().filter(|(_, task)| task.worker().is_none()).count();
        (queued, self.tasks.count() - queued)
    }

    pub fn task_templates(&self) -> impl Iterator<Item = &Template> {
        self.tasks.iter().map(|(_, task)| &*task.batch.template)
    }

    /// The template of each task that has no slot yet.
    pub fn queued_templates(&self) -> impl Iterator<Item = &Template> {
        self.tasks.iter().filter(|(_, task)| task.worker().is_none()).map(|(_, task)| &*task.batch.template)
    }

    pub fn free_parts_of_gpus(&self) -> Vec<u64> {
        self.scheduler.free_parts_of_gpus()
    }

    pub fn has_worker_with_dependents(&self) -> bool {
        self.workers.iter().any(|(_, worker)| worker.has_live_dependents())
    }

    pub fn has_worker_with_left_work(&self) -> bool {
        self.workers.iter().any(|(_, worker)| worker.has_left_work)
    }

    pub fn available_resources(&self) -> Resources {
        self.scheduler.available()
    }

    /// Describes the jobs that are known here, and these other jobs, whose drivers are silent.
    pub fn job_stats(&self, ctx: &Context, peers: &Peers, silent: Set<JobId>) -> Vec<JobStats> {
        let mut stats = Map::default();
        for job in self.jobs.ids().chain(silent.iter().copied()) {
            let driver_is_silent = self.scheduler.is_driver_silent(job) || silent.contains(&job);
            let cpu = self.scheduler.cpu_used_by(job);
            let shows_origin = driver_is_silent || peers.processes().is_attached(job.driver);
            let origin = self.jobs.definition(job).filter(|_| shows_origin).map(|job| job.origin.clone());
            // A driver that has moved away is counted by the node that it is attached to now.
            let progress = self.jobs.progress(job, |owner| peers.processes().is_attached(owner));
            stats.insert(
                job,
                JobStats {
                    job,
                    origin,
                    driver_is_silent,
                    progress,
                    cpu,
                    workers: 0,
                    memory_bytes: 0,
                    tasks_running: 0,
                    waiting_for: Default::default(),
                },
            );
        }
        for (id, worker) in self.workers.iter() {
            stats.entry(worker.job).and_modify(|stats| {
                stats.workers += 1;
                stats.memory_bytes += self.memory.used_by(id);
            });
        }
        let (of_queued, mut waiting) = (self.scheduler.describe_waits(ctx, &self.tasks, &self.workers), Map::default());
        for (_, task) in self.tasks.iter() {
            stats.entry(task.job).and_modify(|stats| stats.tasks_running += usize::from(task.worker().is_some()));
            let waits_for = match task.state {
                TaskState::Sent(_) => continue,
                TaskState::Queued if task.batch.call.is_some() => "actors",
                TaskState::Queued => of_queued.get(&task.job).map_or(CPU, String::as_str),
                TaskState::AwaitingPackages(_) => "packages",
                TaskState::Assigned(_) if task.has_inputs() => "workers",
                TaskState::Assigned(_) => "inputs",
            };
            *waiting.entry((task.job, waits_for)).or_default() += 1;
        }
        for ((job, what), count) in waiting {
            stats.entry(job).and_modify(|stats| _ = stats.waiting_for.insert(what.to_owned(), count));
        }
        stats.into_values().collect()
    }

    pub fn history(&self, ctx: &Context, job: JobId, before: u64) -> HistoryPage {
        self.jobs.history(job).map(|history| history.page(ctx.real_now(), before)).unwrap_or_default()
    }

    /// Whether the job's end must wait, because an actor here may be winding down.
    pub fn may_have_actor_winding_down(&mut self, ctx: &Context, job: JobId, is_last_turn: bool) -> bool {
        let workers = self.workers.iter().filter(|(_, it)| it.job == job && it.actor().is_some()).map(|(id, _)| id);
        self.jobs.definition(job).is_some() && self.ended_actors.answer(ctx.now(), job, workers.collect(), is_last_turn)
    }

    /// Whether a worker here has, or has had, an actor that this process created.
    pub fn has_actor_of(&self, creator: OwnerId) -> bool {
        self.workers.iter().any(|(_, worker)| worker.actor().is_some_and(|actor| actor.owner == creator))
    }

    /// Says what an attempt is waiting for.
    pub fn explain(&self, ctx: &Context, attempt_id: AttemptId) -> Explanation {
        let Some(task) = self.tasks.get(attempt_id) else { return Explanation::of(PendingReason::InTransit) };
        let reason = match task.state {
            TaskState::Sent(worker) => {
                return Explanation::of(PendingReason::SentOnward).see(Some(ExplainTarget::Worker(worker, attempt_id)));
            }
            TaskState::Queued if task.batch.call.is_none() => match self.stranded_holder_of(task.resources()) {
                Some(holder) => PendingReason::KeptDuringSilence(task.resources().clone(), holder.job),
                None => PendingReason::WaitingForResources(task.resources().clone()),
            },
            TaskState::AwaitingPackages(_) => PendingReason::InstallingPackages,
            _ if !task.has_inputs() => PendingReason::Fetching,
            TaskState::Queued => PendingReason::WaitingForEarlierCall,
            TaskState::Assigned(worker)
                if task.is_held && self.workers.get(worker).is_some_and(Worker::is_attached) =>
            {
                PendingReason::Quarantined
            }
            TaskState::Assigned(_) => PendingReason::WorkerStarting,
        };
        Explanation::of(reason).lasting(Some(ctx.now() - task.arrived_at))
    }

    /// Checks the executor's own state, and that the lower components are doing what the executor is waiting for.
    pub fn check_invariants(&self, peers: &Peers, reader: &Reader, replicator: &Replicator) {
        self.check_own_invariants();
        assert_eq!(self.is_leaving, peers.is_leaving(), "the executor has not been told that its node is leaving");
        for (worker, _) in self.workers.iter() {
            assert!(peers.processes().is_started_worker(worker), "a worker would be taken for dead: {worker:?}");
        }
        let is_coming = |(_, task): &(AttemptId, &Task)| matches!(task.inputs, Inputs::Coming);
        let awaited: Map<_, _> =
            self.tasks.iter().filter(is_coming).map(|(id, task)| (id, self.input_recipient(task))).collect();
        let gathering: Map<_, _> = reader.inputs_being_gathered().collect();
        assert!(awaited == gathering, "the executor and the reader disagree about inputs: {awaited:?}, {gathering:?}");
        for attempt_id in self.results.committing() {
            assert!(
                replicator.is_committing(attempt_id),
                "a result waits for a commit that is not running: {attempt_id:?}"
            );
        }
    }

    fn check_own_invariants(&self) {
        self.tasks.check_invariants();
        self.workers.check_invariants(&self.tasks);
        self.installations.check_invariants(&self.tasks, |job| self.jobs.contains(job));
        let installers = self.workers.iter().filter(|(_, worker)| worker.is_installing()).map(|(id, _)| id);
        assert_eq!(Set::from_iter(installers), self.installations.workers().collect(), "an installation has no worker");
        self.memory.check_invariants(&self.workers);
        self.actors.check_invariants(&self.tasks, &self.workers);
        self.scheduler.check_invariants(&self.tasks, &self.workers, |job| self.results.uncommitted_bytes_of(job));
        self.results.check_invariants(&self.workers);
    }
}
