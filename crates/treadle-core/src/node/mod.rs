//! One node: it relays for its processes, runs the tasks that owners place on it, and keeps copies for them.
//! It decides nothing about any future; all of that is its owner's business.
//!
//! The machine itself is `event` and `inbox`; `subscriptions` and `borrow_barrier` act for its processes; `credit` bounds the
//! memory spent on loading and relaying. Each folder lists its own modules.
//!
//! - `cluster`: who is in the cluster, and who is answering.
//! - `routes`: the way to every other party.
//! - `sharing`: which nodes each job works on, when the cluster is busy.
//! - `scheduling`: a task's wait for its inputs and a slot.
//! - `running`: workers, and the tasks and actors in them.
//! - `copying`: giving a result its second copy, and replacing copies that are lost.
//! - `storing`: keeping copies, in memory and on disk.
//! - `reading`: finding pieces, for tasks, gets and other nodes.
//! - `insight`: what people are told of jobs and faults.

mod borrow_barrier;
mod cluster;
mod copying;
mod credit;
mod event;
mod inbox;
mod insight;
mod reading;
mod routes;
mod running;
mod scheduling;
mod sharing;
mod storing;
mod subscriptions;

use std::sync::Arc;
use std::time::Duration;

pub use self::event::*;
pub use self::insight::incidents::Incident;
use crate::Map;
use crate::protocol::ids::{AttemptId, JobId, NodeId, OwnerId};
use crate::protocol::link_quality::StallNotice;
use crate::protocol::member::{Member, MemberState, MemberStatus};
use crate::protocol::message::{Message, NodeToNode, NodeToOwner, RequestId};
use crate::protocol::report::{Counters, NodeReport};
use crate::protocol::resources::UNIT;
use crate::protocol::time::{RunningClock, Time};
use crate::protocol::timing::TICK;
use crate::serial_map::SerialMap;
use crate::transport::Transport;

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

    transport: Transport,
    links: routes::routing::Links,
    latest_layout: routes::layout::Latest,
    ways: routes::ways::Ways,
    transit: routes::transit::Transit,
    batcher: routes::batching::Batcher,
    fan_out: routes::fan_out::FanOut,
    membership: cluster::membership::Membership,
    gossip: cluster::gossip::Gossip,
    callers: cluster::reunion::Callers,
    still_reachable: cluster::witness::StillHeard,
    liveness: cluster::failure_detector::FailureDetector,
    transfers: cluster::transfer_monitor::TransferMonitor,
    /// What the heartbeats were last told to carry.
    stall_notices: Vec<(NodeId, StallNotice)>,
    speed: cluster::speed_monitor::SpeedMonitor,
    outliers: cluster::outliers::OutlierDetector,
    expiry: cluster::expiry::Expiry,
    leaving: cluster::drain::Leaving,

    store: storing::store::Store,
    worker_jobs: storing::custody::WorkerJobs,
    upkeep: storing::upkeep::Upkeep,
    compaction: storing::compaction::Compaction,
    io_jobs: storing::io::IoJobs,
    disk: storing::disk_monitor::DiskMonitor,
    told_of_stall: storing::disk_reports::ToldOfStall,
    grid: copying::grid::Grid,
    commits: copying::commit::Commits,
    pushes: copying::replicate::Pushes,
    replicas: copying::replica_table::ReplicaTable,
    replicator: copying::replicator::Replicator,
    catch_up: copying::catch_up::CatchUp,
    repair_waiters: copying::catch_up::RepairWaiters,
    gathering: reading::gather::Gathering,
    pulls: reading::pull_manager::PullManager,
    proxy_credit: credit::ByteCredit<reading::proxy::ProxyFetch>,
    cache: reading::cache::Cache,
    subscriptions: subscriptions::Subscriptions,

    advisor: sharing::NodeSetNotifier,
    clients: Map<OwnerId, scheduling::clients::Client>,
    tasks: SerialMap<AttemptId, Box<scheduling::tasks::Task>>,
    jobs: Map<JobId, scheduling::queues::JobQueues>,
    dispatch: scheduling::dispatch::Dispatch,
    admitted: scheduling::admission::Admitted,
    crowding: scheduling::crowding::Crowding,
    convoys: running::convoys::Convoys,
    slots: scheduling::slots::Slots,
    extra_slots: scheduling::extra_slots::ExtraSlots,
    workers: running::workers::Workers,
    actors: running::actors::Actors,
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
            transport: Transport::new(me.id.into()),
            links: Default::default(),
            latest_layout: Default::default(),
            ways: Default::default(),
            transit: Default::default(),
            batcher: Default::default(),
            fan_out: routes::fan_out::FanOut::new((me.resources.cpu / crate::protocol::resources::UNIT) as u32),
            membership: cluster::membership::Membership::new(me.clone()),
            gossip: Default::default(),
            callers: Default::default(),
            still_reachable: Default::default(),
            liveness: cluster::failure_detector::FailureDetector::new(me.id),
            transfers: Default::default(),
            stall_notices: Vec::new(),
            speed: Default::default(),
            outliers: Default::default(),
            expiry: Default::default(),
            leaving: Default::default(),
            store: Default::default(),
            worker_jobs: Default::default(),
            upkeep: Default::default(),
            compaction: Default::default(),
            io_jobs: Default::default(),
            disk: Default::default(),
            told_of_stall: Default::default(),
            grid: Default::default(),
            commits: Default::default(),
            pushes: Default::default(),
            replicas: Default::default(),
            replicator: Default::default(),
            catch_up: Default::default(),
            repair_waiters: Default::default(),
            gathering: Default::default(),
            pulls: Default::default(),
            proxy_credit: Default::default(),
            cache: reading::cache::Cache::new(me.store_bytes / 5),
            subscriptions: Default::default(),
            advisor: Default::default(),
            clients: Map::default(),
            tasks: SerialMap::default(),
            jobs: Map::default(),
            dispatch: Default::default(),
            admitted: Default::default(),
            crowding: Default::default(),
            convoys: Default::default(),
            slots: scheduling::slots::Slots::new(me.resources.clone()),
            extra_slots: scheduling::extra_slots::ExtraSlots::new((me.resources.cpu / UNIT) as usize),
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
            Event::HandshakeCompleted(member) => self.on_met(member),
            Event::JoinThrough(member) => self.join_through(member),
            Event::Refused(node) => self.liveness.refused(self.now, node),
            Event::ProvedDead(node) => self.publish_death(node),
            Event::MisdirectedDial { caller, wanted } => self.on_wrong_number(caller, wanted),
            Event::Heartbeats(nodes) => {
                for (node, round_trip) in nodes {
                    self.liveness.heartbeat(self.now, node);
                    self.transfers.on_heartbeat(self.now, node, round_trip);
                }
            }
            Event::StallNotice(node, notice) => self.on_stall_notice(node, notice),
            Event::LinkSample { node, lane, sample } => self.on_link_sample(node, lane, &sample),
            Event::SpeedMeasured { speed, burned } => self.speed.on_measured(self.now, speed, burned),
            Event::Attached { owner, moves } => self.on_attached(owner, moves),
            Event::MidFrame(owner) => self.on_mid_frame(owner),
            Event::Detached(owner) => self.links.detach(owner),
            Event::WorkerStopped(worker) => self.on_worker_stopped(worker),
            Event::Exited { owner, reason } => self.on_exited(owner, &reason),
            Event::IoProgress(id) => self.disk.progressed(self.now, id),
            Event::IoDone { id, results } => self.on_io_done(id, results),
            Event::MemoryPressure => self.relieve_memory(),
            Event::StopJob(job) => self.stop_job(job),
            Event::Drain => self.drain_for_shutdown(),
            Event::DrainWithin(timeout) => self.drain_within(timeout),
            Event::Leave => self.leave(),
        }
    }

    /// Does a bounded amount of work, and returns when it wants to be called again: `now` or earlier if there is more.
    pub fn poll(&mut self, now: Time, effects: &mut Vec<Effect>) -> Time {
        self.now = self.clock.advance(now);
        if self.now >= self.next_tick {
            self.tend_speed(self.now - self.next_tick);
            self.next_tick = self.now + TICK;
            self.tick();
        }
        self.act_on_speed();
        self.act_on_health_report();
        self.make_room();
        self.start_repairs();
        let wakes = [
            self.send_convoys(),
            self.run_what_can_run(),
            self.advise_owners(),
            self.send_gossip(),
            self.tend_subscriptions(),
            self.replicator.has_work().then_some(self.now),
            self.advance_reads(),
        ];
        self.send_packets();
        let next_release = self.release_held_frames();
        self.finish_leaving();
        effects.append(&mut self.effects);
        let tick = if self.is_at_rest() { self.now + REST } else { self.next_tick };
        self.clock.to_real(wakes.into_iter().chain([next_release]).flatten().fold(tick, Time::min))
    }

    fn is_at_rest(&self) -> bool {
        let unused = self.jobs.is_empty() && self.links.is_empty() && self.store.is_empty() && !self.is_leaving();
        unused
            && self.transfers.is_idle()
            && !self.transport.needs_ticks()
            && !self.batcher.has_probes()
            && self.liveness.unhealthy().next().is_none()
    }

    fn tick(&mut self) {
        self.ticks += 1;
        self.transport.tick(self.now);
        self.tell_drivers_if_cut_off();
        self.review_silences();
        self.tend_ways();
        self.tend_transit();
        self.fan_out.tick(self.now);
        self.batcher.tick(self.now);
        self.call_back();
        self.tend_neighbours();
        self.tend_transfers();
        self.outliers.tick(self.now, self.pushes.under_way(self.now).chain(self.pulls.under_way(self.now)));
        self.tend_pushes();
        self.tend_pulls();
        self.tend_credits();
        self.tend_store();
        self.tend_disk();
        self.tend_workers();
        self.tend_demands();
        self.tend_leases();
        self.assess_replicas();
        self.tend_catch_up();
        self.tend_drain();
        if self.ticks.is_multiple_of(TICKS_A_MINUTE) {
            self.watch_known_owners();
            self.forget_dead_contacts();
            self.transport.forget_old_tombstones(self.now);
            self.prune_membership();
            self.subscriptions.remove_dead_watchers(
                |watcher| self.transport.is_dead(watcher.into()),
                |owner| !self.membership.status(self.membership.node_of(owner)).is_running(),
            );
        }
        self.tend_liveness();
    }

    pub fn member(&self, node: NodeId) -> Option<&Arc<Member>> {
        self.membership.member_state(node).map(|member_state| &member_state.member)
    }

    /// Every node, less those that have expired.
    pub fn membership(&self) -> Vec<MemberState> {
        self.membership
            .member_states()
            .filter(|member_state| member_state.status != MemberStatus::Expired)
            .cloned()
            .collect()
    }

    pub fn report(&self) -> NodeReport {
        let tasks_queued = self.tasks.values().filter(|task| task.worker().is_none()).count();
        NodeReport {
            member_state: self.membership.own().clone(),
            available: self.slots.available(),
            workers: self.workers.count(),
            tasks_queued,
            tasks_running: self.tasks.len() - tasks_queued,
            jobs: self.jobs.keys().copied().collect(),
            stored_parts: self.store.parts(),
            memory_bytes: self.store.memory_bytes + self.cache.bytes(),
            spilled_bytes: self.store.spilled_bytes,
            under_replicated_bytes: self.replicator.shortfall().under_replicated,
            is_catching_up: self.gossip.is_joining() || self.catch_up.is_under_way(),
            drain: self.drain_report(),
            subscriptions: self.subscriptions.count(),
            counters: self.counters.clone(),
        }
    }

    /// Every piece that the store has kept, with its index and where its bytes are. The simulator checks its ledger against this.
    pub fn stored_pieces(&self) -> impl Iterator<Item = (AttemptId, u32, Extent)> {
        let kept =
            self.store.iter().filter(|(attempt_id, part)| !self.upkeep.is_awaiting_room(*attempt_id, part.stamp));
        kept.flat_map(|(attempt_id, part)| {
            part.contents.iter().map(move |(index, range)| (attempt_id, index, part.extent(range)))
        })
    }

    fn new_id(&mut self) -> u64 {
        self.last_id += 1;
        self.last_id
    }

    fn new_request(&mut self) -> RequestId {
        RequestId(self.new_id())
    }

    fn tell_owner(&mut self, owner: OwnerId, message: NodeToOwner) {
        self.transport.send(owner.into(), Message::NodeToOwner(message));
    }

    fn tell_node(&mut self, node: NodeId, message: NodeToNode) {
        self.transport.send(node.into(), Message::NodeToNode(message));
    }
}
