//! Who gets the next slot.
//!
//! Jobs take turns, the one using least first. CPUs are a hard limit within a job and a soft one between jobs: a job
//! with nothing running here waits only a moment before it is given a worker anyway. On a crowded node only
//! short tasks are let in so, as long as the others are taking turns.

use std::mem;
use std::time::Duration;

use super::claims::Claim;
use super::queues::{JobQueues, Rank};
use super::tasks::Task;
use crate::BUDGET;
use crate::ids::{JobId, Version};
use crate::message::Fate;
use crate::node::Node;
use crate::resources::{Resources, UNIT};
use crate::task::Kind;
use crate::time::Time;

pub(super) const OVERDRAW_AFTER: Duration = Duration::from_millis(10);
/// Forty jobs that all ran at once would end no sooner, and a short task would wait for the core behind each of them.
const OVERDRAW_WHEN_CROWDED_EVERY: Duration = Duration::from_millis(250);
const REVIEW_CLAIM_AFTER: Duration = Duration::from_millis(20);
/// For each CPU: a job's tasks wait while this much of what they made is still on its way to a second node.
const UNCOMMITTED_BYTES: u64 = 64 << 20;

#[derive(Debug, Default)]
pub(crate) struct Dispatch {
    stirred: bool,
    /// When a waiting task may next be let in though no CPU is free.
    overdraw_at: Option<Time>,
    /// When a task that is not short was last given a slot.
    turn_taken_at: Time,
    review_claim_at: Option<Time>,
    pub prefetched_bytes: u64,
}

impl Dispatch {
    /// Something changed that may let a task start.
    pub fn stir(&mut self) {
        self.stirred = true;
    }

    fn next_due(&self) -> Option<Time> {
        self.overdraw_at.into_iter().chain(self.review_claim_at).min()
    }
}

impl Node {
    /// Returns when to look again.
    pub(crate) fn run_what_can_run(&mut self) -> Option<Time> {
        self.kill_overdue_workers();
        if mem::take(&mut self.dispatch.stirred) || self.dispatch.next_due().is_some_and(|at| at <= self.now) {
            self.grant_slots();
            self.report_free();
        }
        self.feed_workers();
        self.send_ahead();
        self.feed_actors();
        self.report_full();
        let again = self.dispatch.stirred.then_some(self.now);
        [again, self.crowding.next_due(), self.dispatch.next_due(), self.workers.next_deadline()]
            .into_iter()
            .flatten()
            .min()
    }

    fn grant_slots(&mut self) {
        for _ in 0..BUDGET {
            let inputs_claimant = self.review_admissions();
            let claim = self.claim();
            let mut overdraw_at = None;
            let candidates = self.jobs.iter().filter_map(|(&id, job)| {
                let (_, version) = self.next_of(job, claim.as_ref(), inputs_claimant, &mut overdraw_at)?;
                Some((job.driver_is_silent, job.cpu_used, job.last_turn, id, version))
            });
            let next = candidates.min();
            self.dispatch.review_claim_at =
                (claim.is_some() || inputs_claimant.is_some()).then(|| self.now + REVIEW_CLAIM_AFTER);
            self.dispatch.overdraw_at = overdraw_at;
            let Some((.., job, version)) = next else { return };
            let task = &self.tasks[&version];
            if task.may_bounce && !self.slots.fits(&task.batch.template.demand) {
                self.tell_full(version, Duration::ZERO);
                self.end_task(version, Fate::Unstarted);
            } else {
                self.grant(job, version);
            }
        }
        self.dispatch.stir();
    }

    pub(crate) fn is_held_back(&self, job: &JobQueues) -> bool {
        job.uncommitted_bytes > (UNCOMMITTED_BYTES * (self.me.resources.cpu / UNIT).max(1)).min(self.me.store_bytes / 2)
    }

    /// The job's best task that could start now. Brings `overdraw_at` forward for any that could later.
    fn next_of(
        &self,
        job: &JobQueues,
        claim: Option<&Claim>,
        inputs_claimant: Option<u64>,
        overdraw_at: &mut Option<Time>,
    ) -> Option<(Rank, Version)> {
        if self.is_held_back(job) {
            return None;
        }
        let mut can_start = |demand: &Resources, task: &Task| {
            let has_idle_worker = task.batch.template.kind == Kind::Function && !job.idle_workers.is_empty();
            if (!has_idle_worker && !self.may_start_worker()) || !self.admits(task, inputs_claimant) {
                return false;
            }
            if self.slots.fits(demand) {
                return claim.is_none_or(|claim| !claim.holds_back(job, task));
            }
            let due = self.may_overdraw_from(task, has_idle_worker);
            let may_overdraw = job.cpu_used == 0 && self.slots.fits_but_for_cpus(demand);
            if may_overdraw && due > self.now {
                *overdraw_at = Some(overdraw_at.map_or(due, |at| at.min(due)));
            }
            may_overdraw && due <= self.now
        };
        let heads = job.queues.iter().filter_map(|(demand, queue)| Some((demand, queue.first_key_value()?)));
        let able = heads.filter(|(demand, (_, version))| can_start(demand, &self.tasks[version]));
        able.map(|(_, (rank, version))| (*rank, *version)).min()
    }

    fn may_overdraw_from(&self, task: &Task, has_idle_worker: bool) -> Time {
        match task.batch.short {
            // It would be over before the wait is, and so has nothing to gain by it.
            true if has_idle_worker => task.arrived_at,
            false if self.slots.is_crowded() => {
                (task.arrived_at + OVERDRAW_AFTER).max(self.dispatch.turn_taken_at + OVERDRAW_WHEN_CROWDED_EVERY)
            }
            _ => task.arrived_at + OVERDRAW_AFTER,
        }
    }

    pub(super) fn is_about_to_overdraw(&self, task: &Task) -> bool {
        self.dispatch.overdraw_at.is_some()
            && self.jobs[&task.job].cpu_used == 0
            && (task.batch.short || !self.slots.is_crowded())
    }

    fn grant(&mut self, job_id: JobId, first: Version) {
        let turn = self.new_id();
        let batch = self.tasks[&first].batch.clone();
        let demand = &batch.template.demand;
        let handful = self.take_handful(job_id, first);
        let job = self.jobs.get_mut(&job_id).expect("it was just chosen");
        job.last_turn = turn;
        if !batch.short && demand.cpu > 0 {
            self.dispatch.turn_taken_at = self.now;
        }
        job.cpu_used += demand.cpu;

        // An actor gets a new process: one that has run tasks may own objects, which would die with the actor.
        let idle = if batch.template.kind == Kind::Function { job.idle_workers.pop() } else { None };
        let worker = idle.unwrap_or_else(|| self.start_worker(job_id));
        let grant = self.slots.take(self.now, demand);
        self.assign(worker, grant, handful);
        self.note_admission(first);
        self.fetch_inputs(first);
    }
}
