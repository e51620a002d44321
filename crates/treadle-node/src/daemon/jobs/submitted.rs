//! Runs the commands that users submit to this node, and keeps their latest output for whoever follows it.
//!
//! Each command runs under a runner, which is the Python module `treadle._job_runner`. The runner reads the command and the
//! job's files from its standard input, and ends the command and all its descendants when that input closes. A command
//! therefore never outlives its node, and goes on without the client that submitted it.

use std::collections::{BTreeMap, HashSet};
use std::os::unix::process::ExitStatusExt;
use std::path::{Path, PathBuf};
use std::process::{ExitStatus, Stdio};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;
use std::{fs, io, mem};

use rustix::process::Signal;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::unix::pipe;
use tokio::process::{Child, ChildStderr, Command};
use tokio::sync::watch;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, timeout, timeout_at};
use treadle_core::Map;
use treadle_core::job_history::{JobRecord, JobState, Life, Query};
use treadle_core::node::Event;
use treadle_core::protocol::ids::{JobId, NodeId};
use treadle_core::protocol::job::{JobEnding, JobOrigin};
use treadle_core::protocol::output_tail::OutputTail;
use treadle_core::protocol::patience::Patience;
use treadle_core::protocol::share::Priority;
use treadle_core::protocol::wire::Blob;

use super::leftovers::{Lost, losses_everywhere};
use super::{Config, Context, is_leaving, now_ms, replication};
use crate::daemon::descendants::Mark;
use crate::exact_text;
use crate::processes::{self, Process};

const MOST_RUNNING: usize = 128;
/// A follower that falls further behind than this misses some output.
const LIVE_OUTPUT_BYTES: usize = 4 << 20;
/// The command waits for a submitter that is this far behind. The rest is for what the pipe holds when the command ends.
const MOST_UNREAD_BYTES: u64 = LIVE_OUTPUT_BYTES as u64 / 2;
const OUTPUT_BYTES_IN_A_REPLY: usize = 1 << 20;
const READ_BYTES: usize = 64 << 10;
/// This pause after each read keeps a command that floods its output from occupying the daemon.
const PAUSE_AFTER_READ: Duration = Duration::from_millis(2);
const LONGEST_WAIT_FOR_OUTPUT: Duration = Duration::from_secs(1);
const KEEP_OUTPUT_AFTER_END: Duration = Duration::from_secs(30);
/// A submitter that has not asked for output in this time may have hung up.
const LONGEST_WAIT_FOR_SUBMITTER: Duration = Duration::from_secs(30);
/// A job's workers are killed when it ends, so one that outlasts this is stuck.
const LONGEST_WAIT_FOR_WORKERS: Duration = Duration::from_secs(30);
/// The runner gives a command three seconds between SIGTERM and SIGKILL, so it has exited by then unless it is stuck.
pub const TIME_TO_STOP: Duration = Duration::from_millis(3500);
/// The runner and the processes that the command starts have the job's id in this environment variable.
const JOB_VARIABLE: &str = "TREADLE_SUBMISSION";
const NODE_LEFT: &str = "The job was ended because its node left the cluster.";
const SUPERSEDED: &str = "The command was killed, because it had been started again on another node.";
/// A notice that begins like this fails its job, with this status if the command's own was 0.
const ERROR_PREFIX: &str = "error: ";
const STATUS_OF_LOST_WORK: i32 = 75;
const MOST_NOTICES: usize = 32;
const TRACEBACK_HEADING: &str = "Traceback (most recent call last):\n";

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Submission {
    /// Nothing is started if a job with this id is running or has succeeded.
    pub id: Option<String>,
    /// How often the command is started again when its node is lost.
    pub retries: u32,
    /// What the runner applies to the command, as JSON. It may hold secrets, and is not kept in the history.
    pub runtime_env: Option<String>,
    pub metadata: BTreeMap<String, String>,
    pub name: String,
    pub user: String,
    pub priority: Priority,
    pub patience: Patience,
    pub command: Vec<String>,
    /// A zip archive of the folder in which to run the command. It is empty if no folder is shipped.
    pub working_dir: Blob,
    /// The client's current folder. Without an archive, the command runs there if the node's machine has that folder.
    pub client_folder: Vec<u8>,
    /// What [`treadle_net::trust`] says of that folder and of the client's user, on the client's machine.
    pub client_folder_identity: Option<String>,
    pub client_user: Option<String>,
    /// Whether the client is going to print the command's output.
    pub is_followed: bool,
    /// The user has asked that what the command leaves running be ended, and not waited for.
    pub kill_leftovers: bool,
    /// The user has said that the files which the job writes in its copies are not needed.
    pub discard_files: bool,
}

