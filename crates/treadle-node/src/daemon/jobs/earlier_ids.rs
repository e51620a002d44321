//! Reads what earlier versions stored of ids and stops. Each life gets a ballot below any that this version casts, so to read
//! them again at every start changes nothing.

use std::fs;
use std::io::ErrorKind;
use std::path::Path;
use std::sync::Arc;

use serde::Deserialize;
use treadle_core::Set;
use treadle_core::job_history::{JobRecord, JobState};
use treadle_core::job_starts::{Ballot, Fact, LatestLife, Outcome, Presence, Subject, Submitter};
use treadle_core::protocol::ids::{JobId, NodeId, OwnerId};

use super::empty_files::{self, Error};

/// A line of `ids.jsonl`.
#[derive(Deserialize)]
enum Line {
    /// Has the digest of the id.
    Succeeded(u64),
    HeardToItsEnd(NodeId),
}

pub fn in_records(records: &[Arc<JobRecord>]) -> Vec<Fact> {
    let life_of = |record: &JobRecord| {
        let outcome = match record.state {
            JobState::Succeeded => Some(Outcome::Succeeded),
            JobState::Failed => Some(Outcome::Failed),
            JobState::Stopped => Some(Outcome::Stopped),
            // A lost job has an error only once it has ended.
            JobState::Running | JobState::Lost => record.ending.error.as_ref().map(|_| Outcome::Lost),
        };
        Some(Fact::Life(LatestLife {
            submitter: Some(Submitter::new(&record.origin.user, record.command.as_ref()?)),
            job: record.job(),
            number: record.life.map_or(1, |life| life.number),
            ..life(Subject::of_id(record.submission_id.as_ref()?), record.started_at.0, record.id, outcome)
        }))
    };
    let stops = records.iter().filter(|it| it.state == JobState::Stopped).map(|it| Fact::Stopped(it.id));
    records.iter().filter_map(|record| life_of(record)).chain(stops).collect()
}

pub fn in_folder(folder: &Path) -> Result<Vec<Fact>, Error> {
    let starts = Vec::from_iter(empty_files::add_and_list(folder, "started-", Vec::new(), parse_start)?);
    let lines = match fs::read(folder.join("ids.jsonl")) {
        Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
        lines => lines?,
    };
    // A success whose start is still there takes its place among the starts, since a later life may have replaced it.
    let placed = Set::from_iter(starts.iter().filter(|(it, _)| it.outcome.is_some()).map(|(it, _)| it.subject));
    let fact_of = |line| match line {
        Line::Succeeded(digest) if placed.contains(&Subject::Id(digest)) => None,
        Line::Succeeded(digest) => {
            let unknown = JobId { driver: OwnerId::driver(NodeId::from_bits(0), 0) };
            Some(Fact::Life(life(Subject::Id(digest), u64::MAX, unknown, Some(Outcome::Succeeded))))
        }
        Line::HeardToItsEnd(node) => {
            Some(Fact::Node(Presence { node, turn: 0, has_left: true, has_vote: false, address: String::new() }))
        }
    };
    let lines = lines.split(|&byte| byte == b'\n').filter_map(|line| serde_json::from_slice(line).ok());
    Ok(lines.filter_map(fact_of).chain(starts.into_iter().map(|(start, _)| Fact::Life(start))).collect())
}

fn parse_start(name: &str) -> Option<LatestLife> {
    let [at, record, digest, has_succeeded] = Vec::from_iter(name.split('-')).try_into().ok()?;
    let outcome = has_succeeded.parse::<bool>().ok()?.then_some(Outcome::Succeeded);
    Some(life(Subject::Id(digest.parse().ok()?), at.parse().ok()?, JobId::parse(record)?, outcome))
}

fn life(subject: Subject, place: u64, id: JobId, outcome: Option<Outcome>) -> LatestLife {
    let (ballot, submitter, replaced) = (Ballot::Imported(place), None, Vec::new());
    LatestLife {
        subject,
        is_settled: false,
        ballot,
        outcome,
        submitter,
        job: id,
        life: id,
        number: 1,
        retries_left: 0,
        replaced,
    }
}
