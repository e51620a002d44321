//! Decodes frames from a stream whose bytes arrive in portions of any size. Between frames a reader holds no memory
//! other than its cache of deduplicated attachments, and its deposits.

use std::collections::VecDeque;
use std::mem;
use std::ops::Range;
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use bytes::Bytes;
use serde::de::DeserializeOwned;
use treadle_core::protocol::wire;

use super::dedup_cache::DedupCache;
use super::deposit::{Deposits, NOTICE_BYTES, Notice};
use super::parcels::{Assemblies, Consignment, LABEL_BYTES};
use super::{
    ARENA_MARKER, AttachmentHeader, FRAGMENT_MARKER, FrameWriter, HEADER_BYTES, Kind, LANES, LONGEST_HEAD,
    MOST_ATTACHMENTS, MOST_DESCRIPTORS, NOTICE_MARKER, PARCEL_MARKER, PREFIX_BYTES,
};
use crate::error::{Error, Result};
use crate::memory::{self, Buffer, Part, PeerArena};

/// An attachment's pages are requested from the kernel in steps of this size, as its bytes arrive.
const PREPARE_BYTES: usize = 1 << 20;
const UNEXPECTED_PARCEL: Error = Error::BadFrame("this link takes no parcels");

#[derive(Debug, Default)]
pub struct FrameReader {
    stores: bool,
    /// What came after the steps that have yet to be copied. Nothing more is decoded or read until they have been.
    pub(super) unread: Vec<u8>,
    pub(crate) deposits: Deposits,
    owes_receipt: Arc<AtomicBool>,
    has_receipt: bool,
    arena: Option<PeerArena>,
    expecting: Expecting,
    /// The first bytes of a prefix, head or attachment header whose remaining bytes have not arrived.
    partial: Vec<u8>,
    frame: UndecodedFrame,
    attachments_due: usize,
    /// This is `None` on a link that takes no parcels.
    assemblies: Option<Arc<Assemblies>>,
    /// A frame that waits for parcels, and all the frames that came after it.
    held: VecDeque<UndecodedFrame>,
    /// Whether a parcel has made its attachment whole.
    has_completed: bool,
    files: VecDeque<ReceivedFile>,
    dedup_cache: DedupCache,
    caches_next: bool,
    /// For each lane, the reader of its fragments. This is empty until a fragment comes.
    lanes: Vec<FrameReader>,
    /// Whether this is the reader of one lane, in which no fragment can lie.
    is_lane: bool,
}

