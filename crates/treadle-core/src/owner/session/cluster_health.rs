//! This process's copy of the membership, and the health reports of its node.
//!
//! The membership is gossip, and only guides placement. A health report is what this process's own node has observed, and
//! can fail a waiter. Proof of death is kept by the transport, so ask [`Context::health`](super::Context::health) for the
//! whole truth about an endpoint.

use std::mem;
use std::sync::Arc;

use super::blackouts::HealthReportGaps;
use super::link::Lag;
use crate::protocol::frame::HealthReport;
use crate::protocol::ids::{Endpoint, NodeId, OwnerId};
use crate::protocol::member::{Health, Member, MemberState, MemberStatus};
use crate::protocol::time::Time;
use crate::protocol::timing::{JUDGED_AFTER_A_MOVE, LOSS_DEADLINE, SMALL_READ_DEADLINE, SUSPECT_AFTER};
use crate::{Map, Set};

/// Which kinds of endpoint have changed in health or status since the components last acted on that.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct HealthChanges {
    pub nodes: bool,
    pub owners: bool,
    pub reach: Reach,
}

/// What may have become of the nodes that this process can reach. A later variant covers the earlier ones.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Reach {
    #[default]
    Same,
    /// Some node's health has changed, and none is known to have got worse.
    NoLess,
    /// Some node's health has got worse.
    Less,
}

impl HealthChanges {
    pub const OWNERS: Self = Self { nodes: false, owners: true, reach: Reach::Same };
    pub const EVERYONE: Self = Self { nodes: true, owners: true, reach: Reach::Less };

    pub fn of_nodes(reach: Reach) -> Self {
        Self { nodes: true, owners: false, reach }
    }
}

#[derive(Debug)]
pub struct ClusterHealth {
    me: OwnerId,
    own_node: Arc<Member>,
    own_node_health: Health,
    /// Since when this process's node has owed it an answer.
    own_node_silent_since: Option<Time>,
    lag: Lag,
    long_loss_seen_at: Option<Time>,
    most_store_bytes: u64,
    member_states: Map<NodeId, MemberState>,
    has_membership: bool,
    /// A driver that has moved may know of nodes that its present node has never heard of.
    has_moved: bool,
    /// The endpoints that are not healthy, each with the time when it was last known to be good.
    unhealthy: Map<Endpoint, (Health, Time)>,
    /// The node that a driver has just left, and the other nodes of that machine if the driver has left the machine,
    /// and the nodes that were unhealthy then. Each stays suspect until it is heard from, or until the new node has had time to judge it.
    just_left: Map<NodeId, Time>,
    /// The node that a driver has last left, and when, if that node was still answering the driver.
    left_answering: Option<(NodeId, Time)>,
    /// The nodes that gossip has just called silent, and that may yet refute that. When a partition heals, each side
    /// brings stale news of the other.
    newly_accused: Map<NodeId, Time>,
    /// The nodes that this process's node reaches only through relays, because of a partition.
    partitioned: Set<NodeId>,
    /// The nodes whose disks have failed this process.
    avoided: Set<NodeId>,
    blackouts: HealthReportGaps,
    /// When this process last looked for owners whose silence has outlasted `LOSS_DEADLINE`.
    ticked_at: Time,
    changes: HealthChanges,
}

impl ClusterHealth {
    pub(super) fn new(me: OwnerId, own_node: Arc<Member>) -> Self {
        let own_state = MemberState::new(own_node.clone(), 0, MemberStatus::Alive);
        Self {
            me,
            member_states: Map::from_iter([(own_node.id, own_state)]),
            own_node,
            own_node_health: Health::Healthy,
            own_node_silent_since: None,
            lag: Lag::None,
            long_loss_seen_at: None,
            most_store_bytes: 0,
            has_membership: false,
            has_moved: false,
            unhealthy: Map::default(),
            just_left: Map::default(),
            left_answering: None,
            newly_accused: Map::default(),
            partitioned: Set::default(),
            avoided: Set::default(),
            blackouts: HealthReportGaps::default(),
            ticked_at: Time(0),
            changes: HealthChanges::default(),
        }
    }

    /// Until the membership arrives, this process knows only of its own node.
    pub fn has_membership(&self) -> bool {
        self.has_membership
    }

    /// Whether a fault that may yet prove harmless could be keeping the news of a node from this process.
    pub fn may_lack_members(&self) -> bool {
        let is_suspect_node = |(endpoint, (health, _)): (&Endpoint, &(Health, Time))| {
            matches!(endpoint, Endpoint::Node(_)) && *health == Health::Suspect
        };
        !self.has_membership || self.own_node_health != Health::Healthy || self.unhealthy.iter().any(is_suspect_node)
    }

