//! The resources that a node has or that a task needs. Amounts are in ten-thousandths, so that fractions add up
//! exactly.

use std::collections::BTreeMap;
use std::fmt;
use std::iter::Sum;
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use crate::protocol::ids::RecordId;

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
    /// A task with this takes the amounts from a placement group, and not from its node. It is part of the resources because
    /// such tasks must be queued, and signalled as busy, apart from all others.
    pub bundle: Option<Box<BundleChoice>>,
}

/// The bundles that a task may run in.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct BundleChoice {
    pub group: RecordId,
    /// `None` stands for any of the group's bundles.
    pub index: Option<u32>,
    /// Whether the task's children run in the group too, unless they say otherwise.
    pub captures_children: bool,
}

impl BundleChoice {
    pub fn indices(&self) -> RangeInclusive<u32> {
        self.index.unwrap_or(0)..=self.index.unwrap_or(u32::MAX)
    }
}

impl<'a> Sum<&'a Resources> for Resources {
    fn sum<I: Iterator<Item = &'a Resources>>(parts: I) -> Self {
        let mut sum = Self::default();
        parts.for_each(|part| sum.add(part));
        sum
    }
}

impl Resources {
    pub fn cpus(count: u64) -> Self {
        Self { cpu: count * UNIT, ..Self::default() }
    }

    pub fn from_amounts<'a>(amounts: impl IntoIterator<Item = (&'a str, f64)>) -> Self {
        let mut resources = Self::default();
        for (name, amount) in amounts {
            // Rounding down lets six sixths fit in one. The margin is for decimals that a float has as slightly less.
            resources.set(name, (amount * UNIT as f64 + 1e-4) as u64);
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

    pub fn group(&self) -> Option<RecordId> {
        self.bundle.as_ref().map(|choice| choice.group)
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
