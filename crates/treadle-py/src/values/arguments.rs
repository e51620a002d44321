//! Encodes a call's arguments as a row of pieces, and decodes them in the worker.
//!
//! A ref that is a whole argument becomes an input of the task. The row has only a placeholder for it, and consecutive
//! placeholders share one piece. Placeholders at the end of the row are left out, so the row of a call that has only
//! refs as arguments is empty. The refs of streams are inputs too, and come after all the others.

use std::ops::Range;
use std::{iter, mem};

use bytes::Bytes;
use pyo3::prelude::*;
use pyo3::types::{PyDict, PyString, PyTuple};
use smallvec::SmallVec;
use treadle_core::owner::LONG_ARGUMENT_BYTES;
use treadle_core::protocol::ids::{ObjectId, Span};
use treadle_core::protocol::piece::{self, Header};
use twox_hash::XxHash3_128;

use super::decode::VerifiedPiece;
use super::encode::Encoded;
use super::format::{Part, Tag, malformed};
use super::piece_list::PieceList;
use super::{pack, partitioned};
use crate::refs::ObjectRef;
use crate::refs::pieces::{Merged, append_ids};
use crate::refs::streamed::Streamed;
use crate::session::Session;

/// An argument larger than this is stored with `put` and passed as an input. Otherwise it would take up room in queues,
/// and would be sent again at each retry.
const INLINE_BYTES: usize = 100 << 10;

#[derive(Debug, Default)]
pub struct Arguments {
    row: SmallVec<[Encoded; 2]>,
    /// In a named run, the [`Encoded::describe`] of each value, with its place in the row.
    descriptions: Option<Vec<(usize, Option<[u8; 16]>)>>,
    /// How many of the latest inputs have no placeholder in `row` yet.
    unwritten_inputs: u64,
    pub inputs: Vec<ObjectId>,
    pub streams_inputs_from: Option<u32>,
    streamed_inputs: Vec<ObjectId>,
    /// Refs to the large arguments, which must stay alive until the task is submitted.
    puts: Vec<ObjectRef>,
    pub put_bytes: u64,
}

impl Arguments {
    pub fn encode(
        session: &Session,
        args: &Bound<'_, PyTuple>,
        kwargs: Option<&Bound<'_, PyDict>>,
        needs_fingerprint: bool,
    ) -> PyResult<Self> {
        let mut arguments = Self { descriptions: needs_fingerprint.then(Vec::new), ..Self::default() };
        for value in args.iter_borrowed() {
            // This repeats the first case of `add`, in a loop that is tight enough for the cache misses of many refs to
            // overlap.
            if let Ok(reference) = value.cast_exact::<ObjectRef>() {
                arguments.inputs.reserve_exact(if arguments.inputs.is_empty() { args.len() } else { 0 });
                arguments.add_input(reference.get())?;
            } else {
                arguments.add(session, &value)?;
            }
        }
        for (name, value) in kwargs.into_iter().flatten() {
            arguments.append(Encoded::simple(Tag::Keyword, Part::Str(name.extract()?)));
            arguments.add(session, &value)?;
        }
        if !arguments.streamed_inputs.is_empty() {
            arguments.streams_inputs_from = Some(arguments.inputs.len() as u32);
            let given = mem::replace(&mut arguments.inputs, mem::take(&mut arguments.streamed_inputs));
            arguments.inputs.splice(..0, given);
        }
        Ok(arguments)
    }

