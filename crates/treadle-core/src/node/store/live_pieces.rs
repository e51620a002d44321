//! What an owner has said is left of a result.

use std::ops::Range;
use std::sync::Arc;

use super::parts::{Part, PartId};
use crate::Map;
use crate::protocol::segment::Contents;

/// The pieces of an attempt's output to which some process still has a ref.
#[derive(Clone, Debug, Default)]
pub(crate) struct LivePieces {
    /// The ranges are in ascending order.
    pub indices: Vec<Range<u32>>,
    /// The other pieces must be deleted, however little room that saves.
    pub must_delete: bool,
}

impl LivePieces {
    /// Replaces the request for a part, but keeps an earlier demand to delete. Returns whether there was no request.
    pub(super) fn update(requests: &mut Map<PartId, Arc<Self>>, part: PartId, mut latest: Arc<Self>) -> bool {
        if requests.get(&part).is_some_and(|earlier| earlier.must_delete) {
            Arc::make_mut(&mut latest).must_delete = true;
        }
        requests.insert(part, latest).is_none()
    }

    fn ranges_in(&self, part: &Part) -> impl Iterator<Item = Range<u32>> {
        let first = self.indices.partition_point(|range| range.end <= part.indices.start);
        self.indices[first..].iter().take_while(|range| range.start < part.indices.end).cloned()
    }

    pub(super) fn bytes_in(&self, part: &Part) -> u64 {
        self.ranges_in(part).map(|indices| part.contents.bytes_within(indices)).sum()
    }

    /// Lists the index and the place of each live piece of a part.
    pub(super) fn pieces_of(&self, part: &Part) -> impl Iterator<Item = (u32, Range<u64>)> {
        self.ranges_in(part).flat_map(|indices| part.contents.within(indices))
    }

    /// Returns what a part would contain without its freed pieces.
    pub(super) fn contents_of(&self, part: &Part) -> Contents {
        Contents::packed(self.pieces_of(part).map(|(index, place)| (index, place.end - place.start)))
    }
}
