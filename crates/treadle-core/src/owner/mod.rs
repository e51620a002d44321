//! One Python process's part in the cluster. It owns the records of the futures that it creates, places their tasks,
//! decides which attempt counts, and tells those who wait. It also borrows others' records and, in a worker, runs tasks.
//!
//! Calls and frames only change state and fill worklists. `poll` works them off, a bounded amount at a time, so a
//! cascade of any size, be it results, errors or frees, never recurses and never holds up anything else for long.
//!
//! The machine itself is `api`, `poll`, `inbox`, `tray`, `link`, `failover` and `view`. Each folder lists its own modules.
//!
//! - `objects`: records, and how long each lives.
//! - `borrowing`: keeping an object alive while refs to it are in other processes, or on their way there.
//! - `inheritance`: keeping a saved object alive when the worker that created it is gone.
//! - `waiting`: whether a record is ready, and those who wait until it is.
//! - `tasks`: a task and its inputs, from its submission to its end.
//! - `placing`: choosing a node for a task that is ready.
//! - `attempts`: sending an attempt, and what comes of it.
//! - `faults`: copies that are lost or out of reach.
//! - `actors`: the actors that this process created, and its calls to any.
//! - `worker`: running tasks, in a worker.
//! - `insight`: what people are told of a job.

mod actors;
mod api;
mod attempts;
mod borrowing;
mod failover;
mod faults;
mod inbox;
mod inheritance;
mod insight;
mod link;
mod objects;
mod placing;
mod poll;
mod tasks;
mod tray;
mod view;
mod waiting;
mod worker;

use std::collections::VecDeque;
use std::sync::Arc;

pub use self::api::*;
pub use self::faults::availability::Outage;
pub use self::faults::look_ahead::LONG_GET_FAILED;
use self::inheritance::lookup::Lender;
pub use self::tasks::permit::Permit;
use crate::Map;
use crate::protocol::ids::{NodeId, OwnerId, RecordId};
use crate::protocol::member::Member;
use crate::protocol::message::{Message, OwnerToNode, OwnerToOwner, RequestId};
use crate::protocol::task::Job;
use crate::protocol::time::{RunningClock, Time};
use crate::protocol::wire::Blob;
use crate::transport::Transport;

#[derive(Debug)]
pub struct Owner {
    id: OwnerId,
    job: Option<Arc<Job>>,
    clock: RunningClock,
    /// By the running clock, as is every time below but a lease.
    now: Time,
    next_tick: Time,
    rng: fastrand::Rng,
    last_serial: u64,
    last_request: u64,
    effects: Vec<Effect>,

    transport: Transport,
    tray: tray::Tray,
    /// What this owner has said to itself: its own actors and names work like anyone else's.
    to_self: VecDeque<OwnerToOwner>,
    link: link::Link,
    failover: failover::Failover,
    view: view::View,

    records: objects::records::Records,
    lifetimes: objects::lifetime::Lifetimes,
    pins: objects::pins::Pins,
    nested: objects::nested::Nested,
    holds: borrowing::holds::Holds,
    borrowers: borrowing::borrowers::Borrowers,
    loans: borrowing::loans::Loans,
    grace: borrowing::grace::Grace,
    bequests: inheritance::bequests::Bequests,
    standby: inheritance::standby::Standby,
    succession: inheritance::succession::Succession,
    lookups: inheritance::lookup::Lookups,
    handover: inheritance::handover::Handover,
    puts: objects::puts::Puts,
    readiness: waiting::readiness::Readiness,
    subscriptions: waiting::subscriptions::Subscriptions,
    operations: waiting::operations::Operations,
    streamed: waiting::streamed::StreamedPieces,
    recovery: faults::recovery::Recovery,
    blocked: faults::blocked::BlockedRecords,
    look_ahead: faults::look_ahead::LookAhead,
    repairs: faults::repair::Repairs,
    drops: objects::drops::Drops,
    detours: faults::detours::Detours,

    tasks: tasks::submit::Tasks,
    input_lists: tasks::input_lists::InputLists,
    loose: tasks::loose::Loose,
    shapes: placing::backlog::Shapes,
    sharing: placing::node_set::Sharing,
    launches: attempts::launch::Launches,
    flights: attempts::flights::Flights,
    parked: attempts::parking::ParkedTasks,
    estimates: placing::estimates::Estimates,
    streams: Map<u64, attempts::streams::Stream>,
    actors: actors::lives::Actors,
    callers: actors::callers::Callers,
    names: actors::names::Names,
    work: worker::work::Work,
    retirement: worker::retirement::Retirement,
    printing: insight::printing::Printing,
    task_counter: insight::task_counts::TaskCounter,
}

impl Owner {
    pub fn driver(job: Job, node: Arc<Member>, seed: u64, now: Time) -> Self {
        let mut owner = Self::worker(job.id.driver, node, seed, now);
        owner.job = Some(Arc::new(job));
        owner.subscribe_to_membership();
        owner
    }

