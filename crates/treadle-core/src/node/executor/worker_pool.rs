//! The worker processes: which tasks each holds, and starting, retiring and killing them.
//!
//! The other modules of the executor read a [`Worker`] freely, but only the [`WorkerPool`] changes one. The pool knows
//! nothing of slots, which belong to the scheduler.

use std::collections::BTreeSet;
use std::mem;
use std::sync::Arc;
use std::time::Duration;

use super::idle_workers::IdleWorkers;
use super::tasks::{TaskState, TaskTable};
use crate::node::context::Context;
use crate::node::event::Effect;
use crate::protocol::failure::Failure;
use crate::protocol::ids::{AttemptId, FunctionId, JobId, OwnerId, RecordId};
use crate::protocol::member::Health;
use crate::protocol::message::{ChildPolicy, NodeToOwner, RetirePolicy};
use crate::protocol::resources::GPU;
use crate::protocol::task::{Function, Kind, Template, Tenure};
use crate::protocol::time::Time;
use crate::protocol::timing::{
    DISK_UNUSABLE_AFTER, HARMLESS_PAUSE, KEEP_IDLE_WORKER, KEEP_SURPLUS_WORKER, SUSPECT_AFTER, TICK, WIND_DOWN_LIMIT,
};
use crate::protocol::wire::Blob;
use crate::{Map, Set};

const MOST_WORKERS: usize = 8192;
/// This many workers may be starting at once, in addition to one for each CPU.
const EXTRA_STARTS: usize = 8;
/// What a worker is expected to take by the time that its first task runs.
const NEW_WORKER_BYTES: u64 = 16 << 20;
/// A worker is told to forget its functions when it has this many of them, or this many bytes of them.
const MOST_FUNCTIONS: usize = 1024;
const MOST_FUNCTION_BYTES: usize = 256 << 20;
/// A job may have this many workers, or two for each CPU, that are given no task for the sake of their dependents.
const WORKERS_SET_APART: usize = 16;

#[derive(Debug, Default)]
pub(super) struct WorkerPool {
    workers: Map<OwnerId, Worker>,
    /// The workers that have no work and are neither retiring nor frozen.
    idle: IdleWorkers,
    /// How many workers have ever been started. It is also the number of the latest worker.
    started: u32,
    /// How many workers have not attached yet.
    starting: usize,
    /// When a worker last attached, or was started while no other worker was starting.
    start_progress_at: Time,
    /// How many more workers the latest sample of memory has room for, if there has been one.
    room_for_starts: Option<usize>,
    last_start_at: Time,
    /// The workers whose unsent tasks may have become ready to send.
    dirty: Vec<OwnerId>,
    /// Includes every worker that is ready for tasks which are in quarantine.
    held: Set<OwnerId>,
    has_begun_to_hold: bool,
    /// The workers that are running a short task, and have not been sent the next task.
    on_last_task: Set<OwnerId>,
    /// When each worker that has a deadline is to be killed, soonest first.
    deadlines: BTreeSet<(Time, OwnerId)>,
    /// The node has begun to drain, so no worker that is asked to exit may stay to serve its objects.
    is_draining: bool,
}

#[derive(Debug)]
pub(super) struct Worker {
    pub job: JobId,
    /// The settings of the environment that the worker was started for. It gets no task with other settings.
    pub environment: Blob,
    pub program: Program,
    role: Role,
    course: Course,
    /// A worker that is not healthy is *frozen*, and gets no tasks. That of an actor is kept by `actor_host` instead.
    health: Health,
    /// The tasks that are assigned to the worker, and wait to be sent.
    pub unsent: Vec<AttemptId>,
    pub sent: Set<AttemptId>,
    /// The terms on which the worker's actor or generator has its resources.
    pub tenure: Option<Tenure>,
    /// The task for whose sake the worker is being killed, and the failure that the task's owner will be told.
    pub killed_to_stop: Option<(AttemptId, Failure)>,
    /// The worker's finished tasks have left threads or processes at work.
    pub has_left_work: bool,
    pub idle_since: Time,
    last_task_left_at: Time,
    /// When the removal of a group ended the worker's actor.
    group_removed_at: Option<Time>,
    /// The worker may still hold memory that an earlier task leaked.
    pub has_ended_a_task: bool,
    /// The kernel has killed the worker for lack of memory.
    pub is_killed_by_kernel: bool,
    /// The worker has created a record, or has a thread that may. That would be lost if the worker were killed to stop some later task.
    owns_records: bool,
    /// Something could be lost with the worker now. Unlike `owns_records`, this is known before any other process can know it.
    pub has_estate: bool,
    /// The worker's earlier tasks have left unfinished tasks or living actors, which it cannot hand over.
    has_dependents: bool,
    /// Those dependents may be waiting for the worker's GPUs, so it does not keep the GPUs until it exits.
    yields_gpus: bool,
    /// The fingerprint of the last attempt that the worker started. It is known only once the worker's link has ended.
    pub last_started: Option<u64>,
    /// The worker's task is waiting in `get` or `wait`.
    is_blocked: bool,
    /// The worker's task is a generator, and waits for a reader that has been given up on.
    pub has_silent_reader: bool,
    /// The GPUs that the worker's first task was given. CUDA reads its list of devices only once in each process, so
    /// the worker gets no task with other GPUs.
    gpus: Option<Vec<u32>>,
    deadline: Option<Time>,
    /// The timeout of the worker's task has been put off because of a pause.
    has_extra_time: bool,
    /// When a signal last stopped the worker, unless it has since recovered from being suspect.
    stopped_at: Option<Time>,
    /// The functions that the worker has been sent, and their total size.
    functions: Set<FunctionId>,
    function_bytes: usize,
    /// How often the worker has run each function that has a `max_calls`.
    calls: Map<FunctionId, u32>,
}

