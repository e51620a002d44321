//! Rewrites a part (a stored result or stripe) without its freed pieces, once those are a good share of the part.

use std::collections::VecDeque;
use std::ops::Range;

use super::io_scheduler::IO_JOBS_AT_ONCE;
use super::parts::{Part, PartId, PartTable, Place, Role};
use crate::BUDGET;
use crate::node::context::Context;
use crate::node::event::{Effect, Extent, FileId, IoJob, IoResult};
use crate::protocol::ids::AttemptId;
use crate::protocol::segment::Contents;
use crate::protocol::time::Time;
use crate::protocol::timing::RETRY_COMPACTION_AFTER;

/// What is left of a spilled part is brought back into memory if it is no larger than this, which works even on a full
/// disk. A larger remainder is copied from file to file, and so needs no memory.
const MOST_LOADED_BYTES: u64 = 32 << 20;

#[derive(Debug, Default)]
pub(super) struct Compactor {
    running: usize,
    waiting: VecDeque<(AttemptId, LivePieces)>,
    /// The requests that met a transient error, each with when to try it again, soonest first.
    backing_off: VecDeque<(Time, AttemptId, LivePieces)>,
}

/// The pieces of an attempt's output to which some process still has a ref.
#[derive(Clone, Debug)]
pub(crate) struct LivePieces {
    pub indices: Vec<Range<u32>>,
    /// The other pieces must be deleted, however little room that saves.
    pub must_delete: bool,
}

/// The compaction of one part. The part may be changed or removed while the compaction runs.
#[derive(Debug)]
pub(super) struct Compaction {
    attempt_id: AttemptId,
    part: PartId,
    /// What the part will contain afterwards.
    contents: Contents,
    /// The live pieces of the whole output, which a retry needs in order to judge the output's other parts.
    live: LivePieces,
    /// The spill file that is read and the spill file that is written. `None` stands for memory.
    from: Option<FileId>,
    to: Option<FileId>,
}

impl Compaction {
    pub fn attempt_id(&self) -> AttemptId {
        self.attempt_id
    }

    pub fn part(&self) -> PartId {
        self.part
    }

    /// Returns the compaction and the extents to keep, or `None` if compacting the part is neither required nor
    /// worthwhile.
    fn plan(attempt_id: AttemptId, part: &Part, live: &LivePieces) -> Option<(Self, Vec<Extent>)> {
        let pieces: Vec<_> = live.indices.iter().flat_map(|indices| part.contents.within(indices.clone())).collect();
        let contents = Contents::packed(pieces.iter().map(|(index, range)| (*index, range.end - range.start)));
        let saves_a_fifth = contents.bytes() * 5 < part.contents.bytes() * 4;
        (saves_a_fifth || (live.must_delete && contents.count() < part.contents.count())).then(|| {
            let extents = pieces.into_iter().map(|(_, range)| part.extent(range)).collect();
            (Self { attempt_id, part: part.id, contents, live: live.clone(), from: part.file(), to: None }, extents)
        })
    }
}

impl Compactor {
    pub fn request(&mut self, attempt_id: AttemptId, live: LivePieces) {
        self.waiting.push_back((attempt_id, live));
    }

    /// Returns the I/O jobs to start now. A part that has no live pieces needs no I/O, and is removed here.
    pub fn start(&mut self, ctx: &mut Context, parts: &mut PartTable) -> Vec<(IoJob, Compaction)> {
        while let Some((_, attempt_id, live)) = self.backing_off.pop_front_if(|(at, ..)| *at <= ctx.now()) {
            self.request(attempt_id, live);
        }
        let mut jobs = Vec::new();
        for _ in 0..BUDGET {
            let Some((attempt_id, live)) = self.waiting.pop_front_if(|_| self.running < IO_JOBS_AT_ONCE) else { break };
            let plans = parts.of(attempt_id).iter().filter_map(|part| Compaction::plan(attempt_id, part, &live));
            for (mut compaction, extents) in plans.collect::<Vec<_>>() {
                if extents.is_empty() {
                    parts.remove_part(attempt_id, compaction.part);
                    continue;
                }
                let stays_on_disk =
                    compaction.from.is_some() && compaction.contents.bytes() > ctx.scale().of(MOST_LOADED_BYTES);
                let now = ctx.now();
                let goes_to_disk = stays_on_disk || !ctx.memory.has_room_for_upkeep(now, compaction.contents.bytes());
                compaction.to = goes_to_disk.then(|| FileId(ctx.new_id()));
                let job = match compaction.to {
                    Some(file) => IoJob::Spill { file, extents },
                    None => IoJob::Pack(extents),
                };
                self.running += 1;
                jobs.push((job, compaction));
            }
        }
        jobs
    }

    /// Replaces a part with its compacted form.
    pub fn on_ended(&mut self, ctx: &mut Context, parts: &mut PartTable, compaction: Compaction, result: IoResult) {
        let Compaction { attempt_id, part, contents, live, to, .. } = compaction;
        self.running -= 1;
        let old = parts.get(attempt_id, part);
        let is_smaller = old.is_some_and(|part| contents.count() < part.contents.count());
        match result {
            Ok(data) if is_smaller => {
                let role = old.and_then(Part::resident).map_or(Role::Primary, |it| it.role.clone());
                let place = to.map_or_else(|| Place::memory(data, role), |file| Place::Disk { file, offset: 0 });
                parts.replace(attempt_id, part, contents, place)
            }
            Ok(_) => to.into_iter().for_each(|file| ctx.emit(Effect::Delete(file))),
            Err(_) if !is_smaller => {}
            Err(_) => self.backing_off.push_back((ctx.now() + RETRY_COMPACTION_AFTER, attempt_id, live)),
        }
    }

    pub fn check_invariants(&self, compaction_jobs: usize) {
        assert_eq!(self.running, compaction_jobs, "the compactor has miscounted its jobs");
    }
}
