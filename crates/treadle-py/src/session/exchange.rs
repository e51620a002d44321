//! Between the owner and its link. Any thread may poll the owner, write to the link or read from it; the background
//! thread does whatever they leave undone. Waking a thread costs more than most calls do, so a thread that has work for
//! the link does that work itself, unless more is sure to follow.

use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use treadle_core::owner::Effect;
use treadle_core::protocol::time::Time;
use treadle_net::framing::Received;

use super::{Session, warn};
use crate::clock;

/// Calls this close to the last packet, or to each other, are part of a burst, and share the next one.
const BURST: Duration = Duration::from_micros(200);
/// The longest that the end of a burst waits to be sent.
const LINGER: Duration = Duration::from_millis(1);
/// How long a thread goes on polling, before it leaves the rest to the background thread, which reads in between.
const POLL_FOR: Duration = Duration::from_micros(500);
/// How long a thread goes on reading before it polls. In a flood, reading must outrun the owner, so that the backlog
/// forms in its tray, where questions can overtake it, and not in the socket.
const READ_FOR: Duration = Duration::from_millis(8);

impl Session {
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

    /// For a process that is about to end: waits until all is written, unless the node stops taking it.
    pub(super) fn flush_by(&self, deadline: Instant) {
        while self.turn().is_some_and(|due| due <= clock::now()) && Instant::now() < deadline {}
        self.link.write_by(deadline);
    }

    /// Polls once, and returns when to do so again.
    pub(super) fn turn(&self) -> Option<Time> {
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
    pub(super) fn receive(&self) {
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
