//! Being a crossing (`ways`): passing parcels on to a node of our row or column, and watching it for those who send them.

use std::mem;
use std::time::Duration;

use super::{Effect, Node};
use crate::Map;
use crate::frame::{Frame, Parcel};
use crate::ids::NodeId;
use crate::time::Time;

/// Longer than the gap between the probes of a sender that relies on us.
const WATCH_FOR: Duration = Duration::from_secs(5);
/// Most packets are bare acknowledgements and probes. Held this long, those of many senders share one write.
const HOLD_BARE_FOR: Duration = Duration::from_millis(50);

#[derive(Debug, Default)]
pub(super) struct Transit {
    /// For each node that we pass parcels to: who has sent them, and when last.
    senders: Map<NodeId, Map<NodeId, Time>>,
    held: Vec<(NodeId, Parcel)>,
    release_at: Option<Time>,
}

impl Node {
    pub(super) fn pass_on(&mut self, sender: NodeId, node: NodeId, parcel: Parcel) {
        self.transit.senders.entry(node).or_default().insert(sender, self.now);
        // A bare packet that is overtaken shows no gap, so it may come late.
        if matches!(&parcel, Parcel::Packet(packet) if packet.messages.is_none() && !packet.signals.resend) {
            self.transit.release_at.get_or_insert(self.now + HOLD_BARE_FOR);
            self.transit.held.push((node, parcel));
        } else {
            self.send_directly(node, parcel.into());
        }
    }

    /// Returns when to look again.
    pub(super) fn release_held_parcels(&mut self) -> Option<Time> {
        if self.transit.release_at.take_if(|at| *at <= self.now).is_some() {
            for (node, parcel) in mem::take(&mut self.transit.held) {
                self.send_directly(node, parcel.into());
            }
        }
        self.transit.release_at
    }

    /// Senders take our silence to mean that all is well. If our word is lost, their next parcel has it repeated.
    pub(super) fn tend_transit(&mut self) {
        let mut all = mem::take(&mut self.transit.senders);
        all.retain(|&node, senders| {
            if self.is_addressable(node) && !self.liveness.is_late(self.now, node.into()) {
                self.keep_direct(node);
                self.liveness.watch(self.now, node.into());
                senders.retain(|_, at| self.now - *at < WATCH_FOR);
            } else {
                let no_way = |(sender, _): (NodeId, _)| Effect::Send { link: sender.into(), frame: Frame::NoWay(node) };
                self.effects.extend(senders.drain().filter(|(it, _)| !self.post.is_dead((*it).into())).map(no_way));
            }
            !senders.is_empty()
        });
        self.transit.senders = all;
    }
}
