//! Decides when each of the plan's faults is injected, chooses its victim and its duration, and applies it.

use std::time::Duration;

use treadle_core::node::Event;
use treadle_core::owner::Census;
use treadle_core::protocol::ids::{Endpoint, NodeId, OwnerId};
use treadle_core::protocol::time::Time;

use super::multi_step_faults::MultiStepFault;
use super::topology::Drops;
use super::{SimEvent, Site, Sites, World};
use crate::oracle::{End, Outage};
use crate::plan::{Fault, FaultProfile};

const HARMLESS_PAUSE: Duration = Duration::from_secs(10);
/// The gap that is left after a fault. Two pauses with less than this between them may look like one pause to a peer.
pub const SETTLING_GAP: Duration = Duration::from_secs(3);
/// Failures that are this far apart, plus `SETTLING_GAP`, leave time for a repair in between.
pub const REPAIR_TIME: Duration = Duration::from_secs(30);
const OVER_AN_HOUR: Duration = Duration::from_secs(3700);

impl World {
    /// May schedule the next fault. This is called when a program takes a step, so that faults land in the middle of
    /// exchanges.
    pub(super) fn maybe_schedule_fault(&mut self) {
        let allowed = self.next_fault_from.is_some_and(|from| from <= self.now());
        if allowed && !self.plan.faults.is_empty() && self.rng.one_in(self.plan.steps) {
            self.schedule_fault();
        }
    }

    pub(super) fn schedule_fault(&mut self) {
        if let Some(from) = self.next_fault_from.take() {
            let delay = self.rng.micros(10..200_000);
            self.event_queue.at(from.max(self.now()) + delay, SimEvent::InjectFault);
        }
    }

    pub(super) fn inject_next_fault(&mut self) {
        let fault = self.plan.faults.pop().expect("an injection is scheduled only while faults remain");
        // The loss of a node with an attached driver tests more, so such a node is listed again for each driver.
        let hosts = self.processes.values().filter(|it| it.owner.id().is_driver()).map(|it| it.owner.node().id);
        let nodes: Vec<NodeId> =
            self.daemons.keys().copied().chain(hosts.filter(|it| self.daemons.contains_key(it))).collect();
        let node = self.rng.pick(&nodes).expect("the last node is never ended");
        self.note(format_args!("FAULT {fault:?} near {node:?}"));
        self.injected_faults.push(fault);
        self.observe();
        let lasts = self.apply_fault(fault, node);
        self.observe();
        if lasts >= OVER_AN_HOUR {
            self.budget.allow_for_silence(lasts.as_secs(), self.daemons.len() + self.processes.len());
        }
        self.fault_ends_after(lasts);
    }

    /// Records how long a fault lasts, and sets the earliest time for the next fault according to the fault profile.
    pub(super) fn fault_ends_after(&mut self, lasts: Duration) {
        self.oracle.fault_injected(self.now() + lasts);
        let gap = match self.plan.fault_profile {
            FaultProfile::Overlapping | FaultProfile::Storm => Duration::ZERO,
            FaultProfile::SpacedFailures => lasts + REPAIR_TIME + SETTLING_GAP,
            _ => lasts + SETTLING_GAP,
        };
        self.next_fault_from = (self.multi_step_faults == 0).then_some(self.now() + gap);
    }

