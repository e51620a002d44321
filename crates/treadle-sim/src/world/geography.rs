//! Where things are: machines with their clocks, the addresses on them, and the cuts in between.

use std::ops::Not;
use std::time::Duration;

use treadle_core::protocol::ids::NodeId;
use treadle_core::protocol::time::Time;

use crate::chance::Chance;

/// An address, and the processes that reach a node there without crossing the network.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Site(pub u16);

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
    /// Connections stall, and heartbeats pass.
    Tcp,
    LargePackets,
    RandomPackets,
}

#[derive(Debug)]
struct Cut {
    drops: Drops,
    from: Sites,
    to: Sites,
    until: Time,
}

#[derive(Debug)]
pub struct Geography {
    /// What each machine's clock showed when the world began.
    uptimes: Vec<Duration>,
    /// The latest node to listen at each site, which may have died.
    tenants: Vec<Option<NodeId>>,
    cuts: Vec<Cut>,
}

impl Geography {
    pub fn new(machines: u32, chance: &mut Chance) -> Self {
        let uptimes = (0..machines).map(|_| chance.millis(1_000..100_000_000)).collect();
        Self { uptimes, tenants: Vec::new(), cuts: Vec::new() }
    }

    pub fn add_site(&mut self) -> Site {
        self.tenants.push(None);
        Site(self.tenants.len() as u16 - 1)
    }

    pub fn sites(&self) -> impl Iterator<Item = Site> + use<> {
        (0..self.tenants.len() as u16).map(Site)
    }

    pub fn machine(&self, site: Site) -> u32 {
        u32::from(site.0) % self.uptimes.len() as u32
    }

    pub fn uptime(&self, site: Site) -> Duration {
        self.uptimes[self.machine(site) as usize]
    }

    pub fn tenant(&self, site: Site) -> Option<NodeId> {
        self.tenants[usize::from(site.0)]
    }

    pub fn move_in(&mut self, site: Site, node: NodeId) {
        self.tenants[usize::from(site.0)] = Some(node);
    }

    pub fn cut(&mut self, drops: Drops, from: Sites, to: Sites, until: Time) {
        self.cuts.push(Cut { drops, from, to, until });
    }

    pub fn heal_every_cut(&mut self) {
        self.cuts.clear();
    }

    /// When packets from one site to another will cease to be dropped in this way, if they are being dropped now.
    pub fn dropping_until(&self, drops: Drops, now: Time, from: Site, to: Site) -> Option<Time> {
        let applies =
            |cut: &&Cut| cut.drops == drops && now < cut.until && cut.from.contains(from) && cut.to.contains(to);
        self.cuts.iter().filter(applies).map(|cut| cut.until).max().filter(|_| from != to)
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
