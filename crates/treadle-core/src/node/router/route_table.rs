//! Chooses the preferred path to another node: a direct link, or a relay in the grid. When that path fails, `fallback`
//! finds another.
//!
//! A driver talks to every node that it uses, and a borrower talks to every owner. In a large cluster, a link and a
//! heartbeat for each such pair would overload a small machine. So packets between a process and a far node go through
//! the node where this node's row meets that node's column, over links that the grid has anyway. Channels run from end
//! to end, so a change of route costs at most a retransmission.

use crate::Map;
use crate::node::cluster::{Peers, Relays};
use crate::node::context::Context;
use crate::protocol::frame::{Packet, RelayStatus, RoutedFrame};
use crate::protocol::ids::NodeId;
use crate::protocol::member::{Health, MemberStatus};
use crate::protocol::message::Message;
use crate::protocol::time::Time;
use crate::protocol::timing::{
    DIAL_DIRECTLY_AFTER, DIAL_MANY_DIRECTLY_AFTER, KEEP_ROUTE_FOR, SUSPECT_AFTER, TICK, WATCH_FOR,
};

/// A pair of nodes whose load reaches this gets a direct link. That takes about half of this load in every tick.
const DIRECT_LINK_LOAD: usize = 8 << 20;
/// Each relayed packet adds this much to the load, on top of its bytes.
const PACKET_LOAD: usize = 64 << 10;
/// A single packet of this size between two nodes gets them a direct link at once.
const LARGE_PACKET_BYTES: usize = 1 << 20;

#[derive(Debug, Default)]
pub(super) struct RouteTable {
    routes: Map<NodeId, Route>,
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
    /// Since when none of the relays has been open, without a break.
    blocked_since: Option<Time>,
    /// When a frame from the node last came through a relay.
    arrived_through_relay_at: Option<Time>,
}