/// Who asks for a command's output.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Follower {
    /// The command waits for its submitter, as it would for the reader of a pipe.
    Submitter,
    Onlooker,
}

impl Submission {
    /// Returns a line of JSON, followed by the archive. Every user of the machine could read the runner's arguments.
    fn runner_input(&self) -> Blob {
        let header = serde_json::json!({
            "command": self.command,
            "archive_bytes": self.working_dir.len(),
            "client_folder": self.client_folder,
            "client_folder_identity": self.client_folder_identity,
            "client_user": self.client_user,
            "kill_leftovers": self.kill_leftovers,
            "discard_files": self.discard_files,
            "runtime_env": self.runtime_env,
        });
        [format!("{header}\n").as_bytes(), &self.working_dir].concat().into()
    }
}

#[derive(Clone, Debug, Serialize, Deserialize, thiserror::Error)]
pub enum SubmitError {
    #[error("it is leaving the cluster. Give --address another node")]
    Leaving,
    #[error("it already runs {MOST_RUNNING} submitted jobs. Wait for one to end, or give --address another node")]
    Full,
    #[error("it cannot start Python: {0}. Start the node with --python")]
    NoRunner(String),
    #[error("another user's job, {0}, has that --id. Choose another")]
    IdOfAnotherUser(JobId),
    #[error("job {0} has that --id, and is still being stopped. Try again in a few seconds")]
    StillStopping(JobId),
    #[error(
        "job {0} has that --id, and may be running on a node that does not answer. Try again when that node is back, or \
         after `treadle stop {0}`"
    )]
    Unheard(JobId),
    #[error("it cannot tell whether a job has that --id: some nodes did not answer in time. Try again")]
    NoAnswer,
    #[error(
        "it cannot tell whether a job has that --id: half of the nodes are silent, or the job history cannot be read. \
         Try again when `treadle status` shows that they answer, or give --address another node"
    )]
    OutOfTouch,
}

