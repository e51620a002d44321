//! Hand-written scenarios in which a partition or a disappearance lasts for hours, on a few nodes with one driver.

mod support;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use treadle_core::node::{self, Event, Node};
use treadle_core::owner::{self, Answer, Owner, Step};
use treadle_core::protocol::ids::{Endpoint, JobId, NodeId, ObjectId, OwnerId};
use treadle_core::protocol::member::{Member, MemberStatus};
use treadle_core::protocol::piece;
use treadle_core::protocol::task::Job;
use treadle_core::protocol::time::Time;
use treadle_core::protocol::timing::{FORGET_AFTER, TICK};

const NODES: usize = 5;
const SETTLING_TIME: Duration = Duration::from_secs(20);
const HOURS: Duration = FORGET_AFTER.saturating_mul(3);
/// How many times frames are exchanged within one tick.
const HOPS_PER_TICK: usize = 4;

/// A few nodes and one driver. The driver is attached to the first node, and cannot move.
struct Cluster {
    members: Vec<Arc<Member>>,
    nodes: Vec<Node>,
    driver: Owner,
    driver_is_paused: bool,
    /// These nodes reach each other, and none of the rest.
    isolated: Vec<usize>,
    /// The sender and receiver of each link that has carried a frame since the partition last changed.
    links: BTreeSet<(usize, usize)>,
    warnings: Vec<String>,
    now: Time,
}

impl Cluster {
    fn start() -> Self {
        let on_its_own_machine =
            |nth: usize| Member { id: NodeId::new(nth as u32, 0), ..Member::clone(&support::member(0)) };
        let members: Vec<_> = (0..NODES).map(on_its_own_machine).map(Arc::new).collect();
        let mut nodes: Vec<_> = members.iter().map(|member| Node::new(Member::clone(member), 0, Time(0))).collect();
        nodes[1..].iter_mut().for_each(|node| node.handle(Time(0), Event::JoinThrough(members[0].clone())));
        let id = JobId { driver: OwnerId::driver(members[0].id, 0) };
        nodes[0].handle(Time(0), Event::Attached { owner: id.driver, moves: 0 });
        let job = Job { id, origin: Default::default(), setup: Default::default() };
        let driver = Owner::driver(job, members[0].clone(), 0, Time(0));
        let (isolated, links, warnings, now) = Default::default();
        let mut cluster = Self { members, nodes, driver, driver_is_paused: false, isolated, links, warnings, now };
        cluster.run_for(SETTLING_TIME);
        cluster
    }

    fn isolate(&mut self, nodes: &[usize]) {
        self.isolated = nodes.to_vec();
        self.links.clear();
    }

    fn run_for(&mut self, duration: Duration) {
        for _ in support::ticks(duration) {
            self.now = self.now + TICK;
            (0..HOPS_PER_TICK).for_each(|_| self.exchange_frames());
        }
    }

    fn exchange_frames(&mut self) {
        let (now, mut effects) = (self.now, Vec::new());
        if !self.driver_is_paused {
            self.driver.poll(now, &mut effects);
        }
        for effect in effects {
            match effect {
                owner::Effect::Send(frame) => {
                    self.nodes[0].handle(now, Event::Frame { link: self.driver.id().into(), frame });
                }
                owner::Effect::Warn(warning) => self.warnings.push(warning),
                _ => {}
            }
        }
        for from in 0..NODES {
            let mut effects = Vec::new();
            self.nodes[from].poll(now, &mut effects);
            for effect in effects {
                match effect {
                    node::Effect::Send { link: Endpoint::Owner(_), frame } => self.driver.handle(now, frame),
                    node::Effect::Send { link: Endpoint::Node(to), frame } => {
                        let to = to.machine() as usize;
                        if self.isolated.contains(&from) == self.isolated.contains(&to) {
                            if self.links.insert((from, to)) {
                                self.nodes[to].handle(now, Event::HandshakeCompleted(self.members[from].clone()));
                            }
                            self.nodes[to].handle(now, Event::Frame { link: self.members[from].id.into(), frame });
                        }
                    }
                    _ => {}
                }
            }
        }
    }

