//! One node: it relays for its processes, runs the tasks that owners place on it, and stores replicas for those owners.
//! A node never decides the outcome of a future. The future's owner does.
//!
//! [`Node`] only connects components. Each component has private state, and may call only the components that are
//! listed above it here. Its signatures name the ones that it reads or changes. To reach a component that is listed
//! below it, a component queues a typed event.
//!
//! - `context`: the time, the random numbers, the outbox and the counters, which every component is given.
//! - `cluster`: which nodes are members, and which endpoints are answering.
//! - `router`: which link each frame leaves on and when, and how it gets round a partition.
//! - `subscriptions`, `borrow_barrier` and `sharing`: three small services for owners.
//! - `credit`: the bound on the memory that loading from disk may use.
//! - `left_stops`: delivers the kills and cancellations of workers that have gone.
//! - `store`: the replicas that this node holds, in memory and on disk.
//! - `reader`: finds pieces for tasks, for `get` and for other nodes.
//! - `replicator`: gives each stored result two replicas, and replaces replicas that are lost.
//! - `executor`: runs tasks and actors in workers.
//! - `drain`: takes the node out of the cluster without losing anything.
//! - `quarantine`: when the work of a lost node may start here.
//! - `load_meter`: what a scaler is told of the node.
//!
//! Only four files have an `impl Node`. This one has the public API, `inbox` routes what comes from outside,
//! `component_events` routes what the components raise, and `schedule` lists all deferred and periodic work in order.

mod borrow_barrier;
mod cluster;
mod component_events;
mod context;
mod credit;
mod drain;
mod event;
mod executor;
mod inbox;
mod incident;
mod invitations;
mod left_results;
mod left_stops;
mod load_meter;
mod memory_gauge;
mod quarantine;
mod reader;
mod replicator;
mod router;
mod run_layout;
mod runs;
mod schedule;
mod sharing;
mod store;
mod subscriptions;
#[cfg(test)]
mod testing;

use std::sync::Arc;

use self::cluster::Cluster;
use self::context::Context;
use self::drain::Drain;
pub use self::event::{
    Access, Effect, Event, Extent, FileId, IoError, IoJob, IoJobId, IoResult, JobEvent, JobRecordCopies, MemorySample,
    StoredPieces,
};
use self::executor::Executor;
pub use self::incident::Incident;
use self::invitations::Invitations;
use self::left_stops::KeptStops;
use self::load_meter::LoadMeter;
use self::quarantine::Ward;
use self::reader::Reader;
use self::replicator::Replicator;
use self::router::Router;
pub use self::run_layout::{KeptRow, Placed, RunLayout, RunRow};
use self::runs::Runs;
use self::schedule::Ticker;
use self::sharing::Sharing;
use self::store::Store;
use self::subscriptions::Subscriptions;
use crate::protocol::ids::{AttemptId, JobId, NodeId, RecordId};
use crate::protocol::job::JobStats;
use crate::protocol::member::{Isolation, Member, MemberState, MemberStatus};
use crate::protocol::report::NodeReport;
use crate::protocol::scale::Scale;
use crate::protocol::time::Time;
use crate::protocol::wire::Allocator;

#[derive(Debug)]
pub struct Node {
    ctx: Context,
    ticker: Ticker,
    cluster: Cluster,
    router: Router,
    subscriptions: Subscriptions,
    sharing: Sharing,
    invitations: Invitations,
    store: Store,
    reader: Reader,
    replicator: Replicator,
    runs: Runs,
    executor: Executor,
    drain: Drain,
    load_meter: LoadMeter,
    kept_stops: KeptStops,
    ward: Ward,
}

impl Node {
    /// Creates a node that is a cluster of one until it is given [`Event::JoinThrough`] or another node joins it.
    pub fn new(member: Member, seed: u64, now: Time) -> Self {
        let member = Arc::new(member);
        Self {
            ticker: Ticker::new(now),
            cluster: Cluster::new(&member),
            router: Router::new(&member),
            subscriptions: Subscriptions::default(),
            sharing: Sharing::default(),
            invitations: Invitations::default(),
            store: Store::default(),
            reader: Reader::new(&member),
            replicator: Replicator::default(),
            runs: Runs::default(),
            executor: Executor::new(&member),
            drain: Drain::default(),
            load_meter: LoadMeter::default(),
            kept_stops: KeptStops::default(),
            ward: Ward::default(),
            ctx: Context::new(member, seed, now),
        }
    }

