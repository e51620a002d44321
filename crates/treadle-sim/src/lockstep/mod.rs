//! Runs hundreds or thousands of real [`Node`]s in lockstep, so that each step can use several cores.
//!
//! The seeded world checks the promises on a few nodes. This simulator has no random faults and no oracle. It counts
//! the messages and links of a large cluster, and runs hand-written scenarios that make their own assertions.
//!
//! - `host` is one node with its processes.
//! - `growth`, `shuffle`, `night` and `chain` are the measurements behind the commands of those names. The last two are
//!   made of `machine` and `night_job`.
//! - `traffic` counts packets by their purpose.
//! - The other modules contain only scenarios.

#[cfg(test)]
mod blocked_tasks;
#[cfg(test)]
mod borrowing;
mod chain;
#[cfg(test)]
mod crowds;
#[cfg(test)]
mod flood;
mod growth;
mod host;
#[cfg(test)]
mod joiners;
mod machine;
mod night;
mod night_job;
#[cfg(test)]
mod overfull;
#[cfg(test)]
mod partial_partitions;
mod shuffle;
mod traffic;

use std::mem;
use std::sync::Arc;
use std::time::Duration;

use rayon::prelude::*;
use treadle_core::node::{Event, Node};
use treadle_core::protocol::frame::Frame;
use treadle_core::protocol::ids::NodeId;
use treadle_core::protocol::member::Member;
use treadle_core::protocol::resources::{CPU, Resources};
use treadle_core::protocol::time::Time;
use treadle_core::protocol::timing::HEARTBEAT_INTERVAL;

pub use self::chain::{Chain, ChainReport};
pub use self::growth::{Growth, grow};
use self::host::Host;
pub use self::night::{Night, NightReport, night};
#[cfg(test)]
pub use self::shuffle::template;
pub use self::shuffle::{Shuffled, shuffle};

/// The length of one step, which is also the latency of every frame.
const STEP: Duration = Duration::from_millis(5);
const STARTS_PER_STEP: usize = 5;
const STEPS_PER_HEARTBEAT: usize = (HEARTBEAT_INTERVAL.as_millis() / STEP.as_millis()) as usize;
const STEPS_PER_MEMBERSHIP_CHECK: usize = 10;
const REACHED_BY_ALL: usize = 8;
const TIME_LIMIT: Duration = Duration::from_secs(120);

#[derive(Default)]
struct LockstepCluster {
    nodes_per_machine: usize,
    store_bytes: u64,
    has_hollow_pieces: bool,
    members: Vec<Arc<Member>>,
    hosts: Vec<Host>,
    /// The frames that wait for their sender or receiver to be reachable again, each after its sender and receiver.
    held_up: Vec<(usize, NodeId, Frame)>,
    /// The hosts that can exchange frames only with the first `REACHED_BY_ALL` hosts, which include the driver's.
    partly_isolated: Vec<usize>,
    /// Says whether two hosts are partitioned. It is tried in both orders, and frames between such hosts are lost.
    partition: Option<fn(usize, usize) -> bool>,
    /// Only the frames from the first host that `partition` is given to the second are lost, and all heartbeats between them.
    is_partition_one_way: bool,
    /// No search for a fallback path gets to this host or leaves it. That is how packet loss at a node looks to the router,
    /// while the small messages on the node's other links still pass.
    unroutable: Option<usize>,
    /// The hosts that are overloaded. Only their links with every fourth host work, and no search gets through them.
    overloaded: Vec<usize>,
    /// The hosts that have vanished.
    lost: Vec<usize>,
    now: Time,
    steps: usize,
    /// Whether every host's bytes are counted. Encoding all gossip is slow, so by default only the first host's bytes
    /// are.
    count_all_bytes: bool,
    /// The number of steps in which a link of the first host carried a frame, summed over its links and both
    /// directions.
    first_hosts_writes: usize,
}

impl LockstepCluster {
    fn start(nodes: usize) -> Self {
        Self::start_on_machines_of(1, nodes)
    }

    fn start_on_machines_of(nodes_per_machine: usize, nodes: usize) -> Self {
        Self::grow(Self { nodes_per_machine, store_bytes: 1 << 30, ..Self::default() }, nodes)
    }

    fn start_for_a_night(nodes: usize) -> Self {
        Self::grow(
            Self { nodes_per_machine: 1, store_bytes: 1 << 40, has_hollow_pieces: true, ..Self::default() },
            nodes,
        )
    }

    /// Starts nodes at a thousand a second, all joining through the first. Returns when every node knows every other.
    fn grow(mut cluster: Self, nodes: usize) -> Self {
        while cluster.hosts.len() < nodes
            || !cluster.steps.is_multiple_of(STEPS_PER_MEMBERSHIP_CHECK)
            || !cluster.membership_is_complete()
        {
            assert!(cluster.now - Time(0) < TIME_LIMIT, "the membership has not spread");
            (0..STARTS_PER_STEP.min(nodes - cluster.hosts.len())).for_each(|_| cluster.start_node());
            cluster.step();
        }
        assert!(cluster.hosts.iter().all(|host| host.has_joined), "a node knows everyone, and has not said so");
        cluster
    }

