//! Knows which process is responsible for each replica.
//!
//! A replica is stored under the id of the process that created its record, but a saved object may outlive the worker
//! that created it. The job's driver then inherits the object. So the store remembers the job of each worker for which
//! it holds anything.

use crate::Map;
use crate::node::context::Context;
use crate::protocol::ids::{AttemptId, JobId, OwnerId};

/// The job of each worker whose replicas this node has stored or pushed. An entry lasts until its job ends.
#[derive(Debug, Default)]
pub(super) struct WorkerJobs(Map<OwnerId, JobId>);

impl WorkerJobs {
    pub fn insert(&mut self, creator: OwnerId, job: JobId) {
        if !creator.is_driver() {
            self.0.insert(creator, job);
        }
    }

    pub fn job_of(&self, creator: OwnerId) -> Option<JobId> {
        if creator.is_driver() { Some(JobId { driver: creator }) } else { self.0.get(&creator).copied() }
    }

    pub fn responsible_for(&self, ctx: &Context, creator: OwnerId) -> OwnerId {
        if ctx.is_dead(creator) { self.job_of(creator).map_or(creator, |job| job.driver) } else { creator }
    }

    /// The responsible process, and the job's driver if that is another. The driver stands in for a creator that is silent, so
    /// it too must hear that a replica cannot be read.
    pub fn possible_judges(&self, ctx: &Context, attempt_id: AttemptId) -> impl Iterator<Item = OwnerId> + use<> {
        let owner = self.responsible_for(ctx, attempt_id.record.owner);
        let driver = self.job_of(attempt_id.record.owner).map(|job| job.driver).filter(|&driver| driver != owner);
        [owner].into_iter().chain(driver)
    }

    /// Forgets a job that has ended, and returns the job's workers.
    pub fn remove_job(&mut self, job: JobId) -> Vec<OwnerId> {
        self.0.extract_if(|_, its_job| *its_job == job).map(|(worker, _)| worker).collect()
    }
}
