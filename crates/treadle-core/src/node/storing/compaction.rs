//! Packing a copy anew once a good part of its pieces have been freed.

use std::collections::VecDeque;
use std::ops::Range;

use super::io::{IO_JOBS_AT_ONCE, Pending, Rewrite};
use super::store::{Part, Place};
use crate::BUDGET;
use crate::node::{Caching, Effect, Extent, FileId, IoError, IoJob, IoResult, Node};
use crate::protocol::ids::AttemptId;
use crate::protocol::segment::Contents;
use crate::protocol::time::Time;
use crate::protocol::timing::RETRY_COMPACTION_AFTER;

/// What is left of a spilled copy is brought back to memory if it is no larger than this, which works on a full disk
/// too. More than this is copied from file to file, and so needs no memory.
const MOST_LOADED_BYTES: u64 = 32 << 20;

#[derive(Debug, Default)]
pub(crate) struct Compaction {
    running: usize,
    waiting: VecDeque<(AttemptId, LivePieces)>,
    /// Those that met a transient error, with when to try them again, soonest first.
    backing_off: VecDeque<(Time, AttemptId, LivePieces)>,
}

/// The pieces of a version that are still held.
#[derive(Clone, Debug)]
pub(crate) struct LivePieces {
    pub indices: Vec<Range<u32>>,
    /// Whether the other pieces must be deleted, however little room that saves.
    pub must_delete: bool,
}

/// One part that is being compacted.
#[derive(Debug)]
pub(crate) struct Compacting {
    rewrite: Rewrite,
    live: LivePieces,
    /// The spill file that is read and the one that is written, or `None` for memory.
    from: Option<FileId>,
    to: Option<FileId>,
}

impl Node {
    pub(crate) fn compact(&mut self, attempt_id: AttemptId, live: LivePieces) {
        self.compaction.waiting.push_back((attempt_id, live));
    }

    pub(super) fn start_compactions(&mut self) {
        while let Some((_, attempt_id, live)) = self.compaction.backing_off.pop_front_if(|(at, ..)| *at <= self.now) {
            self.compact(attempt_id, live);
        }
        for _ in 0..BUDGET {
            let has_room = self.compaction.running < IO_JOBS_AT_ONCE;
            let Some((attempt_id, live)) = self.compaction.waiting.pop_front_if(|_| has_room) else { break };
            let plans: Vec<_> =
                self.store.parts_of(attempt_id).iter().filter_map(|it| plan(attempt_id, it, &live)).collect();
            plans.into_iter().for_each(|(compacting, extents)| self.start_compaction(compacting, extents));
        }
    }

    fn start_compaction(&mut self, mut compacting: Compacting, extents: Vec<Extent>) {
        let Rewrite { attempt_id, stamp, ref contents } = compacting.rewrite;
        if extents.is_empty() {
            return self.store.remove_part(attempt_id, stamp);
        }
        let stays_on_disk = compacting.from.is_some() && contents.bytes() > MOST_LOADED_BYTES;
        compacting.to = stays_on_disk.then(|| FileId(self.new_id()));
        let job = match compacting.to {
            Some(file) => IoJob::Spill { file, extents, caching: Caching::All },
            None => IoJob::Pack(extents),
        };
        self.compaction.running += 1;
        self.start_io(job, Pending::Compact(compacting.into()));
    }

    pub(super) fn on_compacted(&mut self, Compacting { rewrite, live, from, to }: Compacting, result: IoResult) {
        let Rewrite { attempt_id, stamp, contents } = rewrite;
        self.compaction.running -= 1;
        let smaller = self.store.part(attempt_id, stamp).is_some_and(|part| contents.count() < part.contents.count());
        match result {
            Ok(data) if smaller => {
                self.store.replace(attempt_id, stamp, contents, to.map_or(Place::Memory(data), Place::Disk))
            }
            Ok(_) => self.effects.extend(to.map(Effect::Delete)),
            Err(IoError::Damaged)
                if self.drop_corrupt_copy(attempt_id, |part| part.stamp == stamp && part.file() == from) => {}
            Err(_) => self.compaction.backing_off.push_back((self.now + RETRY_COMPACTION_AFTER, attempt_id, live)),
        }
    }
}

/// What is to be kept of a part, and where that is now; or `None` if packing it is neither required nor worthwhile.
fn plan(attempt_id: AttemptId, part: &Part, live: &LivePieces) -> Option<(Compacting, Vec<Extent>)> {
    let pieces: Vec<_> = live.indices.iter().flat_map(|indices| part.contents.within(indices.clone())).collect();
    let contents = Contents::packed(pieces.iter().map(|(index, place)| (*index, place.end - place.start)));
    let saves_a_fifth = contents.bytes() * 5 < part.contents.bytes() * 4;
    (saves_a_fifth || (live.must_delete && contents.count() < part.contents.count())).then(|| {
        let extents = pieces.into_iter().map(|(_, place)| part.extent(place)).collect();
        // A retry must not judge the other parts by the pieces of this one, so it keeps the whole list.
        let (rewrite, live) = (Rewrite { attempt_id, stamp: part.stamp, contents }, live.clone());
        (Compacting { rewrite, live, from: part.file(), to: None }, extents)
    })
}
