//! Injects the faults that affect links and leave every process running: resets, partitions and packet loss.

use std::time::Duration;

use treadle_core::protocol::ids::{NodeId, OwnerId};

use super::topology::Drops;
use super::{Site, Sites, World};
use crate::oracle::Outage;
use crate::plan::Fault;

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
        self.drop_between(Drops::Everything, lasts, one, other)
    }

    /// Partitions `site` from some other nodes, and leaves one node that reaches both sides. Routing must hide such a
    /// partition from programs, so the oracle is not told of it.
    pub(super) fn partition_with_a_bridge(&mut self, fault: Fault, site: Site) -> Duration {
        let mut others: Vec<Site> = self.daemons.values().map(|daemon| daemon.site).filter(|&it| it != site).collect();
        let mut take_one = || others.swap_remove(self.rng.within(0..others.len() as u32) as usize);
        let (_bridge, opposite) = (take_one(), take_one());
        let (mut near, mut far) = (vec![site], vec![opposite]);
        for other in others {
            match fault {
                Fault::BridgedHalves if self.rng.one_in(2) => near.push(other),
                Fault::BridgedHalves | Fault::BridgedNode => far.push(other),
                _ => {}
            }
        }
        let drops = if fault == Fault::BridgedPairForTcp { Drops::Tcp } else { Drops::Everything };
        let lasts = self.rng.millis(5_000..120_000);
        self.drop_between(drops, lasts, near.into_iter().collect(), far.into_iter().collect())
    }

    fn drop_between(&mut self, drops: Drops, lasts: Duration, one: Sites, other: Sites) -> Duration {
        let (outward, inward) = self.rng.of([(true, true), (true, true), (true, false), (false, true)]);
        self.note(format_args!("partition for {lasts:?}: {one:?} from {other:?}, outward {outward}, inward {inward}"));
        for (wanted, from, to) in [(outward, one, other), (inward, other, one)] {
            if wanted {
                self.topology.add_drop_rule(drops, from, to, self.now() + lasts);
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
