//! Keeping a reader in the column of the grid that has its stripe.
//!
//! In any other it needs a link to every node of that one, and the links stay. So a column shares out its own work, and
//! others help only with work that has been seen to be long: a cluster that is merely slow gains nothing by moving it.

use std::mem;
use std::time::Duration;

use super::backlog::{Seat, Shape};
use crate::Set;
use crate::protocol::ids::NodeId;
use crate::protocol::time::Time;

/// A seat is left alone while it is expected to be through its readers within this long.
const KEEP_FOR: Duration = Duration::from_secs(2);
/// A seat that has not ended a reader for this long is running a long one, and any idle node may take the rest.
const BIND_FOR: Duration = Duration::from_secs(20);
/// Starting a worker on another node takes about this many times as long as a task's way there and back, on an idle
/// cluster and on a saturated one alike.
const DELAYS_A_WORKER_START: u32 = 8;
const LEAST_WORKER_START: Duration = Duration::from_millis(100);
/// A seat may fall this far behind with its readers, as it does when one of them is large, before others take them.
const MOST_CREDIT: Duration = Duration::from_secs(1);

/// What a task would lose by leaving the node that it was queued for.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Affinity {
    /// Another node would have to start a worker for it.
    WarmWorker,
    /// The node would be busy for this long sending the task's inputs to another.
    Inputs(Duration),
}

/// The nodes of the grid that take one stripe, named by that stripe.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Column(pub u32);

impl Seat {
    pub fn join(&mut self, now: Time, column: Column) {
        (self.column, self.keeps_until, self.bound_until) = (Some(column), Some(now + KEEP_FOR), Some(now + BIND_FOR));
    }

    /// Keeps its tasks from other seats for a while, unless they are being kept already.
    pub fn keep(&mut self, now: Time, affinity: Affinity) {
        self.affinity = Some(affinity);
        let patience = if let Affinity::Inputs(_) = affinity { MOST_CREDIT } else { self.time_to_start_worker() };
        self.keeps_until.get_or_insert(now + patience);
    }

    fn time_to_start_worker(&self) -> Duration {
        (self.delay.unwrap_or_default() * DELAYS_A_WORKER_START).clamp(LEAST_WORKER_START, KEEP_FOR)
    }

    /// One of its tasks has ended, after running for this long.
    pub fn note_progress(&mut self, now: Time, took: Duration) {
        let last_moved_at = mem::replace(&mut self.moved_at, now);
        // The first task also waited for a worker to start, so its delay is not counted.
        let latest_delay = (now - last_moved_at).saturating_sub(took);
        self.delay = Some(self.delay.map_or(Duration::ZERO, |delay| latest_delay.max(delay * 7 / 8)));
        let left = took.saturating_mul(self.backlog() as u32) / self.slots.max(1);
        let keeps_until = self.keeps_until.take();
        self.bound_until = None;
        match (self.column, self.affinity) {
            _ if self.backlog() == 0 => self.affinity = None,
            (Some(column), _) if left < KEEP_FOR => self.join(now, column),
            (None, Some(Affinity::WarmWorker)) if left < self.time_to_start_worker() => {
                self.keeps_until = Some(now + self.time_to_start_worker());
            }
            // Each reader earns the time that sending its inputs would have taken, so the seat keeps its readers for as
            // long as it ends them faster than it could give them away.
            (None, Some(Affinity::Inputs(time_to_send))) => {
                let earned = keeps_until.unwrap_or(last_moved_at) + time_to_send / self.slots.max(1);
                self.keeps_until = Some(earned.min(now + MOST_CREDIT)).filter(|&until| until > now);
            }
            _ => {}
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

#[cfg(test)]
mod tests {
    use super::*;

    const MILLISECOND: Duration = Duration::from_millis(1);

    /// Whether a seat still keeps its readers, whose inputs take 40 ms to send, after ending some in these times.
    fn keeps_readers_after(millis: &[u32]) -> bool {
        let (mut seat, mut now) = (Seat { slots: 1, placed: 4, ..Seat::default() }, Time(0));
        seat.keep(now, Affinity::Inputs(40 * MILLISECOND));
        for &took in millis {
            now = now + took * MILLISECOND;
            seat.note_progress(now, took * MILLISECOND);
        }
        !seat.is_open()
    }

    #[test]
    fn a_seat_keeps_its_readers_while_it_ends_them_faster_than_it_could_send_their_inputs() {
        assert!(keeps_readers_after(&[15; 500]));
        assert!(keeps_readers_after(&[10, 800, 10]));
        assert!(!keeps_readers_after(&[100; 20]));
        assert!(!keeps_readers_after(&[2000]));
    }

    #[test]
    fn short_tasks_wait_longer_for_a_warm_worker_when_all_tasks_are_delayed() {
        let patience = |delay: Duration| {
            let mut seat = Seat { slots: 1, placed: 1, ..Seat::default() };
            (1..=2).for_each(|nth| seat.note_progress(Time(0) + delay * nth, Duration::ZERO));
            seat.keep(Time(0), Affinity::WarmWorker);
            seat.keeps_until.unwrap() - Time(0)
        };
        assert_eq!([1, 50].map(|millis| patience(millis * MILLISECOND)), [LEAST_WORKER_START, 400 * MILLISECOND]);
    }
}
