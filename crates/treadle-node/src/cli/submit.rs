//! `treadle submit`: has a node run a command, and follows that command's output until the job ends. The job does not
//! depend on this process, so hanging up only ends the following.

use std::io::{Write, stdout};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::thread::sleep;
use std::time::{Duration, Instant};
use std::{env, io};

use bytesize::ByteSize;
use treadle_core::job_history::JobState;
use treadle_core::protocol::ids::{JobId, NodeId};
use treadle_core::protocol::member::MemberStatus;
use treadle_core::protocol::output_tail::OutputTail;
use treadle_core::protocol::patience::Patience;
use treadle_core::protocol::share::Priority;
use treadle_net::trust;
use treadle_node::daemon::admin::{Follower, Submission};
use treadle_node::{exact_text, processes};

use super::cluster::{Admin, ClusterOptions};
use super::history::{History, KEEP_TRYING_FOR};
use super::{Error, text};

/// This many nodes are compared when a job may run on any node.
const CANDIDATES: usize = 3;
const POLL: Duration = Duration::from_secs(1);

#[derive(Debug, clap::Args)]
pub struct Submit {
    /// What to call the job [default: the name of its script]
    #[arg(long, env = "TREADLE_JOB_NAME")]
    name: Option<String>,
    /// The job's weight among your own jobs when they compete for CPUs, from 0.01 to 100
    #[arg(long, env = "TREADLE_PRIORITY", default_value_t, allow_negative_numbers = true)]
    priority: Priority,
    /// For how long the job's waiters sit out an error that is not final, such as a slow rerun, before they raise it
    #[arg(long, value_name = "SECONDS", env = "TREADLE_PATIENCE", default_value_t, allow_negative_numbers = true)]
    patience: Patience,
    /// A folder to send with the job. The command then runs in a copy of it on any node, and so do the job's tasks.
    /// Without this, the command runs on the node at --address
    #[arg(long, value_name = "FOLDER")]
    working_dir: Option<PathBuf>,
    /// Print the job's id and return, instead of printing its output and exiting with its status
    #[arg(long)]
    no_wait: bool,
    /// When the command exits, end the processes that it has left running, instead of waiting for them
    #[arg(long)]
    kill_leftovers: bool,
    /// Let the job succeed although files that it wrote in the copy of its folder are deleted
    #[arg(long)]
    discard_files: bool,
    /// The Python that packs --working-dir.
    #[arg(long, hide = true, env = "TREADLE_PYTHON", default_value = "python3")]
    python: PathBuf,
    #[command(flatten)]
    cluster: ClusterOptions,
    /// The program and its arguments. `python` is the node's Python
    #[arg(required = true, trailing_var_arg = true)]
    command: Vec<String>,
}

impl Submit {
    pub fn run(self) -> Result<(), Error> {
        processes::hide_arguments_after("submit");
        let working_dir = self.working_dir.as_deref().map(|folder| self.pack(folder)).transpose()?;
        let history = History::connect(&self.cluster)?;
        let mut node = match working_dir.as_ref().and_then(|_| least_busy_node(&history)) {
            Some(node) => node,
            None => self.cluster.connect_to_cluster()?,
        };
        let job = node.submit(Submission {
            name: self.name.filter(|name| !name.is_empty()).unwrap_or_else(|| default_name(&self.command)),
            user: user_name(),
            priority: self.priority,
            patience: self.patience,
            command: self.command,
            working_dir: working_dir.unwrap_or_default().into(),
            client_folder: env::current_dir().unwrap_or_default().into_os_string().into_encoded_bytes(),
            client_folder_identity: trust::identity(Path::new(".")),
            client_user: trust::this_user(),
            is_followed: !self.no_wait,
            kill_leftovers: self.kill_leftovers,
            discard_files: self.discard_files,
        })?;
        let (node_id, address) = (node.member().id, node.member().address());
        tell!("Job {job} is running at {address}. It goes on if you hang up, and `treadle stop {job}` ends it.");
        if self.no_wait {
            return write_out(format!("{job}\n").as_bytes()).map_err(|cause| Error::OutputLost { job, cause });
        }
        let mut streamer = OutputStreamer { job, node_id, history, position: 0, is_exact: true, write_error: None };
        match streamer.follow(node)? {
            (JobState::Succeeded, _) => match streamer.write_error {
                Some(cause) => Err(Error::OutputLost { job, cause }),
                None if streamer.is_exact => Ok(()),
                None => Err(Error::OutputMissed(job)),
            },
            (JobState::Failed, status) => Err(Error::JobFailed { job, status: status.unwrap_or(1) as u8 }),
            (JobState::Stopped, _) => Err(Error::JobStopped(job)),
            (JobState::Lost | JobState::Running, _) => Err(Error::JobLost(job)),
        }
    }

