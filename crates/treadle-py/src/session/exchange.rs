//! Moves frames between the owner and the link, and carries out the owner's other effects.
//!
//! Any thread may poll the owner, write to the link or read from it, and the background thread does whatever they leave
//! undone. Waking another thread costs more than most calls do. So a thread that has something to send sends it itself,
//! unless more is likely to follow at once.

use std::os::unix::fs::FileTypeExt;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use treadle_core::owner::Effect;
use treadle_core::protocol::time::Time;
use treadle_core::protocol::timing::FORGET_AFTER;
use treadle_net::Hello;
use treadle_net::framing::Received;
use treadle_net::loss_notices;

use super::{Session, WakeKey, cutting_short};
use crate::timing::{
    BURST_LINGERS_FOR, BURST_WITHIN, LAST_WARNING_WITHIN, LONGEST_WAIT_FOR_RUNNER, POLL_OWNER_FOR, READ_SOCKET_FOR,
};
use crate::{clock, halt, interpreter};

/// A submitted driver that raised at once could exit before its SIGTERM came, and its handler would never run. The runner replaces
/// its pipe for stops once it has sent the signals.
fn await_runners_signal() -> Option<()> {
    let (pipe, began) = (std::env::var_os("TREADLE_JOB_STOPS")?, Instant::now());
    while std::fs::metadata(&pipe).ok()?.file_type().is_fifo() && began.elapsed() < LONGEST_WAIT_FOR_RUNNER {
        std::thread::sleep(Duration::from_millis(2));
    }
    Some(())
}

impl Session {
    /// Has the background thread flush within a millisecond, which costs the caller almost nothing.
    pub fn flush_later(&self) {
        self.drop_queue.alarm.ring_by(clock::now() + BURST_LINGERS_FOR);
    }

    /// Flushes at once if the session has been quiet. During a burst of calls, this leaves it to the background thread.
    pub fn flush_soon(&self) {
        let now = clock::now();
        if now - Time(self.last_active.swap(now.0, Ordering::Relaxed)) < BURST_WITHIN {
            self.drop_queue.alarm.ring_by(now + BURST_LINGERS_FOR);
        } else {
            self.flush();
        }
    }

    /// Polls the owner and carries out its effects. This never blocks on the link, but may once when the job is stopped.
    pub fn flush(&self) {
        let (started, mut due) = (clock::now(), self.poll_once());
        while due.is_some_and(|due| due <= clock::now()) && clock::now() - started < POLL_OWNER_FOR {
            due = self.poll_once();
        }
        if let Some(due) = due {
            self.drop_queue.alarm.ring_by(due);
        }
    }

    /// Flushes until everything has been written or the deadline passes. This is for a process that is about to end.
    pub(super) fn flush_by(&self, deadline: Instant) {
        while self.poll_once().is_some_and(|due| due <= clock::now()) && Instant::now() < deadline {}
        self.link.write_by(deadline);
        self.warnings.finish_by(deadline);
    }

