//! The machines with their clocks, the addresses on them, and the rules that drop packets between addresses.

use std::ops::Not;
use std::time::Duration;

use treadle_core::protocol::ids::NodeId;
use treadle_core::protocol::time::Time;

use crate::rng::Rng;

/// One network address. A node may listen there, and processes at the same site reach it without crossing the network.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Site(pub u16);

/// A set of sites.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Sites(u128);

impl Sites {
    pub fn contains(self, site: Site) -> bool {
        self.0 >> site.0 & 1 == 1
    }
}

impl FromIterator<Site> for Sites {
    fn from_iter<I: IntoIterator<Item = Site>>(sites: I) -> Self {
        Self(sites.into_iter().fold(0, |bits, site| bits | 1 << site.0))
    }
}

impl From<Site> for Sites {
    fn from(site: Site) -> Self {
        Self::from_iter([site])
    }
}

impl Not for Sites {
    type Output = Self;

    fn not(self) -> Self {
        Self(!self.0)
    }
}

/// Which packets a fault drops.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Drops {
    Everything,
    /// TCP is dropped and UDP is not, so connections stall while heartbeats pass.
    Tcp,
    LargePackets,
    RandomPackets,
}

#[derive(Debug)]
struct DropRule {
    drops: Drops,
    from: Sites,
    to: Sites,
    until: Time,
}

#[derive(Debug)]
pub struct Topology {
    /// What each machine's clock showed when the run began.
    uptimes: Vec<Duration>,
    /// Whether the second machine has every site that is left once each machine has one.
    has_large_machine: bool,
    /// The latest node to listen at each site, which may have died.
    listeners: Vec<Option<NodeId>>,
    drop_rules: Vec<DropRule>,
}

impl Topology {
    pub fn new(machines: u32, has_large_machine: bool, rng: &mut Rng) -> Self {
        let uptimes = (0..machines).map(|_| rng.millis(1_000..100_000_000)).collect();
        Self { uptimes, has_large_machine, listeners: Vec::new(), drop_rules: Vec::new() }
    }

    pub fn add_site(&mut self) -> Site {
        self.listeners.push(None);
        Site(self.listeners.len() as u16 - 1)
    }

    pub fn sites(&self) -> impl Iterator<Item = Site> + use<> {
        (0..self.listeners.len() as u16).map(Site)
    }

    pub fn machine(&self, site: Site) -> u32 {
        let (nth, machines) = (u32::from(site.0), self.uptimes.len() as u32);
        if self.has_large_machine && nth >= machines { 1 } else { nth % machines }
    }

    pub fn uptime(&self, site: Site) -> Duration {
        self.uptimes[self.machine(site) as usize]
    }

    pub fn listener(&self, site: Site) -> Option<NodeId> {
        self.listeners[usize::from(site.0)]
    }

    pub fn set_listener(&mut self, site: Site, node: NodeId) {
        self.listeners[usize::from(site.0)] = Some(node);
    }

    pub fn add_drop_rule(&mut self, drops: Drops, from: Sites, to: Sites, until: Time) {
        self.drop_rules.push(DropRule { drops, from, to, until });
    }

    pub fn heal_all(&mut self) {
        self.drop_rules.clear();
    }

    /// If packets from one site to another are being dropped in this way, returns when that will stop.
    pub fn dropping_until(&self, drops: Drops, now: Time, from: Site, to: Site) -> Option<Time> {
        let applies = |rule: &&DropRule| {
            rule.drops == drops && now < rule.until && rule.from.contains(from) && rule.to.contains(to)
        };
        self.drop_rules.iter().filter(applies).map(|rule| rule.until).max().filter(|_| from != to)
    }

    pub fn drops(&self, drops: Drops, now: Time, from: Site, to: Site) -> bool {
        self.dropping_until(drops, now, from, to).is_some()
    }

    pub fn carries(&self, now: Time, from: Site, to: Site) -> bool {
        !self.drops(Drops::Everything, now, from, to) && !self.drops(Drops::Tcp, now, from, to)
    }

    pub fn connects(&self, now: Time, one: Site, other: Site) -> bool {
        self.carries(now, one, other) && self.carries(now, other, one)
    }
}
