//! The simulated environment of the state machines, and the main loop that takes events from the queue.
//!
//! The world gives each `Node` and `Owner` its inputs, carries out its effects, and reports to the oracle what really
//! happened. It never decides whether an error was allowed.
//!
//! - `daemon` and `process` stand in for the I/O shells around a node and an owner.
//! - `links`, `sampling`, `topology` and `disk` simulate the network and the disks.
//! - `faults`, `network_faults` and `multi_step_faults` inject the plan's faults.
//! - `inspection` tells the oracle what is in every store and owner.
//! - `phases` moves a run towards its end and looks for leaks, and `budget` detects a livelock.

mod budget;
mod daemon;
mod disk;
mod faults;
mod inspection;
mod links;
mod multi_step_faults;
mod network_faults;
mod phases;
mod process;
mod sampling;
mod topology;

use std::collections::BTreeMap;
use std::fmt::Arguments;
use std::time::Duration;

use treadle_core::node::{Event, IoJob, IoJobId};
use treadle_core::protocol::ids::{NodeId, OwnerId};
use treadle_core::protocol::time::Time;

use self::budget::Budget;
use self::daemon::Daemon;
use self::links::{Links, Wire};
use self::multi_step_faults::MultiStepFault;
use self::phases::Phase;
use self::process::Process;
use self::sampling::Sampler;
use self::topology::Topology;
pub use self::topology::{Site, Sites};
use crate::event_queue::EventQueue;
use crate::oracle::{Oracle, RunStats};
use crate::plan::{Fault, Plan};
use crate::rng::Rng;
use crate::trace::Trace;

/// The invariants of a node or an owner are checked after one poll in this many. A check after every poll makes a run
/// two or three times as slow, and a broken invariant nearly always stays broken for many polls.
const CHECK_INVARIANTS_EVERY: u64 = 8;

#[derive(Debug)]
enum SimEvent {
    NodeTurn(NodeId),
    OwnerTurn(OwnerId),
    /// The first frame on this wire reaches the other end, unless a fault is blocking the wire.
    Arrive(Wire),
    Dial(Wire),
    Sample(Wire),
    Heartbeat(NodeId),
    Tell(NodeId, Event),
    DoIo(NodeId, IoJobId, IoJob),
    Fork(OwnerId),
    Kill(OwnerId),
    StartNode(Site),
    JoinAgain(NodeId),
    InjectFault,
    /// A multi-step fault takes its next step.
    Continue(MultiStepFault),
    /// The world looks for overdue waiters, and for the end of the current phase. This happens once a second.
    Inspect,
}

#[derive(Debug)]
pub struct World {
    plan: Plan,
    rng: Rng,
    event_queue: EventQueue<SimEvent>,
    trace: Trace,
    oracle: Oracle,
    phase: Phase,
    budget: Budget,
    topology: Topology,
    links: Links,
    samplers: BTreeMap<Wire, Sampler>,
    daemons: BTreeMap<NodeId, Daemon>,
    processes: BTreeMap<OwnerId, Process>,
    /// The earliest time for the next fault. This is `None` while a fault is on the event queue or a multi-step one is
    /// running.
    next_fault_from: Option<Time>,
    next_fork_fails: bool,
    slow_starts_until: Time,
    /// The faults that have been injected, in order.
    injected_faults: Vec<Fault>,
    /// How many multi-step faults are under way.
    multi_step_faults: u32,
}

impl World {
    pub fn new(seed: u64, trace: Trace) -> Self {
        let mut rng = Rng::new(seed);
        let plan = Plan::draw(seed, &mut rng);
        let mut oracle = Oracle::default();
        oracle.patience = plan.patience;

        Self {
            topology: Topology::new(plan.machines, plan.has_large_machine, &mut rng),
            budget: Budget::new(plan.nodes),
            plan,
            rng,
            event_queue: EventQueue::new(),
            trace,
            oracle,
            phase: Phase::Forming,
            links: Links::default(),
            samplers: BTreeMap::new(),
            daemons: BTreeMap::new(),
            processes: BTreeMap::new(),
            next_fault_from: Some(Time(0)),
            next_fork_fails: false,
            slow_starts_until: Time(0),
            injected_faults: Vec::new(),
            multi_step_faults: 0,
        }
    }

    pub fn run(&mut self) -> RunStats {
        self.trace.note(Time(0), format_args!("{:?}", self.plan));
        for _ in 0..self.plan.nodes {
            let site = self.topology.add_site();
            self.start_node(site);
        }
        self.event_queue.after(Duration::ZERO, SimEvent::Inspect);
        while self.budget.spend() {
            let sim_event = self.event_queue.advance().expect("there is always a next inspection");
            self.oracle.now = self.now();
            self.dispatch(sim_event);
            if self.phase == Phase::Over {
                return self.oracle.stats;
            }
        }
        panic!("livelock: still going at {:?}, in {:?}", self.now(), self.phase);
    }

    pub fn note_every_state(&mut self) {
        let now = self.now();
        self.daemons.iter().for_each(|(id, it)| self.trace.note(now, format_args!("{id:?} STATE {:?}", it.node)));
        self.processes.iter().for_each(|(id, it)| self.trace.note(now, format_args!("{id:?} STATE {:?}", it.owner)));
    }

    /// Returns each kind of fault that has been injected, without repeats.
    pub fn faults_so_far(&self) -> Vec<Fault> {
        self.injected_faults.iter().copied().collect::<std::collections::BTreeSet<_>>().into_iter().collect()
    }

    pub fn into_trace(self) -> String {
        self.trace.into_text()
    }

    fn dispatch(&mut self, sim_event: SimEvent) {
        match sim_event {
            SimEvent::NodeTurn(node) => self.node_turn(node),
            SimEvent::OwnerTurn(owner) => self.owner_turn(owner),
            SimEvent::Arrive(wire) => self.arrive(wire),
            SimEvent::Dial(wire) => self.dial(wire),
            SimEvent::Sample(wire) => self.sample(wire),
            SimEvent::Heartbeat(node) => self.heartbeat(node),
            SimEvent::Tell(node, event) => self.tell(node, event),
            SimEvent::DoIo(node, id, job) => self.do_io(node, id, job),
            SimEvent::Fork(worker) => self.fork(worker),
            SimEvent::Kill(worker) => self.kill_on_request(worker),
            SimEvent::StartNode(site) => self.start_node(site),
            SimEvent::JoinAgain(node) => self.join_again(node),
            SimEvent::InjectFault => self.inject_next_fault(),
            SimEvent::Continue(fault) => self.continue_multi_step_fault(fault),
            SimEvent::Inspect => self.inspect(),
        }
    }

    fn now(&self) -> Time {
        self.event_queue.now()
    }

    fn note(&mut self, what: Arguments) {
        self.trace.note(self.event_queue.now(), what);
    }

    /// Draws how long a process takes to notice that it has something to do.
    fn reaction_time(&mut self) -> Duration {
        self.rng.micros(5..200)
    }

    /// Draws how many of its waiting events a process handles before it polls.
    fn draw_batch(rng: &mut Rng, waiting: usize) -> usize {
        rng.of([0, 1, 2, 64, 64, 64]).min(waiting)
    }
}
