//! Packs rows of Arrow arrays. As in [`crate::values::table::write`], the bytes depend only on those rows.

use std::cell::Cell;
use std::ops::Range;

use super::{BATCH_HEAD_BYTES, numbers, strings};
use crate::values::table::buffers::{Views, bits_of, bytes_of, null_slots, number, validity_of};
use crate::values::table::ffi::ArrowArray;
use crate::values::table::schema::{Field, Layout, Schema};

/// Packs these rows of each batch. Returns `None` if they take `most_bytes` or more, or if an array is malformed.
pub fn table(schema: &Schema, batches: &[ArrowArray], rows: &[Range<usize>], most_bytes: usize) -> Option<Vec<u8>> {
    thread_local!(static SCRATCH: Cell<(Vec<u8>, Vec<u8>)> = Cell::default());
    let least_bytes = schema.stored.len() + schema.root.least_bytes(rows.iter().map(Range::len).sum());
    if least_bytes >= most_bytes {
        return None;
    }
    // What the codec saves is usually room enough for the strings.
    let out = Vec::with_capacity(least_bytes + 16 * schema.root.dependents.len() + 32);
    let (scratch, text) = SCRATCH.take();
    let mut packer = Packer { out, scratch, text, unpacked_bytes: schema.stored.len(), most_bytes };
    let packed = packer.table(schema, batches, rows);
    SCRATCH.set((packer.scratch, packer.text));
    packed.map(|()| packer.out)
}

struct Packer {
    out: Vec<u8>,
    /// Lengths, or values with zeros under their nulls, on their way to `out`.
    scratch: Vec<u8>,
    /// The strings of views, end to end.
    text: Vec<u8>,
    /// What the arrays so far will take once they are unpacked.
    unpacked_bytes: usize,
    most_bytes: usize,
}

impl Packer {
    fn table(&mut self, schema: &Schema, batches: &[ArrowArray], rows: &[Range<usize>]) -> Option<()> {
        numbers::put_varint(&mut self.out, schema.stored.len() as u64);
        self.out.extend_from_slice(&schema.stored);
        if batches.is_empty() && schema.class.needs_batch() {
            return self.batch(&schema.root, None, 0..0);
        }
        batches.iter().zip(rows).try_for_each(|(batch, rows)| self.batch(&schema.root, Some(batch), rows.clone()))
    }

    fn batch(&mut self, root: &Field, batch: Option<&ArrowArray>, rows: Range<usize>) -> Option<()> {
        let head = self.out.len()..self.out.len() + BATCH_HEAD_BYTES;
        self.out.resize(head.end, 0);
        self.dictionaries(root, batch)?;
        let (arrays_start, unpacked_before) = (self.out.len(), self.unpacked_bytes);
        self.count(root.least_bytes(rows.len()))?;
        self.array(root, batch, rows)?;
        let words = [arrays_start - head.end, self.out.len() - arrays_start, self.unpacked_bytes - unpacked_before];
        self.out[head].copy_from_slice(words.map(|word| (word as u32).to_le_bytes()).as_flattened());
        Some(())
    }

    /// Bytes are counted before they are packed, so that little is spent on a table that turns out to be large.
    fn count(&mut self, unpacked_bytes: usize) -> Option<()> {
        self.unpacked_bytes += unpacked_bytes;
        (self.unpacked_bytes < self.most_bytes).then_some(())
    }

    /// Two dictionary arrays are equal only if their whole dictionaries are, so unused entries stay.
    fn dictionaries(&mut self, field: &Field, array: Option<&ArrowArray>) -> Option<()> {
        if field.is_dictionary {
            let dictionary = array.and_then(ArrowArray::dictionary);
            let rows = dictionary.map_or(0, |dictionary| dictionary.length as usize);
            self.count(field.dependents[0].least_bytes(rows))?;
            return self.array(&field.dependents[0], dictionary, 0..rows);
        }
        let mut children = field.dependents.iter().enumerate().filter(|(_, child)| child.has_dictionary());
        children.try_for_each(|(index, child)| self.dictionaries(child, array.and_then(|array| array.child(index))))
    }

