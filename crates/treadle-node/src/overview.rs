//! A summary of the whole cluster, added up from the status that each node reports about itself. No node keeps such a
//! summary, so a command or a dashboard that wants one asks every node. These types are also the JSON that the commands
//! print and the dashboard draws.

use std::collections::BTreeMap;

use serde::Serialize;
use treadle_core::node::Incident;
use treadle_core::protocol::ids::{JobId, NodeId};
use treadle_core::protocol::job::{JobOrigin, JobStats};
use treadle_core::protocol::member::MemberState;
use treadle_core::protocol::progress::{Progress, TaskCounts};
use treadle_core::protocol::report::Counters;
use treadle_core::protocol::resources::{Resources, UNIT};
use treadle_core::protocol::share::{self, Claim, TOTAL_WEIGHT};
use treadle_core::{Map, Set};

use crate::daemon::admin::NodeStatus;
use crate::run_view::{self, RunRow};

const MOST_FAILURES: usize = 50;

#[derive(Debug, Serialize)]
pub struct Overview {
    pub nodes: Vec<NodeRow>,
    /// The oldest job comes first.
    pub jobs: Vec<JobRow>,
    pub runs: Vec<RunRow>,
    /// The most recent failure comes first.
    pub failures: Vec<FailureRow>,
}

#[derive(Debug, Serialize)]
pub struct NodeRow {
    pub node_id: String,
    pub address: String,
    pub pid: u32,
    pub zone: Option<String>,
    /// This is false while a node is catching up, so a script that waits for it before restarting the next node is
    /// safe.
    pub alive: bool,
    pub state: &'static str,
    /// Says why the node is catching up, if it is and it was asked.
    pub why_catching_up: Option<String>,
    pub resources: BTreeMap<String, f64>,
    pub store_bytes: u64,
    pub metrics_url: String,
    /// This is `None` if the node was not asked, or did not answer.
    pub usage: Option<Usage>,
}

#[derive(Debug, Serialize)]
pub struct Usage {
    pub available: BTreeMap<String, f64>,
    pub jobs: usize,
    pub workers: usize,
    pub worker_memory_bytes: u64,
    pub tasks_queued: usize,
    pub tasks_running: usize,
    pub stored_parts: usize,
    pub memory_bytes: u64,
    pub spilled_bytes: u64,
    /// Counts the bytes that should have two replicas, but whose only reachable replica is on this node.
    pub under_replicated_bytes: u64,
    pub subscriptions: usize,
    pub slowest_heartbeat_s: Option<f64>,
    pub counters: Counters,
}

/// A driver, or a submitted command together with the drivers that it has started.
#[derive(Debug, Serialize)]
pub struct JobRow {
    #[serde(skip)]
    pub id: JobId,
    /// The running drivers that the job's command has started.
    #[serde(skip)]
    pub drivers: Vec<JobId>,
    /// This has the tasks' error messages, which an ordinary link to the dashboard must not show.
    #[serde(skip)]
    pub progress: Progress,
    pub job_id: String,
    /// This is `None` if the driver's node did not answer. The driver's own tasks are then missing from `tasks`.
    pub driver: Option<DriverRow>,
    /// The driver has stopped answering. Its job keeps its objects and actors, in case it comes back.
    pub driver_is_silent: bool,
    pub age_s: Option<u64>,
    pub tasks: TaskCounts,
    pub tasks_running: usize,
    pub workers: usize,
    /// The memory that the job's workers use.
    pub memory_bytes: u64,
    pub cpus: f64,
    /// The job's fraction, from 0 to 1, of the CPUs of the nodes that answered.
    pub share: f64,
    /// The fraction that is the job's due while every job with unfinished tasks wants all that it can get. It is `None` for
    /// a job that has no such task.
    pub fair_share: Option<f64>,
    /// What the job's tasks are waiting for, starting with what holds up the most.
    pub waiting_for: Vec<String>,
    /// If that includes `room`: how much the job needs, and who has it.
    pub waiting_for_room: Option<String>,
}

#[derive(Debug, Serialize)]
pub struct DriverRow {
    pub name: String,
    pub user: String,
    pub priority: f64,
    pub host: String,
    pub pid: u32,
    /// The time at which the job started, in seconds since 1970.
    pub started: u64,
}

impl From<JobOrigin> for DriverRow {
    fn from(JobOrigin { name, user, host, pid, started, priority, .. }: JobOrigin) -> Self {
        Self { name, user, priority: priority.as_f64(), host, pid, started }
    }
}

