//! What a node does about silence and death, and how its processes learn of them.

use std::time::Duration;

use super::failure_detector::Relay;
use super::local_health::{ISOLATION_SAMPLE, LocalHealth};
use crate::Set;
use crate::node::{Effect, Incident, Node};
use crate::protocol::frame::{Frame, HealthReport, PeerHealth, ProcessReport};
use crate::protocol::ids::{Endpoint, JobId, NodeId, OwnerId};
use crate::protocol::member::{Health, MemberStatus};
use crate::protocol::time::Time;

impl Node {
    pub(crate) fn health(&self, endpoint: Endpoint) -> Health {
        if self.transport.is_dead(endpoint) {
            return Health::Dead;
        }
        self.liveness.health(endpoint).max(self.transfers.health(self.node_of(endpoint)))
    }

    /// When `endpoint` was last known to be good, by this node's running clock. That is `now` for a healthy party.
    pub(crate) fn last_known_good(&self, endpoint: Endpoint) -> Time {
        let heard = self.liveness.last_known_good(self.now, endpoint);
        self.transfers.last_known_good(self.node_of(endpoint)).map_or(heard, |transferred| transferred.min(heard))
    }

    /// How well this node itself seems to be connected, judging by how many of its peers answer.
    pub(crate) fn local_health(&self) -> LocalHealth {
        self.liveness.local_health()
    }

    /// Watches more nodes at random while many of the watched ones are silent. That shows whether this node is isolated
    /// sooner than trying the others one by one would, and finds the nodes that can still be reached.
    pub(crate) fn sample_other_nodes(&mut self) {
        if self.local_health() >= LocalHealth::Degraded {
            let is_remote = |node: &NodeId| node.machine() != self.me.id.machine();
            let watched: Set<NodeId> = self.liveness.watched_nodes().filter(is_remote).collect();
            let strangers = self.membership.others().filter(|node| is_remote(node) && !watched.contains(node));
            for node in self.rng.choose_multiple(strangers, ISOLATION_SAMPLE.saturating_sub(watched.len())) {
                self.liveness.watch(self.now, node.into());
            }
        }
    }

    pub(crate) fn on_watch_request(&mut self, owner: OwnerId, watching: Vec<Endpoint>) {
        let mut health_report = self.health_report();
        for endpoint in watching {
            if self.transport.is_dead(endpoint) {
                health_report.push(PeerHealth { endpoint, health: Health::Dead, silent_for: Duration::ZERO });
            } else {
                self.liveness.watch(self.now, endpoint);
            }
        }
        self.send_health_report(owner, health_report, Frame::HealthReport);
    }

    fn health_report(&self) -> HealthReport {
        let peer_health = |endpoint| PeerHealth {
            endpoint,
            health: self.health(endpoint),
            silent_for: self.now - self.last_known_good(endpoint),
        };
        self.liveness
            .unhealthy()
            .map(|(endpoint, _)| endpoint)
            .chain(self.stalled_endpoints())
            .map(peer_health)
            .collect()
    }

    fn send_health_report(&mut self, owner: OwnerId, health_report: HealthReport, frame: fn(HealthReport) -> Frame) {
        self.links.note_health_report_sent(owner, &health_report);
        self.send_to_guest(owner, frame(health_report));
    }

    /// A party's health can improve without a change in any detector, for example when a driver moves to a healthier node.
    fn correct_stale_health_report(&mut self) {
        let is_stale = |&(endpoint, health): &(Endpoint, Health)| self.health(endpoint) < health;
        let misinformed = self.links.worried().filter(|(_, told)| told.iter().any(is_stale));
        for owner in misinformed.map(|(owner, _)| owner).collect::<Vec<_>>() {
            self.send_health_report(owner, self.health_report(), Frame::HealthChanged);
        }
    }

    pub(crate) fn tend_liveness(&mut self) {
        // Nobody is probed about a process that should be here, so this node must notice for itself that one is gone.
        let here = self.liveness.watched_processes().filter(|&owner| self.membership.node_of(owner) == self.me.id);
        for owner in here.collect::<Vec<_>>() {
            match self.report_on(owner) {
                Some(ProcessReport::Dead) => self.on_death(owner.into()),
                _ => self.liveness.forget(owner.into()),
            }
        }
        let is_dead = |endpoint| self.transport.is_dead(endpoint);
        self.liveness.locate_processes(self.now, is_dead, |owner| self.membership.node_of(owner));
        let mut rerouted = Set::default();
        for node in self.liveness.watched_nodes().collect::<Vec<_>>() {
            let relay =
                self.crossing_to(node).map(|relay| Relay { node: relay, is_blocked: self.ways.is_in_doubt(node) });
            rerouted.extend(self.liveness.set_relay(self.now, node, relay).then_some(node));
        }
        self.reset_retransmission_backoff(&rerouted);

        let is_idle = |owner| self.workers.all.get(&owner).is_some_and(|worker| worker.sent.is_empty());
        let due = self.liveness.tick(self.now, self.clock.real(), is_idle);
        self.send_probes(due.probes);
        due.pings.into_iter().for_each(|owner| self.send_to_guest(owner, Frame::Ping));
        self.bear_witness();
        self.correct_stale_health_report();
        if let Some(nodes) = self.liveness.take_heartbeat_targets() {
            let members = nodes.into_iter().filter_map(|node| self.member(node).cloned()).collect();
            self.effects.push(Effect::Watch(members));
        }
    }

