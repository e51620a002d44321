//! Starts a job that has `--retries` again when its node is lost.
//!
//! The node that runs a life gives the submission to a few *standbys*. When gossip lists that node as silent or dead, each
//! standby takes a census, and the first starts the next life. `tenure` ends the earlier one. See journal/submit-once.md.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};
use treadle_core::job_history::{JobRecord, JobState, Life};
use treadle_core::protocol::ids::{JobId, NodeId};
use treadle_core::protocol::member::{Member, MemberState, MemberStatus};
use treadle_core::protocol::timing::{FORGET_AFTER, GIVE_UP_AFTER};
use treadle_core::{Map, Set};

use super::census::{self, Census, Subject, latest_lives, status_of};
use super::routed::TIME_TO_ANSWER;
use super::runner::TIME_TO_STOP;
use super::submission::{Submission, SubmitError};
use super::submitted::{Launch, Staged};
use super::{Context, JobReply, JobRequest};
use crate::daemon::admin::{self, Reply, Request};

const STANDBYS: usize = 3;
/// A node stands by for at most this many jobs, and keeps at most this much of their folders in memory.
const MOST_JOBS: usize = 512;
const MOST_BYTES: usize = 512 << 20;
const SLOWEST_BYTES_PER_SECOND: usize = 1 << 20;
const LOOK_EVERY: Duration = Duration::from_millis(500);
/// A node that is cut off for long enough forgets the others, and would then take itself for the whole cluster.
const LONGEST_SILENCE: Duration = Duration::from_secs(FORGET_AFTER.as_secs() / 2);
const ASK_RUNNING_LIFE_EVERY: Duration = Duration::from_secs(5);

/// The jobs for which this node stands by, with their submissions and their latest known lives.
#[derive(Debug, Default)]
pub struct Standbys(Mutex<Map<JobId, Standby>>);

#[derive(Clone, Debug)]
struct Standby {
    submission: Arc<Submission>,
    id: JobId,
    life: Life,
}

impl Standby {
    fn subject(&self) -> Subject {
        self.submission.id.clone().map_or(Subject::Lives(self.life.job), Subject::Id)
    }

    fn node(&self) -> NodeId {
        self.id.driver.home
    }

    fn rank(&self) -> (u32, JobId) {
        (self.life.number, self.id)
    }
}

impl Standbys {
    pub fn jobs(&self) -> Vec<JobId> {
        self.lock().keys().copied().collect()
    }

    fn lock(&self) -> MutexGuard<'_, Map<JobId, Standby>> {
        self.0.lock().expect("a panic ends the daemon")
    }

    pub fn has(&self, job: JobId) -> bool {
        self.lock().contains_key(&job)
    }

    fn get(&self, job: JobId) -> Option<Standby> {
        self.lock().get(&job).cloned()
    }

    /// `id` may be a job's, or its latest life's.
    pub fn on_stopped(&self, id: JobId) {
        self.lock().retain(|&job, standby| job != id && standby.id != id);
    }

    fn follow_if_later(&self, id: JobId, life: Life) {
        if let Some(standby) = self.lock().get_mut(&life.job).filter(|standby| standby.rank() < (life.number, id)) {
            (standby.id, standby.life) = (id, life);
        }
    }
}

/// Runs a prepared command, once another node would take over from it. Returns whether it needs such a node and has none.
pub async fn start(context: &Arc<Context>, launch: Launch) -> bool {
    let (has_standby, mut first_news) = watch::channel(true);
    if let Some(life) = launch.life {
        let own = Standby { submission: launch.submission.clone(), id: launch.id(), life };
        let (context, ended) = (context.clone(), launch.ended());
        tokio::spawn(async move {
            tokio::select! {
                () = ended => {}
                _ = keep_standbys(&context, &own, has_standby) => {}
            }
        });
        let _ = first_news.changed().await;
    }
    launch.run().await;
    !*first_news.borrow()
}

