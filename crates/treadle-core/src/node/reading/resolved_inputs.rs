//! When many tasks pick from the same long table, and it is all in memory here, its segments are looked up once.

use std::ops::Range;
use std::sync::Arc;

use crate::node::Node;
use crate::node::storing::store::{Part, Place};
use crate::protocol::ids::{AttemptId, InputListId, OwnerId};
use crate::protocol::message::{InputIndices, InputPieces, Sources};
use crate::protocol::outcome::Outcome;
use crate::protocol::segment::Segment;
use crate::{Map, Set};

const CACHE_FROM_RECORDS: usize = 64;
const MOST_INPUT_LISTS: usize = 8;

#[derive(Debug, Default)]
pub(crate) struct ResolvedInputCache(Map<(OwnerId, InputListId), ResolvedInputs>);

#[derive(Debug)]
struct ResolvedInputs {
    segments: Arc<[Segment]>,
    attempt_ids: Set<AttemptId>,
    /// The indices that every segment has.
    indices: Range<u32>,
    expected_bytes: usize,
    used: bool,
}

impl ResolvedInputCache {
    /// An entry must not keep in memory what the store has let go of.
    pub fn remove_those_with(&mut self, attempt_id: AttemptId) {
        if !self.0.is_empty() {
            self.0.retain(|_, resolved| !resolved.attempt_ids.contains(&attempt_id));
        }
    }

    pub fn remove_unused(&mut self) {
        self.0.retain(|_, resolved| std::mem::take(&mut resolved.used));
    }
}

impl Node {
    /// The same piece of every record of a table, if the table has been resolved or can be.
    pub(crate) fn pick_resolved_inputs(
        &mut self,
        input_list: (OwnerId, InputListId),
        sources: &Sources,
        input_indices: &InputIndices,
    ) -> Option<InputPieces> {
        let &InputIndices::Same(index) = input_indices else { return None };
        if !self.store.resolved_inputs.0.contains_key(&input_list) {
            let resolved = self.resolve_inputs(sources, index)?;
            self.store.resolved_inputs.0.insert(input_list, resolved);
        }
        let resolved =
            self.store.resolved_inputs.0.get_mut(&input_list).filter(|resolved| resolved.indices.contains(&index))?;
        resolved.used = true;
        Some(InputPieces::Column {
            segments: resolved.segments.clone(),
            index,
            expected_bytes: resolved.expected_bytes,
        })
    }

    fn resolve_inputs(&self, sources: &Sources, index: u32) -> Option<ResolvedInputs> {
        if sources.0.len() < CACHE_FROM_RECORDS || self.store.resolved_inputs.0.len() >= MOST_INPUT_LISTS {
            return None;
        }
        let (mut found, mut indices) = (Vec::new(), 0..u32::MAX);
        for (record, outcome) in &sources.0 {
            let Outcome::Stored(locations) = outcome else { return None };
            let attempt_id = locations.attempt_id(*record);
            let uncompacted =
                |part: &&Part| part.indices.contains(&index) && part.contents.count() == part.indices.len();
            let part = self.store.parts_of(attempt_id).iter().find(uncompacted)?;
            let Place::Memory(data) = &part.place else { return None };
            indices = indices.start.max(part.indices.start)..indices.end.min(part.indices.end);
            found.push((attempt_id, &part.contents, data));
        }
        let segments =
            found.iter().map(|&(_, contents, data)| Segment { contents: contents.clone(), data: data.clone().into() });
        let attempt_ids = found.iter().map(|(attempt_id, ..)| *attempt_id).collect();
        Some(ResolvedInputs {
            segments: segments.collect(),
            attempt_ids,
            indices,
            expected_bytes: sources.expected_bytes() as usize,
            used: true,
        })
    }
}
