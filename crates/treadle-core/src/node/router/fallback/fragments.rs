//! Cuts a large frame into fragments at the first node of a fallback path, and joins them at the last.
//!
//! A relay takes in a whole frame before it passes that on, and only the two ends have reserved memory for a value. So no
//! frame on a path may be large. Cutting copies nothing, and joining needs the memory of one value.
//!
//! A frame that has lost a fragment is dropped whole, and its channel sends it again.

use std::collections::VecDeque;

use bytes::Bytes;

use crate::Map;
use crate::protocol::frame::{Fragment, Lane, RoutedFrame};
use crate::protocol::ids::NodeId;
use crate::protocol::time::Time;
use crate::protocol::timing::KEEP_ROUTE_FOR;
use crate::protocol::wire::{self, Allocator, Blobs, Buffer};

/// This is below the size for shared memory, so that a relay makes no file for a fragment.
const FRAGMENT_BYTES: usize = 512 << 10;

/// Returns the fragments of a frame, in order. `serial` must be higher than that of any earlier frame of this node.
pub(super) fn cut(frame: &RoutedFrame, serial: u64) -> Vec<Fragment> {
    let wire::Encoded { head, attachments, .. } = wire::encode(frame);
    let mut fragments = Vec::new();
    let buffers = [[Bytes::from(head)].into()].into_iter().chain(attachments);
    let mut room = 0;
    let mut lengths = Vec::new();
    for slices in buffers {
        lengths.push(slices.iter().map(|slice| slice.len() as u64).sum());
        for mut slice in slices {
            while !slice.is_empty() {
                if room == 0 {
                    let (lane, index) = (frame.lane(), fragments.len() as u64);
                    fragments.push(Fragment { lane, serial, index, lengths: Vec::new(), bytes: Blobs::default() });
                    room = FRAGMENT_BYTES;
                }
                let portion = slice.split_to(room.min(slice.len()));
                room -= portion.len();
                fragments.last_mut().expect("there is one with room").bytes.0.push(portion);
            }
        }
    }
    fragments[0].lengths = lengths;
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
    /// The lengths of the buffers that are not complete, beginning with the one that is being filled.
    lengths: VecDeque<u64>,
    filling: Option<(Box<dyn Buffer>, usize)>,
    complete: Vec<Bytes>,
}

impl Default for Reassembly {
    fn default() -> Self {
        Self { allocator: |len| Some(Box::new(vec![0; len])), partial: Map::default() }
    }
}

impl Reassembly {
    pub fn set_allocator(&mut self, allocator: Allocator) {
        self.allocator = allocator;
    }

    /// Returns the frame that this fragment completes, if it completes one.
    pub fn add(&mut self, now: Time, sender: NodeId, fragment: Fragment) -> Option<RoutedFrame> {
        let Fragment { lane, serial, index, lengths, bytes } = fragment;
        // Fragments that took an old path may arrive among those of a later frame.
        if self.partial.get(&(sender, lane)).is_some_and(|frame| frame.serial > serial) {
            return None;
        }
        let first = || {
            let (filling, complete) = Default::default();
            PartialFrame { serial, next_index: 0, grown_at: now, lengths: lengths.into(), filling, complete }
        };
        let mut frame = self.partial.remove(&(sender, lane)).filter(|it| it.serial == serial).unwrap_or_else(first);
        if frame.next_index != index {
            return None;
        }
        (frame.next_index, frame.grown_at) = (index + 1, now);
        bytes.0.iter().try_for_each(|slice| frame.append(slice, self.allocator))?;
        if !frame.lengths.is_empty() {
            self.partial.insert((sender, lane), frame);
            return None;
        }
        let mut buffers = frame.complete.into_iter();
        wire::decode(&buffers.next()?, buffers.collect()).ok()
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

impl PartialFrame {
    /// Returns `None` if there is no memory for the bytes, or if they do not fit the frame's lengths.
    fn append(&mut self, slice: &[u8], allocator: Allocator) -> Option<()> {
        let length = usize::try_from(*self.lengths.front()?).ok()?;
        let (mut buffer, start) = self.filling.take().or_else(|| Some((allocator(length)?, 0)))?;
        let end = start + slice.len();
        buffer.get_mut(start..end)?.copy_from_slice(slice);
        if end < length {
            self.filling = Some((buffer, end));
        } else {
            self.lengths.pop_front();
            self.complete.push(buffer.freeze());
        }
        Some(())
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::protocol::frame::Packet;
    use crate::protocol::message::{FetchStatus, Message, NodeToNode, RequestId};

    fn sender() -> NodeId {
        NodeId::from_bits(1)
    }

    fn frame() -> RoutedFrame {
        let piece = |len: usize| (0..len).map(|at| (at % 251) as u8).collect();
        let pieces =
            Blobs([0, 5, 3 * FRAGMENT_BYTES + 1, 9000, FRAGMENT_BYTES, 2 * FRAGMENT_BYTES, 7].map(piece).into());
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
