//! Frees the shared spill files in which most parts have been removed.
//!
//! The repacker brings the remaining parts of such files back into memory, which works even on a full disk. They are spilled
//! again like any others. A file does not list its parts, which would add a quarter to their metadata, so the repacker
//! finds them by going through the table.

use std::time::Duration;

use super::parts::{PartId, PartTable, Place, Role, Walk};
use crate::BUDGET;
use crate::node::event::{FileId, IoJob, IoResult};
use crate::protocol::ids::AttemptId;
use crate::protocol::time::Time;

/// Objects that are being freed in order empty their file within this time, and so are never loaded.
const PAUSE_BETWEEN_WALKS: Duration = Duration::from_secs(2);
const LOAD_BYTES: u64 = 1 << 20;

#[derive(Debug, Default)]
pub(super) struct Repacker {
    walk: Walk,
    next_walk_at: Option<Time>,
    is_loading: bool,
}

/// The parts that one I/O job loads, each with its file. A part may be moved or removed meanwhile.
#[derive(Debug)]
pub(super) struct Reload(Vec<(AttemptId, PartId, FileId)>);

impl Repacker {
    pub fn tick(&mut self, now: Time, parts: &PartTable) {
        if self.walk.is_under_way() || !parts.has_sparse_files() {
            self.next_walk_at = None;
        } else if now >= *self.next_walk_at.get_or_insert(now + PAUSE_BETWEEN_WALKS) {
            self.walk.begin();
        }
    }

    pub fn has_work(&self) -> bool {
        self.walk.is_under_way() && !self.is_loading
    }

    /// Looks at some more parts, and returns the load to start if it has found any.
    pub fn step(&mut self, parts: &PartTable, is_in_doubt: impl Fn(PartId) -> bool) -> Option<(IoJob, Reload)> {
        let (mut extents, mut found, mut bytes) = (Vec::new(), Vec::new(), 0);
        self.walk.advance(parts, 8 * BUDGET, |attempt_id, part| {
            if let Some(file) = part.file().filter(|&file| parts.is_sparse(file))
                && part.flaws.is_empty()
                && !is_in_doubt(part.id)
            {
                extents.push(part.extent(0..part.contents.bytes()));
                found.push((attempt_id, part.id, file));
                bytes += part.contents.bytes();
            }
            bytes < LOAD_BYTES && found.len() < BUDGET
        });
        self.is_loading = !found.is_empty();
        self.is_loading.then_some((IoJob::Load(extents), Reload(found)))
    }

    /// Moves the loaded parts into memory, and returns those that could not be read.
    pub fn on_loaded(
        &mut self,
        parts: &mut PartTable,
        Reload(loaded): Reload,
        results: Vec<IoResult>,
    ) -> Vec<(AttemptId, PartId)> {
        self.is_loading = false;
        let mut failed = Vec::new();
        for ((attempt_id, id, file), result) in loaded.into_iter().zip(results) {
            let Some(part) = parts.get(attempt_id, id).filter(|part| part.file() == Some(file)) else { continue };
            match result {
                Ok(data) => parts.replace(attempt_id, id, part.contents.clone(), Place::memory(data, Role::Primary)),
                Err(_) => failed.push((attempt_id, id)),
            }
        }
        failed
    }

    pub fn check_invariants(&self, reloads: usize) {
        assert_eq!(usize::from(self.is_loading), reloads, "the repacker waits for a job that is not running");
    }
}
