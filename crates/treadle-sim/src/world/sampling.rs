//! Simulates what a daemon learns from its kernel about the progress of its links, and the stall notices in its
//! heartbeats.
//!
//! As in the real daemon, a node gets a sample for every period in which a link stalled. It gets samples of good
//! periods only while a test transfer is under way.

use treadle_core::node::Event;
use treadle_core::protocol::frame::Frame;
use treadle_core::protocol::ids::{Endpoint, NodeId};
use treadle_core::protocol::link_quality::LinkSample;
use treadle_core::protocol::timing::LINK_SAMPLE_PERIOD;

use super::links::Wire;
use super::{SimEvent, World};

/// The state of a wire between two nodes whose next sample is on the event queue.
#[derive(Debug, Default)]
pub struct Sampler {
    is_under_test: bool,
    delivered_bytes: u64,
}

impl World {
    /// Starts to sample a wire that is stalled or under test. This does nothing for a link to a process.
    pub(super) fn start_sampling(&mut self, wire: Wire) -> Option<&mut Sampler> {
        let (Endpoint::Node(_), Endpoint::Node(_)) = (wire.from, wire.to) else { return None };
        if !self.samplers.contains_key(&wire) {
            self.event_queue.after(LINK_SAMPLE_PERIOD, SimEvent::Sample(wire));
        }
        Some(self.samplers.entry(wire).or_default())
    }

    pub(super) fn note_sent(&mut self, wire: Wire, frame: &Frame) {
        if matches!(frame, Frame::TestTransfer { .. }) {
            self.start_sampling(wire).into_iter().for_each(|sampler| sampler.is_under_test = true);
        }
    }

    pub(super) fn note_delivered(&mut self, wire: Wire, frame: &Frame) {
        if let Some(sampler) = self.samplers.get_mut(&wire) {
            sampler.delivered_bytes +=
                if let Frame::TestTransfer { padding, .. } = frame { padding.len() as u64 } else { 1 };
        }
    }

    pub(super) fn sample(&mut self, wire: Wire) {
        let (Endpoint::Node(from), Endpoint::Node(node)) = (wire.from, wire.to) else {
            unreachable!("only nodes sample")
        };
        let Sampler { is_under_test, delivered_bytes } = self.samplers.remove(&wire).expect("it was being sampled");
        if !self.daemons.get(&from).is_some_and(|daemon| daemon.may_dial(node)) {
            return;
        }
        let (has_backlog, is_held_up) = (self.links.has_backlog(wire), self.is_held_up(wire));
        if is_held_up || (is_under_test && has_backlog) {
            self.start_sampling(wire).into_iter().for_each(|sampler| sampler.is_under_test = is_under_test);
        }
        let sample = if is_held_up {
            LinkSample::stalled(LINK_SAMPLE_PERIOD)
        } else {
            LinkSample { has_backlog, ..LinkSample::clean(LINK_SAMPLE_PERIOD, delivered_bytes) }
        };
        if (is_held_up || is_under_test) && !self.is_paused(from) {
            self.tell(from, Event::LinkSample { node, lane: wire.lane, sample });
        }
    }

    /// Sends a node's stall notices. The world calls this at each of the node's heartbeats.
    pub(super) fn send_stall_notices(&mut self, from: NodeId) {
        for (to, notice) in self.daemons[&from].stall_notices.clone() {
            let Some(site) = self.daemons.get(&to).map(|daemon| daemon.site) else { continue };
            if !self.is_paused(to) && self.passes_datagram(self.daemons[&from].site, site) {
                self.tell(to, Event::StallNotice(from, notice));
            }
        }
    }
}
