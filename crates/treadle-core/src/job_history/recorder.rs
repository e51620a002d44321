//! One node's part of the job history: the [`Table`] that it shares with other nodes, and the records that it is still
//! writing.
//!
//! A record enters the table at once when its job starts or changes state. A change of progress or output waits for the
//! next checkpoint, so a busy job costs the replicas one write in each `CHECKPOINT_HISTORY_EVERY`. Every `now_ms` is the time
//! of day, in milliseconds since 1970.

use std::mem;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::clock::{Clock, Stamp};
use super::record::{JobRecord, JobState};
use super::table::Table;
use crate::protocol::ids::{JobId, NodeId};
use crate::protocol::job::{DriverReport, JobEnding};
use crate::protocol::output_tail::KEPT_OUTPUT_BYTES;
use crate::protocol::progress::FailureGroup;
use crate::protocol::time::Time;
use crate::protocol::timing::{EXIT_STATUS_DUE_MS, REFRESH_JOB_EVERY_MS};
use crate::{Map, Set};

const DRIVER_CRASHED: &str = "The driver's process ended without shutting down. It was killed, or it crashed.";
const DRIVER_VANISHED: &str = "The job has ended, but its driver never said how.";

/// Selects records from the history.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Query {
    /// Selects this many of the most recent records, without their output, their profiles and their tasks' failures.
    Latest(usize),
    /// Selects one job's unabridged `JobRecord`s, including those of its other lives and of the drivers that its command started.
    Job(JobId),
}

/// Something that happened to one of this node's jobs, and that belongs in the node's log.
#[derive(Debug)]
pub enum Milestone {
    /// The first task of a group has failed.
    TaskFailed(JobId, FailureGroup),
    /// The job has ended, has been lost, or has been found again.
    StateChanged(Arc<JobRecord>),
}

#[derive(Debug)]
pub struct Recorder {
    node: NodeId,
    clock: Clock,
    table: Table,
    /// The jobs for which this node is or was the writer, until it hears that they have ended.
    active: Map<JobId, ActiveJob>,
    /// The jobs that have begun here since a replica last gave its reading of the clock. This node's clock may have been
    /// behind the cluster's when it stamped them.
    provisional: Set<JobId>,
    milestones: Vec<Milestone>,
}

#[derive(Debug)]
struct ActiveJob {
    record: JobRecord,
    /// The record has changed since it was last put in the table.
    has_news: bool,
    /// This node has seen the driver's process exit.
    has_exited: bool,
    /// The driver has shut down, and the report with its exit status is still to come.
    awaits_exit_status: bool,
    /// The driver's count of moves when it last left this node.
    moves_elsewhere: u32,
}

impl Recorder {
    pub fn new(node: NodeId) -> Self {
        let (clock, table, active, provisional, milestones) = Default::default();
        Self { node, clock, table, active, provisional, milestones }
    }

    pub fn table(&self) -> &Table {
        &self.table
    }

    /// Gives the time by the machine's steady clock. Call this before any other change.
    pub fn advance_clock(&mut self, now: Time) {
        self.clock.advance_to(now);
    }

    /// Sets the history's clock, when the node starts or has joined a cluster.
    pub fn set_clock(&mut self, reading: Stamp) {
        self.clock.set(reading);
    }

    /// Takes a replica's reading of the history's clock, which is later than every record that the replica has.
    pub fn observe_clock(&mut self, reading: Stamp) {
        self.catch_up_with(reading);
        self.provisional.clear();
    }

    /// Moves the clock forward if it is behind the reading, and the provisional stamps with it.
    fn catch_up_with(&mut self, reading: Stamp) {
        let lag = reading.0.saturating_sub(self.clock.reading().0);
        self.clock.observe(reading);
        let restamp = |record: &mut JobRecord| {
            (record.started_at.0, record.last_seen_at.0) = (record.started_at.0 + lag, record.last_seen_at.0 + lag);
            record.revision += 1;
        };
        for &job in self.provisional.iter().filter(|_| lag > 0) {
            if let Some(active) = self.active.get_mut(&job) {
                restamp(&mut active.record);
                self.table.merge(active.record.clone().into());
            } else if let Some(ended) = self.table.get(job).filter(|record| record.node == self.node) {
                let mut record = JobRecord::clone(ended);
                restamp(&mut record);
                self.table.merge(record.into());
            }
        }
    }

