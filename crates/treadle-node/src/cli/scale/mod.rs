//! `treadle scale`: keeps a cluster between a least and a greatest size.
//!
//! Once a second, `survey` looks at the cluster, `sizing` and `planner` decide what to do, and this file does it with the commands
//! of `back_ends`. A new rule about how many nodes are needed goes in `sizing`, and one about a machine's life in `planner`.

mod back_ends;
mod planner;
mod sizing;
mod survey;
#[cfg(test)]
mod tests;

use std::os::unix::process::CommandExt;
use std::path::{self, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::Duration;
use std::{io, thread};

use treadle_core::protocol::labels::Labels;
use treadle_core::protocol::resources::{CPU, GPU, MEMORY, Resources};
use treadle_net::now;
use treadle_node::timing::BETWEEN_SCALER_LOOKS;

use self::back_ends::BackEnd;
use self::planner::{Action, Listed, Look, Planner, Policy, Pool};
use self::sizing::{Limits, Offer};
use self::survey::{Depth, Survey};
use super::cluster::{ClusterOptions, in_parallel};
use super::options::{Amounts, amount, amounts};
use super::{Error, labels, say_meanwhile};

/// The label, of a node and of its Pod, that has the name of its machine.
pub const MACHINE_LABEL: &str = "treadle/machine";
pub const MACHINE_VARIABLE: &str = "TREADLE_MACHINE_NAME";
const JOIN_VARIABLE: &str = "TREADLE_JOIN";
const LONGEST_POOL_NAME: usize = 40;
/// Until one of the pool's nodes has been seen, it is taken to have this much memory, so that one is enough for any need.
const AMPLE_BYTES: u64 = 1 << 48;

#[derive(Debug, clap::Args)]
#[command(group = clap::ArgGroup::new("back end").required(true))]
pub struct Scale {
    /// The least number of nodes, counting those that no scaler has started
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..))]
    min: u16,
    /// The greatest number of nodes, counted in the same way
    #[arg(long, value_name = "N")]
    max: u16,
    /// Start each machine as a Slurm job that runs this script
    #[arg(long, value_name = "SCRIPT", group = "back end")]
    slurm: Option<PathBuf>,
    /// Start each machine as a Pod with this manifest, through kubectl
    #[arg(long, value_name = "MANIFEST", group = "back end")]
    kubernetes: Option<PathBuf>,
    /// A shell command that starts the machine $TREADLE_MACHINE_NAME, unless it exists. The machine must run a node with that
    /// --machine-name, and with --join $TREADLE_JOIN
    #[arg(long, value_name = "COMMAND", group = "back end", requires = "stop")]
    start: Option<String>,
    /// A shell command that stops the machine $TREADLE_MACHINE_NAME, if it exists
    #[arg(long, value_name = "COMMAND", conflicts_with_all = ["slurm", "kubernetes"])]
    stop: Option<String>,
    /// The CPUs of a new node. This and the next three options count until one of the pool's nodes has been seen
    #[arg(long, value_name = "N", value_parser = amount)]
    cpus: f64,
    /// The GPUs of a new node
    #[arg(long, value_name = "N", value_parser = amount, default_value_t = 0.0)]
    gpus: f64,
    /// The custom resources of a new node, as in licence=2,ssd=1
    #[arg(long, value_name = "AMOUNTS", value_parser = amounts)]
    resources: Option<Amounts>,
    /// The labels of a new node, as in disk=ssd
    #[arg(long, value_name = "LABELS", value_parser = labels::from_text)]
    labels: Option<Labels>,
    /// The start of its machines' names. Run one scaler, with a pool of its own, for each kind of machine
    #[arg(long, value_name = "NAME", default_value = "treadle", value_parser = pool_name)]
    pool: String,
    /// Add nodes while the stored objects exceed this share of the stores' memory. Over 100 counts on the disks
    #[arg(long, value_name = "PERCENT", default_value_t = 80, value_parser = clap::value_parser!(u32).range(1..))]
    fill: u32,
    /// For how long nodes must have been lacking before machines are started
    #[arg(long, value_name = "SECONDS", default_value_t = 2)]
    grow_after: u32,
    /// For how long nodes must have been spare before they are drained
    #[arg(long, value_name = "SECONDS", default_value_t = 60)]
    shrink_after: u32,
    /// Stop a machine that has not joined after this time. Time in the queue of Slurm or Kubernetes does not count
    #[arg(long, value_name = "SECONDS", default_value_t = 600, value_parser = clap::value_parser!(u32).range(1..))]
    start_timeout: u32,
    #[command(flatten)]
    cluster: ClusterOptions,
}

