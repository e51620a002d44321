//! Spreads the membership by gossip.
//!
//! Each node chooses a few neighbours at random, and sends them every change that it learns of. An idle node's traffic
//! therefore does not grow with the cluster, and the node through which others join has no special role. Local
//! processes that subscribe to the membership are kept up to date in the same way.
//!
//! When a crowd joins, the few nodes that its members know at first would be everybody's neighbours, and every node would be
//! woken for every few arrivals. So a crowded node passes its later choosers on, and arrivals go in batches. See journal/forming.md.
//!
//! This module only decides whom to tell and when. `Cluster::merge` acts on the updates that arrive.

use std::collections::VecDeque;
use std::mem;

use super::local_health::LocalHealth;
use super::membership::Membership;
use super::peers::Peers;
use super::trust::NEIGHBOURS;
use crate::node::context::Context;
use crate::protocol::ids::{Endpoint, NodeId, OwnerId};
use crate::protocol::member::{Health, MemberStatus};
use crate::protocol::message::{GossipUpdate, NodeToNode, NodeToOwner};
use crate::protocol::time::Time;
use crate::protocol::timing::{GOSSIP_INTERVAL, arrivals_interval};
use crate::{Map, Set};

/// A joining node is sent the whole membership only if the membership has no more entries than this. Otherwise the node
/// that everyone joins through would pay for the square of the cluster's size.
const WELCOME_UP_TO: usize = 128;
/// A node that joins a larger cluster is introduced to this many members, and learns the rest from its neighbours.
const INTRODUCED: usize = 12;
/// A node that this many have chosen passes on those that could do with any other neighbour.
const CROWDED_FROM: usize = 3 * NEIGHBOURS;
const MOST_STAND_INS: usize = 1024;

#[derive(Debug, Default)]
pub(super) struct Gossip {
    /// The neighbours that this node has chosen.
    chosen: Set<NodeId>,
    /// The neighbours that have chosen this node.
    chosen_by: Set<NodeId>,
    /// The nodes to which the next choosers are passed on. They are earlier choosers, so each is connected with this node, and
    /// each is listed twice, so they form a shallow tree.
    stand_ins: VecDeque<NodeId>,
    /// A joining node chooses no neighbours until its request is answered. It knows only the node that it joins
    /// through, so every joining node would choose that one.
    is_awaiting_join_answer: bool,
    /// The node that introduced this one to a large cluster. It is `None` once the neighbours have sent the membership.
    introduced_by: Option<NodeId>,
    /// For each neighbour and each local subscriber, the last change of the membership that it has been sent.
    cursors: Map<Endpoint, u64>,
    /// The last change that every neighbour has been sent, except any that has been added since.
    neighbours_told_up_to: u64,
    has_new_neighbour: bool,
    /// The last change that the local subscribers have been sent. They do not wait for `quiet_until`, so that a process
    /// is never behind its own node.
    subscribers_told_up_to: u64,
    /// The neighbours are sent nothing before this time.
    quiet_until: Time,
    /// Before this time, nodes that have only arrived are no reason to send anything.
    arrivals_wait_until: Time,
}

impl Gossip {
    pub fn ask_to_join(&mut self, ctx: &mut Context, membership: &Membership, through: NodeId) {
        self.is_awaiting_join_answer = true;
        ctx.send_to_node(through, NodeToNode::Join(membership.own().clone()));
    }

    pub fn answer_join(ctx: &mut Context, membership: &Membership, node: NodeId) {
        let answer = if membership.len() <= WELCOME_UP_TO {
            NodeToNode::Welcome(membership.since(0, Some(node)).cloned().collect())
        } else {
            NodeToNode::Introduction(membership.sample(&mut ctx.rng, INTRODUCED))
        };
        ctx.send_to_node(node, answer);
    }

    pub fn on_introduced_by(&mut self, node: NodeId) {
        self.introduced_by = Some(node);
    }

    pub fn on_join_answered(&mut self) {
        self.is_awaiting_join_answer = false;
    }

    /// Returns true once, when a node that was only introduced has received the membership from a neighbour.
    pub fn completes_introduction(&mut self, membership: &Membership) -> bool {
        membership.len() > WELCOME_UP_TO / 2 && self.introduced_by.take().is_some()
    }

    /// Returns whether this node has asked to join a cluster, and does not have the cluster's membership yet.
    pub fn is_joining(&self) -> bool {
        self.is_awaiting_join_answer || self.introduced_by.is_some()
    }

    pub fn add_subscriber(&mut self, owner: OwnerId) {
        self.cursors.insert(owner.into(), 0);
        self.subscribers_told_up_to = 0;
    }