    /// Every node that this process has heard of, including the dead ones.
    pub fn known_nodes(&self) -> impl ExactSizeIterator<Item = NodeId> {
        self.member_states.keys().copied()
    }

    pub fn member_states(&self) -> impl Iterator<Item = &MemberState> {
        self.member_states.values()
    }

    pub fn member_state(&self, node: NodeId) -> Option<&MemberState> {
        self.member_states.get(&node)
    }

    /// The most that the members' stores have added up to. It does not fall when nodes die, which is when lineage is needed.
    pub fn most_store_bytes(&self) -> u64 {
        self.most_store_bytes
    }

    /// Every node that the membership calls neither dead nor expired.
    pub fn members(&self) -> impl Iterator<Item = &Arc<Member>> {
        self.member_states().filter(|state| state.status < MemberStatus::Expired).map(|state| &state.member)
    }

    /// The node's gossiped status, except that a node beyond a partial partition, or with a failing disk, is degraded, so
    /// that new work avoids it.
    pub fn status(&self, node: NodeId) -> Option<MemberStatus> {
        self.member_state(node).map(|state| match state.status {
            MemberStatus::Alive if self.partitioned.contains(&node) || self.avoided.contains(&node) => {
                MemberStatus::Degraded
            }
            status => status,
        })
    }

    /// Whether this process's node reaches `node` only through relays. Only a subscriber to the membership knows.
    pub fn is_partitioned_from(&self, node: NodeId) -> bool {
        self.partitioned.contains(&node)
    }

    /// Whether the node was called silent so recently that its refutation may still be on its way.
    pub fn may_refute_silence(&self, node: NodeId) -> bool {
        self.newly_accused.contains_key(&node)
            && self.member_state(node).is_some_and(|state| state.status == MemberStatus::Silent)
    }

    pub(super) fn own_node(&self) -> &Arc<Member> {
        &self.own_node
    }

    pub(super) fn own_node_health(&self) -> Health {
        self.own_node_health
    }

    /// The health of another endpoint whose death has not been proved.
    pub(super) fn health_of_living(&self, endpoint: Endpoint) -> Health {
        // A process without a node can reach nobody.
        if endpoint == self.own_node.id.into() || self.own_node_health == Health::GivenUp {
            self.own_node_health
        } else {
            self.reported_health(endpoint)
        }
    }

    /// Whether the node was healthy in the last report, even if the link to the reporting node has failed since.
    pub(super) fn looked_healthy_to_own_node(&self, node: NodeId) -> bool {
        self.status(node) == Some(MemberStatus::Alive) && self.reported_health(node.into()) == Health::Healthy
    }

    pub(super) fn is_reported_unhealthy(&self, endpoint: Endpoint) -> bool {
        self.unhealthy.contains_key(&endpoint)
    }

    fn reported_health(&self, endpoint: Endpoint) -> Health {
        let unreported = if self.left_at(endpoint).is_some() { Health::Suspect } else { Health::Healthy };
        self.unhealthy.get(&endpoint).map_or(unreported, |&(health, _)| health)
    }

    pub(super) fn last_known_good(&self, now: Time, endpoint: Endpoint) -> Time {
        let reported = self.unhealthy.get(&endpoint).map(|&(_, at)| at).or(self.left_at(endpoint)).unwrap_or(now);
        let own_node = self.own_node_silent_since.filter(|_| self.own_node_health != Health::Healthy).unwrap_or(now);
        match endpoint {
            _ if endpoint == self.me.into() => now,
            _ if endpoint == self.own_node.id.into() => own_node,
            // A process without a node can reach nobody.
            _ if self.own_node_health == Health::GivenUp => reported.min(own_node),
            _ => reported,
        }
    }

    fn left_at(&self, endpoint: Endpoint) -> Option<Time> {
        if let Endpoint::Node(node) = endpoint { self.just_left.get(&node).copied() } else { None }
    }

    /// When this process last moved, or heard from its node after a silence. It may since date a silence earlier than the node does.
    pub fn last_blackout_end(&self) -> Option<Time> {
        self.blackouts.last_end()
    }

    pub(super) fn nodes_just_left(&self) -> impl Iterator<Item = NodeId> {
        self.just_left.keys().copied()
    }

    fn end_blackout(&mut self, now: Time) {
        let began = self.last_known_good(now, self.own_node.id.into());
        self.blackouts.add(began..now, self.unhealthy.iter().map(|(&endpoint, &(_, last_good))| (endpoint, last_good)));
    }

    /// Whether this process's node and everyone whom that node watches for it are healthy.
    pub fn is_all_healthy(&self) -> bool {
        self.unhealthy.is_empty() && self.own_node_health == Health::Healthy
    }

