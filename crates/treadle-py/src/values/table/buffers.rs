//! Reads some rows' part of the buffers of an exported array.

use std::iter;
use std::ops::Range;

use smallvec::SmallVec;

use super::ffi::{ArrowArray, items};

pub const VIEW_BYTES: usize = 16;
/// A string of at most this length lies inside its view.
pub const INLINE_STRING_BYTES: usize = 12;

pub type Bitmap = SmallVec<[u8; 32]>;

/// Returns a range of one of an array's buffers. Callers must derive the range from the array's own rows and layout.
#[inline]
pub fn bytes_of(array: &ArrowArray, buffer: usize, range: Range<usize>) -> Option<&[u8]> {
    if range.is_empty() {
        return Some(&[]);
    }
    // SAFETY: the buffers of a valid array cover its rows, and last as long as it does.
    Some(unsafe { items(array.buffer(buffer)?.add(range.start), range.len()) })
}

/// Returns the bits of a bitmap for these rows, shifted to start at bit zero. The spare bits of the last byte are zero.
pub fn bits_of(array: &ArrowArray, buffer: usize, rows: &Range<usize>) -> Option<Bitmap> {
    let (source, shift) = (bytes_of(array, buffer, rows.start / 8..rows.end.div_ceil(8))?, rows.start % 8);
    let byte_at = |at: usize| (u16::from_le_bytes([source[at], *source.get(at + 1).unwrap_or(&0)]) >> shift) as u8;
    let mut bits: Bitmap = (0..rows.len().div_ceil(8)).map(byte_at).collect();
    *bits.last_mut()? &= u8::MAX >> (rows.len().next_multiple_of(8) - rows.len());
    Some(bits)
}

#[inline]
fn is_set(bits: &[u8], index: usize) -> bool {
    bits[index / 8] >> (index % 8) & 1 == 1
}

/// The positions of a bitmap's zeros, in order.
fn null_rows(validity: &[u8]) -> impl Iterator<Item = usize> {
    validity.iter().enumerate().flat_map(|(at, &valid)| {
        let remaining = iter::successors(Some(!valid), |nulls| Some(nulls & nulls.wrapping_sub(1)));
        remaining.take_while(|&nulls| nulls != 0).map(move |nulls| 8 * at + nulls.trailing_zeros() as usize)
    })
}

/// The little-endian number in these four or eight bytes.
#[inline]
pub fn number(bytes: &[u8]) -> usize {
    match *bytes {
        [a, b, c, d] => u32::from_le_bytes([a, b, c, d]) as usize,
        _ => u64::from_le_bytes(bytes.try_into().expect("a number has four or eight bytes")) as usize,
    }
}

/// Returns how many of these rows are null, and their bitmap if any is.
pub fn validity_of(array: &ArrowArray, rows: &Range<usize>) -> (usize, Option<Bitmap>) {
    let bits = if array.null_count == 0 { None } else { bits_of(array, 0, rows) };
    let valid = bits.as_ref().map_or(rows.len(), |bits| bits.iter().map(|byte| byte.count_ones() as usize).sum());
    (rows.len() - valid, bits.filter(|_| valid < rows.len()))
}

/// Where the values under nulls lie, among `length` bytes of values.
pub fn null_slots(validity: &[u8], width: usize, length: usize) -> impl Iterator<Item = Range<usize>> {
    // The spare bits of the bitmap's last byte look like nulls, but have no value.
    null_rows(validity).map(move |row| row * width..(row + 1) * width).take_while(move |slot| slot.start < length)
}

/// Some rows of an array of string views.
pub struct Views<'a> {
    array: &'a ArrowArray,
    validity: Option<&'a [u8]>,
    pub views: &'a [[u8; VIEW_BYTES]],
    /// The size of each data buffer.
    pub sizes: &'a [[u8; 8]],
}

impl<'a> Views<'a> {
    pub fn of(array: &'a ArrowArray, rows: &Range<usize>, validity: Option<&'a [u8]>) -> Option<Self> {
        let views = bytes_of(array, 1, rows.start * VIEW_BYTES..rows.end * VIEW_BYTES)?.as_chunks().0;
        let count = (array.n_buffers as usize).checked_sub(3)?;
        Some(Self { array, validity, views, sizes: bytes_of(array, count + 2, 0..8 * count)?.as_chunks().0 })
    }

    /// The length of a null is zero, whatever its view says.
    #[inline]
    pub fn length(&self, row: usize) -> usize {
        if self.validity.is_none_or(|bits| is_set(bits, row)) { number(&self.views[row][..4]) } else { 0 }
    }

    #[inline]
    pub fn data_buffer(&self, index: usize) -> Option<&'a [u8]> {
        bytes_of(self.array, 2 + index, 0..number(self.sizes.get(index)?))
    }

    #[inline]
    pub fn string(&self, row: usize) -> Option<&'a [u8]> {
        let (view, length) = (&self.views[row], self.length(row));
        if length <= INLINE_STRING_BYTES {
            return Some(&view[4..4 + length]);
        }
        self.data_buffer(number(&view[8..12]))?.get(number(&view[12..])..)?.get(..length)
    }
}
