//! Runs the real [`Arbiter`](treadle_core::job_starts::Arbiter)s of a small cluster, while clients submit a few ids through any
//! node. Nodes are killed, paused, cut off, drained, added and restarted, and so is the whole cluster. Messages overtake each
//! other, disks stall, and a crash loses what its disk had not yet saved. A *mute* machine passes only heartbeats.
//!
//! The membership is a model: a node lists another as silent after 15 s, not at all a minute later, and as dead once it can reach that node's machine.

mod node;
mod oracle;

use std::time::Duration;
use std::{fmt, mem};

use treadle_core::job_starts::{
    Effect, Fact, LatestLife, Message, News, Outcome, Purpose, Refusal, Request, Subject, Submitter,
};
use treadle_core::protocol::ids::{JobId, NodeId, OwnerId};
use treadle_core::protocol::member::MemberStatus;
use treadle_core::protocol::time::Time;
use treadle_core::protocol::timing::GIVE_UP_AFTER;

use self::node::{Command, Node};
use self::oracle::Oracle;
pub use self::oracle::StartStats;
use crate::event_queue::EventQueue;
use crate::rng::Rng;

const TICK: Duration = Duration::from_millis(250);
const FAULTS_LAST: Duration = Duration::from_secs(400);
const FORGET_ABSENT_AFTER: Duration = Duration::from_secs(200);
const TIME_TO_FINISH: Duration = Duration::from_secs(400);
/// A runner ends its command within this time of its node's death.
const GRACE: Duration = Duration::from_secs(3);
const MOST_WORKERS: usize = 8;
const MOST_MACHINES: usize = 9;

enum Happening {
    Tick,
    Fault,
    Submit,
    Deliver { from: usize, to: usize, message: Message },
    Saved { node: usize, facts: Vec<Fact>, serial: u64 },
    ReadDisk(usize),
    Staged(usize, JobId),
}

#[derive(Default)]
struct Machine {
    disk: Vec<Fact>,
    disk_is_free_at: Time,
    is_cut_off: bool,
    is_mute: bool,
}

struct World {
    rng: Rng,
    queue: EventQueue<Happening>,
    machines: Vec<Machine>,
    /// A node's id is its place here.
    nodes: Vec<Node>,
    /// What waits for a pause or a partition to end.
    held: Vec<Happening>,
    /// Ids are submitted from a window that moves on as they succeed.
    ids: u64,
    oracle: Oracle,
    is_traced: bool,
    is_as_if_large: bool,
}

/// Panics if a promise is broken.
pub fn job_starts(seed: u64, is_traced: bool) -> StartStats {
    let (machines, nodes, held, oracle) = Default::default();
    let is_as_if_large = seed.is_multiple_of(3);
    let mut world = World {
        rng: Rng::new(seed),
        queue: EventQueue::new(),
        machines,
        nodes,
        held,
        ids: 3,
        oracle,
        is_traced,
        is_as_if_large,
    };
    for _ in 0..world.rng.within(1..7) {
        world.add_machine();
    }
    [Happening::Tick, Happening::Submit].into_iter().for_each(|first| world.queue.after(TICK, first));
    let quiet = world.rng.millis(1000..30_000);
    world.queue.after(quiet, Happening::Fault);
    while world.has_faults() || world.unfinished_ids().next().is_some() {
        assert!(
            world.now() < Time(0) + FAULTS_LAST + TIME_TO_FINISH,
            "an id has not succeeded long after the last fault"
        );
        let happening = world.queue.advance().expect("the ticks go on");
        world.take(happening);
    }
    StartStats {
        needed_forgetting: usize::from(world.now() > Time(0) + FAULTS_LAST + FORGET_ABSENT_AFTER),
        ..world.oracle.stats
    }
}

fn place_of(node: NodeId) -> usize {
    node.bits() as usize
}

impl World {
    fn now(&self) -> Time {
        self.queue.now()
    }

    fn trace(&self, what: fmt::Arguments) {
        if self.is_traced {
            println!("{:8.3} {what}", self.now().0 as f64 / 1e6);
        }
    }

    fn has_faults(&self) -> bool {
        self.now() < Time(0) + FAULTS_LAST
    }

