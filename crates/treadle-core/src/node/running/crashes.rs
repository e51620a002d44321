//! What becomes of a worker's tasks when it dies. Only one that is known to have been running loses a retry for it.

use super::workers::Worker;
use crate::node::Node;
use crate::protocol::failure::Failure;
use crate::protocol::ids::{AttemptId, OwnerId};
use crate::protocol::message::{AttemptReport, AttemptResult};

impl Node {
    pub(crate) fn on_worker_exited(&mut self, id: OwnerId, reason: &str) {
        self.stop_using(id);
        let Some(mut worker) = self.workers.remove(id) else { return };
        self.give_back(id, worker.job, worker.grant.take());
        let crash =
            AttemptResult::Failed { failure: Failure::WorkerCrashed { reason: reason.to_owned() }, retryable: true };
        let lost_result =
            if worker.actor.is_some() { AttemptResult::ActorGone { may_have_run: true } } else { crash.clone() };
        self.void_results_awaiting(id, &lost_result);
        self.end_sent_tasks(id, &worker, &crash);
        for attempt_id in worker.unsent {
            if worker.attached && self.jobs.contains_key(&worker.job) {
                self.requeue(id, attempt_id);
            } else {
                self.end_task(attempt_id, crash.clone());
            }
        }
        if let Some(actor) = worker.actor {
            self.on_actor_exited(actor, id, reason);
        }
    }

    fn end_sent_tasks(&mut self, id: OwnerId, worker: &Worker, crash: &AttemptResult) {
        let mut sent: Vec<AttemptId> = worker.sent.iter().copied().collect();
        sent.sort_by_key(|attempt_id| self.tasks[attempt_id].sent_as);
        // Results of brief tasks are sent together, so several may have run unreported. Otherwise only the first has.
        let unknown = sent.len() > 1 && sent.iter().any(|attempt_id| self.tasks[attempt_id].batch.is_brief());
        let culprit = sent.first().copied().filter(|_| !unknown && worker.killed_for.is_none());
        for attempt_id in sent {
            let task = self.tasks.get_mut(&attempt_id).expect("a worker's tasks are known");
            let result = match &worker.killed_for {
                Some((target, failure)) if *target == attempt_id => AttemptResult::failed(failure.clone()),
                _ if task.batch.call.is_some() => AttemptResult::ActorGone { may_have_run: true },
                _ if culprit != Some(attempt_id) && self.jobs.contains_key(&worker.job) => {
                    task.alone = true;
                    self.requeue(id, attempt_id);
                    continue;
                }
                _ => crash.clone(),
            };
            self.note_result(attempt_id, &result);
            self.remove_task(attempt_id);
            self.report_ended(AttemptReport { borrower: Some(id), ..AttemptReport::new(attempt_id, result) });
        }
    }
}
