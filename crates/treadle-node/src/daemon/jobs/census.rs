//! Finds out whether a job is running anywhere, before this node starts it.
//!
//! There is no vote and no lock. A node first notes that it means to start the job, and then asks every running node what it
//! knows. Of two nodes that do so at once, at least one therefore sees the other's note, or the record that has replaced it.

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use treadle_core::job_history::{JobRecord, choose_replicas};
use treadle_core::protocol::ids::{JobId, NodeId};
use treadle_core::protocol::member::{MemberState, MemberStatus};
use treadle_core::protocol::timing::PROMISED_LIMIT;
use treadle_core::{Map, Set};

use super::routed::{self, TIME_TO_ANSWER};
use super::{Context, JobReply, JobRequest};

const PAUSE_BETWEEN_ROUNDS: Duration = Duration::from_millis(50);

/// What must not run twice at once.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Subject {
    /// All the jobs that were submitted with this `--id`.
    Id(String),
    /// The lives of a job that has no such id.
    Lives(JobId),
}

impl Subject {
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

/// The answers of all running nodes. None of them starts the subject while this exists, so record the new job first.
pub struct Census {
    pub sightings: Map<NodeId, Sighting>,
    membership: Vec<MemberState>,
    _intent: Intent,
}

impl Census {
    /// Returns `None` if some node has neither answered nor been given up on in the time that this should take.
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
        let (me, mut sightings) = (context.member.id, Map::<NodeId, Sighting>::default());
        loop {
            let membership = context.inbox.membership().await?;
            let running = membership.iter().filter(|state| state.status.is_running()).map(|state| state.member.id);
            let missing: Vec<NodeId> = running.filter(|node| !sightings.contains_key(node)).collect();
            if missing.is_empty() {
                return Some(Self { sightings, membership, _intent: intent });
            }
            for (node, sighting) in ask(context, missing.iter().copied(), subject, suspect).await {
                if node == me || !sighting.means_to_start {
                    sightings.insert(node, sighting);
                } else if node < me {
                    return None;
                }
            }
            if !missing.iter().all(|node| sightings.contains_key(node)) {
                sleep(PAUSE_BETWEEN_ROUNDS).await;
            }
        }
    }

    pub fn status_of(&self, node: NodeId) -> MemberStatus {
        status_of(&self.membership, node)
    }

    /// The number of members that may be running on the other side of a partition.
    pub fn silent(&self) -> usize {
        self.membership.iter().filter(|state| state.status == MemberStatus::Silent).count()
    }

    /// Whether some node has answered that was a replica of the history before any fell silent, and that has read its disk.
    pub fn includes_a_replica(&self) -> bool {
        let mut membership = self.membership.clone();
        let silent = membership.iter_mut().filter(|state| state.status == MemberStatus::Silent);
        silent.for_each(|state| state.status = MemberStatus::Alive);
        choose_replicas(&membership).iter().any(|it| self.sightings.get(&it.id).is_some_and(|it| it.has_read_disk))
    }
}

/// Whether no node runs the job or would start it again. The answer is no unless every running node has said so, those are
/// most of the cluster, and the node that took the submission is among them or dead. This stands in nobody's way.
pub async fn has_ended(context: &Arc<Context>, job: JobId) -> bool {
    let (membership, home) = (context.inbox.membership().await.unwrap_or_default(), job.driver.home);
    let running = Vec::from_iter(membership.iter().filter(|it| it.status.is_running()).map(|it| it.member.id));
    let sightings = ask(context, running.iter().copied(), &Subject::Lives(job), Some(home)).await;
    let is_home_dead =
        status_of(&membership, home) == MemberStatus::Dead && !sightings.values().any(|it| it.hears_suspect);
    sightings.len() == running.len()
        && membership.iter().filter(|it| it.status == MemberStatus::Silent).count() < running.len()
        && (sightings.contains_key(&home) || is_home_dead)
        && sightings.values().all(|it| it.running.is_empty() && it.standing_by.is_empty())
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
    jobs.await_loaded().await;
    if let Some(node) = suspect {
        sighting.hears_suspect = status_of(&context.inbox.membership().await.unwrap_or_default(), node).is_running();
    }
    // A record is made before its intent is dropped, so the two must be read in the opposite order.
    sighting.means_to_start = jobs.intents.lock().contains(subject);
    sighting.has_read_disk = jobs.has_read_disk.load(std::sync::atomic::Ordering::Acquire);
    let recorder = jobs.recorder.borrow();
    let all = recorder.table().records().map(|record| &**record).chain(recorder.active());
    sighting.records = all.filter(|record| subject.covers(record)).map(JobRecord::summary).collect();
    sighting.running = recorder.active().filter(|record| subject.covers(record)).map(|record| record.id).collect();
    let named = if let Subject::Lives(job) = subject { Some(*job) } else { None };
    sighting.standing_by =
        sighting.records.iter().map(JobRecord::job).chain(named).filter(|&it| jobs.standbys.has(it)).collect();
    sighting
}
