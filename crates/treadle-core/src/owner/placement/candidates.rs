//! Which nodes may take the tasks of each scheduling class, and what becomes of the tasks that no node may take.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use super::class::{ClassKey, SchedulingClass};
use super::late_readers::share_out_late_readers;
use super::{GroupViews, Placement};
use crate::owner::session::Context;
use crate::protocol::failure::Failure;
use crate::protocol::groups::{GROUP_REMOVED, GroupView};
use crate::protocol::ids::{NodeId, RecordId};
use crate::protocol::labels::LabelSelector;
use crate::protocol::member::{Health, Member, MemberState, MemberStatus};
use crate::protocol::resources::Resources;
use crate::protocol::task::Strategy;
use crate::protocol::timing::{FORGET_CLASS_AFTER, MEMBERSHIP_LAG, WARN_OF_INFEASIBLE_AFTER};

/// Even tasks that need no resources need a process each.
const MOST_SLOTS: u64 = 1024;

/// The nodes that could run such a task if they were healthy, each with how many it could run at once.
fn feasible_nodes(
    ctx: &Context,
    ClassKey { resources, strategy, label_selector, .. }: &ClassKey,
) -> Vec<(NodeId, u32)> {
    // A worker does not wait for the membership, and may send the tasks that it submits to its own node. They must
    // arrive there before the worker blocks in `get`. The node runs the most deeply nested task first, and would
    // otherwise give the freed slot to a less deeply nested one, which takes one more process.
    let may_use_own_node = !ctx.is_driver() && *strategy == Strategy::Default && label_selector.is_empty();
    if !ctx.cluster().has_membership() && !may_use_own_node {
        return Vec::new();
    }
    let is_feasible =
        |member: &&Arc<Member>| member.resources.fits(resources) > 0 && ctx.health(member.id) != Health::Dead;
    let mut feasible: Vec<_> = ctx.cluster().members().filter(is_feasible).collect();
    feasible.retain(|member| label_selector.rank(|| member.all_labels()).is_some());
    let stays_with_cpus = |member: &&Arc<Member>| {
        member.resources.cpu > 0 && !ctx.cluster().member_state(member.id).is_some_and(MemberState::has_begun_to_drain)
    };
    match *strategy {
        Strategy::OnNode { node, soft }
            if !soft || (ctx.is_usable(node) && feasible.iter().any(|it| it.id == node)) =>
        {
            feasible.retain(|member| member.id == node);
        }
        _ if !label_selector.is_empty() => {}
        // A node with no CPUs was started that way in order to keep off it the work that does not ask for that node.
        _ if *resources == Resources::default() && feasible.iter().any(stays_with_cpus) => {
            feasible.retain(|member| member.resources.cpu > 0);
        }
        _ => {}
    }
    feasible.iter().map(|member| (member.id, member.resources.fits(resources).min(MOST_SLOTS) as u32)).collect()
}

/// The same for a task in a placement group, which only its bundles' nodes can run.
fn nodes_with_bundles(ctx: &Context, groups: &GroupViews, key: &ClassKey) -> Vec<(NodeId, u32)> {
    let mut slots = BTreeMap::new();
    for (node, room) in groups.bundles_for(&key.resources) {
        let state = node.and_then(|node| ctx.cluster().member_state(node));
        if let Some(state) = state.filter(|it| key.label_selector.rank(|| it.member.all_labels()).is_some()) {
            *slots.entry(state.member.id).or_default() += room.min(MOST_SLOTS) as u32;
        }
    }
    slots.into_iter().collect()
}

/// The tasks wait for as long as a bundle that could take them may yet be reserved.
fn judge_class_in_group(groups: &GroupViews, group: RecordId, resources: &Resources) -> InfeasibleAction {
    if groups.is_removed(group) {
        InfeasibleAction::Fail(GROUP_REMOVED.to_owned())
    } else if groups.get(group).is_some() && groups.bundles_for(resources).next().is_none() {
        InfeasibleAction::Fail(format!("no bundle that it may use in its placement group has {resources}"))
    } else {
        InfeasibleAction::Wait
    }
}

/// A degraded node that this process can reach is still given the tasks that no other node can take.
fn is_last_resort(ctx: &Context, node: NodeId) -> bool {
    ctx.cluster().status(node) == Some(MemberStatus::Degraded) && ctx.health(node) == Health::Healthy
}

/// Whether such a task can run only on a node that has been silent for so long that it has left the membership.
pub fn is_tied_to_expired_node(ctx: &Context, strategy: &Strategy) -> bool {
    matches!(*strategy, Strategy::OnNode { node, soft: false } if ctx.cluster().status(node) == Some(MemberStatus::Expired))
}