#[derive(Debug, Serialize)]
pub struct FailureRow {
    pub age_s: u64,
    pub what: String,
    pub count: u64,
    pub job_id: Option<String>,
    /// The address of the node that reported the failure most recently.
    pub seen_at: String,
}

impl Overview {
    pub fn new(mut membership: Vec<MemberState>, node_statuses: &Map<NodeId, NodeStatus>) -> Self {
        membership.sort_by_key(|member_state| {
            (member_state.status, member_state.member.host.clone(), member_state.member.port)
        });
        let nodes = membership
            .iter()
            .map(|member_state| node(member_state, node_statuses.get(&member_state.member.id)))
            .collect();
        let submissions = submissions(node_statuses);
        let runs = run_view::rows(node_statuses.values().flat_map(|status| &status.report.resumable_runs));
        Self { nodes, jobs: jobs(node_statuses, &submissions), runs, failures: failures(node_statuses, &submissions) }
    }
}

fn node(listed: &MemberState, node_status: Option<&NodeStatus>) -> NodeRow {
    // Gossip may be a moment behind the node itself.
    let is_catching_up = node_status.map_or(listed.is_catching_up, |node_status| node_status.report.is_catching_up);
    let (state, member) = (MemberState { is_catching_up, ..listed.clone() }, &listed.member);
    NodeRow {
        node_id: member.id.to_string(),
        address: member.address(),
        pid: member.pid,
        zone: member.zone_name().map(str::to_owned),
        alive: state.is_alive(),
        state: state.name(),
        why_catching_up: node_status.and_then(|node_status| node_status.report.why_catching_up()),
        resources: amounts(&member.resources),
        store_bytes: member.store_bytes,
        metrics_url: format!("http://{}/metrics", member.http_address()),
        usage: node_status.map(usage),
    }
}

fn usage(NodeStatus { report, job_stats, slowest_heartbeat, .. }: &NodeStatus) -> Usage {
    Usage {
        available: amounts(&report.available),
        jobs: report.jobs.len(),
        workers: report.workers,
        worker_memory_bytes: job_stats.iter().map(|stats| stats.memory_bytes).sum(),
        tasks_queued: report.tasks_queued,
        tasks_running: report.tasks_running,
        stored_parts: report.stored_parts,
        memory_bytes: report.memory_bytes,
        spilled_bytes: report.spilled_bytes,
        under_replicated_bytes: report.under_replicated_bytes,
        subscriptions: report.subscriptions,
        slowest_heartbeat_s: slowest_heartbeat.map(|slowest| slowest.as_secs_f64()),
        counters: report.counters.clone(),
    }
}

/// Maps each driver that a submitted command has started to that command's job.
fn submissions(node_statuses: &Map<NodeId, NodeStatus>) -> Map<JobId, JobId> {
    let job_stats = node_statuses.values().flat_map(|node_status| &node_status.job_stats);
    job_stats.filter_map(|stats| Some((stats.job, stats.origin.as_ref()?.submission?))).collect()
}

fn jobs(node_statuses: &Map<NodeId, NodeStatus>, submissions: &Map<JobId, JobId>) -> Vec<JobRow> {
    let all_cpu: u64 =
        node_statuses.values().map(|node_status| node_status.report.member_state.member.resources.cpu).sum();
    let now = treadle_net::unix_seconds();
    let commands: Map<_, _> = node_statuses.values().flat_map(|node_status| node_status.commands.clone()).collect();
    let lives: Map<_, _> = node_statuses.values().flat_map(|node_status| node_status.lives.clone()).collect();
    let mut per_node: Map<JobId, Vec<&JobStats>> = commands.keys().map(|&job| (job, Vec::new())).collect();
    for stats in node_statuses.values().flat_map(|node_status| &node_status.job_stats) {
        per_node.entry(*submissions.get(&stats.job).unwrap_or(&stats.job)).or_default().push(stats);
    }
    let (mut rows, fair_shares) = (Vec::new(), fair_shares(node_statuses));
    for (id, per_node) in per_node {
        let origin = commands.get(&id).or_else(|| per_node.iter().find_map(|stats| stats.origin.as_ref()));
        let mut driver = origin.cloned().map(DriverRow::from);
        // A submitted program may have given `init` another priority than its command had.
        let priority = per_node.iter().filter_map(|it| Some(it.origin.as_ref()?.priority.as_f64())).reduce(f64::max);
        driver.iter_mut().zip(priority).for_each(|(driver, priority)| driver.priority = priority);
        let cpu: u64 = per_node.iter().map(|stats| stats.cpu).sum();
        let mut progress = Progress::default();
        per_node.iter().for_each(|stats| progress.merge(&stats.progress));
        rows.push(JobRow {
            id,
            drivers: submissions.iter().filter(|(_, job)| **job == id).map(|(driver, _)| *driver).collect(),
            job_id: lives.get(&id).unwrap_or(&id).to_string(),
            age_s: driver.as_ref().map(|driver| now.saturating_sub(driver.started)),
            driver,
            driver_is_silent: per_node.iter().any(|stats| stats.driver_is_silent),
            fair_share: fair_shares.get(&id).copied(),
            waiting_for: waiting_for(&per_node, progress.total()),
            waiting_for_room: per_node.iter().find_map(|stats| stats.waiting_for_room.clone()),
            tasks: progress.total(),
            progress,
            tasks_running: per_node.iter().map(|stats| stats.tasks_running).sum(),
            workers: per_node.iter().map(|stats| stats.workers).sum(),
            memory_bytes: per_node.iter().map(|stats| stats.memory_bytes).sum(),
            cpus: cpu as f64 / UNIT as f64,
            share: (cpu as f64 / all_cpu.max(1) as f64).min(1.0),
        });
    }
    rows.sort_by_key(|row| (std::cmp::Reverse(row.age_s), row.id));
    rows
}