    /// Whether the last report had a suspect whose waiters cannot wait any longer for the node to give up on it.
    pub(super) fn is_verdict_overdue(&self, now: Time) -> bool {
        self.unhealthy.values().any(|&(health, at)| health == Health::Suspect && now - at >= SMALL_READ_DEADLINE)
    }

    pub(super) fn set_own_node_health(&mut self, now: Time, health: Health, silent_since: Option<Time>) {
        if health == Health::Healthy && self.own_node_health != Health::Healthy {
            self.end_blackout(now);
        }
        self.own_node_silent_since = silent_since;
        if mem::replace(&mut self.own_node_health, health) != health {
            self.note_changes(HealthChanges::EVERYONE);
        }
    }

    /// Whether a remote driver's round trips to its node take too long for promise 4, although bytes may be arriving.
    pub fn is_link_lagging(&self) -> bool {
        self.lag != Lag::None
    }

    /// When packet loss was last seen, if it has long nearly stopped a remote driver's link and is believed to go on.
    pub(super) fn long_loss_seen_at(&self) -> Option<Time> {
        self.long_loss_seen_at
    }

    pub(super) fn set_long_loss_seen_at(&mut self, at: Option<Time>) {
        self.long_loss_seen_at = at;
    }

    pub(super) fn lag(&self) -> Lag {
        self.lag
    }

    pub(super) fn set_lag(&mut self, lag: Lag) {
        if mem::replace(&mut self.lag, lag) != lag {
            self.note_changes(HealthChanges::EVERYONE);
        }
    }

    /// If `member` is new to a driver that has moved, lists the nodes at its address that are not known to be dead.
    pub(super) fn earlier_members_at_address_of(&self, member: &Member) -> Vec<Arc<Member>> {
        if !self.has_moved || self.member_states.contains_key(&member.id) {
            return Vec::new();
        }
        self.members().filter(|it| (it.port, &it.host) == (member.port, &member.host)).cloned().collect()
    }

    /// Returns whether this entry is newer than the known one, and says that the node is dead.
    ///
    /// Only this process's present node says who is silent. A node that a driver has left may be across a partition, where
    /// those whom it accuses never hear of that and so never refute it.
    pub(super) fn update_member(&mut self, now: Time, from: NodeId, state: MemberState) -> bool {
        let (node, status) = (state.member.id, state.status);
        let is_accusation = |status| matches!(status, MemberStatus::Silent | MemberStatus::Expired);
        let is_news = |known: &MemberState| match from == self.own_node.id {
            true => state.supersedes(known) || is_accusation(known.status) && status.is_running(),
            false => state.supersedes(known) && !is_accusation(status),
        };
        if !self.member_state(node).is_none_or(is_news) {
            return false;
        }
        if status == MemberStatus::Silent && self.member_state(node).is_some_and(|it| it.status == MemberStatus::Alive)
        {
            self.newly_accused.insert(node, now);
        }
        self.member_states.insert(node, state);
        status == MemberStatus::Dead
    }

    pub(super) fn finish_membership_update(&mut self) {
        self.has_membership = true;
        self.most_store_bytes = self.most_store_bytes.max(self.members().map(|member| member.store_bytes).sum());
        self.note_changes(HealthChanges::of_nodes(Reach::Same));
    }

    pub(super) fn set_partitioned(&mut self, nodes: Vec<NodeId>) {
        self.partitioned = nodes.into_iter().collect();
        self.note_changes(HealthChanges::of_nodes(Reach::Same));
    }

    pub(super) fn set_avoided(&mut self, nodes: Set<NodeId>) -> bool {
        mem::replace(&mut self.avoided, nodes) != self.avoided
    }

    /// Returns the endpoints whose reported health has changed. Dead endpoints in the report are ignored.
    pub(super) fn set_unhealthy(&mut self, now: Time, report: HealthReport) -> Vec<Endpoint> {
        // A report that lists this process was written while this process was not listening, and may be very old. It gives
        // nobody up, since that cannot be undone. The node sends another as soon as it hears this process again.
        let is_stale = report.iter().any(|peer| peer.endpoint == self.me.into());
        // A driver may move just as a partition heals, and its new node has then yet to hear from the one that it left.
        let left = self.left_answering.filter(|&(_, at)| now - at <= JUDGED_AFTER_A_MOVE).map(|(node, _)| node);
        let has_just_answered = |endpoint| match endpoint {
            Endpoint::Node(node) => Some(node) == left,
            Endpoint::Owner(process) => Some(process.home) == left && !process.is_driver(),
        };
        let worst = |endpoint| match is_stale || has_just_answered(endpoint) {
            true => self.reported_health(endpoint).max(Health::Suspect),
            false => Health::GivenUp,
        };
        let living = report.into_iter().filter(|peer| peer.health != Health::Dead);
        let unhealthy = living
            .map(|peer| {
                let last_good = self.blackouts.last_good(peer.endpoint, now.earlier_by(peer.silent_for));
                (peer.endpoint, (peer.health.min(worst(peer.endpoint)), last_good))
            })
            .collect();
        let before = mem::replace(&mut self.unhealthy, unhealthy);
        let health_in = |report: &Map<Endpoint, (Health, Time)>, endpoint| report.get(&endpoint).map(|entry| entry.0);
        let is_worse = |&endpoint: &Endpoint| health_in(&self.unhealthy, endpoint) > health_in(&before, endpoint);
        if self.unhealthy.keys().any(|it| matches!(it, Endpoint::Node(_)) && is_worse(it)) {
            self.note_changes(HealthChanges::of_nodes(Reach::Less));
        }
        let has_changed = |&endpoint: &Endpoint| health_in(&before, endpoint) != health_in(&self.unhealthy, endpoint);
        before.keys().chain(self.unhealthy.keys()).copied().filter(has_changed).collect()
    }

