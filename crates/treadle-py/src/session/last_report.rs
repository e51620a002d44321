//! Makes sure that the cluster knows how a driver has ended.
//!
//! The driver's own link confirms nothing that is sent as it closes, and its node may be paused or cut off just then. So
//! a thread has a [`Courier`] send the last report again. The node that takes it also ends the job. The thread goes on
//! after `shutdown` has returned, and the process waits for it as it exits. If the report is still not safe then, the
//! process leaves a small one behind to go on trying.
//!
//! A script that calls `sys.exit(1)` shuts down in an `atexit` handler, and Python does not show such handlers the
//! status. glibc does show the status to its own handlers, which run after the interpreter has ended, so the report of
//! such a script waits until then.

use std::ffi::{c_int, c_void};
use std::io::{self, Write};
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::sync::{Arc, Condvar, Mutex, Once};
use std::time::Instant;
use std::{mem, process, ptr, thread};

use treadle_core::protocol::job::JobEnding;
use treadle_core::protocol::wire;
use treadle_net::courier::Courier;

use crate::sync::lock;
use crate::timing::HOLD_UP_EXIT_FOR;

/// Whether the C library shows exit handlers the status.
pub const CAN_AWAIT_EXIT_STATUS: bool = cfg!(target_env = "gnu");

/// The reports that may be unconfirmed, each with its process. This is locked only while the GIL is held or after the
/// interpreter has ended, so it is never locked when Python forks.
static UNCONFIRMED: Mutex<Vec<(u32, Unconfirmed)>> = Mutex::new(Vec::new());

#[cfg(target_env = "gnu")]
unsafe extern "C" {
    fn on_exit(handler: extern "C" fn(c_int, *mut c_void), argument: *mut c_void) -> c_int;
}

enum Unconfirmed {
    AwaitingExitStatus(Box<LastReport>),
    UnderWay(Arc<Delivery>),
}

#[derive(Debug)]
pub struct LastReport {
    pub courier: Courier,
    /// The `treadle` program, which takes the report over if this process exits too soon.
    pub program: PathBuf,
}

#[derive(Debug)]
pub struct Delivery {
    last_report: LastReport,
    began_at: Instant,
    stage: Mutex<Stage>,
    advanced: Condvar,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Stage {
    Unheard,
    /// A node has the report but could not copy it, or every address has refused.
    Answered,
    Ended,
}

impl Delivery {
    /// Waits until a node has the report, or until none is likely to take it soon.
    pub fn wait_until(&self, deadline: Instant) {
        let time_left = deadline.saturating_duration_since(Instant::now());
        drop(self.advanced.wait_timeout_while(lock(&self.stage), time_left, |stage| *stage == Stage::Unheard));
    }

    fn advance_to(&self, stage: Stage) {
        *lock(&self.stage) = stage;
        self.advanced.notify_all();
    }

    fn has_ended(&self) -> bool {
        *lock(&self.stage) == Stage::Ended
    }
}

impl LastReport {
    /// Begins to deliver the report, unless only the exit status can complete it. The caller must hold the GIL.
    pub fn deliver(self) -> Option<Arc<Delivery>> {
        static ONCE: Once = Once::new();
        #[cfg(target_env = "gnu")]
        // SAFETY: the handler ignores its argument, and Python never unloads an extension.
        ONCE.call_once(|| _ = unsafe { on_exit(at_exit, ptr::null_mut()) });
        let mut unconfirmed = lock(&UNCONFIRMED);
        // A forked child must not touch its parent's deliveries, whose locks may have been held at the fork.
        unconfirmed
            .retain(|(pid, it)| *pid == process::id() && !matches!(it, Unconfirmed::UnderWay(it) if it.has_ended()));
        if self.courier.report.awaits_exit_status {
            unconfirmed.push((process::id(), Unconfirmed::AwaitingExitStatus(self.into())));
            return None;
        }
        let delivery = self.begin_delivery();
        unconfirmed.push((process::id(), Unconfirmed::UnderWay(delivery.clone())));
        Some(delivery)
    }

    fn begin_delivery(self) -> Arc<Delivery> {
        let (stage, advanced) = (Stage::Unheard.into(), Condvar::new());
        let delivery = Arc::new(Delivery { last_report: self, began_at: Instant::now(), stage, advanced });
        let shared = delivery.clone();
        let send = move || {
            let warn = |warning: &str| drop(io::stderr().write_all(format!("(treadle) {warning}\n").as_bytes()));
            shared.last_report.courier.clone().deliver(|| shared.advance_to(Stage::Answered), warn);
            shared.advance_to(Stage::Ended);
        };
        // Without a thread, the report is left to another process at the exit.
        let _ = thread::Builder::new().name("treadle-goodbye".into()).spawn(send);
        delivery
    }

    fn leave_to_another_process(&self) -> io::Result<()> {
        let mut command = Command::new(&self.program);
        command.arg("last-report").process_group(0).stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null());
        command.spawn()?.stdin.ok_or(io::ErrorKind::BrokenPipe)?.write_all(&wire::to_bytes(&self.courier))
    }
}

/// Completes the report that waits for the exit status, if there is one, and waits for all of this process's reports.
pub fn finish_with_exit_status(status: i32) {
    let mut own = mem::take(&mut *lock(&UNCONFIRMED));
    own.retain(|(pid, _)| *pid == process::id());
    if own.is_empty() {
        return;
    }
    let under_way = move |(_, unconfirmed)| match unconfirmed {
        Unconfirmed::UnderWay(delivery) => delivery,
        Unconfirmed::AwaitingExitStatus(mut last) => {
            let ending = JobEnding::new(None, Some(status & 0xff).filter(|&status| status != 0));
            (last.courier.report.ending, last.courier.report.awaits_exit_status) = (Some(ending), false);
            last.begin_delivery()
        }
    };
    for delivery in own.into_iter().map(under_way).collect::<Vec<_>>() {
        delivery.wait_until(delivery.began_at + HOLD_UP_EXIT_FOR);
        // A submitted job would wait for that process, and its outcome is its command's in any case.
        if !delivery.has_ended() && delivery.last_report.courier.report.origin.submission.is_none() {
            let _ = delivery.last_report.leave_to_another_process();
            if *lock(&delivery.stage) == Stage::Unheard {
                let _nobody_to_tell = writeln!(
                    io::stderr(),
                    "treadle: no node has heard how job {} ended. A `treadle last-report` process goes on trying. If that \
                     is ended too, as with a container, the job stays listed as lost, whatever its outcome was.",
                    delivery.last_report.courier.job
                );
            }
        }
    }
}

extern "C" fn at_exit(status: c_int, _: *mut c_void) {
    finish_with_exit_status(status);
    treadle_net::stop_dialling();
}
