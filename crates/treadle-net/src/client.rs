//! The link from a driver, a worker or a command to its node. It needs no runtime, because the caller waits on either
//! half with `poll(2)`.

use std::io;
use std::net::Shutdown;
use std::ops::Range;
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::Errno;
use serde::Serialize;
use serde::de::DeserializeOwned;
use treadle_core::protocol::frame::Lane;
use treadle_core::protocol::link_quality::DriverLinkSample;

use crate::discovery::{AUTO, DiscoveryError, Home, Target};
use crate::error::{Error, Result};
use crate::framing::{DepositId, FrameReader, FrameWriter, Received, WithoutDescriptors};
use crate::handshake::{Hello, Welcome};
use crate::key::ClusterKey;
use crate::memory::{Buffer, SharedArena};
use crate::timing::{FIRST_TRY_OF_LOCAL_NODE, LOOK_FOR_ROOM_EVERY};
use crate::{blocking, bridge, socket};

/// For the address "auto", this many other nodes are tried.
const OTHER_LOCAL_NODES: usize = 3;

#[derive(Debug)]
pub struct Connection {
    pub welcome: Welcome,
    pub sender: Sender,
    pub receiver: Receiver,
    /// The link is a network connection, so the two ends share no memory.
    pub is_remote: bool,
}

/// Connects to the node at `HOST:PORT` or "auto". The link is the node's Unix socket if the node runs on this machine
/// as this user, and TLS otherwise. [`Home::locate`] chooses the key, which is returned with the connection.
pub fn connect(
    address: &str,
    key_file: Option<&Path>,
    hello: Hello,
    timeout: Duration,
) -> Result<(Connection, ClusterKey)> {
    let target = match Home::open()?.locate(address, key_file) {
        // If a node answers at the address, the user lacks the key. If none answers, the address is wrong.
        Err(no_key @ DiscoveryError::NoKey(_)) => {
            let refusal = connect_tls(address, &ClusterKey::generate(), hello, timeout).err();
            return Err(if matches!(refusal, Some(Error::WrongKey)) { Error::MissingKey } else { no_key.into() });
        }
        located => located?,
    };
    let key = ClusterKey::load(&target.key_file)?;
    let connection = match target.socket {
        Some(_) if address == AUTO => connect_to_any_local(&target, &key, hello, timeout)?,
        Some(ref socket) => connect_unix(socket, &key, hello, timeout)?,
        None => connect_tls(&target.address, &key, hello, timeout)?,
    };
    Ok((connection, key))
}

/// Connects to the latest node on this machine, or to another node of its cluster here if the latest does not answer.
fn connect_to_any_local(latest: &Target, key: &ClusterKey, hello: Hello, timeout: Duration) -> Result<Connection> {
    let socket = latest.socket.as_deref().ok_or(DiscoveryError::NoCluster)?;
    match connect_unix(socket, key, hello.clone(), timeout.min(FIRST_TRY_OF_LOCAL_NODE)) {
        Err(error) if !error.is_mismatch() => {}
        answered => return answered,
    }
    let others = Home::open()?.live()?.into_iter().filter(|entry| !entry.embedded && entry.socket != socket);
    let mut others = others.filter(|entry| key.is_in(&entry.key_file)).take(OTHER_LOCAL_NODES);
    let other = others
        .find_map(|entry| connect_unix(&entry.socket, key, hello.clone(), timeout.min(FIRST_TRY_OF_LOCAL_NODE)).ok());
    other.map_or_else(|| connect_unix(socket, key, hello, timeout), Ok)
}

/// Does what [`connect`] does, for a `HOST:PORT` whose key is known.
pub fn connect_with_key(address: &str, key: &ClusterKey, hello: Hello, timeout: Duration) -> Result<Connection> {
    match Home::open()?.find(address)? {
        Some(local) => connect_unix(&local.socket, key, hello, timeout),
        None => connect_tls(address, key, hello, timeout),
    }
}

/// Connects to the node at `HOST:PORT`, through a thread that does the encrypting.
pub fn connect_tls(address: &str, key: &ClusterKey, hello: Hello, timeout: Duration) -> Result<Connection> {
    let (stream, welcome, samples) = bridge::open(address, key.clone(), hello, timeout)?;
    let mut writer = FrameWriter::default();
    writer.interleave_lanes();
    let mut connection = Connection { is_remote: true, ..Connection::new(stream, welcome, writer)? };
    connection.sender.samples = Some(samples);
    // A large value goes into a memory file, from which it can be decoded without a second copy.
    connection.receiver.reader = FrameReader::for_a_store();
    connection.receiver.without_descriptors = WithoutDescriptors::Fail;
    Ok(connection)
}

/// Connects to the node that listens on the Unix socket at `path`. This function starts no thread.
pub fn connect_unix(path: &Path, key: &ClusterKey, hello: Hello, timeout: Duration) -> Result<Connection> {
    let unreachable = |cause| Error::Unreachable { address: path.display().to_string(), cause };
    let stream = socket::dial_unix(path, timeout).map_err(unreachable)?;
    socket::prepare_unix(&stream)?;
    stream.set_read_timeout(Some(timeout))?;
    let welcome = blocking::call(&stream, key, &hello)?;
    let writer = FrameWriter::open_on(stream.as_fd());
    Connection::new(stream, welcome, writer)
}

impl Connection {
    fn new(stream: UnixStream, welcome: Welcome, writer: FrameWriter) -> Result<Self> {
        stream.set_nonblocking(true)?;
        let socket = Arc::new(stream);
        let reader = FrameReader::default().beside(&writer);
        let sender = Sender { socket: socket.clone(), writer, samples: None };
        let receiver = Receiver { socket, reader, without_descriptors: WithoutDescriptors::MapAside };
        Ok(Self { welcome, sender, receiver, is_remote: false })
    }

