//! Which nodes can take each shape of task, and what becomes of the tasks that none can.

use std::mem;
use std::sync::Arc;
use std::time::Duration;

use super::backlog::{Key, Seat, Shape};
use crate::Set;
use crate::owner::Owner;
use crate::owner::tasks::task::Stage;
use crate::protocol::failure::Failure;
use crate::protocol::ids::NodeId;
use crate::protocol::member::{Health, MemberState, MemberStatus};
use crate::protocol::resources::Resources;
use crate::protocol::task::Strategy;

/// Even tasks that need nothing need a process each.
const MOST_SLOTS: u64 = 1024;
/// How long news of a node that has just joined may take to reach us.
const NEWS_TAKES: Duration = Duration::from_secs(2);
const FORGET_SHAPE_AFTER: Duration = Duration::from_secs(30);

impl Owner {
    pub(super) fn add_shape(&mut self, key: Key) -> usize {
        let (index, _) = self.shapes.all.insert_full(key, Shape::default());
        self.reseat_shape(index);
        index
    }

    pub(crate) fn reseat(&mut self) {
        (0..self.shapes.all.len()).for_each(|index| self.reseat_shape(index));
    }

    /// The nodes that could run such a task, were they well, and how many at once.
    fn candidates(&self, Key { demand, strategy }: &Key) -> Vec<(NodeId, u32)> {
        // A worker's children must reach its node before it blocks, or the node will start something shallower.
        let may_guess = !self.id.is_driver() && *strategy == Strategy::Default;
        if !self.view.has_membership && !may_guess {
            return Vec::new();
        }
        let mut able = self.view.members();
        able.retain(|member| member.resources.fits(demand) > 0 && self.health(member.id) != Health::Dead);
        match *strategy {
            Strategy::OnNode { node, soft }
                if !soft || (self.is_usable(node) && able.iter().any(|it| it.id == node)) =>
            {
                able.retain(|member| member.id == node);
            }
            // A node with no CPUs was started to keep work off it.
            _ if *demand == Resources::default() && able.iter().any(|member| member.resources.cpu > 0) => {
                able.retain(|member| member.resources.cpu > 0);
            }
            _ => {}
        }
        able.iter().map(|member| (member.id, member.resources.fits(demand).min(MOST_SLOTS) as u32)).collect()
    }

    /// A degraded node that this process can reach still gets the tasks that no other node can take.
    fn is_last_resort(&self, node: NodeId) -> bool {
        self.view.status(node) == Some(MemberStatus::Degraded) && self.health(node) == Health::Healthy
    }

    fn reseat_shape(&mut self, index: usize) {
        let candidates = self.candidates(self.shapes.all.get_index(index).expect("it is in range").0);
        let has_usable = candidates.iter().any(|&(node, _)| self.is_usable(node));
        let takes_tasks = |node| if has_usable { self.is_usable(node) } else { self.is_last_resort(node) };
        let slots: Vec<u32> =
            candidates.iter().map(|&(node, slots)| if takes_tasks(node) { slots } else { 0 }).collect();
        let suspects: Set<NodeId> =
            candidates.iter().map(|&(node, _)| node).filter(|&it| !self.is_usable(it) && self.may_return(it)).collect();
        let able_in_set =
            candidates.iter().zip(&slots).filter(|&(it, &slots)| slots > 0 && self.sharing.includes(it.0)).count();
        let spared = self.spared_node(able_in_set);
        let (key, shape) = self.shapes.all.get_index_mut(index).expect("it is in range");
        let is_confined = key.is_confined() && able_in_set > 0;
        let first_time = shape.seats.is_empty();
        shape.seats.values_mut().for_each(|seat| (seat.slots, seat.feasible) = (0, false));
        for ((node, _), slots) in candidates.into_iter().zip(slots) {
            let seat = shape.seats.entry(node).or_default();
            (seat.slots, seat.feasible) = (slots, true);
            seat.is_outside_set = is_confined && (!self.sharing.includes(node) || Some(node) == spared);
        }
        // What waits for a suspect node is left for its column to steal.
        let is_out =
            |node: &NodeId, seat: &Seat| seat.slots == 0 && !(seat.bound_until.is_some() && suspects.contains(node));
        for (_, seat) in shape.seats.iter_mut().filter(|(node, seat)| is_out(node, seat)) {
            shape.nearby -= seat.nearby.len();
            shape.anywhere.extend(seat.nearby.drain(..));
        }
        if first_time && !shape.seats.is_empty() {
            // Drivers that crowd on one node do not all start there.
            let starts_here = !self.id.is_driver() || self.view.has_node_to_itself;
            let here = shape.seats.get_index_of(&self.id.home).filter(|_| starts_here);
            shape.first_seat = here.unwrap_or_else(|| self.rng.usize(..shape.seats.len()));
        }
        self.shapes.stir(index);
    }

