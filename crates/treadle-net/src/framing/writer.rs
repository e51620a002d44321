//! Queues encoded frames until the socket can take them. All the frames that have accumulated go out in one write.

use std::collections::VecDeque;
use std::io::{self, IoSlice};
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use bytes::{Buf, Bytes};
use serde::Serialize;
use treadle_core::protocol::frame::Lane;
use treadle_core::protocol::wire::{self, Attachment, SHARE_FROM_BYTES};

use super::dedup_cache::DedupCache;
use super::deposit::{DepositId, Notice, StandIns};
use super::parcels::{Consignment, PARCEL_FROM_BYTES, Parcel};
use super::{AttachmentHeader, FRAGMENT_BYTES, FRAGMENT_MARKER, HEADER_BYTES, Kind, LANES, MOST_DESCRIPTORS};
use crate::memory::{self, Buffer, FileLocation, SMALLEST_BLOCK, SharedArena};

/// The kernel's limit on the number of slices in one write.
const MOST_SLICES: usize = 1024;
/// A socket takes no more than this at once, so gathering more slices would be wasted work.
const MOST_BYTES_A_WRITE: usize = 4 << 20;
/// Below this size, copying a slice costs less than giving it an entry of its own in a vectored write.
const COPY_BELOW_BYTES: usize = 1024;
/// Gathering slices costs a copy in any case, so it is worth a block sooner.
const SMALLEST_GATHERED_BLOCK: usize = 16 << 10;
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
    last_deposit: DepositId,
    stand_ins: StandIns,
    /// The deposit at the front of the queue found no room at the last try, and a receipt has been asked for.
    awaits_room: bool,
    /// This is `None` unless long attachments are cut into parcels. The link takes those, and decides where they go.
    pub(crate) parcels: Option<Vec<Parcel>>,
    last_consignment: u64,
    /// The link's reader sets this.
    pub(super) owes_receipt: Arc<AtomicBool>,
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
    /// The `len` bytes of a deposit that are in no step yet. Nothing behind them is written until they all are.
    Deposit {
        id: DepositId,
        slices: VecDeque<Bytes>,
        len: usize,
    },
}

