//! Puts the rows of a column in order of partition, by a stable counting sort.
//!
//! Rows are scattered: they are read in turn, and each partition is written in turn, so few cache lines are
//! in use at once. That is two to three times as fast as arrow-rs's `take` (journal/partitioned-tables.md).

use std::iter::zip;
use std::sync::Arc;

use arrow_array::cast::AsArray;
use arrow_array::types::{ByteArrayType, ByteViewType};
use arrow_array::{
    Array, ArrayRef, ArrowPrimitiveType, GenericByteArray, GenericByteViewArray, PrimitiveArray,
    downcast_primitive_array,
};
use arrow_buffer::{ArrowNativeType, BooleanBuffer, NullBuffer, OffsetBuffer};
use arrow_schema::DataType;

#[derive(Debug)]
pub struct Order {
    partitions: Vec<u32>,
    /// Where each row goes.
    places: Vec<u32>,
    /// Which row goes to each place.
    pub rows: Vec<u32>,
    pub bounds: Vec<u32>,
}

impl Order {
    /// There must be fewer than 2^32 rows, each with a partition below `count`.
    pub fn new(partitions: Vec<u32>, count: usize) -> Self {
        let mut bounds = vec![0; count + 1];
        partitions.iter().for_each(|&partition| bounds[partition as usize + 1] += 1);
        (0..count).for_each(|partition| bounds[partition + 1] += bounds[partition]);
        let (mut next, mut rows) = (bounds.clone(), vec![0; partitions.len()]);
        let place = |(row, &partition): (usize, &u32)| {
            let place = next[partition as usize];
            (next[partition as usize], rows[place as usize]) = (place + 1, row as u32);
            place
        };
        let places = partitions.iter().enumerate().map(place).collect();
        Self { partitions, places, rows, bounds }
    }

    /// Returns `None` unless the column has numbers, times or strings.
    pub fn apply(&self, column: &dyn Array) -> Option<ArrayRef> {
        assert_eq!(column.len(), self.places.len(), "each row has a partition");
        Some(downcast_primitive_array!(
            column => self.numbers(column),
            DataType::Utf8 => self.strings(column.as_string::<i32>()),
            DataType::LargeUtf8 => self.strings(column.as_string::<i64>()),
            DataType::Binary => self.strings(column.as_binary::<i32>()),
            DataType::LargeBinary => self.strings(column.as_binary::<i64>()),
            DataType::Utf8View => self.views(column.as_string_view()),
            DataType::BinaryView => self.views(column.as_binary_view()),
            _ => return None
        ))
    }

    fn nulls(&self, column: &dyn Array) -> Option<NullBuffer> {
        let (nulls, rows) = (column.nulls()?, &self.rows);
        Some(BooleanBuffer::collect_bool(rows.len(), |place| nulls.is_valid(rows[place] as usize)).into())
    }

    fn scatter<T: ArrowNativeType>(&self, values: &[T]) -> Vec<T> {
        let mut sorted = vec![T::default(); values.len()];
        zip(values, &self.places).for_each(|(&value, &place)| sorted[place as usize] = value);
        sorted
    }

    fn views<T: ByteViewType>(&self, column: &GenericByteViewArray<T>) -> ArrayRef {
        let (views, buffers, _) = column.clone().into_parts();
        // SAFETY: each view is one of the column's, with its own validity, and points into the same buffers.
        Arc::new(unsafe {
            GenericByteViewArray::<T>::new_unchecked(self.scatter(&views).into(), buffers, self.nulls(column))
        })
    }

    fn numbers<T: ArrowPrimitiveType>(&self, column: &PrimitiveArray<T>) -> ArrayRef {
        let values = self.scatter(column.values());
        Arc::new(PrimitiveArray::<T>::new(values.into(), self.nulls(column)).with_data_type(column.data_type().clone()))
    }

    fn strings<T: ByteArrayType>(&self, column: &GenericByteArray<T>) -> ArrayRef {
        let (offsets, text) = (column.value_offsets(), column.value_data());
        let spans = offsets.windows(2).map(|pair| (pair[0].as_usize(), (pair[1] - pair[0]).as_usize()));
        let (ends, text) = match column.nulls() {
            // Any bytes under a null are left out, since they need not be the same in a rerun.
            Some(nulls) => {
                let spans = spans.enumerate().map(|(row, span)| if nulls.is_valid(row) { span } else { (0, 0) });
                self.scatter_text::<T::Offset, 48>(text, spans)
            }
            None if text.len() < 8 * column.len() => self.scatter_text::<T::Offset, 16>(text, spans),
            None => self.scatter_text::<T::Offset, 48>(text, spans),
        };
        // SAFETY: the offsets rise from zero to the end of the text, and between each two lies a whole string of the column.
        Arc::new(unsafe {
            GenericByteArray::<T>::new_unchecked(
                OffsetBuffer::new_unchecked(ends.into()),
                text.into(),
                self.nulls(column),
            )
        })
    }

    /// Returns the new offsets and text. `spans` has the start and the length of each row's string.
    ///
    /// A call of `memcpy` costs more than a short string's copy. So such a string is copied with `STRIDE` bytes, and the
    /// partition's next string overwrites the excess.
    fn scatter_text<Offset: ArrowNativeType, const STRIDE: usize>(
        &self,
        text: &[u8],
        spans: impl Iterator<Item = (usize, usize)> + Clone,
    ) -> (Vec<Offset>, Vec<u8>) {
        let (mut unfilled, mut total) = (vec![0..0; self.bounds.len() - 1], 0);
        zip(spans.clone(), &self.partitions).for_each(|((_, length), &it)| unfilled[it as usize].end += length);
        for room in &mut unfilled {
            (*room, total) = (total..total + room.end, total + room.end);
        }
        let (mut offsets, mut sorted) = (vec![Offset::default(); self.places.len() + 1], vec![0; total]);
        for ((start, length), (&partition, &place)) in zip(spans, zip(&self.partitions, &self.places)) {
            let room = &mut unfilled[partition as usize];
            let (from, to) = (&text[start..], &mut sorted[room.clone()]);
            match (from.first_chunk::<STRIDE>(), to.first_chunk_mut()) {
                (Some(from), Some(to)) if length <= STRIDE => *to = *from,
                _ => to[..length].copy_from_slice(&from[..length]),
            }
            room.start += length;
            offsets[place as usize + 1] = Offset::usize_as(room.start);
        }
        (offsets, sorted)
    }
}
