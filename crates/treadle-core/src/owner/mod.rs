//! One Python process's part in the cluster. It owns the records of the futures that it creates, places their tasks,
//! decides which attempt counts, and tells those who wait. It also borrows others' records and, in a worker, runs tasks.
//!
//! Calls and frames only change state and fill worklists. `poll` works them off, a bounded amount at a time, so a
//! cascade of any size, be it results, errors or frees, never recurses and never holds up anything else for long.

mod actors;
mod api;
mod attempts;
mod backlog;
mod calls;
mod cancel;
mod columns;
mod contents;
mod cuts;
mod detours;
mod drops;
mod explain;
mod get;
mod grace;
mod holds;
mod inbox;
mod launch;
mod lifetime;
mod link;
mod loans;
mod locality;
mod loose;
mod misses;
mod names;
mod permit;
mod pins;
mod placement;
mod printing;
mod puts;
mod readiness;
mod record;
mod records;
mod recovery;
mod repair;
mod review;
mod score;
mod stalls;
mod streams;
mod submit;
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
use crate::frame::Frame;
use crate::ids::{NodeId, OwnerId, RecordId};
use crate::member::Member;
use crate::message::{Message, OwnerToNode, OwnerToOwner, RequestId};
use crate::post::Post;
use crate::task::Job;
use crate::time::{RunningClock, TICK, Time};
use crate::wire::Blob;
use crate::{BUDGET, Map};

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
    contents: contents::Contents,
    holds: holds::Holds,
    loans: loans::Loans,
    grace: grace::Grace,
    puts: puts::Puts,
    readiness: readiness::Readiness,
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
    streams: Map<u64, streams::Stream>,
    actors: actors::Actors,
    callers: calls::Callers,
    names: names::Names,
    work: work::Work,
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
            contents: Default::default(),
            holds: Default::default(),
            loans: Default::default(),
            grace: Default::default(),
            puts: Default::default(),
            readiness: Default::default(),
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
            streams: Map::default(),
            actors: Default::default(),
            callers: Default::default(),
            names: Default::default(),
            work: Default::default(),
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

    /// Does a bounded amount of work, and returns when it wants to be called again: `now` or earlier if there is more,
    /// `None` if only a frame or a call can give it any. Every other method only changes state: nothing is sent and
    /// nobody is woken until `poll` is called.
    pub fn poll(&mut self, now: Time, effects: &mut Vec<Effect>) -> Option<Time> {
        self.now = self.clock.advance(now);
        self.work_off_tray();
        self.tray.renew_allowance();
        if self.now >= self.next_tick {
            self.next_tick = self.now + TICK;
            // What a tick decides must not rest on a roster that has arrived and has not been acted on.
            self.act_on_news();
            self.tick();
        }
        self.act_on_news();
        let steps = (0..2 * BUDGET).take_while(|_| self.step()).count();
        self.place_tasks();
        self.send_calls();
        self.send_runs();
        self.hold_more_contents();
        self.register_holds();
        self.send_subscriptions();
        let hand_back_at = self.tend_work();
        self.send_notifications();
        effects.append(&mut self.effects);
        effects.extend(self.post.flush(self.now).into_iter().map(|packet| Effect::Send(Frame::Packet(packet))));

        let wakes = [
            (steps == 2 * BUDGET || self.has_more_to_do()).then_some(self.now),
            self.needs_ticks().then_some(self.next_tick),
            hand_back_at,
        ];
        wakes.into_iter().flatten().min().map(|at| self.clock.to_real(at))
    }

    /// Takes one item from the most urgent worklist that has any.
    fn step(&mut self) -> bool {
        if let Some(message) = self.to_self.pop_front() {
            self.on_owner_message(self.id, message);
            return true;
        }
        self.fire_one()
            || self.examine_one_table()
            || self.review_one_task()
            || self.fail_one_doomed_task()
            || self.release_one()
            || self.unpin_one()
            || self.settle_one()
            || self.drop_one_records_copies()
            || self.examine_one_record()
            || self.sweep_one_record()
    }

    /// Whether what came after the worklists in this poll has refilled them, or has not finished.
    fn has_more_to_do(&self) -> bool {
        !self.to_self.is_empty()
            || self.tray.has_work()
            || self.readiness.has_work(&self.post)
            || self.tables.has_work()
            || self.loose.has_work()
            || self.tasks.has_work()
            || self.lifetimes.has_work()
            || self.pins.has_work()
            || self.shapes.has_work()
            || self.callers.has_work()
            || self.contents.has_work()
            || self.holds.has_work()
    }

    fn tick(&mut self) {
        self.post.tick(self.now);
        self.tend_link();
        self.tend_score();
        self.tend_grace();
        self.tend_holds();
        self.tend_loans();
        self.cuts.tick(self.now);
        self.detours.tick(self.now);
        self.tend_recovery();
        self.tend_repairs();
        self.tend_gets();
        self.tend_streams();
        self.trim_records();
        self.drops.tick();
        self.tend_shapes();
        self.tend_functions();
        self.tend_actors();
        self.callers.stir_all();
        self.tend_printing();
        self.interrupt_again();
        self.tend_retirement();
    }

    /// An idle worker sleeps until it is spoken to.
    fn needs_ticks(&self) -> bool {
        self.id.is_driver()
            || self.post.needs_ticks()
            || !self.records.is_empty()
            || !self.tickets.is_empty()
            || !self.loans.is_empty()
            || self.view.needs_ticks()
            || self.drops.needs_ticks()
            || self.holds.needs_ticks()
            || self.printing.needs_ticks()
            || self.scoring.has_news()
            || self.work.needs_ticks()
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
            backups: self.launches.backups,
        }
    }

    fn owns(&self, record: RecordId) -> bool {
        record.owner == self.id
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