    fn start_node(&mut self) {
        let number = self.hosts.len() as u32;
        let (machine, nth) = (number / self.nodes_per_machine as u32, number % self.nodes_per_machine as u32);
        let member = Member {
            id: NodeId::new(machine, nth.into()),
            host: format!("machine{machine}"),
            port: 7400 + 2 * nth as u16,
            http_port: 7401 + 2 * nth as u16,
            pid: number,
            resources: Resources::from_amounts([(CPU, 1.0)]),
            labels: Default::default(),
            store_bytes: self.store_bytes,
            python: Some((3, 11)),
            hash_seed: 0,
            loopback: None,
        };
        self.members.push(Arc::new(member.clone()));
        let node = Node::new(member, number.into(), self.now);
        let node = if self.has_hollow_pieces { node.with_hollow_pieces() } else { node };
        let mut host = Host::new(node, self.members[number as usize].clone());
        host.inbox.push(Event::JoinThrough(self.members[0].clone()));
        self.hosts.push(host);
    }

    fn membership_is_complete(&mut self) -> bool {
        self.hosts.par_iter_mut().all(|host| self.members.iter().rev().all(|it| host.node.member(it.id).is_some()))
    }

    fn mean(&self, of: fn(&Host) -> usize) -> f64 {
        self.hosts.iter().map(of).sum::<usize>() as f64 / self.hosts.len() as f64
    }

    fn run_for(&mut self, duration: Duration) {
        let end = self.now + duration;
        while self.now < end {
            self.step();
        }
    }

    fn step(&mut self) {
        (self.now, self.steps) = (self.now + STEP, self.steps + 1);
        let away: Vec<bool> = self.hosts.iter().map(|host| self.now < host.unreachable_until).collect();
        let (partly_isolated, partition, nodes_per_machine) =
            (self.partly_isolated.clone(), self.partition, self.nodes_per_machine);
        let is_lost_to =
            |one: usize, other: usize| away[one] || (other >= REACHED_BY_ALL && partly_isolated.contains(&one));
        let (lost, overloaded) = (self.lost.clone(), self.overloaded.clone());
        let drops =
            |one: usize, other: usize| lost.contains(&one) || (overloaded.contains(&one) && !other.is_multiple_of(4));
        let is_one_way = self.is_partition_one_way;
        let is_partitioned = |from: usize, to: usize| {
            partition.is_some_and(|partition| partition(from, to) || (!is_one_way && partition(to, from)))
                || drops(from, to)
                || drops(to, from)
        };
        let connects = |from: usize, to: NodeId| {
            let to = place(to, nodes_per_machine);
            !is_lost_to(from, to) && !is_lost_to(to, from) && !is_partitioned(from, to)
        };
        self.hosts.par_iter_mut().enumerate().for_each(|(nth, host)| {
            if (self.steps + nth).is_multiple_of(STEPS_PER_HEARTBEAT) {
                host.heartbeats += host.watched.len();
                host.traffic.add_heartbeats(host.watched.len());
                let answered = host
                    .watched
                    .iter()
                    .copied()
                    .filter(|&node| connects(nth, node) && !is_partitioned(place(node, nodes_per_machine), nth));
                host.inbox.push(Event::Heartbeats(answered.map(|node| (node, Duration::ZERO)).collect()));
            }
            host.turn(self.now, self.count_all_bytes || nth == 0);
        });
        let mut under_way = mem::take(&mut self.held_up);
        for (from, host) in self.hosts.iter_mut().enumerate() {
            host.linked.extend(host.outbox.iter().map(|(to, _)| *to));
            under_way.extend(host.outbox.drain(..).map(|(to, frame)| (from, to, frame)));
        }
        let ends = under_way.iter().map(|(from, to, _)| (*from, place(*to, nodes_per_machine)));
        self.first_hosts_writes +=
            ends.filter(|&(from, to)| from == 0 || to == 0).collect::<treadle_core::Set<_>>().len();
        under_way.retain(|(from, to, _)| !is_partitioned(*from, place(*to, nodes_per_machine)));
        under_way.retain(|(from, to, frame)| {
            let is_its_link = |host| [*from, place(*to, nodes_per_machine)].contains(&host);
            !(matches!(frame, Frame::SourceRouted(_))
                && self.unroutable.iter().chain(&overloaded).copied().any(is_its_link))
        });
        for (from, to, frame) in under_way {
            if connects(from, to) { self.deliver(from, to, frame) } else { self.held_up.push((from, to, frame)) }
        }
    }

    fn deliver(&mut self, from: usize, to: NodeId, frame: Frame) {
        let (sender, receiver) = (&self.members[from], &mut self.hosts[place(to, self.nodes_per_machine)]);
        if receiver.linked.insert(sender.id) {
            receiver.inbox.push(Event::HandshakeCompleted(sender.clone()));
        }
        receiver.inbox.push(Event::Frame { link: sender.id.into(), frame });
    }
}

/// Returns a node's index in `hosts`.
fn place(node: NodeId, nodes_per_machine: usize) -> usize {
    let nth = node.bits() - NodeId::new(node.machine(), 0).bits();
    node.machine() as usize * nodes_per_machine + nth as usize
}