/// How the best of the grid's relays for a node stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum RelayState {
    Open,
    /// The relay is late, or says that it cannot reach the node. It may soon open again.
    Blocked,
    /// This node cannot reach any of the relays.
    Unreachable,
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

    /// A relay of the grid gives no credit, so it is never sent a large frame, whoever that frame is from.
    pub fn keep_direct_if_large(&mut self, now: Time, node: NodeId, frame: &RoutedFrame) {
        if frame.weight() >= LARGE_PACKET_BYTES {
            self.keep_direct(now, node);
        }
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

    pub fn note_arrival_through_relay(&mut self, now: Time, sender: NodeId) {
        self.route(now, sender).arrived_through_relay_at = Some(now);
    }

    /// Call this for each packet that this node itself sends to `node`, or receives over the direct link from `node`.
    /// Most such packets earn a direct link. Small fetches do not, because a task that reads one piece from each of
    /// hundreds of nodes would have its node dial them all.
    pub fn note_own_traffic(&mut self, now: Time, node: NodeId, packet: &Packet) {
        let Some(messages) = &packet.messages else { return };
        if !messages.iter().all(Message::may_be_relayed) || packet.weight() >= LARGE_PACKET_BYTES {
            self.keep_direct(now, node);
        }
    }

    /// Returns the relay of the preferred path, or `None` if that path is a direct link to `node`.
    pub fn use_preferred_path(&mut self, ctx: &Context, peers: &mut Peers, node: NodeId) -> Option<NodeId> {
        let now = ctx.now();
        if !self.may_use_grid(ctx, peers, node) {
            return None;
        }
        peers.grid(ctx, TICK);
        let preferred = self.preferred_relay(ctx, peers, node);
        let blocked_since = &mut self.route(now, node).blocked_since;
        let is_blocked = preferred.is_some_and(|(_, state)| state != RelayState::Open);
        *blocked_since = is_blocked.then(|| blocked_since.unwrap_or(now));
        // The relay is pinned to a direct link. After a change of the grid it could otherwise need a relay of its own,
        // and that relay another.
        preferred.map(|(relay, _)| relay).inspect(|&relay| self.keep_direct(now, relay))
    }

    /// Chooses an open relay if there is one, and otherwise the relay that is likeliest to open again.
    pub fn preferred_relay(&self, ctx: &Context, peers: &Peers, node: NodeId) -> Option<(NodeId, RelayState)> {
        let (now, detector, relays) = (ctx.now(), peers.detector(), self.grid_relays(ctx, peers, node));
        let blocked = self.routes.get(&node).map_or(&[][..], |route| &route.blocked_relays);
        let state_of = |relay: NodeId| {
            if !detector.is_worth_waiting_for(now, relay.into()) || peers.is_partitioned_from(ctx, relay) {
                RelayState::Unreachable
            } else if detector.is_late(now, relay) || blocked.iter().any(|&(other, _)| other == relay) {
                RelayState::Blocked
            } else {
                RelayState::Open
            }
        };
        // An isolated node stays with the relay that it has tried, since the other seems open only for never having been asked.
        let rank = |&(relay, state): &(NodeId, RelayState)| (detector.is_futile_to_try(relay.into()), state as u8);
        relays.into_iter().map(|relay| (relay, state_of(relay))).min_by_key(rank)
    }

    /// Lists the relays that the grid offers for `node`. There are none if a direct link is preferred.
    pub fn grid_relays(&self, ctx: &Context, peers: &Peers, node: NodeId) -> Relays {
        let relays = self.may_use_grid(ctx, peers, node).then(|| peers.latest_grid().relays_to(node));
        relays.into_iter().flatten().filter(|&relay| peers.status(relay) == MemberStatus::Alive).collect()
    }

    fn may_use_grid(&self, ctx: &Context, peers: &Peers, node: NodeId) -> bool {
        peers.uses_relays()
            && !ctx.is_on_this_machine(node)
            && self.routes.get(&node).is_none_or(|route| ctx.now() >= route.direct_until)
    }

    /// Returns whether the relays to `node` have been blocked for so long that the node should be dialled.
    pub fn has_waited_for_relays(&self, ctx: &Context, peers: &Peers, node: NodeId) -> bool {
        self.routes.get(&node).is_some_and(|route| {
            let many_would_dial = route.blockage_affects_many || peers.detector().is_congested();
            let patience = if many_would_dial { DIAL_MANY_DIRECTLY_AFTER } else { DIAL_DIRECTLY_AFTER };
            route.blocked_since.is_some_and(|since| ctx.now() - since >= patience)
        })
    }

    /// Lists the nodes whose paths the failure detector must test, although nothing here may depend on those nodes. One
    /// kind has no open relay. The other kind sends through a relay while this node answers directly, so only this node
    /// can notice that the direct link is broken.
    pub fn nodes_to_watch(&self, now: Time) -> impl Iterator<Item = NodeId> {
        let is_in_doubt = move |route: &Route| {
            let arrives_through_relay = route.arrived_through_relay_at.is_some_and(|at| now - at < WATCH_FOR);
            if now < route.direct_until { arrives_through_relay } else { route.blocked_since.is_some() }
        };
        self.routes.iter().filter(move |(_, route)| is_in_doubt(route)).map(|(&node, _)| node)
    }

    pub fn on_relay_status(&mut self, now: Time, relay: NodeId, node: NodeId, status: RelayStatus) {
        let route = self.route(now, node);
        route.blocked_relays.retain(|(blocked, _)| *blocked != relay);
        match status {
            RelayStatus::Open => route.blocked_since = None,
            RelayStatus::Blocked { affects_many } => {
                route.blocked_relays.push((relay, now));
                route.blockage_affects_many = affects_many;
            }
        }
    }

    /// Ages the routes.
    pub fn tick(&mut self, ctx: &Context, peers: &Peers) {
        let now = ctx.now();
        self.routes.retain(|&node, route| {
            route.load /= 2;
            route.blocked_relays.retain(|(_, at)| now - *at < KEEP_ROUTE_FOR);
            // A direct route is kept while its link does not work. Otherwise a node whose link is broken would seem to
            // recover through a relay, until the next packet that needs the link. The extension is short, because a
            // node that is slow from having too many links must be able to shed them.
            if now < route.direct_until {
                route.blocked_since = None;
                if peers.detector().health(node.into()) != Health::Healthy || peers.detector().is_on_fallback_path(node)
                {
                    route.direct_until = route.direct_until.max(now + SUSPECT_AFTER);
                }
            }
            now - route.used_at < KEEP_ROUTE_FOR
        });
    }
}
