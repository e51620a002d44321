//! The daemon's part in submitted jobs and in the job history.
//!
//! [`treadle_core::job_history`] has the rules. `submitted` runs commands, `once` and `lives` decide by a `census`
//! whether to start one or to start it again, `tenure` ends one that has been replaced,
//! `replication` exchanges records with other
//! nodes, `database` saves them, `leftovers` clears up after a job's workers, and `receipts` accounts for what that destroys.
//! The whole history is in memory and no caller waits for the disk for more than a
//! second, so a stalled or full disk costs only this node's saved copy. A node that has no records runs no timer, opens
//! no link and creates no file, except those of `starts` and `stops`.

mod census;
mod copy_search;
mod database;
mod empty_files;
mod id_facts;
pub mod job_folders;
mod leftovers;
mod lives;
mod once;
mod receipts;
mod replication;
mod routed;
mod runner;
mod salvage;
mod starts;
mod stops;
mod submission;
mod submitted;
mod tenure;

use std::future::poll_fn;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, SystemTime};

use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, watch};
use tokio::time::{sleep, timeout};
use treadle_core::job_history::{
    CHECKPOINT_EVERY, JobRecord, JobState, Life, Milestone, Query, Recorder, Stamp, Version,
};
use treadle_core::node::{Event, JobEvent, JobRecordCopies};
use treadle_core::protocol::ids::{JobId, NodeId};
use treadle_core::protocol::job::{DriverReport, JobOrigin, JobStats, Receipt};
use treadle_core::protocol::member::{Member, MemberState, MemberStatus};
use treadle_core::protocol::progress::exception_line;
use treadle_core::protocol::timing::{FORGET_AFTER, GIVE_UP_AFTER};
use treadle_net::Link;
use treadle_net::courier::TIME_TO_COPY;

pub use self::census::Subject;
use self::census::{Intents, Sighting};
pub(super) use self::leftovers::{Leftovers, leave_losses};
use self::leftovers::{Loss, losses_for_driver};
use self::lives::Standbys;
pub use self::once::{Acceptance, Submitted};
pub(super) use self::receipts::Custodian;
use self::receipts::Statement;
pub(super) use self::replication::read_from_replicas;
use self::routed::RoutedRequests;
pub(super) use self::routed::receive;
use self::starts::{Notes, Starts};
use self::stops::Stops;
pub use self::stops::UnsavedStop;
pub use self::submission::{Submission, SubmitError};
use self::submitted::SubmittedJobs;
pub use self::submitted::{Follower, LiveOutput};
use super::{Config, Context, admin};

