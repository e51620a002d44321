//! Makes sure that some node knows how a driver has ended.
//!
//! The driver's own link confirms nothing that is sent as it closes, and its node may be paused or cut off just then. So
//! the last report is sent again over a new connection, to one node after another, until a node confirms it. That node
//! also ends the job.
//!
//! A script that calls `sys.exit(1)` shuts down in an `atexit` handler, and Python does not show such handlers the
//! status. glibc does show the status to its own handlers, which run after the interpreter has ended, so the report of
//! such a script waits until then.

use std::ffi::{c_int, c_void};
use std::sync::{Mutex, Once};
use std::time::{Duration, Instant};
use std::{process, ptr, thread};

use treadle_core::protocol::ids::JobId;
use treadle_core::protocol::job::{DriverReport, JobEnding};
use treadle_core::protocol::timing::FAILOVER_DIAL_LIMIT;
use treadle_net::{ClusterKey, Hello};

use crate::sync::lock;

/// This outlasts the ten seconds for which a pause or a partition is harmless.
const KEEP_TRYING_FOR: Duration = Duration::from_secs(12);
const PAUSE_AFTER_ROUND: Duration = Duration::from_millis(200);
/// Whether the C library shows exit handlers the status.
pub const CAN_AWAIT_EXIT_STATUS: bool = cfg!(target_env = "gnu");

/// The report that waits for the exit status, and the process to which it belongs.
static WAITING: Mutex<Option<(u32, LastReport)>> = Mutex::new(None);

#[cfg(target_env = "gnu")]
unsafe extern "C" {
    fn on_exit(handler: extern "C" fn(c_int, *mut c_void), argument: *mut c_void) -> c_int;
}

#[derive(Debug)]
pub struct LastReport {
    pub job: JobId,
    pub report: DriverReport,
    pub key: ClusterKey,
    /// The addresses to try, best first.
    pub addresses: Vec<String>,
}

impl LastReport {
    /// Delivers the report now, or when the process exits if only the exit status can complete it.
    pub fn deliver(self) {
        if !self.report.awaits_exit_status {
            return self.deliver_now();
        }
        *lock(&WAITING) = Some((process::id(), self));
        static ONCE: Once = Once::new();
        #[cfg(target_env = "gnu")]
        // SAFETY: the handler ignores its argument, and Python never unloads an extension.
        ONCE.call_once(|| _ = unsafe { on_exit(at_exit, ptr::null_mut()) });
    }

    fn deliver_now(mut self) {
        // This counts as one more move, so that the report wins over whatever the driver's own node has concluded.
        self.report.moves += 1;
        let (deadline, mut time_limit) = (Instant::now() + KEEP_TRYING_FOR, FAILOVER_DIAL_LIMIT);
        loop {
            let mut may_yet_take_it = false;
            for address in &self.addresses {
                let Some(time_left) = deadline.checked_duration_since(Instant::now()) else { return };
                match self.send_to(address, time_limit.min(time_left)) {
                    Ok(true) => return,
                    Ok(false) => {}
                    Err(error) => may_yet_take_it |= !error.is_refused() && !error.is_mismatch(),
                }
            }
            if !may_yet_take_it {
                return;
            }
            time_limit *= 2;
            thread::sleep(PAUSE_AFTER_ROUND);
        }
    }

    fn send_to(&self, address: &str, time_limit: Duration) -> treadle_net::Result<bool> {
        let hello = Hello::ExitingDriver { job: self.job };
        treadle_net::connect_with_key(address, &self.key, hello, time_limit)?.request(&self.report, time_limit)
    }
}

/// Completes and delivers the report that waits for the exit status, if there is one.
pub fn deliver_with_exit_status(status: i32) {
    let Some((_, mut last)) = lock(&WAITING).take().filter(|(pid, _)| *pid == process::id()) else { return };
    let ending = JobEnding::new(None, Some(status & 0xff).filter(|&status| status != 0));
    (last.report.ending, last.report.awaits_exit_status) = (Some(ending), false);
    // In an exit handler this thread's thread-local variables have been destroyed, so another thread connects.
    let _ = thread::Builder::new().spawn(|| last.deliver_now()).map(thread::JoinHandle::join);
}

extern "C" fn at_exit(status: c_int, _: *mut c_void) {
    deliver_with_exit_status(status);
}
