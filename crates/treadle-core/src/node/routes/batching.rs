//! Batching the small frames that pass through relays, so that their cost grows with links and not with pairs of nodes.
//!
//! A node may have channels to hundreds of far parties, and may watch as many far nodes, over a few dozen links. Frames
//! that carry no messages are held briefly, so that many share one write. Nothing is dropped, and nothing is held for
//! longer than a tick.

use std::mem;
use std::time::Duration;

use crate::Map;
use crate::frame::{Frame, Parcel, Probe};
use crate::ids::NodeId;
use crate::node::Node;
use crate::time::Time;

/// Held this long, the acknowledgements of many channels share one write.
const HOLD_FOR: Duration = Duration::from_millis(100);

#[derive(Debug, Default)]
pub(crate) struct Batcher {
    held: Vec<(NodeId, Frame)>,
    release_at: Option<Time>,
    /// The failure detector's probes and replies, by the link that they leave on at the next tick.
    probes: Map<NodeId, Vec<Probe>>,
}

impl Batcher {
    pub fn add_probe(&mut self, link: NodeId, probe: Probe) {
        self.probes.entry(link).or_default().push(probe);
    }

    pub fn has_probes(&self) -> bool {
        !self.probes.is_empty()
    }

    pub fn take_probes(&mut self) -> Map<NodeId, Vec<Probe>> {
        mem::take(&mut self.probes)
    }
}

impl Node {
    /// Sends a parcel over one hop of a relayed route. A packet with no messages shows no gap in its channel if it is
    /// overtaken, so it may be held.
    pub(super) fn send_hop(&mut self, link: NodeId, parcel: Parcel, wrap: impl FnOnce(Parcel) -> Frame) {
        if matches!(&parcel, Parcel::Packet(packet) if packet.messages.is_none() && !packet.signals.resend) {
            self.batcher.release_at.get_or_insert(self.now + HOLD_FOR);
            self.batcher.held.push((link, wrap(parcel)));
        } else {
            self.send_directly(link, wrap(parcel));
        }
    }

    /// Returns when to look again.
    pub(crate) fn release_held_frames(&mut self) -> Option<Time> {
        if self.batcher.release_at.take_if(|at| *at <= self.now).is_some() {
            mem::take(&mut self.batcher.held).into_iter().for_each(|(link, frame)| self.send_directly(link, frame));
        }
        self.batcher.release_at
    }
}