    pub fn read_clock(&self) -> Stamp {
        self.clock.reading()
    }

    /// Takes in records from another node, or from the disk.
    pub fn merge(&mut self, records: Vec<Arc<JobRecord>>) {
        self.catch_up_with(records.iter().map(|record| record.last_seen_at).max().unwrap_or_default());
        records.into_iter().for_each(|record| self.table.merge(record));
    }

    /// Drops the records that have no outcome, and that this node is not writing. A node that is not a replica calls this once
    /// the replicas have them. It would never hear how those jobs ended, and would go on saying that they were running.
    pub fn forget_unfinished_copies(&mut self) {
        let is_copy = |record: &&Arc<JobRecord>| !record.state.is_final() && !self.active.contains_key(&record.id);
        let copies: Vec<JobId> = self.table.records().filter(is_copy).map(|record| record.id).collect();
        copies.into_iter().for_each(|job| self.table.remove(job));
    }

    /// Lists the records that this node is still writing.
    pub fn active(&self) -> impl Iterator<Item = &JobRecord> {
        self.active.values().map(|job| &job.record)
    }

    pub fn take_milestones(&mut self) -> Vec<Milestone> {
        mem::take(&mut self.milestones)
    }

    /// Returns the latest version that this node has of each record that the query selects.
    pub fn query(&self, query: Query) -> Vec<JobRecord> {
        let mut latest: Map<JobId, &JobRecord> = self.table.records().map(|record| (record.id, &**record)).collect();
        latest.extend(self.active().filter(|it| self.table.lacks(it.id, it.version())).map(|it| (it.id, it)));
        let mut records: Vec<&JobRecord> = latest.values().copied().collect();
        records.sort_by_key(|record| std::cmp::Reverse(record.recency()));
        match query {
            Query::Latest(most) => records.into_iter().take(most).map(JobRecord::summary).collect(),
            Query::Job(job) => {
                let whole = |id| latest.get(&id).map_or(id, |record| record.job());
                records.into_iter().filter(|it| it.id == job || whole(it.listed_id()) == whole(job)).cloned().collect()
            }
        }
    }

    pub fn on_command_started(&mut self, now_ms: u64, record: JobRecord) {
        let job = record.id;
        self.begin(record);
        self.change(now_ms, job, JobState::Running, |_| {});
    }

    pub fn on_command_output(&mut self, now_ms: u64, job: JobId, text: &str) {
        self.change(now_ms, job, JobState::Running, |record| record.output.push(text, KEPT_OUTPUT_BYTES));
    }

    pub fn on_command_ended(&mut self, now_ms: u64, job: JobId, state: JobState, ending: JobEnding) {
        self.change(now_ms, job, state, |record| record.ending = ending);
        self.active.remove(&job);
    }

    pub fn on_driver_report(&mut self, now_ms: u64, job: JobId, report: DriverReport) {
        let DriverReport { origin, moves, progress, profile, output, ending, awaits_exit_status, age, delay } = report;
        let now_ms = now_ms.saturating_sub(delay.as_millis() as u64);
        let started_at = Stamp(self.clock.stamp().0.saturating_sub((age + delay).as_micros() as u64));
        if !self.active.contains_key(&job) {
            if self.table.get(job).is_some_and(|known| known.state.is_final()) {
                return;
            }
            self.begin(JobRecord::new(job, origin, self.node));
        }
        let Some(active) = self.active.get_mut(&job) else { return };
        // The driver's last report may have overtaken earlier ones.
        if moves < active.record.moves || (active.awaits_exit_status && ending.is_none()) {
            return;
        }
        active.awaits_exit_status = awaits_exit_status;
        let known = &active.record;
        let new_failures = progress.failures.iter().skip(known.progress.failures.len());
        self.milestones.extend(new_failures.map(|group| Milestone::TaskFailed(known.listed_id(), group.clone())));
        self.change(now_ms, job, ending.as_ref().map_or(JobState::Running, JobState::after), |record| {
            // Any report may have been slow to arrive, so the one that gives the earliest start is nearest the truth.
            (record.moves, record.progress, record.started_at) = (moves, progress, record.started_at.min(started_at));
            record.output.extend(&output, KEPT_OUTPUT_BYTES);
            (record.profile, record.ending) = (profile, ending.unwrap_or_default());
        });
    }

