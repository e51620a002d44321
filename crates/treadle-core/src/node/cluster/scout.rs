//! Finds the few nodes that can still be reached, when none of the nodes that this one deals with answers.
//!
//! A node of a large cluster has links to few others, and may be partitioned from all of those. Dialling every member
//! would be too costly, so the node briefly sends heartbeats to them all. It then keeps a direct link to a few of those
//! that answer, through which the router finds fallback paths to the rest.

use std::mem;

use super::peers::Peers;
use crate::node::context::Context;
use crate::protocol::ids::NodeId;
use crate::protocol::time::Time;
use crate::protocol::timing::{LATE_AFTER, SEARCH_FOR_LOST_NODES_EVERY, SUSPECT_AFTER};

const MOST_FOUND: usize = 3;

#[derive(Debug, Default)]
pub(super) struct Scout {
    /// When the latest sweep began, unless this node has been in touch since.
    swept_at: Option<Time>,
    is_sweeping: bool,
    /// The nodes that answered the latest sweep. They are kept for as long as they may be needed as relays.
    found: Vec<NodeId>,
}

impl Scout {
    /// Returns whether a sweep has just begun or ended.
    pub fn tick(&mut self, ctx: &Context, peers: &Peers) -> bool {
        let (now, detector) = (ctx.now(), &peers.detector);
        let is_troubled = detector.unhealthy().next().is_some() || detector.nodes_on_fallback_paths().next().is_some();
        self.found.retain(|&node| is_troubled && peers.is_addressable(ctx, node));
        if !is_troubled || !is_cut_off(ctx, peers) {
            self.swept_at = None;
        } else if self.swept_at.is_none_or(|at| now - at >= SEARCH_FOR_LOST_NODES_EVERY) {
            self.swept_at = Some(now);
            self.found.clear();
        }
        let is_sweeping = self.swept_at.is_some_and(|at| now - at < SUSPECT_AFTER) && self.found.len() < MOST_FOUND;
        mem::replace(&mut self.is_sweeping, is_sweeping) != is_sweeping
    }

    /// Whether every member is to be sent heartbeats.
    pub fn is_sweeping(&self) -> bool {
        self.is_sweeping
    }

    /// Returns whether the node that has answered a heartbeat is a new find.
    pub fn on_heartbeat(&mut self, ctx: &Context, peers: &Peers, node: NodeId) -> bool {
        let is_new = self.is_sweeping && self.found.len() < MOST_FOUND && !self.found.contains(&node);
        let is_found = is_new && is_elsewhere(ctx, peers)(node);
        self.found.extend(is_found.then_some(node));
        is_found
    }

    pub fn found(&self) -> &[NodeId] {
        &self.found
    }
}

pub(super) fn is_cut_off(ctx: &Context, peers: &Peers) -> bool {
    let is_elsewhere = is_elsewhere(ctx, peers);
    let mut direct = peers.detector.answering_direct_nodes();
    !direct.any(|node| is_elsewhere(node) && peers.silence(ctx, node) <= LATE_AFTER)
}

/// The nodes of one machine are usually cut off together, so they count only in a cluster that has no other machine.
pub(super) fn is_elsewhere(ctx: &Context, peers: &Peers) -> impl Fn(NodeId) -> bool {
    let spans_machines = peers.membership.other_machines() > 0;
    move |node| !(spans_machines && ctx.is_on_this_machine(node))
}
