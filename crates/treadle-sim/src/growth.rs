//! What it costs to be one node of very many. They all join through the first, a thousand a second, and then sit idle.
//!
//! No faults and no programs: only the real [`Node`]s, in lockstep, so that they can be stepped on several cores.

use std::collections::BTreeSet;
use std::mem;
use std::sync::Arc;
use std::time::Duration;

use rayon::prelude::*;
use serde::Serialize;
use treadle_core::frame::Frame;
use treadle_core::ids::{NodeId, Party};
use treadle_core::member::Member;
use treadle_core::node::{Effect, Event, Node};
use treadle_core::resources::{CPU, Resources};
use treadle_core::time::{BEAT, Time};
use treadle_core::wire;

/// Every frame takes this long.
const STEP: Duration = Duration::from_millis(5);
const STARTS_A_STEP: usize = 5;
const STEPS_A_BEAT: usize = (BEAT.as_millis() / STEP.as_millis()) as usize;
const STEPS_A_LOOK: usize = 10;
const PATIENCE: Duration = Duration::from_secs(120);
const SETTLE_FOR: Duration = Duration::from_secs(5);
const IDLE_FOR: Duration = Duration::from_secs(12);

/// Bytes are those of encoded frames, with no headers of TLS, TCP or IP.
#[derive(Debug, Serialize)]
pub struct Growth {
    pub nodes: usize,
    pub joined_s: f64,
    pub first_node_join_bytes: usize,
    pub idle_frames_a_second: f64,
    pub idle_frame_bytes_a_second: f64,
    pub idle_heartbeats_a_second: f64,
    pub most_idle_heartbeats_a_second: f64,
    pub connections: f64,
    pub most_connections: usize,
}

struct Host {
    node: Node,
    inbox: Vec<Event>,
    outbox: Vec<(NodeId, Frame)>,
    wake_at: Time,
    watched: Vec<NodeId>,
    linked: BTreeSet<NodeId>,
    frames: usize,
    bytes: usize,
    heartbeats: usize,
}

#[derive(Default)]
struct Cluster {
    members: Vec<Arc<Member>>,
    hosts: Vec<Host>,
    now: Time,
    steps: usize,
    /// Weighing every rumour would take longer than all the rest, so until then only the first node's are weighed.
    idle: bool,
}

pub fn grow(nodes: usize) -> Growth {
    let mut cluster = Cluster::default();
    while cluster.hosts.len() < nodes || !cluster.steps.is_multiple_of(STEPS_A_LOOK) || !cluster.all_know_all() {
        assert!(cluster.now - Time(0) < PATIENCE, "the roster has not spread");
        (0..STARTS_A_STEP.min(nodes - cluster.hosts.len())).for_each(|_| cluster.start_node());
        cluster.step();
    }
    let joined = cluster.now - Time(0);
    cluster.run_for(SETTLE_FOR);
    let first_node_join_bytes = cluster.hosts[0].bytes;

    cluster.idle = true;
    cluster.hosts.iter_mut().for_each(|host| (host.frames, host.bytes, host.heartbeats) = (0, 0, 0));
    cluster.run_for(IDLE_FOR);
    let mean = |of: fn(&Host) -> usize| cluster.hosts.iter().map(of).sum::<usize>() as f64 / nodes as f64;
    let most = |of: fn(&Host) -> usize| cluster.hosts.iter().map(of).max().unwrap_or(0);
    Growth {
        nodes,
        joined_s: joined.as_secs_f64(),
        first_node_join_bytes,
        idle_frames_a_second: mean(|host| host.frames) / IDLE_FOR.as_secs_f64(),
        idle_frame_bytes_a_second: mean(|host| host.bytes) / IDLE_FOR.as_secs_f64(),
        idle_heartbeats_a_second: mean(|host| host.heartbeats) / IDLE_FOR.as_secs_f64(),
        most_idle_heartbeats_a_second: most(|host| host.heartbeats) as f64 / IDLE_FOR.as_secs_f64(),
        connections: mean(|host| host.linked.len()),
        most_connections: most(|host| host.linked.len()),
    }
}

impl Cluster {
    /// Each is on a machine of its own, whose number is its place in `hosts`.
    fn start_node(&mut self) {
        let number = self.hosts.len() as u32;
        let member = Member {
            id: NodeId::new(number, 0),
            host: format!("machine{number}"),
            port: 7400,
            http_port: 7401,
            pid: number,
            resources: Resources::from_amounts([(CPU, 1.0)]),
            store_bytes: 1 << 30,
            python: Some((3, 11)),
        };
        self.members.push(Arc::new(member.clone()));
        self.hosts.push(Host {
            node: Node::new(member, number.into(), self.now),
            inbox: vec![Event::JoinThrough(self.members[0].clone())],
            outbox: Vec::new(),
            wake_at: self.now,
            watched: Vec::new(),
            linked: BTreeSet::new(),
            frames: 0,
            bytes: 0,
            heartbeats: 0,
        });
    }

    fn all_know_all(&self) -> bool {
        self.hosts.par_iter().all(|host| self.members.iter().rev().all(|it| host.node.member(it.id).is_some()))
    }

    fn run_for(&mut self, duration: Duration) {
        let end = self.now + duration;
        while self.now < end {
            self.step();
        }
    }

    fn step(&mut self) {
        (self.now, self.steps) = (self.now + STEP, self.steps + 1);
        self.hosts.par_iter_mut().enumerate().for_each(|(nth, host)| {
            if (self.steps + nth).is_multiple_of(STEPS_A_BEAT) {
                host.heartbeats += host.watched.len();
                host.inbox.push(Event::Heartbeats(host.watched.clone()));
            }
            host.turn(self.now, self.idle || nth == 0);
        });
        for from in 0..self.hosts.len() {
            for (to, frame) in mem::take(&mut self.hosts[from].outbox) {
                self.hosts[from].linked.insert(to);
                let (sender, receiver) = (&self.members[from], &mut self.hosts[to.machine() as usize]);
                if receiver.linked.insert(sender.id) {
                    receiver.inbox.push(Event::Met(sender.clone()));
                }
                receiver.inbox.push(Event::Frame { link: sender.id.into(), frame });
            }
        }
    }
}

impl Host {
    fn turn(&mut self, now: Time, weigh: bool) {
        if self.inbox.is_empty() && now < self.wake_at {
            return;
        }
        self.inbox.drain(..).for_each(|event| self.node.handle(now, event));
        let mut effects = Vec::new();
        self.wake_at = self.node.poll(now, &mut effects);
        for effect in effects {
            match effect {
                Effect::Send { link: Party::Node(to), frame } => {
                    self.frames += 1;
                    self.bytes += if weigh { wire::encode(&frame).head.len() } else { 0 };
                    self.outbox.push((to, frame));
                }
                Effect::Watch(members) => self.watched = members.iter().map(|member| member.id).collect(),
                _ => {}
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_idle_nodes_traffic_does_not_grow_with_the_cluster() {
        let (few, many) = (grow(30), grow(300));
        assert!(many.idle_frame_bytes_a_second < 1.25 * few.idle_frame_bytes_a_second, "{few:?} {many:?}");
        assert!(many.idle_heartbeats_a_second < 1.25 * few.idle_heartbeats_a_second, "{few:?} {many:?}");
        assert!(many.most_idle_heartbeats_a_second < 3.0 * few.most_idle_heartbeats_a_second, "{few:?} {many:?}");
    }
}