const LONGEST_WAIT_FOR_DISK: Duration = Duration::from_secs(1);
const MOST_LAST_WARNINGS: usize = 16;
const TIME_FOR_LAST_PUSH: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum JobRequest {
    /// Runs a command on this node. Answered by `Submitted`.
    Submit(Arc<Submission>),
    /// From a node: asks what is known here of some submitted jobs, and whether this other node is listed as running. Answered
    /// by `Sighting`.
    Look(Subject, Option<NodeId>),
    /// From the node that runs this life of a job: asks this one to start the next if need be. Answered by `StandingBy`.
    StandBy(Arc<Submission>, JobId, Life),
    /// Asks for the output of a command that this node runs, from this position on. If there is none yet, the answer
    /// comes after a second. Answered by `Output`.
    Output(JobId, u64, Follower),
    /// Asks for this node's own copies of some records. Answered by `Records`.
    Records(Query),
    /// Asks for those copies and the replicas' too, for a command that can reach no other node. Answered by `Records`.
    RecordsOfReplicas(Query),
    /// From a node to a replica: lists records that the sender has. Answered by `Wanted` or `Leaving`.
    Offer(Vec<(JobId, Version)>),
    /// From a node to a replica: gives it records. Answered by `Stored` or `Leaving`.
    Store(Vec<Arc<JobRecord>>),
    /// From a node that is joining: asks for a reading of the history's clock. Answered by `Clock`.
    Clock,
    /// From a node that is joining: asks which ids have been started. Answered by `Starts`.
    Starts,
    /// From a node that is about to start a command with an id, to each other. Answered by `Starts`, with none.
    SaveStarts(Notes),
    /// Has every node save that these jobs were stopped. Answered by `StopsSavedExcept`.
    SaveStopsEverywhere(Vec<JobId>),
    /// From that node to each other. Answered by `StopsSaved`, within a second.
    SaveStops(Vec<JobId>),
    /// From the node that has seen these jobs or commands end: asks what was destroyed with their workers. Answered by
    /// `Losses`, within a second.
    Losses(Vec<JobId>),
    /// From a node that has left, to a replica. Answered by `Losses`, with none.
    KeepLosses(Vec<Loss>),
    /// From a node that has had workers of a submitted job, to the node of its command. Answered by `Losses`, with none.
    Statement(Statement),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum JobReply {
    Submitted(Result<Submitted, SubmitError>),
    Sighting(Sighting),
    StandingBy(bool),
    /// This holds `None` if the node does not run the command, and has not run it lately.
    Output(Option<LiveOutput>),
    Records(Records),
    /// Lists the offered records that the replica lacks.
    Wanted(Vec<JobId>),
    /// The replica has the records in memory, and on its disk unless that disk is slow or full. This is its clock.
    Stored(Stamp),
    Clock(Stamp),
    Starts(Notes),
    /// The replica is draining, so the sender must not count on it.
    Leaving,
    StopsSavedExcept(UnsavedStop),
    StopsSaved(bool),
    /// `is_complete` is false while those workers are still there.
    Losses {
        losses: Vec<Loss>,
        is_complete: bool,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Records {
    pub records: Vec<JobRecord>,
    pub gap: Option<Gap>,
    /// The jobs that the answering node would start again.
    pub standing_by: Vec<JobId>,
}

/// Why a node may lack records that its disk once had.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Gap {
    DamagedFile,
    UnreadDisk,
}

impl JobReply {
    /// Whether there is no use in asking again.
    fn is_finished(&self) -> bool {
        !matches!(self, Self::StopsSaved(false) | Self::Losses { is_complete: false, .. })
    }
}

#[derive(Debug)]
pub(super) struct Jobs {
    /// Receivers are woken when the table of records changes.
    recorder: watch::Sender<Recorder>,
    /// The generation of the table that the disk has. It is `None` until the disk's own records have been read, and
    /// `u64::MAX` while there is no disk that is worth waiting for.
    saved: watch::Sender<Option<u64>>,
    /// Ends the pause between two writes.
    save_is_awaited: Notify,
    has_read_disk: AtomicBool,
    has_damaged_file: AtomicBool,
    /// Which replicas have the table, for the core loop.
    copies: watch::Sender<JobRecordCopies>,
    /// Wakes the task that chooses the replicas.
    review: Notify,
    /// Makes that task offer every record again.
    must_confirm: AtomicBool,
    pub leftovers: Leftovers,
    routed: RoutedRequests,
    intents: Intents,
    standbys: Standbys,
    pub starts: Starts,
    stops: Stops,
    submitted: SubmittedJobs,
}

impl Jobs {
    pub fn new(config: &Config, member: &Member) -> Self {
        let saved = watch::Sender::new(config.history.is_none().then_some(u64::MAX));
        let mut recorder = Recorder::new(member.id);
        recorder.advance_clock(treadle_net::now());
        recorder.set_clock(Stamp(now_ms() * 1000));
        let (recorder, has_read_disk) = (watch::Sender::new(recorder), config.history.is_none().into());
        let copies =
            watch::Sender::new(JobRecordCopies { is_reading_disk: config.history.is_some(), ..Default::default() });
        let (save_is_awaited, review, must_confirm, routed, intents, standbys) = Default::default();
        Self {
            recorder,
            saved,
            save_is_awaited,
            has_read_disk,
            has_damaged_file: false.into(),
            copies,
            review,
            must_confirm,
            leftovers: Leftovers::new(config, member.id, member.address()),
            routed,
            intents,
            standbys,
            starts: Starts::new(config.history.is_some()),
            stops: Stops::new(config.history.is_some()),
            submitted: SubmittedJobs::new(config),
        }
    }

    fn gap(&self) -> Option<Gap> {
        let unread = (!self.has_read_disk.load(Ordering::Acquire)).then_some(Gap::UnreadDisk);
        unread.or(self.has_damaged_file.load(Ordering::Acquire).then_some(Gap::DamagedFile))
    }

    pub fn copies(&self) -> watch::Receiver<JobRecordCopies> {
        let mut copies = self.copies.subscribe();
        copies.mark_changed();
        copies
    }

    /// Has the replicas chosen again without delay, because the membership may have changed.
    pub fn review_replicas(&self) {
        self.review.notify_one();
    }

    /// Has each replica say again that it has this node's records.
    pub fn confirm_copies(&self) {
        self.must_confirm.store(true, Ordering::Release);
        self.review_replicas();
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
            tokio::spawn(database::keep_saved(folder.clone(), config.is_history_lasting, context.clone()));
            tokio::spawn(starts::keep_saved(folder.clone(), context.clone()));
            tokio::spawn(stops::keep_saved(folder.clone(), context.clone()));
        }
        tokio::spawn(replication::keep_replicated(context.clone()));
        tokio::spawn(checkpoint_active_jobs(context.clone()));
    }

    /// Sends the records from this node's old disk to the replicas. A node that has just joined does this before it says
    /// that it has started, because it may have the only good copy of some records, and readers ask only the replicas.
    pub async fn publish_old_records(context: &Arc<Context>) {
        tokio::join!(context.jobs.await_loaded(), context.jobs.stops.await_loaded());
        tokio::spawn(starts::publish_those_of_old_disk(context.clone()));
        if context.jobs.recorder.borrow().table().generation() > 0 {
            replication::push_with_timeout(context, None).await;
        }
    }

    /// Notes that the disk has answered, with its records or with an error. Its records must be in the table by now.
    fn on_disk_answered(&self) {
        self.copies.send_if_modified(|copies| std::mem::take(&mut copies.is_reading_disk));
    }

    fn on_saved_to_lasting_disk(&self, generation: u64) {
        let recorder = self.recorder.borrow();
        if recorder.table().generation() == generation {
            self.copies.send_modify(|copies| copies.is_on_lasting_disk = true);
        }
    }

    /// Waits until the records on the disk have been read, or until the disk has proved too slow.
    async fn await_loaded(&self) {
        let _ = timeout(LONGEST_WAIT_FOR_DISK, self.saved.subscribe().wait_for(Option::is_some)).await;
    }

    pub fn on_event(context: &Arc<Context>, job: JobId, event: JobEvent) {
        let jobs = &context.jobs;
        if let JobEvent::Ended { .. } = event {
            jobs.leftovers.on_job_ended(job);
        }
        // Gossip lists a command as ended only if a later life has replaced it.
        if let JobEvent::Ended { was_stopped: false } = event {
            jobs.submitted.supersede(job);
        }
        match event {
            JobEvent::Reported(report) => jobs.update(|recorder| recorder.on_driver_report(now_ms(), job, *report)),
            JobEvent::DriverMovedOn { moves } => jobs.update(|recorder| recorder.on_driver_moved_on(job, moves)),
            JobEvent::Ended { was_stopped: true } => {
                let listed_id = jobs.recorder.borrow().active().find(|it| it.id == job).map(JobRecord::listed_id);
                jobs.standbys.on_stopped(job);
                jobs.submitted.stop(listed_id.unwrap_or(job));
                jobs.stops.add(job);
                jobs.update(|recorder| recorder.on_driver_ended(now_ms(), job, true));
            }
            JobEvent::Ended { was_stopped: false } => jobs.update(|recorder| {
                recorder.on_driver_ended(now_ms(), job, false);
                for presumed_end in recorder.take_milestones() {
                    tokio::spawn(log_unless_driver_had_moved(context.clone(), presumed_end));
                }
            }),
        }
    }

    /// Adds what the history says of the origin of each silent job that has run nothing here.
    pub fn name_silent_jobs(&self, mut job_stats: Vec<JobStats>) -> Vec<JobStats> {
        let recorder = self.recorder.borrow();
        for stats in job_stats.iter_mut().filter(|stats| stats.driver_is_silent && stats.origin.is_none()) {
            stats.origin = recorder.table().get(stats.job).map(|record| record.origin.clone());
        }
        job_stats
    }

    /// Lists the commands that are running on this node.
    pub fn running_commands(&self) -> Vec<(JobId, JobOrigin)> {
        let recorder = self.recorder.borrow();
        recorder.active().filter(|record| record.command.is_some()).map(|it| (it.id, it.origin.clone())).collect()
    }

    /// Pairs the id of each such command that has retries with the id of its job.
    pub fn running_lives(&self) -> Vec<(JobId, JobId)> {
        self.recorder.borrow().active().filter_map(|record| Some((record.id, record.life?.job))).collect()
    }

    /// Changes the recorder, wakes the tasks that follow its table, and logs what has happened to jobs.
    pub fn update(&self, change: impl FnOnce(&mut Recorder)) {
        let mut milestones = Vec::new();
        self.recorder.send_if_modified(|recorder| {
            let generation = recorder.table().generation();
            recorder.advance_clock(treadle_net::now());
            change(recorder);
            milestones = recorder.take_milestones();
            let has_changed = recorder.table().generation() != generation;
            if has_changed {
                self.copies
                    .send_modify(|it| (it.changed_at, it.is_on_lasting_disk) = (Some(treadle_net::now()), false));
            }
            has_changed
        });
        milestones.into_iter().for_each(log);
    }

    fn read_clock(&self) -> Stamp {
        let mut reading = Stamp::default();
        self.update(|recorder| reading = recorder.read_clock());
        reading
    }

    /// Has the saved copy looked at although no record has changed, because its file may have been deleted or overwritten.
    fn save_again(&self) {
        self.saved
            .send_modify(|saved| *saved = saved.map(|generation| if generation == u64::MAX { generation } else { 0 }));
        self.recorder.send_modify(|_| {});
    }

    /// Waits until the disk has the table as it is now, or until the disk has proved too slow.
    async fn await_saved(&self) {
        self.save_is_awaited.notify_one();
        let generation = Some(self.recorder.borrow().table().generation());
        let _ = timeout(LONGEST_WAIT_FOR_DISK, self.saved.subscribe().wait_for(|saved| *saved >= generation)).await;
    }
}

/// Stops a job again that shows signs of life although this node's disk or its record says that it was stopped. Gossip does
/// not outlast a restart of the whole cluster, so only those can tell that to a driver that was paused meanwhile.
pub(super) async fn stop_if_revived(context: &Context, job: JobId) {
    let was_stopped = context.jobs.recorder.borrow().table().get(job).is_some_and(|it| it.state == JobState::Stopped);
    if was_stopped || context.jobs.stops.is_saved(job) {
        context.inbox.send(Event::StopJobAgain(job)).await;
    }
}

/// Puts back into gossip the stops that it would still hold if the cluster had not been restarted. Every node can then refuse
/// such a job's driver, without asking the history.
async fn announce_stops(context: &Context, records: &[Arc<JobRecord>]) {
    let since_ms = now_ms().saturating_sub(FORGET_AFTER.as_millis() as u64);
    for record in records.iter().filter(|it| it.state == JobState::Stopped && it.last_seen_ms >= since_ms) {
        context.inbox.send(Event::StopJobAgain(record.id)).await;
    }
}

pub(super) async fn answer(context: &Arc<Context>, request: JobRequest) -> JobReply {
    let jobs = &context.jobs;
    match request {
        JobRequest::Submit(submission) => JobReply::Submitted(once::submit(context, submission).await),
        JobRequest::Look(subject, suspect) => JobReply::Sighting(census::look(context, &subject, suspect).await),
        JobRequest::StandBy(submission, id, life) => {
            JobReply::StandingBy(lives::stand_by(context, submission, id, life))
        }
        JobRequest::Output(job, from, follower) => JobReply::Output(jobs.submitted.output(job, from, follower).await),
        JobRequest::Records(query) => {
            jobs.await_loaded().await;
            // A life is recorded before its node ceases to stand by, so the two must be read in the opposite order.
            let (gap, standing_by) = (jobs.gap(), jobs.standbys.jobs());
            JobReply::Records(Records { records: jobs.recorder.borrow().query(query), gap, standing_by })
        }
        JobRequest::RecordsOfReplicas(query) => {
            jobs.await_loaded().await;
            let membership = context.inbox.membership().await.unwrap_or_default();
            let (records, gap) = replication::read_from_replicas(context, &membership, query).await;
            JobReply::Records(Records { records, gap, standing_by: jobs.standbys.jobs() })
        }
        JobRequest::Offer(offered) => {
            for &(job, _) in offered.iter().filter(|(_, version)| !version.is_final()) {
                stop_if_revived(context, job).await;
            }
            let lacks = |&(job, version): &(JobId, Version)| jobs.recorder.borrow().table().lacks(job, version);
            let wanted: Vec<JobId> = offered.into_iter().filter(lacks).map(|(job, _)| job).collect();
            // The sender takes a refused offer as proof that this node has the records. They may have only just arrived
            // over another link, so they must reach the disk first, as they must before `Stored`.
            if wanted.is_empty() {
                jobs.await_saved().await;
            }
            if is_leaving(context).await { JobReply::Leaving } else { JobReply::Wanted(wanted) }
        }
        JobRequest::Store(records) => {
            jobs.starts.note_successes(&records);
            jobs.update(|recorder| recorder.merge(records));
            jobs.await_saved().await;
            if is_leaving(context).await { JobReply::Leaving } else { JobReply::Stored(jobs.read_clock()) }
        }
        JobRequest::Clock => JobReply::Clock(jobs.read_clock()),
        JobRequest::Starts => {
            jobs.starts.await_loaded().await;
            JobReply::Starts(jobs.starts.all())
        }
        JobRequest::SaveStarts(starts) => {
            jobs.starts.save(&starts).await;
            JobReply::Starts(Notes::default())
        }
        JobRequest::SaveStopsEverywhere(ids) => JobReply::StopsSavedExcept(stops::save_everywhere(context, ids).await),
        JobRequest::KeepLosses(losses) => {
            losses.into_iter().for_each(|loss| jobs.leftovers.keep(loss));
            JobReply::Losses { losses: Vec::new(), is_complete: true }
        }
        JobRequest::Statement(statement) => {
            jobs.submitted.take_statement(statement);
            JobReply::Losses { losses: Vec::new(), is_complete: true }
        }
        JobRequest::Losses(ids) => {
            let (losses, is_complete) = jobs.leftovers.losses_of(&ids, LONGEST_WAIT_FOR_DISK).await;
            JobReply::Losses { losses, is_complete }
        }
        JobRequest::SaveStops(ids) => JobReply::StopsSaved(jobs.stops.save_within(&ids, LONGEST_WAIT_FOR_DISK).await),
    }
}

/// Records how a driver has ended, and ends its job. The driver goes on trying until the record is safe. It is also
/// told what was destroyed with its workers.
pub(super) async fn take_last_report(mut link: Link, context: Arc<Context>, job: JobId) -> Option<()> {
    let mut reports = Vec::new();
    while reports.is_empty() {
        timeout(GIVE_UP_AFTER, poll_fn(|cx| link.poll_receive(cx, &mut reports))).await.ok()?.ok()?;
    }
    let report: Box<DriverReport> = reports.pop()?;
    let command = report.origin.submission;
    if report.shows_success() {
        context.inbox.send(Event::DriverSucceeded(job.driver)).await;
    }
    Jobs::on_event(&context, job, JobEvent::Reported(report));
    context.inbox.send(Event::DriverLeft(job.driver)).await;
    let warnings = losses_for_driver(&context, job, command, TIME_TO_COPY);
    let (copied, mut warnings) = tokio::join!(timeout(TIME_TO_COPY, await_second_copy(&context)), warnings);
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
    let (me, mut copies) = (context.member.id, context.jobs.copies.subscribe());
    let changed_at = copies.borrow().changed_at;
    let mut others = context.inbox.membership().await?;
    others.retain(|it| {
        it.member.id != me && matches!(it.status, MemberStatus::Alive | MemberStatus::Degraded | MemberStatus::Silent)
    });
    if others.is_empty() {
        let _ = timeout(TIME_TO_COPY / 2, context.jobs.await_saved()).await;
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

async fn is_leaving(context: &Context) -> bool {
    let is_own_drain =
        |state: &MemberState| state.member.id == context.member.id && state.status == MemberStatus::Draining;
    context.inbox.membership().await.is_none_or(|membership| membership.iter().any(is_own_drain))
}

/// Ends this node's commands, and tries briefly to give its last records to the disk and to the nodes that are staying.
/// A drain has done both already, with no time limit.
pub(super) async fn leave(context: &Arc<Context>, mut membership: Vec<MemberState>) {
    context.jobs.submitted.end_all().await;
    context.jobs.update(Recorder::publish_news);
    context.jobs.save_again();
    membership.retain(|member_state| member_state.member.id != context.member.id);
    let push = timeout(TIME_FOR_LAST_PUSH, replication::push_now(context, &membership, None));
    let _ = tokio::join!(push, context.jobs.await_saved(), lives::hand_over(context, &membership));
}

async fn checkpoint_active_jobs(context: Arc<Context>) -> Option<()> {
    let mut recorder = context.jobs.recorder.subscribe();
    loop {
        recorder.wait_for(|recorder| recorder.active().next().is_some()).await.ok()?;
        sleep(CHECKPOINT_EVERY).await;
        let job_stats = context.inbox.node_status().await?.job_stats;
        let silent: Vec<_> = job_stats.iter().filter(|stats| stats.driver_is_silent).map(|stats| stats.job).collect();
        context.jobs.update(|recorder| recorder.checkpoint(now_ms(), &silent));
        // The word that a job was stopped may have come from a slow disk or another node after its driver attached.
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

fn log(milestone: Milestone) {
    match milestone {
        Milestone::TaskFailed(job, group) => {
            tracing::warn!(%job, function = &*group.function, error = exception_line(&group.message), "a task failed");
        }
        // The end of a submitted job is logged once, when its command ends.
        Milestone::StateChanged(record) if record.origin.submission.is_some() => {}
        Milestone::StateChanged(record) => {
            let (job, name, exit_status) = (record.id, &record.origin.name, record.ending.exit_status);
            let error = record.ending.error.as_deref().map(exception_line);
            match record.state {
                JobState::Running => tracing::info!(%job, name, "job is running again"),
                JobState::Succeeded => tracing::info!(%job, name, "job succeeded"),
                state => tracing::warn!(%job, name, exit_status, error, "job {}", state.name()),
            }
        }
    }
}

fn now_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}
