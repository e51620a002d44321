//! Moves frames between one link and the core loop. Encoding, decoding, encrypting and copying all happen here.

use std::future::poll_fn;
use std::mem;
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
use super::sampler::Sampler;

/// Credit keeps a link that works far below this.
const OUTBOX_FRAMES: usize = 1 << 16;
/// Frames are encoded only this far ahead of the socket.
const ENCODE_AHEAD_BYTES: usize = 1 << 20;
/// After this many reads and writes, other tasks get a turn.
const ROUNDS_A_TURN: u32 = 2;
/// In one round, for as long as each read ends a frame and there are not yet enough.
const READS_FROM_AN_OWNER: usize = 48;
const ENOUGH_FRAMES: usize = 512;

/// The core loop's end of a link. Once it is dropped, the pump sends what is queued and stops.
#[derive(Debug)]
pub struct Outbox(mpsc::Sender<Frame>);
pub type Outgoing = mpsc::Receiver<Frame>;

pub fn outbox() -> (Outbox, Outgoing) {
    let (sender, receiver) = mpsc::channel(OUTBOX_FRAMES);
    (Outbox(sender), receiver)
}

impl Outbox {
    /// Drops the frame if the link is stuck or gone. Channels make up for that.
    pub fn send(&self, frame: Frame) {
        let _ = self.0.try_send(frame);
    }
}

/// What is left in an outbox.
#[derive(PartialEq, Eq)]
enum Supply {
    MayHaveMore,
    Empty,
    Ended,
}

#[derive(Debug)]
pub struct Pump {
    link: Link,
    endpoint: Endpoint,
    inbox: Inbox,
    received: Vec<Frame>,
    /// A driver that is in the middle of a frame, which the core has yet to hear; and when it last heard that.
    mid_frame: Option<OwnerId>,
    mid_frame_at: Instant,
    /// Only a link that carries frames to another node is sampled. The core has yet to hear of `sample`.
    sampler: Option<Sampler>,
    sample: Option<Event>,
    /// Why sending stopped. What the other side had already sent is still read.
    send_failure: Option<Error>,
    ending: Option<Result<(), Error>>,
    rounds: u32,
}

impl Pump {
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
            send_failure,
            ending,
            rounds: 0,
        }
    }

    pub fn with_sampler(self, sampler: Sampler) -> Self {
        Self { sampler: Some(sampler), ..self }
    }

    pub fn queue(&mut self, frame: &Frame) {
        self.sampler.iter_mut().for_each(|sampler| sampler.note_queued(frame));
        self.link.queue(frame);
    }

    /// Makes the link end after what it holds now, even if another process keeps its far end open.
    pub fn read_to_end(&self) {
        // It fails only if the link has already ended.
        let _ = shutdown(&self.link, Shutdown::Read);
    }

    /// Runs until the link breaks, or the outbox is dropped and all of it is sent. Nothing is lost if it is cancelled.
    pub async fn run(&mut self, mut outgoing: Option<&mut Outgoing>) -> Result<(), Error> {
        loop {
            if !self.received.is_empty() {
                self.inbox.send_with(|| Input::Frames(self.endpoint, mem::take(&mut self.received))).await;
            }
            if let Some(driver) = self.mid_frame.take() {
                self.inbox.send(Event::MidFrame(driver)).await;
            }
            if let Some(sample) = self.sample.take() {
                self.inbox.send(sample).await;
            }
            if let Some(ending) = self.ending.take() {
                return ending;
            }
            poll_fn(|cx| self.poll_news(cx, outgoing.as_deref_mut())).await;
        }
    }

    /// Ready when there is something to hand over, or the link has ended.
    fn poll_news(&mut self, cx: &mut Context<'_>, mut outgoing: Option<&mut Outgoing>) -> Poll<()> {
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

    /// Says whether it could do more at once.
    fn send(&mut self, cx: &mut Context<'_>, outgoing: &mut Outgoing) -> bool {
        if self.send_failure.is_some() {
            return false;
        }
        let supply = self.encode_ahead(cx, outgoing);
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
        if self.link.is_flushed() && supply == Supply::Ended {
            self.ending = Some(Ok(()));
        }
        supply == Supply::MayHaveMore || !self.link.is_flushed()
    }

    fn encode_ahead(&mut self, cx: &mut Context<'_>, outgoing: &mut Outgoing) -> Supply {
        while self.link.queued_bytes() < ENCODE_AHEAD_BYTES {
            // Each poll is charged to the task's turn. A long queue would use it all up, and leave none for the socket.
            match outgoing.try_recv().map_or_else(|_| outgoing.poll_recv(cx), |frame| Poll::Ready(Some(frame))) {
                Poll::Ready(Some(frame)) => self.queue(&frame),
                Poll::Ready(None) => return Supply::Ended,
                Poll::Pending => return Supply::Empty,
            }
        }
        Supply::MayHaveMore
    }

    /// A read stops at each attachment. One frame a turn would leave an owner that hundreds read from ever further behind.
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

    /// Says whether it could do more at once.
    fn receive(&mut self, cx: &mut Context<'_>) -> bool {
        let Poll::Ready(result) = self.link.poll_receive(cx, &mut self.received) else { return false };
        if let Err(error) = result {
            if !matches!(error, Error::Closed | Error::TimedOut) {
                tracing::warn!(endpoint = ?self.endpoint, %error, "closing a link");
            }
            self.ending = Some(Err(self.send_failure.take().unwrap_or(error)));
        } else if let Endpoint::Owner(owner) = self.endpoint
            && owner.is_driver()
            && self.link.is_mid_frame()
            && self.mid_frame_at.elapsed() >= HEARTBEAT_INTERVAL
        {
            (self.mid_frame, self.mid_frame_at) = (Some(owner), Instant::now());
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
        let arrival = connector.answer_unix(listener.accept().await.unwrap().0).await.unwrap();
        let link = arrival.welcome(&Welcome { member, owner: None }).await.unwrap();
        let mut far_end = far_end.await.unwrap();

        let ((outbox, mut outgoing), (inbox, _inputs)) = (outbox(), inbox::channel());
        let (mut pump, mut arrived) = (Pump::new(link, id.into(), inbox), Vec::<Frame>::new());
        let mut run = pin!(pump.run(Some(&mut outgoing)));
        for _turn in 0..10 {
            (0..1000).for_each(|_| outbox.send(Frame::KeepAlive));
            poll_fn(|cx| Poll::Ready(run.as_mut().poll(cx).is_pending())).await;
            yield_now().await;
        }
        while far_end.receiver.receive(&mut arrived).unwrap() == Received::Part {}
        assert!(!arrived.is_empty());
    }
}
