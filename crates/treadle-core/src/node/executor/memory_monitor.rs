//! Decides what must end when the workers use more memory than they may, so that the kernel never has to choose.
//!
//! The monitor guarantees that one shortage has one victim. The memory of a worker that is already on its way out counts
//! as free, however long the worker takes to exit. Idle workers go first, then tasks, and an actor goes only if the
//! actor is itself the cause. The same goes for a worker that has been retired, and stays because others need it.
//!
//! The store gives way before any task or actor does: there is no victim while spilling would end the shortage.
//!
//! It leaves measuring to the shell, ending workers to the executor, and the victim's retry to the scheduler.

use std::cmp::Reverse;

use super::tasks::TaskTable;
use super::worker_pool::{Worker, WorkerPool};
use crate::Map;
use crate::node::event::MemorySample;
use crate::protocol::ids::{AttemptId, JobId, OwnerId};
use crate::protocol::resources::{MEMORY, Resources, UNIT};
use crate::protocol::time::Time;
use crate::protocol::timing::TIME_TO_RETIRE;

/// An amount of memory is negligible beside another amount that is this many times as large.
const NEGLIGIBLE_RATIO: u64 = 8;

#[derive(Debug, Default)]
pub(super) struct MemoryMonitor {
    /// What each worker in the latest sample used.
    used: Map<OwnerId, u64>,
    /// The workers that were ended for their memory, and that the latest sample still listed.
    leaving: Map<OwnerId, Leaving>,
}

#[derive(Debug)]
struct Leaving {
    /// What the worker used when it was chosen. A dying process shows no memory before the kernel has freed that memory.
    bytes: u64,
    /// When a retired worker's memory counts again. A killed worker has no such time.
    expected_by: Option<Time>,
    /// Why the worker was killed, until the executor takes the reason at the worker's exit.
    kill: Option<MemoryKill>,
}

/// What the executor must do about a shortage.
#[derive(Debug, PartialEq, Eq)]
pub(super) struct WorkersToKill {
    pub idle_workers: Vec<OwnerId>,
    pub victim: Option<(OwnerId, MemoryKill)>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct MemoryKill {
    /// The task that the worker was running. It is `None` if the worker is an actor, or has no task.
    pub task: Option<AttemptId>,
    pub bytes: u64,
    /// What all of the node's workers together were allowed to use. It is `None` if the monitor did not choose the worker.
    pub limit: Option<u64>,
    /// The other running tasks without which the victim would have had noticeably more memory, and what each used.
    pub competitors: Vec<(AttemptId, u64)>,
    /// The task had competitors, or its worker may have been holding memory that earlier tasks had leaked.
    pub may_fit_alone: bool,
}

/// A worker that cannot simply be retired.
struct Candidate<'w> {
    id: OwnerId,
    worker: &'w Worker,
    task: Option<AttemptId>,
    is_retryable: bool,
    bytes: u64,
    /// What the worker uses beyond the `memory` that its task or actor reserved.
    unreserved: u64,
    /// How much the worker has grown since the previous sample.
    growth: u64,
}

impl MemoryKill {
    /// Returns the amount of memory under which the remaining competitors are unlikely to get the task killed again.
    pub fn negligible_competition(&self) -> u64 {
        let competition: u64 = self.competitors.iter().map(|&(_, bytes)| bytes).sum();
        self.limit.map_or(0, |limit| (limit / NEGLIGIBLE_RATIO).min(competition / 2))
    }

    pub fn is_within_limit(&self) -> bool {
        self.limit.is_some_and(|limit| self.bytes < limit)
    }

    /// Says what happened and what to do, in a sentence whose subject is `who`.
    pub fn describe(&self, who: &str, node_address: &str) -> String {
        let when = match self.limit {
            Some(limit) => format!(
                "when it used {} MiB on the node at {node_address}, whose workers may use {} MiB in all",
                self.bytes >> 20,
                limit >> 20
            ),
            None => format!("on the node at {node_address}, which had no memory left"),
        };
        format!(
            "{who} was killed {when}. Work on less data at a time, as treadle.stream(refs) does for a task with many \
             inputs, say what it needs with the option memory=, or give the node more memory"
        )
    }
}

