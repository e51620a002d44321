//! How the roster spreads. Each node picks a few neighbours at random and passes on to them whatever it learns, so an
//! idle node's traffic does not grow with the cluster, and the node that others join through is nothing special.

use std::mem;
use std::sync::Arc;
use std::time::Duration;

use crate::node::{Effect, Incident, Node};
use crate::protocol::ids::{Endpoint, NodeId, OwnerId};
use crate::protocol::member::{Health, Member, MemberState, MemberStatus};
use crate::protocol::message::{DriverState, DriverStatus, GossipUpdate, NodeToNode, NodeToOwner};
use crate::protocol::time::Time;
use crate::{Map, Set};

const NEIGHBOURS: usize = 3;
/// A longer roster is not sent to each newcomer, which would cost the node that all join through the square of it.
const WELCOME_UP_TO: usize = 128;
const INTRODUCED: usize = 12;
/// The first rumour goes at once. When a thousand nodes join together, the rest go in batches this far apart.
const GOSSIP_GAP: Duration = Duration::from_millis(50);

#[derive(Debug, Default)]
pub(crate) struct Gossip {
    chosen: Set<NodeId>,
    chosen_by: Set<NodeId>,
    /// Until the roster comes we know only the node that we join through, and everyone would choose that one.
    awaiting_welcome: bool,
    /// Until our neighbours have told us the rest of the roster.
    introduced_by: Option<NodeId>,
    /// How far into the roster's changes each neighbour, and each local follower, has been told.
    cursors: Map<Endpoint, u64>,
    /// All cursors were at this change, when last we looked.
    told_up_to: Option<u64>,
    /// Local followers do not wait for the gap, so that a process is never behind its own node.
    followers_told_up_to: u64,
    quiet_until: Time,
}

impl Gossip {
    pub fn add_follower(&mut self, owner: OwnerId) {
        self.cursors.insert(owner.into(), 0);
        (self.told_up_to, self.quiet_until) = (None, Time(0));
    }

    /// Whether this node has asked to join a cluster, and does not have its roster yet.
    pub fn is_joining(&self) -> bool {
        self.awaiting_welcome || self.introduced_by.is_some()
    }

    pub fn followers(&self) -> impl Iterator<Item = OwnerId> {
        self.cursors
            .keys()
            .filter_map(|endpoint| if let Endpoint::Owner(owner) = endpoint { Some(*owner) } else { None })
    }

    pub fn neighbours(&self) -> impl Iterator<Item = NodeId> {
        self.chosen.union(&self.chosen_by).copied()
    }

    pub fn on_add_neighbour(&mut self, node: NodeId) {
        self.chosen_by.insert(node);
        self.update_cursor(node);
    }

    pub fn on_remove_neighbour(&mut self, node: NodeId) {
        self.chosen_by.remove(&node);
        self.update_cursor(node);
    }

    pub fn forget(&mut self, endpoint: Endpoint) {
        self.cursors.remove(&endpoint);
        if let Endpoint::Node(node) = endpoint {
            self.chosen.remove(&node);
            self.chosen_by.remove(&node);
        }
    }

    fn update_cursor(&mut self, node: NodeId) {
        if self.chosen.contains(&node) || self.chosen_by.contains(&node) {
            self.cursors.entry(node.into()).or_insert(0);
            self.told_up_to = None;
        } else {
            self.cursors.remove(&node.into());
        }
    }
}

impl Node {
    pub(crate) fn on_met(&mut self, member: Arc<Member>) {
        self.reset_retransmission_backoff(&Set::from_iter([member.id]));
        self.hear(GossipUpdate::Node(MemberState { member, incarnation: 0, status: MemberStatus::Alive }), None);
    }

    pub(crate) fn join_through(&mut self, member: Arc<Member>) {
        if member.id == self.me.id {
            return self.effects.push(Effect::Joined);
        }
        self.gossip.awaiting_welcome = true;
        self.tell_node(member.id, NodeToNode::Join(self.membership.own().clone()));
        self.on_met(member);
    }

    pub(crate) fn on_join(&mut self, member_state: MemberState) {
        let node = member_state.member.id;
        self.hear(GossipUpdate::Node(member_state), Some(node));
        let answer = if self.membership.len() <= WELCOME_UP_TO {
            NodeToNode::Welcome(self.membership.since(0, Some(node)).cloned().collect())
        } else {
            NodeToNode::Introduction(self.membership.sample(&mut self.rng, INTRODUCED))
        };
        self.tell_node(node, answer);
    }

    pub(crate) fn on_introduction(&mut self, node: NodeId, updates: Vec<GossipUpdate>) {
        self.gossip.introduced_by = Some(node);
        self.settle_in(node, updates);
    }

