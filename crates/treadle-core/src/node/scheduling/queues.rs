//! One job's share of this node: its waiting tasks, by what they need, and its idle workers.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use super::extra_slots::ExpectedRunTime;
use crate::Map;
use crate::node::insight::history::History;
use crate::node::insight::job_stats::TaskCountsByProcess;
use crate::protocol::ids::{AttemptId, FunctionId, OwnerId};
use crate::protocol::message::Batch;
use crate::protocol::resources::Resources;
use crate::protocol::task::{Job, Kind, Template};

const MOST_FIRST_RUNS: usize = 256;

/// Deepest first, and then oldest. A blocked task keeps its process, so a tree must be walked depth first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Rank {
    pub depth: Reverse<u16>,
    pub arrival: u64,
}

#[derive(Debug)]
pub(crate) struct JobQueues {
    pub job: Arc<Job>,
    /// None is empty.
    pub queues: Vec<(Resources, BTreeMap<Rank, AttemptId>)>,
    /// The most recently used last.
    pub idle_workers: Vec<OwnerId>,
    pub cpu_used: u64,
    /// The nodes that take its second copies while it is confined to a node set. Otherwise it is empty.
    pub row: crate::protocol::replica_locations::StripeRow,
    pub driver_is_silent: bool,
    pub uncommitted_bytes: u64,
    /// Orders jobs by when they last got a slot.
    pub last_turn: u64,
    /// How long functions took here that their owners had no estimate for. Tasks that were sent meanwhile carry none.
    first_runs: Map<FunctionId, Duration>,
    pub history: History,
    pub counts_by_process: TaskCountsByProcess,
}

impl JobQueues {
    pub fn new(job: Arc<Job>) -> Self {
        Self {
            job,
            queues: Vec::new(),
            idle_workers: Vec::new(),
            cpu_used: 0,
            row: Default::default(),
            driver_is_silent: false,
            uncommitted_bytes: 0,
            last_turn: 0,
            first_runs: Map::default(),
            history: History::default(),
            counts_by_process: TaskCountsByProcess::default(),
        }
    }

    /// The job with the lowest value gets the next slot.
    pub fn turn(&self) -> (u64, u64) {
        (self.cpu_used, self.last_turn)
    }

    pub fn has_idle_worker_for(&self, template: &Template) -> bool {
        template.kind == Kind::Function && !self.idle_workers.is_empty()
    }

    pub fn note_run(&mut self, batch: &Batch, took: Duration) {
        if batch.estimate.is_none() {
            if self.first_runs.len() >= MOST_FIRST_RUNS {
                self.first_runs.clear();
            }
            self.first_runs.insert(batch.template.function, took);
        }
    }

    pub fn length_of(&self, batch: &Batch) -> ExpectedRunTime {
        let first_run = || self.first_runs.get(&batch.template.function).copied();
        match batch.template.kind {
            Kind::Actor => ExpectedRunTime::Unlimited,
            _ if batch.short => ExpectedRunTime::VeryShort,
            _ => batch.estimate.or_else(first_run).map_or(ExpectedRunTime::Unknown, ExpectedRunTime::Estimated),
        }
    }

    pub fn queue(&self, demand: &Resources) -> Option<&BTreeMap<Rank, AttemptId>> {
        self.queues.iter().find(|(needs, _)| needs == demand).map(|(_, queue)| queue)
    }

    /// The first task of each queue.
    pub fn heads(&self) -> impl Iterator<Item = AttemptId> {
        self.queues.iter().filter_map(|(_, queue)| queue.values().next().copied())
    }

    pub fn insert(&mut self, demand: &Resources, rank: Rank, attempt_id: AttemptId) {
        match self.queues.iter_mut().find(|(needs, _)| needs == demand) {
            Some((_, queue)) => _ = queue.insert(rank, attempt_id),
            None => self.queues.push((demand.clone(), BTreeMap::from([(rank, attempt_id)]))),
        }
    }

    pub fn remove(&mut self, demand: &Resources, rank: Rank) {
        self.queues.retain_mut(|(needs, queue)| {
            if needs == demand {
                queue.remove(&rank);
            }
            !queue.is_empty()
        });
    }
}
