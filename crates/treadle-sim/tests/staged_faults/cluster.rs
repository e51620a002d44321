//! A few nodes, each on its own machine, with one driver. The test plays the part of every process's Python code.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use treadle_core::node::{self, Event, Extent, FileId, IoError, IoJob, IoResult, Node};
use treadle_core::owner::{self, Answer, Ending, Output, Owner, Permit, Step, Submission, Target};
use treadle_core::protocol::failure::Failure;
use treadle_core::protocol::frame::{Frame, Lane, Packet};
use treadle_core::protocol::ids::{Endpoint, FunctionId, JobId, NodeId, ObjectId, OperationId, OwnerId, RecordId};
use treadle_core::protocol::job::JobOrigin;
use treadle_core::protocol::member::Member;
use treadle_core::protocol::message::{Message, NodeToNode, PushBody};
use treadle_core::protocol::piece;
use treadle_core::protocol::resources::{CPU, GPU, Resources};
use treadle_core::protocol::segment::Segment;
use treadle_core::protocol::task::{Function, Job, Kind, Returns, Strategy, Template};
use treadle_core::protocol::time::Time;
use treadle_core::protocol::timing::{HEARTBEAT_INTERVAL, PROMISED_LIMIT, TICK};

/// A value of this size is stored on nodes, and a smaller one is kept by its owner.
pub const LARGE: usize = 70 << 10;
pub const SMALL: usize = 1 << 10;
/// How many times frames are exchanged within one tick.
const HOPS_A_TICK: usize = 6;

pub fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

/// Decides, from its sender, its receiver and itself, whether a frame is lost.
type FrameFilter = Box<dyn Fn(Endpoint, Endpoint, &Frame) -> bool>;

pub struct Cluster {
    pub now: Time,
    pub driver: OwnerId,
    /// A node or process that is paused is not polled, and its frames wait for it.
    pub paused: BTreeSet<Endpoint>,
    pub loses: FrameFilter,
    /// Every frame arrives twice.
    pub repeats_frames: bool,
    /// The running task that submissions are made for.
    pub parent: Option<RecordId>,
    /// After this many more replicas have been pushed to any node, the next has a byte flipped on its way.
    pub damages_push_after: Option<usize>,
    pub node_with_full_disk: Option<NodeId>,
    /// This node's writes never end.
    pub node_with_stalled_disk: Option<NodeId>,
    /// This node's reads never end.
    pub node_with_stalled_reads: Option<NodeId>,
    /// Every disk gives back its files with a byte flipped.
    pub damages_files: bool,
    pub replicas_verified: usize,
    pub interrupts: Vec<(OwnerId, RecordId)>,
    halted: Vec<OwnerId>,
    /// How often the driver has asked to be moved to another node.
    pub requests_to_move: usize,
    /// Whether the driver then moves to the first node that takes it.
    pub driver_fails_over: bool,
    /// Whether nodes exchange heartbeats, which are lost wherever a `KeepAlive` frame would be.
    pub has_heartbeats: bool,
    heartbeat_targets: BTreeMap<NodeId, Vec<Arc<Member>>>,
    store_bytes: u64,
    /// The latest node of each machine, which may have died.
    members: Vec<Arc<Member>>,
    nodes: BTreeMap<NodeId, Node>,
    processes: BTreeMap<OwnerId, (Owner, Permit)>,
    frames: VecDeque<(Endpoint, Endpoint, Frame)>,
    links: BTreeSet<(NodeId, NodeId)>,
    files: BTreeMap<(NodeId, FileId), Bytes>,
    driver_moves: u32,
}

/// These methods start nodes and processes, and inject faults.
impl Cluster {
    pub fn start(nodes: usize) -> Self {
        Self::with_stores_of(nodes, 1 << 30)
    }

    pub fn with_stores_of(nodes: usize, store_bytes: u64) -> Self {
        Self::with_job(nodes, store_bytes, JobOrigin::default())
    }

