//! One round of placement, which offers a bounded number of queued tasks to nodes.
//!
//! Each dirty class is given five passes, in the order of `PASSES`. Tasks go first to idle slots, and then to busy
//! nodes that still have room. Only after that does an idle slot steal a task that prefers another node. If slots are
//! still idle afterwards, tasks that wait on other nodes are recalled.

use std::collections::VecDeque;
use std::mem;
use std::time::Duration;

use super::capacity::NodeCapacity;
use super::class::{ClassKey, SchedulingClass};
use super::demand::{DECLARE_FROM_TASKS, DIVIDE_FROM_NODES};
use super::quarantine::filling_order;
use super::{Placement, ReadyTask};
use crate::BUDGET;
use crate::owner::objects::Objects;
use crate::owner::session::Context;
use crate::protocol::ids::NodeId;
use crate::protocol::message::OwnerToNode;
use crate::protocol::task::{Kind, Strategy};
use crate::protocol::timing::{LEAST_TASK_WORK, MOST_TASK_WORK, SLOT_WINDOW, SPILL_BACK_FROM, WORK_PER_KIB};

/// Readers that would not be given to another node count for this many times less, down to `MOST_TASK_WORK / READERS_GO_DEEPER_BY`.
/// Otherwise a node runs a few, and gives its slot to another job's long task while the next few are on their way.
const READERS_WORK_DIVISOR: u32 = 64;
const READERS_GO_DEEPER_BY: u32 = 8;
/// The most spillbacks of one task. In a spillback, a node hands a task back unstarted because another node might be
/// idle.
const MOST_SPILLBACKS: u8 = 2;

/// The terms on which a task is sent to a node.
#[derive(Clone, Copy, Debug)]
pub struct DispatchOptions {
    /// Pass this to [`Placement::vacate`] when the attempt ends.
    pub room: Room,
    /// Whether the node should hand the task back if it cannot start the task soon.
    pub may_spill_back: bool,
}

/// The room that an attempt takes up on its node.
#[derive(Clone, Copy, Debug)]
pub struct Room {
    pub(super) work: Duration,
    /// The strategy of the class in which the room is counted. A task's own strategy changes when a soft affinity gives way.
    pub(super) strategy: Strategy,
}

/// Which nodes a pass fills, and from which queue. A busy node has room in its window, although it has no idle slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Pass {
    IdlePreferred,
    IdleAnywhere,
    BusyPreferred,
    BusyAnywhere,
    /// Idle slots take the tasks that prefer other nodes, once those nodes have all the tasks that they can use.
    IdleSteal,
}

const PASSES: [Pass; 5] =
    [Pass::IdlePreferred, Pass::IdleAnywhere, Pass::BusyPreferred, Pass::BusyAnywhere, Pass::IdleSteal];

impl Pass {
    fn has_room(self, capacity: &NodeCapacity) -> bool {
        match self {
            Self::IdleAnywhere | Self::BusyAnywhere | Self::IdleSteal
                if capacity.is_outside_set || capacity.rests_until.is_some() =>
            {
                false
            }
            Self::BusyAnywhere if capacity.is_lagging => false,
            Self::BusyPreferred | Self::BusyAnywhere => capacity.has_less_work_than(SLOT_WINDOW),
            Self::IdlePreferred | Self::IdleAnywhere | Self::IdleSteal => capacity.would_start_at_once(),
        }
    }

    fn is_for_anywhere(self) -> bool {
        matches!(self, Self::IdleAnywhere | Self::BusyAnywhere)
    }

    fn has_tasks(self, class: &SchedulingClass) -> bool {
        if self.is_for_anywhere() { class.has_tasks_for_anywhere() } else { class.has_tasks_with_preference() }
    }

    fn take(self, class: &mut SchedulingClass, position: usize) -> Option<u64> {
        match self {
            Self::IdleAnywhere | Self::BusyAnywhere => class.take_for_anywhere(),
            Self::IdlePreferred | Self::BusyPreferred => class.take_preferred(position),
            Self::IdleSteal => class.steal(position),
        }
    }
}

