//! `treadle submit --stop-on-signal`.

use std::sync::Mutex;
use std::{mem, process, ptr, thread};

use super::Error;

/// This is held while the job is being stopped. The TLS library aborts if a thread uses it while the process exits.
static STOPPING: Mutex<()> = Mutex::new(());

/// Dropping this waits for a stop that is under way, and lets no other begin.
pub struct Armed;

impl Drop for Armed {
    fn drop(&mut self) {
        mem::forget(STOPPING.lock());
    }
}

/// The signals with which a command is told to end, while they are held back.
pub struct StopSignals(libc::sigset_t);

impl StopSignals {
    /// Holds the signals back, so that one which comes while the job is being submitted waits until there is a job to stop. A
    /// signal that the caller has chosen to ignore, as `nohup` does, stays ignored. Call this while there is only one thread,
    /// and so before any connection is made.
    pub fn hold_back() -> Self {
        // SAFETY: the structures are plain data, which these calls fill in before they are read.
        unsafe {
            let (mut set, mut action) = mem::zeroed::<(libc::sigset_t, libc::sigaction)>();
            libc::sigemptyset(&mut set);
            for signal in [libc::SIGHUP, libc::SIGINT, libc::SIGTERM] {
                libc::sigaction(signal, ptr::null(), &mut action);
                if action.sa_sigaction != libc::SIG_IGN {
                    libc::sigaddset(&mut set, signal);
                }
            }
            libc::pthread_sigmask(libc::SIG_BLOCK, &set, ptr::null_mut());
            Self(set)
        }
    }

    /// Lets a signal that has come so far end this process, while there is no job to stop.
    pub fn obey_those_held_back(&self) {
        for how in [libc::SIG_UNBLOCK, libc::SIG_BLOCK] {
            // SAFETY: the set is valid for the call.
            unsafe { libc::pthread_sigmask(how, &self.0, ptr::null_mut()) };
        }
    }

    /// Calls `stop` on another thread when the first signal comes. Later signals have no effect, since a supervisor may send one
    /// to this process and one to its group.
    pub fn on_first(self, stop: impl FnOnce() -> Result<(), Error> + Send + 'static) -> Armed {
        thread::spawn(move || {
            // SAFETY: both pointers are valid for the call.
            unsafe { libc::sigwait(&self.0, &mut 0) };
            let _stopping = STOPPING.lock();
            if let Err(error) = stop() {
                tell!("error: {error}");
                process::exit(error.exit_status().into());
            }
        });
        Armed
    }
}
