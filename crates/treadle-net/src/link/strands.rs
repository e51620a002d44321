//! One connection keeps one core busy at each end. So a link that proves fast gets further connections, its *strands*, which share
//! the parcels of its long attachments with the link's own connection, the *trunk*. `journal/strands.md` has the measurements.
//!
//! A strand is dialled by the side that sends on it, and has a task at each end. Frames stay on the trunk and keep their order, so
//! the link's user sees nothing of this. A strand may have swallowed a parcel, so it never ends without ending the whole link.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::mem;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::{Arc, LazyLock, Mutex, MutexGuard, Weak};
use std::task::{Context, Poll, Waker};
use std::time::Instant;

use serde::{Deserialize, Serialize};
use tokio::runtime::Handle;
use tokio::task::{JoinSet, yield_now};
use tokio::time::timeout;
use treadle_core::Map;
use treadle_core::protocol::timing::{CONNECT_LIMIT, FAST_LINK_PERIOD, LINK_SAMPLE_PERIOD, LINK_STAYS_FAST_FOR};

use super::{Connector, Link};
use crate::error::{Error, Result};
use crate::framing::{Assemblies, PARCEL_BYTES, Parcel};
use crate::handshake::Hello;
use crate::socket;

/// A link is fast if it sends this much within [`FAST_LINK_PERIOD`]. One that does so for each of its connections gets twice as many.
const FAST_BYTES: usize = 32 << 20;

/// Names one end of a link. Only the two ends know it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LinkEnd(pub(crate) [u8; 16]);

/// What a link's trunk keeps of its strands. Dropping it ends them.
#[derive(Debug)]
pub(super) struct Strands {
    shared: Arc<Shared>,
    ends: [LinkEnd; 2],
    connector: Arc<Connector>,
    address: String,
    /// These two count the trunk too.
    connections: usize,
    most_connections: usize,
    period_began: Instant,
    bytes_before_period: usize,
}

#[derive(Debug, Default)]
struct Shared {
    assemblies: Arc<Assemblies>,
    state: Mutex<State>,
}

#[derive(Debug, Default)]
struct State {
    parcels: VecDeque<Parcel>,
    /// The strands that are writing a parcel, and those that wait for one.
    busy_strands: usize,
    idle_strands: Vec<Waker>,
    /// What the trunk has written, and the strands have taken.
    sent_bytes: usize,
    /// Strands take parcels only until this time. On a slow path they would crowd out the main connection.
    fast_until: Option<Instant>,
    sending_sockets: Vec<Arc<OwnedFd>>,
    trunk: Option<Waker>,
    /// Bytes have arrived on a strand since the trunk last looked.
    has_news: bool,
    is_broken: bool,
    tasks: JoinSet<()>,
}

/// The link that a caller's strand belongs to.
#[derive(Debug)]
pub struct Trunk(Arc<Shared>);

fn trunks() -> MutexGuard<'static, Map<LinkEnd, Weak<Shared>>> {
    static TRUNKS: LazyLock<Mutex<Map<LinkEnd, Weak<Shared>>>> = LazyLock::new(Mutex::default);
    TRUNKS.lock().expect("nothing panics with the trunks locked")
}

impl Strands {
    /// `ends` are this end and the other.
    pub fn new(ends: [LinkEnd; 2], connector: Arc<Connector>, address: String, most_connections: usize) -> Self {
        let (shared, period_began) = (Arc::default(), Instant::now());
        trunks().insert(ends[0], Arc::downgrade(&shared));
        Self {
            shared,
            ends,
            connector,
            address,
            connections: 1,
            most_connections,
            period_began,
            bytes_before_period: 0,
        }
    }

    pub fn assemblies(&self) -> Arc<Assemblies> {
        self.shared.assemblies.clone()
    }

    /// Whether long attachments should be cut. The trunk can carry their parcels alone, so this need not wait for any strand.
    pub fn wants_parcels(&self) -> bool {
        self.most_connections > 1
    }

    pub fn add(&self, parcels: Vec<Parcel>) {
        let mut state = self.shared.state();
        state.parcels.extend(parcels);
        state.wake_strands();
    }

    /// Returns the next parcel for the trunk. The trunk is woken when the strands have written theirs.
    pub fn next_parcel(&self, cx: &Context<'_>) -> Option<Parcel> {
        let mut state = self.shared.state();
        state.trunk = Some(cx.waker().clone());
        state.parcels.pop_front()
    }

    pub fn is_flushed(&self) -> bool {
        let state = self.shared.state();
        state.parcels.is_empty() && state.busy_strands == 0
    }

    pub fn sending_sockets(&self) -> Vec<Arc<OwnedFd>> {
        self.shared.state().sending_sockets.clone()
    }

