//! Follows the processes and threads that one worker's finished tasks have left running, until they end by themselves.

use treadle_core::protocol::message::LeftRunning;

use crate::daemon::descendants;
use crate::processes::{Process, is_dying};

const MOST_NAMED: usize = 5;

#[derive(Debug, Default)]
pub struct LeftWork {
    worker: u32,
    running: Vec<Item>,
    /// All of it is killed by something other than the zygote, whose report will therefore not name it.
    pub is_doomed: bool,
}

#[derive(Debug)]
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
        let ended = Vec::from_iter(self.running.iter().map(|it| it.process).filter(|it| !it.is_running()));
        if !ended.is_empty() && !self.is_doomed && !descendants::is_halted(self.worker) && !is_dying(self.worker) {
            self.running.retain(|it| !ended.contains(&it.process));
        }
    }

    pub fn names(&self) -> Option<String> {
        name(self.running.iter())
    }

    /// Names what has died with the worker, given the processes that the zygote has killed.
    pub fn names_of_lost(&self, killed: &[u32]) -> Option<String> {
        name(self.running.iter().filter(|it| self.is_doomed || it.is_thread || killed.contains(&it.process.pid)))
    }
}

fn name<'a>(items: impl Iterator<Item = &'a Item>) -> Option<String> {
    let names = Vec::from_iter(items.take(MOST_NAMED).map(|it| &*it.name));
    (!names.is_empty()).then(|| names.join(", "))
}
