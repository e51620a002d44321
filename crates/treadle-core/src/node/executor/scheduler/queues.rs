//! One job's queued tasks on this node, grouped by the resources that they need, and the job's use of the node.

use std::collections::BTreeMap;
use std::mem;
use std::time::Duration;

use super::extra_slots::ExpectedRunTime;
use crate::Map;
use crate::node::executor::tasks::{Rank, Task};
use crate::protocol::ids::{AttemptId, FunctionId};
use crate::protocol::message::Batch;
use crate::protocol::resources::Resources;
use crate::protocol::task::Kind;

/// The run times of at most this many functions are remembered for one job.
const MOST_FIRST_RUNS: usize = 256;

/// A job's place in the order in which jobs get slots. The job with the lowest turn is next.
pub(super) type Turn = (u64, u64);

#[derive(Debug, Default)]
pub(super) struct JobQueues {
    /// There is one queue for each set of resources that tasks need. No queue is empty.
    queues: Vec<(Resources, BTreeMap<Rank, AttemptId>)>,
    /// The CPUs that the job's workers are using, in regular and extra slots together.
    cpu_used: u64,
    /// Orders the jobs by when each last got a slot.
    last_granted: u64,
    /// The size of the job's results that are being committed.
    uncommitted_bytes: u64,
    is_driver_silent: bool,
    /// How long the functions took here for which their owners had no estimate. Tasks that were sent before the first
    /// of those results reached the owner carry no estimate either.
    first_runs: Map<FunctionId, Duration>,
}

impl JobQueues {
    pub fn turn(&self) -> Turn {
        (self.cpu_used, self.last_granted)
    }

    pub fn take_turn(&mut self, order: u64, cpu: u64) {
        self.last_granted = order;
        self.cpu_used += cpu;
    }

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

    pub fn note_first_run(&mut self, function: FunctionId, took: Duration) {
        if self.first_runs.len() >= MOST_FIRST_RUNS {
            self.first_runs.clear();
        }
        self.first_runs.insert(function, took);
    }

    pub fn expected_run_time(&self, batch: &Batch) -> ExpectedRunTime {
        let first_run = || self.first_runs.get(&batch.template.function).copied();
        match batch.template.kind {
            Kind::Actor => ExpectedRunTime::Unlimited,
            _ if batch.short => ExpectedRunTime::VeryShort,
            _ => batch.estimate.or_else(first_run).map_or(ExpectedRunTime::Unknown, ExpectedRunTime::Estimated),
        }
    }

    pub fn queue_count(&self) -> usize {
        self.queues.len()
    }

    pub fn count(&self) -> usize {
        self.queues.iter().map(|(_, queue)| queue.len()).sum()
    }

    pub fn queue(&self, resources: &Resources) -> Option<&BTreeMap<Rank, AttemptId>> {
        self.queues.iter().find(|(needs, _)| needs == resources).map(|(_, queue)| queue)
    }

    /// Lists the first task of each queue.
    pub fn heads(&self) -> impl Iterator<Item = AttemptId> + Clone {
        self.queues.iter().filter_map(|(_, queue)| queue.first_key_value().map(|(_, &attempt_id)| attempt_id))
    }

    pub fn tasks(&self) -> impl Iterator<Item = AttemptId> {
        self.queues.iter().flat_map(|(_, queue)| queue.values().copied())
    }

    pub fn insert(&mut self, attempt_id: AttemptId, task: &Task) {
        match self.queues.iter_mut().find(|(needs, _)| needs == task.resources()) {
            Some((_, queue)) => _ = queue.insert(task.rank, attempt_id),
            None => self.queues.push((task.resources().clone(), BTreeMap::from([(task.rank, attempt_id)]))),
        }
    }

    pub fn remove(&mut self, task: &Task) {
        self.shorten(task.resources(), |queue| _ = queue.remove(&task.rank));
    }

    pub fn remove_first(&mut self, resources: &Resources, count: usize) {
        self.shorten(resources, |queue| (0..count).for_each(|_| _ = queue.pop_first()));
    }

    fn shorten(&mut self, resources: &Resources, remove: impl Fn(&mut BTreeMap<Rank, AttemptId>)) {
        self.queues.retain_mut(|(needs, queue)| {
            if needs == resources {
                remove(queue);
            }
            !queue.is_empty()
        });
    }
}
