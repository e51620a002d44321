//! Work on bytes that is given to the shell, and who is waiting for each piece of it.

use std::time::Duration;

use super::store::Stamp;
use crate::ids::Version;
use crate::message::RequestId;
use crate::node::copying::repairs::RepairLoad;
use crate::node::{Effect, FileId, IoJob, IoJobId, IoResult, Node};
use crate::segment::Contents;

/// Of spills, and of compactions.
pub(super) const IO_JOBS_AT_ONCE: usize = 16;

#[derive(Debug)]
pub(crate) enum Pending {
    Spill(Rewrite, FileId),
    Compact(Rewrite),
    Errand(RequestId),
    Probe,
    Repair(Box<RepairLoad>),
}

/// A stored part that is being written anew, with these contents. It may be changed or dropped meanwhile.
#[derive(Debug)]
pub(crate) struct Rewrite {
    pub version: Version,
    pub stamp: Stamp,
    pub contents: Contents,
}

/// How long a disk may take over this much before it is thought to have stalled.
pub(crate) fn disk_patience(bytes: u64) -> Duration {
    Duration::from_secs(3 + bytes / (20 << 20))
}

impl Node {
    pub(crate) fn start_io(&mut self, job: IoJob, pending: Pending) {
        let id = IoJobId(self.new_id());
        self.io_jobs.insert(id, pending);
        self.stall.note_start(self.now, id, &job);
        self.effects.push(Effect::Io { id, job });
    }

    pub(crate) fn on_io_done(&mut self, id: IoJobId, results: Vec<IoResult>) {
        let only = |mut results: Vec<IoResult>| results.pop().expect("this kind of job gives one result");
        self.note_io_done(id);
        match self.io_jobs.remove(&id).expect("each job ends once") {
            Pending::Spill(rewrite, file) => self.on_spilled(rewrite, only(results).is_ok().then_some(file)),
            Pending::Compact(rewrite) => self.on_compacted(rewrite, only(results).ok()),
            Pending::Errand(id) => self.on_loaded(id, results),
            Pending::Probe => {}
            Pending::Repair(load) => self.on_loaded_for_repair(*load, only(results)),
        }
    }
}
