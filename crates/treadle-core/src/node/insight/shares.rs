//! What this node can say of each job, and stopping one.

use crate::Map;
use crate::frame::Frame;
use crate::ids::{JobId, OwnerId};
use crate::job::{Score, Share};
use crate::message::Rumour;
use crate::message::{DriverState, DriverStatus};
use crate::node::scheduling::tasks::Stage;
use crate::node::{Effect, Node};

/// The latest score of each of a job's processes here.
#[derive(Debug, Default)]
pub(crate) struct Scores {
    living: Map<OwnerId, Score>,
    dead: Score,
}

impl Node {
    pub(crate) fn on_score(&mut self, owner: OwnerId, score: Score) {
        self.scores_of(owner).into_iter().for_each(|scores| _ = scores.living.insert(owner, score));
    }

    /// What a dead worker had pending will never end, so it no longer counts as submitted.
    pub(crate) fn close_score(&mut self, owner: OwnerId) {
        if let Some(scores) = self.scores_of(owner)
            && let Some(last) = scores.living.remove(&owner)
        {
            scores.dead += Score { submitted: last.ended(), ..last };
        }
    }

    fn scores_of(&mut self, owner: OwnerId) -> Option<&mut Scores> {
        Some(&mut self.jobs.get_mut(&self.clients.get(&owner)?.job()?)?.scores)
    }

    pub fn shares(&self) -> Vec<Share> {
        let mut shares = Map::default();
        for (&job, queues) in &self.jobs {
            // A driver that has moved on is counted where it is now.
            let present = queues.scores.living.iter().filter(|(owner, _)| self.links.is_attached(**owner));
            let mut score = queues.scores.dead;
            present.for_each(|(_, more)| score += *more);
            let driver_is_silent = queues.driver_is_silent;
            let origin = (driver_is_silent || self.links.is_attached(job.driver)).then(|| queues.job.origin.clone());
            shares.insert(
                job,
                Share { job, origin, driver_is_silent, score, cpu: queues.cpu_used, workers: 0, tasks_running: 0 },
            );
        }
        for worker in self.workers.all.values() {
            shares.entry(worker.job).and_modify(|share| share.workers += 1);
        }
        for task in self.tasks.values().filter(|task| task.stage != Stage::Queued) {
            shares.entry(task.job).and_modify(|share| share.tasks_running += 1);
        }
        shares.into_values().collect()
    }

    /// Every node hears that the driver has ended, and acts as if it had. So a job stops even if its driver is frozen.
    pub(crate) fn stop_job(&mut self, job: JobId) {
        self.hear(Rumour::Driver(DriverState::ended(job.driver, DriverStatus::Stopped)), None);
    }

    /// For a driver that is still running, though its job was stopped.
    pub(crate) fn dismiss_driver(&mut self, driver: OwnerId) {
        self.effects.push(Effect::Send { link: driver.into(), frame: Frame::Goodbye });
    }
}
