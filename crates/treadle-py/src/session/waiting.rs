//! Blocks a Python thread until the owner has what it is waiting for.
//!
//! Every blocking call is a poll of the state, which is repeated each time the thread is woken. The thread registers to
//! be woken under the same lock as its poll, so it cannot miss a wake-up. While it is blocked it releases the GIL,
//! handles signals such as Ctrl-C, and may release its task's slot.

use std::cell::Cell;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use pyo3::prelude::*;
use treadle_core::owner::{Answer, Owner, Step};
use treadle_core::protocol::ids::{OperationId, RecordId};
use treadle_core::protocol::time::Time;
use treadle_core::protocol::timing::TICK;

use super::Session;
use super::arrivals::Copier;
use super::blocked_threads::{BlockedThread, WakeKey};
use super::function_thread;
use super::state::State;
use crate::clock::{self, NEVER};
use crate::timing::{CHECK_SIGNALS_EVERY, KEEP_HEAP_FOR, POLL_LENDS_FOR, POLL_PERIOD};
use crate::{heap, threads};

thread_local! {
    static NEXT_POLL_PERIOD: Cell<Time> = const { Cell::new(Time(0)) };
}

/// What a blocking call found when it polled the state.
#[derive(Debug)]
pub enum Poll<T> {
    Ready(T),
    /// The call must be polled again when this key is woken.
    Pending(WakeKey),
}

/// What a function task does with its slot while it waits.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SlotPolicy {
    Keep,
    /// Keep the slot, and decide again after a tick. The call waits for saved objects, which may turn out to need a rerun.
    KeepForNow,
    /// Release the slot, because the call waits for other tasks, which may need it.
    Release,
    /// Release the slot only if the call is still waiting after this long. The call waits for objects of
    /// other owners, which may well be ready already.
    ReleaseIfSlow(Duration),
}

/// Holds a blocking call's pending operation, and remembers whether the call has released its task's slot. However the
/// call ends, dropping the guard cancels the operation and takes the slot back.
#[derive(Debug)]
pub struct WaitGuard<'s> {
    session: &'s Session,
    deadline: Time,
    operation: Option<OperationId>,
    /// The run of a function whose slot the call has released.
    released_slot_of: Option<u64>,
    /// The run of a function that the call waits on behalf of, if the call is not on the function's own thread.
    beside_function: Option<u64>,
    waiter: Option<function_thread::Waiter>,
    /// When the call will release its slot, if it is still waiting then.
    release_slot_at: Time,
    /// When the call will decide again whether to keep its slot.
    review_slot_at: Time,
    trim_heap_at: Time,
}

impl WaitGuard<'_> {
    /// Makes the call wait for this operation. Any operation that it waited for before is cancelled.
    pub fn wait_for<T>(&mut self, owner: &mut Owner, operation: OperationId, slot: SlotPolicy) -> Poll<T> {
        if let Some(earlier) = self.operation.replace(operation) {
            owner.forget(earlier);
        }
        if self.deadline != NEVER && self.session.is_worker {
            owner.note_timeout(operation);
        }
        self.apply(owner, slot);
        Poll::Pending(WakeKey::Operation(operation))
    }

    fn apply(&mut self, owner: &mut Owner, slot: SlotPolicy) {
        self.review_slot_at = NEVER;
        match slot {
            SlotPolicy::Keep => {}
            SlotPolicy::KeepForNow => self.review_slot_at = clock::now() + TICK,
            SlotPolicy::ReleaseIfSlow(after) if clock::now() + after < self.deadline => {
                self.release_slot_at = clock::now() + after;
            }
            SlotPolicy::Release | SlotPolicy::ReleaseIfSlow(_) => self.release_slot(owner),
        }
    }

    /// Tells the node that the running task is blocked, so that another task may use its slot. On any thread but the
    /// function's own, this holds only for the times at which the function is idle. It does nothing unless the process
    /// is running a function.
    pub fn release_slot(&mut self, owner: &mut Owner) {
        let function = owner.running_function();
        if function.is_some_and(|function| !threads::on_main_thread() && !function_thread::is_idle(function)) {
            self.take_slot_back(owner);
            self.beside_function = function;
            return;
        }
        self.beside_function = function.filter(|_| !threads::on_main_thread());
        if function.is_none() || function == self.released_slot_of {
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
        self.released_slot_of = function;
        self.trim_heap_at = if heap::may_keep_much() { now + KEEP_HEAP_FOR } else { NEVER };
        owner.set_blocked(true);
    }

    pub fn take_slot_back(&mut self, owner: &mut Owner) {
        self.beside_function = None;
        if self.released_slot_of.take().is_some_and(|function| Some(function) == owner.running_function()) {
            owner.set_blocked(false);
        }
    }
}