    /// Leaves it to the driver's new node to log what becomes of the job. This node still writes its own version of the
    /// record, in case the new node dies before it has published one.
    pub fn on_driver_moved_on(&mut self, job: JobId, moves: u32) {
        self.active.entry(job).and_modify(|active| active.moves_elsewhere = moves);
    }

    /// Notes that the driver's process is gone. The driver's last report may still follow.
    pub fn on_driver_exited(&mut self, job: JobId) {
        self.active.entry(job).and_modify(|active| active.has_exited = true);
    }

    /// Records that the cluster has ended a job whose driver sent no last report to this node. If the driver had moved
    /// to another node, then that node's version of the record wins.
    pub fn on_driver_ended(&mut self, now_ms: u64, job: JobId, was_stopped: bool) {
        if was_stopped && !self.active.contains_key(&job) {
            return self.mark_copy_stopped(now_ms, job);
        }
        let Some(active) = self.active.get(&job).filter(|active| active.record.command.is_none()) else { return };
        let (state, error) = match (was_stopped, active.has_exited) {
            (true, _) => (JobState::Stopped, None),
            _ if active.awaits_exit_status => return,
            (false, true) => (JobState::Failed, Some(DRIVER_CRASHED)),
            (false, false) => (JobState::Lost, Some(DRIVER_VANISHED)),
        };
        self.change(now_ms, job, state, |record| record.ending = JobEnding::new(error, None));
        self.active.remove(&job);
    }

    /// The record's writer may be gone. The revision stays as it is, so an outcome that the writer does record wins.
    fn mark_copy_stopped(&mut self, now_ms: u64, job: JobId) {
        // A command that stayed lost would keep its id from being used again, or would seem to be waiting for its next life.
        let needs_outcome =
            |copy: &JobRecord| copy.command.is_none() || copy.submission_id.is_some() || copy.life.is_some();
        if let Some(copy) = self.table.get(job).filter(|copy| needs_outcome(copy) && !copy.state.is_final()) {
            let (state, ending, last_seen_at) = (JobState::Stopped, JobEnding::default(), self.clock.stamp());
            let record = JobRecord { state, ending, last_seen_ms: now_ms, last_seen_at, ..JobRecord::clone(copy) };
            self.table.merge(record.into());
        }
    }

    /// Publishes what has changed since the last checkpoint. Jobs whose drivers are among `silent` are marked as lost,
    /// and all others as running.
    pub fn checkpoint(&mut self, now_ms: u64, silent: &[JobId]) {
        for job in self.active.keys().copied().collect::<Vec<_>>() {
            let state = if silent.contains(&job) { JobState::Lost } else { JobState::Running };
            let ActiveJob { record, awaits_exit_status, .. } = &self.active[&job];
            if *awaits_exit_status {
                if now_ms.abs_diff(record.last_seen_ms) >= EXIT_STATUS_DUE_MS {
                    self.change(now_ms, job, JobState::Lost, |it| {
                        it.ending = JobEnding::new(Some(DRIVER_VANISHED), None)
                    });
                    self.active.remove(&job);
                }
                continue;
            }
            let is_stale = state == JobState::Running && now_ms.abs_diff(record.last_seen_ms) >= REFRESH_JOB_EVERY_MS;
            if state != record.state || is_stale {
                self.change(now_ms, job, state, |_| {});
            }
        }
        self.publish_news();
    }

    /// Puts every record that has changed into the table.
    pub fn publish_news(&mut self) {
        for active in self.active.values_mut() {
            if mem::take(&mut active.has_news) {
                self.table.merge(active.record.clone().into());
            }
        }
    }

    fn begin(&mut self, record: JobRecord) {
        self.provisional.retain(|&job| self.table.get(job).is_some() || self.active.contains_key(&job));
        self.provisional.extend(self.table.get(record.id).is_none().then_some(record.id));
        let started_at = self.table.get(record.id).map_or_else(|| self.clock.stamp(), |known| known.started_at);
        let record = JobRecord { started_at, ..record };
        self.active.insert(
            record.id,
            ActiveJob { record, has_news: false, has_exited: false, awaits_exit_status: false, moves_elsewhere: 0 },
        );
    }

