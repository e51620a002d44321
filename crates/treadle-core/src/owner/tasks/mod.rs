//! The tasks that this process has submitted, from submission to their end. An actor's constructor is a task, and so is
//! each call to an actor.
//!
//! A task waits for its inputs, is queued, and is then sent to a node as an attempt. A function or a constructor queues in
//! `placement`, which chooses its node. A call queues here, behind the earlier calls to the same actor.
//!
//! **Guarantees.** The first result to arrive from an attempt that is in flight becomes the task's outcome, and every
//! other result is discarded. That is what makes retries and speculative execution safe. A task keeps its inputs and the
//! refs in its arguments alive until it ends. A transient loss blocks a task, but never fails it and spends no retry.
//! Calls to one actor start in the order of their submission. A stream's items are those of one run. A task that may have
//! started is not started again until its attempt is dead or given up on, unless it is idempotent. An attempt that has been
//! given up on, or has lost to another, is stopped.
//!
//! **Left to others.** `placement` chooses nodes. `recovery` decides when a finished task is run again. `actors` decides
//! what the end of a constructor means for its actor, and when the actor is restarted.
//!
//! **Where a new rule goes.** State lives in `state/`, where each module keeps its fields private. The files beside
//! this one hold the rules, and are listed here in the order of a task's life:
//!
//! - `submission`: what a task keeps alive when it is submitted or run again, and backpressure.
//! - `adopting`: the end of a task that an earlier life of its run may have finished.
//! - `advancing`: whether a task may start, given the state of its inputs.
//! - `delays`: what borrowers are told of a task that waits for an input which is out of reach.
//! - `launching` and `calls`: sending an attempt to the node that `placement` chose, or to an actor's node.
//! - `list_readers`: how many tasks are sent while the long lists of refs that they were given are pending.
//! - `results` and `streaming`: what an attempt's report means.
//! - `rerun_notes`: what an accepted result adds to its task's arguments.
//! - `retries`, `missed_inputs` and `speculation`: what follows an attempt that gave no result, or has fallen silent.
//! - `silent_sources`: what follows when the attempt that a stream comes from is given up on.
//! - `suspect_children`: for how long the subtasks of a lost node's work are suspect too.
//! - `predecessors`: when a restarted actor waits for the names that its earlier instance has.
//! - `leftovers`: what becomes of the tasks that a failed rerun has left running.
//! - `rerun_pacing`: how many past stages are made again at once.
//! - `untying`: where a rerun goes when its node or its bundle cannot take it.
//! - `repeats`: counting the attempts that may repeat a task's effects.
//! - `ending`: cancellation, failure, and whether a finished task is kept as lineage.
//! - `lineage`: what a finished task keeps alive, and what gives way on a full disk.
//! - `prospects`: what protects a result whose rerun cannot be counted on.
//! - `lineage_budget`: how the oldest finished tasks are cut when there are too many.
//! - `cycles`: forgetting the finished tasks whose results are kept only by what those tasks keep.
//! - `inherited_tasks`: how the driver takes over a worker's lineage, and runs those tasks again.
//! - `needed`: which tasks other processes need of a worker that is exiting.

mod adopting;
mod advancing;
mod calls;
mod cycles;
mod delays;
mod early_reruns;
mod ending;
mod fates;
mod inherited_tasks;
mod launching;
mod leftovers;
mod lineage;
mod lineage_budget;
mod list_readers;
mod memory_kills;
mod missed_inputs;
mod needed;
mod predecessors;
mod prospects;
mod queued_results;
mod repeats;
mod rerun_notes;
mod rerun_pacing;
mod results;
mod retries;
mod silent_groups;
mod silent_sources;
mod speculation;
mod state;
mod streaming;
mod submission;
mod suspect_children;
#[cfg(test)]
mod tests;
mod ties;
mod transferable;
mod unread_inputs;
mod untying;

use std::collections::VecDeque;
use std::sync::Arc;

