//! Choosing a node for each task that is ready to run, and for the stripes of each stage's results.
//!
//! Tasks that need the same resources and have the same strategy form a scheduling class, which has its own queues. A node
//! is sent only enough of a class to cover the round trip, measured in expected run time: a few long tasks for each slot,
//! or hundreds of brief ones. The rest stay queued here, where any node can still be given them.
//!
//! **Guarantees.** A task is offered only to a node that has the resources for it. A task whose inputs are on some node
//! goes to that node first, even if the node is busy, and another node steals the task only when the preferred node has
//! all the work that it can use. A task that prefers no node goes to an idle slot before a busy one. A task that waits
//! on one node while another node has an idle slot is recalled. Silence never makes a task unschedulable. Tasks that
//! prefer a node go before those that prefer none, but never starve them.
//!
//! A task is never offered to a node that its label selector rules out. If the selector has fallbacks, the task goes to an
//! idle slot of the most preferred node that has one, wherever its inputs are.
//!
//! **Left to others.** This component knows a task only by its serial and its template. `tasks` sends the attempts, and
//! skips an offered task that is no longer queued. Each node decides which of the tasks that it was sent runs next.
//!
//! **What a rule can see.** A class mixes the tasks of many functions, and its queues hold only serials. A round
//! chooses the node before it learns which task is next, so a rule that depends on the function must act in `enqueue`,
//! or become part of `ClassKey`. Every count here covers only this owner's tasks. Of a node, a rule sees only its
//! `MemberState` and its health. Any other fact, such as how full its store is, must first be added to the protocol.
//!
//! **Where a new rule goes.**
//!
//! - `candidates`: which nodes may take a class's tasks, and what happens when none may.
//! - `group_views`: where the bundles of placement groups are.
//! - `locality`: which node one task is best run on.
//! - `round`: the order in which nodes are filled, and when tasks are recalled.
//! - `class` and `capacity`: work stealing, the fan-out limit, and how long a node keeps the tasks that prefer it.
//! - `quarantine`: where the tasks that were lost with a node go.
//! - `demand`: this process's share of a busy cluster.
//! - `sinks`: which nodes take a stage's stripes. `balance` gives each its indices, and `stage` says when that is done.
//! - `laggards`: which of those nodes do not keep up. `late_readers` shares out the readers of such a node.
//! - `pacing`: which makers get no more of a stage's tasks, so that all end together.

mod backlog;
mod balance;
mod candidates;
mod capacity;
mod class;
mod demand;
mod estimates;
mod group_views;
mod laggards;
mod late_readers;
mod locality;
mod pacing;
mod quarantine;
mod round;
mod sinks;
mod stage;
mod stage_sizes;
mod stages;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use indexmap::IndexMap;
use rustc_hash::FxBuildHasher;

pub use self::candidates::is_tied_to_expired_node;
use self::capacity::NodeCapacity;
use self::class::{ClassKey, Preference, SchedulingClass};
use self::demand::{ClusterDemand, DECLARE_FROM_TASKS};
use self::estimates::Estimates;
pub use self::group_views::GroupViews;
use self::locality::{are_cheap_to_move, preference_by_inputs, sample_inputs};
pub use self::quarantine::{quarantine, release_from_quarantine};
pub use self::round::{DispatchOptions, Room};
use self::stage::Stage;
use super::objects::Objects;
use super::session::Context;
use crate::Map;
use crate::protocol::failure::Failure;
use crate::protocol::ids::{FunctionId, NodeId, ObjectId};
use crate::protocol::message::{DataDemand, NodeSet};
use crate::protocol::resources::{Resources, UNIT};
use crate::protocol::ring::MOST_SINKS;
use crate::protocol::task::{Constraint, Kind, Strategy, Template};
use crate::protocol::time::Time;

/// With this many unfinished tasks, it is worth a moment to learn how long they take before using every node.
const SAMPLE_FROM_TASKS: usize = 1 << 16;

