//! Finds out whether a job is running anywhere, before this node starts it.
//!
//! There is no vote and no lock. A node first notes that it means to start the job, and then asks every running node what it
//! knows. Of two nodes that do so at once, at least one therefore sees the other's note, or the record that has replaced it.
//! That holds only while the others still ask this node, so a census is good for a few seconds only.

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use treadle_core::job_history::{JobRecord, JobState, Life, Stamp, choose_replicas, digest_of_id};
use treadle_core::protocol::ids::{JobId, NodeId};
use treadle_core::protocol::member::{MemberState, MemberStatus};
use treadle_core::protocol::time::Time;
use treadle_core::protocol::timing::{GIVE_UP_AFTER, PROMISED_LIMIT};
use treadle_core::{Map, Set};

use super::id_facts::Fact;
use super::routed::{self, TIME_TO_ANSWER};
use super::starts::Start;
use super::submission::Submission;
use super::{Context, JobReply, JobRequest};

const PAUSE_BETWEEN_ROUNDS: Duration = Duration::from_millis(50);
/// A node that has heard from the others cannot have been given up on within this time.
pub const FRESH_FOR: Duration = Duration::from_secs(GIVE_UP_AFTER.as_secs() * 2 / 3);

/// What must not run twice at once.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Subject {
    /// All the jobs that were submitted with this `--id`.
    Id(String),
    /// The lives of a job that has no such id.
    Lives(JobId),
}

impl Subject {
    pub fn of(submission: &Submission, life: Option<Life>) -> Option<Self> {
        submission.id.clone().map(Self::Id).or(life.map(|life| Self::Lives(life.job)))
    }

    fn covers(&self, record: &JobRecord) -> bool {
        match self {
            Self::Id(id) => record.submission_id.as_ref() == Some(id),
            Self::Lives(job) => record.job() == *job,
        }
    }
}

/// What one node knows of a subject.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Sighting {
    means_to_start: bool,
    has_read_disk: bool,
    pub records: Vec<JobRecord>,
    starts: Vec<Start>,
    pub has_succeeded: bool,
    /// Those nodes of the starts and records that this one has heard to their ends.
    heard_to_their_ends: Vec<NodeId>,
    /// The records of jobs that started before this may have been dropped for lack of room.
    is_full_since: Option<Stamp>,
    /// The records whose commands are running on this node.
    pub running: Vec<JobId>,
    /// The jobs that this node would start again.
    pub standing_by: Vec<JobId>,
    /// Whether this node lists the node that it was asked about as running.
    pub hears_suspect: bool,
}

/// The subjects that this node means to start.
#[derive(Debug, Default)]
pub struct Intents(Mutex<Set<Subject>>);

impl Intents {
    fn lock(&self) -> MutexGuard<'_, Set<Subject>> {
        self.0.lock().expect("a panic ends the daemon")
    }
}

struct Intent(Arc<Context>, Subject);

impl Drop for Intent {
    fn drop(&mut self) {
        self.0.jobs.intents.lock().remove(&self.1);
    }
}

/// The answers of the running nodes. None of them starts the subject while this exists and is fresh, so record the new job first.
pub struct Census {
    pub sightings: Map<NodeId, Sighting>,
    membership: Vec<MemberState>,
    asked_at: Time,
    _intent: Intent,
}

impl Census {
    /// Returns `None` if other nodes mean to start the subject for longer than that should take.
    pub async fn take(context: &Arc<Context>, subject: &Subject, suspect: Option<NodeId>) -> Option<Self> {
        let until_unopposed = async {
            loop {
                if let Some(census) = Self::take_unless_opposed(context, subject, suspect).await {
                    return census;
                }
                sleep(2 * PAUSE_BETWEEN_ROUNDS).await;
            }
        };
        timeout(PROMISED_LIMIT, until_unopposed).await.ok()
    }

