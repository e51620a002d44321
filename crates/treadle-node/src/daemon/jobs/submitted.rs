//! Runs the commands that users submit to this node, and keeps their latest output for whoever follows it.
//!
//! Each command runs under a `runner`, and goes on without the client that submitted it.

use std::mem;
use std::sync::{Arc, Mutex, MutexGuard};

use tokio::io::AsyncReadExt;
use tokio::net::unix::pipe;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout, timeout_at};
use treadle_core::Map;
use treadle_core::job_history::{JobRecord, JobState, Life, Query};
use treadle_core::job_starts::Outcome;
use treadle_core::node::Event;
use treadle_core::protocol::ids::JobId;
use treadle_core::protocol::job::{JobEnding, JobOrigin};
use treadle_core::protocol::time::Time;
use treadle_core::protocol::timing::PROMISED_LIMIT;
use treadle_net::loss_notices::{LEFT_WORK_PREFIX, LOSS_PREFIX};

use super::history::now_ms;
use super::losses::{Loss, Lost};
use super::members::is_leaving;
use super::runner::{self, Notices, Runner};
use super::starts::Lease;
use super::submission::{Follower, LiveOutput, MOST_RUNNING, Submission, SubmitError};
use super::{replication, settlement};
use crate::daemon::{Config, Context};
use crate::exact_text;
use crate::timing::{
    KEEP_OUTPUT_AFTER_END, LONGEST_WAIT_FOR_OUTPUT, LONGEST_WAIT_FOR_SUBMITTER, PAUSE_AFTER_READING_OUTPUT,
};

/// A follower that falls further behind than this misses some output.
const LIVE_OUTPUT_BYTES: usize = 4 << 20;
/// The command waits for a submitter that is this far behind. The rest is for what the pipe holds when the command ends.
const MOST_UNREAD_BYTES: u64 = LIVE_OUTPUT_BYTES as u64 / 2;
const OUTPUT_BYTES_IN_A_REPLY: usize = 1 << 20;
const READ_BYTES: usize = 64 << 10;
const NODE_LEFT: &str = "The job was ended because its node left the cluster.";
const SUPERSEDED: &str =
    "The command was killed, or its outcome does not count, because it had been started again on another node.";
const UNCONFIRMED: &str = "The command has ended, but the job cannot end until this node is in touch with half of the others, \
    and the outcome has been saved in their job history's folders. Make room there, or give the nodes that are gone for good \
    to `treadle forget`.";
/// A notice that begins like this fails its job, with this status if the command's own was 0.
const ERROR_PREFIX: &str = "error: ";
const STATUS_OF_LOST_WORK: i32 = 75;
const MOST_NOTICES: usize = 32;
const TRACEBACK_HEADING: &str = "Traceback (most recent call last):\n";

#[derive(Debug)]
pub struct SubmittedJobs {
    runners: runner::Settings,
    /// The jobs that are running, and those that have ended while their output is still kept.
    handles: Mutex<Map<JobId, Handle>>,
}

/// Of several interruptions, the greatest counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Interruption {
    NodeLeft,
    Stopped,
    Superseded,
}

#[derive(Clone, Debug)]
struct Handle {
    /// See [`JobRecord::job`].
    whole_job: JobId,
    /// Set this to end the command early.
    interruption: watch::Sender<Option<Interruption>>,
    /// Set this to kill a command that is being ended.
    is_out_of_time: watch::Sender<bool>,
    live: watch::Sender<LiveOutput>,
    /// The position from which the submitter last asked for output, and when it stops being waited for.
    submitter: watch::Sender<Option<(u64, Instant)>>,
    /// The command has ended, and its submitter no longer needs this node.
    is_delivered: bool,
}

impl Handle {
    fn interrupt(&self, why: Interruption) {
        self.interruption.send_modify(|earlier| *earlier = Some(why).max(*earlier));
    }

    async fn await_interruption(&self, least: Interruption) {
        let _ = self.interruption.subscribe().wait_for(|why| *why >= Some(least)).await;
    }

    async fn await_kill(&self) {
        let mut is_out_of_time = self.is_out_of_time.subscribe();
        tokio::select! {
            () = self.await_interruption(Interruption::Superseded) => {}
            _ = is_out_of_time.wait_for(|&it| it) => {}
        }
    }

