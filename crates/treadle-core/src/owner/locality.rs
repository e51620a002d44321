//! Where a task is best off, and when it is worth moving from there.
//!
//! An idle slot is not free. A reader that leaves its column of the grid needs a link to every node of that column, and
//! a short task on a new node needs a link and a worker. So a seat that is getting on keeps such tasks for a while.

use std::cmp::Reverse;
use std::time::Duration;

use super::Owner;
use super::backlog::{Seat, Shape, WINDOW};
use crate::Set;
use crate::ids::{NodeId, RecordId};
use crate::time::Time;

/// Less input than this is not worth going to.
const NEARBY_FROM_BYTES: u64 = 64 << 10;
const INPUTS_SAMPLED: usize = 8;
/// A seat keeps its column's readers while it is expected to be through them within this long.
const KEEP_READERS_FOR: Duration = Duration::from_secs(2);
/// Before the first of them has ended, it may have the whole column to dial.
const KEEP_FIRST_READERS_FOR: Duration = Duration::from_secs(5);
const KEEP_TRICKLE_FOR: Duration = Duration::from_millis(100);
/// A task that is shorter than this takes less time than starting a worker for it.
const SHORT: Duration = Duration::from_millis(5);
/// Tasks that follow each other more closely than this were submitted together, and are meant to run side by side.
const BURST: Duration = Duration::from_millis(1);

/// The nodes of the grid that take one stripe, named by that stripe.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct Column(u32);

#[derive(Clone, Copy, Debug)]
pub(super) enum Preference {
    /// It has the task's inputs.
    Holder(NodeId),
    /// It has some of them, and links to the nodes that have the rest.
    InColumn(NodeId, Column),
    /// It has a worker that should be free by now.
    Warm(NodeId),
}

impl Owner {
    pub(super) fn preference(&self, id: RecordId, shape: &Shape) -> Option<Preference> {
        let handed_back = self.task(id)?.bounces > 0;
        match self.home_of_inputs(id, shape) {
            Some(Preference::InColumn(_, column)) if handed_back => {
                let is_idle =
                    |seat: &Seat| seat.column == Some(column) && seat.idle_slots() as usize > seat.nearby.len();
                shape.seats.iter().find(|(_, seat)| is_idle(seat)).map(|(&node, _)| Preference::InColumn(node, column))
            }
            _ if handed_back => None,
            home => home.or_else(|| self.home_of_trickle(id, shape)),
        }
    }

    /// A holder of the largest of a few inputs, and of equals the least busy. Siblings sample from different places, and
    /// so share out a column.
    fn home_of_inputs(&self, id: RecordId, shape: &Shape) -> Option<Preference> {
        let task = self.task(id)?;
        let inputs = self.input_count(task);
        let samples = inputs.min(INPUTS_SAMPLED);
        let offset = (id.serial.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) as usize;
        let positions = (0..samples).map(|nth| (offset + nth * inputs / samples) % inputs);
        let homes = positions.filter_map(|position| {
            let input = self.input(task, position);
            let seal = self.records.get(&input.record)?.seal()?;
            if seal.mean_piece_bytes() * (inputs as u64) < NEARBY_FROM_BYTES {
                return None;
            }
            let stripe = seal.stripe_of(input.index);
            let gathering = seal.row.get(stripe as usize).copied().filter(|_| inputs > INPUTS_SAMPLED);
            let node = gathering.into_iter().chain(seal.holders(stripe)).find(|&node| self.is_usable(node))?;
            let column = (gathering == Some(node) && seal.stripes() > 1).then_some(Column(stripe));
            Some((seal.mean_piece_bytes().checked_ilog(4), node, column))
        });
        let homes: smallvec::SmallVec<[_; INPUTS_SAMPLED]> = homes.collect();
        let load = |node| shape.seats.get(&node).map_or(usize::MAX, Seat::backlog);
        let &(_, node, column) =
            homes.iter().min_by_key(|&&(size, node, column)| (Reverse(size), column.is_none(), load(node)))?;
        // In a cluster of one row a stripe is all on one node, and every node has a link to that already.
        let column = column.filter(|_| homes.iter().any(|&(_, other, same)| other != node && same == column));
        Some(column.map_or(Preference::Holder(node), |column| Preference::InColumn(node, column)))
    }

    /// A short task follows the one before it, if that is still out only because something has held it up.
    fn home_of_trickle(&self, id: RecordId, shape: &Shape) -> Option<Preference> {
        let gap = Some(self.now - shape.used_at).filter(|&gap| gap >= BURST)?;
        let (function, node) = shape.latest?;
        let (estimate, seat) = (self.launches.estimate(function)?, shape.seats.get(&node)?);
        let follows = self.task(id)?.template.function == function && estimate < gap.min(SHORT);
        (follows && !seat.is_hungry() && seat.takes(WINDOW)).then_some(Preference::Warm(node))
    }
}

impl Shape {
    /// The seat in whose queue a task with this preference is to wait, if it takes tasks.
    pub fn reserve(&mut self, now: Time, preference: Preference) -> Option<&mut Seat> {
        let (Preference::Holder(node) | Preference::InColumn(node, _) | Preference::Warm(node)) = preference;
        let seat = self.seats.get_mut(&node).filter(|seat| seat.slots > 0)?;
        match preference {
            Preference::Holder(_) => {}
            Preference::InColumn(_, column) => {
                (seat.column, seat.keeps_until) = (Some(column), Some(now + KEEP_FIRST_READERS_FOR))
            }
            Preference::Warm(_) => _ = seat.keeps_until.get_or_insert(now + KEEP_TRICKLE_FOR),
        }
        self.nearby += 1;
        Some(seat)
    }

    /// Tells whether a seat would find anything to steal, without a walk over all the others for each.
    pub fn has_loot_for(&self) -> impl Fn(&Seat) -> bool + use<> {
        let victims = || self.seats.values().filter(|seat| !seat.nearby.is_empty());
        let for_anyone = victims().any(|seat| seat.keeps_until.is_none());
        let columns: Set<Column> = victims().filter_map(|seat| seat.column).collect();
        move |thief| for_anyone || thief.column.is_some_and(|column| columns.contains(&column))
    }

    /// From the longest queue of the thief's own column, or else the longest that is not being kept.
    pub fn steal(&mut self, thief: usize) -> Option<u64> {
        let column = self.seats[thief].column;
        let is_mate = |seat: &Seat| column.is_some() && seat.column == column;
        let open = |seat: &&mut Seat| !seat.nearby.is_empty() && (seat.keeps_until.is_none() || is_mate(seat));
        self.seats.values_mut().filter(open).max_by_key(|seat| (is_mate(seat), seat.nearby.len()))?.nearby.pop_back()
    }
}

impl Seat {
    fn backlog(&self) -> usize {
        self.nearby.len() + self.placed as usize
    }

    /// One of its tasks has ended, after running for this long.
    pub fn note_progress(&mut self, now: Time, took: Duration) {
        let left = took.saturating_mul(self.backlog() as u32) / self.slots.max(1);
        let gets_on = self.column.is_some() && self.backlog() > 0 && left < KEEP_READERS_FOR;
        self.keeps_until = gets_on.then_some(now + KEEP_READERS_FOR);
    }
}
