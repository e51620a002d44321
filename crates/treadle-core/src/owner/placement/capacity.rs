//! One node's room for the tasks of one scheduling class, and how long the node keeps the tasks that prefer it.
//!
//! A *reader* here is a task that reads one stripe of many results, as the reducer of a shuffle does. A reader is kept
//! in the column of the grid that has its stripe. In any other column it would need a link to every node of that
//! column, and those links would stay. So a column shares out its own work, and other columns help only with work that
//! has been seen to be long. A cluster that is merely slow gains nothing by moving work.

use std::collections::VecDeque;
use std::mem;
use std::time::Duration;

use crate::protocol::ids::FunctionId;
use crate::protocol::time::Time;
use crate::protocol::timing::{
    DEAR_TO_MOVE_FROM, KEEP_TASKS_IN_COLUMN_FOR, KEEP_TASKS_ON_NODE_FOR, LEAST_BATCH_WORK, LEAST_WORKER_START, TICK,
};

/// Starting a worker on another node takes about this many times as long as a task's round trip, on an idle cluster and on
/// a saturated one alike.
const ROUND_TRIPS_PER_WORKER_START: u32 = 8;

/// What a task would lose by leaving the node that it was queued for.
#[derive(Clone, Copy, Debug)]
pub(super) enum Affinity {
    /// Another node would have to start a worker for the task.
    WarmWorker,
    /// The node would be busy for this long sending the task's inputs to another node. A node remembers the longest.
    Inputs(Duration),
}

/// The nodes of the grid that take one stripe. A column is named by that stripe.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct Column(pub u32);

/// How a node is getting through the readers whose inputs were gathered on it, or how it got through them.
#[derive(Clone, Copy, Debug)]
pub(super) struct Reading {
    began_at: Time,
    ended_at: Option<Time>,
    finished: u32,
    /// How many readers there are, and how long all their inputs would take to send.
    readers: u32,
    time_to_send_all: Duration,
    /// How long the inputs of the smallest reader would take to send.
    pub time_to_send: Duration,
}

impl Reading {
    pub fn has_ended(self) -> bool {
        self.ended_at.is_some()
    }

    pub fn time(self, now: Time) -> Duration {
        self.ended_at.unwrap_or(now) - self.began_at
    }

    /// The time for each usual reader, including the waits for its inputs and for other jobs' tasks. The readers of hot
    /// indices go first, and count for their size.
    pub fn pace(self, now: Time) -> Duration {
        let in_usual_readers = self.time_to_send_all.as_nanos().checked_div(self.time_to_send.as_nanos());
        let extra = u32::try_from(in_usual_readers.unwrap_or(0)).unwrap_or(u32::MAX).saturating_sub(self.readers);
        self.time(now) / if self.finished == 0 { 1 } else { self.finished.saturating_add(extra) }
    }
}

#[derive(Debug, Default)]
pub(super) struct NodeCapacity {
    /// How many of these tasks the node can run at once. It is zero if the node is not to be given any.
    pub slots: u32,
    /// Whether the node could run one of these tasks if it were healthy.
    pub is_feasible: bool,
    /// The position of the first alternative of the class's label selector that the node meets. Nodes of a lower rank
    /// are filled first.
    pub label_rank: usize,
    /// The node is not in the job's node set, so it is given only tasks whose inputs it has.
    pub is_outside_set: bool,
    /// The node is behind with the stripes that it is sent, so it is given no backlog of tasks that could run elsewhere.
    pub is_lagging: bool,
    /// The node is so far behind that until this time it is given no such task at all.
    pub rests_until: Option<Time>,
    /// The serials of the queued tasks that prefer this node. The class counts them.
    pub preferred: VecDeque<u64>,
    /// How many readers of hot indices the node has been chosen for, since the class was last idle.
    pub hot_readers: u32,
    /// The number of attempts that take up room on the node, and their expected run time.
    placed: u32,
    placed_work: Duration,
    /// When one of the node's tasks last ended, or the node was given one while it had none.
    progressed_at: Time,
    latest_function: Option<FunctionId>,
    /// The column whose readers the node has been given since the class last had nothing to do.
    column: Option<Column>,
    /// Why the tasks that were last queued for the node are better off there, if the node has no column.
    affinity: Option<Affinity>,
    /// How long the node would take to send the inputs of all its readers elsewhere. It keeps them for at least as long after
    /// its last progress, so waiting never costs more than giving them away would have.
    time_to_send_all: Duration,
    reading: Option<Reading>,
    /// The longest round trip that the node's tasks have lately had. It is `None` until one of them has ended.
    round_trip: Option<Duration>,
    /// Until this time the node's tasks are not recalled, and only its own column may steal them.
    keeps_until: Option<Time>,
    /// Until this time the node's tasks go only to its own column.
    bound_until: Option<Time>,
    /// The node has said that this process's tasks are waiting there, and has not yet said otherwise.
    is_full: bool,
    /// Some of the tasks that wait on the node may be worth recalling.
    has_waiting: bool,
    /// The number of idle slots elsewhere that a recall from this node is meant to fill.
    recalling: u32,
    /// The node could not read an input that this process can reach, had no room for a result, or could start no worker.
    excluded_until: Option<Time>,
}