#[derive(Debug, Default)]
struct UndecodedFrame {
    head: Vec<u8>,
    attachments: Vec<Bytes>,
    /// The attachments that are still empty because they come in parcels, each with its position.
    awaited: Vec<(usize, Consignment)>,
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
    Notice,
    Label,
    Parcel {
        id: u64,
        part: Part,
        filled: usize,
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

    pub(crate) fn arena_addresses(&self) -> Range<usize> {
        self.arena.as_ref().map_or(0..0, PeerArena::addresses)
    }

    /// Makes this the reader of the link that `writer` writes to.
    pub(crate) fn beside(self, writer: &FrameWriter) -> Self {
        Self { owes_receipt: writer.owes_receipt.clone(), ..self }
    }

    pub(crate) fn take_receipt(&mut self) -> bool {
        mem::take(&mut self.has_receipt)
    }

    /// Lets parcels come. The readers of all of a link's connections share their assemblies.
    pub(crate) fn accept_parcels(&mut self, assemblies: Arc<Assemblies>) {
        self.assemblies = Some(assemblies);
    }

    pub(crate) fn take_has_completed(&mut self) -> bool {
        mem::take(&mut self.has_completed)
    }

    /// Appends the frames that no longer wait for any parcel.
    pub(crate) fn release<T: DeserializeOwned>(&mut self, frames: &mut Vec<T>) -> Result<()> {
        while let Some(frame) = self.held.front_mut() {
            while let Some(&(position, consignment)) = frame.awaited.last() {
                let assemblies = self.assemblies.as_ref().ok_or(UNEXPECTED_PARCEL)?;
                let Some(whole) = assemblies.take_if_whole(consignment)? else { return Ok(()) };
                frame.attachments[position] = whole;
                frame.awaited.pop();
            }
            frames.push(wire::decode(&frame.head, mem::take(&mut frame.attachments))?);
            self.held.pop_front();
        }
        Ok(())
    }

    pub fn is_mid_frame(&self) -> bool {
        !self.partial.is_empty()
            || !self.held.is_empty()
            || self.deposits.is_any_filling()
            || !matches!(self.expecting, Expecting::Prefix)
            || self.lanes.iter().any(Self::is_mid_frame)
    }

    /// Returns the memory for the next bytes if they belong to an attachment, and an empty slice otherwise. The caller
    /// reads straight into that memory, and then calls [`Self::filled`]. It has at least `wanted` bytes if the attachment
    /// lacks that many.
    pub fn destination(&mut self, wanted: usize) -> &mut [u8] {
        let (buffer, filled, prepared) = match &mut self.expecting {
            Expecting::Body { buffer, filled, prepared } => (buffer, filled, prepared),
            Expecting::Parcel { part, filled, .. } => return &mut part[*filled..],
            _ => return &mut [],
        };
        if *prepared < buffer.len().min(*filled + wanted) {
            let from = mem::replace(prepared, buffer.len().min(*prepared + PREPARE_BYTES));
            buffer.prepare(from..*prepared);
        }
        &mut buffer[*filled..*prepared]
    }

    pub fn filled<T: DeserializeOwned>(&mut self, count: usize, frames: &mut Vec<T>) -> Result<()> {
        if let Expecting::Body { filled, .. } | Expecting::Parcel { filled, .. } = &mut self.expecting {
            *filled += count;
        }
        match mem::take(&mut self.expecting) {
            Expecting::Body { buffer, filled, .. } if filled == buffer.len() => self.attached(buffer.freeze(), frames),
            Expecting::Parcel { id, part, filled } if filled == part.len() => {
                self.has_completed |= self.assemblies.as_ref().ok_or(UNEXPECTED_PARCEL)?.on_filled(id, part);
                self.release(frames)
            }
            unfinished => {
                self.expecting = unfinished;
                Ok(())
            }
        }
    }

    /// Takes the next bytes of the stream, and appends the frames that they complete. An error ends the stream.
    pub fn feed<T: DeserializeOwned>(&mut self, mut bytes: &[u8], frames: &mut Vec<T>) -> Result<()> {
        while !bytes.is_empty() {
            if self.deposits.has_steps() && matches!(self.expecting, Expecting::Prefix) && !Notice::is_step_next(bytes)
            {
                self.unread = bytes.to_vec();
                break;
            }
            let wanted = match self.expecting {
                Expecting::Prefix => PREFIX_BYTES,
                Expecting::Head(len) => len,
                Expecting::Notice => NOTICE_BYTES,
                Expecting::AttachmentHeader => HEADER_BYTES,
                Expecting::Label => LABEL_BYTES,
                Expecting::Body { .. } | Expecting::Parcel { .. } => {
                    let count = std::io::Read::read(&mut bytes, self.destination(1))?;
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
            Expecting::Prefix if bytes == NOTICE_MARKER && !self.is_lane => self.expecting = Expecting::Notice,
            Expecting::Notice => return self.on_notice(Notice::parse(bytes)?),
            Expecting::Prefix if bytes == PARCEL_MARKER => self.expecting = Expecting::Label,
            Expecting::Label => {
                let (consignment, index) = Consignment::parse(bytes)?;
                let mut part = self.assemblies.as_ref().ok_or(UNEXPECTED_PARCEL)?.place_of(consignment, index)?;
                part.prepare();
                self.expecting = Expecting::Parcel { id: consignment.id, part, filled: 0 };
            }
            Expecting::Prefix if bytes.starts_with(&FRAGMENT_MARKER) => return self.begin_fragment(bytes),
            Expecting::Prefix => return self.begin_frame(bytes),
            Expecting::Head(_) if self.attachments_due == 0 && self.held.is_empty() => {
                frames.push(wire::decode(bytes, Vec::new())?)
            }
            Expecting::Head(_) => {
                self.frame.head = bytes.to_vec();
                return self.go_on_with_frame(frames);
            }
            Expecting::AttachmentHeader => return self.begin_attachment(AttachmentHeader::parse(bytes)?, frames),
            Expecting::Body { .. } | Expecting::Parcel { .. } | Expecting::Fragment { .. } => {
                unreachable!("bodies go straight to their destination")
            }
        }
        Ok(())
    }

    fn on_notice(&mut self, notice: Notice) -> Result<()> {
        match notice {
            Notice::Open { id, len } => self.deposits.open(id, len)?,
            Notice::Step { id, len, offset } => self.deposits.add_step(id, self.block(offset, len)?),
            Notice::Forget(id) => self.deposits.forget(id),
            Notice::AskForReceipt => self.owes_receipt.store(true, Ordering::Relaxed),
            Notice::Receipt => self.has_receipt = true,
        }
        Ok(())
    }

    fn block(&self, offset: usize, len: usize) -> Result<Bytes> {
        let block = self.arena.as_ref().and_then(|arena| arena.receive(offset, len));
        block.ok_or(Error::BadFrame("a block is in no arena"))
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
                let block = self.block(offset as usize, header.len)?;
                return self.attached(if self.stores { Buffer::copy_of(&block)? } else { block }, frames);
            }
            Kind::Deposit(id) => {
                let whole = self.deposits.whole(id).filter(|whole| whole.len() == header.len);
                return self.attached(whole.ok_or(Error::BadFrame("a deposit has not been made"))?, frames);
            }
            Kind::Parcelled { .. } if header.is_cached => return Err(Error::BadFrame("parcels cannot be cached")),
            Kind::Parcelled { id, is_shareable } => {
                let consignment = Consignment { id, len: header.len, is_shareable };
                self.frame.awaited.push((self.frame.attachments.len(), consignment));
                return self.attached(Bytes::new(), frames);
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
        self.frame.attachments.push(attachment);
        self.go_on_with_frame(frames)
    }

    fn go_on_with_frame<T: DeserializeOwned>(&mut self, frames: &mut Vec<T>) -> Result<()> {
        if self.frame.attachments.len() < self.attachments_due {
            self.expecting = Expecting::AttachmentHeader;
            return Ok(());
        }
        self.held.push_back(mem::take(&mut self.frame));
        self.release(frames)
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

    /// One end of a Unix link.
    struct End(UnixStream, FrameWriter, FrameReader, Vec<Blob>);

    impl End {
        fn pair() -> [Self; 2] {
            <[_; 2]>::from(UnixStream::pair().unwrap()).map(|socket| {
                let writer = FrameWriter::open_on(socket.as_fd());
                let reader = FrameReader::for_a_store().beside(&writer);
                Self(socket, writer, reader, Vec::new())
            })
        }

        /// Reads and writes all that it can, and returns how many bytes it wrote to the socket.
        fn turn(&mut self) -> usize {
            let Self(socket, writer, reader, frames) = self;
            while reader.receive_on(socket.as_fd(), frames, WithoutDescriptors::Fail).unwrap() == Received::Part {}
            std::iter::from_fn(|| writer.prepare_write().then(|| writer.send_on(socket.as_fd()).unwrap())).sum()
        }
    }

    #[test]
    fn payloads_larger_than_the_arena_cross_both_ways_at_once_in_order_and_not_through_the_socket() {
        let blob = |len: usize| Blob::from(Vec::from_iter((0..len).map(|nth| (nth % 251) as u8)));
        let (sent, mut ends) = ([1, 30 << 20, 5, (25 << 20) + 1, 100_000].map(blob), End::pair());
        ends.iter_mut().for_each(|end| sent.iter().for_each(|blob| end.1.queue(blob)));
        let rounds = std::iter::repeat_with(|| ends.iter_mut().map(End::turn).sum::<usize>());
        assert!(rounds.take_while(|&written| written > 0).sum::<usize>() < 20_000);
        assert!(
            ends.iter()
                .all(|End(_, writer, reader, frames)| writer.is_empty() && !reader.is_mid_frame() && *frames == sent)
        );
    }

    #[test]
    fn a_stand_in_can_be_sent_again_and_its_deposit_ends_with_it() {
        const STEPS: u8 = 20;
        let [mut near, mut far] = End::pair();
        let (id, stand_in) = near.1.open_deposit(usize::from(STEPS) * memory::STEP_BYTES).unwrap();
        // The steps must overtake this frame, which competes with them for room.
        near.1.queue(&Blob::from(vec![9; 30 << 20]));
        for nth in 0..STEPS {
            let mut step = loop {
                if let Some(step) = near.1.begin_step(memory::STEP_BYTES) {
                    break step;
                }
                assert!(near.turn() > 0 && far.turn() > 0);
                near.turn();
                assert!(near.2.take_receipt());
            };
            step.fill(nth);
            near.1.send_step(id, step);
        }
        [stand_in.clone(), stand_in].into_iter().for_each(|bytes| near.1.queue(&Blob(bytes)));
        while near.turn() + far.turn() > 0 {}
        let whole = Blob::from(Vec::from_iter((0..STEPS).flat_map(|nth| vec![nth; memory::STEP_BYTES])));
        assert!(far.3[1..] == [whole.clone(), whole] && far.2.deposits.whole(id).is_none());
    }
}
