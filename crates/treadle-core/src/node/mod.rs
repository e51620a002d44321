//! One node: it relays for its processes, runs the tasks that owners place on it, and keeps copies for them.
//! It decides nothing about any future; all of that is its owner's business.
//!
//! | Part | Modules, in the order to read them |
//! |---|---|
//! | The machine | `event`, `inbox` |
//! | The cluster | `roster`, `gossip`, `liveness`, `verdicts`, `drain` |
//! | The way to others | `routing`, `layout`, `ways`, `transit` |
//! | On behalf of its processes | `subscriptions`, `roll` |
//! | A task's wait | `clients`, `tasks`, `inputs`, `queues`, `slots`, `dispatch`, `claims`, `crowding` |
//! | Running it | `workers`, `grants`, `handfuls`, `execution`, `convoys`, `actors`, `crashes`, `reaping` |
//! | Making copies | `sealing`, `grid`, `replicate`, `repairs` |
//! | Keeping them | `store`, `upkeep`, `compaction`, `audit`, `chores`, `stall` |
//! | Reading them | `gather`, `shelves`, `cache`, `errands`, `serve` |
//! | For people | `history`, `shares`, `incidents` |

mod actors;
mod audit;
mod cache;
mod chores;
mod claims;
mod clients;
mod compaction;
mod convoys;
mod crashes;
mod crowding;
mod dispatch;
mod drain;
mod errands;
mod event;
mod execution;
mod gather;
mod gossip;
mod grants;
mod grid;
mod handfuls;
mod history;
mod inbox;
mod incidents;
mod inputs;
mod layout;
mod liveness;
mod queues;
mod reaping;
mod repairs;
mod replicate;
mod roll;
mod roster;
mod routing;
mod sealing;
mod serve;
mod shares;
mod shelves;
mod slots;
mod stall;
mod store;
mod subscriptions;
mod tasks;
mod transit;
mod upkeep;
mod verdicts;
mod ways;
mod workers;

use std::sync::Arc;
use std::time::Duration;

pub use self::event::*;
pub use self::incidents::Incident;
pub use self::layout::ONE_ROW_UP_TO;
use crate::Map;
use crate::ids::{JobId, NodeId, OwnerId, Version};
use crate::member::{Listing, Member};
use crate::message::{Message, NodeToNode, NodeToOwner, RequestId};
use crate::post::Post;
use crate::serial_map::SerialMap;
use crate::time::{RunningClock, TICK, Time};

/// Ticks between the things that are done about once a minute.
const TICKS_A_MINUTE: u64 = 240;
/// Waking up is nearly all that an idle node costs. It rests a little longer than a beat, and so ticks when its
/// heartbeats' answers have woken it anyway.
const REST: Duration = Duration::from_millis(580);

#[derive(Debug)]
pub struct Node {
    me: Arc<Member>,
    clock: RunningClock,
    /// By the running clock, as is every time below but a lease.
    now: Time,
    next_tick: Time,
    ticks: u64,
    rng: fastrand::Rng,
    last_id: u64,
    effects: Vec<Effect>,
    counters: Counters,
    incidents: Vec<(Incident, u64)>,

    post: Post,
    links: routing::Links,
    ways: ways::Ways,
    transit: transit::Transit,
    roster: roster::Roster,
    gossip: gossip::Gossip,
    liveness: liveness::Liveness,
    leaving: drain::Leaving,

    store: store::Store,
    upkeep: upkeep::Upkeep,
    compaction: compaction::Compaction,
    chores: Map<ChoreId, chores::Pending>,
    stall: stall::Stall,
    grid: grid::Grid,
    sealing: sealing::Sealing,
    pushes: replicate::Pushes,
    gathering: gather::Gathering,
    errands: errands::Errands,
    cache: cache::Cache,
    subscriptions: subscriptions::Subscriptions,

    clients: Map<OwnerId, clients::Client>,
    tasks: SerialMap<Version, Box<tasks::Task>>,
    jobs: Map<JobId, queues::JobQueues>,
    dispatch: dispatch::Dispatch,
    crowding: crowding::Crowding,
    convoys: convoys::Convoys,
    slots: slots::Slots,
    workers: workers::Workers,
    actors: actors::Actors,
}

impl Node {
    /// A node that is a cluster of one until it is given `Event::JoinThrough` or another joins it.
    pub fn new(member: Member, seed: u64, now: Time) -> Self {
        let me = Arc::new(member);
        Self {
            clock: RunningClock::new(now),
            now,
            next_tick: now,
            ticks: 0,
            rng: fastrand::Rng::with_seed(seed),
            last_id: 0,
            effects: Vec::new(),
            counters: Counters::default(),
            incidents: Vec::new(),
            post: Post::new(me.id.into()),
            links: Default::default(),
            ways: Default::default(),
            transit: Default::default(),
            roster: roster::Roster::new(me.clone()),
            gossip: Default::default(),
            liveness: Default::default(),
            leaving: Default::default(),
            store: Default::default(),
            upkeep: Default::default(),
            compaction: Default::default(),
            chores: Default::default(),
            stall: Default::default(),
            grid: Default::default(),
            sealing: Default::default(),
            pushes: Default::default(),
            gathering: Default::default(),
            errands: Default::default(),
            cache: cache::Cache::new(me.store_bytes / 4),
            subscriptions: Default::default(),
            clients: Map::default(),
            tasks: SerialMap::default(),
            jobs: Map::default(),
            dispatch: Default::default(),
            crowding: Default::default(),
            convoys: Default::default(),
            slots: slots::Slots::new(me.resources.clone()),
            workers: Default::default(),
            actors: Default::default(),
            me,
        }
    }

