//! Runs a chain of shuffles on modelled one-core machines, some of which vanish and are replaced, and counts what is repeated.

use std::slice;
use std::time::Duration;

use bytes::Bytes;
use serde::Serialize;
use treadle_core::owner::{Answer, Owner, Status, Step};
use treadle_core::protocol::ids::RecordId;
use treadle_core::protocol::patience::Patience;
use treadle_core::protocol::task::Template;

use super::LockstepCluster;
use super::machine::Machine;
use super::night_job::NightJob;
use super::shuffle::{SETTLE_FOR, submit_as, template};

#[derive(Clone, Debug, clap::Args)]
pub struct Chain {
    #[arg(long, default_value_t = 30)]
    pub machines: usize,
    #[arg(long, default_value_t = 25)]
    pub shuffles: u32,
    /// The number of tasks in a stage, and of each task's results.
    #[arg(long, default_value_t = 120)]
    pub size: u32,
    #[arg(long, default_value_t = 8192)]
    pub piece_bytes: u64,
    #[arg(long, default_value_t = 4.0)]
    pub task_s: f64,
    #[arg(long)]
    pub idempotent: bool,
    /// How many machines each wave takes.
    #[arg(long, default_value_t = 3)]
    pub lost: usize,
    /// The seconds before each wave.
    #[arg(long, default_value_t = 120)]
    pub every: u64,
    #[arg(long, default_value_t = usize::MAX)]
    pub waves: usize,
    #[arg(long, default_value_t = 30)]
    pub replaced_after: u64,
    /// The chain is left unfinished after this many seconds.
    #[arg(long, default_value_t = 1200)]
    pub limit: u64,
    #[arg(long, default_value_t = 0)]
    pub seed: u64,
}

#[derive(Debug, Serialize)]
pub struct ChainReport {
    pub seconds: Option<f64>,
    pub waves: usize,
    pub runs_by_stage: Vec<usize>,
    pub bytes_sent_over_data: f64,
    /// The most that the stores held at once, over what one replica of one stage takes.
    pub most_stages_stored: f64,
}

impl Chain {
    /// Submits every stage, and keeps refs only to the results of the last. Returns the tasks of each.
    fn submit(&self, driver: &mut Owner) -> Vec<Vec<RecordId>> {
        let mut stages = Vec::<Vec<RecordId>>::new();
        for stage in 0..=self.shuffles {
            let rows = stages.last().map_or(&[][..], Vec::as_slice);
            let returns = if stage == self.shuffles { 1 } else { self.size };
            let template = Template { is_idempotent: self.idempotent, ..template(returns) };
            let columns = (0..self.size).map(|index| rows.iter().map(|row| row.object(index)).collect());
            let tasks = submit_as(driver, template, &Bytes::new(), columns);
            rows.iter().for_each(|row| driver.release(row.span(0..self.size)));
            stages.push(tasks);
        }
        stages
    }

    pub fn run(&self) -> ChainReport {
        let mut rng = fastrand::Rng::with_seed(self.seed);
        let job = NightJob::new(self.size, self.piece_bytes, Duration::ZERO, &mut rng).with_tasks_of(self.task_s);
        let mut cluster = LockstepCluster::start_for_a_night(self.machines);
        cluster.run_for(SETTLE_FOR);
        let mut machines = Vec::from_iter((0..self.machines).map(|_| Machine::new(1.0)));
        let (started, limit) = (cluster.now, Duration::from_secs(self.limit));
        cluster.hosts[0].origin.patience = Patience(limit);
        let stages = self.submit(cluster.hosts[0].driver(started));
        let last_stage = &stages[self.shuffles as usize];
        let (mut waves, mut replaced, mut most_stored, mut ended) = (0, 0, 0, 0);
        while ended < last_stage.len() && cluster.now - started < limit {
            let elapsed = cluster.now - started;
            let living = (1..machines.len()).filter(|&nth| cluster.hosts[nth].unreachable_until <= cluster.now);
            if waves < self.waves && elapsed.as_secs() >= self.every * (waves as u64 + 1) {
                waves += 1;
                for nth in rng.choose_multiple(living, self.lost) {
                    cluster.hosts[nth].unreachable_until = started + 2 * limit;
                }
            } else if elapsed.subsec_nanos() == 0 {
                most_stored = most_stored.max(living.map(|nth| cluster.hosts[nth].node.report().memory_bytes).sum());
            }
            if replaced < waves && elapsed.as_secs() >= self.every * (replaced as u64 + 1) + self.replaced_after {
                replaced += 1;
                (0..self.lost).for_each(|_| cluster.start_node());
                machines.resize_with(cluster.hosts.len(), || Machine::new(1.0));
            }
            cluster.step_with_costs(&mut machines, slice::from_ref(&job), |_| false);
            let driver = cluster.hosts[0].driver(cluster.now);
            while let Some(task) = last_stage.get(ended).filter(|&&it| driver.status(it) == Status::Saved) {
                let answer = driver.get(&[task.object(0).span()], None);
                assert!(matches!(answer, Step::Done(Answer::Pieces(..))), "a task failed: {answer:?}");
                ended += 1;
            }
        }
        let mut runs_by_stage = vec![0; stages.len()];
        for task in machines.iter().flat_map(|machine| &machine.tasks_run) {
            runs_by_stage[stages.partition_point(|stage| stage[0].serial <= task.serial) - 1] += 1;
        }
        let counters = cluster.hosts.iter().map(|host| host.node.report().counters);
        let sent: u64 = counters.map(|it| it.bytes_pushed + it.bytes_fetched).sum();
        let stage_bytes = f64::from(self.size).powi(2) * self.piece_bytes as f64;
        ChainReport {
            seconds: (ended == last_stage.len()).then(|| (cluster.now - started).as_secs_f64()),
            waves,
            runs_by_stage,
            bytes_sent_over_data: sent as f64 / stage_bytes / f64::from(self.shuffles),
            most_stages_stored: most_stored as f64 / stage_bytes,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn small(shuffles: u32, every: u64, waves: usize) -> Chain {
        let (machines, size, piece_bytes, task_s, lost) = (12, 24, 16 << 10, 4.0, 2);
        let (idempotent, replaced_after, limit, seed) = (false, 30, 400, 0);
        Chain {
            machines,
            shuffles,
            size,
            piece_bytes,
            task_s,
            idempotent,
            lost,
            every,
            waves,
            replaced_after,
            limit,
            seed,
        }
    }

    #[test]
    fn a_jobs_first_wave_repeats_a_part_of_each_stage() {
        let report = small(3, 28, 1).run();
        assert!(
            report.seconds.is_some() && report.runs_by_stage[..3].iter().all(|runs| (25..36).contains(runs)),
            "{report:?}"
        );
    }

    #[test]
    fn waves_reach_back_only_to_a_checkpoint_and_what_is_behind_that_is_freed() {
        let report = small(18, 80, 2).run();
        assert!(report.seconds.is_some() && report.waves == 2, "{report:?}");
        assert!(
            report.runs_by_stage[..4] == [24; 4] && report.runs_by_stage.iter().all(|&runs| runs < 36),
            "{report:?}"
        );
        assert!(report.most_stages_stored < 20.0, "{report:?}");
    }
}
