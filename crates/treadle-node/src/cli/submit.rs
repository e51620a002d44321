//! `treadle submit`: has a node run a command, and follows that command's output until the job ends. The job does not
//! depend on this process, so hanging up only ends the following.

use std::collections::BTreeMap;
use std::io::{Read, Write, stdin, stdout};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::thread::sleep;
use std::time::Instant;
use std::{env, io};

use bytesize::ByteSize;
use serde::Deserialize;
use treadle_core::job_history::JobState;
use treadle_core::protocol::ids::{JobId, NodeId};
use treadle_core::protocol::member::MemberStatus;
use treadle_core::protocol::output_tail::OutputTail;
use treadle_core::protocol::patience::Patience;
use treadle_core::protocol::share::Priority;
use treadle_net::trust;
use treadle_node::daemon::admin::{Acceptance, Follower, Submission, Submitted};
use treadle_node::timing::{KEEP_FOLLOWING_FOR, POLL_SUBMITTED_JOB_EVERY};
use treadle_node::{exact_text, processes};

use super::cluster::{Admin, ClusterOptions};
use super::history::History;
use super::jobs::begin_to_stop;
use super::stop_signals::StopSignals;
use super::{Error, text};

/// This many nodes are compared when a job may run on any node.
const CANDIDATES: usize = 3;
const LONGEST_ID: usize = 200;
const MOST_RETRIES: i64 = 100;