    /// Returns whether bytes have arrived on a strand, and wakes the trunk when more do. Fails if a strand has ended.
    pub fn take_news(&self, cx: &Context<'_>) -> Result<bool> {
        let mut state = self.shared.state();
        state.trunk = Some(cx.waker().clone());
        if state.is_broken { Err(Error::Closed) } else { Ok(mem::take(&mut state.has_news)) }
    }

    pub fn on_trunk_wrote(&mut self, bytes: usize, trunk: impl AsFd) {
        let (now, mut state) = (Instant::now(), self.shared.state());
        state.sent_bytes += bytes;
        let period_bytes = state.sent_bytes - self.bytes_before_period;
        if now - self.period_began > FAST_LINK_PERIOD {
            (self.period_began, self.bytes_before_period) = (now, state.sent_bytes);
        } else if period_bytes >= FAST_BYTES {
            state.fast_until = Some(now + LINK_STAYS_FAST_FOR);
            state.wake_strands();
            let wanted = self.most_connections.min(2 * self.connections);
            if period_bytes >= FAST_BYTES * self.connections && wanted > self.connections {
                socket::limit_unsent(trunk, PARCEL_BYTES);
                for _ in mem::replace(&mut self.connections, wanted)..wanted {
                    let (connector, address) = (self.connector.clone(), self.address.clone());
                    state.tasks.spawn(send(self.shared.clone(), connector, address, self.ends[1]));
                }
            }
        }
    }
}

impl Drop for Strands {
    fn drop(&mut self) {
        trunks().remove(&self.ends[0]);
        let mut state = self.shared.state();
        state.is_broken = true;
        let tasks = mem::take(&mut state.tasks);
        drop(state);
        drop(tasks);
    }
}

impl Shared {
    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("nothing panics with the strands locked")
    }

    fn tell_trunk(&self, change: impl FnOnce(&mut State)) {
        let mut state = self.state();
        change(&mut state);
        state.wake_trunk();
    }
}

impl State {
    fn is_fast(&self) -> bool {
        self.fast_until.is_some_and(|until| Instant::now() < until)
    }

    fn wake_trunk(&mut self) {
        self.trunk.take().into_iter().for_each(Waker::wake);
    }

    fn wake_strands(&mut self) {
        let kept = self.idle_strands.len().saturating_sub(if self.is_fast() { self.parcels.len() } else { 0 });
        self.idle_strands.drain(kept..).for_each(Waker::wake);
    }

    fn poll_parcel(&mut self, cx: &Context<'_>) -> Poll<Parcel> {
        self.idle_strands.retain(|idle| !idle.will_wake(cx.waker()));
        let Some(parcel) = self.is_fast().then(|| self.parcels.pop_front()).flatten() else {
            self.idle_strands.push(cx.waker().clone());
            return Poll::Pending;
        };
        (self.busy_strands, self.sent_bytes) = (self.busy_strands + 1, self.sent_bytes + parcel.len);
        Poll::Ready(parcel)
    }
}

/// Dials a strand and sends on it. If it cannot be dialled, the link does without it.
async fn send(shared: Arc<Shared>, connector: Arc<Connector>, address: String, of: LinkEnd) {
    let Ok(Ok((mut strand, _))) = timeout(CONNECT_LIMIT, connector.dial(&address, &Hello::Strand { of })).await else {
        return;
    };
    let Ok(socket) = strand.as_fd().try_clone_to_owned() else {
        return shared.tell_trunk(|state| state.is_broken = true);
    };
    // A parcel that has not been taken can still go to whichever connection is the first to need one.
    socket::limit_unsent(&socket, PARCEL_BYTES);
    shared.state().sending_sockets.push(Arc::new(socket));
    let _ended = send_parcels(&shared, &mut strand).await;
    shared.tell_trunk(|state| state.is_broken = true);
}

async fn send_parcels(shared: &Shared, strand: &mut Link) -> Result<()> {
    loop {
        let next = poll_fn(|cx| match strand.poll_receive::<()>(cx, &mut Vec::new()) {
            Poll::Ready(Ok(())) => {
                cx.waker().wake_by_ref();
                Poll::Pending
            }
            Poll::Ready(Err(error)) => Poll::Ready(Err(error)),
            Poll::Pending => shared.state().poll_parcel(cx).map(Ok),
        });
        let parcel = next.await?;
        strand.writer.queue_parcel(parcel);
        while !strand.is_flushed() {
            poll_fn(|cx| strand.poll_send(cx)).await?;
        }
        {
            let mut state = shared.state();
            state.busy_strands -= 1;
            if state.busy_strands == 0 {
                state.wake_trunk();
            }
        }
        yield_now().await;
    }
}

impl Trunk {
    pub fn find(end: LinkEnd) -> Option<Self> {
        trunks().get(&end)?.upgrade().map(Self)
    }