    pub(crate) fn tend_shapes(&mut self) {
        self.shapes.all.retain(|_, shape| shape.is_busy() || self.now - shape.used_at < FORGET_SHAPE_AFTER);
        for index in 0..self.shapes.all.len() {
            let shape = &mut self.shapes.all[index];
            let busy = shape.is_busy();
            // A seat may have stopped, which brings others within reach.
            shape.stirred |= busy;
            shape.functions.retain(|_| busy);
            for seat in shape.seats.values_mut() {
                seat.column.take_if(|_| !busy);
                for until in [&mut seat.keeps_until, &mut seat.bound_until, &mut seat.shunned_until] {
                    shape.stirred |= until.take_if(|until| *until <= self.now).is_some();
                }
            }
            self.shapes.stirred |= shape.stirred;
            if shape.queued() == 0 || shape.seats.values().any(|seat| seat.slots > 0) {
                (shape.stuck_since, shape.warned) = (None, false);
            } else {
                let waited = self.now - *shape.stuck_since.get_or_insert(self.now);
                self.warn_or_fail(index, waited);
            }
        }
    }

    /// No node can take this shape's tasks just now.
    fn warn_or_fail(&mut self, index: usize, waited: Duration) {
        let (Key { demand, strategy }, shape) = self.shapes.all.get_index(index).expect("it is in range");
        let unschedulable =
            |node, why: &str| Failure::Unschedulable { actor: None, reason: format!("node {node} {why}") };
        let failure = match *strategy {
            _ if self.has_no_node() => return,
            Strategy::OnNode { node, soft: false } => match self.view.status(node) {
                Some(MemberStatus::Dead) => unschedulable(node, "is dead"),
                Some(MemberStatus::Draining) => unschedulable(node, "is leaving the cluster"),
                Some(_) if self.health(node) == Health::Dead => unschedulable(node, "is dead"),
                // Silence may end, so it fails no task.
                Some(_) if self.is_given_up(node) => {
                    let warning = format!(
                        "Node {node} does not answer, so work that is tied to it is waiting. Bring the node back, or \
                         cancel the work and submit it with soft=True."
                    );
                    return self.warn_once(index, warning);
                }
                Some(_) if !shape.is_feasible() && self.view.has_membership => {
                    unschedulable(node, &format!("lacks {demand}"))
                }
                None if waited >= NEWS_TAKES => unschedulable(node, "is not in this cluster"),
                _ => return,
            },
            _ if shape.warned || shape.is_feasible() || waited < NEWS_TAKES / 2 => return,
            _ => {
                let warning = format!(
                    "No node has {demand}, so work that needs it is waiting. Add such a node, or ask for less."
                );
                return self.warn_once(index, warning);
            }
        };
        let queued = self.shapes.all[index].take_all();
        self.shapes.doomed.push((queued, Arc::new(failure)));
    }

    fn warn_once(&mut self, index: usize, warning: String) {
        if !mem::replace(&mut self.shapes.all[index].warned, true) {
            self.warn(warning);
        }
    }

    /// Whether our node or the roster has given up on this node, though it has not been proved dead.
    pub(crate) fn is_given_up(&self, node: NodeId) -> bool {
        let is_listed_silent = |it: &MemberState| {
            matches!(self.view.status_of(it), MemberStatus::Silent | MemberStatus::Expired) && !self.view.may_refute(it)
        };
        match self.health(node) {
            Health::Healthy | Health::Suspect => self.view.member_states.get(&node).is_some_and(is_listed_silent),
            health => health == Health::GivenUp,
        }
    }

    pub(crate) fn fail_one_doomed_task(&mut self) -> bool {
        let Some((serials, failure)) = self.shapes.doomed.last_mut() else { return false };
        let Some(serial) = serials.pop_front() else { return self.shapes.doomed.pop().is_some() };
        let (failure, id) = (failure.clone(), self.own_record(serial));
        if self.task(id).is_some_and(|task| task.stage == Stage::Queued) {
            self.fail(id, failure);
        }
        true
    }
}
