//! An owner's turn: what is done at every poll, at every tick, and in what order.

use super::{Effect, Owner};
use crate::BUDGET;
use crate::protocol::frame::Frame;
use crate::protocol::time::Time;
use crate::protocol::timing::TICK;

impl Owner {
    /// Does a bounded amount of work, and returns when it wants to be called again: `now` or earlier if there is more,
    /// `None` if only a frame or a call can give it any. Every other method only changes state: nothing is sent and
    /// nobody is woken until `poll` is called.
    pub fn poll(&mut self, now: Time, effects: &mut Vec<Effect>) -> Option<Time> {
        self.now = self.clock.advance(now);
        self.work_off_tray();
        self.tray.renew_allowance();
        if self.now >= self.next_tick {
            self.next_tick = self.now + TICK;
            // What a tick decides must not rest on a roster that has arrived and has not been acted on.
            self.act_on_news();
            self.tick();
        }
        self.act_on_news();
        let steps = (0..2 * BUDGET).take_while(|_| self.step()).count();
        self.scan_one_chunk_ahead();
        self.place_tasks();
        self.send_calls();
        self.send_runs();
        self.hold_more_nested();
        self.register_holds();
        self.send_subscriptions();
        self.exit_if_idle();
        self.send_inheritance_messages();
        let hand_back_at = self.hand_back_if_overdue();
        self.send_notifications();
        effects.append(&mut self.effects);
        effects.extend(self.transport.flush(self.now).into_iter().map(|packet| Effect::Send(Frame::Packet(packet))));

        let wakes = [
            (steps == 2 * BUDGET || self.has_more_to_do()).then_some(self.now),
            self.needs_ticks().then_some(self.next_tick),
            hand_back_at,
        ];
        wakes.into_iter().flatten().min().map(|at| self.clock.to_real(at))
    }

    /// Takes one item from the most urgent worklist that has any.
    pub(super) fn step(&mut self) -> bool {
        if let Some(message) = self.to_self.pop_front() {
            self.on_owner_message(self.id, message);
            return true;
        }
        self.fire_one()
            || self.step_inheritance()
            || self.examine_one_input_list()
            || self.review_one_task()
            || self.fail_one_doomed_task()
            || self.release_one()
            || self.release_one_dead_hold()
            || self.unpin_one()
            || self.settle_one()
            || self.drop_one_records_copies()
            || self.examine_one_record()
            || self.sweep_one_record()
            || self.check_one_parked_task()
    }

    /// Whether what came after the worklists in this poll has refilled them, or has not finished.
    fn has_more_to_do(&self) -> bool {
        !self.to_self.is_empty()
            || self.tray.has_work()
            || self.readiness.has_work()
            || self.subscriptions.has_work(&self.transport)
            || self.input_lists.has_work()
            || self.loose.has_work()
            || self.tasks.has_work()
            || self.lifetimes.has_work()
            || self.borrowers.has_work()
            || self.pins.has_work()
            || self.shapes.has_work()
            || self.callers.has_work()
            || self.look_ahead.has_work()
            || self.nested.has_work()
            || self.holds.has_work()
            || self.inheritance_has_work()
    }

    fn tick(&mut self) {
        self.transport.tick(self.now);
        self.tend_lull();
        self.tend_link();
        self.tend_task_counts();
        self.tend_grace();
        self.tend_inheritance();
        self.tend_holds();
        self.tend_loans();
        self.tend_long_gets();
        self.detours.tick(self.now);
        self.tend_recovery();
        self.tend_repairs();
        self.tend_gets();
        self.tend_blocked_records();
        self.parked.tick();
        self.trim_records();
        self.drops.tick();
        self.tend_shapes();
        self.tend_demand();
        self.tend_functions();
        self.tend_actors();
        self.callers.stir_all();
        self.tend_printing();
        self.interrupt_again();
        self.tend_retirement();
    }

    /// An idle worker sleeps until it is spoken to.
    fn needs_ticks(&self) -> bool {
        self.id.is_driver()
            || self.transport.needs_ticks()
            || !self.records.is_empty()
            || !self.operations.is_empty()
            || !self.loans.is_empty()
            || !self.standby.is_empty()
            || self.lookups.needs_ticks()
            || self.view.needs_ticks()
            || self.sharing.needs_ticks()
            || self.drops.needs_ticks()
            || self.holds.needs_ticks()
            || self.printing.needs_ticks()
            || self.task_counter.has_news()
            || self.retirement.is_under_way()
            || !self.work.interrupted.is_empty()
    }
}