/// These methods count the attempts that take up room on the node, and say whether there is room for more.
impl NodeCapacity {
    pub fn placed(&self) -> u32 {
        self.placed
    }

    pub fn backlog(&self) -> usize {
        self.preferred.len() + self.placed as usize
    }

    pub fn is_excluded(&self) -> bool {
        self.excluded_until.is_some()
    }

    pub fn excluded_until(&self) -> Option<Time> {
        self.excluded_until
    }

    pub fn exclude_until(&mut self, until: Time) {
        self.excluded_until = self.excluded_until.max(Some(until));
    }

    /// Returns whether the node was excluded.
    pub fn readmit(&mut self) -> bool {
        self.excluded_until.take().is_some()
    }

    pub fn set_full(&mut self, is_full: bool) {
        (self.is_full, self.has_waiting) = (is_full, is_full);
    }

    pub fn occupy(&mut self, now: Time, function: FunctionId, work: Duration) {
        if self.placed == 0 {
            self.progressed_at = now;
        }
        (self.placed, self.placed_work, self.latest_function) =
            (self.placed + 1, self.placed_work + work, Some(function));
        self.has_waiting |= self.is_full;
    }

    pub fn vacate(&mut self, work: Duration) {
        (self.placed, self.placed_work) = (self.placed - 1, self.placed_work - work);
    }

    pub fn is_filled(&self) -> bool {
        self.is_full || (self.placed > 0 && self.placed >= self.slots)
    }

    pub fn idle_slots(&self) -> u32 {
        if self.is_full || self.is_outside_set || self.rests_until.is_some() || self.is_excluded() {
            0
        } else {
            self.slots.saturating_sub(self.placed)
        }
    }

    /// Whether a task that was sent now would start at once, or nearly so.
    pub fn would_start_at_once(&self) -> bool {
        self.idle_slots() > 0 || (!self.is_full && self.has_less_work_than(LEAST_BATCH_WORK))
    }

    /// Returns whether each of the node's slots has been sent less than this much expected run time. It is false for a
    /// node that is excluded.
    pub fn has_less_work_than(&self, work_per_slot: Duration) -> bool {
        !self.is_excluded() && self.placed_work < work_per_slot * self.slots
    }

    pub fn is_stalled(&self, now: Time) -> bool {
        self.is_excluded() || (self.placed > 0 && now - self.progressed_at >= TICK)
    }

    pub fn has_warm_worker(&self, function: FunctionId) -> bool {
        self.latest_function == Some(function) && self.slots > 0 && !self.is_excluded() && !self.is_outside_set
    }

    /// Ends the periods for which the node was excluded or kept its tasks, if their time is up. Returns whether any has
    /// ended.
    pub fn tick(&mut self, now: Time, is_class_busy: bool) -> bool {
        self.column.take_if(|_| !is_class_busy);
        self.reading.take_if(|_| !is_class_busy);
        self.hot_readers *= u32::from(is_class_busy);
        let periods = [&mut self.keeps_until, &mut self.bound_until, &mut self.excluded_until, &mut self.rests_until];
        periods.into_iter().filter_map(|until| until.take_if(|until| *until <= now)).count() > 0
    }
}

/// These methods recall tasks that are waiting on the node, so that idle slots elsewhere can run them.
impl NodeCapacity {
    pub fn may_recall(&self) -> bool {
        self.has_waiting && self.recalling == 0 && self.slots > 0 && self.placed > 0 && self.keeps_until.is_none()
    }