    fn unfinished_ids(&self) -> impl Iterator<Item = Subject> {
        (0..self.ids).map(Subject::Id).filter(|&id| !self.oracle.has_succeeded(id))
    }

    fn living(&self) -> Vec<usize> {
        (0..self.nodes.len()).filter(|&node| self.nodes[node].is_alive).collect()
    }

    fn running(&self) -> Vec<usize> {
        self.living().into_iter().filter(|&node| self.nodes[node].is_running(self.now())).collect()
    }

    fn are_connected(&self, one: usize, other: usize) -> bool {
        self.machines[self.nodes[one].machine].is_cut_off == self.machines[self.nodes[other].machine].is_cut_off
    }

    fn passes_messages(&self, one: usize, other: usize) -> bool {
        self.are_connected(one, other)
            && [one, other].iter().all(|&it| one == other || !self.machines[self.nodes[it].machine].is_mute)
    }

    fn take(&mut self, happening: Happening) {
        let now = self.now();
        let (node, sender) = match &happening {
            Happening::Tick => return self.tick(),
            Happening::Fault => {
                self.inject_fault();
                let state = |node: usize| {
                    let Node { id, machine, paused_until, is_draining, .. } = self.nodes[node];
                    let Machine { is_cut_off, is_mute, .. } = self.machines[machine];
                    (id, machine, is_cut_off, is_mute, is_draining, paused_until - now)
                };
                let states = Vec::from_iter(self.living().into_iter().map(state));
                return self.trace(format_args!("node, machine, cut off, mute, draining, pause: {states:?}"));
            }
            Happening::Submit => return self.submit(),
            &Happening::Deliver { from, to, .. } => (to, from),
            &(Happening::Saved { node, .. } | Happening::ReadDisk(node) | Happening::Staged(node, _)) => (node, node),
        };
        if !self.nodes[node].is_alive || (!self.nodes[sender].is_alive && self.rng.one_in(2)) {
            return;
        } else if !self.nodes[node].is_running(now) || !self.passes_messages(node, sender) {
            return self.held.push(happening);
        }
        let machine = self.nodes[node].machine;
        let has_left_lock = |it: &&Node| it.machine == machine && !it.is_alive && it.has_saved;
        let ended = Vec::from_iter(self.nodes.iter().filter(has_left_lock).map(|it| it.id));
        self.nodes[node].has_saved |= matches!(happening, Happening::Saved { .. });
        let (sender, arbiter, disk) =
            (self.nodes[sender].id, &mut self.nodes[node].arbiter, &mut self.machines[machine].disk);
        match happening {
            Happening::Deliver { message, .. } => arbiter.handle(now, sender, message),
            Happening::Saved { facts, serial, .. } => {
                disk.extend(facts);
                arbiter.on_saved(serial);
            }
            Happening::ReadDisk(_) => {
                arbiter.add_facts(disk.iter().cloned());
                arbiter.see_off(ended);
                arbiter.on_disk_read();
            }
            Happening::Staged(_, life) => arbiter.on_staged(now, life),
            Happening::Tick | Happening::Fault | Happening::Submit => unreachable!("these are for no node"),
        }
        self.poll(node);
    }

    fn tick(&mut self) {
        let (now, was_held) = (self.now(), mem::take(&mut self.held));
        self.queue.after(TICK, Happening::Tick);
        for node in self.running() {
            self.gossip(node);
            self.run_commands(node);
            self.start_workers(node);
            self.nodes[node].do_duties(now);
            self.poll(node);
            let it = &mut self.nodes[node];
            if it.is_draining && it.commands.values().all(|command| command.has_exited) && it.arbiter.may_leave() {
                it.has_drained = true;
                self.kill(node);
            }
        }
        was_held.into_iter().for_each(|happening| self.take(happening));
    }

