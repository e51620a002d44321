//! Moves frames between one link and the core loop. All encoding, decoding, encrypting and copying happens here, so
//! that the core loop does none of it.

use std::future::poll_fn;
use std::mem;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Instant;

use rustix::net::{Shutdown, shutdown};
use tokio::sync::mpsc;
use treadle_core::node::Event;
use treadle_core::protocol::frame::Frame;
use treadle_core::protocol::ids::{Endpoint, OwnerId};
use treadle_core::protocol::timing::HEARTBEAT_INTERVAL;
use treadle_net::{Error, Link};

use super::inbox::{Inbox, Input};
use super::jobs::{Custodian, Janitor};
use super::sampler::LinkSampler;

/// The channels' flow control keeps the outbox of a working link far below this limit.
const OUTBOX_FRAMES: usize = 1 << 16;
/// Frames are encoded only this far ahead of the socket.
const ENCODE_AHEAD_BYTES: usize = 1 << 20;
/// After this many rounds of reading and writing, the task yields to other tasks.
const ROUNDS_A_TURN: u32 = 2;
/// One round reads an owner's link up to this many times, for as long as each read completes a frame and there are
/// fewer than [`ENOUGH_FRAMES`].
const READS_FROM_AN_OWNER: usize = 48;
const ENOUGH_FRAMES: usize = 512;

/// The core loop's end of a link. Once the outbox is dropped, [`LinkIo`] sends the queued frames and stops.
#[derive(Debug)]
pub struct Outbox(mpsc::Sender<Frame>);
pub type Outgoing = mpsc::Receiver<Frame>;

pub fn outbox() -> (Outbox, Outgoing) {
    let (sender, receiver) = mpsc::channel(OUTBOX_FRAMES);
    (Outbox(sender), receiver)
}

impl Outbox {
    /// Queues a frame, or drops it if the link is stuck or closed. The core's channels retransmit dropped packets.
    pub fn send(&self, frame: Frame) {
        let _ = self.0.try_send(frame);
    }
}

/// Whether an outbox has more frames to encode.
#[derive(PartialEq, Eq)]
enum OutboxState {
    MayHaveMore,
    Empty,
    Ended,
}

#[derive(Debug)]
pub struct LinkIo {
    link: Link,
    endpoint: Endpoint,
    inbox: Inbox,
    received: Vec<Frame>,
    /// Set when the core must be told that this driver or node is partway through sending a frame. `mid_frame_at` is when
    /// the core was last told so.
    mid_frame: Option<Event>,
    mid_frame_at: Instant,
    /// Only a link that sends frames to another node or to a driver has a sampler. `sample` is a sample that the core
    /// has not yet been given.
    sampler: Option<LinkSampler>,
    sample: Option<Event>,
    /// Only the link of a submitted job's worker has this. The worker's results wait for it.
    custodian: Option<Arc<Custodian>>,
    /// The error that stopped sending. The frames that the other side had already sent are still read.
    send_failure: Option<Error>,
    ending: Option<Result<(), Error>>,
    rounds: u32,
}

impl LinkIo {
    pub fn new(link: Link, endpoint: Endpoint, inbox: Inbox) -> Self {
        let (received, mid_frame, sampler, sample, send_failure, ending) = Default::default();
        Self {
            link,
            endpoint,
            inbox,
            received,
            mid_frame,
            mid_frame_at: Instant::now(),
            sampler,
            sample,
            custodian: None,
            send_failure,
            ending,
            rounds: 0,
        }
    }

    pub fn with_sampler(self, sampler: LinkSampler) -> Self {
        Self { sampler: Some(sampler), ..self }
    }

    pub fn of_worker(self, worker: OwnerId, janitor: &Janitor) -> Self {
        Self { custodian: janitor.custodian_of_worker(worker), ..self }
    }

    pub fn queue(&mut self, frame: &Frame) {
        self.sampler.iter_mut().for_each(|sampler| sampler.note_queued(frame, &self.link));
        self.link.queue_in(frame.ordered_within(), frame);
    }

    /// Makes the link end after the bytes that it holds now, even if another process keeps the far end open.
    pub fn read_to_end(&self) {
        // The shutdown fails only if the link has already ended.
        let _ = shutdown(&self.link, Shutdown::Read);
    }

    pub fn last_word(&self) -> Option<u64> {
        self.link.last_word()
    }

    /// Runs until the link breaks, or until the outbox has been dropped and all its frames have been sent. No frame is
    /// lost if this future is cancelled.
    pub async fn run(&mut self, mut outgoing: Option<&mut Outgoing>) -> Result<(), Error> {
        loop {
            if let Some(custodian) = &self.custodian
                && self.received.iter().any(Frame::reports_an_attempt)
            {
                custodian.clear_result().await;
            }
            if !self.received.is_empty() {
                self.inbox.send_with(|| Input::Frames(self.endpoint, mem::take(&mut self.received))).await;
            }
            if let Some(mid_frame) = self.mid_frame.take() {
                self.inbox.send(mid_frame).await;
            }
            if let Some(sample) = self.sample.take() {
                self.inbox.send(sample).await;
            }
            if let Some(ending) = self.ending.take() {
                return ending;
            }
            poll_fn(|cx| self.poll_for_input(cx, outgoing.as_deref_mut())).await;
        }
    }

