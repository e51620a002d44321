//! Sending an attempt to a node, with whatever that node does not have yet. Attempts that are alike share a message.

use std::mem;
use std::sync::Arc;
use std::time::Duration;

use super::flights::Flight;
use crate::owner::objects::puts::HELD_BYTES;
use crate::owner::placing::backlog::WINDOW;
use crate::owner::{Owner, Target};
use crate::protocol::ids::{Endpoint, FunctionId, NodeId, RecordId};
use crate::protocol::message::{ActorCall, Batch, OwnerToNode, TaskSpec};
use crate::protocol::task::{Function, Kind};
use crate::protocol::wire::DeduplicatedBlob;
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
/// How often a node may hand a task back because another might be idle.
const MOST_BOUNCES: u8 = 2;
const SPECS_A_MESSAGE: usize = 512;
/// How far back a brief task looks for a run of its own kind to join.
const RUNS_PASSED: usize = 8;

type Run = (Arc<Batch>, Vec<TaskSpec>);

#[derive(Debug, Default)]
pub(crate) struct Launches {
    unsent: Map<NodeId, Vec<Run>>,
    /// The nodes whose unsent runs include a retry. Each is asked to acknowledge at once, because a retry that is never
    /// acknowledged is free, and a task that kills its node must not go on to kill every other.
    with_retries: Set<NodeId>,
    pub knows_job: Set<NodeId>,
    /// Each with the nodes that have been sent it. Its count is how we know when it is no longer in use.
    functions: Map<FunctionId, (Arc<Function>, Set<NodeId>)>,
}

impl Launches {
    pub fn forget_node(&mut self, endpoint: Endpoint) {
        if let Endpoint::Node(node) = endpoint {
            self.knows_job.remove(&node);
        }
    }
}

impl Owner {
    /// Returns what the task counts for in its seat.
    pub(crate) fn launch(&mut self, id: RecordId, node: NodeId, has_choice: bool) -> Duration {
        let task = self.task(id).expect("it is queued");
        let estimate = self.estimates.usual(task.template.function);
        // What cannot be tried again is not left waiting on a node, which might die and take it along.
        let precious = task.retries_left == 0 || task.template.kind == Kind::Actor;
        let work = if precious { WINDOW } else { estimate.map_or(MOST_WORK, |it| it.clamp(LEAST_WORK, MOST_WORK)) };
        let is_long = |usual| usual >= BOUNCE_FROM && self.estimates.if_short(task.template.function).is_none();
        let may_spill_back = has_choice && task.bounces < MOST_BOUNCES && estimate.is_none_or(is_long);
        self.send_attempt(id, node, Some(work), may_spill_back, None);
        work
    }

    pub(crate) fn send_attempt(
        &mut self,
        id: RecordId,
        node: NodeId,
        work: Option<Duration>,
        may_spill_back: bool,
        call: Option<ActorCall>,
    ) {
        self.introduce(id, node);
        self.set_blocked_by(id, None);
        let held_bytes = self.held_bytes();
        let record = &mut self.records[&id];
        // A rerun is there to replace copies, so its result is stored however small it is.
        let is_rerun = !record.is_pending() && !self.actors.is_alive(id);
        let inline_bytes = if is_rerun { 0 } else { inline_limit(held_bytes) };
        let task = record.task.as_mut().expect("it is queued");
        let spec = task.next_order(id.serial, may_spill_back);
        let flight = Flight { node, attempt: spec.attempt, is_unacknowledged: false, work, backed_up: false };
        self.flights.add(id.serial, flight);
        if task.has_spent_a_retry() {
            self.launches.with_retries.insert(node);
        }

        let template = &task.template;
        let restarted = template.kind == Kind::Actor && self.actors.has_run(id);
        let fits = |batch: &Batch| {
            Arc::ptr_eq(&batch.template, template)
                && (batch.inline_bytes, batch.call, batch.restarted) == (inline_bytes, call, restarted)
        };
        let runs = self.launches.unsent.entry(node).or_default();
        if let Some(specs) = run_to_join(runs, call.is_some(), fits) {
            return specs.push(spec);
        }
        let estimate = self.estimates.usual(template.function);
        let short = self.estimates.if_short(template.function).is_some();
        let batch = Batch { template: template.clone(), estimate, short, inline_bytes, call, restarted };
        runs.push((Arc::new(batch), vec![spec]));
    }

    pub(crate) fn introduce_job(&mut self, node: NodeId) {
        if self.launches.knows_job.insert(node) {
            self.tell_node(node, OwnerToNode::DefineJob(self.own_job().clone()));
        }
    }

    fn introduce(&mut self, id: RecordId, node: NodeId) {
        self.introduce_job(node);
        self.tell_row(node);
        let task = self.records[&id].task.as_ref().expect("it is queued");
        let input_list = task.input_list();
        if let Target::Function(function) = &task.target {
            let entry = self.launches.functions.entry(function.id);
            if entry.or_insert_with(|| (function.clone(), Set::default())).1.insert(node) {
                self.tell_node(node, OwnerToNode::DefineFunction(function.id, DeduplicatedBlob(function.code.clone())));
            }
        }
        input_list.into_iter().for_each(|input_list| self.send_input_list(input_list, node));
    }

    pub(crate) fn send_runs(&mut self) {
        if self.launches.unsent.is_empty() {
            return;
        }
        for (node, runs) in mem::take(&mut self.launches.unsent) {
            runs.into_iter().for_each(|(batch, specs)| self.tell_node(node, OwnerToNode::RunTasks { batch, specs }));
        }
        for node in mem::take(&mut self.launches.with_retries) {
            self.transport.request_receipt(node.into());
        }
    }

    pub(crate) fn tend_functions(&mut self) {
        let unused = self.launches.functions.extract_if(|_, (function, _)| Arc::strong_count(function) == 1);
        for (id, (_, nodes)) in unused.collect::<Vec<_>>() {
            nodes.into_iter().for_each(|node| self.tell_node(node, OwnerToNode::ForgetFunction(id)));
        }
    }
}

pub(crate) fn inline_limit(held_bytes: usize) -> u32 {
    if held_bytes < HELD_BYTES { INLINE_BYTES } else { INLINE_BYTES_WHEN_FULL }
}

/// The last run, or one just before it: a worker's handful is all of one function, so brief tasks that were submitted
/// in turns are sorted out. Calls keep their order.
fn run_to_join(runs: &mut [Run], is_call: bool, fits: impl Fn(&Batch) -> bool) -> Option<&mut Vec<TaskSpec>> {
    let may_pass = |batch: &Batch| !is_call && batch.call.is_none() && batch.is_brief();
    let passed = runs.iter().rev().take(RUNS_PASSED).take_while(|(batch, _)| may_pass(batch)).count();
    let (_, specs) = runs.iter_mut().rev().take(passed.max(1)).find(|(batch, _)| fits(batch))?;
    (specs.len() < SPECS_A_MESSAGE).then_some(specs)
}
