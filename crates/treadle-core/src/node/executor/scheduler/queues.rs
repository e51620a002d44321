//! One job's queued tasks on this node, grouped by the resources that they need, and the job's use of the node.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use std::{iter, mem};

use super::extra_slots::ExpectedRunTime;
use super::waiting_tasks::WaitingTasks;
use crate::Map;
use crate::node::executor::tasks::{Rank, Task, TaskTable};
use crate::protocol::ids::{AttemptId, FunctionId, OwnerId};
use crate::protocol::message::Batch;
use crate::protocol::resources::Resources;
use crate::protocol::task::{Constraint, Kind};

/// The run times of at most this many functions are remembered for one job.
const MOST_RUN_TIMES: usize = 256;
/// One decision looks at no more than twice this many of a job's queues, however many kinds of task the job has.
const HEADS_AT_ONCE: usize = 64;

#[derive(Debug, Default)]
pub(super) struct JobQueues {
    /// There is one queue for each set of resources that tasks need. No queue is empty.
    queues: Map<Resources, Queue>,
    /// The first task of each queue.
    heads: BTreeMap<Rank, AttemptId>,
    /// Where the heads begin that `heads()` lists beside the first few.
    looking_from: Option<Rank>,
    heads_to_look_at: usize,
    count: usize,
    pub waiting_tasks: WaitingTasks,
    /// The CPUs that the job's workers are using, in regular and extra slots together.
    cpu_used: u64,
    /// The size of the job's results that are being committed.
    uncommitted_bytes: u64,
    is_driver_silent: bool,
    /// How long each function last used its CPUs here, if its owner's estimate does not tell. Tasks that were sent before the
    /// first result reached the owner carry no estimate, and an estimate includes the time that a task spent blocked.
    run_times: Map<FunctionId, Duration>,
}

#[derive(Debug, Default)]
struct Queue {
    tasks: BTreeMap<Rank, AttemptId>,
    /// The tasks that have a constraint, by their owner and that constraint. A recall finds its tasks here.
    constrained: Map<(OwnerId, Constraint), BTreeSet<Rank>>,
}

impl Queue {
    fn remove(&mut self, attempt_id: AttemptId, task: &Task) {
        self.tasks.remove(&task.rank);
        if !self.constrained.is_empty()
            && let Some(Entry::Occupied(mut ranks)) = class_of(attempt_id, task).map(|it| self.constrained.entry(it))
        {
            ranks.get_mut().remove(&task.rank);
            if ranks.get().is_empty() {
                ranks.remove();
            }
        }
    }
}

impl JobQueues {
    pub fn cpu_used(&self) -> u64 {
        self.cpu_used
    }

    pub fn count_cpus(&mut self, change: i64) {
        self.cpu_used = self.cpu_used.strict_add_signed(change);
    }

    pub fn uncommitted_bytes(&self) -> u64 {
        self.uncommitted_bytes
    }

    pub fn count_uncommitted(&mut self, change: i64) {
        self.uncommitted_bytes = self.uncommitted_bytes.saturating_add_signed(change);
    }

    pub fn is_driver_silent(&self) -> bool {
        self.is_driver_silent
    }

    /// Notes whether the job's driver is silent, and returns whether that is a change.
    pub fn set_driver_silent(&mut self, is_silent: bool) -> bool {
        mem::replace(&mut self.is_driver_silent, is_silent) != is_silent
    }

    pub fn note_run_time(&mut self, task: &Task, took: Duration) {
        let function = task.batch.template.function;
        if task.batch.estimate.is_some() && task.blocked_for.is_zero() {
            self.run_times.remove(&function);
            return;
        }
        if self.run_times.len() >= MOST_RUN_TIMES {
            self.run_times.clear();
        }
        self.run_times.insert(function, took.saturating_sub(task.blocked_for));
    }

    /// How long such a task is expected to use its CPUs.
    pub fn estimate(&self, batch: &Batch) -> Option<Duration> {
        self.run_times.get(&batch.template.function).copied().or(batch.estimate)
    }

    pub fn expected_run_time(&self, batch: &Batch) -> ExpectedRunTime {
        match batch.template.kind {
            Kind::Actor => ExpectedRunTime::Unlimited,
            _ if batch.short => ExpectedRunTime::VeryShort,
            _ => self.estimate(batch).map_or(ExpectedRunTime::Unknown, ExpectedRunTime::Estimated),
        }
    }

    pub fn queue_count(&self) -> usize {
        self.queues.len()
    }

    pub fn count(&self) -> usize {
        self.count
    }

