//! Writes Arrow arrays in their canonical form, which depends only on the rows that they hold.
//!
//! Every offset starts at zero, and no byte of a neighbouring row is written. Padding, the spare bits of a bitmap and
//! the fixed-width values under nulls are zero. So a slice stores only its rows, and memory that a library left
//! uninitialised cannot change a digest. Large buffers that are already canonical are borrowed and not copied.

use std::mem;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use treadle_core::protocol::piece::ALIGNMENT;

use super::buffers::{INLINE_STRING_BYTES, VIEW_BYTES, Views, bits_of, bytes_of, null_slots, number, validity_of};
use super::ffi::{ArrowArray, items};
use super::schema::{Field, Layout, Schema};
use crate::values::format::{Part, Parts};

/// A buffer of at least this size is borrowed. A smaller one is cheaper to copy than to keep track of.
const BORROW_FROM_BYTES: usize = 16 << 10;

/// Returns the parts of a body with these rows of each batch, or `None` if an array lacks the buffers or the children
/// that its type calls for.
pub fn table(schema: &Schema, batches: &Arc<Vec<ArrowArray>>, rows: &[Range<usize>]) -> Option<Parts> {
    let mut writer = Writer { parts: Parts::new(), open: Vec::with_capacity(4 << 10), source: Arc::clone(batches) };
    let lacks_batch = batches.is_empty() && schema.class.needs_batch();
    writer.pair(schema.stored.len(), batches.len() + usize::from(lacks_batch));
    writer.copy(&schema.stored);
    if lacks_batch {
        writer.empty_array(&schema.root);
    }
    for (batch, rows) in batches.iter().zip(rows) {
        writer.array(&schema.root, batch, rows.clone())?;
    }
    writer.close_part();
    Some(writer.parts)
}

struct Writer {
    parts: Parts,
    /// The part that is being filled. Its length is a multiple of [`ALIGNMENT`] between buffers.
    open: Vec<u8>,
    source: Arc<Vec<ArrowArray>>,
}

/// A buffer of the source arrays, which it keeps alive.
struct Borrowed {
    bytes: &'static [u8],
    _source: Arc<Vec<ArrowArray>>,
}

impl AsRef<[u8]> for Borrowed {
    fn as_ref(&self) -> &[u8] {
        self.bytes
    }
}

impl Writer {
    /// Writes these rows of an array, and then its children. `rows` does not include the array's own offset.
    fn array(&mut self, field: &Field, array: &ArrowArray, rows: Range<usize>) -> Option<()> {
        if rows.end > array.length as usize {
            return None;
        }
        let rows = rows.start + array.offset as usize..rows.end + array.offset as usize;
        let child_rows = if rows.is_empty() {
            self.pair(0, 0);
            0..0
        } else {
            self.buffers(field.layout, array, rows)?
        };
        if field.is_dictionary {
            // Two dictionary arrays are equal only if their whole dictionaries are, so unused entries stay.
            let dictionary = array.dictionary()?;
            return self.array(&field.dependents[0], dictionary, 0..dictionary.length as usize);
        }
        let mut children = field.dependents.iter().enumerate();
        children.try_for_each(|(index, child)| self.array(child, array.child(index)?, child_rows.clone()))
    }

    fn empty_array(&mut self, field: &Field) {
        self.pair(0, 0);
        field.dependents.iter().for_each(|dependent| self.empty_array(dependent));
    }

    /// Writes the counts and the buffers of an array that has rows. Returns the rows that its children hold for them.
    fn buffers(&mut self, layout: Layout, array: &ArrowArray, rows: Range<usize>) -> Option<Range<usize>> {
        if layout == Layout::Null {
            self.pair(rows.len(), rows.len());
            return Some(0..0);
        }
        let (nulls, validity) = validity_of(array, &rows);
        let validity = validity.as_deref();
        self.pair(rows.len(), nulls);
        self.copy(validity.unwrap_or_default());
        match layout {
            Layout::Null | Layout::Struct => {}
            Layout::Bits => {
                let mut bits = bits_of(array, 1, &rows)?;
                bits.iter_mut().zip(validity.unwrap_or_default()).for_each(|(bits, valid)| *bits &= valid);
                self.copy(&bits);
            }
            Layout::Fixed { width } => {
                self.fixed(bytes_of(array, 1, rows.start * width..rows.end * width)?, width, validity);
            }
            Layout::Binary { offset_width } => {
                let data = self.offsets(array, &rows, offset_width)?;
                self.borrow_or_copy(bytes_of(array, 2, data)?);
            }
            Layout::BinaryView => self.views(&Views::of(array, &rows, validity)?)?,
            Layout::List { offset_width } => return self.offsets(array, &rows, offset_width),
            Layout::FixedList { size } => return Some(rows.start * size..rows.end * size),
        }
        Some(rows)
    }