    fn add(&mut self, session: &Session, value: &Bound<'_, PyAny>) -> PyResult<()> {
        if let Ok(reference) = value.cast_exact::<ObjectRef>() {
            return self.add_input(reference.get());
        }
        if let Ok(streamed) = value.cast_exact::<Streamed>() {
            return self.add_stream(value.py(), session, streamed.get());
        }
        if let Ok(merged) = value.cast_exact::<Merged>() {
            let refs = merged.get().refs.bind(value.py());
            let tag = if merged.get().as_runs { Tag::MergedRuns } else { Tag::Merged };
            self.append(Encoded::simple(tag, Part::Word((refs.len() as u64).to_le_bytes())));
            return append_ids(refs, merged.get().index, &mut self.inputs);
        }
        let mut encoded = Encoded::with_hints(value, session)?;
        let is_inline = match encoded.body_bytes() {
            ..=LONG_ARGUMENT_BYTES => true,
            bytes => bytes <= INLINE_BYTES && !session.with(|owner| owner.prefers_stored_arguments())?,
        };
        if is_inline {
            // Pickling a later argument may run code that changes this one.
            encoded.copy_shared_memory();
            let description = self.descriptions.as_ref().map(|_| encoded.describe(value)).transpose()?;
            self.append(encoded);
            if let Some((descriptions, description)) = self.descriptions.as_mut().zip(description) {
                descriptions.push((self.row.len() - 1, description));
            }
        } else {
            self.put_bytes += encoded.body_bytes() as u64;
            let reference = if encoded.body_bytes() <= INLINE_BYTES {
                pack::put_for_lineage(value.py(), session, encoded)?
            } else {
                pack::put_argument(value.py(), session, encoded)?
            };
            self.add_input(&reference)?;
            self.puts.push(reference);
        }
        Ok(())
    }

    fn add_stream(
        &mut self,
        py: Python<'_>,
        session: &Session,
        Streamed { refs, reader, index }: &Streamed,
    ) -> PyResult<()> {
        let refs = refs.bind(py);
        append_ids(refs, *index, &mut self.streamed_inputs)?;
        self.append(Encoded::simple(Tag::Stream, Part::Word((refs.len() as u64).to_le_bytes())));
        self.add(session, &reader.as_ref().into_pyobject(py)?)
    }

    #[inline]
    fn add_input(&mut self, reference: &ObjectRef) -> PyResult<()> {
        reference.check()?;
        self.inputs.push(reference.object());
        self.unwritten_inputs += 1;
        Ok(())
    }

    fn append(&mut self, encoded: Encoded) {
        if self.unwritten_inputs > 0 {
            self.row
                .push(Encoded::simple(Tag::Inputs, Part::Word(mem::take(&mut self.unwritten_inputs).to_le_bytes())));
        }
        self.row.push(encoded);
    }

    pub fn set_ancestry(&mut self, ancestry: Vec<u8>) {
        self.row.push(Encoded::simple(Tag::Ancestry, Part::Owned(ancestry)));
    }

    pub fn keep_alive(&mut self, reference: ObjectRef) {
        self.puts.push(reference);
    }

    pub fn to_bytes(&self, py: Python<'_>) -> PyResult<Bytes> {
        pack::arguments(py, &self.row)
    }

    /// Hashes the arguments after `function`, with each ref counting only by its place. Returns `None` if that cannot be done.
    pub fn fingerprint(&self, function: [u8; 16], folder: &[u8]) -> Option<u128> {
        let mut descriptions = self.descriptions.as_ref()?.iter().peekable();
        let streams_from = self.streams_inputs_from.map_or(u128::MAX, u128::from);
        let mut words = vec![function, XxHash3_128::oneshot(folder).to_le_bytes(), streams_from.to_le_bytes()];
        for (place, encoded) in self.row.iter().enumerate() {
            words.push(descriptions.next_if(|it| it.0 == place).map_or_else(|| Some(encoded.hash()), |it| it.1)?);
        }
        Some(XxHash3_128::oneshot(words.as_flattened()))
    }

    /// Returns the refs that are nested inside the arguments.
    pub fn nested(&self) -> Vec<Span> {
        let mut spans = Vec::new();
        self.row.iter().for_each(|encoded| spans.extend_from_slice(&encoded.nested.spans));
        spans
    }
}

