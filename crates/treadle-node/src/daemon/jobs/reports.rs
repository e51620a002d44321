//! Records what the core and the drivers report of jobs, and tells a driver when its end is safe.

use std::future::poll_fn;
use std::sync::Arc;

use tokio::time::{sleep, timeout};
use treadle_core::job_history::{JobRecord, Milestone, Query};
use treadle_core::job_starts::Fact;
use treadle_core::node::{Event, JobEvent, JobRecordCopies};
use treadle_core::protocol::ids::JobId;
use treadle_core::protocol::job::{DriverReport, Receipt};
use treadle_core::protocol::member::MemberStatus;
use treadle_core::protocol::timing::{CHECKPOINT_HISTORY_EVERY, GIVE_UP_AFTER};
use treadle_net::Link;
use treadle_net::timing::TIME_TO_COPY_REPORT;

use super::history::{log, now_ms};
use super::janitor::losses_for_driver;
use super::members::is_leaving;
use super::replication::read_from_replicas;
use super::stops::stop_if_revived;
use crate::daemon::{Context, admin};

const MOST_LAST_WARNINGS: usize = 16;

pub fn on_event(context: &Arc<Context>, job: JobId, event: JobEvent) {
    let jobs = &context.jobs;
    if let JobEvent::Ended { .. } = event {
        jobs.janitor.on_job_ended(job);
    }
    // Gossip lists a command as ended only if a later life has replaced it.
    if let JobEvent::Ended { was_stopped: false } = event {
        jobs.submitted.supersede(job);
    }
    match event {
        JobEvent::Reported(report) => jobs.history.update(|recorder| recorder.on_driver_report(now_ms(), job, *report)),
        JobEvent::DriverMovedOn { moves } => jobs.history.update(|recorder| recorder.on_driver_moved_on(job, moves)),
        JobEvent::Ended { was_stopped: true } => {
            let listed_id = jobs.history.recorder.borrow().active().find(|it| it.id == job).map(JobRecord::listed_id);
            jobs.submitted.stop(listed_id.unwrap_or(job));
            jobs.starts.change(|arbiter, _| arbiter.add_facts([Fact::Stopped(job)]));
            jobs.history.update(|recorder| recorder.on_driver_ended(now_ms(), job, true));
        }
        JobEvent::Ended { was_stopped: false } => jobs.history.update(|recorder| {
            recorder.on_driver_ended(now_ms(), job, false);
            for presumed_end in recorder.take_milestones() {
                tokio::spawn(log_unless_driver_had_moved(context.clone(), presumed_end));
            }
        }),
    }
}

/// Records how a driver has ended, and ends its job. The driver goes on trying until the record is safe. It is also
/// told what was destroyed with its workers.
pub async fn take_last_report(mut link: Link, context: Arc<Context>, job: JobId) -> Option<()> {
    let mut reports = Vec::new();
    while reports.is_empty() {
        timeout(GIVE_UP_AFTER, poll_fn(|cx| link.poll_receive(cx, &mut reports))).await.ok()?.ok()?;
    }
    let report: Box<DriverReport> = reports.pop()?;
    let command = report.origin.submission;
    if report.shows_success() {
        context.inbox.send(Event::DriverSucceeded(job.driver)).await;
    }
    on_event(&context, job, JobEvent::Reported(report));
    context.inbox.send(Event::DriverLeft(job.driver)).await;
    let warnings = losses_for_driver(&context, job, command, TIME_TO_COPY_REPORT);
    let (copied, mut warnings) = tokio::join!(timeout(TIME_TO_COPY_REPORT, await_second_copy(&context)), warnings);
    warnings.truncate(MOST_LAST_WARNINGS);
    let receipt = match copied {
        _ if is_leaving(&context).await => Receipt::Leaving,
        Ok(Some(())) => Receipt::Safe,
        Ok(None) | Err(_) => Receipt::OnlyHere,
    };
    admin::send(&mut link, &(receipt, warnings)).await
}

/// Waits until the table as it is now would survive this node, and this machine if the cluster has another. A node that
/// is alone has only its disk. Returns `None` at once if the nodes that could take a copy are all silent.
async fn await_second_copy(context: &Context) -> Option<()> {
    let (me, mut copies) = (context.member.id, context.jobs.history.copies.subscribe());
    let changed_at = copies.borrow().changed_at;
    let mut others = context.inbox.membership().await?;
    others.retain(|it| {
        it.member.id != me && matches!(it.status, MemberStatus::Alive | MemberStatus::Degraded | MemberStatus::Silent)
    });
    if others.is_empty() {
        let _ = timeout(TIME_TO_COPY_REPORT / 2, context.jobs.history.await_saved()).await;
        return Some(());
    }
    if others.iter().any(|it| it.member.id.machine() != me.machine()) {
        others.retain(|it| it.member.id.machine() != me.machine());
    }
    others.iter().find(|it| it.status.is_running())?;
    let is_copied = |copies: &JobRecordCopies| {
        others.iter().any(|it| copies.complete_at.get(&it.member.id).is_some_and(|&at| Some(at) >= changed_at))
    };
    copies.wait_for(is_copied).await.ok().map(drop)
}

pub async fn checkpoint_active_jobs(context: Arc<Context>) -> Option<()> {
    let mut recorder = context.jobs.history.recorder.subscribe();
    loop {
        recorder.wait_for(|recorder| recorder.active().next().is_some()).await.ok()?;
        sleep(CHECKPOINT_HISTORY_EVERY).await;
        let job_stats = context.inbox.node_status().await?.job_stats;
        let silent: Vec<_> = job_stats.iter().filter(|stats| stats.driver_is_silent).map(|stats| stats.job).collect();
        context.jobs.history.update(|recorder| recorder.checkpoint(now_ms(), &silent));
        // A stop may have become known after its driver had attached, and before it had a record.
        let active: Vec<JobId> = recorder.borrow().active().map(|record| record.id).collect();
        for job in active {
            stop_if_revived(&context, job).await;
        }
    }
}

/// A node that was paused or cut off may see a driver's end before it hears that the driver had moved to another node, which
/// then got the driver's last report. The history's replicas know better.
async fn log_unless_driver_had_moved(context: Arc<Context>, presumed_end: Milestone) {
    if let Milestone::StateChanged(own) = &presumed_end {
        let membership = context.inbox.membership().await.unwrap_or_default();
        let (records, _) = read_from_replicas(&context, &membership, Query::Job(own.id)).await;
        if records.iter().any(|record| record.id == own.id && record.moves > own.moves) {
            return;
        }
    }
    log(presumed_end);
}
