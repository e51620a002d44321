//! Makes a stop last. It is a fact on every node's disk, since gossip does not outlast a restart of the whole cluster, and a
//! driver that was paused meanwhile may then come to any node.

use std::sync::Arc;
use std::time::Duration;

use treadle_core::Set;
use treadle_core::job_starts::Fact;
use treadle_core::node::Event;
use treadle_core::protocol::ids::JobId;
use treadle_core::protocol::member::{MemberState, MemberStatus};

use super::messages::{JobReply, JobRequest, UnsavedStop};
use super::routed;
use crate::daemon::Context;
use crate::timing::TIME_TO_SAVE_A_STOP;

/// Stops whatever this node has of a job whose stop it has just learned of.
pub fn carry_out(context: &Arc<Context>, job: JobId) {
    context.jobs.submitted.stop(job);
    if context.jobs.history.recorder.borrow().active().any(|record| record.id == job) {
        let context = context.clone();
        tokio::spawn(async move { context.inbox.send(Event::StopJobAgain(job)).await });
    }
}

/// Whether the driver is from before a restart of the cluster, and a disk that has not been read yet may have its stop.
pub async fn may_be_stopped(context: &Context, job: JobId) -> bool {
    let starts = &context.jobs.starts;
    let is_unsure = !*starts.has_read_file.borrow() || starts.read(|arbiter| arbiter.has_absent_nodes());
    if !is_unsure || starts.read(|arbiter| arbiter.is_stopped(job)) {
        return false;
    }
    let membership = context.inbox.membership().await.unwrap_or_default();
    membership.iter().all(|state| state.member.id != job.driver.home)
}

pub async fn stop_if_revived(context: &Context, job: JobId) {
    if context.jobs.starts.read(|arbiter| arbiter.is_stopped(job)) {
        context.inbox.send(Event::StopJobAgain(job)).await;
    }
}

/// Returns whether these stops have reached the disk within the time.
pub async fn save_within(context: &Context, jobs: &[JobId], time: Duration) -> bool {
    context.jobs.starts.change(|arbiter, _| arbiter.add_facts(jobs.iter().copied().map(Fact::Stopped)));
    context.jobs.starts.await_saved(time).await
}

/// Returns once every node that answers has these stops on its disk, or has proved unable to save them.
pub async fn save_everywhere(context: &Arc<Context>, jobs: Vec<JobId>) -> UnsavedStop {
    let (is_saved_here, others) = tokio::join!(
        save_within(context, &jobs, TIME_TO_SAVE_A_STOP),
        routed::ask_all_others(context, JobRequest::SaveStops(jobs.clone()), TIME_TO_SAVE_A_STOP)
    );
    let is_dead = |state: &MemberState| state.status == MemberStatus::Dead;
    let living = others.iter().filter(|(state, _)| !is_dead(state)).map(|(state, _)| state.member.address());
    let in_use: Set<String> = living.chain([context.member.address()]).collect();
    let mut unsaved = UnsavedStop::default();
    unsaved.with_bad_disks.extend((!is_saved_here).then(|| context.member.address()));
    for (state, reply) in others {
        match reply {
            Some(JobReply::StopsSaved(true)) => {}
            Some(_) => unsaved.with_bad_disks.push(state.member.address()),
            None if is_dead(&state) && in_use.contains(&state.member.address()) => {} // It has been restarted.
            None => unsaved.not_answering.push(state.member.address()),
        }
    }
    unsaved
}
