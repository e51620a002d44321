//! Finds out exactly which pieces of a part are bad, once a read of the part has gone wrong.
//!
//! The inspector reads a part that is in doubt piece by piece. A piece that cannot be read is tried again and again. It
//! is marked as unreadable after `REPLACE_UNREADABLE_AFTER`, so that another copy is made, and the mark is cleared if a
//! read succeeds after all. The inspector deletes nothing.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;

use super::parts::{Flaw, Part, PartId, PartTable};
use crate::node::event::{FileId, IoError, IoJob, IoResult};
use crate::protocol::ids::AttemptId;
use crate::protocol::time::Time;
use crate::protocol::timing::{REPLACE_UNREADABLE_AFTER, RETRY_REPAIR_AFTER};

/// Each mark makes work for the replicator, so a disk with millions of pieces is marked over several ticks.
const MARKS_PER_TICK: usize = 64 << 10;

#[derive(Debug, Default)]
pub(super) struct Inspector {
    doubts: BTreeMap<PartId, Doubt>,
    /// Each part that is in doubt is in one of these queues, or is being read.
    waiting: VecDeque<PartId>,
    backing_off: VecDeque<(Time, PartId)>,
    is_reading: bool,
}

#[derive(Debug)]
struct Doubt {
    attempt_id: AttemptId,
    since: Time,
    /// Every piece must be read, and not only those that have failed.
    must_read_all: bool,
    /// The pieces whose last read failed, and whether they have all been marked.
    failing: BTreeSet<u32>,
    are_marked: bool,
    /// The last inspection failed although the rest of the disk could be read.
    has_failed_alone: bool,
    /// The marked pieces that have no good copy here, unless that may have changed. They are asked for at every tick, and a
    /// disk may have millions.
    unreadable: Option<Vec<Range<u32>>>,
}

/// One reading of some pieces of a part, which may be moved or removed meanwhile.
#[derive(Debug)]
pub(super) struct Inspection {
    pub attempt_id: AttemptId,
    pub part: PartId,
    file: Option<FileId>,
    indices: Vec<u32>,
}

impl Inspector {
    /// Has every piece of a part read.
    pub fn doubt(&mut self, now: Time, attempt_id: AttemptId, part: PartId) {
        self.entry(now, attempt_id, part).must_read_all = true;
    }

    pub fn on_read_failed(&mut self, now: Time, attempt_id: AttemptId, part: PartId, index: u32) {
        let doubt = self.entry(now, attempt_id, part);
        doubt.are_marked &= !doubt.failing.insert(index);
    }

    /// Has a part that has never been read from its file marked at once, and cleared again if a read succeeds.
    pub fn mark_never_read(&mut self, now: Time, parts: &mut PartTable, attempt_id: AttemptId, part: PartId) {
        let Some(failing) = parts.get(attempt_id, part).map(|it| BTreeSet::from_iter(undamaged(it))) else { return };
        failing.iter().for_each(|&index| parts.set_flaw(attempt_id, part, index, Some(Flaw::Unreadable)));
        self.entry(now, attempt_id, part).failing = failing;
    }

    /// The whole disk has been unreadable since this time, and so has every piece on it.
    pub fn on_disk_failed(&mut self, since: Time, parts: &PartTable) {
        let has_sound_piece = |part: &Part| part.contents.iter().any(|(index, _)| !part.flaws.contains_key(&index));
        for (attempt_id, part) in parts.spilled() {
            let is_all_marked = |doubt: &Doubt| doubt.are_marked && doubt.failing.len() == part.contents.count();
            if self.doubts.get(&part.id).is_some_and(is_all_marked) || !has_sound_piece(part) {
                continue;
            }
            let doubt = self.entry(since, attempt_id, part.id);
            (doubt.since, doubt.failing, doubt.are_marked) = (doubt.since.min(since), undamaged(part).collect(), false);
        }
    }

    fn entry(&mut self, now: Time, attempt_id: AttemptId, part: PartId) -> &mut Doubt {
        self.doubts.entry(part).or_insert_with(|| {
            self.waiting.push_back(part);
            let (failing, has_failed_alone, unreadable) = Default::default();
            Doubt {
                attempt_id,
                since: now,
                must_read_all: true,
                failing,
                are_marked: true,
                has_failed_alone,
                unreadable,
            }
        })
    }

    pub fn is_in_doubt(&self, part: PartId) -> bool {
        self.doubts.contains_key(&part)
    }

    /// Call this while the whole disk is failing. A piece that has failed until then may be as good as any other.
    pub fn forget_failures(&mut self) {
        self.doubts.values_mut().for_each(|doubt| doubt.has_failed_alone = false);
    }