    pub(crate) fn on_welcome(&mut self, node: NodeId, updates: Vec<GossipUpdate>) {
        self.settle_in(node, updates);
        self.finish_joining();
    }

    fn finish_joining(&mut self) {
        self.catch_up_if_a_replica_may_be_lost();
        self.effects.push(Effect::Joined);
    }

    fn settle_in(&mut self, node: NodeId, updates: Vec<GossipUpdate>) {
        updates.into_iter().for_each(|update| self.hear(update, Some(node)));
        self.gossip.awaiting_welcome = false;
        self.tend_neighbours();
    }

    pub(crate) fn on_subscribe_to_membership(&mut self, owner: OwnerId) {
        if owner.is_driver() && self.links.drivers() <= self.cpus() {
            self.tell_owner(owner, NodeToOwner::PreferLocalNode);
        }
        self.bear_witness_to_newcomer(owner);
        self.gossip.add_follower(owner);
    }

    /// A node that was cut off thinks everyone else silent, so when it comes back we do not take its word for that.
    pub(crate) fn on_gossip(&mut self, from: NodeId, mut updates: Vec<GossipUpdate>) {
        if self.liveness.was_lately_unhealthy(self.now, from) {
            let accuses_another = |it: &MemberState| it.status == MemberStatus::Silent && it.member.id != self.me.id;
            updates.retain(|update| !update.member_state().is_some_and(accuses_another));
        }
        updates.into_iter().for_each(|update| self.hear(update, Some(from)));
        if self.membership.len() > WELCOME_UP_TO / 2 && self.gossip.introduced_by.take().is_some() {
            self.finish_joining();
        }
    }

    /// The accused is told directly, so that it can refute this however few others come to believe it.
    pub(super) fn accuse(&mut self, node: NodeId) {
        self.publish_status(node, MemberStatus::Silent);
        if let Some(member_state) = self.membership.member_state(node).cloned() {
            self.tell_node(node, NodeToNode::Gossip(vec![GossipUpdate::Node(member_state)]));
        }
    }

    pub(crate) fn hear(&mut self, update: GossipUpdate, from: Option<NodeId>) {
        match update {
            GossipUpdate::Node(member_state) if member_state.member.id == self.me.id => {
                // Only we can say how we are.
                if matches!(member_state.status, MemberStatus::Silent | MemberStatus::Expired)
                    && member_state.supersedes(self.membership.own())
                {
                    self.publish_own(self.membership.own().status, member_state.incarnation);
                }
            }
            GossipUpdate::Demand(demand) => self.hear_demand(demand, from),
            _ if !self.membership.merge(self.now, update.clone(), from) => {}
            GossipUpdate::ReplicasExist => {}
            GossipUpdate::Node(member_state) => {
                self.grid.invalidate(self.now);
                self.catch_up_if_predecessor(&member_state);
                if member_state.status == MemberStatus::Dead {
                    self.on_death(member_state.member.id.into());
                }
            }
            GossipUpdate::Driver(DriverState {
                owner,
                status: status @ (DriverStatus::Ended | DriverStatus::Stopped),
                ..
            }) => {
                if status == DriverStatus::Stopped && self.links.is_attached(owner) {
                    self.dismiss_driver(owner);
                }
                self.on_death(owner.into());
            }
            GossipUpdate::Driver(state @ DriverState { owner, moves, .. }) => {
                if self.links.moved_on(owner, moves) {
                    self.liveness.driver_moved(owner);
                }
                if state.node() != Some(self.me.id) {
                    self.gossip.forget(owner.into());
                }
                self.transport.resend(|peer| peer == owner.into());
            }
        }
    }

    pub(super) fn publish_own(&mut self, status: MemberStatus, after_incarnation: u32) {
        let member_state = MemberState { member: self.me.clone(), incarnation: after_incarnation + 1, status };
        self.membership.merge(self.now, GossipUpdate::Node(member_state), None);
        self.gossip.quiet_until = Time(0);
    }

    pub(super) fn publish_status(&mut self, node: NodeId, status: MemberStatus) {
        if let Some(member_state) = self.membership.member_state(node) {
            self.hear(GossipUpdate::Node(MemberState { status, ..member_state.clone() }), None);
        }
    }

    pub(crate) fn publish_death(&mut self, node: NodeId) {
        self.note_loss_of(node, Incident::NodeDied);
        self.publish_status(node, MemberStatus::Dead);
    }

