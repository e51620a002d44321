//! Decides which queued task gets the next slot, and keeps account of the slots that workers hold.
//!
//! Jobs take turns by their shares. The scheduler guarantees that no job alone is granted more CPUs than the node has, and
//! that a task which needs much is not passed over for ever by tasks that need little.
//!
//! It only reads the tasks and the workers. Starting a worker and sending it a task are left to the executor.
//!
//! - `queues` holds one job's queued tasks and its usage, and `shares` puts the jobs in turn.
//! - `slots` counts the node's resources, and `extra_slots` grants a few slots beyond the node's CPUs.
//! - `reservation` holds resources back for a large task, and `admission` limits tasks by the size of their inputs.
//! - `bundles` holds what placement groups have reserved, and `claims` decides when a group is given more.
//! - `idle_actors` lends the CPUs of idle actors to other users.
//! - `victims` chooses the processes that must exit for other work to fit.
//! - `solo_retries` makes room for a task that was killed for lack of memory.
//! - `waiting_tasks` limits the workers that a job starts while its earlier tasks wait.
//!
//! A new rule about whether a task may start belongs in `Scheduler::obstacle_to`. A new rule about which job goes
//! first belongs in `shares`, and one about the order within a job belongs in `Rank`, in `executor/tasks.rs`.
//! A task's rank must not change while the task is queued. `reservation` follows the rank, but `admission` reserves
//! memory by arrival alone. A rule can use only what the owner sends in a `Batch` and a `TaskSpec`.

mod admission;
mod bundles;
mod claims;
mod commit_room;
mod extra_slots;
mod idle_actors;
mod queues;
mod reservation;
mod shares;
mod slots;
mod solo_retries;
mod victims;
mod waiting_tasks;

use std::mem;
use std::time::Duration;

use self::admission::Admission;
use self::bundles::Bundles;
use self::claims::Claims;
use self::commit_room::CommitRoom;
use self::extra_slots::{ExtraSlotRequest, ExtraSlots};
use self::queues::JobQueues;
use self::reservation::Reservation;
use self::shares::{Position, Shares, Turn, Usage};
use self::slots::{Purpose, SlotGrant, Slots};
use self::solo_retries::SoloRetries;
use super::tasks::{Task, TaskState, TaskTable};
use super::worker_pool::WorkerPool;
use crate::node::context::Context;
use crate::protocol::ids::{AttemptId, JobId, OwnerId};
use crate::protocol::resources::{MEMORY, Resources, UNIT};
use crate::protocol::share::{Claim, UserId};
use crate::protocol::task::{Constraint, Kind};
use crate::protocol::time::Time;
use crate::protocol::timing::{
    AGE_OF_A_LASTING_ACTOR, DISPATCH_BATCH_TIME, DISPATCH_BATCH_TIME_IN_TURNS, EXTRA_SLOT_DELAY,
    LOOK_AT_MORE_QUEUES_AFTER, REVIEW_RESERVATION_AFTER,
};
use crate::{Map, Set};

/// A batch of brief tasks for a worker has at most this many.
const DISPATCH_BATCH_TASKS: usize = 128;
/// On a saturated core a very short function's estimate is mostly the time that it waited for the kernel. Each hand-over
/// between the node and the worker waits as long, so its tasks go this many at a time whatever the estimate is.
const LEAST_VERY_SHORT_TASKS: usize = 4;

#[derive(Debug)]
pub(super) struct Scheduler {
    /// The jobs that have not ended.
    jobs: Map<JobId, JobQueues>,
    shares: Shares,
    slots: Slots,
    extra_slots: ExtraSlots,
    bundles: Bundles,
    claims: Claims,
    /// The workers that may be killed for their resources, as of the last tick.
    expendable: Vec<OwnerId>,
    /// The slot that each worker holds, with the worker's job.
    grants: Map<OwnerId, (JobId, SlotGrant)>,
    /// The CPUs that each user's idle actors have lent, as of the last tick.
    lent_by_users: Map<UserId, u64>,
    admission: Admission,
    commit_room: CommitRoom,
    solo_retries: SoloRetries,
    /// Something has changed since the last round that may let a task start.
    is_dirty: bool,
    /// When a round is due although nothing has changed: a task may then take an extra slot, or a reservation may
    /// lapse.
    review_at: Option<Time>,
}