    fn gossip(&mut self, node: usize) {
        let (now, mut view) = (self.now(), self.nodes[node].view.clone());
        let woke_at = self.nodes[node].paused_until;
        for other in self.running().into_iter().filter(|&other| self.are_connected(node, other)) {
            for (&id, &listing) in &self.nodes[other].view {
                let known = view.entry(id).or_insert(listing);
                *known = if listing.0 == MemberStatus::Dead { listing } else { *known };
            }
            let status = if self.nodes[other].is_draining { MemberStatus::Draining } else { MemberStatus::Alive };
            view.insert(self.nodes[other].id, (status, now));
        }
        for (&id, (status, heard_at)) in view.iter_mut().filter(|(_, (status, _))| *status != MemberStatus::Dead) {
            if !self.nodes[place_of(id)].is_alive && self.are_connected(node, place_of(id)) {
                *status = MemberStatus::Dead;
            } else if now - woke_at.max(*heard_at) >= GIVE_UP_AFTER {
                *status = MemberStatus::Silent;
            }
        }
        let has_drained = |id: &NodeId| self.nodes[place_of(*id)].has_drained && view[id].0 == MemberStatus::Dead;
        let drained = Vec::from_iter(view.keys().copied().filter(has_drained));
        self.nodes[node].view = view;
        self.nodes[node].observe(now, |id| drained.contains(&id));
    }

    fn run_commands(&mut self, node: usize) {
        let (now, Node { commands, arbiter, is_draining, .. }) = (self.queue.now(), &mut self.nodes[node]);
        for (&life, command) in commands.iter_mut().filter(|(_, command)| !command.has_exited) {
            if arbiter.is_stopped(command.job) {
                command.outcome = Outcome::Stopped;
            } else if *is_draining {
                command.outcome = Outcome::Lost;
            } else if now < command.is_done_at || now >= command.lease_ends_at {
                continue;
            }
            command.has_exited = true;
            self.oracle.on_exited(now, life, command.outcome);
            arbiter.end(now, life, command.outcome);
        }
    }

    /// Tasks may have waited anywhere on their way, so a worker may be started for a life that is long over.
    fn start_workers(&mut self, node: usize) {
        let lives = Vec::from_iter(self.nodes.iter().flat_map(|it| it.commands.keys().copied()));
        if let Some(life) = self.rng.pick(&lives).filter(|_| self.rng.one_in(10)) {
            let it = &mut self.nodes[node];
            let worker = OwnerId::worker(it.id, it.new_id().driver.number);
            it.arbiter.add_worker(worker, life);
            it.workers.push_back((worker, life));
            if let Some((oldest, _)) = (it.workers.len() > MOST_WORKERS).then(|| it.workers.pop_front()).flatten() {
                it.arbiter.remove_worker(oldest);
                self.oracle.on_worker_ended(oldest);
            }
        }
    }

    fn poll(&mut self, node: usize) {
        let now = self.now();
        for effect in self.nodes[node].arbiter.poll(now) {
            match effect {
                Effect::Send(to, message) => {
                    let longest = self.rng.of([2_000, 2_000, 2_000, 100_000, 1_500_000]);
                    let delay = self.rng.micros(100..longest);
                    self.queue.after(delay, Happening::Deliver { from: node, to: place_of(to), message });
                }
                Effect::Save(facts, serial) => {
                    let machine = &mut self.machines[self.nodes[node].machine];
                    machine.disk_is_free_at = machine.disk_is_free_at.max(now) + self.rng.millis(1..200);
                    self.queue.at(machine.disk_is_free_at, Happening::Saved { node, facts, serial });
                }
                Effect::Tell(life, news) => self.tell(node, life, news),
                Effect::Permit(worker, until) => {
                    let life = self.nodes[node].workers.iter().find(|it| it.0 == worker).expect("it was added").1;
                    self.oracle.on_permit(now, worker, life, until);
                }
                Effect::Stop(_) => {}
            }
        }
    }

    fn tell(&mut self, node: usize, life: JobId, news: News) {
        let now = self.now();
        self.trace(format_args!("{:?}: {news:?}", life.driver));
        match news {
            News::Stage { .. } => return self.queue.after(self.rng.millis(1..3000), Happening::Staged(node, life)),
            News::Begin(own, until) => self.begin(node, own, until),
            News::Taken(earlier) if earlier.outcome == Some(Outcome::Succeeded) => {
                self.oracle.on_reported(earlier.life, Outcome::Succeeded);
            }
            News::Refused(Refusal::Absent(_)) => self.oracle.stats.refused_for_absence += 1,
            News::Taken(_) | News::Refused(_) => {}
            News::Extended(until) => {
                self.nodes[node].commands.entry(life).and_modify(|command| command.lease_ends_at = until);
                self.oracle.on_extended(now, life, until);
            }
            News::Replaced => {
                self.nodes[node].commands.remove(&life);
                self.oracle.on_exited(now, life, Outcome::Lost);
                self.oracle.stats.replaced += 1;
            }
            News::Confirmed => {
                let outcome = self.nodes[node].commands.remove(&life).expect("it has begun").outcome;
                if matches!(outcome, Outcome::Succeeded | Outcome::Failed) {
                    self.oracle.on_reported(life, outcome);
                }
            }
        }
        self.nodes[node].claims.remove(&life);
    }

