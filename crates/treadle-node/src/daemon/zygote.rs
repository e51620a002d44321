//! Supervises a zygote, which is a Python process that workers are forked from. The process is started when it is first
//! needed, and is ended after a long time without workers. Every requested worker is reported as ended exactly once,
//! whatever happens to the zygote.
//!
//! The daemon writes `fork N` and `kill N` to the zygote's standard input. For a worker that needs a permit it writes `hold N` in place
//! of the first, and then `permit N UNTIL`. The zygote writes `killed N PIDS STARTS PROCESSES`,
//! `exit N REASON` and `stopped N` to its descriptor 3.

use std::ffi::OsStr;
use std::io;
use std::os::fd::{AsRawFd, RawFd};
use std::os::unix::ffi::OsStrExt;
use std::process::{ExitStatus, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader, Lines};
use tokio::net::unix::pipe;
use tokio::process::{Child, Command};
use tokio::sync::mpsc;
use tokio::task::{JoinHandle, spawn_blocking};
use tokio::time::{sleep, timeout};
use treadle_core::Set;
use treadle_core::node::Event;
use treadle_core::protocol::ids::{NodeId, OwnerId};
use treadle_core::protocol::time::Time;
use treadle_core::protocol::wire::Blob;

use super::Config;
use super::descendants::Mark;
use super::inbox::{Inbox, Input};
use super::jobs::Janitor;
use crate::timing::{
    IDLE_ZYGOTE_LIFE, KILLED_ZYGOTE_DIES_WITHIN, PAUSE_AFTER_FAILED_ZYGOTE, PYTHON_ANSWERS_WITHIN, ZYGOTE_EXITS_WITHIN,
};

const REPORTS: RawFd = 3;
const PRELOAD_VARIABLE: &str = "TREADLE_PRELOAD";
const HASH_SEED_VARIABLE: &str = "PYTHONHASHSEED";
/// All workers hash strings alike, so that they agree on a key's partition, and a rerun orders a set as before.
const DEFAULT_HASH_SEED: u32 = 2000;

/// Returns the hash seed of this node's workers.
pub fn hash_seed() -> u32 {
    std::env::var(HASH_SEED_VARIABLE).ok().and_then(|seed| seed.parse().ok()).unwrap_or(DEFAULT_HASH_SEED)
}

/// A handle to one zygote. Dropping the handle ends the zygote and its workers, without waiting for them.
pub struct Zygote {
    /// The queue is bounded in practice, because it holds at most two commands for each worker, and a permit a second.
    commands: mpsc::UnboundedSender<ZygoteCommand>,
    /// The number of workers that were requested and have not been reported as ended.
    unreported: Arc<AtomicUsize>,
    task: JoinHandle<()>,
}

enum ZygoteCommand {
    Fork(u32, &'static str),
    Permit(u32, Time),
    Kill(u32),
}

impl Zygote {
    /// `preload` is a request from [`treadle_core::protocol::task::Template::preload`], which only Python reads.
    pub fn start(config: &Config, node: NodeId, inbox: Inbox, janitor: Janitor, preload: Blob) -> Self {
        let ((commands, received_commands), unreported) = (mpsc::unbounded_channel(), Arc::default());
        let (config, workers) = (config.clone(), Set::default());
        let supervisor = Supervisor {
            config,
            node,
            preload,
            inbox,
            janitor,
            received_commands,
            workers,
            unreported: Arc::clone(&unreported),
        };
        Self { commands, unreported, task: tokio::spawn(supervisor.run()) }
    }

    pub fn fork(&self, worker: OwnerId, needs_permit: bool) {
        self.unreported.fetch_add(1, Ordering::Relaxed);
        self.send(ZygoteCommand::Fork(worker.number, if needs_permit { "hold" } else { "fork" }));
    }

    pub fn permit(&self, worker: OwnerId, until: Time) {
        self.send(ZygoteCommand::Permit(worker.number, until));
    }

    pub fn has_workers(&self) -> bool {
        self.unreported.load(Ordering::Relaxed) > 0
    }

