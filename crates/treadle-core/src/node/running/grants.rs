//! A worker holds a slot from when it is assigned a task until it has none left, and lends it out while it is blocked.

use super::workers::Worker;
use crate::node::Node;
use crate::node::scheduling::slots::Grant;
use crate::node::scheduling::tasks::Stage;
use crate::protocol::ids::{AttemptId, JobId, OwnerId};
use crate::protocol::message::NodeToOwner;

impl Node {
    pub(crate) fn assign(&mut self, id: OwnerId, grant: Grant, tasks: Vec<AttemptId>) {
        for attempt_id in &tasks {
            self.tasks.get_mut(attempt_id).expect("it was just queued").stage = Stage::Assigned(id);
        }
        let worker = self.workers.all.get_mut(&id).expect("it is idle or new");
        (worker.grant, worker.unsent, worker.blocked) = (Some(grant), tasks, false);
        self.workers.stir(Some(id));
    }

    /// The worker no longer has this task. If that was its last, its slot is free.
    pub(crate) fn unassign(&mut self, id: OwnerId, attempt_id: AttemptId) {
        // A worker that hands a task back is busy with a long one, and would hand back the next as well.
        let handed_back = self.tasks.contains_key(&attempt_id);
        let Some(worker) = self.workers.all.get_mut(&id) else { return };
        if !worker.sent.remove(&attempt_id) {
            worker.unsent.retain(|&unsent| unsent != attempt_id);
            self.workers.stirred.push(id);
        }
        if worker.sent.len() == 1 && worker.actor.is_none() && !handed_back {
            self.workers.on_last_task.insert(id);
        } else {
            self.workers.on_last_task.remove(&id);
        }
        if worker.actor.is_some() || !worker.sent.is_empty() || !worker.unsent.is_empty() {
            return;
        }
        worker.idle_since = self.now;
        let (job, grant) = (worker.job, worker.grant.take());
        if let Some(job) = self.jobs.get_mut(&job).filter(|_| !worker.retiring && !worker.frozen) {
            job.idle_workers.push(id);
        }
        self.workers.set_deadline(id, None);
        self.give_back(id, job, grant);
    }

    pub(crate) fn give_back(&mut self, id: OwnerId, job: JobId, grant: Option<Grant>) {
        self.extra_slots.release(id);
        let change = grant.map_or(0, |grant| self.slots.give_back(grant));
        self.count_cpus(job, change);
    }

    /// If the worker holds an extra slot, its task counts against the node's CPUs from now on.
    pub(crate) fn leave_extra_slot(&mut self, id: OwnerId) {
        self.extra_slots.release(id);
        if let Some(grant) = self.workers.all.get_mut(&id).and_then(|worker| worker.grant.as_mut()) {
            self.slots.make_regular(grant);
        }
    }

    pub(crate) fn on_blocked(&mut self, id: OwnerId, blocked: bool) {
        let Some(worker) = self.workers.all.get_mut(&id).filter(|worker| worker.actor.is_none()) else { return };
        worker.blocked = blocked;
        if let Some(&attempt_id) = worker.sent.iter().next().filter(|_| blocked) {
            self.tell_owner(attempt_id.record.owner, NodeToOwner::TaskBlocked(attempt_id));
        }
        self.update_lent_cpus(id);
    }

    /// Other tasks may use a worker's CPUs while it is blocked or frozen.
    pub(super) fn update_lent_cpus(&mut self, id: OwnerId) {
        if let Some(Worker { job, grant: Some(grant), blocked, frozen, .. }) = self.workers.all.get_mut(&id) {
            let (job, change) = (*job, self.slots.lend(grant, *blocked || *frozen));
            if grant.lent {
                self.leave_extra_slot(id);
            }
            self.count_cpus(job, change);
        }
    }

    /// When a job's driver falls silent, its tasks and actors keep running, but give up their claim on the CPUs that they
    /// hold. Tasks that start later take slots as usual, so that the job cannot pile up workers without limit.
    pub(crate) fn set_driver_silent(&mut self, job: JobId, is_silent: bool) {
        if self.jobs.get_mut(&job).is_some_and(|it| std::mem::replace(&mut it.driver_is_silent, is_silent) != is_silent)
        {
            let mut change = 0;
            for (&id, worker) in self.workers.all.iter_mut().filter(|(_, worker)| worker.job == job) {
                if let Some(grant) = &mut worker.grant {
                    self.extra_slots.release(id);
                    self.slots.make_regular(grant);
                    change += self.slots.surrender(grant, is_silent);
                }
            }
            self.count_cpus(job, change);
        }
    }

    fn count_cpus(&mut self, job: JobId, change: i64) {
        if let Some(job) = self.jobs.get_mut(&job) {
            job.cpu_used = job.cpu_used.strict_add_signed(change);
        }
        self.dispatch.stir();
    }
}
