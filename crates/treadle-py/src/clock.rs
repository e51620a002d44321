//! The current time, and an alarm. Both use the boot-time clock, which keeps counting while the machine is suspended.

use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::Mutex;
use std::time::Duration;

use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use rustix::time::{self, Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec};
use treadle_core::protocol::time::Time;
pub use treadle_net::now;

use crate::sync::lock;

pub const NEVER: Time = Time(u64::MAX);

/// Turns a user's timeout, in seconds, into the time at which it runs out.
pub fn deadline(timeout: Option<f64>) -> PyResult<Time> {
    match timeout {
        None => Ok(NEVER),
        Some(seconds) if seconds >= 0.0 => Ok(Duration::try_from_secs_f64(seconds).map_or(NEVER, |span| now() + span)),
        Some(seconds) => Err(PyValueError::new_err(format!("'timeout' must be None or at least 0, not {seconds}."))),
    }
}

pub fn timespec(span: Duration) -> Timespec {
    Timespec { tv_sec: span.as_secs() as i64, tv_nsec: span.subsec_nanos().into() }
}

/// A timer that wakes the background thread. Setting the timer wakes no thread, and usually needs no system call.
///
/// It is never read, so it must be watched for edges.
#[derive(Debug)]
pub struct Alarm {
    timer: OwnedFd,
    due: Mutex<Time>,
}

impl Alarm {
    pub fn new() -> io::Result<Self> {
        let timer = time::timerfd_create(TimerfdClockId::Boottime, TimerfdFlags::CLOEXEC | TimerfdFlags::NONBLOCK)?;
        Ok(Self { timer, due: Mutex::new(NEVER) })
    }

    /// Makes the alarm ring at `time`, unless it is already set to ring earlier.
    pub fn ring_by(&self, time: Time) {
        let mut due = lock(&self.due);
        if time < *due {
            *due = time;
            // A time of zero would switch the timer off.
            let it_value = timespec(Duration::from_micros(time.0.max(1)));
            let setting = Itimerspec { it_interval: timespec(Duration::ZERO), it_value };
            time::timerfd_settime(&self.timer, TimerfdTimerFlags::ABSTIME, &setting).expect("a valid timer and time");
        }
    }

    /// Resets the alarm if it has rung. Call this before doing the work that the alarm was set for, or a request that
    /// is made during that work would be forgotten.
    pub fn silence(&self) {
        let mut due = lock(&self.due);
        if *due <= now() {
            *due = NEVER;
        }
    }
}

impl AsFd for Alarm {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.timer.as_fd()
    }
}
