//! Starts a job's first life when it is submitted, and its next when this node stands by and the last is lost.

use std::sync::Arc;

use tokio::sync::watch;
use tokio::time::sleep;
use treadle_core::job_history::Life;
use treadle_core::job_starts::{Duty, Fact, LatestLife, News, Outcome, Purpose, Refusal, Request, Subject, Submitter};
use treadle_core::node::Event;
use treadle_core::protocol::ids::JobId;
use treadle_core::protocol::job::JobOrigin;
use treadle_core::protocol::timing::COMPARE_FACTS_EVERY;

use super::standbys::keep_standbys;
use super::starts::{Claim, Lease};
use super::submission::{Acceptance, Submission, SubmitError, Submitted};
use super::submitted::{Launch, Staged};
use crate::daemon::Context;

enum Claimed {
    Won(LatestLife, Box<Launch>, Lease),
    /// An earlier job has the id.
    Taken(LatestLife),
}

pub async fn submit(context: &Arc<Context>, submission: Arc<Submission>) -> Result<Submitted, SubmitError> {
    let (job, retries) = (new_id(context), submission.retries);
    if !submission.is_leased() {
        Launch::record(context, Staged::new(context, submission, job, None).await?).await?.begin(None).await;
        let how = Acceptance::Started { lacks_standby: false };
        return Ok(Submitted { job, life: job, node: context.member.id, life_number: 1, how });
    }
    let subject = submission.id.as_deref().map_or(Subject::Job(job), Subject::of_id);
    let purpose = Purpose::Submit { retries, is_subject_new: submission.id.is_none() || submission.is_id_new };
    let (submitter, life) = (submitter_of(&submission), if retries > 0 { new_id(context) } else { job });
    let (latest, how) = match claim(context, &submission, life, Request { subject, job, submitter, purpose }).await? {
        Claimed::Won(own, launch, lease) => {
            if retries > 0 {
                // This node may be drained before any other could stand by, and must then hand the submission over.
                stand_by(context, submission.clone(), own.clone());
            }
            let lacks_standby = !begin(context, submission, own.clone(), *launch, lease).await;
            (own, Acceptance::Started { lacks_standby })
        }
        Claimed::Taken(earlier) => {
            let theirs = earlier.submitter.filter(|theirs| theirs.user == submitter.user);
            let has_other_command = theirs.ok_or(SubmitError::IdOfAnotherUser(earlier.job))? != submitter;
            let has_succeeded = earlier.outcome == Some(Outcome::Succeeded);
            (earlier, Acceptance::Attached { has_succeeded, has_other_command })
        }
    };
    Ok(Submitted { job: latest.job, life: latest.life, node: latest.node(), life_number: latest.number, how })
}

async fn claim(
    context: &Arc<Context>,
    submission: &Arc<Submission>,
    id: JobId,
    request: Request,
) -> Result<Claimed, SubmitError> {
    let (mut claim, mut staged) = (Claim::new(context, id, request), None);
    loop {
        match claim.next().await {
            Some(News::Stage { number, retries_left }) => {
                let life = (submission.retries > 0).then_some(Life { job: request.job, number, retries_left });
                staged = Some(Staged::new(context, submission.clone(), id, life).await?);
                claim.on_staged();
            }
            Some(News::Begin(own, ends_at)) => {
                let launch = Launch::record(context, staged.expect("a life is staged before it begins")).await?;
                return Ok(Claimed::Won(own, launch.into(), claim.into_lease(ends_at)));
            }
            Some(News::Taken(earlier)) => return Ok(Claimed::Taken(earlier)),
            Some(News::Refused(refusal)) => return Err(SubmitError::Undecided(refusal)),
            Some(News::Extended(_) | News::Replaced | News::Confirmed) | None => return Err(SubmitError::Leaving),
        }
    }
}

/// Begins the command once another node would take over from it. Returns false if it needs such a node, and has none yet.
async fn begin(
    context: &Arc<Context>,
    submission: Arc<Submission>,
    own: LatestLife,
    launch: Launch,
    lease: Lease,
) -> bool {
    for &earlier in &own.replaced {
        context.inbox.send(Event::CommandReplaced(earlier)).await;
    }
    let ((has_standby, mut first_news), context, ended) = (watch::channel(true), context.clone(), launch.ended());
    tokio::spawn(async move {
        tokio::select! {
            () = ended => {}
            _ = keep_standbys(&context, submission, own, has_standby) => {}
        }
    });
    let _ = first_news.changed().await;
    launch.begin(Some(lease)).await;
    *first_news.borrow()
}

/// Returns whether this node is staying, and has room to stand by for the job of this life.
pub fn stand_by(context: &Arc<Context>, submission: Arc<Submission>, latest: LatestLife) -> bool {
    let (jobs, subject, job) = (&context.jobs, latest.subject, latest.job);
    if !context.inbox.is_closed() && jobs.standbys.add(&latest, &submission) {
        jobs.starts.change(|arbiter, _| {
            arbiter.add_facts([Fact::Life(latest)]);
            arbiter.set_standing_by(job, true);
        });
        let request = Request { subject, job, submitter: submitter_of(&submission), purpose: Purpose::Retry };
        tokio::spawn(start_again_if_lost(context.clone(), submission, request));
    }
    !context.inbox.is_closed() && jobs.standbys.has(job)
}

async fn start_again_if_lost(context: Arc<Context>, submission: Arc<Submission>, request: Request) {
    let (jobs, Request { subject, job, .. }, mut has_warned) = (&context.jobs, request, false);
    loop {
        sleep(COMPARE_FACTS_EVERY).await;
        match jobs.starts.read(|arbiter| arbiter.duty(subject, job)) {
            // A node that has left keeps the submission, to hand it over.
            _ if context.inbox.is_closed() => return,
            Duty::Wait => {}
            Duty::Retire => break,
            Duty::Claim => match claim(&context, &submission, new_id(&context), request).await {
                Ok(Claimed::Won(own, launch, lease)) => {
                    _ = begin(&context, submission.clone(), own, *launch, lease).await
                }
                Ok(Claimed::Taken(_)) | Err(SubmitError::Undecided(Refusal::Needless)) => {}
                Err(_) if std::mem::replace(&mut has_warned, true) => {}
                Err(error) => tracing::warn!(%job, "this node cannot start the job again, because {error}"),
            },
        }
    }
    jobs.standbys.remove(job);
    jobs.starts.change(|arbiter, _| arbiter.set_standing_by(job, false));
}

fn new_id(context: &Context) -> JobId {
    JobId { driver: context.new_driver_id() }
}

fn submitter_of(submission: &Submission) -> Submitter {
    Submitter::new(&JobOrigin::truncate_name(&submission.user), &submission.command)
}
