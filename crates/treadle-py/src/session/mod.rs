//! One owner and its link. Any thread may call the owner, poll it, write to the link or read from it; the background
//! thread does whatever they leave undone. Waking a thread costs more than most calls do, so a thread that has work for
//! the link does that work itself, unless more is sure to follow.
//!
//! Locks are taken in this order: the link's outbound half, its inbound half, the state, and then any other.

pub mod background;
pub mod connect;
mod intake;
mod link;
mod origin;
mod reattach;
mod sleepers;
mod turnstile;
pub mod waiting;

use std::io::{self, Write};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Condvar, MutexGuard};
use std::time::Duration;

use pyo3::prelude::*;
use treadle_core::Map;
use treadle_core::ids::{RecordId, Span};
use treadle_core::message::Printed;
use treadle_core::owner::{Effect, Hints, Owner};
use treadle_core::time::Time;
use treadle_net::framing::Received;
use treadle_net::memory::Hatch;

use self::intake::Intake;
use self::link::Link;
use self::reattach::Reattachment;
use self::sleepers::Sleepers;
use self::turnstile::Turnstile;
use self::waiting::Bell;
use crate::clock;
use crate::hooks::Problem;
use crate::refs::ledger::Ledger;
use crate::worker::running::Cancellation;

/// How many objects the owner is asked about at once. It answers nobody else meanwhile, so long lists go in parts.
pub const CHUNK: usize = 4096;
/// Calls this close to the last packet, or to each other, are part of a burst, and share the next one.
const BURST: Duration = Duration::from_micros(200);
/// The longest that the end of a burst waits to be sent.
const LINGER: Duration = Duration::from_millis(1);
/// How long a thread goes on polling, before it leaves the rest to the background thread, which reads in between.
const POLL_FOR: Duration = Duration::from_micros(500);
/// How long a thread goes on reading before it polls. In a flood, reading must outrun the owner, so that the backlog
/// forms in its tray, where questions can overtake it, and not in the socket.
const READ_FOR: Duration = Duration::from_millis(8);

/// The fingerprint of a cluster's key.
pub type ClusterId = [u8; 8];

#[derive(Debug)]
pub struct Session {
    pub ledger: Arc<Ledger>,
    pub cluster: ClusterId,
    pub is_worker: bool,
    /// Where a worker makes its results.
    pub hatch: Option<Hatch>,
    state: Turnstile<State>,
    intake: Intake,
    /// Rung when there are lines to show. Not a bell: its one waiter waits for ever, and must never take the lead.
    printed: Condvar,
    link: Link,
    /// When something was last sent, or left to be sent soon.
    last_active: AtomicU64,
    /// The cluster has ended the job. The session stays until `shutdown`, so that no call quietly starts another.
    stopped: AtomicBool,
    /// `None` for a worker, which never outlives its node.
    reattachment: Option<Reattachment>,
}

#[derive(Debug)]
pub struct State {
    pub owner: Owner,
    sleepers: Sleepers,
    /// The tasks that this worker has taken and not ended.
    pub running: Map<RecordId, Arc<Cancellation>>,
    /// Those of them whose cancellation Python has not heard of.
    pub newly_cancelled: Vec<RecordId>,
    /// How many may run at once. The rest stay with the owner, which checks the lease and can give them back unrun.
    pub concurrency: usize,
    /// Whether this worker should exit.
    pub dismissed: bool,
}

