//! The test oracle, which records what really happened and checks what programs observe against the promises.
//!
//! Programs report everything that they do and are told, and the world reports every fault and the contents of every
//! store. No node or process can read the oracle, so the oracle never has to trust what one of them believes. A check
//! that fails panics. Leaks are left to `world/phases.rs`.
//!
//! - `tasks`, `objects` and `actors` record what programs did, and check that all readers get the right bytes.
//! - `reachability`, `replicas`, `heirs` and `silences` record what the faults really did.
//! - `errors`, `losses` and `retries` accept an error only if it is one of the `allowed_errors`.
//! - `repeats` checks that no task is started again too soon, and that a superseded attempt is stopped.
//! - `groups` checks that no bundle is reserved twice, or leaked.
//! - `deadlines` checks that every waiter is answered in time.
//! - `room` checks that a job waits only for room that is really short, and never in a deadlock.
//! - `diagnosis` writes the message for an error that is not allowed.

mod actors;
mod allowed_errors;
mod deadlines;
mod diagnosis;
mod errors;
mod groups;
mod heirs;
mod lineage;
mod losses;
mod objects;
mod reachability;
mod repeats;
mod replicas;
mod retries;
mod room;
mod silences;
mod tasks;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;
use std::ops::AddAssign;
use std::time::Duration;

use treadle_core::protocol::ids::{AttemptId, Endpoint, NodeId, ObjectId, OwnerId, RecordId};
use treadle_core::protocol::patience::Patience;
use treadle_core::protocol::time::Time;
use treadle_core::{Map, Set};

use self::actors::Actor;
pub use self::allowed_errors::{AllowedError, AllowedErrorCounts};
pub use self::deadlines::Waiter;
use self::errors::ErrorSeen;
use self::heirs::ReturnedRef;
use self::objects::{Made, Put};
use self::reachability::Period;
pub use self::reachability::{HEALING_TIME, Outage};
pub use self::replicas::{Inventory, Replica};
use self::replicas::{PieceHistory, RecordHistory};
pub use self::tasks::Cancel;
use self::tasks::Task;
use crate::world::Site;

#[derive(Debug, Default)]
pub struct Oracle {
    pub now: Time,
    pub stats: RunStats,
    pub patience: Patience,
    /// Whether the run has reached the phase in which programs drop every ref that they hold.
    pub is_releasing_refs: bool,
    /// When a program last did something, or will wake from a sleep.
    pub last_activity: Time,
    /// The objects that a program has just been told are saved. The world checks that their owners agree.
    pub to_confirm: Vec<ObjectId>,
    /// The refs that a process has just released. The world checks that their owners had not already freed them.
    pub just_released: Vec<ObjectId>,
    /// The objects for which a reader has been given a transient error. Drivers read them again before the run ends.
    pub to_read_again: Set<ObjectId>,
    /// Whether the node that is now ending is part of a rolling restart, in which each node waits for the last to be
    /// ready.
    pub is_restarting_in_turn: bool,
    /// While such a restart kills a node other than its first, when the node before that one started again.
    pub previous_restart_at: Option<Time>,
    /// Each running task, with each object for which it was waiting at the world's last inspection.
    pub awaited_by_tasks: Vec<(RecordId, ObjectId)>,
    lives: Map<Endpoint, Lifespan>,
    nodes: Vec<NodeId>,
    tasks: Map<RecordId, Task>,
    puts: Map<ObjectId, Put>,
    /// The values that were made. The key is a put's own id, or the id of the first object of a task's record.
    made: Map<ObjectId, Made>,
    /// The refs that a program got from a rerun's arguments or a dead owner's value. They only change a failure's
    /// message.
    possibly_dangling: Set<RecordId>,
    actors: Map<RecordId, Actor>,
    groups: groups::Groups,
    room: room::Room,
    records: Map<RecordId, RecordHistory>,
    pieces: Map<(AttemptId, u32), PieceHistory>,
    returned: Map<ObjectId, Vec<ReturnedRef>>,
    /// The processes that have said that they have a standby record of each record.
    acknowledgements: Map<RecordId, Set<OwnerId>>,
    /// The workers in which a task was interrupted although no program had cancelled it.
    interrupted_unasked: Set<OwnerId>,
    /// The tasks that a process forgot when a node told it that a disk was full.
    dropped_for_room: Set<RecordId>,
    /// The tasks that a process forgot in order to stay within its budgets.
    cut_from_lineage: Set<RecordId>,
    /// For each task with which a driver has run a worker's task again, that worker's task.
    replaced: Map<RecordId, RecordId>,
    borrowers: Map<RecordId, Set<OwnerId>>,
    errors_to_judge: Vec<ErrorSeen>,
    /// The tasks that have just been started again. Like errors, they are judged once the world has inspected the stores.
    repeats_to_judge: Vec<(RecordId, Vec<bool>)>,
    outages: Vec<(Period, Outage)>,
    /// The time and the node of each worker's death by a fault.
    crashes: Vec<(Time, NodeId)>,
    /// For each driver in a long silence, the time at which it will have been silent for an hour.
    jobs_end_at: Map<OwnerId, Time>,
    /// Every moment at which the history changed. A predicate over the history is constant between two such moments.
    changes: BTreeSet<Time>,
    first_fault: Option<Time>,
    last_fault: Time,
    /// The time by which every fault that has been injected will have ended.
    faults_end_at: Time,
}