    pub fn queue(&self, resources: &Resources) -> Option<&BTreeMap<Rank, AttemptId>> {
        self.queues.get(resources).map(|queue| &queue.tasks)
    }

    /// Lists an owner's tasks that need these resources and have this constraint, starting with the one that would run last.
    pub fn of_class_from_back<'q>(
        &'q self,
        tasks: &'q TaskTable,
        owner: OwnerId,
        resources: &Resources,
        constraint: &Constraint,
    ) -> Box<dyn Iterator<Item = AttemptId> + 'q> {
        let Some(queue) = self.queues.get(resources) else { return Box::new(iter::empty()) };
        if constraint.is_none() {
            let is_of_class = move |id: &AttemptId| id.record.owner == owner && class_of(*id, &tasks[*id]).is_none();
            return Box::new(queue.tasks.values().rev().copied().filter(is_of_class));
        }
        let ranks = queue.constrained.get(&(owner, constraint.clone())).into_iter().flatten();
        Box::new(ranks.rev().map(|rank| queue.tasks[rank]))
    }

    /// Lists the first task of each queue. Of very many queues it lists those whose tasks would run first, and a few of
    /// the others, which `look_further` changes.
    pub fn heads(&self) -> impl Iterator<Item = AttemptId> + Clone {
        let further = self.looking_from.into_iter().flat_map(|from| self.heads.range(from..).take(HEADS_AT_ONCE));
        self.heads.iter().take(HEADS_AT_ONCE).chain(further).map(|(_, &attempt_id)| attempt_id)
    }

    /// Something has changed that may let any of the heads start.
    pub fn look_at_all_heads_again(&mut self) {
        self.heads_to_look_at = self.heads.len() + HEADS_AT_ONCE;
    }

    /// Makes `heads` list some others, and returns false if it has listed them all.
    pub fn look_further(&mut self) -> bool {
        if self.heads.len() <= HEADS_AT_ONCE || self.heads_to_look_at == 0 {
            self.looking_from = None;
            return false;
        }
        let next = self.looking_from.and_then(|from| self.heads.range(from..).nth(HEADS_AT_ONCE));
        self.looking_from = next.or_else(|| self.heads.iter().nth(HEADS_AT_ONCE)).map(|(&rank, _)| rank);
        self.heads_to_look_at = self.heads_to_look_at.saturating_sub(HEADS_AT_ONCE);
        true
    }

    pub fn tasks(&self) -> impl Iterator<Item = AttemptId> {
        self.queues.values().flat_map(|queue| queue.tasks.values().copied())
    }

    pub fn tasks_that_need(&self, is_selected: impl Fn(&Resources) -> bool) -> impl Iterator<Item = AttemptId> {
        self.queues.iter().filter(move |(it, _)| is_selected(it)).flat_map(|(_, queue)| queue.tasks.values().copied())
    }

    pub fn insert(&mut self, attempt_id: AttemptId, task: &Task) {
        self.change(task.resources(), |queue| {
            queue.tasks.insert(task.rank, attempt_id);
            if let Some(class) = class_of(attempt_id, task) {
                queue.constrained.entry(class).or_default().insert(task.rank);
            }
        });
    }

    pub fn remove(&mut self, attempt_id: AttemptId, task: &Task) {
        self.change(task.resources(), |queue| queue.remove(attempt_id, task));
    }

    /// Removes tasks that all need these resources.
    pub fn remove_all(&mut self, resources: &Resources, attempt_ids: &[AttemptId], tasks: &TaskTable) {
        self.change(resources, |queue| attempt_ids.iter().for_each(|&id| queue.remove(id, &tasks[id])));
    }

    /// Changes one queue, and keeps the heads and the count in step with it.
    fn change(&mut self, resources: &Resources, change: impl FnOnce(&mut Queue)) {
        let queue = match self.queues.get_mut(resources) {
            Some(queue) => queue,
            None => self.queues.entry(resources.clone()).or_default(),
        };
        let head_of = |queue: &Queue| queue.tasks.first_key_value().map(|(&rank, &attempt_id)| (rank, attempt_id));
        let old_head = head_of(queue);
        self.count -= queue.tasks.len();
        change(queue);
        self.count += queue.tasks.len();
        let head = head_of(queue);
        if head != old_head {
            old_head.and_then(|(rank, _)| self.heads.remove(&rank));
            self.heads.extend(head);
        }
        if head.is_none() {
            self.queues.remove(resources);
        }
    }
}

fn class_of(attempt_id: AttemptId, task: &Task) -> Option<(OwnerId, Constraint)> {
    Some(task.batch.template.constraint()).filter(|it| !it.is_none()).map(|it| (attempt_id.record.owner, it))
}
