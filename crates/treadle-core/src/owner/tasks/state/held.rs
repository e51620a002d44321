//! The records that finished tasks keep alive, and how many bytes of the stores nothing else keeps.
//!
//! Only those bytes count against the lineage's budget, since forgetting a task frees nothing that the program still holds.
//! No event says that the program has dropped its last ref, so the records are looked at in turn, some at each tick.

use indexmap::IndexMap;
use indexmap::map::Entry;
use rustc_hash::FxBuildHasher;

use crate::BUDGET;
use crate::protocol::ids::{RecordId, Span};

#[derive(Debug, Default)]
pub struct HeldRecords {
    all: IndexMap<RecordId, Held, FxBuildHasher>,
    next_to_review: usize,
    stored_bytes: u64,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Held {
    /// The spans of the record that tasks hold, and those among them that this process's own tasks hold.
    spans: u32,
    pub own_spans: u32,
    /// What those spans add to the record's count of refs.
    pub refs: usize,
    /// What the stores keep only for the lineage's sake, as of the latest review.
    stored_bytes: u64,
}

/// How a list of spans is kept alive.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Hold {
    Refs,
    Pins,
    RefsOfInheritedTask,
}

impl Hold {
    fn refs_in(self, span: Span) -> usize {
        if self == Self::Pins { 0 } else { span.indices().len() }
    }

    fn own_spans(self) -> u32 {
        u32::from(self != Self::RefsOfInheritedTask)
    }
}

impl HeldRecords {
    pub fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    pub fn contains(&self, id: RecordId) -> bool {
        self.all.contains_key(&id)
    }

    pub fn stored_bytes(&self) -> u64 {
        self.stored_bytes
    }

    pub fn add(&mut self, spans: &[Span], hold: Hold) {
        for &span in spans {
            let held = self.all.entry(span.record).or_default();
            held.spans += 1;
            held.own_spans += hold.own_spans();
            held.refs += hold.refs_in(span);
        }
    }

    pub fn remove(&mut self, spans: &[Span], hold: Hold) {
        for &span in spans {
            let Entry::Occupied(mut entry) = self.all.entry(span.record) else { unreachable!("the span was added") };
            let held = entry.get_mut();
            held.spans -= 1;
            held.own_spans -= hold.own_spans();
            held.refs -= hold.refs_in(span);
            if held.spans == 0 {
                self.stored_bytes -= entry.swap_remove().stored_bytes;
            }
        }
    }

    /// Measures the next few records again.
    pub fn review(&mut self, stored_bytes_of: impl Fn(RecordId, Held) -> u64) {
        for _ in 0..self.all.len().min(4 * BUDGET) {
            self.next_to_review = (self.next_to_review + 1) % self.all.len();
            let (&id, held) = self.all.get_index_mut(self.next_to_review).expect("the position is within the list");
            self.stored_bytes -= held.stored_bytes;
            held.stored_bytes = stored_bytes_of(id, *held);
            self.stored_bytes += held.stored_bytes;
        }
    }

    /// The part of the stored bytes that is due to these spans. The tasks that hold one record share its bytes equally.
    pub fn share_of<'s>(&self, spans: impl IntoIterator<Item = &'s Span>) -> u64 {
        let share = |span: &Span| self.all.get(&span.record).map(|it| it.stored_bytes.div_ceil(it.spans.into()));
        spans.into_iter().filter_map(share).sum()
    }

    pub fn check_invariants(&self) {
        assert_eq!(self.stored_bytes, self.all.values().map(|it| it.stored_bytes).sum(), "held bytes are miscounted");
    }
}
