//! Cuts the encoding of a large value into portions, and joins them again.
//!
//! A node takes in a whole frame before it passes that on, and only the two ends have reserved memory for a value. So
//! nothing large may cross a third node in one frame. Cutting copies nothing, and joining needs the memory of one value.

use std::collections::VecDeque;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::protocol::scale::Scale;
use crate::protocol::wire::{self, Allocator, Blobs, Buffer};

/// Anything of up to this weight crosses a third node whole.
pub(crate) const LARGEST_WHOLE_BYTES: usize = 4 << 20;
/// This is below the size for shared memory, so that a relay makes no file for a portion.
pub(crate) const PORTION_BYTES: usize = 512 << 10;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Portion {
    /// The first portion has the lengths of the encoding's head and of each of its attachments.
    lengths: Vec<u64>,
    /// The next bytes. No slice lies in two attachments.
    slices: Blobs,
}

impl Portion {
    pub(crate) fn cut(value: &impl Serialize, scale: Scale) -> Vec<Self> {
        let wire::Encoded { head, attachments, .. } = wire::encode(value);
        let (mut portions, mut room) = (vec![Self::default()], scale.of(PORTION_BYTES));
        for slices in [[Bytes::from(head)].into()].into_iter().chain(attachments) {
            portions[0].lengths.push(slices.iter().map(|slice| slice.len() as u64).sum());
            for mut slice in slices {
                while !slice.is_empty() {
                    if room == 0 {
                        portions.push(Self::default());
                        room = scale.of(PORTION_BYTES);
                    }
                    let next = slice.split_to(room.min(slice.len()));
                    room -= next.len();
                    portions.last_mut().expect("there is one with room").slices.0.push(next);
                }
            }
        }
        portions
    }

    pub(crate) fn bytes(&self) -> usize {
        self.slices.bytes()
    }
}

/// A value of which the first portions have arrived.
#[derive(Debug, Default)]
pub(crate) struct PartialValue {
    /// The lengths of the buffers that are not complete, beginning with the one that is being filled.
    lengths: VecDeque<u64>,
    filling: Option<(Box<dyn Buffer>, usize)>,
    complete: Vec<Bytes>,
}

pub(crate) enum Joined<T> {
    Whole(T),
    Partly(PartialValue),
}

impl PartialValue {
    /// Adds the next portion. Returns `None` if there is no memory for the value, or if the portions make none.
    pub fn add<T: DeserializeOwned>(mut self, portion: Portion, allocator: Allocator) -> Option<Joined<T>> {
        self.lengths.extend(portion.lengths);
        portion.slices.0.iter().try_for_each(|slice| self.append(slice, allocator))?;
        if !self.lengths.is_empty() {
            return Some(Joined::Partly(self));
        }
        let mut buffers = self.complete.into_iter();
        wire::decode(&buffers.next()?, buffers.collect()).ok().map(Joined::Whole)
    }

    fn append(&mut self, slice: &[u8], allocator: Allocator) -> Option<()> {
        let length = usize::try_from(*self.lengths.front()?).ok()?;
        let (mut buffer, start) = self.filling.take().or_else(|| Some((allocator(length)?, 0)))?;
        let end = start + slice.len();
        buffer.get_mut(start..end)?.copy_from_slice(slice);
        if end < length {
            self.filling = Some((buffer, end));
        } else {
            self.lengths.pop_front();
            self.complete.push(buffer.freeze());
        }
        Some(())
    }
}
