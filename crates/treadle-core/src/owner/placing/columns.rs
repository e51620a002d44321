//! Keeping a reader in the column of the grid that has its stripe.
//!
//! In any other it needs a link to every node of that one, and the links stay. So a column shares out its own work, and
//! others help only with work that has been seen to be long: a cluster that is merely slow gains nothing by moving it.

use std::time::Duration;

use super::backlog::{Seat, Shape};
use super::locality::KEEP_TRICKLE_FOR;
use crate::Set;
use crate::protocol::ids::NodeId;
use crate::protocol::time::Time;

/// A seat is left alone while it is expected to be through its readers within this long.
const KEEP_FOR: Duration = Duration::from_secs(2);
/// A seat that has not ended a reader for this long is running a long one, and any idle node may take the rest.
const BIND_FOR: Duration = Duration::from_secs(20);

/// The nodes of the grid that take one stripe, named by that stripe.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Column(pub u32);

impl Seat {
    pub fn join(&mut self, now: Time, column: Column) {
        (self.column, self.keeps_until, self.bound_until) = (Some(column), Some(now + KEEP_FOR), Some(now + BIND_FOR));
    }

    /// One of its tasks has ended, after running for this long.
    pub fn note_progress(&mut self, now: Time, took: Duration) {
        self.moved_at = now;
        let left = took.saturating_mul(self.backlog() as u32) / self.slots.max(1);
        match self.column {
            Some(column) if self.backlog() > 0 && left < KEEP_FOR => self.join(now, column),
            None if self.backlog() > 0 && left < KEEP_FOR => {
                self.keeps_until = self.keeps_until.and(Some(now + KEEP_TRICKLE_FOR))
            }
            _ => (self.keeps_until, self.bound_until) = (None, None),
        }
    }

    /// Whether any seat at all may have its tasks.
    pub fn is_open(&self) -> bool {
        self.keeps_until.is_none() && self.bound_until.is_none()
    }
}

impl Shape {
    /// For a reader that was handed back: an idle seat of its column, or the least busy unless it may leave.
    pub fn reseat_reader(&self, column: Column) -> Option<NodeId> {
        let mates = || self.seats.iter().filter(|(_, seat)| seat.column == Some(column) && seat.slots > 0);
        let (&node, best) = mates().min_by_key(|(_, seat)| {
            (seat.shunned_until, seat.idle_slots() as usize <= seat.nearby.len(), seat.backlog())
        })?;
        let may_leave = mates().any(|(_, seat)| seat.recalling > 0 && seat.is_open());
        (best.idle_slots() as usize > best.nearby.len() || !may_leave).then_some(node)
    }

    pub fn columns_with_idle_slots(&self) -> Set<Column> {
        self.seats.values().filter(|seat| seat.idle_slots() > 0).filter_map(|seat| seat.column).collect()
    }

    /// Tells whether a seat would find anything to steal, without a walk over all the others for each.
    pub fn has_loot_for(&self) -> impl Fn(&Seat) -> bool + use<> {
        let victims = || self.seats.values().filter(|seat| !seat.nearby.is_empty());
        let for_anyone = victims().any(Seat::is_open);
        let columns: Set<Column> = victims().filter_map(|seat| seat.column).collect();
        move |thief| for_anyone || thief.column.is_some_and(|column| columns.contains(&column))
    }

    /// From the longest queue of the thief's own column, or else the longest that is open.
    pub fn steal(&mut self, thief: usize) -> Option<u64> {
        let column = self.seats[thief].column;
        let is_mate = |seat: &Seat| column.is_some() && seat.column == column;
        let victims =
            self.seats.values_mut().filter(|seat| !seat.nearby.is_empty() && (seat.is_open() || is_mate(seat)));
        victims.max_by_key(|seat| (is_mate(seat), seat.nearby.len()))?.nearby.pop_back()
    }
}
