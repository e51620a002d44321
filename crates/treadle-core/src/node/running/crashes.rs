//! What becomes of a worker's tasks when it dies. Only one that is known to have been running loses a retry for it.

use super::workers::Worker;
use crate::failure::Failure;
use crate::ids::{OwnerId, Version};
use crate::message::{Ended, Fate};
use crate::node::Node;

impl Node {
    pub(crate) fn on_worker_exited(&mut self, id: OwnerId, reason: &str) {
        self.stop_using(id);
        let Some(mut worker) = self.workers.remove(id) else { return };
        self.give_back(id, worker.job, worker.grant.take());
        let crash = Fate::Failed { failure: Failure::WorkerCrashed { reason: reason.to_owned() }, retryable: true };
        let lost_result = if worker.actor.is_some() { Fate::ActorGone { may_have_run: true } } else { crash.clone() };
        self.void_results_awaiting(id, &lost_result);
        self.end_sent_tasks(id, &worker, &crash);
        for version in worker.unsent {
            if worker.attached && self.jobs.contains_key(&worker.job) {
                self.requeue(id, version);
            } else {
                self.end_task(version, crash.clone());
            }
        }
        if let Some(actor) = worker.actor {
            self.on_actor_exited(actor, id, reason);
        }
    }

    fn end_sent_tasks(&mut self, id: OwnerId, worker: &Worker, crash: &Fate) {
        let mut sent: Vec<Version> = worker.sent.iter().copied().collect();
        sent.sort_by_key(|version| self.tasks[version].sent_as);
        // Results of brief tasks are sent together, so several may have run unreported. Otherwise only the first has.
        let unknown = sent.len() > 1 && sent.iter().any(|version| self.tasks[version].batch.is_brief());
        let culprit = sent.first().copied().filter(|_| !unknown && worker.killed_for.is_none());
        for version in sent {
            let task = self.tasks.get_mut(&version).expect("a worker's tasks are known");
            let fate = match &worker.killed_for {
                Some((target, failure)) if *target == version => Fate::failed(failure.clone()),
                _ if task.batch.call.is_some() => Fate::ActorGone { may_have_run: true },
                _ if culprit != Some(version) && self.jobs.contains_key(&worker.job) => {
                    task.alone = true;
                    self.requeue(id, version);
                    continue;
                }
                _ => crash.clone(),
            };
            self.note_fate(version, &fate);
            self.remove_task(version);
            self.report_ended(Ended { borrower: Some(id), ..Ended::new(version, fate) });
        }
    }
}
