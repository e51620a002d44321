//! Looks the segments of an input list up only once, when many tasks read from the same long list and all of the list
//! is in this node's store. That is the usual case for the reducers of a shuffle.

use std::mem;
use std::ops::Range;
use std::sync::Arc;

use crate::node::event::{Extent, StoredPieces};
use crate::node::store::{Part, PartTable};
use crate::protocol::ids::{AttemptId, InputListId, OwnerId};
use crate::protocol::message::{InputIndices, InputPieces, Sources};
use crate::protocol::outcome::Outcome;
use crate::protocol::scale::Scale;
use crate::protocol::segment::Segment;
use crate::{Map, Set};

/// A shorter list is cheap enough to look up for each task.
const CACHE_FROM_RECORDS: usize = 64;
const MOST_LISTS: usize = 8;

#[derive(Debug, Default)]
pub(super) struct ResolvedInputCache(Map<(OwnerId, InputListId), ResolvedInputs>);

/// One index of every record of a list.
pub(super) enum Column {
    InMemory(InputPieces),
    /// Some of the pieces are on disk. These are the parts that have them, in the list's order.
    Spilled(Arc<[StoredPieces]>),
}

#[derive(Debug)]
enum Rows {
    InMemory(Arc<[Segment]>),
    Spilled(Arc<[StoredPieces]>),
}

#[derive(Debug)]
struct ResolvedInputs {
    /// One part for each record of the list, in order.
    rows: Rows,
    attempt_ids: Set<AttemptId>,
    /// The indices that every segment has.
    indices: Range<u32>,
    expected_bytes: usize,
    /// A task has read from the list since the last tick.
    is_used: bool,
}

impl ResolvedInputCache {
    /// Returns the same piece of every record of a list, if the list has been resolved or can be resolved now.
    pub fn column(
        &mut self,
        scale: Scale,
        parts: &PartTable,
        list: (OwnerId, InputListId),
        sources: &Sources,
        input_indices: &InputIndices,
    ) -> Option<Column> {
        let &InputIndices::Same(index) = input_indices else { return None };
        if !self.0.contains_key(&list)
            && sources.0.len() >= scale.of(CACHE_FROM_RECORDS).max(2)
            && self.0.len() < MOST_LISTS
        {
            self.0.insert(list, resolve(parts, sources, index)?);
        }
        let resolved = self.0.get_mut(&list).filter(|resolved| resolved.indices.contains(&index))?;
        resolved.is_used = true;
        let expected_bytes = resolved.expected_bytes;
        Some(match &resolved.rows {
            Rows::InMemory(it) => Column::InMemory(InputPieces::Column { segments: it.clone(), index, expected_bytes }),
            Rows::Spilled(parts) => Column::Spilled(parts.clone()),
        })
    }

    /// An entry must not keep in memory a segment that the store has removed or spilled.
    pub fn remove_lists_with(&mut self, attempt_id: AttemptId) {
        if !self.0.is_empty() {
            self.0.retain(|_, resolved| !resolved.attempt_ids.contains(&attempt_id));
        }
    }

    pub fn remove_unused(&mut self) {
        self.0.retain(|_, resolved| mem::take(&mut resolved.is_used));
    }

    pub fn check_invariants(&self, parts: &PartTable) {
        for resolved in self.0.values() {
            for &attempt_id in &resolved.attempt_ids {
                let pins_memory = match &resolved.rows {
                    Rows::InMemory(_) => true,
                    Rows::Spilled(rows) => {
                        rows.iter().any(|it| it.record == attempt_id.record && matches!(it.extent, Extent::Memory(_)))
                    }
                };
                let is_there = parts.of(attempt_id).iter().any(|part| part.file().is_none() || !pins_memory);
                assert!(is_there, "a resolved input list has a segment that left the store: {attempt_id:?}");
            }
        }
    }
}

/// Finds the segment of each record that has the piece `index`. Returns `None` unless all of them are here, and sound.
fn resolve(parts: &PartTable, sources: &Sources, index: u32) -> Option<ResolvedInputs> {
    let (mut found, mut indices) = (Vec::new(), 0..u32::MAX);
    for (record, outcome) in &sources.0 {
        let Outcome::Stored(locations) = outcome else { return None };
        let attempt_id = locations.stored_as(*record);
        let is_uncompacted =
            |part: &&Part| part.indices.contains(&index) && part.contents.count() == part.indices.len();
        let part = parts.of(attempt_id).iter().find(is_uncompacted).filter(|part| part.flaws.is_empty())?;
        indices = indices.start.max(part.indices.start)..indices.end.min(part.indices.end);
        found.push((attempt_id, part));
    }
    let segment = |(_, part): &(_, &Part)| {
        Some(Segment { contents: part.contents.clone(), data: part.resident()?.data.clone().into() })
    };
    let stored = |(id, part): &(AttemptId, &Part)| StoredPieces {
        record: id.record,
        contents: part.contents.clone(),
        extent: part.extent(0..part.contents.bytes()),
    };
    let segments: Option<_> = found.iter().map(segment).collect();
    Some(ResolvedInputs {
        rows: segments.map_or_else(|| Rows::Spilled(found.iter().map(stored).collect()), Rows::InMemory),
        attempt_ids: found.iter().map(|(attempt_id, ..)| *attempt_id).collect(),
        indices,
        expected_bytes: sources.expected_bytes() as usize,
        is_used: true,
    })
}
