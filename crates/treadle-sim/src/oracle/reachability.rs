//! Records the outages, and works out which endpoints could really reach each other at any moment of the run.
//!
//! There are two tests, with a wide gap between them. An error is allowed only if a fault *obstructs* the direct path,
//! as packet loss and a partial partition do. An error is required only if two endpoints are *disconnected*, so that no
//! route at all is left. This module knows nothing of what any node or process believes.

use std::time::Duration;

use treadle_core::protocol::ids::{Endpoint, NodeId, OwnerId};
use treadle_core::protocol::time::Time;
use treadle_core::protocol::timing::TICK;

use super::Oracle;
use crate::world::{Site, Sites};

/// After a fault ends, the errors that it caused may go on for this long, while links are dialled again.
pub const HEALING_TIME: Duration = Duration::from_secs(5);

/// A fault that destroys nothing, and ends by itself.
#[derive(Debug)]
pub enum Outage {
    Pause(Vec<Endpoint>),
    /// No connection works between the two sets, because packets are dropped in one direction or both.
    Partition(Sites, Sites),
    /// Some packets to and from these sites are dropped, so their connections stall or become very slow.
    PacketLoss(Sites),
    /// A driver has lost its link and cannot make another.
    DriverOffline(OwnerId),
    /// A disk refuses every write.
    DiskFull(NodeId),
    /// A disk has stalled or gives errors, for reads and writes alike.
    DiskFailing(NodeId),
    /// A disk that is failing does so by answering nothing.
    DiskStalled(NodeId),
}

impl Outage {
    pub(super) fn is_disk_fault(&self) -> bool {
        matches!(self, Self::DiskFull(_) | Self::DiskFailing(_) | Self::DiskStalled(_))
    }
}

/// A stretch of time, with both ends included.
#[derive(Clone, Copy, Debug)]
pub struct Period {
    pub from: Time,
    pub until: Time,
}

impl Period {
    /// Returns the period in which a fault must have been active to explain something that happened at `time`.
    pub fn leading_to(time: Time) -> Self {
        Self { from: time.earlier_by(HEALING_TIME), until: time }
    }
}

impl Oracle {
    pub fn outage(&mut self, outage: Outage, lasts: Duration) {
        let period = Period { from: self.now, until: self.now + lasts };
        self.changes.extend([period.from, period.until]);
        self.outages.push((period, outage));
        self.note_long_silences(period);
    }

    /// Returns the ends of a period, and each moment in between at which the history may have changed.
    pub(super) fn moments(&self, period: Period) -> impl Iterator<Item = Time> {
        let later = self.changes.range(period.from..).copied().take_while(move |&time| time <= period.until);
        std::iter::once(period.from).chain(later).chain([period.until])
    }

    /// Returns for how much of a period a condition held.
    pub(super) fn time_while(&self, period: Period, holds: impl Fn(Time) -> bool) -> Duration {
        let ends = self.moments(period).skip(1);
        self.moments(period).zip(ends).filter(|&(start, _)| holds(start)).map(|(start, end)| end - start).sum()
    }

    pub(super) fn outages_at(&self, time: Time) -> impl Iterator<Item = &Outage> {
        self.outages.iter().filter(move |(period, _)| period.from <= time && time < period.until).map(|(_, it)| it)
    }

    pub(super) fn was_alive(&self, endpoint: Endpoint, time: Time) -> bool {
        let life = &self.lives[&endpoint];
        life.born <= time && life.ended.is_none_or(|(ended, _)| time < ended)
    }

    pub(super) fn was_paused(&self, endpoint: Endpoint, time: Time) -> bool {
        self.outages_at(time).any(|outage| matches!(outage, Outage::Pause(endpoints) if endpoints.contains(&endpoint)))
    }

    pub(super) fn frozen_workers(&self, node: NodeId, time: Time) -> impl Iterator<Item = OwnerId> {
        let paused =
            self.outages_at(time).flat_map(|it| if let Outage::Pause(endpoints) = it { &endpoints[..] } else { &[] });
        paused.filter_map(move |endpoint| match *endpoint {
            Endpoint::Owner(worker) if worker.home == node && !worker.is_driver() => Some(worker),
            _ => None,
        })
    }

    pub(super) fn was_running(&self, endpoint: Endpoint, time: Time) -> bool {
        self.was_alive(endpoint, time) && !self.was_paused(endpoint, time)
    }

