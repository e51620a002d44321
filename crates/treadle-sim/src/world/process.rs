//! Simulates the process around an `Owner`. It is a driver or a worker, with a program on one side and a link to its
//! node on the other.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use treadle_core::node::Event;
use treadle_core::owner::{Effect, Owner, Permit, Status};
use treadle_core::protocol::failure::{Failure, Loss};
use treadle_core::protocol::frame::Frame;
use treadle_core::protocol::ids::{Endpoint, JobId, NodeId, OwnerId};
use treadle_core::protocol::job::JobOrigin;
use treadle_core::protocol::link_quality::{DriverLinkSample, Segments};
use treadle_core::protocol::member::{Isolation, Member};
use treadle_core::protocol::task::Job;
use treadle_core::protocol::time::Time;
use treadle_core::protocol::timing::{HEARTBEAT_INTERVAL, LINK_SAMPLE_PERIOD};

use super::inspection::{asks_for_room, room_verdicts};
use super::links::Wire;
use super::topology::Drops;
use super::{CHECK_INVARIANTS_EVERY, SimEvent, Site, World};
use crate::event_queue::WakeTimer;
use crate::oracle::{End, Outage};
use crate::python::{Context, Interpreter};

/// How long a driver waits before its first step. The real `init` returns once the driver has the membership.
const INIT_TAKES: Duration = Duration::from_millis(1500);

#[derive(Debug)]
pub struct Process {
    pub owner: Owner,
    permit: Permit,
    pub python: Interpreter,
    pub site: Site,
    pub wake_timer: WakeTimer,
    inbox: VecDeque<Frame>,
    moves: u32,
    polls: u64,
    /// When a frame last reached this process. The process knows of no node that started later.
    heard_at: Time,
    link_sampled_at: Time,
    /// A driver can make no new link before this time.
    pub offline_until: Time,
}

impl World {
    pub(super) fn start_driver(&mut self, nth: u32) {
        let members: Vec<_> = self.daemons.values().map(|daemon| daemon.member.clone()).collect();
        let member = self.rng.pick(&members).expect("the cluster has formed");
        let id = OwnerId::driver(member.id, nth);
        let remote = !self.plan.loopback && self.rng.one_in(self.plan.remote_one_in);
        let site = if remote { self.topology.add_site() } else { self.daemons[&member.id].site };
        // These follow from the node that was drawn, so that they use up no random number.
        let variety = members.iter().position(|it| it.id == member.id).unwrap_or(0) + nth as usize;
        let priority = ["1", "0.01", "100"][variety % 3].parse().expect("the priority is in range");
        let origin =
            JobOrigin { user: (variety % 2).to_string(), priority, patience: self.plan.patience, ..Default::default() };
        let job = Job { id: JobId { driver: id }, origin, setup: Default::default() };
        let mut owner = Owner::driver(job, member, self.rng.bits(), self.now() + self.topology.uptime(site));
        owner.set_remote(remote);
        let python = Interpreter::driver(self.rng.of([1, 1, 2, 3]), self.plan.steps, self.now() + INIT_TAKES);
        self.oracle.born(id.into(), site);
        self.oracle.works_for(id, id);
        self.start_process(owner, python, site);
    }

    pub(super) fn start_worker(&mut self, worker: OwnerId) {
        self.oracle.born(worker.into(), self.daemons[&worker.home].site);
        let millis = if self.now() < self.slow_starts_until { 6_000..6_200 } else { 1..200 };
        self.event_queue.after(self.rng.millis(millis), SimEvent::Fork(worker));
    }

    /// Starts a worker that a node has asked for, unless a fault makes the start fail.
    pub(super) fn fork(&mut self, worker: OwnerId) {
        let Some(daemon) = self.daemons.get(&worker.home) else { return };
        if std::mem::take(&mut self.next_fork_fails) {
            self.oracle.worker_crashed(worker.home);
            self.kill_on_request(worker);
        } else if self.oracle.is_alive(worker.into()) {
            let (site, local) = (daemon.site, self.now() + self.topology.uptime(daemon.site));
            let owner = Owner::worker(worker, daemon.member.clone(), self.rng.bits(), local);
            self.start_process(owner, Interpreter::default(), site);
        }
    }

