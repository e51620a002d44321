//! Keeping a worker from waiting for its node. Brief tasks go a handful at a time, and while a short task runs, the
//! next is already on its way. A worker hands back what it has not started if the one before it turns out long.

use std::time::Duration;

use crate::node::Node;
use crate::node::scheduling::tasks::Task;
use crate::protocol::ids::{AttemptId, JobId, OwnerId};
use crate::protocol::task::{Kind, Returns};

/// Brief tasks go to a worker this much work at a time.
const HANDFUL: Duration = Duration::from_millis(1);
const HANDFUL_TASKS: usize = 128;
/// Beside a longer task than this, the pause between two is not worth hiding.
const SEND_AHEAD_BELOW: Duration = Duration::from_millis(40);

impl Task {
    /// It is not always known which of a worker's tasks crashed it, so each must be one that may run again.
    pub(super) fn may_share_a_worker(&self) -> bool {
        let template = &self.batch.template;
        let plain = template.timeout.is_none() && template.max_calls == 0 && template.returns != Returns::Stream;
        let short = self.batch.estimate.is_some_and(|estimate| estimate < SEND_AHEAD_BELOW);
        short && template.kind == Kind::Function && template.retries > 0 && plain && !self.alone
    }

    fn may_follow(&self, other: &Task) -> bool {
        self.batch.template.function == other.batch.template.function && self.may_share_a_worker()
    }
}

impl Node {
    /// Takes the head of its queue out, with as many of those behind it as should go along.
    pub(crate) fn take_handful(&mut self, job: JobId, first: AttemptId) -> Vec<AttemptId> {
        let (task, job) = (&self.tasks[&first], self.jobs.get_mut(&job).expect("it has a task queued"));
        let demand = &task.batch.template.demand;
        let mut handful = vec![first];
        if task.batch.is_brief() && task.may_share_a_worker() {
            let queue = job.queue(demand).expect("the task is in it");
            let by_time = HANDFUL.div_duration_f32(task.batch.estimate.unwrap_or(HANDFUL)) as usize;
            let fair = queue.len().div_ceil(self.slots.cpu_room(demand).clamp(1, 4) as usize);
            let more = by_time.min(fair).min(HANDFUL_TASKS).saturating_sub(1);
            let alike = |other: &&AttemptId| self.tasks[other].may_follow(task) && self.tasks[other].has_inputs();
            handful.extend(queue.values().skip(1).take(more).take_while(alike));
        }
        handful.iter().for_each(|attempt_id| job.remove(demand, self.tasks[attempt_id].rank));
        handful
    }

    /// Only while one job has tasks waiting: otherwise each slot must come free, for the jobs to take turns.
    pub(crate) fn send_ahead(&mut self) {
        let mut waiting = self.jobs.iter().filter(|(_, job)| !job.queues.is_empty()).map(|(id, _)| *id);
        let (Some(job), None) = (waiting.next(), waiting.next()) else { return };
        for id in self.workers.on_last_task.iter().copied().collect::<Vec<_>>() {
            let Some(next) = self.next_for(id, job) else { continue };
            self.fetch_inputs(next);
            if self.tasks.get(&next).is_some_and(|task| task.has_inputs()) {
                let handful = self.take_handful(job, next);
                self.execute(id, &handful);
            }
        }
    }

    fn next_for(&self, id: OwnerId, job_id: JobId) -> Option<AttemptId> {
        let (worker, job) = (&self.workers.all[&id], &self.jobs[&job_id]);
        let grant = worker.grant.as_ref().filter(|grant| !grant.lent)?;
        if worker.job != job_id || worker.retiring || job.queues.len() != 1 || self.is_held_back(job) {
            return None;
        }
        // A task that could have an idle slot is only waiting for a worker to start.
        let (running, next) = (worker.sent.iter().next()?, job.queue(&grant.demand)?.values().next()?);
        let busy = !self.slots.fits(&grant.demand) && job.cpu_used <= self.me.resources.cpu;
        (busy && self.tasks[next].may_follow(&self.tasks[running])).then_some(*next)
    }
}
