//! Chooses how to reach another node: over a direct link, or through a relay in the grid.
//!
//! A driver talks to every node that it uses, and a borrower talks to every owner. In a large cluster, a link and a
//! heartbeat for each such pair would overload a small machine. So packets between a process and a far node go through
//! the node where this node's row meets that node's column, over links that the grid has anyway. Channels run from end
//! to end, so a change of route costs at most a retransmission.

use std::mem;

use crate::node::cluster::{Peers, Relays};
use crate::node::context::Context;
use crate::protocol::frame::{Packet, RelayStatus};
use crate::protocol::ids::NodeId;
use crate::protocol::member::{Health, MemberStatus};
use crate::protocol::message::Message;
use crate::protocol::time::Time;
use crate::protocol::timing::{DIAL_DIRECTLY_AFTER, DIAL_MANY_DIRECTLY_AFTER, KEEP_ROUTE_FOR, SUSPECT_AFTER, TICK};
use crate::{Map, Set};

/// A pair of nodes whose load reaches this gets a direct link. That takes about half of this load in every tick.
const DIRECT_LINK_LOAD: usize = 8 << 20;
/// Each relayed packet adds this much to the load, on top of its bytes.
const PACKET_LOAD: usize = 64 << 10;
/// A single packet of this size between two nodes gets them a direct link at once.
const LARGE_PACKET_BYTES: usize = 1 << 20;

#[derive(Debug, Default)]
pub(super) struct RouteTable {
    routes: Map<NodeId, Route>,
    /// The nodes for which no relay has been usable since the last tick. Their route to this node is most likely
    /// blocked too, so they are asked to use a direct link.
    lacked_a_relay: Set<NodeId>,
}

#[derive(Debug, Default)]
struct Route {
    used_at: Time,
    /// No relay is used before this time.
    direct_until: Time,
    /// How much has lately been sent through a relay. It halves at each tick.
    load: usize,
    /// The relays that have said that they cannot reach the node, and when each said so.
    blocked_relays: Vec<(NodeId, Time)>,
    /// The last relay to be blocked said that many other senders were trying to reach the node.
    blockage_affects_many: bool,
    outage: Option<RelayOutage>,
    /// The relay through which the node's last messages came. It is cleared when the node is asked to use a direct
    /// link.
    arrived_through: Option<NodeId>,
}

/// A period in which none of the relays to a node was usable.
#[derive(Debug)]
struct RelayOutage {
    since: Time,
    /// When a frame last found no usable relay.
    last_seen: Time,
    /// The outage has lasted long enough for the node to be dialled directly.
    has_dialled: bool,
}

impl RouteTable {
    fn route(&mut self, now: Time, node: NodeId) -> &mut Route {
        let route = self.routes.entry(node).or_default();
        route.used_at = now;
        route
    }

    /// This is recorded even while the cluster seems small, because a joining node does not yet know the cluster's
    /// size.
    pub fn keep_direct(&mut self, now: Time, node: NodeId) {
        self.route(now, node).direct_until = now + KEEP_ROUTE_FOR;
    }

    pub fn add_relayed_load(&mut self, now: Time, node: NodeId, bytes: usize) {
        let route = self.route(now, node);
        route.load += PACKET_LOAD + bytes;
        if route.load > DIRECT_LINK_LOAD {
            route.direct_until = now + KEEP_ROUTE_FOR;
        }
    }

    /// Returns whether some relay has lately failed to reach the node. The other relay may not have had time to notice.
    pub fn has_blocked_relay(&self, node: NodeId) -> bool {
        self.routes.get(&node).is_some_and(|route| !route.blocked_relays.is_empty())
    }

    pub fn note_arrival(&mut self, now: Time, sender: NodeId, link: NodeId) {
        self.route(now, sender).arrived_through = (link != sender).then_some(link);
    }

