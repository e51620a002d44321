//! Takes rows of a column of strings. arrow-rs calls `memcpy` for each row, which for a short string costs several times
//! the copy itself (journal/partitioned-tables.md).

use std::sync::Arc;

use arrow_array::types::ByteArrayType;
use arrow_array::{Array, ArrayRef, GenericByteArray};
use arrow_buffer::{ArrowNativeType, NullBuffer, OffsetBuffer};

/// A string of at most this length is copied with this many bytes, and the next string overwrites the excess.
const STRIDE: usize = 64;

/// No row may be taken twice, so that the offsets cannot overflow.
pub fn take<T: ByteArrayType>(column: &GenericByteArray<T>, rows: &[u32]) -> ArrayRef {
    let (offsets, text) = (column.value_offsets(), column.value_data());
    let nulls = column.nulls().map(|nulls| NullBuffer::from_iter(rows.iter().map(|&row| nulls.is_valid(row as usize))));
    let (mut taken, mut end) = (vec![0; (offsets[column.len()] - offsets[0]).as_usize() + STRIDE], 0);
    let mut ends = vec![T::Offset::default(); rows.len() + 1];
    for (slot, row) in ends[1..].iter_mut().zip(rows.iter().map(|&row| row as usize)) {
        let start = offsets[row].as_usize();
        let length = if column.is_null(row) { 0 } else { offsets[row + 1].as_usize() - start };
        match text[start..].first_chunk::<STRIDE>() {
            Some(stride) if length <= STRIDE => *taken[end..].first_chunk_mut().expect("it has room") = *stride,
            _ => taken[end..][..length].copy_from_slice(&text[start..][..length]),
        }
        end += length;
        *slot = T::Offset::usize_as(end);
    }
    taken.truncate(end);
    assert!(T::Offset::from_usize(end).is_some(), "a row was taken twice");
    // SAFETY: the offsets rise from zero to the end of the text, and between each two lies a whole string of the column.
    Arc::new(unsafe {
        GenericByteArray::<T>::new_unchecked(OffsetBuffer::new_unchecked(ends.into()), taken.into(), nulls)
    })
}
