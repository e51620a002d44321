//! Telling owners that their copies are on a disk that has stalled, and that it has stirred again. Waiters whose turn to
//! read has not come can learn of it in no other way, so a disk that nobody is reading is asked for a byte now and then.

use std::mem;
use std::ops::Range;
use std::time::Duration;

use super::io::{Pending, disk_patience};
use super::store::{Part, Place};
use crate::ids::{OwnerId, Version};
use crate::message::{LIST_LIMIT, NodeToOwner};
use crate::node::{Extent, IoJob, IoJobId, Node};
use crate::time::Time;
use crate::timing::GIVE_UP_AFTER;
use crate::{Map, Set};

const PROBE_EVERY: Duration = Duration::from_secs(2);

#[derive(Debug, Default)]
pub(crate) struct Stall {
    /// The jobs that the disk has been given: how many bytes each moves, and whether it reads them.
    unfinished: Map<IoJobId, (u64, bool)>,
    bytes: u64,
    reads: usize,
    /// While there are reads: when owners are told, unless the disk finishes something first.
    tell_at: Option<Time>,
    read_at: Time,
    told: Set<OwnerId>,
}

impl Stall {
    pub fn note_start(&mut self, now: Time, id: IoJobId, job: &IoJob) {
        let on_disk = |extent: &Extent| match extent {
            Extent::Disk { range, .. } => range.end - range.start,
            Extent::Memory(_) => 0,
        };
        let (bytes, reads) = match job {
            IoJob::Spill { extents, .. } => (extents.iter().map(Extent::bytes).sum(), false),
            IoJob::Load(extents) | IoJob::Pack(extents) => (extents.iter().map(on_disk).sum(), true),
        };
        if bytes == 0 {
            return;
        }
        self.unfinished.insert(id, (bytes, reads));
        (self.bytes, self.reads) = (self.bytes + bytes, self.reads + usize::from(reads));
        if reads && self.reads == 1 {
            self.read_at = now;
            self.start_clock(now);
        }
    }

    /// A disk that is merely slow finishes something now and then, and is given time for all that it has in hand.
    fn start_clock(&mut self, now: Time) {
        self.tell_at = (self.reads > 0).then(|| now + disk_patience(self.bytes) + GIVE_UP_AFTER);
    }
}

impl Node {
    pub(super) fn note_io_done(&mut self, id: IoJobId) {
        let stall = &mut self.stall;
        let Some((bytes, reads)) = stall.unfinished.remove(&id) else { return };
        (stall.bytes, stall.reads) = (stall.bytes - bytes, stall.reads - usize::from(reads));
        stall.start_clock(self.now);
        for owner in mem::take(&mut stall.told) {
            self.tell_owner(owner, NodeToOwner::DiskStirred);
        }
    }

    pub(crate) fn tend_disk(&mut self) {
        if self.stall.tell_at.take_if(|at| *at <= self.now).is_some() {
            self.report_stall();
        } else if self.store.spilled_bytes > 0 && self.stall.reads == 0 && self.now - self.stall.read_at >= PROBE_EVERY
        {
            let (_, part) = self.store.iter().find(|(_, part)| has_bytes_on_disk(part)).expect("it spilled");
            self.start_io(IoJob::Load(vec![part.extent(0..1)]), Pending::Probe);
        }
    }

    fn report_stall(&mut self) {
        let mut by_owner = Map::<OwnerId, Vec<(Version, Range<u32>)>>::default();
        for (version, part) in self.store.iter().filter(|(_, part)| has_bytes_on_disk(part)) {
            by_owner.entry(self.responsible_for(version)).or_default().push((version, part.indices.clone()));
        }
        for (owner, copies) in by_owner {
            self.stall.told.insert(owner);
            copies.chunks(LIST_LIMIT).for_each(|some| self.tell_owner(owner, NodeToOwner::DiskStalled(some.to_vec())));
        }
    }
}

fn has_bytes_on_disk(part: &Part) -> bool {
    matches!(part.place, Place::Disk(_)) && part.contents.bytes() > 0
}