/// What this component needs to know of a function or a constructor whose inputs are ready.
#[derive(Clone, Copy, Debug)]
pub struct ReadyTask<'a> {
    pub serial: u64,
    pub template: &'a Template,
    pub has_been_sent: bool,
    pub may_retry: bool,
    /// How often a node has handed the task back without starting it.
    pub spillbacks: u8,
}

#[derive(Debug, Default)]
pub struct Placement {
    classes: IndexMap<ClassKey, SchedulingClass, FxBuildHasher>,
    /// The positions of the classes that need each set of resources.
    classes_by_resources: Map<Resources, Vec<usize>>,
    /// Whether any class is dirty.
    is_dirty: bool,
    /// The queued tasks that no node will ever take, with the reason. They are failed under the poll's budget.
    unschedulable: Vec<(VecDeque<u64>, Arc<Failure>)>,
    estimates: Estimates,
    demand: ClusterDemand,
    /// The stages, by the number of returns that their tasks have.
    stages: Map<u32, Stage>,
    groups: GroupViews,
    /// How many unfinished tasks this process had at the latest round or tick.
    unfinished_tasks: usize,
    /// Whether no other driver uses this driver's node. Drivers that share a node do not all start their tasks there.
    prefers_own_node: bool,
}

impl Placement {
    /// Queues a task. `input_at` gives each of the `input_count` objects that the task is expected to read.
    pub fn enqueue(
        &mut self,
        ctx: &mut Context,
        objects: &Objects,
        task: ReadyTask,
        input_count: usize,
        input_at: impl Fn(usize) -> ObjectId,
    ) {
        let (key, function) = (ClassKey::of(task.template), task.template.function);
        let may_choose = key.strategy == Strategy::Default && !key.label_selector.has_fallbacks();
        let index = self.classes.get_index_of(&key).unwrap_or_else(|| self.add_class(ctx, key));
        let class = &mut self.classes[index];
        let (mut is_hot, record) = (false, ctx.own_record(task.serial));
        let is_rerun = || task.has_been_sent && objects.get(record).is_some_and(|it| !it.is_pending());
        let preference = may_choose.then(|| {
            let hot_piece_bytes = |pieces, index| self.stages.get_mut(&pieces)?.add_reader(ctx.now(), index);
            let by_inputs = (input_count > 0).then(|| {
                let samples = sample_inputs(objects, task.serial, input_count, &input_at, hot_piece_bytes);
                is_hot = samples.iter().any(|sample| sample.is_hot);
                // The reruns of each past stage wait for the last of the stage before, so none should queue for its inputs' node.
                if is_rerun() && self.estimates.usual(function).is_some_and(|it| are_cheap_to_move(&samples, it)) {
                    return None;
                }
                preference_by_inputs(ctx, class, &samples, task.spillbacks > 0)
                    .or_else(|| (task.spillbacks > 0).then(|| class.helper_for_recalled_reader())?)
            });
            by_inputs.flatten().or_else(|| {
                // A worker knows only where its own tasks have run, although its job may have warm workers on every node.
                let run_time = self.estimates.if_short(function).filter(|_| ctx.is_driver() && !task.has_been_sent)?;
                class.warm_node_for_sparse_task(ctx.now(), function, run_time)
            })
        });
        crate::dbg(format!("q:{}:{}{}{}{}", if input_count > 8 {"R"} else {"M"}, preference.flatten().map_or("none".into(), |it| crate::head(&it)), if task.has_been_sent {"+sent"} else {""}, if task.spillbacks > 0 {"+back"} else {""}, if is_rerun() {"+rerun"} else {""}), 1);
        if input_count > 8 && let Some(Preference::Gathered(node, _)) = preference.flatten() {
            let here = (0..16).filter(|n| { let i = input_at(n * input_count / 16); objects.get(i.record).and_then(|it| it.locations()).is_some_and(|it| it.holders_of(i.index).contains(&node)) }).count();
            crate::dbg(format!("local:{}/4", here / 4), 1);
        }
        class.reruns += usize::from(preference.flatten().is_none() && is_rerun());
        if is_hot && let Some(Preference::InColumn(node, _)) = preference.flatten() {
            class.nodes.entry(node).and_modify(|capacity| capacity.hot_readers += 1);
        }
        // A hot index's reader takes longest, so a stage would end with it if it did not start first.
        class.enqueue(ctx.now(), task.serial, function, preference.flatten(), task.has_been_sent || is_hot);
        self.is_dirty = true;
    }