    pub fn subscribers(&self) -> impl Iterator<Item = OwnerId> {
        self.cursors
            .keys()
            .filter_map(|&listener| if let Endpoint::Owner(owner) = listener { Some(owner) } else { None })
    }

    pub fn neighbours(&self) -> impl Iterator<Item = NodeId> {
        self.chosen.union(&self.chosen_by).copied()
    }

    pub fn is_chosen_by(&self, node: NodeId) -> bool {
        self.chosen_by.contains(&node)
    }

    pub fn add_neighbour(&mut self, ctx: &mut Context, node: NodeId) {
        self.choose(ctx, node, NodeToNode::AddNeighbour);
    }

    fn choose(&mut self, ctx: &mut Context, node: NodeId, request: NodeToNode) {
        self.chosen.insert(node);
        self.update_cursor(node);
        ctx.send_to_node(node, request);
    }

    pub fn set_chosen_by(&mut self, node: NodeId, is_chosen: bool) {
        _ = if is_chosen { self.chosen_by.insert(node) } else { self.chosen_by.remove(&node) };
        self.update_cursor(node);
    }

    pub fn on_chosen_at_random(&mut self, ctx: &mut Context, peers: &Peers, by: NodeId) {
        let crowded_from = ctx.scale().of(CROWDED_FROM).max(2);
        let is_crowded = self.chosen_by.len() >= crowded_from && !self.cursors.contains_key(&by.into());
        let is_fit =
            |&node: &NodeId| node != by && peers.status(node) == MemberStatus::Alive && peers.is_healthy(ctx, node);
        let stand_in = std::iter::from_fn(|| is_crowded.then(|| self.stand_ins.pop_front()).flatten()).find(is_fit);
        match stand_in.and_then(|node| peers.membership.member_state(node)) {
            Some(state) => ctx.send_to_node(by, NodeToNode::ChooseInstead(state.clone())),
            None => self.set_chosen_by(by, true),
        }
        if self.chosen_by.len() >= crowded_from && self.stand_ins.len() < MOST_STAND_INS {
            self.stand_ins.extend([by, by]);
        }
    }

    /// The stand-in cannot refuse, so no choice is made more than twice.
    pub fn choose_instead(&mut self, ctx: &mut Context, peers: &Peers, crowded: NodeId, stand_in: NodeId) {
        if self.chosen.remove(&crowded) {
            self.update_cursor(crowded);
            if peers.member(stand_in).is_some() && stand_in != ctx.me() && !self.chosen.contains(&stand_in) {
                self.add_neighbour(ctx, stand_in);
            }
        }
    }

    pub fn forget(&mut self, listener: Endpoint) {
        self.cursors.remove(&listener);
        if let Endpoint::Node(node) = listener {
            self.chosen.remove(&node);
            self.chosen_by.remove(&node);
        }
    }

    fn update_cursor(&mut self, node: NodeId) {
        if self.chosen.contains(&node) || self.chosen_by.contains(&node) {
            self.cursors.entry(node.into()).or_insert(0);
            self.has_new_neighbour = true;
        } else {
            self.cursors.remove(&node.into());
        }
    }

    /// Keeps enough neighbours that answer. A neighbour that does not answer is kept as well, because it connects the
    /// two sides again when a partition heals.
    pub fn choose_neighbours(&mut self, ctx: &mut Context, peers: &Peers) {
        let is_answering = |&node: &NodeId| peers.member(node).is_some() && peers.health(ctx, node) < Health::GivenUp;
        let working: Vec<NodeId> = self.chosen.iter().copied().filter(is_answering).collect();
        // An isolated node would only dial more nodes in vain. Its `Scout` finds any that answer, and they are added below.
        let is_isolated = peers.local_health() >= LocalHealth::Isolated;
        if working.len() < NEIGHBOURS && !self.is_awaiting_join_answer && !is_isolated {
            // The first neighbours exclude the node that introduced this one, because every joining node knows it.
            let excluded = self.introduced_by.filter(|_| self.chosen.is_empty() && peers.membership.len() > 2);
            let others =
                peers.membership.others().filter(|&node| !self.chosen.contains(&node) && Some(node) != excluded);
            let mut candidates: Vec<NodeId> = others.filter(is_answering).collect();
            if candidates.iter().any(|&node| peers.status(node).is_running()) {
                candidates.retain(|&node| peers.status(node).is_running());
            }
            for node in ctx.rng.choose_multiple(candidates, NEIGHBOURS - working.len()) {
                self.choose(ctx, node, NodeToNode::AddNeighbourUnlessCrowded);
            }
        } else if working.len() > 2 * NEIGHBOURS {
            let node = working[ctx.rng.usize(..working.len())];
            self.chosen.remove(&node);
            self.update_cursor(node);
            ctx.send_to_node(node, NodeToNode::RemoveNeighbour);
        }
        self.add_neighbours_for_suspects(ctx, peers);
    }