    fn start_process(&mut self, mut owner: Owner, python: Interpreter, site: Site) {
        owner.set_scale(self.plan.scale);
        self.plan.small_memory.into_iter().for_each(|bytes| owner.set_memory(bytes));
        let id = owner.id();
        let process = Process {
            owner,
            permit: Permit::new(id),
            python,
            site,
            wake_timer: WakeTimer::default(),
            inbox: VecDeque::new(),
            moves: 0,
            polls: 0,
            heard_at: self.now(),
            link_sampled_at: Time(0),
            offline_until: Time(0),
        };
        self.processes.insert(id, process);
        self.links.connect(Wire::main(id, id.home));
        self.tell(id.home, Event::Attached { owner: id, moves: 0 });
        self.wake_owner_soon(id);
    }

    pub(super) fn deliver(&mut self, owner: OwnerId, from: Endpoint, frame: Frame) {
        if let Some(process) = self.processes.get_mut(&owner).filter(|process| from == process.owner.node().id.into()) {
            if matches!(frame, Frame::OwnerDied { owner: gone, .. } if gone == owner) {
                self.oracle.driver_told_job_ended(owner);
            }
            process.heard_at = self.event_queue.now();
            process.inbox.push_back(frame);
            self.wake_owner_soon(owner);
        }
    }

    pub(super) fn wake_owner_soon(&mut self, owner: OwnerId) {
        let soon = self.now() + self.reaction_time();
        self.wake_owner(owner, soon);
    }

    fn wake_owner(&mut self, owner: OwnerId, time: Time) {
        if let Some(time) = self.processes.get_mut(&owner).and_then(|process| process.wake_timer.set(time)) {
            self.event_queue.at(time, SimEvent::OwnerTurn(owner));
        }
    }

    /// Runs one turn of a process: it hands the owner some frames, runs the program, polls the owner, and carries out
    /// its effects.
    pub(super) fn owner_turn(&mut self, id: OwnerId) {
        let now = self.now();
        if !self.processes.get_mut(&id).is_some_and(|process| process.wake_timer.fires(now)) {
            return;
        }
        self.sample_lossy_link(id);
        let process = self.processes.get_mut(&id).expect("it is taking its turn");
        let Process { owner, permit, python, inbox, polls, .. } = process;
        let local = now + self.topology.uptime(process.site);
        let batch = Self::draw_batch(&mut self.rng, inbox.len());
        for frame in inbox.drain(..batch) {
            self.trace.note(now, format_args!("{id:?} <- {frame:?}"));
            let before: Option<BTreeSet<_>> = asks_for_room(&frame).then(|| owner.tasks_in_lineage().collect());
            room_verdicts(&frame, owner.node().id).for_each(|verdict| self.oracle.told_of_room(id, verdict));
            owner.handle(local, frame);
            if let Some(before) = before {
                self.oracle.dropped_for_room(before.difference(&owner.tasks_in_lineage().collect()).copied());
            }
        }
        let steps_before = self.oracle.stats.steps;
        let (oracle, rng, trace) = (&mut self.oracle, &mut self.rng, &mut self.trace);
        python.run(&mut Context { owner, permit, oracle, rng, trace, features: self.plan.features, now, local });

        let mut effects = Vec::new();
        let next_poll = owner.poll(local, &mut effects).map(|time| now + (time - local));
        *polls += 1;
        if polls.is_multiple_of(CHECK_INVARIANTS_EVERY) {
            owner.check_invariants();
        }
        let busy = !inbox.is_empty() || effects.iter().any(|effect| !matches!(effect, Effect::Send(_)));
        let next = [next_poll, python.next_due(), busy.then_some(now)].into_iter().flatten().min();
        let exits = python.has_left() && next_poll.is_none_or(|time| time > now);
        effects.into_iter().for_each(|effect| self.apply_owner_effect(id, effect));
        if self.oracle.has_errors_to_judge() {
            self.observe();
            self.oracle.judge_errors();
        }
        if exits {
            let is_abandoned = !id.is_driver() && self.daemons[&id.home].has_abandoned_workers();
            self.end_process(id, if is_abandoned { End::Fault } else { End::Requested });
        } else if let Some(next) = next {
            let next = next.max(now) + self.reaction_time();
            self.wake_owner(id, next);
        }
        self.check_owners_have_acknowledged();
        self.check_nothing_was_freed_early(id);
        if self.oracle.stats.steps > steps_before {
            self.maybe_schedule_fault();
        }
    }

