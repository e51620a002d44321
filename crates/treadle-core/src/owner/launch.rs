//! Sending an attempt to a node, with whatever that node does not have yet, and remembering that it is out.

use std::mem;
use std::sync::Arc;
use std::time::Duration;

use smallvec::SmallVec;

use super::backlog::WINDOW;
use super::puts::HELD_BYTES;
use super::task::Stage;
use super::{Owner, Target};
use crate::ids::{Attempt, FunctionId, NodeId, Party, RecordId, Version};
use crate::message::{Batch, Call, Order, OwnerToNode};
use crate::serial_map::SerialMap;
use crate::task::{Function, Kind};
use crate::{Map, Set};

/// Results up to this size ride to the owner; or up to the smaller, once it holds a great deal.
const INLINE_BYTES: u32 = 32 << 10;
const INLINE_BYTES_WHEN_FULL: u32 = 256;
/// What a task counts for in a window. The upper bound makes four long tasks a slot: one running, one that its worker
/// has in hand, one whose result is being copied, and one whose inputs are on their way.
const LEAST_WORK: Duration = Duration::from_micros(20);
const MOST_WORK: Duration = Duration::from_millis(2);
/// A task this long is worth an idle node, even at the price of a cold worker there.
const BOUNCE_FROM: Duration = Duration::from_millis(20);
/// A task that is shorter than this takes less time than starting a worker for it.
const SHORT: Duration = Duration::from_millis(5);
const MOST_BOUNCES: u8 = 2;
const MOST_ESTIMATES: usize = 4096;
const ORDERS_A_RUN: usize = 512;
const RUNS_PASSED: usize = 8;

type Run = (Arc<Batch>, Vec<Order>);

#[derive(Debug, Default)]
pub(super) struct Launches {
    /// By serial. A task has more than one attempt out only when it has a backup.
    pub flights: SerialMap<u64, SmallVec<[Flight; 1]>>,
    flights_by_node: Map<NodeId, usize>,
    unsent: Map<NodeId, Vec<Run>>,
    pub knows_job: Set<NodeId>,
    functions: Map<FunctionId, (Arc<Function>, Set<NodeId>)>,
    estimates: Map<FunctionId, Estimate>,
    pub backups: u64,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Flight {
    pub node: NodeId,
    pub attempt: Attempt,
    /// What it counts for in its seat, while it does.
    pub work: Option<Duration>,
    pub backed_up: bool,
}

#[derive(Clone, Copy, Debug)]
struct Estimate {
    usual: Duration,
    /// The least that it has taken of late, which is what it takes when nothing else wants the core.
    undisturbed: Duration,
}

impl Estimate {
    fn if_short(&self) -> Option<Duration> {
        Some(self.undisturbed).filter(|&time| time < SHORT)
    }
}

impl Launches {
    pub fn busy_nodes(&self) -> impl Iterator<Item = NodeId> {
        self.flights_by_node.keys().copied()
    }

    pub fn has_attempts(&self, serial: u64) -> bool {
        self.flights.contains_key(&serial)
    }

    pub fn node_of(&self, serial: u64) -> Option<NodeId> {
        Some(self.flights.get(&serial)?.last()?.node)
    }

    pub fn is_out(&self, version: Version) -> bool {
        let flights = self.flights.get(&version.record.serial);
        flights.is_some_and(|flights| flights.iter().any(|flight| flight.attempt == version.attempt))
    }

    pub fn take(&mut self, version: Version) -> Option<Flight> {
        let flights = self.flights.get_mut(&version.record.serial)?;
        let flight = flights.remove(flights.iter().position(|flight| flight.attempt == version.attempt)?);
        if flights.is_empty() {
            self.flights.remove(&version.record.serial);
        }
        crate::count_down(&mut self.flights_by_node, flight.node);
        Some(flight)
    }

    pub fn estimate(&self, function: FunctionId) -> Option<Duration> {
        self.estimates.get(&function).map(|estimate| estimate.usual)
    }

    /// What it takes when nothing else wants the core, if that is short.
    pub fn short_time(&self, function: FunctionId) -> Option<Duration> {
        self.estimates.get(&function)?.if_short()
    }

    pub fn note_run_time(&mut self, function: FunctionId, took: Duration) {
        if self.estimates.len() >= MOST_ESTIMATES {
            self.estimates.clear();
        }
        // One task that the kernel put aside for a while must not make the rest look long for ever after.
        let Estimate { usual, undisturbed } =
            self.estimates.entry(function).or_insert(Estimate { usual: took, undisturbed: took });
        *usual = if took < *usual { (*usual + took) / 2 } else { (*usual * 7 + took) / 8 };
        *undisturbed = took.min(*undisturbed * 5 / 4);
    }