/// Returns each busy job's due, under the id by which the job is listed.
fn fair_shares(node_statuses: &Map<NodeId, NodeStatus>) -> Map<JobId, f64> {
    let job_stats = node_statuses.values().flat_map(|node_status| &node_status.job_stats);
    let is_busy = |it: &&JobStats| it.cpu > 0 || it.progress.total().ended() < it.progress.total().submitted;
    let busy: Set<JobId> = job_stats.clone().filter(is_busy).map(|stats| stats.job).collect();
    let origins = job_stats.filter(|it| busy.contains(&it.job)).filter_map(|it| Some((it.job, it.origin.as_ref()?)));
    let origins: Map<JobId, &JobOrigin> = origins.collect();
    let claims: Vec<Claim> = origins.values().map(|origin| origin.claim()).collect();
    let mut shares = Map::default();
    for ((&job, origin), weight) in origins.iter().zip(share::weights(&claims)) {
        *shares.entry(origin.submission.unwrap_or(job)).or_default() += weight as f64 / TOTAL_WEIGHT as f64;
    }
    shares
}

fn waiting_for(per_node: &[&JobStats], tasks: TaskCounts) -> Vec<String> {
    let mut counts = BTreeMap::<&str, usize>::new();
    for (what, count) in per_node.iter().flat_map(|stats| &stats.waiting_for) {
        *counts.entry(what).or_default() += count;
    }
    if per_node.iter().any(|stats| stats.waiting_for_room.is_some()) {
        counts.insert("room", usize::MAX);
    }
    // Only its owner knows why a task has not been sent to any node.
    if counts.is_empty() && tasks.ended() < tasks.submitted && per_node.iter().all(|it| it.tasks_running == 0) {
        return vec!["inputs or a suitable node".to_owned()];
    }
    let mut counts = Vec::from_iter(counts);
    counts.sort_by_key(|&(_, count)| std::cmp::Reverse(count));
    counts.into_iter().map(|(what, _)| what.to_owned()).collect()
}

fn failures(node_statuses: &Map<NodeId, NodeStatus>, submissions: &Map<JobId, JobId>) -> Vec<FailureRow> {
    let mut told: Vec<_> = node_statuses
        .values()
        .flat_map(|node_status| {
            node_status.incidents.iter().map(move |recent| (recent, &node_status.report.member_state.member))
        })
        .collect();
    told.sort_by_key(|(recent, _)| recent.age);
    let (mut rows, mut places) = (Vec::<FailureRow>::new(), Map::<&Incident, usize>::default());
    for (recent, member) in told {
        let incident = &recent.incident;
        match places.get(incident) {
            Some(_) if incident.is_about_a_peer() => {}
            Some(&place) => rows[place].count += recent.count,
            None if rows.len() == MOST_FAILURES => {}
            None => {
                places.insert(incident, rows.len());
                rows.push(FailureRow {
                    age_s: recent.age.as_secs(),
                    what: incident.to_string(),
                    count: recent.count,
                    job_id: incident.job().map(|job| submissions.get(&job).unwrap_or(&job).to_string()),
                    seen_at: member.address(),
                });
            }
        }
    }
    rows
}

fn amounts(resources: &Resources) -> BTreeMap<String, f64> {
    resources.amounts().map(|(name, amount)| (name.to_owned(), amount)).collect()
}