    /// Tells a driver what its kernel would count, while its link loses packets at random.
    fn sample_lossy_link(&mut self, id: OwnerId) {
        let (now, process) = (self.now(), &self.processes[&id]);
        let (here, there) = (process.site, self.site_of(process.owner.node().id.into()));
        let drops = |from, to| self.topology.drops(Drops::RandomPackets, now, from, to);
        if here != there
            && now - process.link_sampled_at >= LINK_SAMPLE_PERIOD
            && (drops(here, there) || drops(there, here))
        {
            let sent = Segments { all: 3, after_a_loss: 1, round_trip: Duration::ZERO };
            let process = self.processes.get_mut(&id).expect("it was just seen");
            process.link_sampled_at = now;
            let sample = DriverLinkSample { period: LINK_SAMPLE_PERIOD, sent, ..DriverLinkSample::default() };
            process.owner.link_sampled(now + self.topology.uptime(here), sample);
        }
    }

    fn check_owners_have_acknowledged(&mut self) {
        for object in std::mem::take(&mut self.oracle.to_confirm) {
            let status = self.processes.get(&object.record.owner).map(|it| it.owner.status(object.record));
            assert!(status != Some(Status::Pending), "an object was used before its owner had it: {object:?}");
        }
    }

    fn check_nothing_was_freed_early(&mut self, borrower: OwnerId) {
        for object in std::mem::take(&mut self.oracle.just_released) {
            let owner_process = self.processes.get(&object.record.owner).filter(|it| it.owner.id() != borrower);
            if let Some(Status::Failed(failure)) = owner_process.map(|it| it.owner.status(object.record))
                && matches!(*failure, Failure::Lost { object: lost, cause: Loss::Freed } if lost.record == object.record)
            {
                self.oracle.check_may_have_been_freed(borrower, object);
            }
        }
    }

    fn apply_owner_effect(&mut self, id: OwnerId, effect: Effect) {
        if !matches!(effect, Effect::Send(_)) {
            self.note(format_args!("{id:?} -> {effect:?}"));
        }
        let now = self.now();
        let Process { owner, python, .. } = self.processes.get_mut(&id).expect("it is taking its turn");
        match effect {
            Effect::Send(frame) => {
                let node = owner.node().id;
                self.observe_messages(&frame);
                self.send(id.into(), node.into(), frame);
            }
            Effect::Wake(operation) => python.wake(operation),
            Effect::TaskArrived => python.task_arrived(),
            Effect::Interrupt(task) => {
                self.oracle.interrupting(task, id);
                python.interrupt(task);
            }
            Effect::InstallPackages(settings) => {
                let until = now + Duration::from_millis(self.rng.of([1, 50, 3_000]));
                self.oracle.active_until(until);
                python.install_packages(settings, until);
            }
            Effect::Warn(_) | Effect::LeftWork(..) | Effect::Stopped | Effect::CollectGarbage => {}
            Effect::CutShort(_) => owner.cut_short(None),
            Effect::LineageCut(tasks) => {
                self.observe();
                let store_budget = self.plan.small_memory.is_none().then_some(self.plan.store_bytes / 2);
                self.oracle.lineage_was_cut(id, &tasks, store_budget, self.processes[&id].python.held_objects());
            }
            Effect::Reattach(candidates, isolation) => self.reattach(id, candidates, isolation),
            Effect::TaskTaken { old, new } => self.oracle.transferred(old, new),
            Effect::WindDown => python.wind_down(),
            Effect::Halt => {
                python.halt();
                self.oracle.stopped_work(id.into());
            }
            Effect::Exit => python.exit(),
        }
    }