    fn begin(&mut self, node: usize, own: LatestLife, lease_ends_at: Time) {
        self.oracle.on_begun(self.now(), &own, lease_ends_at);
        let outcome = if self.has_faults() && self.rng.one_in(3) { Outcome::Failed } else { Outcome::Succeeded };
        let is_done_at = self.now() + self.rng.millis(2000..80_000) / if self.rng.one_in(4) { 100 } else { 1 };
        let command = Command { job: own.job, lease_ends_at, is_done_at, outcome, has_exited: false };
        let request = Request { purpose: Purpose::Retry, ..self.nodes[node].claims[&own.life] };
        self.nodes[node].commands.insert(own.life, command);
        self.nodes[node].retire(own.job);
        let others = self.running().into_iter().filter(|&it| it != node && self.passes_messages(node, it));
        for standby in Vec::from_iter(others.take(if own.retries_left > 0 { 3 } else { 0 })) {
            let standby = &mut self.nodes[standby];
            standby.arbiter.add_facts([Fact::Life(own.clone())]);
            standby.arbiter.set_standing_by(own.job, true);
            standby.standing_by.insert(own.job, request);
        }
    }

    fn submit(&mut self) {
        self.queue.after(self.rng.millis(500..8000), Happening::Submit);
        self.ids += u64::from(self.has_faults() && self.unfinished_ids().count() < 3);
        let (now, unfinished) = (self.now(), Vec::from_iter(self.unfinished_ids()));
        let any = Subject::Id(self.rng.within(0..self.ids as u32).into());
        let id = self.rng.pick(&unfinished).filter(|_| !self.rng.one_in(3)).unwrap_or(any);
        for node in self.rng.some(self.running(), 3) {
            let (job, retries) = (self.nodes[node].new_id(), self.rng.of([0, 1, 5]));
            let is_subject_new = retries > 0 && self.rng.one_in(6);
            let subject = if is_subject_new { Subject::Job(job) } else { id };
            let (submitter, purpose) = (Submitter::new("user", &[]), Purpose::Submit { retries, is_subject_new });
            self.nodes[node].claim(now, Request { subject, job, submitter, purpose });
            self.poll(node);
        }
    }