    /// Call this for each packet between this node itself and `node`. Most such packets earn a direct link. Small
    /// fetches do not, because a task that reads one piece from each of hundreds of nodes would have its node dial them
    /// all.
    ///
    /// Returns a relay if `node` still sends through that relay while this node sends directly. `node` must then be
    /// asked to use the direct link too. If that link is broken, both ends must notice, and `node` would not while a
    /// relay reports that this node is well.
    pub fn note_own_traffic(&mut self, now: Time, node: NodeId, packet: &Packet) -> Option<NodeId> {
        if !packet.messages.as_ref()?.iter().all(Message::may_be_relayed) || packet.weight() >= LARGE_PACKET_BYTES {
            self.keep_direct(now, node);
        }
        let route = self.route(now, node);
        route.arrived_through.take_if(|_| now < route.direct_until)
    }

    /// Returns the relay to send through, or `None` to use a direct link to `node`.
    pub fn relay_to(&mut self, ctx: &Context, peers: &mut Peers, node: NodeId) -> Option<NodeId> {
        let now = ctx.now();
        if !peers.uses_relays() || ctx.is_on_this_machine(node) || now < self.route(now, node).direct_until {
            return None;
        }
        let relays = Some(peers.grid(ctx, TICK).relays_to(node)).filter(|relays| !relays.is_empty())?;
        let chosen = self.choose_relay(now, peers, node, relays);
        match chosen {
            // The relay is pinned to a direct link. After a change of the grid it could otherwise need a relay of its
            // own, and that relay another.
            Some(relay) => self.keep_direct(now, relay),
            None => _ = self.lacked_a_relay.insert(node),
        }
        chosen
    }

    /// Chooses an open relay. If none is open, it stays with a blocked relay for a while, since that relay may open
    /// again.
    fn choose_relay(&mut self, now: Time, peers: &Peers, node: NodeId, mut relays: Relays) -> Option<NodeId> {
        let detector = peers.detector();
        relays.retain(|&mut relay| {
            peers.status(relay) == MemberStatus::Alive && detector.is_worth_waiting_for(now, relay.into())
        });
        let (first, route) = (*relays.first()?, self.route(now, node));
        let is_blocked = |relay: NodeId| route.blocked_relays.iter().any(|(blocked, _)| *blocked == relay);
        let open = relays.into_iter().find(|&relay| !is_blocked(relay) && !detector.is_late(now, relay));
        if open.is_some() {
            // A short outage is forgotten here, so that several short ones do not add up to a long one. A long outage
            // is kept, because the relay may seem open only because its last report has expired.
            route.outage.take_if(|outage| !outage.has_dialled);
            return open;
        }
        let outage = route.outage.get_or_insert(RelayOutage { since: now, last_seen: now, has_dialled: false });
        let many_would_dial = route.blockage_affects_many || detector.is_congested();
        outage.last_seen = now;
        outage.has_dialled =
            now - outage.since >= if many_would_dial { DIAL_MANY_DIRECTLY_AFTER } else { DIAL_DIRECTLY_AFTER };
        (!outage.has_dialled).then_some(first)
    }

    pub fn on_relay_status(&mut self, now: Time, relay: NodeId, node: NodeId, status: RelayStatus) {
        let route = self.route(now, node);
        route.blocked_relays.retain(|(blocked, _)| *blocked != relay);
        match status {
            RelayStatus::Open => route.outage = None,
            RelayStatus::Blocked { affects_many } => {
                route.blocked_relays.push((relay, now));
                route.blockage_affects_many = affects_many;
            }
        }
    }

    /// Ages the routes, and returns the nodes that should be asked to use a direct link.
    pub fn tick(&mut self, ctx: &Context, peers: &Peers) -> Set<NodeId> {
        let now = ctx.now();
        self.routes.retain(|&node, route| {
            route.load /= 2;
            route.blocked_relays.retain(|(_, at)| now - *at < KEEP_ROUTE_FOR);
            route.outage.take_if(|outage| now - outage.last_seen > DIAL_MANY_DIRECTLY_AFTER);
            // A direct route is kept while its node is unhealthy. Otherwise a node whose link is broken would seem to
            // recover through a relay, until the next packet that needs the link. The extension is short, because a
            // node that is slow from having too many links must be able to shed them.
            if now < route.direct_until && peers.detector().health(node.into()) != Health::Healthy {
                route.direct_until = route.direct_until.max(now + SUSPECT_AFTER);
            }
            now - route.used_at < KEEP_ROUTE_FOR
        });
        mem::take(&mut self.lacked_a_relay)
    }
}