    /// Packs these rows of an array, and then its children. `rows` does not include the array's own offset.
    fn array(&mut self, field: &Field, array: Option<&ArrowArray>, rows: Range<usize>) -> Option<()> {
        numbers::put_varint(&mut self.out, rows.len() as u64);
        let child_rows = if rows.is_empty() {
            0..0
        } else {
            let array = array.filter(|array| rows.end <= array.length as usize)?;
            self.buffers(field, array, rows.start + array.offset as usize..rows.end + array.offset as usize)?
        };
        field.children().iter().enumerate().try_for_each(|(index, child)| {
            self.array(child, array.and_then(|array| array.child(index)), child_rows.clone())
        })
    }

    /// Packs the buffers of an array that has rows. Returns the rows that its children hold for them.
    fn buffers(&mut self, field: &Field, array: &ArrowArray, rows: Range<usize>) -> Option<Range<usize>> {
        if field.layout == Layout::Null {
            return Some(0..0);
        }
        let (nulls, validity) = validity_of(array, &rows);
        let validity = validity.as_deref();
        numbers::put_varint(&mut self.out, nulls as u64);
        self.out.extend_from_slice(validity.unwrap_or_default());
        match field.layout {
            Layout::Null | Layout::Struct => {}
            Layout::Bits => {
                let mut bits = bits_of(array, 1, &rows)?;
                bits.iter_mut().zip(validity.unwrap_or_default()).for_each(|(bits, valid)| *bits &= valid);
                self.out.extend_from_slice(&bits);
            }
            Layout::Fixed { width } => {
                self.fixed(bytes_of(array, 1, rows.start * width..rows.end * width)?, width, validity);
            }
            Layout::Binary { offset_width } => {
                let data = self.lengths(array, &rows, offset_width)?;
                self.count(data.len())?;
                strings::pack(self.scratch.as_chunks().0, bytes_of(array, 2, data)?, &mut self.out);
            }
            Layout::BinaryView => self.views(&Views::of(array, &rows, validity)?)?,
            Layout::List { offset_width } => {
                let items = self.lengths(array, &rows, offset_width)?;
                numbers::pack(&self.scratch, 4, &mut self.out);
                return self.count(field.dependents.first()?.least_bytes(items.len())).map(|()| items);
            }
            Layout::FixedList { size } => return Some(rows.start * size..rows.end * size),
        }
        Some(rows)
    }

    fn fixed(&mut self, values: &[u8], width: usize, validity: Option<&[u8]>) {
        let Some(validity) = validity else { return numbers::pack(values, width, &mut self.out) };
        values.clone_into(&mut self.scratch);
        null_slots(validity, width, values.len()).for_each(|slot| self.scratch[slot].fill(0));
        numbers::pack(&self.scratch, width, &mut self.out);
    }

    /// Leaves the differences of the rows' offsets in `scratch`. Returns the range that they span, which the caller must count.
    fn lengths(&mut self, array: &ArrowArray, rows: &Range<usize>, width: usize) -> Option<Range<usize>> {
        fn subtract<const WIDTH: usize>(offsets: &[u8], lengths: &mut [u8]) {
            let offsets = offsets.as_chunks::<WIDTH>().0;
            for (length, (start, end)) in lengths.as_chunks_mut().0.iter_mut().zip(offsets.iter().zip(&offsets[1..])) {
                *length = (number(end) as u32).wrapping_sub(number(start) as u32).to_le_bytes();
            }
        }
        let offsets = bytes_of(array, 1, rows.start * width..(rows.end + 1) * width)?;
        self.scratch.resize(4 * rows.len(), 0);
        (if width == 4 { subtract::<4> } else { subtract::<8> })(offsets, &mut self.scratch);
        Some(number(&offsets[..width])..number(&offsets[offsets.len() - width..]))
    }

    fn views(&mut self, views: &Views<'_>) -> Option<()> {
        self.scratch.resize(4 * views.views.len(), 0);
        let mut total = 0;
        for (row, length) in self.scratch.as_chunks_mut().0.iter_mut().enumerate() {
            *length = (views.length(row) as u32).to_le_bytes();
            total += views.length(row);
        }
        self.count(total)?;
        self.text.clear();
        for row in 0..views.views.len() {
            self.text.extend_from_slice(views.string(row)?);
        }
        strings::pack(self.scratch.as_chunks().0, &self.text, &mut self.out);
        Some(())
    }
}
