//! The process under which a submitted command runs, which is the Python module `treadle._job_runner`.
//!
//! The runner reads the command and the job's files from its standard input, and then the ends of the command's lease, one
//! to a line. The command runs only until the latest of those. When that input closes, the runner ends the command and all its
//! descendants. A command therefore never outlives its node.

use std::collections::HashSet;
use std::future::pending;
use std::os::unix::process::ExitStatusExt;
use std::path::{Path, PathBuf};
use std::process::{ExitStatus, Stdio};
use std::{io, mem};

use bytes::Bytes;
use rustix::process::Signal;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader, Split};
use tokio::net::unix::pipe;
use tokio::process::{Child, ChildStderr, Command};
use tokio::sync::watch;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};
use treadle_core::job_history::Life;
use treadle_core::protocol::ids::JobId;
use treadle_core::protocol::time::Time;
use treadle_core::protocol::timing::COMMAND_ENDS_WITHIN;

use super::job_folders;
use super::submission::{Submission, SubmitError};
use crate::daemon::Config;
use crate::daemon::descendants::Mark;
use crate::processes::{self, Process};
use crate::timing::LONGEST_WAIT_FOR_UNPACKING;

/// As a script, an older release of the runner exits with 0 for arguments that it does not know, which would pass for a success.
const PROGRAM: &str = "import sys, treadle._job_runner as runner; \
    sys.exit(runner.serve_node(sys.argv[1]) if hasattr(runner, 'serve_node') else \
    f'error: {sys.executable} has an older release of Treadle than its node. Install one release for both.')";
/// The runner and the processes that the command starts have the job's id in this environment variable.
const JOB_VARIABLE: &str = "TREADLE_SUBMISSION";
/// The runner says this if it cannot write the job's files, and gives an empty line once it has written them.
const UNFIT_PREFIX: &str = "cannot unpack: ";
/// The runner says this if one of the command's drivers has told it of a stop.
pub const STOPPED: &str = "stopped";

#[derive(Debug)]
pub struct Settings {
    python: PathBuf,
    folder: PathBuf,
    environment: Vec<(String, PathBuf)>,
}

impl Settings {
    pub fn new(config: &Config) -> Self {
        let mut environment = config.environment.clone();
        environment.push(("TREADLE_KEY_FILE".to_owned(), config.key_file.clone()));
        Self { python: config.python.clone(), folder: config.submitted.clone(), environment }
    }
}

/// A runner that is dropped before its command has begun clears up and exits.
pub struct Runner {
    pub job: JobId,
    pub process: RunnerProcess,
    pub output: pipe::Receiver,
    pub notices: Notices,
}

pub struct RunnerProcess {
    job: JobId,
    child: Child,
    /// What is still to be sent of the command and the job's files.
    input: Bytes,
    mark: Mark,
    /// The folder that has those of all commands.
    folder: PathBuf,
}

pub struct Notices {
    /// Those that came before the job's files were in place, the latest first.
    early: Vec<String>,
    lines: Split<BufReader<ChildStderr>>,
}

impl Notices {
    pub async fn next(&mut self) -> Option<String> {
        if self.early.is_empty() { self.read().await } else { self.early.pop() }
    }

    async fn read(&mut self) -> Option<String> {
        Some(String::from_utf8_lossy(&self.lines.next_segment().await.ok()??).into_owned())
    }
}

impl Runner {
    /// Starts a runner, and has it put the job's files in place. The command does not begin yet.
    pub async fn start(
        settings: &Settings,
        job: JobId,
        life: Option<Life>,
        address: &str,
        submission: &Submission,
    ) -> Result<Self, SubmitError> {
        let spawned = Self::spawn(settings, job, life, address, submission);
        let mut runner = spawned.map_err(|error| SubmitError::NoRunner(error.to_string()))?;
        match timeout(LONGEST_WAIT_FOR_UNPACKING, runner.await_refusal(submission)).await {
            Ok(Some(cause)) => Err(SubmitError::CannotUnpack(cause)),
            Ok(None) | Err(_) => Ok(runner),
        }
    }

    async fn await_refusal(&mut self, submission: &Submission) -> Option<String> {
        (!submission.working_dir.is_empty()).then_some(())?;
        let RunnerProcess { child, input, .. } = &mut self.process;
        child.stdin.as_mut()?.write_all_buf(input).await.ok()?;
        loop {
            let line = self.notices.read().await.filter(|line| !line.is_empty())?;
            match line.strip_prefix(UNFIT_PREFIX) {
                Some(cause) => return Some(cause.to_owned()),
                None => self.notices.early.insert(0, line),
            }
        }
    }

