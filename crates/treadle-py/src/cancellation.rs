//! Interrupts a running task that has been cancelled.
//!
//! A cancellation reaches the main thread as a signal, because only a signal ends a `time.sleep`. The signal may arrive
//! late, when another task is running. So its handler checks the flags here, and raises only inside the very call that
//! was cancelled.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicU8, Ordering};
use std::time::Instant;

use pyo3::exceptions::PyKeyboardInterrupt;
use pyo3::prelude::*;

use crate::timing::LONGEST_CANCEL_DEFERRAL;

/// The cancellation flags of one task. The task shares them with whichever thread learns that it is cancelled.
#[derive(Debug, Default)]
pub struct Cancellation {
    flags: AtomicU8,
    /// When the interruption was first left to an event loop.
    deferred_at: OnceLock<Instant>,
}

impl Cancellation {
    const REQUESTED: u8 = 1;
    /// Set while the task's own code is running and has not been interrupted yet.
    const INTERRUPTIBLE: u8 = 2;
    /// Set while the task's own code is running and has been interrupted.
    const INTERRUPTED: u8 = 4;

    /// Requests the cancellation. Each call signals the main thread again, until the task has been interrupted. This
    /// does not need the GIL.
    pub fn request(&self) {
        if self.flags.fetch_or(Self::REQUESTED, Ordering::SeqCst) & Self::INTERRUPTIBLE != 0 {
            let pid = std::process::id();
            // SAFETY: this only sends a signal to this process's main thread, for which `serve` has set a handler.
            unsafe { libc::syscall(libc::SYS_tgkill, pid, pid, interrupt_signal()) };
        }
    }

    pub fn is_requested(&self) -> bool {
        self.flags.load(Ordering::SeqCst) & Self::REQUESTED != 0
    }

    /// Runs `body`, on the main thread, and lets a cancellation interrupt it. If the task has been cancelled already,
    /// `body` is not run.
    pub fn run_interruptibly<T>(&self, body: impl FnOnce() -> PyResult<T>) -> PyResult<T> {
        let requested = self.flags.fetch_or(Self::INTERRUPTIBLE, Ordering::SeqCst) & Self::REQUESTED != 0;
        let result = if requested { Err(interruption()) } else { body() };
        // The task may have seen that it was cancelled, and returned before the signal arrived. It is still cancelled.
        let returned_first =
            self.flags.fetch_and(Self::REQUESTED, Ordering::SeqCst) == Self::REQUESTED | Self::INTERRUPTIBLE;
        result.and_then(|value| if returned_first { Err(interruption()) } else { Ok(value) })
    }

    /// Whether the signal handler should raise now. The task's code is given at most one interruption while
    /// [`Self::run_interruptibly`] runs.
    pub fn take_interrupt(&self) -> bool {
        self.change_if_requested(Self::INTERRUPTIBLE, Self::INTERRUPTED)
    }

    /// Whether the signal handler may still leave the interruption to an event loop.
    pub fn take_deferral(&self) -> bool {
        self.deferred_at.get_or_init(Instant::now).elapsed() < LONGEST_CANCEL_DEFERRAL
    }

    /// The interruption, for native code that has seen the request before the signal's handler has. That handler would
    /// otherwise raise a second one, in the middle of the task's clean-up.
    pub fn raise_now(&self) -> PyErr {
        self.take_interrupt();
        interruption()
    }

    /// The interruption never reached the task's code, so the next signal must raise it again. Returns whether one had
    /// been raised.
    pub fn restore_interrupt(&self) -> bool {
        self.change_if_requested(Self::INTERRUPTED, Self::INTERRUPTIBLE)
    }

    fn change_if_requested(&self, from: u8, to: u8) -> bool {
        let (from, to) = (Self::REQUESTED | from, Self::REQUESTED | to);
        self.flags.compare_exchange(from, to, Ordering::SeqCst, Ordering::SeqCst).is_ok()
    }
}

pub fn interruption() -> PyErr {
    PyKeyboardInterrupt::new_err("the task was cancelled")
}

/// A real-time signal is used, so that the usual signals are left to the task's own code.
pub fn interrupt_signal() -> libc::c_int {
    libc::SIGRTMIN() + 7
}