    fn note_submitter_at(&self, position: u64) {
        self.submitter.send_replace(Some((position, Instant::now() + LONGEST_WAIT_FOR_SUBMITTER)));
    }

    /// Returns once the submitter lacks at most `most_unread` bytes of the output, or has stopped asking.
    async fn await_submitter(&self, most_unread: u64) {
        let mut submitter = self.submitter.subscribe();
        loop {
            let Some((position, deadline)) = *submitter.borrow_and_update() else { return };
            let is_behind = self.live.borrow().output.end() > position.saturating_add(most_unread);
            if !is_behind || timeout_at(deadline, submitter.changed()).await.is_err() {
                return;
            }
        }
    }
}

impl SubmittedJobs {
    pub fn new(config: &Config) -> Self {
        Self { runners: runner::Settings::new(config), handles: Mutex::default() }
    }

    /// Ends the job's command, if that command runs on this node.
    pub fn stop(&self, job: JobId) {
        for (_, handle) in self.handles().iter().filter(|(id, handle)| **id == job || handle.whole_job == job) {
            handle.interrupt(Interruption::Stopped);
        }
    }

    /// Kills the command of a life that a later one has replaced.
    pub fn supersede(&self, life: JobId) {
        if let Some(handle) = self.handles().get(&life) {
            handle.interrupt(Interruption::Superseded);
        }
    }

    pub fn interrupt_all(&self) {
        for handle in self.handles().values() {
            handle.interrupt(Interruption::NodeLeft);
        }
    }

    pub fn kill_all(&self) {
        self.interrupt_all();
        self.handles().values().for_each(|handle| _ = handle.is_out_of_time.send_replace(true));
    }

    /// Ends every command, and returns once their ends are recorded.
    pub async fn end_all(&self) {
        self.interrupt_all();
        let handles: Vec<Handle> = self.handles().values().cloned().collect();
        for handle in handles {
            let _ = handle.live.subscribe().wait_for(|live| live.ending.is_some()).await;
        }
    }

    pub async fn output(&self, job: JobId, from: u64, follower: Follower) -> Option<LiveOutput> {
        let handle = self.handles().get(&job)?.clone();
        if follower == Follower::Submitter {
            handle.note_submitter_at(from);
        }
        let mut live = handle.live.subscribe();
        let has_news = |live: &LiveOutput| live.output.end() > from || live.ending.is_some();
        let _ = timeout(LONGEST_WAIT_FOR_OUTPUT, live.wait_for(has_news)).await;
        let live = live.borrow();
        let output = live.output.range(from, OUTPUT_BYTES_IN_A_REPLY);
        // The request that is answered with the ending shows that all the output has arrived.
        let ending = live.ending.filter(|_| from >= live.output.end());
        Some(LiveOutput { output, notices: live.notices.clone(), ending })
    }

    fn handles(&self) -> MutexGuard<'_, Map<JobId, Handle>> {
        self.handles.lock().expect("a panic ends the daemon")
    }
}

async fn check_room(context: &Context) -> Result<(), SubmitError> {
    if is_leaving(context).await {
        return Err(SubmitError::Leaving);
    }
    if context.jobs.history.running_commands().len() >= MOST_RUNNING { Err(SubmitError::Full) } else { Ok(()) }
}

/// A command whose files are in place. Nothing is known of it elsewhere, so it may still be dropped.
pub struct Staged {
    submission: Arc<Submission>,
    life: Option<Life>,
    runner: Runner,
}

impl Staged {
    pub async fn new(
        context: &Context,
        submission: Arc<Submission>,
        job: JobId,
        life: Option<Life>,
    ) -> Result<Self, SubmitError> {
        check_room(context).await?;
        let settings = &context.jobs.submitted.runners;
        let runner = Runner::start(settings, job, life, &context.member.address(), &submission).await?;
        Ok(Self { submission, life, runner })
    }
}

/// A job that has a record and a runner, but whose command has not begun.
pub struct Launch {
    supervisor: Supervisor,
    runner: Runner,
}

