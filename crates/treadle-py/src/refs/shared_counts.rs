//! The one reference count on each of a task's objects, while a lazy sequence shares it with the refs that it has made.
//!
//! Such a ref only takes a slot here, and so costs the owner nothing. An object is released once the sequence and all the
//! refs to that object have gone, exactly as if the sequence had been a list.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::ops::Range;

use slab::Slab;

/// A `get` makes all of a sequence's refs for a moment, and their slots must not stay.
const MOST_IDLE_SLOTS: usize = 16;

#[derive(Debug, Default)]
pub struct SharedCounts {
    /// The index of each living ref, while the sequence holds the counts.
    slots: Slab<u32>,
    /// How many refs each object has left, once the sequence has let go.
    remaining: Option<BTreeMap<u32, u32>>,
}

impl SharedCounts {
    /// Notes a new ref, and returns its slot. The sequence must still hold the counts.
    #[inline]
    pub fn add_ref(&mut self, index: u32) -> u32 {
        self.slots.insert(index) as u32
    }

    /// Notes that a ref now stands for another object. The sequence must still hold the counts.
    #[inline]
    pub fn move_ref(&mut self, slot: u32, index: u32) {
        self.slots[slot as usize] = index;
    }

    /// Returns whether that was the last hold on its object.
    #[inline]
    pub fn remove_ref(&mut self, slot: u32, index: u32) -> bool {
        let Some(remaining) = &mut self.remaining else {
            self.slots.remove(slot as usize);
            if self.slots.is_empty() && self.slots.capacity() > MOST_IDLE_SLOTS {
                self.slots = Slab::new();
            }
            return false;
        };
        let Entry::Occupied(mut refs) = remaining.entry(index) else { unreachable!("each ref was counted") };
        *refs.get_mut() -= 1;
        *refs.get() == 0 && refs.remove() == 0
    }

    /// Ends the sequence's hold on its `count` objects, and returns those that have no ref.
    pub fn let_go(&mut self, count: u32) -> Vec<Range<u32>> {
        if self.remaining.is_some() {
            return Vec::new();
        }
        let remaining = self.remaining.insert(BTreeMap::new());
        for (_, index) in std::mem::take(&mut self.slots) {
            *remaining.entry(index).or_default() += 1;
        }
        let starts = [0].into_iter().chain(remaining.keys().map(|index| index + 1));
        let ends = remaining.keys().copied().chain([count]);
        starts.zip(ends).map(|(start, end)| start..end).filter(|gap| !gap.is_empty()).collect()
    }
}
