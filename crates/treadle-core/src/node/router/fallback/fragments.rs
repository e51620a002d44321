//! Cuts a large frame into fragments at the first node of a fallback path, and joins them at the last.
//!
//! A frame that has lost a fragment is dropped whole, and its channel sends it again.

use crate::Map;
use crate::protocol::frame::{Fragment, Lane, RoutedFrame};
use crate::protocol::ids::NodeId;
use crate::protocol::portion::{Joined, PartialValue, Portion};
use crate::protocol::scale::Scale;
use crate::protocol::time::Time;
use crate::protocol::timing::KEEP_ROUTE_FOR;
use crate::protocol::wire::{Allocator, ON_THE_HEAP};

/// Returns the fragments of a frame, in order. `serial` must be higher than that of any earlier frame of this node.
pub(super) fn cut(frame: &RoutedFrame, serial: u64) -> Vec<Fragment> {
    let fragment = |(index, portion)| Fragment { lane: frame.lane(), serial, index, portion, completed_bytes: 0 };
    let mut fragments: Vec<Fragment> = (0..).zip(Portion::cut(frame, Scale::default())).map(fragment).collect();
    fragments.last_mut().expect("an encoding has a head").completed_bytes = frame.weight() as u64;
    fragments
}

/// The frames that have partly arrived, at most one for each sender and lane.
#[derive(Debug)]
pub(super) struct Reassembly {
    allocator: Allocator,
    partial: Map<(NodeId, Lane), PartialFrame>,
}

#[derive(Debug)]
struct PartialFrame {
    serial: u64,
    next_index: u64,
    grown_at: Time,
    value: PartialValue,
}

impl Default for Reassembly {
    fn default() -> Self {
        Self { allocator: ON_THE_HEAP, partial: Map::default() }
    }
}

impl Reassembly {
    pub fn set_allocator(&mut self, allocator: Allocator) {
        self.allocator = allocator;
    }

    /// Returns the frame that this fragment completes, if it completes one.
    pub fn add(&mut self, now: Time, sender: NodeId, fragment: Fragment) -> Option<RoutedFrame> {
        let Fragment { lane, serial, index, portion, .. } = fragment;
        // Fragments that took an old path may arrive among those of a later frame.
        if self.partial.get(&(sender, lane)).is_some_and(|frame| frame.serial > serial) {
            return None;
        }
        let so_far = self.partial.remove(&(sender, lane)).filter(|frame| frame.serial == serial);
        let (next_index, value) = so_far.map(|frame| (frame.next_index, frame.value)).unwrap_or_default();
        if next_index != index {
            return None;
        }
        match value.add(portion, self.allocator)? {
            Joined::Whole(frame) => Some(frame),
            Joined::Partly(value) => {
                self.partial
                    .insert((sender, lane), PartialFrame { serial, next_index: index + 1, grown_at: now, value });
                None
            }
        }
    }

    /// Call this when the preferred path to a node is back, because the node will send its frames again over that path.
    pub fn forget(&mut self, sender: NodeId) {
        self.partial.retain(|(node, _), _| *node != sender);
    }

    /// Drops the frames whose senders have gone away, or have moved to another path.
    pub fn tick(&mut self, now: Time) {
        self.partial.retain(|_, frame| now - frame.grown_at < KEEP_ROUTE_FOR);
    }

    pub fn is_empty(&self) -> bool {
        self.partial.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::protocol::frame::Packet;
    use crate::protocol::message::{FetchStatus, Message, NodeToNode, RequestId};
    use crate::protocol::portion::PORTION_BYTES;
    use crate::protocol::wire::{self, Blobs};

    fn sender() -> NodeId {
        NodeId::from_bits(1)
    }

    fn frame() -> RoutedFrame {
        let piece = |len: usize| (0..len).map(|at| (at % 251) as u8).collect();
        let pieces = Blobs([0, 5, 3 * PORTION_BYTES + 1, 9000, PORTION_BYTES, 2 * PORTION_BYTES, 7].map(piece).into());
        let message = Message::NodeToNode(NodeToNode::Fetched { id: RequestId(0), pieces, status: FetchStatus::Whole });
        let (from, to, messages) = (sender().into(), sender().into(), Some(Arc::new(vec![message])));
        let flags = Default::default();
        RoutedFrame::Packet(Packet { from, to, lane: Lane::Bulk, sequence: 0, acknowledged: 0, flags, messages })
    }

    /// Returns how many frames the fragments make. Each must be exact.
    fn joined(reassembly: &mut Reassembly, fragments: impl IntoIterator<Item = Fragment>) -> usize {
        let over_a_link = |fragment| wire::from_bytes(&wire::to_bytes(&fragment)).unwrap();
        let frames = fragments.into_iter().filter_map(|it| reassembly.add(Time(0), sender(), over_a_link(it)));
        frames.inspect(|joined| assert!(wire::to_bytes(joined) == wire::to_bytes(&frame()))).count()
    }

    #[test]
    fn a_frame_that_lacks_any_fragment_is_dropped_and_the_next_is_joined() {
        let mut reassembly = Reassembly::default();
        for lost in 0..cut(&frame(), 0).len() {
            let [mut first, second] = [0, 1].map(|nth| cut(&frame(), 2 * lost as u64 + nth));
            first.remove(lost);
            assert_eq!([joined(&mut reassembly, first), joined(&mut reassembly, second)], [0, 1]);
        }
        assert!(reassembly.is_empty());
    }

    #[test]
    fn the_fragments_of_an_old_path_do_not_spoil_a_later_frame() {
        let (mut reassembly, [old, new]) = (Reassembly::default(), [0, 1].map(|serial| cut(&frame(), serial)));
        assert_eq!(joined(&mut reassembly, new.into_iter().zip(old).flat_map(<[_; 2]>::from)), 1);
    }

    #[test]
    fn an_abandoned_frame_is_freed() {
        let mut reassembly = Reassembly::default();
        joined(&mut reassembly, cut(&frame(), 0).into_iter().take(2));
        reassembly.tick(Time(0) + KEEP_ROUTE_FOR);
        assert!(reassembly.is_empty());
    }
}
