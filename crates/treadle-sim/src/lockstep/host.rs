//! One host of a lockstep cluster: a node, the processes attached to it, and counts of what the node sends.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use treadle_core::node::{Effect, Event, Extent, IoError, IoJob, Node};
use treadle_core::owner::{self, Assignment, Ending, Owner};
use treadle_core::protocol::frame::Frame;
use treadle_core::protocol::ids::{Endpoint, JobId, NodeId, OwnerId};
use treadle_core::protocol::job::JobOrigin;
use treadle_core::protocol::member::Member;
use treadle_core::protocol::task::Job;
use treadle_core::protocol::time::Time;
use treadle_core::protocol::wire;

use super::shuffle;
use super::traffic::Traffic;

const TASK_TAKES: Duration = Duration::from_millis(10);

pub struct Host {
    pub node: Node,
    pub inbox: Vec<Event>,
    pub outbox: Vec<(NodeId, Frame)>,
    pub has_joined: bool,
    /// Until this time the host runs, but the frames to and from it are held back.
    pub unreachable_until: Time,
    pub watched: Vec<NodeId>,
    /// The nodes that this node has dialled, or that have dialled it.
    pub linked: BTreeSet<NodeId>,
    pub frames: usize,
    pub bytes: usize,
    pub heartbeats: usize,
    pub traffic: Traffic,
    /// Tasks take from one to four times this long, so that some nodes are idle while others still have a queue.
    pub task_takes: Duration,
    pub perform: fn(&Assignment) -> Ending,
    /// Whether the store may try to spill, which then fails.
    pub has_full_disk: bool,
    /// What the job of this host's driver is started with.
    pub origin: JobOrigin,
    /// How long a batch of replicas takes to verify, and how many replicas have been.
    pub verifying_takes: Duration,
    pub replicas_verified: usize,
    verifying: VecDeque<(Time, Event)>,
    member: Arc<Member>,
    wake_at: Time,
    processes: BTreeMap<OwnerId, Process>,
}

struct Process {
    owner: Owner,
    /// The task that the process is running, after the time at which the task will end.
    running: Option<(Time, Assignment)>,
}

impl Host {
    pub fn new(node: Node, member: Arc<Member>) -> Self {
        let (inbox, outbox, has_joined, unreachable_until, watched, linked, wake_at, processes) = Default::default();
        let (frames, bytes, heartbeats) = (0, 0, 0);
        Self {
            node,
            inbox,
            outbox,
            has_joined,
            unreachable_until,
            watched,
            linked,
            frames,
            bytes,
            heartbeats,
            traffic: Traffic::default(),
            task_takes: TASK_TAKES,
            perform: shuffle::perform,
            has_full_disk: false,
            origin: JobOrigin::default(),
            verifying_takes: Duration::ZERO,
            replicas_verified: 0,
            verifying: VecDeque::new(),
            member,
            wake_at,
            processes,
        }
    }

    /// Returns this host's driver, which is started on first use.
    pub fn driver(&mut self, now: Time) -> &mut Owner {
        let id = OwnerId::driver(self.member.id, 0);
        if !self.processes.contains_key(&id) {
            let job = Job { id: JobId { driver: id }, origin: self.origin.clone(), setup: Default::default() };
            self.attach(Owner::driver(job, self.member.clone(), 0, now));
        }
        &mut self.processes.get_mut(&id).expect("it has been started").owner
    }

    /// Returns a worker that is given no tasks, so that a test can act as one. The worker is started on first use.
    #[cfg(test)]
    pub fn worker(&mut self, now: Time) -> &mut Owner {
        let id = OwnerId::worker(self.member.id, 1000);
        if !self.processes.contains_key(&id) {
            self.attach(Owner::worker(id, self.member.clone(), 0, now));
        }
        &mut self.processes.get_mut(&id).expect("it has been started").owner
    }

    pub fn running_workers(&self) -> Vec<OwnerId> {
        self.processes.iter().filter(|(_, process)| process.running.is_some()).map(|(&id, _)| id).collect()
    }

    /// Returns the task that a worker is running, or can start at once. That task then runs until `finish` is called.
    pub fn task_of(&mut self, now: Time, worker: OwnerId) -> Option<&Assignment> {
        let Process { owner, running } = self.processes.get_mut(&worker)?;
        let task = running.take().map(|(_, task)| task).or_else(|| owner.next_task(now))?;
        Some(&running.insert((Time(u64::MAX), task)).1)
    }