/// The lifetime of one node or process.
#[derive(Debug)]
struct Lifespan {
    site: Site,
    born: Time,
    joined: Option<Time>,
    draining_since: Option<Time>,
    /// When the node's drain ran out of time, or when the worker was halted.
    stopped_work_at: Option<Time>,
    /// For a driver, each node to which it has moved, with the time of the move.
    attachments: Vec<(Time, NodeId)>,
    driver: Option<OwnerId>,
    ended: Option<(Time, End)>,
}

/// Why a node or a process ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum End {
    /// An injected fault killed it.
    Fault,
    /// A program had it killed, so the objects that it owned may be lost with it.
    Forced,
    /// It ended in an orderly way, as an idle worker or a drained node does, so its end must cause no error.
    Requested,
}

/// Counts of what a run did and checked.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RunStats {
    pub steps: u64,
    pub tasks_started: u64,
    pub values_read: u64,
    pub failures_read: u64,
    pub faults: u64,
    pub tasks_cut: u64,
    pub runs_that_waited_for_room: u64,
    pub allowed_errors: AllowedErrorCounts,
}

impl AddAssign for RunStats {
    fn add_assign(&mut self, other: Self) {
        self.steps += other.steps;
        self.tasks_started += other.tasks_started;
        self.values_read += other.values_read;
        self.failures_read += other.failures_read;
        self.faults += other.faults;
        self.tasks_cut += other.tasks_cut;
        self.runs_that_waited_for_room += other.runs_that_waited_for_room;
        self.allowed_errors += other.allowed_errors;
    }
}

impl Oracle {
    /// Records that a node or a process has started at this site.
    pub fn born(&mut self, endpoint: Endpoint, site: Site) {
        let life = Lifespan {
            site,
            born: self.now,
            joined: None,
            draining_since: None,
            stopped_work_at: None,
            attachments: Vec::new(),
            driver: None,
            ended: None,
        };
        assert!(self.lives.insert(endpoint, life).is_none(), "an id was used twice: {endpoint:?}");
        if let Endpoint::Node(node) = endpoint {
            self.nodes.push(node);
            self.changes.insert(self.now);
        }
    }

    pub fn joined(&mut self, node: NodeId) {
        let now = self.now;
        self.life_mut(node.into()).joined.get_or_insert(now);
        self.changes.insert(now + HEALING_TIME);
    }

    pub fn draining(&mut self, node: NodeId) {
        let now = self.now;
        self.life_mut(node.into()).draining_since.get_or_insert(now);
        self.changes.insert(now);
    }

    /// A node or a worker has stopped its tasks and actors. That excuses the loss of no object.
    pub fn stopped_work(&mut self, endpoint: Endpoint) {
        let now = self.now;
        self.life_mut(endpoint).stopped_work_at.get_or_insert(now);
    }

    fn had_stopped_work(&self, endpoint: Endpoint, time: Time) -> bool {
        let life = &self.lives[&endpoint];
        life.stopped_work_at.or(life.ended.map(|(at, _)| at)).is_some_and(|at| at <= time)
    }

    pub fn attached(&mut self, driver: OwnerId, node: NodeId) {
        let now = self.now;
        self.life_mut(driver.into()).attachments.push((now, node));
        self.changes.insert(now);
    }

    /// A fault has ended a worker on this node, or kept one from starting.
    pub fn worker_crashed(&mut self, node: NodeId) {
        self.crashes.push((self.now, node));
    }

    /// Records that a fault, harmful or not, has been injected and lasts until this time.
    pub fn fault_injected(&mut self, until: Time) {
        self.stats.faults += 1;
        self.first_fault.get_or_insert(self.now);
        self.last_fault = self.now;
        self.faults_end_at = self.faults_end_at.max(until);
    }

    pub fn time_since_faults_ended(&self) -> Duration {
        self.now - self.faults_end_at
    }

    /// Returns how long it is until every injected fault has ended.
    pub fn faults_last_for(&self) -> Duration {
        self.faults_end_at - self.now
    }

    pub fn works_for(&mut self, owner: OwnerId, driver: OwnerId) {
        let earlier = self.life_mut(owner.into()).driver.replace(driver);
        assert!(earlier.is_none_or(|earlier| earlier == driver), "a worker served two jobs: {owner:?}");
    }

    pub fn ended(&mut self, endpoint: Endpoint, end: End) {
        self.life_mut(endpoint).ended = Some((self.now, end));
        self.changes.insert(self.now);
    }

    pub fn process_ended(&mut self, owner: OwnerId, end: End) {
        self.ended(owner.into(), end);
        if end == End::Fault && !owner.is_driver() {
            self.worker_crashed(owner.home);
        }
    }

    pub fn active_until(&mut self, time: Time) {
        self.last_activity = self.last_activity.max(time);
        self.room.last_work = self.room.last_work.max(time);
    }

    pub fn check_dead(&self, endpoint: Endpoint) {
        assert!(!self.is_alive(endpoint), "a living node or process was taken for dead: {endpoint:?}");
    }

    pub fn is_alive(&self, endpoint: Endpoint) -> bool {
        self.lives[&endpoint].ended.is_none()
    }

    pub fn born_at(&self, node: NodeId) -> Time {
        self.lives[&node.into()].born
    }

    pub fn driver_of(&self, process: OwnerId) -> Option<OwnerId> {
        self.lives[&process.into()].driver
    }

    pub fn site_of(&self, endpoint: Endpoint) -> Site {
        self.lives[&endpoint].site
    }

    /// Returns every node that has ever started, whether or not it is still alive.
    pub fn nodes(&self) -> impl Iterator<Item = NodeId> {
        self.nodes.iter().copied()
    }

    fn life_mut(&mut self, endpoint: Endpoint) -> &mut Lifespan {
        self.lives.get_mut(&endpoint).expect("everything is born before it does anything")
    }
}
