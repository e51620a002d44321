//! Rewrites a part (a stored result or stripe) in memory without its freed pieces, once those are a good share of the part.
//! A part that is on the disk is handed to the `trimmer`.

use std::collections::VecDeque;
use std::sync::Arc;

use super::io_scheduler::IO_JOBS_AT_ONCE;
use super::live_pieces::LivePieces;
use super::parts::{Move, PartId, PartTable, Place};
use super::trimmer::Trimmer;
use crate::node::context::Context;
use crate::node::event::{FileId, IoJob, IoResult};
use crate::protocol::ids::AttemptId;
use crate::protocol::time::Time;
use crate::protocol::timing::RETRY_COMPACTION_AFTER;
use crate::{BUDGET, Map};

#[derive(Debug, Default)]
pub(super) struct Compactor {
    running: usize,
    waiting: VecDeque<(AttemptId, PartId)>,
    /// The parts that met a transient error, each with when to try it again, soonest first.
    backing_off: VecDeque<(Time, AttemptId, PartId)>,
    /// The latest request for each part that is running, waiting or backing off.
    live: Map<PartId, Arc<LivePieces>>,
}

/// The compaction of one part. The part may be spilled or removed while the compaction runs.
#[derive(Debug)]
pub(super) struct Compaction {
    planned: Move,
    /// The spill file that is written, if there is no room for the copy in memory.
    to: Option<FileId>,
}

impl Compactor {
    pub fn request(&mut self, parts: &PartTable, attempt_id: AttemptId, live: &Arc<LivePieces>) {
        for part in parts.of(attempt_id) {
            if LivePieces::update(&mut self.live, part.id, live.clone()) {
                self.waiting.push_back((attempt_id, part.id));
            }
        }
    }

    pub fn tick(&mut self, now: Time) {
        while let Some((_, attempt_id, part)) = self.backing_off.pop_front_if(|(at, ..)| *at <= now) {
            self.waiting.push_back((attempt_id, part));
        }
    }

    pub fn has_work(&self) -> bool {
        self.running < IO_JOBS_AT_ONCE && !self.waiting.is_empty()
    }

    /// Returns the I/O jobs to start now. A part that has no live pieces needs no I/O, and is removed here.
    pub fn start(
        &mut self,
        ctx: &mut Context,
        parts: &mut PartTable,
        trimmer: &mut Trimmer,
    ) -> Vec<(IoJob, Compaction)> {
        let mut jobs = Vec::new();
        for _ in 0..BUDGET {
            let Some((attempt_id, id)) = self.waiting.pop_front_if(|_| self.running < IO_JOBS_AT_ONCE) else { break };
            let live = self.live.remove(&id).expect("a part waits for the sake of a request");
            let Some(part) = parts.get(attempt_id, id) else { continue };
            let (live_bytes, bytes) = (live.bytes_in(part), part.contents.bytes());
            match part.file() {
                _ if live_bytes == 0 => parts.remove_part(attempt_id, id),
                _ if live_bytes == bytes => {}
                Some(file) => trimmer.request(file, id, live),
                None if live_bytes * 5 < bytes * 4 || live.must_delete => {
                    let extents = live.pieces_of(part).map(|(_, place)| part.extent(place)).collect();
                    let now = ctx.now();
                    let to = (!ctx.memory.has_room_for_upkeep(now, live_bytes)).then(|| FileId(ctx.new_id()));
                    let job = match to {
                        Some(file) => IoJob::Spill { file, extents },
                        None => IoJob::Pack(extents),
                    };
                    jobs.push((job, Compaction { planned: Move::new(attempt_id, part, live.contents_of(part)), to }));
                    self.live.insert(id, live);
                    self.running += 1;
                }
                None => {}
            }
        }
        jobs
    }

    /// Replaces a part with its compacted form. It is then judged again, since it may have been spilled meanwhile, or more of
    /// it may have been freed.
    pub fn on_ended(
        &mut self,
        now: Time,
        parts: &mut PartTable,
        Compaction { planned, to }: Compaction,
        result: IoResult,
    ) {
        let (attempt_id, id) = (planned.attempt_id, planned.part);
        self.running -= 1;
        let Ok(data) = result else {
            return self.backing_off.push_back((now + RETRY_COMPACTION_AFTER, attempt_id, id));
        };
        if let Some(file) = to {
            parts.move_to_file(file, planned.contents.bytes(), vec![planned]);
        } else if let Some(old) = parts.get(attempt_id, id).and_then(|part| part.resident()) {
            parts.replace(attempt_id, id, planned.contents, Place::memory(data, old.role.clone(), old.source));
        }
        self.waiting.push_back((attempt_id, id));
    }

    pub fn check_invariants(&self, compaction_jobs: usize) {
        assert_eq!(self.running, compaction_jobs, "the compactor has miscounted its jobs");
        assert_eq!(
            self.live.len(),
            self.running + self.waiting.len() + self.backing_off.len(),
            "a request was dropped"
        );
    }
}
