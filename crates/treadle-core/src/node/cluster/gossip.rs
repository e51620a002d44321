//! Spreads the membership by gossip.
//!
//! Each node chooses a few neighbours at random, and sends them every change that it learns of. An idle node's traffic
//! therefore does not grow with the cluster, and the node through which others join has no special role. Local
//! processes that subscribe to the membership are kept up to date in the same way.
//!
//! This module only decides whom to tell and when. `Cluster::merge` acts on the updates that arrive.

use std::mem;
use std::time::Duration;

use super::membership::Membership;
use super::peers::Peers;
use super::trust::NEIGHBOURS;
use crate::node::context::Context;
use crate::protocol::ids::{Endpoint, NodeId, OwnerId};
use crate::protocol::member::{Health, MemberStatus};
use crate::protocol::message::{GossipUpdate, NodeToNode, NodeToOwner};
use crate::protocol::time::Time;
use crate::{Map, Set};

/// A joining node is sent the whole membership only if the membership has no more entries than this. Otherwise the node
/// that everyone joins through would pay for the square of the cluster's size.
const WELCOME_UP_TO: usize = 128;
/// A node that joins a larger cluster is introduced to this many members, and learns the rest from its neighbours.
const INTRODUCED: usize = 12;
/// The first update is sent at once. When a thousand nodes join together, the rest go in batches this far apart.
const GOSSIP_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Debug, Default)]
pub(super) struct Gossip {
    /// The neighbours that this node has chosen.
    chosen: Set<NodeId>,
    /// The neighbours that have chosen this node.
    chosen_by: Set<NodeId>,
    /// A joining node chooses no neighbours until its request is answered. It knows only the node that it joins
    /// through, so every joining node would choose that one.
    is_awaiting_join_answer: bool,
    /// The node that introduced this one to a large cluster. It is `None` once the neighbours have sent the membership.
    introduced_by: Option<NodeId>,
    /// For each neighbour and each local subscriber, the last change of the membership that it has been sent.
    cursors: Map<Endpoint, u64>,
    /// The last change that every listener has been sent. It is `None` after a listener has been added.
    all_told_up_to: Option<u64>,
    /// The last change that the local subscribers have been sent. They do not wait for `quiet_until`, so that a process
    /// is never behind its own node.
    subscribers_told_up_to: u64,
    /// The neighbours are sent nothing before this time.
    quiet_until: Time,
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
        (self.all_told_up_to, self.quiet_until) = (None, Time(0));
    }

    pub fn subscribers(&self) -> impl Iterator<Item = OwnerId> {
        self.cursors
            .keys()
            .filter_map(|&listener| if let Endpoint::Owner(owner) = listener { Some(owner) } else { None })
    }

    pub fn neighbours(&self) -> impl Iterator<Item = NodeId> {
        self.chosen.union(&self.chosen_by).copied()
    }

    pub fn add_neighbour(&mut self, ctx: &mut Context, node: NodeId) {
        self.chosen.insert(node);
        self.update_cursor(node);
        ctx.send_to_node(node, NodeToNode::AddNeighbour);
    }

    pub fn set_chosen_by(&mut self, node: NodeId, is_chosen: bool) {
        _ = if is_chosen { self.chosen_by.insert(node) } else { self.chosen_by.remove(&node) };
        self.update_cursor(node);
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
            self.all_told_up_to = None;
        } else {
            self.cursors.remove(&node.into());
        }
    }

    /// Keeps enough neighbours that answer. A neighbour that does not answer is kept as well, because it connects the
    /// two sides again when a partition heals.
    pub fn choose_neighbours(&mut self, ctx: &mut Context, peers: &Peers) {
        let is_answering = |&node: &NodeId| peers.member(node).is_some() && peers.health(ctx, node) < Health::GivenUp;
        let working: Vec<NodeId> = self.chosen.iter().copied().filter(is_answering).collect();
        if working.len() < NEIGHBOURS && !self.is_awaiting_join_answer {
            // The first neighbours exclude the node that introduced this one, because every joining node knows it.
            let excluded = self.introduced_by.filter(|_| self.chosen.is_empty() && peers.membership.len() > 2);
            let others =
                peers.membership.others().filter(|&node| !self.chosen.contains(&node) && Some(node) != excluded);
            let candidates: Vec<NodeId> = others.filter(is_answering).collect();
            for node in ctx.rng.choose_multiple(candidates, NEIGHBOURS - working.len()) {
                self.add_neighbour(ctx, node);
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
    /// already answer over a direct link are added, so suspicion causes no dialling.
    fn add_neighbours_for_suspects(&mut self, ctx: &mut Context, peers: &Peers) {
        let is_healthy = |&node: &NodeId| peers.is_healthy(ctx, node);
        let wanted = NEIGHBOURS.saturating_sub(self.chosen.iter().copied().filter(is_healthy).count());
        if wanted > 0 && !self.is_joining() {
            let is_eligible = |node: &NodeId| !self.chosen.contains(node) && peers.status(*node) == MemberStatus::Alive;
            let candidates = peers.detector.answering_direct_nodes().filter(is_healthy).filter(is_eligible);
            candidates.take(wanted).collect::<Vec<_>>().into_iter().for_each(|node| self.add_neighbour(ctx, node));
        }
    }

    /// Lets the next update go to the neighbours without waiting for the interval.
    pub fn send_without_delay(&mut self) {
        self.quiet_until = Time(0);
    }

    pub fn due_at(&self, now: Time, membership: &Membership) -> Option<Time> {
        match membership.last_change() {
            last_change if self.all_told_up_to == Some(last_change) => None,
            last_change if self.subscribers_told_up_to < last_change => Some(now),
            _ => Some(self.quiet_until.max(now)),
        }
    }

    pub fn send(&mut self, ctx: &mut Context, membership: &Membership) {
        let last_change = membership.last_change();
        if self.all_told_up_to == Some(last_change) {
            return;
        }
        let subscribers_are_behind = mem::replace(&mut self.subscribers_told_up_to, last_change) < last_change;
        let may_tell_neighbours = ctx.now() >= self.quiet_until;
        if may_tell_neighbours {
            (self.all_told_up_to, self.quiet_until) = (Some(last_change), ctx.now() + GOSSIP_INTERVAL);
        } else if !subscribers_are_behind {
            return;
        }
        for (&listener, cursor) in self.cursors.iter_mut().filter(|(_, cursor)| **cursor < last_change) {
            match listener {
                // A neighbour that has left the membership keeps its cursor, and is brought up to date if it returns.
                Endpoint::Node(node) if !may_tell_neighbours || membership.member_state(node).is_none() => continue,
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