    /// There is a new link or route to these nodes. The old one may have lost packets for them or their processes.
    pub(super) fn reset_retransmission_backoff(&mut self, nodes: &Set<NodeId>) {
        if !nodes.is_empty() {
            let there = self.transport.undelivered().filter(|&endpoint| nodes.contains(&self.node_of(endpoint)));
            there.collect::<Vec<_>>().into_iter().for_each(|endpoint| self.transport.forget_probes(endpoint));
        }
    }

    /// Watches, until its node has reported on it once, every process that this node may be keeping something for. The
    /// news of a process's death can be lost, and a machine that vanishes sends none.
    pub(crate) fn watch_known_owners(&mut self) {
        let is_on_a_member = |&endpoint: &Endpoint| {
            matches!(endpoint, Endpoint::Owner(_)) && self.member(self.node_of(endpoint)).is_some()
        };
        for endpoint in self.transport.peers().filter(is_on_a_member).collect::<Vec<_>>() {
            self.liveness.watch(self.now, endpoint);
        }
    }

    /// Opens a channel to an owner that we keep something for, so that we are told when it dies.
    pub(crate) fn make_contact(&mut self, owner: OwnerId) {
        if !self.transport.knows(owner.into()) {
            self.transport.probe(self.now, owner.into());
        }
    }

    pub(crate) fn act_on_health_report(&mut self) {
        let changes = self.liveness.take_changes();
        let transfer_changes = self.transfers.take_changes();
        if changes.is_empty() && transfer_changes.is_empty() {
            return;
        }
        transfer_changes.into_iter().for_each(|(node, health)| self.note_transfer_verdict(node, health));
        for (endpoint, health) in changes {
            match (health, endpoint) {
                (Health::Healthy, _) => self.transport.forget_probes(endpoint),
                (Health::Suspect, _) => self.counters.peers_suspected += 1,
                (Health::GivenUp, Endpoint::Owner(_)) => self.counters.peers_given_up += 1,
                (Health::GivenUp, Endpoint::Node(node)) => {
                    self.counters.peers_given_up += 1;
                    if !self.is_degraded_but_heard(node) {
                        self.report_silent(node);
                    }
                }
                (Health::Dead, _) => unreachable!("silence is never proof of death"),
            }
            if let Endpoint::Owner(owner) = endpoint {
                self.on_worker_health(owner, health);
            }
        }
        self.route_around_the_unwell();
        for owner in self.gossip.followers().chain(self.links.worried().map(|(owner, _)| owner)).collect::<Set<_>>() {
            self.send_health_report(owner, self.health_report(), Frame::HealthChanged);
        }
    }

    pub(super) fn report_silent(&mut self, node: NodeId) {
        if self.membership.status(node) < MemberStatus::Silent {
            self.note_loss_of(node, Incident::NodeSilent);
        }
        self.accuse(node);
    }

    fn route_around_the_unwell(&mut self) {
        self.tend_pushes();
        self.tend_pulls();
    }

    pub(crate) fn on_death(&mut self, endpoint: Endpoint) {
        let lodgers: Vec<OwnerId> = match endpoint {
            _ if endpoint == self.me.id.into() || self.transport.is_dead(endpoint) => return,
            Endpoint::Owner(owner) => vec![owner],
            Endpoint::Node(node) => {
                self.effects.push(Effect::Forget(node));
                self.subscriptions.remove_workers_of(node);
                let worker = |peer| if let Endpoint::Owner(owner) = peer { Some(owner) } else { None };
                self.transport
                    .peers()
                    .filter_map(worker)
                    .filter(|owner| !owner.is_driver() && owner.home == node)
                    .collect()
            }
        };
        self.transport.mark_dead(self.now, endpoint);
        self.gossip.forget(endpoint);
        for owner in lodgers {
            self.announce_death(owner);
            self.liveness.forget(owner.into());
            self.release_copies_of(owner);
            self.subscriptions.remove_owner(owner);
            self.end_actors_of(owner);
            self.close_task_counts(owner);
            self.drop_client(owner);
            self.withdraw_demand_of(owner);
            if owner.is_driver() {
                self.end_job(JobId { driver: owner });
                self.forget_unreachable_workers_of(JobId { driver: owner });
                self.remove_copies_of_job(JobId { driver: owner });
            }
        }
        self.route_around_the_unwell();
    }
}