    /// The driver is attached to the first node.
    pub fn with_job(nodes: usize, store_bytes: u64, origin: JobOrigin) -> Self {
        let mut cluster = Self {
            now: Time(0),
            driver: OwnerId::driver(NodeId::new(0, 0), 0),
            paused: BTreeSet::new(),
            loses: Box::new(|_, _, _| false),
            repeats_frames: false,
            parent: None,
            damages_push_after: None,
            node_with_full_disk: None,
            node_with_stalled_disk: None,
            node_with_stalled_reads: None,
            damages_files: false,
            replicas_verified: 0,
            interrupts: Vec::new(),
            halted: Vec::new(),
            requests_to_move: 0,
            driver_fails_over: false,
            has_heartbeats: false,
            heartbeat_targets: BTreeMap::new(),
            store_bytes,
            members: Vec::new(),
            nodes: BTreeMap::new(),
            processes: BTreeMap::new(),
            frames: VecDeque::new(),
            links: BTreeSet::new(),
            files: BTreeMap::new(),
            driver_moves: 0,
        };
        (0..nodes).for_each(|machine| cluster.start_node(machine));
        let job = Job { id: JobId { driver: cluster.driver }, origin, setup: Default::default() };
        cluster.attach(Owner::driver(job, cluster.members[0].clone(), 0, Time(0)));
        cluster.run_for(seconds(10));
        cluster
    }

    /// Starts a node on a new machine, or in place of one that has died.
    pub fn start_node(&mut self, machine: usize) {
        let member = Arc::new(Member {
            id: NodeId::new(machine as u32, self.now.0 / 1000),
            host: format!("machine{machine}"),
            port: 1,
            http_port: 0,
            pid: 0,
            resources: Resources::from_amounts([(CPU, 2.0), (GPU, 1.0)]),
            store_bytes: self.store_bytes,
            labels: Default::default(),
            python: None,
            hash_seed: 0,
            loopback: None,
        });
        let mut node = Node::new(Member::clone(&member), 0, self.now);
        if let Some(through) = self.members.iter().find(|member| self.nodes.contains_key(&member.id)) {
            node.handle(self.now, Event::JoinThrough(through.clone()));
        }
        self.nodes.insert(member.id, node);
        self.members.splice(machine..self.members.len().min(machine + 1), [member]);
    }

    /// Starts another job, whose driver takes the place of `self.driver`. The earlier one goes on.
    pub fn start_driver(&mut self, machine: usize) {
        self.driver = OwnerId::driver(self.node_id(machine), self.driver.nth() + 1);
        let job = Job { id: JobId { driver: self.driver }, origin: JobOrigin::default(), setup: Default::default() };
        self.attach(Owner::driver(job, self.members[machine].clone(), 0, self.now));
    }

    pub fn check_invariants(&self) {
        self.nodes.values().for_each(Node::check_invariants);
        self.processes.values().for_each(|(owner, _)| owner.check_invariants());
    }

    fn attach(&mut self, owner: Owner) {
        let id = owner.id();
        self.tell(id.home, Event::Attached { owner: id, moves: 0 });
        self.processes.insert(id, (owner, Permit::new(id)));
    }

    pub fn node_id(&self, machine: usize) -> NodeId {
        self.members[machine].id
    }

    /// `None` if the machine's node has died or left.
    pub fn node(&self, machine: usize) -> Option<&Node> {
        self.nodes.get(&self.node_id(machine))
    }

    pub fn tell(&mut self, node: NodeId, event: Event) {
        if let Some(node) = self.nodes.get_mut(&node) {
            node.handle(self.now, event);
        }
    }

    /// Nobody is told of the death until `prove_dead` is called.
    pub fn kill_node(&mut self, node: NodeId) {
        self.nodes.remove(&node);
        self.processes.retain(|id, _| id.is_driver() || id.home != node);
    }

    pub fn prove_dead(&mut self, dead: NodeId) {
        self.nodes.values_mut().for_each(|node| node.handle(self.now, Event::ProvedDead(dead)));
    }