    /// Updates must go on spreading on each side of a partition before the other side is given up on. Only nodes that
    /// already answer over a direct link are added, so suspicion causes no dialling. In a crowd those may
    /// all be neighbours, so a trusted peer will do.
    fn add_neighbours_for_suspects(&mut self, ctx: &mut Context, peers: &Peers) {
        let is_healthy = |&node: &NodeId| peers.is_healthy(ctx, node);
        let wanted = NEIGHBOURS.saturating_sub(self.chosen.iter().copied().filter(is_healthy).count());
        if wanted > 0 && !self.is_joining() {
            let is_eligible = |node: &NodeId| !self.chosen.contains(node) && peers.status(*node) == MemberStatus::Alive;
            let candidates = peers
                .detector
                .answering_direct_nodes()
                .chain(peers.detector.trusted_nodes())
                .filter(is_healthy)
                .filter(is_eligible);
            candidates.take(wanted).collect::<Vec<_>>().into_iter().for_each(|node| self.add_neighbour(ctx, node));
        }
    }

    /// Lets the next update go to the neighbours without waiting for the interval.
    pub fn send_without_delay(&mut self) {
        (self.quiet_until, self.arrivals_wait_until) = (Time(0), Time(0));
    }

    /// When all the neighbours should be brought up to date.
    fn round_due_at(&self, membership: &Membership) -> Option<Time> {
        let is_urgent = self.neighbours_told_up_to < membership.last_urgent_change();
        let due_at = if is_urgent { self.quiet_until } else { self.quiet_until.max(self.arrivals_wait_until) };
        (self.neighbours_told_up_to < membership.last_change()).then_some(due_at)
    }

    pub fn due_at(&self, now: Time, membership: &Membership) -> Option<Time> {
        let for_subscribers = (self.subscribers_told_up_to < membership.last_change()).then_some(now);
        let for_new_neighbours = self.has_new_neighbour.then_some(self.quiet_until);
        [for_subscribers, for_new_neighbours, self.round_due_at(membership)]
            .into_iter()
            .flatten()
            .min()
            .map(|at| at.max(now))
    }

    pub fn send(&mut self, ctx: &mut Context, membership: &Membership) {
        let (now, last_change) = (ctx.now(), membership.last_change());
        if self.due_at(now, membership) != Some(now) {
            return;
        }
        self.subscribers_told_up_to = last_change;
        let tells_all = self.round_due_at(membership).is_some_and(|at| at <= now);
        let tells_new = now >= self.quiet_until && mem::take(&mut self.has_new_neighbour);
        let told_up_to = self.neighbours_told_up_to;
        if tells_all {
            (self.neighbours_told_up_to, self.arrivals_wait_until) =
                (last_change, now + arrivals_interval(membership.len()));
        }
        if tells_all || tells_new {
            self.quiet_until = now + GOSSIP_INTERVAL;
        }
        for (&listener, cursor) in self.cursors.iter_mut().filter(|(_, cursor)| **cursor < last_change) {
            match listener {
                // A neighbour that has left the membership keeps its cursor, and is brought up to date if it returns.
                Endpoint::Node(node) if membership.member_state(node).is_none() => continue,
                Endpoint::Node(_) if !(tells_all || (tells_new && *cursor < told_up_to.max(1))) => continue,
                Endpoint::Node(node) => {
                    let updates: Vec<GossipUpdate> = membership.since(*cursor, Some(node)).cloned().collect();
                    if !updates.is_empty() {
                        ctx.send_to_node(node, NodeToNode::Gossip(updates));
                    }
                }
                Endpoint::Owner(owner) => {
                    let states: Vec<_> =
                        membership.since(*cursor, None).filter_map(GossipUpdate::member_state).cloned().collect();
                    if !states.is_empty() {
                        ctx.send_to_owner(owner, NodeToOwner::Membership(states));
                    }
                }
            }
            *cursor = last_change;
        }
    }

    pub fn check_invariants(&self, membership: &Membership) {
        let neighbour_cursors = self.cursors.len() - self.subscribers().count();
        assert_eq!(
            neighbour_cursors,
            self.neighbours().count(),
            "gossip keeps a cursor for a node that is no neighbour"
        );
        for node in self.neighbours() {
            assert!(self.cursors.contains_key(&node.into()), "a neighbour is never sent gossip: {node:?}");
        }
        assert!(
            self.cursors.values().all(|&cursor| cursor <= membership.last_change()),
            "a gossip cursor skips changes"
        );
    }
}