impl MemoryMonitor {
    /// Returns what must end, if the workers are over their limit. `resources_of` gives the resources that a worker
    /// holds, and `spillable` is what the store can give up.
    pub fn on_sample<'d>(
        &mut self,
        now: Time,
        sample: &MemorySample,
        spillable: u64,
        workers: &WorkerPool,
        tasks: &TaskTable,
        resources_of: impl Fn(OwnerId) -> Option<&'d Resources>,
    ) -> Option<WorkersToKill> {
        let previous = std::mem::replace(&mut self.used, sample.workers.iter().copied().collect());
        self.leaving.retain(|id, it| self.used.contains_key(id) && it.expected_by.is_none_or(|at| now < at));
        let being_freed = self.leaving.iter().map(|(id, it)| it.bytes.saturating_sub(self.used[id])).sum();
        let limit = sample.limit_after_freeing(being_freed);
        let is_staying = |id: &OwnerId| !self.leaving.contains_key(id);
        let staying = sample.workers.iter().filter(|(id, _)| is_staying(id));
        let staying: Vec<_> = staying.filter_map(|&(id, bytes)| Some((id, workers.get(id)?, bytes))).collect();
        let mut used: u64 = staying.iter().map(|&(.., bytes)| bytes).sum();
        if used <= limit {
            return None;
        }
        // Objects do not count against the allowance, but they fill the machine like any other memory.
        let is_machine_full = sample.allowance.is_none_or(|allowance| used <= allowance);
        let shared: Map<_, _> = sample.shared.iter().copied().filter(|_| is_machine_full).collect();
        let shared_by = |id| shared.get(&id).copied().unwrap_or(0);
        let (mut idle_workers, mut candidates) = (Vec::new(), Vec::new());
        for (id, worker, bytes) in staying {
            if worker.is_available() {
                idle_workers.push(id);
                self.leaving.insert(id, Leaving { bytes, expected_by: Some(now + TIME_TO_RETIRE), kill: None });
                used -= bytes;
            } else if worker.killed_to_stop.is_some() {
                used -= bytes;
            } else if worker.has_work() || !worker.is_frozen() {
                let task = task_to_blame(worker, tasks);
                let (private, bytes) = (bytes, bytes + shared_by(id));
                let reserved = resources_of(id).map_or(0, |resources| resources.get(MEMORY) / UNIT);
                candidates.push(Candidate {
                    id,
                    worker,
                    task,
                    is_retryable: task.is_some_and(|it| tasks[it].may_be_rerun_here()),
                    bytes,
                    unreserved: bytes.saturating_sub(reserved),
                    growth: private.saturating_sub(previous.get(&id).copied().unwrap_or(0)),
                });
            }
        }
        // If objects are the larger part of a shortage, the store is spilling them. That is worth waiting for, rather than
        // end an actor or a task that cannot run again.
        let is_stores_fault = is_machine_full && used + shared.values().sum::<u64>() < sample.stored;
        // Spilling an object that a worker has mapped frees nothing.
        let spillable = spillable.min(sample.stored).saturating_sub(shared.values().sum());
        let is_over_limit = used > sample.limit_after_freeing(being_freed + spillable + sample.read_ahead);
        let must_die = |victim: &&Candidate| is_over_limit && (victim.is_retryable || !is_stores_fault);
        let victim = choose_victim(&candidates).filter(must_die).map(|victim| {
            let mut kill = kill_of(victim, &candidates, limit + if is_machine_full { sample.in_objects() } else { 0 });
            // A task that waits is no competitor, but one that is not an ancestor of the victim ends without it.
            let depth = |it: &Candidate| it.task.map(|task| tasks[task].rank.depth.0);
            let peers = candidates
                .iter()
                .filter(|it| it.id != victim.id && !it.worker.is_active() && depth(it) >= depth(victim));
            kill.may_fit_alone |=
                kill.bytes < limit && peers.map(|it| it.bytes).sum::<u64>() > kill.bytes / NEGLIGIBLE_RATIO;
            // Every store on the machine spills when memory is short, and a process that has just died may still hold
            // its pages. So a task that is well within the machine's size may fit next time.
            kill.may_fit_alone |= is_machine_full && kill.bytes < sample.limit / 2;
            self.leaving.insert(victim.id, Leaving { bytes: kill.bytes, expected_by: None, kill: Some(kill.clone()) });
            (victim.id, kill)
        });
        Some(WorkersToKill { idle_workers, victim })
    }

    /// Returns why a victim was chosen, if its memory no longer has to be freed. It then counts as any other worker does.
    pub fn spare_if_there_is_room(&mut self, victim: OwnerId, sample: &MemorySample) -> Option<MemoryKill> {
        let staying = sample.workers.iter().filter(|(id, _)| *id == victim || !self.leaving.contains_key(id));
        let has_room = staying.map(|&(_, bytes)| bytes).sum::<u64>() <= sample.limit_after_freeing(0);
        has_room.then(|| self.leaving.remove(&victim))??.kill
    }

    /// Returns why a worker that has exited was killed, if it was killed for its memory.
    pub fn on_worker_exited(&mut self, worker: OwnerId) -> Option<MemoryKill> {
        self.leaving.get_mut(&worker)?.kill.take()
    }

    /// Describes the death of a worker that the kernel, or the shell in its place, killed before the monitor had chosen a victim. `worker` has
    /// already left the pool.
    pub fn kill_by_kernel(&self, id: OwnerId, worker: &Worker, workers: &WorkerPool, tasks: &TaskTable) -> MemoryKill {
        let (competitors, bytes) = (self.running_tasks(workers, tasks), self.used_by(id));
        let task = task_to_blame(worker, tasks);
        // The kernel's victim need not be the cause, so its task is always tried alone at least once.
        let may_fit_alone = !competitors.is_empty() || task.is_some_and(|it| !tasks[it].must_run_alone);
        MemoryKill { task, bytes, limit: None, competitors, may_fit_alone }
    }

    /// Lists the tasks that can be expected to end and free their memory, and what each uses.
    pub fn running_tasks(&self, workers: &WorkerPool, tasks: &TaskTable) -> Vec<(AttemptId, u64)> {
        let active = workers.iter().filter(|(_, it)| it.is_active());
        active.filter_map(|(id, it)| Some((task_to_blame(it, tasks)?, self.used_by(id)))).collect()
    }

    /// Whether a victim that cannot fit here may fit on another node of this size, since actors or waiting tasks take much here.
    pub fn was_crowded_out(&self, victim: OwnerId, kill: &MemoryKill) -> bool {
        let others = self.used.iter().filter(|(id, _)| **id != victim && !self.leaving.contains_key(id));
        kill.is_within_limit() && others.map(|(_, bytes)| bytes).sum::<u64>() > kill.bytes / NEGLIGIBLE_RATIO
    }

    pub fn is_victim(&self, worker: OwnerId) -> bool {
        self.leaving.get(&worker).is_some_and(|it| it.kill.is_some())
    }

    pub fn used_by(&self, worker: OwnerId) -> u64 {
        self.used.get(&worker).copied().unwrap_or(0)
    }

    pub fn check_invariants(&self, workers: &WorkerPool) {
        for (&id, leaving) in &self.leaving {
            assert!(self.used.contains_key(&id), "a worker that is no longer measured is remembered: {id:?}");
            assert!(leaving.kill.is_none() || workers.get(id).is_some(), "a victim's exit was missed: {id:?}");
            assert!(workers.get(id).is_none_or(|it| it.is_retiring()), "a victim could get more tasks: {id:?}");
        }
    }
}

