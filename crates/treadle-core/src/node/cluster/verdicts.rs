//! What a node does about silence and death, and how its processes learn of them.

use std::time::Duration;

use super::liveness::Crossing;
use super::local_health::{ISOLATION_SAMPLE, LocalHealth};
use crate::Set;
use crate::frame::{Frame, Verdict, Verdicts};
use crate::ids::{JobId, NodeId, OwnerId, Party};
use crate::member::{Health, Standing};
use crate::node::{Effect, Incident, Node};
use crate::time::Time;

impl Node {
    pub(crate) fn health(&self, party: Party) -> Health {
        if self.transport.is_dead(party) { Health::Dead } else { self.liveness.health(party) }
    }

    /// When `party` was last known to be good, by this node's running clock. That is `now` for a healthy party.
    pub(crate) fn last_known_good(&self, party: Party) -> Time {
        match self.liveness.health(party) {
            Health::Healthy => self.now,
            _ => self.now.earlier_by(self.liveness.silence(self.now, party)),
        }
    }

    /// How well this node itself seems to be connected, judging by how many of its peers answer.
    pub(crate) fn local_health(&self) -> LocalHealth {
        let poll = self.liveness.poll_beyond(self.me.id.machine());
        if poll.given_up >= ISOLATION_SAMPLE && !poll.may_answer {
            LocalHealth::LongIsolated
        } else if poll.asked >= ISOLATION_SAMPLE && poll.fine == 0 {
            LocalHealth::Isolated
        } else if poll.is_discouraging() || self.liveness.misses_many() {
            LocalHealth::Degraded
        } else {
            LocalHealth::Good
        }
    }

    /// Watches more nodes at random while most of the watched ones are silent. That shows whether this node is isolated
    /// sooner than trying the others one by one would, and finds the nodes that can still be reached.
    pub(crate) fn sample_other_nodes(&mut self) {
        let poll = self.liveness.poll_beyond(self.me.id.machine());
        if poll.is_discouraging() && poll.asked < ISOLATION_SAMPLE {
            let watched: Set<NodeId> = self.liveness.watched_nodes().collect();
            let strangers =
                self.roster.others().filter(|node| node.machine() != self.me.id.machine() && !watched.contains(node));
            for node in self.rng.choose_multiple(strangers, ISOLATION_SAMPLE - poll.asked) {
                self.liveness.watch(self.now, node.into());
            }
        }
    }

    pub(crate) fn on_pulse(&mut self, owner: OwnerId, watching: Vec<Party>) {
        let mut verdicts = self.verdicts();
        for party in watching {
            if self.transport.is_dead(party) {
                verdicts.push(Verdict { party, health: Health::Dead, silent_for: Duration::ZERO });
            } else if party != self.me.id.into() {
                self.liveness.watch(self.now, party);
            }
        }
        self.send_verdicts(owner, verdicts, Frame::Verdicts);
    }

    fn verdicts(&self) -> Verdicts {
        let verdict = |(party, health)| Verdict { party, health, silent_for: self.now - self.last_known_good(party) };
        self.liveness.unwell().map(verdict).collect()
    }

    fn send_verdicts(&mut self, owner: OwnerId, verdicts: Verdicts, frame: fn(Verdicts) -> Frame) {
        self.links.set_worried(owner, !verdicts.is_empty());
        self.send_to_guest(owner, frame(verdicts));
    }

    pub(crate) fn tend_liveness(&mut self) {
        for party in self.liveness.watched().collect::<Vec<_>>() {
            let node = self.node_of(party);
            let crossing = self
                .crossing_to(node)
                .map(|node_between| Crossing { node: node_between, vouches: !self.ways.is_in_doubt(node) });
            if self.liveness.reach_through(self.now, party, crossing) {
                self.transport.forget_probes(party);
            }
        }
        for party in self.liveness.tick(self.now, |party| self.transport.is_dead(party)) {
            self.transport.probe(self.now, party);
        }
        self.bear_witness();
        if let Some(nodes) = self.liveness.take_nodes_to_beat() {
            let members = nodes.into_iter().filter_map(|node| self.member(node).cloned()).collect();
            self.effects.push(Effect::Watch(members));
        }
    }

    /// A new link may follow one that broke, and took our last probes with it.
    pub(super) fn probe_afresh(&mut self, node: NodeId) {
        let is_there = |&party: &Party| self.node_of(party) == node;
        let there: Vec<Party> = self.liveness.watched().filter(is_there).chain([node.into()]).collect();
        there.into_iter().for_each(|party| self.transport.forget_probes(party));
    }

    /// News of a death can be lost, and a machine that vanishes sends none.
    pub(crate) fn ask_after_owners(&mut self) {
        let remote = |party: &Party| matches!(party, Party::Owner(owner) if !self.workers.exists(*owner));
        for party in self.transport.peers().filter(remote).collect::<Vec<_>>() {
            self.liveness.watch(self.now, party);
        }
    }

    /// Opens a channel to an owner that we keep something for, so that we are told when it dies.
    pub(crate) fn make_contact(&mut self, owner: OwnerId) {
        if !self.transport.knows(owner.into()) {
            self.transport.probe(self.now, owner.into());
        }
    }

    pub(crate) fn act_on_verdicts(&mut self) {
        let changes = self.liveness.take_changes();
        if changes.is_empty() {
            return;
        }
        for (party, health) in changes {
            match (health, party) {
                (Health::Healthy, _) => self.transport.forget_probes(party),
                (Health::Suspect, _) => self.counters.peers_suspected += 1,
                (Health::GivenUp, Party::Owner(_)) => self.counters.peers_given_up += 1,
                (Health::GivenUp, Party::Node(node)) => {
                    self.counters.peers_given_up += 1;
                    if self.roster.standing(node) < Standing::Silent {
                        self.note_loss_of(node, Incident::NodeSilent);
                    }
                    self.accuse(node);
                }
                // An hour's silence is not proof, so it is not published: we may be the ones who were cut off.
                (Health::Dead, _) => self.on_death(party),
            }
        }
        self.route_around_the_unwell();
        for owner in self.gossip.followers().chain(self.links.worried()).collect::<Set<_>>() {
            self.send_verdicts(owner, self.verdicts(), Frame::Alert);
        }
    }

    fn route_around_the_unwell(&mut self) {
        self.tend_pushes();
        self.tend_errands();
    }

    pub(crate) fn on_death(&mut self, party: Party) {
        let lodgers: Vec<OwnerId> = match party {
            _ if party == self.me.id.into() || self.transport.is_dead(party) => return,
            Party::Owner(owner) => vec![owner],
            Party::Node(node) => {
                self.effects.push(Effect::Forget(node));
                self.subscriptions.remove_workers_of(node);
                let worker = |peer| if let Party::Owner(owner) = peer { Some(owner) } else { None };
                self.transport
                    .peers()
                    .filter_map(worker)
                    .filter(|owner| !owner.is_driver() && owner.home == node)
                    .collect()
            }
        };
        self.transport.mark_dead(self.now, party);
        self.gossip.forget(party);
        for owner in lodgers {
            self.announce_death(owner);
            self.store.remove_owner(owner);
            self.subscriptions.remove_owner(owner);
            self.end_actors_of(owner);
            self.close_score(owner);
            self.drop_client(owner);
            if owner.is_driver() {
                self.end_job(JobId { driver: owner });
                self.remove_copies_of_job(JobId { driver: owner });
            }
        }
        self.route_around_the_unwell();
    }
}
