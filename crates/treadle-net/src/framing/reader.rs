//! Decodes frames from a stream whose bytes arrive in portions of any size. Between frames a reader holds no memory
//! other than its cache of deduplicated attachments.

use std::collections::VecDeque;
use std::mem;
use std::os::fd::OwnedFd;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use treadle_core::protocol::wire;

use super::dedup_cache::DedupCache;
use super::{
    ARENA_MARKER, AttachmentHeader, FRAGMENT_MARKER, HEADER_BYTES, Kind, LANES, LONGEST_HEAD, MOST_ATTACHMENTS,
    MOST_DESCRIPTORS, PREFIX_BYTES,
};
use crate::error::{Error, Result};
use crate::memory::{self, Buffer, PeerArena};

/// An attachment's pages are requested from the kernel in steps of this size, as its bytes arrive.
const PREPARE_BYTES: usize = 1 << 20;
/// Copying this much into fresh pages can take several milliseconds, which is far longer than waking another thread.
const DEFER_COPY_FROM_BYTES: usize = 1 << 20;

#[derive(Debug, Default)]
pub struct FrameReader {
    stores: bool,
    /// The reader pauses at a large block, and its caller copies the block (see [`Self::take_block_to_copy`]).
    defers_copies: bool,
    arena: Option<PeerArena>,
    expecting: Expecting,
    /// The first bytes of a prefix, head or attachment header whose remaining bytes have not arrived.
    partial: Vec<u8>,
    head: Vec<u8>,
    attachments: Vec<Bytes>,
    attachments_due: usize,
    files: VecDeque<ReceivedFile>,
    dedup_cache: DedupCache,
    caches_next: bool,
    /// For each lane, the reader of its fragments. This is empty until a fragment comes.
    lanes: Vec<FrameReader>,
    /// Whether this is the reader of one lane, in which no fragment can lie.
    is_lane: bool,
}

/// A memory file whose descriptor has come over the link.
#[derive(Debug)]
pub(super) enum ReceivedFile {
    Open(OwnedFd),
    /// The whole file, in a process that had no room for its descriptor.
    Mapped(Bytes),
}

impl ReceivedFile {
    fn into_descriptor(self) -> Result<OwnedFd> {
        if let Self::Open(file) = self { Ok(file) } else { Err(Error::NoDescriptors) }
    }

    fn into_view(self, offset: u64, len: usize) -> Result<Bytes> {
        match self {
            Self::Open(file) => Ok(memory::map(file, offset, len)?),
            Self::Mapped(whole) => {
                let part = whole.get(offset as usize..).and_then(|rest| rest.get(..len));
                part.map(|part| whole.slice_ref(part)).ok_or(Error::BadFrame("a shared file is too short"))
            }
        }
    }
}

#[derive(Debug, Default)]
enum Expecting {
    #[default]
    Prefix,
    Head(usize),
    AttachmentHeader,
    Fragment {
        lane: usize,
        left: usize,
    },
    Body {
        buffer: Buffer,
        filled: usize,
        prepared: usize,
    },
    /// The caller's copy of a block. The block is here until the caller takes it. `unread` came after the block's header.
    Copy {
        block: Option<Bytes>,
        unread: Vec<u8>,
    },
}

impl FrameReader {
    /// Returns a reader for a process that stores attachments and passes them on. Attachments that come through an
    /// arena are copied out of the arena.
    pub fn for_a_store() -> Self {
        Self { stores: true, ..Self::default() }
    }

    pub(crate) fn last_word(&self) -> Option<u64> {
        self.arena.as_ref().map(PeerArena::last_word)
    }

    pub(crate) fn with_deferred_copies(self, defers_copies: bool) -> Self {
        Self { defers_copies, ..self }
    }

    /// The block at which the reader has paused. No frame is completed until its copy is given to [`Self::resume`].
    pub(crate) fn take_block_to_copy(&mut self) -> Option<Bytes> {
        if let Expecting::Copy { block, .. } = &mut self.expecting { block.take() } else { None }
    }

    pub(crate) fn resume<T: DeserializeOwned>(&mut self, copy: Bytes, frames: &mut Vec<T>) -> Result<()> {
        let Expecting::Copy { unread, .. } = mem::take(&mut self.expecting) else {
            panic!("the reader has not paused")
        };
        self.attached(copy, frames)?;
        self.feed(&unread, frames)
    }

    pub fn is_mid_frame(&self) -> bool {
        !self.partial.is_empty()
            || !matches!(self.expecting, Expecting::Prefix)
            || self.lanes.iter().any(Self::is_mid_frame)
    }

    /// Returns the memory for the next bytes if they belong to an attachment, and an empty slice otherwise. The caller
    /// reads straight into that memory, and then calls [`Self::filled`].
    pub fn destination(&mut self) -> &mut [u8] {
        let Expecting::Body { buffer, filled, prepared } = &mut self.expecting else { return &mut [] };
        if filled == prepared {
            *prepared = buffer.len().min(*filled + PREPARE_BYTES);
            buffer.prepare(*filled..*prepared);
        }
        &mut buffer[*filled..*prepared]
    }

