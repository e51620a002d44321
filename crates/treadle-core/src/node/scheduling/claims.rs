//! Keeping a task that needs much from being passed for ever by tasks that need little.
//!
//! It may claim what comes free, but only while that looks like being enough. Actors, and tasks that have run for more
//! than half as long as it has waited, are not counted on to end. So among tasks of some length it waits about three
//! times that length, and a claim never leaves slots idle for longer than the claimant had already waited.

use super::queues::{JobQueues, Rank};
use super::tasks::Task;
use crate::node::Node;
use crate::protocol::ids::JobId;
use crate::protocol::resources::Resources;

#[derive(Debug)]
pub(crate) struct Claim<'n> {
    job: JobId,
    /// Its job's place in the order in which jobs take turns.
    turn: (u64, u64),
    rank: Rank,
    demand: &'n Resources,
    available: Resources,
}

impl Claim<'_> {
    /// Whether the task comes later in turn, and would take something that the claimant needs.
    pub fn holds_back(&self, job: &JobQueues, task: &Task) -> bool {
        let later = if task.job == self.job { task.rank > self.rank } else { job.turn() > self.turn };
        let spare = |name| self.available.get(name).saturating_sub(self.demand.get(name));
        later && task.batch.template.demand.iter().any(|(name, amount)| amount > spare(name))
    }
}

impl Node {
    /// Of the tasks that do not fit while another does, the first in turn that can hope to.
    pub(super) fn claim(&self) -> Option<Claim<'_>> {
        let heads = || {
            let jobs = self.jobs.values().filter(|job| !self.is_held_back(job));
            jobs.flat_map(|job| job.heads().map(move |attempt_id| (job, &*self.tasks[&attempt_id])))
        };
        let fits = |task: &Task| self.slots.fits(&task.batch.template.demand);
        heads().find(|(_, task)| fits(task))?;
        let hopeful = heads().filter(|(_, task)| !fits(task) && self.would_fit_soon(task));
        let (job, task) = hopeful.min_by_key(|(job, task)| (job.turn(), task.rank))?;
        let (demand, available) = (&task.batch.template.demand, self.slots.available());
        Some(Claim { job: task.job, turn: job.turn(), rank: task.rank, demand, available })
    }

    fn would_fit_soon(&self, task: &Task) -> bool {
        let patience = (self.now - task.arrived_at) / 2;
        let mut hoped_for = self.me.resources.clone();
        for worker in self.workers.all.values() {
            let lasting = |since| worker.actor.is_some() || self.now - since >= patience;
            if let Some(grant) = worker.grant.as_ref().filter(|grant| lasting(grant.since)) {
                hoped_for.subtract(&grant.in_use());
            }
        }
        hoped_for.fits(&task.batch.template.demand) > 0
    }
}