    /// Is ready when there is an input for the core loop, or the link has ended.
    fn poll_for_input(&mut self, cx: &mut Context<'_>, mut outgoing: Option<&mut Outgoing>) -> Poll<()> {
        while self.rounds < ROUNDS_A_TURN {
            self.rounds += 1;
            let more_to_send = outgoing.as_deref_mut().is_some_and(|outgoing| self.send(cx, outgoing));
            let more_to_receive = self.receive_some(cx);
            if let Some(Poll::Ready(sample)) = self.sampler.as_mut().map(|it| it.poll_sample(cx, &self.link)) {
                self.sample = Some(sample);
            }
            if self.ending.is_some() || !self.received.is_empty() || self.mid_frame.is_some() || self.sample.is_some() {
                return Poll::Ready(());
            }
            if !more_to_send && !more_to_receive {
                self.rounds = 0;
                return Poll::Pending;
            }
        }
        self.rounds = 0;
        cx.waker().wake_by_ref();
        Poll::Pending
    }

    /// Writes once, and returns whether more could be written at once.
    fn send(&mut self, cx: &mut Context<'_>, outgoing: &mut Outgoing) -> bool {
        if self.send_failure.is_some() {
            return false;
        }
        let outbox_state = self.encode_ahead(cx, outgoing);
        if !self.link.is_flushed() {
            match self.link.poll_send(cx) {
                Poll::Pending => return false,
                Poll::Ready(Ok(())) => {}
                Poll::Ready(Err(error)) => {
                    self.send_failure = Some(error);
                    self.read_to_end();
                    return false;
                }
            }
        }
        if self.link.is_flushed() && outbox_state == OutboxState::Ended {
            self.ending = Some(Ok(()));
        }
        outbox_state == OutboxState::MayHaveMore || !self.link.is_flushed()
    }

    fn encode_ahead(&mut self, cx: &mut Context<'_>, outgoing: &mut Outgoing) -> OutboxState {
        while self.link.queued_bytes() < ENCODE_AHEAD_BYTES {
            // tokio charges each poll to the task's budget. Polling a long queue would use up the budget and leave none
            // for the socket, so `try_recv` is tried first.
            match outgoing.try_recv().map_or_else(|_| outgoing.poll_recv(cx), |frame| Poll::Ready(Some(frame))) {
                Poll::Ready(Some(frame)) => self.queue(&frame),
                Poll::Ready(None) => return OutboxState::Ended,
                Poll::Pending => return OutboxState::Empty,
            }
        }
        OutboxState::MayHaveMore
    }

    /// Reads an owner's link several times, and a node's link once. A read stops at each attachment, and at one frame a
    /// turn an owner that serves hundreds of readers would fall ever further behind.
    fn receive_some(&mut self, cx: &mut Context<'_>) -> bool {
        let reads = if matches!(self.endpoint, Endpoint::Owner(_)) { READS_FROM_AN_OWNER } else { 1 };
        for _ in 0..reads {
            let had = self.received.len();
            let has_more = self.receive(cx);
            if !has_more || self.ending.is_some() || self.received.len() == had || self.received.len() >= ENOUGH_FRAMES
            {
                return has_more;
            }
        }
        true
    }

    /// Reads once, and returns whether more could be read at once.
    fn receive(&mut self, cx: &mut Context<'_>) -> bool {
        let Poll::Ready(result) = self.link.poll_receive(cx, &mut self.received) else { return false };
        if let Err(error) = result {
            if !matches!(error, Error::Closed | Error::TimedOut) {
                tracing::warn!(endpoint = ?self.endpoint, %error, "closing a link");
            }
            self.ending = Some(Err(self.send_failure.take().unwrap_or(error)));
        } else if self.link.is_mid_frame() && self.mid_frame_at.elapsed() >= HEARTBEAT_INTERVAL {
            self.mid_frame_at = Instant::now();
            self.mid_frame = match self.endpoint {
                Endpoint::Owner(owner) => owner.is_driver().then_some(Event::MidFrame(owner)),
                Endpoint::Node(node) => Some(Event::TransferProgress(node)),
            };
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;
    use std::time::Duration;

    use tokio::net::UnixListener;
    use tokio::task::{spawn_blocking, yield_now};
    use treadle_core::protocol::ids::NodeId;
    use treadle_core::protocol::member::Member;
    use treadle_net::framing::Received;
    use treadle_net::{ClusterKey, Connector, Hello, Welcome, connect_unix};

    use super::super::inbox;
    use super::*;

    #[tokio::test]
    async fn a_long_queue_of_small_frames_does_not_keep_the_socket_from_its_turn() {
        let (folder, key) = (tempfile::tempdir().unwrap(), ClusterKey::generate());
        let path = folder.path().join("socket");
        let (listener, connector) = (UnixListener::bind(&path).unwrap(), Connector::new(key.clone()));
        let far_end = spawn_blocking(move || connect_unix(&path, &key, Hello::Admin, Duration::from_secs(60)).unwrap());
        let id = NodeId::from_bits(1);
        let member = Member::clone(&Member::sample(id));
        let caller = connector.answer_unix(listener.accept().await.unwrap().0).await.unwrap();
        let link = caller.welcome(&Welcome { member, owner: None }).await.unwrap();
        let mut far_end = far_end.await.unwrap();

        let ((outbox, mut outgoing), (inbox, _inputs)) = (outbox(), inbox::channel());
        let (mut link_io, mut arrived) = (LinkIo::new(link, id.into(), inbox), Vec::<Frame>::new());
        let mut run = pin!(link_io.run(Some(&mut outgoing)));
        for _turn in 0..10 {
            (0..1000).for_each(|_| outbox.send(Frame::KeepAlive));
            poll_fn(|cx| Poll::Ready(run.as_mut().poll(cx).is_pending())).await;
            yield_now().await;
        }
        while far_end.receiver.receive(&mut arrived).unwrap() == Received::Part {}
        assert!(!arrived.is_empty());
    }
}