    pub fn recalling(&self) -> u32 {
        self.recalling
    }

    /// Claims some of the idle slots elsewhere, and returns how many tasks to recall in order to fill those slots.
    pub fn begin_recall(&mut self, idle_slots: &mut u32) -> u32 {
        self.recalling = (*idle_slots).min(self.placed.saturating_sub(self.slots).max(1));
        *idle_slots -= self.recalling;
        self.recalling * LEAST_BATCH_WORK.div_duration_f32(self.placed_work / self.placed).clamp(1.0, 64.0) as u32
    }

    pub fn begin_recall_of_readers(&mut self, count: u32) {
        self.recalling = count;
    }

    pub fn on_recalled(&mut self, has_more: bool) {
        (self.recalling, self.has_waiting) = (0, has_more && self.is_full);
    }
}

/// These methods decide for how long the tasks that prefer the node are kept from other nodes.
impl NodeCapacity {
    pub fn column(&self) -> Option<Column> {
        self.column
    }

    pub fn is_bound_to_column(&self) -> bool {
        self.bound_until.is_some()
    }

    /// Whether any node at all may be given the tasks that prefer this one.
    pub fn may_give_to_anyone(&self) -> bool {
        self.keeps_until.is_none() && self.bound_until.is_none()
    }

    pub fn join_column(&mut self, now: Time, column: Column) {
        (self.column, self.keeps_until, self.bound_until) =
            (Some(column), Some(now + KEEP_TASKS_ON_NODE_FOR), Some(now + KEEP_TASKS_IN_COLUMN_FOR));
    }

    /// Keeps the node's tasks from other nodes for a while, unless they are being kept already.
    pub fn keep(&mut self, now: Time, affinity: Affinity) {
        let Affinity::Inputs(time_to_send) = affinity else {
            self.affinity = Some(affinity);
            self.keeps_until = self.keeps_until.or(Some(now + self.time_to_start_worker()));
            return;
        };
        if !matches!(self.affinity, Some(Affinity::Inputs(longest)) if longest > time_to_send) {
            self.affinity = Some(affinity);
        }
        self.time_to_send_all = self.time_to_send_all.saturating_add(time_to_send);
        let since = if self.placed > 0 { self.progressed_at } else { now };
        let until = self.keeps_until.unwrap_or(now + KEEP_TASKS_ON_NODE_FOR);
        self.keeps_until = Some(until.max(since + self.patience_with_readers()));
    }

    pub fn reading(&self) -> Option<Reading> {
        self.reading
    }

    /// Counts a reader whose inputs were gathered on the node, and keeps it there.
    pub fn add_own_reader(&mut self, now: Time, time_to_send: Duration) {
        let (finished, readers, time_to_send_all) = Default::default();
        let fresh = Reading { began_at: now, ended_at: None, finished, readers, time_to_send_all, time_to_send };
        let reading = self.reading.filter(|it| it.ended_at.is_none() && self.backlog() > 0).unwrap_or(fresh);
        self.reading = Some(Reading {
            readers: reading.readers.saturating_add(1),
            time_to_send_all: reading.time_to_send_all.saturating_add(time_to_send),
            time_to_send: time_to_send.min(reading.time_to_send),
            ..reading
        });
        self.keep(now, Affinity::Inputs(time_to_send));
    }

    /// Keeps a reader that the node takes over from a late one.
    pub fn add_others_reader(&mut self, now: Time) {
        self.keep(now, Affinity::Inputs(self.reading.map_or(Duration::ZERO, |it| it.time_to_send)));
    }

    pub fn keeps_readers(&self) -> bool {
        matches!(self.affinity, Some(Affinity::Inputs(_))) && self.keeps_until.is_some()
    }

    pub fn has_readers_that_are_dear_to_move(&self) -> bool {
        matches!(self.affinity, Some(Affinity::Inputs(_)))
            && self.reading.is_some_and(|it| it.time_to_send >= DEAR_TO_MOVE_FROM)
    }

    fn patience_with_readers(&self) -> Duration {
        self.time_to_send_all.clamp(KEEP_TASKS_ON_NODE_FOR, KEEP_TASKS_IN_COLUMN_FOR)
    }