/// How far a worker's own code has got.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Program {
    /// The process has not attached yet.
    Starting,
    Running,
    /// The program has ended in good order, and the process stays for others' sake.
    WoundDown,
    /// The program was stopped where it was, so it has let go of nothing.
    Halted,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Role {
    Functions,
    /// The worker is installing its environment's packages, and gets no task until it has finished.
    Installer,
    /// Once a worker has been sent a constructor, it serves only that actor until it exits.
    Actor(RecordId),
}

/// What the node means to do with a worker. No worker returns to `Serving`, and only there does it get tasks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Course {
    Serving,
    /// It has been told to exit, or will be killed once it has answered.
    Retiring,
    /// Its code is being stopped. It is killed at its deadline, unless it has exited or been spared by then.
    Stopping(Stopping),
    /// It is being killed. What it has reported until then still counts.
    Killed,
}

/// How a worker that owns something is stopped instead of being killed at once.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Stopping {
    /// It has been halted, and exits as soon as it has handed over its records.
    ToExit,
    /// It has been halted, and is spared for its dependents' sake when it confirms that.
    ToStay,
    /// Its task has been interrupted. It is spared for its dependents' sake if that relieves the shortage of memory.
    ToShrink,
    /// Its program has stopped since, so it has freed all that it ever will. The first sample may have been taken earlier.
    Shrunk { has_been_sampled: bool },
}

/// Says why a task is leaving a worker.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Release {
    Ended,
    HandedBack,
}

impl Worker {
    fn new(job: JobId, environment: Blob, now: Time) -> Self {
        Self {
            job,
            environment,
            program: Program::Starting,
            role: Role::Functions,
            course: Course::Serving,
            health: Health::Healthy,
            unsent: Vec::new(),
            sent: Set::default(),
            tenure: None,
            killed_to_stop: None,
            has_left_work: false,
            idle_since: now,
            last_task_left_at: now,
            group_removed_at: None,
            has_ended_a_task: false,
            is_killed_by_kernel: false,
            owns_records: false,
            has_estate: false,
            has_dependents: false,
            yields_gpus: false,
            last_started: None,
            is_blocked: false,
            has_silent_reader: false,
            gpus: None,
            deadline: None,
            has_extra_time: false,
            stopped_at: None,
            functions: Set::default(),
            function_bytes: 0,
            calls: Map::default(),
        }
    }

    pub fn is_attached(&self) -> bool {
        self.program != Program::Starting
    }

    pub fn is_installing(&self) -> bool {
        self.role == Role::Installer
    }

    pub fn actor(&self) -> Option<RecordId> {
        if let Role::Actor(actor) = self.role { Some(actor) } else { None }
    }

    pub fn is_retiring(&self) -> bool {
        self.course != Course::Serving
    }

    pub fn stopping(&self) -> Option<Stopping> {
        if let Course::Stopping(stopping) = self.course { Some(stopping) } else { None }
    }

    /// Whether the process will be gone within moments, whatever it does.
    pub fn is_dying(&self) -> bool {
        matches!(self.course, Course::Killed | Course::Stopping(Stopping::ToExit))
    }

    pub fn is_frozen(&self) -> bool {
        self.health != Health::Healthy
    }

    pub fn is_given_up(&self) -> bool {
        self.health >= Health::GivenUp
    }

