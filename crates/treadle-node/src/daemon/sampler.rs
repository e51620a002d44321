//! Decides when the progress of a link is sampled, and which samples the core is given.
//!
//! A link is sampled only while it has data to deliver. The core is given bad samples, and all samples while a test
//! transfer is under way. Otherwise it hears only of a long transfer's progress. A driver's link is sampled only so that
//! its meter can tune the socket to the path.

use std::os::fd::AsFd;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use tokio::time::{Instant, Sleep, sleep};
use treadle_core::node::Event;
use treadle_core::protocol::frame::{Connection, Frame, Lane};
use treadle_core::protocol::ids::NodeId;
use treadle_core::protocol::link_quality::LinkSample;
use treadle_core::protocol::timing::LINK_SAMPLE_PERIOD;
use treadle_net::{Link, ProgressMeter};

#[derive(Debug)]
pub struct LinkSampler {
    /// The node that the link leads to, and the link's lane. It is `None` for a driver's link.
    peer: Option<(NodeId, Lane)>,
    meter: ProgressMeter,
    strand_meters: Vec<ProgressMeter>,
    timer: Pin<Box<Sleep>>,
    is_running: bool,
    is_under_test: bool,
    /// A link that has only probes under way is sampled so that its meter keeps it open. The failure detector judges those.
    has_data: bool,
}

impl LinkSampler {
    pub fn new(peer: Option<(NodeId, Lane)>) -> Self {
        let meter = if peer.is_some() { ProgressMeter::default() } else { ProgressMeter::for_interleaved_lanes() };
        let timer = Box::pin(sleep(LINK_SAMPLE_PERIOD));
        Self { peer, meter, strand_meters: Vec::new(), timer, is_running: false, is_under_test: false, has_data: false }
    }

    /// Call this for each frame that is queued on the link.
    pub fn note_queued(&mut self, frame: &Frame, link: &Link) {
        self.is_under_test |= matches!(frame, Frame::TestTransfer { .. });
        self.has_data = frame.carries_data() || (self.has_data && self.is_running);
        let is_probe = matches!(frame, Frame::Probes(_)) || frame.connection() == Connection::Checks;
        if !self.is_running && (self.has_data || (is_probe && self.meter.needs_sample(link.as_fd()))) {
            self.start_period();
        }
    }

    fn start_period(&mut self) {
        self.is_running = true;
        self.timer.as_mut().reset(Instant::now() + LINK_SAMPLE_PERIOD);
    }

    /// A link with strands is as good as the best of its connections that have anything left to deliver.
    fn sample(&mut self, link: &Link) -> Option<LinkSample> {
        let (trunk, sockets) = (self.meter.sample(link.as_fd(), LINK_SAMPLE_PERIOD)?, link.strand_sockets());
        self.strand_meters.resize_with(sockets.len(), ProgressMeter::default);
        let strands = self.strand_meters.iter_mut().zip(sockets);
        let samples = strands.filter_map(|(meter, socket)| meter.sample(socket.as_fd(), LINK_SAMPLE_PERIOD));
        samples.chain([trunk]).max_by_key(|it| (it.has_backlog, !it.is_bad(), it.delivered_bytes))
    }

    pub fn poll_sample(&mut self, cx: &mut Context<'_>, link: &Link) -> Poll<Event> {
        while self.is_running {
            ready!(self.timer.as_mut().poll(cx));
            self.is_running = false;
            let Some(mut sample) = self.sample(link) else { break };
            sample.has_backlog |= !link.is_flushed();
            let is_wanted = self.is_under_test || sample.is_bad();
            self.is_under_test &= sample.has_backlog;
            if sample.has_backlog {
                self.start_period();
            }
            match self.peer.filter(|_| self.has_data) {
                Some((node, lane)) if is_wanted => return Poll::Ready(Event::LinkSample { node, lane, sample }),
                Some((node, _)) if sample.shows_progress() => return Poll::Ready(Event::TransferProgress(node)),
                _ => {}
            }
        }
        Poll::Pending
    }
}