    /// Lists the pieces that are marked as unreadable on a disk that works, each with when it was last readable.
    pub fn unreadable(&mut self, parts: &PartTable) -> impl Iterator<Item = (AttemptId, Range<u32>, Time)> {
        self.doubts.values_mut().filter(|doubt| doubt.has_failed_alone).flat_map(move |doubt| {
            let (attempt_id, since, failing) = (doubt.attempt_id, doubt.since, &doubt.failing);
            let ranges = doubt.unreadable.get_or_insert_with(|| {
                let span = failing.first().zip(failing.last()).map_or(0..0, |(&first, &last)| first..last + 1);
                let marked =
                    parts.gaps(attempt_id, span).filter(|(it, flaw)| *flaw == Flaw::Unreadable && failing.contains(it));
                let marked = Vec::from_iter(marked.map(|(index, _)| index));
                marked.chunk_by(|last, next| last + 1 == *next).map(|run| run[0]..run[0] + run.len() as u32).collect()
            });
            ranges.iter().map(move |range| (attempt_id, range.clone(), since))
        })
    }

    /// Call this when a part of this attempt's output, or the flaw of a piece, has changed.
    pub fn on_changed(&mut self, attempt_id: AttemptId, parts: &PartTable) {
        if !self.doubts.is_empty() {
            for part in parts.of(attempt_id) {
                self.doubts.entry(part.id).and_modify(|doubt| doubt.unreadable = None);
            }
        }
    }

    /// Marks the pieces that have been failing for too long. Call it at every tick.
    pub fn mark_unreadable(&mut self, now: Time, parts: &mut PartTable) {
        self.doubts.retain(|&part, doubt| parts.get(doubt.attempt_id, part).is_some());
        let mut marked = 0;
        for (&part, doubt) in &mut self.doubts {
            if marked < MARKS_PER_TICK && !doubt.are_marked && now - doubt.since >= REPLACE_UNREADABLE_AFTER {
                doubt.failing.iter().for_each(|&it| parts.set_flaw(doubt.attempt_id, part, it, Some(Flaw::Unreadable)));
                doubt.are_marked = true;
                marked += doubt.failing.len();
            }
        }
    }

    /// Returns the next reading to start, if one is due. One part is read at a time.
    pub fn start(&mut self, now: Time, parts: &PartTable) -> Option<(IoJob, Inspection)> {
        while let Some((_, part)) = self.backing_off.pop_front_if(|(at, _)| *at <= now) {
            self.waiting.push_back(part);
        }
        while let Some(id) = self.waiting.pop_front_if(|_| !self.is_reading) {
            let Some(doubt) = self.doubts.get_mut(&id) else { continue };
            let (attempt_id, must_read_all) = (doubt.attempt_id, std::mem::take(&mut doubt.must_read_all));
            let part = parts.get(attempt_id, id);
            let is_wanted = |index: &u32| must_read_all || doubt.failing.contains(index);
            let indices: Vec<u32> = part.into_iter().flat_map(undamaged).filter(is_wanted).collect();
            let Some(part) = part.filter(|_| !indices.is_empty()) else {
                self.doubts.remove(&id);
                continue;
            };
            self.is_reading = true;
            let job = IoJob::Verify(indices.iter().map(|&it| part.pieces(attempt_id.record, it..it + 1)).collect());
            return Some((job, Inspection { attempt_id, part: id, file: part.file(), indices }));
        }
        None
    }

    /// Takes the results of a reading, and returns the pieces that it found damaged.
    pub fn on_ended(
        &mut self,
        now: Time,
        parts: &mut PartTable,
        read: &Inspection,
        results: Vec<IoResult>,
    ) -> Vec<u32> {
        self.is_reading = false;
        let Some(doubt) = self.doubts.get_mut(&read.part) else { return Vec::new() };
        let has_moved = parts.get(read.attempt_id, read.part).is_none_or(|part| part.file() != read.file);
        doubt.must_read_all |= has_moved;
        let mut damaged = Vec::new();
        for (&index, result) in read.indices.iter().zip(results).filter(|_| !has_moved) {
            if result == Err(IoError::Transient) {
                doubt.are_marked &= !doubt.failing.insert(index);
                continue;
            }
            doubt.failing.remove(&index);
            match result {
                Ok(_) => parts.set_flaw(read.attempt_id, read.part, index, None),
                Err(_) => damaged.push(index),
            }
        }
        doubt.has_failed_alone = !doubt.failing.is_empty();
        doubt.unreadable = None;
        if doubt.must_read_all || !doubt.failing.is_empty() {
            self.backing_off.push_back((now + RETRY_REPAIR_AFTER, read.part));
        } else {
            self.doubts.remove(&read.part);
        }
        damaged
    }

    pub fn check_invariants(&self, inspections: usize) {
        assert_eq!(usize::from(self.is_reading), inspections, "the inspector waits for a job that is not running");
        let queued = self.waiting.len() + self.backing_off.len() + inspections;
        assert!(self.doubts.len() <= queued, "a part that is in doubt would never be read");
    }
}

fn undamaged(part: &Part) -> impl Iterator<Item = u32> {
    part.contents.iter().map(|(index, _)| index).filter(|&index| part.has(index))
}