impl Launch {
    pub async fn record(context: &Arc<Context>, staged: Staged) -> Result<Self, SubmitError> {
        check_room(context).await?;
        let Staged { submission, life, runner } = staged;
        let (jobs, job) = (&context.jobs, runner.job);
        let origin = JobOrigin {
            is_idempotent: false,
            priority: submission.priority,
            patience: submission.patience,
            name: JobOrigin::truncate_name(&submission.name),
            user: JobOrigin::truncate_name(&submission.user),
            host: treadle_net::host_name(),
            pid: runner.process.pid(),
            started: treadle_net::unix_seconds(),
            submission: None,
            life: None,
            is_leased: false,
        };
        let later_life = life.map(|life| life.number).filter(|&number| number > 1);
        let event = if later_life.is_some() { "job started again" } else { "job submitted" };
        tracing::info!(%job, name = origin.name, user = origin.user, life = later_life, "{event}");
        let record = JobRecord {
            command: Some(submission.command.clone()),
            submission_id: submission.id.clone(),
            life,
            metadata: submission.metadata.clone(),
            ..JobRecord::new(job, origin, context.member.id)
        };
        let (interruption, is_out_of_time, live, submitter) = Default::default();
        let handle =
            Handle { whole_job: record.job(), interruption, is_out_of_time, live, submitter, is_delivered: false };
        if submission.is_followed && later_life.is_none() {
            handle.note_submitter_at(0);
        }
        jobs.statements.open(job);
        jobs.submitted.handles().insert(job, handle.clone());
        if jobs.starts.read(|arbiter| arbiter.is_stopped(handle.whole_job)) {
            handle.interrupt(Interruption::Stopped);
        }
        jobs.history.update(|recorder| recorder.on_command_started(now_ms(), record));
        let Submission { discard_files, kill_leftovers, .. } = *submission;
        let supervisor = Supervisor {
            context: context.clone(),
            job,
            handle,
            discard_files,
            kill_leftovers,
            left_work: Default::default(),
        };
        supervisor.report_running_count().await;
        Ok(Self { supervisor, runner })
    }

    /// Returns a future that is ready when the command has ended.
    pub fn ended(&self) -> impl Future<Output = ()> + use<> {
        let mut live = self.supervisor.handle.live.subscribe();
        async move { drop(live.wait_for(|live| live.ending.is_some()).await) }
    }

    /// Starts the command, and returns once the replicas know of its job.
    pub async fn begin(self, lease: Option<Lease>) {
        let (context, job) = (self.supervisor.context.clone(), self.supervisor.job);
        if lease.is_none() {
            tokio::spawn(self.supervisor.supervise(self.runner, None));
            return await_durable(&context, job).await;
        }
        // Whoever attaches to the job must find its record, even if the command takes its machine down.
        await_durable(&context, job).await;
        tokio::spawn(self.supervisor.supervise(self.runner, lease));
    }
}

/// Waits until the job's records are on this node's disk and at the replicas, or until those have proved too slow.
async fn await_durable(context: &Arc<Context>, job: JobId) {
    tokio::join!(replication::push_with_timeout(context, Some(job)), context.jobs.history.await_saved());
}

struct Supervisor {
    context: Arc<Context>,
    job: JobId,
    handle: Handle,
    discard_files: bool,
    kill_leftovers: bool,
    /// The last word of each of the command's drivers on what its tasks have left running, by the driver's job.
    left_work: watch::Sender<Map<String, String>>,
}