    pub fn filled<T: DeserializeOwned>(&mut self, count: usize, frames: &mut Vec<T>) -> Result<()> {
        if let Expecting::Body { filled, .. } = &mut self.expecting {
            *filled += count;
        }
        match mem::take(&mut self.expecting) {
            Expecting::Body { buffer, filled, .. } if filled == buffer.len() => self.attached(buffer.freeze(), frames),
            unfinished => {
                self.expecting = unfinished;
                Ok(())
            }
        }
    }

    /// Takes the next bytes of the stream, and appends the frames that they complete. An error ends the stream.
    pub fn feed<T: DeserializeOwned>(&mut self, mut bytes: &[u8], frames: &mut Vec<T>) -> Result<()> {
        while !bytes.is_empty() {
            let wanted = match self.expecting {
                Expecting::Prefix => PREFIX_BYTES,
                Expecting::Head(len) => len,
                Expecting::AttachmentHeader => HEADER_BYTES,
                Expecting::Body { .. } => {
                    let count = std::io::Read::read(&mut bytes, self.destination())?;
                    self.filled(count, frames)?;
                    continue;
                }
                Expecting::Fragment { lane, left } => {
                    let portion = bytes.split_off(..left.min(bytes.len())).expect("there are that many bytes");
                    self.lanes[lane].feed(portion, frames)?;
                    let left = left - portion.len();
                    self.expecting = if left == 0 { Expecting::Prefix } else { Expecting::Fragment { lane, left } };
                    continue;
                }
                Expecting::Copy { ref mut unread, .. } => {
                    unread.extend_from_slice(bytes);
                    break;
                }
            };
            let portion;
            (portion, bytes) = bytes.split_at(bytes.len().min(wanted - self.partial.len()));
            if portion.len() == wanted {
                self.step(portion, frames)?;
                continue;
            }
            self.partial.extend_from_slice(portion);
            if self.partial.len() == wanted {
                let whole = mem::take(&mut self.partial);
                self.step(&whole, frames)?;
            }
        }
        Ok(())
    }

    pub(super) fn add_file(&mut self, file: ReceivedFile) -> Result<()> {
        self.files.push_back(file);
        // One read can hold the headers for one batch of descriptors, and also bring the next batch.
        (self.files.len() <= 2 * MOST_DESCRIPTORS).then_some(()).ok_or(Error::BadFrame("too many descriptors"))
    }

    fn next_file(&mut self) -> Result<ReceivedFile> {
        self.files.pop_front().ok_or(Error::BadFrame("a descriptor did not arrive"))
    }

    /// Handles a complete prefix, head or attachment header.
    fn step<T: DeserializeOwned>(&mut self, bytes: &[u8], frames: &mut Vec<T>) -> Result<()> {
        match mem::take(&mut self.expecting) {
            Expecting::Prefix if bytes == ARENA_MARKER => {
                self.arena = Some(PeerArena::open(&self.next_file()?.into_descriptor()?)?)
            }
            Expecting::Prefix if bytes.starts_with(&FRAGMENT_MARKER) => return self.begin_fragment(bytes),
            Expecting::Prefix => return self.begin_frame(bytes),
            Expecting::Head(_) if self.attachments_due == 0 => frames.push(wire::decode(bytes, Vec::new())?),
            Expecting::Head(_) => (self.head, self.expecting) = (bytes.to_vec(), Expecting::AttachmentHeader),
            Expecting::AttachmentHeader => return self.begin_attachment(AttachmentHeader::parse(bytes)?, frames),
            Expecting::Body { .. } | Expecting::Copy { .. } | Expecting::Fragment { .. } => {
                unreachable!("bodies go straight to their destination")
            }
        }
        Ok(())
    }

    fn begin_fragment(&mut self, prefix: &[u8]) -> Result<()> {
        let &[.., lane, low, high] = prefix else { unreachable!("we took a prefix's length") };
        let (lane, left) = (usize::from(lane), usize::from(u16::from_le_bytes([low, high])));
        if self.is_lane || lane >= LANES || left == 0 {
            return Err(Error::BadFrame("a fragment is empty, nested or of no lane"));
        }
        let stores = self.stores;
        self.lanes.resize_with(LANES, || Self { stores, is_lane: true, ..Self::default() });
        self.expecting = Expecting::Fragment { lane, left };
        Ok(())
    }

    fn begin_frame(&mut self, prefix: &[u8]) -> Result<()> {
        let bits = u64::from_le_bytes(prefix.try_into().expect("we took a prefix's length"));
        let (head, attachments) = (bits as u32 as usize, (bits >> 32) as usize);
        if !(1..=LONGEST_HEAD).contains(&head) || attachments > MOST_ATTACHMENTS {
            return Err(Error::BadFrame("it is empty or too long"));
        }
        (self.expecting, self.attachments_due) = (Expecting::Head(head), attachments);
        Ok(())
    }

