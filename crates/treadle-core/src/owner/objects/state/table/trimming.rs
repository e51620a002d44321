//! Frees pieces of many stored records at once. The records of one stage lose the same indices, so each result is worked out
//! for one record and reused for the next, and each holder gets one message for all of them.

use std::ops::Range;

use super::record::Record;
use crate::Map;
use crate::owner::session::Context;
use crate::protocol::ids::{AttemptId, NodeId};
use crate::protocol::message::{LIST_LIMIT, OwnerToNode};
use crate::ref_counts::RefCounts;

/// Remembers a function's result for its latest argument.
#[derive(Default)]
struct Memo<K, V>(Option<(K, V)>);

impl<K: PartialEq, V: Clone> Memo<K, V> {
    fn get(&mut self, key: K, compute: impl FnOnce(&K) -> V) -> V {
        self.0.take_if(|(latest, _)| *latest != key);
        let entry = self.0.get_or_insert_with(|| {
            let value = compute(&key);
            (key, value)
        });
        entry.1.clone()
    }
}

/// Takes off the refs that were released while a record was pinned, except at the indices for which the pin still stands.
pub struct EarlyRelease {
    wanted: RefCounts,
    /// From a record's refs and its released refs, to those that are left.
    latest: Memo<[RefCounts; 2], [RefCounts; 2]>,
}

impl EarlyRelease {
    pub fn except(indices: impl Iterator<Item = u32>) -> Self {
        let mut wanted = RefCounts::default();
        indices.for_each(|index| wanted.add(index..index + 1));
        Self { wanted, latest: Memo::default() }
    }

    /// Returns whether the record has lost any refs.
    pub(super) fn apply(&mut self, record: &mut Record) -> bool {
        let Some(rare) = &mut record.rare else { return false };
        let [refs, released] = self.latest.get([record.refs.clone(), rare.released_while_pinned.clone()], |before| {
            let (mut after, mut due) = (before.clone(), before[1].clone());
            self.wanted.runs().for_each(|(indices, _)| due.subtract(indices, u32::MAX));
            for counts in &mut after {
                due.runs().for_each(|(indices, count)| counts.subtract(indices, count));
            }
            after
        });
        rare.released_while_pinned = released;
        std::mem::replace(&mut record.refs, refs) != record.refs
    }
}

/// What the holders are to be told after one round of trimming.
#[derive(Default)]
pub struct Compactions {
    /// The outputs that each holder has, by what is left of them. The key's number is a position in `lives`.
    outputs: Map<(usize, bool, NodeId), Vec<AttemptId>>,
    lives: indexmap::IndexSet<Vec<Range<u32>>, rustc_hash::FxBuildHasher>,
    /// From a record's number of pieces, its kept pieces and its trimmed ones, to its new trimmed ones and its live ones.
    latest: Memo<(u32, RefCounts, RefCounts), (RefCounts, usize)>,
}

impl Compactions {
    /// Adds to `trimmed` the pieces that are not `kept`, and notes that the holders may delete them.
    pub(super) fn add(
        &mut self,
        (attempt_id, holders): (AttemptId, Vec<NodeId>),
        (pieces, kept): (u32, &RefCounts),
        trimmed: &mut RefCounts,
        must_delete: bool,
    ) {
        let live;
        (*trimmed, live) = self.latest.get((pieces, kept.clone(), trimmed.clone()), |(.., before)| {
            let (mut trimmed, live) = (before.clone(), kept.support());
            trimmed.add(0..pieces);
            live.iter().for_each(|indices| trimmed.subtract(indices.clone(), 1));
            (trimmed, self.lives.insert_full(live).0)
        });
        holders
            .into_iter()
            .for_each(|node| self.outputs.entry((live, must_delete, node)).or_default().push(attempt_id));
    }

    pub fn send(self, ctx: &mut Context) {
        for ((live, must_delete, node), outputs) in self.outputs {
            for attempt_ids in outputs.chunks(LIST_LIMIT).map(<[_]>::to_vec) {
                let live = self.lives[live].clone();
                ctx.send_to_node(node, OwnerToNode::CompactReplicas { attempt_ids, live, must_delete });
            }
        }
    }
}