/// Returns the task that a worker is running or is receiving the inputs of, unless the worker is an actor.
fn task_to_blame(worker: &Worker, tasks: &TaskTable) -> Option<AttemptId> {
    worker.actor().is_none().then(|| tasks.in_order_sent(&worker.sent).first().or(worker.unsent.first()).copied())?
}

/// A pause must lose nothing, so a task that can run again goes before a frozen worker that owns records. That task is
/// often the second attempt at the frozen worker's own.
fn choose_victim<'c, 'w>(candidates: &'c [Candidate<'w>]) -> Option<&'c Candidate<'w>> {
    let cause = likeliest_cause(candidates.iter())?;
    let substitutes = candidates.iter().filter(|it| it.is_retryable && !it.worker.is_frozen_with_records());
    likeliest_cause(substitutes).filter(|_| cause.worker.is_frozen_with_records()).or(Some(cause))
}

/// Jobs have equal shares of the memory that nobody has reserved, so the job that uses most of that memory is the job
/// that is furthest over its share.
fn likeliest_cause<'c, 'w>(candidates: impl Iterator<Item = &'c Candidate<'w>> + Clone) -> Option<&'c Candidate<'w>> {
    let mut unreserved_of_job: Map<JobId, u64> = Map::default();
    candidates.clone().for_each(|it| *unreserved_of_job.entry(it.worker.job).or_default() += it.unreserved);
    let largest = candidates.clone().map(|it| it.unreserved).max()?;
    let fastest_growth = candidates.clone().map(|it| it.growth).max()?;
    // Killing a negligible worker would only put off the next kill by a moment.
    candidates.filter(|it| it.unreserved >= largest / NEGLIGIBLE_RATIO).max_by_key(|it| {
        let is_suspect = it.task.is_some() || (it.growth > 0 && it.growth == fastest_growth);
        (is_suspect, unreserved_of_job[&it.worker.job], it.is_retryable, it.unreserved, it.bytes)
    })
}

fn kill_of(victim: &Candidate, candidates: &[Candidate], limit: u64) -> MemoryKill {
    let mut competitors = Vec::new();
    if victim.bytes < limit {
        // A blocked task may be waiting for the victim, so the victim must not wait for it in turn.
        let others = candidates.iter().filter(|it| it.id != victim.id && it.worker.is_active());
        let mut others: Vec<(u64, AttemptId)> = others.filter_map(|it| Some((it.bytes, it.task?))).collect();
        others.sort_by_key(|&(bytes, _)| Reverse(bytes));
        let mut remaining: u64 = others.iter().map(|&(bytes, _)| bytes).sum();
        for (bytes, task) in others {
            if remaining >= victim.bytes / NEGLIGIBLE_RATIO {
                competitors.push((task, bytes));
                remaining -= bytes;
            }
        }
    }
    let has_shared_its_worker = victim.worker.has_ended_a_task || victim.worker.sent.len() > 1;
    let may_fit_alone = has_shared_its_worker || !competitors.is_empty();
    MemoryKill { task: victim.task, bytes: victim.bytes, limit: Some(limit), competitors, may_fit_alone }
}
