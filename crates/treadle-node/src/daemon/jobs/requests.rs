//! Answers commands and other nodes.

use std::sync::Arc;

use treadle_core::job_history::Version;
use treadle_core::job_starts::Subject;
use treadle_core::protocol::ids::{JobId, NodeId};
use treadle_core::protocol::timing::LONGEST_WAIT_FOR_HISTORY_DISK;
use treadle_core::protocol::wire::{self, Blob};

use super::members::is_leaving;
use super::messages::{JobReply, JobRequest, Records};
use super::routed::{self, Routed};
use super::{lives, replication, standbys, stops};
use crate::daemon::Context;

pub async fn receive(context: Arc<Context>, from: NodeId, message: Blob) {
    match wire::from_bytes(&message) {
        Ok(Routed::Request(id, request)) => {
            let reply = answer(&context, request).await;
            routed::send(&context, from, Routed::Reply(id, reply)).await;
        }
        Ok(Routed::Reply(id, reply)) => context.jobs.routed.on_reply(id, reply),
        Ok(Routed::Starts(message)) => context.jobs.starts.change(|arbiter, now| arbiter.handle(now, from, message)),
        Err(error) => tracing::warn!(node = %from, %error, "cannot read a message about jobs"),
    }
}

pub async fn answer(context: &Arc<Context>, request: JobRequest) -> JobReply {
    let jobs = &context.jobs;
    match request {
        JobRequest::Submit(submission) => JobReply::Submitted(lives::submit(context, submission).await),
        JobRequest::Latest(id) => {
            JobReply::Latest(jobs.starts.read(|arbiter| arbiter.latest(Subject::of_id(&id)).cloned()))
        }
        JobRequest::StandBy(submission, latest) => JobReply::StandingBy(lives::stand_by(context, submission, latest)),
        JobRequest::Standbys => JobReply::Standbys(jobs.standbys.jobs()),
        JobRequest::Output(job, from, follower) => JobReply::Output(jobs.submitted.output(job, from, follower).await),
        JobRequest::Records(query) => {
            jobs.history.await_loaded().await;
            // A life is recorded before its node ceases to stand by, so the two must be read in the opposite order.
            let (gap, standing_by) = (jobs.history.gap(), jobs.standbys.jobs());
            let records = jobs.history.recorder.borrow().query(query);
            JobReply::Records(Records { records, gap, standing_by, has_all_standbys: false })
        }
        JobRequest::RecordsOfReplicas(query) => {
            jobs.history.await_loaded().await;
            let membership = context.inbox.membership().await.unwrap_or_default();
            let (mut records, gap) = replication::read_from_replicas(context, &membership, query).await;
            let (mut standing_by, mut has_all_standbys) = (Vec::new(), false);
            if records.iter().any(|it| it.life.is_some() && !it.state.is_final()) {
                (standing_by, has_all_standbys) = standbys::of_all_nodes(context).await;
                records.extend(replication::read_from_replicas(context, &membership, query).await.0);
            }
            JobReply::Records(Records { records, gap, standing_by, has_all_standbys })
        }
        JobRequest::Offer(offered) => {
            let lacks = |&(job, version): &(JobId, Version)| jobs.history.recorder.borrow().table().lacks(job, version);
            let wanted: Vec<JobId> = offered.into_iter().filter(lacks).map(|(job, _)| job).collect();
            // The sender takes a refused offer as proof that this node has the records. They may have only just arrived
            // over another link, so they must reach the disk first, as they must before `Stored`.
            if wanted.is_empty() {
                jobs.history.await_saved().await;
            }
            if is_leaving(context).await { JobReply::Leaving } else { JobReply::Wanted(wanted) }
        }
        JobRequest::Store(records) => {
            jobs.history.update(|recorder| recorder.merge(records));
            jobs.history.await_saved().await;
            if is_leaving(context).await { JobReply::Leaving } else { JobReply::Stored(jobs.history.read_clock()) }
        }
        JobRequest::Clock => JobReply::Clock(jobs.history.read_clock()),
        JobRequest::Briefing => JobReply::Briefing(jobs.starts.change(|arbiter, now| arbiter.briefing(now))),
        JobRequest::ForgetAbsent => JobReply::Forgotten(jobs.starts.change(|arbiter, _| {
            let absent = arbiter.awaited();
            arbiter.see_off(absent.iter().copied());
            absent.len()
        })),
        JobRequest::SaveStopsEverywhere(ids) => JobReply::StopsSavedExcept(stops::save_everywhere(context, ids).await),
        JobRequest::KeepLosses(losses) => {
            losses.into_iter().for_each(|loss| jobs.janitor.losses.keep(loss));
            JobReply::Losses { losses: Vec::new(), is_complete: true }
        }
        JobRequest::Statement(statement) => {
            jobs.statements.take(statement);
            JobReply::Losses { losses: Vec::new(), is_complete: true }
        }
        JobRequest::Losses(ids) => {
            let (losses, is_complete) = jobs.janitor.losses_of(&ids, LONGEST_WAIT_FOR_HISTORY_DISK).await;
            JobReply::Losses { losses, is_complete }
        }
        JobRequest::SaveStops(ids) => {
            JobReply::StopsSaved(stops::save_within(context, &ids, LONGEST_WAIT_FOR_HISTORY_DISK).await)
        }
    }
}
