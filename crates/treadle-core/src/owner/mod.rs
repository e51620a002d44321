//! One Python process's part in the cluster. It owns the records of the futures that it creates, places their tasks,
//! decides which attempt counts, and tells those who wait. It also borrows others' records and, in a worker, runs tasks.
//!
//! Calls and frames only change state and fill worklists. `poll` works them off, a bounded amount at a time, so a
//! cascade of any size, be it results, errors or frees, never recurses and never holds up anything else for long.
//!
//! | Part | Modules, in the order to read them |
//! |---|---|
//! | The machine | `api`, `poll`, `inbox`, `tray`, `link`, `view` |
//! | Objects, and how long they live | `record`, `records`, `puts`, `lifetime`, `pins`, `nested`, `freeing`, `drops` |
//! | Refs in other processes | `borrowers`, `holds`, `loans`, `grace` |
//! | Waiting | `readiness`, `subscriptions`, `tickets`, `wait`, `get` |
//! | A task and its inputs | `task`, `permit`, `submit`, `loose`, `tables`, `gates`, `review`, `cancel`, `ending` |
//! | Choosing its node | `backlog`, `seating`, `placement`, `reach`, `locality`, `columns`, `estimates` |
//! | Its attempts | `launch`, `flights`, `attempts`, `streams`, `retries`, `backups` |
//! | Copies out of reach | `recovery`, `repair`, `misses`, `cuts`, `detours`, `stalls` |
//! | Actors | `actors`, `names`, `callers`, `calls` |
//! | In a worker | `work`, `interrupts`, `retirement` |
//! | For people | `explain`, `printing`, `score`, `reports` |

mod actors;
mod api;
mod attempts;
mod backlog;
mod backups;
mod borrowers;
mod callers;
mod calls;
mod cancel;
mod columns;
mod cuts;
mod detours;
mod drops;
mod ending;
mod estimates;
mod explain;
mod flights;
mod freeing;
mod gates;
mod get;
mod grace;
mod holds;
mod inbox;
mod interrupts;
mod launch;
mod lifetime;
mod link;
mod loans;
mod locality;
mod loose;
mod misses;
mod names;
mod nested;
mod permit;
mod pins;
mod placement;
mod poll;
mod printing;
mod puts;
mod reach;
mod readiness;
mod record;
mod records;
mod recovery;
mod repair;
mod reports;
mod retirement;
mod retries;
mod review;
mod score;
mod seating;
mod stalls;
mod streams;
mod submit;
mod subscriptions;
mod tables;
mod task;
mod tickets;
mod tray;
mod view;
mod wait;
mod work;

use std::collections::VecDeque;
use std::sync::Arc;

pub use self::api::*;
pub use self::misses::Misses;
pub use self::permit::Permit;
use crate::Map;
use crate::ids::{NodeId, OwnerId, RecordId};
use crate::member::Member;
use crate::message::{Message, OwnerToNode, OwnerToOwner, RequestId};
use crate::post::Post;
use crate::task::Job;
use crate::time::{RunningClock, Time};
use crate::wire::Blob;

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

    post: Post,
    tray: tray::Tray,
    /// What this owner has said to itself: its own actors and names work like anyone else's.
    to_self: VecDeque<OwnerToOwner>,
    link: link::Link,
    view: view::View,

    records: records::Records,
    lifetimes: lifetime::Lifetimes,
    pins: pins::Pins,
    nested: nested::Nested,
    holds: holds::Holds,
    borrowers: borrowers::Borrowers,
    loans: loans::Loans,
    grace: grace::Grace,
    puts: puts::Puts,
    readiness: readiness::Readiness,
    subscriptions: subscriptions::Subscriptions,
    tickets: tickets::Tickets,
    recovery: recovery::Recovery,
    stalls: stalls::Stalls,
    cuts: cuts::Cuts,
    repairs: repair::Repairs,
    drops: drops::Drops,
    detours: detours::Detours,

    tasks: submit::Tasks,
    tables: tables::Tables,
    loose: loose::Loose,
    shapes: backlog::Shapes,
    launches: launch::Launches,
    flights: flights::Flights,
    estimates: estimates::Estimates,
    streams: Map<u64, streams::Stream>,
    actors: actors::Actors,
    callers: callers::Callers,
    names: names::Names,
    work: work::Work,
    retirement: retirement::Retirement,
    printing: printing::Printing,
    scoring: score::Scoring,
}

impl Owner {
    pub fn driver(job: Job, node: Arc<Member>, seed: u64, now: Time) -> Self {
        let mut owner = Self::worker(job.id.driver, node, seed, now);
        owner.job = Some(Arc::new(job));
        owner.follow_roster();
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
            post: Post::new(id.into()),
            tray: Default::default(),
            to_self: VecDeque::new(),
            view: view::View::new(node.clone()),
            link: link::Link::new(node),
            records: Default::default(),
            lifetimes: Default::default(),
            pins: Default::default(),
            nested: Default::default(),
            holds: Default::default(),
            borrowers: Default::default(),
            loans: Default::default(),
            grace: Default::default(),
            puts: Default::default(),
            readiness: Default::default(),
            subscriptions: Default::default(),
            tickets: Default::default(),
            recovery: Default::default(),
            stalls: Default::default(),
            cuts: Default::default(),
            repairs: Default::default(),
            drops: Default::default(),
            detours: Default::default(),
            tasks: Default::default(),
            tables: Default::default(),
            loose: Default::default(),
            shapes: Default::default(),
            launches: Default::default(),
            flights: Default::default(),
            estimates: Default::default(),
            streams: Map::default(),
            actors: Default::default(),
            callers: Default::default(),
            names: Default::default(),
            work: Default::default(),
            retirement: Default::default(),
            printing: Default::default(),
            scoring: Default::default(),
        }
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
            tables: self.tables.len(),
            loans: self.loans.len(),
            tickets: self.tickets.len(),
            backlog_bytes: self.tasks.backlog_bytes,
            messages_sent: self.post.messages_sent,
            packets_sent: self.post.packets_sent,
            reruns: self.recovery.reruns,
            backups: self.flights.backups,
        }
    }

    fn owns(&self, record: RecordId) -> bool {
        record.owner == self.id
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
        self.post.send(node.into(), Message::OwnerToNode(message));
    }

    fn tell_own_node(&mut self, message: OwnerToNode) {
        self.tell_node(self.node().id, message);
    }

    fn tell_owner(&mut self, owner: OwnerId, message: OwnerToOwner) {
        if owner == self.id {
            self.to_self.push_back(message);
        } else {
            self.post.send(owner.into(), Message::OwnerToOwner(message));
        }
    }
}