    fn begin_attachment<T: DeserializeOwned>(&mut self, header: AttachmentHeader, frames: &mut Vec<T>) -> Result<()> {
        self.caches_next = header.is_cached;
        let buffer = match header.kind {
            Kind::Shareable if self.stores => Buffer::shared(header.len)?,
            Kind::Shareable | Kind::Private => Buffer::private(header.len)?,
            Kind::Descriptor { offset } => {
                let view = self.next_file()?.into_view(offset, header.len)?;
                return self.attached(view, frames);
            }
            Kind::Block { offset } => {
                let block = self.arena.as_ref().and_then(|arena| arena.receive(offset as usize, header.len));
                let block = block.ok_or(Error::BadFrame("a block is in no arena"))?;
                if self.defers_copies && block.len() >= DEFER_COPY_FROM_BYTES {
                    self.expecting = Expecting::Copy { block: Some(block), unread: Vec::new() };
                    return Ok(());
                }
                return self.attached(if self.stores { Buffer::copy_of(&block)? } else { block }, frames);
            }
            Kind::Repeat { index } => {
                let cached = self.dedup_cache.at(index).filter(|cached| cached.len() == header.len);
                return self
                    .attached(cached.ok_or(Error::BadFrame("a repeated attachment is not in the cache"))?, frames);
            }
        };
        self.expecting = Expecting::Body { buffer, filled: 0, prepared: 0 };
        Ok(())
    }

    fn attached<T: DeserializeOwned>(&mut self, attachment: Bytes, frames: &mut Vec<T>) -> Result<()> {
        if self.caches_next {
            self.dedup_cache.add(&attachment);
        }
        self.attachments.push(attachment);
        if self.attachments.len() < self.attachments_due {
            self.expecting = Expecting::AttachmentHeader;
        } else {
            frames.push(wire::decode(&mem::take(&mut self.head), mem::take(&mut self.attachments))?);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::os::fd::AsFd;
    use std::os::unix::net::UnixStream;

    use treadle_core::protocol::frame::Lane;
    use treadle_core::protocol::wire::Blob;

    use super::super::{FrameWriter, Received, WithoutDescriptors};
    use super::*;

    #[test]
    fn lanes_take_turns_and_keep_their_order_and_a_frame_of_no_lane_overtakes_both() {
        let blob = |byte: u8, len: usize| Blob::from(vec![byte; len]);
        let [long, later, short, urgent] = [blob(1, 1 << 20), blob(2, 5), blob(3, 100_000), blob(4, 5)];
        for step in [1, 7, 5000, usize::MAX] {
            let (mut writer, mut reader, mut frames) =
                (FrameWriter::default(), FrameReader::default(), Vec::<Blob>::new());
            let mut carry = |writer: &mut FrameWriter| {
                let written = writer.write_with(|slices, _| {
                    let slice = slices.iter().find(|slice| !slice.is_empty()).unwrap();
                    let portion = &slice[..slice.len().min(step)];
                    reader.feed(portion, &mut frames).unwrap();
                    Ok(portion.len())
                });
                written.unwrap();
            };
            writer.interleave_lanes();
            [&long, &later].into_iter().for_each(|frame| writer.queue_in(Some(Lane::Bulk), frame));
            carry(&mut writer);
            writer.queue_in(Some(Lane::Main), &short);
            writer.queue_in(None, &urgent);
            while !writer.is_empty() {
                carry(&mut writer);
            }
            assert!(frames == [&urgent, &short, &long, &later].map(Blob::clone) && !reader.is_mid_frame());
        }
    }

    #[test]
    fn a_fragment_inside_a_fragment_is_refused() {
        let header = |length: u8| [&FRAGMENT_MARKER[..], &[0, length, 0]].concat();
        assert!(FrameReader::default().feed(&[header(8), header(1)].concat(), &mut Vec::<Blob>::new()).is_err());
    }

    #[test]
    fn the_frames_behind_a_deferred_copy_wait_for_it_and_keep_their_order() {
        let sent = [1, DEFER_COPY_FROM_BYTES, DEFER_COPY_FROM_BYTES + 1, 100_000].map(|len| Blob::from(vec![7; len]));
        let (near, far) = UnixStream::pair().unwrap();
        let mut writer = FrameWriter::open_on(near.as_fd());
        sent.iter().for_each(|blob| writer.queue(blob));
        writer.send_on(near.as_fd()).unwrap();

        let (mut reader, mut frames) = (FrameReader::for_a_store().with_deferred_copies(true), Vec::<Blob>::new());
        while reader.receive_on(far.as_fd(), &mut frames, WithoutDescriptors::Fail).unwrap() != Received::Nothing {}
        for completed in [1, 2] {
            assert_eq!(frames, sent[..completed]);
            let block = reader.take_block_to_copy().unwrap();
            reader.resume(Buffer::copy_of(&block).unwrap(), &mut frames).unwrap();
        }
        assert_eq!(frames, sent);
    }
}