async fn keep_standbys(context: &Arc<Context>, own: &Standby, has_standby: watch::Sender<bool>) -> Option<()> {
    let (mut accepted, mut refused_at) = (Map::<NodeId, Instant>::default(), Map::<NodeId, Instant>::default());
    (own.life.retries_left > 0).then_some(())?;
    loop {
        let mut membership = context.inbox.membership().await?;
        forget_long_unheard(&mut accepted, Instant::now(), |node| status_of(&membership, node).is_running());
        refused_at.retain(|_, at| at.elapsed() < GIVE_UP_AFTER);
        membership.retain(|state| !refused_at.contains_key(&state.member.id));
        let mut asked = JoinSet::new();
        for member in choose_standbys(&membership, own.id).into_iter().filter(|it| !accepted.contains_key(&it.id)) {
            asked.spawn(ask_to_stand_by(context.clone(), member, own.clone(), GIVE_UP_AFTER));
        }
        if asked.is_empty() {
            has_standby.send_replace(!accepted.is_empty());
            sleep(LOOK_EVERY).await;
        }
        while let Some(Ok((node, has_accepted))) = asked.join_next().await {
            if has_accepted {
                accepted.insert(node, Instant::now());
                has_standby.send_replace(true);
            } else {
                refused_at.insert(node, Instant::now());
            }
        }
    }
}

/// A standby drops the job after a long silence, so it must be asked again then. That silence may have been this node's own pause.
fn forget_long_unheard(heard_at: &mut Map<NodeId, Instant>, now: Instant, is_heard: impl Fn(NodeId) -> bool) {
    heard_at.retain(|_, at| now - *at < LONGEST_SILENCE / 2);
    heard_at.iter_mut().filter(|(node, _)| is_heard(**node)).for_each(|(_, at)| *at = now);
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
    own: Standby,
    patience: Duration,
) -> (NodeId, bool) {
    let time_to_send = Duration::from_secs((own.submission.working_dir.len() / SLOWEST_BYTES_PER_SECOND) as u64);
    let request = Request::Jobs(JobRequest::StandBy(own.submission, own.id, own.life));
    let reply = timeout(patience + time_to_send, admin::ask_peer(&context, &member, &mut None, request)).await;
    (member.id, matches!(reply, Ok(Some(Reply::Jobs(JobReply::StandingBy(true))))))
}

/// Call this when the node has left. Only a running life finds new standbys, so a job that is between two lives needs this
/// node to pass its submission on.
pub async fn hand_over(context: &Arc<Context>, others: &[MemberState]) {
    let (standbys, mut asked) = (Vec::from_iter(context.jobs.standbys.lock().values().cloned()), JoinSet::new());
    for standby in standbys.into_iter().filter(|it| status_of(others, it.node()) >= MemberStatus::Draining) {
        for member in choose_standbys(others, standby.id) {
            asked.spawn(ask_to_stand_by(context.clone(), member, standby.clone(), TIME_TO_ANSWER));
        }
    }
    asked.join_all().await;
}

/// Returns whether this node is staying, and has room to stand by for the job of this life.
pub fn stand_by(context: &Arc<Context>, submission: Arc<Submission>, id: JobId, life: Life) -> bool {
    if context.inbox.is_closed() {
        return false;
    }
    context.jobs.standbys.follow_if_later(id, life);
    let mut standbys = context.jobs.standbys.lock();
    let bytes: usize = standbys.values().map(|standby| standby.submission.working_dir.len()).sum();
    let has_room = standbys.len() < MOST_JOBS && (bytes == 0 || bytes + submission.working_dir.len() <= MOST_BYTES);
    if has_room && !standbys.contains_key(&life.job) {
        standbys.insert(life.job, Standby { submission, id, life });
        let context = context.clone();
        tokio::spawn(async move {
            let next_life = await_turn(&context, life.job).await;
            // A node that has left keeps the entry for `hand_over`.
            (next_life.is_some() || !context.inbox.is_closed()).then_some(())?;
            // A stop that came before the new life was prepared has removed the entry, and a later one finds that life.
            if context.jobs.standbys.lock().remove(&life.job).is_none() {
                context.jobs.submitted.stop(life.job);
            }
            start(&context, next_life?).await;
            Some(())
        });
    }
    standbys.contains_key(&life.job)
}

