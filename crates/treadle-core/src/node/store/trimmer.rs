//! Gives the disk back the blocks of the pieces and parts that have been freed, while the rest of their file stays in use.
//!
//! A file is trimmed once a sixteenth of it has been freed. Nothing is read or written, so this works on a full disk. The
//! pieces of adjacent indices are neighbours in a run, and so a shuffle's space comes back in bands as its readers finish.
//! Freed pieces that share their blocks with live ones are left to the `repacker`. See journal/trimmed-runs.md.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Buf;

use super::live_pieces::LivePieces;
use super::parts::{Move, Part, PartId, PartTable, Place};
use crate::Map;
use crate::node::context::Context;
use crate::node::event::{FileId, IoJob, IoResult};
use crate::node::run_layout::KeptRow;

const TRIM_FROM_ONE_IN: u64 = 16;

#[derive(Debug, Default)]
pub(super) struct Trimmer {
    /// The parts that have freed pieces, by file.
    live: Map<FileId, Map<PartId, Arc<LivePieces>>>,
    /// The files in which something has been freed since the last tick. A file's parts are freed one by one, and are
    /// judged together.
    changed: BTreeSet<FileId>,
    to_judge: BTreeSet<FileId>,
    is_running: bool,
}

#[derive(Debug)]
pub(super) struct Trim {
    from: FileId,
    to: FileId,
    moves: Vec<Move>,
}

impl Trimmer {
    pub fn request(&mut self, file: FileId, part: PartId, live: Arc<LivePieces>) {
        LivePieces::update(self.live.entry(file).or_default(), part, live);
        self.changed.insert(file);
    }

    pub fn tick(&mut self, parts: &mut PartTable) {
        self.to_judge.append(&mut self.changed);
        self.to_judge.append(&mut parts.take_thinned_files());
    }

    pub fn has_work(&self) -> bool {
        !self.is_running && !self.to_judge.is_empty()
    }

    /// Judges one file, and returns the job that trims it if that is worthwhile.
    pub fn step(&mut self, ctx: &mut Context, parts: &PartTable) -> Option<(IoJob, Trim)> {
        let from = self.has_work().then(|| self.to_judge.pop_first())??;
        if !parts.has_file(from) {
            self.live.remove(&from);
            return None;
        }
        let requests = self.live.get(&from);
        let live_of = |part: &Part| requests?.get(&part.id);
        let live_bytes = |(_, part): (_, &Part)| live_of(part).map_or(part.contents.bytes(), |it| it.bytes_in(part));
        let freed_bytes = parts.addressed_bytes(from) - parts.members_of(from).map(live_bytes).sum::<u64>();
        let must_delete = requests.is_some_and(|all| all.values().any(|live| live.must_delete));
        if freed_bytes * TRIM_FROM_ONE_IN < parts.addressed_bytes(from) && !must_delete {
            return None;
        }
        let keep = |(attempt_id, part): (_, &Part)| {
            let Place::Disk { offset, .. } = part.place else { unreachable!("a file's members are on the disk") };
            let after = live_of(part).map_or_else(|| part.contents.clone(), |live| live.contents_of(part));
            let planned = Move::new(attempt_id, part, after.clone());
            (KeptRow { address: offset.into(), before: part.contents.clone(), after }, planned)
        };
        let ((rows, moves), to) = (parts.members_of(from).map(keep).unzip(), FileId(ctx.new_id()));
        self.live.remove(&from);
        self.is_running = true;
        Some((IoJob::Trim { from, to, rows }, Trim { from, to, moves }))
    }

    pub fn on_ended(&mut self, parts: &mut PartTable, Trim { from, to, moves }: Trim, result: IoResult) {
        self.is_running = false;
        parts.move_to_file(to, result.expect("a trim does not touch the disk").get_u64(), moves);
        if let Some(later_requests) = self.live.remove(&from) {
            self.live.insert(to, later_requests);
            self.changed.insert(to);
        }
    }

    pub fn check_invariants(&self, trims: usize) {
        assert_eq!(usize::from(self.is_running), trims, "the trimmer waits for a job that is not running");
    }
}
