//! Packing a copy anew once a good part of its pieces have been freed.

use std::collections::VecDeque;
use std::ops::Range;

use bytes::Bytes;

use super::io::{IO_JOBS_AT_ONCE, Pending, Rewrite};
use super::store::{Part, Place};
use crate::BUDGET;
use crate::ids::Version;
use crate::node::{Extent, IoJob, Node};
use crate::segment::Contents;

#[derive(Debug, Default)]
pub(crate) struct Compaction {
    running: usize,
    /// Each with the pieces that are still held.
    waiting: VecDeque<(Version, Vec<Range<u32>>)>,
}

impl Node {
    pub(crate) fn compact(&mut self, version: Version, live: Vec<Range<u32>>) {
        self.compaction.waiting.push_back((version, live));
    }

    pub(super) fn start_compactions(&mut self) {
        for _ in 0..BUDGET {
            let has_room = self.compaction.running < IO_JOBS_AT_ONCE;
            let Some((version, live)) = self.compaction.waiting.pop_front_if(|_| has_room) else { break };
            let plans: Vec<_> = self.store.parts_of(version).iter().filter_map(|it| plan(version, it, &live)).collect();
            for (rewrite, extents) in plans {
                if extents.is_empty() {
                    self.store.remove_part(version, rewrite.stamp);
                } else {
                    self.compaction.running += 1;
                    self.start_io(IoJob::Pack(extents), Pending::Compact(rewrite));
                }
            }
        }
    }

    pub(super) fn on_compacted(&mut self, Rewrite { version, stamp, contents }: Rewrite, data: Option<Bytes>) {
        self.compaction.running -= 1;
        let smaller = self.store.part(version, stamp).is_some_and(|part| contents.count() < part.contents.count());
        if let Some(data) = data.filter(|_| smaller) {
            self.store.replace(version, stamp, contents, Place::Memory(data));
        }
    }
}

/// What is to be kept of a part, and where that is now; or `None` if it would not save a fifth.
fn plan(version: Version, part: &Part, live: &[Range<u32>]) -> Option<(Rewrite, Vec<Extent>)> {
    let pieces: Vec<_> = live.iter().flat_map(|indices| part.contents.within(indices.clone())).collect();
    let contents = Contents::packed(pieces.iter().map(|(index, place)| (*index, place.end - place.start)));
    (contents.bytes() * 5 < part.contents.bytes() * 4).then(|| {
        let extents = pieces.into_iter().map(|(_, place)| part.extent(place)).collect();
        (Rewrite { version, stamp: part.stamp, contents }, extents)
    })
}