    pub(super) fn running_nodes(&self, time: Time) -> impl Iterator<Item = NodeId> {
        self.nodes.iter().copied().filter(move |&node| self.was_running(node.into(), time))
    }

    pub(super) fn could_read_its_disk(&self, node: NodeId, time: Time) -> bool {
        !self.outages_at(time).any(|outage| matches!(*outage, Outage::DiskFailing(its) if its == node))
    }

    /// Whether a node had joined, was not draining, and so could have been given work.
    pub(super) fn was_in_service(&self, node: NodeId, time: Time) -> bool {
        let life = &self.lives[&node.into()];
        let has_joined = life.born == Time(0) || life.joined.is_some_and(|joined| joined + HEALING_TIME <= time);
        has_joined && life.draining_since.is_none_or(|since| time < since) && self.was_running(node.into(), time)
    }

    /// Returns the nodes that could have accepted a replica from this endpoint.
    pub(super) fn nodes_with_room(&self, from: Endpoint, time: Time) -> impl Iterator<Item = NodeId> {
        let has_disk = move |node| {
            !self
                .outages_at(time)
                .any(|it| matches!(*it, Outage::DiskFull(its) | Outage::DiskFailing(its) if its == node))
        };
        self.nodes_within_reach(from, time).filter(move |&node| has_disk(node))
    }

    /// Returns the nodes in service that this endpoint could reach, whatever the state of their disks.
    pub(super) fn nodes_within_reach(&self, from: Endpoint, time: Time) -> impl Iterator<Item = NodeId> {
        let in_service = self.running_nodes(time).filter(move |&node| self.was_in_service(node, time));
        in_service.filter(move |&node| !self.obstructed(from, node.into(), time))
    }

    fn partitioned(&self, one: Site, other: Site, time: Time) -> bool {
        let parts = |outage: &Outage| match *outage {
            Outage::Partition(left, right) => {
                left.contains(one) && right.contains(other) || left.contains(other) && right.contains(one)
            }
            _ => false,
        };
        one != other && self.outages_at(time).any(parts)
    }

    fn link_is_sound(&self, one: Site, other: Site, time: Time) -> bool {
        let loses =
            |it: &Outage| matches!(*it, Outage::PacketLoss(sites) if sites.contains(one) != sites.contains(other));
        !self.partitioned(one, other, time) && !self.outages_at(time).any(loses)
    }

    fn was_offline(&self, driver: OwnerId, time: Time) -> bool {
        self.outages_at(time).any(|outage| matches!(*outage, Outage::DriverOffline(its) if its == driver))
    }

    /// Returns the nodes through which an endpoint may have been sending. A driver is expected to leave a node that is
    /// dead, paused, unreachable, isolated from all other nodes or losing packets, and may then have chosen any other.
    fn gateways(&self, endpoint: Endpoint, time: Time) -> Vec<NodeId> {
        let running = |node: NodeId| self.was_running(node.into(), time);
        let driver = match endpoint {
            _ if !self.was_running(endpoint, time) => return Vec::new(),
            Endpoint::Node(node) => return vec![node],
            Endpoint::Owner(worker) if !worker.is_driver() => {
                return Vec::from_iter(Some(worker.home).filter(|&it| running(it)));
            }
            Endpoint::Owner(driver) if self.was_offline(driver, time) => return Vec::new(),
            Endpoint::Owner(driver) if self.could_reach_only_unknown_addresses(driver, time) => return Vec::new(),
            Endpoint::Owner(driver) => driver,
        };
        let site = |node: NodeId| self.site_of(node.into());
        let nodes_with_a_peer = |joins: &dyn Fn(Site, Site) -> bool| -> Vec<NodeId> {
            let has_a_peer = |node| self.running_nodes(time).any(|peer| peer != node && joins(site(node), site(peer)));
            self.running_nodes(time)
                .filter(|&node| joins(self.site_of(endpoint), site(node)) && has_a_peer(node))
                .collect()
        };
        let mut choices = nodes_with_a_peer(&|one, other| self.link_is_sound(one, other, time));
        if choices.is_empty() {
            choices = nodes_with_a_peer(&|one, other| !self.partitioned(one, other, time));
        }
        if choices.is_empty() {
            choices = self.first_hops_from(self.site_of(endpoint), time).collect();
        }
        let attached = self.node_of(driver, time);
        if choices.contains(&attached) { vec![attached] } else { choices }
    }