    pub fn kill(&self, worker: OwnerId) {
        self.send(ZygoteCommand::Kill(worker.number));
    }

    fn send(&self, command: ZygoteCommand) {
        self.commands.send(command).expect("the supervisor runs until we stop it");
    }

    /// Returns when the zygote and its workers are gone.
    pub async fn stop(self) {
        drop(self.commands);
        let _ = self.task.await;
    }
}

/// A signal to the node's process group reaches a zygote too, and must not end it while Python starts or imports.
fn block_sigterm() {
    // SAFETY: the set is plain data, and these calls may be made between fork and exec.
    unsafe {
        let mut signals = std::mem::zeroed();
        libc::sigemptyset(&mut signals);
        libc::sigaddset(&mut signals, libc::SIGTERM);
        libc::sigprocmask(libc::SIG_BLOCK, &signals, std::ptr::null_mut());
    }
}

struct Supervisor {
    config: Config,
    node: NodeId,
    preload: Blob,
    inbox: Inbox,
    janitor: Janitor,
    received_commands: mpsc::UnboundedReceiver<ZygoteCommand>,
    /// The numbers of the workers that were requested and have not been reported as ended.
    workers: Set<u32>,
    /// This count is shared with the [`Zygote`], which counts a worker before the command to fork it has arrived here.
    unreported: Arc<AtomicUsize>,
}

impl Supervisor {
    async fn run(mut self) {
        while let Some(command) = self.received_commands.recv().await {
            let Some(first) = self.line_for(command) else { continue };
            let python = self.config.python.display().to_string();
            let mark = Mark::new();
            let reason = match self.spawn(mark) {
                Ok((mut child, reports)) => {
                    let mut reports = BufReader::new(reports).lines();
                    self.relay(&mut child, &mut reports, first).await;
                    let status = end(child).await;
                    if !status.as_ref().is_ok_and(ExitStatus::success) {
                        let _ = spawn_blocking(move || mark.kill_all()).await;
                    }
                    // A zygote that is no longer wanted still says what it has killed.
                    while let Ok(Ok(Some(line))) = timeout(PAUSE_AFTER_FAILED_ZYGOTE, reports.next_line()).await {
                        self.take_report(&line).await;
                    }
                    let status = status.map_or_else(|error| error.to_string(), |status| status.to_string());
                    format!("`{python} -m treadle._worker.zygote` ended ({status}); the node's log may say why")
                }
                Err(error) => format!("cannot run {python}: {error}. Start the node with --python"),
            };
            if !self.workers.is_empty() && !self.received_commands.is_closed() {
                tracing::error!(reason, "lost the workers");
                sleep(PAUSE_AFTER_FAILED_ZYGOTE).await;
                for number in self.workers.clone() {
                    self.report(number, &reason).await;
                }
            }
        }
    }

    fn spawn(&self, mark: Mark) -> io::Result<(Child, pipe::Receiver)> {
        let (reports, far_end) = io::pipe()?;
        let mut command = Command::new(&self.config.python);
        // Without `-P`, Python would import from the node's current folder, which other users may be able to write to.
        command.args(["-P", "-m", "treadle._worker.zygote"]).args([&self.config.socket, &self.config.key_file]);
        command.arg(self.node.to_string()).envs(self.config.environment.clone()).stdin(Stdio::piped());
        command.env(PRELOAD_VARIABLE, OsStr::from_bytes(&self.preload));
        if !self.preload.is_empty() && command.as_std().get_envs().all(|(name, _)| name != "LD_PRELOAD") {
            command.envs(allocator().map(|library| ("LD_PRELOAD", library)));
        }
        // The shell that started this node may have named another cluster. A driver's own node keeps that driver's variables.
        if self.config.history.is_some() && std::env::var_os("TREADLE_ADDRESS").is_some() {
            command.env("TREADLE_ADDRESS", treadle_net::discovery::AUTO);
        }
        command.env(HASH_SEED_VARIABLE, hash_seed().to_string());
        let hand_over = move || {
            mark.apply();
            block_sigterm();
            // SAFETY: both calls may be made between fork and exec. The second call clears close-on-exec in case the
            // pipe was descriptor 3 already.
            let failed =
                unsafe { libc::dup2(far_end.as_raw_fd(), REPORTS) < 0 || libc::fcntl(REPORTS, libc::F_SETFD, 0) < 0 };
            if failed { Err(io::Error::last_os_error()) } else { Ok(()) }
        };
        // SAFETY: the closure neither allocates nor locks.
        unsafe { command.pre_exec(hand_over) };
        let reports = pipe::Receiver::from_owned_fd(reports.into())?;
        Ok((command.spawn()?, reports))
    }

