//! Simulates the daemon around a `Node`: its start, its event loop, its heartbeats, its I/O jobs and its death.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use treadle_core::Set;
use treadle_core::node::{Effect, Event, IoJob, IoJobId, Node};
use treadle_core::protocol::ids::{Endpoint, NodeId, OwnerId, Zone};
use treadle_core::protocol::link_quality::StallNotice;
use treadle_core::protocol::member::Member;
use treadle_core::protocol::resources::{CPU, GPU, Resources};
use treadle_core::protocol::room::DiskSize;
use treadle_core::protocol::speed::Speed;
use treadle_core::protocol::time::Time;
use treadle_core::protocol::timing::{HEARTBEAT_INTERVAL, SPEED_TEST_LASTS, TICK};

use super::disk::{Corrupted, Disk, corrupt_pushed_replica};
use super::{CHECK_INVARIANTS_EVERY, SimEvent, Site, World};
use crate::event_queue::WakeTimer;
use crate::oracle::End;
use crate::python::ACTOR_RESOURCE;

const JOIN_AGAIN_AFTER: Duration = Duration::from_secs(2);
/// A slow node runs only in the first tenth of each period of this length.
const THROTTLE_PERIOD_MICROS: u64 = 100_000;

#[derive(Debug)]
pub struct Daemon {
    pub node: Node,
    pub member: Arc<Member>,
    pub site: Site,
    pub disk: Disk,
    pub wake_timer: WakeTimer,
    pub joined: bool,
    pub told_to_leave: bool,
    /// How many of the next replicas that are pushed to this node will have a byte flipped.
    pub replicas_to_corrupt: u32,
    pub draining_since: Option<Time>,
    /// Until this time the node runs at a tenth of its speed.
    pub slow_until: Time,
    /// Until this time the node's links to other nodes are slow.
    pub slow_link_until: Time,
    pub stall_notices: Vec<(NodeId, StallNotice)>,
    /// The node must have left by this time, or as soon afterwards as it gets to run.
    deadline: Option<Time>,
    late_turns: u32,
    inbox: VecDeque<Event>,
    polls: u64,
    watched: Vec<NodeId>,
    forgotten: Set<NodeId>,
}

impl Daemon {
    pub fn is_draining(&self) -> bool {
        self.draining_since.is_some() || self.told_to_leave
    }

    /// Returns the first moment, from `time` on, at which a throttled machine lets the daemon run.
    fn next_chance_to_run(&self, time: Time) -> Time {
        let is_throttled = time < self.slow_until && time.0 % THROTTLE_PERIOD_MICROS >= THROTTLE_PERIOD_MICROS / 10;
        if is_throttled { Time(time.0.next_multiple_of(THROTTLE_PERIOD_MICROS)) } else { time }
    }

    /// Whether the node says that its deadline has cut its remaining workers short.
    pub fn has_abandoned_workers(&self) -> bool {
        self.deadline.is_some() && self.node.report().drain.is_some_and(|it| it.abandoned_workers > 0)
    }

    pub fn may_dial(&self, peer: NodeId) -> bool {
        !self.forgotten.contains(&peer)
    }
}

