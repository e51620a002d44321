//! What this owner believes of everyone else, and setting off the consequences when that changes.

use std::mem;
use std::sync::Arc;

use super::Owner;
use crate::protocol::frame::HealthReport;
use crate::protocol::ids::{Endpoint, NodeId};
use crate::protocol::member::{Health, Member, MemberState, MemberStatus};
use crate::protocol::message::OwnerToNode;
use crate::protocol::time::Time;
use crate::protocol::timing::SUSPECT_AFTER;
use crate::{Map, Set};

#[derive(Debug)]
pub(super) struct View {
    pub member_states: Map<NodeId, MemberState>,
    pub following: bool,
    pub has_membership: bool,
    pub spans_machines: bool,
    /// Its node has a CPU for each of the drivers that are attached to it.
    pub has_node_to_itself: bool,
    /// The parties that are not healthy, each with the time when it was last known to be good.
    health_report: Map<Endpoint, (Health, Time)>,
    /// The node that a driver has just left, and that node's neighbours on the same machine if it has left the machine.
    /// Each stays suspect until it is heard from, or the new node has had time to judge it.
    left: Map<NodeId, Time>,
    /// Who has just been called silent, and may yet refute it. As a cut heals, each side brings stale news of the other.
    newly_accused: Map<NodeId, Time>,
    /// Called silent, but they still answer our node.
    still_reachable: Set<NodeId>,
    nodes_changed: bool,
    owners_changed: bool,
}

impl View {
    pub fn new(member: Arc<Member>) -> Self {
        let member_states =
            Map::from_iter([(member.id, MemberState { member, incarnation: 0, status: MemberStatus::Alive })]);
        let (following, has_membership, spans_machines, health_report, left, nodes_changed, owners_changed) =
            Default::default();
        Self {
            member_states,
            following,
            has_membership,
            spans_machines,
            has_node_to_itself: false,
            health_report,
            left,
            newly_accused: Map::default(),
            still_reachable: Set::default(),
            nodes_changed,
            owners_changed,
        }
    }

    pub fn status(&self, node: NodeId) -> Option<MemberStatus> {
        self.member_states.get(&node).map(|member_state| self.status_of(member_state))
    }

    pub fn status_of(&self, member_state: &MemberState) -> MemberStatus {
        match member_state.status {
            MemberStatus::Silent if self.still_reachable.contains(&member_state.member.id) => MemberStatus::Alive,
            status => status,
        }
    }

    pub fn set_still_reachable(&mut self, nodes: Vec<NodeId>) {
        (self.still_reachable, self.nodes_changed) = (nodes.into_iter().collect(), true);
    }

    pub fn may_refute(&self, member_state: &MemberState) -> bool {
        member_state.status == MemberStatus::Silent && self.newly_accused.contains_key(&member_state.member.id)
    }

    pub fn needs_ticks(&self) -> bool {
        !self.newly_accused.is_empty()
    }

    /// Every node that is not known to be dead, and has not expired.
    pub fn members(&self) -> Vec<Arc<Member>> {
        let living = self.member_states.values().filter(|member_state| member_state.status < MemberStatus::Expired);
        living.map(|member_state| member_state.member.clone()).collect()
    }

    pub fn looks_well(&self, node: NodeId) -> bool {
        self.status(node) == Some(MemberStatus::Alive) && self.peer_health(node.into()) == Health::Healthy
    }

    fn peer_health(&self, endpoint: Endpoint) -> Health {
        let just_left = self.left_at(endpoint).is_some();
        let otherwise = if just_left { Health::Suspect } else { Health::Healthy };
        self.health_report.get(&endpoint).map_or(otherwise, |&(health, _)| health)
    }

    fn last_known_good(&self, endpoint: Endpoint) -> Option<Time> {
        self.health_report.get(&endpoint).map(|&(_, at)| at).or(self.left_at(endpoint))
    }

    fn left_at(&self, endpoint: Endpoint) -> Option<Time> {
        if let Endpoint::Node(node) = endpoint { self.left.get(&node).copied() } else { None }
    }

    pub fn nodes_just_left(&self) -> impl Iterator<Item = NodeId> {
        self.left.keys().copied()
    }