    /// Whether the GPUs and custom resources of the work that has ended here stay taken until the process exits. A program
    /// that ends in good order, and has to stay for others, gives them back: those others may be waiting for them. One that
    /// has a GPU's memory does so only when it must.
    pub fn keeps_resources_until_exit(&self) -> bool {
        match self.program {
            Program::Halted => true,
            Program::WoundDown => self.group_removed_at.is_some(),
            Program::Starting => false,
            Program::Running if self.stays_with_gpus().is_some() => !self.yields_gpus,
            Program::Running => self.is_dying() || (self.is_retiring() && !self.has_dependents),
        }
    }

    pub fn has_outstayed_its_group(&self, now: Time) -> bool {
        self.program == Program::WoundDown && self.group_removed_at.is_some_and(|at| now - at >= WIND_DOWN_LIMIT)
    }

    pub fn was_given_any_of(&self, gpus: &[u32]) -> bool {
        self.gpus.iter().flatten().any(|it| gpus.contains(it))
    }

    /// Returns the GPUs of a worker that would have exited after its last task, but for its dependents.
    pub fn stays_with_gpus(&self) -> Option<&[u32]> {
        let stays = self.course == Course::Retiring && self.has_dependents && !self.has_work();
        self.gpus.as_deref().filter(|it| stays && !it.is_empty())
    }

    pub fn has_work(&self) -> bool {
        self.actor().is_some() || !self.sent.is_empty() || !self.unsent.is_empty() || self.is_installing()
    }

    pub fn has_had_no_task_for(&self, now: Time, time: Duration) -> bool {
        self.sent.is_empty() && self.unsent.is_empty() && now - self.last_task_left_at >= time
    }

    pub fn may_own_earlier_tasks_records(&self) -> bool {
        self.owns_records && self.has_ended_a_task && !self.is_frozen()
    }

    /// Whether killing the worker would lose records that it cannot hand over just now.
    pub fn is_frozen_with_records(&self) -> bool {
        self.owns_records && self.is_frozen()
    }

    pub fn is_frozen_with_nothing_to_hand_over(&self) -> bool {
        self.is_frozen() && !self.owns_records && !self.has_estate && !self.has_dependents
    }

    /// Whether killing the worker would end tasks or actors that its earlier tasks have left running.
    pub fn has_live_dependents(&self) -> bool {
        self.has_dependents && !self.is_frozen()
    }

    pub fn position_of_last_started(&self, sent: &[AttemptId]) -> Option<usize> {
        sent.iter().position(|attempt_id| Some(attempt_id.fingerprint()) == self.last_started)
    }

    pub fn has_been_used(&self) -> bool {
        self.gpus.is_some()
    }

    fn suits(&self, template: &Template, gpus: &[u32]) -> bool {
        self.environment == template.environment.settings
            && self.gpus.as_ref().is_none_or(|seen| seen == gpus)
            && !(self.owns_records && template.is_stopped_by_a_kill())
    }

    /// Returns whether the worker can be using its CPUs, because it has work and is neither blocked nor frozen.
    pub fn is_active(&self) -> bool {
        self.has_work()
            && self.program != Program::Halted
            && !self.is_blocked
            && !self.is_frozen()
            && !self.has_silent_reader
    }

    pub fn is_available(&self) -> bool {
        !self.has_work() && !self.is_retiring() && !self.is_frozen()
    }
}

/// These methods start workers, and give them tasks.
impl WorkerPool {
    pub fn count(&self) -> usize {
        self.workers.len()
    }

    pub fn get(&self, id: OwnerId) -> Option<&Worker> {
        self.workers.get(&id)
    }

    pub fn iter(&self) -> impl Iterator<Item = (OwnerId, &Worker)> {
        self.workers.iter().map(|(&id, worker)| (id, worker))
    }

    fn known(&mut self, id: OwnerId) -> &mut Worker {
        self.workers.get_mut(&id).expect("the caller knows that the worker has not exited")
    }

    pub fn add_job(&mut self, job: JobId) {
        self.idle.add_job(job);
    }

    /// Returns whether `take_idle` is sure to find a worker. That is never so for a task that needs GPUs, because its
    /// GPUs have not been chosen yet.
    pub fn has_idle(&self, ctx: &Context, job: JobId, template: &Template) -> bool {
        template.resources.get(GPU) == 0 && self.best_idle(ctx, job, template, &[]).is_some()
    }

    pub fn take_idle(&mut self, ctx: &Context, job: JobId, template: &Template, gpus: &[u32]) -> Option<OwnerId> {
        self.best_idle(ctx, job, template, gpus).inspect(|&id| self.idle.remove(job, id))
    }