    /// Sends one frame and waits for the reply. Use it only on a link on which the node sends nothing but replies.
    pub fn request<A: DeserializeOwned>(&mut self, question: &impl Serialize, timeout: Duration) -> Result<A> {
        let deadline = Instant::now() + timeout;
        self.sender.queue(question);
        self.sender.flush_by(deadline)?;
        let mut answers = Vec::new();
        loop {
            wait(self.receiver.as_fd(), PollFlags::IN, deadline)?;
            self.receiver.receive(&mut answers)?;
            if let Some(answer) = answers.pop() {
                return Ok(answer);
            }
            self.sender.flush()?;
        }
    }
}

#[derive(Debug)]
pub struct Sender {
    socket: Arc<UnixStream>,
    writer: FrameWriter,
    samples: Option<bridge::Samples>,
}

impl Sender {
    /// Returns the oldest measurement of the link that has not been taken. Only a network connection is measured.
    pub fn take_sample(&mut self) -> Option<DriverLinkSample> {
        self.samples.as_ref()?.try_recv().ok()
    }

    /// Queues a frame. Nothing is written until [`Self::flush`] is called.
    pub fn queue<T: Serialize>(&mut self, frame: &T) {
        self.writer.queue(frame);
    }

    /// Queues a frame that need keep its order only within its lane. See [`FrameWriter::queue_in`].
    pub fn queue_in<T: Serialize>(&mut self, lane: Option<Lane>, frame: &T) {
        self.writer.queue_in(lane, frame);
    }

    pub fn queued_bytes(&self) -> usize {
        self.writer.queued_bytes()
    }

    /// Returns the link's arena, in which the caller can build payloads that are meant only for this link.
    pub fn arena(&self) -> Option<SharedArena> {
        self.writer.arena().cloned()
    }

    /// Opens a deposit on a link that has an arena, and returns the bytes that stand for it in a frame, as one whole `Blob`.
    /// The caller must first send all its steps.
    pub fn open_deposit(&mut self, len: usize) -> io::Result<(DepositId, Bytes)> {
        self.writer.open_deposit(len)
    }

    /// Returns a step to fill. If there is no room, flush and try again after [`Receiver::take_receipt`].
    pub fn begin_step(&mut self, len: usize) -> Option<Buffer> {
        self.writer.begin_step(len)
    }

    pub fn send_step(&mut self, id: DepositId, step: Buffer) {
        self.writer.send_step(id, step);
    }

    /// Writes as much as it can. If this returns false, the caller should wait until the socket is writable. Call it after each
    /// read too, since the other end may have asked for a receipt, or sent one.
    pub fn flush(&mut self) -> Result<bool> {
        while self.writer.prepare_write() {
            match self.writer.send_on(self.socket.as_fd()) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => return Ok(false),
                result => result?,
            };
        }
        Ok(true)
    }

    /// Blocks until everything is written.
    pub fn flush_by(&mut self, deadline: Instant) -> Result<()> {
        loop {
            if !self.flush()? {
                wait(self.as_fd(), PollFlags::OUT, deadline)?;
            } else if self.writer.is_empty() {
                return Ok(());
            } else if Instant::now() >= deadline {
                return Err(Error::TimedOut);
            } else {
                std::thread::sleep(LOOK_FOR_ROOM_EVERY);
            }
        }
    }

    /// Ends the link in both directions, for every process that shares it, and wakes any thread that waits on it.
    pub fn close(&self) {
        // The shutdown fails only if the link has already ended.
        let _ = self.socket.shutdown(Shutdown::Both);
    }
}

#[derive(Debug)]
pub struct Receiver {
    socket: Arc<UnixStream>,
    reader: FrameReader,
    without_descriptors: WithoutDescriptors,
}

impl Receiver {
    /// Returns the socket, so that a thread can wait on the link without holding either half.
    pub fn socket(&self) -> Arc<UnixStream> {
        self.socket.clone()
    }

    /// Reads once without blocking, appends the frames that the read completes, and returns whether the socket was
    /// emptied. The end of the link is reported as [`Error::Closed`].
    pub fn receive<T: DeserializeOwned>(&mut self, frames: &mut Vec<T>) -> Result<Received> {
        loop {
            let received = self.reader.receive_on(self.socket.as_fd(), frames, self.without_descriptors)?;
            if !self.reader.has_backlog() {
                return Ok(received);
            }
        }
    }

    /// Returns where the payloads lie that the other end has only lent. It reuses their pages once they are dropped.
    pub fn arena_addresses(&self) -> Range<usize> {
        self.reader.arena_addresses()
    }

    /// Returns whether the other end has said, since the last call, that it has copied the steps before some flush.
    pub fn take_receipt(&mut self) -> bool {
        self.reader.take_receipt()
    }

    pub fn is_mid_frame(&self) -> bool {
        self.reader.is_mid_frame()
    }
}

impl AsFd for Sender {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}

impl AsFd for Receiver {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}

/// Waits until the socket is ready or the deadline has passed. A signal makes it return early.
fn wait(socket: BorrowedFd<'_>, until: PollFlags, deadline: Instant) -> Result<()> {
    let left = deadline.saturating_duration_since(Instant::now()).try_into().ok();
    match poll(&mut [PollFd::new(&socket, until)], left.as_ref()) {
        Ok(0) => Err(Error::TimedOut),
        Ok(_) | Err(Errno::INTR) => Ok(()),
        Err(errno) => Err(errno.into()),
    }
}