    /// Applies a fault at or near `node`, and returns how long the fault lasts.
    fn apply_fault(&mut self, fault: Fault, node: NodeId) -> Duration {
        let site = self.daemons[&node].site;
        let others_remain = self.daemons.iter().any(|(&id, other)| id != node && other.joined && !other.is_draining());
        match fault {
            Fault::ShortPause => {
                let lasts = self.rng.millis(500..20_000).min(HARMLESS_PAUSE);
                return self.pause_something(node, lasts);
            }
            Fault::LongPause => {
                let lasts = HARMLESS_PAUSE + self.rng.millis(1_000..110_000);
                return self.pause_something(node, lasts);
            }
            Fault::PauseEveryone => return self.pause_everyone(),
            Fault::IsolateSite => {
                let sites: Vec<Site> = self.topology.sites().collect();
                let site = self.rng.pick(&sites).unwrap_or(site);
                return self.partition(site.into(), !Sites::from(site));
            }
            Fault::Partition => {
                let one: Sites = self.topology.sites().filter(|_| self.rng.one_in(2)).collect();
                let rest = self.topology.sites().filter(|&site| !one.contains(site) && !self.rng.one_in(3));
                let other = rest.collect();
                return self.partition(one, other);
            }
            Fault::PartitionPair => {
                let others: Vec<Site> = self.topology.sites().filter(|&other| other != site).collect();
                let other = self.rng.pick(&others).expect("such a plan has several nodes");
                return self.partition(site.into(), other.into());
            }
            Fault::BridgedPair | Fault::BridgedPairForTcp | Fault::BridgedNode | Fault::BridgedHalves => {
                return self.partition_with_a_bridge(fault, site);
            }
            Fault::KillForwardingBorrowers => self.kill_forwarding_borrowers(),
            Fault::FlipByte | Fault::FillDisk | Fault::StallDisk | Fault::IoErrors | Fault::LastingReadErrors => {
                return self.damage_disk(fault, node);
            }
            Fault::KillNode if others_remain => return self.kill_node(node),
            Fault::PowerOff => return self.power_off(self.topology.machine(site), true),
            Fault::Wave => {
                let first = self.rng.within(0..self.plan.machines);
                let power_off = |world: &mut Self, nth: u32| {
                    let down_for = world.power_off((first + nth) % world.plan.machines, true);
                    // The oracle then counts a replica on the next machine as destroyed before its repair was due.
                    world.observe();
                    down_for
                };
                return (0..self.rng.of([2, 3])).map(|nth| power_off(self, nth)).max().unwrap_or_default();
            }
            Fault::LoseZone => {
                let machines =
                    (self.rng.within(0..self.plan.zones)..self.plan.machines).step_by(self.plan.zones as usize);
                return machines.map(|machine| self.power_off(machine, true)).max().unwrap_or_default();
            }
            Fault::PowerOffForGood => return self.power_off(self.topology.machine(site), false),
            Fault::PowerOffAndForget => return self.power_off_and_forget(self.topology.machine(site)),
            Fault::Notice => return self.give_notice(self.topology.machine(site)),
            Fault::DropLargePackets => return self.drop_packets(Drops::LargePackets, site),
            Fault::DropRandomPackets => return self.drop_packets(Drops::RandomPackets, site),
            Fault::DropTcp => return self.drop_packets(Drops::Tcp, site),
            Fault::DropDriverLink => return self.drop_driver_link(),
            Fault::IsolateMachine => {
                let sites = self.sites_on(self.topology.machine(site));
                return self.partition(sites, !sites);
            }
            Fault::FreezeWorker | Fault::PauseDriver => {
                let lasts = HARMLESS_PAUSE + self.rng.millis(5_000..110_000);
                return self.pause_process(fault == Fault::PauseDriver, lasts);
            }
            Fault::PauseDriverForAnHour => return self.pause_process(true, OVER_AN_HOUR),
            Fault::IsolateNodeForAnHour => return self.partition_for(OVER_AN_HOUR, site.into(), !Sites::from(site)),
            Fault::IsolateMinorityForAnHour => {
                let others = self.daemons.values().map(|daemon| daemon.site).filter(|&other| other != site);
                let minority: Sites = others.take((self.daemons.len() - 1) / 2 - 1).chain([site]).collect();
                return self.partition_for(OVER_AN_HOUR, minority, !minority);
            }
            Fault::KillTwoWhileDriverIsPaused => {
                self.pause_process(true, REPAIR_TIME * 3);
                self.begin_multi_step_fault(MultiStepFault::KillSpaced { left: 2 });
                return REPAIR_TIME * 3;
            }
            Fault::RollingRestart => {
                let left = self.daemons.keys().copied().take(5).collect();
                self.begin_multi_step_fault(MultiStepFault::Restart { left, awaited: None, ready_since: None });
            }
            Fault::RollingDrain => self.begin_multi_step_fault(MultiStepFault::Drain { left: 4, awaited: None }),
            Fault::CrashInDrain if others_remain => {
                self.drain(node);
                self.begin_multi_step_fault(MultiStepFault::Crash(node));
            }
            Fault::Churn => self.begin_multi_step_fault(MultiStepFault::Churn { left: 3 }),
            Fault::SlowStarts => {
                self.slow_starts_until = self.now() + REPAIR_TIME;
                return REPAIR_TIME;
            }
            Fault::Drain if others_remain => self.drain(node),
            Fault::KillNode | Fault::Drain | Fault::CrashInDrain | Fault::Join => {
                let site = self.topology.add_site();
                self.start_node(site);
            }
            Fault::SlowNode | Fault::SlowEveryNode | Fault::SlowLink => self.slow_down(fault, node),
            Fault::ResetLinks => self.reset_links(node),
            Fault::MemoryPressure => self.tell(node, Event::MemoryPressure),
            Fault::KillWorker | Fault::KillDriver => self.kill_process(fault == Fault::KillDriver),
        }
        Duration::ZERO
    }