    /// Passes commands to the zygote and reports from it. When the zygote has ended or is no longer wanted, this closes
    /// its standard input and returns.
    async fn relay(
        &mut self,
        child: &mut Child,
        reports: &mut Lines<BufReader<pipe::Receiver>>,
        first: String,
    ) -> Option<()> {
        let mut stdin = child.stdin.take()?;
        let mut unsent = first.into_bytes();
        loop {
            tokio::select! {
                command = self.received_commands.recv() => unsent.extend(self.line_for(command?).unwrap_or_default().bytes()),
                count = stdin.write(&unsent), if !unsent.is_empty() => drop(unsent.drain(..count.ok()?)),
                line = reports.next_line() => self.take_report(&line.ok()??).await?,
                () = sleep(IDLE_ZYGOTE_LIFE), if self.workers.is_empty() => return None,
            }
        }
    }

    async fn take_report(&mut self, line: &str) -> Option<()> {
        let mut words = line.splitn(3, ' ');
        let (verb, worker) = (words.next()?, OwnerId { home: self.node, number: words.next()?.parse().ok()? });
        match verb {
            "stopped" => self.inbox.send(Event::WorkerStopped(worker)).await,
            "killed" => self.janitor.on_processes_killed(worker, words.next()?, &self.inbox).await,
            "exit" => self.report(worker.number, words.next()?).await,
            _ => return None,
        }
        Some(())
    }

    /// Returns the line to write to the zygote, or `None` for a command about a worker that has already ended.
    fn line_for(&mut self, command: ZygoteCommand) -> Option<String> {
        match command {
            ZygoteCommand::Fork(number, verb) => self.workers.insert(number).then(|| format!("{verb} {number}\n")),
            ZygoteCommand::Permit(number, until) => {
                self.workers.contains(&number).then(|| format!("permit {number} {}\n", until.0))
            }
            ZygoteCommand::Kill(number) => self.workers.contains(&number).then(|| format!("kill {number}\n")),
        }
    }