    pub fn kill_worker(&mut self, worker: OwnerId) {
        self.processes.remove(&worker);
        self.tell(worker.home, Event::Exited { owner: worker, reason: "exited".to_owned() });
    }

    /// Parts the machine's node from every other node. Its own processes still reach it.
    pub fn cut_off(&mut self, machine: usize) {
        let node = self.node_id(machine);
        self.loses = Box::new(move |from, to, _| match (from, to) {
            (Endpoint::Node(from), Endpoint::Node(to)) => from == node || to == node,
            _ => false,
        });
    }

    /// Flips a byte in each of the files that the disks have now.
    pub fn damage_files(&mut self) {
        self.files.values_mut().for_each(|file| *file = damaged(file));
    }

    pub fn heal(&mut self) {
        self.loses = Box::new(|_, _, _| false);
        self.links.clear();
    }

    /// Delivers a message on a channel that has carried none.
    pub fn forge_first_message(&mut self, from: OwnerId, to: OwnerId, message: Message) {
        let (lane, flags, messages) = (Lane::Main, Default::default(), Some(Arc::new(vec![message])));
        let packet = Packet { from: from.into(), to: to.into(), lane, sequence: 0, acknowledged: 0, flags, messages };
        self.frames.push_back((to.home.into(), to.into(), Frame::Packet(packet)));
        self.run_for(TICK);
    }

    pub fn move_driver(&mut self, machine: usize) {
        let (member, now, driver) = (self.members[machine].clone(), self.now, self.driver);
        self.owner(driver).reattached(now, member);
        self.driver_moves += 1;
        self.tell(self.node_id(machine), Event::Attached { owner: driver, moves: self.driver_moves });
    }
}

/// These methods let simulated time pass.
impl Cluster {
    pub fn run_for(&mut self, duration: Duration) {
        let until = self.now + duration;
        while self.now < until {
            self.now = self.now + TICK;
            (0..HOPS_A_TICK).for_each(|_| self.hop());
            if self.has_heartbeats && self.now.0.is_multiple_of(HEARTBEAT_INTERVAL.as_micros() as u64) {
                self.exchange_heartbeats();
            }
        }
    }

    fn exchange_heartbeats(&mut self) {
        for (id, targets) in self.heartbeat_targets.clone() {
            let passes = |from: NodeId, to: NodeId| {
                let is_running = self.nodes.contains_key(&from) && !self.paused.contains(&from.into());
                is_running && !(self.loses)(from.into(), to.into(), &Frame::KeepAlive)
            };
            let answered = targets.iter().filter(|it| passes(id, it.id) && passes(it.id, id));
            self.tell(id, Event::Heartbeats(answered.map(|it| (it.id, Duration::ZERO)).collect()));
        }
    }

    /// As `run_for`, but the frames for what is paused are lost, as they are when a link has timed out.
    pub fn run_for_long(&mut self, duration: Duration) {
        for _ in 0..duration.as_secs() {
            self.run_for(seconds(1));
            self.frames.retain(|(_, to, _)| !self.paused.contains(to));
        }
    }

    /// From now on every frame for this paused node is lost. It wakes after `duration`, and answers those that came before.
    pub fn wake_deaf_after(&mut self, node: Endpoint, duration: Duration) {
        let (waiting, others): (VecDeque<_>, _) = self.frames.drain(..).partition(|&(_, to, _)| to == node);
        self.frames = others;
        self.loses = Box::new(move |_, to, _| to == node);
        self.run_for(duration);
        self.paused.remove(&node);
        waiting.into_iter().for_each(|(from, to, frame)| self.deliver(from, to, frame));
    }

    /// Runs until `find` has something, which must take less than the promised limit.
    pub fn run_until<T>(&mut self, mut find: impl FnMut(&mut Self) -> Option<T>) -> T {
        let started_at = self.now;
        loop {
            if let Some(found) = find(self) {
                return found;
            }
            assert!(self.now - started_at < PROMISED_LIMIT, "nothing was found in {PROMISED_LIMIT:?}");
            self.run_for(TICK);
        }
    }

