//! Keeps the results that a later life would have to read again, after the program has dropped them.
//!
//! Those are the results that the driver has got, and the inputs of tasks that cannot be adopted, such as a last stage that
//! fails. Without them, every earlier stage would run again. They take only room that nothing else needs.

use std::collections::VecDeque;

use super::notes::Notes;
use crate::Set;
use crate::owner::objects::Objects;
use crate::owner::session::Context;
use crate::protocol::ids::RecordId;
use crate::protocol::time::Time;
use crate::protocol::timing::COLLECT_GARBAGE_EVERY;

/// With their second replicas, the results may take a quarter of the stores.
const ONE_IN: u64 = 8;

#[derive(Debug, Default)]
pub(super) struct Retention {
    /// Each of these records has one pin.
    oldest_first: VecDeque<(RecordId, u64)>,
    records: Set<RecordId>,
    bytes: u64,
    budget: u64,
    stores_full_until: Time,
}

impl Retention {
    pub fn retain(&mut self, objects: &mut Objects, notes: &Notes, id: RecordId) {
        if let Some(bytes) = objects.get(id).and_then(|it| it.locations()).map(|it| it.bytes)
            && bytes <= self.budget
            && notes.get(&id).is_some_and(|note| note.verdict.is_in_ledger())
            && self.records.insert(id)
        {
            objects.pin(id);
            self.oldest_first.push_back((id, bytes));
            self.bytes += bytes;
            self.shrink(objects);
        }
    }

    pub fn on_store_full(&mut self, ctx: &Context, objects: &mut Objects) {
        self.stores_full_until = ctx.now() + 2 * COLLECT_GARBAGE_EVERY;
        self.review(ctx, objects);
    }

    pub fn review(&mut self, ctx: &Context, objects: &mut Objects) {
        let stores: u64 = ctx.cluster().members().map(|member| member.store_bytes).sum();
        self.budget = if ctx.now() < self.stores_full_until { 0 } else { stores / ONE_IN };
        self.shrink(objects);
    }

    fn shrink(&mut self, objects: &mut Objects) {
        while self.bytes > self.budget
            && let Some((id, bytes)) = self.oldest_first.pop_front()
        {
            self.records.remove(&id);
            self.bytes -= bytes;
            objects.unpin(id);
        }
    }

    pub fn check_invariants(&self, objects: &Objects) {
        assert!(self.records.iter().all(|&id| objects[id].is_pinned()), "a retained result has no pin");
        assert_eq!(self.bytes, self.oldest_first.iter().map(|it| it.1).sum(), "the retained bytes are miscounted");
    }
}
