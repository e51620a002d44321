//! One Python process's part in the cluster. It owns the records of the futures that it creates, places their tasks, decides
//! which attempt counts, and tells those who wait. It also borrows other processes' records and, in a worker, runs tasks.
//!
//! Calls and frames only change state and fill worklists. [`Owner::poll`] works those off a bounded amount at a time, so a
//! cascade of results, errors or frees never recurses and never holds up anything else for long.
//!
//! [`Owner`] only connects components. Each component has private state, and may call only the components that `layers.txt`
//! puts below it. Its signatures name the ones that it reads or changes. To reach a higher component, it queues a typed
//! event. From the lowest to the highest, the components are:
//!
//! - `session`: the link to this process's node, and the context (time, outbox, health) that every component is given.
//! - `objects`: each record's outcome and reference counts, and whether it can be read just now.
//! - `reads`: `get`, `wait` and completion queues.
//! - `inheritance`: how a saved object outlives the worker that created it.
//! - `placement`: which node each ready task goes to.
//! - `room`: which ready tasks wait because their results would not fit.
//! - `tasks`: the tasks and calls that this process has submitted, with their attempts and retries.
//! - `worker`: the tasks that this process runs.
//! - `recovery`: what happens when no replica of a saved record can be reached.
//! - `actors`: the actors that this process created, and the names of actors.
//! - `resumption`: what the driver of a named run adopts from that run's earlier lives.
//! - `groups`: the placement groups that this process created.
//! - `observability`: what people are told of a job.
//!
//! Only the root's files have an `impl Owner`. This one constructs it, `api` has the calls that Python makes, `inbox` routes what
//! comes from the node, `component_events` routes what the components raise, and `schedule` lists all deferred and periodic
//! work in order.

mod actors;
mod api;
mod component_events;
mod endings;
mod groups;
mod inbox;
mod inheritance;
mod introspection;
mod left_results;
mod objects;
mod observability;
mod outage;
mod placement;
mod reads;
mod recovery;
mod resumption;
mod room;
#[cfg(test)]
mod samples;
mod schedule;
mod session;
mod tasks;
#[cfg(test)]
mod tests;
mod transfer;
mod types;
mod worker;

use std::sync::Arc;

use self::actors::Actors;
use self::groups::Groups;
use self::inheritance::InheritanceProtocol;
use self::left_results::LeftResults;
use self::objects::Objects;
use self::observability::{ClusterQueries, Metrics, Printing, ProgressReporter};
pub use self::outage::Outage;
use self::placement::Placement;
pub use self::reads::Arrival;
pub use self::reads::LONG_GET_FAILED;
use self::reads::Reads;
use self::recovery::Recovery;
use self::resumption::Resumption;
use self::session::{Context, Session};
use self::tasks::Tasks;
pub use self::tasks::{LONG_ARGUMENT_BYTES, Permit};
pub use self::types::*;
use self::worker::Worker;
use crate::protocol::ids::{AttemptId, NodeId, OwnerId, RecordId};
use crate::protocol::member::Member;
use crate::protocol::outcome::Outcome;
use crate::protocol::task::Job;
use crate::protocol::time::Time;

#[derive(Debug)]
pub struct Owner {
    ctx: Context,
    next_tick: Time,
    session: Session,
    objects: Objects,
    reads: Reads,
    inheritance: InheritanceProtocol,
    placement: Placement,
    tasks: Tasks,
    worker: Worker,
    recovery: Recovery,
    actors: Actors,
    /// Only the driver of a named run has this.
    resumption: Option<Box<Resumption>>,
    groups: Groups,
    left_results: LeftResults,
    queries: ClusterQueries,
    metrics: Metrics,
    printing: Printing,
    progress_reporter: ProgressReporter,
}

impl Owner {
    pub fn driver(job: Job, node: Arc<Member>, seed: u64, now: Time) -> Self {
        let mut owner = Self::worker(job.id.driver, node, seed, now);
        owner.session.set_job(&mut owner.ctx, Arc::new(job));
        owner.ctx.subscribe_to_membership();
        owner
    }

    pub fn worker(id: OwnerId, node: Arc<Member>, seed: u64, now: Time) -> Self {
        Self {
            ctx: Context::new(id, node.clone(), seed, now),
            next_tick: now,
            session: Session::new(node),
            objects: Objects::new(id),
            reads: Reads::default(),
            inheritance: InheritanceProtocol::default(),
            placement: Placement::default(),
            tasks: Tasks::new(id),
            worker: Worker::default(),
            recovery: Recovery::default(),
            actors: Actors::default(),
            resumption: None,
            groups: Groups::default(),
            left_results: LeftResults::default(),
            queries: ClusterQueries::default(),
            metrics: Metrics::default(),
            printing: Printing::default(),
            progress_reporter: ProgressReporter::new(now),
        }
    }

    pub fn id(&self) -> OwnerId {
        self.ctx.id()
    }

    /// Returns this process's job. A worker has none until just before its first task.
    pub fn job(&self) -> Option<&Arc<Job>> {
        self.ctx.job()
    }

    /// The node that this process is attached to.
    pub fn node(&self) -> &Arc<Member> {
        self.ctx.node()
    }

    pub fn census(&self) -> Census {
        let borrowed_records = self.objects.borrowed_record_count();
        Census {
            owned_records: self.objects.len() - borrowed_records,
            borrowed_records,
            standby_records: self.objects.standby().len(),
            inherited_tasks: self.tasks.inherited_count(),
            input_lists: self.tasks.input_lists().len(),
            in_transit_pins: self.objects.in_transit().len(),
            operations: self.ctx.open_operations(),
            backlog_bytes: self.tasks.backlog_bytes(),
            messages_sent: self.ctx.messages_sent(),
            packets_sent: self.ctx.packets_sent(),
            reruns: self.recovery.reruns(),
            speculative_attempts: self.tasks.in_flight().speculative_attempts(),
        }
    }

    /// What this process has recorded, whatever it believes of anyone's health. The simulator's oracle reads this.
    pub fn recorded_outcome(&self, record: RecordId) -> Option<Outcome> {
        self.objects.get(record)?.outcome()
    }

    /// The attempts that have been given to nodes, even those that still wait for their channel's credit. The staged faults read this.
    pub fn attempts_in_flight(&self) -> impl Iterator<Item = (AttemptId, NodeId)> {
        self.tasks.in_flight().iter().map(|(serial, it)| (it.attempt_id(self.ctx.own_record(serial)), it.node))
    }

    /// The finished tasks that this process could run again, its workers' included. The simulator's oracle reads this.
    pub fn tasks_in_lineage(&self) -> impl Iterator<Item = RecordId> {
        self.tasks.in_lineage()
    }

    /// Panics if a component's state is inconsistent, either in itself or with the components below it. It may be called
    /// after any poll, and takes time in proportion to the state.
    pub fn check_invariants(&self) {
        let Self { ctx, objects, placement, tasks, .. } = self;
        self.session.check_invariants(ctx);
        objects.check_invariants();
        self.reads.check_invariants(ctx);
        self.inheritance.check_invariants(ctx, objects);
        placement.check_invariants();
        tasks.check_invariants(ctx, objects, placement);
        self.worker.check_invariants();
        self.recovery.check_invariants(ctx);
        self.actors.check_invariants(ctx, objects, tasks);
        self.resumption.iter().for_each(|it| it.check_invariants(objects));
        self.groups.check_invariants();
        self.queries.check_invariants(ctx);
        self.printing.check_invariants();
    }
}
