//! A borrower's questions to the driver about records that other workers created, and the answers that it remembers.

use std::collections::VecDeque;
use std::mem;

use super::table::{ObjectTable, RecordScan};
use crate::Map;
use crate::owner::session::Context;
use crate::protocol::ids::RecordId;
use crate::protocol::message::{IdRuns, Inheritance, LIST_LIMIT};
use crate::protocol::outcome::Outcome;
use crate::protocol::time::Time;
use crate::protocol::timing::KEEP_LOCATIONS_FOR;
use crate::protocol::timing::LOSS_DEADLINE;

const MOST_CACHED_OUTCOMES: usize = 1 << 16;
/// A very long list of refs is given its hints in several parts, so several lists are remembered.
const MOST_REMEMBERED_LISTS: usize = 4;

#[derive(Debug, Default)]
pub struct DriverLookups {
    /// The scan for borrowed records whose creators do not answer.
    scan: RecordScan,
    /// The records to ask the driver about, whose creators are not known to be dead.
    of_living_creators: Vec<RecordId>,
    /// The records to ask the driver about, whose creators are dead.
    of_dead_creators: Vec<RecordId>,
    /// Whether a record whose creator does not answer has been found since the last scan began.
    relies_on_driver: bool,
    /// When the waiters of each record that the driver has been asked about are told of a loss, or `None` once they have been.
    deadlines: Map<RecordId, Option<Time>>,
    /// What the driver has said of the records in long lists, kept for the next task that is passed such a list. Like any
    /// hint it may be out of date, so a read that misses empties it.
    cache: Map<RecordId, Outcome>,
    cache_used_at: Option<Time>,
    /// In the driver, the latest long lists in which it stands in for every record.
    lists_found_at_driver: VecDeque<Vec<RecordId>>,
}

impl DriverLookups {
    pub fn is_scanning(&self) -> bool {
        self.scan.is_running()
    }

    pub fn has_unsent(&self) -> bool {
        !self.of_living_creators.is_empty() || !self.of_dead_creators.is_empty()
    }

    pub fn relies_on_driver(&self) -> bool {
        self.relies_on_driver
    }

    pub fn start_scan(&mut self, table: &ObjectTable) {
        (self.scan, self.relies_on_driver) = (RecordScan::over(table.len()), false);
    }

    pub fn next_in_scan(&mut self, table: &ObjectTable) -> Option<RecordId> {
        table.next_in_scan(&mut self.scan)
    }

    pub fn note_silent_creator(&mut self) {
        self.relies_on_driver = true;
    }

    pub fn ask_about(&mut self, id: RecordId, creator_died: bool) {
        if creator_died { &mut self.of_dead_creators } else { &mut self.of_living_creators }.push(id);
    }

    pub fn send(&mut self, ctx: &mut Context) {
        for (creator_died, records) in [(false, &mut self.of_living_creators), (true, &mut self.of_dead_creators)] {
            for records in mem::take(records).chunks(LIST_LIMIT).map(IdRuns::of) {
                ctx.send_inheritance(ctx.driver_id(), Inheritance::Lookup { creator_died, records });
            }
        }
    }

    pub fn has_cache(&self) -> bool {
        !self.cache.is_empty()
    }

    pub fn cached(&self, id: RecordId) -> Option<&Outcome> {
        self.cache.get(&id)
    }

    pub fn note_cache_use(&mut self, now: Time) {
        self.cache_used_at = Some(now);
    }

    pub fn add_to_cache(&mut self, now: Time, id: RecordId, outcome: Outcome) {
        if self.cache.len() >= MOST_CACHED_OUTCOMES {
            self.clear_cache();
        }
        self.cache.insert(id, outcome);
        self.cache_used_at = Some(now);
    }

    pub fn clear_cache(&mut self) {
        self.cache = Map::default();
    }

    /// Asking again about a record does not move its deadline.
    pub fn start_deadline(&mut self, now: Time, id: RecordId) {
        self.deadlines.entry(id).or_insert(Some(now + LOSS_DEADLINE));
    }

    /// When the driver was first asked about a record, if its deadline has yet to pass.
    pub fn asked_at(&self, id: RecordId) -> Option<Time> {
        Some((*self.deadlines.get(&id)?)?.earlier_by(LOSS_DEADLINE))
    }

    pub fn is_overdue(&self, id: RecordId) -> bool {
        !self.deadlines.is_empty() && self.deadlines.get(&id) == Some(&None)
    }

    /// Returns the records whose deadlines have just passed. A record's deadline is dropped first if `is_in_doubt` is false
    /// for it, which means that the record's readers no longer wait for the driver to say where it is.
    pub fn tick_deadlines(&mut self, now: Time, is_in_doubt: impl Fn(RecordId) -> bool) -> Vec<RecordId> {
        self.deadlines.retain(|&id, _| is_in_doubt(id));
        self.deadlines.iter_mut().filter_map(|(&id, deadline)| deadline.take_if(|at| *at <= now).map(|_| id)).collect()
    }

    pub fn is_cache_in_use(&self, now: Time) -> bool {
        self.cache_used_at.is_some_and(|at| now - at < KEEP_LOCATIONS_FOR)
    }

    pub fn expire_cache(&mut self, now: Time) {
        if !self.is_cache_in_use(now) {
            self.clear_cache();
        }
    }

    pub fn is_list_found_at_driver(&self, records: impl Iterator<Item = RecordId> + Clone) -> bool {
        self.lists_found_at_driver.iter().any(|list| list.iter().copied().eq(records.clone()))
    }

    pub fn remember_list_found_at_driver(&mut self, records: Vec<RecordId>) {
        self.lists_found_at_driver.truncate(MOST_REMEMBERED_LISTS - 1);
        self.lists_found_at_driver.push_front(records);
    }
}
