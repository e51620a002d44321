//! Counts the node's resources, and how much of each is in use. A worker in an extra slot takes none of these CPUs.

use std::cmp::Reverse;

use crate::protocol::ids::RecordId;
use crate::protocol::resources::{CPU, GPU, Resources, UNIT};
use crate::protocol::time::Time;

#[derive(Clone, Debug)]
pub(super) struct Slots {
    total: Resources,
    /// The CPUs in use may exceed the total, because a task that wakes from `get` does not wait for its CPUs.
    used: Resources,
    /// The fraction of each GPU that is in use.
    gpus: Vec<u64>,
    /// The part of `used` that is only set aside, for groups that wait for more.
    earmarked: Resources,
    /// The CPUs of all bundles. Tasks may borrow those of a silent creator's, but no other bundle may have them.
    cpu_of_bundles: u64,
}

/// The resources that one worker or one bundle holds.
#[derive(Debug)]
pub(super) struct SlotGrant {
    resources: Resources,
    gpus: Vec<u32>,
    /// The worker is blocked, frozen or out of its users' reach, so other tasks may use its CPUs meanwhile.
    is_lent: bool,
    /// The job's driver has fallen silent, so other jobs may use these CPUs until the driver is back.
    is_surrendered: bool,
    /// The worker is an idle actor, and other users may use these CPUs until it is called.
    is_idle: bool,
    /// The grant is for one of the extra slots, which are counted apart from the node's CPUs.
    is_extra: bool,
    purpose: Purpose,
    since: Time,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Purpose {
    Worker,
    /// The grant is from the slots of this bundle, and not from the node's.
    WorkerIn(BundleId),
    Bundle,
}

/// A placement group, and the index of one of its bundles.
pub(super) type BundleId = (RecordId, u32);

impl SlotGrant {
    pub fn bundle(&self) -> Option<BundleId> {
        if let Purpose::WorkerIn(bundle) = self.purpose { Some(bundle) } else { None }
    }

    pub fn resources(&self) -> &Resources {
        &self.resources
    }

    pub fn gpus(&self) -> &[u32] {
        &self.gpus
    }

    pub fn is_lent(&self) -> bool {
        self.is_lent
    }

    pub fn is_extra(&self) -> bool {
        self.is_extra
    }

    pub fn since(&self) -> Time {
        self.since
    }

    /// Returns what the grant takes from the node's resources just now.
    pub fn in_use(&self) -> Resources {
        let mut in_use = self.resources.clone();
        in_use.cpu = self.cpu_of_node();
        in_use
    }

    fn cpu_of_node(&self) -> u64 {
        if self.is_extra || self.is_surrendered() || self.is_lent { 0 } else { self.resources.cpu }
    }

    /// Returns the CPUs that count against the grant's job just now, even if the slot is extra or is surrendered.
    pub fn cpu_of_job(&self) -> u64 {
        // A bundle counts in full, whatever runs in it.
        if self.is_lent || self.bundle().is_some() { 0 } else { self.resources.cpu }
    }

    /// Whether others may use the CPUs, although they count against the grant's job.
    pub fn is_surrendered(&self) -> bool {
        self.is_surrendered || self.is_idle
    }
}

impl Slots {
    pub fn new(total: Resources) -> Self {
        let gpus = vec![0; total.get(GPU).div_ceil(UNIT) as usize];
        Self { gpus, total, used: Resources::default(), earmarked: Resources::default(), cpu_of_bundles: 0 }
    }

    pub fn total(&self) -> &Resources {
        &self.total
    }

    pub fn available(&self) -> Resources {
        let mut available = self.total.clone();
        available.subtract(&self.used);
        available
    }

    /// Returns how many more tasks that each need these resources the idle CPUs could run.
    pub fn cpu_room(&self, resources: &Resources) -> u64 {
        self.total.cpu.saturating_sub(self.used.cpu).checked_div(resources.cpu).unwrap_or(u64::MAX)
    }

    pub fn has_idle_cpu(&self) -> bool {
        self.used.cpu < self.total.cpu
    }

