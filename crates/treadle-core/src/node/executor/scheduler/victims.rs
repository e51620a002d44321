//! Which of the processes that may be killed must be, for a queued task or a group's claim to fit.

use super::Scheduler;
use super::bundles::Bundle;
use super::queues::JobQueues;
use super::slots::{BundleId, SlotGrant, Slots};
use crate::node::executor::tasks::TaskTable;
use crate::node::executor::worker_pool::{Worker, WorkerPool};
use crate::protocol::ids::{JobId, OwnerId};
use crate::protocol::resources::Resources;

/// A grant, with the workers that have yet to be killed for it to come back.
type Eviction<'s> = (&'s SlotGrant, Vec<OwnerId>);

impl Scheduler {
    /// Notes which workers may be killed for their resources, the most expendable first. Returns those that must be.
    pub fn choose_evictions(
        &mut self,
        tasks: &TaskTable,
        workers: &WorkerPool,
        expendable: Vec<OwnerId>,
    ) -> Vec<OwnerId> {
        self.expendable = expendable;
        if self.expendable.is_empty() {
            return Vec::new();
        }
        let for_task = |wanted| self.victims_for_task(workers, wanted);
        let for_claim = |wanted: &Resources| {
            self.victims_in(workers, None, &self.slots, |slots| {
                let mut available = slots.available();
                available.cpu = slots.cpu_outside_bundles();
                available.fits(wanted) > 0
            })
        };
        let mut heads = self.jobs.values().flat_map(JobQueues::heads).map(|head| tasks[head].resources());
        heads.find_map(for_task).or_else(|| self.claims.totals().find_map(for_claim)).unwrap_or_default()
    }

    /// Whether a worker would be killed for a new task of the job, if one came.
    pub fn would_evict_for(&self, workers: &WorkerPool, job: JobId, wanted: &Resources) -> bool {
        !self.expendable.is_empty()
            && self.jobs.get(&job).is_some_and(|job| job.queue(wanted).is_none())
            && self.victims_for_task(workers, wanted).is_some()
    }

    fn victims_for_task(&self, workers: &WorkerPool, wanted: &Resources) -> Option<Vec<OwnerId>> {
        let fits = |slots: &Slots| slots.fits_but_for_cpus(wanted);
        if wanted.bundle.is_none() {
            return self.victims_in(workers, None, &self.slots, fits);
        }
        let mut chosen = self.bundles.chosen_by(wanted);
        let has_room = self.bundles.chosen_by(wanted).any(|(_, bundle)| fits(&bundle.slots));
        chosen.find_map(|(id, bundle)| self.victims_in(workers, Some(id), &bundle.slots, fits)).filter(|_| !has_room)
    }

    pub(super) fn can_be_ended(&self, workers: &WorkerPool, worker: OwnerId) -> bool {
        workers.get(worker).is_some_and(Worker::is_dying) || self.expendable.contains(&worker)
    }

    /// The bundle of a silent creator goes as soon as nothing runs in it.
    pub(super) fn can_be_emptied(&self, workers: &WorkerPool, id: BundleId, bundle: &Bundle) -> bool {
        bundle.grant.is_surrendered()
            && self.grants_from(Some(id)).all(|(worker, _)| self.can_be_ended(workers, worker))
    }

    /// Returns as few workers as must go from these slots for `fits` to hold, unless none need go or that cannot help.
    fn victims_in(
        &self,
        workers: &WorkerPool,
        bundle: Option<BundleId>,
        slots: &Slots,
        fits: impl Fn(&Slots) -> bool,
    ) -> Option<Vec<OwnerId>> {
        let of_workers = self.grants_from(bundle).filter(|&(worker, _)| self.can_be_ended(workers, worker));
        let of_bundles =
            self.bundles.iter().filter(|&(id, it)| bundle.is_none() && self.can_be_emptied(workers, id, it));
        let mut evictions: Vec<Eviction> = of_workers.map(|(worker, grant)| (grant, vec![worker])).collect();
        evictions.extend(
            of_bundles.map(|(id, it)| (&it.grant, self.grants_from(Some(id)).map(|(worker, _)| worker).collect())),
        );
        let place_of = |worker: &OwnerId| self.expendable.iter().position(|it| it == worker);
        evictions.iter_mut().for_each(|(_, victims)| victims.retain(|victim| place_of(victim).is_some()));
        evictions.sort_by_key(|(_, victims)| victims.iter().map(place_of).max());
        let suffice = |evictions: &[Eviction]| {
            let mut slots = slots.clone();
            slots.clear_earmarks();
            evictions.iter().for_each(|(grant, _)| _ = slots.give_back(grant));
            fits(&slots)
        };
        if !suffice(&evictions) {
            return None;
        }
        for position in (0..evictions.len()).rev() {
            let spared = evictions.remove(position);
            if !suffice(&evictions) {
                evictions.insert(position, spared);
            }
        }
        Some(Vec::from_iter(evictions.into_iter().flat_map(|(_, victims)| victims))).filter(|it| !it.is_empty())
    }
}
