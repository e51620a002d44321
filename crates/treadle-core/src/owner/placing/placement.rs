//! Choosing a node for each ready task: an idle slot before a busy one, and near its inputs before anywhere. A task
//! that waits on one node while another has an idle slot is recalled.

use std::collections::VecDeque;
use std::mem;

use super::backlog::{HANDFUL, Key, Seat, Shape, WINDOW};
use crate::BUDGET;
use crate::owner::tasks::task::Stage;
use crate::owner::{Owner, Target};
use crate::protocol::ids::RecordId;
use crate::protocol::message::OwnerToNode;
use crate::protocol::task::Strategy;

/// Which seats are filled, idle or merely not overfull, and from which queue: their own, or the one for anywhere.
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
        match self {
            Self::IdleAnywhere | Self::BusyAnywhere | Self::IdleSteal if seat.is_outside_set => false,
            Self::BusyNearby | Self::BusyAnywhere => seat.takes(WINDOW),
            Self::IdleNearby | Self::IdleAnywhere | Self::IdleSteal => seat.is_hungry(),
        }
    }

    fn is_anywhere(self) -> bool {
        matches!(self, Self::IdleAnywhere | Self::BusyAnywhere)
    }

    fn has_tasks(self, shape: &Shape) -> bool {
        if self.is_anywhere() { !shape.anywhere.is_empty() } else { shape.nearby > 0 }
    }

    /// In the order in which they are to be filled.
    fn open_seats(self, shape: &Shape, reach: usize) -> VecDeque<usize> {
        let seats = shape.in_order().take(reach);
        let mut open: VecDeque<usize> = seats.filter(|&seat| self.has_room(&shape.seats[seat])).collect();
        if self == Self::IdleSteal && !open.is_empty() {
            let has_loot = shape.has_loot_for();
            open.retain(|&seat| has_loot(&shape.seats[seat]));
        }
        open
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
    pub(crate) fn enqueue(&mut self, id: RecordId) {
        self.task_mut(id).stage = Stage::Queued;
        let task = self.task(id).expect("it was just queued");
        if let Target::Actor(actor) = task.target {
            return self.callers.inputs_came(actor, id.serial);
        }
        let (key, again) = (Key::of(&task.template), task.attempts > 0);
        let function = task.template.function;
        let may_choose = key.strategy == Strategy::Default;
        let index = self.shapes.all.get_index_of(&key).unwrap_or_else(|| self.add_shape(key));
        let by_inputs = if may_choose { self.preference(id, &self.shapes.all[index]) } else { None };
        let short_run_time = self.estimates.if_short(function).filter(|_| may_choose && !again);
        self.shapes.stir(index);
        let shape = &mut self.shapes.all[index];
        shape.used_at = self.now;
        shape.note_function(function);
        let preference = by_inputs.or_else(|| shape.warm_seat_for_trickle(self.now, function, short_run_time?));
        let queue = match preference.and_then(|preference| shape.reserve(self.now, preference)) {
            Some(seat) => &mut seat.nearby,
            None => &mut shape.anywhere,
        };
        if again { queue.push_front(id.serial) } else { queue.push_back(id.serial) }
    }

    pub(crate) fn place_tasks(&mut self) {
        if !mem::take(&mut self.shapes.stirred) {
            return;
        }
        self.raise_demand();
        let mut budget = 2 * BUDGET;
        for index in 0..self.shapes.all.len() {
            let (key, shape) = self.shapes.all.get_index_mut(index).expect("it is in range");
            if mem::take(&mut shape.stirred) && !(self.sharing.is_undecided() && key.is_confined()) {
                Pass::ALL.into_iter().for_each(|pass| self.fill_seats(index, pass, &mut budget));
                if budget == 0 {
                    return self.shapes.stir(index);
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
        let reach = if pass.is_anywhere() && !spread { self.reach(shape) } else { count };
        let mut open = pass.open_seats(shape, reach);
        while *budget > 0
            && pass.has_tasks(&self.shapes.all[index])
            && let Some(seat) = open.pop_front()
        {
            let Some(serial) = pass.take(&mut self.shapes.all[index], seat) else { continue };
            let id = self.own_record(serial);
            *budget -= 1;
            if self.may_launch(id) {
                self.place(id, index, seat, pass == Pass::IdleAnywhere && count > 1);
                if spread {
                    self.shapes.all[index].first_seat = (seat + 1) % count;
                }
            }
            match pass.has_room(&self.shapes.all[index].seats[seat]) {
                true if in_turn => open.push_back(seat),
                true => open.push_front(seat),
                false => {}
            }
        }
    }

    fn place(&mut self, id: RecordId, shape: usize, seat: usize, has_choice: bool) {
        let (&node, _) = self.shapes.all[shape].seats.get_index(seat).expect("it is in range");
        let work = self.launch(id, node, has_choice);
        self.sharing.note_launch();
        let latest = self.task(id).map(|task| task.template.function);
        let seat = &mut self.shapes.all[shape].seats[seat];
        seat.occupy(self.now, work);
        seat.latest = latest;
    }

    fn recall_waiting_tasks(&mut self, index: usize) {
        let shape = &self.shapes.all[index];
        let may_recall = |seat: &Seat| {
            seat.has_waiting && seat.recalling == 0 && seat.slots > 0 && seat.placed > 0 && seat.keeps_until.is_none()
        };
        if shape.queued() > 0 || !shape.seats.values().any(may_recall) {
            return;
        }
        let spoken_for: u32 = shape.seats.values().filter(|seat| seat.slots > 0).map(|seat| seat.recalling).sum();
        let in_reach = shape.in_order().take(self.reach(shape));
        let mut idle = in_reach.map(|seat| shape.seats[seat].idle_slots()).sum::<u32>().saturating_sub(spoken_for);
        let (key, shape) = self.shapes.all.get_index_mut(index).expect("it is in range");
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
            self.tell_node(node, OwnerToNode::RecallQueuedTasks { demand: demand.clone(), most });
        }
    }
}
