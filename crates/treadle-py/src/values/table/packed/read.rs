//! Unpacks one or more batches of one schema into a single Arrow array, whose memory nothing else shares.

use std::ptr;

use smallvec::{SmallVec, smallvec};

use super::region::Region;
use super::{BATCH_HEAD_BYTES, numbers};
use crate::values::table::buffers::{INLINE_STRING_BYTES, VIEW_BYTES, number};
use crate::values::table::ffi::{ArrowArray, Buffers};
use crate::values::table::read::empty_buffers;
use crate::values::table::schema::{Field, Layout};

/// About what a column's struct, its pointers and the padding of its buffers take.
const COLUMN_BYTES: usize = 160;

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
    let (dictionaries, columns) = (batches.first()?.dictionaries, root.dependents.len() + 1);
    let array_bytes: usize = batches.iter().map(|batch| batch.unpacked_bytes).sum();
    let region = &mut Region::new(array_bytes + dictionaries.len() + columns * COLUMN_BYTES);
    Unpacker { sources, dictionaries, region, made: SmallVec::new() }.array(root)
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
    region: &'a mut Region,
    /// The arrays whose parents have yet to be made.
    made: SmallVec<[ArrowArray; 16]>,
}

impl<'a> Unpacker<'a> {
    fn array(&mut self, field: &Field) -> Option<ArrowArray> {
        let (mut rows, mut nulls) = (0, 0);
        for source in &mut self.sources {
            source.rows = numbers::take_varint(&mut source.rest)? as usize;
            let has_count = source.rows > 0 && field.layout != Layout::Null;
            source.nulls = if has_count { numbers::take_varint(&mut source.rest)? as usize } else { source.rows };
            (rows, nulls) = (rows + source.rows, nulls + source.nulls);
        }
        let has_buffers = rows > 0 && field.layout != Layout::Null;
        let buffers = if has_buffers { self.buffers(field.layout, rows, nulls)? } else { empty_buffers(field.layout) };
        let first = self.made.len();
        for dependent in &field.dependents {
            let array = if field.is_dictionary { self.dictionary(dependent) } else { self.array(dependent) }?;
            self.made.push(array);
        }
        Some(self.region.describe((rows, nulls), &buffers, self.made.drain(first..), field.is_dictionary))
    }

    /// A dictionary's values have no dependents, and so no dictionary of their own.
    fn dictionary(&mut self, field: &Field) -> Option<ArrowArray> {
        let source = Source { rest: self.dictionaries, rows: 0, nulls: 0 };
        let sources = std::mem::replace(&mut self.sources, [source].into());
        let dictionary = self.array(field);
        self.dictionaries = std::mem::replace(&mut self.sources, sources)[0].rest;
        dictionary
    }