    /// Stores a value that is too large for the driver's own memory.
    fn put(&mut self) -> (ObjectId, Bytes) {
        let mut value = Vec::new();
        piece::write(&mut value, 0, &[7; 70 << 10]);
        let object = self.driver.next_put_id(value.len(), false);
        piece::bind(&mut value, piece::IdHash::of(object));
        self.driver.put(value.clone().into(), Vec::new(), true);
        self.run_for(SETTLING_TIME);
        (object, value.into())
    }

    fn get(&mut self, object: ObjectId) -> Option<Bytes> {
        let answer = match self.driver.get(&[object.span()], Default::default()) {
            Step::Done(answer) => answer,
            Step::Pending(operation) => {
                self.run_for(SETTLING_TIME);
                self.driver.take_answer(operation)?
            }
        };
        if let Answer::Pieces(pieces, ..) = answer { pieces.into_iter().next() } else { None }
    }

    fn holders_besides_the_first_node(&self) -> Vec<usize> {
        (1..NODES).filter(|&nth| self.nodes[nth].report().stored_parts > 0).collect()
    }

    fn statuses_listed_by(&self, nth: usize) -> Vec<MemberStatus> {
        self.nodes[nth].membership().iter().map(|member_state| member_state.status).collect()
    }
}

#[test]
fn a_node_that_was_isolated_for_hours_does_not_end_an_idle_drivers_job() {
    let mut cluster = Cluster::start();
    let (object, value) = cluster.put();
    let holder = cluster.holders_besides_the_first_node()[0];
    cluster.isolate(&[holder]);
    cluster.run_for(HOURS);
    assert!(cluster.nodes[holder].report().stored_parts > 0, "the smaller side deleted a copy");
    cluster.isolate(&[]);
    cluster.run_for(10 * SETTLING_TIME);
    assert_eq!(cluster.warnings, [""; 0]);
    assert!(cluster.get(object) == Some(value));
}

#[test]
fn a_node_leaves_the_membership_after_an_hour_and_rejoins_whenever_it_returns() {
    for absence in [FORGET_AFTER + 3 * SETTLING_TIME, HOURS] {
        let mut cluster = Cluster::start();
        cluster.isolate(&[4]);
        cluster.run_for(absence);
        (0..4).for_each(|nth| assert_eq!(cluster.statuses_listed_by(nth), [MemberStatus::Alive; 4]));
        cluster.isolate(&[]);
        cluster.run_for(SETTLING_TIME);
        (0..NODES).for_each(|nth| assert_eq!(cluster.statuses_listed_by(nth), [MemberStatus::Alive; NODES]));
    }
}

#[test]
fn a_driver_that_was_isolated_for_hours_together_with_its_node_loses_nothing() {
    let mut cluster = Cluster::start();
    let (object, value) = cluster.put();
    cluster.isolate(&[0]);
    cluster.run_for(HOURS);
    assert_ne!(cluster.holders_besides_the_first_node(), []);
    cluster.isolate(&[]);
    cluster.run_for(10 * SETTLING_TIME);
    assert_eq!(cluster.warnings, [""; 0]);
    assert!(cluster.get(object) == Some(value));
}

#[test]
fn a_job_ends_an_hour_after_its_drivers_link_has_closed_and_no_sooner() {
    let mut cluster = Cluster::start();
    cluster.put();
    cluster.nodes[0].handle(cluster.now, Event::Detached(cluster.driver.id()));
    cluster.driver_is_paused = true;
    cluster.run_for(FORGET_AFTER - SETTLING_TIME);
    assert_ne!(cluster.holders_besides_the_first_node(), []);
    cluster.run_for(5 * SETTLING_TIME);
    assert_eq!(cluster.holders_besides_the_first_node(), []);
}