    pub fn worker(id: OwnerId, node: Arc<Member>, seed: u64, now: Time) -> Self {
        Self {
            id,
            job: None,
            clock: RunningClock::new(now),
            now,
            next_tick: now,
            rng: fastrand::Rng::with_seed(seed),
            last_serial: 0,
            last_request: 0,
            effects: Vec::new(),
            transport: Transport::new(id.into()),
            tray: Default::default(),
            to_self: VecDeque::new(),
            view: view::View::new(node.clone()),
            failover: failover::Failover::new(node.clone()),
            link: link::Link::new(node),
            records: Default::default(),
            lifetimes: Default::default(),
            pins: Default::default(),
            nested: Default::default(),
            holds: Default::default(),
            borrowers: Default::default(),
            loans: Default::default(),
            grace: Default::default(),
            bequests: Default::default(),
            standby: Default::default(),
            succession: Default::default(),
            lookups: Default::default(),
            handover: Default::default(),
            puts: Default::default(),
            readiness: Default::default(),
            subscriptions: Default::default(),
            operations: Default::default(),
            streamed: Default::default(),
            recovery: Default::default(),
            blocked: Default::default(),
            look_ahead: Default::default(),
            repairs: Default::default(),
            drops: Default::default(),
            detours: Default::default(),
            tasks: Default::default(),
            input_lists: Default::default(),
            loose: Default::default(),
            shapes: Default::default(),
            sharing: Default::default(),
            launches: Default::default(),
            flights: Default::default(),
            parked: Default::default(),
            estimates: Default::default(),
            streams: Map::default(),
            actors: Default::default(),
            callers: Default::default(),
            names: Default::default(),
            work: Default::default(),
            retirement: Default::default(),
            printing: Default::default(),
            task_counter: Default::default(),
        }
    }

    /// A worker that has been told of its job.
    #[cfg(test)]
    fn sample_worker() -> Self {
        let node = NodeId::from_bits(1);
        let id = crate::protocol::ids::JobId { driver: OwnerId::driver(node, 0) };
        let job = Some(Arc::new(Job { id, origin: Default::default(), setup: Default::default() }));
        Self { job, ..Self::worker(OwnerId::worker(node, 1), Member::sample(node), 0, Time(0)) }
    }

    pub fn id(&self) -> OwnerId {
        self.id
    }

    /// A worker knows its job from before its first task.
    pub fn job(&self) -> Option<&Arc<Job>> {
        self.job.as_ref()
    }

    /// Replaces the job's setup, for a driver that has had to store things that the setup names.
    pub fn amend_setup(&mut self, setup: Blob) {
        assert!(self.id.is_driver(), "only a driver sets up a job");
        self.job = self.job.as_deref().map(|job| Arc::new(Job { setup, ..job.clone() }));
        // Our own node may have been told of the job already, so that it could list it.
        self.launches.knows_job.clear();
    }

    pub fn census(&self) -> Census {
        let borrowed_records = self.holds.borrowed_records();
        Census {
            owned_records: self.records.len() - borrowed_records,
            borrowed_records,
            standby_records: self.standby.len(),
            input_lists: self.input_lists.len(),
            loans: self.loans.len(),
            operations: self.operations.len(),
            backlog_bytes: self.tasks.backlog_bytes,
            messages_sent: self.transport.messages_sent,
            packets_sent: self.transport.packets_sent,
            reruns: self.recovery.reruns,
            backups: self.flights.backups,
        }
    }

    /// What this process has recorded, whatever it believes of anyone's health. The simulator's ledger reads this.
    pub fn recorded_outcome(&self, record: RecordId) -> Option<crate::protocol::outcome::Outcome> {
        self.records.get(&record)?.outcome()
    }

    /// Whether this process decides where the record's copies are, whether it is lost, and when it is freed.
    fn owns(&self, record: RecordId) -> bool {
        let is_inherited = || self.records.get(&record).is_some_and(|it| it.lender == Lender::Nobody);
        record.owner == self.id || (self.id.is_driver() && is_inherited())
    }

    /// The bytes of the values that this process keeps in its own memory, for itself or as an heir.
    fn held_bytes(&self) -> usize {
        self.lifetimes.held_bytes + self.standby.value_bytes()
    }

    fn own_job(&self) -> &Arc<Job> {
        self.job.as_ref().expect("a worker runs nothing before it has a job")
    }

    fn driver_id(&self) -> OwnerId {
        self.own_job().id.driver
    }

    fn own_record(&self, serial: u64) -> RecordId {
        RecordId { owner: self.id, serial, item: 0 }
    }

    fn new_record_id(&mut self) -> RecordId {
        self.last_serial += 1;
        self.own_record(self.last_serial)
    }

    fn new_request(&mut self) -> RequestId {
        self.last_request += 1;
        RequestId(self.last_request)
    }

    fn tell_node(&mut self, node: NodeId, message: OwnerToNode) {
        self.transport.send(node.into(), Message::OwnerToNode(message));
    }

    fn tell_own_node(&mut self, message: OwnerToNode) {
        self.tell_node(self.node().id, message);
    }

    fn tell_owner(&mut self, owner: OwnerId, message: OwnerToOwner) {
        if owner == self.id {
            self.to_self.push_back(message);
        } else {
            self.transport.send(owner.into(), Message::OwnerToOwner(message));
        }
    }
}
