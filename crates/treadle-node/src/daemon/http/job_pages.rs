//! Reads the job history for the dashboard. Every job that leaves this module has passed through [`visible_with`], so a
//! viewer sees a job's command, errors and output only with a token that allows it.

use std::sync::Arc;

use tokio::sync::Semaphore;
use treadle_core::job_history::{JobState, Query};
use treadle_core::protocol::ids::JobId;
use treadle_net::token::Scope;

use super::overview_poller::OverviewPoller;
use super::{Context, Denial};
use crate::daemon::jobs::read_from_replicas;
use crate::job_view::JobView;

const MOST_PAST_JOBS: usize = 50;
/// A running job has a record too, and a submitted job has at least two.
const RECORDS_FOR_PAST_JOBS: usize = 4 * MOST_PAST_JOBS;
/// Each read dials the replicas, so the number at once is limited however many viewers there are.
const MOST_READS_AT_ONCE: usize = 4;

#[derive(Debug)]
pub struct JobPages {
    context: Arc<Context>,
    poller: OverviewPoller,
    reads: Semaphore,
}

impl JobPages {
    pub fn new(context: Arc<Context>, poller: OverviewPoller) -> Self {
        Self { context, poller, reads: Semaphore::new(MOST_READS_AT_ONCE) }
    }

    /// Lists the jobs that have most recently ended or been lost, the latest first. The flag says that jobs may be
    /// missing, because a node has not yet read its disk.
    pub async fn past_jobs(&self, scope: Scope) -> Result<(Vec<JobView>, bool), Denial> {
        let (mut jobs, has_unread_disk) = self.read(Query::Latest(RECORDS_FOR_PAST_JOBS)).await?;
        jobs.retain(|job| job.outcome != JobState::Running);
        jobs.sort_by_key(|job| job.last_seen);
        Ok((jobs.into_iter().rev().take(MOST_PAST_JOBS).map(|job| visible_with(scope, job)).collect(), has_unread_disk))
    }

    pub async fn job(&self, scope: Scope, id: &str) -> Result<Option<JobView>, Denial> {
        let Some(id) = JobId::parse(id) else { return Ok(None) };
        let Some(mut job) = self.read(Query::Job(id)).await?.0.pop() else { return Ok(None) };
        if job.outcome == JobState::Running {
            // The history counts only what drivers submit. The nodes also know what the job's tasks submit, but they
            // forget a driver that has ended, so the larger count is the more complete one.
            let snapshot = self.poller.overview().await.ok_or(Denial::Leaving)?;
            let live = snapshot.overview.jobs.iter().find(|row| row.id == job.life_id);
            if let Some(row) = live.filter(|row| row.tasks.submitted > job.tasks.submitted) {
                job.set_progress(row.progress.clone());
            }
        }
        Ok(Some(visible_with(scope, job)))
    }

    async fn read(&self, query: Query) -> Result<(Vec<JobView>, bool), Denial> {
        let _turn = self.reads.acquire().await;
        self.context.await_join().await;
        let membership = self.context.inbox.membership().await.ok_or(Denial::Leaving)?;
        let (records, gap) = read_from_replicas(&self.context, &membership, query).await;
        Ok((JobView::list(records, &membership), gap.is_some()))
    }
}

fn visible_with(scope: Scope, job: JobView) -> JobView {
    JobView { details: job.details.filter(|_| scope == Scope::DashboardWithDetails), ..job }
}