    /// Ends a process's pause. It is polled after each of the frames that have waited for it, as if they trickled in.
    pub fn wake_frame_by_frame(&mut self, process: OwnerId) {
        self.paused.remove(&process.into());
        let (waiting, others) = self.frames.drain(..).partition(|&(_, to, _)| to == process.into());
        self.frames = others;
        for (from, to, frame) in waiting {
            self.deliver(from, to, frame);
            self.poll_process(process);
        }
    }

    /// Polls everything once, and delivers what that has sent.
    pub fn hop(&mut self) {
        for id in self.processes.keys().copied().filter(|&id| !self.paused.contains(&id.into())).collect::<Vec<_>>() {
            self.poll_process(id);
        }
        for id in self.nodes.keys().copied().filter(|&id| !self.paused.contains(&id.into())).collect::<Vec<_>>() {
            self.poll_node(id);
        }
        for (from, to, frame) in std::mem::take(&mut self.frames) {
            if self.paused.contains(&to) {
                self.frames.push_back((from, to, frame));
            } else if !(self.loses)(from, to, &frame) {
                if self.repeats_frames {
                    self.deliver(from, to, frame.clone());
                }
                self.deliver(from, to, frame);
            }
        }
    }

    fn poll_process(&mut self, id: OwnerId) {
        let (now, mut effects) = (self.now, Vec::new());
        let node = self.owner(id).node().id;
        self.owner(id).poll(now, &mut effects);
        for effect in effects {
            match effect {
                owner::Effect::Send(frame) => self.frames.push_back((id.into(), node.into(), frame)),
                owner::Effect::Interrupt(task) => self.interrupts.push((id, task)),
                owner::Effect::Reattach(to, isolation) if to.iter().any(|it| it.id != node) => {
                    self.requests_to_move += 1;
                    let accepts = |node: &Node| isolation.is_none_or(|it| node.is_better_off_than(it));
                    let taker = to.iter().find(|it| self.nodes.get(&it.id).is_some_and(accepts));
                    if let Some(machine) = taker.filter(|_| self.driver_fails_over).map(|it| it.id.machine()) {
                        self.move_driver(machine as usize);
                    }
                }
                owner::Effect::Halt => self.halted.push(id),
                owner::Effect::WindDown => self.owner(id).wound_down(),
                owner::Effect::Exit => self.kill_worker(id),
                _ => {}
            }
        }
    }

    fn poll_node(&mut self, id: NodeId) {
        let mut effects = Vec::new();
        self.nodes.get_mut(&id).expect("it was just listed").poll(self.now, &mut effects);
        for effect in effects {
            match effect {
                node::Effect::Send { link, frame } => self.frames.push_back((id.into(), link, frame)),
                node::Effect::StartWorker { worker, .. } => {
                    self.attach(Owner::worker(worker, self.members[id.machine() as usize].clone(), 0, self.now));
                }
                node::Effect::KillWorker(worker) => self.kill_worker(worker),
                node::Effect::Io { job, .. } if job.is_write() && self.node_with_stalled_disk == Some(id) => {}
                node::Effect::Io { job, .. } if self.node_with_stalled_reads == Some(id) && !job.is_write() => {}
                node::Effect::Io { id: job_id, job } => {
                    let results = self.perform(id, job);
                    self.tell(id, Event::IoDone { id: job_id, results });
                }
                node::Effect::Watch(members) => _ = self.heartbeat_targets.insert(id, members),
                node::Effect::Left => self.kill_node(id),
                _ => {}
            }
        }
    }

    fn deliver(&mut self, from: Endpoint, to: Endpoint, mut frame: Frame) {
        match to {
            Endpoint::Owner(id) => {
                if let Some((owner, _)) = self.processes.get_mut(&id).filter(|(it, _)| from == it.node().id.into()) {
                    owner.handle(self.now, frame);
                }
            }
            Endpoint::Node(id) => {
                if let Endpoint::Node(peer) = from
                    && let Some(member) = self.members.iter().find(|member| member.id == peer).cloned()
                    && self.links.insert((peer, id))
                {
                    self.tell(id, Event::HandshakeCompleted(member));
                }
                if let Some(replica) = pushed_bytes(&mut frame)
                    && let Some(left) = self.damages_push_after
                {
                    self.damages_push_after = left.checked_sub(1);
                    if left == 0 {
                        *replica = damaged(replica);
                    }
                }
                self.tell(id, Event::Frame { link: from, frame });
            }
        }
    }