    /// Empties the queues of this template's class, and returns the serials that were in them. Some may have just been found
    /// unschedulable, so all of those are returned too.
    pub fn take_queued(&mut self, template: &Template) -> Vec<u64> {
        let queued = self.classes.get_mut(&ClassKey::of(template)).map(SchedulingClass::take_all);
        self.unschedulable.drain(..).map(|(serials, _)| serials).chain(queued).flatten().collect()
    }

    pub fn has_tasks_to_place(&self) -> bool {
        self.is_dirty
    }

    /// An attempt no longer takes up room on its node. `took` is its run time, if it ran to its end.
    pub fn vacate(&mut self, ctx: &Context, template: &Template, node: NodeId, room: Room, took: Option<Duration>) {
        let spreads_actors = template.kind == Kind::Actor && room.strategy == Strategy::Spread;
        self.update_capacity(
            &ClassKey { strategy: room.strategy, spreads_actors, ..ClassKey::of(template) },
            node,
            |capacity| {
                capacity.vacate(room.work);
                took.into_iter().for_each(|took| capacity.note_progress(ctx.now(), took));
            },
        );
    }

    /// Gives a node no tasks of this template's class until the given time.
    pub fn exclude(&mut self, template: &Template, node: NodeId, until: Time) {
        self.update_capacity(&ClassKey::of(template), node, |capacity| capacity.exclude_until(until));
    }

    /// Ends every exclusion of this node. One that is still deserved begins again with the next task that the node hands back.
    /// It also has the next turn at spread tasks, or one that the other nodes hand back would visit them all while they are cold.
    pub fn readmit(&mut self, node: NodeId) {
        for (key, class) in &mut self.classes {
            if let Some(position) = class.nodes.get_index_of(&node).filter(|_| key.strategy == Strategy::Spread) {
                class.first_node = position;
            }
            if class.nodes.get_mut(&node).is_some_and(NodeCapacity::readmit) {
                (class.is_dirty, self.is_dirty) = (true, true);
            }
        }
    }

    fn update_capacity(&mut self, key: &ClassKey, node: NodeId, update: impl FnOnce(&mut NodeCapacity)) {
        if let Some(class) = self.classes.get_mut(key) {
            class.nodes.get_mut(&node).map(update);
            (class.is_dirty, self.is_dirty) = (true, true);
        }
    }

    /// The node says whether this process's tasks that need these resources are waiting there.
    pub fn on_backpressure(&mut self, node: NodeId, resources: &Resources, is_full: bool) {
        for &index in self.classes_by_resources.get(resources).into_iter().flatten() {
            let class = &mut self.classes[index];
            class.nodes.get_mut(&node).into_iter().for_each(|capacity| capacity.set_full(is_full));
            (class.is_dirty, self.is_dirty) = (true, true);
        }
    }

    pub fn on_tasks_recalled(&mut self, node: NodeId, resources: Resources, constraint: Constraint, has_more: bool) {
        if let Some(class) = self.classes.get_mut(&ClassKey::new(resources, constraint)) {
            class.nodes.get_mut(&node).into_iter().for_each(|capacity| capacity.on_recalled(has_more));
            (class.is_dirty, self.is_dirty) = (true, true);
        }
    }

    pub fn prefer_own_node(&mut self) {
        self.prefers_own_node = true;
    }

    fn capacities(&self, template: &Template) -> impl Iterator<Item = (&NodeId, &NodeCapacity)> {
        self.classes.get(&ClassKey::of(template)).into_iter().flat_map(|class| &class.nodes)
    }

