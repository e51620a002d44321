//! What really happened, which no party can see. Programs report all that they do and are told, and the ledger holds
//! it against the promises.

mod actors;
mod deadlines;
mod excuses;
mod harms;
mod objects;
mod tasks;

use std::ops::AddAssign;

use treadle_core::ids::{NodeId, ObjectId, OwnerId, Party, RecordId};
use treadle_core::time::Time;
use treadle_core::{Map, Set};

use self::actors::Actor;
pub use self::deadlines::Waiter;
pub use self::harms::{HEALING_TIME, Harm, HarmKind, REPAIR_TIME};
use self::objects::Made;
pub use self::tasks::Cancel;
use self::tasks::Task;
use crate::world::Site;

#[derive(Debug, Default)]
pub struct Ledger {
    pub now: Time,
    pub tally: Tally,
    /// Set when programs are to drop every ref that they keep.
    pub letting_go: bool,
    /// When a program last did something, or will wake from a sleep.
    pub last_activity: Time,
    /// Objects that someone has just been told are saved. Their owners must think so too.
    pub to_confirm: Vec<ObjectId>,
    /// Refs that a process has held until just now. Their owners must not have freed them.
    pub just_released: Vec<ObjectId>,
    lives: Map<Party, Life>,
    tasks: Map<RecordId, Task>,
    /// Whether each put asked for a second copy.
    puts: Map<ObjectId, bool>,
    /// Under a put's own id, or the id of the first object of a task's record.
    made: Map<ObjectId, Made>,
    revived: Set<RecordId>,
    actors: Map<RecordId, Actor>,
    harms: Vec<Harm>,
    last_fault: Time,
    calm_from: Time,
}

#[derive(Debug)]
struct Life {
    site: Site,
    driver: Option<OwnerId>,
    paused_until: Time,
    link_was_reset: bool,
    ended: Option<(Time, End)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum End {
    Fault,
    /// A program asked for it, knowing that what the process owned would go too.
    Sacrificed,
    /// The runtime chose to, so nobody may miss it.
    Requested,
}

/// How much a run checked.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Tally {
    pub steps: u64,
    pub tasks_started: u64,
    pub values_read: u64,
    pub failures_read: u64,
    pub faults: u64,
}

impl AddAssign for Tally {
    fn add_assign(&mut self, other: Self) {
        self.steps += other.steps;
        self.tasks_started += other.tasks_started;
        self.values_read += other.values_read;
        self.failures_read += other.failures_read;
        self.faults += other.faults;
    }
}

impl Ledger {
    pub fn born(&mut self, party: Party, site: Site) {
        let life = Life { site, driver: None, paused_until: Time(0), link_was_reset: false, ended: None };
        assert!(self.lives.insert(party, life).is_none(), "an id was used twice: {party:?}");
    }

    pub fn works_for(&mut self, owner: OwnerId, driver: OwnerId) {
        let earlier = self.life_mut(owner.into()).driver.replace(driver);
        assert!(earlier.is_none_or(|earlier| earlier == driver), "a worker served two jobs: {owner:?}");
    }

    pub fn paused(&mut self, party: Party, until: Time) {
        let life = self.life_mut(party);
        life.paused_until = life.paused_until.max(until);
    }

    pub fn ended(&mut self, party: Party, end: End) {
        self.life_mut(party).ended = Some((self.now, end));
    }

    pub fn process_ended(&mut self, owner: OwnerId, end: End) {
        let end = if end == End::Requested && self.hosts_an_actor(owner) { End::Sacrificed } else { end };
        self.ended(owner.into(), end);
    }

    pub fn active_until(&mut self, time: Time) {
        self.last_activity = self.last_activity.max(time);
    }

    pub fn check_dead(&self, party: Party) {
        assert!(!self.is_alive(party), "a living party was taken for dead: {party:?}");
    }

    pub fn link_was_reset(&mut self, driver: OwnerId) {
        self.life_mut(driver.into()).link_was_reset = true;
    }

    /// A driver that is alive has been told that its job was ended.
    pub fn disowned(&mut self, driver: OwnerId) {
        assert!(self.may_be_taken_for_dead(driver), "a living driver was taken for dead: {driver:?}");
        self.ended(driver.into(), End::Fault);
    }

    pub fn is_alive(&self, party: Party) -> bool {
        self.lives[&party].ended.is_none()
    }

    pub fn site_of(&self, party: Party) -> Site {
        self.lives[&party].site
    }

    /// Living and dead.
    pub fn nodes(&self) -> impl Iterator<Item = NodeId> {
        self.lives.keys().filter_map(|party| if let Party::Node(node) = party { Some(*node) } else { None })
    }

    /// Nothing is promised to what is left of a job once its driver has gone.
    fn is_orphan(&self, owner: OwnerId) -> bool {
        self.lives[&owner.into()]
            .driver
            .is_some_and(|driver| !self.is_alive(driver.into()) || self.may_be_taken_for_dead(driver))
    }

    /// A link that closes and is followed by silence is just what a driver's death looks like.
    fn may_be_taken_for_dead(&self, driver: OwnerId) -> bool {
        self.lives[&driver.into()].link_was_reset
            && self.harms.iter().any(|harm| matches!(harm.kind, HarmKind::Silence | HarmKind::Freeze))
    }

    fn life_mut(&mut self, party: Party) -> &mut Life {
        self.lives.get_mut(&party).expect("everything is born before it does anything")
    }
}
