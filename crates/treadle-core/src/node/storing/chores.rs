//! Work on bytes that is given to the shell, and who is waiting for each piece of it.

use std::time::Duration;

use bytes::Bytes;

use super::store::Stamp;
use crate::ids::Version;
use crate::message::RequestId;
use crate::node::copying::repairs::Repair;
use crate::node::{Chore, ChoreFailed, ChoreId, Effect, FileId, Node};
use crate::segment::{Contents, Segment};

/// Of spills, and of compactions.
pub(super) const CHORES_AT_ONCE: usize = 16;

#[derive(Debug)]
pub(crate) enum Pending {
    Spill(Rewrite, FileId),
    Compact(Rewrite),
    Errand(RequestId),
    Probe,
    Repair(Box<Repair>, Contents),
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
    pub(crate) fn start_chore(&mut self, chore: Chore, pending: Pending) {
        let id = ChoreId(self.new_id());
        self.chores.insert(id, pending);
        self.stall.note_start(self.now, id, &chore);
        self.effects.push(Effect::Chore { id, chore });
    }

    pub(crate) fn on_chore_done(&mut self, id: ChoreId, result: Result<Vec<Option<Bytes>>, ChoreFailed>) {
        let only = |result: Result<Vec<Option<Bytes>>, _>| result.ok()?.pop()?;
        self.note_chore_done(id);
        match self.chores.remove(&id).expect("each chore ends once") {
            Pending::Spill(rewrite, file) => self.on_spilled(rewrite, result.is_ok().then_some(file)),
            Pending::Compact(rewrite) => self.on_compacted(rewrite, only(result)),
            Pending::Errand(id) => self.on_loaded(id, result.unwrap_or_default()),
            Pending::Probe => {}
            Pending::Repair(repair, contents) => {
                self.on_loaded_for_repair(*repair, only(result).map(|data| Segment { contents, data: data.into() }));
            }
        }
    }
}
