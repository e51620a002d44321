//! Injects the faults that affect links and leave every process running: resets, partitions and packet loss.

use std::time::Duration;

use treadle_core::protocol::ids::{NodeId, OwnerId};

use super::topology::Drops;
use super::{Site, Sites, World};
use crate::oracle::Outage;

impl World {
    pub(super) fn reset_links(&mut self, node: NodeId) {
        for wire in self.links.wires_from(node.into()) {
            let over_tcp = self.site_of(wire.to) != self.site_of(wire.from);
            if over_tcp && !self.rng.one_in(3) {
                self.break_link(wire);
            }
        }
    }

    /// Partitions two sets of sites in one direction or both, and returns how long the partition lasts.
    pub(super) fn partition(&mut self, one: Sites, other: Sites) -> Duration {
        let lasts = self.rng.millis(1_000..120_000);
        self.partition_for(lasts, one, other)
    }

    pub(super) fn partition_for(&mut self, lasts: Duration, one: Sites, other: Sites) -> Duration {
        self.oracle.outage(Outage::Partition(one, other), lasts);
        let (outward, inward) = self.rng.of([(true, true), (true, true), (true, false), (false, true)]);
        self.note(format_args!("partition for {lasts:?}: {one:?} from {other:?}, outward {outward}, inward {inward}"));
        for (wanted, from, to) in [(outward, one, other), (inward, other, one)] {
            if wanted {
                self.topology.add_drop_rule(Drops::Everything, from, to, self.now() + lasts);
            }
        }
        lasts
    }

    pub(super) fn drop_packets(&mut self, drops: Drops, site: Site) -> Duration {
        let (lasts, site) = (self.rng.millis(10_000..160_000), Sites::from(site));
        self.note(format_args!("{site:?} drops {drops:?} for {lasts:?}"));
        self.topology.add_drop_rule(drops, site, !site, self.now() + lasts);
        self.topology.add_drop_rule(drops, !site, site, self.now() + lasts);
        let outage = if drops == Drops::Tcp { Outage::Partition(site, !site) } else { Outage::PacketLoss(site) };
        self.oracle.outage(outage, lasts);
        lasts
    }

    /// Drops a remote driver's link. Both ends see it close, as when a forwarder drops it or a firewall resets it.
    pub(super) fn drop_driver_link(&mut self) -> Duration {
        let is_remote = |id: &OwnerId| id.is_driver() && self.topology.listener(self.site_of((*id).into())).is_none();
        let remote: Vec<OwnerId> = self.processes.keys().copied().filter(is_remote).collect();
        let Some(driver) = self.rng.pick(&remote) else { return Duration::ZERO };
        let lasts = if self.rng.one_in(4) { Duration::ZERO } else { self.rng.millis(4_000..120_000) };
        self.note(format_args!("{driver:?} loses its link, and cannot call for {lasts:?}"));
        let process = self.processes.get_mut(&driver).expect("it was just picked");
        process.offline_until = process.offline_until.max(self.event_queue.now() + lasts);
        self.oracle.outage(Outage::DriverOffline(driver), lasts);
        self.links.wires_from(driver.into()).into_iter().for_each(|wire| self.break_link(wire));
        lasts
    }
}