    fn slow_down(&mut self, fault: Fault, node: NodeId) {
        let until = self.now() + self.rng.millis(2_000..60_000);
        for (_, daemon) in self.daemons.iter_mut().filter(|(id, _)| **id == node || fault == Fault::SlowEveryNode) {
            if fault == Fault::SlowLink { daemon.slow_link_until = until } else { daemon.slow_until = until }
        }
    }

    pub(super) fn drain(&mut self, node: NodeId) {
        let daemon = self.daemons.get_mut(&node).expect("it was just picked");
        daemon.draining_since.get_or_insert(self.event_queue.now());
        self.oracle.draining(node);
        self.tell(node, Event::Drain);
    }

    fn kill_process(&mut self, driver: bool) {
        let candidates: Vec<OwnerId> = self.processes.keys().copied().filter(|id| id.is_driver() == driver).collect();
        if !driver && self.rng.one_in(8) {
            self.next_fork_fails = true;
        } else if let Some(victim) = self.rng.pick(&candidates) {
            self.end_process(victim, End::Fault);
        }
    }

    fn kill_forwarding_borrowers(&mut self) {
        let forwards_refs = |census: Census| census.in_transit_pins > 0 && census.borrowed_records > 0;
        let borrowers = self.processes.iter().filter(|(id, it)| !id.is_driver() && forwards_refs(it.owner.census()));
        for victim in borrowers.map(|(&id, _)| id).collect::<Vec<_>>() {
            self.end_process(victim, End::Fault);
        }
    }

    pub(super) fn kill_node(&mut self, node: NodeId) -> Duration {
        let site = self.daemons[&node].site;
        if self.rng.one_in(5) {
            self.daemons.get_mut(&node).expect("it was just picked").told_to_leave = true;
            self.tell(node, Event::Leave);
        } else {
            self.end_node(node, End::Fault);
        }
        // A death that is never proved takes a simulated hour to clean up after, so most killed nodes are restarted.
        if self.rng.one_in(if self.plan.loopback { 2 } else { 20 }) {
            return Duration::ZERO;
        }
        let down_for = self.rng.millis(10..60_000);
        self.event_queue.after(down_for, SimEvent::StartNode(site));
        down_for
    }

    /// Kills everything on one machine. No other machine is told until this one is back.
    fn power_off(&mut self, machine: u32, comes_back: bool) -> Duration {
        let sites = self.sites_on(machine);
        if self.daemons.values().all(|daemon| sites.contains(daemon.site) || daemon.is_draining() || !daemon.joined) {
            return Duration::ZERO;
        }
        let down_for = self.rng.millis(5_000..120_000);
        let back_at = if comes_back { self.now() + down_for } else { Time(u64::MAX) };
        self.topology.add_drop_rule(Drops::Everything, sites, !sites, back_at);
        self.topology.add_drop_rule(Drops::Everything, !sites, sites, back_at);
        for endpoint in self.endpoints_at(sites) {
            match endpoint {
                Endpoint::Node(node) => {
                    self.event_queue.at(back_at, SimEvent::StartNode(self.site_of(endpoint)));
                    self.remove_node(node, End::Fault);
                }
                Endpoint::Owner(owner) if owner.is_driver() => self.remove_process(owner, End::Fault),
                Endpoint::Owner(_) => {}
            }
        }
        down_for
    }

    fn nodes_on(&self, machine: u32) -> Vec<NodeId> {
        self.daemons.keys().copied().filter(|node| node.machine() == machine).collect()
    }

    fn power_off_and_forget(&mut self, machine: u32) -> Duration {
        let mut gone = self.nodes_on(machine);
        let lasts = self.power_off(machine, false);
        gone.retain(|node| !self.daemons.contains_key(node));
        let told = self.rng.pick(&Vec::from_iter(self.daemons.keys().copied())).expect("the last node is never ended");
        self.event_queue.after(self.rng.millis(10..20_000), SimEvent::Tell(told, Event::Forget(gone)));
        lasts
    }

    fn give_notice(&mut self, machine: u32) -> Duration {
        if self.daemons.iter().all(|(id, daemon)| id.machine() == machine || daemon.is_draining() || !daemon.joined) {
            return Duration::ZERO;
        }
        let notice = self.rng.millis(200..120_000);
        for node in self.nodes_on(machine) {
            self.drain(node);
            self.tell(node, Event::LeaveWithin(notice));
        }
        notice
    }

