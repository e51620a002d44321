//! Turns records from the job history into jobs as users see them. These types are also the JSON that `treadle jobs
//! --all` prints and that the dashboard draws.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::Serialize;
use treadle_core::Map;
use treadle_core::job_history::{JobRecord, JobState};
use treadle_core::protocol::ids::{JobId, NodeId};
use treadle_core::protocol::member::{MemberState, MemberStatus};
use treadle_core::protocol::output_tail::OutputTail;
use treadle_core::protocol::progress::{FunctionProgress, Progress, TaskCounts, exception_line};

use crate::profile_view::ProfileView;

/// A driver, or a submitted command together with the drivers that it started. If the command was started again, its latest
/// life stands for it.
#[derive(Debug, Serialize)]
pub struct JobView {
    #[serde(skip)]
    pub id: JobId,
    /// The record of the latest life, which is `id` unless the job has retries.
    #[serde(skip)]
    pub life_id: JobId,
    /// The job's other records: those of its lives, and of the drivers that its command started.
    #[serde(skip)]
    pub parts: Vec<JobId>,
    /// The node that runs the job's command, or that its driver was last attached to.
    #[serde(skip)]
    pub node: NodeId,
    /// The job has no outcome that is final, and it is not known to have ended. It may be listed as lost.
    #[serde(skip)]
    pub may_be_running: bool,
    /// The job's node is dead, or is no member of this cluster.
    #[serde(skip)]
    pub is_node_gone: bool,
    pub job_id: String,
    /// What the job was given as `--id`.
    pub submission_id: Option<String>,
    /// How often the job has been started, and how often it may still be.
    pub lives: u32,
    pub retries_left: u32,
    pub name: String,
    pub user: String,
    pub host: String,
    pub is_submitted: bool,
    pub outcome: JobState,
    pub exit_status: Option<i32>,
    /// The three times are in seconds since 1970.
    pub started: u64,
    pub ended: Option<u64>,
    /// When the job ended, or else when it was last known to be running.
    pub last_seen: u64,
    pub tasks: TaskCounts,
    pub functions: Vec<FunctionProgress>,
    /// A job in a list has none.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub profile: Option<ProfileView>,
    #[serde(flatten)]
    pub details: Option<JobDetails>,
}

/// Everything about a job that may contain its data or its secrets. An ordinary link to the dashboard shows none of it.
#[derive(Debug, Default, Serialize)]
pub struct JobDetails {
    pub command: Option<Vec<String>>,
    /// The line of `traceback` that names the exception.
    pub exception: Option<String>,
    pub traceback: Option<String>,
    pub failures: Vec<FailedTasks>,
    pub output: OutputTail,
    /// The output of the earlier lives, the first first.
    pub earlier_output: Vec<OutputTail>,
    pub metadata: BTreeMap<String, String>,
}

/// The tasks of one function that failed with the same type of error, and the error of the first of them.
#[derive(Debug, Serialize)]
pub struct FailedTasks {
    pub function: Arc<str>,
    pub count: u64,
    pub exception: String,
    pub traceback: Arc<str>,
}

impl JobView {
    /// Builds the jobs from any nodes' copies of their records. The job that started first comes first.
    pub fn list(records: impl IntoIterator<Item = JobRecord>, membership: &[MemberState]) -> Vec<Self> {
        let mut records: Vec<JobRecord> = records.into_iter().collect();
        records.sort_by_key(JobRecord::version);
        let latest: Map<JobId, JobRecord> = records.into_iter().map(|record| (record.id, record)).collect();
        let mut groups = BTreeMap::<JobId, Vec<&JobRecord>>::new();
        for record in latest.values() {
            // A driver is listed by itself if the record of its command is missing.
            let id = latest.get(&record.listed_id()).filter(|it| it.command.is_some()).unwrap_or(record).job();
            groups.entry(id).or_default().push(record);
        }
        let statuses: Map<NodeId, MemberStatus> = membership.iter().map(|it| (it.member.id, it.status)).collect();
        let status_of = |node| statuses.get(&node).copied().unwrap_or(MemberStatus::Dead);
        let mut groups: Vec<_> = groups.into_iter().map(|(id, parts)| (lives_among(&parts, id), parts)).collect();
        groups.sort_by_key(|(lives, _)| (lives[0].started_at, lives[0].origin.started, lives[0].last_seen_ms));
        groups.iter().map(|(lives, parts)| Self::new(lives, parts, status_of)).collect()
    }