impl Scale {
    pub fn run(self) -> Result<(), Error> {
        if self.min > self.max {
            return Err(Error::MinAboveMax { min: self.min });
        }
        let back_end = match (&self.slurm, &self.kubernetes, self.start.clone().zip(self.stop.clone())) {
            (Some(script), ..) => BackEnd::slurm(script)?,
            (_, Some(manifest), _) => BackEnd::kubernetes(manifest)?,
            (.., Some((start, stop))) => BackEnd::Commands { start, stop },
            _ => unreachable!("the parser requires a back end"),
        };
        let survey = Survey::connect(&self.cluster)?;
        back_end.list()?;
        // Two clusters that share a back end must not take each other's machines for their own.
        let cluster = u64::from_be_bytes(self.cluster.key()?.fingerprint()) >> 32;
        let pool = Pool(format!("{}-{cluster:08x}-", self.pool));
        say_meanwhile(format_args!("Keeping {} to {} nodes, with machines called {}N.", self.min, self.max, pool.0));
        let planner = Planner::new(self.policy(pool.clone()), self.offer());
        let key_file = self.cluster.key_file.and_then(|file| path::absolute(file).ok());
        let stop_group = group_that_ends_with_this_process()
            .map_err(|error| Error::BackEnd { program: "sh".into(), cause: error.to_string() })?;
        Scaler { stop_group, pool, planner, survey, back_end, key_file, commands: Vec::new(), was_partial: false }.run()
    }

    fn policy(&self, pool: Pool) -> Policy {
        let [grow_after, shrink_after, start_timeout] =
            [self.grow_after, self.shrink_after, self.start_timeout].map(|it| Duration::from_secs(it.into()));
        let limits = Limits { min: self.min.into(), max: self.max.into(), fill_percent: self.fill.into() };
        Policy { pool, limits, grow_after, shrink_after, start_timeout }
    }

    fn offer(&self) -> Offer {
        let named = self.resources.iter().flatten().map(|(name, &amount)| (name.as_str(), amount));
        let amounts = named.chain([(CPU, self.cpus), (GPU, self.gpus), (MEMORY, AMPLE_BYTES as f64)]);
        let labels = self.labels.clone().unwrap_or_default();
        Offer { resources: Resources::from_amounts(amounts), labels, store_bytes: AMPLE_BYTES, ..Offer::default() }
    }
}

fn pool_name(text: &str) -> Result<String, String> {
    let is_valid = text.len() <= LONGEST_POOL_NAME
        && text.starts_with(|it: char| it.is_ascii_lowercase())
        && text.chars().all(|it| it.is_ascii_lowercase() || it.is_ascii_digit() || it == '-');
    let rule = || format!("give up to {LONGEST_POOL_NAME} small letters, digits and dashes, with a letter first");
    is_valid.then(|| text.to_owned()).ok_or_else(rule)
}

/// Starts the leader of a process group, which kills the group once its input is closed.
fn group_that_ends_with_this_process() -> io::Result<Child> {
    Command::new("sh").args(["-c", "read _; kill -KILL 0"]).stdin(Stdio::piped()).process_group(0).spawn()
}

struct Scaler {
    /// Stops run in this process group. The next scaler would not know of them, and might give their names to new machines.
    stop_group: Child,
    pool: Pool,
    planner: Planner,
    survey: Survey,
    back_end: BackEnd,
    key_file: Option<PathBuf>,
    /// The starts and stops whose commands are still running.
    commands: Vec<(Action, Child)>,
    was_partial: bool,
}