    fn read(&self, node: NodeId, extent: &Extent) -> IoResult {
        match extent {
            Extent::Memory(bytes) => Ok(bytes.clone()),
            Extent::Disk { file, range } => {
                let file = self.files.get(&(node, *file)).ok_or(IoError::Damaged)?;
                let file = if self.damages_files { damaged(file) } else { file.clone() };
                Ok(file.slice(range.start as usize..range.end as usize))
            }
        }
    }

    fn perform(&mut self, node: NodeId, job: IoJob) -> Vec<IoResult> {
        let read = |extent: &Extent| self.read(node, extent);
        let pack = |extents: &[Extent]| Ok(extents.iter().map(read).collect::<Result<Vec<_>, _>>()?.concat().into());
        match job {
            IoJob::Load(extents, _) => extents.iter().map(read).collect(),
            IoJob::Pack(extents) => vec![pack(&extents)],
            IoJob::SpillRun { file, data, .. } => {
                self.perform(node, IoJob::Spill { file, extents: data.into_iter().map(Extent::Memory).collect() })
            }
            IoJob::Trim { from, to, rows } => {
                let kept = rows.iter().flat_map(|row| row.addresses()).map(|it| it.start as usize..it.end as usize);
                let bytes = Bytes::from_iter(kept.flat_map(|range| self.files[&(node, from)].slice(range)));
                self.files.insert((node, to), bytes.clone());
                vec![IoJob::trimmed_to(bytes.len() as u64)]
            }
            IoJob::Spill { .. } | IoJob::WriteStep { .. } if self.node_with_full_disk == Some(node) => {
                vec![Err(IoError::Full)]
            }
            IoJob::WriteStep { file, data, .. } => {
                let written = self.files.entry((node, file)).or_default();
                *written = [written.clone(), data].concat().into();
                vec![Ok(Bytes::new())]
            }
            IoJob::Spill { file, extents, .. } => {
                let bytes = pack(&extents);
                vec![bytes.map(|bytes| self.files.insert((node, file), bytes).unwrap_or_default())]
            }
            IoJob::Verify(replicas) => {
                let results = replicas.iter().map(|replica| replica.verify(|extent| read(&extent))).collect();
                self.replicas_verified += replicas.len();
                results
            }
        }
    }
}

/// These methods do what a user's program would do.
impl Cluster {
    pub fn owner(&mut self, process: OwnerId) -> &mut Owner {
        &mut self.processes.get_mut(&process).expect("the process is alive").0
    }

    pub fn put(&mut self, process: OwnerId, bytes: usize) -> ObjectId {
        let object = self.owner(process).next_put_id(piece::padded_len(bytes), false);
        self.owner(process).put(value(object, bytes).into(), Vec::new(), true)
    }

    /// Puts a large argument that is passed by value.
    pub fn put_argument(&mut self, process: OwnerId) -> ObjectId {
        let object = self.put(process, LARGE);
        self.owner(process).keep_argument(object, value(object, LARGE).into());
        object
    }

    /// A task that prefers this machine's node, and may be retried.
    pub fn template(&self, machine: usize, returns: Returns) -> Template {
        Template {
            kind: Kind::Function,
            function: FunctionId([0; 16]),
            name: String::new(),
            returns,
            resources: Resources::from_amounts([(CPU, 1.0)]),
            strategy: Strategy::OnNode { node: self.node_id(machine), soft: true },
            label_selector: Default::default(),
            retries: 3,
            is_idempotent: false,
            max_calls: 0,
            timeout: None,
            second_copy: true,
            may_be_passed: false,
            concurrency: 1,
            replaces: None,
            serves_rerun: None,
            refused_nodes: Default::default(),
            suspect_parent: None,
            left_bundle: None,
            tenure: None,
            streams_inputs_from: None,
            concurrency_group: 0,
            details: Default::default(),
            folder: Default::default(),
            preload: Default::default(),
            environment: Default::default(),
        }
    }