    /// Returns how many CPUs are in use beyond the total, not counting the extra slots.
    pub fn overcommitted_cpus(&self) -> usize {
        self.used.cpu.saturating_sub(self.total.cpu).div_ceil(UNIT) as usize
    }

    pub fn fits(&self, resources: &Resources) -> bool {
        self.cpu_room(resources) > 0 && self.fits_but_for_cpus(resources)
    }

    pub fn fits_but_for_cpus(&self, resources: &Resources) -> bool {
        resources.named().all(|(name, amount)| self.used.get(name) + amount <= self.total.get(name))
            && self.choose_gpus(resources).is_some()
    }

    /// Names a resource that keeps such a task waiting. That is the CPUs unless something else is short.
    pub fn lacking<'r>(&self, resources: &'r Resources) -> &'r str {
        let is_short = |&(name, amount): &(&str, u64)| match name {
            GPU => self.choose_gpus(resources).is_none(),
            _ => self.used.get(name) + amount > self.total.get(name),
        };
        resources.named().find(is_short).map_or(CPU, |(name, _)| name)
    }

    pub fn free_parts_of_gpus(&self) -> Vec<u64> {
        self.gpus.iter().filter(|&used| (1..UNIT).contains(used)).map(|used| UNIT - used).collect()
    }

    /// A fraction of a GPU comes from a single GPU, which is the fullest one that has room for it.
    pub fn choose_gpus(&self, resources: &Resources) -> Option<Vec<u32>> {
        let wanted = resources.get(GPU);
        if wanted == 0 {
            return Some(Vec::new());
        }
        let mut with_room: Vec<u32> = (0..self.gpus.len() as u32).collect();
        with_room.retain(|&gpu| self.gpus[gpu as usize] + wanted.min(UNIT) <= UNIT);
        with_room.sort_by_key(|&gpu| Reverse(self.gpus[gpu as usize]));
        with_room.get(..wanted.div_ceil(UNIT) as usize).map(<[u32]>::to_vec)
    }

    pub fn take(&mut self, now: Time, resources: &Resources, is_extra: bool) -> SlotGrant {
        let gpus = self.choose_gpus(resources).expect("the caller checked that the resources fit");
        gpus.iter().for_each(|&gpu| self.gpus[gpu as usize] += resources.get(GPU).min(UNIT));
        let grant = SlotGrant {
            resources: resources.clone(),
            gpus,
            is_lent: false,
            is_surrendered: false,
            is_idle: false,
            is_extra,
            purpose: Purpose::Worker,
            since: now,
        };
        self.used.add(&grant.in_use());
        grant
    }

    pub fn take_for(&mut self, now: Time, resources: &Resources, purpose: Purpose) -> SlotGrant {
        if purpose == Purpose::Bundle {
            self.cpu_of_bundles += resources.cpu;
        }
        SlotGrant { purpose, ..self.take(now, resources, false) }
    }

    /// The slots inside a bundle. Its GPUs keep the numbers that they have on the node.
    pub fn inside(&self, bundle: &SlotGrant) -> Self {
        let mut gpus = vec![UNIT; self.gpus.len()];
        bundle.gpus.iter().for_each(|&gpu| gpus[gpu as usize] = 0);
        Self { gpus, ..Self::new(bundle.resources.clone()) }
    }

    /// Takes over a grant from a bundle that has just been given back.
    pub fn adopt(&mut self, grant: &mut SlotGrant) {
        grant.purpose = Purpose::Worker;
        self.used.add(&grant.in_use());
        grant.gpus.iter().for_each(|&gpu| self.gpus[gpu as usize] += grant.resources.get(GPU).min(UNIT));
    }

    pub fn available_to_bundles(&self) -> Resources {
        let mut available = self.available();
        available.cpu = available.cpu.min(self.cpu_outside_bundles());
        available
    }

    pub fn cpu_outside_bundles(&self) -> u64 {
        self.total.cpu - self.cpu_of_bundles
    }

    /// Sets aside as much of `wanted` as is free, and returns that.
    pub fn earmark(&mut self, wanted: &Resources) -> Resources {
        let (mut lacking, mut earmark) = (wanted.clone(), wanted.clone());
        lacking.subtract(&self.available());
        earmark.subtract(&lacking);
        self.used.add(&earmark);
        self.earmarked.add(&earmark);
        earmark
    }

    pub fn clear_earmarks(&mut self) {
        self.used.subtract(&std::mem::take(&mut self.earmarked));
    }

    /// From now on the grant counts against the node's CPUs, even if that overcommits them.
    pub fn make_regular(&mut self, grant: &mut SlotGrant) {
        self.change(grant, |grant| grant.is_extra = false);
    }

    /// Notes whether the worker is blocked or frozen, and returns the change in the CPUs that the grant is using.
    pub fn set_lent(&mut self, grant: &mut SlotGrant, is_lent: bool) -> i64 {
        self.change(grant, |grant| grant.is_lent = is_lent)
    }

    /// Notes whether the job's driver is silent.
    pub fn set_surrendered(&mut self, grant: &mut SlotGrant, is_surrendered: bool) {
        self.change(grant, |grant| grant.is_surrendered = is_surrendered);
    }

    /// Returns whether that is a change.
    pub fn set_idle(&mut self, grant: &mut SlotGrant, is_idle: bool) -> bool {
        let was_idle = grant.is_idle;
        self.change(grant, |grant| grant.is_idle = is_idle);
        was_idle != is_idle
    }

    fn change(&mut self, grant: &mut SlotGrant, change: impl FnOnce(&mut SlotGrant)) -> i64 {
        let before = grant.cpu_of_job();
        self.used.cpu -= grant.cpu_of_node();
        change(grant);
        self.used.cpu += grant.cpu_of_node();
        grant.cpu_of_job() as i64 - before as i64
    }

    /// Frees the grant's resources, and returns the change in the CPUs that the grant is using.
    pub fn give_back(&mut self, grant: &SlotGrant) -> i64 {
        self.used.subtract(&grant.in_use());
        if grant.purpose == Purpose::Bundle {
            self.cpu_of_bundles -= grant.resources.cpu;
        }
        grant.gpus.iter().for_each(|&gpu| self.gpus[gpu as usize] -= grant.resources.get(GPU).min(UNIT));
        -(grant.cpu_of_job() as i64)
    }

    pub fn check_invariants<'g>(&self, grants: impl Iterator<Item = &'g SlotGrant>) {
        let (mut granted, mut gpus) = (self.earmarked.clone(), vec![0; self.gpus.len()]);
        assert!(self.cpu_of_bundles <= self.total.cpu, "CPUs are reserved twice");
        for grant in grants {
            granted.add(&grant.in_use());
            grant.gpus.iter().for_each(|&gpu| gpus[gpu as usize] += grant.in_use().get(GPU).min(UNIT));
        }
        for (name, total) in self.total.iter() {
            assert_eq!(self.used.get(name), granted.get(name), "a resource has leaked: {name}");
            assert!(name == CPU || granted.get(name) <= total, "a resource is overcommitted: {name}");
        }
        // In a bundle, the node's other GPUs are marked as full.
        let others = self.gpus.len() - self.total.get(GPU).div_ceil(UNIT) as usize;
        let differences =
            Vec::from_iter(gpus.into_iter().zip(self.gpus.clone()).filter(|(granted, used)| granted != used));
        assert_eq!(differences, vec![(0, UNIT); others], "a share of a GPU has leaked");
        assert!(self.gpus.iter().all(|&used| used <= UNIT), "a GPU is overcommitted");
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fractions_are_packed_onto_one_gpu_so_that_a_whole_gpu_stays_free() {
        let gpus = |amount| Resources::from_amounts([(GPU, amount)]);
        let mut slots = Slots::new(gpus(2.0));
        let grants = [0.5, 0.25, 1.0].map(|amount| slots.take(Time(0), &gpus(amount), false));
        assert_eq!(grants.each_ref().map(SlotGrant::gpus), [[0], [0], [1]]);
        assert!(slots.fits(&gpus(0.25)) && !slots.fits(&gpus(0.5)));
        slots.check_invariants(grants.iter());
        grants.into_iter().for_each(|grant| _ = slots.give_back(&grant));
        assert!(slots.fits(&gpus(2.0)));
    }
}
