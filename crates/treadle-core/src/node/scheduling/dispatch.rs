//! Who gets the next slot.
//!
//! Jobs take turns: the one that uses the fewest CPUs goes first, and among equals the one that has waited longest.
//! When no CPU is free, a job may be given one of a few extra slots (`extra_slots`), but never more CPUs than the node has.

use std::mem;
use std::time::Duration;

use super::claims::Claim;
use super::extra_slots::Request;
use super::queues::{JobQueues, Rank};
use super::tasks::Task;
use crate::BUDGET;
use crate::node::Node;
use crate::protocol::ids::{AttemptId, JobId};
use crate::protocol::message::AttemptResult;
use crate::protocol::resources::{Resources, UNIT};
use crate::protocol::task::Kind;
use crate::protocol::time::Time;
use crate::protocol::timing::EXTRA_SLOT_DELAY;

const REVIEW_CLAIM_AFTER: Duration = Duration::from_millis(20);
/// For each CPU: a job's tasks wait while this much of what they made is still on its way to a second node.
const UNCOMMITTED_BYTES: u64 = 64 << 20;

#[derive(Debug, Default)]
pub(crate) struct Dispatch {
    stirred: bool,
    /// When a waiting task may next take an extra slot.
    extra_slot_at: Option<Time>,
    review_claim_at: Option<Time>,
    pub prefetched_bytes: u64,
}

impl Dispatch {
    /// Something changed that may let a task start.
    pub fn stir(&mut self) {
        self.stirred = true;
    }

    fn next_due(&self) -> Option<Time> {
        self.extra_slot_at.into_iter().chain(self.review_claim_at).min()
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
        self.move_long_tasks_to_regular_slots();
        for _ in 0..BUDGET {
            let inputs_claimant = self.review_admissions();
            let claim = self.claim();
            let mut extra_slot_at = None;
            let candidates = self.jobs.iter().filter_map(|(&id, job)| {
                let (_, attempt_id) = self.next_of(job, claim.as_ref(), inputs_claimant, &mut extra_slot_at)?;
                Some((job.driver_is_silent, job.turn(), id, attempt_id))
            });
            let next = candidates.min();
            self.dispatch.review_claim_at =
                (claim.is_some() || inputs_claimant.is_some()).then(|| self.now + REVIEW_CLAIM_AFTER);
            self.dispatch.extra_slot_at = extra_slot_at;
            let Some((.., job, attempt_id)) = next else { return };
            let task = &self.tasks[&attempt_id];
            if task.may_spill_back && !self.slots.fits(&task.batch.template.demand) {
                self.tell_full(attempt_id, Duration::ZERO);
                self.end_task(attempt_id, AttemptResult::NotStarted);
            } else {
                self.grant(job, attempt_id);
            }
        }
        self.dispatch.stir();
    }

    pub(crate) fn is_held_back(&self, job: &JobQueues) -> bool {
        job.uncommitted_bytes > (UNCOMMITTED_BYTES * (self.me.resources.cpu / UNIT).max(1)).min(self.me.store_bytes / 2)
    }

    /// The job's best task that could start now. Brings `extra_slot_at` forward for any that could later.
    fn next_of(
        &self,
        job: &JobQueues,
        claim: Option<&Claim>,
        inputs_claimant: Option<u64>,
        extra_slot_at: &mut Option<Time>,
    ) -> Option<(Rank, AttemptId)> {
        if self.is_held_back(job) {
            return None;
        }
        let mut can_start = |demand: &Resources, task: &Task| {
            let has_worker = job.has_idle_worker_for(&task.batch.template) || self.may_start_worker();
            // The job's extra slots count too, so a free regular slot does not show that it is within the node's CPUs.
            let is_within_cpus = demand.cpu == 0 || job.cpu_used + demand.cpu <= self.me.resources.cpu;
            if !has_worker || !is_within_cpus || !self.admits(task, inputs_claimant) {
                return false;
            }
            if self.slots.fits(demand) {
                return claim.is_none_or(|claim| !claim.holds_back(job, task));
            }
            let Some(due) = self.extra_slot_due(job, task) else { return false };
            if due > self.now {
                *extra_slot_at = Some(extra_slot_at.map_or(due, |at| at.min(due)));
            }
            due <= self.now
        };
        let heads = job.queues.iter().filter_map(|(demand, queue)| Some((demand, queue.first_key_value()?)));
        let able = heads.filter(|(demand, (_, attempt_id))| can_start(demand, &self.tasks[attempt_id]));
        able.map(|(_, (rank, attempt_id))| (*rank, *attempt_id)).min()
    }

    /// When the task, which does not fit in the regular slots, may take an extra one.
    fn extra_slot_due(&self, job: &JobQueues, task: &Task) -> Option<Time> {
        let (template, demand) = (&task.batch.template, &task.batch.template.demand);
        if job.cpu_used + demand.cpu > self.me.resources.cpu || !self.slots.fits_but_for_cpus(demand) {
            return None;
        }
        let request = Request {
            job: task.job,
            template,
            length: job.length_of(&task.batch),
            arrived_at: task.arrived_at,
            has_idle_worker: job.has_idle_worker_for(template),
            job_is_running: job.cpu_used > 0,
        };
        self.extra_slots.available_from(&request, self.slots.overcommitted_cpus())
    }

    pub(super) fn is_about_to_get_extra_slot(&self, task: &Task) -> bool {
        let is_imminent = |due| self.now < due && due <= self.now + EXTRA_SLOT_DELAY;
        self.extra_slot_due(&self.jobs[&task.job], task).is_some_and(is_imminent)
    }

    /// Long tasks do not keep extra slots: they move to the regular slots that come free, ahead of any waiting task.
    fn move_long_tasks_to_regular_slots(&mut self) {
        while let Some(worker) = self.extra_slots.overdue_holder(self.now).filter(|_| self.slots.has_idle_cpu()) {
            self.leave_extra_slot(worker);
        }
    }

    fn grant(&mut self, job_id: JobId, first: AttemptId) {
        let turn = self.new_id();
        let batch = self.tasks[&first].batch.clone();
        let demand = &batch.template.demand;
        let handful = self.take_handful(job_id, first);
        let job = self.jobs.get_mut(&job_id).expect("it was just chosen");
        job.last_turn = turn;
        job.cpu_used += demand.cpu;
        let extra = (!self.slots.fits(demand)).then(|| job.length_of(&batch));

        // An actor gets a new process: one that has run tasks may own objects, which would die with the actor.
        let idle = if batch.template.kind == Kind::Function { job.idle_workers.pop() } else { None };
        let worker = idle.unwrap_or_else(|| self.start_worker(job_id, batch.template.preload.clone()));
        match extra {
            Some(length) => self.extra_slots.take(self.now, worker, job_id, batch.template.clone(), length),
            None if demand.cpu > 0 => self.extra_slots.note_regular_grant(self.now),
            None => {}
        }
        let grant = self.slots.take(self.now, demand, extra.is_some());
        self.assign(worker, grant, handful);
        self.note_admission(first);
        self.fetch_inputs(first);
    }
}