impl SubmitError {
    /// Whether a job with the submission's id may be running.
    pub fn leaves_outcome_unknown(&self) -> bool {
        matches!(self, Self::StillStopping(_) | Self::Unheard(_) | Self::NoAnswer | Self::OutOfTouch)
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LiveOutput {
    /// The text stands for exactly the bytes that the command printed. See [`exact_text`].
    pub output: OutputTail,
    /// All that Treadle has had to say about the job. It is kept out of the output, which may be data.
    pub notices: Vec<String>,
    /// The job's state and exit status. They are set once the job has ended, and no output follows `output`.
    pub ending: Option<(JobState, Option<i32>)>,
}

#[derive(Debug)]
pub struct SubmittedJobs {
    python: PathBuf,
    folder: PathBuf,
    environment: Vec<(String, PathBuf)>,
    /// The jobs that are running, and those that have ended while their output is still kept.
    handles: Mutex<Map<JobId, Handle>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Interruption {
    Stopped,
    NodeLeft,
    Superseded,
}

#[derive(Clone, Debug)]
struct Handle {
    /// See [`JobRecord::job`].
    whole_job: JobId,
    /// Set this to end the command early.
    interruption: watch::Sender<Option<Interruption>>,
    live: watch::Sender<LiveOutput>,
    /// The position from which the submitter last asked for output, and when it stops being waited for.
    submitter: watch::Sender<Option<(u64, Instant)>>,
}

impl Handle {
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
        let mut environment = config.environment.clone();
        environment.push(("TREADLE_KEY_FILE".to_owned(), config.key_file.clone()));
        Self { python: config.python.clone(), folder: config.submitted.clone(), environment, handles: Mutex::default() }
    }

    /// Ends the job's command, if that command runs on this node.
    pub fn stop(&self, job: JobId) {
        for (_, handle) in self.handles().iter().filter(|(id, handle)| **id == job || handle.whole_job == job) {
            handle.interruption.send_replace(Some(Interruption::Stopped));
        }
    }

    /// Kills the command of a life that a later one has replaced.
    pub fn supersede(&self, life: JobId) {
        if let Some(handle) = self.handles().get(&life) {
            handle.interruption.send_replace(Some(Interruption::Superseded));
        }
    }

    pub fn interrupt_all(&self) {
        for handle in self.handles().values() {
            handle.interruption.send_modify(|state| _ = state.get_or_insert(Interruption::NodeLeft));
        }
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
        let ending = live.ending.filter(|_| output.end() == live.output.end());
        Some(LiveOutput { output, notices: live.notices.clone(), ending })
    }

    fn handles(&self) -> MutexGuard<'_, Map<JobId, Handle>> {
        self.handles.lock().expect("a panic ends the daemon")
    }

    fn spawn_runner(
        &self,
        job: JobId,
        life: Option<Life>,
        mark: Mark,
        address: &str,
        submission: &Submission,
    ) -> io::Result<(Child, pipe::Receiver)> {
        let (output, far_end) = io::pipe()?;
        let mut command = Command::new(&self.python);
        command.args(["-P", "-m", "treadle._job_runner", "run"]).arg(self.folder.join(job.to_string()));
        command.envs(self.environment.clone());
        command.env("TREADLE_ADDRESS", address).env("TREADLE_JOB_NAME", &submission.name);
        // The command runs as the node's user, but its drivers take their share from the submitter's.
        command.env("TREADLE_USER", &submission.user).env("TREADLE_PRIORITY", submission.priority.to_string());
        command.env("TREADLE_PATIENCE", submission.patience.to_string());
        command
            .envs(life.map(|life| ("TREADLE_RESUME", submission.id.clone().unwrap_or_else(|| life.job.to_string()))));
        command.env("TREADLE_LIFE", life.map_or(1, |life| life.number).to_string());
        command.env(JOB_VARIABLE, job.to_string()).process_group(0);
        command.stdin(Stdio::piped()).stdout(far_end).stderr(Stdio::piped());
        let apply_mark = move || {
            mark.apply();
            Ok(())
        };
        // SAFETY: the closure neither allocates nor locks.
        unsafe { command.pre_exec(apply_mark) };
        Ok((command.spawn()?, pipe::Receiver::from_owned_fd(output.into())?))
    }
}

/// A job that has a record and a runner, but whose command has not begun.
pub struct Launch {
    pub submission: Arc<Submission>,
    pub life: Option<Life>,
    supervisor: Supervisor,
    runner: Child,
    output: pipe::Receiver,
}

impl Launch {
    pub async fn prepare(
        context: &Arc<Context>,
        submission: Arc<Submission>,
        life: Option<Life>,
    ) -> Result<Self, SubmitError> {
        let jobs = &context.jobs;
        if is_leaving(context).await {
            return Err(SubmitError::Leaving);
        }
        if jobs.running_commands().len() >= MOST_RUNNING {
            return Err(SubmitError::Full);
        }
        let (job, mark) = (JobId { driver: context.new_driver_id() }, Mark::new());
        let spawned = jobs.submitted.spawn_runner(job, life, mark, &context.member.address(), &submission);
        let (runner, output) = spawned.map_err(|error| SubmitError::NoRunner(error.to_string()))?;
        let origin = JobOrigin {
            is_idempotent: false,
            priority: submission.priority,
            patience: submission.patience,
            name: JobOrigin::truncate_name(&submission.name),
            user: JobOrigin::truncate_name(&submission.user),
            host: treadle_net::host_name(),
            pid: runner.id().unwrap_or_default(),
            started: treadle_net::unix_seconds(),
            submission: None,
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
        let (interruption, live, submitter) = Default::default();
        let handle = Handle { whole_job: record.job(), interruption, live, submitter };
        if submission.is_followed && later_life.is_none() {
            handle.note_submitter_at(0);
        }
        jobs.submitted.handles().insert(job, handle.clone());
        jobs.update(|recorder| recorder.on_command_started(now_ms(), record));
        let supervisor =
            Supervisor { context: context.clone(), job, mark, handle, discard_files: submission.discard_files };
        supervisor.report_running_count().await;
        Ok(Self { submission, life, supervisor, runner, output })
    }

    pub fn id(&self) -> JobId {
        self.supervisor.job
    }

    /// Returns a future that is ready when the command has ended.
    pub fn ended(&self) -> impl Future<Output = ()> + use<> {
        let mut live = self.supervisor.handle.live.subscribe();
        async move { drop(live.wait_for(|live| live.ending.is_some()).await) }
    }

    /// Starts the command, and returns once the replicas know of its job.
    pub async fn run(self) {
        let (context, job) = (self.supervisor.context.clone(), self.id());
        // A census must find the record even if the command takes its machine down.
        let is_recorded_first = self.submission.id.is_some() || self.life.is_some();
        if is_recorded_first {
            await_durable(&context, job).await;
        }
        tokio::spawn(self.supervisor.run(self.runner, self.output, self.submission.runner_input()));
        if !is_recorded_first {
            await_durable(&context, job).await;
        }
    }
}

/// Waits until the job's records are on this node's disk and at the replicas, or until those have proved too slow.
async fn await_durable(context: &Arc<Context>, job: JobId) {
    tokio::join!(replication::push_with_timeout(context, Some(job)), context.jobs.await_saved());
}

struct Supervisor {
    context: Arc<Context>,
    job: JobId,
    mark: Mark,
    handle: Handle,
    discard_files: bool,
}

impl Supervisor {
    async fn run(self, mut runner: Child, output: pipe::Receiver, input: Blob) {
        let members = self.context.inbox.membership().await.unwrap_or_default();
        let lost_before =
            Vec::from_iter(members.into_iter().filter(|it| !it.status.is_running()).map(|it| it.member.id));
        let exit_status = {
            let has_exited = watch::Sender::new(false);
            let (output, notices) =
                (self.relay_output(output, has_exited.subscribe()), self.relay_notices(runner.stderr.take()));
            let mut relay = Box::pin(async { tokio::join!(output, notices) });
            let exit = self.await_exit(runner, input);
            tokio::pin!(exit);
            tokio::select! {
                _ = &mut relay => exit.await,
                exit_status = &mut exit => {
                    has_exited.send_replace(true);
                    // The pipe has closed unless a process has escaped from the runner.
                    let _ = timeout(LONGEST_WAIT_FOR_OUTPUT, relay).await;
                    exit_status
                }
            }
        };
        let mut interrupted = self.handle.interruption.subscribe();
        tokio::select! {
            biased;
            _ = interrupted.wait_for(Option::is_some) => {}
            () = self.notice_losses_of_workers(&lost_before) => {}
        }
        // A job whose losses were not all heard of must not succeed.
        let interruption = *self.handle.interruption.borrow();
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
        let (jobs, exit_status) = (&self.context.jobs, ending.exit_status);
        jobs.update(|recorder| recorder.on_command_ended(now_ms(), self.job, state, ending));
        await_durable(&self.context, self.job).await;
        self.handle.live.send_modify(|live| live.ending = Some((state, exit_status)));
        self.report_running_count().await;
        tokio::join!(sleep(KEEP_OUTPUT_AFTER_END), self.handle.await_submitter(0));
        jobs.submitted.handles().remove(&self.job);
    }