    pub fn stop_keeping_for_warm_worker(&mut self) {
        if self.column.is_none() && self.affinity.take_if(|it| matches!(it, Affinity::WarmWorker)).is_some() {
            self.keeps_until = None;
        }
    }

    fn time_to_start_worker(&self) -> Duration {
        (self.round_trip.unwrap_or_default() * ROUND_TRIPS_PER_WORKER_START)
            .clamp(LEAST_WORKER_START, KEEP_TASKS_ON_NODE_FOR)
    }

    /// One of the node's tasks has ended, after running for this long.
    pub fn note_progress(&mut self, now: Time, took: Duration) {
        let last_progress = mem::replace(&mut self.progressed_at, now);
        // The first task also waited for a worker to start, so its round trip is not counted.
        let latest_round_trip = (now - last_progress).saturating_sub(took);
        self.round_trip =
            Some(self.round_trip.map_or(Duration::ZERO, |longest| latest_round_trip.max(longest * 7 / 8)));
        let time_left = took.saturating_mul(self.backlog() as u32) / self.slots.max(1);
        self.time_to_send_all -= self.time_to_send_all / (self.backlog() as u32 + 1);
        let has_ended = self.backlog() == 0;
        if let Some(reading) = self.reading.as_mut().filter(|it| it.ended_at.is_none()) {
            (reading.finished, reading.ended_at) = (reading.finished.saturating_add(1), has_ended.then_some(now));
        }
        let keeps_until = self.keeps_until.take();
        self.bound_until = None;
        match (self.column, self.affinity) {
            _ if self.backlog() == 0 => self.affinity = None,
            (Some(column), _) if time_left < KEEP_TASKS_ON_NODE_FOR => self.join_column(now, column),
            (None, Some(Affinity::WarmWorker)) if time_left < self.time_to_start_worker() => {
                self.keeps_until = Some(now + self.time_to_start_worker());
            }
            // How slowly the node gets through brief readers does not matter, because a slow machine is as slow to send.
            (None, Some(Affinity::Inputs(time_to_send))) if took < time_to_send => {
                self.keeps_until = Some(now + self.patience_with_readers())
            }
            // One long reader among brief ones is no reason to give the brief ones away.
            (None, Some(Affinity::Inputs(_))) => self.keeps_until = keeps_until.filter(|&until| until > now),
            _ => {}
        }
    }

    pub fn check_invariants(&self) {
        assert_eq!(self.placed == 0, self.placed_work.is_zero(), "the work on a node is miscounted");
        assert!(self.is_feasible || self.slots == 0, "a node that lacks the resources has slots");
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MILLISECOND: Duration = Duration::from_millis(1);

    /// Whether a node still keeps its readers, whose inputs take 40 ms to send, after finishing some in these times.
    fn keeps_readers_after(millis: &[u32]) -> bool {
        let (mut capacity, mut now) = (NodeCapacity { slots: 1, placed: 4, ..NodeCapacity::default() }, Time(0));
        capacity.keep(now, Affinity::Inputs(40 * MILLISECOND));
        for &took in millis {
            now = now + took * MILLISECOND;
            capacity.note_progress(now, took * MILLISECOND);
        }
        !capacity.may_give_to_anyone()
    }

    #[test]
    fn a_node_keeps_its_readers_while_it_finishes_them_faster_than_it_could_send_their_inputs() {
        assert!(keeps_readers_after(&[15; 500]));
        assert!(keeps_readers_after(&[10, 900, 900]));
        assert!(keeps_readers_after(&[10, 3000, 10]));
        assert!(!keeps_readers_after(&[100; 20]));
        assert!(!keeps_readers_after(&[2000]));
    }

    #[test]
    fn short_tasks_wait_longer_for_a_warm_worker_when_all_tasks_are_delayed() {
        let patience = |delay: Duration| {
            let mut capacity = NodeCapacity { slots: 1, placed: 1, ..NodeCapacity::default() };
            (1..=2).for_each(|nth| capacity.note_progress(Time(0) + delay * nth, Duration::ZERO));
            capacity.keep(Time(0), Affinity::WarmWorker);
            capacity.keeps_until.unwrap() - Time(0)
        };
        assert_eq!([1, 50].map(|millis| patience(millis * MILLISECOND)), [LEAST_WORKER_START, 400 * MILLISECOND]);
    }
}