    fn fixed(&mut self, values: &[u8], width: usize, validity: Option<&[u8]>) {
        let nulls = || null_slots(validity.unwrap_or_default(), width, values.len());
        if nulls().all(|slot| values[slot].iter().all(|&byte| byte == 0)) {
            return self.borrow_or_copy(values);
        }
        self.copy_and_edit(values, |copy| nulls().for_each(|slot| copy[slot].fill(0)));
    }

    /// Writes the rows' offsets, counted from the first. Returns the range that they span in the source.
    fn offsets(&mut self, array: &ArrowArray, rows: &Range<usize>, width: usize) -> Option<Range<usize>> {
        let offsets = bytes_of(array, 1, rows.start * width..(rows.end + 1) * width)?;
        let (first, last) = (number(&offsets[..width]), number(&offsets[offsets.len() - width..]));
        match (first, width) {
            (0, _) => self.borrow_or_copy(offsets),
            (_, 4) => self.subtract::<4>(offsets, first),
            _ => self.subtract::<8>(offsets, first),
        }
        Some(first..last)
    }

    fn subtract<const WIDTH: usize>(&mut self, offsets: &[u8], first: usize) {
        self.copy_and_edit(offsets, |copy| {
            for offset in copy.as_chunks_mut::<WIDTH>().0 {
                let moved = number(offset).wrapping_sub(first) as u64;
                offset.copy_from_slice(&moved.to_le_bytes()[..WIDTH]);
            }
        });
    }

    /// Writes the views, the number of data buffers, their sizes, and the data buffers.
    ///
    /// The strings that the rows use are gathered into one buffer, unless the source's own buffers are no larger. That
    /// is so for a whole column, and when many rows share one string.
    fn views(&mut self, source: &Views<'_>) -> Option<()> {
        let Views { views, sizes, .. } = *source;
        let used: usize = (0..views.len()).map(|row| source.length(row)).filter(|&it| it > INLINE_STRING_BYTES).sum();
        let gathers = used < sizes.iter().map(|size| number(size)).sum::<usize>().min(i32::MAX as usize);

        let mut gathered = Vec::with_capacity(if gathers { used } else { 0 });
        self.open.reserve(views.len() * VIEW_BYTES);
        for (row, &(mut view)) in views.iter().enumerate() {
            match source.length(row) {
                0 => view.fill(0),
                length @ ..=INLINE_STRING_BYTES => view[4 + length..].fill(0),
                _ if gathers => {
                    view[8..].copy_from_slice(&((gathered.len() as u64) << 32).to_le_bytes());
                    gathered.extend_from_slice(source.string(row)?);
                }
                _ => {}
            }
            self.open.extend_from_slice(&view);
        }
        if gathers {
            self.pair(1, 0);
            self.copy(&(used as u64).to_le_bytes());
            self.copy(&gathered);
        } else {
            self.pair(sizes.len(), 0);
            self.copy(sizes.as_flattened());
            for index in 0..sizes.len() {
                self.borrow_or_copy(source.data_buffer(index)?);
            }
        }
        Some(())
    }

    fn pair(&mut self, first: usize, second: usize) {
        self.open.extend_from_slice([first, second].map(|number| (number as u64).to_le_bytes()).as_flattened());
    }

    fn copy(&mut self, bytes: &[u8]) {
        self.open.extend_from_slice(bytes);
        self.pad();
    }

    /// Writes an edited copy of a buffer. A large buffer becomes a part of its own, just as if it had needed no edit. A
    /// pickle lists each part, so the division into parts must not depend on bytes that the edit removes.
    fn copy_and_edit(&mut self, bytes: &[u8], edit: impl FnOnce(&mut [u8])) {
        if bytes.len() < BORROW_FROM_BYTES {
            let start = self.open.len();
            self.copy(bytes);
            return edit(&mut self.open[start..start + bytes.len()]);
        }
        let mut copy = bytes.to_vec();
        edit(&mut copy);
        self.close_part();
        self.parts.push(Part::Owned(copy));
    }

    /// Borrows a large buffer, and copies a small one. `bytes` must come from [`bytes_of`].
    fn borrow_or_copy(&mut self, bytes: &[u8]) {
        if bytes.len() < BORROW_FROM_BYTES {
            return self.copy(bytes);
        }
        self.close_part();
        // SAFETY: the bytes belong to the source arrays, which `Borrowed` keeps alive for as long as it lends the
        // bytes.
        let bytes = unsafe { items(bytes.as_ptr(), bytes.len()) };
        self.parts.push(Part::Shared(Bytes::from_owner(Borrowed { bytes, _source: Arc::clone(&self.source) })));
    }

    fn pad(&mut self) {
        self.open.resize(self.open.len().next_multiple_of(ALIGNMENT), 0);
    }

    fn close_part(&mut self) {
        if !self.open.is_empty() {
            self.parts.push(Part::Owned(mem::take(&mut self.open)));
        }
    }
}