    fn reattach(&mut self, id: OwnerId, mut candidates: Vec<Arc<Member>>, isolation: Option<Isolation>) {
        let (now, site) = (self.now(), self.processes[&id].site);
        let owner = &self.processes[&id].owner;
        // As in the extension, a driver stays with a degraded node whose network it shares.
        if owner.node_is_only_degraded() && self.site_of(owner.node().id.into()) == site {
            return;
        }
        let is_forwarded = self.plan.forwarded && self.topology.listener(site).is_none();
        if is_forwarded {
            candidates = self.daemons.values().filter(|it| it.joined).map(|it| it.member.clone()).collect();
            let first = self.rng.index(candidates.len()).unwrap_or(0);
            candidates.rotate_left(first);
        }
        // A driver dials addresses, and takes whichever node answers.
        let answerer = |member: Arc<Member>| {
            let daemon = self.daemons.get(&self.topology.listener(self.site_of(member.id.into()))?)?;
            // The handshake of a driver takes full-size packets in both directions.
            let loses_large_packets = |from, to| self.topology.drops(Drops::LargePackets, now, from, to);
            let answers = !daemon.wake_timer.is_paused(now)
                && self.topology.connects(now, site, daemon.site)
                && !loses_large_packets(site, daemon.site)
                && !loses_large_packets(daemon.site, site);
            answers.then(|| daemon.member.clone())
        };
        let is_online = now >= self.processes[&id].offline_until;
        let accepts =
            |member: &Arc<Member>| isolation.is_none_or(|it| self.daemons[&member.id].node.is_better_off_than(it));
        // A forwarder does not try another node when the one that it has picked refuses the driver.
        let mut answering = candidates.into_iter().filter_map(answerer).take(if is_forwarded { 1 } else { usize::MAX });
        let Some(member) = answering.find(accepts).filter(|_| is_online) else {
            return self.start_node_at_known_address(id);
        };
        self.oracle.attached(id, member.id);
        let process = self.processes.get_mut(&id).expect("it is taking its turn");
        let new = member.id;
        process.inbox.clear();
        process.moves += 1;
        process.owner.reattached(now + self.topology.uptime(site), member);
        let attached = Event::Attached { owner: id, moves: process.moves };
        // The driver no longer reads its old link, but the node at the other end may be slow to find that out.
        self.links.disconnect(Wire::main(id, new));
        self.links.connect(Wire::main(id, new));
        self.tell(new, attached);
    }

    /// Starts a node at a driver's first address, as an operator would, if no node is left at any address that the
    /// driver knows. Until then the driver is offline, because it cannot dial an address that it has never heard of.
    fn start_node_at_known_address(&mut self, driver: OwnerId) {
        let heard_at = self.processes[&driver].heard_at;
        let is_known = |site| {
            self.oracle
                .nodes()
                .any(|node| self.site_of(node.into()) == site && self.oracle.could_hear_of(driver, node, heard_at))
        };
        if !self.daemons.values().any(|daemon| is_known(daemon.site)) {
            self.oracle.outage(Outage::DriverOffline(driver), HEARTBEAT_INTERVAL * 3);
            if self.oracle.time_since_faults_ended() > Duration::ZERO
                && self.daemons.values().any(|daemon| daemon.joined && !daemon.is_draining())
            {
                self.start_node(self.site_of(driver.home.into()));
            }
        }
    }

    pub(super) fn driver_lost_link(&mut self, driver: OwnerId, node: NodeId) {
        if let Some(process) = self.processes.get_mut(&driver).filter(|process| process.owner.node().id == node) {
            process.owner.link_broke();
            self.wake_owner_soon(driver);
        }
    }

    pub(super) fn kill_on_request(&mut self, worker: OwnerId) {
        if self.processes.contains_key(&worker) {
            let is_forced =
                self.oracle.hosts_a_killed_actor(worker) || self.oracle.may_be_killed_to_stop_a_task(worker);
            let end = if is_forced { End::Forced } else { End::Requested };
            self.end_process(worker, end);
        } else if self.oracle.is_alive(worker.into()) {
            self.oracle.ended(worker.into(), End::Requested);
            self.tell(worker.home, Event::Exited { owner: worker, reason: "killed as it started".to_owned() });
        }
    }

    pub(super) fn end_process(&mut self, id: OwnerId, end: End) {
        if end != End::Requested {
            self.observe();
        }
        self.remove_process(id, end);
    }

    pub(super) fn remove_process(&mut self, id: OwnerId, end: End) {
        self.note(format_args!("{id:?} ends: {end:?}"));
        self.processes.remove(&id).expect("only what lives can end");
        self.oracle.process_ended(id, end);
        self.hang_up(id.into());
    }
}
