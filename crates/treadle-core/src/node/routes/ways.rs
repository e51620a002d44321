//! The way to another node: a link of its own, or through a crossing of the grid.
//!
//! A driver deals with every node that it uses, and borrowers with every owner. In a large cluster a link and a
//! heartbeat for each such pair would swamp a small machine. So what processes say to a far node goes through the node
//! where our row meets its column (`transit`), over the links that the grid has anyway. Channels are end to end, so a
//! change of way costs at most a resend.

use std::mem;
use std::time::Duration;

use super::layout::Crossings;
use crate::node::Node;
use crate::protocol::frame::{Frame, Packet, RelayStatus, RoutedFrame};
use crate::protocol::ids::{Endpoint, NodeId};
use crate::protocol::member::{Health, MemberStatus};
use crate::protocol::message::Message;
use crate::protocol::time::Time;
use crate::protocol::timing::{DIAL_DIRECTLY_AFTER, DIAL_MANY_DIRECTLY_AFTER, KEEP_ROUTE_FOR, SUSPECT_AFTER, TICK};
use crate::{Map, Set};

/// A pair that sends about half of this in every tick is worth a link. A packet counts as its bytes and some more.
const BUSY_LOAD: usize = 8 << 20;
const PACKET_LOAD: usize = 64 << 10;
/// This much is worth a link at once.
const LARGE_READ_BYTES: usize = 1 << 20;

#[derive(Debug, Default)]
pub(crate) struct Ways {
    routes: Map<NodeId, Route>,
    /// Those for whom we have lacked a crossing since the last tick. The way back is most likely blocked too.
    to_warn: Set<NodeId>,
}

#[derive(Debug, Default)]
struct Route {
    used_at: Time,
    direct_until: Time,
    /// What was lately sent through a crossing. It halves at each tick.
    load: usize,
    /// The crossings that have said that they cannot reach it, and when.
    blocked: Vec<(NodeId, Time)>,
    /// Many others were trying to reach it through the last of those.
    is_popular: bool,
    stranded: Option<Stranded>,
    /// The crossing by which its last messages came, unless we have since told it that ours go by a link.
    heard_through: Option<NodeId>,
}

/// A spell with no crossing to use.
#[derive(Debug)]
struct Stranded {
    since: Time,
    last: Time,
    has_dialled: bool,
}

impl Ways {
    fn route(&mut self, now: Time, node: NodeId) -> &mut Route {
        let route = self.routes.entry(node).or_default();
        route.used_at = now;
        route
    }

    pub fn add_load(&mut self, now: Time, node: NodeId, bytes: usize) {
        let route = self.route(now, node);
        route.load += PACKET_LOAD + bytes;
        if route.load > BUSY_LOAD {
            route.direct_until = now + KEEP_ROUTE_FOR;
        }
    }

    /// Whether a crossing has lately failed to reach it. The other may not have had time to notice.
    pub fn is_in_doubt(&self, node: NodeId) -> bool {
        self.routes.get(&node).is_some_and(|route| !route.blocked.is_empty())
    }
}

impl Node {
    /// For a node that this one has business with itself, such as copies or gossip. A newcomer has that before it
    /// knows how large the cluster is.
    pub(crate) fn keep_direct(&mut self, node: NodeId) {
        self.ways.route(self.now, node).direct_until = self.now + KEEP_ROUTE_FOR;
    }

    /// For each packet between this node and `peer`. Small reads are no reason for a link: a task that wants a piece
    /// from each of hundreds would have its node dial them all, and be dialled and probed by them all.
    pub(super) fn note_business(&mut self, peer: Endpoint, packet: &Packet) {
        let (Endpoint::Node(node), Some(messages)) = (peer, &packet.messages) else { return };
        if !messages.iter().all(Message::may_be_relayed) || packet.weight() >= LARGE_READ_BYTES {
            self.keep_direct(node);
        }
        // If our link to it is cut, it must meet the cut too, and not wait while a crossing says that we are well.
        let route = self.ways.route(self.now, node);
        if let Some(crossing) = route.heard_through.take_if(|_| self.now < route.direct_until) {
            let routed_frame = RoutedFrame::UseDirectLink { from: self.me.id, to: node };
            self.send_directly(crossing, Frame::Relay { node, routed_frame, interval: Duration::ZERO });
        }
    }

