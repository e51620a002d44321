//! A TLS session whose handshake has ended, together with its socket. It works in a buffer of the thread's, so an idle link
//! holds none.

use std::io;
use std::task::{Context, Poll, ready};

use bytes::{Buf, Bytes};
use rustls::Connection;
use serde::de::DeserializeOwned;
use tokio::io::Interest;
use tokio::net::TcpStream;

use super::pacing::{self, Due, Pacer};
use super::records::{self, HEADER_BYTES, Keys, LONGEST_RECORD_BYTES, Opened};
use super::{LinkEnd, read_once};
use crate::error::{Error, Result};
use crate::framing::{FrameReader, FrameWriter, Received, with_scratch};
use crate::tls::{Secrets, WholeRecords};

/// The amount that is written or read at once. It is enough to spread the cost of the system call, and little enough to
/// stay in the CPU's cache.
pub(super) const BATCH_BYTES: usize = 16 * LONGEST_RECORD_BYTES;

#[derive(Debug)]
pub(super) struct Encrypted {
    pub socket: TcpStream,
    /// This end and the other.
    pub ends: [LinkEnd; 2],
    session: Session,
    pacer: Option<Pacer>,
    /// What the socket did not take of the last batch.
    unsent: Bytes,
    /// The kernel holds a short last packet back, for the next write to fill.
    is_corked: bool,
}

#[derive(Debug)]
struct Session {
    sending: Keys,
    receiving: Keys,
    /// The first bytes of a record whose remaining bytes have not arrived.
    partial: Vec<u8>,
}

impl Encrypted {
    pub fn new(socket: WholeRecords, handshake: impl Into<Connection>, secrets: &Secrets) -> Result<Box<Self>> {
        let (handshake, mut names) = (handshake.into(), [[0; 16]; 2]);
        handshake.export_keying_material(names.as_flattened_mut(), b"EXPORTER-treadle-link-ends", None)?;
        names.rotate_left(usize::from(matches!(handshake, Connection::Server(_))));
        let (socket, (sending, receiving)) = (socket.into_inner(), secrets.take_over(handshake)?);
        let [sending, receiving] = [sending, receiving].map(|(secret, sequence)| Keys::new(secret, sequence));
        let (session, pacer) = (Session { sending, receiving, partial: Vec::new() }, Pacer::if_tunnelled(&socket));
        Ok(Box::new(Self { socket, ends: names.map(LinkEnd), session, pacer, unsent: Bytes::new(), is_corked: false }))
    }

    pub fn has_unsent(&self) -> bool {
        !self.unsent.is_empty()
    }

    /// Writes once. Fails with `WouldBlock` if the socket is full.
    pub fn send(&mut self, writer: &mut FrameWriter) -> io::Result<usize> {
        if self.has_unsent() {
            let mut unsent = std::mem::take(&mut self.unsent);
            let written = self.write(&unsent, writer);
            unsent.advance(*written.as_ref().unwrap_or(&0));
            self.unsent = if unsent.is_empty() { Bytes::new() } else { unsent };
            return written;
        }
        with_scratch(BATCH_BYTES, |scratch| {
            let mut sealed = 0;
            writer.write_with(|slices, _| {
                let taken;
                (taken, sealed) = self.session.sending.seal(slices, scratch);
                Ok(taken)
            })?;
            let written = self.write(&scratch[..sealed], writer);
            self.unsent = Bytes::copy_from_slice(&scratch[*written.as_ref().unwrap_or(&0)..sealed]);
            written
        })
    }

    fn write(&mut self, records: &[u8], writer: &FrameWriter) -> io::Result<usize> {
        let has_more = writer.bytes_ahead() > 0;
        if has_more {
            self.set_corked(true)?;
        }
        let written = self.socket.try_write(records)?;
        if !has_more && written == records.len() {
            self.set_corked(false)?;
        }
        Ok(written)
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
        let Self { socket, session, pacer, .. } = self;
        let (due, most) = match pacer {
            Some(pacer) => (ready!(pacer.poll_due(cx, socket))?, pacing::READ_BYTES),
            None => (ready!(socket.poll_read_ready(cx)).map(|()| Due::Readable)?, BATCH_BYTES),
        };
        let mut read = || {
            with_scratch(LONGEST_RECORD_BYTES + most, |scratch| {
                let read = rustix::io::read(&*socket, &mut scratch[LONGEST_RECORD_BYTES..]);
                pacer.iter_mut().for_each(|pacer| pacer.on_read(socket, read.unwrap_or(0)));
                let count = match read {
                    Ok(0) => return Err(Error::Closed),
                    Err(rustix::io::Errno::AGAIN) => return Ok(Received::Nothing),
                    result => result?,
                };
                session.open(&mut scratch[..LONGEST_RECORD_BYTES + count], reader, frames)?;
                Ok(if count < most { Received::Everything } else { Received::Part })
            })
        };
        Poll::Ready(match due {
            Due::Readable => read_once(|attempt| socket.try_io(Interest::READABLE, attempt), read),
            Due::Overdue => read(),
        })
    }
}

impl Session {
    /// Gives the reader the data of every record that is now whole. The new bytes follow room for the longest record.
    fn open<T: DeserializeOwned>(
        &mut self,
        new: &mut [u8],
        reader: &mut FrameReader,
        frames: &mut Vec<T>,
    ) -> Result<()> {
        let mut rest = &mut new[LONGEST_RECORD_BYTES - self.partial.len()..];
        rest[..self.partial.len()].copy_from_slice(&self.partial);
        while let Some(record) = records::split_record(&mut rest)? {
            let destination = reader.destination(records::opened_bytes(record));
            let fits = destination.len() >= records::opened_bytes(record);
            let keys = &mut self.receiving;
            match if fits { keys.open_into(record, destination) } else { keys.open_in_place(record) }? {
                Opened::Data(len) if fits => reader.filled(len, frames)?,
                Opened::Data(len) => reader.feed(&record[HEADER_BYTES..][..len], frames)?,
                Opened::KeyUpdate { asks_for_ours } => self.sending.is_update_due |= asks_for_ours,
            }
        }
        self.partial = rest.to_vec();
        Ok(())
    }
}
