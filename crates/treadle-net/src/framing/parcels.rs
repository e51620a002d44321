//! A long attachment may travel apart from its frame, in *parcels* that take any of a link's connections in any order. The
//! readers of all those connections fill the one buffer, and the frame waits for it. `link/strands.rs` has the connections.

use std::collections::hash_map::Entry;
use std::sync::{Mutex, MutexGuard};

use bytes::Bytes;
use treadle_core::Map;
use treadle_core::protocol::wire::Attachment;

use super::{LONGEST_ATTACHMENT, PARCEL_MARKER, PREFIX_BYTES};
use crate::error::{Error, Result};
use crate::memory::{Buffer, Part, Parted};

pub(super) const PARCEL_FROM_BYTES: usize = 128 << 10;
/// Every parcel but an attachment's last has this length.
pub(crate) const PARCEL_BYTES: usize = 512 << 10;
pub(super) const LABEL_BYTES: usize = 24;

/// Describes an attachment that travels in parcels. Each parcel has this too, since it may arrive before its frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Consignment {
    pub id: u64,
    pub len: usize,
    pub is_shareable: bool,
}

#[derive(Debug)]
pub(crate) struct Parcel {
    pub(super) label: [u8; PREFIX_BYTES + LABEL_BYTES],
    pub(super) slices: Attachment,
    pub len: usize,
}

impl Consignment {
    pub fn cut(self, attachment: Attachment, parcels: &mut Vec<Parcel>) {
        let (mut slices, mut rest) = (attachment.into_iter(), Bytes::new());
        for (index, offset) in (0..).zip((0..self.len).step_by(PARCEL_BYTES)) {
            let words = [
                u64::from_le_bytes(PARCEL_MARKER),
                self.id,
                self.len as u64,
                index << 1 | u64::from(self.is_shareable),
            ];
            let label =
                words.map(u64::to_le_bytes).as_flattened().try_into().expect("a marker and a label are four words");
            let (len, mut taken) = (PARCEL_BYTES.min(self.len - offset), 0);
            let mut parcel = Parcel { label, slices: Attachment::new(), len };
            while taken < len {
                if rest.is_empty() {
                    rest = slices.next().expect("the slices have the attachment's length");
                }
                let slice = rest.split_to(rest.len().min(len - taken));
                taken += slice.len();
                parcel.slices.push(slice);
            }
            parcels.push(parcel);
        }
    }

    /// Returns what a label says: the consignment, and which of its parcels follows.
    pub fn parse(label: &[u8]) -> Result<(Self, usize)> {
        let &[id, len, last] = label.as_chunks().0 else { unreachable!("the reader took a label's length") };
        match [id, len, last].map(u64::from_le_bytes) {
            [id, len @ 1..=LONGEST_ATTACHMENT, last] => {
                Ok((Self { id, len: len as usize, is_shareable: last & 1 == 1 }, (last >> 1) as usize))
            }
            _ => Err(Error::BadFrame("a parcel's attachment is empty or too long")),
        }
    }
}

/// The attachments of which one link has received some parcels, or all.
#[derive(Debug, Default)]
pub(crate) struct Assemblies(Mutex<Map<u64, Assembly>>);

#[derive(Debug)]
struct Assembly {
    consignment: Consignment,
    buffer: Parted,
    /// A part is taken out when its parcel begins to arrive.
    parts: Vec<Option<Part>>,
    unfilled_parts: usize,
}

impl Assemblies {
    fn lock(&self) -> MutexGuard<'_, Map<u64, Assembly>> {
        self.0.lock().expect("nothing panics with the assemblies locked")
    }

    /// Returns the memory for a parcel. Give it back with [`Self::on_filled`].
    pub(super) fn place_of(&self, consignment: Consignment, index: usize) -> Result<Part> {
        let mut assemblies = self.lock();
        let assembly = match assemblies.entry(consignment.id) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                let allocate = if consignment.is_shareable { Buffer::shared } else { Buffer::private };
                let (buffer, parts) = Parted::new(allocate(consignment.len)?, PARCEL_BYTES);
                let (unfilled_parts, parts) = (parts.len(), parts.into_iter().map(Some).collect());
                entry.insert(Assembly { consignment, buffer, parts, unfilled_parts })
            }
        };
        let part = assembly.parts.get_mut(index).filter(|_| assembly.consignment == consignment).and_then(Option::take);
        part.ok_or(Error::BadFrame("a parcel has no place in its attachment"))
    }

    /// Returns whether the attachment is now whole.
    pub(super) fn on_filled(&self, id: u64, part: Part) -> bool {
        drop(part);
        let mut assemblies = self.lock();
        let assembly = assemblies.get_mut(&id).expect("an assembly stays until it is whole");
        assembly.unfilled_parts -= 1;
        assembly.unfilled_parts == 0
    }

    pub(super) fn take_if_whole(&self, consignment: Consignment) -> Result<Option<Bytes>> {
        let whole = match self.lock().entry(consignment.id) {
            Entry::Occupied(entry) if entry.get().unfilled_parts == 0 => entry.remove(),
            _ => return Ok(None),
        };
        if whole.consignment != consignment {
            return Err(Error::BadFrame("an attachment's parcels have another length"));
        }
        Ok(Some(whole.buffer.freeze()))
    }
}
