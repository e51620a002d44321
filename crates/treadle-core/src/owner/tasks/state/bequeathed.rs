//! Which of a worker's tasks the driver has been left, so that each is sent only once.

use std::mem;

use crate::Map;
use crate::protocol::ids::{RecordId, Span};
use crate::protocol::message::LineageEntry;

#[derive(Debug, Default)]
pub struct BequeathedTasks {
    /// Each task and each item, with this worker's own records that the driver keeps alive for it.
    all: Map<RecordId, Box<[RecordId]>>,
    /// The objects that have one ref for the sake of each task, so that they last until the driver has borrowed them.
    refs: Map<RecordId, Vec<Span>>,
    unsent: Vec<LineageEntry>,
}

impl BequeathedTasks {
    pub fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    pub fn contains(&self, id: RecordId) -> bool {
        !self.all.is_empty() && self.all.contains_key(&id)
    }

    pub fn insert(&mut self, id: RecordId, held: Box<[RecordId]>, refs: Vec<Span>) {
        self.refs.extend((!refs.is_empty()).then_some((id, refs)));
        self.all.insert(id, held);
    }

    pub fn held_records(&self) -> impl Iterator<Item = RecordId> {
        self.all.values().flatten().copied()
    }

    /// Has the driver forget a task or an item too, if it has been left that.
    pub fn forget(&mut self, id: RecordId) {
        if !self.all.is_empty() && self.all.remove(&id).is_some() {
            self.unsent.push(LineageEntry::Forgotten(id));
        }
    }

    /// Returns the objects to release, when a task has been forgotten.
    pub fn take_refs(&mut self, id: RecordId) -> Vec<Span> {
        if self.refs.is_empty() { Vec::new() } else { self.refs.remove(&id).unwrap_or_default() }
    }

    pub fn queue(&mut self, entry: LineageEntry) {
        self.unsent.push(entry);
    }

    pub fn has_unsent(&self) -> bool {
        !self.unsent.is_empty()
    }

    pub fn take_unsent(&mut self) -> Vec<LineageEntry> {
        mem::take(&mut self.unsent)
    }
}
