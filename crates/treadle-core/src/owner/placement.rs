//! Choosing a node for each ready task: an idle slot before a busy one, and near its inputs before anywhere. A task
//! that waits on one node while another has an idle slot is recalled.

use std::mem;
use std::sync::Arc;
use std::time::Duration;

use super::backlog::{HANDFUL, Key, Seat, Shape, WINDOW};
use super::task::Stage;
use super::{Owner, Target};
use crate::failure::Failure;
use crate::ids::{NodeId, RecordId};
use crate::member::{Health, Standing};
use crate::message::OwnerToNode;
use crate::resources::Resources;
use crate::task::Strategy;
use crate::{BUDGET, Set};

/// Even tasks that need nothing need a process each.
const MOST_SLOTS: u64 = 1024;
/// How long news of a node that has just joined may take to reach us.
const NEWS_TAKES: Duration = Duration::from_secs(2);
const FORGET_SHAPE_AFTER: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Pass {
    IdleNearby,
    IdleAnywhere,
    BusyNearby,
    BusyAnywhere,
    /// Idle slots take what is near other nodes, once those nodes have all that they can use.
    IdleSteal,
}

impl Pass {
    const ALL: [Pass; 5] =
        [Self::IdleNearby, Self::IdleAnywhere, Self::BusyNearby, Self::BusyAnywhere, Self::IdleSteal];

    fn has_room(self, seat: &Seat) -> bool {
        if matches!(self, Self::BusyNearby | Self::BusyAnywhere) { seat.takes(WINDOW) } else { seat.is_hungry() }
    }

    fn has_tasks(self, shape: &Shape) -> bool {
        if matches!(self, Self::IdleAnywhere | Self::BusyAnywhere) {
            !shape.anywhere.is_empty()
        } else {
            shape.nearby > 0
        }
    }

    fn take(self, shape: &mut Shape, seat: usize) -> Option<u64> {
        let serial = match self {
            Self::IdleAnywhere | Self::BusyAnywhere => return shape.anywhere.pop_front(),
            Self::IdleNearby | Self::BusyNearby => shape.seats[seat].nearby.pop_front(),
            Self::IdleSteal => shape.steal(seat),
        };
        serial.inspect(|_| shape.nearby -= 1)
    }
}

impl Owner {
    pub(super) fn enqueue(&mut self, id: RecordId) {
        self.task_mut(id).stage = Stage::Queued;
        let task = self.task(id).expect("it was just queued");
        if let Target::Actor(actor) = task.target {
            return self.callers.stir(actor);
        }
        let (key, again) = (Key::of(&task.template), task.attempts > 0);
        let may_choose = key.strategy == Strategy::Default;
        let index = self.shapes.all.get_index_of(&key).unwrap_or_else(|| self.add_shape(key));
        let preference = if may_choose { self.preference(id, &self.shapes.all[index]) } else { None };
        let shape = &mut self.shapes.all[index];
        (shape.stirred, shape.used_at, self.shapes.stirred) = (true, self.now, true);
        let queue = match preference.and_then(|preference| shape.reserve(self.now, preference)) {
            Some(seat) => &mut seat.nearby,
            None => &mut shape.anywhere,
        };
        if again { queue.push_front(id.serial) } else { queue.push_back(id.serial) }
    }

    fn add_shape(&mut self, key: Key) -> usize {
        let (index, _) = self.shapes.all.insert_full(key, Shape::default());
        self.reseat_shape(index);
        index
    }

    pub(super) fn reseat(&mut self) {
        (0..self.shapes.all.len()).for_each(|index| self.reseat_shape(index));
    }

