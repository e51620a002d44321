//! What becomes of a worker that has stopped answering, and of its tasks.
//!
//! A frozen worker is not killed, because it may own objects or be an actor, and may thaw. It gets no more tasks and
//! gives up its slot. The tasks that it has not been sent go back to the queue. It may have started the others, so they
//! stay with it, and their owners are told: only an owner knows whether a task may run twice.
//!
//! A frozen actor keeps its slot and its calls. Its owner is told when it is given up on and when it answers again, and
//! in between its callers' waiters are given an error that is not final.

use crate::Set;
use crate::node::Node;
use crate::protocol::ids::{AttemptId, OwnerId};
use crate::protocol::member::Health;
use crate::protocol::message::NodeToOwner;

impl Node {
    /// The operating system says that a worker was stopped by a signal. One that has yet to attach cannot be pinged,
    /// and a slow start is no sign of freezing, so this is the only reason to count its silence.
    pub(crate) fn on_worker_stopped(&mut self, id: OwnerId) {
        if self.workers.exists(id) {
            self.liveness.monitor(self.now, id);
        }
    }

    /// Does nothing unless `id` is one of this node's workers.
    pub(crate) fn on_worker_health(&mut self, id: OwnerId, health: Health) {
        let Some(worker) = self.workers.all.get_mut(&id) else { return };
        if let Some(actor) = worker.actor {
            let is_frozen = health == Health::GivenUp;
            if let Some(epoch) = self.actors.set_frozen(actor, id, is_frozen) {
                self.tell_owner(actor.owner, NodeToOwner::ActorFrozen { actor, epoch, is_frozen });
            }
            return;
        }
        worker.frozen = health != Health::Healthy;
        if let Some(job) = self.jobs.get_mut(&worker.job) {
            job.idle_workers.retain(|&idle| idle != id);
            if !worker.frozen && !worker.retiring && worker.sent.is_empty() && worker.unsent.is_empty() {
                worker.idle_since = self.now;
                job.idle_workers.push(id);
            }
        }
        if worker.frozen {
            self.move_tasks_off(id, health == Health::GivenUp);
        }
        self.update_lent_cpus(id);
        self.dispatch.stir();
    }

    fn move_tasks_off(&mut self, id: OwnerId, is_given_up: bool) {
        for attempt_id in self.workers.all[&id].unsent.clone() {
            self.requeue(id, attempt_id);
        }
        self.workers.on_last_task.remove(&id);
        let worker = self.workers.all.get_mut(&id).expect("it is frozen, not gone");
        let sent: Vec<AttemptId> = worker.sent.iter().copied().collect();
        // A second attempt may need the resources that the first holds. A frozen process keeps its GPUs' memory, though.
        let may_run_twice = sent.iter().all(|attempt_id| self.tasks[attempt_id].batch.template.retries > 0);
        if let Some(grant) = worker.grant.take_if(|grant| is_given_up || (may_run_twice && grant.gpus.is_empty())) {
            let job = worker.job;
            self.give_back(id, job, Some(grant));
        }
        // A finished task is held up too if its result waits for this worker to supply the records of the refs inside.
        for attempt_id in sent.into_iter().chain(self.commits.tasks_awaiting(id)).collect::<Set<_>>() {
            self.tell_owner(attempt_id.record.owner, NodeToOwner::WorkerFrozen { attempt_id, is_given_up });
        }
    }
}