    pub fn forget_node(&mut self, party: Party) {
        if let Party::Node(node) = party {
            self.knows_job.remove(&node);
        }
    }
}

impl Owner {
    /// Returns what the task counts for in its seat.
    pub(super) fn launch(&mut self, id: RecordId, node: NodeId, has_choice: bool) -> Duration {
        let task = self.task(id).expect("it is queued");
        let estimate = self.launches.estimate(task.template.function);
        // What cannot be tried again is not left waiting on a node, which might die and take it along.
        let precious = task.retries_left == 0 || task.template.kind == Kind::Actor;
        let work = if precious { WINDOW } else { estimate.map_or(MOST_WORK, |it| it.clamp(LEAST_WORK, MOST_WORK)) };
        let is_long = |usual| usual >= BOUNCE_FROM && self.launches.short_time(task.template.function).is_none();
        let may_bounce = has_choice && task.bounces < MOST_BOUNCES && estimate.is_none_or(is_long);
        self.send_attempt(id, node, Some(work), may_bounce, None);
        work
    }

    pub(super) fn send_attempt(
        &mut self,
        id: RecordId,
        node: NodeId,
        work: Option<Duration>,
        may_bounce: bool,
        call: Option<Call>,
    ) {
        self.introduce(id, node);
        let record = &mut self.records[&id];
        let inline_bytes = match self.lifetimes.held_bytes < HELD_BYTES {
            _ if !record.is_pending() && !self.actors.is_alive(id) => 0,
            true => INLINE_BYTES,
            false => INLINE_BYTES_WHEN_FULL,
        };
        let task = record.task.as_mut().expect("it is queued");
        let attempt = Attempt(task.attempts);
        (task.attempts, task.stage) = (task.attempts + 1, Stage::Placed);
        self.launches.flights.entry(id.serial).or_default().push(Flight { node, attempt, work, backed_up: false });
        *self.launches.flights_by_node.entry(node).or_default() += 1;

        let (arguments, inputs) = (task.arguments.clone().into(), task.needs.as_ref().and_then(|it| it.inputs.clone()));
        let order = Order { serial: id.serial, attempt, depth: task.depth, may_bounce, arguments, inputs };
        let restarted = task.template.kind == Kind::Actor && self.actors.has_run(id);
        let fits = |batch: &Batch| {
            Arc::ptr_eq(&batch.template, &task.template)
                && (batch.inline_bytes, batch.call, batch.restarted) == (inline_bytes, call, restarted)
        };
        let runs = self.launches.unsent.entry(node).or_default();
        // A worker's handful is all of one function, so brief tasks that were submitted in turns are sorted out.
        let may_pass = |batch: &Batch| call.is_none() && batch.call.is_none() && batch.is_brief();
        let passed = runs.iter().rev().take(RUNS_PASSED).take_while(|(batch, _)| may_pass(batch)).count();
        match runs.iter_mut().rev().take(passed.max(1)).find(|(batch, _)| fits(batch)) {
            Some((_, orders)) if orders.len() < ORDERS_A_RUN => orders.push(order),
            _ => {
                let (template, estimate) =
                    (task.template.clone(), self.launches.estimates.get(&task.template.function));
                let (short, estimate) = (estimate.and_then(Estimate::if_short).is_some(), estimate.map(|it| it.usual));
                let batch = Batch { template, estimate, short, inline_bytes, call, restarted };
                runs.push((Arc::new(batch), vec![order]));
            }
        }
    }

    pub(super) fn introduce_job(&mut self, node: NodeId) {
        if self.launches.knows_job.insert(node) {
            let job = self.job.clone().expect("a worker runs nothing before it has a job");
            self.tell_node(node, OwnerToNode::Job(job));
        }
    }

    fn introduce(&mut self, id: RecordId, node: NodeId) {
        self.introduce_job(node);
        let task = self.records[&id].task.as_ref().expect("it is queued");
        let table = task.table();
        if let Target::Function(function) = &task.target {
            let entry = self.launches.functions.entry(function.id);
            if entry.or_insert_with(|| (function.clone(), Set::default())).1.insert(node) {
                // Not the same `Arc`: its count is how we know when the function is no longer in use.
                self.tell_node(node, OwnerToNode::Define(Arc::new(Function::clone(function))));
            }
        }
        table.into_iter().for_each(|table| self.send_table(table, node));
    }

    pub(super) fn send_runs(&mut self) {
        if self.launches.unsent.is_empty() {
            return;
        }
        for (node, runs) in mem::take(&mut self.launches.unsent) {
            runs.into_iter().for_each(|(batch, orders)| self.tell_node(node, OwnerToNode::Run { batch, orders }));
        }
    }

    pub(super) fn tend_functions(&mut self) {
        let unused = self.launches.functions.extract_if(|_, (function, _)| Arc::strong_count(function) == 1);
        for (id, (_, nodes)) in unused.collect::<Vec<_>>() {
            nodes.into_iter().for_each(|node| self.tell_node(node, OwnerToNode::Undefine(id)));
        }
    }
}
