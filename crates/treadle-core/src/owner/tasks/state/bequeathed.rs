//! Which of a worker's tasks the driver has been left, so that each is sent only once.

use std::collections::VecDeque;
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
    /// The refs of forgotten tasks. Until the driver has heard of that, it may run such a task in this worker's place.
    of_forgotten: Vec<Span>,
    /// Earlier such refs, each list with the position of the message that tells the driver.
    unconfirmed: VecDeque<(u64, Vec<Span>)>,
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

    /// A task has been forgotten. Returns its refs, which `next_released` will return again.
    pub fn release_refs_later(&mut self, id: RecordId) -> &[Span] {
        let before = self.of_forgotten.len();
        if !self.refs.is_empty() {
            self.of_forgotten.extend(self.refs.remove(&id).into_iter().flatten());
        }
        &self.of_forgotten[before..]
    }

    pub fn on_news_queued(&mut self, position: u64) {
        if !self.of_forgotten.is_empty() {
            self.unconfirmed.push_back((position, mem::take(&mut self.of_forgotten)));
        }
    }

    pub fn next_released(&mut self, confirmed: u64) -> Option<Vec<Span>> {
        self.unconfirmed.pop_front_if(|(position, _)| *position <= confirmed).map(|(_, refs)| refs)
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