    fn inject_fault(&mut self) {
        let gap = if self.rng.one_in(3) { self.rng.millis(1..3000) } else { self.rng.millis(8000..40_000) };
        self.queue.after(if self.has_faults() { gap } else { TICK }, Happening::Fault);
        let (now, victim) = (self.now(), self.rng.pick(&self.running()));
        let is_idle = |machine: &usize| self.nodes.iter().all(|it| it.machine != *machine || !it.is_alive);
        let idle = Vec::from_iter((0..self.machines.len()).filter(is_idle));
        let is_cut = self.machines.iter().any(|machine| machine.is_cut_off);
        match (if self.has_faults() { self.rng.within(0..17) } else { u32::MAX }, victim) {
            (0, Some(victim)) => self.kill(victim),
            (1, _) => self.rng.some(self.living(), 3).into_iter().for_each(|victim| self.kill(victim)),
            (2, _) => self.living().into_iter().for_each(|victim| self.kill(victim)),
            (3 | 4, Some(victim)) => self.nodes[victim].paused_until = now + self.rng.millis(4000..60_000),
            (5, Some(victim)) => self.nodes[victim].is_draining = true,
            (6, Some(node)) => {
                let id = Subject::Id(self.rng.within(0..self.ids as u32).into());
                let stop = self.nodes[node].arbiter.latest(id).map(|latest| Fact::Stopped(latest.job));
                self.nodes[node].arbiter.add_facts(stop);
            }
            (7 | 8, _) if !is_cut => {
                self.machines.iter_mut().for_each(|machine| machine.is_cut_off = self.rng.one_in(3));
            }
            (7 | 8, _) => self.machines.iter_mut().for_each(|machine| machine.is_cut_off = false),
            (9, Some(_)) => (0..self.rng.within(1..4)).for_each(|_| self.add_machine()),
            (10, _) if !self.machines.iter().any(|machine| machine.is_mute) => {
                self.machines.iter_mut().for_each(|machine| machine.is_mute = self.rng.one_in(3));
            }
            (10 | 11, _) => self.machines.iter_mut().for_each(|machine| machine.is_mute = false),
            (12, _) => self
                .machines
                .iter_mut()
                .for_each(|it| it.disk_is_free_at = it.disk_is_free_at.max(now + self.rng.millis(20_000..60_000))),
            (u32::MAX, _) => {
                self.machines.iter_mut().for_each(|machine| (machine.is_cut_off, machine.is_mute) = (false, false));
                self.nodes.iter_mut().for_each(|node| node.is_draining = false);
                idle.into_iter().for_each(|machine| _ = self.start_node(machine));
                // A node that died before it had saved anything has left no sign that its disk is back.
                if let Some(node) = victim.filter(|_| now > Time(0) + FAULTS_LAST + FORGET_ABSENT_AFTER) {
                    let awaited = self.nodes[node].arbiter.awaited();
                    let has_saved = |id: &NodeId| self.nodes.get(place_of(*id)).is_some_and(|it| it.has_saved);
                    assert!(!awaited.iter().any(has_saved), "a node is awaited although its disk is back");
                    self.nodes[node].arbiter.see_off(awaited);
                }
            }
            _ => self.rng.some(idle, 9).into_iter().for_each(|machine| _ = self.start_node(machine)),
        }
    }

    fn kill(&mut self, node: usize) {
        self.trace(format_args!("{:?} ends", self.nodes[node].id));
        self.nodes[node].is_alive = false;
        self.nodes[node].workers.iter().for_each(|&(worker, _)| self.oracle.on_worker_ended(worker));
        for life in mem::take(&mut self.nodes[node].commands).into_keys() {
            self.oracle.on_exited(self.queue.now() + GRACE, life, Outcome::Lost);
        }
    }

    fn add_machine(&mut self) {
        let is_cut_off = self.machines.iter().any(|machine| machine.is_cut_off) && self.rng.one_in(2);
        if self.machines.len() < MOST_MACHINES {
            self.machines.push(Machine { is_cut_off, ..Machine::default() });
            if !self.start_node(self.machines.len() - 1) {
                self.machines.pop();
            }
        }
    }

    /// A node founds the cluster if no other lives, and otherwise starts only if it can join.
    fn start_node(&mut self, machine: usize) -> bool {
        let (now, place) = (self.now(), self.nodes.len());
        let is_near =
            |node: &usize| self.machines[self.nodes[*node].machine].is_cut_off == self.machines[machine].is_cut_off;
        let is_heard =
            |node: &usize| !self.machines[self.nodes[*node].machine].is_mute && !self.machines[machine].is_mute;
        let seeds = Vec::from_iter(self.running().into_iter().filter(is_near).filter(is_heard));
        let seed = self.rng.pick(&seeds);
        let is_new_cluster = self.machines[machine].disk.is_empty() && !self.nodes.is_empty();
        if seed.is_none() && (!self.living().is_empty() || is_new_cluster) {
            return false;
        }
        // A machine may come back under another address.
        let address = format!("machine-{machine}:{}", self.rng.of([0, 0, place]));
        let mut node = Node::new(NodeId::from_bits(place as u64), machine, address);
        if self.is_as_if_large {
            node.arbiter = node.arbiter.as_if_among_many();
        }
        if let Some(seed) = seed {
            node.arbiter.take_briefing(now, self.nodes[seed].arbiter.briefing(now));
            node.view.extend(self.nodes[seed].view.clone());
        }
        self.nodes.push(node);
        self.queue.after(self.rng.millis(1..3000), Happening::ReadDisk(place));
        self.gossip(place);
        true
    }
}
