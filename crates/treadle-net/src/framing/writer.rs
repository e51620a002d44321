//! Queues encoded frames until the socket can take them. All the frames that have accumulated go out in one write.

use std::collections::VecDeque;
use std::io::{self, IoSlice};
use std::os::fd::{AsFd, BorrowedFd};

use bytes::{Buf, Bytes};
use serde::Serialize;
use treadle_core::protocol::frame::Lane;
use treadle_core::protocol::wire::{self, Attachment, SHARE_FROM_BYTES};

use super::dedup_cache::DedupCache;
use super::{AttachmentHeader, FRAGMENT_BYTES, FRAGMENT_MARKER, HEADER_BYTES, Kind, LANES, MOST_DESCRIPTORS};
use crate::memory::{self, FileLocation, SharedArena};

/// The kernel's limit on the number of slices in one write.
const MOST_SLICES: usize = 1024;
/// A socket takes no more than this at once, so gathering more slices would be wasted work.
const MOST_BYTES_A_WRITE: usize = 4 << 20;
/// Below this size, copying a slice costs less than giving it an entry of its own in a vectored write.
const COPY_BELOW_BYTES: usize = 1024;
const IDLE_CAPACITY_BYTES: usize = 2048;

#[derive(Debug, Default)]
pub struct FrameWriter {
    passes_descriptors: bool,
    arena: Option<SharedArena>,
    chunks: VecDeque<Chunk>,
    /// Small, copied slices that are written after all the chunks.
    tail: Vec<u8>,
    queued_bytes: usize,
    dedup_cache: DedupCache,
    /// For each lane, the frames that are sent in fragments. This is empty unless the writer interleaves lanes.
    lanes: Vec<FrameWriter>,
}

#[derive(Debug)]
enum Chunk {
    Plain(Bytes),
    /// An attachment header. Until its descriptor has been sent, `unsent` has the file and the bytes that the header
    /// refers to.
    Descriptor {
        header: Bytes,
        unsent: Option<(FileLocation, Bytes)>,
    },
}

impl FrameWriter {
    pub(super) fn sharing_memory(arena: Option<SharedArena>) -> Self {
        Self { passes_descriptors: true, arena, ..Self::default() }
    }

    pub(crate) fn arena(&self) -> Option<&SharedArena> {
        self.arena.as_ref()
    }

    /// Makes the lanes take turns in [`Self::queue_in`]. This is for a connection that may be slow.
    pub fn interleave_lanes(&mut self) {
        self.lanes.resize_with(LANES, Self::default);
    }

    pub fn queued_bytes(&self) -> usize {
        self.queued_bytes + self.lanes.iter().map(Self::queued_bytes).sum::<usize>()
    }

    /// The bytes that would be written before a frame of no lane that was queued now.
    pub fn bytes_ahead(&self) -> usize {
        self.queued_bytes
    }

    pub fn is_empty(&self) -> bool {
        self.queued_bytes() == 0
    }

    /// Queues a frame behind the others of its lane. A frame of no lane overtakes both lanes. A writer that does not
    /// interleave lanes keeps all its frames in order.
    pub fn queue_in<T: Serialize>(&mut self, lane: Option<Lane>, value: &T) {
        match lane.and_then(|lane| self.lanes.get_mut(lane as usize)) {
            Some(writer) => writer.queue(value),
            None => self.queue(value),
        }
    }

    /// Moves one fragment from each lane that has bytes to the end of this writer's own queue.
    fn queue_fragments(&mut self) {
        for (number, lane) in (0_u8..).zip(&mut self.lanes).filter(|(_, lane)| !lane.is_empty()) {
            let tail = &mut self.tail;
            let start = tail.len();
            let take = |slices: &[IoSlice<'_>], _: &[BorrowedFd<'_>]| {
                let length = slices.iter().map(|slice| slice.len()).sum::<usize>().min(FRAGMENT_BYTES);
                tail.extend(FRAGMENT_MARKER.into_iter().chain([number]).chain((length as u16).to_le_bytes()));
                let end = tail.len() + length;
                slices.iter().for_each(|slice| tail.extend_from_slice(&slice[..slice.len().min(end - tail.len())]));
                Ok(length)
            };
            lane.write_with(take).expect("copying cannot fail");
            self.queued_bytes += self.tail.len() - start;
        }
    }

    pub fn queue<T: Serialize>(&mut self, value: &T) {
        let wire::Encoded { head, attachments, deduplicated, is_kept_for_long } = wire::encode(value);
        let length = |length: usize| u32::try_from(length).unwrap_or(u32::MAX).to_le_bytes();
        self.copy([length(head.len()), length(attachments.len())].as_flattened());
        self.append(head.into());
        for (nth, attachment) in attachments.into_iter().enumerate() {
            match &attachment[..] {
                [only] if deduplicated.binary_search(&nth).is_ok() => self.attach_deduplicated(only),
                _ => self.attach(attachment, false, !is_kept_for_long),
            }
        }
    }