impl World {
    /// Starts a node, which joins through any other node that it can reach.
    pub(super) fn start_node(&mut self, site: Site) {
        let now = self.now();
        let through = self.pick_node_to_join(site);
        let address_in_use = self.topology.listener(site).is_some_and(|listener| self.daemons.contains_key(&listener));
        if address_in_use || through.is_none() && !self.daemons.is_empty() {
            return self.event_queue.after(HEARTBEAT_INTERVAL, SimEvent::StartNode(site));
        }
        let member = self.describe_node(site);
        let id = member.id;
        self.note(format_args!("{id:?} starts at {site:?} with {}", member.resources));
        let daemon = Daemon {
            node: Node::new(member.clone(), self.rng.bits(), now + self.topology.uptime(site))
                .with_one_row_up_to(self.plan.one_row_up_to)
                .with_scale(self.plan.scale),
            member: Arc::new(member),
            site,
            disk: Disk::default(),
            wake_timer: WakeTimer::default(),
            joined: through.is_none(),
            told_to_leave: false,
            replicas_to_corrupt: 0,
            draining_since: None,
            slow_until: Time(0),
            slow_link_until: Time(0),
            stall_notices: Vec::new(),
            deadline: None,
            late_turns: 0,
            inbox: VecDeque::new(),
            polls: 0,
            watched: Vec::new(),
            forgotten: Set::default(),
        };
        self.daemons.insert(id, daemon);
        self.topology.set_listener(site, id);
        self.oracle.born(id.into(), site);
        self.tell(id, Event::DiskSurveyed(DiskSize { bytes: self.plan.disk_bytes, device: None }));
        self.wake_node(id, now);
        self.event_queue.after(self.rng.millis(1..500), SimEvent::Heartbeat(id));
        if let Some(through) = through {
            self.tell(id, Event::JoinThrough(through));
            self.event_queue.after(JOIN_AGAIN_AFTER, SimEvent::JoinAgain(id));
        }
    }

    /// Tries again to join a node to the cluster, since the node that it was joining through may have died.
    pub(super) fn join_again(&mut self, id: NodeId) {
        if let Some(site) = self.daemons.get(&id).filter(|daemon| !daemon.joined).map(|daemon| daemon.site) {
            self.pick_node_to_join(site).into_iter().for_each(|through| self.tell(id, Event::JoinThrough(through)));
            self.event_queue.after(JOIN_AGAIN_AFTER, SimEvent::JoinAgain(id));
        }
    }

    fn pick_node_to_join(&mut self, site: Site) -> Option<Arc<Member>> {
        let now = self.now();
        let answers =
            |daemon: &Daemon| self.topology.connects(now, site, daemon.site) && !daemon.wake_timer.is_paused(now);
        let members = self.daemons.values().filter(|daemon| daemon.joined && !daemon.is_draining() && answers(daemon));
        self.rng.pick(&members.map(|daemon| daemon.member.clone()).collect::<Vec<_>>())
    }

    fn describe_node(&mut self, site: Site) -> Member {
        // The id is unique, short enough to read in a trace, and not in the order in which nodes start.
        let random = u64::from(self.rng.within(0..16)) << 8 | self.oracle.nodes().count() as u64;
        let cpus = self.rng.within(0..self.plan.most_cpus) + 1;
        let zone = self.topology.machine(site).checked_rem(self.plan.zones);
        Member {
            id: NodeId::new(self.topology.machine(site), random).in_zone(zone.map(|nth| Zone::named(&nth.to_string()))),
            host: format!("machine{}", self.topology.machine(site)),
            port: site.0,
            http_port: 0,
            pid: 0,
            resources: Resources::from_amounts([
                (CPU, cpus.into()),
                (ACTOR_RESOURCE, 1000.0),
                (GPU, if self.plan.features.groups { 2.0 } else { 0.0 }),
            ]),
            store_bytes: self.plan.store_bytes,
            labels: Default::default(),
            python: None,
            hash_seed: 0,
            loopback: None,
        }
    }

    /// Puts an event in a node's inbox, and wakes the node soon.
    pub(super) fn tell(&mut self, node: NodeId, event: Event) {
        if let Some(daemon) = self.daemons.get_mut(&node) {
            daemon.inbox.push_back(event);
            let soon = self.now() + self.reaction_time();
            self.wake_node(node, soon);
        }
    }

    /// Hands a node an event that the node only notes until its next tick. Unlike `tell`, this draws no random number.
    pub(super) fn tell_at_once(&mut self, node: NodeId, event: Event) {
        self.note(format_args!("{node:?} <- {event:?}"));
        let daemon = self.daemons.get_mut(&node).expect("it has just answered");
        daemon.node.handle(self.event_queue.now() + self.topology.uptime(daemon.site), event);
    }

    pub(super) fn wake_node(&mut self, node: NodeId, time: Time) {
        if let Some(time) =
            self.daemons.get_mut(&node).and_then(|daemon| daemon.wake_timer.set(daemon.next_chance_to_run(time)))
        {
            self.event_queue.at(time, SimEvent::NodeTurn(node));
        }
    }

