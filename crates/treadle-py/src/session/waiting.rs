//! Blocking. Every call that waits is a look at the state, repeated whenever a bell rings. A thread signs up for the
//! bell under the same lock as its look, so it cannot miss it.

use std::cell::Cell;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use pyo3::prelude::*;
use treadle_core::owner::{Answer, Owner, Step};
use treadle_core::protocol::ids::OperationId;
use treadle_core::protocol::time::Time;

use super::sleepers::Sleeper;
use super::{Session, State};
use crate::clock::{self, NEVER};
use crate::worker::running;

/// How long the main thread can miss a signal that the kernel gave to another thread.
const SIGNAL_SLICE: Duration = Duration::from_millis(100);
/// A task may poll for children that need its slot. So its first fruitless poll in each period waits a moment, and
/// lends the slot meanwhile. Periods are the same for all of a node's workers, so that their loans add up.
const POLL_PERIOD: Duration = Duration::from_millis(20);
const POLL_LENDS_FOR: Duration = Duration::from_millis(1);

thread_local! {
    static NEXT_POLL_PERIOD: Cell<Time> = const { Cell::new(Time(0)) };
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Bell {
    OperationId(OperationId),
    /// Something for a worker's main loop.
    Work,
}

#[derive(Debug)]
pub enum Look<T> {
    Found(T),
    Again(Bell),
}

/// What a function task does with its slot while it waits.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Slot {
    Keep,
    /// It waits for other tasks, which may need the slot.
    GiveUp,
}

/// What one blocking call has left with the owner. However the call ends, this takes it back.
#[derive(Debug)]
pub struct Visit<'s> {
    session: &'s Session,
    deadline: Time,
    operation: Option<OperationId>,
    gave_up_slot: bool,
}

impl Visit<'_> {
    /// Waits for this ticket, in place of any earlier one.
    pub fn hold<T>(&mut self, owner: &mut Owner, operation: OperationId, slot: Slot) -> Look<T> {
        if let Some(earlier) = self.operation.replace(operation) {
            owner.forget(earlier);
        }
        if slot == Slot::GiveUp {
            self.give_up_slot(owner);
        }
        Look::Again(Bell::OperationId(operation))
    }

    pub fn give_up_slot(&mut self, owner: &mut Owner) {
        if self.gave_up_slot || !running::holds_slot() {
            return;
        }
        let now = clock::now();
        if now >= self.deadline {
            if now < NEXT_POLL_PERIOD.get() {
                return;
            }
            NEXT_POLL_PERIOD.set(Time((now.0 + 1).next_multiple_of(POLL_PERIOD.as_micros() as u64)));
            self.deadline = now + POLL_LENDS_FOR;
        }
        self.gave_up_slot = true;
        owner.set_blocked(true);
    }
}

impl Drop for Visit<'_> {
    fn drop(&mut self) {
        if (self.operation.is_none() && !self.gave_up_slot) || !self.session.ledger.is_open() {
            return;
        }
        let mut state = self.session.state.lock();
        if let Some(operation) = self.operation {
            state.owner.forget(operation);
        }
        if self.gave_up_slot {
            state.owner.set_blocked(false);
        }
        drop(state);
        self.session.flush_later();
    }
}

impl Session {
    /// Looks until `look` finds something, or once more after time has run out. `look` must run no Python.
    pub fn block_on<T>(
        &self,
        py: Python<'_>,
        deadline: Time,
        mut look: impl FnMut(&mut State, &mut Visit<'_>) -> Look<T>,
    ) -> PyResult<Option<T>> {
        let mut visit = Visit { session: self, deadline, operation: None, gave_up_slot: false };
        let mut woke_at = None;
        loop {
            let mut state = self.state()?;
            let bell = match look(&mut state, &mut visit) {
                Look::Found(found) => return Ok(Some(found)),
                Look::Again(_) if woke_at >= Some(visit.deadline) => return Ok(None),
                Look::Again(bell) => bell,
            };
            let sleeper = state.sleepers.add_this_thread(bell);
            drop(state);
            let slept = self.sleep(py, &sleeper, bell, visit.deadline);
            if !sleeper.is_woken() {
                self.state()?.sleepers.remove(bell, &sleeper);
            }
            slept?;
            woke_at = (deadline != NEVER).then(clock::now);
        }
    }

    /// Asks the owner something that it may not know yet.
    pub fn ask(&self, py: Python<'_>, question: impl FnOnce(&mut Owner) -> Step) -> PyResult<Answer> {
        Ok(self.ask_idly(py, NEVER, question, |_| false)?.expect("there was no deadline"))
    }

    /// Gives up the slot if `idle` says that the answer waits for other tasks. `None` if time ran out.
    pub fn ask_idly(
        &self,
        py: Python<'_>,
        deadline: Time,
        question: impl FnOnce(&mut Owner) -> Step,
        idle: impl Fn(&Owner) -> bool,
    ) -> PyResult<Option<Answer>> {
        let mut question = Some(question);
        self.block_on(py, deadline, |State { owner, .. }, visit| match visit.operation {
            Some(operation) => {
                owner.take_answer(operation).map_or(Look::Again(Bell::OperationId(operation)), Look::Found)
            }
            None => match question.take().expect("the first look leaves a ticket")(owner) {
                Step::Done(answer) => Look::Found(answer),
                Step::Pending(operation) => {
                    let slot = if running::holds_slot() && idle(owner) { Slot::GiveUp } else { Slot::Keep };
                    visit.hold(owner, operation, slot)
                }
            },
        })
    }

    /// Until woken or out of time, or a signal's handler raises.
    fn sleep(&self, py: Python<'_>, sleeper: &Arc<Sleeper>, bell: Bell, deadline: Time) -> PyResult<()> {
        // Only the main thread runs signal handlers, and an idle worker should not wake just to look for some.
        let sliced = bell != Bell::Work && running::on_main_thread();
        loop {
            let until = if sliced { deadline.min(clock::now() + SIGNAL_SLICE) } else { deadline };
            py.detach(|| self.doze(sleeper, until));
            py.check_signals()?;
            self.check_open()?;
            if sleeper.is_woken() || clock::now() >= deadline {
                return Ok(());
            }
        }
    }

    /// May return early.
    fn doze(&self, sleeper: &Sleeper, until: Time) {
        // Before the flush, so that even the quickest reply does not wake the background thread.
        let lead = self.link.take_lead();
        sleeper.set_leading(lead.is_some());
        self.flush();
        let is_waiting = || !sleeper.is_woken() && clock::now() < until;
        // The background thread does not read while there is a leader, so a leader reads even if it need not wait. In an
        // error cascade every flush wakes its own thread, and other processes' questions would lie unread until the end.
        if lead.is_some() && !is_waiting() {
            self.receive();
            self.flush();
        }
        while is_waiting() {
            let Some(lead) = &lead else {
                thread::park_timeout(until - clock::now());
                continue;
            };
            let Some(readable) = lead.wait(until - clock::now()) else { return };
            if readable {
                self.receive();
                self.flush();
            }
        }
    }
}