impl Drop for WaitGuard<'_> {
    fn drop(&mut self) {
        if (self.operation.is_none() && self.released_slot_of.is_none()) || !self.session.is_connected() {
            return;
        }
        let mut state = self.session.state.lock();
        if let Some(operation) = self.operation {
            state.owner.forget(operation);
        }
        self.take_slot_back(&mut state.owner);
        drop(state);
        self.session.flush_later();
    }
}

impl Session {
    /// Never returns in a halted worker. A halt takes a moment to get the GIL, and meanwhile the program must not see what is
    /// being undone behind it.
    pub fn state_unless_halted(&self, py: Python<'_>) -> PyResult<impl std::ops::DerefMut<Target = State>> {
        loop {
            let state = self.state()?;
            if !state.is_halted {
                return Ok(state);
            }
            drop(state);
            py.detach(std::thread::park);
        }
    }

    /// Calls `poll` each time the thread is woken, until it is ready. After the deadline it polls once more, and then
    /// returns `None`. `poll` runs with the state locked, so it must run no Python code.
    pub fn block_on<T>(
        &self,
        py: Python<'_>,
        deadline: Time,
        mut poll: impl FnMut(&mut State, &mut WaitGuard<'_>) -> Poll<T>,
    ) -> PyResult<Option<T>> {
        let mut guard = WaitGuard {
            session: self,
            deadline,
            operation: None,
            released_slot_of: None,
            beside_function: None,
            waiter: None,
            release_slot_at: NEVER,
            review_slot_at: NEVER,
            trim_heap_at: NEVER,
        };
        let mut woke_at = None;
        loop {
            let mut state = self.state_unless_halted(py)?;
            let key = match poll(&mut state, &mut guard) {
                Poll::Ready(found) => return Ok(Some(found)),
                Poll::Pending(_) if woke_at >= Some(guard.deadline) => return Ok(None),
                Poll::Pending(key) => key,
            };
            if guard.release_slot_at != NEVER && clock::now() >= guard.release_slot_at {
                guard.release_slot_at = NEVER;
                guard.release_slot(&mut state.owner);
            }
            if guard.beside_function.take().is_some_and(|function| Some(function) == state.owner.running_function()) {
                guard.release_slot(&mut state.owner);
            }
            let blocked = state.blocked_threads.add_this_thread(key);
            drop(state);
            if guard.beside_function.is_some() {
                guard.waiter.get_or_insert_with(function_thread::Waiter::this_thread);
            }
            let sample_at = guard.beside_function.map_or(NEVER, |_| function_thread::next_sample_at());
            let slept = self.sleep(
                py,
                &blocked,
                key,
                guard
                    .deadline
                    .min(guard.release_slot_at)
                    .min(guard.review_slot_at)
                    .min(guard.trim_heap_at)
                    .min(sample_at),
                guard.beside_function.is_some(),
            );
            if !blocked.is_woken() {
                self.state()?.blocked_threads.remove(key, &blocked);
            }
            slept?;
            if guard.trim_heap_at != NEVER && clock::now() >= guard.trim_heap_at {
                guard.trim_heap_at = NEVER;
                py.detach(heap::trim);
            }
            woke_at = (deadline != NEVER).then(clock::now);
        }
    }

    /// Call this before a read raises a transient error.
    pub fn lend_slot_to_rerun(&self, record: RecordId) -> PyResult<()> {
        if self.is_worker {
            self.with(|owner| owner.lend_slot_to_rerun(record))?;
            self.flush_soon();
        }
        Ok(())
    }

    /// Asks the owner a question, and blocks until the owner has the answer. The running task keeps its slot.
    pub fn ask(&self, py: Python<'_>, question: impl FnOnce(&mut Owner) -> Step) -> PyResult<Answer> {
        Ok(self.ask_until(py, NEVER, question, |_| SlotPolicy::Keep)?.expect("there was no deadline"))
    }

    /// Asks the owner a question, and returns `None` if there is no answer by the deadline. If the call has to wait,
    /// `slot_policy` says what the running task does with its slot.
    pub fn ask_until(
        &self,
        py: Python<'_>,
        deadline: Time,
        question: impl FnOnce(&mut Owner) -> Step,
        slot_policy: impl Fn(&Owner) -> SlotPolicy,
    ) -> PyResult<Option<Answer>> {
        let mut question = Some(question);
        self.block_on(py, deadline, |State { owner, .. }, guard| match guard.operation {
            Some(operation) => {
                let answer = owner.take_answer(operation);
                if answer.is_none() && clock::now() >= guard.review_slot_at {
                    guard.apply(owner, slot_policy(owner));
                }
                answer.map_or(Poll::Pending(WakeKey::Operation(operation)), Poll::Ready)
            }
            None => match question.take().expect("the first poll starts an operation")(owner) {
                Step::Done(answer) => Poll::Ready(answer),
                Step::Pending(operation) => {
                    let slot = if owner.running_function().is_some() { slot_policy(owner) } else { SlotPolicy::Keep };
                    guard.wait_for(owner, operation, slot)
                }
            },
        })
    }

    /// Sleeps until the thread is woken, the deadline passes, the session ends or a signal handler raises.
    fn sleep(
        &self,
        py: Python<'_>,
        blocked: &Arc<BlockedThread>,
        key: WakeKey,
        deadline: Time,
        samples_function: bool,
    ) -> PyResult<()> {
        // Only the main thread runs signal handlers. An idle worker does not check for signals, so that it uses no CPU.
        let checks_signals = key != WakeKey::WorkerLoop && threads::on_main_thread();
        loop {
            let until = if checks_signals { deadline.min(clock::now() + CHECK_SIGNALS_EVERY) } else { deadline };
            let copier = py.detach(|| {
                let copier = self.sleep_without_gil(blocked, until);
                if samples_function {
                    function_thread::sample_if_due();
                }
                copier
            });
            if let Some(copier) = copier {
                copier.copy(py);
                // Otherwise the next sleep flushes, once it leads again, so that the node's next pieces wake no other thread.
                if blocked.is_woken() || clock::now() >= deadline {
                    self.flush();
                }
            }
            py.check_signals()?;
            self.check_open()?;
            if blocked.is_woken() || clock::now() >= deadline {
                return Ok(());
            }
        }
    }

    /// Flushes, and then sleeps as the link's leader or else parked. This returns early if a signal arrives, or pieces do.
    pub(super) fn sleep_without_gil(&self, blocked: &BlockedThread, until: Time) -> Option<Copier<'_>> {
        // The thread becomes the leader before it flushes, so that even the quickest reply does not wake the background
        // thread.
        let leader = self.link.try_become_leader();
        blocked.set_is_leader(leader.is_some());
        self.flush();
        let is_waiting = || !blocked.is_woken() && clock::now() < until;
        // The background thread does not read while there is a leader, so a leader must read even if it need not wait.
        // When a failure spreads through many tasks, every flush wakes the flushing thread. Without this read, the
        // questions of other processes would stay unread until all those failures had been handled.
        if leader.is_some() && !is_waiting() {
            self.receive();
            self.flush();
        }
        while is_waiting() {
            let Some(leader) = &leader else {
                thread::park_timeout(until - clock::now());
                continue;
            };
            if leader.wait(until - clock::now())? {
                self.receive();
                if let Some(copier) = self.copier_if_needed() {
                    return Some(copier);
                }
                self.flush();
            }
        }
        None
    }
}
