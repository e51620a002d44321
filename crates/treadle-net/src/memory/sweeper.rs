//! The one thread that gives unused memory back to the kernel. It exists only while there is some, so an idle process
//! has neither the memory nor the thread.

use std::sync::{Mutex, MutexGuard};
use std::time::Duration;
use std::{mem, process, thread};

const PERIOD: Duration = Duration::from_millis(250);

/// Gives back what has been unused for long enough, and says whether any is left.
type Sweep = Box<dyn FnMut() -> bool + Send>;

pub(super) struct Rota {
    sweeps: Vec<Sweep>,
    /// The process whose thread is running. A forked child has its parent's list, but not its thread.
    running_in: Option<u32>,
}

pub(super) fn rota() -> MutexGuard<'static, Rota> {
    static ROTA: Mutex<Rota> = Mutex::new(Rota { sweeps: Vec::new(), running_in: None });
    ROTA.lock().expect("nothing panics with the rota locked")
}

/// Has `sweep` called now and then until it returns false. Says whether it will be: a thread may not be had.
pub(super) fn enlist(sweep: impl FnMut() -> bool + Send + 'static) -> bool {
    let mut rota = rota();
    if rota.running_in != Some(process::id()) {
        if thread::Builder::new().name("treadle-sweep".into()).spawn(run).is_err() {
            return false;
        }
        rota.running_in = Some(process::id());
    }
    rota.sweeps.push(Box::new(sweep));
    true
}

fn run() {
    loop {
        thread::sleep(PERIOD);
        let mut sweeps = mem::take(&mut rota().sweeps);
        sweeps.retain_mut(|sweep| sweep());
        let mut rota = rota();
        rota.sweeps.append(&mut sweeps);
        if rota.sweeps.is_empty() {
            rota.running_in = None;
            return;
        }
    }
}