    /// Of several nodes that mean to start the subject, all but the one with the lowest id withdraw.
    async fn take_unless_opposed(context: &Arc<Context>, subject: &Subject, suspect: Option<NodeId>) -> Option<Self> {
        let is_first_here = context.jobs.intents.lock().insert(subject.clone());
        let intent = is_first_here.then(|| Intent(context.clone(), subject.clone()))?;
        let (me, began_at) = (context.member.id, treadle_net::now());
        let mut membership = context.inbox.membership().await?;
        loop {
            let asked_at = treadle_net::now();
            let running = membership.iter().filter(|state| state.status.is_running()).map(|state| state.member.id);
            let sightings = ask(context, Vec::from_iter(running), subject, suspect).await;
            membership = context.inbox.membership().await?;
            // A node whose heartbeats pass while its messages do not is never given up on. It counts as a silent one does.
            let is_awaited = |state: &MemberState| {
                matches!(state.status, MemberStatus::Alive | MemberStatus::Draining)
                    && !sightings.contains_key(&state.member.id)
                    && asked_at - began_at < GIVE_UP_AFTER
            };
            match sightings.iter().filter(|(node, it)| **node != me && it.means_to_start).map(|(node, _)| *node).min() {
                Some(rival) if rival < me => return None,
                None if !membership.iter().any(is_awaited) && treadle_net::now() - asked_at < FRESH_FOR => {
                    return Some(Self {
                        sightings: without_stale_copies(sightings),
                        membership,
                        asked_at,
                        _intent: intent,
                    });
                }
                _ => sleep(PAUSE_BETWEEN_ROUNDS).await,
            }
        }
    }

    pub fn is_fresh(&self) -> bool {
        treadle_net::now() - self.asked_at < FRESH_FOR
    }

    pub fn status_of(&self, node: NodeId) -> MemberStatus {
        status_of(&self.membership, node)
    }

    /// The number of members that may be running on the other side of a partition.
    pub fn silent(&self) -> usize {
        let members = self.membership.iter().filter(|state| state.status <= MemberStatus::Silent);
        members.filter(|state| !self.sightings.contains_key(&state.member.id)).count()
    }

    /// Whether one of the history's replicas has answered, and has read its disk.
    pub fn includes_a_replica(&self) -> bool {
        choose_replicas(&self.membership).iter().any(|it| self.sightings.get(&it.id).is_some_and(|it| it.has_read_disk))
    }

    /// Whether a command of the subject is known to have been started, and no node has its record although one should,
    /// or is known to have succeeded, and no record says so.
    pub fn lacks_a_record(&self) -> bool {
        let sightings = || self.sightings.values();
        let records = || sightings().flat_map(|sighting| &sighting.records);
        let found = Set::from_iter(records().map(|it| it.id));
        let is_full_since = is_full_since(&self.sightings);
        // A full history also drops the record of a running job, once a silent node has ceased to refresh it.
        // If a later start has replaced that job, it is the later one's record that decides.
        let may_be_running = |start: &Start| {
            let node = start.record.driver.home;
            self.status_of(node) != MemberStatus::Dead
                && !self.sightings.contains_key(&node)
                && records().all(|it| it.started_at < start.at)
        };
        self.lacks_success()
            || sightings()
                .flat_map(|it| &it.starts)
                .any(|it| !found.contains(&it.record) && (Some(it.at) > is_full_since || may_be_running(it)))
    }

    /// Whether the id is noted as having succeeded, and no record says so.
    pub fn lacks_success(&self) -> bool {
        let mut records = self.sightings.values().flat_map(|sighting| &sighting.records);
        self.sightings.values().any(|it| it.has_succeeded) && records.all(|it| it.state != JobState::Succeeded)
    }

    /// Whether the last command of the id that is known to have succeeded was started before this one.
    pub fn has_succeeded_only_before(&self, command: JobId) -> bool {
        let starts = || self.sightings.values().flat_map(|sighting| &sighting.starts);
        let last_success = starts().filter(|it| it.has_succeeded).map(|it| it.at).max();
        last_success.is_some_and(|at| starts().any(|it| it.record == command && at < it.at))
    }

    /// A node that is not listed may only not be back yet after a restart, and its jobs may have succeeded after the others stopped.
    pub fn knows_end_of(&self, node: NodeId) -> bool {
        let is_listed = self.membership.iter().any(|state| state.member.id == node);
        self.status_of(node) == MemberStatus::Dead
            && (is_listed || self.sightings.values().any(|it| it.heard_to_their_ends.contains(&node)))
    }
}

fn is_full_since(sightings: &Map<NodeId, Sighting>) -> Option<Stamp> {
    sightings.values().filter_map(|sighting| sighting.is_full_since).max()
}

