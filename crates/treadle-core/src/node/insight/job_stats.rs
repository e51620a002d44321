//! What this node can say of each job, and stopping one.

use crate::Map;
use crate::node::scheduling::tasks::Stage;
use crate::node::{Effect, Node};
use crate::protocol::frame::Frame;
use crate::protocol::ids::{JobId, OwnerId};
use crate::protocol::job::{JobStats, TaskCounts};
use crate::protocol::message::{DriverState, DriverStatus, GossipUpdate};

/// The latest score of each of a job's processes here.
#[derive(Debug, Default)]
pub(crate) struct TaskCountsByProcess {
    living: Map<OwnerId, TaskCounts>,
    dead: TaskCounts,
}

impl Node {
    pub(crate) fn on_task_counts(&mut self, owner: OwnerId, task_counts: TaskCounts) {
        self.task_counts_of(owner)
            .into_iter()
            .for_each(|counts_by_process| _ = counts_by_process.living.insert(owner, task_counts));
    }

    /// What a dead worker had pending will never end, so it no longer counts as submitted.
    pub(crate) fn close_task_counts(&mut self, owner: OwnerId) {
        if let Some(counts_by_process) = self.task_counts_of(owner)
            && let Some(last) = counts_by_process.living.remove(&owner)
        {
            counts_by_process.dead += TaskCounts { submitted: last.ended(), ..last };
        }
    }

    fn task_counts_of(&mut self, owner: OwnerId) -> Option<&mut TaskCountsByProcess> {
        Some(&mut self.jobs.get_mut(&self.clients.get(&owner)?.job()?)?.counts_by_process)
    }

    pub fn job_stats(&self) -> Vec<JobStats> {
        let mut job_stats = Map::default();
        for (&job, queues) in &self.jobs {
            // A driver that has moved on is counted where it is now.
            let present = queues.counts_by_process.living.iter().filter(|(owner, _)| self.links.is_attached(**owner));
            let mut task_counts = queues.counts_by_process.dead;
            present.for_each(|(_, more)| task_counts += *more);
            let driver_is_silent = queues.driver_is_silent;
            let origin = (driver_is_silent || self.links.is_attached(job.driver)).then(|| queues.job.origin.clone());
            job_stats.insert(
                job,
                JobStats {
                    job,
                    origin,
                    driver_is_silent,
                    task_counts,
                    cpu: queues.cpu_used,
                    workers: 0,
                    tasks_running: 0,
                },
            );
        }
        for worker in self.workers.all.values() {
            job_stats.entry(worker.job).and_modify(|stats| stats.workers += 1);
        }
        for task in self.tasks.values().filter(|task| task.stage != Stage::Queued) {
            job_stats.entry(task.job).and_modify(|stats| stats.tasks_running += 1);
        }
        job_stats.into_values().collect()
    }

    /// Every node hears that the driver has ended, and acts as if it had. So a job stops even if its driver is frozen.
    pub(crate) fn stop_job(&mut self, job: JobId) {
        self.hear(GossipUpdate::Driver(DriverState::ended(job.driver, DriverStatus::Stopped)), None);
    }

    /// For a driver that is still running, though its job was stopped.
    pub(crate) fn dismiss_driver(&mut self, driver: OwnerId) {
        self.effects.push(Effect::Send { link: driver.into(), frame: Frame::Goodbye });
    }
}
