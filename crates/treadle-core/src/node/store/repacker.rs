//! Frees the spill files that are mostly waste, because their freed pieces share blocks with live ones. Once the disk has been
//! found full, it frees every file of which an eighth is waste.
//!
//! The repacker brings the remaining parts of such files back into memory, which works even on a full disk. They are spilled
//! again like any others. Not every file lists its parts, so the repacker finds them by going through the table.

use std::collections::VecDeque;

use super::parts::{Move, Part, PartId, PartTable, Place, Role, Walk};
use crate::node::context::Context;
use crate::node::event::{Access, FileId, IoError, IoJob, IoResult};
use crate::protocol::ids::AttemptId;
use crate::protocol::time::Time;
use crate::protocol::timing::PAUSE_BETWEEN_REPACKING_WALKS;
use crate::{BUDGET, Set};

/// The walk stops when it has found this much. It takes all of a run, since that frees nothing until it is empty.
const FIND_BYTES: u64 = 1 << 20;
const LOAD_BYTES: u64 = 8 << 20;
/// A larger part is copied from file to file, and so needs no memory.
const MOST_LOADED_BYTES: u64 = 32 << 20;

#[derive(Debug, Default)]
pub(super) struct Repacker {
    walk: Walk,
    next_walk_at: Option<Time>,
    /// The parts that the walk has found and that are still to be loaded.
    found: VecDeque<Found>,
    /// The runs whose parts this walk has taken.
    seen_runs: Set<FileId>,
    is_loading: bool,
    is_disk_tight: bool,
    /// When parts last left a sparse file, or the disk became tight while there was such a file.
    progress_at: Option<Time>,
}

/// A part, and the file in which it was found. It may be moved or removed meanwhile.
type Found = (AttemptId, PartId, FileId);

#[derive(Debug)]
pub(super) enum Reload {
    IntoMemory(Vec<Found>),
    IntoFile(FileId, Box<Move>),
}

fn part_if_unmoved<'p>(parts: &'p PartTable, &(attempt_id, id, file): &Found) -> Option<&'p Part> {
    parts.get(attempt_id, id).filter(|part| part.file() == Some(file))
}

impl Repacker {
    pub fn tick(&mut self, now: Time, parts: &PartTable) {
        let has_sparse_files = parts.has_sparse_files(self.is_disk_tight);
        self.is_disk_tight &= has_sparse_files;
        if self.walk.is_under_way() || !has_sparse_files {
            self.next_walk_at = None;
        } else if now >= *self.next_walk_at.get_or_insert(now + PAUSE_BETWEEN_REPACKING_WALKS) {
            self.begin_walk();
        }
    }

    fn begin_walk(&mut self) {
        self.walk.begin();
        self.seen_runs = Set::default();
    }

    pub fn on_disk_full(&mut self, now: Time, parts: &PartTable) {
        if !self.is_disk_tight && parts.has_sparse_files(true) {
            (self.is_disk_tight, self.progress_at) = (true, Some(now));
            self.begin_walk();
        }
    }

    /// Returns whether a write that found no room at this time may find some when it is tried again.
    pub fn may_have_made_room_since(&self, time: Time) -> bool {
        self.progress_at >= Some(time)
    }

    pub fn has_work(&self) -> bool {
        (self.walk.is_under_way() || !self.found.is_empty()) && !self.is_loading
    }

    pub fn is_within_a_file(&self) -> bool {
        !self.found.is_empty()
    }

    /// Looks at some more parts, and returns the job to start if it has found any.
    pub fn step(
        &mut self,
        ctx: &mut Context,
        parts: &PartTable,
        is_in_doubt: impl Fn(PartId) -> bool,
    ) -> Option<(IoJob, Reload)> {
        if self.found.is_empty() {
            self.find(parts, |part| part.flaws.is_empty() && !is_in_doubt(part.id));
        }
        let (mut extents, mut loaded, mut bytes, now) = (Vec::new(), Vec::new(), 0, ctx.now());
        while let Some(found) = self.found.pop_front() {
            let Some(part) = part_if_unmoved(parts, &found) else { continue };
            let extent = part.extent(0..part.contents.bytes());
            bytes += extent.bytes();
            if bytes > ctx.scale().of(LOAD_BYTES) && !loaded.is_empty() {
                self.found.push_front(found);
                break;
            }
            self.is_loading = true;
            if bytes > ctx.scale().of(MOST_LOADED_BYTES) || !ctx.memory.has_room_for_upkeep(now, bytes) {
                let (file, planned) = (FileId(ctx.new_id()), Move::new(found.0, part, part.contents.clone()));
                return Some((IoJob::Spill { file, extents: vec![extent] }, Reload::IntoFile(file, planned.into())));
            }
            extents.push(extent);
            loaded.push(found);
        }
        self.is_loading.then_some((IoJob::Load(extents, Access::Parts), Reload::IntoMemory(loaded)))
    }

    fn find(&mut self, parts: &PartTable, is_sound: impl Fn(&Part) -> bool) {
        let mut bytes = 0;
        self.walk.advance(parts, 8 * BUDGET, |attempt_id, part| {
            let file = part.file().filter(|&file| parts.is_sparse(file, self.is_disk_tight));
            if let Some(file) = file.filter(|file| !self.seen_runs.contains(file)) {
                let mut members = Vec::from_iter(parts.members_of(file));
                if members.is_empty() {
                    members.push((attempt_id, part));
                } else {
                    self.seen_runs.insert(file);
                }
                for (attempt_id, part) in members.into_iter().filter(|(_, part)| is_sound(part)) {
                    self.found.push_back((attempt_id, part.id, file));
                    bytes += part.contents.bytes();
                }
            }
            bytes < FIND_BYTES && self.found.len() < BUDGET
        });
    }

    /// Moves the parts to their new places, and returns those that could not be read.
    pub fn on_ended(
        &mut self,
        now: Time,
        parts: &mut PartTable,
        reload: Reload,
        results: Vec<IoResult>,
    ) -> Vec<(AttemptId, PartId)> {
        self.is_loading = false;
        if results.iter().any(Result::is_ok) {
            self.progress_at = Some(now);
        }
        let mut failed = Vec::new();
        match reload {
            Reload::IntoMemory(loaded) => {
                for (found @ (attempt_id, id, _), result) in loaded.into_iter().zip(results) {
                    let Some(contents) = part_if_unmoved(parts, &found).map(|it| it.contents.clone()) else { continue };
                    match result {
                        Ok(data) => parts.replace(attempt_id, id, contents, Place::memory(data, Role::Primary, None)),
                        Err(_) => failed.push((attempt_id, id)),
                    }
                }
            }
            Reload::IntoFile(file, planned) => match results[0] {
                Ok(_) => parts.move_to_file(file, planned.contents.bytes(), vec![*planned]),
                Err(IoError::Full) => {}
                Err(_) => failed.push((planned.attempt_id, planned.part)),
            },
        }
        failed
    }

    pub fn check_invariants(&self, reloads: usize) {
        assert_eq!(usize::from(self.is_loading), reloads, "the repacker waits for a job that is not running");
    }
}