/// A node that was silent may still have a copy that says "running" after the history has dropped the job's outcome. The job's own
/// node shows that up, since it has the record for as long as the command runs.
fn without_stale_copies(mut sightings: Map<NodeId, Sighting>) -> Map<NodeId, Sighting> {
    let is_full_since = is_full_since(&sightings);
    let records = || sightings.values().flat_map(|sighting| &sighting.records);
    let is_old_and_unended =
        |it: &JobRecord| !it.state.is_final() && it.ending.error.is_none() && Some(it.last_seen_at) < is_full_since;
    let is_stale = |record: &&JobRecord| {
        sightings.get(&record.node).is_some_and(|own| own.records.iter().all(|it| it.id != record.id))
            && records().filter(|it| it.id == record.id).all(is_old_and_unended)
    };
    let stale = Set::from_iter(records().filter(is_stale).map(|it| it.id));
    sightings.values_mut().for_each(|sighting| sighting.records.retain(|it| !stale.contains(&it.id)));
    sightings
}

pub fn status_of(membership: &[MemberState], node: NodeId) -> MemberStatus {
    membership.iter().find(|state| state.member.id == node).map_or(MemberStatus::Dead, |state| state.status)
}

/// Returns the latest version of the record of each job's latest life, by job.
pub fn latest_lives(sightings: &Map<NodeId, Sighting>) -> Map<JobId, &JobRecord> {
    let mut records: Vec<&JobRecord> = sightings.values().flat_map(|sighting| &sighting.records).collect();
    records.sort_by_key(|record| (record.rank_among_lives(), record.version()));
    records.into_iter().map(|record| (record.job(), record)).collect()
}

/// Asks these nodes, which may include this one, and leaves out those that do not answer soon.
pub async fn ask(
    context: &Arc<Context>,
    nodes: impl IntoIterator<Item = NodeId>,
    subject: &Subject,
    suspect: Option<NodeId>,
) -> Map<NodeId, Sighting> {
    let mut asked = JoinSet::new();
    for node in nodes {
        let (context, subject) = (context.clone(), subject.clone());
        asked.spawn(async move {
            if node == context.member.id {
                return Some((node, look(&context, &subject, suspect).await));
            }
            let reply = timeout(TIME_TO_ANSWER, routed::ask(&context, node, JobRequest::Look(subject, suspect))).await;
            if let Ok(Some(JobReply::Sighting(sighting))) = reply { Some((node, sighting)) } else { None }
        });
    }
    asked.join_all().await.into_iter().flatten().collect()
}

pub async fn look(context: &Context, subject: &Subject, suspect: Option<NodeId>) -> Sighting {
    let (jobs, mut sighting) = (&context.jobs, Sighting::default());
    let ((), has_read_starts) = tokio::join!(jobs.await_loaded(), jobs.starts.await_loaded());
    if let Some(node) = suspect {
        sighting.hears_suspect = status_of(&context.inbox.membership().await.unwrap_or_default(), node).is_running();
    }
    // A record is made before its intent is dropped, so the two must be read in the opposite order.
    sighting.means_to_start = jobs.intents.lock().contains(subject);
    if let Subject::Id(id) = subject {
        sighting.starts = jobs.starts.with_id(id);
        sighting.has_succeeded = jobs.starts.knows(Fact::Succeeded(digest_of_id(id)));
    }
    sighting.has_read_disk = has_read_starts && jobs.has_read_disk.load(std::sync::atomic::Ordering::Acquire);
    let recorder = jobs.recorder.borrow();
    sighting.is_full_since = recorder.table().is_full_since();
    let all = recorder.table().records().map(|record| &**record).chain(recorder.active());
    sighting.records = all.filter(|record| subject.covers(record)).map(JobRecord::summary).collect();
    sighting.running = recorder.active().filter(|record| subject.covers(record)).map(|record| record.id).collect();
    sighting.standing_by = sighting.records.iter().map(JobRecord::job).filter(|&it| jobs.standbys.has(it)).collect();
    let nodes = sighting.starts.iter().map(|it| it.record.driver.home).chain(sighting.records.iter().map(|it| it.node));
    sighting.heard_to_their_ends = nodes.filter(|&node| jobs.starts.knows(Fact::HeardToItsEnd(node))).collect();
    sighting
}
