//! A daemon's end of a link. One task drives both directions, so a link needs no locks.

mod connector;
mod encrypted;
mod pacing;
mod progress;
mod records;
mod strands;

use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::pin::Pin;
use std::sync::{Arc, LazyLock};
use std::task::{Context, Poll, ready};

use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::Interest;
use tokio::net::UnixStream;
use tokio::runtime::{Handle, RuntimeFlavor};
use tokio::task::{JoinHandle, spawn_blocking};
use tokio::time::{Sleep, sleep};
use treadle_core::protocol::frame::Lane;

pub(crate) use connector::start_tls;
pub use connector::{AuthenticatedCaller, Connector};
pub(crate) use progress::DriverLinkMeter;
pub use progress::ProgressMeter;
pub use strands::Trunk;

use self::encrypted::{BATCH_BYTES, Encrypted};
use self::strands::Strands;
use crate::error::{Error, Result};
use crate::framing::{Deposits, FRAGMENT_BYTES, FrameReader, FrameWriter, Received, WithoutDescriptors};
use crate::socket;
use crate::timing::{LOOK_FOR_ROOM_EVERY, PAUSE_WITHOUT_DESCRIPTORS};

#[derive(Debug)]
pub struct Link {
    socket_kind: LinkSocket,
    reader: FrameReader,
    writer: FrameWriter,
    strands: Option<Box<Strands>>,
    /// Whether steps are copied on other threads, because this runtime's one thread could not keep up with several cores.
    copies_aside: bool,
    /// The reader's deposits, while another thread copies their steps. The socket is not read meanwhile.
    copying: Option<JoinHandle<Result<Deposits>>>,
    /// When a writer that has no room for a step looks again.
    next_look: Option<Pin<Box<Sleep>>>,
    /// While this process can take no more descriptors, the socket is not read until this pause has ended.
    pause: Option<Pin<Box<Sleep>>>,
}

#[derive(Debug)]
enum LinkSocket {
    Unix(UnixStream),
    Tls(Box<Encrypted>),
}

impl Link {
    fn new(socket_kind: LinkSocket) -> Self {
        let writer = match &socket_kind {
            LinkSocket::Unix(socket) => FrameWriter::open_on(socket.as_fd()),
            LinkSocket::Tls(_) => FrameWriter::default(),
        };
        let reader = FrameReader::for_a_store().beside(&writer);
        static HAS_SEVERAL_CORES: LazyLock<bool> = LazyLock::new(|| crate::cores() > 1);
        let copies_aside = Handle::current().runtime_flavor() == RuntimeFlavor::CurrentThread && *HAS_SEVERAL_CORES;
        Self { socket_kind, reader, writer, strands: None, copies_aside, copying: None, next_look: None, pause: None }
    }

    /// Moves the link's socket from the tokio runtime that made the link to the runtime that calls this function.
    pub fn adopted(mut self) -> io::Result<Self> {
        if let LinkSocket::Tls(mut tls) = self.socket_kind {
            tls.socket = tokio::net::TcpStream::from_std(tls.socket.into_std()?)?;
            self.socket_kind = LinkSocket::Tls(tls);
        }
        Ok(self)
    }

    /// Lets the other end add strands to this link, and lets this end use up to `most` connections to `address` for what it sends.
    pub fn allow_strands(&mut self, connector: Arc<Connector>, address: String, most: usize) {
        if let LinkSocket::Tls(tls) = &self.socket_kind {
            let strands = self.strands.insert(Box::new(Strands::new(tls.ends, connector, address, most)));
            self.reader.accept_parcels(strands.assemblies());
            self.writer.parcels = strands.wants_parcels().then(Vec::new);
        }
    }

    /// The sockets of the strands on which this end sends. Later calls only add to the end of the list.
    pub fn strand_sockets(&self) -> Vec<Arc<OwnedFd>> {
        self.strands.as_ref().map(|strands| strands.sending_sockets()).unwrap_or_default()
    }

    /// What the other end last gave to [`SharedArena::set_last_word`](crate::memory::SharedArena::set_last_word), if it has
    /// an arena.
    pub fn last_word(&self) -> Option<u64> {
        self.reader.last_word()
    }

    /// Queues a frame. Nothing is written until [`Self::poll_send`] is called.
    pub fn queue<T: Serialize>(&mut self, frame: &T) {
        self.queue_in(None, frame);
    }

    /// Queues a frame that need keep its order only within its lane. See [`FrameWriter::queue_in`].
    pub fn queue_in<T: Serialize>(&mut self, lane: Option<Lane>, frame: &T) {
        self.writer.queue_in(lane, frame);
        if let (Some(strands), Some(parcels)) =
            (&self.strands, self.writer.parcels.as_mut().filter(|it| !it.is_empty()))
        {
            strands.add(std::mem::take(parcels));
        }
    }

    /// Makes the lanes take turns, if this link crosses a network. This is for a link that carries both lanes.
    pub fn interleave_lanes(&mut self) {
        if let LinkSocket::Tls(tls) = &self.socket_kind {
            socket::limit_unsent(&tls.socket, FRAGMENT_BYTES);
            socket::limit_unacknowledged(&tls.socket);
            self.writer.interleave_lanes();
        }
    }

