//! Being a crossing (`ways`): passing parcels on to a node of our row or column, and watching it for those who send them.

use std::mem;
use std::time::Duration;

use crate::Map;
use crate::node::Node;
use crate::protocol::frame::{Frame, RelayStatus, RoutedFrame};
use crate::protocol::ids::{Endpoint, NodeId};
use crate::protocol::time::Time;
use crate::protocol::timing::{HEARTBEAT_INTERVAL, KEEP_ROUTE_FOR, WATCH_FOR};

/// A row or a column has a crossing in every node, so this many senders at each are a good part of the cluster.
const POPULAR_FROM: usize = 3;

#[derive(Debug, Default)]
pub(crate) struct Transit {
    onward: Map<NodeId, Onward>,
}

/// The way on to one node.
#[derive(Debug, Default)]
struct Onward {
    /// Who has sent parcels for it, and when last.
    senders: Map<NodeId, Time>,
    is_blocked: bool,
}

impl Transit {
    /// `sender` relies on us to reach `node`, so it is told when we cannot.
    pub fn note_sender(&mut self, now: Time, sender: NodeId, node: NodeId) {
        self.onward.entry(node).or_default().senders.insert(sender, now);
    }
}

impl Node {
    pub(super) fn pass_on(&mut self, sender: NodeId, node: NodeId, routed_frame: RoutedFrame, interval: Duration) {
        self.transit.note_sender(self.now, sender, node);
        if let Some(Endpoint::Owner(process)) = routed_frame.sender() {
            self.fan_out.note_asked(self.now, process, interval);
        }
        let onward_interval = self.fan_out.interval_to(routed_frame.addressee());
        self.send_hop(node, routed_frame, onward_interval, Frame::from);
    }

    pub(crate) fn tend_transit(&mut self) {
        let mut all = mem::take(&mut self.transit.onward);
        all.retain(|&node, onward| {
            self.tell_senders_of(node, onward);
            let kept_for = if onward.is_blocked { KEEP_ROUTE_FOR } else { WATCH_FOR };
            onward.senders.retain(|_, at| self.now - *at < kept_for);
            !onward.senders.is_empty()
        });
        self.transit.onward = all;
    }

    /// They take our silence to mean that nothing has changed. One that goes on sending has bad news repeated.
    fn tell_senders_of(&mut self, node: NodeId, onward: &mut Onward) {
        if self.is_addressable(node) {
            self.keep_direct(node);
            self.liveness.watch(self.now, node.into());
        }
        let is_blocked = !self.is_addressable(node) || self.liveness.is_late(self.now, node);
        let is_news = mem::replace(&mut onward.is_blocked, is_blocked) != is_blocked;
        let status = if is_blocked {
            RelayStatus::Blocked { affects_many: onward.senders.len() >= POPULAR_FROM }
        } else {
            RelayStatus::Open
        };
        for (&sender, &at) in &onward.senders {
            if is_news || (is_blocked && self.now - at <= HEARTBEAT_INTERVAL) {
                self.send_directly(sender, Frame::RelayStatus { node, status });
            }
        }
    }
}
