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

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use treadle_core::protocol::wire::Blobs;

    use super::super::{FrameReader, FrameWriter};
    use super::*;

    fn bytes_of(writer: &mut FrameWriter) -> Vec<u8> {
        let mut bytes = Vec::new();
        while !writer.is_empty() {
            writer.write_with(|slices, _| std::io::Write::write_vectored(&mut bytes, slices)).unwrap();
        }
        bytes
    }

    /// Returns the stream that has these frames, and each of their parcels.
    fn encoded(frames: &[Blobs]) -> (Vec<u8>, Vec<Vec<u8>>) {
        let mut writer = FrameWriter::default();
        writer.parcels = Some(Vec::new());
        frames.iter().for_each(|frame| writer.queue(frame));
        let (stream, parcels) = (bytes_of(&mut writer), writer.parcels.take().unwrap());
        let encode = |parcel| {
            writer.queue_parcel(parcel);
            bytes_of(&mut writer)
        };
        (stream, parcels.into_iter().map(encode).collect())
    }

    fn reader_of(assemblies: &Arc<Assemblies>) -> FrameReader {
        let mut reader = FrameReader::for_a_store();
        reader.accept_parcels(assemblies.clone());
        reader
    }

    fn blobs(lengths: &[usize]) -> Blobs {
        Blobs(lengths.iter().map(|&len| (0..len).map(|nth| ((nth + len) % 251) as u8).collect()).collect())
    }

    #[test]
    fn parcels_may_come_in_any_order_before_or_after_their_frames() {
        let sent = [blobs(&[300_000, 700_000, 3, 2 << 20, 9000]), blobs(&[]), blobs(&[PARCEL_FROM_BYTES]), blobs(&[7])];
        let (stream, parcels) = encoded(&sent);
        for seed in 0..20 {
            let (mut order, assemblies) = (Vec::from_iter(parcels.iter().chain([&stream])), Arc::default());
            fastrand::Rng::with_seed(seed).shuffle(&mut order);
            let (mut trunk, mut strand, mut frames) = (reader_of(&assemblies), reader_of(&assemblies), Vec::new());
            for bytes in order {
                let reader = if bytes == &stream { &mut trunk } else { &mut strand };
                bytes.chunks(9001).for_each(|chunk| reader.feed::<Blobs>(chunk, &mut frames).unwrap());
                trunk.release(&mut frames).unwrap();
            }
            assert!(frames == sent && assemblies.lock().is_empty());
        }
    }

    #[test]
    fn a_parcel_is_refused_if_it_is_repeated_or_fits_no_attachment() {
        let (stream, parcels) = encoded(&[blobs(&[PARCEL_BYTES + 1])]);
        let (_, other_length) = encoded(&[blobs(&[PARCEL_BYTES])]);
        let is_refused =
            |mut reader: FrameReader, all: &[&[u8]]| reader.feed::<Blobs>(&all.concat(), &mut Vec::new()).is_err();
        for wrong in [[&parcels[0], &parcels[0]], [&parcels[1], &other_length[0]], [&other_length[0], &stream]] {
            assert!(is_refused(reader_of(&Arc::default()), &wrong.map(Vec::as_slice)));
        }
        assert!(is_refused(FrameReader::default(), &[&parcels[0]]) && is_refused(FrameReader::default(), &[&stream]));
    }
}
