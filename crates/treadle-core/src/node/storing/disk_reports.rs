//! Telling owners that their copies are on a disk that cannot be read, and later that it has recovered. A waiter whose
//! turn to read has not come can learn of this in no other way, so a disk that nobody is reading is probed for a byte.

use std::mem;
use std::ops::Range;
use std::time::Duration;

use super::io::{IO_JOBS_AT_ONCE, Pending};
use super::store::Part;
use crate::node::{IoJob, Node};
use crate::protocol::ids::{AttemptId, OwnerId};
use crate::protocol::message::{LIST_LIMIT, NodeToOwner};
use crate::protocol::timing::DISK_UNUSABLE_AFTER;
use crate::{Map, Set};

/// The owners that have been told that the disk is unreadable, and not yet that it has recovered.
pub(crate) type ToldOfStall = Set<OwnerId>;

impl Node {
    pub(crate) fn tend_disk(&mut self) {
        self.fail_stalled_reads();
        if self.store.spilled_bytes == 0 {
            self.disk.note_readable(self.now);
        } else if self.disk.is_probe_due(self.now) && self.disk.reads_running() < IO_JOBS_AT_ONCE {
            self.probe_disk();
        }
        let stalled_for = self.disk.unreadable_for(self.now);
        if stalled_for < DISK_UNUSABLE_AFTER {
            for owner in mem::take(&mut self.told_of_stall) {
                self.tell_owner(owner, NodeToOwner::DiskRecovered);
            }
        } else if self.told_of_stall.is_empty() {
            self.report_stall(stalled_for);
        }
    }

    /// The file is drawn at random, so that one file that always fails does not make the whole disk look unreadable.
    fn probe_disk(&mut self) {
        let on_disk = || self.store.iter().filter(|(_, part)| has_bytes_on_disk(part));
        let (attempt_id, part) = on_disk().nth(self.rng.usize(..on_disk().count())).expect("it is in range");
        let file = part.file().expect("it is on disk");
        self.run_io(IoJob::Load(vec![part.extent(0..1)]), Pending::Probe(attempt_id, file), None);
    }

    fn report_stall(&mut self, stalled_for: Duration) {
        let mut by_owner = Map::<OwnerId, Vec<(AttemptId, Range<u32>)>>::default();
        for (attempt_id, part) in self.store.iter().filter(|(_, part)| has_bytes_on_disk(part)) {
            by_owner.entry(self.responsible_for(attempt_id)).or_default().push((attempt_id, part.indices.clone()));
        }
        for (owner, copies) in by_owner {
            self.told_of_stall.insert(owner);
            for copies in copies.chunks(LIST_LIMIT).map(<[_]>::to_vec) {
                self.tell_owner(owner, NodeToOwner::DiskStalled { copies, stalled_for });
            }
        }
    }
}

fn has_bytes_on_disk(part: &Part) -> bool {
    part.file().is_some() && part.contents.bytes() > 0
}