    pub(super) fn note_way_in(&mut self, link: Endpoint, packet: &Packet) {
        if let (Endpoint::Node(link), Endpoint::Node(node), Some(_)) = (link, packet.from, &packet.messages) {
            self.ways.route(self.now, node).heard_through = (link != node).then_some(link);
        }
    }

    /// The node to send through, or `None` to use a link to `node` itself.
    pub(crate) fn crossing_to(&mut self, node: NodeId) -> Option<NodeId> {
        let now = self.now;
        if !self.has_crossings()
            || node.machine() == self.me.id.machine()
            || now < self.ways.route(now, node).direct_until
        {
            return None;
        }
        let crossings = Some(self.layout(TICK).crossings(node)).filter(|crossings| !crossings.is_empty())?;
        let chosen = self.choose_crossing(node, crossings);
        match chosen {
            // If the layout changed, it would need a crossing of its own while we still watch it, and so would that one.
            Some(crossing) => self.keep_direct(crossing),
            None => _ = self.ways.to_warn.insert(node),
        }
        chosen
    }

    /// One that is open, or for a little while one that may open again.
    fn choose_crossing(&mut self, node: NodeId, mut crossings: Crossings) -> Option<NodeId> {
        let now = self.now;
        crossings.retain(|&mut it| {
            self.membership.status(it) == MemberStatus::Alive && self.liveness.is_worth_waiting_for(now, it.into())
        });
        let (first, route) = (*crossings.first()?, self.ways.route(now, node));
        let is_blocked = |crossing: NodeId| route.blocked.iter().any(|(it, _)| *it == crossing);
        let open = crossings.into_iter().find(|&it| !is_blocked(it) && !self.liveness.is_late(now, it));
        if open.is_some() {
            // Short spells must not add up. A long one outlasts this, for we may only have forgotten that it is blocked.
            route.stranded.take_if(|stranded| !stranded.has_dialled);
            return open;
        }
        let stranded = route.stranded.get_or_insert(Stranded { since: now, last: now, has_dialled: false });
        let in_a_crowd = route.is_popular || self.liveness.is_congested();
        stranded.last = now;
        stranded.has_dialled =
            now - stranded.since >= if in_a_crowd { DIAL_MANY_DIRECTLY_AFTER } else { DIAL_DIRECTLY_AFTER };
        (!stranded.has_dialled).then_some(first)
    }

    pub(super) fn on_relay_status(&mut self, crossing: NodeId, node: NodeId, status: RelayStatus) {
        let route = self.ways.route(self.now, node);
        route.blocked.retain(|(it, _)| *it != crossing);
        match status {
            RelayStatus::Open => route.stranded = None,
            RelayStatus::Blocked { affects_many } => {
                route.blocked.push((crossing, self.now));
                route.is_popular = affects_many;
            }
        }
    }

    pub(crate) fn tend_ways(&mut self) {
        for node in mem::take(&mut self.ways.to_warn) {
            self.send_directly(node, Frame::UseDirectLink { from: self.me.id });
        }
        let now = self.now;
        self.ways.routes.retain(|&node, route| {
            route.load /= 2;
            route.blocked.retain(|(_, at)| now - *at < KEEP_ROUTE_FOR);
            route.stranded.take_if(|stranded| now - stranded.last > DIAL_MANY_DIRECTLY_AFTER);
            // Otherwise a node whose link is cut would seem to come back, until we next had business with it.
            // It is not for long, because a node that is slow for having too many links must be able to shed them.
            if now < route.direct_until && self.liveness.health(node.into()) != Health::Healthy {
                route.direct_until = route.direct_until.max(now + SUSPECT_AFTER);
            }
            now - route.used_at < KEEP_ROUTE_FOR
        });
    }
}