    async fn report(&mut self, number: u32, reason: &str) {
        if self.workers.remove(&number) {
            self.unreported.fetch_sub(1, Ordering::Relaxed);
            let owner = OwnerId { home: self.node, number };
            self.inbox.send(Input::WorkerEnded { owner, reason: reason.to_owned() }).await;
        }
    }
}

/// Returns whether the reason for a worker's exit says that SIGKILL ended the worker.
pub fn says_killed(reason: &str) -> bool {
    reason
        .strip_prefix("process ")
        .and_then(|rest| rest.split_once(' '))
        .is_some_and(|(_, how)| how.starts_with("was ended by signal 9 "))
}

/// The library of `treadle-alloc`, for a zygote that imports pyarrow. An operator's own `LD_PRELOAD`, even an empty one, takes
/// its place. The loader would split a path at a space or a colon, and substitute for a dollar.
fn allocator() -> Option<std::path::PathBuf> {
    let library = std::env::current_exe().ok()?.with_file_name("libtreadle_alloc.so");
    let is_one_word = !library.as_os_str().as_bytes().iter().any(|byte| b" :$".contains(byte));
    (std::env::var_os("LD_PRELOAD").is_none() && is_one_word && library.is_file()).then_some(library)
}

/// Asks Python for its version with `-V`, which does not start the interpreter. If Python cannot answer, the error is
/// reported later, when a worker is needed.
pub async fn python_version(config: &Config) -> Option<(u8, u8)> {
    let mut command = Command::new(&config.python);
    let asked = command.arg("-V").envs(config.environment.clone()).stdin(Stdio::null()).kill_on_drop(true).output();
    let answer = String::from_utf8(timeout(PYTHON_ANSWERS_WITHIN, asked).await.ok()?.ok()?.stdout).ok()?;
    let mut numbers = answer.strip_prefix("Python ")?.trim().split('.').map(|number| number.parse().ok());
    Some((numbers.next()??, numbers.next()??))
}

/// Waits for the zygote to exit, and kills it if it does not.
async fn end(mut child: Child) -> io::Result<ExitStatus> {
    if timeout(ZYGOTE_EXITS_WITHIN, child.wait()).await.is_err() {
        let _ = child.start_kill();
    }
    // A zygote that is removing code from a stalled disk survives even SIGKILL, and must not hold up its successor.
    timeout(KILLED_ZYGOTE_DIES_WITHIN, child.wait())
        .await
        .unwrap_or_else(|_| Err(io::Error::other("it is stuck, and was killed")))
}

#[cfg(test)]
pub(super) mod tests {
    use std::fs;
    use std::os::unix::fs::PermissionsExt;
    use std::path::Path;

    use super::super::inbox;
    use super::*;

    /// A shell script that stands in for the zygote. It dies when it is asked to fork worker 4.
    const FAKE_ZYGOTE: &str = r#"#!/bin/sh
        while read order; do
            case "$order" in
                "fork 4") exit 7 ;;
                kill*) echo "exit ${order#kill } was killed by [$TREADLE_PRELOAD]" >&3 ;;
            esac
        done"#;

    pub fn config_in(folder: &Path) -> Config {
        let python = folder.join("python");
        let (listen, http_port, store_bytes, logs) = (([127, 0, 0, 1], 0).into(), 0, 0, folder.into());
        let (advertise, join, key_file, resources, labels, socket, spill, environment) = Default::default();
        Config {
            listen,
            http_port,
            logs,
            advertise,
            join,
            key_file,
            resources,
            labels,
            store_bytes,
            warm_bytes: 0,
            worker_memory_bytes: None,
            spill_limit_bytes: None,
            socket,
            spill,
            history: None,
            is_history_lasting: false,
            drain_deadline: None,
            submitted: folder.into(),
            python,
            python_version: None,
            environment,
        }
    }

    pub fn install_fake_python(config: &Config) {
        fs::write(&config.python, FAKE_ZYGOTE).unwrap();
        fs::set_permissions(&config.python, fs::Permissions::from_mode(0o700)).unwrap();
    }

    #[tokio::test]
    async fn every_worker_is_reported_once_whatever_becomes_of_the_zygote() {
        let folder = tempfile::tempdir().unwrap();
        let config = config_in(folder.path());
        let (node, (inbox, mut inputs)) = (NodeId::from_bits(1), inbox::channel());
        let zygote = Zygote::start(&config, node, inbox, Janitor::new(&config, node, String::new()), Blob::default());
        let mut expect = async |number, words| match inputs.recv().await.unwrap() {
            Input::WorkerEnded { owner, reason } => {
                assert!(owner.number == number && reason.contains(words), "{reason}")
            }
            other => panic!("{other:?}"),
        };

        zygote.fork(OwnerId { home: node, number: 2 }, false);
        expect(2, "cannot run").await;

        install_fake_python(&config);
        zygote.fork(OwnerId { home: node, number: 4 }, false);
        expect(4, "exit status: 7").await;

        let worker = OwnerId { home: node, number: 6 };
        zygote.fork(worker, false);
        zygote.kill(worker);
        zygote.kill(worker);
        expect(6, "was killed").await;
        zygote.stop().await;
        assert!(inputs.recv().await.is_none());
    }
}
