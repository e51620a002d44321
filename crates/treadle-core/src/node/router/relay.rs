//! Watches the nodes to which this node relays frames, on behalf of the nodes that send those frames.
//!
//! A sender exchanges no heartbeats with a node that it reaches through a relay. It assumes that the relay can reach
//! the node until the relay says otherwise.

use std::mem;

use super::route_table::RouteTable;
use crate::Map;
use crate::node::cluster::Peers;
use crate::node::context::Context;
use crate::protocol::frame::{Frame, RelayStatus};
use crate::protocol::ids::NodeId;
use crate::protocol::time::Time;
use crate::protocol::timing::{HEARTBEAT_INTERVAL, KEEP_ROUTE_FOR, WATCH_FOR};

/// Every node of a row or a column is a relay, so this many senders at each relay are a large part of the cluster.
const MANY_SENDERS: usize = 3;

#[derive(Debug, Default)]
pub(super) struct RelayMonitor {
    destinations: Map<NodeId, Destination>,
}

#[derive(Debug, Default)]
struct Destination {
    /// The nodes that have sent frames for this destination, and when each last did.
    senders: Map<NodeId, Time>,
    /// The senders were last told that the destination cannot be reached.
    is_blocked: bool,
}

/// Watches the link between a relay and one end. That only steers, since the ends probe each other, so in a crowd a link that
/// is heard needs no probes of its own.
pub(super) fn watch_link(ctx: &Context, peers: &mut Peers, node: NodeId, is_heard: bool) {
    if is_heard { peers.rely_on(ctx, node) } else { peers.watch(ctx, node) }
}

impl RelayMonitor {
    pub fn note_sender(&mut self, now: Time, sender: NodeId, destination: NodeId) {
        self.destinations.entry(destination).or_default().senders.insert(sender, now);
    }

    /// Returns the status frames to send, each with its addressee. A change of status goes to every sender. A blockage
    /// is also repeated to each sender that goes on sending.
    pub fn tick(
        &mut self,
        ctx: &Context,
        peers: &mut Peers,
        routes: &mut RouteTable,
        has_heard: impl Fn(NodeId) -> bool,
    ) -> Vec<(NodeId, Frame)> {
        let (now, mut frames) = (ctx.now(), Vec::new());
        self.destinations.retain(|&node, destination| {
            let is_addressable = peers.is_addressable(ctx, node);
            if is_addressable {
                routes.keep_direct(now, node);
                watch_link(ctx, peers, node, has_heard(node));
            }
            let is_blocked =
                !is_addressable || peers.detector().is_late(now, node) || peers.detector().is_on_fallback_path(node);
            let has_changed = mem::replace(&mut destination.is_blocked, is_blocked) != is_blocked;
            let affects_many = destination.senders.len() >= MANY_SENDERS;
            let status = if is_blocked { RelayStatus::Blocked { affects_many } } else { RelayStatus::Open };
            for (&sender, &sent_at) in &destination.senders {
                if has_changed || (is_blocked && now - sent_at <= HEARTBEAT_INTERVAL) {
                    frames.push((sender, Frame::RelayStatus { node, status }));
                }
            }
            let kept_for = if is_blocked { KEEP_ROUTE_FOR } else { WATCH_FOR };
            destination.senders.retain(|_, sent_at| now - *sent_at < kept_for);
            !destination.senders.is_empty()
        });
        frames
    }
}
