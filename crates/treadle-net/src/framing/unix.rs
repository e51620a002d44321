//! Sends and receives frames, with their descriptors, on a Unix socket. Nothing here blocks.

use std::io::{self, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, BorrowedFd};

use rustix::io::{Errno, retry_on_intr};
use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, RecvMsg, ReturnFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags, recvmsg, sendmsg,
};
use serde::de::DeserializeOwned;

use super::{ARENA_MARKER, FrameReader, FrameWriter, MOST_DESCRIPTORS, Received, with_scratch};
use crate::error::{Error, Result};
use crate::memory::SharedArena;

const CONTROL_BYTES: usize = rustix::cmsg_space!(ScmRights(MOST_DESCRIPTORS));

impl FrameWriter {
    /// Returns a writer for a socket that has carried no frame yet, and whose other end is a [`FrameReader`]. If there
    /// are too few descriptors to create or send an arena, the writer works without one.
    pub(crate) fn open_on(socket: BorrowedFd<'_>) -> Self {
        // A Unix socket accepts a write this short either whole or not at all.
        let offer = |(arena, file): (SharedArena, _)| {
            send(socket, &[IoSlice::new(&ARENA_MARKER)], &[AsFd::as_fd(&file)]).map(|_| arena)
        };
        Self::sharing_memory(SharedArena::new().and_then(offer).ok())
    }

    /// Writes once. Fails with `WouldBlock` if the socket is full.
    pub(crate) fn send_on(&mut self, socket: BorrowedFd<'_>) -> io::Result<usize> {
        match self.write_with(|slices, files| send(socket, slices, files)) {
            Err(error) if Errno::from_io_error(&error) == Some(Errno::TOOMANYREFS) => {
                self.copy_instead();
                self.write_with(|slices, files| send(socket, slices, files))
            }
            result => result,
        }
    }
}

fn send(socket: BorrowedFd<'_>, slices: &[IoSlice<'_>], files: &[BorrowedFd<'_>]) -> io::Result<usize> {
    let mut space = [MaybeUninit::uninit(); CONTROL_BYTES];
    let mut control = SendAncillaryBuffer::new(&mut space);
    assert!(files.is_empty() || control.push(SendAncillaryMessage::ScmRights(files)), "there is room for a batch");
    Ok(retry_on_intr(|| sendmsg(socket, slices, &mut control, SendFlags::DONTWAIT | SendFlags::NOSIGNAL))?)
}

/// Takes bytes that have been peeked at off the socket, by reading them again into the same places. Their descriptors are closed,
/// since peeking has duplicated them. Returns whether they had any.
fn consume(socket: BorrowedFd<'_>, slices: &mut [IoSliceMut<'_>], mut count: usize) -> io::Result<bool> {
    let mut had_files = false;
    for slice in slices {
        let len = slice.len().min(count);
        if len > 0 {
            let (mut place, mut no_room) = ([IoSliceMut::new(&mut slice[..len])], RecvAncillaryBuffer::default());
            let read = retry_on_intr(|| recvmsg(socket, &mut place, &mut no_room, RecvFlags::DONTWAIT))?;
            if read.bytes < len {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
            had_files |= read.flags.contains(ReturnFlags::CTRUNC);
        }
        count -= len;
    }
    Ok(had_files)
}

impl FrameReader {
    /// Reads from the socket once, and appends the frames that the read completes.
    pub(crate) fn receive_on<T: DeserializeOwned>(
        &mut self,
        socket: BorrowedFd<'_>,
        frames: &mut Vec<T>,
    ) -> Result<Received> {
        self.read(socket, frames, RecvFlags::empty())
    }

    /// Works like [`Self::receive_on`], but if this process can take no more descriptors just now, it fails with
    /// [`Error::NoDescriptors`] and leaves the stream as it was. A plain read would lose those descriptors, so this one
    /// peeks first.
    pub(crate) fn receive_without_loss_on<T: DeserializeOwned>(
        &mut self,
        socket: BorrowedFd<'_>,
        frames: &mut Vec<T>,
    ) -> Result<Received> {
        self.read(socket, frames, RecvFlags::PEEK)
    }

    fn read<T: DeserializeOwned>(
        &mut self,
        socket: BorrowedFd<'_>,
        frames: &mut Vec<T>,
        flags: RecvFlags,
    ) -> Result<Received> {
        with_scratch(|scratch| {
            let mut space = [MaybeUninit::uninit(); CONTROL_BYTES];
            let mut control = RecvAncillaryBuffer::new(&mut space);
            let destination = self.destination();
            let direct = destination.len();
            // An attachment is likely to be followed by another, which should be read into its own buffer and not into
            // the scratch space.
            let spare = if direct == 0 { scratch.len() / 4 } else { 4096 };
            let mut slices = [IoSliceMut::new(destination), IoSliceMut::new(&mut scratch[..spare])];
            let flags = flags | RecvFlags::DONTWAIT | RecvFlags::CMSG_CLOEXEC;
            let RecvMsg { bytes: count, flags: returned, .. } =
                match retry_on_intr(|| recvmsg(socket, &mut slices, &mut control, flags)) {
                    Err(Errno::AGAIN) => return Ok(Received::Nothing),
                    result => result?,
                };
            if count == 0 {
                return Err(Error::Closed);
            }
            if flags.contains(RecvFlags::PEEK) {
                if returned.contains(ReturnFlags::CTRUNC) {
                    return Err(Error::NoDescriptors);
                }
                // A peek that fills its buffer also gives the descriptors of a later message, which will come again.
                if !consume(socket, &mut slices, count)? {
                    control.drain().for_each(drop);
                }
            }
            // A read stops at a message with descriptors, so in that case even a short read does not show that the
            // socket is empty.
            let mut drained = count < direct + spare;
            for message in control.drain() {
                if let RecvAncillaryMessage::ScmRights(mut files) = message {
                    files.try_for_each(|file| self.add_file(file))?;
                    drained = false;
                }
            }
            self.filled(count.min(direct), frames)?;
            self.feed(&scratch[..count.saturating_sub(direct)], frames)?;
            Ok(if drained { Received::Everything } else { Received::Part })
        })
    }
}