/// What the present round holds back for tasks that have waited long.
#[derive(Debug, Default)]
struct Reservations<'t> {
    resources: Option<Reservation<'t>>,
    /// This expects young actors and bundles to end too. Most do not, so it holds back only further actors.
    from_actors: Option<Reservation<'t>>,
    /// The arrival of the task for which memory for inputs is reserved.
    input_memory: Option<u64>,
}

/// Why a queued task cannot start. A time says when that may end although nothing else happens.
#[derive(Clone, Copy, Debug)]
enum Obstacle {
    Slot(Option<Time>),
    Worker(Option<Time>),
    Memory,
    Commits,
}

/// These methods create the scheduler, and add jobs and tasks to its queues or remove them.
impl Scheduler {
    pub fn new(resources: &Resources) -> Self {
        Self {
            jobs: Map::default(),
            shares: Shares::new(resources.cpu),
            slots: Slots::new(resources.clone()),
            extra_slots: ExtraSlots::new((resources.cpu / UNIT) as usize),
            grants: Map::default(),
            lent_by_users: Map::default(),
            bundles: Bundles::default(),
            claims: Claims::default(),
            expendable: Vec::new(),
            admission: Admission::default(),
            commit_room: CommitRoom::default(),
            solo_retries: SoloRetries::default(),
            is_dirty: false,
            review_at: None,
        }
    }

    pub fn add_job(&mut self, job: JobId, claim: Claim) {
        self.jobs.entry(job).or_insert_with(|| {
            self.shares.add_job(job, claim);
            JobQueues::default()
        });
    }

    pub fn remove_job(&mut self, job: JobId) {
        self.jobs.remove(&job);
        self.shares.remove_job(job);
        self.is_dirty = true;
    }

    /// Returns false, and queues nothing, if the task's job has ended.
    pub fn enqueue(&mut self, attempt_id: AttemptId, task: &Task) -> bool {
        self.is_dirty = true;
        self.jobs.get_mut(&task.job).map(|job| job.insert(attempt_id, task)).is_some()
    }

    /// Arranges that a task will next run only after `competitors` have ended, except at first for some that together use less
    /// than `negligible`. Returns false if that has been tried too often, and the task must fail.
    pub fn retry_alone(
        &mut self,
        tasks: &TaskTable,
        attempt_id: AttemptId,
        competitors: &[(AttemptId, u64)],
        negligible: u64,
    ) -> bool {
        self.solo_retries.add(tasks, attempt_id, competitors, negligible)
    }

    /// Returns whether a task that is being retried for lack of memory has run beside a competitor that it did not wait for.
    pub fn has_retried_early(&self, tasks: &TaskTable, workers: &WorkerPool, attempt_id: AttemptId) -> bool {
        self.solo_retries.has_started_early(tasks, workers, attempt_id)
    }

    /// A task that is retried for lack of memory gets a new process, in which no other task can have leaked any.
    pub fn needs_new_worker(&self, attempt_id: AttemptId) -> bool {
        self.solo_retries.contains(attempt_id)
    }

    pub fn on_task_removed(&mut self, attempt_id: AttemptId, task: &Task) {
        self.is_dirty |= self.solo_retries.on_task_removed(attempt_id) || task.has_bulk_inputs();
        if task.state == TaskState::Queued && task.batch.call.is_none() {
            self.jobs.get_mut(&task.job).into_iter().for_each(|job| job.remove(attempt_id, task));
            // Others may have been held to their shares only because this job was waiting.
            self.is_dirty |= self.queued_count(task.job) == 0;
        }
    }

    pub fn queued_tasks(&self) -> impl Iterator<Item = AttemptId> {
        self.jobs.values().flat_map(JobQueues::tasks)
    }

    /// The queued tasks of the jobs that get no slot until more of their results have been committed.
    pub fn tasks_behind_commits(&self, ctx: &Context) -> impl Iterator<Item = AttemptId> {
        self.jobs.values().filter(|job| self.has_too_much_uncommitted(ctx, job)).flat_map(JobQueues::tasks)
    }

    pub fn queued_count(&self, job: JobId) -> usize {
        self.jobs.get(&job).map_or(0, JobQueues::count)
    }