/// What to do about queued tasks that no node can take just now.
enum InfeasibleAction {
    Wait,
    Warn(String),
    Fail(String),
}

/// A node that joins has a new id, so it cannot match a selector that names only dead, leaving or unknown nodes.
fn selects_only_absent_nodes(ctx: &Context, selector: &LabelSelector) -> bool {
    let is_absent = |id: &str| {
        u64::from_str_radix(id, 16).ok().map(NodeId::from_bits).is_none_or(|node| {
            matches!(ctx.cluster().status(node), None | Some(MemberStatus::Dead | MemberStatus::Draining))
                || ctx.health(node) == Health::Dead
        })
    };
    ctx.cluster().has_membership() && selector.named_nodes().is_some_and(|ids| ids.into_iter().all(is_absent))
}

fn judge_stuck_class(ctx: &Context, key: &ClassKey, class: &SchedulingClass, waited: Duration) -> InfeasibleAction {
    let needs = || match &key.label_selector {
        selector if selector.is_empty() => key.resources.to_string(),
        selector if key.resources == Resources::default() => format!("labels that match {selector}"),
        selector => format!("{} with labels that match {selector}", key.resources),
    };
    match key.strategy {
        _ if ctx.has_no_node() => InfeasibleAction::Wait,
        Strategy::OnNode { node, soft: false } => match ctx.cluster().status(node) {
            Some(MemberStatus::Dead) => InfeasibleAction::Fail(format!("node {node} is dead")),
            Some(MemberStatus::Draining) => InfeasibleAction::Fail(format!("node {node} is leaving the cluster")),
            Some(_) if ctx.health(node) == Health::Dead => InfeasibleAction::Fail(format!("node {node} is dead")),
            // Silence may end, so it fails no task.
            Some(_) if ctx.is_given_up(node) => InfeasibleAction::Warn(format!(
                "Node {node} does not answer, so work that is tied to it is waiting. Bring the node back, or cancel the \
                 work and submit it with soft=True."
            )),
            Some(_) if !class.is_feasible() && ctx.cluster().has_membership() => {
                InfeasibleAction::Fail(format!("node {node} lacks {}", needs()))
            }
            None if waited >= MEMBERSHIP_LAG => InfeasibleAction::Fail(format!("node {node} is not in this cluster")),
            _ => InfeasibleAction::Wait,
        },
        _ if waited >= MEMBERSHIP_LAG && selects_only_absent_nodes(ctx, &key.label_selector) => InfeasibleAction::Fail(
            format!("every node that {} names is dead, is leaving, or is not in this cluster", key.label_selector),
        ),
        _ if class.has_warned || class.is_feasible() || waited < WARN_OF_INFEASIBLE_AFTER => InfeasibleAction::Wait,
        _ => InfeasibleAction::Warn(format!(
            "No node has {}, so work that needs it is waiting. Add such a node, or ask for less.",
            needs()
        )),
    }
}

impl Placement {
    pub(super) fn add_class(&mut self, ctx: &mut Context, key: ClassKey) -> usize {
        self.classes_by_resources.entry(key.resources.clone()).or_default().push(self.classes.len());
        let (index, _) = self.classes.insert_full(key, SchedulingClass::default());
        self.update_candidates_of(ctx, index);
        index
    }

    /// Call this when the membership, or the health of a node, has changed.
    pub fn update_candidates(&mut self, ctx: &mut Context) {
        (0..self.classes.len()).for_each(|index| self.update_candidates_of(ctx, index));
    }

    pub fn groups(&self) -> &GroupViews {
        &self.groups
    }

    pub fn follow_group(&mut self, ctx: &mut Context, group: RecordId) {
        self.groups.follow(ctx, group);
    }

    pub fn on_group_changed(&mut self, ctx: &mut Context, view: Arc<GroupView>) {
        let group = Some(view.id);
        self.groups.update(view);
        let affected = self.classes.keys().enumerate().filter(|(_, key)| key.resources.group() == group);
        Vec::from_iter(affected.map(|(index, _)| index)).into_iter().for_each(|it| self.update_candidates_of(ctx, it));
    }

