//! A TLS session together with its socket. rustls would read only 4 KiB at a time, so this module does the I/O itself,
//! in far larger steps.

use std::io::{self, BufRead, IoSlice, Write};
use std::task::{Context, Poll, ready};

use rustls::Connection;
use serde::de::DeserializeOwned;
use tokio::io::Interest;
use tokio::net::TcpStream;

use super::read_once;
use crate::error::{Error, Result};
use crate::framing::{FrameReader, FrameWriter, Received, with_scratch};

/// The amount that is encrypted for one write. It is enough to spread the cost of the system call, and little enough to
/// stay in the CPU's cache.
const BATCH_BYTES: usize = 256 << 10;
/// A slow or lossy link seldom brings this much at once, and so keeps the quick acknowledgements that it recovers by.
const BULK_READ_BYTES: usize = 32 << 10;

#[derive(Debug)]
pub(super) struct Encrypted {
    pub socket: TcpStream,
    session: Connection,
    /// The kernel holds a short last packet back, for the next write to fill.
    is_corked: bool,
}

impl Encrypted {
    pub fn new(socket: TcpStream, mut session: Connection) -> Box<Self> {
        session.set_buffer_limit(Some(BATCH_BYTES));
        Box::new(Self { socket, session, is_corked: false })
    }

    pub fn has_unsent(&self) -> bool {
        self.session.wants_write()
    }

    /// Writes once. Fails with `WouldBlock` if the socket is full.
    pub fn send(&mut self, writer: &mut FrameWriter) -> io::Result<usize> {
        if !self.has_unsent() {
            writer.write_with(|slices, _| self.session.writer().write_vectored(slices))?;
        }
        let has_more = writer.bytes_ahead() > 0;
        if has_more {
            self.set_corked(true)?;
        }
        let written = self.session.write_tls(&mut NonBlocking(&self.socket));
        self.set_corked(has_more).and(written)
    }

    fn set_corked(&mut self, is_corked: bool) -> io::Result<()> {
        if std::mem::replace(&mut self.is_corked, is_corked) != is_corked {
            rustix::net::sockopt::set_tcp_cork(&self.socket, is_corked)?;
        }
        Ok(())
    }

    pub fn poll_receive<T: DeserializeOwned>(
        &mut self,
        cx: &mut Context<'_>,
        reader: &mut FrameReader,
        frames: &mut Vec<T>,
    ) -> Poll<Result<Received>> {
        // The handshake may have read bytes that belong to the first frames.
        if take_plaintext(&mut self.session, reader, frames)? {
            return Poll::Ready(Ok(Received::Part));
        }
        ready!(self.socket.poll_read_ready(cx))?;
        let read = || with_scratch(|scratch| receive(&self.socket, &mut self.session, scratch, reader, frames));
        Poll::Ready(read_once(|attempt| self.socket.try_io(Interest::READABLE, attempt), read))
    }
}

fn receive<T: DeserializeOwned>(
    socket: &TcpStream,
    session: &mut Connection,
    scratch: &mut [u8],
    reader: &mut FrameReader,
    frames: &mut Vec<T>,
) -> Result<Received> {
    let count = match rustix::io::read(socket, &mut *scratch) {
        Ok(0) => return Err(Error::Closed),
        Err(rustix::io::Errno::AGAIN) => return Ok(Received::Nothing),
        result => result?,
    };
    if count >= BULK_READ_BYTES {
        // After an idle spell the kernel acknowledges each of the next 16 packets, which is all of a stripe's. It forgets this
        // option whenever a delayed acknowledgement falls due. See journal/packets-for-each-stripe.md.
        rustix::net::sockopt::set_tcp_quickack(socket, false)?;
    }
    let mut ciphertext = &scratch[..count];
    while !ciphertext.is_empty() {
        session.read_tls(&mut ciphertext)?;
        session.process_new_packets()?;
        take_plaintext(session, reader, frames)?;
    }
    Ok(if count < scratch.len() { Received::Everything } else { Received::Part })
}

/// Feeds all decrypted bytes to the reader, and returns whether there were any.
fn take_plaintext<T: DeserializeOwned>(
    session: &mut Connection,
    reader: &mut FrameReader,
    frames: &mut Vec<T>,
) -> Result<bool> {
    let mut plaintext = session.reader();
    let mut any = false;
    loop {
        let chunk = match plaintext.fill_buf() {
            Ok([]) => return Err(Error::Closed),
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => return Ok(any),
            result => result?,
        };
        let count = chunk.len();
        reader.feed(chunk, frames)?;
        plaintext.consume(count);
        any = true;
    }
}

struct NonBlocking<'a>(&'a TcpStream);

impl Write for NonBlocking<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.try_write(bytes)
    }

    fn write_vectored(&mut self, slices: &[IoSlice<'_>]) -> io::Result<usize> {
        self.0.try_write_vectored(slices)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
