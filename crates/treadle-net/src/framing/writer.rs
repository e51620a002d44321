//! Frames waiting to be written. Whatever has piled up goes out in one write.

use std::collections::VecDeque;
use std::io::{self, IoSlice};
use std::os::fd::{AsFd, BorrowedFd};

use bytes::{Buf, Bytes};
use serde::Serialize;
use treadle_core::protocol::wire::{self, Attachment, SHARE_FROM_BYTES};

use super::kept::Kept;
use super::{Kind, LABEL_BYTES, Label, MOST_DESCRIPTORS};
use crate::memory::{self, Hatch, Place};

/// The kernel's limit for one write.
const MOST_SLICES: usize = 1024;
/// Offering a socket more than this only makes work for the next try.
const MOST_BYTES_A_WRITE: usize = 4 << 20;
/// Below this, copying a slice costs less than giving it a place of its own in a write.
const COPY_BELOW_BYTES: usize = 1024;
const IDLE_CAPACITY_BYTES: usize = 2048;

#[derive(Debug, Default)]
pub struct FrameWriter {
    passes_descriptors: bool,
    hatch: Option<Hatch>,
    chunks: VecDeque<Chunk>,
    /// Small things that come after all the chunks.
    tail: Vec<u8>,
    queued_bytes: usize,
    kept: Kept,
}

#[derive(Debug)]
enum Chunk {
    Plain(Bytes),
    /// A label, and until it has been sent, the file that it speaks of and the bytes that it stands for.
    Descriptor {
        label: Bytes,
        unsent: Option<(Place, Bytes)>,
    },
}

impl FrameWriter {
    pub(super) fn sharing_memory(hatch: Option<Hatch>) -> Self {
        Self { passes_descriptors: true, hatch, ..Self::default() }
    }

    pub(crate) fn hatch(&self) -> Option<&Hatch> {
        self.hatch.as_ref()
    }

    pub fn queued_bytes(&self) -> usize {
        self.queued_bytes
    }

    pub fn is_empty(&self) -> bool {
        self.queued_bytes == 0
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
        if let Some(place) = self.kept.place_of(bytes) {
            return self.copy(&Label { kind: Kind::Repeat { place }, len: bytes.len(), keep: false }.to_bytes());
        }
        self.kept.add(bytes);
        self.attach([bytes.clone()].into(), true, true);
    }

    fn attach(&mut self, mut attachment: Attachment, keep: bool, may_use_hatch: bool) {
        let len = attachment.iter().map(Bytes::len).sum();
        let label = |kind| Label { kind, len, keep }.to_bytes();
        let place = match &attachment[..] {
            [only] if len >= SHARE_FROM_BYTES => memory::locate(only),
            _ => None,
        };
        match place {
            Some(place) if self.passes_descriptors => {
                let label = label(Kind::Descriptor { offset: place.offset }).to_vec().into();
                self.push(Chunk::Descriptor { label, unsent: Some((place, attachment.remove(0))) }, LABEL_BYTES);
            }
            None if may_use_hatch
                && let Some(offset) = self.hatch.as_ref().and_then(|hatch| hatch.pass(&attachment, len)) =>
            {
                self.copy(&label(Kind::Block { offset: offset as u64 }));
            }
            _ => {
                self.copy(&label(place.map_or(Kind::Private, |_| Kind::Shareable)));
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

    /// Makes a chunk of the tail, less what has been written of it.
    fn close_tail(&mut self, written: usize) {
        if written < self.tail.len() {
            self.chunks.push_back(Chunk::Plain(Bytes::from(std::mem::take(&mut self.tail)).slice(written..)));
        }
        self.tail.clear();
        self.tail.shrink_to(IDLE_CAPACITY_BYTES);
    }

    /// Offers the next bytes to `write`, which says how many it took. If it takes any, it takes all the descriptors.
    pub fn write_with(
        &mut self,
        write: impl FnOnce(&[IoSlice<'_>], &[BorrowedFd<'_>]) -> io::Result<usize>,
    ) -> io::Result<usize> {
        let (mut slices, mut files) = (Vec::new(), Vec::new());
        let (mut bytes, mut labels) = (0, 0);
        for chunk in self.chunks.iter().take(MOST_SLICES - 1) {
            if bytes >= MOST_BYTES_A_WRITE || labels == MOST_DESCRIPTORS {
                break;
            }
            let (Chunk::Plain(slice) | Chunk::Descriptor { label: slice, .. }) = chunk;
            if let Chunk::Descriptor { unsent, .. } = chunk {
                labels += 1;
                files.extend(unsent.as_ref().map(|(place, _)| place.file.as_fd()));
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
        while let Some(Chunk::Plain(bytes) | Chunk::Descriptor { label: bytes, .. }) = self.chunks.front_mut() {
            if written < bytes.len() {
                return bytes.advance(written);
            }
            written -= bytes.len();
            self.chunks.pop_front();
        }
        self.close_tail(written);
        self.chunks.shrink_to(IDLE_CAPACITY_BYTES / size_of::<Chunk>());
    }

    /// Sends bytes in place of the descriptors that are queued, for when the kernel will carry no more of those.
    pub(super) fn copy_instead(&mut self) {
        for chunk in std::mem::take(&mut self.chunks) {
            let Chunk::Descriptor { unsent: Some((_, bytes)), .. } = chunk else {
                self.chunks.push_back(chunk);
                continue;
            };
            let label = Label { kind: Kind::Shareable, len: bytes.len(), keep: false }.to_bytes().to_vec().into();
            self.queued_bytes += bytes.len();
            self.chunks.extend([Chunk::Plain(label), Chunk::Plain(bytes)]);
        }
    }
}