/// How far a round has got.
#[derive(Debug)]
pub struct Round {
    class: usize,
    /// How many of the class's passes have begun.
    passes_begun: usize,
    /// The positions of the nodes that the current pass has yet to fill, in order.
    with_room: VecDeque<usize>,
    /// The position of the node in the latest offer.
    offered: Option<usize>,
    budget: usize,
}

impl Round {
    fn pass(&self) -> Pass {
        PASSES[self.passes_begun - 1]
    }
}

impl Placement {
    /// Begins a round of placement, or returns `None` if nothing has changed that could let a task be placed.
    pub fn begin_round(&mut self, ctx: &mut Context, objects: &Objects, unfinished_tasks: usize) -> Option<Round> {
        if !mem::take(&mut self.is_dirty) {
            return None;
        }
        self.unfinished_tasks = unfinished_tasks;
        if ctx.cluster().known_nodes().len() >= DIVIDE_FROM_NODES && unfinished_tasks >= DECLARE_FROM_TASKS {
            let cpu = self.cpu_demand();
            if self.demand.is_less_than(cpu) {
                self.demand.raise(ctx, cpu, self.data_demand(ctx, objects));
            }
        }
        Some(Round { class: 0, passes_begun: 0, with_room: VecDeque::new(), offered: None, budget: 2 * BUDGET })
    }

    /// Takes the next task off its queue, and returns its serial with the node for it. The caller accepts the offer, unless
    /// the task is no longer queued, and must keep calling until this returns `None`.
    pub fn next_offer(&mut self, ctx: &mut Context, round: &mut Round) -> Option<(u64, NodeId)> {
        loop {
            let (key, class) = self.classes.get_index_mut(round.class)?;
            if round.budget == 0 {
                (class.is_dirty, self.is_dirty) = (true, true);
                return None;
            }
            if round.passes_begun > 0 {
                if let Some(offer) = continue_pass(key, class, round) {
                    return Some(offer);
                }
            } else if !mem::take(&mut class.is_dirty) || (self.demand.is_undecided() && key.is_confined()) {
                round.class += 1;
                continue;
            }
            if round.passes_begun < PASSES.len() {
                round.passes_begun += 1;
                self.begin_pass(ctx, round);
            } else {
                self.recall_waiting_tasks(ctx, round.class);
                (round.class, round.passes_begun) = (round.class + 1, 0);
            }
        }
    }

    /// Lists the nodes that have room in the round's current pass, in the order in which they will be filled.
    fn begin_pass(&mut self, ctx: &mut Context, round: &mut Round) {
        let ((key, class), pass) = (self.classes.get_index(round.class).expect("the index is in range"), round.pass());
        round.with_room.clear();
        if !pass.has_tasks(class) {
            return;
        }
        let is_limited = pass.is_for_anywhere()
            && key.strategy != Strategy::Spread
            && !key.label_selector.has_fallbacks()
            && !key.strategy.is_quarantined();
        let fan_out = class.fan_out(ctx.now(), is_limited.then(|| self.slots_worth_using(class)).flatten());
        round.with_room.extend(class.positions().take(fan_out).filter(|&it| pass.has_room(&class.nodes[it])));
        if let Strategy::Quarantined { lost, .. } = key.strategy {
            // The class has only just been made, so the job's other classes know better which nodes are busy.
            let alike = &self.classes_by_resources[&key.resources];
            let is_filled =
                |node| alike.iter().any(|&it| self.classes[it].nodes.get(&node).is_some_and(NodeCapacity::is_filled));
            let order = filling_order(ctx, lost);
            round.with_room.make_contiguous().sort_by_cached_key(|&position| {
                let node = class.node_at(position);
                (is_filled(node), order(node, class.nodes[position].slots))
            });
        }
        if key.label_selector.has_fallbacks() {
            round.with_room.make_contiguous().sort_by_key(|&position| class.nodes[position].label_rank);
        }
        if pass == Pass::IdleSteal && !round.with_room.is_empty() {
            let can_steal = class.can_steal();
            round.with_room.retain(|&position| can_steal(&class.nodes[position]));
        }
    }

