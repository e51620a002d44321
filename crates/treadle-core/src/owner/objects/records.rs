//! Every record that an owner knows of, by id.
//!
//! Records are mostly visited in the order in which they were made, each several times over. So a lookup first tries
//! the place of the last one and the two after it, and only then the hash table, where every probe is a cache miss.

use std::cell::Cell;
use std::ops::{Index, IndexMut};

use indexmap::IndexMap;
use rustc_hash::FxBuildHasher;

use super::record::Record;
use crate::protocol::ids::RecordId;

const LEAST_CAPACITY: usize = 1024;

#[derive(Debug, Default)]
pub(crate) struct Records {
    /// Dense, so that it can be scanned a slice at a time while it changes.
    all: IndexMap<RecordId, Record, FxBuildHasher>,
    last_found: Cell<usize>,
}

impl Records {
    pub fn len(&self) -> usize {
        self.all.len()
    }

    pub fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    #[inline]
    fn position(&self, id: &RecordId) -> Option<usize> {
        let last = self.last_found.get();
        let nearby = (last..last + 3).find(|&position| self.id_at(position) == Some(*id));
        nearby.or_else(|| self.all.get_index_of(id)).inspect(|&position| self.last_found.set(position))
    }

    pub fn id_at(&self, position: usize) -> Option<RecordId> {
        self.all.get_index(position).map(|(id, _)| *id)
    }

    pub fn contains_key(&self, id: &RecordId) -> bool {
        self.position(id).is_some()
    }

    pub fn get(&self, id: &RecordId) -> Option<&Record> {
        self.position(id).map(|position| &self.all[position])
    }

    pub fn get_mut(&mut self, id: &RecordId) -> Option<&mut Record> {
        self.position(id).map(|position| &mut self.all[position])
    }

    pub fn insert(&mut self, id: RecordId, record: Record) -> &mut Record {
        let (position, _) = self.all.insert_full(id, record);
        self.last_found.set(position);
        &mut self.all[position]
    }

    /// The last record takes its place, so a scan from the end downwards misses none.
    pub fn remove(&mut self, id: &RecordId) {
        self.all.swap_remove(id);
        if self.all.len() < self.all.capacity() / 8 {
            self.all.shrink_to((2 * self.all.len()).max(LEAST_CAPACITY));
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = (&RecordId, &Record)> {
        self.all.iter()
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = (&RecordId, &mut Record)> {
        self.all.iter_mut()
    }
}

impl Index<&RecordId> for Records {
    type Output = Record;

    fn index(&self, id: &RecordId) -> &Record {
        self.get(id).expect("the caller keeps the record alive")
    }
}

impl IndexMut<&RecordId> for Records {
    fn index_mut(&mut self, id: &RecordId) -> &mut Record {
        self.get_mut(id).expect("the caller keeps the record alive")
    }
}
