//! Batching the small frames that pass through relays, so that their cost grows with links and not with pairs of nodes.
//!
//! A node may have channels to hundreds of far parties, and may watch as many far nodes, over a few dozen links. Frames
//! are held briefly, so that many share one write: those that carry no messages, and those of a process that deals with
//! many parties at once (`fan_out`). Whatever is held for a link leaves ahead of any frame that cannot wait, so it costs
//! no write of its own and keeps its order. Nothing is dropped, and nothing is held for longer than a tick.

use std::mem;
use std::time::Duration;

use crate::Map;
use crate::node::{Effect, Node};
use crate::protocol::frame::{Frame, Lane, Probe, RoutedFrame};
use crate::protocol::ids::NodeId;
use crate::protocol::time::Time;
use crate::protocol::timing::{HOLD_ACKNOWLEDGEMENTS_FOR, LONGEST_WRITE_INTERVAL};

/// A link that has this much held is written to at once.
const MOST_HELD_FRAMES: usize = 1024;
const MOST_HELD_BYTES: usize = 1 << 20;

#[derive(Debug, Default)]
pub(crate) struct Batcher {
    /// No batch is empty.
    held: Map<NodeId, Batch>,
    /// No batch is due before this. It is `None` only if there is none.
    next_due: Option<Time>,
    /// When each link's last batch left, for as long as that can delay the next.
    released_at: Map<NodeId, Time>,
    /// The failure detector's probes and replies, by the link that they leave on at the next tick.
    probes: Map<NodeId, Vec<Probe>>,
}

#[derive(Debug)]
struct Batch {
    frames: Vec<Frame>,
    bytes: usize,
    due: Time,
}

impl Batcher {
    /// When a frame must leave that may wait for an interval after the link's last batch. A quiet link delays nothing.
    fn next_write(&self, now: Time, link: NodeId, interval: Duration) -> Time {
        self.released_at.get(&link).map_or(now, |&at| at + interval)
    }

    fn hold(&mut self, link: NodeId, frame: Frame, bytes: usize, due: Time) {
        let batch = self.held.entry(link).or_insert(Batch { frames: Vec::new(), bytes: 0, due });
        batch.frames.push(frame);
        batch.bytes += bytes;
        let is_full = batch.frames.len() >= MOST_HELD_FRAMES || batch.bytes >= MOST_HELD_BYTES;
        batch.due = if is_full { Time(0) } else { batch.due.min(due) };
        self.next_due = Some(self.next_due.map_or(batch.due, |next| next.min(batch.due)));
    }

    fn release(&mut self, now: Time, link: NodeId) -> Vec<Frame> {
        let Some(batch) = self.held.remove(&link) else { return Vec::new() };
        self.released_at.insert(link, now);
        batch.frames
    }

    /// The caller must release each of them.
    fn due_links(&mut self, now: Time) -> Vec<NodeId> {
        if self.next_due.is_none_or(|due| due > now) {
            return Vec::new();
        }
        self.next_due = self.held.values().map(|batch| batch.due).filter(|&due| due > now).min();
        self.held.iter().filter(|(_, batch)| batch.due <= now).map(|(&link, _)| link).collect()
    }

    pub fn tick(&mut self, now: Time) {
        self.released_at.retain(|_, at| now - *at < LONGEST_WRITE_INTERVAL);
    }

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
    /// Sends a parcel over one hop of its route, where messages may wait for `interval` after the link's last batch. A
    /// packet with no messages shows no gap in its channel if it is overtaken, so it may wait on either lane.
    pub(super) fn send_hop(
        &mut self,
        link: NodeId,
        routed_frame: RoutedFrame,
        interval: Duration,
        wrap: impl FnOnce(RoutedFrame) -> Frame,
    ) {
        let due = match &routed_frame {
            RoutedFrame::Packet(packet) if packet.messages.is_none() && !packet.flags.resend => {
                self.now + HOLD_ACKNOWLEDGEMENTS_FOR
            }
            RoutedFrame::Packet(packet) if packet.lane == Lane::Main && !interval.is_zero() => {
                self.batcher.next_write(self.now, link, interval)
            }
            _ => return self.send_directly(link, wrap(routed_frame)),
        };
        let bytes = routed_frame.weight();
        self.batcher.hold(link, wrap(routed_frame), bytes, due);
    }

    /// Sends a frame on the link to `node` now.
    pub(crate) fn send_directly(&mut self, node: NodeId, frame: Frame) {
        if frame.lane() == Lane::Main {
            self.release_frames_for(node);
        }
        if self.is_addressable(node) {
            self.effects.push(Effect::Send { link: node.into(), frame });
        }
    }

    fn release_frames_for(&mut self, link: NodeId) {
        let frames = self.batcher.release(self.now, link);
        if !frames.is_empty() && self.is_addressable(link) {
            self.effects.extend(frames.into_iter().map(|frame| Effect::Send { link: link.into(), frame }));
        }
    }

    /// Returns when to look again.
    pub(crate) fn release_held_frames(&mut self) -> Option<Time> {
        self.batcher.due_links(self.now).into_iter().for_each(|link| self.release_frames_for(link));
        self.batcher.next_due
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const INTERVAL: Duration = Duration::from_millis(40);

    #[test]
    fn a_busy_link_is_written_to_once_an_interval_and_a_quiet_one_at_once() {
        let (mut batcher, link, mut writes) = (Batcher::default(), NodeId::from_bits(1), Vec::new());
        for millis in (0..=120).chain([500]) {
            let now = Time(0) + Duration::from_millis(millis);
            batcher.hold(link, Frame::Ping, 0, batcher.next_write(now, link, INTERVAL));
            writes.extend(batcher.due_links(now).into_iter().map(|link| (millis, batcher.release(now, link).len())));
        }
        assert_eq!(writes, [(0, 1), (40, 40), (80, 40), (120, 40), (500, 1)]);
        assert_eq!(batcher.next_due, None);
    }

    #[test]
    fn a_full_batch_is_due_at_once_and_leaves_other_links_waiting() {
        let (mut batcher, [full, other], later) =
            (Batcher::default(), [1, 2].map(NodeId::from_bits), Time(1) + INTERVAL);
        batcher.hold(other, Frame::Ping, 0, later);
        batcher.hold(full, Frame::Ping, MOST_HELD_BYTES, later);
        assert_eq!(batcher.due_links(Time(1)), [full]);
        assert_eq!(batcher.next_due, Some(later));
    }
}
