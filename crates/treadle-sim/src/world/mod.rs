//! Everything around the state machines, and the loop that drives it.

mod budget;
mod daemon;
mod disk;
mod ending;
mod faults;
mod geography;
mod inspection;
mod links;
mod network_faults;
mod operations;
mod process;
mod sampling;

use std::collections::BTreeMap;
use std::fmt::Arguments;
use std::time::Duration;

use treadle_core::node::{Event, IoJob, IoJobId};
use treadle_core::protocol::ids::{NodeId, OwnerId};
use treadle_core::protocol::time::Time;

use self::budget::Budget;
use self::daemon::Daemon;
use self::ending::Phase;
use self::geography::Geography;
pub use self::geography::{Site, Sites};
use self::links::{Links, Wire};
use self::operations::Operation;
use self::process::Process;
use self::sampling::Sampler;
use crate::agenda::Agenda;
use crate::chance::Chance;
use crate::ledger::{Ledger, Tally};
use crate::plan::{Fault, Plan};
use crate::trace::Trace;

#[derive(Debug)]
enum Happening {
    NodeTurn(NodeId),
    OwnerTurn(OwnerId),
    /// The first frame on this wire reaches the other end, if nothing is in its way.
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
    Strike,
    /// The next step of a fault that takes several.
    Continue(Operation),
    /// Looks for waiters that are overdue, and for the end of the present phase.
    Inspect,
}

#[derive(Debug)]
pub struct World {
    plan: Plan,
    chance: Chance,
    agenda: Agenda<Happening>,
    trace: Trace,
    ledger: Ledger,
    phase: Phase,
    budget: Budget,
    geography: Geography,
    links: Links,
    samplers: BTreeMap<Wire, Sampler>,
    daemons: BTreeMap<NodeId, Daemon>,
    processes: BTreeMap<OwnerId, Process>,
    /// When the next fault may strike; never, while one is on the agenda.
    next_fault_from: Option<Time>,
    next_fork_fails: bool,
    /// The faults that have struck, in order.
    struck: Vec<Fault>,
    /// How many faults of several steps are under way.
    operations: u32,
}

impl World {
    pub fn new(seed: u64, trace: Trace) -> Self {
        let mut chance = Chance::new(seed);
        let plan = Plan::draw(seed, &mut chance);

        Self {
            geography: Geography::new(plan.machines, &mut chance),
            budget: Budget::new(plan.nodes),
            plan,
            chance,
            agenda: Agenda::new(),
            trace,
            ledger: Ledger::default(),
            phase: Phase::Forming,
            links: Links::default(),
            samplers: BTreeMap::new(),
            daemons: BTreeMap::new(),
            processes: BTreeMap::new(),
            next_fault_from: Some(Time(0)),
            next_fork_fails: false,
            struck: Vec::new(),
            operations: 0,
        }
    }

    pub fn run(&mut self) -> Tally {
        self.trace.note(Time(0), format_args!("{:?}", self.plan));
        for _ in 0..self.plan.nodes {
            let site = self.geography.add_site();
            self.start_node(site);
        }
        self.agenda.after(Duration::ZERO, Happening::Inspect);
        while self.budget.spend() {
            let happening = self.agenda.advance().expect("there is always a next inspection");
            self.ledger.now = self.now();
            self.dispatch(happening);
            if self.phase == Phase::Over {
                return self.ledger.tally;
            }
        }
        panic!("livelock: still going at {:?}, in {:?}", self.now(), self.phase);
    }

    pub fn note_every_state(&mut self) {
        let now = self.now();
        self.daemons.iter().for_each(|(id, it)| self.trace.note(now, format_args!("{id:?} STATE {:?}", it.node)));
        self.processes.iter().for_each(|(id, it)| self.trace.note(now, format_args!("{id:?} STATE {:?}", it.owner)));
    }

    /// Each kind of fault that has struck, once.
    pub fn faults_so_far(&self) -> Vec<Fault> {
        self.struck.iter().copied().collect::<std::collections::BTreeSet<_>>().into_iter().collect()
    }

    pub fn into_trace(self) -> String {
        self.trace.into_text()
    }

    fn dispatch(&mut self, happening: Happening) {
        match happening {
            Happening::NodeTurn(node) => self.node_turn(node),
            Happening::OwnerTurn(owner) => self.owner_turn(owner),
            Happening::Arrive(wire) => self.arrive(wire),
            Happening::Dial(wire) => self.dial(wire),
            Happening::Sample(wire) => self.sample(wire),
            Happening::Heartbeat(node) => self.heartbeat(node),
            Happening::Tell(node, event) => self.tell(node, event),
            Happening::DoIo(node, id, job) => self.do_io(node, id, job),
            Happening::Fork(worker) => self.fork(worker),
            Happening::Kill(worker) => self.kill_on_request(worker),
            Happening::StartNode(site) => self.start_node(site),
            Happening::JoinAgain(node) => self.join_again(node),
            Happening::Strike => self.strike(),
            Happening::Continue(operation) => self.continue_operation(operation),
            Happening::Inspect => self.inspect(),
        }
    }

    fn now(&self) -> Time {
        self.agenda.now()
    }

    fn note(&mut self, what: Arguments) {
        self.trace.note(self.agenda.now(), what);
    }

    /// How long a process takes to notice that it has something to do.
    fn reaction_time(&mut self) -> Duration {
        self.chance.micros(5..200)
    }

    /// How many of the events that are waiting a process takes in before it polls.
    fn draw_batch(chance: &mut Chance, waiting: usize) -> usize {
        chance.of([0, 1, 2, 64, 64, 64]).min(waiting)
    }
}
