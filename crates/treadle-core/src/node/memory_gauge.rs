//! Tracks how much memory is left on the machine or in the node's control group, and gives it out for bytes that are
//! about to enter the node.
//!
//! The kernel kills a node that takes in more than is left, so bulk data is taken only under a [`Reservation`]. The gauge
//! starts from the shell's latest sample, and subtracts what it has given out since. Whoever finds no room asks again at
//! the next sample, and the store spills meanwhile. A shell that takes no samples is never refused anything.
//!
//! The store is a cache in the machine's memory. It spills what the gauge says is short, so workers and drivers get its room.
//!
//! The gauge also has the budget that the replicas share with their metadata. Metadata cannot be spilled, so the replicas in
//! memory give way to it, and new replicas are refused once it has taken nearly all of the budget.

use std::sync::{Arc, Weak};

use crate::protocol::message::RESERVE_FROM_BYTES;
use crate::protocol::time::Time;
use crate::protocol::timing::{MEMORY_SAMPLE_FRESH_FOR, WAIT_FOR_MEMORY_FOR};

/// This much is never given out. It is for the data that is too small to need a reservation.
const MARGIN_BYTES: u64 = 32 << 20;
/// The store spills while less than this is left, or less than a quarter of a small limit.
const SPILL_BELOW_BYTES: u64 = 128 << 20;
/// The node's own upkeep takes no more than this fraction of the memory at once, which is the workers' margin. Workers may
/// have grown since the sample, and a load cannot be taken back, so a larger one could cost an actor its life.
const UPKEEP_DIVISOR: u64 = 16;

#[derive(Debug, Default)]
pub(crate) struct MemoryGauge {
    reading: Option<Reading>,
    reservations: Vec<Weak<u64>>,
    /// The largest amount that has lately found no room, and when it was last asked for.
    wanted: Option<(u64, Time)>,
    /// What must be free for the workers to grow, and to take the inputs that are on their way to them.
    for_workers: u64,
    has_been_asked: bool,
    is_store_spilling: bool,
    metadata: [u64; 2],
}

/// The components whose tables grow with the number of replicas.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Tables {
    Store,
    Replicator,
}

#[derive(Debug)]
struct Reading {
    limit: u64,
    available: u64,
    taken_at: Time,
}

/// Room for bytes that have not arrived yet. Drop it when they have arrived, or will not come.
#[derive(Debug)]
pub(crate) struct Reservation {
    _bytes: Arc<u64>,
}

#[derive(Debug)]
pub(crate) enum Room {
    Reserved(Reservation),
    /// Ask again after the next sample.
    NotYet,
    Refused,
}

impl MemoryGauge {
    pub fn on_sample(&mut self, now: Time, limit: u64, available: u64) {
        self.reservations.retain(|bytes| bytes.strong_count() > 0);
        let reserved = self.reservations.iter().filter_map(Weak::upgrade).map(|bytes| *bytes).sum();
        self.reading = Some(Reading { limit, available: available.saturating_sub(reserved), taken_at: now });
        self.wanted.take_if(|(_, asked_at)| now - *asked_at >= MEMORY_SAMPLE_FRESH_FOR);
        self.has_been_asked = false;
    }

    /// Returns whether memory has been asked for since the latest sample, so that another sample is needed.
    pub fn needs_sample(&self) -> bool {
        self.has_been_asked
    }

    /// Counts bytes that have already arrived, or returns false if there is no room to keep them.
    pub fn try_to_keep(&mut self, bytes: u64) -> bool {
        self.has_been_asked = true;
        let Some(Reading { available, .. }) = &mut self.reading else { return true };
        let has_room = *available >= bytes + MARGIN_BYTES;
        *available -= if has_room { bytes } else { 0 };
        has_room
    }

    /// Returns whether the node's own upkeep may bring this many bytes into memory now. If not, the store makes room.
    pub fn has_room_for_upkeep(&mut self, now: Time, bytes: u64) -> bool {
        bytes < RESERVE_FROM_BYTES
            || !self.is_too_much_for_upkeep(bytes) && matches!(self.reserve(now, bytes, now), Room::Reserved(_))
    }

    fn is_too_much_for_upkeep(&self, bytes: u64) -> bool {
        self.reading.as_ref().is_some_and(|it| bytes > it.limit / UPKEEP_DIVISOR)
    }

    pub fn reserve(&mut self, now: Time, bytes: u64, waiting_since: Time) -> Room {
        self.has_been_asked = true;
        match &self.reading {
            None => return Room::Reserved(Reservation { _bytes: Arc::new(bytes) }),
            Some(reading) if bytes + MARGIN_BYTES > reading.limit => return Room::Refused,
            Some(reading) if now - reading.taken_at >= MEMORY_SAMPLE_FRESH_FOR => return Room::NotYet,
            Some(_) => {}
        }
        if self.try_to_keep(bytes) {
            let bytes = Arc::new(bytes);
            self.reservations.push(Arc::downgrade(&bytes));
            return Room::Reserved(Reservation { _bytes: bytes });
        }
        self.want(now, bytes);
        if now - waiting_since >= WAIT_FOR_MEMORY_FOR && !self.is_store_spilling { Room::Refused } else { Room::NotYet }
    }