    /// An actor always gets a new process. A process that has run tasks may own objects, which would die with the
    /// actor. Likewise any task may crash its worker, so a worker with dependents is used only if its job has too
    /// many of those.
    fn best_idle(&self, ctx: &Context, job: JobId, template: &Template, gpus: &[u32]) -> Option<OwnerId> {
        if template.kind != Kind::Function {
            return None;
        }
        let suitable = || self.idle.latest_first(job).filter(|id| self.workers[id].suits(template, gpus));
        let has_too_many = || {
            let set_apart = self.workers.values().filter(|it| it.job == job && it.has_dependents && !it.has_work());
            set_apart.count() > WORKERS_SET_APART.max(2 * ctx.cpus())
        };
        suitable().find(|id| !self.workers[id].has_dependents).or_else(|| suitable().next().filter(|_| has_too_many()))
    }

    pub fn may_start(&self, ctx: &Context) -> bool {
        // A shortage only slows the starts down, since the running tasks may be waiting for the queued ones.
        let has_memory = self.room_for_starts != Some(0) || ctx.now() - self.last_start_at >= TICK;
        has_memory && self.starting < ctx.cpus() + EXTRA_STARTS && self.count() < MOST_WORKERS
    }

    /// Takes in how much more the workers may use. Returns whether starts were being held back.
    pub fn set_headroom(&mut self, bytes: u64) -> bool {
        let room = ((bytes / NEW_WORKER_BYTES) as usize).saturating_sub(self.starting);
        self.room_for_starts.replace(room) == Some(0)
    }

    pub fn start(&mut self, ctx: &mut Context, job: JobId, template: &Template) -> OwnerId {
        let environment = template.environment.settings.clone();
        // A surplus worker is kept for a moment in case it is needed again, but not while another job or another
        // environment needs a new one.
        let mut surplus = self.idle.surplus(ctx.cpus());
        surplus.retain(|(id, _)| self.workers[id].job != job || self.workers[id].environment != environment);
        self.retire_if_idle_for(ctx, surplus, Duration::ZERO);
        if self.starting == 0 {
            self.start_progress_at = ctx.now();
        }
        (self.room_for_starts, self.last_start_at) = (self.room_for_starts.map(|it| it.saturating_sub(1)), ctx.now());
        self.started += 1;
        self.starting += 1;
        ctx.counters.workers_started += 1;
        let id = OwnerId::worker(ctx.me(), self.started);
        self.workers.insert(id, Worker::new(job, environment, ctx.now()));
        ctx.emit(Effect::StartWorker { worker: id, job, preload: template.preload.clone() });
        id
    }

    /// Notes that a worker has attached to this node, and returns the worker, unless `id` is some other process.
    pub fn on_attached(&mut self, now: Time, id: OwnerId) -> Option<&Worker> {
        let worker = self.workers.get_mut(&id)?;
        worker.program = Program::Running;
        self.starting -= 1;
        self.start_progress_at = now;
        self.dirty.push(id);
        Some(worker)
    }

    /// Returns whether workers are starting but none has attached for a long time. A worker must read files in the
    /// node's folder before it can attach, so the usual cause is a stalled disk.
    pub fn are_starts_stalled(&self, now: Time) -> bool {
        self.starting > 0 && now - self.start_progress_at >= DISK_UNUSABLE_AFTER
    }

    pub fn begin_installing(&mut self, id: OwnerId) {
        self.known(id).role = Role::Installer;
    }

    pub fn end_installing(&mut self, now: Time, id: OwnerId) {
        let worker = self.workers.get_mut(&id).expect("the caller knows that the worker has not exited");
        (worker.role, worker.idle_since) = (Role::Functions, now);
        if worker.is_available() {
            self.idle.push(now, worker.job, id);
        }
    }

    pub fn assign(&mut self, id: OwnerId, attempt_ids: Vec<AttemptId>, gpus: Vec<u32>) {
        let worker = self.known(id);
        (worker.unsent, worker.is_blocked, worker.gpus) = (attempt_ids, false, Some(gpus));
        (worker.has_extra_time, worker.has_silent_reader, worker.tenure) = (false, false, None);
        self.mark_dirty(id);
    }

    pub fn mark_dirty(&mut self, id: OwnerId) {
        self.dirty.push(id);
    }

    pub fn has_dirty(&self) -> bool {
        !self.dirty.is_empty()
    }