impl Supervisor {
    async fn supervise(self, Runner { process, output, notices, .. }: Runner, lease: Option<Lease>) {
        if let Some(lease) = &lease {
            let (counts, handle) = (lease.counts(), self.handle.clone());
            tokio::spawn(
                async move { (counts.await == Some(false)).then(|| handle.interrupt(Interruption::Superseded)) },
            );
        }
        let lease_ends_at = lease.as_ref().map_or_else(|| watch::channel(Time(u64::MAX)).1, Lease::ends_at);
        let (exit_status, has_failed_by_itself) = {
            let has_exited = watch::Sender::new(false);
            let (output, notices) = (self.relay_output(output, has_exited.subscribe()), self.relay_notices(notices));
            let mut relay = Box::pin(async { tokio::join!(output, notices) });
            let (must_end, must_be_killed) =
                (self.handle.await_interruption(Interruption::NodeLeft), self.handle.await_kill());
            let exit = async {
                let status = process.await_exit(lease_ends_at, must_end, must_be_killed).await;
                (status, status != 0 && self.handle.interruption.borrow().is_none())
            };
            tokio::pin!(exit);
            tokio::select! {
                _ = &mut relay => exit.await,
                ended = &mut exit => {
                    has_exited.send_replace(true);
                    // The pipe has closed unless a process has escaped from the runner.
                    let _ = timeout(LONGEST_WAIT_FOR_OUTPUT, relay).await;
                    ended
                }
            }
        };
        let conclude = || self.conclude(exit_status, has_failed_by_itself);
        // A command that has failed must not be started again if this node is lost while it waits for the workers.
        if let (Some(lease), (JobState::Failed, _)) = (lease.as_ref().filter(|_| has_failed_by_itself), conclude()) {
            lease.end(Outcome::Failed);
        }
        tokio::select! {
            biased;
            () = self.handle.await_interruption(Interruption::NodeLeft) => {}
            () = self.notice_losses_of_workers() => {}
        }
        let (mut state, mut ending) = conclude();
        if let Some(lease) = lease
            && !self.is_confirmed(&lease, state).await
        {
            (state, ending) = conclude();
        }
        let (jobs, exit_status) = (&self.context.jobs, ending.exit_status);
        jobs.history.update(|recorder| recorder.on_command_ended(now_ms(), self.job, state, ending));
        await_durable(&self.context, self.job).await;
        self.handle.live.send_modify(|live| live.ending = Some((state, exit_status)));
        tokio::select! {
            () = self.handle.await_submitter(0) => {}
            () = self.handle.await_interruption(Interruption::NodeLeft) => {}
        }
        jobs.submitted.handles().entry(self.job).and_modify(|handle| handle.is_delivered = true);
        self.report_running_count().await;
        tokio::join!(sleep(KEEP_OUTPUT_AFTER_END), self.handle.await_submitter(0));
        jobs.submitted.handles().remove(&self.job);
        jobs.statements.close(self.job);
    }

    fn conclude(&self, exit_status: i32, has_failed_by_itself: bool) -> (JobState, JobEnding) {
        // A job whose losses were not all heard of must not succeed. One that had failed must not be started again.
        let interruption =
            self.handle.interruption.borrow().filter(|&it| it != Interruption::NodeLeft || !has_failed_by_itself);
        let ending = match interruption {
            Some(Interruption::Stopped) => JobEnding::default(),
            Some(Interruption::NodeLeft) => JobEnding::new(Some(NODE_LEFT), None),
            Some(Interruption::Superseded) => JobEnding::new(Some(SUPERSEDED), None),
            None if exit_status != 0 => JobEnding::new(self.last_traceback().as_deref(), Some(exit_status)),
            None => match self.noticed_error() {
                Some(error) => JobEnding::new(Some(&error), Some(STATUS_OF_LOST_WORK)),
                None => JobEnding::new(None, Some(0)),
            },
        };
        let state = match interruption {
            Some(Interruption::Stopped) => JobState::Stopped,
            Some(Interruption::NodeLeft | Interruption::Superseded) => JobState::Lost,
            None => JobState::after(&ending),
        };
        (state, ending)
    }

    /// Has the voters agree on the outcome. Returns false only if the job has been interrupted.
    async fn is_confirmed(&self, lease: &Lease, state: JobState) -> bool {
        lease.end(match state {
            JobState::Succeeded => Outcome::Succeeded,
            JobState::Failed => Outcome::Failed,
            JobState::Stopped => Outcome::Stopped,
            JobState::Running | JobState::Lost => Outcome::Lost,
        });
        let explain_delay = async {
            sleep(PROMISED_LIMIT).await;
            self.add_notice(UNCONFIRMED.to_owned());
            self.handle.await_interruption(Interruption::NodeLeft).await;
        };
        tokio::select! {
            biased;
            Some(true) = lease.counts() => true,
            () = self.handle.await_interruption(Interruption::NodeLeft) => false,
            () = explain_delay => false,
        }
    }

    /// Tells the node how many commands a drain must wait for.
    async fn report_running_count(&self) {
        let count = || {
            Event::SubmittedJobs(self.context.jobs.submitted.handles().values().filter(|it| !it.is_delivered).count())
                .into()
        };
        self.context.inbox.send_with(count).await;
    }

