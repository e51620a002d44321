//! Tasks that may run anywhere stay here until a node asks for them. Nodes know whom to ask from offers.

use std::mem;
use std::time::Duration;

use super::Owner;
use super::backlog::{Key, Shape};
use crate::ids::NodeId;
use crate::message::OwnerToNode;
use crate::resources::Resources;
use crate::task::Strategy;

/// A slot is given at least this much work, so that brief tasks do not cost a round trip each.
const WORK_AN_ASK: Duration = Duration::from_millis(3);
const OFFERS_A_TASK: usize = 2;

impl Shape {
    fn take_for(&mut self, seat: usize) -> Option<u64> {
        let nearby = match self.seats[seat].nearby.pop_front() {
            None if !self.anywhere.is_empty() => return self.anywhere.pop_front(),
            None => self.seats.values_mut().max_by_key(|seat| seat.nearby.len())?.nearby.pop_back(),
            found => found,
        };
        nearby.inspect(|_| self.nearby -= 1)
    }
}

impl Owner {
    pub(super) fn on_ask(&mut self, node: NodeId, demand: Resources, slots: u32) {
        let key = Key { demand, strategy: Strategy::Default };
        match self.shapes.all.get_mut(&key).filter(|shape| shape.seats.contains_key(&node)) {
            Some(shape) => (shape.seats[&node].asked, shape.stirred, self.shapes.stirred) = (slots, true, true),
            None => self.tell_node(node, OwnerToNode::Offer { demand: key.demand, has_tasks: false }),
        }
    }

    pub(super) fn answer_and_offer(&mut self, index: usize) {
        for seat in 0..self.shapes.all[index].seats.len() {
            let slots = mem::take(&mut self.shapes.all[index].seats[seat].asked);
            if slots > 0 {
                self.answer_ask(index, seat, slots);
            }
        }
        let shape = &self.shapes.all[index];
        let (count, first) = (shape.seats.len(), shape.first_seat);
        let idle = (0..count).map(|nth| (first + nth) % count).filter(|&seat| shape.seats[seat].idle_slots() > 0);
        let wanted = idle.take(OFFERS_A_TASK * shape.queued()).filter(|&seat| !shape.seats[seat].offered);
        wanted.collect::<Vec<_>>().into_iter().for_each(|seat| self.offer(index, seat, true));
    }

    fn answer_ask(&mut self, index: usize, seat: usize, slots: u32) {
        let (&node, place) = self.shapes.all[index].seats.get_index(seat).expect("it is in range");
        let usable = place.slots > 0 && place.shunned_until.is_none();
        let mut given = Duration::ZERO;
        while usable
            && given < WORK_AN_ASK * slots
            && let Some(serial) = self.shapes.all[index].take_for(seat)
        {
            let id = self.own_record(serial);
            if self.may_launch(id) {
                let work = self.launch(id, node, false);
                let taken = &mut self.shapes.all[index].seats[seat];
                (taken.placed, taken.placed_work) = (taken.placed + 1, taken.placed_work + work);
                given += work.min(WORK_AN_ASK);
            }
        }
        self.send_runs();
        self.offer(index, seat, usable && self.shapes.all[index].queued() > 0);
    }

    fn offer(&mut self, index: usize, seat: usize, has_tasks: bool) {
        let (key, shape) = self.shapes.all.get_index_mut(index).expect("it is in range");
        let (&node, place) = shape.seats.get_index_mut(seat).expect("it is in range");
        place.offered = has_tasks;
        let demand = key.demand.clone();
        self.introduce_job(node);
        self.tell_node(node, OwnerToNode::Offer { demand, has_tasks });
    }
}