    /// Has Python make the archive, so that the same files are left out as from the `working_dir` of a `runtime_env`.
    fn pack(&self, folder: &Path) -> Result<Vec<u8>, Error> {
        let mut command = Command::new(&self.python);
        command.args(["-P", "-m", "treadle._job_runner", "pack"]).arg(folder).stdin(Stdio::null());
        let packed = command.output().map_err(|error| Error::Pack(format!("{}: {error}", self.python.display())))?;
        let complaint = || Error::Pack(String::from_utf8_lossy(&packed.stderr).trim().to_owned());
        if packed.status.success() { Ok(packed.stdout) } else { Err(complaint()) }
    }
}

/// Picks a few healthy nodes at random, and returns the one that runs the fewest commands. Jobs that are submitted in
/// the same second would all pick the same node if each compared every node.
fn least_busy_node(history: &History) -> Option<Admin> {
    let healthy = history.membership().iter().filter(|state| state.status == MemberStatus::Alive);
    let mut healthy: Vec<NodeId> = healthy.map(|state| state.member.id).collect();
    healthy.sort_by_cached_key(|_| treadle_net::random::<8>());
    let with_load = |node| {
        let mut node = history.connect_to(node)?;
        Some((node.node_status().ok()?.commands.len(), node))
    };
    healthy.into_iter().take(CANDIDATES).filter_map(with_load).min_by_key(|(load, _)| *load).map(|(_, node)| node)
}

/// Names a job after the first Python script in its command, or else after its program. People who may not see the
/// command can see the name, so that is a single word, and never a variable's setting.
fn default_name(command: &[String]) -> String {
    let words = || command.iter().flat_map(|argument| argument.split_whitespace()).filter(|word| !word.contains('='));
    let word = words().find(|word| word.ends_with(".py")).or_else(|| words().next()).unwrap_or("job");
    word.rsplit('/').next().unwrap_or_default().to_owned()
}

fn user_name() -> String {
    let from_environment =
        ["TREADLE_USER", "LOGNAME", "USER"].iter().find_map(|name| env::var(name).ok().filter(|it| !it.is_empty()));
    from_environment.or_else(trust::user_name).unwrap_or_else(|| "unknown".to_owned())
}

#[derive(Debug)]
struct OutputStreamer {
    job: JobId,
    node_id: NodeId,
    history: History,
    /// The number of bytes of the job's output that have been printed or missed.
    position: u64,
    /// Whether none of those bytes was missed or replaced.
    is_exact: bool,
    /// The job is followed to its end even if its output cannot be written, because the caller needs its status.
    write_error: Option<io::Error>,
}

impl OutputStreamer {
    /// Prints the job's output, and returns the job's last state and its exit status. While the job's own node does not
    /// answer, the other nodes are asked what has become of the job.
    fn follow(&mut self, node: Admin) -> Result<(JobState, Option<i32>), Error> {
        let (mut link, mut last_answer, mut notices_shown) = (Some(node), Instant::now(), 0);
        loop {
            while let Some(live) =
                link.as_mut().and_then(|node| node.live_output(self.job, self.position, Follower::Submitter))
            {
                self.print(&live.output);
                live.notices.iter().skip(notices_shown).for_each(|notice| tell!("{}", text::escape_controls(notice)));
                notices_shown = live.notices.len();
                last_answer = Instant::now();
                if let Some(ending) = live.ending {
                    return Ok(ending);
                }
            }
            match self.history.reread(self.job, self.node_id) {
                Some(job) if job.outcome == JobState::Running => last_answer = Instant::now(),
                Some(job) => {
                    job.details.iter().for_each(|details| self.print_from_history(&details.output));
                    return Ok((job.outcome, job.exit_status));
                }
                None if last_answer.elapsed() > KEEP_TRYING_FOR => return Err(Error::CannotFollow(self.job)),
                None => {}
            }
            sleep(POLL);
            link = self.history.reconnect_to(self.node_id);
        }
    }

    fn print_from_history(&mut self, output: &OutputTail) {
        if output.range(self.position, usize::MAX).text.contains(char::REPLACEMENT_CHARACTER) {
            self.is_exact = false;
            tell!(
                "warning: the rest of the output comes from the job history, which replaces bytes that are not UTF-8."
            );
        }
        self.print(output);
    }

    fn print(&mut self, output: &OutputTail) {
        let new = output.range(self.position, usize::MAX);
        if new.start > self.position {
            self.is_exact = false;
            tell!("warning: {} of the job's output were missed here.", ByteSize(new.start - self.position));
        }
        self.position = self.position.max(new.end());
        if self.write_error.is_none()
            && let Err(error) = write_out(&exact_text::decode(&new.text))
        {
            tell!("warning: cannot write the job's output: {error}. The job goes on.");
            self.write_error = Some(error);
        }
    }
}

fn write_out(bytes: &[u8]) -> io::Result<()> {
    match stdout().write_all(bytes).and_then(|()| stdout().flush()) {
        // A reader such as `head` has seen enough, but the caller still needs the job's exit status.
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(()),
        written => written,
    }
}
