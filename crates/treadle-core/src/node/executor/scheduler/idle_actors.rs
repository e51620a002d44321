//! Lends the CPUs of idle actors to other users, while the actors' user has more than an equal share of the node.
//!
//! The CPUs still count against that user, who can therefore never use them twice. An actor that is called runs at once, as a
//! task does that wakes from `get`, and has its CPUs back by the next tick. See journal/idle-actors.md.

use std::mem;

use super::Scheduler;
use crate::Set;
use crate::protocol::ids::{JobId, OwnerId};
use crate::protocol::resources::Resources;

impl Scheduler {
    /// `idle` has the workers of the actors that have had no call lately.
    pub fn lend_cpus_of(&mut self, idle: &Set<OwnerId>) {
        if idle.is_empty() && self.lent_by_users.is_empty() {
            return;
        }
        let over_share = self.shares.users_over_their_share(|job| self.jobs[&job].cpu_used());
        let lent_before = mem::take(&mut self.lent_by_users);
        for (worker, (job, grant)) in &mut self.grants {
            let user = self.jobs.contains_key(job).then(|| self.shares.user_of(*job));
            let lender = user.filter(|it| over_share.contains(it) && idle.contains(worker) && grant.cpu_of_job() > 0);
            if let Some(user) = lender {
                *self.lent_by_users.entry(user).or_default() += grant.cpu_of_job();
                self.extra_slots.release(*worker);
                self.slots.make_regular(grant);
            }
            self.is_dirty |= self.slots.set_idle(grant, lender.is_some());
        }
        self.is_dirty |= self.lent_by_users != lent_before;
    }

    /// Whether the regular slots have room for a task of this job, without the CPUs that the job's own user has lent.
    pub(super) fn fits_for(&self, job: JobId, resources: &Resources) -> bool {
        let slots = self.slots_for(resources);
        let is_exempt = self.lent_by_users.is_empty() || resources.cpu == 0 || resources.bundle.is_some();
        let own_loan = || self.lent_by_users.get(&self.shares.user_of(job)).copied().unwrap_or(0);
        slots.fits(resources) && (is_exempt || slots.available().cpu >= resources.cpu + own_loan())
    }
}
