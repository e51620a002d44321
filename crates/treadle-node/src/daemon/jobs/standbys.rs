//! Keeps the submission of a job that has `--retries` at a few *standbys*, which can start its next life.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};
use treadle_core::job_starts::{Duty, LatestLife, Subject};
use treadle_core::protocol::ids::{JobId, NodeId};
use treadle_core::protocol::member::{Member, MemberState, MemberStatus};
use treadle_core::protocol::timing::{COMPARE_FACTS_EVERY, GIVE_UP_AFTER};
use treadle_core::{Map, Set};

use super::members::status_of;
use super::messages::{JobReply, JobRequest};
use super::routed;
use super::submission::Submission;
use crate::daemon::Context;
use crate::daemon::admin::{self, Reply, Request};
use crate::timing::JOB_REQUEST_ANSWERED_WITHIN;

const STANDBYS: usize = 3;
/// A node stands by for at most this many jobs, and keeps at most this much of their folders in memory.
const MOST_JOBS: usize = 512;
const MOST_BYTES: usize = 512 << 20;
const SLOWEST_BYTES_PER_SECOND: usize = 1 << 20;

/// The jobs for which this node stands by.
#[derive(Debug, Default)]
pub struct Standbys(Mutex<Map<JobId, (Subject, Arc<Submission>)>>);

impl Standbys {
    pub fn jobs(&self) -> Vec<JobId> {
        self.lock().keys().copied().collect()
    }

    pub fn has(&self, job: JobId) -> bool {
        self.lock().contains_key(&job)
    }

    /// Returns whether the job is new here, and there was room for it.
    pub fn add(&self, latest: &LatestLife, submission: &Arc<Submission>) -> bool {
        let mut all = self.lock();
        let bytes: usize = all.values().map(|(_, submission)| submission.working_dir.len()).sum();
        let has_room = all.len() < MOST_JOBS && (bytes == 0 || bytes + submission.working_dir.len() <= MOST_BYTES);
        has_room && all.insert(latest.job, (latest.subject, submission.clone())).is_none()
    }

    pub fn remove(&self, job: JobId) {
        self.lock().remove(&job);
    }

    fn lock(&self) -> MutexGuard<'_, Map<JobId, (Subject, Arc<Submission>)>> {
        self.0.lock().expect("a panic ends the daemon")
    }
}

/// Returns the jobs for which any node stands by, and whether every member has answered.
pub async fn of_all_nodes(context: &Arc<Context>) -> (Vec<JobId>, bool) {
    let (mut jobs, mut is_all) = (context.jobs.standbys.jobs(), true);
    for (state, reply) in routed::ask_all_others(context, JobRequest::Standbys, JOB_REQUEST_ANSWERED_WITHIN).await {
        match reply {
            Some(JobReply::Standbys(theirs)) => jobs.extend(theirs),
            _ => is_all &= state.status >= MemberStatus::Expired,
        }
    }
    (jobs, is_all)
}

/// Finds standbys for a life that this node runs, and replaces those that are lost. `has_standby` is set once that is known.
pub async fn keep_standbys(
    context: &Arc<Context>,
    submission: Arc<Submission>,
    own: LatestLife,
    has_standby: watch::Sender<bool>,
) -> Option<()> {
    let (mut accepted, mut refused_at) = (Set::<NodeId>::default(), Map::<NodeId, Instant>::default());
    (own.retries_left > 0).then_some(())?;
    loop {
        let mut membership = context.inbox.membership().await?;
        refused_at.retain(|_, at| at.elapsed() < GIVE_UP_AFTER);
        membership.retain(|state| !refused_at.contains_key(&state.member.id));
        let mut asked = JoinSet::new();
        for member in choose_standbys(&membership, own.life).into_iter().filter(|it| !accepted.contains(&it.id)) {
            asked.spawn(ask_to_stand_by(context.clone(), member, submission.clone(), own.clone(), GIVE_UP_AFTER));
        }
        if asked.is_empty() {
            has_standby.send_replace(!accepted.is_empty());
            sleep(COMPARE_FACTS_EVERY).await;
        }
        while let Some(Ok((node, has_accepted))) = asked.join_next().await {
            if has_accepted {
                accepted.insert(node);
                has_standby.send_replace(true);
            } else {
                refused_at.insert(node, Instant::now());
            }
        }
    }
}

/// Picks nodes outside the life's zone, each on a machine of its own, as far as there are any. Each life has its own order,
/// so that the jobs of a lost machine do not all move to one other.
fn choose_standbys(membership: &[MemberState], life: JobId) -> Vec<Arc<Member>> {
    let is_fit = |state: &&MemberState| state.status < MemberStatus::Draining && state.member.id != life.driver.home;
    let mut ranked: Vec<Arc<Member>> = membership.iter().filter(is_fit).map(|state| state.member.clone()).collect();
    ranked.sort_by_cached_key(|member| BuildHasherDefault::<DefaultHasher>::new().hash_one((life, member.id)));
    ranked.sort_by_key(|member| member.id.shares_zone_with(life.driver.home));
    let mut machines = Set::from_iter([life.driver.home.machine()]);
    let (apart, beside): (Vec<_>, Vec<_>) = ranked.into_iter().partition(|member| machines.insert(member.id.machine()));
    apart.into_iter().chain(beside).take(STANDBYS).collect()
}

async fn ask_to_stand_by(
    context: Arc<Context>,
    member: Arc<Member>,
    submission: Arc<Submission>,
    latest: LatestLife,
    patience: Duration,
) -> (NodeId, bool) {
    let time_to_send = Duration::from_secs((submission.working_dir.len() / SLOWEST_BYTES_PER_SECOND) as u64);
    let request = Request::Jobs(JobRequest::StandBy(submission, latest));
    let reply = timeout(patience + time_to_send, admin::ask_peer(&context, &member, &mut None, request)).await;
    (member.id, matches!(reply, Ok(Some(Reply::Jobs(JobReply::StandingBy(true))))))
}

/// Call this when the node has left. Only a running life finds new standbys, so a job that is between two lives needs this
/// node to pass its submission on.
pub async fn hand_over(context: &Arc<Context>, others: &[MemberState]) {
    let (standbys, mut asked) = (context.jobs.standbys.lock().clone(), JoinSet::new());
    for (job, (subject, submission)) in standbys {
        let latest = context
            .jobs
            .starts
            .read(|it| it.latest(subject).filter(|_| it.duty(subject, job) != Duty::Retire).cloned());
        let Some(latest) = latest.filter(|it| status_of(others, it.node()) >= MemberStatus::Draining) else { continue };
        for member in choose_standbys(others, latest.life) {
            asked.spawn(ask_to_stand_by(
                context.clone(),
                member,
                submission.clone(),
                latest.clone(),
                JOB_REQUEST_ANSWERED_WITHIN,
            ));
        }
    }
    asked.join_all().await;
}
