//! A scheduling class: the queued tasks that are placed alike, and each node's room for them.
//!
//! Tasks are listed by their serials. A task that is no longer queued may still be listed, and is skipped in its turn.

use std::collections::VecDeque;
use std::mem;
use std::time::Duration;

use indexmap::IndexMap;
use rustc_hash::FxBuildHasher;

use super::capacity::{Affinity, Column, NodeCapacity};
use crate::Set;
use crate::protocol::ids::{FunctionId, NodeId};
use crate::protocol::labels::LabelSelector;
use crate::protocol::resources::Resources;
use crate::protocol::task::{Constraint, Strategy, Template};
use crate::protocol::time::Time;
use crate::protocol::timing::{LEAST_SPARSE_WORK, OWNERS_TIME_PER_TASK, SPARSE_BURST};

const LEAST_FAN_OUT_SLOTS: u32 = 32;
/// A class that has had more functions than this has no fan-out limit.
const MOST_FUNCTIONS: usize = 8;
/// A node that has stalled is made up for this many times over, so that a wrong estimate is outgrown in a few ticks.
const STALL_COMPENSATION: u32 = 3;
/// This many tasks that prefer a node may overtake the first task that prefers none. They go first because their inputs can
/// then be freed, but a steady stream of them must not starve the others.
const MOST_OVERTAKES: u32 = 8;
/// A task that becomes ready is compared with this many at the front of its queue.
const PLACES_CONTESTED: usize = 16;
/// Short tasks are sparse if they would keep one worker busy for at most one part in this many.
const SPARSE_IDLENESS: u32 = 10;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct ClassKey {
    pub resources: Resources,
    pub strategy: Strategy,
    pub label_selector: LabelSelector,
    pub spreads_actors: bool,
}

impl ClassKey {
    pub fn of(template: &Template) -> Self {
        Self::new(template.resources.clone(), template.constraint())
    }

    pub fn new(resources: Resources, Constraint { strategy, label_selector, spreads_actors }: Constraint) -> Self {
        Self { resources, strategy, label_selector, spreads_actors }
    }

    pub fn constraint(&self) -> Constraint {
        Constraint {
            strategy: self.strategy,
            label_selector: self.label_selector.clone(),
            spreads_actors: self.spreads_actors,
        }
    }

    /// Whether these tasks keep to the job's node set. Only tasks that need nothing but CPUs, and name neither a node
    /// nor a label, do. `SPREAD` names none, and would otherwise take a part of every other job's set.
    pub fn is_confined(&self) -> bool {
        matches!(self.strategy, Strategy::Default | Strategy::Spread)
            && !self.spreads_actors
            && self.label_selector.is_empty()
            && self.resources.cpu > 0
            && self.resources.bundle.is_none()
            && self.resources.named().next().is_none()
    }
}

/// The node that a task is best run on, and why.
#[derive(Clone, Copy, Debug)]
pub(super) enum Preference {
    /// The node has the task's inputs.
    Holder(NodeId),
    /// The task's stripes were gathered on the node, which would take this long to send them to another machine.
    Gathered(NodeId, Duration),
    /// The node has finished its own readers, and takes this one over from a node that is late.
    Helper(NodeId),
    /// The node has some of the task's inputs, and links to the nodes that have the rest.
    InColumn(NodeId, Column),
    /// The node has a worker that has run the task's function, and that should soon be free.
    WarmWorker(NodeId),
}