/// How an attachment crosses the link.
enum Carriage {
    Inline(AttachmentHeader, Attachment),
    File(AttachmentHeader, FileLocation, Bytes),
    /// The header says where the receiver finds the bytes.
    Named(AttachmentHeader),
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
        let wire::Encoded { head, attachments, deduplicated } = wire::encode(value);
        let (mut deposits, mut carriages) = (Vec::new(), Vec::with_capacity(attachments.len()));
        for (nth, attachment) in attachments.into_iter().enumerate() {
            let is_cached = attachment.len() == 1 && deduplicated.binary_search(&nth).is_ok();
            carriages.push(self.carry(attachment, is_cached, &mut deposits));
        }
        let length = |length: usize| u32::try_from(length).unwrap_or(u32::MAX).to_le_bytes();
        self.copy([length(head.len()), length(carriages.len())].as_flattened());
        self.append(head.into());
        for carriage in carriages {
            match carriage {
                Carriage::Inline(
                    header @ AttachmentHeader { len: PARCEL_FROM_BYTES.., is_cached: false, .. },
                    attachment,
                ) if self.parcels.is_some() => self.consign(header, attachment),
                Carriage::Inline(header, attachment) => {
                    self.copy(&header.to_bytes());
                    attachment.into_iter().for_each(|bytes| self.append(bytes));
                }
                Carriage::File(header, location, bytes) => {
                    let header = header.to_bytes().to_vec().into();
                    self.push(Chunk::Descriptor { header, unsent: Some((location, bytes)) }, HEADER_BYTES);
                }
                Carriage::Named(header) => self.copy(&header.to_bytes()),
            }
        }
        deposits.into_iter().for_each(|id| self.copy(&Notice::Forget(id).to_bytes()));
    }

    fn consign(&mut self, header: AttachmentHeader, attachment: Attachment) {
        self.last_consignment += 1;
        let (id, is_shareable) = (self.last_consignment, matches!(header.kind, Kind::Shareable));
        Consignment { id, len: header.len, is_shareable }.cut(attachment, self.parcels.get_or_insert_default());
        self.copy(&AttachmentHeader { kind: Kind::Parcelled { id, is_shareable }, ..header }.to_bytes());
    }

    pub(crate) fn queue_parcel(&mut self, parcel: Parcel) {
        self.copy(&parcel.label);
        parcel.slices.into_iter().for_each(|bytes| self.append(bytes));
    }

    /// Chooses an attachment's carriage. If that is a new deposit, it is queued and added to `deposits`.
    fn carry(&mut self, mut attachment: Attachment, is_cached: bool, deposits: &mut Vec<DepositId>) -> Carriage {
        let len = attachment.iter().map(Bytes::len).sum();
        let header = |kind| AttachmentHeader { kind, len, is_cached };
        if is_cached {
            if let Some(index) = self.dedup_cache.index_of(&attachment[0]) {
                return Carriage::Named(AttachmentHeader { kind: Kind::Repeat { index }, len, is_cached: false });
            }
            self.dedup_cache.add(&attachment[0]);
        }
        if let [only] = &attachment[..] {
            if let Some(id) = self.stand_ins.deposit_of(only) {
                return Carriage::Named(header(Kind::Deposit(id)));
            }
            if let Some(location) = (len >= SHARE_FROM_BYTES).then(|| memory::locate(only)).flatten() {
                if !self.passes_descriptors {
                    return Carriage::Inline(header(Kind::Shareable), attachment);
                }
                let location = memory::for_new_reader(only, location);
                return Carriage::File(
                    header(Kind::Descriptor { offset: location.offset }),
                    location,
                    attachment.remove(0),
                );
            }
        }
        let smallest = if attachment.len() > 1 { SMALLEST_GATHERED_BLOCK } else { SMALLEST_BLOCK };
        let Some(arena) = self.arena.as_ref().filter(|_| len >= smallest) else {
            return Carriage::Inline(header(Kind::Private), attachment);
        };
        if let Some(offset) = arena.pass(&attachment, len) {
            return Carriage::Named(header(Kind::Block { offset: offset as u64 }));
        }
        let id = self.next_deposit_id();
        deposits.push(id);
        self.copy(&Notice::Open { id, len }.to_bytes());
        self.push(Chunk::Deposit { id, slices: attachment.into_vec().into(), len }, len);
        Carriage::Named(header(Kind::Deposit(id)))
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
            let (Chunk::Plain(slice) | Chunk::Descriptor { header: slice, .. }) = chunk else { break };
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

/// These methods send deposits. Only a writer that has an arena has any.
impl FrameWriter {
    /// Opens a deposit that the caller fills with [`Self::send_step`]. Once it is full, the returned bytes stand for it in any
    /// frame of this writer, as one whole `Blob`. They are only zeros, and dropping them ends the deposit.
    pub(crate) fn open_deposit(&mut self, len: usize) -> io::Result<(DepositId, Bytes)> {
        let id = self.next_deposit_id();
        let stand_in = self.stand_ins.add(id, len)?;
        self.notify(Notice::Open { id, len });
        Ok((id, stand_in))
    }

    /// Returns a step to fill. If there is no room, a receipt will come when there may be.
    pub(crate) fn begin_step(&mut self, len: usize) -> Option<Buffer> {
        let step = self.arena.as_ref()?.step(len);
        if step.is_none() {
            self.notify(Notice::AskForReceipt);
        }
        step
    }

    pub(crate) fn send_step(&mut self, id: DepositId, step: Buffer) {
        // The receipt that a queued deposit has asked for does not cover this step, which may be what is in its way.
        self.awaits_room = false;
        self.notify(self.pass_step(id, step));
    }

    /// Queues the notices that are due, and the next step if its turn has come. Returns whether anything can be written now.
    pub(crate) fn prepare_write(&mut self) -> bool {
        if self.owes_receipt.swap(false, Ordering::Relaxed) {
            self.notify(Notice::Receipt);
        }
        while let Some(id) = self.stand_ins.take_dropped() {
            // This must not overtake a queued frame that names the deposit.
            self.copy(&Notice::Forget(id).to_bytes());
        }
        let Some(Chunk::Deposit { id, slices, len }) = self.chunks.front_mut() else { return !self.is_empty() };
        if let Some(step) = self.arena.as_ref().and_then(|arena| arena.step_from(slices, *len)) {
            let id = *id;
            *len -= step.len();
            if *len == 0 {
                self.chunks.pop_front();
            }
            (self.queued_bytes, self.awaits_room) = (self.queued_bytes - step.len(), false);
            self.insert(0, self.pass_step(id, step));
        } else if std::mem::replace(&mut self.awaits_room, true) {
            return false;
        } else {
            self.notify(Notice::AskForReceipt);
        }
        true
    }

    pub(crate) fn owes_receipt(&self) -> bool {
        self.owes_receipt.load(Ordering::Relaxed)
    }

    fn pass_step(&self, id: DepositId, step: Buffer) -> Notice {
        let offset = self.arena.as_ref().and_then(|arena| arena.add_reference(&step)).expect("a step is a block");
        Notice::Step { id, len: step.freeze().len(), offset }
    }

    fn next_deposit_id(&mut self) -> DepositId {
        self.last_deposit.0 = self.last_deposit.0.wrapping_add(1);
        self.last_deposit
    }

    /// Queues a notice ahead of everything that may have to wait for room.
    fn notify(&mut self, notice: Notice) {
        match self.chunks.iter().position(|chunk| matches!(chunk, Chunk::Deposit { .. })) {
            Some(position) => self.insert(position, notice),
            None => self.copy(&notice.to_bytes()),
        }
    }

    fn insert(&mut self, position: usize, notice: Notice) {
        let bytes = notice.to_bytes();
        self.queued_bytes += bytes.len();
        self.chunks.insert(position, Chunk::Plain(Bytes::copy_from_slice(&bytes)));
    }
}