    /// The nodes that may be given such a task just now.
    pub fn nodes_for(&self, template: &Template) -> impl Iterator<Item = NodeId> {
        self.capacities(template).filter(|(_, capacity)| capacity.slots > 0).map(|(&node, _)| node)
    }

    pub fn has_other_node(&self, template: &Template, than: NodeId) -> bool {
        self.capacities(template).any(|(&node, capacity)| node != than && capacity.slots > 0 && !capacity.is_excluded())
    }

    /// If no node has the resources for such a task, returns for how long tasks are known to have waited for one.
    pub fn infeasible_for(&self, now: Time, template: &Template) -> Option<Option<Duration>> {
        let class = self.classes.get(&ClassKey::of(template)).filter(|class| !class.is_feasible())?;
        Some(class.stuck_since.map(|since| now - since))
    }

    pub fn note_run_time(&mut self, function: FunctionId, took: Duration) {
        self.estimates.note(function, took);
    }

    /// How long the function usually takes, and whether it is short.
    pub fn estimate(&self, function: FunctionId) -> (Option<Duration>, bool) {
        (self.estimates.usual(function), self.estimates.if_short(function).is_some())
    }

    /// The number of slots that this process can keep busy with a class's tasks, or `None` if there is no known limit.
    fn slots_worth_using(&self, class: &SchedulingClass) -> Option<u32> {
        let untried = (self.unfinished_tasks >= SAMPLE_FROM_TASKS).then_some(Duration::ZERO);
        class.slots_worth_using(|function| self.estimates.usual(function).or(untried))
    }

    /// The number of attempts that take up room on nodes.
    pub fn placed_count(&self) -> usize {
        self.classes.values().map(SchedulingClass::placed).sum()
    }

    pub fn check_invariants(&self) {
        self.classes.values().for_each(SchedulingClass::check_invariants);
        self.stages.values().for_each(Stage::check_invariants);
        assert!(self.is_dirty || self.classes.values().all(|class| !class.is_dirty), "a dirty class would be missed");
    }
}

/// These methods keep this process to its share of a busy cluster. `demand` has the rules.
impl Placement {
    fn confined_classes(&self) -> impl Iterator<Item = (&ClassKey, &SchedulingClass)> {
        self.classes.iter().filter(|(key, _)| key.is_confined())
    }

    /// The CPUs that the ready tasks could use, or zero if those tasks are few.
    fn cpu_demand(&self) -> u64 {
        let (mut tasks, mut cpu) = (0, 0);
        for (key, class) in self.confined_classes() {
            let ready = class.ready_tasks();
            tasks += ready;
            cpu += key.resources.cpu * (ready as u64).min(self.slots_worth_using(class).map_or(u64::MAX, u64::from));
        }
        // A node is busy with a stage's task until the result has been saved, which may be long after the task has run.
        let unsaved: usize = self.stages.values().filter(|it| it.is_announced()).map(Stage::sent_tasks).sum();
        let is_saving = unsaved > 0 && self.demand.is_declared();
        if tasks < DECLARE_FROM_TASKS && !is_saving { 0 } else { cpu.max(unsaved as u64 * UNIT) }
    }