#[derive(Debug, Default)]
pub(super) struct SchedulingClass {
    /// A node keeps its position for as long as the class lasts.
    pub nodes: IndexMap<NodeId, NodeCapacity, FxBuildHasher>,
    /// The position of the node that is tried first. It moves only to spread tasks, so a light job keeps its warm workers.
    pub first_node: usize,
    /// Whether something has changed that may let a task be placed.
    pub is_dirty: bool,
    /// Since when tasks have been queued with no node to take them.
    pub stuck_since: Option<Time>,
    /// Whether the user has been warned that the tasks are stuck.
    pub has_warned: bool,
    /// The tasks that prefer no node.
    anywhere: VecDeque<u64>,
    /// How many tasks have overtaken the first of `anywhere`, on nodes that it could have gone to.
    overtakes: u32,
    /// So many of the first tasks of `anywhere` are reruns, which nothing overtakes.
    pub reruns: usize,
    /// The number of tasks that are queued for the nodes which they prefer.
    preferred: usize,
    /// A node for each of the readers that are being recalled from late nodes.
    helpers: Vec<NodeId>,
    /// The functions that have been queued since the class last had nothing to do.
    functions: Vec<FunctionId>,
    /// No task that was submitted after this one has ever been queued here.
    latest_serial: u64,
    used_at: Time,
    /// A leaky bucket of the short tasks that were lately queued. It will be empty at this time.
    sparse_bucket_drains_at: Time,
    /// Whether the latest short task overflowed that bucket.
    is_dense: bool,
}

/// These methods add tasks to the class's queues, and take tasks from them.
impl SchedulingClass {
    pub fn queued(&self) -> usize {
        self.anywhere.len() + self.preferred
    }

    pub fn placed(&self) -> usize {
        self.nodes.values().map(|capacity| capacity.placed() as usize).sum()
    }

    pub fn ready_tasks(&self) -> usize {
        self.queued() + self.placed()
    }

    pub fn is_feasible(&self) -> bool {
        self.nodes.values().any(|capacity| capacity.is_feasible)
    }

    pub fn has_tasks_for_anywhere(&self) -> bool {
        !self.anywhere.is_empty()
    }

    pub fn tasks_for_anywhere(&self) -> impl Iterator<Item = u64> {
        self.anywhere.iter().copied()
    }

    pub fn has_tasks_with_preference(&self) -> bool {
        self.preferred > 0
    }

    /// A task goes before those at the front of its queue that were submitted after it. Its input has only just been made, and
    /// can then be used and freed before it is spilled.
    pub fn enqueue(
        &mut self,
        now: Time,
        serial: u64,
        function: FunctionId,
        preference: Option<Preference>,
        goes_first: bool,
    ) {
        (self.used_at, self.is_dirty) = (now, true);
        if self.functions.len() <= MOST_FUNCTIONS && !self.functions.contains(&function) {
            self.functions.push(function);
        }
        let queue = match preference.and_then(|preference| reserve(&mut self.nodes, now, preference)) {
            Some(capacity) => {
                self.preferred += 1;
                &mut capacity.preferred
            }
            None => &mut self.anywhere,
        };
        if serial > self.latest_serial {
            self.latest_serial = serial;
            if !goes_first {
                return queue.push_back(serial);
            }
        }
        let place = if goes_first { Some(0) } else { queue.iter().take(PLACES_CONTESTED).position(|&it| it > serial) };
        queue.insert(place.unwrap_or(queue.len()), serial);
    }

    pub fn take_for_anywhere(&mut self) -> Option<u64> {
        (self.overtakes, self.reruns) = (0, self.reruns.saturating_sub(1));
        self.anywhere.pop_front()
    }

    /// Takes a task that prefers this node, or in its place one that prefers none and has been overtaken often enough.
    pub fn take_preferred(&mut self, position: usize) -> Option<u64> {
        let capacity = &self.nodes[position];
        if !self.anywhere.is_empty() && !capacity.preferred.is_empty() && !capacity.is_outside_set {
            if self.overtakes == MOST_OVERTAKES || self.reruns > 0 {
                return self.take_for_anywhere();
            }
            self.overtakes += 1;
        }
        self.nodes[position].preferred.pop_front().inspect(|_| self.preferred -= 1)
    }

    pub fn take_all(&mut self) -> VecDeque<u64> {
        self.preferred = 0;
        self.anywhere.drain(..).chain(self.nodes.values_mut().flat_map(|it| it.preferred.drain(..))).collect()
    }