    /// Lists an owner's queued tasks of one scheduling class, starting with the task that would run last. It leaves out
    /// solo retries, which on another node would start beside new competitors and be killed again.
    pub fn recallable<'s>(
        &'s self,
        tasks: &'s TaskTable,
        job: JobId,
        owner: OwnerId,
        resources: &Resources,
        constraint: &Constraint,
    ) -> impl Iterator<Item = AttemptId> + use<'s> {
        let queued = self.jobs.get(&job).map(|job| job.of_class_from_back(tasks, owner, resources, constraint));
        queued.into_iter().flatten().filter(|&attempt_id| !self.solo_retries.contains(attempt_id))
    }

    pub fn on_task_blocked(&mut self, ctx: &Context, attempt_id: AttemptId, task: &Task) {
        if let Some(job) = self.jobs.get_mut(&task.job) {
            job.waiting_tasks.add(ctx.now(), ctx.cpus(), attempt_id, task.rank.depth.0);
        }
    }

    pub fn on_task_left_worker(&mut self, now: Time, job: JobId, attempt_id: AttemptId) {
        self.jobs.get_mut(&job).into_iter().for_each(|job| job.waiting_tasks.remove(now, attempt_id));
    }

    pub fn on_worker_started(&mut self, now: Time, task: &Task) {
        self.jobs
            .get_mut(&task.job)
            .into_iter()
            .for_each(|job| job.waiting_tasks.on_worker_started(now, task.rank.depth.0));
    }

    pub fn set_memory_short(&mut self, ctx: &Context, is_short: bool) {
        self.jobs.values_mut().for_each(|job| job.waiting_tasks.set_memory_short(ctx.cpus(), is_short));
    }

    pub fn note_run_time(&mut self, task: &Task, took: Duration) {
        self.jobs.get_mut(&task.job).into_iter().for_each(|job| job.note_run_time(task, took));
    }

    fn has_too_much_uncommitted(&self, ctx: &Context, job: &JobQueues) -> bool {
        self.commit_room.holds_back(ctx, &self.jobs, job)
    }

    /// Whether every CPU has a task, and there is room for their results.
    pub fn is_busy_making(&self, ctx: &Context) -> bool {
        !self.slots.has_idle_cpu() && !self.commit_room.is_filling(ctx, &self.jobs)
    }

    pub fn set_outboxes_behind(&mut self, is_behind: bool) {
        self.is_dirty |= mem::replace(&mut self.commit_room.is_behind, is_behind) != is_behind;
    }

    pub fn count_uncommitted(&mut self, job: JobId, change: i64) {
        if let Some(job) = self.jobs.get_mut(&job) {
            job.count_uncommitted(change);
            self.is_dirty = true;
        }
    }
}

/// These methods choose the task that starts next.
impl Scheduler {
    pub fn mark_dirty(&mut self) {
        self.is_dirty = true;
    }

    pub fn due_at(&self, now: Time) -> Option<Time> {
        if self.is_dirty { Some(now) } else { self.review_at }
    }

    /// Returns whether a round is due. If so, the caller must call `choose_next` until that returns `None`.
    pub fn start_round_if_due(&mut self, now: Time) -> bool {
        if mem::take(&mut self.is_dirty) {
            self.jobs.values_mut().for_each(JobQueues::look_at_all_heads_again);
        } else if self.review_at.is_none_or(|at| at > now) {
            return false;
        }
        // Long tasks do not keep extra slots. They move to the regular slots that come free, ahead of any queued task.
        while let Some(worker) = self.extra_slots.overdue_occupant(now).filter(|_| self.slots.has_idle_cpu()) {
            self.move_to_regular_slot(worker);
        }
        true
    }

