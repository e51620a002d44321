//! The resources that a node has or that a task needs. Amounts are in ten-thousandths, so that fractions add up
//! exactly.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};

/// The amount that stands for one CPU, one GPU, or one of any custom resource.
pub const UNIT: u64 = 10_000;
pub const CPU: &str = "CPU";
pub const GPU: &str = "GPU";
/// One unit of this resource is a byte of the memory that a node has for its workers.
pub const MEMORY: &str = "memory";

/// The amount of each named resource. A zero amount is never stored, so equal sets of resources compare equal.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Resources {
    /// CPUs are stored outside the map, because nearly every task asks for nothing else.
    pub cpu: u64,
    named: BTreeMap<String, u64>,
}

impl Resources {
    pub fn cpus(count: u64) -> Self {
        Self { cpu: count * UNIT, ..Self::default() }
    }

    pub fn from_amounts<'a>(amounts: impl IntoIterator<Item = (&'a str, f64)>) -> Self {
        let mut resources = Self::default();
        for (name, amount) in amounts {
            resources.set(name, (amount * UNIT as f64).round() as u64);
        }
        resources
    }

    pub fn amounts(&self) -> impl Iterator<Item = (&str, f64)> {
        self.iter().map(|(name, amount)| (name, amount as f64 / UNIT as f64))
    }

    pub fn get(&self, name: &str) -> u64 {
        if name == CPU { self.cpu } else { self.named.get(name).copied().unwrap_or(0) }
    }

    fn set(&mut self, name: &str, amount: u64) {
        if name == CPU {
            self.cpu = amount;
        } else if amount == 0 {
            self.named.remove(name);
        } else {
            self.named.insert(name.to_owned(), amount);
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = (&str, u64)> {
        (self.cpu > 0).then_some((CPU, self.cpu)).into_iter().chain(self.named())
    }

    /// Returns the amounts of all resources other than CPUs.
    pub fn named(&self) -> impl Iterator<Item = (&str, u64)> {
        self.named.iter().map(|(name, &amount)| (name.as_str(), amount))
    }

    pub fn has_named(&self) -> bool {
        !self.named.is_empty()
    }

    /// Returns how many tasks that each need these resources fit at once, which is `u64::MAX` if they need nothing.
    pub fn fits(&self, needed: &Resources) -> u64 {
        needed.iter().map(|(name, amount)| self.get(name) / amount).min().unwrap_or(u64::MAX)
    }

    pub fn add(&mut self, other: &Resources) {
        for (name, amount) in other.iter() {
            self.set(name, self.get(name) + amount);
        }
    }

    /// Subtracts `other`. An amount that would become negative becomes zero.
    pub fn subtract(&mut self, other: &Resources) {
        for (name, amount) in other.iter() {
            self.set(name, self.get(name).saturating_sub(amount));
        }
    }
}

impl fmt::Display for Resources {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_map().entries(self.amounts()).finish()
    }
}