    /// Tells the node how many commands a drain must wait for.
    async fn report_running_count(&self) {
        let count = || Event::SubmittedJobs(self.context.jobs.running_commands().len()).into();
        self.context.inbox.send_with(count).await;
    }

    /// Sends the runner its input, and waits for the runner to exit or for the job to be interrupted. Returns the
    /// exit status as a shell would report it.
    async fn await_exit(&self, mut runner: Child, input: Blob) -> i32 {
        let (mut stdin, mut interruption) = (runner.stdin.take(), self.handle.interruption.subscribe());
        let send_files = async move {
            stdin.as_mut()?.write_all(&input).await.ok()?;
            drop(input);
            std::future::pending::<Option<()>>().await
        };
        let must_end = async {
            let why = interruption.wait_for(Option::is_some).await.ok().and_then(|why| *why);
            // A handler of SIGTERM might clear up what the later life has written.
            if why == Some(Interruption::Superseded) {
                self.kill().await;
            }
        };
        let interrupted = async {
            tokio::select! {
                biased;
                () = must_end => {}
                Some(()) = send_files => {}
            }
            // Dropping `send_files` has closed the runner's standard input.
            sleep(TIME_TO_STOP).await;
        };
        let status: Option<ExitStatus> = tokio::select! {
            status = runner.wait() => status.ok(),
            () = interrupted => None,
        };
        if let Some(code) = status.and_then(|status| status.code()) {
            return code;
        }
        // The runner was killed or is stuck, so the command may still be running. The job has not ended until it has.
        self.kill().await;
        128 + status.and_then(|status| status.signal()).unwrap_or(libc::SIGKILL)
    }