    /// Returns the task that should start next, if any can start now. The task stays queued until `grant_slot`.
    pub fn choose_next(&mut self, ctx: &Context, tasks: &TaskTable, workers: &WorkerPool) -> Option<AttemptId> {
        self.put_jobs_in_turn(ctx.now());
        let review_claims_at = self.review_claims(ctx, tasks, workers);
        let heads = self.jobs.values().flat_map(JobQueues::heads).map(|attempt_id| &tasks[attempt_id]);
        let input_memory = self.admission.review(ctx, tasks, workers, heads);
        let is_an_actor_next =
            self.jobs.values().flat_map(JobQueues::heads).any(|head| tasks[head].batch.template.kind == Kind::Actor);
        let from_actors = is_an_actor_next.then(|| self.reserve_resources(ctx, tasks, workers, false)).flatten();
        let reservations =
            Reservations { resources: self.reserve_resources(ctx, tasks, workers, true), from_actors, input_memory };
        let has_reservation =
            reservations.resources.is_some() || reservations.from_actors.is_some() || input_memory.is_some();
        let mut review_at = has_reservation.then(|| ctx.now() + REVIEW_RESERVATION_AFTER).or(review_claims_at);
        let mut next = None;
        for (id, turn) in self.shares.in_turn() {
            let job = &self.jobs[&id];
            let can_start = |&attempt_id: &AttemptId| {
                let obstacle = self.obstacle_to(ctx, tasks, workers, attempt_id, turn, &reservations);
                if let Some(Obstacle::Slot(Some(due)) | Obstacle::Worker(Some(due))) = obstacle {
                    bring_forward(&mut review_at, due);
                }
                obstacle.is_none()
            };
            let Some(best) = job.heads().filter(can_start).min_by_key(|&it| tasks[it].rank) else { continue };
            // A solo retry goes before its turn, and a job whose driver is silent goes last.
            let candidate = (!self.solo_retries.contains(best), job.is_driver_silent(), turn.place, best);
            next = next.into_iter().chain([candidate]).min();
            if self.solo_retries.is_empty() && !job.is_driver_silent() {
                break;
            }
        }
        if next.is_none() && self.jobs.values_mut().fold(false, |has_more, job| job.look_further() | has_more) {
            bring_forward(&mut review_at, ctx.now() + LOOK_AT_MORE_QUEUES_AFTER);
        }
        self.review_at = review_at;
        next.map(|(.., attempt_id)| attempt_id)
    }

    /// A job that is using all the CPUs that it may cannot take another slot. So when its turn comes it moves from an extra slot
    /// to the regular one, which would otherwise go to a job that is beyond its share.
    fn put_jobs_in_turn(&mut self, now: Time) {
        loop {
            let usage_of = |id| Usage {
                cpu: self.jobs[&id].cpu_used(),
                is_waiting: self.jobs[&id].count() > 0 || self.claims.has_any_of(id),
            };
            self.shares.observe(now, usage_of, self.extra_slots.cpus_by_job());
            let is_full =
                |job: &JobId| self.slots.has_idle_cpu() && self.jobs[job].cpu_used() >= self.slots.total().cpu;
            let Some(job) = self.shares.in_turn().next().map(|(job, _)| job).filter(is_full) else { return };
            let Some(worker) = self.extra_slots.occupants().find(|worker| self.grants[worker].0 == job) else { return };
            self.shares.note_grant(job, true);
            self.move_to_regular_slot(worker);
        }
    }