    /// Returns a worker whose unsent tasks can all be sent now, together with those tasks. The caller must send them.
    pub fn next_ready(&mut self, tasks: &TaskTable) -> Option<(OwnerId, Vec<AttemptId>)> {
        while let Some(id) = self.dirty.pop() {
            if let Some(worker) = self.workers.get_mut(&id)
                && is_ready(worker, &self.idle, tasks)
            {
                if !tasks[worker.unsent[0]].is_held {
                    return Some((id, mem::take(&mut worker.unsent)));
                }
                self.has_begun_to_hold = true;
                self.held.insert(id);
            }
        }
        None
    }

    pub fn has_begun_to_hold(&self) -> bool {
        self.has_begun_to_hold
    }

    /// Returns the workers whose tasks wait for nothing but the end of their quarantine.
    pub fn held(&mut self, tasks: &TaskTable) -> Vec<OwnerId> {
        let is_held = |worker: &Worker| is_ready(worker, &self.idle, tasks) && tasks[worker.unsent[0]].is_held;
        self.held.retain(|id| self.workers.get(id).is_some_and(is_held));
        self.has_begun_to_hold = false;
        self.held.iter().copied().collect()
    }

    /// Sends a function to a worker that does not have it yet.
    pub fn define_function(&mut self, ctx: &mut Context, id: OwnerId, function: &Arc<Function>) {
        let worker = self.known(id);
        if worker.functions.contains(&function.id) {
            return;
        }
        if worker.functions.len() >= MOST_FUNCTIONS || worker.function_bytes >= MOST_FUNCTION_BYTES {
            (worker.functions, worker.function_bytes) = Default::default();
            ctx.send_to_owner(id, NodeToOwner::ForgetFunctions);
        }
        worker.functions.insert(function.id);
        worker.function_bytes += function.code.len();
        ctx.send_to_owner(id, NodeToOwner::DefineFunction(function.clone()));
    }

    pub fn set_actor(&mut self, id: OwnerId, actor: RecordId) {
        self.known(id).role = Role::Actor(actor);
    }

    pub fn set_tenure(&mut self, id: OwnerId, tenure: Tenure) {
        self.known(id).tenure = Some(tenure);
    }

    pub fn set_reader_silent(&mut self, id: OwnerId, is_silent: bool) -> Option<&Worker> {
        let worker = self.workers.get_mut(&id)?;
        worker.has_silent_reader = is_silent;
        Some(worker)
    }

    pub fn note_sent(&mut self, id: OwnerId, attempt_ids: &[AttemptId], tasks: &TaskTable) {
        let worker = self.known(id);
        worker.sent.extend(attempt_ids);
        let is_on_last_task =
            worker.sent.len() == 1 && attempt_ids.first().is_some_and(|&only| tasks[only].may_share_a_worker());
        self.set_on_last_task(id, is_on_last_task);
    }

    fn set_on_last_task(&mut self, id: OwnerId, is_on_last_task: bool) {
        _ = if is_on_last_task { self.on_last_task.insert(id) } else { self.on_last_task.remove(&id) };
    }

    pub fn on_their_last_task(&self) -> impl Iterator<Item = OwnerId> {
        self.on_last_task.iter().copied()
    }

    /// Takes a task away from a worker, and returns whether that has left the worker with no work.
    pub fn release_task(&mut self, now: Time, id: OwnerId, attempt_id: AttemptId, release: Release) -> bool {
        let Some(worker) = self.workers.get_mut(&id) else { return false };
        worker.last_task_left_at = now;
        if worker.sent.remove(&attempt_id) {
            worker.has_ended_a_task |= release == Release::Ended;
        } else {
            worker.unsent.retain(|&unsent| unsent != attempt_id);
            self.dirty.push(id);
        }
        // A worker that hands a task back is busy with a long task, and would hand back the next task as well.
        let is_on_last_task = worker.sent.len() == 1 && worker.actor().is_none() && release == Release::Ended;
        let has_no_work = !worker.has_work();
        if has_no_work {
            worker.idle_since = now;
            if worker.is_available() {
                self.idle.push(now, worker.job, id);
            }
            if worker.killed_to_stop.is_none() && worker.stopping().is_none() {
                self.set_deadline(id, None);
            }
        }
        self.set_on_last_task(id, is_on_last_task);
        has_no_work
    }

    /// Retires the worker if it has now run this function as often as one worker may.
    pub fn count_call(&mut self, ctx: &mut Context, id: OwnerId, template: &Template) {
        if template.max_calls > 0 {
            let calls = self.known(id).calls.entry(template.function).or_default();
            *calls += 1;
            if *calls >= template.max_calls {
                self.retire(ctx, id, RetirePolicy::WhenUnneeded);
            }
        }
    }

