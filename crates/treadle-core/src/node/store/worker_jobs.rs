//! Knows which process is responsible for each replica.
//!
//! A replica is stored under the id of the process that created its record, but a saved object may outlive the worker
//! that created it. The job's driver then inherits the object. So the store remembers the job of each worker for which
//! it holds anything.
//!
//! A driver's results may outlive it too, if it is a life of a named run. They then belong to the job of the latest life.

use crate::node::context::Context;
use crate::protocol::ids::{AttemptId, JobId, OwnerId};
use crate::{Map, Set};

#[derive(Debug, Default)]
pub(super) struct WorkerJobs {
    /// The job of each worker whose replicas this node has stored or pushed, and of each life. An entry lasts until its job ends.
    jobs: Map<OwnerId, JobId>,
    /// The lives whose entries outlast their jobs.
    kept: Set<OwnerId>,
}

impl WorkerJobs {
    pub fn insert(&mut self, creator: OwnerId, job: JobId) {
        if creator != job.driver && !self.is_kept(creator) {
            self.jobs.insert(creator, job);
        }
    }

    pub fn keep(&mut self, life: OwnerId, latest: JobId) {
        self.jobs.insert(life, latest);
        self.kept.insert(life);
    }

    pub fn stop_keeping(&mut self, life: OwnerId) {
        self.kept.remove(&life);
    }

    pub fn kept(&self) -> impl Iterator<Item = OwnerId> {
        self.kept.iter().copied()
    }

    pub fn is_kept(&self, creator: OwnerId) -> bool {
        self.kept.contains(&creator)
    }

    pub fn job_of(&self, creator: OwnerId) -> Option<JobId> {
        self.jobs.get(&creator).copied().or(creator.is_driver().then_some(JobId { driver: creator }))
    }

    pub fn responsible_for(&self, ctx: &Context, creator: OwnerId) -> OwnerId {
        // A published replica may outlast all memory of its worker's death, but a dead driver is never forgotten.
        let driver = self.job_of(creator).map_or(creator, |job| job.driver);
        if creator.is_driver() || ctx.is_dead(creator) || ctx.is_dead(driver) { driver } else { creator }
    }

    /// The responsible process, and the job's driver if that is another. The driver stands in for a creator that is silent, so
    /// it too must hear that a replica cannot be read.
    pub fn possible_judges(&self, ctx: &Context, attempt_id: AttemptId) -> impl Iterator<Item = OwnerId> + use<> {
        let owner = self.responsible_for(ctx, attempt_id.record.owner);
        let driver = self.job_of(attempt_id.record.owner).map(|job| job.driver).filter(|&driver| driver != owner);
        [owner].into_iter().chain(driver)
    }

    /// Returns the processes whose replicas go when this job ends.
    pub fn ending_with(&self, job: JobId) -> Vec<OwnerId> {
        self.jobs.iter().filter(|(it, its_job)| **its_job == job && !self.kept.contains(it)).map(|it| *it.0).collect()
    }

    pub fn remove(&mut self, creator: OwnerId) {
        self.jobs.remove(&creator);
    }
}