    fn data_demand(&self, ctx: &Context, objects: &Objects) -> DataDemand {
        let now = ctx.now();
        let is_reading = self.stages.values().any(Stage::is_past_half)
            && !self.confined_classes().any(|(_, class)| class.has_tasks_for_anywhere());
        let stages = || self.stages.values().filter(|stage| stage.has_tasks() || (is_reading && stage.is_read()));
        let stage_bytes = stages().filter_map(|it| it.expected_bytes(now)).reduce(u64::saturating_add);
        let largest = stages().max_by_key(|it| it.expected_bytes(now));
        let sinks: Arc<[NodeId]> = largest.map_or_else(Arc::default, |it| it.sinks().into());
        let is_settled = largest.is_some_and(|it| it.is_settled(now));
        let large_made_eighths = largest.filter(|it| it.is_large(ctx)).map(Stage::made_eighths);
        let would_link_to_many =
            |stage: &Stage| ctx.cluster().known_nodes().len() > MOST_SINKS && self.mostly_sends(stage);
        let most_nodes = largest.filter(|_| is_settled).and_then(|stage| match sinks.len() {
            sinks if is_reading => Some(sinks),
            sinks if stage.is_large(ctx) => would_link_to_many(stage).then_some(sinks),
            // The sinks would keep up with few more makers than this.
            sinks => would_link_to_many(stage).then_some(sinks * 3 / 2),
        });
        let (stored_bytes, has_stage) = (objects.stored_bytes(), stages().any(Stage::is_announced));
        DataDemand {
            stored_bytes,
            has_stage,
            stage_bytes,
            large_made_eighths,
            sinks,
            is_settled,
            most_nodes,
            is_reading,
        }
    }

    /// Whether the ready tasks are all this stage's, and spend less time running than their results take to send.
    fn mostly_sends(&self, stage: &Stage) -> bool {
        let ready: usize = self.confined_classes().map(|(_, class)| class.ready_tasks()).sum();
        let run_time = |class: &SchedulingClass| class.longest_run_time(|function| self.estimates.usual(function));
        let longest = self.confined_classes().try_fold(Duration::ZERO, |most, (_, it)| Some(most.max(run_time(it)?)));
        ready <= stage.unfinished_tasks() && longest.is_some_and(|run_time| stage.is_bound_by_sinks(run_time))
    }

    pub fn is_in_node_set(&self, node: NodeId) -> bool {
        self.demand.includes(node)
    }

    pub fn has_demand_or_stages(&self) -> bool {
        self.demand.is_declared() || !self.stages.is_empty()
    }

    pub fn tick_sharing(&mut self, ctx: &mut Context, objects: &Objects, unfinished_tasks: usize) {
        self.unfinished_tasks = unfinished_tasks;
        self.tick_stages(ctx);
        static N: std::sync::atomic::AtomicU64 = std::sync::atomic::AtomicU64::new(0);
        if ctx.is_driver() && N.fetch_add(1, std::sync::atomic::Ordering::Relaxed) % 20 == 0 {
            let c = self.classes.values().max_by_key(|it| it.ready_tasks());
            let c = c.map(|c| { let n = |f: fn(&NodeCapacity) -> bool| c.nodes.values().filter(|it| f(it)).count(); format!("queued {} any {} placed {} on {} noslot {} excl {} inset {} resting {} giving {}", c.queued(), c.tasks_for_anywhere().count(), c.placed(), n(|it| it.placed() > 0), n(|it| it.slots == 0), n(|it| it.is_excluded()), n(|it| !it.is_outside_set), n(|it| it.rests_until.is_some()), n(|it| it.backlog() > 0 && it.may_give_to_anyone())) });
            let s = Vec::from_iter(self.stages.values().map(|it| (it.unfinished_tasks(), it.sent_tasks(), it.sinks().len())));
            eprintln!("DBG {} unfinished {unfinished_tasks} unavail {} stages {s:?} {} {:?}", std::time::UNIX_EPOCH.elapsed().unwrap().as_secs() % 10000, objects.unavailable().ids().count(), c.unwrap_or_default(), std::mem::take(&mut *crate::DBG.lock().unwrap()));
        }
        if self.demand.is_declared() && self.demand.tick(ctx, self.cpu_demand(), self.data_demand(ctx, objects)) {
            self.update_candidates(ctx);
        }
    }

    /// Call this when a driver has moved, because its demand was known only to its old node.
    pub fn declare_again(&mut self, ctx: &mut Context, objects: &Objects) {
        self.demand.declare_again(ctx, self.data_demand(ctx, objects));
    }

    pub fn on_node_set(&mut self, ctx: &mut Context, set: NodeSet) {
        if self.demand.is_declared() {
            self.demand.adopt(set);
            self.update_candidates(ctx);
            self.plan_stages(ctx);
        }
    }
}