#[derive(Debug, clap::Args)]
pub struct Submit {
    /// What to call the job [default: the name of its script]
    #[arg(long, env = "TREADLE_JOB_NAME")]
    name: Option<String>,
    /// Start nothing if a job with this id is running or has succeeded, but follow that job, and exit with its status
    #[arg(long, value_parser = parse_id)]
    id: Option<String>,
    /// Start the command again on another node, up to this many times, when its node dies or is given up on. Each start
    /// begins afresh, unless the command names a run to resume
    #[arg(long, value_name = "N", default_value_t, value_parser = clap::value_parser!(u32).range(..=MOST_RETRIES))]
    retries: u32,
    /// Stop the job if this command gets SIGTERM, SIGINT or SIGHUP, instead of leaving it to run
    // This lets an orchestrator's timeout end the job. It is off so that a job outlives a closed laptop. See
    // journal/submit-once.md.
    #[arg(long, conflicts_with = "no_wait")]
    stop_on_signal: bool,
    /// Read a `FromClient` and an archive of the working folder from standard input.
    #[arg(long, hide = true, conflicts_with = "working_dir")]
    from_client: bool,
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
    /// When the command exits, end the processes that it has left running, instead of waiting for them. Also let the job
    /// succeed although processes that its tasks have left running are killed
    #[arg(long)]
    kill_leftovers: bool,
    /// Delete the files that the job writes in the copies of its folder. Otherwise they are kept there, and the job fails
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

/// What only `JobSubmissionClient` adds to a submission.
#[derive(Debug, Default, Deserialize)]
struct FromClient {
    runtime_env: Option<String>,
    metadata: BTreeMap<String, String>,
    is_id_new: bool,
    #[serde(skip)]
    archive: Vec<u8>,
}

impl FromClient {
    /// Reads a line of JSON, and then the archive.
    fn read() -> io::Result<Self> {
        let mut line = String::new();
        stdin().read_line(&mut line)?;
        let mut given: Self = serde_json::from_str(&line)?;
        stdin().read_to_end(&mut given.archive)?;
        Ok(given)
    }
}

fn parse_id(id: &str) -> Result<String, String> {
    let is_valid = (1..=LONGEST_ID).contains(&id.len()) && !id.contains(char::is_control);
    is_valid.then(|| id.to_owned()).ok_or_else(|| format!("give 1 to {LONGEST_ID} bytes, with no control characters"))
}

impl Submit {
    pub fn run(self) -> Result<(), Error> {
        processes::hide_arguments_after("submit");
        let working_dir = self.working_dir.as_deref().map(|folder| self.pack(folder)).transpose()?;
        let from_client = self.from_client.then(FromClient::read).transpose().map_err(Error::FromClient)?;
        let FromClient { runtime_env, metadata, is_id_new, archive } = from_client.unwrap_or_default();
        let working_dir = working_dir.or((!archive.is_empty()).then_some(archive));
        let stop_signals = self.stop_on_signal.then(StopSignals::hold_back);
        let history = History::connect(&self.cluster)?;
        let may_run_anywhere = working_dir.is_some();
        let submission = Arc::new(Submission {
            id: self.id,
            is_id_new,
            retries: self.retries,
            runtime_env,
            metadata,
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
        });
        let mut others = may_run_anywhere.then(|| least_busy_nodes(&history)).into_iter().flatten();
        let mut node = others.next().map_or_else(|| self.cluster.connect_to_cluster(), Ok)?;
        let Submitted { job, life, node: node_id, life_number, how } = loop {
            stop_signals.iter().for_each(StopSignals::obey_those_held_back);
            let outcome = node.submit(submission.clone());
            match &outcome {
                Err(Error::SubmitRefused { cause, .. }) if cause.is_about_the_node() => match others.next() {
                    Some(next) => node = next,
                    None => break outcome?,
                },
                _ => break outcome?,
            }
        };
        drop(others);
        announce(job, &node.member().address(), how, self.stop_on_signal);
        let _armed = stop_signals.map(|signals| {
            let history = history.clone();
            signals.on_first(move || stop(job, history).map_err(|cause| Error::CannotStop { job, cause: cause.into() }))
        });
        if self.no_wait {
            return write_out(format!("{job}\n").as_bytes()).map_err(|cause| Error::OutputLost { job, cause });
        }
        let follower = if let Acceptance::Started { .. } = how { Follower::Submitter } else { Follower::Onlooker };
        let has_succeeded = matches!(how, Acceptance::Attached { has_succeeded: true, .. });
        let mut streamer = OutputStreamer {
            job,
            life,
            life_number,
            node_id,
            has_succeeded,
            follower,
            history,
            position: 0,
            is_exact: true,
            write_error: None,
        };
        match streamer.follow(Some(node).filter(|node| node.member().id == node_id))? {
            (JobState::Succeeded, _) => match streamer.write_error {
                Some(cause) => Err(Error::OutputLost { job, cause }),
                None if streamer.is_exact || has_succeeded => Ok(()),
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

fn announce(job: JobId, address: &str, how: Acceptance, stops_on_signal: bool) {
    let fate = if stops_on_signal { "is stopped" } else { "goes on" };
    let advice = format!("It {fate} if you hang up, and `treadle stop {job}` ends it.");
    match how {
        Acceptance::Started { .. } => tell!("Job {job} is running at {address}. {advice}"),
        Acceptance::Attached { has_succeeded: true, .. } => tell!("Job {job} has that id, and has already succeeded."),
        Acceptance::Attached { .. } => tell!("Job {job} has that id, and is already running. {advice}"),
    }
    match how {
        Acceptance::Started { lacks_standby: true } => tell!("warning: no other node could start the job again yet."),
        Acceptance::Attached { has_other_command: true, .. } => {
            tell!("warning: that job has another command, and yours was not run. To run it, give another --id.")
        }
        _ => {}
    }
}

/// Stops a job through any node that answers, since the one that took the submission may be gone.
fn stop(job: JobId, mut history: History) -> Result<(), Error> {
    let found = history.reread_everywhere(job).ok_or(Error::CannotFollow(job))?;
    if !found.outcome.is_final() {
        let mut node = history.reconnect_to_any().ok_or(Error::CannotFollow(job))?;
        begin_to_stop(&mut node, &Vec::from_iter(found.ids()))?;
    }
    Ok(())
}

/// Yields the healthy nodes in random groups of a few, and in each group first the one that runs the fewest commands. Jobs that
/// are submitted in the same second would all pick the same node if each compared every node.
fn least_busy_nodes(history: &History) -> impl Iterator<Item = Admin> {
    let healthy = history.membership().iter().filter(|state| state.status == MemberStatus::Alive);
    let mut healthy: Vec<NodeId> = healthy.map(|state| state.member.id).collect();
    healthy.sort_by_cached_key(|_| treadle_net::random::<8>());
    let with_load = move |node| {
        let mut node = history.connect_to(node)?;
        Some((node.node_status().ok()?.commands.len(), node))
    };
    Vec::from_iter(healthy.chunks(CANDIDATES).map(<[NodeId]>::to_vec)).into_iter().flat_map(move |group| {
        let mut nodes: Vec<_> = group.into_iter().filter_map(with_load).collect();
        nodes.sort_by_key(|(load, _)| *load);
        nodes.into_iter().map(|(_, node)| node)
    })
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
    /// The life that is being followed, and its node.
    life: JobId,
    life_number: u32,
    node_id: NodeId,
    /// The job had succeeded before it was followed, whatever the history may say.
    has_succeeded: bool,
    follower: Follower,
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
    fn follow(&mut self, node: Option<Admin>) -> Result<(JobState, Option<i32>), Error> {
        let mut link = node.or_else(|| self.history.reconnect_to(self.node_id));
        let (mut last_answer, mut notices_shown) = (Instant::now(), 0);
        loop {
            while let Some(live) =
                link.as_mut().and_then(|node| node.live_output(self.life, self.position, self.follower))
            {
                self.print(&live.output);
                live.notices.iter().skip(notices_shown).for_each(|notice| tell!("{}", text::escape_controls(notice)));
                notices_shown = live.notices.len();
                last_answer = Instant::now();
                match live.ending {
                    Some(_) if self.has_succeeded => return Ok((JobState::Succeeded, Some(0))),
                    Some(ending) if self.life == self.job => return Ok(ending),
                    // The life's own node may not know that there is a later one.
                    Some(_) => break,
                    None => {}
                }
            }
            match self.history.reread(self.job, self.node_id) {
                job if self.has_succeeded => {
                    job.iter()
                        .flat_map(|job| &job.details)
                        .for_each(|details| self.print_from_history(&details.output));
                    return Ok((JobState::Succeeded, Some(0)));
                }
                // The history has yet to hear of the life that is being followed.
                Some(job) if job.lives < self.life_number && last_answer.elapsed() < KEEP_FOLLOWING_FOR => {
                    sleep(POLL_SUBMITTED_JOB_EVERY)
                }
                Some(job) if job.lives > self.life_number => {
                    tell!(
                        "The job's node was lost, so its command has been started again. This is start {}.",
                        job.lives
                    );
                    (self.life, self.node_id, self.position, self.is_exact) = (job.life_id, job.node, 0, true);
                    (self.life_number, last_answer, notices_shown) = (job.lives, Instant::now(), 0);
                }
                Some(job) if job.outcome == JobState::Running => {
                    last_answer = Instant::now();
                    sleep(POLL_SUBMITTED_JOB_EVERY);
                }
                Some(job) if job.awaits_next_life() && last_answer.elapsed() < 2 * KEEP_FOLLOWING_FOR => {
                    sleep(POLL_SUBMITTED_JOB_EVERY)
                }
                Some(job) => {
                    job.details.iter().for_each(|details| self.print_from_history(&details.output));
                    return Ok((job.outcome, job.exit_status));
                }
                None if last_answer.elapsed() > KEEP_FOLLOWING_FOR => return Err(Error::CannotFollow(self.job)),
                None => sleep(POLL_SUBMITTED_JOB_EVERY),
            }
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
            // Whoever attaches to an earlier job wants its outcome, and may have come too late for its first output.
            self.is_exact &= self.follower == Follower::Onlooker && self.position == 0;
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