    pub fn moved(&mut self, now: Time, from: NodeId, to: NodeId) {
        let has_left_the_machine = from.machine() != to.machine();
        let is_left =
            |&node: &NodeId| node != to && (node == from || has_left_the_machine && node.machine() == from.machine());
        self.left = self
            .members()
            .iter()
            .map(|member| member.id)
            .chain([from])
            .filter(is_left)
            .map(|node| (node, now))
            .collect();
        // Who is silent was the old node's hearsay. The new one may never have heard it, and so would never refute it.
        for member_state in
            self.member_states.values_mut().filter(|member_state| member_state.status == MemberStatus::Silent)
        {
            member_state.status = MemberStatus::Alive;
        }
        self.still_reachable.clear();
        self.note_change_in_everyone();
    }

    /// To reach us here it must have learnt of our move, so it hears as well as speaks.
    pub fn heard_from(&mut self, endpoint: Endpoint) {
        self.nodes_changed |= matches!(endpoint, Endpoint::Node(node) if self.left.remove(&node).is_some());
    }

    pub fn tick(&mut self, now: Time) {
        self.newly_accused.retain(|_, at| now - *at < SUSPECT_AFTER);
        self.nodes_changed |= self.left.extract_if(|_, at| now - *at > SUSPECT_AFTER * 3 / 2).count() > 0;
    }

    pub fn note_change_in_everyone(&mut self) {
        (self.nodes_changed, self.owners_changed) = (true, true);
    }
}

impl Owner {
    pub(super) fn health(&self, endpoint: impl Into<Endpoint>) -> Health {
        match endpoint.into() {
            endpoint if endpoint == self.id.into() => Health::Healthy,
            endpoint if self.transport.is_dead(endpoint) => Health::Dead,
            // Without our node we can reach nobody.
            endpoint if endpoint == self.node().id.into() || self.has_no_node() => self.link.health,
            endpoint => self.view.peer_health(endpoint),
        }
    }

    /// When `endpoint` was last known to be good, by this process's running clock. That is `now` for a healthy party.
    /// For a dead party it is the start of its last silence if this process still knows that, and otherwise `now`.
    pub(super) fn last_known_good(&self, endpoint: impl Into<Endpoint>) -> Time {
        let endpoint = endpoint.into();
        let reported = self.view.last_known_good(endpoint).unwrap_or(self.now);
        match endpoint {
            _ if endpoint == self.id.into() => self.now,
            _ if endpoint == self.node().id.into() => self.link.last_known_good(self.now),
            // Without our node we can reach nobody.
            _ if self.has_no_node() => reported.min(self.link.last_known_good(self.now)),
            _ => reported,
        }
    }

    /// Whether a node should be given tasks and copies.
    pub(super) fn is_usable(&self, node: NodeId) -> bool {
        self.view.status(node) == Some(MemberStatus::Alive) && self.health(node) == Health::Healthy
    }

    pub(super) fn subscribe_to_membership(&mut self) {
        if !mem::replace(&mut self.view.following, true) {
            self.tell_own_node(OwnerToNode::SubscribeToMembership);
        }
    }

    pub(super) fn on_membership(&mut self, member_states: Vec<MemberState>) {
        for member_state in member_states {
            let (node, dead) = (member_state.member.id, member_state.status == MemberStatus::Dead);
            if self.view.member_states.get(&node).is_none_or(|known| member_state.supersedes(known)) {
                if member_state.status == MemberStatus::Silent && self.view.status(node) == Some(MemberStatus::Alive) {
                    self.view.newly_accused.insert(node, self.now);
                }
                self.view.member_states.insert(node, member_state);
                self.view.spans_machines |= node.machine() != self.id.home.machine();
                if dead {
                    self.on_death(node.into());
                }
            }
        }
        (self.view.has_membership, self.view.nodes_changed) = (true, true);
        self.answer_membership_questions();
    }

