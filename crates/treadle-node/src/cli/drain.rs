//! `treadle drain`: takes a node out of its cluster without losing the replicas that it holds.

use std::time::{Duration, Instant};

use bytesize::ByteSize;
use treadle_core::protocol::report::DrainReport;
use treadle_core::protocol::timing::{DEFAULT_DRAIN_TIMEOUT, PROMISED_LIMIT};

use super::cluster::{Admin, ClusterOptions, TIMEOUT};
use super::{Error, say, say_meanwhile};

const BETWEEN_PROGRESS_LINES: Duration = Duration::from_secs(5);

#[derive(Debug, clap::Args)]
pub struct Drain {
    /// The node's address or id, as `treadle status` lists them
    node: String,
    /// How long its running tasks, actors and submitted jobs are given before they are ended. Its copies, and the futures
    /// that its workers own, are always handed over first, however long that takes
    #[arg(long, value_name = "SECONDS", default_value_t = DEFAULT_DRAIN_TIMEOUT.as_secs() as u32)]
    timeout: u32,
    #[command(flatten)]
    cluster: ClusterOptions,
}

impl Drain {
    pub fn run(self) -> Result<(), Error> {
        let mut node = self.connect()?;
        let address = node.member().address();
        let (mut said_at, mut moved_at, mut bytes_left) = (None::<Instant>, Instant::now(), 0);
        let mut records_awaited_since = Instant::now();
        let mut had_other_reason_at = Instant::now();
        let ended = node.drain(Duration::from_secs(self.timeout.into()), |report| {
            // Short copies show in the bytes that are left, unless they are refused. A long one shows only at its end.
            let is_copying = report.longest_copy > PROMISED_LIMIT / 2;
            if std::mem::replace(&mut bytes_left, report.bytes_to_move) != report.bytes_to_move || is_copying {
                moved_at = Instant::now();
            }
            if report.time_left.is_zero() && bytes_left > 0 && moved_at.elapsed() > PROMISED_LIMIT {
                return Err(Error::StillDraining { address: address.clone(), bytes: ByteSize(bytes_left) });
            }
            if !report.is_moving_job_records {
                records_awaited_since = Instant::now();
            } else if report.time_left.is_zero() && records_awaited_since.elapsed() > PROMISED_LIMIT {
                return Err(Error::HistoryNotMoved(address.clone()));
            }
            if !report.time_left.is_zero() || bytes_left > 0 {
                had_other_reason_at = Instant::now();
            }
            if let Some(workers) = needed_workers(report).filter(|_| had_other_reason_at.elapsed() > PROMISED_LIMIT) {
                return Err(Error::StillNeeded { address: address.clone(), workers });
            }
            if said_at.is_none_or(|at| at.elapsed() >= BETWEEN_PROGRESS_LINES) {
                said_at = Some(Instant::now());
                say_what_is_awaited(report);
            }
            Ok(())
        })?;

        let only_copies =
            (ended.last_copy_bytes > 0).then(|| format!("{} of only copies", ByteSize(ended.last_copy_bytes)));
        if let Some(lost) = list(only_copies.into_iter().chain(needed_workers(&ended))) {
            return Err(Error::LostInDrain { address, lost });
        }
        if !ended.is_complete {
            return Err(Error::DrainCutShort(address));
        }
        if let Some(work) = list(work(&ended)) {
            tell!("warning: the drain ran out of time, and ended {work}. A longer --timeout would have waited.");
        }
        if let Some(results) = undelivered_results(&ended) {
            tell!("warning: the node left with {results}. Any that did not arrive counts as a task that was ended.");
        }
        say(format_args!("The node at {address} has left."))
    }

    fn connect(&self) -> Result<Admin, Error> {
        if self.node.contains(':') {
            return self.cluster.connect(&self.node);
        }
        let membership = self.cluster.connect_to_cluster()?.membership()?;
        let member_state = membership.iter().find(|member_state| member_state.member.id.to_string() == self.node);
        let member = &member_state.ok_or_else(|| Error::NoSuchNode(self.node.clone()))?.member;
        let node = self.cluster.directory()?.connect(&self.node, &member.address(), TIMEOUT)?;
        // Another node may have started at the member's address since the membership was read.
        Some(node).filter(|node| node.member().id == member.id).ok_or_else(|| Error::NoSuchNode(self.node.clone()))
    }
}

fn say_what_is_awaited(report: &DrainReport) {
    if report.bytes_to_move > 0 {
        say_meanwhile(format_args!("Waiting for {} of copies to move to other nodes.", ByteSize(report.bytes_to_move)));
    }
    if report.is_moving_job_records {
        say_meanwhile("Waiting for the job history to move to other nodes.");
    }
    if let Some(workers) = needed_workers(report) {
        say_meanwhile(format_args!("Waiting for {workers}."));
    }
    if let Some(work) = list(work(report).chain(undelivered_results(report))).filter(|_| !report.time_left.is_zero()) {
        say_meanwhile(format_args!("Waiting up to {} s more for {work}.", report.time_left.as_secs()));
    }
}

fn work(report: &DrainReport) -> impl Iterator<Item = String> {
    let kinds = [
        counted(report.retryable_tasks, "task", " that can run again elsewhere at no cost in retries"),
        counted(report.unretryable_tasks, "task", " that cannot be retried"),
        counted(report.actors, "actor", " whose state has no copy"),
        counted(report.submitted_jobs, "submitted job", " that cannot move to another node"),
    ];
    kinds.into_iter().flatten()
}

fn undelivered_results(report: &DrainReport) -> Option<String> {
    counted(report.undelivered_results, "result", " that a driver or worker has not acknowledged")
}

fn needed_workers(report: &DrainReport) -> Option<String> {
    counted(report.needed_workers, "worker", " with futures that other processes still need")
}

fn counted(count: usize, noun: &str, rest: &str) -> Option<String> {
    (count > 0).then(|| format!("{count} {noun}{}{rest}", if count == 1 { "" } else { "s" }))
}

fn list(items: impl Iterator<Item = String>) -> Option<String> {
    items.reduce(|list, item| format!("{list}, and {item}"))
}
