//! Which process a node deals with about the copies that it stores.
//!
//! A copy is stored under the id of the process that created its record, but a saved object may outlive the worker that
//! created it (`owner/inheritance`). So a node remembers the job of each worker for which it stores anything.

use crate::Map;
use crate::node::Node;
use crate::protocol::ids::{AttemptId, JobId, OwnerId};
use crate::protocol::message::NodeToOwner;

/// The job of each worker whose copies this node has stored or sent on. An entry lasts until its job ends.
#[derive(Debug, Default)]
pub(crate) struct WorkerJobs(Map<OwnerId, JobId>);

impl WorkerJobs {
    pub fn note(&mut self, creator: OwnerId, job: JobId) {
        if !creator.is_driver() {
            self.0.insert(creator, job);
        }
    }

    pub fn job_of(&self, creator: OwnerId) -> Option<JobId> {
        if creator.is_driver() { Some(JobId { driver: creator }) } else { self.0.get(&creator).copied() }
    }

    /// Forgets a job that has ended, and returns its workers.
    fn end_job(&mut self, job: JobId) -> Vec<OwnerId> {
        self.0.extract_if(|_, its_job| *its_job == job).map(|(worker, _)| worker).collect()
    }
}

impl Node {
    /// The process that decides whether this copy is still wanted, and that is told when it moves or is lost.
    /// That is its creator, or the job's driver once the creator has died.
    pub(crate) fn responsible_for(&self, attempt_id: AttemptId) -> OwnerId {
        let creator = attempt_id.record.owner;
        match self.transport.is_dead(creator.into()) {
            true => self.worker_jobs.job_of(creator).map_or(creator, |job| job.driver),
            false => creator,
        }
    }

    /// Whether nobody is left who could want this copy, so that it should be neither accepted nor sent on.
    pub(crate) fn is_abandoned(&self, attempt_id: AttemptId) -> bool {
        self.transport.is_dead(self.responsible_for(attempt_id).into())
    }

    /// Call this before a copy of this version is stored or pushed.
    pub(crate) fn note_job_of(&mut self, attempt_id: AttemptId, job: Option<JobId>) {
        if let Some(job) = job.filter(|job| !self.transport.is_dead(job.driver.into())) {
            self.worker_jobs.note(attempt_id.record.owner, job);
            // The job may end while the worker is out of reach, and only those who know the driver are told.
            self.make_contact(job.driver);
        }
    }

    /// A process has died. A worker's copies are kept for its job's driver, which may inherit them, and which says at an
    /// audit if it has not.
    pub(crate) fn release_copies_of(&mut self, creator: OwnerId) {
        if self.worker_jobs.job_of(creator).is_some_and(|job| !self.transport.is_dead(job.driver.into())) {
            self.store.restart_audits_of(self.now, creator);
        } else {
            self.store.remove_owner(creator);
        }
    }

    pub(crate) fn report_sought_replicas(&mut self, owner: OwnerId, attempt_ids: &[AttemptId]) {
        let of = |&attempt_id: &AttemptId| {
            self.store.parts_of(attempt_id).iter().map(move |it| (attempt_id, it.indices.clone()))
        };
        let replicas: Vec<_> = attempt_ids.iter().flat_map(of).collect();
        if !replicas.is_empty() {
            self.tell_owner(owner, NodeToOwner::ReplicaReport { stamp: self.store.last_stamp(), replicas });
        }
    }

    /// Deletes the copies of every worker of a job that has ended, including workers that are only silent.
    pub(crate) fn remove_copies_of_job(&mut self, job: JobId) {
        self.worker_jobs.end_job(job).into_iter().for_each(|worker| self.store.remove_owner(worker));
    }
}