    /// Gives clusters of more than `nodes` a grid of several rows, so that a small simulation can exercise relays.
    pub fn with_one_row_up_to(mut self, nodes: usize) -> Self {
        self.cluster.set_one_row_up_to(nodes);
        self
    }

    /// Lets a model of terabytes repair pieces that have sizes, but no contents and so no checksums.
    pub fn with_hollow_pieces(mut self) -> Self {
        self.ctx.has_hollow_pieces = true;
        self
    }

    pub fn with_scale(mut self, scale: Scale) -> Self {
        self.ctx.transport.scale = scale;
        self
    }

    /// Chooses the memory in which a value that arrives in fragments is joined. By default that is the heap.
    pub fn with_allocator(mut self, allocator: Allocator) -> Self {
        self.router.set_allocator(allocator);
        self
    }

    /// Gives the node a way to tell whether a local process has some bytes mapped. By default none has.
    pub fn with_mapping_test(mut self, is_mapped: fn(&[u8]) -> bool) -> Self {
        self.reader.set_mapping_test(is_mapped);
        self
    }

    /// Makes the node catch up from its first moment, because [`Event::JoinThrough`] is to follow.
    pub fn look_for_cluster(&mut self) {
        self.cluster.look_for_cluster(&self.ctx);
    }

    /// Takes in one event. Call [`Node::poll`] after each batch of events.
    pub fn handle(&mut self, now: Time, event: Event) {
        self.ctx.advance_clock(now);
        self.on_event(event);
        self.route_component_events();
    }

    /// Does a bounded amount of work, and returns when to poll again. That is `now` or earlier if work is left.
    pub fn poll(&mut self, now: Time, effects: &mut Vec<Effect>) -> Time {
        self.ctx.advance_clock(now);
        let next_poll = self.run_schedule();
        self.ctx.take_effects(effects);
        self.ctx.to_real_time(next_poll)
    }

    /// Returns whether the node has a task or an actor, or is taking in data, so that its memory may be growing.
    pub fn is_busy(&self) -> bool {
        self.executor.has_tasks() || self.executor.has_actors() || self.ctx.memory.needs_sample()
    }

    /// Returns the bytes of the objects that the node keeps in memory.
    pub fn stored_bytes_in_memory(&self) -> u64 {
        self.store.parts().memory_bytes() + self.reader.cached_bytes()
    }

    /// Returns the details with which to dial a node. It need not be a member any more.
    pub fn member_to_dial(&self, node: NodeId) -> Option<&Arc<Member>> {
        self.cluster.member_to_dial(node)
    }

    pub fn member_state(&self, node: NodeId) -> Option<&MemberState> {
        self.cluster.peers().membership().member_state(node)
    }

    pub fn member(&self, node: NodeId) -> Option<&Arc<Member>> {
        self.cluster.peers().member(node)
    }

    /// Whether this node would serve a driver better than a node that is so isolated. If not, the shell refuses the
    /// driver, which keeps the link that it has.
    pub fn is_better_off_than(&self, other: Isolation) -> bool {
        let leaving = self.drain.has_run_out_of_time().then_some(Isolation::Leaving);
        self.cluster.isolation(&self.ctx).max(leaving) < Some(other)
    }

    /// Returns whether the node is leaving because its cluster lists it as dead.
    pub fn was_declared_dead(&self) -> bool {
        self.cluster.was_declared_dead()
    }

    /// Lists every node that has not expired.
    pub fn membership(&self) -> Vec<MemberState> {
        let states = self.cluster.peers().membership().member_states();
        states.filter(|state| state.status != MemberStatus::Expired).cloned().collect()
    }