    /// Call `poll` after a batch of these.
    pub fn handle(&mut self, now: Time, event: Event) {
        self.now = self.clock.advance(now);
        match event {
            Event::Frame { link, frame } => self.on_frame(link, frame),
            Event::Met(member) => self.on_met(member),
            Event::JoinThrough(member) => self.join_through(member),
            Event::Refused(node) => self.liveness.refused(self.now, node),
            Event::ProvedDead(node) => self.publish_death(node),
            Event::Heartbeats(nodes) => nodes.into_iter().for_each(|node| self.liveness.beat(self.now, node)),
            Event::Attached { owner, moves } => self.on_attached(owner, moves),
            Event::MidFrame(owner) => self.on_mid_frame(owner),
            Event::Detached { owner, closed } => self.on_detached(owner, closed),
            Event::Exited { owner, reason } => self.on_exited(owner, &reason),
            Event::ChoreDone { id, result } => self.on_chore_done(id, result),
            Event::MemoryPressure => self.relieve_memory(),
            Event::StopJob(job) => self.stop_job(job),
            Event::Drain => self.start_draining(),
            Event::Leave => self.leave(),
        }
    }

    /// Does a bounded amount of work, and returns when it wants to be called again: `now` or earlier if there is more.
    pub fn poll(&mut self, now: Time, effects: &mut Vec<Effect>) -> Time {
        self.now = self.clock.advance(now);
        if self.now >= self.next_tick {
            self.next_tick = self.now + TICK;
            self.tick();
        }
        self.act_on_verdicts();
        self.make_room();
        let wakes = [
            self.send_convoys(),
            self.run_what_can_run(),
            self.send_rumours(),
            self.tend_subscriptions(),
            self.release_held_parcels(),
        ];
        self.send_errands();
        self.send_packets();
        self.finish_leaving();
        effects.append(&mut self.effects);
        let tick = if self.is_at_rest() { self.now + REST } else { self.next_tick };
        self.clock.to_real(wakes.into_iter().flatten().fold(tick, Time::min))
    }

    fn is_at_rest(&self) -> bool {
        let unused = self.jobs.is_empty() && self.links.is_empty() && self.store.is_empty() && !self.is_leaving();
        unused && !self.post.needs_ticks() && self.liveness.unwell().next().is_none()
    }

    fn tick(&mut self) {
        self.ticks += 1;
        self.post.tick(self.now);
        self.tend_links();
        self.tend_ways();
        self.tend_transit();
        self.tend_neighbours();
        self.tend_pushes();
        self.tend_errands();
        self.tend_store();
        self.tend_disk();
        self.tend_workers();
        self.tend_leases();
        self.tend_drain();
        if self.ticks.is_multiple_of(TICKS_A_MINUTE) {
            self.ask_after_owners();
            self.post.forget_old_graves(self.now);
            self.roster.forget_old_deaths(self.now);
        }
        self.tend_liveness();
    }

    pub fn member(&self, node: NodeId) -> Option<&Arc<Member>> {
        self.roster.listing(node).map(|listing| &listing.member)
    }

    pub fn roster(&self) -> Vec<Listing> {
        self.roster.listings().cloned().collect()
    }

    pub fn report(&self) -> Report {
        let tasks_queued = self.tasks.values().filter(|task| task.worker().is_none()).count();
        Report {
            listing: self.roster.own().clone(),
            available: self.slots.available(),
            workers: self.workers.count(),
            tasks_queued,
            tasks_running: self.tasks.len() - tasks_queued,
            jobs: self.jobs.keys().copied().collect(),
            stored_parts: self.store.parts(),
            memory_bytes: self.store.memory_bytes + self.cache.bytes(),
            spilled_bytes: self.store.spilled_bytes,
            subscriptions: self.subscriptions.count(),
            counters: self.counters.clone(),
        }
    }

    fn new_id(&mut self) -> u64 {
        self.last_id += 1;
        self.last_id
    }

    fn new_request(&mut self) -> RequestId {
        RequestId(self.new_id())
    }

    fn tell_owner(&mut self, owner: OwnerId, message: NodeToOwner) {
        self.post.send(owner.into(), Message::NodeToOwner(message));
    }

    fn tell_node(&mut self, node: NodeId, message: NodeToNode) {
        self.post.send(node.into(), Message::NodeToNode(message));
    }
}