    pub(super) fn on_health_report(&mut self, health_report: HealthReport) {
        let health_report =
            health_report.into_iter().map(|it| (it.endpoint, (it.health, self.now.earlier_by(it.silent_for))));
        let (dead, unwell): (Map<_, _>, Map<_, _>) =
            health_report.partition(|(_, (health, _))| *health == Health::Dead);
        dead.into_keys().for_each(|endpoint| self.on_death(endpoint));
        let before = mem::replace(&mut self.view.health_report, unwell);
        let recovered = before.keys().filter(|endpoint| !self.view.health_report.contains_key(endpoint));
        recovered.for_each(|&endpoint| self.transport.forget_probes(endpoint));
        let health_in = |health_report: &Map<Endpoint, (Health, Time)>, endpoint: &Endpoint| {
            health_report.get(endpoint).map(|it| it.0)
        };
        let changed =
            |endpoint: &Endpoint| health_in(&before, endpoint) != health_in(&self.view.health_report, endpoint);
        for endpoint in before.keys().chain(self.view.health_report.keys()).copied().filter(changed).collect::<Vec<_>>()
        {
            self.note_change_in(endpoint);
        }
    }

    pub(super) fn on_death(&mut self, endpoint: Endpoint) {
        // Our node's last words say that it is dead. Until we have another, it is all that we can talk to.
        if endpoint == self.node().id.into() {
            return self.link_broke();
        }
        if let Endpoint::Node(node) = endpoint {
            self.mark_unacknowledged_attempts(node);
        }
        if endpoint != self.id.into() && self.transport.mark_dead(self.now, endpoint) {
            self.note_change_in(endpoint);
            self.view.owners_changed |= matches!(endpoint, Endpoint::Node(_));
            self.names.remove_those_of(|owner| self.transport.is_dead(owner.into()));
            self.subscriptions.forget_subscriber(endpoint);
            self.launches.forget_node(endpoint);
            if let Endpoint::Node(node) = endpoint {
                self.forget_stall(node);
            }
        }
    }

    fn note_change_in(&mut self, endpoint: Endpoint) {
        match endpoint {
            Endpoint::Node(_) => self.view.nodes_changed = true,
            Endpoint::Owner(owner) => {
                let is_driver = self.job.as_ref().is_some_and(|job| job.id.driver == owner);
                self.view.owners_changed |= is_driver || self.holds.borrows_from(owner);
            }
        }
    }

    pub(super) fn act_on_news(&mut self) {
        let (nodes, owners) = (mem::take(&mut self.view.nodes_changed), mem::take(&mut self.view.owners_changed));
        if nodes {
            self.reseat();
            self.reconsider_attempts();
            self.tend_actors();
        }
        if owners {
            self.reconsider_creators();
        }
        let waiters_affected = owners && (self.holds.borrowed_records() > 0 || self.has_no_node());
        if (nodes && (self.repairs.has_copies() || self.lookups.relies_on_driver())) || waiters_affected {
            self.recovery.examine_all(self.records.len(), owners);
        }
        if nodes || owners {
            self.callers.stir_all();
            self.answer_for_the_silent();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::super::{Answer, Step};
    use super::*;
    use crate::protocol::ids::OwnerId;
    use crate::protocol::timing::TICK;

    fn member_state(status: MemberStatus, incarnation: u32) -> MemberState {
        MemberState { member: Member::sample(NodeId::from_bits(1)), incarnation, status }
    }

    fn reported(owner: &mut Owner) -> MemberStatus {
        let Step::Done(Answer::Membership(member_states)) = owner.membership() else { panic!("the roster has come") };
        member_states[0].status
    }

    #[test]
    fn a_node_is_reported_silent_only_once_it_has_had_time_to_refute_that() {
        let member = member_state(MemberStatus::Alive, 0).member;
        let mut owner = Owner::worker(OwnerId::worker(member.id, 1), member, 0, Time(0));
        for news in [
            member_state(MemberStatus::Silent, 0),
            member_state(MemberStatus::Alive, 1),
            member_state(MemberStatus::Silent, 1),
        ] {
            owner.on_membership(vec![news]);
            assert_eq!(reported(&mut owner), MemberStatus::Alive);
        }
        let mut now = Time(0);
        while now <= Time(0) + SUSPECT_AFTER + TICK {
            now = owner.poll(now, &mut Vec::new()).map_or(Time(u64::MAX), |at| at.max(now + TICK));
        }
        assert_eq!(reported(&mut owner), MemberStatus::Silent);
    }
}