    pub fn report(&self) -> NodeReport {
        let (tasks_queued, tasks_running) = self.executor.queued_and_running_tasks();
        NodeReport {
            member_state: self.cluster.peers().membership().own().clone(),
            available: self.executor.available_resources(),
            workers: self.executor.worker_count(),
            tasks_queued,
            tasks_running,
            jobs: self.executor.jobs().collect(),
            resumable_runs: self.runs.resumable(&self.ctx, &self.cluster, &self.store),
            stored_parts: self.store.parts().count(),
            memory_bytes: self.stored_bytes_in_memory(),
            spilled_bytes: self.store.parts().spilled_bytes(),
            room_bytes: self.store.room(&self.ctx),
            under_replicated_bytes: self.replicator.shortfall().under_replicated,
            is_catching_up: self.cluster.is_joining() || self.replicator.is_catching_up(),
            held_back_by: self.replicator.held_back_by(self.cluster.peers()),
            drain: self.drain.report(&self.ctx, self.cluster.peers(), &self.replicator, &self.executor),
            subscriptions: self.subscriptions.count(),
            counters: self.ctx.counters.clone(),
            load: self.load_meter.load(&self.ctx, self.cluster.peers(), &self.store, &self.executor),
        }
    }

    /// Returns this node's part of the statistics of each job that it knows.
    pub fn job_stats(&self) -> Vec<JobStats> {
        // A job whose driver has lost its node may have nothing left but its objects.
        let silent = self.store.jobs().filter(|&job| self.cluster.is_driver_silent(job));
        self.executor.job_stats(&self.ctx, self.cluster.peers(), silent.collect())
    }

    /// Returns the submitted command that started the job's driver, if one did.
    pub fn command_of(&self, job: JobId) -> Option<JobId> {
        self.executor.submitted_jobs().find(|&(its_job, _)| its_job == job).map(|(_, command)| command)
    }

    /// Returns the job's command if that runs under a lease.
    pub fn leased_command_of(&self, job: JobId) -> Option<JobId> {
        self.executor.origin_of(job).filter(|origin| origin.is_leased)?.submission
    }

    pub fn jobs_with_replicas(&self) -> Vec<JobId> {
        self.store.jobs().collect()
    }

    /// Returns each incident since the last call, with how often it happened.
    pub fn take_incidents(&mut self) -> Vec<(Incident, u64)> {
        self.ctx.take_incidents()
    }

    /// Returns the room in the store that the shell may borrow for a moment, to read ahead in runs.
    pub fn unused_store_bytes(&self) -> u64 {
        self.store.unused_bytes(&self.ctx)
    }

    /// Lists every piece that the store has admitted, with its index and the place of its bytes. The simulator checks
    /// its oracle against this list.
    pub fn stored_pieces(&self) -> impl Iterator<Item = (AttemptId, u32, Extent)> {
        self.store.admitted_pieces()
    }

    /// Lists each reserved bundle by its group and its index, with the time until which tasks may start in it. The simulator checks this list.
    pub fn bundles(&self) -> impl Iterator<Item = ((RecordId, u32), Time)> {
        self.executor.bundles()
    }

    /// Panics if a component's state is inconsistent, either in itself or with the components below it. It may be
    /// called between any two calls of the other methods, and takes time in proportion to the state.
    pub fn check_invariants(&self) {
        let (ctx, peers) = (&self.ctx, self.cluster.peers());
        self.cluster.check_invariants(ctx);
        self.router.check_invariants(peers);
        self.subscriptions.check_invariants(ctx);
        self.sharing.check_invariants();
        self.store.check_invariants();
        self.reader.check_invariants(&self.store);
        self.replicator.check_invariants(&self.store);
        self.runs.check_invariants();
        self.executor.check_invariants(peers, &self.reader, &self.replicator);
        self.drain.check_invariants(peers);
    }
}

/// Temporary: chooses between the two designs for large stages.
pub fn set_trial(trial: Option<String>) {
    sharing::TRIAL_B.store(trial.as_deref() == Some("b"), std::sync::atomic::Ordering::Relaxed);
}
