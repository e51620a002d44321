//! What an owner's objects take in the stores and on the disks.
//!
//! The table's running total counts every record whole and twice. That is too much for results with one copy, and for those of
//! which only a few pieces are still wanted. So while room is short, the records are gone through, some at each tick.

use crate::BUDGET;
use crate::owner::objects::{Objects, Record, RecordScan};
use crate::protocol::replica_locations::ReplicaLocations;

#[derive(Debug, Default)]
pub(super) struct Holdings {
    scan: RecordScan,
    /// What the records that the scan has passed really take, and what they count for in the total.
    scanned: (u64, u64),
    /// The ratio of those two at the end of the latest scan, unless they were the same.
    real_part: Option<f64>,
    /// The pieces that only unfinished tasks still want, and that are freed as those read them: so far, and in the latest scan.
    being_read: (u64, u64),
}

pub fn bytes_with_copies(locations: &ReplicaLocations) -> u64 {
    if locations.holders_of(0).len() > 1 { 2 * locations.bytes } else { locations.bytes }
}

fn bytes_still_wanted(record: &Record, locations: &ReplicaLocations) -> u64 {
    let (all, pieces) = (bytes_with_copies(locations), u64::from(locations.pieces.max(1)));
    if record.kept_count() as u64 >= pieces { all } else { all / pieces * record.kept_count() as u64 }
}

impl Holdings {
    pub fn bytes(&self, objects: &Objects) -> u64 {
        self.real_part.map_or(objects.stored_bytes(), |part| (objects.stored_bytes() as f64 * part) as u64)
    }

    pub fn bytes_being_read(&self) -> u64 {
        self.being_read.1
    }

    /// Once the total has been found too high, the scans go on. The shortage may have ended only through them.
    pub fn tick(&mut self, objects: &Objects, is_room_short: bool) {
        if !self.scan.is_running() && (is_room_short || self.real_part.is_some()) {
            (self.scan, self.scanned, self.being_read.0) = (RecordScan::over(objects.len()), (0, 0), 0);
        } else if !self.scan.is_running() {
            return;
        }
        for _ in 0..4 * BUDGET {
            let record = objects.next_in_scan(&mut self.scan).filter(|&id| objects.owns(id)).map(|id| &objects[id]);
            if let Some((record, locations)) = record.and_then(|it| Some((it, it.locations()?))) {
                let bytes = bytes_still_wanted(record, locations);
                self.being_read.0 += if record.live_ref_count() == 0 && locations.pieces > 1 { bytes } else { 0 };
                self.scanned.0 += bytes;
                self.scanned.1 += 2 * locations.bytes;
            }
            if !self.scan.is_running() {
                let (real, counted) = self.scanned;
                self.being_read.1 = self.being_read.0;
                return self.real_part = (real < counted).then(|| real as f64 / counted as f64);
            }
        }
    }
}
