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