    /// Notes whether a worker's task is waiting in `get` or `wait`. Returns the worker, unless it is an actor or `id`
    /// is some other process. An actor never counts as blocked.
    pub fn set_blocked(&mut self, id: OwnerId, is_blocked: bool) -> Option<&Worker> {
        let worker = self.workers.get_mut(&id).filter(|worker| worker.actor().is_none())?;
        worker.is_blocked = is_blocked;
        Some(worker)
    }

    pub fn set_has_estate(&mut self, id: OwnerId, has_any: bool) {
        self.workers.entry(id).and_modify(|worker| worker.has_estate = has_any);
    }

    pub fn note_owns_records(&mut self, id: OwnerId) {
        self.workers.entry(id).and_modify(|worker| worker.owns_records = true);
    }

    pub fn set_has_dependents(&mut self, id: OwnerId, has_any: bool) {
        self.workers.entry(id).and_modify(|worker| worker.has_dependents = has_any);
    }

    pub fn note_group_removed(&mut self, now: Time, id: OwnerId) {
        self.known(id).group_removed_at = Some(now);
    }

    pub fn set_has_left_work(&mut self, id: OwnerId, has_any: bool) {
        self.workers.entry(id).and_modify(|worker| worker.has_left_work = has_any);
    }

    pub fn yield_gpus(&mut self, id: OwnerId) {
        self.workers.entry(id).and_modify(|worker| worker.yields_gpus = true);
    }

    pub fn note_last_started(&mut self, id: OwnerId, fingerprint: u64) {
        self.workers.entry(id).and_modify(|worker| worker.last_started = Some(fingerprint));
    }

    pub fn set_health(&mut self, now: Time, id: OwnerId, health: Health) -> &Worker {
        let is_frozen = health != Health::Healthy;
        if is_frozen {
            self.on_last_task.remove(&id);
        }
        let worker = self.workers.get_mut(&id).expect("the caller knows that the worker has not exited");
        worker.health = health;
        worker.stopped_at.take_if(|_| !is_frozen);
        self.idle.remove(worker.job, id);
        if worker.is_available() {
            worker.idle_since = now;
            self.idle.push(now, worker.job, id);
        }
        worker
    }
}

/// These methods ask workers to exit, kill them, and forget those that have exited.
impl WorkerPool {
    fn stop_using(&mut self, id: OwnerId) {
        if let Some(worker) = self.workers.get_mut(&id) {
            if worker.course == Course::Serving {
                worker.course = Course::Retiring;
            }
            self.idle.remove(worker.job, id);
        }
    }

    /// Asks a worker to exit when `policy` allows, or sooner if the node is draining.
    pub fn retire(&mut self, ctx: &mut Context, id: OwnerId, policy: RetirePolicy) {
        self.stop_using(id);
        let policy = if self.is_draining { policy.max(RetirePolicy::BeforeItsNodeLeaves) } else { policy };
        ctx.send_to_owner(id, NodeToOwner::Retire(policy));
    }

    pub fn retire_all_idle(&mut self, ctx: &mut Context) {
        self.retire_if_idle_for(ctx, self.idle.all(), Duration::ZERO);
    }

    pub fn retire_long_idle(&mut self, ctx: &mut Context) {
        self.retire_if_idle_for(ctx, self.idle.all(), KEEP_IDLE_WORKER);
        self.retire_if_idle_for(ctx, self.idle.surplus(ctx.cpus()), KEEP_SURPLUS_WORKER);
    }

    /// Retires at once the idle workers for which the node has no room.
    pub fn retire_surplus(&mut self, ctx: &mut Context) {
        self.retire_if_idle_for(ctx, self.idle.surplus(ctx.cpus()), Duration::ZERO);
    }

    fn retire_if_idle_for(&mut self, ctx: &mut Context, idle: Vec<(OwnerId, Time)>, least: Duration) {
        for (id, idle_since) in idle {
            if self.workers[&id].is_attached() && ctx.now() - idle_since >= least {
                self.retire(ctx, id, RetirePolicy::WhenUnneeded);
            }
        }
    }

    /// Tells each worker that has already been asked to exit to do so as soon as it is idle. Such a worker may have
    /// stayed only to serve the objects that it owns, which it must not do once the node has begun to drain.
    pub fn begin_drain(&mut self, ctx: &mut Context) {
        self.is_draining = true;
        for (id, _) in self.iter().filter(|(_, worker)| worker.is_retiring() && worker.is_attached()) {
            ctx.send_to_owner(id, NodeToOwner::Retire(RetirePolicy::BeforeItsNodeLeaves));
        }
    }

