//! The node's resources, and which of them are in use. A worker in an extra slot takes no CPUs from them.

use std::mem;

use crate::protocol::resources::{GPU, Resources, UNIT};
use crate::protocol::time::Time;

#[derive(Debug)]
pub(crate) struct Slots {
    total: Resources,
    used: Resources,
    /// What is left of each GPU.
    gpus: Vec<u64>,
}

/// What one worker holds.
#[derive(Debug)]
pub(crate) struct Grant {
    pub demand: Resources,
    pub gpus: Vec<u32>,
    /// The task is blocked, and has given up its CPUs meanwhile.
    pub lent: bool,
    /// The job's driver has fallen silent, so other jobs may use these CPUs until it is back.
    surrendered: bool,
    /// It is one of the extra slots, which are counted apart from the node's CPUs.
    is_extra: bool,
    pub since: Time,
}

impl Grant {
    pub fn in_use(&self) -> Resources {
        let mut in_use = self.demand.clone();
        in_use.cpu = self.regular_cpu_in_use();
        in_use
    }

    fn cpu_in_use(&self) -> u64 {
        if self.lent || self.surrendered { 0 } else { self.demand.cpu }
    }

    fn regular_cpu_in_use(&self) -> u64 {
        if self.is_extra { 0 } else { self.cpu_in_use() }
    }
}

impl Slots {
    pub fn new(total: Resources) -> Self {
        Self { gpus: vec![UNIT; total.get(GPU).div_ceil(UNIT) as usize], total, used: Resources::default() }
    }

    pub fn available(&self) -> Resources {
        let mut available = self.total.clone();
        available.subtract(&self.used);
        available
    }

    /// How many more tasks the idle CPUs could run.
    pub fn cpu_room(&self, demand: &Resources) -> u64 {
        self.total.cpu.saturating_sub(self.used.cpu).checked_div(demand.cpu).unwrap_or(u64::MAX)
    }

    pub fn has_idle_cpu(&self) -> bool {
        self.used.cpu < self.total.cpu
    }

    /// How many CPUs are in use beyond the total, not counting the extra slots.
    pub fn overcommitted_cpus(&self) -> usize {
        self.used.cpu.saturating_sub(self.total.cpu).div_ceil(UNIT) as usize
    }

    pub fn fits(&self, demand: &Resources) -> bool {
        self.cpu_room(demand) > 0 && self.fits_but_for_cpus(demand)
    }

    pub fn fits_but_for_cpus(&self, demand: &Resources) -> bool {
        demand.named().all(|(name, amount)| self.used.get(name) + amount <= self.total.get(name))
            && self.choose_gpus(demand).is_some()
    }

    /// A fraction comes from one GPU, the fullest that has it.
    fn choose_gpus(&self, demand: &Resources) -> Option<Vec<u32>> {
        let wanted = demand.get(GPU);
        if wanted == 0 {
            return Some(Vec::new());
        }
        let mut able: Vec<u32> = (0..self.gpus.len() as u32).collect();
        able.retain(|&gpu| self.gpus[gpu as usize] >= wanted.min(UNIT));
        able.sort_by_key(|&gpu| self.gpus[gpu as usize]);
        able.get(..wanted.div_ceil(UNIT) as usize).map(<[u32]>::to_vec)
    }

    pub fn take(&mut self, now: Time, demand: &Resources, is_extra: bool) -> Grant {
        let gpus = self.choose_gpus(demand).expect("the caller checked that it fits");
        gpus.iter().for_each(|&gpu| self.gpus[gpu as usize] -= demand.get(GPU).min(UNIT));
        let grant = Grant { demand: demand.clone(), gpus, lent: false, surrendered: false, is_extra, since: now };
        self.used.add(&grant.in_use());
        grant
    }

    /// From now on the grant counts against the node's CPUs, even if that overcommits them.
    pub fn make_regular(&mut self, grant: &mut Grant) {
        if mem::take(&mut grant.is_extra) {
            self.used.cpu += grant.cpu_in_use();
        }
    }

    /// Returns the change in the CPUs that the grant is using. A task that wakes does not wait for its CPUs.
    pub fn lend(&mut self, grant: &mut Grant, lent: bool) -> i64 {
        let before = grant.cpu_in_use();
        grant.lent = lent;
        self.count_change(before, grant)
    }

    /// Returns the change in the CPUs that the grant is using.
    pub fn surrender(&mut self, grant: &mut Grant, surrendered: bool) -> i64 {
        let before = grant.cpu_in_use();
        grant.surrendered = surrendered;
        self.count_change(before, grant)
    }

    fn count_change(&mut self, before: u64, grant: &Grant) -> i64 {
        let change = grant.cpu_in_use() as i64 - before as i64;
        if !grant.is_extra {
            self.used.cpu = self.used.cpu.strict_add_signed(change);
        }
        change
    }

    /// Returns the change in the CPUs that the grant is using.
    pub fn give_back(&mut self, mut grant: Grant) -> i64 {
        let change = self.lend(&mut grant, true);
        grant.gpus.iter().for_each(|&gpu| self.gpus[gpu as usize] += grant.demand.get(GPU).min(UNIT));
        grant.demand.cpu = 0;
        self.used.subtract(&grant.demand);
        change
    }
}