    fn reserve_resources<'t>(
        &self,
        ctx: &Context,
        tasks: &'t TaskTable,
        workers: &WorkerPool,
        do_only_tasks_end: bool,
    ) -> Option<Reservation<'t>> {
        let jobs = self.shares.in_turn().map(|(id, turn)| (&self.jobs[&id], turn));
        let jobs = jobs.filter(|(job, _)| !self.has_too_much_uncommitted(ctx, job));
        let heads = jobs.flat_map(|(job, turn)| job.heads().map(move |attempt_id| (turn, &tasks[attempt_id])));
        let lasting_age = if do_only_tasks_end { Duration::ZERO } else { AGE_OF_A_LASTING_ACTOR };
        let grants = self.grants_with_whether_of_lasting_actors(ctx.now(), workers, lasting_age);
        let bundles = self.bundles.iter().map(|(_, bundle)| (&bundle.grant, do_only_tasks_end));
        Reservation::choose(
            ctx,
            &self.slots,
            heads.filter(|(_, it)| it.resources().bundle.is_none()),
            grants.chain(bundles),
        )
    }

    fn grants_with_whether_of_lasting_actors(
        &self,
        now: Time,
        workers: &WorkerPool,
        lasting_age: Duration,
    ) -> impl Iterator<Item = (&SlotGrant, bool)> + Clone {
        self.grants_from(None).map(move |(worker, grant)| {
            (grant, now - grant.since() >= lasting_age && workers.get(worker).is_some_and(|it| it.actor().is_some()))
        })
    }

    /// The slots that such a task would be given its resources from.
    fn slots_for(&self, resources: &Resources) -> &Slots {
        self.bundles.best_for(resources).map_or(&self.slots, |(_, bundle)| &bundle.slots)
    }

    /// Returns what keeps the head of a queue from starting now, if anything does.
    fn obstacle_to(
        &self,
        ctx: &Context,
        tasks: &TaskTable,
        workers: &WorkerPool,
        attempt_id: AttemptId,
        turn: Turn,
        reservations: &Reservations,
    ) -> Option<Obstacle> {
        let task = &tasks[attempt_id];
        let job = &self.jobs[&task.job];
        if self.has_too_much_uncommitted(ctx, job) {
            return Some(Obstacle::Commits);
        }
        // The job's extra slots count too, so a free regular slot does not show that the job is within the node's CPUs.
        let is_full = task.resources().cpu > 0 && job.cpu_used() + task.resources().cpu > ctx.member().resources.cpu;
        let bundle = self.bundles.best_for(task.resources()).map(|(_, bundle)| bundle);
        let fits = self.fits_for(task.job, task.resources());
        let may_have_extra_slot = || {
            self.extra_slots.has_room_for(
                &task.batch.template,
                job.expected_run_time(&task.batch),
                self.slots.overcommitted_cpus(),
            )
        };
        // On a crowded node this is the answer for nearly every job in every round, so it comes before the dearer checks.
        let has_no_slot = match bundle {
            Some(bundle) => !fits || ctx.real_now() >= bundle.usable_until(),
            None => is_full || !(fits || may_have_extra_slot()),
        };
        if has_no_slot {
            return Some(Obstacle::Slot(None));
        }
        if self.solo_retries.holds_back(tasks, workers, attempt_id, task.job)
            || !self.admission.admits(ctx, tasks, workers, task, reservations.input_memory)
        {
            return Some(Obstacle::Memory);
        }
        if self.needs_new_worker(attempt_id) || !workers.has_idle(ctx, task.job, &task.batch.template) {
            let is_function = task.batch.template.kind == Kind::Function;
            let due = job.waiting_tasks.holds_back_until(task.rank.depth.0).filter(|&at| is_function && at > ctx.now());
            if due.is_some() || !workers.may_start(ctx) {
                return Some(Obstacle::Worker(due));
            }
        }
        if fits {
            let from_actors = reservations.from_actors.iter().filter(|_| task.batch.template.kind == Kind::Actor);
            let is_reserved = bundle.is_none()
                && reservations.resources.iter().chain(from_actors).any(|it| it.holds_back(turn, task));
            return is_reserved.then_some(Obstacle::Slot(None));
        }
        let due = self.extra_slot_due(ctx, workers, job, turn.position, task);
        due.is_none_or(|due| due > ctx.now()).then_some(Obstacle::Slot(due))
    }

    /// Says, in words for people, what each job's first queued task is waiting for.
    pub fn describe_waits(&self, ctx: &Context, tasks: &TaskTable, workers: &WorkerPool) -> Map<JobId, String> {
        let describe = |(id, turn)| {
            let head = self.jobs[&id].heads().next()?;
            let words = match self.obstacle_to(ctx, tasks, workers, head, turn, &Reservations::default()) {
                None | Some(Obstacle::Slot(_)) => self.slots.lacking(tasks[head].resources()),
                Some(Obstacle::Worker(_)) => "workers",
                Some(Obstacle::Memory) => MEMORY,
                Some(Obstacle::Commits) => "results to be saved",
            };
            Some((id, words.to_owned()))
        };
        self.shares.in_turn().filter_map(describe).collect()
    }

    /// Returns when a task that does not fit in the regular slots may take an extra slot.
    fn extra_slot_due(
        &self,
        ctx: &Context,
        workers: &WorkerPool,
        job: &JobQueues,
        position: Position,
        task: &Task,
    ) -> Option<Time> {
        if job.cpu_used() + task.resources().cpu > ctx.member().resources.cpu
            || task.resources().bundle.is_some()
            || !self.slots.fits_but_for_cpus(task.resources())
        {
            return None;
        }
        let request = ExtraSlotRequest {
            job: task.job,
            template: &task.batch.template,
            length: job.expected_run_time(&task.batch),
            arrived_at: task.arrived_at,
            has_idle_worker: workers.has_idle(ctx, task.job, &task.batch.template),
            job_is_running: job.cpu_used() > 0,
            user_is_behind: self.shares.is_user_behind(position),
        };
        let available_from = self.extra_slots.available_from(&request, self.slots.overcommitted_cpus())?;
        Some(available_from.max(self.shares.extra_slot_from(position, request.length)?))
    }

    pub fn is_about_to_get_extra_slot(&self, ctx: &Context, task: &Task, workers: &WorkerPool) -> bool {
        let is_imminent = |due| ctx.now() < due && due <= ctx.now() + EXTRA_SLOT_DELAY;
        self.extra_slot_due(ctx, workers, &self.jobs[&task.job], self.shares.find(task.job), task)
            .is_some_and(is_imminent)
    }

    pub fn has_regular_slot_for(&self, resources: &Resources) -> bool {
        self.slots_for(resources).fits(resources)
    }

    /// Returns whether a new task of the job would find a free slot and no queue. That is also true if the job has
    /// ended.
    pub fn could_start_at_once(&self, ctx: &Context, job: JobId, resources: &Resources) -> bool {
        self.jobs.get(&job).is_none_or(|queues| {
            self.fits_for(job, resources)
                && queues.queue(resources).is_none()
                && !self.has_too_much_uncommitted(ctx, queues)
        })
    }

    pub fn only_job_with_queued_tasks(&self) -> Option<JobId> {
        let mut jobs = self.jobs.iter().filter(|(_, job)| job.queue_count() > 0).map(|(&id, _)| id);
        jobs.next().filter(|_| jobs.next().is_none())
    }

    /// Returns the queued task of `job` that could follow the task which `worker` is running, in the same slot.
    pub fn next_to_pipeline(
        &self,
        ctx: &Context,
        tasks: &TaskTable,
        workers: &WorkerPool,
        job: JobId,
        worker: OwnerId,
    ) -> Option<AttemptId> {
        let (_, grant) = self.grants.get(&worker).filter(|(its_job, grant)| *its_job == job && !grant.is_lent())?;
        let (worker, job) = (workers.get(worker)?, &self.jobs[&job]);
        // A slot must come free if a group waits for it, or if its bundle is gone.
        let is_wanted = grant.bundle().is_none() && (!self.claims.is_empty() || grant.resources().bundle.is_some());
        if is_wanted || worker.is_retiring() || job.queue_count() != 1 || self.has_too_much_uncommitted(ctx, job) {
            return None;
        }
        let (&running, &next) = (worker.sent.iter().next()?, job.queue(grant.resources())?.values().next()?);
        // If a slot is free, the next task is only waiting for a worker to start, and should have that slot.
        let is_full =
            !self.slots_for(grant.resources()).fits(grant.resources()) && job.cpu_used() <= ctx.member().resources.cpu;
        let is_held_back = self.solo_retries.holds_back(tasks, workers, next, tasks[next].job);
        (is_full && !is_held_back && tasks[next].may_follow(&tasks[running])).then_some(next)
    }

    /// Takes `first` from the head of its queue, together with the brief tasks behind it that should go to the same
    /// worker.
    pub fn take_dispatch_batch(&mut self, tasks: &TaskTable, first: AttemptId) -> Vec<AttemptId> {
        let task = &tasks[first];
        let cpu_room = self.slots_for(task.resources()).cpu_room(task.resources());
        let job = self.jobs.get_mut(&task.job).expect("a job with a queued task has not ended");
        let mut batch = vec![first];
        let takes_turns = self.shares.in_turn().any(|(other, _)| other != task.job);
        if (takes_turns || task.batch.is_brief()) && task.may_share_a_worker() {
            let time = if takes_turns { DISPATCH_BATCH_TIME_IN_TURNS } else { DISPATCH_BATCH_TIME };
            let queue = job.queue(task.resources()).expect("the task is queued");
            let by_time = time.div_duration_f32(task.batch.estimate.unwrap_or(time)) as usize;
            let by_time = if task.batch.short { by_time.max(LEAST_VERY_SHORT_TASKS) } else { by_time };
            // The batch leaves some of the queue for the other slots that are free.
            let fair_share = queue.len().div_ceil(cpu_room.clamp(1, 4) as usize);
            let more = by_time.min(fair_share).min(DISPATCH_BATCH_TASKS).saturating_sub(1);
            let may_go_along =
                |&&other: &&AttemptId| tasks.get(other).is_some_and(|it| it.may_follow(task) && it.has_inputs());
            batch.extend(queue.values().skip(1).take(more).take_while(may_go_along));
        }
        job.remove_all(task.resources(), &batch, tasks);
        batch
    }
}