impl Session {
    /// The caller must run no Python until it lets go.
    pub fn state(&self) -> PyResult<MutexGuard<'_, State>> {
        self.check_open()?;
        let mut state = self.state.lock();
        self.intake.empty_into(&mut state.owner);
        Ok(state)
    }

    /// Says whether there are more. A task takes hold of its inputs before any drop that came after it is applied.
    fn settle_drops(&self, owner: &mut Owner) -> bool {
        let (dropped, more) = self.ledger.take();
        self.intake.empty_into(owner);
        dropped.into_iter().for_each(|item| item.apply(owner));
        more
    }

    /// `call` must run no Python. Nothing is sent until a flush.
    pub fn with<T>(&self, call: impl FnOnce(&mut Owner) -> T) -> PyResult<T> {
        Ok(call(&mut self.state()?.owner))
    }

    /// Asks about a list of any length, and collects the answers that are not `None`.
    pub fn sift<T>(&self, spans: &[Span], ask: impl Fn(&Owner, Span) -> Option<T>) -> PyResult<Vec<T>> {
        let mut answers = Vec::new();
        for chunk in spans.chunks(CHUNK) {
            self.with(|owner| answers.extend(chunk.iter().filter_map(|&span| ask(owner, span))))?;
        }
        Ok(answers)
    }

    /// Counts refs that were just decoded.
    pub fn acquire(&self, spans: &[Span], hints: Hints) -> PyResult<()> {
        for chunk in spans.chunks(CHUNK) {
            self.with(|owner| owner.acquire(chunk, Hints::default()))?;
        }
        hints.in_parts(CHUNK).try_for_each(|part| self.with(|owner| owner.acquire(&[], part)))
    }

    pub fn hints(&self, spans: &[Span]) -> PyResult<Hints> {
        spans.chunks(CHUNK).map(|chunk| self.with(|owner| owner.hints(chunk))).collect()
    }

    fn check_open(&self) -> PyResult<()> {
        if !self.ledger.is_open() {
            return Err(
                Problem::Disconnected.error("Treadle was shut down, or this process was forked. Call init() again.")
            );
        }
        if self.is_stopped() {
            return Err(Problem::Stopped.error("This job was stopped. To start another, call shutdown() and init()."));
        }
        Ok(())
    }

    fn is_stopped(&self) -> bool {
        self.stopped.load(Ordering::SeqCst)
    }

    fn wake_everyone(&self) {
        let sleepers = self.state.lock().sleepers.take_all();
        self.printed.notify_all();
        sleepers.iter().for_each(|sleeper| sleeper.wake(&self.link));
    }

    /// Tells the owner of every ref dropped so far.
    pub fn take_in_drops(&self) -> PyResult<()> {
        while self.with(|owner| self.settle_drops(owner))? {}
        Ok(())
    }

    /// Wakes the threads that wait for this bell.
    pub fn ring(&self, bell: Bell) {
        let woken = self.state.lock().sleepers.take(bell);
        woken.iter().for_each(|sleeper| sleeper.wake(&self.link));
    }

    /// Blocks until there are lines to show. Empty once the session has ended, and the last have been taken.
    pub fn await_printed(&self) -> Vec<Printed> {
        let is_quiet = |state: &mut State| !state.owner.has_printed() && self.ledger.is_open();
        let mut state = self.printed.wait_while(self.state.lock(), is_quiet).expect("no holder of the state panicked");
        if !self.ledger.is_open() {
            state.owner.report_omissions();
        }
        state.owner.take_printed()
    }

    /// Flushes within a millisecond, at no cost to the caller.
    pub fn flush_later(&self) {
        self.ledger.alarm.ring_by(clock::now() + LINGER);
    }

    /// Flushes now after a quiet moment, and later during a burst.
    pub fn flush_soon(&self) {
        let now = clock::now();
        if now - Time(self.last_active.swap(now.0, Ordering::Relaxed)) < BURST {
            self.ledger.alarm.ring_by(now + LINGER);
        } else {
            self.flush();
        }
    }

    /// Polls the owner and carries out what it asks. Never blocks on the link.
    pub fn flush(&self) {
        let (started, mut due) = (clock::now(), self.turn());
        while due.is_some_and(|due| due <= clock::now()) && clock::now() - started < POLL_FOR {
            due = self.turn();
        }
        if let Some(due) = due {
            self.ledger.alarm.ring_by(due);
        }
    }

    /// Polls once, and returns when to do so again.
    fn turn(&self) -> Option<Time> {
        // Holding this from the poll to the write keeps frames in order, and leaves the owner free during the write.
        let mut outbound = self.link.outbound();
        if self.is_stopped() {
            return None;
        }
        let mut effects = Vec::new();
        let mut state = self.state.lock();
        let now = clock::now();
        let more_drops = self.settle_drops(&mut state.owner);
        let due = state.owner.poll(now, &mut effects);
        let woken: Vec<_> = effects.iter().filter_map(|effect| state.note(effect)).collect();
        let woken: Vec<_> = woken.into_iter().flat_map(|bell| state.sleepers.take(bell)).collect();
        if state.owner.has_printed() || !self.ledger.is_open() {
            self.printed.notify_all();
        }
        drop(state);

        woken.iter().for_each(|sleeper| sleeper.wake(&self.link));
        let mut sent = false;
        for effect in effects {
            match effect {
                Effect::Send(frame) => sent |= outbound.queue(&frame),
                Effect::Warn(warning) => warn(&warning),
                Effect::Reattach(nodes) => self.reattachment.iter().for_each(|driver| driver.request(&nodes, self)),
                Effect::Stopped => {
                    self.stopped.store(true, Ordering::SeqCst);
                    self.wake_everyone();
                }
                Effect::Wake(_) | Effect::TaskArrived | Effect::Interrupt(_) | Effect::Exit => {}
            }
        }
        self.link.write(&mut outbound);
        if sent {
            self.last_active.store(clock::now().0, Ordering::Relaxed);
        }
        if more_drops { Some(now) } else { due }
    }

    /// Hands the owner what has arrived. Flush afterwards.
    fn receive(&self) {
        let (mut inbound, mut frames, started) = (self.link.inbound(), Vec::new(), clock::now());
        let mut received = inbound.receive(&mut frames);
        let any_bytes = matches!(received, Ok(Received::Part | Received::Everything));
        while matches!(received, Ok(Received::Part)) && clock::now() - started < READ_FOR {
            received = inbound.receive(&mut frames);
        }
        if any_bytes {
            let (mut state, now) = (self.state.lock(), clock::now());
            frames.into_iter().for_each(|frame| state.owner.handle(now, frame));
            if inbound.is_mid_frame() {
                state.owner.mid_frame(now);
            }
        }
        if let Err(error) = received {
            self.lose_link(&error);
        }
    }

    fn lose_link(&self, error: &treadle_net::Error) {
        if !matches!(error, treadle_net::Error::Closed) {
            warn(&format!("the link to this process's node broke: {error}"));
        }
        if self.is_worker && self.ledger.is_open() {
            // SAFETY: this ends the process and runs nothing on the way, which is why it needs no GIL or other lock.
            unsafe { libc::_exit(1) }
        }
        if self.link.mark_broken() {
            self.state.lock().owner.link_broke();
        }
    }
}

impl State {
    fn new(owner: Owner) -> Self {
        Self {
            owner,
            sleepers: Sleepers::default(),
            running: Map::default(),
            newly_cancelled: vec![],
            concurrency: 1,
            dismissed: false,
        }
    }

    /// Records an effect that is meant for this process's threads, and says who should hear of it.
    fn note(&mut self, effect: &Effect) -> Option<Bell> {
        match effect {
            Effect::Wake(ticket) => return Some(Bell::Ticket(*ticket)),
            Effect::TaskArrived => {}
            Effect::Exit => self.dismissed = true,
            Effect::Interrupt(task) => {
                self.running.get(task)?.ask();
                self.newly_cancelled.push(*task);
            }
            Effect::Send(_) | Effect::Warn(_) | Effect::Reattach(_) | Effect::Stopped => return None,
        }
        Some(Bell::Work)
    }
}

/// Straight to standard error, since Python's logging would need the GIL.
fn warn(warning: &str) {
    let _nobody_to_tell = io::stderr().write_all(format!("treadle: warning: {warning}\n").as_bytes());
}
