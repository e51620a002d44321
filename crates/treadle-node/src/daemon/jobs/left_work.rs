//! Follows the processes and threads that one worker's finished tasks have left running, until they end by themselves.

use treadle_core::protocol::message::LeftRunning;
use treadle_core::protocol::time::Time;

use crate::daemon::descendants;
use crate::processes::{Process, is_dying};

const MOST_NAMED: usize = 5;

/// The processes that a zygote has killed with a worker.
#[derive(Debug, Default)]
pub struct Killed {
    /// Each has the time at which it started, unless it was part of a pool.
    pub processes: Vec<(u32, Option<Time>)>,
    pub names: String,
}

#[derive(Debug, Default)]
pub struct LeftWork {
    worker: u32,
    running: Vec<Item>,
    /// All of it is killed by something other than the zygote, whose report will therefore not name it.
    pub is_doomed: bool,
}

#[derive(Clone, Debug)]
struct Item {
    process: Process,
    name: String,
    is_thread: bool,
}

impl LeftWork {
    pub fn replace(&mut self, left: &LeftRunning) {
        let all = left.processes.iter().map(|it| (it, false)).chain(left.threads.iter().map(|it| (it, true)));
        let item = |((pid, name), is_thread): (&(u32, String), bool)| Item {
            process: Process::running(*pid).unwrap_or(Process { pid: *pid, started: 0 }),
            name: name.clone(),
            is_thread,
        };
        (self.worker, self.running) = (left.worker, all.map(item).collect());
        self.forget_ended();
    }

    /// What is gone has ended by itself only if the worker is seen to be well afterwards.
    pub fn forget_ended(&mut self) {
        let (mut running, ended): (Vec<_>, Vec<_>) =
            self.running.iter().cloned().partition(|it| it.process.is_running());
        let worker = self.worker;
        if let Some(first) = ended.iter().min_by_key(|it| it.process.started) {
            // A launcher's work goes on in its orphans.
            for (process, name) in descendants::orphans_of(worker) {
                if process.started >= first.process.started && running.iter().all(|it| it.process != process) {
                    running.push(Item { process, name, is_thread: false });
                }
            }
            if !self.is_doomed && !descendants::is_halted(worker) && !is_dying(worker) {
                self.running = running;
            }
        }
    }

    pub fn running(&self) -> Option<String> {
        name(self.running.iter())
    }

    /// Names what has died with the worker.
    pub fn lost(&self, killed: Killed, was_cut_short: impl Fn(Time) -> bool) -> Option<String> {
        let is_known = |pid| self.running.iter().any(|it| it.process.pid == pid);
        if killed.processes.iter().any(|&(pid, start)| !is_known(pid) && start.is_some_and(|it| !was_cut_short(it))) {
            return Some(killed.names);
        }
        let was_killed = |item: &Item| killed.processes.iter().any(|&(pid, _)| pid == item.process.pid);
        name(self.running.iter().filter(|it| self.is_doomed || it.is_thread || was_killed(it)))
    }
}

fn name<'a>(items: impl Iterator<Item = &'a Item>) -> Option<String> {
    let names = Vec::from_iter(items.take(MOST_NAMED).map(|it| &*it.name));
    (!names.is_empty()).then(|| names.join(", "))
}