    pub fn kill(&mut self, ctx: &mut Context, id: OwnerId) {
        self.stop_using(id);
        // Nothing that the worker has yet to say can spare it now.
        if let Some(worker) = self.workers.get_mut(&id) {
            worker.course = worker.stopping().map_or(Course::Killed, |_| Course::Stopping(Stopping::ToExit));
        }
        ctx.emit(Effect::KillWorker(id));
    }

    /// Kills a worker, unless it may own what earlier tasks or calls have created. Such a worker's code is stopped at once.
    /// It exits when it has handed over its records, and is killed if that takes long.
    pub fn kill_after_handover(&mut self, ctx: &mut Context, id: OwnerId) {
        if !self.known(id).may_own_earlier_tasks_records() {
            return self.kill(ctx, id);
        }
        self.halt(ctx, id, Stopping::ToExit, RetirePolicy::BeforeItIsKilled);
    }

    /// Ends a process because other work needs its resources. One that answers first hands over what is saved.
    pub fn evict(&mut self, ctx: &mut Context, id: OwnerId) {
        let worker = self.known(id);
        if worker.has_estate && !worker.is_frozen() {
            self.halt(ctx, id, Stopping::ToExit, RetirePolicy::BeforeItIsKilled);
        } else {
            self.kill(ctx, id);
        }
    }

    /// Stops a worker's code for good, but keeps its process for as long as its dependents are needed.
    pub fn halt_and_keep(&mut self, ctx: &mut Context, id: OwnerId) {
        self.halt(ctx, id, Stopping::ToStay, RetirePolicy::OutOfTime);
    }

    fn halt(&mut self, ctx: &mut Context, id: OwnerId, stopping: Stopping, policy: RetirePolicy) {
        self.known(id).course = Course::Stopping(stopping);
        ctx.send_to_owner(id, NodeToOwner::Halt);
        self.retire(ctx, id, policy);
        self.set_deadline(id, Some(ctx.now() + SUSPECT_AFTER));
    }

    /// Ends a worker's tasks with an exception, which frees their memory as a halt would not. The worker halts itself if
    /// they go on.
    pub fn interrupt_and_keep(&mut self, ctx: &mut Context, id: OwnerId) {
        let worker = self.known(id);
        worker.course = Course::Stopping(Stopping::ToShrink);
        for &attempt_id in &worker.sent {
            ctx.send_to_owner(id, NodeToOwner::Interrupt { attempt_id, children: ChildPolicy::Orphaned });
        }
        self.retire(ctx, id, RetirePolicy::OutOfTime);
        self.set_deadline(id, Some(ctx.now() + 2 * SUSPECT_AFTER));
    }

    /// From now on the samples of memory decide whether an interrupted worker is killed.
    pub fn note_shrunk(&mut self, id: OwnerId, has_been_sampled: bool) {
        self.known(id).course = Course::Stopping(Stopping::Shrunk { has_been_sampled });
        self.set_deadline(id, None);
    }

    /// Calls off the killing of a worker whose program has stopped. Returns the task that it was to be killed for.
    pub fn spare(&mut self, id: OwnerId) -> Option<(AttemptId, Failure)> {
        self.set_deadline(id, None);
        let worker = self.known(id);
        worker.course = Course::Retiring;
        worker.killed_to_stop.take()
    }

    /// Records why a worker is about to be killed, and returns whether this is the first such reason.
    pub fn mark_killed_to_stop(&mut self, id: OwnerId, task: AttemptId, failure: Failure) -> bool {
        self.stop_using(id);
        let reason = &mut self.known(id).killed_to_stop;
        let is_first = reason.is_none();
        reason.get_or_insert((task, failure));
        is_first
    }

    pub fn note_stopped(&mut self, id: OwnerId, is_halted: bool) {
        let program = if is_halted { Program::Halted } else { Program::WoundDown };
        self.workers.entry(id).and_modify(|worker| worker.program = program);
    }

    pub fn note_killed_by_kernel(&mut self, id: OwnerId) {
        self.stop_using(id);
        self.workers.entry(id).and_modify(|worker| worker.is_killed_by_kernel = true);
    }

    pub fn end_job(&mut self, ctx: &mut Context, job: JobId) {
        self.idle.remove_job(job);
        let of_the_job: Vec<OwnerId> = self.iter().filter(|(_, worker)| worker.job == job).map(|(id, _)| id).collect();
        of_the_job.into_iter().for_each(|id| self.kill(ctx, id));
    }

