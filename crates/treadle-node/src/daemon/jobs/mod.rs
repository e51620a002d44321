//! The daemon's part in submitted jobs and in the job history. `layers.txt` gives the order of these modules.
//!
//! [`treadle_core::job_history`] has the rules of the history. `history` holds it, `reports` adds to it, `replication` exchanges
//! records with other nodes, and `database` saves them. [`treadle_core::job_starts`] decides whether a command starts, and for how
//! long it may run. `starts` carries that out, `fact_file` saves its facts, `lives` asks it, and `submitted` runs the commands.
//! The `janitor` clears up after a job's workers, a `custodian` reports the `losses` in `statements`, and `settlement` adds those up.

mod copy_search;
mod custodian;
mod database;
mod earlier_ids;
mod empty_files;
mod fact_file;
mod history;
mod janitor;
pub mod job_folders;
mod lives;
mod losses;
mod members;
mod messages;
mod replication;
mod reports;
mod requests;
mod routed;
mod runner;
mod salvage;
mod settlement;
mod standbys;
mod starts;
mod statements;
mod stops;
mod submission;
mod submitted;

use std::sync::Arc;

use tokio::time::timeout;
use treadle_core::job_history::Recorder;
use treadle_core::protocol::ids::JobId;
use treadle_core::protocol::member::{Member, MemberState};
use treadle_core::protocol::timing::LONGEST_WAIT_FOR_HISTORY_DISK;

pub(super) use self::custodian::Custodian;
use self::history::History;
pub(super) use self::janitor::{Janitor, leave_losses};
pub use self::messages::{Gap, JobReply, JobRequest, Records, UnsavedStop};
pub(super) use self::replication::read_from_replicas;
pub(super) use self::reports::{on_event, take_last_report};
pub(super) use self::requests::{answer, receive};
use self::routed::RoutedRequests;
use self::standbys::Standbys;
use self::starts::Starts;
use self::statements::Statements;
pub(super) use self::stops::{may_be_stopped, stop_if_revived};
pub use self::submission::{Acceptance, Follower, LiveOutput, Submission, SubmitError, Submitted};
use self::submitted::SubmittedJobs;
use super::{Config, Context};
use crate::timing::TIME_FOR_LAST_PUSH;

#[derive(Debug)]
pub(super) struct Jobs {
    pub history: History,
    pub janitor: Janitor,
    routed: RoutedRequests,
    standbys: Standbys,
    pub starts: Starts,
    statements: Statements,
    submitted: SubmittedJobs,
}

impl Jobs {
    pub fn new(config: &Config, member: &Member) -> Self {
        Self {
            history: History::new(member.id, config.history.is_some()),
            janitor: Janitor::new(config, member.id, member.address()),
            routed: RoutedRequests::default(),
            standbys: Standbys::default(),
            starts: Starts::new(member, config.history.is_some()),
            statements: Statements::default(),
            submitted: SubmittedJobs::new(config),
        }
    }

    pub fn stop_command(&self, job: JobId) {
        self.submitted.stop(job);
    }

    /// Begins to end this node's commands, because the node is leaving.
    pub fn end_commands(&self) {
        self.submitted.interrupt_all();
    }

    /// Cuts short the commands' time between SIGTERM and SIGKILL, because the node's deadline has come.
    pub fn kill_commands(&self) {
        self.submitted.kill_all();
    }

    pub fn start(config: &Config, context: &Arc<Context>) {
        if let Some(folder) = &config.history {
            // Should the node's own folder go, as with its disk, the history's is not made again in its place.
            let own_folder = folder.starts_with(&config.logs).then(|| config.logs.clone());
            tokio::spawn(database::keep_saved(
                folder.clone(),
                own_folder.clone(),
                config.is_history_lasting,
                context.clone(),
            ));
            tokio::spawn(fact_file::keep_saved(folder.clone(), own_folder, context.clone()));
        }
        tokio::spawn(starts::keep_deciding(context.clone(), stops::carry_out));
        tokio::spawn(replication::keep_replicated(context.clone()));
        tokio::spawn(reports::checkpoint_active_jobs(context.clone()));
    }

    /// Sends the records from this node's old disk to the replicas. A node that has just joined does this before it says
    /// that it has started, because it may have the only good copy of some records, and readers ask only the replicas.
    pub async fn publish_old_records(context: &Arc<Context>) {
        let Jobs { history, starts, .. } = &context.jobs;
        tokio::join!(history.await_loaded(), async {
            starts::on_joined(context).await;
            starts.await_saved(LONGEST_WAIT_FOR_HISTORY_DISK).await;
        });
        if history.recorder.borrow().table().generation() > 0 {
            replication::push_with_timeout(context, None).await;
        }
    }
}

/// Ends this node's commands, and tries briefly to give its last records to the disk and to the nodes that are staying.
/// A drain has done both already, with no time limit.
pub(super) async fn leave(context: &Arc<Context>, mut membership: Vec<MemberState>) {
    context.jobs.submitted.end_all().await;
    context.jobs.history.update(Recorder::publish_news);
    context.jobs.history.save_again();
    membership.retain(|member_state| member_state.member.id != context.member.id);
    let push = timeout(TIME_FOR_LAST_PUSH, replication::push_now(context, &membership, None));
    let _ = tokio::join!(
        push,
        context.jobs.history.await_saved(),
        standbys::hand_over(context, &membership),
        context.jobs.starts.await_saved(LONGEST_WAIT_FOR_HISTORY_DISK)
    );
}
