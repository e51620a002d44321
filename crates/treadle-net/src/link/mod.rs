//! A daemon's end of a link. One task drives both directions, so nothing in it is locked.

mod connector;
mod encrypted;
mod progress;

use std::io;
use std::os::fd::{AsFd, BorrowedFd};
use std::task::{Context, Poll, ready};

use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::Interest;
use tokio::net::UnixStream;

pub(crate) use connector::dial_tls;
pub use connector::{Arrival, Connector};
pub use progress::ProgressMeter;

use self::encrypted::Encrypted;
use crate::error::Result;
use crate::framing::{FrameReader, FrameWriter, Received};

#[derive(Debug)]
pub struct Link {
    transport: Transport,
    reader: FrameReader,
    writer: FrameWriter,
}

#[derive(Debug)]
enum Transport {
    Unix(UnixStream),
    Tls(Box<Encrypted>),
}

impl Link {
    fn new(transport: Transport) -> Self {
        let writer = match &transport {
            Transport::Unix(socket) => FrameWriter::open_on(socket.as_fd()),
            Transport::Tls(_) => FrameWriter::default(),
        };
        Self { transport, reader: FrameReader::for_a_store(), writer }
    }

    /// Has the runtime that calls this, and no longer the one that made the link, wait for its socket.
    pub fn adopted(mut self) -> io::Result<Self> {
        if let Transport::Tls(mut tls) = self.transport {
            tls.socket = tokio::net::TcpStream::from_std(tls.socket.into_std()?)?;
            self.transport = Transport::Tls(tls);
        }
        Ok(self)
    }

    /// Nothing is written until [`Self::poll_send`].
    pub fn queue<T: Serialize>(&mut self, frame: &T) {
        self.writer.queue(frame);
    }

    pub fn queued_bytes(&self) -> usize {
        self.writer.queued_bytes()
    }

    /// Whether the kernel has all that was queued.
    pub fn is_flushed(&self) -> bool {
        self.writer.is_empty() && !matches!(&self.transport, Transport::Tls(tls) if tls.has_unsent())
    }

    /// Does one write's worth of work. Call it again until [`Self::is_flushed`].
    pub fn poll_send(&mut self, cx: &mut Context<'_>) -> Poll<Result<()>> {
        loop {
            let sent = match &mut self.transport {
                Transport::Unix(socket) => {
                    ready!(socket.poll_write_ready(cx))?;
                    socket.try_io(Interest::WRITABLE, || self.writer.send_on(socket.as_fd()))
                }
                Transport::Tls(tls) => {
                    ready!(tls.socket.poll_write_ready(cx))?;
                    tls.send(&mut self.writer)
                }
            };
            if !sent.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::WouldBlock) {
                return Poll::Ready(Ok(sent.map(drop)?));
            }
        }
    }

    /// Does one read's worth of work, which may complete any number of frames. They count even if it then fails.
    pub fn poll_receive<T: DeserializeOwned>(&mut self, cx: &mut Context<'_>, frames: &mut Vec<T>) -> Poll<Result<()>> {
        loop {
            let received = match &mut self.transport {
                Transport::Unix(socket) => {
                    ready!(socket.poll_read_ready(cx))?;
                    let read = || self.reader.receive_on(socket.as_fd(), frames);
                    read_once(|attempt| socket.try_io(Interest::READABLE, attempt), read)?
                }
                Transport::Tls(tls) => ready!(tls.poll_receive(cx, &mut self.reader, frames))?,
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
        match &self.transport {
            Transport::Unix(socket) => socket.as_fd(),
            Transport::Tls(tls) => tls.socket.as_fd(),
        }
    }
}

/// Runs `read` inside a socket's `try_io`, and tells tokio that the socket would block as soon as a read has emptied
/// it. That saves the read that would only find it empty.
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