    pub(super) fn is_paused(&self, node: NodeId) -> bool {
        self.daemons[&node].wake_timer.is_paused(self.now())
    }

    /// Runs one turn of a node's event loop: it hands the node some of its events, polls it, and carries out its
    /// effects.
    pub(super) fn node_turn(&mut self, id: NodeId) {
        let now = self.now();
        let Some(daemon) = self.daemons.get_mut(&id) else { return };
        if !daemon.wake_timer.fires(now) {
            return;
        }
        let local = now + self.topology.uptime(daemon.site);
        let batch = Self::draw_batch(&mut self.rng, daemon.inbox.len());
        let to_corrupt_before = daemon.replicas_to_corrupt;
        for mut event in daemon.inbox.drain(..batch) {
            if daemon.replicas_to_corrupt > 0
                && let Some(corrupted) = corrupt_pushed_replica(&mut event, &mut self.rng)
            {
                if let Corrupted::Replica(attempt_id, indices) = corrupted {
                    self.oracle.pushed_replica_was_corrupted(attempt_id, indices);
                }
                daemon.replicas_to_corrupt -= 1;
            }
            self.trace.note(now, format_args!("{id:?} <- {event:?}"));
            if let Event::LeaveWithin(notice) = event {
                daemon.deadline = daemon.deadline.into_iter().chain([now + notice.max(TICK)]).min();
            }
            daemon.node.handle(local, event);
        }
        let mut effects = Vec::new();
        let rest = daemon.node.poll(local, &mut effects) - local;
        daemon.polls += 1;
        if self.plan.features.groups {
            self.oracle.check_bundles(id, daemon.node.bundles().map(|(bundle, until)| (bundle, until - local)));
        }
        daemon.late_turns += u32::from(daemon.deadline.is_some_and(|deadline| now > deadline) && !rest.is_zero());
        assert!(daemon.late_turns <= 1, "a node stayed beyond its deadline: {id:?}");
        if daemon.polls.is_multiple_of(CHECK_INVARIANTS_EVERY) {
            daemon.node.check_invariants();
        }
        let rest = if daemon.inbox.is_empty() { rest } else { Duration::ZERO } + self.reaction_time();
        if self.daemons[&id].replicas_to_corrupt < to_corrupt_before {
            self.observe();
        }
        self.wake_node(id, now + rest);
        effects.into_iter().for_each(|effect| self.apply_node_effect(id, effect));
    }

    fn apply_node_effect(&mut self, id: NodeId, effect: Effect) {
        if !matches!(effect, Effect::Send { .. }) {
            self.note(format_args!("{id:?} -> {effect:?}"));
        }
        let Some(daemon) = self.daemons.get_mut(&id) else { return };
        match effect {
            Effect::Send { link, frame } => self.send(id.into(), link, frame),
            Effect::Forget(peer) | Effect::Disconnect(peer) => {
                if matches!(effect, Effect::Forget(_)) {
                    daemon.forgotten.insert(peer);
                    self.oracle.check_dead(peer.into());
                }
                for wire in self.links.wires_from(id.into()).into_iter().filter(|wire| wire.to == peer.into()) {
                    self.links.disconnect(wire);
                }
            }
            Effect::Watch(members) => daemon.watched = members.iter().map(|member| member.id).collect(),
            Effect::StallNotices(notices) => daemon.stall_notices = notices,
            Effect::TestSpeed { .. } if self.event_queue.now() < daemon.slow_until => {
                let result = Event::SpeedMeasured { speed: Speed::percent(10), burned: SPEED_TEST_LASTS / 10 };
                self.event_queue.after(SPEED_TEST_LASTS, SimEvent::Tell(id, result));
            }
            Effect::TestSpeed { enough } => {
                self.tell_at_once(id, Event::SpeedMeasured { speed: enough, burned: Duration::ZERO });
            }
            Effect::StartWorker { worker, .. } => self.start_worker(worker),
            Effect::KillWorker(worker) => self.event_queue.after(self.rng.micros(50..5_000), SimEvent::Kill(worker)),
            Effect::Io { id: job_id, job } => {
                self.event_queue.after(self.rng.micros(20..20_000), SimEvent::DoIo(id, job_id, job));
            }
            Effect::Delete(file) => daemon.disk.delete(file),
            Effect::Job { .. } | Effect::Metrics { .. } | Effect::ConfirmJobRecords | Effect::JobHistory { .. } => {}
            Effect::EndSubmittedJobs => self.oracle.stopped_work(id.into()),
            Effect::Joined => {
                daemon.joined = true;
                self.oracle.joined(id);
            }
            Effect::Left => {
                // A deadline excuses only what the node says that it has left undone.
                let is_cut_short = daemon.deadline.is_some() && !daemon.node.report().member_state.has_drained();
                let end = if daemon.told_to_leave || is_cut_short { End::Fault } else { End::Requested };
                self.end_node(id, end);
            }
        }
    }