    /// Receives on a strand, in a task of the trunk's runtime.
    pub fn add(self, strand: Link, runtime: &Handle) {
        let (shared, mut state) = (self.0.clone(), self.0.state());
        let task = async move {
            let _ended = receive_parcels(&shared, strand).await;
            shared.tell_trunk(|state| state.is_broken = true);
        };
        if !state.is_broken {
            state.tasks.spawn_on(task, runtime);
        }
    }
}

async fn receive_parcels(shared: &Shared, strand: Link) -> Result<()> {
    let (mut strand, mut told_at) = (strand.adopted()?, Instant::now());
    strand.reader.accept_parcels(shared.assemblies.clone());
    loop {
        poll_fn(|cx| strand.poll_receive::<()>(cx, &mut Vec::new())).await?;
        // The trunk also reports a slow transfer's progress.
        if strand.reader.take_has_completed() || told_at.elapsed() >= LINK_SAMPLE_PERIOD {
            told_at = Instant::now();
            shared.tell_trunk(|state| state.has_news = true);
        }
        yield_now().await;
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use rustix::net::{Shutdown, shutdown};
    use treadle_core::protocol::ids::NodeId;
    use treadle_core::protocol::member::Member;
    use treadle_core::protocol::wire::Blob;

    use super::*;
    use crate::memory::{self, Buffer};
    use crate::{ClusterKey, Welcome};

    /// Returns the two ends of a link whose first end sends on three strands.
    async fn wide_link() -> (Link, Link) {
        let (connector, listener) = (Connector::new(ClusterKey::generate()), crate::listen(([127, 0, 0, 1], 0).into()));
        let (connector, listener) = (Arc::new(connector), listener.unwrap());
        let address = listener.local_addr().unwrap().to_string();
        let welcome = Welcome { member: Member::clone(&Member::sample(NodeId::from_bits(1))), owner: None };
        let answer = async || {
            let caller = connector.answer_tcp(listener.accept().await.unwrap().0).await.unwrap();
            (caller.hello.clone(), caller.welcome(&welcome).await.unwrap())
        };
        let (near, (_, mut far)) = tokio::join!(connector.dial(&address, &Hello::Admin), answer());
        let mut near = near.unwrap().0;
        near.allow_strands(connector.clone(), address.clone(), 4);
        far.allow_strands(connector.clone(), address, 1);
        let strands = near.strands.as_mut().unwrap();
        strands.period_began += Duration::from_secs(3600);
        (0..3).for_each(|_| strands.on_trunk_wrote(FAST_BYTES, &listener));
        strands.shared.state().fast_until = Some(strands.period_began);
        for _ in 0..3 {
            let (Hello::Strand { of }, strand) = answer().await else { panic!("it is no strand") };
            Trunk::find(of).unwrap().add(strand, &Handle::current());
        }
        while near.strand_sockets().len() < 3 {
            yield_now().await;
        }
        (near, far)
    }

    #[tokio::test]
    async fn strands_carry_attachments_while_the_trunk_is_idle_and_frames_keep_their_order() {
        let blob = |len: usize| {
            let mut buffer = Buffer::shared(len).unwrap();
            buffer.iter_mut().enumerate().for_each(|(nth, byte)| *byte = (nth % 251) as u8);
            Blob(buffer.freeze())
        };
        let ((mut near, mut far), mut received) = (wide_link().await, Vec::<Blob>::new());
        let sent = [9 << 20, 5, PARCEL_BYTES + 1, 20_000, PARCEL_BYTES, 200_000, 1].map(blob);
        sent.iter().for_each(|frame| near.queue(frame));
        while !near.strands.as_ref().unwrap().is_flushed() {
            yield_now().await;
        }
        poll_fn(|cx| near.poll_send(cx)).await.unwrap();
        assert!(near.is_flushed());
        while received.len() < sent.len() {
            poll_fn(|cx| far.poll_receive(cx, &mut received)).await.unwrap();
        }
        assert!(received == sent && memory::locate(&received[0]).is_some() && !far.is_mid_frame());
    }

    #[tokio::test]
    async fn a_strand_that_breaks_ends_its_link_at_both_ends_and_a_link_that_has_ended_takes_no_strand() {
        let (near, far) = wide_link().await;
        let (sockets, end) = (near.strand_sockets(), far.strands.as_ref().unwrap().ends[0]);
        shutdown(&sockets[1], Shutdown::Both).unwrap();
        let mut links = [near, far];
        for link in &mut links {
            assert!(matches!(poll_fn(|cx| link.poll_receive::<()>(cx, &mut Vec::new())).await, Err(Error::Closed)));
        }
        drop(links);
        assert!(Trunk::find(end).is_none());
        while sockets.iter().any(|socket| Arc::strong_count(socket) > 1) {
            yield_now().await;
        }
    }
}
