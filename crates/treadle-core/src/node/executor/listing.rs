//! Lists a job's unfinished tasks and its actors on this node, for people.

use super::Executor;
use super::tasks::TaskState;
use crate::protocol::ids::JobId;
use crate::protocol::message::{Listed, Listing, ListingOf};
use crate::protocol::task::Kind;

impl Executor {
    pub fn list(&self, job: JobId, what: ListingOf) -> Listing {
        match what {
            ListingOf::Tasks => {
                Listing::new(self.tasks.iter().filter(|(_, task)| task.job == job).map(|(attempt_id, task)| Listed {
                    attempt_id,
                    name: task.batch.template.name.clone(),
                    kind: task.batch.template.kind,
                    actor: task.batch.call.map(|call| call.actor),
                    worker: task.worker(),
                    is_running: matches!(task.state, TaskState::Sent(_)),
                }))
            }
            ListingOf::Actors => {
                let of_job = self
                    .actors
                    .instances()
                    .filter(|&(_, worker, _)| self.workers.get(worker).is_some_and(|it| it.job == job));
                Listing::new(of_job.map(|(attempt_id, worker, name)| Listed {
                    attempt_id,
                    name: name.clone(),
                    kind: Kind::Actor,
                    actor: Some(attempt_id.record),
                    worker: Some(worker),
                    is_running: self.tasks.get(attempt_id).is_none(),
                }))
            }
        }
    }
}