    pub(super) fn heartbeat(&mut self, id: NodeId) {
        let now = self.now();
        let Some(daemon) = self.daemons.get(&id) else { return };
        self.event_queue.after(HEARTBEAT_INTERVAL, SimEvent::Heartbeat(id));
        if daemon.wake_timer.is_paused(now) {
            return;
        }
        let (here, mut answered) = (daemon.site, daemon.watched.clone());
        answered.retain(|peer| {
            let running = self.daemons.get(peer).filter(|peer| !peer.wake_timer.is_paused(now)).map(|peer| peer.site);
            running.is_some_and(|there| self.passes_datagram(here, there) && self.passes_datagram(there, here))
        });
        self.send_stall_notices(id);
        if !answered.is_empty() {
            let round_trip = self.rng.micros(20..2 * self.plan.slowest_hop_micros);
            let answered = answered.into_iter().map(|node| (node, round_trip)).collect();
            self.event_queue.after(round_trip, SimEvent::Tell(id, Event::Heartbeats(answered)));
        }
    }

    pub(super) fn do_io(&mut self, node: NodeId, id: IoJobId, job: IoJob) {
        let now = self.now();
        let Some(Daemon { disk, .. }) = self.daemons.get_mut(&node) else { return };
        if now < disk.stalled_until && Disk::is_touched_by(&job) {
            return self.event_queue.at(disk.stalled_until, SimEvent::DoIo(node, id, job));
        }
        if let Some(what) = disk.use_of_runs(&job) {
            self.trace.note(now, format_args!("{node:?} {what}"));
        }
        let (finds_damage, failing) = (disk.finds_damage(&job), disk.failing_files(now));
        let (results, size) = (disk.perform(now, job), disk.size_if_full(now));
        // A store drops a damaged replica at once, so the oracle might otherwise never see why the replica has gone.
        if finds_damage {
            self.observe();
        }
        size.into_iter().for_each(|bytes| self.tell(node, Event::DiskMeasured(bytes)));
        failing.into_iter().for_each(|files| self.tell(node, Event::FilesFailing(files)));
        self.tell(node, Event::IoDone { id, results });
    }

    /// Ends a node and its workers, and inspects the stores before and after. The node's drivers live on.
    pub(super) fn end_node(&mut self, id: NodeId, end: End) {
        self.observe();
        self.remove_node(id, end);
        self.observe();
    }

    /// Ends a node without inspecting the stores, so that the oracle can see several nodes end at the same moment.
    pub(super) fn remove_node(&mut self, id: NodeId, end: End) {
        self.note(format_args!("{id:?} ends: {end:?}"));
        self.daemons.remove(&id);
        self.oracle.ended(id.into(), end);
        let at_home = |owner: &OwnerId| owner.home == id && !owner.is_driver();
        for worker in self.processes.keys().copied().filter(at_home).collect::<Vec<_>>() {
            self.remove_process(worker, end);
        }
        self.hang_up(Endpoint::Node(id));
    }
}