    /// Makes a new version of an active record, and publishes it unless it can wait for the next checkpoint.
    fn change(&mut self, now_ms: u64, job: JobId, state: JobState, edit: impl FnOnce(&mut JobRecord)) {
        let Some(ActiveJob { record, has_news, moves_elsewhere, .. }) = self.active.get_mut(&job) else { return };
        let (earlier_state, earlier_moves) = (mem::replace(&mut record.state, state), record.moves);
        edit(record);
        record.revision += 1;
        if state != JobState::Lost || record.command.is_some() {
            (record.last_seen_ms, record.last_seen_at) = (now_ms, self.clock.stamp());
        }
        *has_news = record.revision > 1 && (state, record.moves) == (earlier_state, earlier_moves);
        if !*has_news {
            let published = Arc::new(record.clone());
            self.table.merge(published.clone());
            let is_worth_logging = state != earlier_state && record.moves >= *moves_elsewhere;
            self.milestones.extend(is_worth_logging.then_some(Milestone::StateChanged(published)));
        }
        if state.is_final() {
            self.active.remove(&job);
        }
    }

    pub fn check_invariants(&self) {
        self.table.check_invariants();
        assert!(self.active().all(|record| record.node == self.node && !record.state.is_final()));
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::protocol::ids::OwnerId;
    use crate::protocol::output_tail::OutputTail;

    fn job() -> JobId {
        JobId { driver: OwnerId::driver(NodeId::from_bits(1), 0) }
    }

    fn report(moves: u32, ending: Option<JobEnding>) -> DriverReport {
        let (origin, progress, profile, output, age, delay) = Default::default();
        DriverReport { origin, moves, progress, profile, output, ending, awaits_exit_status: false, age, delay }
    }

    /// Returns the recorder of a node to which the driver has attached.
    fn attached(moves: u32) -> Recorder {
        let mut recorder = Recorder::new(NodeId::from_bits((moves + 1).into()));
        recorder.on_driver_report(0, job(), report(moves, None));
        recorder
    }

    /// Returns the job's state at a replica that has been sent these nodes' tables.
    fn state_at_replica(writers: &[&Recorder]) -> JobState {
        let mut replica = Recorder::new(NodeId::from_bits(99));
        for writer in writers {
            writer.check_invariants();
            replica.merge(writer.table().records().cloned().collect());
        }
        replica.query(Query::Job(job()))[0].state
    }

    #[test]
    fn output_waits_for_a_checkpoint_but_its_writer_serves_it_at_once() {
        let mut writer = attached(0);
        let started = writer.table().generation();
        for start in 0..100 {
            let output = OutputTail { start, text: "x".into() };
            writer.on_driver_report(1, job(), DriverReport { output, ..report(0, None) });
        }
        assert_eq!((writer.table().generation(), writer.query(Query::Job(job()))[0].output.end()), (started, 100));
        (2..5).for_each(|now_ms| writer.checkpoint(now_ms, &[]));
        assert_eq!(writer.table().generation(), started + 1);
    }

    #[test]
    fn a_full_history_keeps_new_jobs_after_the_time_of_day_is_set_back_and_after_a_restart() {
        let run = |recorder: &mut Recorder, nth, now_ms| {
            let job = JobId { driver: OwnerId::driver(NodeId::from_bits(1), nth) };
            recorder.on_driver_report(now_ms, job, report(0, Some(JobEnding::default())));
            assert_eq!(recorder.query(Query::Latest(1))[0].id, job);
        };
        let mut recorder = Recorder::new(NodeId::from_bits(1));
        recorder.set_clock(Stamp(1 << 40));
        (0..2001).for_each(|nth| run(&mut recorder, nth, 1_000_000));
        run(&mut recorder, 2001, 1000);

        let mut restarted = Recorder::new(NodeId::from_bits(2));
        restarted.merge(recorder.table().records().cloned().collect());
        restarted.set_clock(Stamp(0));
        run(&mut restarted, 2002, 0);
    }

    #[test]
    fn jobs_that_began_on_a_lagging_clock_move_forward_with_it_once() {
        let ended = JobId { driver: OwnerId::driver(NodeId::from_bits(1), 1) };
        let mut writer = attached(0);
        writer.on_driver_report(0, ended, report(0, Some(JobEnding::default())));
        let mut replica = Recorder::new(NodeId::from_bits(99));
        replica.merge(writer.table().records().cloned().collect());
        for reading in [1000, 5000] {
            writer.observe_clock(Stamp(reading));
            replica.merge(writer.table().records().cloned().collect());
            let starts = [job(), ended].map(|job| replica.query(Query::Job(job))[0].started_at.0);
            assert!(990 < starts[0] && starts[0] < starts[1] && starts[1] <= 1000, "{starts:?}");
        }
    }

    #[test]
    fn a_report_that_arrives_late_does_not_make_its_job_the_last_to_have_started() {
        let mut recorder = Recorder::new(NodeId::from_bits(1));
        recorder.set_clock(Stamp(100_000_000));
        let [age, delay] = [20, 30].map(Duration::from_secs);
        recorder.on_driver_report(100_000, job(), DriverReport { age, delay, ..report(1, Some(JobEnding::default())) });
        let record = &recorder.query(Query::Job(job()))[0];
        assert_eq!((record.started_at.0 / 1000, record.last_seen_ms), (50_000, 70_000));
    }

    #[test]
    fn a_silent_driver_is_lost_until_it_is_heard_from_at_any_node() {
        let mut first = attached(0);
        first.checkpoint(1, &[job()]);
        assert_eq!(state_at_replica(&[&first]), JobState::Lost);
        first.checkpoint(2, &[]);
        assert_eq!(state_at_replica(&[&first]), JobState::Running);

        let mut second = attached(1);
        first.on_driver_ended(3, job(), false);
        assert_eq!(state_at_replica(&[&second, &first]), JobState::Running);
        second.on_driver_report(4, job(), report(1, Some(JobEnding::default())));
        assert_eq!(state_at_replica(&[&second, &first]), JobState::Succeeded);
    }

    #[test]
    fn a_drivers_exit_is_a_crash_only_if_no_node_got_its_last_report() {
        let (mut first, mut second) = (attached(0), attached(1));
        first.on_driver_exited(job());
        first.on_driver_ended(1, job(), false);
        assert_eq!(state_at_replica(&[&first, &second]), JobState::Failed);
        second.on_driver_exited(job());
        second.on_driver_report(1, job(), report(1, Some(JobEnding::default())));
        second.on_driver_ended(1, job(), false);
        second.on_driver_report(2, job(), report(1, None));
        assert_eq!(state_at_replica(&[&first, &second]), JobState::Succeeded);
    }

    #[test]
    fn an_exit_status_counts_whether_it_arrives_before_or_after_the_last_report() {
        let exiting = || DriverReport { awaits_exit_status: true, ..report(0, None) };
        let exited = || report(1, Some(JobEnding::new(None, Some(3))));
        for reports in [[exiting(), exited()], [exited(), exiting()]] {
            let mut writer = attached(0);
            for report in reports {
                writer.on_driver_report(1, job(), report);
                writer.on_driver_ended(1, job(), false);
                assert_ne!(state_at_replica(&[&writer]), JobState::Succeeded);
            }
            assert_eq!(state_at_replica(&[&writer]), JobState::Failed);
        }
    }

    #[test]
    fn a_job_whose_exit_status_does_not_arrive_is_lost_until_it_does() {
        let mut writer = attached(0);
        writer.on_driver_report(0, job(), DriverReport { awaits_exit_status: true, ..report(0, None) });
        writer.on_driver_exited(job());
        writer.on_driver_ended(0, job(), false);
        for (now_ms, state) in [(1, JobState::Running), (EXIT_STATUS_DUE_MS, JobState::Lost)] {
            writer.checkpoint(now_ms, &[]);
            assert_eq!(state_at_replica(&[&writer]), state);
        }
        writer.on_driver_report(EXIT_STATUS_DUE_MS, job(), report(1, Some(JobEnding::default())));
        assert_eq!(state_at_replica(&[&writer]), JobState::Succeeded);
    }
}