    /// Counts the task of the latest offer against its node's room. `bytes` is what the node must keep in memory for it.
    pub fn accept_offer(&mut self, ctx: &Context, round: &Round, task: ReadyTask, bytes: u32) -> DispatchOptions {
        let is_first_of_stage = self.is_first_of_stage(ctx, task.template);
        let (key, class) = self.classes.get_index_mut(round.class).expect("the index is in range");
        let (position, function) = (round.offered.expect("an offer was made"), task.template.function);
        let estimate = self.estimates.usual(function);
        // A task that cannot be tried again is not left waiting on a node, because that node might die.
        let fills_window = !task.may_retry || task.template.kind == Kind::Actor || is_first_of_stage;
        let expected = estimate.unwrap_or(MOST_TASK_WORK).max(WORK_PER_KIB * (bytes >> 10));
        let is_reader = !round.pass().is_for_anywhere() && class.nodes[position].keeps_readers();
        let most_work = estimate.filter(|_| is_reader).map_or(MOST_TASK_WORK, |_| {
            (expected / READERS_WORK_DIVISOR).clamp(MOST_TASK_WORK / READERS_GO_DEEPER_BY, MOST_TASK_WORK)
        });
        let work = if fills_window { SLOT_WINDOW } else { expected.clamp(LEAST_TASK_WORK, most_work) };
        let has_choice = round.pass() == Pass::IdleAnywhere && class.nodes.len() > 1;
        let is_long = |usual| usual >= SPILL_BACK_FROM && self.estimates.if_short(function).is_none();
        let may_spill_back = has_choice && task.spillbacks < MOST_SPILLBACKS && estimate.is_none_or(is_long);
        class.nodes[position].occupy(ctx.now(), function, work);
        if key.strategy == Strategy::Spread {
            class.first_node = (position + 1) % class.nodes.len();
        }
        self.demand.note_launch();
        DispatchOptions { room: Room { work, strategy: key.strategy }, may_spill_back }
    }

    fn recall_waiting_tasks(&mut self, ctx: &mut Context, index: usize) {
        let class = &self.classes[index];
        if class.queued() > 0 || !class.nodes.values().any(NodeCapacity::may_recall) {
            return;
        }
        let claimed: u32 =
            class.nodes.values().filter(|capacity| capacity.slots > 0).map(NodeCapacity::recalling).sum();
        let positions = class.positions().take(class.fan_out(ctx.now(), self.slots_worth_using(class)));
        let mut idle =
            positions.map(|position| class.nodes[position].idle_slots()).sum::<u32>().saturating_sub(claimed);
        let columns = class.columns_with_idle_slots();
        let has_taker =
            |it: &NodeCapacity| it.may_give_to_anyone() || it.column().is_some_and(|column| columns.contains(&column));
        let (key, class) = self.classes.get_index_mut(index).expect("the index is in range");
        for (&node, capacity) in class.nodes.iter_mut().filter(|(_, it)| it.may_recall() && has_taker(it)) {
            let most = capacity.begin_recall(&mut idle);
            if most > 0 {
                let (resources, constraint) = (key.resources.clone(), key.constraint().into());
                ctx.send_to_node(node, OwnerToNode::RecallQueuedTasks { resources, constraint, most });
            }
        }
    }
}

/// Returns the pass's next task and the node for it, or `None` when the pass has run out of tasks or of room.
fn continue_pass(key: &ClassKey, class: &mut SchedulingClass, round: &mut Round) -> Option<(u64, NodeId)> {
    let pass = round.pass();
    if let Some(position) = round.offered.take().filter(|&position| pass.has_room(&class.nodes[position])) {
        // Filling one node before the next keeps a light job on few workers.
        let takes_turns = key.strategy == Strategy::Spread || matches!(pass, Pass::BusyAnywhere | Pass::IdleSteal);
        if !takes_turns {
            round.with_room.push_front(position);
        } else if key.label_selector.has_fallbacks() {
            // The node takes turns only with the nodes that the selector ranks equally.
            let rank = class.nodes[position].label_rank;
            round.with_room.insert(round.with_room.partition_point(|&it| class.nodes[it].label_rank <= rank), position);
        } else {
            round.with_room.push_back(position);
        }
    }
    while pass.has_tasks(class) {
        let position = round.with_room.pop_front()?;
        if let Some(serial) = pass.take(class, position) {
            (round.offered, round.budget) = (Some(position), round.budget - 1);
            return Some((serial, class.node_at(position)));
        }
    }
    None
}
