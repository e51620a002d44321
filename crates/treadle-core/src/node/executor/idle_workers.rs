//! The workers that could take a task now, by job, and the rule for how many of them the node keeps.
//!
//! The node has room for one idle worker for each of the jobs that ran most recently, so that each of those jobs' next
//! task starts at once. It has room for one more idle worker for each CPU, which all the jobs share.
//!
//! A job that has queued tasks keeps a worker beyond that room. Jobs take turns, so the worker that has been idle longest
//! is then the one that is needed next.

use std::cmp::Reverse;

use crate::Map;
use crate::protocol::ids::{JobId, OwnerId};
use crate::protocol::time::Time;

/// This many jobs may each keep an idle worker, or one job for each CPU if that is more.
const JOBS_WITH_IDLE_WORKER: usize = 64;

/// For each job that has not ended, its idle workers and since when each has been idle. The most recently used is last.
#[derive(Debug, Default)]
pub(super) struct IdleWorkers(Map<JobId, Vec<(OwnerId, Time)>>);

impl IdleWorkers {
    pub fn add_job(&mut self, job: JobId) {
        self.0.entry(job).or_default();
    }

    pub fn remove_job(&mut self, job: JobId) {
        self.0.remove(&job);
    }

    pub fn has_job(&self, job: JobId) -> bool {
        self.0.contains_key(&job)
    }

    /// Lists a job's idle workers from the most recently used, whose caches are the warmest.
    pub fn latest_first(&self, job: JobId) -> impl Iterator<Item = OwnerId> {
        self.0.get(&job).into_iter().flatten().rev().map(|&(worker, _)| worker)
    }

    pub fn push(&mut self, now: Time, job: JobId, worker: OwnerId) {
        self.0.get_mut(&job).into_iter().for_each(|workers| workers.push((worker, now)));
    }

    pub fn remove(&mut self, job: JobId, worker: OwnerId) {
        self.0.get_mut(&job).into_iter().for_each(|workers| workers.retain(|&(idle, _)| idle != worker));
    }

    pub fn all(&self) -> Vec<(OwnerId, Time)> {
        self.0.values().flatten().copied().collect()
    }

    /// Returns the idle workers for which a node with this many CPUs has no room.
    pub fn surplus(&self, cpus: usize, is_waiting: impl Fn(JobId) -> bool) -> Vec<(OwnerId, Time)> {
        let (mut latest, mut spare) = (Vec::new(), Vec::new());
        for (job, (&last, others)) in self.0.iter().filter_map(|(&job, workers)| Some((job, workers.split_last()?))) {
            latest.extend((!is_waiting(job)).then_some(last));
            spare.extend(others);
        }
        let beyond = |mut workers: Vec<(OwnerId, Time)>, room: usize| {
            workers.sort_by_key(|&(_, idle_since)| Reverse(idle_since));
            workers.split_off(room.min(workers.len()))
        };
        [beyond(latest, JOBS_WITH_IDLE_WORKER.max(cpus)), beyond(spare, cpus)].concat()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::node::testing::node;

    #[test]
    fn each_job_keeps_its_latest_worker_and_the_oldest_spares_are_surplus() {
        let (mut idle, worker) = (IdleWorkers::default(), |nth| OwnerId::worker(node(0), nth));
        for nth in 0..6 {
            let job = JobId { driver: OwnerId::driver(node(0), nth / 3) };
            idle.add_job(job);
            idle.push(Time(nth.into()), job, worker(nth));
        }
        assert_eq!(idle.surplus(2, |_| false), [(worker(1), Time(1)), (worker(0), Time(0))]);
        assert_eq!(idle.surplus(4, |_| false), []);
    }

    #[test]
    fn any_number_of_jobs_keep_a_worker_while_they_wait_for_their_turns() {
        let mut idle = IdleWorkers::default();
        for nth in 0..200 {
            let job = JobId { driver: OwnerId::driver(node(0), nth) };
            idle.add_job(job);
            idle.push(Time(nth.into()), job, OwnerId::worker(node(0), nth));
        }
        let surplus = [true, false].map(|is_waiting| idle.surplus(2, |_| is_waiting).len());
        assert_eq!(surplus, [0, 200 - JOBS_WITH_IDLE_WORKER]);
    }
}
