//! Unpacks one or more batches of one schema into a single Arrow array, whose memory nothing else shares.

use std::{ptr, slice};

use smallvec::SmallVec;

use super::{BATCH_HEAD_BYTES, numbers, strings};
use crate::values::table::buffers::{INLINE_STRING_BYTES, VIEW_BYTES, number};
use crate::values::table::ffi::{ArrowArray, Buffers};
use crate::values::table::read::empty_buffers;
use crate::values::table::schema::{Field, Layout};

/// A body, divided into its stored schema and its batches.
pub struct Table<'a> {
    pub schema: &'a [u8],
    pub batches: SmallVec<[Batch<'a>; 1]>,
}

#[derive(Clone, Copy)]
pub struct Batch<'a> {
    pub dictionaries: &'a [u8],
    arrays: &'a [u8],
    /// This leaves out the dictionaries.
    pub unpacked_bytes: usize,
}

impl<'a> Table<'a> {
    pub fn parse(mut body: &'a [u8]) -> Option<Self> {
        let length = numbers::take_varint(&mut body)? as usize;
        let mut table = Self { schema: body.split_off(..length)?, batches: SmallVec::new() };
        while let Some(head) = body.split_off(..BATCH_HEAD_BYTES) {
            table.batches.push(Batch {
                dictionaries: body.split_off(..number(&head[..4]))?,
                arrays: body.split_off(..number(&head[4..8]))?,
                unpacked_bytes: number(&head[8..]),
            });
        }
        Some(table)
    }
}

/// Returns the rows of all the batches, which must have the same dictionaries.
pub fn concatenate(root: &Field, batches: &[Batch<'_>]) -> Option<ArrowArray> {
    let sources = batches.iter().map(|batch| Source { rest: batch.arrays, rows: 0, nulls: 0 }).collect();
    Unpacker { sources, dictionaries: batches.first()?.dictionaries }.array(root)
}

/// Zeroed memory that is aligned for any type.
struct Aligned(Vec<u128>);

impl Aligned {
    fn new(bytes: usize) -> Self {
        Self(vec![0; bytes.div_ceil(16).max(1)])
    }

    fn bytes(&mut self) -> &mut [u8] {
        // SAFETY: these are the bytes of the vector's numbers, for which every pattern is valid.
        unsafe { slice::from_raw_parts_mut(self.0.as_mut_ptr().cast(), 16 * self.0.len()) }
    }
}

/// What is unread of one batch, and the counts of the array that is being read.
struct Source<'a> {
    rest: &'a [u8],
    rows: usize,
    nulls: usize,
}

/// Reads the same array of every batch in turn.
struct Unpacker<'a> {
    sources: SmallVec<[Source<'a>; 1]>,
    dictionaries: &'a [u8],
}

type Memory = SmallVec<[Aligned; 3]>;

impl<'a> Unpacker<'a> {
    fn array(&mut self, field: &Field) -> Option<ArrowArray> {
        let (mut rows, mut nulls) = (0, 0);
        for source in &mut self.sources {
            source.rows = numbers::take_varint(&mut source.rest)? as usize;
            let has_count = source.rows > 0 && field.layout != Layout::Null;
            source.nulls = if has_count { numbers::take_varint(&mut source.rest)? as usize } else { source.rows };
            (rows, nulls) = (rows + source.rows, nulls + source.nulls);
        }
        let (memory, buffers) = if rows == 0 || field.layout == Layout::Null {
            (Memory::new(), empty_buffers(field.layout))
        } else {
            let mut memory = self.buffers(field.layout, rows, nulls)?;
            let starts = memory.iter_mut().map(|buffer| buffer.bytes().as_mut_ptr().cast_const());
            let buffers: Buffers = (nulls == 0).then_some(ptr::null()).into_iter().chain(starts).collect();
            (memory, buffers)
        };
        let mut dependents = Vec::with_capacity(field.dependents.len());
        for dependent in &field.dependents {
            dependents.push(if field.is_dictionary { self.dictionary(dependent) } else { self.array(dependent) }?);
        }
        Some(ArrowArray::new((rows, nulls), buffers, dependents, field.is_dictionary, memory))
    }

    fn dictionary(&mut self, field: &Field) -> Option<ArrowArray> {
        let source = Source { rest: self.dictionaries, rows: 0, nulls: 0 };
        let mut unpacker = Unpacker { sources: [source].into(), dictionaries: &[] };
        unpacker.array(field).inspect(|_| self.dictionaries = unpacker.sources[0].rest)
    }