    pub fn set_deadline(&mut self, id: OwnerId, deadline: Option<Time>) {
        let Some(worker) = self.workers.get_mut(&id) else { return };
        if let Some(old) = mem::replace(&mut worker.deadline, deadline) {
            self.deadlines.remove(&(old, id));
        }
        self.deadlines.extend(deadline.map(|at| (at, id)));
    }

    /// A worker that was stopped a moment ago may still be paused, although it is not yet suspect.
    pub fn start_timeout(&mut self, now: Time, id: OwnerId, timeout: Duration) {
        self.set_deadline(id, Some(now + timeout));
        if self.known(id).stopped_at.is_some_and(|at| now < at + HARMLESS_PAUSE) {
            self.allow_for_pause(id);
        }
    }

    pub fn note_paused(&mut self, now: Time, id: OwnerId) {
        self.workers.entry(id).and_modify(|worker| worker.stopped_at = Some(now));
        self.allow_for_pause(id);
    }

    /// A short pause must cause no error, so it puts off the timeout of the worker's task. That happens only once for a task.
    pub fn allow_for_pause(&mut self, id: OwnerId) {
        let is_timed = |it: &&mut Worker| it.killed_to_stop.is_none() && it.stopping().is_none();
        if let Some(worker) = self.workers.get_mut(&id).filter(is_timed)
            && let Some(deadline) = worker.deadline
            && !mem::replace(&mut worker.has_extra_time, true)
        {
            self.set_deadline(id, Some(deadline + HARMLESS_PAUSE));
        }
    }

    pub fn next_deadline(&self) -> Option<Time> {
        self.deadlines.first().map(|&(at, _)| at)
    }

    /// Returns a worker whose deadline has passed, and clears that deadline.
    pub fn next_overdue(&mut self, now: Time) -> Option<(OwnerId, &Worker)> {
        let &(_, id) = self.deadlines.first().filter(|(at, _)| *at <= now)?;
        self.set_deadline(id, None);
        Some((id, &self.workers[&id]))
    }

    /// Forgets a worker that has exited. The caller must deal with the tasks that the worker held.
    pub fn remove(&mut self, id: OwnerId) -> Option<Worker> {
        self.stop_using(id);
        self.set_deadline(id, None);
        self.on_last_task.remove(&id);
        self.workers.remove(&id).inspect(|worker| self.starting -= usize::from(!worker.is_attached()))
    }

    pub fn check_invariants(&self, tasks: &TaskTable) {
        let (mut held, mut starting, mut deadlines) = (0, 0, BTreeSet::new());
        for (id, worker) in self.iter() {
            let unsent = worker.unsent.iter().map(|attempt_id| (attempt_id, TaskState::Assigned(id)));
            for (&attempt_id, state) in
                unsent.chain(worker.sent.iter().map(|attempt_id| (attempt_id, TaskState::Sent(id))))
            {
                assert_eq!(
                    tasks.get(attempt_id).map(|task| task.state),
                    Some(state),
                    "a worker holds a task that is elsewhere"
                );
                held += 1;
            }
            let is_forgotten =
                is_ready(worker, &self.idle, tasks) && !self.dirty.contains(&id) && !self.held.contains(&id);
            assert!(!is_forgotten, "a worker would never be sent its tasks: {id:?}");
            starting += usize::from(!worker.is_attached());
            deadlines.extend(worker.deadline.map(|at| (at, id)));
        }
        assert_eq!(
            held,
            tasks.iter().filter(|(_, task)| task.worker().is_some()).count(),
            "a task's worker does not hold it"
        );
        assert_eq!(
            (self.starting, &self.deadlines),
            (starting, &deadlines),
            "the pool's summaries do not match its workers"
        );
        let mut listed: Vec<OwnerId> = self.idle.all().into_iter().map(|(id, _)| id).collect();
        let mut available: Vec<OwnerId> =
            self.iter().filter(|(_, worker)| worker.is_available()).map(|(id, _)| id).collect();
        listed.sort_unstable();
        available.sort_unstable();
        assert_eq!(listed, available, "the idle workers are not those that could take a task");
    }
}

/// A worker whose job ended while the worker was starting has not been told of that job, and is about to be killed.
fn is_ready(worker: &Worker, idle: &IdleWorkers, tasks: &TaskTable) -> bool {
    worker.is_attached()
        && !worker.unsent.is_empty()
        && idle.has_job(worker.job)
        && worker.unsent.iter().all(|&attempt_id| tasks[attempt_id].has_inputs())
}