    /// Polls the owner once and carries out its effects. Returns when the owner should next be polled.
    pub(super) fn poll_once(&self) -> Option<Time> {
        // Holding the outbound lock from the poll until the write keeps frames in order. The owner's lock can then be
        // released before the write.
        let mut outbound = self.link.outbound();
        if self.is_stopped() {
            return None;
        }
        let mut effects = Vec::new();
        let mut state = self.state.lock();
        let now = clock::now();
        let more_drops = self.apply_drop_batch(&mut state.owner);
        // No Python thread can end a worker that has been halted.
        let must_exit_here = state.is_halted && state.should_exit;
        if must_exit_here {
            state.owner.leave();
        }
        while let Some(sample) = outbound.take_sample() {
            state.owner.link_sampled(now, sample);
        }
        let due = state.owner.poll(now, &mut effects);
        let woken: Vec<_> = effects.iter().filter_map(|effect| state.record_effect(effect)).collect();
        let woken: Vec<_> = woken.into_iter().flat_map(|key| state.blocked_threads.take(key)).collect();
        if state.owner.has_printed() || !self.is_connected() {
            self.printed.notify_all();
        }
        let is_last_poll_next = state.is_halted && state.should_exit;
        drop(state);

        woken.iter().for_each(|blocked| blocked.wake(&self.link));
        let mut sent = false;
        for effect in effects {
            match effect {
                Effect::Send(frame) => sent |= outbound.queue(&frame),
                Effect::Warn(warning) => self.warnings.add(warning),
                Effect::Reattach(nodes, isolation) => {
                    if self.failover.as_ref().is_some_and(|failover| failover.request(&nodes, isolation)) {
                        self.drop_queue.alarm.ring_by(now);
                    }
                }
                Effect::CutShort(patience) => cutting_short::begin(patience),
                Effect::LeftWork(job, work) => _ = loss_notices::state_left_work(job, work.as_deref()),
                Effect::CollectGarbage => interpreter::collect_garbage_in_background(),
                Effect::LineageCut(_) | Effect::TaskTaken { .. } => {}
                Effect::Halt => halt::halt(),
                Effect::Stopped => {
                    self.pass_stop_on_to_command();
                    await_runners_signal();
                    self.stopped.store(true, Ordering::SeqCst);
                    self.wake_everyone();
                }
                Effect::Wake(_)
                | Effect::TaskArrived
                | Effect::InstallPackages(_)
                | Effect::Interrupt(_)
                | Effect::WindDown
                | Effect::Exit => {}
            }
        }
        self.link.write(&mut outbound);
        if must_exit_here {
            // SAFETY: `_exit` ends the process without running any other code.
            unsafe { libc::_exit(0) }
        }
        if sent {
            self.last_active.store(clock::now().0, Ordering::Relaxed);
        }
        if more_drops || is_last_poll_next { Some(now) } else { due }
    }

    /// A driver can hear of a stop before the node that runs its submitted command does. If it raised at once, the command
    /// would go on to its next step, and its own status would be recorded. So this waits until that node knows,
    /// even through a long pause. If the node dies instead, the command ends with it. The command's runner is told
    /// too, so that a paused node does not keep the command, and this driver, from ending.
    fn pass_stop_on_to_command(&self) -> Option<()> {
        let submission = self.state.lock().owner.job()?.origin.submission?;
        let _ = std::env::var_os("TREADLE_JOB_STOPS").map(|pipe| std::fs::write(pipe, "\n"));
        let address = self.state.lock().owner.known_members().find(|it| it.id == submission.driver.home)?.address();
        let hello = Hello::StoppedDriver { submission };
        treadle_net::connect_with_key(&address, self.failover.as_ref()?.key(), hello, FORGET_AFTER).ok().map(drop)
    }

    /// Reads the frames that have arrived, and hands them to the owner. The caller must flush afterwards.
    pub(super) fn receive(&self) {
        let (mut inbound, mut frames, started) = (self.link.inbound(), Vec::new(), clock::now());
        let mut received = inbound.receive(&mut frames);
        let any_bytes = matches!(received, Ok(Received::Part | Received::Everything));
        while matches!(received, Ok(Received::Part)) && clock::now() - started < READ_SOCKET_FOR {
            received = inbound.receive(&mut frames);
        }
        if any_bytes {
            let (mut state, now) = (self.state.lock(), clock::now());
            frames.into_iter().for_each(|frame| state.owner.handle(now, frame));
            if inbound.is_mid_frame() {
                state.owner.mid_frame(now);
            }
        }
        if inbound.take_receipt() {
            self.wake(WakeKey::Receipt);
        }
        if let Err(error) = received {
            self.lose_link(&error);
        }
    }

    /// Ends a worker, which never outlives its link. In a driver, this tells the owner, which then asks for a failover.
    fn lose_link(&self, error: &treadle_net::Error) {
        if !matches!(error, treadle_net::Error::Closed) {
            self.warnings.add(format!("the link to this process's node broke: {error}"));
        }
        if self.is_worker && self.is_connected() {
            self.warnings.finish_by(Instant::now() + LAST_WARNING_WITHIN);
            // SAFETY: `_exit` ends the process without running any other code, so it needs neither the GIL nor any
            // lock.
            unsafe { libc::_exit(1) }
        }
        if self.link.mark_broken() {
            self.state.lock().owner.link_broke();
        }
    }
}