    /// Lets any node have the tasks that prefer a node with no slots. The readers that wait for a suspect node are left for
    /// its column to steal, if any of that is left, and those that are dear to move go on waiting for it.
    pub fn requeue_tasks_of_unusable_nodes(&mut self, is_suspect: impl Fn(NodeId) -> bool) {
        let columns = Set::from_iter(self.nodes.values().filter(|it| it.slots > 0).filter_map(NodeCapacity::column));
        for (&node, capacity) in &mut self.nodes {
            let has_column = capacity.is_bound_to_column() && capacity.column().is_some_and(|it| columns.contains(&it));
            let would_wait = has_column || capacity.has_readers_that_are_dear_to_move();
            if capacity.slots == 0 && !(would_wait && is_suspect(node)) {
                self.preferred -= capacity.preferred.len();
                self.anywhere.extend(capacity.preferred.drain(..));
            }
        }
    }

    pub fn has_been_idle_for(&self, now: Time, duration: Duration) -> bool {
        self.ready_tasks() == 0 && now - self.used_at >= duration
    }

    pub fn node_at(&self, position: usize) -> NodeId {
        *self.nodes.get_index(position).expect("the position is in range").0
    }

    pub fn tick(&mut self, now: Time) {
        let is_busy = self.ready_tasks() > 0;
        // A node may have stalled, which raises the fan-out limit.
        self.is_dirty |= is_busy;
        self.functions.retain(|_| is_busy);
        self.helpers.retain(|_| is_busy);
        self.nodes.values_mut().for_each(|capacity| self.is_dirty |= capacity.tick(now, is_busy));
    }

    pub fn check_invariants(&self) {
        self.nodes.values().for_each(NodeCapacity::check_invariants);
        let preferred: usize = self.nodes.values().map(|capacity| capacity.preferred.len()).sum();
        assert_eq!(self.preferred, preferred, "the tasks that prefer a node are miscounted");
    }
}

/// Returns the preferred node's capacity, if that node takes the task.
fn reserve(
    nodes: &mut IndexMap<NodeId, NodeCapacity, FxBuildHasher>,
    now: Time,
    preference: Preference,
) -> Option<&mut NodeCapacity> {
    use Preference::*;
    let (Holder(node) | Gathered(node, _) | Helper(node) | InColumn(node, _) | WarmWorker(node)) = preference;
    let capacity = nodes.get_mut(&node)?;
    match preference {
        InColumn(_, column) if capacity.is_feasible => capacity.join_column(now, column),
        Gathered(_, time_to_send) if capacity.is_feasible => capacity.add_own_reader(now, time_to_send),
        _ if capacity.slots == 0 => return None,
        Helper(_) => capacity.add_others_reader(now),
        WarmWorker(_) => capacity.keep(now, Affinity::WarmWorker),
        Holder(_) | Gathered(..) | InColumn(..) => {}
    }
    Some(capacity)
}

/// These methods apply the fan-out limit, which bounds how many nodes are sent brief tasks.
///
/// An owner can feed only so many slots with brief tasks. Using more slots finishes nothing sooner. It only cuts the same
/// tasks into more and smaller packets, which the owner's machine pays for, and which a reader's request must queue behind.
/// So tasks that prefer no node keep to the first few nodes, and go further only past nodes that have stalled.
impl SchedulingClass {
    /// The nodes' positions, in the order in which the nodes are tried.
    pub fn positions(&self) -> impl Iterator<Item = usize> + use<> {
        (self.first_node..self.nodes.len()).chain(0..self.first_node)
    }

    /// Returns `None` if the run time of some function is unknown.
    pub fn longest_run_time(&self, run_time: impl Fn(FunctionId) -> Option<Duration>) -> Option<Duration> {
        if self.functions.len() > MOST_FUNCTIONS {
            return None;
        }
        self.functions.iter().try_fold(Duration::ZERO, |longest, &it| Some(longest.max(run_time(it)?)))
    }