    pub fn submit(&mut self, caller: OwnerId, template: Template) -> RecordId {
        self.submit_with_arguments(caller, template, &[], &[])
    }

    /// The task is given the values of `inputs`, and has `refs` inside its arguments.
    pub fn submit_with_arguments(
        &mut self,
        caller: OwnerId,
        template: Template,
        inputs: &[ObjectId],
        refs: &[ObjectId],
    ) -> RecordId {
        let target = Target::Function(Arc::new(Function { id: template.function, code: Default::default() }));
        self.submit_to(caller, target, template, inputs, refs)
    }

    pub fn call(&mut self, caller: OwnerId, actor: RecordId) -> RecordId {
        let (kind, resources, strategy) = (Kind::Method, Resources::default(), Strategy::Default);
        let template = Template { kind, resources, strategy, retries: 0, ..self.template(0, Returns::Fixed(1)) };
        self.submit_to(caller, Target::Actor(actor), template, &[], &[])
    }

    fn submit_to(
        &mut self,
        caller: OwnerId,
        target: Target,
        template: Template,
        inputs: &[ObjectId],
        refs: &[ObjectId],
    ) -> RecordId {
        let (arguments, inputs) = (Bytes::new(), inputs.into());
        let nested = refs.iter().map(|object| object.span()).collect();
        let submission = Submission {
            template: template.into(),
            target,
            arguments,
            inputs,
            put_bytes: 0,
            nested,
            parent: self.parent,
            call: None,
        };
        self.submit_as_is(caller, submission)
    }

    pub fn submit_as_is(&mut self, caller: OwnerId, submission: Submission) -> RecordId {
        let (owner, permit) = self.processes.get_mut(&caller).expect("the caller is alive");
        owner.renew(permit).expect("the backlog is empty");
        let task = permit.admit(&submission).expect("the permit was just renewed");
        match submission.template.kind {
            Kind::Actor => owner.create_actor(task, submission, false),
            Kind::Function | Kind::Method => owner.submit(task, submission),
        }
        task
    }

    /// Runs until a worker starts a task, which must be this one, and returns that worker.
    pub fn start_attempt(&mut self, task: RecordId) -> OwnerId {
        let (worker, assignment) = self.start_next_attempt();
        assert_eq!(assignment.task, task);
        worker
    }

    pub fn start_next_attempt(&mut self) -> (OwnerId, owner::Assignment) {
        self.run_until(Self::try_to_start_an_attempt)
    }

    pub fn try_to_start_an_attempt(&mut self) -> Option<(OwnerId, owner::Assignment)> {
        self.processes.iter_mut().find_map(|(&id, (owner, _))| Some((id, owner.next_task(self.now)?)))
    }

    /// Submits a task with one return to this machine's node, and returns it with the worker that has started it.
    pub fn start_task(&mut self, caller: OwnerId, machine: usize) -> (RecordId, OwnerId) {
        let task = self.submit(caller, self.template(machine, Returns::Fixed(1)));
        (task, self.start_attempt(task))
    }

    /// Returns the worker of a new actor on this machine's node. Unlike a task, an actor outlasts a long silence.
    pub fn start_actor(&mut self, machine: usize) -> OwnerId {
        let constructor = Template { kind: Kind::Actor, retries: 0, ..self.template(machine, Returns::Fixed(1)) };
        let actor = self.submit(self.driver, constructor);
        let worker = self.start_attempt(actor);
        self.finish(worker, actor, Ending::Returned(output(actor, 1, SMALL, &[])));
        worker
    }

    pub fn is_running(&self, process: OwnerId) -> bool {
        self.processes.contains_key(&process) && !self.halted.contains(&process)
    }

