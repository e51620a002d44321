//! The command line: starting, inspecting and stopping nodes.

mod cluster;
mod down;
mod drain;
mod error;
mod folder;
mod forget;
mod history;
mod history_folder;
mod jobs;
mod labels;
mod last_report;
mod launcher_socket;
mod logging;
mod logs;
mod machine;
mod monitoring;
mod node;
mod options;
mod profile;
mod progress;
mod runs;
mod scale;
mod search_paths;
mod spill_folder;
mod status;
mod stop_signals;
mod submit;
mod text;
mod up;

use std::io::{Write, stdout};
use std::path::PathBuf;

use clap::CommandFactory;
use treadle_net::ClusterKey;

pub use error::Error;

const EXAMPLES: &str = "\
On one machine:
  treadle up --nodes 4 --cpus 2
  treadle status
  treadle down

On several, each with a copy of the key:
  treadle key cluster.key
  treadle up --key-file cluster.key --listen 0.0.0.0 --port 7400
  treadle up --key-file cluster.key --listen 0.0.0.0 --port 7400 --join FIRST:7400

To leave a job running, and read its result later:
  treadle submit --name nightly --working-dir . --no-wait -- python nightly.py
  treadle jobs --all
  treadle logs --job nightly

When something is stuck:
  treadle jobs
  treadle logs --job JOB
  treadle stop JOB

Environment:
  TREADLE_HOME      where nodes keep their files [default: /tmp/treadle-$UID]
  TREADLE_ENVIRONMENT_CACHE_GIB
                    the limit on a machine's cache of jobs' packages [default: 10]
  TREADLE_ADDRESS   the cluster that drivers and commands use [default: the latest on this machine]
  TREADLE_KEY_FILE  the key of a cluster that is not on this machine
  TREADLE_JOB_NAME  what a driver calls its job [default: the name of its script]
  TREADLE_PATIENCE  for how many seconds a driver's job sits out errors that are not final [default: 0]
  TREADLE_IDEMPOTENT
                    set to 1 for a driver, so that its job's tasks are idempotent by default
  TREADLE_PUBLIC_TITLES
                    if 1, `ps` shows every user which functions a node is running
  TREADLE_LOG       how much nodes log: error, warn, info or debug [default: info]";

/// Runs Python tasks and actors on a cluster
#[derive(Debug, clap::Parser)]
#[command(name = "treadle", version, after_help = EXAMPLES)]
pub enum Command {
    /// Start nodes in the background, and print an address once they have all joined
    Up(up::Up),
    /// Run one node in the foreground. Ctrl-C stops it, and SIGTERM drains it
    Node(node::Node),
    /// List a cluster's nodes, what they are doing, and what has lately gone wrong
    Status(status::Status),
    /// Run a command on the cluster, where it goes on even if you hang up
    Submit(submit::Submit),
    /// List the jobs that are running, with their progress and their share of the CPUs, or past jobs with their outcomes
    Jobs(jobs::Jobs),
    /// End a job's tasks and actors, and free its objects. A submitted command is ended too. Any other driver gets an error
    Stop(jobs::Stop),
    /// Print the nodes' logs, or one job's output
    Logs(logs::Logs),
    /// Print a link to a live page of the cluster, which any node serves
    Dashboard(monitoring::Dashboard),
    /// Print the configuration with which Prometheus finds and scrapes every node
    Prometheus(monitoring::Prometheus),
    /// Have nodes take no more work, move their objects to others, and leave
    Drain(drain::Drain),
    /// Declare that nodes are gone for good, so that their objects and tasks are replaced at once
    Forget(forget::Forget),
    /// Keep a cluster between a least and a greatest size, by starting and stopping machines as its work needs them
    Scale(scale::Scale),
    /// Stop your nodes on this machine, and remove their files
    Down(down::Down),
    /// Make a key for a cluster of several machines. Whoever holds it can run any code on every node
    Key {
        /// Where to write it. The file must not exist yet
        file: PathBuf,
    },
    /// Print a script that completes commands in your shell
    Completions { shell: clap_complete::Shell },
    #[command(hide = true)]
    LastReport,
}

impl Command {
    pub fn run(self) -> Result<(), Error> {
        // The usual limit of 1,024 descriptors is too low for a launcher socket to each of a thousand nodes.
        treadle_net::memory::raise_descriptor_limit();
        match self {
            Self::Up(up) => up.run(),
            Self::Node(node) => node.run(),
            Self::Status(status) => status.run(),
            Self::Submit(submit) => submit.run(),
            Self::Jobs(jobs) => jobs.run(),
            Self::Stop(stop) => stop.run(),
            Self::Logs(logs) => logs.run(),
            Self::Dashboard(dashboard) => dashboard.run(),
            Self::Prometheus(prometheus) => prometheus.run(),
            Self::Drain(drain) => drain.run(),
            Self::Forget(forget) => forget.run(),
            Self::Scale(scale) => scale.run(),
            Self::Down(down) => down.run(),
            Self::LastReport => last_report::run(),
            Self::Key { file } => {
                ClusterKey::create(&file)?;
                say(format_args!("Wrote {}. Copy it to each machine, and keep it secret.", file.display()))
            }
            Self::Completions { shell } => {
                let mut script = Vec::new();
                clap_complete::generate(shell, &mut Self::command(), "treadle", &mut script);
                say(String::from_utf8_lossy(&script))
            }
        }
    }
}

/// Prints a line. Unlike `println!`, this function does not panic when standard output is closed.
fn say(line: impl std::fmt::Display) -> Result<(), Error> {
    writeln!(stdout(), "{line}").map_err(Error::Output)
}

/// Prints a line in the middle of work that must go on even if nobody reads it. A command that stopped there would let
/// its caller believe that the work was done.
fn say_meanwhile(line: impl std::fmt::Display) {
    let _nobody_to_tell = say(line);
}

fn count_nodes(count: usize) -> String {
    format!("{count} node{}", if count == 1 { "" } else { "s" })
}
