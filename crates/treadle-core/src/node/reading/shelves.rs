//! When many tasks pick from the same long table, and it is all in memory here, its segments are looked up once.

use std::ops::Range;
use std::sync::Arc;

use crate::ids::{OwnerId, TableId, Version};
use crate::message::{Picks, Pieces, Sources};
use crate::node::Node;
use crate::node::storing::store::{Part, Place};
use crate::outcome::Outcome;
use crate::segment::Segment;
use crate::{Map, Set};

const SHELVE_FROM_RECORDS: usize = 64;
const MOST_SHELVES: usize = 8;

#[derive(Debug, Default)]
pub(crate) struct Shelves(Map<(OwnerId, TableId), Shelf>);

#[derive(Debug)]
struct Shelf {
    segments: Arc<[Segment]>,
    versions: Set<Version>,
    /// The indices that every segment has.
    indices: Range<u32>,
    expected_bytes: usize,
    used: bool,
}

impl Shelves {
    /// A shelf must not keep in memory what the store has let go of.
    pub fn remove_those_with(&mut self, version: Version) {
        if !self.0.is_empty() {
            self.0.retain(|_, shelf| !shelf.versions.contains(&version));
        }
    }

    pub fn remove_unused(&mut self) {
        self.0.retain(|_, shelf| std::mem::take(&mut shelf.used));
    }
}

impl Node {
    /// The same piece of every record of a table, if all are on one shelf or can be put on one.
    pub(crate) fn pick_from_shelf(
        &mut self,
        table: (OwnerId, TableId),
        sources: &Sources,
        picks: &Picks,
    ) -> Option<Pieces> {
        let &Picks::Same(index) = picks else { return None };
        if !self.store.shelves.0.contains_key(&table) {
            let shelf = self.shelve(sources, index)?;
            self.store.shelves.0.insert(table, shelf);
        }
        let shelf = self.store.shelves.0.get_mut(&table).filter(|shelf| shelf.indices.contains(&index))?;
        shelf.used = true;
        Some(Pieces::Column { segments: shelf.segments.clone(), index, expected_bytes: shelf.expected_bytes })
    }

    fn shelve(&self, sources: &Sources, index: u32) -> Option<Shelf> {
        if sources.0.len() < SHELVE_FROM_RECORDS || self.store.shelves.0.len() >= MOST_SHELVES {
            return None;
        }
        let (mut found, mut indices) = (Vec::new(), 0..u32::MAX);
        for (record, outcome) in &sources.0 {
            let Outcome::Stored(seal) = outcome else { return None };
            let version = seal.version(*record);
            let uncompacted =
                |part: &&Part| part.indices.contains(&index) && part.contents.count() == part.indices.len();
            let part = self.store.parts_of(version).iter().find(uncompacted)?;
            let Place::Memory(data) = &part.place else { return None };
            indices = indices.start.max(part.indices.start)..indices.end.min(part.indices.end);
            found.push((version, &part.contents, data));
        }
        let segments =
            found.iter().map(|&(_, contents, data)| Segment { contents: contents.clone(), data: data.clone().into() });
        let versions = found.iter().map(|(version, ..)| *version).collect();
        Some(Shelf {
            segments: segments.collect(),
            versions,
            indices,
            expected_bytes: sources.expected_bytes() as usize,
            used: true,
        })
    }
}