    /// `all` are all of the job's records, including `lives`.
    fn new(lives: &[&JobRecord], all: &[&JobRecord], status_of: impl Fn(NodeId) -> MemberStatus) -> Self {
        let (first, (main, earlier)) = (lives[0], lives.split_last().expect("a job has a record of its own"));
        let (id, node_status) = (main.job(), status_of(main.node));
        let mut parts: Vec<_> = all.iter().filter(|part| part.id == main.id || part.listed_id() == main.id).collect();
        parts.sort_by_key(|part| (part.id != main.id, part.recency()));
        let outcome =
            if main.state == JobState::Running && !node_status.is_running() { JobState::Lost } else { main.state };
        // A driver knows its exception better than the command's output shows it, so the last driver is asked first.
        let blamed = if outcome == JobState::Failed { &parts[..] } else { &parts[..1] };
        let traceback = blamed.iter().rev().find_map(|part| part.ending.error.clone());
        let details = JobDetails {
            command: main.command.clone(),
            exception: traceback.as_deref().map(|traceback| exception_line(traceback).to_owned()),
            traceback,
            failures: Vec::new(),
            output: main.output.clone(),
            earlier_output: earlier.iter().map(|life| life.output.clone()).collect(),
            metadata: main.metadata.clone(),
        };
        let is_node_gone = node_status == MemberStatus::Dead;
        // A lost job has an error only once it has ended. A command dies with its node, whereas a driver may move.
        let has_ended = outcome.is_final() || main.ending.error.is_some() || (is_node_gone && main.command.is_some());
        let mut view = Self {
            id,
            life_id: main.id,
            parts: all.iter().map(|part| part.id).filter(|&part| part != id).collect(),
            node: main.node,
            may_be_running: !has_ended,
            is_node_gone,
            job_id: id.to_string(),
            submission_id: main.submission_id.clone(),
            lives: main.life.map_or(1, |life| life.number),
            retries_left: main.life.map_or(0, |life| life.retries_left),
            name: main.origin.name.clone(),
            user: main.origin.user.clone(),
            host: main.origin.host.clone(),
            is_submitted: main.command.is_some(),
            outcome,
            exit_status: main.ending.exit_status,
            started: first.origin.started,
            ended: outcome.is_final().then_some(main.last_seen_ms / 1000),
            last_seen: main.last_seen_ms / 1000,
            tasks: TaskCounts::default(),
            functions: Vec::new(),
            profile: ProfileView::of(first, all),
            details: Some(details),
        };
        let mut progress = Progress::default();
        parts.iter().for_each(|part| progress.merge(&part.progress));
        view.set_progress(progress);
        view
    }

    pub fn set_progress(&mut self, progress: Progress) {
        (self.tasks, self.functions) = (progress.total(), progress.functions);
        if let Some(details) = &mut self.details {
            let failures = progress.failures.into_iter().map(|group| FailedTasks {
                exception: exception_line(&group.message).to_owned(),
                function: group.function,
                count: group.count,
                traceback: group.message,
            });
            details.failures = failures.collect();
        }
    }

    /// Whether the job is running, or is lost only because it or its node is silent.
    pub fn is_current(&self) -> bool {
        self.may_be_running && !self.is_node_gone
    }

    /// Whether the job is lost, and another node should be about to start it again.
    pub fn awaits_next_life(&self) -> bool {
        self.outcome == JobState::Lost && self.retries_left > 0
    }

    /// Returns the job's own id, and then the ids of its lives and of the drivers that its command started.
    pub fn ids(&self) -> impl Iterator<Item = JobId> {
        [self.id].into_iter().chain(self.parts.iter().copied())
    }
}

/// Returns a job's own record, or those of its lives in order.
fn lives_among<'r>(parts: &[&'r JobRecord], job: JobId) -> Vec<&'r JobRecord> {
    let mut lives: Vec<&JobRecord> = parts.iter().copied().filter(|part| part.job() == job).collect();
    lives.sort_by_key(|life| life.rank_among_lives());
    lives
}