/// These methods grant slots to workers, and take the slots back.
impl Scheduler {
    /// Gives `worker` a slot for the task that `choose_next` returned. Returns the tasks that the worker is to run.
    pub fn grant_slot(
        &mut self,
        ctx: &mut Context,
        tasks: &TaskTable,
        first: AttemptId,
        worker: OwnerId,
    ) -> Vec<AttemptId> {
        let (now, task, batch) = (ctx.now(), &tasks[first], self.take_dispatch_batch(tasks, first));
        self.admission.note_admitted(now, first, task);
        if let Some((id, _)) = self.bundles.best_for(task.resources()) {
            let slots = self.bundles.slots_of(Some(id), &mut self.slots);
            self.grants.insert(worker, (task.job, slots.take_for(now, task.resources(), Purpose::WorkerIn(id))));
            return batch;
        }
        let is_extra = !self.fits_for(task.job, task.resources());
        let job = self.jobs.get_mut(&task.job).expect("a job with a queued task has not ended");
        job.count_cpus(task.resources().cpu as i64);
        self.shares.note_grant(task.job, !is_extra && task.resources().cpu > 0);
        if is_extra {
            let length = job.expected_run_time(&task.batch);
            let estimate = job.estimate(&task.batch).unwrap_or_default().saturating_mul(batch.len() as u32);
            self.shares.note_extra_slot(task.job, length, estimate);
            self.extra_slots.take(now, worker, task.job, task.batch.template.clone(), length);
        } else if task.resources().cpu > 0 {
            self.extra_slots.note_regular_grant(now);
        }
        self.grants.insert(worker, (task.job, self.slots.take(now, task.resources(), is_extra)));
        batch
    }