use self::delays::DelayReview;
use self::leftovers::Leftovers;
pub use self::missed_inputs::MissedInput;
use self::predecessors::Predecessors;
pub use self::rerun_notes::RerunNote;
use self::silent_sources::Silence;
use self::state::bequeathed::BequeathedTasks;
use self::state::call_queues::CallQueues;
pub use self::state::call_queues::actor_died;
pub use self::state::counter::TaskCounter;
use self::state::cut::Cut;
use self::state::early_readers::EarlyReaders;
use self::state::former_workers::FormerWorkers;
use self::state::functions::SentFunctions;
use self::state::held::HeldRecords;
use self::state::in_flight::InFlight;
use self::state::inherited::InheritedTasks;
use self::state::input_lists::InputLists;
use self::state::kept_stages::KeptStages;
use self::state::lineage::Lineage;
use self::state::losers::Losers;
use self::state::parked::ParkedTasks;
use self::state::partitions::Partitions;
pub use self::state::permit::Permit;
use self::state::streams::Streams;
use self::state::table::TaskTable;
pub use self::state::table::{LONG_ARGUMENT_BYTES, Task, TaskState};
use self::state::unwanted::UnwantedReruns;
use super::objects::{Objects, RecordScan};
use super::placement::Placement;
use super::session::Context;
use crate::protocol::failure::Failure;
use crate::protocol::ids::{AttemptId, NodeId, ObjectId, OperationId, OwnerId, RecordId};
use crate::{Map, Set};

/// What this component needs a higher one to act on.
#[derive(Debug, PartialEq, Eq)]
pub enum TaskEvent {
    /// An attempt at a constructor has succeeded on this node, so the actor is running there.
    ActorConstructed(NodeId, AttemptId),
    /// An attempt at an actor's constructor has ended in this worker.
    ConstructorRanIn(RecordId, OwnerId),
    /// A constructor has failed for good. It stays unfinished until [`Tasks::end_constructor`] is called.
    ConstructorFailed(RecordId, Arc<Failure>),
    /// A constructor has asked its actor to exit. It stays unfinished until [`Tasks::end_constructor`] is called.
    ConstructorExited(RecordId),
    /// An attempt could not read an input. Call [`Tasks::retry_after_miss`] once `recovery` has examined that input.
    InputMissed(MissedInput),
    /// A task is being run again, and this input of it is still held back.
    HeldInputNeeded(ObjectId),
}

#[derive(Debug)]
pub struct Tasks {
    table: TaskTable,
    input_lists: InputLists,
    lineage: Lineage,
    held: HeldRecords,
    kept_stages: KeptStages,
    cut: Option<Box<Cut>>,
    bequeathed: BequeathedTasks,
    inherited: InheritedTasks,
    in_flight: InFlight,
    unwanted_reruns: UnwantedReruns,
    /// The unfinished reruns that have been queued for certain nodes or bundles, by serial.
    tied_reruns: Map<u64, untying::Stay>,
    pacing: rerun_pacing::RerunPacing,
    former_workers: FormerWorkers,
    suspect_children: suspect_children::SuspectChildren,
    losers: Losers,
    memory_kills: memory_kills::MemoryKills,
    leftovers: Leftovers,
    predecessors: Predecessors,
    calls: CallQueues,
    parked: ParkedTasks,
    /// The tasks that are tied to a node, and may still be waiting for their inputs.
    tied: Vec<RecordId>,
    early_readers: EarlyReaders,
    readers_to_release: VecDeque<u64>,
    streams: Streams,
    /// The generators' attempts that have been given up on, and that stay in flight because nothing has matched them.
    silent_sources: Map<AttemptId, Silence>,
    /// The serials of the tasks that were blocked only because their nodes did not answer.
    blocked_on_silent_nodes: Set<u64>,
    /// The placement groups whose creators had been given up on at the last tick.
    silent_groups: Set<RecordId>,
    /// Whether a task that is not idempotent has ever been in the lineage, which includes what workers have left.
    has_lineage_with_effects: bool,
    unread_inputs: unread_inputs::UnreadInputs,
    partitions: Partitions,
    functions: SentFunctions,
    /// The serials of the tasks whose inputs or actors have changed since they were last advanced.
    to_advance: VecDeque<u64>,
    /// The scan for tasks with inline inputs, which runs after an input that was readable may have been lost.
    inline_scan: RecordScan,
    is_another_inline_scan_due: bool,
    delay_review: DelayReview,
    /// The operations of the callers that wait for room in the backlog.
    blocked_submitters: Vec<OperationId>,
    counter: TaskCounter,
    events: VecDeque<TaskEvent>,
}

