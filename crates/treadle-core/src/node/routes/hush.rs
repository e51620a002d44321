//! Keeping down the bare packets between far nodes: acknowledgements, probes and their answers.
//!
//! A node may have channels to hundreds of far parties. When a machine falls behind, each of them begins to probe, and
//! the probes would keep it behind for good. No one prober can see that, but its node hears it from the crossings.

use std::mem;
use std::time::Duration;

use crate::Map;
use crate::frame::{Frame, Lane, Packet, Parcel, Signals};
use crate::ids::{NodeId, Party};
use crate::node::Node;
use crate::time::Time;

/// Held this long, the bare packets of many channels share one write.
const HOLD_FOR: Duration = Duration::from_millis(100);
/// While a crossing says that the way is open, a late answer is much likelier than a lost one.
const PROBE_GAP: Duration = Duration::from_millis(2500);

#[derive(Debug, Default)]
pub(crate) struct Hush {
    held: Vec<(NodeId, Frame)>,
    release_at: Option<Time>,
    /// When each was last sent, by the node that it was for.
    probes: Map<NodeId, Map<Probe, Time>>,
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Probe {
    from: Party,
    to: Party,
    lane: Lane,
    crossing: Option<NodeId>,
}

impl Hush {
    /// Whether this only repeats a probe that has lately gone the same way. If it is a new one, it is noted.
    pub fn is_repeat(&mut self, now: Time, crossing: Option<NodeId>, node: NodeId, parcel: &Parcel) -> bool {
        let Some(probe) = bare(parcel).filter(|it| it.signals == Signals { probe: true, ..Signals::default() }) else {
            return false;
        };
        let probe = Probe { from: probe.from, to: probe.to, lane: probe.lane, crossing };
        let sent = self.probes.entry(node).or_default();
        let is_repeat = sent.get(&probe).is_some_and(|&at| now - at < PROBE_GAP);
        if !is_repeat {
            sent.insert(probe, now);
        }
        is_repeat
    }

    /// What was sent to it while a way was blocked may be lost, so the next probes are no repeats.
    pub fn reopen(&mut self, node: NodeId) {
        self.probes.remove(&node);
    }

    pub fn tick(&mut self, now: Time) {
        self.probes.retain(|_, sent| {
            sent.retain(|_, at| now - *at < PROBE_GAP);
            !sent.is_empty()
        });
    }
}

fn bare(parcel: &Parcel) -> Option<&Packet> {
    match parcel {
        Parcel::Packet(packet) if packet.messages.is_none() && !packet.signals.resend => Some(packet),
        _ => None,
    }
}

impl Node {
    /// Sends a parcel over one hop of a crossing. A bare packet that is overtaken shows no gap, so it may come late.
    pub(super) fn send_hop(&mut self, link: NodeId, parcel: Parcel, wrap: impl FnOnce(Parcel) -> Frame) {
        if bare(&parcel).is_some() {
            self.hush.release_at.get_or_insert(self.now + HOLD_FOR);
            self.hush.held.push((link, wrap(parcel)));
        } else {
            self.send_directly(link, wrap(parcel));
        }
    }

    /// Returns when to look again.
    pub(crate) fn release_held_frames(&mut self) -> Option<Time> {
        if self.hush.release_at.take_if(|at| *at <= self.now).is_some() {
            mem::take(&mut self.hush.held).into_iter().for_each(|(link, frame)| self.send_directly(link, frame));
        }
        self.hush.release_at
    }
}