/// Splits a row into its pieces. Returns `None` if any piece fails its checksum.
pub fn check(py: Python<'_>, mut row: Bytes) -> Option<SmallVec<[VerifiedPiece; 2]>> {
    let mut pieces = SmallVec::new();
    while !row.is_empty() {
        let length = piece::padded_len(Header::split(&row)?.0.body_bytes).min(row.len());
        pieces.push(VerifiedPiece::new(py, row.split_to(length))?);
    }
    Some(pieces)
}

pub fn ancestry(row: &[VerifiedPiece]) -> Option<&[u8]> {
    row.iter().rfind(|piece| piece.tag == Tag::Ancestry).map(|piece| &piece.body[..])
}

/// Encodes a note so that the task's owner can add it to the row.
pub fn encode_rerun_note(py: Python<'_>, note: Vec<u8>) -> PyResult<Bytes> {
    pack::pieces(py, &[Encoded::simple(Tag::RerunNote, Part::Owned(note))])
}

pub fn rerun_note(row: &[VerifiedPiece]) -> Vec<u8> {
    row.iter().filter(|piece| piece.tag == Tag::RerunNote).flat_map(|piece| &piece.body[..]).copied().collect()
}

pub type Call<'py> = (Bound<'py, PyTuple>, Option<Bound<'py, PyDict>>);

/// `open_stream` is given the pieces of a stream that have come with the task, and the positions of its other inputs.
pub fn decode<'py>(
    py: Python<'py>,
    session: &Session,
    row: &[VerifiedPiece],
    mut inputs: PieceList,
    streams_inputs_from: Option<u32>,
    open_stream: impl Fn(PieceList, Range<u32>) -> PyResult<Bound<'py, PyAny>>,
) -> PyResult<Call<'py>> {
    let mut first_batch = streams_inputs_from.map(|from| inputs.split_off(from as usize)).unwrap_or_default();
    let mut streams = Vec::new();
    let mut args = Vec::with_capacity(row.len() + inputs.len());
    let mut names = Vec::new();
    for piece in row {
        match piece.tag {
            Tag::Ancestry | Tag::RerunNote => {}
            Tag::Keyword => names.push(PyString::from_bytes(py, &piece.body)?),
            Tag::Stream => streams.push((args.len(), u64::from_le_bytes(piece.word()?) as u32)),
            Tag::Inputs => {
                for left in (1..=u64::from_le_bytes(piece.word()?) as usize).rev() {
                    let input = inputs.decode_next_of(py, session, left);
                    args.push(input.ok_or_else(|| malformed("an input is missing"))??);
                }
            }
            Tag::Merged | Tag::MergedRuns => {
                let pieces = iter::from_fn(|| inputs.take(py)).take(u64::from_le_bytes(piece.word()?) as usize);
                args.push(match piece.tag {
                    Tag::Merged => partitioned::merge(py, session, pieces)?,
                    _ => partitioned::runs(py, session, pieces)?.values.into_pyobject(py)?,
                });
            }
            _ => args.push(piece.decode(py, session)?),
        }
    }
    while let Some(input) = inputs.decode_next(py, session) {
        args.push(input?);
    }
    let mut start = streams_inputs_from.unwrap_or(0);
    for (place, count) in streams {
        let of_later_streams = first_batch.split_off(count as usize);
        let unread = start + first_batch.len() as u32..start + count;
        let (stream, reader) = (open_stream(mem::replace(&mut first_batch, of_later_streams), unread)?, &args[place]);
        args[place] = if reader.is_none() { stream } else { reader.call1((stream,))? };
        start += count;
    }
    // Keyword arguments come last, so the names belong to the last values.
    let kwargs = (!names.is_empty()).then(|| PyDict::new(py));
    if let Some(kwargs) = &kwargs {
        let values = args.split_off(args.len() - names.len());
        iter::zip(names, values).try_for_each(|(name, value)| kwargs.set_item(name, value))?;
    }
    Ok((PyTuple::new(py, args)?, kwargs))
}
