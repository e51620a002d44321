//! Batches the small frames that pass through relays, so that their cost grows with the number of links and not with
//! the number of pairs of nodes.
//!
//! A node may have channels to hundreds of far endpoints, and may watch as many far nodes, over a few dozen links. Two
//! kinds of frame are held briefly so that many share one write: frames that carry no messages, and the frames of a
//! process that talks to many endpoints at once (`fan_out`). The frames that are held for a link leave ahead of any
//! frame that cannot wait, so they keep their order and cost no write of their own. No frame is held for longer than a
//! tick.

use std::mem;
use std::time::Duration;

use crate::Map;
use crate::node::cluster::Peers;
use crate::node::context::Context;
use crate::node::event::Effect;
use crate::protocol::frame::{Frame, Lane, Probe, RoutedFrame};
use crate::protocol::ids::NodeId;
use crate::protocol::time::Time;
use crate::protocol::timing::{HOLD_ACKNOWLEDGEMENTS_FOR, LONGEST_WRITE_INTERVAL};

/// A link for which this many frames or bytes are held is written to at once.
const MOST_HELD_FRAMES: usize = 1024;
const MOST_HELD_BYTES: usize = 1 << 20;

#[derive(Debug, Default)]
pub(super) struct Batcher {
    /// The frames that are held for each link. No batch is empty.
    held: Map<NodeId, HeldFrames>,
    /// No batch is due before this time. It is `None` only if no frame is held.
    next_due: Option<Time>,
    /// When each link's last batch left, for as long as that can delay the link's next batch.
    released_at: Map<NodeId, Time>,
    /// The failure detector's probes and replies, by the link that they will leave on at the next tick.
    probes: Map<NodeId, Vec<Probe>>,
}

#[derive(Debug)]
struct HeldFrames {
    frames: Vec<Frame>,
    bytes: usize,
    due: Time,
}

impl Batcher {
    /// Sends a frame over one hop of its route. A packet with messages may wait until `interval` after the link's last
    /// batch. A packet without messages leaves no gap in its channel if it is overtaken, so it may wait on either lane.
    pub fn send(
        &mut self,
        ctx: &mut Context,
        peers: &Peers,
        link: NodeId,
        routed_frame: RoutedFrame,
        interval: Duration,
        wrap: impl FnOnce(RoutedFrame) -> Frame,
    ) {
        let due = match &routed_frame {
            RoutedFrame::Packet(packet) if packet.messages.is_none() && !packet.flags.resend => {
                ctx.now() + HOLD_ACKNOWLEDGEMENTS_FOR
            }
            RoutedFrame::Packet(packet) if packet.lane == Lane::Main && !interval.is_zero() => {
                self.next_write(ctx.now(), link, interval)
            }
            _ => return self.send_now(ctx, peers, link, wrap(routed_frame)),
        };
        let bytes = routed_frame.weight();
        self.hold(link, wrap(routed_frame), bytes, due);
    }

    /// Sends a frame at once, behind the frames that are held for the same link and lane.
    pub fn send_now(&mut self, ctx: &mut Context, peers: &Peers, link: NodeId, frame: Frame) {
        if frame.lane() == Lane::Main {
            self.send_batch(ctx, peers, link);
        }
        if peers.is_addressable(ctx, link) {
            ctx.emit(Effect::Send { link: link.into(), frame });
        }
    }

    pub fn next_due(&self) -> Option<Time> {
        self.next_due
    }

    pub fn send_due_batches(&mut self, ctx: &mut Context, peers: &Peers) {
        self.due_links(ctx.now()).into_iter().for_each(|link| self.send_batch(ctx, peers, link));
    }

    fn send_batch(&mut self, ctx: &mut Context, peers: &Peers, link: NodeId) {
        let frames = self.release(ctx.now(), link);
        if !frames.is_empty() && peers.is_addressable(ctx, link) {
            frames.into_iter().for_each(|frame| ctx.emit(Effect::Send { link: link.into(), frame }));
        }
    }

    /// Returns when a frame must leave if it may wait until `interval` after the link's last batch. A quiet link delays
    /// nothing.
    fn next_write(&self, now: Time, link: NodeId, interval: Duration) -> Time {
        self.released_at.get(&link).map_or(now, |&at| at + interval)
    }

    fn hold(&mut self, link: NodeId, frame: Frame, bytes: usize, due: Time) {
        let batch = self.held.entry(link).or_insert(HeldFrames { frames: Vec::new(), bytes: 0, due });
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

    /// Returns the links whose batches are due. The caller must release each of those batches.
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

    pub fn send_probes(&mut self, ctx: &mut Context, peers: &Peers) {
        for (link, probes) in mem::take(&mut self.probes) {
            self.send_now(ctx, peers, link, Frame::Probes(probes));
        }
    }

    pub fn check_invariants(&self) {
        for (link, batch) in &self.held {
            assert!(self.next_due.is_some_and(|due| due <= batch.due), "held frames would leave late: for {link:?}");
            assert!(!batch.frames.is_empty(), "an empty batch is held: for {link:?}");
        }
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