/// Returns the job's next life if it falls to this node, or `None` once the job needs no other.
async fn await_turn(context: &Arc<Context>, job: JobId) -> Option<Launch> {
    let (mut heard_at, mut asked_at, mut kept) = (Instant::now(), Instant::now(), None);
    while heard_at.elapsed() < LONGEST_SILENCE {
        sleep(LOOK_EVERY).await;
        let watched = context.jobs.standbys.get(job).filter(|standby| standby.life.retries_left > 0)?;
        let status = status_of(&context.inbox.membership().await?, watched.node());
        if status.is_running() {
            heard_at = Instant::now();
            if asked_at.elapsed() < ASK_RUNNING_LIFE_EVERY {
                continue;
            }
            asked_at = Instant::now();
            let sightings = census::ask(context, [watched.node()], &watched.subject(), None).await;
            if sightings.values().all(|sighting| sighting.running.contains(&watched.id)) {
                continue;
            }
            // A node forgets the record of a lost job once the replicas have it, so a missing one calls for a census.
            if latest_lives(&sightings).get(&job).is_some_and(|record| record.state.is_final()) {
                return None;
            }
        } else if status == MemberStatus::Dead {
            sleep(TIME_TO_STOP).await;
        }
        let Some(census) = Census::take(context, &watched.subject(), Some(watched.node())).await else { continue };
        match next_step(&census, &watched) {
            Step::Retire => return None,
            Step::Follow(id, life) => context.jobs.standbys.follow_if_later(id, life),
            Step::Start(life) => match prepare(context, &census, watched.submission, life, &mut kept).await {
                Ok(Some(launch)) => return Some(launch),
                Ok(None) => {}
                Err(error) => tracing::warn!(%job, "this node cannot start the job again, because {error}"),
            },
            Step::Wait => {}
        }
        drop(census);
        sleep(LOOK_EVERY).await;
    }
    None
}

/// Records the life. If the census is too old for that once the job's files are in place, they are left in `kept` for the next.
async fn prepare(
    context: &Arc<Context>,
    census: &Census,
    submission: Arc<Submission>,
    life: Life,
    kept: &mut Option<Staged>,
) -> Result<Option<Launch>, SubmitError> {
    let staged = match kept.take().filter(|staged| staged.life() == Some(life)) {
        Some(staged) => staged,
        None => Staged::new(context, submission, Some(life)).await?,
    };
    if census.is_fresh() {
        return Launch::record(context, staged).await.map(Some);
    }
    *kept = Some(staged);
    Ok(None)
}

enum Step {
    Retire,
    Follow(JobId, Life),
    Start(Life),
    Wait,
}

fn next_step(census: &Census, watched: &Standby) -> Step {
    let (Life { job, number, retries_left }, mut lives) = (watched.life, latest_lives(&census.sightings));
    let latest = lives.remove(&job).filter(|record| record.rank_among_lives() >= watched.rank());
    let is_running = |record: &JobRecord| census.sightings.values().any(|it| it.running.contains(&record.id));
    let has_taken_the_id = |other: &&JobRecord| {
        is_running(other)
            || other.state == JobState::Succeeded
            || latest.is_some_and(|it| other.started_at > it.started_at)
    };
    // A node that has just come back from a partition may be alone in listing the life's node as silent.
    let is_lost = latest.is_some_and(|record| record.ending.error.is_some())
        || !census.sightings.values().any(|sighting| sighting.hears_suspect);
    match latest {
        // The note of a success outlasts its record. But a life that was replaced leaves one too, and that ends no later life.
        _ if census.lacks_success() && !census.has_succeeded_only_before(watched.id) => Step::Retire,
        _ if lives.values().any(has_taken_the_id) => Step::Retire,
        Some(record) if record.state.is_final() => Step::Retire,
        // The job has ended, and the history has had no room for its record.
        None if census.sightings.contains_key(&watched.node())
            && census.includes_a_replica()
            && !census.lacks_a_record() =>
        {
            Step::Retire
        }
        Some(&JobRecord { id, life: Some(life), .. }) if id != watched.id => Step::Follow(id, life),
        _ if is_lost && census.sightings.len() >= census.silent() => {
            Step::Start(Life { job, number: number + 1, retries_left: retries_left - 1 })
        }
        _ => Step::Wait,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_standby_that_may_have_dropped_the_job_is_asked_again() {
        let ([near, cut_off], began) = ([1, 2].map(NodeId::from_bits), Instant::now());
        let mut accepted = Map::from_iter([(near, began), (cut_off, began)]);
        for tenths in 1..10 {
            forget_long_unheard(&mut accepted, began + LONGEST_SILENCE * tenths / 10, |node| node == near);
            assert!(tenths > 1 || accepted.contains_key(&cut_off));
        }
        assert_eq!(Vec::from_iter(accepted.keys()), [&near]);
        forget_long_unheard(&mut accepted, began + 2 * LONGEST_SILENCE, |_| true);
        assert!(accepted.is_empty());
    }
}