    pub fn finish(&mut self, now: Time, worker: OwnerId, ending: Ending, took: Duration) {
        let Process { owner, running } = self.processes.get_mut(&worker).expect("no process ends here");
        owner.finish(now, running.take().expect("the worker is running a task").1.task, ending, took);
    }

    fn attach(&mut self, owner: Owner) {
        self.inbox.push(Event::Attached { owner: owner.id(), moves: 0 });
        self.processes.insert(owner.id(), Process { owner, running: None });
    }

    pub fn turn(&mut self, now: Time, count_bytes: bool) {
        for (&id, process) in &mut self.processes {
            self.inbox.extend(
                process.turn(now, self.task_takes, self.perform).map(|frame| Event::Frame { link: id.into(), frame }),
            );
        }
        while let Some((_, done)) = self.verifying.pop_front_if(|(ends, _)| *ends <= now) {
            self.inbox.push(done);
        }
        if self.inbox.is_empty() && now < self.wake_at {
            return;
        }
        self.inbox.drain(..).for_each(|event| self.node.handle(now, event));
        let mut effects = Vec::new();
        self.wake_at = self.node.poll(now, &mut effects);
        effects.into_iter().for_each(|effect| self.apply_effect(now, effect, count_bytes));
        self.traffic.add_turn(&self.outbox);
    }

    fn apply_effect(&mut self, now: Time, effect: Effect, count_bytes: bool) {
        match effect {
            Effect::Send { link: Endpoint::Node(to), frame } => {
                self.frames += 1;
                self.bytes += if count_bytes { wire::encode(&frame).head.len() } else { 0 };
                self.outbox.push((to, frame));
            }
            Effect::Send { link: Endpoint::Owner(to), frame } => {
                self.processes.get_mut(&to).expect("no process ends here").owner.handle(now, frame);
            }
            Effect::StartWorker { worker: id, .. } => self.attach(Owner::worker(id, self.member.clone(), 0, now)),
            Effect::Watch(members) => self.watched = members.iter().map(|member| member.id).collect(),
            Effect::TestSpeed { enough } => {
                self.inbox.push(Event::SpeedMeasured { speed: enough, burned: Duration::ZERO });
            }
            Effect::Io { id, job: IoJob::Verify(replicas) } => {
                let done = Event::IoDone { id, results: vec![Ok(Default::default()); replicas.len()] };
                self.verifying.push_back((now + self.verifying_takes, done));
                self.replicas_verified += replicas.len();
            }
            Effect::Io { id, job: IoJob::Pack(extents) } if self.has_full_disk => {
                let bytes = extents.iter().map(|it| if let Extent::Memory(bytes) = it { &bytes[..] } else { &[] });
                self.inbox.push(Event::IoDone { id, results: vec![Ok(Vec::from_iter(bytes).concat().into())] });
            }
            Effect::Io { id, job } if self.has_full_disk && job.is_write() => {
                self.inbox.push(Event::IoDone { id, results: vec![Err(IoError::Full)] });
            }
            Effect::Job { .. } | Effect::EndSubmittedJobs | Effect::ConfirmJobRecords | Effect::JobHistory { .. } => {}
            Effect::Joined => self.has_joined = true,
            Effect::Forget(node) => _ = self.linked.remove(&node),
            other => unreachable!("nothing exits, leaves or spills in a lockstep cluster: {other:?}"),
        }
    }
}

impl Process {
    fn turn(
        &mut self,
        now: Time,
        task_takes: Duration,
        perform: fn(&Assignment) -> Ending,
    ) -> impl Iterator<Item = Frame> + use<> {
        let takes = |task: &Assignment| task_takes * (1 + (task.task.serial * task.task.serial % 7 % 4) as u32);
        loop {
            self.running = self.running.take().or_else(|| self.owner.next_task(now).map(|it| (now + takes(&it), it)));
            let Some((_, task)) = self.running.take_if(|(ends, _)| *ends <= now) else { break };
            self.owner.finish(now, task.task, perform(&task), takes(&task));
        }
        let mut effects = Vec::new();
        while self.owner.poll(now, &mut effects).is_some_and(|again| again <= now) {}
        effects
            .into_iter()
            .filter_map(|effect| if let owner::Effect::Send(frame) = effect { Some(frame) } else { None })
    }
}
