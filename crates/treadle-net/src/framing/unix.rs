//! Sends and receives frames, with their descriptors, on a Unix socket. Nothing here blocks.

use std::io::{self, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::{panic, thread};

use nix::sys::signal::SigSet;
use rustix::io::{Errno, retry_on_intr};
use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, ReturnFlags, SendAncillaryBuffer, SendAncillaryMessage,
    SendFlags, recvmsg, sendmsg,
};
use serde::de::DeserializeOwned;

use super::reader::ReceivedFile;
use super::{ARENA_MARKER, FrameReader, FrameWriter, MOST_DESCRIPTORS, Received, WithoutDescriptors, with_scratch};
use crate::error::{Error, Result};
use crate::memory::{self, SharedArena};

const SCRATCH_BYTES: usize = 64 << 10;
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

/// Reads or peeks once. Returns the number of bytes and the files that came with them, or `None` if nothing is waiting.
fn receive(
    socket: BorrowedFd<'_>,
    slices: &mut [IoSliceMut<'_>],
    flags: RecvFlags,
    keep: fn(OwnedFd) -> io::Result<ReceivedFile>,
) -> Result<Option<(usize, Vec<ReceivedFile>)>> {
    let mut space = [MaybeUninit::uninit(); CONTROL_BYTES];
    let mut control = RecvAncillaryBuffer::new(&mut space);
    let flags = flags | RecvFlags::DONTWAIT | RecvFlags::CMSG_CLOEXEC;
    let received = match retry_on_intr(|| recvmsg(socket, slices, &mut control, flags)) {
        Err(Errno::AGAIN) => return Ok(None),
        result => result?,
    };
    if received.bytes == 0 {
        return Err(Error::Closed);
    }
    if received.flags.contains(ReturnFlags::CTRUNC) {
        return Err(Error::NoDescriptors);
    }
    let mut files = Vec::new();
    for message in control.drain() {
        if let RecvAncillaryMessage::ScmRights(descriptors) = message {
            files.extend(descriptors);
        }
    }
    Ok(Some((received.bytes, files.into_iter().map(keep).collect::<io::Result<_>>()?)))
}

/// Peeks on a thread that has a table of descriptors of its own, and maps the files there. Mappings belong to the whole
/// process, so they outlive that thread.
fn peek_aside(socket: BorrowedFd<'_>, slices: &mut [IoSliceMut<'_>]) -> Result<Option<(usize, Vec<ReceivedFile>)>> {
    let peek = || {
        // SAFETY: this thread is new, and goes on to use only the socket and the descriptors that it receives.
        unsafe { leave_descriptor_table(socket) }?;
        receive(socket, slices, RecvFlags::PEEK, |file| memory::map_whole(&file).map(ReceivedFile::Mapped))
    };
    thread::scope(|scope| {
        let thread = thread::Builder::new().name("treadle-peek".into()).spawn_scoped(scope, peek)?;
        thread.join().unwrap_or_else(|panic| panic::resume_unwind(panic))
    })
}

/// Gives this thread a table of descriptors in which only `kept` is open. Other threads are not affected.
///
/// # Safety
///
/// The thread must never again use or drop any other descriptor that was open before the call.
unsafe fn leave_descriptor_table(kept: BorrowedFd<'_>) -> Result<()> {
    // A signal handler on this thread would use the wrong table.
    SigSet::all().thread_block().map_err(io::Error::from)?;
    let close = |first: u32, last: u32| {
        // SAFETY: the flag makes the kernel copy the table first, and the caller has no use for what is closed in the copy.
        let result = unsafe { libc::syscall(libc::SYS_close_range, first, last, libc::CLOSE_RANGE_UNSHARE) };
        if result == 0 { Ok(()) } else { Err(Error::NoDescriptors) }
    };
    let kept = kept.as_raw_fd() as u32;
    close(kept + 1, u32::MAX)?;
    kept.checked_sub(1).map_or(Ok(()), |last| close(0, last))
}

impl FrameReader {
    /// Whether [`Self::receive_on`] has work to do even if the socket is empty.
    pub(crate) fn has_backlog(&self) -> bool {
        self.deposits.has_steps() || !self.unread.is_empty()
    }

    /// Copies one step, or else reads from the socket once, and appends the frames that this completes.
    pub(crate) fn receive_on<T: DeserializeOwned>(
        &mut self,
        socket: BorrowedFd<'_>,
        frames: &mut Vec<T>,
        without_descriptors: WithoutDescriptors,
    ) -> Result<Received> {
        if self.deposits.has_steps() {
            return self.deposits.copy_step().map(|()| Received::Part);
        }
        if !self.unread.is_empty() {
            let unread = std::mem::take(&mut self.unread);
            return self.feed(&unread, frames).map(|()| Received::Part);
        }
        with_scratch(SCRATCH_BYTES, |scratch| {
            let destination = self.destination(1);
            let direct = destination.len();
            // An attachment is likely to be followed by another, which should be read into its own buffer and not into
            // the scratch space.
            let spare = if direct == 0 { scratch.len() } else { 4096 };
            let mut slices = [IoSliceMut::new(destination), IoSliceMut::new(&mut scratch[..spare])];
            // A plain read loses the descriptors that the process has no room for, and a peek does not.
            let peeks = without_descriptors != WithoutDescriptors::Fail;
            let flags = if peeks { RecvFlags::PEEK } else { RecvFlags::empty() };
            let received = match receive(socket, &mut slices, flags, |file| Ok(ReceivedFile::Open(file))) {
                Err(Error::NoDescriptors) if without_descriptors == WithoutDescriptors::MapAside => {
                    peek_aside(socket, &mut slices)
                }
                received => received,
            };
            let Some((count, mut files)) = received? else { return Ok(Received::Nothing) };
            // A peek that fills its buffer also gives the descriptors of a later message, which will come again.
            if peeks && !consume(socket, &mut slices, count)? {
                files.clear();
            }
            // A read stops at a message with descriptors, so in that case even a short read does not show that the
            // socket is empty.
            let drained = count < direct + spare && files.is_empty();
            files.into_iter().try_for_each(|file| self.add_file(file))?;
            self.filled(count.min(direct), frames)?;
            self.feed(&scratch[..count.saturating_sub(direct)], frames)?;
            Ok(if drained && !self.has_backlog() { Received::Everything } else { Received::Part })
        })
    }
}
