//! One shuffle of a simulated night. Its pieces have their real sizes, but all share one buffer of zeroes.

use std::sync::LazyLock;
use std::time::Duration;

use bytes::Bytes;
use treadle_core::owner::{Answer, Assignment, Ending, Output, Owner, Status, Step};
use treadle_core::protocol::ids::RecordId;
use treadle_core::protocol::segment::Segment;

use super::shuffle::{submit_as, template};

/// Each cost is in seconds of an average core.
const PER_BYTE_OF_A_TASK: f64 = 1.5e-9;
const PER_PIECE_OF_A_TASK: f64 = 3e-6;
const PER_TASK: f64 = 300e-6;
const PER_REF_IN_THE_DRIVER: f64 = 0.12e-6;
const HOT_ONE_IN: u32 = 200;
const HOT_FACTOR: u64 = 20;
static ZEROES: LazyLock<Bytes> = LazyLock::new(|| vec![0; 1 << 28].into());

#[derive(Clone, Debug)]
pub struct NightJob {
    pub size: u32,
    pub mean_bytes: u64,
    pub starts_after: Duration,
    is_hot: Vec<bool>,
    task_s: f64,
}

impl NightJob {
    pub fn new(size: u32, mean_bytes: u64, starts_after: Duration, rng: &mut fastrand::Rng) -> Self {
        let mut is_hot = Vec::from_iter((0..size).map(|index| index < size / HOT_ONE_IN));
        rng.shuffle(&mut is_hot);
        Self { size, mean_bytes, starts_after, is_hot, task_s: PER_TASK }
    }

    /// Each task takes this long, apart from the work on its pieces.
    pub fn with_tasks_of(self, task_s: f64) -> Self {
        Self { task_s, ..self }
    }

    pub fn cost_of(&self, task: &Assignment) -> f64 {
        let read: usize = task.inputs.iter().map(Bytes::len).sum();
        let bytes = if task.inputs.is_empty() { u64::from(self.size) * self.mean_bytes } else { read as u64 };
        self.task_s + f64::from(self.size) * PER_PIECE_OF_A_TASK + bytes as f64 * PER_BYTE_OF_A_TASK
    }

    pub fn perform(&self, task: &Assignment) -> Ending {
        let (mut rng, mut end) = (fastrand::Rng::with_seed(task.task.serial), 0);
        let usual = self.mean_bytes * u64::from(HOT_ONE_IN) / (u64::from(HOT_ONE_IN) + HOT_FACTOR - 1);
        let end_of = |&is_hot: &bool| {
            end += rng.u64(1..2 * usual) * if is_hot { HOT_FACTOR } else { 1 };
            end
        };
        let ends: Vec<u64> =
            if task.template.returns.pieces() > 1 { self.is_hot.iter().map(end_of).collect() } else { vec![32] };
        let data = ZEROES.slice(..ends[ends.len() - 1] as usize);
        Ending::Returned(Output { segment: Segment::new(ends, data), digest: 0, nested: Vec::new(), rerun_note: None })
    }
}

/// The driver of one job.
#[derive(Default)]
pub struct NightDriver {
    maps: Vec<RecordId>,
    reducers: Vec<RecordId>,
    pub reducers_ended: usize,
    unspent: f64,
}

impl NightDriver {
    pub fn is_submitting(&self, job: &NightJob) -> bool {
        self.reducers.len() < job.size as usize
    }

    /// Submits as many tasks as this much of the core's time allows. Returns whether the job has ended.
    pub fn run(&mut self, owner: &mut Owner, job: &NightJob, time: f64) -> bool {
        self.unspent += time;
        while self.unspent > 0.0 && self.is_submitting(job) {
            self.unspent -= f64::from(job.size) * PER_REF_IN_THE_DRIVER;
            if self.maps.len() < job.size as usize {
                self.maps.extend(submit_as(owner, template(job.size), &Bytes::new(), [Vec::new()].into_iter()));
            } else {
                let column = self.maps.iter().map(|map| map.object(self.reducers.len() as u32)).collect();
                self.reducers.extend(submit_as(owner, template(1), &Bytes::new(), [column].into_iter()));
            }
        }
        while let Some(reducer) = self.reducers.get(self.reducers_ended)
            && owner.status(*reducer) != Status::Pending
        {
            let answer = owner.get(&[reducer.object(0).span()], None);
            assert!(matches!(answer, Step::Done(Answer::Pieces(..))), "a reducer failed: {answer:?}");
            self.reducers_ended += 1;
        }
        self.reducers_ended == job.size as usize
    }
}
