//! Tells the job history when a driver exits with a status other than zero.
//!
//! A script that calls `sys.exit(1)` shuts down in an `atexit` handler, and Python does not show such handlers the
//! status. Without this module, that script's job would be listed as succeeded. glibc does show the status to its own
//! handlers, which run after the interpreter has ended.

use std::ffi::{c_int, c_void};
use std::sync::OnceLock;
use std::time::Duration;
use std::{process, ptr, thread};

use treadle_core::protocol::ids::JobId;
use treadle_net::{ClusterKey, Hello};

const TIMEOUT: Duration = Duration::from_secs(2);

/// The process that registered the handler, its job, and the address and key of the job's last node.
static DRIVER: OnceLock<(u32, JobId, (String, ClusterKey))> = OnceLock::new();

#[cfg(target_env = "gnu")]
unsafe extern "C" {
    fn on_exit(handler: extern "C" fn(c_int, *mut c_void), argument: *mut c_void) -> c_int;
}

/// Call this when the process has begun to exit. Only the first call counts.
pub fn report_at_exit(job: JobId, route: (String, ClusterKey)) {
    if DRIVER.set((process::id(), job, route)).is_ok() {
        #[cfg(target_env = "gnu")]
        // SAFETY: the handler ignores its argument, and Python never unloads an extension.
        unsafe {
            on_exit(report, ptr::null_mut())
        };
    }
}

extern "C" fn report(status: c_int, _: *mut c_void) {
    let exit_status = status & 0xff;
    if let Some((pid, job, (address, key))) = DRIVER.get()
        && *pid == process::id()
        && exit_status != 0
    {
        // This thread's thread-local variables have been destroyed already, so another thread makes the connection.
        let hello = Hello::ExitingDriver { job: *job, exit_status };
        let connect = move || drop(treadle_net::connect_tls(address, key, hello, TIMEOUT));
        let _ = thread::Builder::new().spawn(connect).map(thread::JoinHandle::join);
    }
}