    /// Frees the worker's slot, if it has one.
    pub fn release_slot(&mut self, worker: OwnerId) {
        self.is_dirty = true;
        if let Some((job, grant)) = self.grants.remove(&worker) {
            self.extra_slots.release(worker);
            let change = self.bundles.slots_of(grant.bundle(), &mut self.slots).give_back(&grant);
            self.count_cpus(job, change);
        }
    }

    /// Lets other tasks use the worker's CPUs while the worker is blocked or frozen, or takes those CPUs back.
    pub fn set_cpus_lent(&mut self, worker: OwnerId, is_lent: bool) {
        let Some((job, grant)) = self.grants.get_mut(&worker).filter(|(_, it)| it.is_lent() != is_lent) else { return };
        let (job, change) = (*job, self.bundles.slots_of(grant.bundle(), &mut self.slots).set_lent(grant, is_lent));
        if is_lent {
            self.move_to_regular_slot(worker);
        }
        self.count_cpus(job, change);
    }

    /// While a job's driver is silent, the job's running tasks and actors go on, but other jobs may use their CPUs.
    /// Those CPUs still count against the job itself, and its later tasks take slots as usual.
    pub fn set_driver_silent(&mut self, job: JobId, is_silent: bool) {
        if self.jobs.get_mut(&job).is_some_and(|job| job.set_driver_silent(is_silent)) {
            for (&worker, (_, grant)) in
                self.grants.iter_mut().filter(|(_, (its_job, grant))| *its_job == job && grant.bundle().is_none())
            {
                self.extra_slots.release(worker);
                self.slots.make_regular(grant);
                self.slots.set_surrendered(grant, is_silent);
            }
            self.is_dirty = true;
        }
    }

    /// Whether the worker's slot has anything but CPUs.
    pub fn has_named_resources(&self, worker: OwnerId) -> bool {
        self.resources_of(worker).is_some_and(Resources::has_named)
    }

    /// Returns whether some queued task cannot start for as long as these workers keep their slots.
    pub fn has_task_that_waits_for(&self, workers: impl Iterator<Item = OwnerId>, tasks: &TaskTable) -> bool {
        let mut left = self.slots.total().clone();
        let grants = Vec::from_iter(workers.filter_map(|worker| self.grants.get(&worker)).map(|(_, grant)| grant));
        grants.iter().for_each(|grant| left.subtract(&grant.in_use()));
        let heads = self.jobs.values().flat_map(JobQueues::heads).map(|attempt_id| tasks[attempt_id].resources());
        heads.chain(self.claims.totals()).any(|wanted| match self.bundles.best_for(wanted) {
            Some((id, bundle)) => !bundle.slots.fits(wanted) && grants.iter().any(|it| it.bundle() == Some(id)),
            None => left.fits(wanted) == 0,
        })
    }

    /// If the worker holds an extra slot, its task counts against the node's CPUs from now on.
    fn move_to_regular_slot(&mut self, worker: OwnerId) {
        self.extra_slots.release(worker);
        self.grants
            .get_mut(&worker)
            .filter(|(_, it)| it.is_extra())
            .into_iter()
            .for_each(|(_, grant)| self.slots.make_regular(grant));
    }

