//! Presents what [`super::write`] wrote as Arrow arrays that point into the stored bytes. Nothing is copied.

use std::ptr;
use std::sync::Arc;

use bytes::Bytes;
use pyo3::prelude::*;
use smallvec::smallvec;
use treadle_core::protocol::piece::ALIGNMENT;

use super::buffers::number;
use super::ffi::{ArrowArray, Buffers};
use super::schema::{Field, Layout, Schema};
use crate::values::format::malformed;

/// Every buffer of an array without rows points here. Read as offsets, this is the single zero that Arrow requires.
static ZEROS: u128 = 0;

/// Reads a table's schema and batches. `parts` is either the whole body, or the parts in which the body was written.
/// Each part must be aligned to [`ALIGNMENT`].
pub fn table(parts: &Arc<[Bytes]>) -> PyResult<(Arc<Schema>, Vec<ArrowArray>)> {
    let mut reader = Reader { rest: &[], later_parts: parts, source: parts };
    let (schema_bytes, batches) = reader.pair().ok_or_else(cut_short)?;
    let schema = Schema::parse(reader.take(schema_bytes).ok_or_else(cut_short)?)?;
    let batches = (0..batches).map(|_| reader.array(&schema.root)).collect::<Option<_>>().ok_or_else(cut_short)?;
    Ok((schema, batches))
}

pub fn cut_short() -> PyErr {
    malformed("its table is cut short")
}

struct Reader<'a> {
    rest: &'a [u8],
    later_parts: &'a [Bytes],
    source: &'a Arc<[Bytes]>,
}

impl<'a> Reader<'a> {
    fn array(&mut self, field: &Field) -> Option<ArrowArray> {
        let (rows, nulls) = self.pair()?;
        let buffers = if rows == 0 { empty_buffers(field.layout) } else { self.buffers(field.layout, rows, nulls)? };
        let mut dependents = Vec::with_capacity(field.dependents.len());
        for dependent in &field.dependents {
            dependents.push(self.array(dependent)?);
        }
        Some(ArrowArray::new((rows, nulls), buffers, dependents, field.is_dictionary, Arc::clone(self.source)))
    }

    fn buffers(&mut self, layout: Layout, rows: usize, nulls: usize) -> Option<Buffers> {
        if layout == Layout::Null {
            return Some(Buffers::new());
        }
        let mut buffers = smallvec![if nulls == 0 { ptr::null() } else { self.take(rows.div_ceil(8))?.as_ptr() }];
        let mut add = |reader: &mut Self, length| {
            reader.take(length).inspect(|bytes| Buffers::push(&mut buffers, bytes.as_ptr()))
        };
        match layout {
            Layout::Null | Layout::Struct | Layout::FixedList { .. } => {}
            Layout::Bits => _ = add(self, rows.div_ceil(8))?,
            Layout::Fixed { width } => _ = add(self, rows * width)?,
            Layout::List { offset_width } => _ = add(self, (rows + 1) * offset_width)?,
            Layout::Binary { offset_width } => {
                let offsets = add(self, (rows + 1) * offset_width)?;
                add(self, number(&offsets[rows * offset_width..]))?;
            }
            Layout::BinaryView => {
                add(self, rows * 16)?;
                let (count, _) = self.pair()?;
                let sizes = self.take(8 * count)?;
                for size in sizes.chunks(8) {
                    add(self, number(size))?;
                }
                buffers.push(sizes.as_ptr());
            }
        }
        Some(buffers)
    }

    fn pair(&mut self) -> Option<(usize, usize)> {
        let (first, second) = self.take(16)?.split_at(8);
        Some((number(first), number(second)))
    }

    /// Takes the next buffer, and skips the padding after it.
    fn take(&mut self, length: usize) -> Option<&'a [u8]> {
        if length == 0 {
            return Some(&zeros()[..0]);
        }
        if self.rest.is_empty() {
            let (next, later) = self.later_parts.split_first()?;
            (self.rest, self.later_parts) = (next, later);
        }
        let taken = self.rest.get(..length)?;
        self.rest = self.rest.get(length.next_multiple_of(ALIGNMENT)..).unwrap_or_default();
        Some(taken)
    }
}

fn zeros() -> &'static [u8] {
    // SAFETY: these are the bytes of a static number.
    unsafe { super::ffi::items(ptr::from_ref(&ZEROS).cast(), size_of_val(&ZEROS)) }
}

pub fn empty_buffers(layout: Layout) -> Buffers {
    let after_bitmap = match layout {
        Layout::Null => return Buffers::new(),
        Layout::Struct | Layout::FixedList { .. } => 0,
        Layout::Bits | Layout::Fixed { .. } | Layout::List { .. } => 1,
        Layout::Binary { .. } | Layout::BinaryView => 2,
    };
    [ptr::null()].into_iter().chain(std::iter::repeat_n(zeros().as_ptr(), after_bitmap)).collect()
}