    fn spawn(
        settings: &Settings,
        job: JobId,
        life: Option<Life>,
        address: &str,
        submission: &Submission,
    ) -> io::Result<Self> {
        let ((output, far_end), mark, scratch) = (io::pipe()?, Mark::new(), settings.folder.join(job.to_string()));
        let mut command = Command::new(&settings.python);
        command.args(["-P", "-c", PROGRAM]).arg(&scratch);
        command.envs(settings.environment.clone());
        command.env("TREADLE_ADDRESS", address).env("TREADLE_JOB_NAME", &submission.name);
        // The command runs as the node's user, but its drivers take their share from the submitter's.
        command.env("TREADLE_USER", &submission.user).env("TREADLE_PRIORITY", submission.priority.to_string());
        command.env("TREADLE_PATIENCE", submission.patience.to_string());
        // To name a run is to vouch for its inputs, which only the command itself can do.
        command.env_remove("TREADLE_RESUME").env_remove("TREADLE_RESUME_TASKS").env_remove("TREADLE_LIFE");
        command.envs(life.map(|life| ("TREADLE_LIFE", format!("{} {}", life.job, life.number))));
        command.env("TREADLE_LEASED", if submission.is_leased() { "1" } else { "" });
        command.env(JOB_VARIABLE, job.to_string()).process_group(0);
        command.stdin(Stdio::piped()).stdout(far_end).stderr(Stdio::piped());
        let apply_mark = move || {
            mark.apply();
            Ok(())
        };
        // SAFETY: the closure neither allocates nor locks.
        unsafe { command.pre_exec(apply_mark) };
        let mut child = command.spawn()?;
        let lines = BufReader::new(child.stderr.take().expect("it was made a pipe")).split(b'\n');
        Ok(Self {
            job,
            process: RunnerProcess {
                job,
                child,
                input: submission.runner_input(),
                mark,
                folder: settings.folder.clone(),
            },
            output: pipe::Receiver::from_owned_fd(output.into())?,
            notices: Notices { early: Vec::new(), lines },
        })
    }
}

impl RunnerProcess {
    pub fn pid(&self) -> u32 {
        self.child.id().unwrap_or_default()
    }

    /// Lets the command begin, and waits for the runner to exit. Returns the exit status as a shell would report it.
    pub async fn await_exit(
        mut self,
        mut lease_ends_at: watch::Receiver<Time>,
        must_end: impl Future<Output = ()>,
        must_be_killed: impl Future<Output = ()>,
    ) -> i32 {
        let (mut stdin, input) = (self.child.stdin.take(), mem::take(&mut self.input));
        let feed = async move {
            stdin.as_mut()?.write_all(&input).await.ok()?;
            drop(input);
            loop {
                let line = format!("{}\n", lease_ends_at.borrow_and_update().0);
                stdin.as_mut()?.write_all(line.as_bytes()).await.ok()?;
                if lease_ends_at.changed().await.is_err() {
                    return pending::<Option<()>>().await;
                }
            }
        };
        let interrupted = async {
            tokio::select! {
                biased;
                () = must_end => {}
                Some(()) = feed => {}
            }
            // Dropping `feed` has closed the runner's standard input.
            sleep(COMMAND_ENDS_WITHIN).await;
        };
        // The input stays open during a kill, or the runner might get a SIGTERM in first.
        tokio::pin!(interrupted);
        let status: Option<ExitStatus> = tokio::select! {
            biased;
            () = must_be_killed => None,
            status = self.child.wait() => status.ok(),
            () = &mut interrupted => None,
        };
        if let Some(code) = status.and_then(|status| status.code()) {
            return code;
        }
        // The runner was killed or is stuck, so the command may still be running. The job has not ended until it has.
        self.kill().await;
        128 + status.and_then(|status| status.signal()).unwrap_or(libc::SIGKILL)
    }

    /// Kills the runner and all that it has started, and clears the folders that the runner would have.
    async fn kill(&self) {
        let (job, mark, folder) = (self.job, self.mark, self.folder.clone());
        let kill = move || {
            kill_processes_of(&job.to_string(), mark);
            job_folders::clear(&folder, job);
        };
        let _ = spawn_blocking(kill).await;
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
        let survivors = processes::end(killed.clone(), Signal::KILL, COMMAND_ENDS_WITHIN);
        // A process that this user may not signal, or that is stuck on a disk, must not keep the job running for ever.
        if survivors.len() == killed.len() {
            return tracing::warn!(job, pid = survivors[0].pid, "a process of the job survived SIGKILL");
        }
        victims = survivors;
    }
}