    fn update_candidates_of(&mut self, ctx: &mut Context, index: usize) {
        let (key, class) = self.classes.get_index_mut(index).expect("the index is in range");
        let mut feasible = match key.resources.group() {
            Some(group) => {
                self.groups.follow(ctx, group);
                nodes_with_bundles(ctx, &self.groups, key)
            }
            None => feasible_nodes(ctx, key),
        };
        let has_usable = feasible.iter().any(|&(node, _)| ctx.is_usable(node));
        let takes_tasks = |node| if has_usable { ctx.is_usable(node) } else { is_last_resort(ctx, node) };
        feasible.iter_mut().filter(|(node, _)| !takes_tasks(*node)).for_each(|(_, slots)| *slots = 0);
        let usable_in_set = feasible.iter().filter(|&&(node, slots)| slots > 0 && self.demand.includes(node)).count();
        let (is_confined, spared) =
            (key.is_confined() && usable_in_set > 0, self.demand.spared_node(ctx, usable_in_set));
        let had_nodes = !class.nodes.is_empty();
        class.nodes.values_mut().for_each(|capacity| (capacity.slots, capacity.is_feasible) = (0, false));
        for &(node, slots) in &feasible {
            let capacity = class.nodes.entry(node).or_default();
            (capacity.slots, capacity.is_feasible) = (slots, true);
            capacity.is_outside_set = is_confined && (!self.demand.includes(node) || Some(node) == spared);
        }
        if key.label_selector.has_fallbacks() {
            for member in ctx.cluster().members() {
                if let Some(capacity) = class.nodes.get_mut(&member.id) {
                    capacity.label_rank = key.label_selector.rank(|| member.all_labels()).unwrap_or_default();
                }
            }
        }
        class.requeue_tasks_of_unusable_nodes(|node| !ctx.is_usable(node) && ctx.is_usable_or_suspect(node));
        if !had_nodes && !class.nodes.is_empty() {
            let own_node =
                class.nodes.get_index_of(&ctx.id().home).filter(|_| !ctx.is_driver() || self.prefers_own_node);
            class.first_node = own_node.unwrap_or_else(|| ctx.rng().usize(..class.nodes.len()));
        }
        (class.is_dirty, self.is_dirty) = (true, true);
    }

    pub fn tick_classes(&mut self, ctx: &mut Context) {
        let now = ctx.now();
        let count = self.classes.len();
        self.classes.retain(|key, class| {
            let is_over = key.resources.group().is_some_and(|group| self.groups.is_removed(group));
            !class.has_been_idle_for(now, if is_over { Duration::ZERO } else { FORGET_CLASS_AFTER })
        });
        if self.classes.len() < count {
            self.classes_by_resources.clear();
            for (index, key) in self.classes.keys().enumerate() {
                self.classes_by_resources.entry(key.resources.clone()).or_default().push(index);
            }
        }
        for (key, class) in &mut self.classes {
            class.tick(now);
            share_out_late_readers(ctx, key, class);
            self.is_dirty |= class.is_dirty;
            if class.queued() == 0 || class.nodes.values().any(|capacity| capacity.slots > 0) {
                (class.stuck_since, class.has_warned) = (None, false);
                continue;
            }
            // A node may be missing only because this process's own node has yet to hear of it, or to list it.
            if ctx.cluster().may_lack_members() {
                class.stuck_since = None;
            }
            let waited = now - *class.stuck_since.get_or_insert(now);
            let action = match self.groups.awaited_by(&key.resources) {
                Some(group) => judge_class_in_group(&self.groups, group, &key.resources),
                None => judge_stuck_class(ctx, key, class, waited),
            };
            match action {
                InfeasibleAction::Warn(warning) if !class.has_warned => {
                    class.has_warned = true;
                    ctx.warn(warning);
                }
                InfeasibleAction::Fail(reason) => {
                    let failure = Arc::new(Failure::Unschedulable { actor: None, reason });
                    self.unschedulable.push((class.take_all(), failure));
                }
                InfeasibleAction::Wait | InfeasibleAction::Warn(_) => {}
            }
        }
    }

    /// Whether some queued task has no node to go to.
    pub fn has_stuck_tasks(&self) -> bool {
        self.classes.values().any(|class| class.stuck_since.is_some())
    }

    /// The serials of the queued tasks for which [`is_tied_to_expired_node`] is true.
    pub fn tasks_tied_to_expired_nodes(&self, ctx: &Context) -> impl Iterator<Item = u64> {
        let tied = self.classes.iter().filter(|(key, _)| is_tied_to_expired_node(ctx, &key.strategy));
        tied.flat_map(|(_, class)| class.tasks_for_anywhere())
    }

    /// Has the task of the latest offer failed, once the round is over.
    pub fn refuse(&mut self, serial: u64, failure: Failure) {
        self.unschedulable.push(([serial].into(), failure.into()));
    }

    pub fn has_unschedulable_tasks(&self) -> bool {
        !self.unschedulable.is_empty()
    }

    /// Returns the serial of a task that no node will ever take, with the failure that the task should end with.
    pub fn next_unschedulable(&mut self) -> Option<(u64, Arc<Failure>)> {
        let (serials, failure) = self.unschedulable.last_mut()?;
        let next = serials.pop_front().map(|serial| (serial, failure.clone()));
        self.unschedulable.pop_if(|(serials, _)| serials.is_empty());
        next
    }
}