    /// The bytes that would be written before a frame of no lane that was queued now.
    pub fn queued_bytes(&self) -> usize {
        self.writer.bytes_ahead()
    }

    /// Whether every queued byte has been handed to the kernel.
    pub fn is_flushed(&self) -> bool {
        self.is_own_socket_flushed() && self.strands.as_ref().is_none_or(|strands| strands.is_flushed())
    }

    fn is_own_socket_flushed(&self) -> bool {
        self.writer.is_empty()
            && !self.writer.owes_receipt()
            && !matches!(&self.socket_kind, LinkSocket::Tls(tls) if tls.has_unsent())
    }

    /// Writes once. Call it again until [`Self::is_flushed`] is true.
    pub fn poll_send(&mut self, cx: &mut Context<'_>) -> Poll<Result<()>> {
        if matches!(self.socket_kind, LinkSocket::Unix(_)) && !self.writer.prepare_write() {
            return self.next_look.insert(Box::pin(sleep(LOOK_FOR_ROOM_EVERY))).as_mut().poll(cx).map(Ok);
        }
        self.next_look = None;
        // The next parcel is taken before this one has been written, so that no short packet lies between them.
        if let Some(strands) = self.strands.as_ref().filter(|_| self.writer.queued_bytes() <= BATCH_BYTES) {
            match strands.next_parcel(cx) {
                Some(parcel) => self.writer.queue_parcel(parcel),
                None if !self.is_own_socket_flushed() => {}
                None if strands.is_flushed() => return Poll::Ready(Ok(())),
                None => return Poll::Pending,
            }
        }
        loop {
            let sent = match &mut self.socket_kind {
                LinkSocket::Unix(socket) => {
                    ready!(socket.poll_write_ready(cx))?;
                    socket.try_io(Interest::WRITABLE, || self.writer.send_on(socket.as_fd()))
                }
                LinkSocket::Tls(tls) => {
                    ready!(tls.socket.poll_write_ready(cx))?;
                    let sent = tls.send(&mut self.writer);
                    if let (Some(strands), Ok(bytes)) = (&mut self.strands, &sent) {
                        strands.on_trunk_wrote(*bytes, &tls.socket);
                    }
                    sent
                }
            };
            if !sent.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::WouldBlock) {
                return Poll::Ready(Ok(sent.map(drop)?));
            }
        }
    }

    /// Reads once, which may complete any number of frames. Frames that were appended are valid even if an error is
    /// returned.
    pub fn poll_receive<T: DeserializeOwned>(&mut self, cx: &mut Context<'_>, frames: &mut Vec<T>) -> Poll<Result<()>> {
        if let Some(strands) = &self.strands
            && strands.take_news(cx)?
        {
            return Poll::Ready(self.reader.release(frames));
        }
        if self.copies_aside && self.reader.deposits.has_steps() {
            let deposits = std::mem::take(&mut self.reader.deposits);
            self.copying = Some(spawn_blocking(move || deposits.copy_all_steps()));
        }
        if let Some(copying) = &mut self.copying {
            let deposits = ready!(Pin::new(copying).poll(cx));
            self.copying = None;
            self.reader.deposits = deposits.map_err(io::Error::from)??;
        }
        loop {
            if let Some(pause) = &mut self.pause {
                ready!(pause.as_mut().poll(cx));
                self.pause = None;
            }
            let received = match &mut self.socket_kind {
                LinkSocket::Unix(socket) => {
                    ready!(socket.poll_read_ready(cx))?;
                    let read = || self.reader.receive_on(socket.as_fd(), frames, WithoutDescriptors::LeaveUnread);
                    match read_once(|attempt| socket.try_io(Interest::READABLE, attempt), read) {
                        Err(Error::NoDescriptors) => {
                            self.pause = Some(Box::pin(sleep(PAUSE_WITHOUT_DESCRIPTORS)));
                            continue;
                        }
                        received => received?,
                    }
                }
                LinkSocket::Tls(tls) => ready!(tls.poll_receive(cx, &mut self.reader, frames))?,
            };
            if received != Received::Nothing {
                return Poll::Ready(Ok(()));
            }
        }
    }

    pub fn is_mid_frame(&self) -> bool {
        self.reader.is_mid_frame()
    }
}

impl AsFd for Link {
    fn as_fd(&self) -> BorrowedFd<'_> {
        match &self.socket_kind {
            LinkSocket::Unix(socket) => socket.as_fd(),
            LinkSocket::Tls(tls) => tls.socket.as_fd(),
        }
    }
}

/// Runs `read` inside a socket's `try_io`, and tells tokio that the socket would block as soon as a read has emptied
/// it. That saves a further read, which would only find the socket empty.
fn read_once(
    try_io: impl FnOnce(&mut dyn FnMut() -> io::Result<()>) -> io::Result<()>,
    mut read: impl FnMut() -> Result<Received>,
) -> Result<Received> {
    let mut outcome = Ok(Received::Nothing);
    let _ = try_io(&mut || {
        outcome = read();
        match outcome {
            Ok(Received::Nothing | Received::Everything) => Err(io::ErrorKind::WouldBlock.into()),
            _ => Ok(()),
        }
    });
    outcome
}