    fn attach_deduplicated(&mut self, bytes: &Bytes) {
        if let Some(index) = self.dedup_cache.index_of(bytes) {
            return self.copy(
                &AttachmentHeader { kind: Kind::Repeat { index }, len: bytes.len(), is_cached: false }.to_bytes(),
            );
        }
        self.dedup_cache.add(bytes);
        self.attach([bytes.clone()].into(), true, true);
    }

    fn attach(&mut self, mut attachment: Attachment, is_cached: bool, may_use_arena: bool) {
        let len = attachment.iter().map(Bytes::len).sum();
        let header = |kind| AttachmentHeader { kind, len, is_cached }.to_bytes();
        let location = match &attachment[..] {
            [only] if len >= SHARE_FROM_BYTES => memory::locate(only),
            _ => None,
        };
        match location {
            Some(location) if self.passes_descriptors => {
                let location = memory::for_new_reader(&attachment[0], location);
                let header = header(Kind::Descriptor { offset: location.offset }).to_vec().into();
                self.push(Chunk::Descriptor { header, unsent: Some((location, attachment.remove(0))) }, HEADER_BYTES);
            }
            None if may_use_arena
                && let Some(offset) = self.arena.as_ref().and_then(|arena| arena.pass(&attachment, len)) =>
            {
                self.copy(&header(Kind::Block { offset: offset as u64 }));
            }
            _ => {
                self.copy(&header(location.map_or(Kind::Private, |_| Kind::Shareable)));
                attachment.into_iter().for_each(|bytes| self.append(bytes));
            }
        }
    }

    fn append(&mut self, bytes: Bytes) {
        match bytes.len() {
            ..COPY_BELOW_BYTES => self.copy(&bytes),
            len => self.push(Chunk::Plain(bytes), len),
        }
    }

    fn copy(&mut self, bytes: &[u8]) {
        self.tail.extend_from_slice(bytes);
        self.queued_bytes += bytes.len();
    }

    fn push(&mut self, chunk: Chunk, len: usize) {
        self.close_tail(0);
        self.chunks.push_back(chunk);
        self.queued_bytes += len;
    }

    /// Turns the tail into a chunk, leaving out the first `written` bytes.
    fn close_tail(&mut self, written: usize) {
        if written < self.tail.len() {
            self.chunks.push_back(Chunk::Plain(Bytes::from(std::mem::take(&mut self.tail)).slice(written..)));
        }
        self.tail.clear();
        self.tail.shrink_to(IDLE_CAPACITY_BYTES);
    }

    /// Offers the next bytes to `write`, which returns how many it took. If `write` takes any bytes, it must take all
    /// the descriptors.
    pub fn write_with(
        &mut self,
        write: impl FnOnce(&[IoSlice<'_>], &[BorrowedFd<'_>]) -> io::Result<usize>,
    ) -> io::Result<usize> {
        if self.queued_bytes == 0 {
            self.queue_fragments();
        }
        let (mut slices, mut files) = (Vec::new(), Vec::new());
        let (mut bytes, mut headers) = (0, 0);
        for chunk in self.chunks.iter().take(MOST_SLICES - 1) {
            if bytes >= MOST_BYTES_A_WRITE || headers == MOST_DESCRIPTORS {
                break;
            }
            let (Chunk::Plain(slice) | Chunk::Descriptor { header: slice, .. }) = chunk;
            if let Chunk::Descriptor { unsent, .. } = chunk {
                headers += 1;
                files.extend(unsent.as_ref().map(|(location, _)| location.file.as_fd()));
            }
            bytes += slice.len();
            slices.push(IoSlice::new(slice));
        }
        let offered = slices.len();
        if offered == self.chunks.len() {
            slices.push(IoSlice::new(&self.tail));
        }
        let written = write(&slices, &files)?;
        if written > 0 {
            self.advance(offered, written);
        }
        Ok(written)
    }

    fn advance(&mut self, offered: usize, mut written: usize) {
        for chunk in self.chunks.iter_mut().take(offered) {
            if let Chunk::Descriptor { unsent, .. } = chunk {
                *unsent = None;
            }
        }
        self.queued_bytes -= written;
        while let Some(Chunk::Plain(bytes) | Chunk::Descriptor { header: bytes, .. }) = self.chunks.front_mut() {
            if written < bytes.len() {
                return bytes.advance(written);
            }
            written -= bytes.len();
            self.chunks.pop_front();
        }
        self.close_tail(written);
        self.chunks.shrink_to(IDLE_CAPACITY_BYTES / size_of::<Chunk>());
    }

    /// Replaces the queued descriptors with their bytes. This is the fallback for when the kernel refuses to carry more
    /// descriptors.
    pub(super) fn copy_instead(&mut self) {
        for chunk in std::mem::take(&mut self.chunks) {
            let Chunk::Descriptor { unsent: Some((_, bytes)), .. } = chunk else {
                self.chunks.push_back(chunk);
                continue;
            };
            let header = AttachmentHeader { kind: Kind::Shareable, len: bytes.len(), is_cached: false }
                .to_bytes()
                .to_vec()
                .into();
            self.queued_bytes += bytes.len();
            self.chunks.extend([Chunk::Plain(header), Chunk::Plain(bytes)]);
        }
    }
}
