//! Frames from bytes that arrive in any portions. Between frames a reader holds only what it was told to keep.

use std::collections::VecDeque;
use std::mem;
use std::os::fd::OwnedFd;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use treadle_core::protocol::wire;

use super::kept::Kept;
use super::{HATCH_MARK, Kind, LABEL_BYTES, LONGEST_HEAD, Label, MOST_ATTACHMENTS, MOST_DESCRIPTORS, PREFIX_BYTES};
use crate::error::{Error, Result};
use crate::memory::{self, Buffer, FarHatch};

/// How much of an attachment's memory is made ready at a time.
const PREPARE_BYTES: usize = 1 << 20;

#[derive(Debug, Default)]
pub struct FrameReader {
    stores: bool,
    hatch: Option<FarHatch>,
    expecting: Expecting,
    /// The start of a prefix, head or label whose end has not come.
    partial: Vec<u8>,
    head: Vec<u8>,
    attachments: Vec<Bytes>,
    attachments_due: usize,
    files: VecDeque<OwnedFd>,
    kept: Kept,
    keeps_next: bool,
}

#[derive(Debug, Default)]
enum Expecting {
    #[default]
    Prefix,
    Head(usize),
    Label,
    Body {
        buffer: Buffer,
        filled: usize,
        prepared: usize,
    },
}

impl FrameReader {
    /// A reader for a process that keeps attachments and passes them on. Shared ones cost it a descriptor each, and
    /// those that come through a hatch are copied out of it.
    pub fn for_a_store() -> Self {
        Self { stores: true, ..Self::default() }
    }

    pub fn is_mid_frame(&self) -> bool {
        !self.partial.is_empty() || !matches!(self.expecting, Expecting::Prefix)
    }

    /// Where the next bytes belong, if they are an attachment's. Read straight into it, and call [`Self::filled`].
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
                Expecting::Label => LABEL_BYTES,
                Expecting::Body { .. } => {
                    let count = std::io::Read::read(&mut bytes, self.destination())?;
                    self.filled(count, frames)?;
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

    pub(super) fn add_file(&mut self, file: OwnedFd) -> Result<()> {
        self.files.push_back(file);
        // One read can hold labels of one batch of descriptors and bring the next batch.
        (self.files.len() <= 2 * MOST_DESCRIPTORS).then_some(()).ok_or(Error::BadFrame("too many descriptors"))
    }

    fn next_file(&mut self) -> Result<OwnedFd> {
        self.files.pop_front().ok_or(Error::BadFrame("a descriptor did not arrive"))
    }

    /// Takes the whole of what was expected.
    fn step<T: DeserializeOwned>(&mut self, bytes: &[u8], frames: &mut Vec<T>) -> Result<()> {
        match mem::take(&mut self.expecting) {
            Expecting::Prefix if bytes == HATCH_MARK => self.hatch = Some(FarHatch::open(&self.next_file()?)?),
            Expecting::Prefix => return self.begin_frame(bytes),
            Expecting::Head(_) if self.attachments_due == 0 => frames.push(wire::decode(bytes, Vec::new())?),
            Expecting::Head(_) => (self.head, self.expecting) = (bytes.to_vec(), Expecting::Label),
            Expecting::Label => return self.begin_attachment(Label::parse(bytes)?, frames),
            Expecting::Body { .. } => unreachable!("bodies go straight to their destination"),
        }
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

    fn begin_attachment<T: DeserializeOwned>(&mut self, label: Label, frames: &mut Vec<T>) -> Result<()> {
        self.keeps_next = label.keep;
        let buffer = match label.kind {
            Kind::Shareable if self.stores => Buffer::shared(label.len)?,
            Kind::Shareable | Kind::Private => Buffer::private(label.len)?,
            Kind::Descriptor { offset } => {
                let view = memory::map(self.next_file()?, offset, label.len, self.stores)?;
                return self.attached(view, frames);
            }
            Kind::Block { offset } => {
                let block = self.hatch.as_ref().and_then(|hatch| hatch.receive(offset as usize, label.len));
                let block = block.ok_or(Error::BadFrame("a block is in no hatch"))?;
                return self.attached(if self.stores { Buffer::copy_of(&block)? } else { block }, frames);
            }
            Kind::Repeat { place } => {
                let kept = self.kept.at(place).filter(|kept| kept.len() == label.len);
                return self.attached(kept.ok_or(Error::BadFrame("a repeat is of nothing that was kept"))?, frames);
            }
        };
        self.expecting = Expecting::Body { buffer, filled: 0, prepared: 0 };
        Ok(())
    }

    fn attached<T: DeserializeOwned>(&mut self, attachment: Bytes, frames: &mut Vec<T>) -> Result<()> {
        if self.keeps_next {
            self.kept.add(&attachment);
        }
        self.attachments.push(attachment);
        if self.attachments.len() < self.attachments_due {
            self.expecting = Expecting::Label;
        } else {
            frames.push(wire::decode(&mem::take(&mut self.head), mem::take(&mut self.attachments))?);
        }
        Ok(())
    }
}