    /// Whether every node that a driver could reach is at an address that came into use too late for the driver to have
    /// heard of it. A driver learns addresses only from its node, and is expected to learn one within a tick.
    fn could_reach_only_unknown_addresses(&self, driver: OwnerId, time: Time) -> bool {
        let site = self.site_of(driver.into());
        let had_its_node = |moment| self.first_hops_from(site, moment).any(|it| it == self.node_of(driver, moment));
        self.first_hops_from(site, time).all(|node| {
            let lives = self.nodes.iter().map(|&it| &self.lives[&it.into()]);
            let at_its_address = lives.filter(|life| life.site == self.site_of(node.into()));
            let born = at_its_address.map(|life| life.born).min().expect("the node itself is there");
            born > Time(0) && !self.moments(Period { from: time.min(born + TICK), until: time }).any(had_its_node)
        })
    }

    /// Whether news of a node could have reached a driver by this time.
    pub fn could_hear_of(&self, driver: OwnerId, node: NodeId, time: Time) -> bool {
        let born = self.born_at(node);
        let is_connected = |moment| !self.disconnected(self.node_of(driver, moment).into(), node.into(), moment);
        born == Time(0) || born <= time && self.moments(Period { from: born, until: time }).any(is_connected)
    }

    /// Returns the node to which a process was last attached.
    pub(super) fn node_of(&self, process: OwnerId, time: Time) -> NodeId {
        let mut attachments = self.lives[&process.into()].attachments.iter();
        attachments.rfind(|(since, _)| *since <= time).map_or(process.home, |&(_, node)| node)
    }

    pub(super) fn had_no_node(&self, endpoint: Endpoint, time: Time) -> bool {
        let is_sound = |&node: &NodeId| self.link_is_sound(self.site_of(endpoint), self.site_of(node.into()), time);
        let gateways = self.gateways(endpoint, time);
        gateways.is_empty() || !gateways.iter().all(is_sound)
    }

    /// Whether a fault blocked the direct path between two endpoints, or either of them was dead.
    pub(super) fn obstructed(&self, one: Endpoint, other: Endpoint, time: Time) -> bool {
        if one == other {
            return false;
        }
        let (ours, theirs) = (self.gateways(one, time), self.gateways(other, time));
        let site = |node: &NodeId| self.site_of((*node).into());
        let is_unsound = |our| theirs.iter().any(|their| !self.link_is_sound(site(our), site(their), time));
        let has_lossy_link = |endpoint, nodes: &[NodeId]| {
            nodes.iter().any(|node| !self.link_is_sound(self.site_of(endpoint), site(node), time))
        };
        ours.is_empty()
            || theirs.is_empty()
            || ours.iter().any(is_unsound)
            || has_lossy_link(one, &ours)
            || has_lossy_link(other, &theirs)
    }

    /// Whether no route at all was left between two endpoints, through any number of nodes.
    pub(super) fn disconnected(&self, one: Endpoint, other: Endpoint, time: Time) -> bool {
        if one == other {
            return false;
        }
        let mut reached = self.first_hops(one, time);
        let mut next = 0;
        while let Some(&node) = reached.get(next) {
            next += 1;
            let further = self.first_hops_from(self.site_of(node.into()), time);
            reached.extend(further.filter(|node| !reached.contains(node)).collect::<Vec<_>>());
        }
        !self.first_hops(other, time).iter().any(|node| reached.contains(node))
    }

    /// Returns every node with which an endpoint could have exchanged any frame.
    pub(super) fn first_hops(&self, endpoint: Endpoint, time: Time) -> Vec<NodeId> {
        match endpoint {
            Endpoint::Owner(driver)
                if driver.is_driver() && self.was_running(endpoint, time) && !self.was_offline(driver, time) =>
            {
                self.first_hops_from(self.site_of(endpoint), time).collect()
            }
            _ => self.gateways(endpoint, time),
        }
    }

    fn first_hops_from(&self, site: Site, time: Time) -> impl Iterator<Item = NodeId> {
        self.running_nodes(time).filter(move |&node| !self.partitioned(site, self.site_of(node.into()), time))
    }
}