    pub fn slots_worth_using(&self, run_time: impl Fn(FunctionId) -> Option<Duration>) -> Option<u32> {
        let longest = self.longest_run_time(run_time)?;
        Some(LEAST_FAN_OUT_SLOTS.max(longest.div_duration_f32(OWNERS_TIME_PER_TASK) as u32))
    }

    /// How many of the nodes, in order, it takes to provide the slots that are worth using.
    pub fn fan_out(&self, now: Time, slots_worth_using: Option<u32>) -> usize {
        let Some(mut wanted) = slots_worth_using else { return self.nodes.len() };
        let is_wanted = |&position: &usize| {
            let (capacity, before) = (&self.nodes[position], wanted);
            wanted = match capacity.is_stalled(now) {
                _ if capacity.is_outside_set => wanted,
                true => wanted.saturating_add(capacity.slots * (STALL_COMPENSATION - 1)),
                false => wanted.saturating_sub(capacity.slots),
            };
            before > 0
        };
        self.positions().take_while(is_wanted).count()
    }

    /// Counts a short task. While short tasks are sparse, they wait for the workers that have already run their function,
    /// because starting another worker would take longer than all of them together. A dense stream begins like a sparse
    /// one, so the nodes that were given its first tasks stop keeping their tasks as soon as the stream proves to be dense.
    pub fn warm_node_for_sparse_task(
        &mut self,
        now: Time,
        function: FunctionId,
        run_time: Duration,
    ) -> Option<Preference> {
        let full_at = now + SPARSE_BURST * SPARSE_IDLENESS;
        let drains_at = self.sparse_bucket_drains_at.max(now) + run_time.max(LEAST_SPARSE_WORK) * SPARSE_IDLENESS;
        self.sparse_bucket_drains_at = drains_at.min(full_at);
        let was_dense = mem::replace(&mut self.is_dense, drains_at > full_at);
        if self.is_dense {
            if !was_dense {
                self.nodes.values_mut().for_each(NodeCapacity::stop_keeping_for_warm_worker);
            }
            return None;
        }
        let nodes = self.positions().filter_map(|position| self.nodes.get_index(position));
        let warm = nodes.filter(|(_, capacity)| capacity.has_warm_worker(function));
        warm.min_by_key(|(_, it)| it.backlog() / it.slots as usize).map(|(&node, _)| Preference::WarmWorker(node))
    }
}

/// These methods let an idle node steal the tasks that were queued for another node.
impl SchedulingClass {
    /// Chooses the node for a shuffle's reader that was handed back. That is an idle node of the reader's column, or
    /// else the column's least busy node, unless the reader was recalled so that it could leave the column.
    pub fn node_in_column(&self, column: Column) -> Option<NodeId> {
        let members = || self.nodes.iter().filter(|(_, it)| it.column() == Some(column) && it.slots > 0);
        let has_room = |capacity: &NodeCapacity| capacity.idle_slots() as usize > capacity.preferred.len();
        let (&node, best) = members().min_by_key(|(_, it)| (it.excluded_until(), !has_room(it), it.backlog()))?;
        let may_leave = members().any(|(_, it)| it.recalling() > 0 && it.may_give_to_anyone());
        (has_room(best) || !may_leave).then_some(node)
    }

    /// Gives one of a node's readers to each of these helpers. Returns how many of those must first be recalled from the node.
    pub fn hand_over_readers(&mut self, now: Time, from: usize, helpers: impl Iterator<Item = usize>) -> u32 {
        let mut to_recall = 0;
        for helper in helpers {
            if let Some(serial) = self.nodes[from].preferred.pop_back() {
                self.nodes[helper].add_others_reader(now);
                self.nodes[helper].preferred.push_front(serial);
            } else {
                self.helpers.push(self.node_at(helper));
                to_recall += 1;
            }
        }
        self.nodes[from].begin_recall_of_readers(to_recall);
        self.is_dirty = true;
        to_recall
    }