    /// Pauses a daemon alone, a daemon with every process at its site, or a driver.
    fn pause_something(&mut self, node: NodeId, lasts: Duration) -> Duration {
        let drivers: Vec<OwnerId> = self.processes.keys().copied().filter(|id| id.is_driver()).collect();
        let endpoints = match (self.rng.within(0..3), self.rng.pick(&drivers)) {
            (0, Some(driver)) => vec![driver.into()],
            (1, _) => vec![node.into()],
            _ => self.endpoints_at(self.daemons[&node].site.into()),
        };
        // One short pause must cause no error, so the oracle is not told of it. Overlapping short pauses may add up,
        // however.
        if lasts > HARMLESS_PAUSE || self.plan.fault_profile.has_overlaps() {
            self.oracle.outage(Outage::Pause(endpoints.clone()), lasts);
        }
        self.pause(endpoints, self.now() + lasts);
        lasts
    }

    /// Pauses one driver, or one worker. A worker that is running a task is preferred.
    fn pause_process(&mut self, driver: bool, lasts: Duration) -> Duration {
        let all = || self.processes.iter().filter(|(id, _)| id.is_driver() == driver);
        let busy: Vec<OwnerId> = all().filter(|(_, it)| driver || !it.python.is_idle()).map(|(&id, _)| id).collect();
        let victims = if busy.is_empty() { all().map(|(&id, _)| id).collect() } else { busy };
        let Some(victim) = self.rng.pick(&victims) else { return Duration::ZERO };
        self.oracle.outage(Outage::Pause(vec![victim.into()]), lasts);
        self.pause(vec![victim.into()], self.now() + lasts);
        lasts
    }

    fn sites_on(&self, machine: u32) -> Sites {
        self.topology.sites().filter(|&site| self.topology.machine(site) == machine).collect()
    }

    fn pause_everyone(&mut self) -> Duration {
        let (everywhere, lasts) = (!Sites::default(), self.rng.millis(500..20_000).min(HARMLESS_PAUSE));
        if self.plan.fault_profile.has_overlaps() {
            self.oracle.outage(Outage::Pause(self.endpoints_at(everywhere)), lasts);
        }
        self.pause(self.endpoints_at(everywhere), self.now() + lasts);
        lasts
    }

    fn pause(&mut self, endpoints: Vec<Endpoint>, until: Time) {
        self.note(format_args!("paused until {until:?}: {endpoints:?}"));
        for endpoint in endpoints {
            match endpoint {
                Endpoint::Node(node) => {
                    self.daemons.get_mut(&node).expect("it was just listed").wake_timer.pause(until);
                    self.wake_node(node, until);
                }
                Endpoint::Owner(owner) => {
                    self.processes.get_mut(&owner).expect("it was just listed").wake_timer.pause(until);
                    self.wake_owner_soon(owner);
                }
            }
        }
    }

    fn damage_disk(&mut self, fault: Fault, node: NodeId) -> Duration {
        let (now, lasts) = (self.now(), self.rng.millis(1_000..60_000));
        let lasts = if fault == Fault::LastingReadErrors { lasts + 2 * REPAIR_TIME } else { lasts };
        let daemon = self.daemons.get_mut(&node).expect("it was just picked");
        let disk = &mut daemon.disk;
        match fault {
            Fault::FillDisk => {
                disk.full_until = disk.full_until.max(now + lasts);
                self.oracle.outage(Outage::DiskFull(node), lasts);
            }
            Fault::StallDisk => {
                disk.stalled_until = disk.stalled_until.max(now + lasts);
                self.oracle.outage(Outage::DiskFailing(node), lasts);
                self.oracle.outage(Outage::DiskStalled(node), lasts);
            }
            Fault::LastingReadErrors => {
                disk.reads_failing_until = disk.reads_failing_until.max(now + lasts);
                self.oracle.outage(Outage::DiskFailing(node), lasts);
            }
            Fault::IoErrors => {
                disk.failing_until = disk.failing_until.max(now + lasts);
                self.oracle.outage(Outage::DiskFailing(node), lasts);
                self.oracle.outage(Outage::DiskFull(node), lasts);
            }
            _ => {
                disk.flip_bytes(&mut self.rng);
                daemon.replicas_to_corrupt = self.rng.within(0..8);
            }
        };
        lasts
    }

    fn endpoints_at(&self, sites: Sites) -> Vec<Endpoint> {
        let nodes = self.daemons.keys().map(|&node| Endpoint::from(node));
        let owners = self.processes.keys().map(|&owner| Endpoint::from(owner));
        nodes.chain(owners).filter(|&endpoint| sites.contains(self.site_of(endpoint))).collect()
    }
}