    async fn relay_output(&self, mut pipe: pipe::Receiver, mut has_exited: watch::Receiver<bool>) {
        let (mut buffer, mut undecoded) = (vec![0; READ_BYTES], Vec::new());
        while let Ok(count @ 1..) = pipe.read(&mut buffer).await {
            undecoded.extend_from_slice(&buffer[..count]);
            self.add_output(&take_whole_characters(&mut undecoded));
            sleep(PAUSE_AFTER_READING_OUTPUT).await;
            tokio::select! {
                () = self.handle.await_submitter(MOST_UNREAD_BYTES) => {}
                _ = has_exited.wait_for(|has_exited| *has_exited) => {}
            }
        }
        self.add_output(&undecoded);
    }

    async fn relay_notices(&self, mut notices: Notices) {
        while let Some(notice) = notices.next().await {
            if let Some(loss) = notice.strip_prefix(LOSS_PREFIX).and_then(|it| serde_json::from_str(it).ok()) {
                self.notice_loss(&loss);
            } else if let Some((job, work)) = notice.strip_prefix(LEFT_WORK_PREFIX).and_then(|it| it.split_once(' ')) {
                self.left_work.send_modify(|all| _ = all.insert(job.to_owned(), work.to_owned()));
            } else if notice == runner::STOPPED {
                self.handle.interrupt(Interruption::Stopped);
            } else if !notice.is_empty() {
                tracing::warn!(job = %self.job, "{notice}");
                self.add_notice(notice);
            }
        }
    }

    async fn notice_losses_of_workers(&self) {
        if let Some(work) = self.left_work.borrow().values().find(|it| !it.is_empty() && !self.kill_leftovers) {
            self.add_notice(format!("{ERROR_PREFIX}{work} If it may be killed, submit with --kill-leftovers."));
        }
        settlement::settle(&self.context, self.job).await.iter().for_each(|loss| self.notice_loss(loss));
    }

    fn notice_loss(&self, loss: &Loss) {
        let (is_accepted, advice) = match loss.what {
            Lost::Processes(_) | Lost::Kept(_) | Lost::Elsewhere(_) => return self.add_notice(loss.to_string()),
            Lost::Files(..) | Lost::AtRisk(_) | Lost::Unknown => {
                (self.discard_files, "If they are not needed, submit with --discard-files.")
            }
        };
        if !is_accepted {
            self.add_notice(format!("{ERROR_PREFIX}{loss} {advice}"));
        }
    }

    fn add_notice(&self, notice: String) {
        let is_first_error = notice.starts_with(ERROR_PREFIX) && self.noticed_error().is_none();
        let has_room = is_first_error || self.handle.live.borrow().notices.len() < MOST_NOTICES;
        self.handle.live.send_modify(|live| live.notices.extend(has_room.then_some(notice)));
    }

    fn noticed_error(&self) -> Option<String> {
        self.handle.live.borrow().notices.iter().find_map(|notice| Some(notice.strip_prefix(ERROR_PREFIX)?.to_owned()))
    }

    fn add_output(&self, bytes: &[u8]) {
        let text = exact_text::encode(bytes);
        let readable = exact_text::readable(&text);
        self.context.jobs.history.update(|recorder| recorder.on_command_output(now_ms(), self.job, &readable));
        self.handle.live.send_modify(|live| live.output.push(&text, LIVE_OUTPUT_BYTES));
    }

    /// Finds the error of a Python program that failed while it was not a driver, for example in an import.
    fn last_traceback(&self) -> Option<String> {
        let records = self.context.jobs.history.recorder.borrow().query(Query::Job(self.job));
        let mut text = records.into_iter().find(|record| record.id == self.job)?.output.text;
        text.rfind(TRACEBACK_HEADING).map(|start| text.split_off(start))
    }
}

/// Takes the bytes, except for the start of a character that the next read may complete.
fn take_whole_characters(bytes: &mut Vec<u8>) -> Vec<u8> {
    let unfinished = bytes.utf8_chunks().last().map_or(0, |chunk| chunk.invalid().len());
    let rest = bytes.split_off(bytes.len() - unfinished);
    mem::replace(bytes, rest)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_character_that_two_reads_share_is_not_damaged() {
        let mut undecoded = Vec::new();
        let texts = b"a\xe9\x9b\x86\xffb".chunks(2).map(|read| {
            undecoded.extend_from_slice(read);
            exact_text::readable(&exact_text::encode(&take_whole_characters(&mut undecoded)))
        });
        assert_eq!(texts.collect::<String>(), "a集\u{fffd}b");
    }
}
