//! Follows the processes and threads that one worker's finished tasks have left running, until they end by themselves.

use serde::{Deserialize, Serialize};
use treadle_core::protocol::ids::AttemptId;
use treadle_core::protocol::message::LeftRunning;
use treadle_core::protocol::time::Time;

use crate::daemon::descendants;
use crate::processes::{Process, is_dying};

const MOST_NAMED: usize = 5;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Work {
    pub names: String,
    /// The run of an actor's constructor that started all of it. A later run starts it again.
    pub constructor: Option<AttemptId>,
}

/// The processes that a zygote has killed with a worker.
#[derive(Debug, Default)]
pub struct Killed {
    /// Each has the time at which it started, unless it was part of a pool.
    pub processes: Vec<(u32, Option<Time>)>,
    pub names: String,
}

#[derive(Debug, Default)]
pub struct LeftWork {
    announced: LeftRunning,
    running: Vec<Item>,
    /// All of it is killed by something other than the zygote, whose report will therefore not name it.
    pub is_doomed: bool,
}

#[derive(Clone, Debug)]
struct Item {
    process: Process,
    name: String,
    is_thread: bool,
    is_of_constructor: bool,
}

impl LeftWork {
    pub fn replace(&mut self, left: &LeftRunning) {
        let all = left.processes.iter().map(|it| (it, false)).chain(left.threads.iter().map(|it| (it, true)));
        let item = |((pid, name), is_thread): (&(u32, String), bool)| Item {
            process: Process::running(*pid).unwrap_or(Process { pid: *pid, started: 0 }),
            name: name.clone(),
            is_thread,
            is_of_constructor: left.of_constructor.contains(pid),
        };
        (self.announced, self.running) = (left.clone(), all.map(item).collect());
        self.forget_ended();
    }

    /// What is gone has ended by itself only if the worker is seen to be well afterwards.
    pub fn forget_ended(&mut self) {
        let (mut running, ended): (Vec<_>, Vec<_>) =
            self.running.iter().cloned().partition(|it| it.process.is_running());
        let worker = self.announced.worker;
        if let Some(first) = ended.iter().min_by_key(|it| it.process.started) {
            let is_of_constructor = ended.iter().all(|it| it.is_of_constructor);
            // A launcher's work goes on in its orphans.
            for (process, name) in descendants::orphans_of(worker) {
                if process.started >= first.process.started && running.iter().all(|it| it.process != process) {
                    running.push(Item { process, name, is_thread: false, is_of_constructor });
                }
            }
            if !self.is_doomed && !descendants::is_halted(worker) && !is_dying(worker) {
                self.running = running;
            }
        }
    }

    pub fn running(&self) -> Option<Work> {
        self.describe(self.running.iter())
    }

    /// Returns what has died with the worker.
    pub fn lost(&self, killed: Killed, was_cut_short: impl Fn(Time) -> bool) -> Option<Work> {
        let is_known =
            |pid| self.announced.excused.contains(&pid) || self.running.iter().any(|it| it.process.pid == pid);
        if killed.processes.iter().any(|&(pid, start)| !is_known(pid) && start.is_some_and(|it| !was_cut_short(it))) {
            return Some(Work { names: killed.names, constructor: None });
        }
        let was_killed = |item: &Item| killed.processes.iter().any(|&(pid, _)| pid == item.process.pid);
        self.describe(self.running.iter().filter(|it| self.is_doomed || it.is_thread || was_killed(it)))
    }

    fn describe<'a>(&self, mut items: impl Iterator<Item = &'a Item> + Clone) -> Option<Work> {
        let names = Vec::from_iter(items.clone().take(MOST_NAMED).map(|it| &*it.name));
        let constructor = self.announced.constructor.filter(|_| items.all(|it| it.is_of_constructor));
        (!names.is_empty()).then(|| Work { names: names.join(", "), constructor })
    }
}
