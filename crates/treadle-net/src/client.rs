//! A driver's, worker's or command's link to its node. It needs no runtime: wait on either half with `poll(2)`.

use std::io;
use std::net::Shutdown;
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::Errno;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::discovery::{DiscoveryError, Home};
use crate::error::{Error, Result};
use crate::framing::{FrameReader, FrameWriter, Received};
use crate::handshake::{Hello, Welcome};
use crate::key::ClusterKey;
use crate::memory::Hatch;
use crate::{blocking, bridge, socket};

#[derive(Debug)]
pub struct Connection {
    pub welcome: Welcome,
    pub sender: Sender,
    pub receiver: Receiver,
}

/// Connects to the node at `HOST:PORT` or "auto": through its Unix socket if it is this user's on this machine, or else
/// over TLS. [`Home::locate`] says which key is used, and it is returned too.
pub fn connect(
    address: &str,
    key_file: Option<&Path>,
    hello: Hello,
    timeout: Duration,
) -> Result<(Connection, ClusterKey)> {
    let target = match Home::open()?.locate(address, key_file) {
        // Whether it is the key or the address that is wrong depends on whether a node answers there.
        Err(no_key @ DiscoveryError::NoKey(_)) => {
            let refusal = connect_tls(address, &ClusterKey::generate(), hello, timeout).err();
            return Err(if matches!(refusal, Some(Error::WrongKey)) { Error::MissingKey } else { no_key.into() });
        }
        located => located?,
    };
    let key = ClusterKey::load(&target.key_file)?;
    let connection = match target.socket {
        Some(socket) => connect_unix(&socket, &key, hello, timeout)?,
        None => connect_tls(&target.address, &key, hello, timeout)?,
    };
    Ok((connection, key))
}

/// Connects to the node at `HOST:PORT`, through a thread that does the encrypting.
pub fn connect_tls(address: &str, key: &ClusterKey, hello: Hello, timeout: Duration) -> Result<Connection> {
    let (stream, welcome) = bridge::open(address, key.clone(), hello, timeout)?;
    Connection::new(stream, welcome, FrameWriter::default())
}

/// Connects to the node that listens on the Unix socket at `path`. Starts no thread.
pub fn connect_unix(path: &Path, key: &ClusterKey, hello: Hello, timeout: Duration) -> Result<Connection> {
    let unreachable = |cause| Error::Unreachable { address: path.display().to_string(), cause };
    let stream = UnixStream::connect(path).map_err(unreachable)?;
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
        let sender = Sender { socket: socket.clone(), writer };
        Ok(Self { welcome, sender, receiver: Receiver { socket, reader: FrameReader::default() } })
    }

    /// Sends one frame and waits for one, on a link where the node speaks only when spoken to.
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
        }
    }
}

#[derive(Debug)]
pub struct Sender {
    socket: Arc<UnixStream>,
    writer: FrameWriter,
}

impl Sender {
    /// Nothing is written until [`Self::flush`].
    pub fn queue<T: Serialize>(&mut self, frame: &T) {
        self.writer.queue(frame);
    }

    pub fn queued_bytes(&self) -> usize {
        self.writer.queued_bytes()
    }

    /// Where to make payloads that are for this link alone.
    pub fn hatch(&self) -> Option<Hatch> {
        self.writer.hatch().cloned()
    }

    /// Writes what the socket will take, and says whether that was all. If not, wait until it is writable.
    pub fn flush(&mut self) -> Result<bool> {
        while !self.writer.is_empty() {
            match self.writer.send_on(self.socket.as_fd()) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => return Ok(false),
                result => result?,
            };
        }
        Ok(true)
    }

    /// Blocks until everything is written.
    pub fn flush_by(&mut self, deadline: Instant) -> Result<()> {
        while !self.flush()? {
            wait(self.as_fd(), PollFlags::OUT, deadline)?;
        }
        Ok(())
    }

    /// Ends the link in both directions, for every process that shares it, and wakes whoever waits on it.
    pub fn close(&self) {
        // It fails only if the link has already ended.
        let _ = self.socket.shutdown(Shutdown::Both);
    }
}

#[derive(Debug)]
pub struct Receiver {
    socket: Arc<UnixStream>,
    reader: FrameReader,
}

impl Receiver {
    /// For waiting on the link without holding either half.
    pub fn socket(&self) -> Arc<UnixStream> {
        self.socket.clone()
    }

    /// Reads once without blocking, appends the frames that this completes, and says how much it took.
    /// The end of the link is [`Error::Closed`].
    pub fn receive<T: DeserializeOwned>(&mut self, frames: &mut Vec<T>) -> Result<Received> {
        self.reader.receive_on(self.socket.as_fd(), frames)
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

/// May return early.
fn wait(socket: BorrowedFd<'_>, until: PollFlags, deadline: Instant) -> Result<()> {
    let left = deadline.saturating_duration_since(Instant::now()).try_into().ok();
    match poll(&mut [PollFd::new(&socket, until)], left.as_ref()) {
        Ok(0) => Err(Error::TimedOut),
        Ok(_) | Err(Errno::INTR) => Ok(()),
        Err(errno) => Err(errno.into()),
    }
}