impl Scaler {
    fn run(mut self) -> ! {
        let mut last_obstacle = None;
        loop {
            let obstacle = self.step().err();
            if let Some(obstacle) = obstacle.as_ref().filter(|_| obstacle != last_obstacle) {
                tell!("warning: nothing is started or stopped for now, because {obstacle}");
            }
            last_obstacle = obstacle;
            thread::sleep(BETWEEN_SCALER_LOOKS);
        }
    }

    fn step(&mut self) -> Result<(), String> {
        for (action, mut child) in std::mem::take(&mut self.commands) {
            match child.try_wait() {
                Ok(None) => self.commands.push((action, child)),
                Ok(Some(status)) if status.success() => {}
                Ok(Some(status)) => self.on_failed(&action, status),
                Err(error) => self.on_failed(&action, error),
            }
        }
        let mut look = self.look(Depth::OneNode)?;
        // One node's word is enough to start or drain by. What would destroy a machine is planned afresh, on the word of all.
        if self.planner.clone().plan(now(), &look).iter().any(Action::can_destroy_data) {
            look = self.look(Depth::EveryNode)?;
        }
        if !std::mem::replace(&mut self.was_partial, look.is_partial) && look.is_partial {
            tell!("warning: some nodes do not answer, so no machine is stopped that may have joined through them");
        }
        let mut drains = Vec::new();
        for action in self.planner.plan(now(), &look) {
            match &action {
                Action::Start(machine) => {
                    say_meanwhile(format_args!("Starting {machine}."));
                    self.launch(&action, self.back_end.start(machine, &self.survey.addresses_to_join()));
                }
                Action::Stop(machine, why) => {
                    say_meanwhile(format_args!("Stopping {machine}, because {why}."));
                    self.launch(&action, Ok(self.back_end.stop(machine)));
                }
                Action::Drain(node) => {
                    say_meanwhile(format_args!("Draining node {node}."));
                    drains.extend(look.usage.nodes.iter().find(|it| it.id == *node));
                }
                Action::Forget(node) => {
                    say_meanwhile(format_args!("Forgetting node {node}, which is silent and whose machine has ended."));
                    self.survey.forget(*node);
                }
                Action::ReportFailure(machine) => tell!("warning: {machine} has ended without joining. See its log."),
            }
        }
        // Nodes that begin to drain together move nothing to each other. One that declines, or does not answer, may be chosen again later.
        in_parallel(&drains, |&node| self.survey.drain(node));
        Ok(())
    }

    fn look(&mut self, depth: Depth) -> Result<Look, String> {
        let mut look = self.survey.look(&self.pool, depth).ok_or("no node that is staying answers")?;
        look.listing = self.back_end.list().map_err(|error| error.to_string())?;
        if let Some(listing) = &mut look.listing {
            listing.retain(|machine, _| self.pool.contains(machine));
            // The back end lists a machine only once the command that starts it has got through.
            for (action, _) in &self.commands {
                if let Action::Start(machine) = action {
                    listing.entry(machine.clone()).or_insert(Listed::Queued);
                }
            }
        }
        for (action, _) in &self.commands {
            if let Action::Stop(machine, _) = action {
                look.being_stopped.insert(machine.clone());
            }
        }
        Ok(look)
    }

    fn launch(&mut self, action: &Action, command: io::Result<Command>) {
        let key_file = self.key_file.as_ref().map(|file| ("TREADLE_KEY_FILE", file));
        // Ctrl-C must stop only the scaler, and not a node that a command runs.
        let group = if matches!(action, Action::Stop(..)) { self.stop_group.id() as i32 } else { 0 };
        match command.and_then(|mut command| command.envs(key_file).process_group(group).spawn()) {
            Ok(child) => self.commands.push((action.clone(), child)),
            Err(error) => self.on_failed(action, error),
        }
    }

    fn on_failed(&mut self, action: &Action, cause: impl std::fmt::Display) {
        match action {
            Action::Start(machine) => tell!("warning: the command that starts {machine} failed: {cause}"),
            Action::Stop(machine, _) => tell!("warning: the command that stops {machine} failed: {cause}"),
            _ => {}
        }
        self.planner.on_failed(now(), action);
    }
}