    fn zeros(&mut self, bytes: usize) -> &'a mut [u8] {
        // SAFETY: the region is borrowed for as long.
        unsafe { self.region.zeros(bytes) }
    }

    fn buffers(&mut self, layout: Layout, rows: usize, nulls: usize) -> Option<Buffers> {
        let validity = if nulls > 0 { self.bits(rows, |source| source.nulls > 0)?.as_ptr() } else { ptr::null() };
        let mut buffers: Buffers = smallvec![validity];
        match layout {
            Layout::Null | Layout::Struct | Layout::FixedList { .. } => {}
            Layout::Bits => buffers.push(self.bits(rows, |_| true)?.as_ptr()),
            Layout::Fixed { width } => buffers.push(self.numbers(rows, width)?.as_ptr()),
            Layout::List { offset_width } => buffers.push(self.offsets(rows, offset_width)?.as_ptr()),
            Layout::Binary { offset_width } => {
                let offsets = self.offsets(rows, offset_width)?;
                buffers.extend([offsets.as_ptr(), self.strings(offsets, offset_width)?.as_ptr()]);
            }
            Layout::BinaryView => buffers.extend(self.views(rows)?.map(<[u8]>::as_ptr)),
        }
        Some(buffers)
    }

    /// Each source that has rows, and the position of its first row among those of all.
    fn with_rows(&mut self) -> impl Iterator<Item = (usize, &mut Source<'a>)> {
        self.sources.iter_mut().filter(|source| source.rows > 0).scan(0, |end, source| {
            *end += source.rows;
            Some((*end - source.rows, source))
        })
    }

    /// Joins bitmaps. The bits of a source that has stored none are set.
    fn bits(&mut self, rows: usize, is_stored: fn(&Source<'_>) -> bool) -> Option<&'a [u8]> {
        let bits = self.zeros(rows.div_ceil(8) + 1);
        bits[..rows / 8].fill(u8::MAX);
        bits[rows / 8] = !(u8::MAX << (rows % 8));
        for (start, source) in self.with_rows().filter(|(_, source)| is_stored(source)) {
            for (at, byte) in source.rest.split_off(..source.rows.div_ceil(8))?.iter().enumerate() {
                let zeros = (u16::from(!byte) & ((1 << (source.rows - 8 * at).min(8)) - 1)) << (start % 8);
                bits[start / 8 + at] &= !zeros as u8;
                bits[start / 8 + at + 1] &= !(zeros >> 8) as u8;
            }
        }
        Some(bits)
    }

    fn numbers(&mut self, rows: usize, width: usize) -> Option<&'a [u8]> {
        let values = self.zeros(rows * width);
        self.fill(values, width).map(|()| &*values)
    }

    fn fill(&mut self, values: &mut [u8], width: usize) -> Option<()> {
        self.with_rows().try_for_each(|(start, source)| {
            numbers::unpack(&mut source.rest, width, &mut values[start * width..][..source.rows * width])
        })
    }

    fn offsets(&mut self, rows: usize, width: usize) -> Option<&'a [u8]> {
        /// The lengths lie at the end of the buffer, where no offset overwrites one before it has been read.
        fn add_up<const WIDTH: usize>(buffer: &mut [u8], rows: usize) {
            let (mut end, lengths) = (0, buffer.len() - 4 * rows);
            for row in 0..rows {
                end += number(&buffer[lengths + 4 * row..][..4]) as u64;
                buffer[(row + 1) * WIDTH..][..WIDTH].copy_from_slice(&end.to_le_bytes()[..WIDTH]);
            }
        }
        let buffer = self.zeros((rows + 1) * width);
        self.fill(&mut buffer[(rows + 1) * width - 4 * rows..], 4)?;
        (if width == 4 { add_up::<4> } else { add_up::<8> })(buffer, rows);
        Some(buffer)
    }

    /// The buffer has room for a view after its last string, so that [`Self::views`] can read that much of any string.
    fn strings(&mut self, offsets: &[u8], width: usize) -> Option<&'a [u8]> {
        let offset = |row: usize| number(&offsets[row * width..][..width]);
        let buffer = self.zeros(offset(offsets.len() / width - 1) + VIEW_BYTES);
        for (start, source) in self.with_rows() {
            let span = offset(start)..offset(start + source.rows);
            buffer[span.clone()].copy_from_slice(source.rest.split_off(..span.len())?);
        }
        Some(buffer)
    }

    /// Returns the views, their one data buffer, and its size.
    fn views(&mut self, rows: usize) -> Option<[&'a [u8]; 3]> {
        let offsets = self.offsets(rows, 4)?;
        let (text, views, size) = (self.strings(offsets, 4)?, self.zeros(rows * VIEW_BYTES), self.zeros(8));
        let offsets = offsets.as_chunks::<4>().0;
        for (view, (start, end)) in views.as_chunks_mut().0.iter_mut().zip(offsets.iter().zip(&offsets[1..])) {
            let (start, length) = (number(start), number(end) - number(start));
            let head = u128::from_le_bytes(*text[start..].first_chunk()?);
            let inline = head & ((1 << (8 * length.min(INLINE_STRING_BYTES))) - 1);
            let pointer = u128::from(head as u32) | (start as u128) << 64;
            *view = (length as u128 | if length <= INLINE_STRING_BYTES { inline } else { pointer } << 32).to_le_bytes();
        }
        size.copy_from_slice(&(number(&offsets[rows]) as u64).to_le_bytes());
        Some([views, text, size])
    }
}