    /// Has the store make room for this many bytes, for a moment.
    pub fn want(&mut self, now: Time, bytes: u64) {
        if self.wanted.is_none_or(|(wanted, _)| wanted <= bytes) {
            self.wanted = Some((bytes, now));
        }
    }

    /// Returns the memory that was free at the latest sample, or held only the kernel's cache.
    pub fn available(&self) -> u64 {
        self.reading.as_ref().map_or(0, |reading| reading.available)
    }

    pub fn is_nearly_full(&self) -> bool {
        self.reading.as_ref().is_some_and(|it| it.available < SPILL_BELOW_BYTES.min(it.limit / 4))
    }

    /// Returns how many bytes the store and the caches should give up, although they are within their sizes.
    pub fn shortfall(&self) -> u64 {
        let Some(Reading { limit, available, .. }) = self.reading else { return 0 };
        let least = SPILL_BELOW_BYTES.min(limit / 4) + self.wanted.map_or(0, |(bytes, _)| bytes);
        least.max(self.for_workers).saturating_sub(available)
    }

    pub fn keep_free_for_workers(&mut self, bytes: u64) {
        self.for_workers = bytes;
    }

    pub fn set_metadata(&mut self, tables: Tables, bytes: u64) {
        self.metadata[tables as usize] = bytes;
    }

    pub fn metadata_bytes(&self) -> u64 {
        self.metadata.iter().sum()
    }

    /// Returns what the replicas and their metadata may take together: half of the machine, or a larger store's size.
    pub fn budget(&self, store_bytes: u64) -> u64 {
        self.reading.as_ref().map_or(u64::MAX, |reading| store_bytes.max(reading.limit / 2))
    }

    /// The rest of the budget is for the replicas that are on their way to the disk.
    pub fn metadata_limit(&self, store_bytes: u64) -> u64 {
        self.budget(store_bytes) / 8 * 7
    }

    pub fn set_store_spilling(&mut self, is_spilling: bool) {
        self.is_store_spilling = is_spilling;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: u64 = 1 << 20;

    fn gauge_with(available: u64) -> MemoryGauge {
        let mut gauge = MemoryGauge::default();
        gauge.on_sample(Time(0), 512 * MIB, available);
        gauge
    }

    #[test]
    fn reserved_room_is_not_given_out_again_until_its_reservation_is_dropped() {
        let mut gauge = gauge_with(300 * MIB);
        let first = gauge.reserve(Time(0), 200 * MIB, Time(0));
        assert!(matches!(first, Room::Reserved(_)));
        gauge.on_sample(Time(0), 512 * MIB, 300 * MIB);
        assert!(matches!(gauge.reserve(Time(0), 200 * MIB, Time(0)), Room::NotYet));
        assert!(gauge.shortfall() >= 100 * MIB);
        drop(first);
        gauge.on_sample(Time(0), 512 * MIB, 300 * MIB);
        assert!(matches!(gauge.reserve(Time(0), 200 * MIB, Time(0)), Room::Reserved(_)));
    }

    #[test]
    fn what_can_never_fit_is_refused_at_once_and_the_rest_when_spilling_has_not_helped() {
        let (mut gauge, later) = (gauge_with(100 * MIB), Time(0) + WAIT_FOR_MEMORY_FOR);
        assert!(matches!(gauge.reserve(Time(0), 700 * MIB, Time(0)), Room::Refused));
        gauge.on_sample(later, 512 * MIB, 100 * MIB);
        gauge.set_store_spilling(true);
        assert!(matches!(gauge.reserve(later, 200 * MIB, Time(0)), Room::NotYet));
        gauge.set_store_spilling(false);
        assert!(matches!(gauge.reserve(later, 200 * MIB, Time(0)), Room::Refused));
    }

    #[test]
    fn upkeep_takes_no_more_than_the_workers_margin_however_much_seems_free() {
        let mut gauge = gauge_with(500 * MIB);
        assert!(gauge.has_room_for_upkeep(Time(0), 32 * MIB));
        assert!(!gauge.has_room_for_upkeep(Time(0), 33 * MIB));
    }

    #[test]
    fn an_old_sample_is_not_relied_on() {
        let mut gauge = gauge_with(500 * MIB);
        assert!(
            matches!(gauge.reserve(Time(0) + MEMORY_SAMPLE_FRESH_FOR, 20 * MIB, Time(0)), Room::NotYet)
                && gauge.needs_sample()
        );
    }
}