    pub fn finish(&mut self, worker: OwnerId, task: RecordId, ending: Ending) {
        let now = self.now;
        self.owner(worker).finish(now, task, ending, TICK);
        self.run_for(TICK);
    }

    /// Has a process that was somehow given the ref wait for its value.
    pub fn start_get(&mut self, reader: OwnerId, object: ObjectId) -> Get {
        self.owner(reader).acquire(&[object.span()], Default::default());
        match self.owner(reader).get(&[object.span()], None) {
            Step::Done(answer) => Get::Answered(answer),
            Step::Pending(operation) => Get::Waiting(reader, operation),
        }
    }

    /// Runs until the get is answered.
    pub fn answer(&mut self, get: Get) -> Answer {
        match get {
            Get::Answered(answer) => answer,
            Get::Waiting(reader, operation) => self.run_until(|cluster| cluster.owner(reader).take_answer(operation)),
        }
    }

    /// Gets the object as the extension does, which asks again for a piece that fails its checksum.
    pub fn get(&mut self, reader: OwnerId, object: ObjectId) -> Result<(), Arc<Failure>> {
        let mut get = self.start_get(reader, object);
        loop {
            get = match self.answer(get) {
                Answer::Pieces(pieces, ..) if piece::open(&pieces[0], object).is_some() => return Ok(()),
                Answer::Pieces(_, outage, _) => match self.owner(reader).get(&[object.span()], Some(outage)) {
                    Step::Done(answer) => Get::Answered(answer),
                    Step::Pending(operation) => Get::Waiting(reader, operation),
                },
                Answer::Failed(_, failure) => return Err(failure),
                other => panic!("a get was answered with {other:?}"),
            }
        }
    }

    /// The machines whose nodes store the object, each with whether its replica is intact.
    pub fn replicas(&self, object: ObjectId) -> Vec<(usize, bool)> {
        let stored = self.nodes.iter().flat_map(|(&id, node)| node.stored_pieces().map(move |piece| (id, piece)));
        let wanted = stored.filter(|(_, (attempt_id, index, _))| attempt_id.record.object(*index) == object);
        let is_intact = |node, extent| self.read(node, &extent).is_ok_and(|it| piece::open(&it, object).is_some());
        wanted.map(|(node, (.., extent))| (node.machine() as usize, is_intact(node, extent))).collect()
    }
}

pub enum Get {
    Answered(Answer),
    Waiting(OwnerId, OperationId),
}

/// What a task or a stream's item gives: this many pieces of this size, with these refs inside the first.
pub fn output(record: RecordId, pieces: u32, bytes: usize, refs: &[ObjectId]) -> Output {
    let data: Vec<u8> = (0..pieces).flat_map(|index| value(record.object(index), bytes)).collect();
    let ends = (1..=u64::from(pieces)).map(|count| count * piece::padded_len(bytes) as u64);
    let nested = (!refs.is_empty()).then(|| (0, refs.iter().map(|object| object.span()).collect()));
    let segment = Segment::new(ends, data.into());
    Output { digest: segment.digest(), segment, nested: nested.into_iter().collect(), rerun_note: None }
}

fn value(object: ObjectId, bytes: usize) -> Vec<u8> {
    let mut value = Vec::new();
    piece::write(&mut value, 0, &vec![7; bytes]);
    piece::bind(&mut value, piece::IdHash::of(object));
    value
}

fn damaged(bytes: &[u8]) -> Bytes {
    let mut bytes = bytes.to_vec();
    bytes[piece::HEADER_BYTES] ^= 1;
    bytes.into()
}

fn pushed_bytes(frame: &mut Frame) -> Option<&mut Bytes> {
    let Frame::Packet(Packet { messages: Some(messages), .. }) = frame else { return None };
    Arc::make_mut(messages).iter_mut().find_map(|message| match message {
        Message::NodeToNode(NodeToNode::Push { body: PushBody::Whole(segment), .. }) => Some(&mut segment.data.0),
        Message::NodeToNode(NodeToNode::PushStep { data, .. }) => Some(&mut data.0),
        _ => None,
    })
}
