//! Takes a submission, and starts it unless a job with the same `--id` is running or has succeeded.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tokio::time::sleep;
use treadle_core::job_history::{JobRecord, JobState, Life};
use treadle_core::protocol::ids::{JobId, NodeId};
use treadle_core::protocol::job::JobOrigin;

use super::census::{Census, Subject, latest_lives};
use super::runner::TIME_TO_STOP;
use super::submission::{Submission, SubmitError};
use super::submitted::{Launch, Staged};
use super::{Context, lives};

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Submitted {
    pub job: JobId,
    /// The record of the job's latest life, and the node on which that runs or ran.
    pub life: JobId,
    pub node: NodeId,
    pub how: Acceptance,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Acceptance {
    /// `lacks_standby` means that the job has retries, but no other node would start it again yet.
    Started { lacks_standby: bool },
    /// An earlier job has the id.
    Attached { has_succeeded: bool, has_other_command: bool },
}

/// What an earlier job means for a new submission with its id. The greatest decides.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Bearing {
    Ended,
    /// The job's node has died, and its runner may still be ending the command.
    Orphaned,
    /// The job's node is silent or not yet back, and nothing would end the job if that node came back.
    Unheard,
    Stopping,
    Succeeded,
    /// The job is running, or is about to be started again.
    Running,
}

fn bearing_of(latest: &JobRecord, census: &Census) -> Bearing {
    let sightings = || census.sightings.values();
    let is_running = sightings().any(|sighting| sighting.running.contains(&latest.id));
    let has_standby = sightings().any(|sighting| sighting.standing_by.contains(&latest.job()));
    match latest.state {
        JobState::Succeeded => Bearing::Succeeded,
        JobState::Stopped if is_running => Bearing::Stopping,
        // Any node can record a stop, but only the job's own knows that its command has ended.
        JobState::Stopped if !census.sightings.contains_key(&latest.node) => Bearing::Orphaned,
        JobState::Stopped | JobState::Failed => Bearing::Ended,
        _ if is_running || (has_standby && latest.life.is_some_and(|life| life.retries_left > 0)) => Bearing::Running,
        // A lost job has an error only once it has ended.
        _ if latest.ending.error.is_some() => Bearing::Ended,
        _ if census.knows_end_of(latest.node) => Bearing::Orphaned,
        _ => Bearing::Unheard,
    }
}

pub async fn submit(context: &Arc<Context>, submission: Arc<Submission>) -> Result<Submitted, SubmitError> {
    let first = || Life { job: JobId { driver: context.new_driver_id() }, number: 1, retries_left: submission.retries };
    let (life, mut kept) = ((submission.retries > 0).then(first), None);
    let launch = loop {
        let mut census = None;
        if let Some(id) = &submission.id {
            let taken = Census::take(context, &Subject::Id(id.clone()), None).await;
            let census = census.insert(taken.ok_or(SubmitError::NoAnswer)?);
            let earlier = latest_lives(&census.sightings).into_values().map(|it| (bearing_of(it, census), it));
            match earlier.max_by_key(|(bearing, record)| (*bearing, record.started_at)) {
                Some((Bearing::Running | Bearing::Succeeded, record)) => return attach(record, &submission),
                Some((Bearing::Stopping, record)) => return Err(SubmitError::StillStopping(record.job())),
                Some((Bearing::Unheard, record)) => return Err(SubmitError::Unheard(record.job())),
                _ if census.silent() >= census.sightings.len() || !census.includes_a_replica() => {
                    return Err(SubmitError::OutOfTouch);
                }
                _ if census.lacks_a_record() => return Err(SubmitError::RecordMissing),
                Some((Bearing::Orphaned, _)) => sleep(TIME_TO_STOP).await,
                Some((Bearing::Ended, _)) | None => {}
            }
        }
        let staged = match kept.take() {
            Some(staged) => staged,
            None => Staged::new(context, submission.clone(), life).await?,
        };
        if census.as_ref().is_none_or(Census::is_fresh) {
            break Launch::record(context, staged).await?;
        }
        kept = Some(staged);
    };
    let id = launch.id();
    let lacks_standby = lives::start(context, launch).await;
    let job = life.map_or(id, |life| life.job);
    Ok(Submitted { job, life: id, node: context.member.id, how: Acceptance::Started { lacks_standby } })
}

fn attach(record: &JobRecord, submission: &Submission) -> Result<Submitted, SubmitError> {
    if record.origin.user != JobOrigin::truncate_name(&submission.user) {
        return Err(SubmitError::IdOfAnotherUser(record.job()));
    }
    let has_other_command = record.command.as_ref() != Some(&submission.command);
    let how = Acceptance::Attached { has_succeeded: record.state == JobState::Succeeded, has_other_command };
    Ok(Submitted { job: record.job(), life: record.id, node: record.node, how })
}