    /// Keeps enough neighbours that answer. One that does not is kept as well: it is the bridge when a cut heals.
    pub(crate) fn tend_neighbours(&mut self) {
        let answering = |node: &NodeId| self.member(*node).is_some() && self.health((*node).into()) < Health::GivenUp;
        let working: Vec<NodeId> = self.gossip.chosen.iter().copied().filter(answering).collect();
        if working.len() < NEIGHBOURS && !self.gossip.awaiting_welcome {
            // A newcomer knows few nodes, and one of them is known to every newcomer.
            let spared =
                self.gossip.introduced_by.filter(|_| self.gossip.chosen.is_empty() && self.membership.len() > 2);
            let strangers =
                self.membership.others().filter(|&node| !self.gossip.chosen.contains(&node) && Some(node) != spared);
            let strangers: Vec<NodeId> = strangers.filter(answering).collect();
            for node in self.rng.choose_multiple(strangers, NEIGHBOURS - working.len()) {
                self.add_neighbour(node);
            }
        } else if working.len() > 2 * NEIGHBOURS {
            let node = working[self.rng.usize(..working.len())];
            self.gossip.chosen.remove(&node);
            self.gossip.update_cursor(node);
            self.tell_node(node, NodeToNode::RemoveNeighbour);
        }
        self.replace_suspect_neighbours();
        let neighbours = self.gossip.chosen.iter().chain(&self.gossip.chosen_by).copied();
        for node in neighbours.filter(|&node| self.member(node).is_some()).collect::<Vec<_>>() {
            self.keep_direct(node);
            self.liveness.watch(self.now, node.into());
        }
    }

    /// News must go on spreading on each side of a partition before the other side is given up on. Only nodes that
    /// already answer over a link of their own stand in for suspect neighbours, so suspicion causes no dialling.
    fn replace_suspect_neighbours(&mut self) {
        let is_healthy = |node: &NodeId| self.health((*node).into()) == Health::Healthy;
        let wanted = NEIGHBOURS.saturating_sub(self.gossip.chosen.iter().copied().filter(is_healthy).count());
        if wanted > 0 && !self.gossip.is_joining() {
            let is_stranger = |node: &NodeId| {
                !self.gossip.chosen.contains(node) && self.membership.status(*node) == MemberStatus::Alive
            };
            let strangers = self.liveness.answering_direct_nodes().filter(is_healthy).filter(is_stranger);
            for node in strangers.take(wanted).collect::<Vec<_>>() {
                self.add_neighbour(node);
            }
        }
    }

    pub(super) fn add_neighbour(&mut self, node: NodeId) {
        self.gossip.chosen.insert(node);
        self.gossip.update_cursor(node);
        self.tell_node(node, NodeToNode::AddNeighbour);
    }

    /// Returns when to try again, if something is left unsaid.
    pub(crate) fn send_gossip(&mut self) -> Option<Time> {
        let last_change = self.membership.last_change();
        if self.gossip.told_up_to == Some(last_change) {
            return None;
        }
        let followers_told_up_to = mem::replace(&mut self.gossip.followers_told_up_to, last_change);
        if self.now < self.gossip.quiet_until {
            if followers_told_up_to < last_change {
                self.bring_up_to_date(|listener| matches!(listener, Endpoint::Owner(_)));
            }
            return Some(self.gossip.quiet_until);
        }
        (self.gossip.told_up_to, self.gossip.quiet_until) = (Some(last_change), self.now + GOSSIP_GAP);
        self.bring_up_to_date(|_| true);
        None
    }

    fn bring_up_to_date(&mut self, whom: impl Fn(Endpoint) -> bool) {
        let last_change = self.membership.last_change();
        // A neighbour that has left the membership keeps its cursor, and is brought up to date if it returns.
        let is_listed = |listener| !matches!(listener, Endpoint::Node(node) if self.member(node).is_none());
        let is_behind = |listener: Endpoint, cursor: u64| cursor < last_change && whom(listener) && is_listed(listener);
        let behind = self.gossip.cursors.iter().filter(|(listener, cursor)| is_behind(**listener, **cursor));
        for (listener, cursor) in behind.map(|(listener, cursor)| (*listener, *cursor)).collect::<Vec<_>>() {
            self.gossip.cursors.insert(listener, last_change);
            match listener {
                Endpoint::Node(node) => {
                    let updates: Vec<GossipUpdate> = self.membership.since(cursor, Some(node)).cloned().collect();
                    if !updates.is_empty() {
                        self.tell_node(node, NodeToNode::Gossip(updates));
                    }
                }
                Endpoint::Owner(owner) => {
                    let member_states: Vec<_> =
                        self.membership.since(cursor, None).filter_map(GossipUpdate::member_state).cloned().collect();
                    if !member_states.is_empty() {
                        self.tell_owner(owner, NodeToOwner::Membership(member_states));
                    }
                }
            }
        }
    }
}