    /// A driver has attached to another node.
    pub(super) fn on_moved(&mut self, now: Time, node: Arc<Member>) {
        self.end_blackout(now);
        self.has_moved = true;
        self.lag = Lag::None;
        self.left_answering = (self.own_node_health == Health::Healthy).then_some((self.own_node.id, now));
        let (to, from) = (node.id, mem::replace(&mut self.own_node, node).id);
        (self.own_node_health, self.own_node_silent_since) = (Health::Healthy, None);
        let has_left_the_machine = from.machine() != to.machine();
        let is_left =
            |&node: &NodeId| node != to && (node == from || has_left_the_machine && node.machine() == from.machine());
        // The new node's first reports list nobody, and must not end the deadlines that are running.
        let was_unhealthy = |&node: &NodeId| node != to && self.reported_health(node.into()) != Health::Healthy;
        let nodes = self.members().map(|member| member.id).chain([from]);
        let left = nodes.filter(|node| is_left(node) || was_unhealthy(node));
        self.just_left = left.map(|node| (node, now)).collect();
        // The old node's gossip said who was silent. The new node may never have heard that, and so would never refute it.
        for state in self.member_states.values_mut().filter(|state| state.status == MemberStatus::Silent) {
            state.status = MemberStatus::Alive;
        }
        self.partitioned.clear();
        self.note_changes(HealthChanges::EVERYONE);
    }

    /// A node that reaches a driver at its new node must have learnt of the move, so it can hear as well as send.
    pub(super) fn heard_from(&mut self, endpoint: Endpoint) {
        if matches!(endpoint, Endpoint::Node(node) if self.just_left.remove(&node).is_some()) {
            self.note_changes(HealthChanges::of_nodes(Reach::NoLess));
        }
        if self.blackouts.has_silent_endpoints() && !self.unhealthy.contains_key(&endpoint) {
            self.blackouts.on_recovered(endpoint);
        }
    }

    pub(super) fn tick(&mut self, now: Time) {
        let since_last_tick = mem::replace(&mut self.ticked_at, now)..=now;
        let has_just_become_overdue = |(endpoint, &(health, last_good)): (&Endpoint, &(Health, Time))| {
            matches!(endpoint, Endpoint::Owner(_))
                && health == Health::Suspect
                && since_last_tick.contains(&(last_good + LOSS_DEADLINE))
        };
        self.changes.owners |= self.unhealthy.iter().any(has_just_become_overdue);
        self.newly_accused.retain(|_, at| now - *at < SUSPECT_AFTER);
        if self.just_left.extract_if(|_, at| now - *at > JUDGED_AFTER_A_MOVE).count() > 0 {
            self.note_changes(HealthChanges::of_nodes(Reach::NoLess));
        }
    }

    pub(super) fn needs_ticks(&self) -> bool {
        !self.newly_accused.is_empty()
    }

    pub(super) fn note_changes(&mut self, changes: HealthChanges) {
        self.changes.nodes |= changes.nodes;
        self.changes.owners |= changes.owners;
        self.changes.reach = self.changes.reach.max(changes.reach);
    }

    pub(super) fn take_changes(&mut self) -> HealthChanges {
        mem::take(&mut self.changes)
    }

    pub(super) fn check_invariants(&self) {
        assert!(self.member_states.iter().all(|(node, state)| *node == state.member.id), "a member is misfiled");
        assert!(self.own_node_health != Health::Dead, "a process must keep a node to talk to");
        assert!(!self.just_left.contains_key(&self.own_node.id), "a driver has left the node that it is attached to");
        assert!(self.unhealthy.values().all(|(health, _)| *health != Health::Dead), "only the transport keeps deaths");
    }
}