    /// Kills the runner and all that it has started, and removes the folders that the runner would have.
    async fn kill(&self) {
        let (job, mark) = (self.job.to_string(), self.mark);
        let scratch = self.context.jobs.submitted.folder.join(&job);
        let kill = move || {
            kill_processes_of(&job, mark);
            [scratch.with_extension("packages"), scratch].iter().for_each(|folder| drop(fs::remove_dir_all(folder)));
        };
        let _ = spawn_blocking(kill).await;
    }

    async fn relay_output(&self, mut pipe: pipe::Receiver, mut has_exited: watch::Receiver<bool>) {
        let (mut buffer, mut undecoded) = (vec![0; READ_BYTES], Vec::new());
        while let Ok(count @ 1..) = pipe.read(&mut buffer).await {
            undecoded.extend_from_slice(&buffer[..count]);
            self.add_output(&take_whole_characters(&mut undecoded));
            sleep(PAUSE_AFTER_READ).await;
            tokio::select! {
                () = self.handle.await_submitter(MOST_UNREAD_BYTES) => {}
                _ = has_exited.wait_for(|has_exited| *has_exited) => {}
            }
        }
        self.add_output(&undecoded);
    }

    async fn relay_notices(&self, from_runner: Option<ChildStderr>) -> Option<()> {
        let mut lines = BufReader::new(from_runner?).split(b'\n');
        loop {
            let notice = String::from_utf8_lossy(&lines.next_segment().await.ok()??).into_owned();
            tracing::warn!(job = %self.job, "{notice}");
            self.add_notice(notice);
        }
    }

    async fn notice_losses_of_workers(&self, lost_before: &[NodeId]) {
        let records = self.context.jobs.recorder.borrow().query(Query::Job(self.job));
        let drivers: Vec<JobId> =
            records.iter().filter(|it| it.origin.submission == Some(self.job)).map(|it| it.id).collect();
        if drivers.is_empty() {
            return;
        }
        let (losses, mut unheard) = losses_everywhere(&self.context, drivers, LONGEST_WAIT_FOR_WORKERS).await;
        unheard.retain(|member| !lost_before.contains(&member.id) && !self.discard_files);
        if let Some(member) = unheard.first() {
            self.add_notice(format!(
                "{} of the nodes, such as the one at {}, did not answer when this job ended. If its tasks wrote files there by \
                 relative paths in its last seconds, those are lost.",
                unheard.len(),
                member.address()
            ));
        }
        for loss in losses {
            match loss.what {
                Lost::Processes(_) | Lost::Elsewhere(_) => self.add_notice(loss.to_string()),
                Lost::Files(_) | Lost::AtRisk(..) if self.discard_files => {}
                Lost::Files(_) | Lost::AtRisk(..) => self
                    .add_notice(format!("{ERROR_PREFIX}{loss} If they are not needed, submit with --discard-files.")),
            }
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
        self.context.jobs.update(|recorder| recorder.on_command_output(now_ms(), self.job, &readable));
        self.handle.live.send_modify(|live| live.output.push(&text, LIVE_OUTPUT_BYTES));
    }

    /// Finds the error of a Python program that failed while it was not a driver, for example in an import.
    fn last_traceback(&self) -> Option<String> {
        let records = self.context.jobs.recorder.borrow().query(Query::Job(self.job));
        let mut text = records.into_iter().find(|record| record.id == self.job)?.output.text;
        text.rfind(TRACEBACK_HEADING).map(|start| text.split_off(start))
    }
}

/// Kills every process that has the job's mark or its variable, and all their descendants. Returns once none is left.
fn kill_processes_of(job: &str, mark: Mark) {
    let mut victims = Vec::new();
    loop {
        victims.extend(mark.carriers().filter_map(|pid| Process::running(pid.as_raw_pid() as u32)));
        victims.extend(Process::marked(JOB_VARIABLE, &HashSet::from([Path::new(job)])));
        if victims.is_empty() {
            return;
        }
        let killed = Process::with_descendants(victims);
        let survivors = processes::end(killed.clone(), Signal::KILL, TIME_TO_STOP);
        // A process that this user may not signal, or that is stuck on a disk, must not keep the job running for ever.
        if survivors.len() == killed.len() {
            return tracing::warn!(job, pid = survivors[0].pid, "a process of the job survived SIGKILL");
        }
        victims = survivors;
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