    fn count_cpus(&mut self, job: JobId, change: i64) {
        self.jobs.get_mut(&job).into_iter().for_each(|job| job.count_cpus(change));
        self.is_dirty = true;
    }

    /// Returns the GPUs that `grant_slot` would now give to the task that `choose_next` returned.
    pub fn gpus_for(&self, resources: &Resources) -> Vec<u32> {
        self.slots_for(resources).choose_gpus(resources).expect("the task was chosen because it fits")
    }

    /// Returns the GPUs of the worker's slot, or `None` if the worker has no slot.
    pub fn gpus_of(&self, worker: OwnerId) -> Option<&[u32]> {
        self.grants.get(&worker).map(|(_, grant)| grant.gpus())
    }

    pub fn free_parts_of_gpus(&self) -> Vec<u64> {
        self.slots.free_parts_of_gpus()
    }

    /// Returns the resources of the worker's slot, or `None` if the worker has no slot.
    pub fn resources_of(&self, worker: OwnerId) -> Option<&Resources> {
        self.grants.get(&worker).map(|(_, grant)| grant.resources())
    }

    pub fn available(&self) -> Resources {
        self.slots.available()
    }

    pub fn cpu_used_by(&self, job: JobId) -> u64 {
        let kept = self.grants.values().filter(|(its_job, grant)| *its_job == job && !grant.is_surrendered());
        let bundles = self.bundles.iter().filter(|(_, it)| it.job == job && !it.grant.is_surrendered());
        kept.map(|(_, grant)| grant).chain(bundles.map(|(_, it)| &it.grant)).map(SlotGrant::cpu_of_job).sum()
    }

    pub fn is_driver_silent(&self, job: JobId) -> bool {
        self.jobs.get(&job).is_some_and(JobQueues::is_driver_silent)
    }

    pub fn check_invariants(
        &self,
        tasks: &TaskTable,
        workers: &WorkerPool,
        uncommitted_bytes_of: impl Fn(JobId) -> u64,
    ) {
        let of_bundles = self.bundles.iter().map(|(_, bundle)| &bundle.grant);
        self.slots.check_invariants(self.grants_from(None).map(|(_, grant)| grant).chain(of_bundles));
        for (id, bundle) in self.bundles.iter() {
            assert!(self.jobs.contains_key(&bundle.job), "a bundle has outlived its job: {id:?}");
            bundle.slots.check_invariants(self.grants_from(Some(id)).map(|(_, grant)| grant));
        }
        self.solo_retries.check_invariants(tasks);
        let in_extra_slots: Set<OwnerId> =
            self.grants.iter().filter(|(_, (_, it))| it.is_extra()).map(|(&id, _)| id).collect();
        assert_eq!(in_extra_slots, self.extra_slots.occupants().collect(), "an extra slot has leaked");
        for &worker in self.grants.keys() {
            assert!(
                workers
                    .get(worker)
                    .is_some_and(|it| it.has_work() || (it.is_retiring() && self.has_named_resources(worker))),
                "a worker with no work holds a slot: {worker:?}"
            );
        }
        for (&id, job) in &self.jobs {
            let cpu_used: u64 = self.grants.values().filter(|(job, _)| *job == id).map(|(_, it)| it.cpu_of_job()).sum();
            let of_bundles = self.bundles.iter().filter(|(_, it)| it.job == id).map(|(_, it)| it.grant.cpu_of_job());
            let cpu_used = cpu_used + of_bundles.sum::<u64>();
            let counted = (job.cpu_used(), job.uncommitted_bytes());
            assert_eq!(counted, (cpu_used, uncommitted_bytes_of(id)), "a job's usage is miscounted: {id:?}");
        }
        assert!(
            !self.queued_tasks().any(|it| tasks.get(it).is_some_and(|it| self.lacks_bundle_for(it.resources()))),
            "a task waits for a bundle that is not here"
        );
        let is_queued = |task: &Task| task.state == TaskState::Queued && task.batch.call.is_none();
        assert!(
            self.queued_tasks().all(|it| tasks.get(it).is_some_and(is_queued)),
            "a queue lists a task that is not queued"
        );
        assert_eq!(
            self.queued_tasks().count(),
            tasks.iter().filter(|(_, task)| is_queued(task)).count(),
            "a task is in no queue"
        );
    }
}

fn bring_forward(review_at: &mut Option<Time>, to: Time) {
    *review_at = Some(review_at.map_or(to, |at| at.min(to)));
}