    fn buffers(&mut self, layout: Layout, rows: usize, nulls: usize) -> Option<Memory> {
        let mut memory = Memory::new();
        if nulls > 0 {
            memory.push(self.bits(rows, |source| source.nulls > 0)?);
        }
        match layout {
            Layout::Null | Layout::Struct | Layout::FixedList { .. } => {}
            Layout::Bits => memory.push(self.bits(rows, |_| true)?),
            Layout::Fixed { width } => memory.push(self.numbers(rows, width)?),
            Layout::List { offset_width } => memory.push(offsets_of(self.numbers(rows, 4)?, rows, offset_width)),
            Layout::Binary { offset_width } => memory.extend(self.strings(rows, offset_width)?),
            Layout::BinaryView => memory.extend(self.views(rows)?),
        }
        Some(memory)
    }

    /// Each source that has rows, and the position of its first row among those of all.
    fn with_rows(&mut self) -> impl Iterator<Item = (usize, &mut Source<'a>)> {
        self.sources.iter_mut().filter(|source| source.rows > 0).scan(0, |end, source| {
            *end += source.rows;
            Some((*end - source.rows, source))
        })
    }

    /// Joins bitmaps. The bits of a source that has stored none are set.
    fn bits(&mut self, rows: usize, is_stored: fn(&Source<'_>) -> bool) -> Option<Aligned> {
        let mut buffer = Aligned::new(rows.div_ceil(8) + 1);
        let bits = buffer.bytes();
        bits[..rows / 8].fill(u8::MAX);
        bits[rows / 8] = !(u8::MAX << (rows % 8));
        for (start, source) in self.with_rows().filter(|(_, source)| is_stored(source)) {
            for (at, byte) in source.rest.split_off(..source.rows.div_ceil(8))?.iter().enumerate() {
                let zeros = (u16::from(!byte) & ((1 << (source.rows - 8 * at).min(8)) - 1)) << (start % 8);
                bits[start / 8 + at] &= !zeros as u8;
                bits[start / 8 + at + 1] &= !(zeros >> 8) as u8;
            }
        }
        Some(buffer)
    }

    fn numbers(&mut self, rows: usize, width: usize) -> Option<Aligned> {
        let mut buffer = Aligned::new(rows * width);
        for (start, source) in self.with_rows() {
            numbers::unpack(&mut source.rest, width, &mut buffer.bytes()[start * width..][..source.rows * width])?;
        }
        Some(buffer)
    }

    /// Returns the offsets and the text. That has room for a view after its end, so that [`Self::views`] can read that much
    /// of any string.
    fn strings(&mut self, rows: usize, width: usize) -> Option<[Aligned; 2]> {
        let (mut lengths, mut texts) = (Aligned::new(4 * rows), SmallVec::<[_; 1]>::new());
        for (start, source) in self.with_rows() {
            let own = start..start + source.rows;
            texts.push((strings::unpack(&mut source.rest, &mut lengths.bytes().as_chunks_mut().0[own.clone()])?, own));
        }
        let mut offsets = offsets_of(lengths, rows, width);
        let ends = offsets.bytes();
        let offset = |row: usize| number(&ends[row * width..][..width]);
        let mut buffer = Aligned::new(offset(rows) + VIEW_BYTES.max(strings::SHORT));
        for (text, own) in texts {
            text.copy_to(offset(own.end) - offset(own.start), &mut buffer.bytes()[offset(own.start)..])?;
        }
        Some([offsets, buffer])
    }

    /// Returns the views, their one data buffer, and its size.
    fn views(&mut self, rows: usize) -> Option<[Aligned; 3]> {
        let [mut offsets, mut strings] = self.strings(rows, 4)?;
        let offsets = &offsets.bytes()[..4 * (rows + 1)];
        let mut views = Aligned::new(rows * VIEW_BYTES);
        let (offsets, text) = (offsets.as_chunks::<4>().0, strings.bytes());
        for (view, (start, end)) in views.0.iter_mut().zip(offsets.iter().zip(&offsets[1..])) {
            let (start, length) = (number(start), number(end) - number(start));
            let head = u128::from_le_bytes(*text[start..].first_chunk()?);
            let inline = head & ((1 << (8 * length.min(INLINE_STRING_BYTES))) - 1);
            let pointer = u128::from(head as u32) | (start as u128) << 64;
            *view = (length as u128 | if length <= INLINE_STRING_BYTES { inline } else { pointer } << 32).to_le();
        }
        Some([views, strings, Aligned(vec![(number(&offsets[rows]) as u128).to_le()])])
    }
}

fn offsets_of(mut lengths: Aligned, rows: usize, width: usize) -> Aligned {
    fn add_up<const WIDTH: usize>(lengths: &[u8], offsets: &mut [u8]) {
        let mut end = 0;
        for (offset, &length) in offsets.as_chunks_mut::<WIDTH>().0[1..].iter_mut().zip(lengths.as_chunks().0) {
            end += u64::from(u32::from_le_bytes(length));
            offset.copy_from_slice(&end.to_le_bytes()[..WIDTH]);
        }
    }
    let mut offsets = Aligned::new((rows + 1) * width);
    (if width == 4 { add_up::<4> } else { add_up::<8> })(&lengths.bytes()[..4 * rows], offsets.bytes());
    offsets
}
