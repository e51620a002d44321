//! `treadle drain`: takes nodes out of their cluster without losing the replicas that they hold.

use std::thread;
use std::time::{Duration, Instant};

use bytesize::ByteSize;
use treadle_core::protocol::member::MemberState;
use treadle_core::protocol::report::DrainReport;
use treadle_core::protocol::timing::{DEFAULT_DRAIN_TIMEOUT, PROMISED_LIMIT};
use treadle_node::drain_summary::{
    list, lost, needed_workers, undelivered_results, undelivered_stops, unmoved_copies, work,
};
use treadle_node::timing::{BETWEEN_DRAIN_PROGRESS_LINES, COMMAND_TIMEOUT, TIME_TO_REMOVE_FILES};

use super::cluster::{Admin, ClusterOptions, Directory};
use super::{Error, say, say_meanwhile};

#[derive(Debug, clap::Args)]
pub struct Drain {
    /// Each node's address or id, as `treadle status` lists them. Nodes that are drained together move nothing to each other
    #[arg(value_name = "NODE", required = true)]
    nodes: Vec<String>,
    /// How long running tasks, actors and submitted jobs are given before they are ended
    #[arg(long, value_name = "SECONDS", default_value_t = DEFAULT_DRAIN_TIMEOUT.as_secs() as u32)]
    timeout: u32,
    /// Leave within this time, even if something is lost. Running work gets at most half of it [default: stay until the copies,
    /// and the futures that workers own, are handed over]
    #[arg(long, value_name = "SECONDS")]
    deadline: Option<u32>,
    #[command(flatten)]
    cluster: ClusterOptions,
}

impl Drain {
    pub fn run(self) -> Result<(), Error> {
        let (this, deadline) = (&self, self.deadline.map(|it| Instant::now() + Duration::from_secs(it.into())));
        // Ids are looked up before any drain begins, since the node that is asked may be one of those that leave.
        let has_ids = self.nodes.iter().any(|name| !name.contains(':'));
        let members = has_ids.then(|| self.members()).transpose()?;
        let members = members.as_ref();
        // Each node has a thread from the start, so that one which does not answer uses up nobody else's notice.
        let mut errors: Vec<Error> = thread::scope(|scope| {
            let drains = Vec::from_iter(
                self.nodes.iter().map(|node| scope.spawn(move || this.drain(this.connect(node, members)?, deadline))),
            );
            drains.into_iter().filter_map(|drain| drain.join().expect("a drain does not panic").err()).collect()
        });
        // A closed output does not count as a failure, so it must not stand in for one.
        errors.sort_by_key(|error| !matches!(error, Error::Output(_)));
        let last = errors.pop();
        errors.iter().for_each(|error| tell!("error: {error}"));
        last.map_or(Ok(()), Err)
    }

    fn drain(&self, mut node: Admin, deadline: Option<Instant>) -> Result<(), Error> {
        let address = node.member().address();
        let prefix = if self.nodes.len() > 1 { format!("{address}: ") } else { String::new() };
        let (mut said_at, mut moved_at, mut bytes_left) = (None::<Instant>, Instant::now(), 0);
        let mut records_awaited_since = Instant::now();
        let mut had_other_reason_at = Instant::now();
        let ended = node.drain(Duration::from_secs(self.timeout.into()), deadline, |report| {
            if said_at.is_none_or(|at| at.elapsed() >= BETWEEN_DRAIN_PROGRESS_LINES) {
                said_at = Some(Instant::now());
                say_what_is_awaited(&prefix, report);
            }
            if report.deadline_in.is_some() {
                return Ok(());
            }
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
            Ok(())
        })?;
        await_free_folder(&mut node, &prefix, deadline);

        if let Some(copies) = unmoved_copies(&ended) {
            tell!("warning: {prefix}the node left with {copies}.");
        }
        if let Some(lost) = lost(&ended) {
            return Err(Error::LostInDrain { address, lost });
        }
        if !ended.is_complete {
            return Err(Error::DrainCutShort(address));
        }
        if let Some(work) = list(work(&ended)) {
            let advice = if deadline.is_some() {
                "Work gets its --timeout, and at most half of --deadline."
            } else {
                "A longer --timeout would have waited."
            };
            tell!("warning: {prefix}the drain ran out of time, and ended {work}. {advice}");
        }
        if let Some(results) = undelivered_results(&ended) {
            if ended.keepers_of_results > 0 {
                let keepers =
                    if ended.keepers_of_results == 1 { "one other node keeps" } else { "two other nodes keep" };
                let fate = "A task with no retries still fails if its owner has given up on this node.";
                tell!("warning: {prefix}{keepers} {results}. {fate}");
            } else {
                let fate = "Any that did not arrive counts as a task that was ended.";
                tell!("warning: {prefix}the node left with {results}. {fate}");
            }
        }
        say(format_args!("The node at {address} has left."))
    }

    fn members(&self) -> Result<(Vec<MemberState>, Directory), Error> {
        Ok((self.cluster.connect_to_cluster()?.membership()?, self.cluster.directory()?))
    }

    fn connect(&self, name: &str, members: Option<&(Vec<MemberState>, Directory)>) -> Result<Admin, Error> {
        let Some((membership, directory)) = members.filter(|_| !name.contains(':')) else {
            return self.cluster.connect(name);
        };
        let member_state = membership.iter().find(|member_state| member_state.member.id.to_string() == name);
        let member = &member_state.ok_or_else(|| Error::NoSuchNode(name.to_owned()))?.member;
        let node = directory.connect(name, &member.address(), COMMAND_TIMEOUT)?;
        // Another node may have started at the member's address since the membership was read.
        Some(node).filter(|node| node.member().id == member.id).ok_or_else(|| Error::NoSuchNode(name.to_owned()))
    }
}

fn await_free_folder(node: &mut Admin, prefix: &str, deadline: Option<Instant>) {
    let now = Instant::now();
    let give_up =
        deadline.map_or(now + TIME_TO_REMOVE_FILES, |at| at.clamp(now + PROMISED_LIMIT, now + TIME_TO_REMOVE_FILES));
    while !node.await_free_folder(BETWEEN_DRAIN_PROGRESS_LINES) {
        if Instant::now() >= give_up {
            return tell!(
                "warning: {prefix}the node is still removing its files, and no other can use its folder until then."
            );
        }
        say_meanwhile(format_args!("{prefix}Waiting for the node to remove its files."));
    }
}

fn say_what_is_awaited(prefix: &str, report: &DrainReport) {
    let say_waiting = |rest: String| say_meanwhile(format_args!("{prefix}Waiting {rest}."));
    if report.bytes_to_move > 0 {
        say_waiting(format!("for {} of copies to move to other nodes", ByteSize(report.bytes_to_move)));
    }
    if report.is_moving_job_records {
        say_waiting("for the job history to move to other nodes".to_owned());
    }
    if let Some(awaited) = list(needed_workers(report).into_iter().chain(undelivered_stops(report))) {
        say_waiting(format!("for {awaited}"));
    }
    if let Some(work) = list(work(report).chain(undelivered_results(report))).filter(|_| !report.time_left.is_zero()) {
        say_waiting(format!("up to {} s more for {work}", report.time_left.as_secs()));
    }
}