    /// The nodes that could run such a task, were they well, and how many at once.
    fn candidates(&self, Key { demand, strategy }: &Key) -> Vec<(NodeId, u32)> {
        // A worker's children must reach its node before it blocks, or the node will start something shallower.
        let may_guess = !self.id.is_driver() && *strategy == Strategy::Default;
        if !self.view.has_roster && !may_guess {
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

    fn reseat_shape(&mut self, index: usize) {
        let candidates = self.candidates(self.shapes.all.get_index(index).expect("it is in range").0);
        let slots: Vec<u32> =
            candidates.iter().map(|&(node, slots)| if self.is_usable(node) { slots } else { 0 }).collect();
        let suspects: Set<NodeId> =
            candidates.iter().map(|&(node, _)| node).filter(|&it| !self.is_usable(it) && self.may_return(it)).collect();
        let shape = &mut self.shapes.all[index];
        let first_time = shape.seats.is_empty();
        shape.seats.values_mut().for_each(|seat| (seat.slots, seat.feasible) = (0, false));
        for ((node, _), slots) in candidates.into_iter().zip(slots) {
            let seat = shape.seats.entry(node).or_default();
            (seat.slots, seat.feasible) = (slots, true);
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
            let here = shape
                .seats
                .get_index_of(&self.id.home)
                .filter(|_| !self.id.is_driver() || self.view.has_node_to_itself);
            shape.first_seat = here.unwrap_or_else(|| self.rng.usize(..shape.seats.len()));
        }
        (shape.stirred, self.shapes.stirred) = (true, true);
    }

    pub(super) fn place_tasks(&mut self) {
        if !mem::take(&mut self.shapes.stirred) {
            return;
        }
        let mut budget = 2 * BUDGET;
        for index in 0..self.shapes.all.len() {
            if mem::take(&mut self.shapes.all[index].stirred) {
                Pass::ALL.into_iter().for_each(|pass| self.fill_seats(index, pass, &mut budget));
                if budget == 0 {
                    (self.shapes.all[index].stirred, self.shapes.stirred) = (true, true);
                    return;
                }
                self.recall_waiting_tasks(index);
            }
        }
    }

    fn fill_seats(&mut self, index: usize, pass: Pass, budget: &mut usize) {
        let (key, shape) = self.shapes.all.get_index(index).expect("it is in range");
        if !pass.has_tasks(shape) {
            return;
        }
        let (spread, count) = (key.strategy == Strategy::Spread, shape.seats.len());
        let in_turn = spread || matches!(pass, Pass::BusyAnywhere | Pass::IdleSteal);
        let seats = (0..count).map(|offset| (shape.first_seat + offset) % count);
        let mut open: std::collections::VecDeque<usize> =
            seats.filter(|&seat| pass.has_room(&shape.seats[seat])).collect();
        if pass == Pass::IdleSteal && !open.is_empty() {
            let has_loot = shape.has_loot_for();
            open.retain(|&seat| has_loot(&shape.seats[seat]));
        }
        while *budget > 0
            && pass.has_tasks(&self.shapes.all[index])
            && let Some(seat) = open.pop_front()
        {
            let shape = &mut self.shapes.all[index];
            let Some(serial) = pass.take(shape, seat) else { continue };
            let (node, id) = (*shape.seats.get_index(seat).expect("it is in range").0, self.own_record(serial));
            *budget -= 1;
            if self.may_launch(id) {
                let work = self.launch(id, node, pass == Pass::IdleAnywhere && count > 1);
                let latest = self.task(id).map(|task| task.template.function);
                let shape = &mut self.shapes.all[index];
                let taken = &mut shape.seats[seat];
                (taken.placed, taken.placed_work) = (taken.placed + 1, taken.placed_work + work);
                taken.latest = latest;
                taken.has_waiting |= taken.full;
                if spread {
                    shape.first_seat = (seat + 1) % count;
                }
            }
            match pass.has_room(&self.shapes.all[index].seats[seat]) {
                true if in_turn => open.push_back(seat),
                true => open.push_front(seat),
                false => {}
            }
        }
    }

    fn recall_waiting_tasks(&mut self, index: usize) {
        let (key, shape) = self.shapes.all.get_index_mut(index).expect("it is in range");
        let may_recall = |seat: &Seat| {
            seat.has_waiting && seat.recalling == 0 && seat.slots > 0 && seat.placed > 0 && seat.keeps_until.is_none()
        };
        if shape.queued() > 0 || !shape.seats.values().any(may_recall) {
            return;
        }
        let spoken_for: u32 = shape.seats.values().filter(|seat| seat.slots > 0).map(|seat| seat.recalling).sum();
        let mut idle = shape.seats.values().map(Seat::idle_slots).sum::<u32>().saturating_sub(spoken_for);
        let mut recalls = Vec::new();
        let columns = shape.columns_with_idle_slots();
        let has_taker = |seat: &Seat| seat.is_open() || seat.column.is_some_and(|column| columns.contains(&column));
        for (&node, seat) in shape.seats.iter_mut().filter(|(_, seat)| may_recall(seat) && has_taker(seat)) {
            seat.recalling = idle.min(seat.placed.saturating_sub(seat.slots).max(1));
            idle -= seat.recalling;
            let handful = HANDFUL.div_duration_f32(seat.placed_work / seat.placed).clamp(1.0, 64.0) as u32;
            recalls.extend((seat.recalling > 0).then_some((node, seat.recalling * handful)));
        }
        let demand = key.demand.clone();
        for (node, most) in recalls {
            self.send_runs();
            self.tell_node(node, OwnerToNode::Recall { demand: demand.clone(), most });
        }
    }

    pub(super) fn tend_shapes(&mut self) {
        self.shapes.all.retain(|_, shape| shape.is_busy() || self.now - shape.used_at < FORGET_SHAPE_AFTER);
        for index in 0..self.shapes.all.len() {
            let shape = &mut self.shapes.all[index];
            let busy = shape.is_busy();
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
                self.explain_or_fail(index, waited);
            }
        }
    }

    /// No node can take this shape's tasks just now.
    fn explain_or_fail(&mut self, index: usize, waited: Duration) {
        let (Key { demand, strategy }, shape) = self.shapes.all.get_index(index).expect("it is in range");
        let unschedulable =
            |node, why: &str| Failure::Unschedulable { actor: None, reason: format!("node {node} {why}") };
        let failure = match *strategy {
            _ if self.has_no_node() => return,
            Strategy::OnNode { node, soft: false } => match self.view.standing(node) {
                Some(Standing::Dead) => unschedulable(node, "is dead"),
                Some(Standing::Draining) => unschedulable(node, "is leaving the cluster"),
                Some(_) if self.health(node) >= Health::GivenUp => unschedulable(node, "does not answer"),
                Some(Standing::Silent) if waited >= NEWS_TAKES => unschedulable(node, "does not answer"),
                Some(_) if !shape.is_feasible() && self.view.has_roster => {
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
                self.shapes.all[index].warned = true;
                return self.warn(warning);
            }
        };
        let queued = self.shapes.all[index].take_all();
        self.shapes.doomed.push((queued, Arc::new(failure)));
    }

    pub(super) fn fail_one_doomed_task(&mut self) -> bool {
        let Some((serials, failure)) = self.shapes.doomed.last_mut() else { return false };
        let Some(serial) = serials.pop_front() else { return self.shapes.doomed.pop().is_some() };
        let (failure, id) = (failure.clone(), self.own_record(serial));
        if self.task(id).is_some_and(|task| task.stage == Stage::Queued) {
            self.fail(id, failure);
        }
        true
    }
}