impl Tasks {
    pub fn new(me: OwnerId) -> Self {
        Self {
            memory_kills: Default::default(),
            table: TaskTable::new(me),
            input_lists: Default::default(),
            lineage: Default::default(),
            held: Default::default(),
            kept_stages: Default::default(),
            cut: None,
            bequeathed: Default::default(),
            inherited: Default::default(),
            in_flight: Default::default(),
            tied_reruns: Map::default(),
            pacing: Default::default(),
            unwanted_reruns: Default::default(),
            former_workers: Default::default(),
            suspect_children: Default::default(),
            leftovers: Default::default(),
            predecessors: Default::default(),
            losers: Default::default(),
            calls: Default::default(),
            parked: Default::default(),
            tied: Default::default(),
            early_readers: Default::default(),
            readers_to_release: VecDeque::new(),
            streams: Default::default(),
            silent_sources: Default::default(),
            blocked_on_silent_nodes: Default::default(),
            silent_groups: Default::default(),
            has_lineage_with_effects: false,
            unread_inputs: Default::default(),
            partitions: Default::default(),
            functions: Default::default(),
            to_advance: VecDeque::new(),
            inline_scan: Default::default(),
            is_another_inline_scan_due: false,
            delay_review: Default::default(),
            blocked_submitters: Vec::new(),
            counter: Default::default(),
            events: VecDeque::new(),
        }
    }

    pub fn next_event(&mut self) -> Option<TaskEvent> {
        self.events.pop_front()
    }

    pub fn has_events(&self) -> bool {
        !self.events.is_empty()
    }

    /// The task that makes this record, if it is unfinished or is kept as lineage.
    pub fn get(&self, id: RecordId) -> Option<&Task> {
        self.table.get(id)
    }

    pub fn is_unfinished(&self, id: RecordId) -> bool {
        self.get(id).is_some_and(Task::is_unfinished)
    }

    /// Whether the task behind this record, which may be an item or another process's, may be run again on suspicion.
    pub fn allows_speculation(&self, id: RecordId) -> bool {
        let inherited = || self.inherited.get(id).map(|(task, _)| &task.template);
        self.get(id.task()).map(|task| &task.template).or_else(inherited).is_some_and(|it| it.allows_speculation())
    }

    pub fn unfinished_count(&self) -> usize {
        self.table.totals().unfinished
    }

    pub fn backlog_bytes(&self) -> usize {
        self.table.totals().backlog_bytes
    }

    /// How many tasks this process has submitted, how they ended, and how often they were repeated.
    pub fn counter(&self) -> &TaskCounter {
        &self.counter
    }

    pub fn input_lists(&self) -> &InputLists {
        &self.input_lists
    }

    pub fn in_flight(&self) -> &InFlight {
        &self.in_flight
    }

    pub fn unwanted_reruns(&self) -> &UnwantedReruns {
        &self.unwanted_reruns
    }

    pub fn calls(&self) -> &CallQueues {
        &self.calls
    }

    pub fn inputs<'a>(&'a self, task: &'a Task) -> impl Iterator<Item = ObjectId> {
        self.input_lists.inputs_of(task).iter()
    }

    pub fn check_invariants(&self, ctx: &Context, objects: &Objects, placement: &Placement) {
        assert!(self.events.is_empty(), "a task event has not been routed");
        self.table.check_invariants(objects);
        let is_listed = |(id, task): (RecordId, &Task)| task.is_unfinished() == self.lineage.get(id.serial).is_none();
        assert!(self.table.iter().all(is_listed), "the lineage does not list exactly the finished tasks");
        self.held.check_invariants();
        let holds_nothing = self.lineage.is_empty() && self.inherited.len() == 0 && self.bequeathed.is_empty();
        assert!(!holds_nothing || self.held.is_empty(), "a record counts as held by a task that is gone");
        self.input_lists.check_invariants(objects, &self.table);
        self.in_flight.check_invariants(ctx, &self.table);
        self.calls.check_invariants(ctx, &self.table, &self.in_flight);
        self.parked.check_invariants(ctx, &self.table);
        self.early_readers
            .check_invariants(|it| self.is_unfinished(ctx.own_record(it)), |it| self.in_flight.has_any(it));
        self.streams.check_invariants(ctx, objects, &self.table);
        assert!(self.silent_sources.keys().all(|&it| self.in_flight.contains(it)), "a silent source has left flight");
        let occupying = self.in_flight.iter().filter(|(_, attempt)| attempt.room.is_some()).count();
        assert_eq!(placement.placed_count(), occupying, "the attempts that take up room on nodes are miscounted");
    }
}
