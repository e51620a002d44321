//! The one thread that gives unused memory back to the kernel. The thread exists only while there is such memory, so an
//! idle process has neither the memory nor the thread.

use std::sync::{Mutex, MutexGuard};
use std::{mem, process, thread};

use crate::timing::SWEEP_MEMORY_EVERY;

/// A callback that frees the memory which has been unused for long enough, and returns whether any unused memory is
/// left.
type Sweep = Box<dyn FnMut() -> bool + Send>;

pub(super) struct SweepList {
    sweeps: Vec<Sweep>,
    /// The process whose thread is running. A forked child has its parent's list, but not its thread.
    running_in: Option<u32>,
}

pub(super) fn sweep_list() -> MutexGuard<'static, SweepList> {
    static SWEEP_LIST: Mutex<SweepList> = Mutex::new(SweepList { sweeps: Vec::new(), running_in: None });
    SWEEP_LIST.lock().expect("nothing panics with the sweep list locked")
}

/// Arranges for `sweep` to be called periodically until it returns false. Returns false if the thread could not be
/// started, in which case `sweep` is never called.
pub(super) fn register(sweep: impl FnMut() -> bool + Send + 'static) -> bool {
    let mut sweep_list = sweep_list();
    if sweep_list.running_in != Some(process::id()) {
        if thread::Builder::new().name("treadle-sweep".into()).spawn(run).is_err() {
            return false;
        }
        sweep_list.running_in = Some(process::id());
    }
    sweep_list.sweeps.push(Box::new(sweep));
    true
}

fn run() {
    loop {
        thread::sleep(SWEEP_MEMORY_EVERY);
        let mut sweeps = mem::take(&mut sweep_list().sweeps);
        sweeps.retain_mut(|sweep| sweep());
        let mut sweep_list = sweep_list();
        sweep_list.sweeps.append(&mut sweeps);
        if sweep_list.sweeps.is_empty() {
            sweep_list.running_in = None;
            return;
        }
    }
}