    pub fn helper_for_recalled_reader(&mut self) -> Option<Preference> {
        self.helpers.pop().map(Preference::Helper)
    }

    pub fn columns_with_idle_slots(&self) -> Set<Column> {
        self.nodes.values().filter(|capacity| capacity.idle_slots() > 0).filter_map(NodeCapacity::column).collect()
    }

    /// Returns a test of whether a node would find a task to steal, which does not walk over all the other nodes each time.
    pub fn can_steal(&self) -> impl Fn(&NodeCapacity) -> bool + use<> {
        let victims = || self.nodes.values().filter(|capacity| !capacity.preferred.is_empty());
        let can_anyone_steal = victims().any(NodeCapacity::may_give_to_anyone);
        let columns: Set<Column> = victims().filter_map(NodeCapacity::column).collect();
        move |thief| can_anyone_steal || thief.column().is_some_and(|column| columns.contains(&column))
    }

    /// Takes a task from the longest queue in the thief's own column, or else from the longest that anyone may steal from.
    pub fn steal(&mut self, thief: usize) -> Option<u64> {
        let column = self.nodes[thief].column();
        let is_in_column = |capacity: &NodeCapacity| column.is_some() && capacity.column() == column;
        let victims = self
            .nodes
            .values_mut()
            .filter(|it| !it.preferred.is_empty() && (it.may_give_to_anyone() || is_in_column(it)));
        let serial = victims.max_by_key(|it| (is_in_column(it), it.preferred.len()))?.preferred.pop_back();
        serial.inspect(|_| self.preferred -= 1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::owner::samples::sample_node;

    #[test]
    fn a_task_that_becomes_ready_goes_before_those_that_were_submitted_after_it() {
        let mut class = SchedulingClass::default();
        [4, 6, 8, 1, 3, 9].into_iter().for_each(|it| class.enqueue(Time(0), it, FunctionId([0; 16]), None, false));
        assert_eq!(class.take_all(), [1, 3, 4, 6, 8, 9]);
    }

    #[test]
    fn sparse_tasks_and_their_bursts_wait_for_a_warm_worker_but_a_dense_stream_does_not() {
        const MILLISECOND: Duration = Duration::from_millis(1);
        let kept = |tasks: u32, gap: Duration| {
            let (mut class, function) = (SchedulingClass::default(), FunctionId([0; 16]));
            (0..2).for_each(|number| class.nodes.entry(sample_node(number)).or_default().slots = 1);
            (0..3).for_each(|_| class.nodes[1].occupy(Time(0), function, MILLISECOND));
            let nodes =
                (0..tasks).map(|nth| class.warm_node_for_sparse_task(Time(0) + gap * nth, function, MILLISECOND));
            nodes.filter(|it| matches!(it, Some(Preference::WarmWorker(node)) if *node == sample_node(1))).count()
        };
        assert_eq!(kept(1000, 20 * MILLISECOND), 1000);
        assert_eq!(kept(1000, Duration::ZERO), 16);
        assert!(kept(1000, MILLISECOND) < 20);
    }

    #[test]
    fn a_node_that_was_given_the_first_tasks_of_a_dense_stream_does_not_keep_its_tasks() {
        let keeps_tasks_after = |tasks: u64| {
            let (mut class, function) = (SchedulingClass::default(), FunctionId([0; 16]));
            class.nodes.entry(sample_node(0)).or_default().slots = 1;
            class.nodes[0].occupy(Time(0), function, LEAST_SPARSE_WORK);
            for serial in 0..tasks {
                let preference = class.warm_node_for_sparse_task(Time(0), function, Duration::ZERO);
                class.enqueue(Time(0), serial, function, preference, false);
            }
            class.nodes[0].note_progress(Time(0), Duration::ZERO);
            !class.nodes[0].may_give_to_anyone()
        };
        assert_eq!([16, 17].map(keeps_tasks_after), [true, false]);
    }
}
