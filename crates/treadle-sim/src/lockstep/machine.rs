//! A model of one small machine's only core, which its node, its workers and its driver share.
//!
//! The costs are rough figures for a virtual machine whose network runs through a tunnel on the same core. They are good for
//! comparing rules of placement, and not for predicting seconds. There is no limit on memory, and a disk costs only CPU time.

use std::collections::BTreeMap;
use std::ops::Range;

use treadle_core::protocol::frame::{Frame, Lane};
use treadle_core::protocol::ids::{NodeId, OwnerId, RecordId};
use treadle_core::protocol::time::Time;
use treadle_core::protocol::timing::{HEARTBEAT_INTERVAL, heartbeat_interval};
use treadle_core::protocol::wire;
use treadle_core::{Map, Set};

use super::STEP;
use super::host::Host;
use super::night_job::NightJob;

/// Each cost is in seconds of an average core. Those of the network are paid at both ends, and include keeping a replica.
const PER_BYTE: f64 = 5e-9;
const PER_FRAME: f64 = 20e-6;
/// The frames that take one link in one step share a write.
const PER_WRITE: f64 = 60e-6;
const PER_NEW_LINK: f64 = 4e-3;
const PER_HEARTBEAT: f64 = 3.0 * PER_WRITE;
const PER_NEW_WORKER: f64 = 60e-3;
/// A worker that returns large results yields to its node.
const NODES_PART_OF_A_BUSY_CORE: f64 = 0.75;

/// A frame, the node at its other end, and what it costs at each end.
pub struct Parcel {
    pub peer: NodeId,
    pub frame: Frame,
    pub cost: f64,
}

#[derive(Default)]
pub struct Machine {
    speed: f64,
    /// While other guests of its host take most of its core, and the part that they leave.
    pub slow_spell: (Range<Time>, f64),
    pub arrived: Vec<Parcel>,
    pub sent: Vec<Parcel>,
    pub received: Vec<Parcel>,
    /// The bulk frames that wait for the core, each with whether it is being sent. Each direction of each link gets an equal
    /// part of the core, by fair queueing: the key is a frame's virtual finishing time, and then its number.
    bulk: BTreeMap<(u64, u64), (Parcel, bool)>,
    last_finish: Map<(NodeId, bool), u64>,
    virtual_time: u64,
    frames: u64,
    /// The core's time that has been used in advance.
    debt: f64,
    /// For each worker that has run a task, when its present task began and how much of the core that still needs.
    workers: BTreeMap<OwnerId, Option<(Time, f64)>>,
    pub busy_s: f64,
    pub tasks_run: Vec<RecordId>,
}

impl Machine {
    pub fn new(speed: f64) -> Self {
        Self { speed, ..Self::default() }
    }

    pub fn charge_heartbeats(&mut self, count: usize) {
        self.debt += count as f64 * PER_HEARTBEAT * HEARTBEAT_INTERVAL.div_duration_f64(heartbeat_interval(count));
    }

    pub fn workers_used(&self) -> usize {
        self.workers.len()
    }

    /// Spends one step of the core. Returns the part of it that is for a driver which is still submitting tasks.
    pub fn step(&mut self, now: Time, host: &mut Host, jobs: &[NightJob], is_submitting: bool) -> f64 {
        self.take_in_frames(host);
        let speed = if self.slow_spell.0.contains(&now) { self.speed * self.slow_spell.1 } else { self.speed };
        let whole = STEP.as_secs_f64() * speed;
        let for_driver = if is_submitting { whole / 2.0 } else { 0.0 };
        let for_workers = (whole - for_driver) * (1.0 - NODES_PART_OF_A_BUSY_CORE);
        let left = self.run_node(whole - for_driver - for_workers) + for_workers;
        let left = self.run_workers(now, host, jobs, left);
        let left = self.run_node(left);
        self.busy_s += (whole - if is_submitting { 0.0 } else { left }) / speed;
        if is_submitting { for_driver + left } else { 0.0 }
    }

    fn take_in_frames(&mut self, host: &mut Host) {
        let mut written = Set::default();
        let weigh = |(peer, frame): (NodeId, Frame)| {
            let wire::Encoded { head, attachments, deduplicated, .. } = wire::encode(&frame);
            let carried = attachments.iter().enumerate().filter(|(nth, _)| !deduplicated.contains(nth));
            let bytes = head.len() + carried.flat_map(|(_, it)| it).map(|slice| slice.len()).sum::<usize>();
            let cost = PER_FRAME
                + bytes as f64 * PER_BYTE
                + f64::from(written.insert((peer, frame.lane() == Lane::Bulk))) * PER_WRITE
                + f64::from(host.linked.insert(peer)) * PER_NEW_LINK;
            (Parcel { peer, frame, cost }, true)
        };
        for (parcel, is_sent) in host.outbox.drain(..).map(weigh).chain(self.arrived.drain(..).map(|it| (it, false))) {
            if parcel.frame.lane() == Lane::Bulk {
                let finish = self.last_finish.entry((parcel.peer, is_sent)).or_default();
                *finish = self.virtual_time.max(*finish) + (parcel.cost * 1e9) as u64;
                self.frames += 1;
                self.bulk.insert((*finish, self.frames), (parcel, is_sent));
            } else {
                self.debt += parcel.cost;
                if is_sent { &mut self.sent } else { &mut self.received }.push(parcel);
            }
        }
    }

    /// Each of these is given some of the core's time, and returns what it has not used.
    fn run_node(&mut self, time: f64) -> f64 {
        while self.debt < time
            && let Some(((finish, _), (parcel, is_sent))) = self.bulk.pop_first()
        {
            self.virtual_time = finish;
            self.debt += parcel.cost;
            if is_sent { &mut self.sent } else { &mut self.received }.push(parcel);
        }
        let used = self.debt.min(time);
        self.debt -= used;
        time - used
    }

    fn run_workers(&mut self, now: Time, host: &mut Host, jobs: &[NightJob], time: f64) -> f64 {
        let running = host.running_workers();
        let each = time / running.len().max(1) as f64;
        let run = |&worker: &OwnerId| {
            let mut left = each;
            while let Some(task) = host.task_of(now, worker) {
                let job = &jobs[task.task.owner.home.machine() as usize];
                let start_up = f64::from(!self.workers.contains_key(&worker)) * PER_NEW_WORKER;
                let progress = self.workers.entry(worker).or_default();
                let (began, needs) = progress.take().unwrap_or_else(|| (now, job.cost_of(task) + start_up));
                if needs > left {
                    *progress = Some((began, needs - left));
                    return 0.0;
                }
                left -= needs;
                self.tasks_run.push(task.task);
                let ending = job.perform(task);
                host.finish(now, worker, ending, (now - began).max(STEP / 2));
            }
            left
        };
        if running.is_empty() { time } else { running.iter().map(run).sum() }
    }
}
