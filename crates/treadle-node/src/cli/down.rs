//! `treadle down`: stops this machine's nodes and removes their processes and files, whether the nodes are starting,
//! running, paused or already dead.

use std::collections::{BTreeSet, HashSet};
use std::path::PathBuf;

use rustix::process::Signal;
use treadle_core::Map;
use treadle_core::protocol::ids::JobId;
use treadle_net::ClusterKey;
use treadle_net::discovery::{Entry, Home};
use treadle_node::processes::{self, Process};
use treadle_node::timing::{KILLED_NODE_DIES_WITHIN, NODE_LEAVES_WITHIN, TIMEOUT_FOR_EACH_NODE};

use super::cluster::{Directory, in_parallel};
use super::folder::{self, Folder};
use super::{Error, count_nodes, say, spill_folder, text};

/// A leftover process may fork during a search, so the search is repeated up to this many times.
const ROUNDS: usize = 5;

#[derive(Debug, clap::Args)]
pub struct Down {
    /// Stop only this node, given by id or address; may be repeated
    #[arg(long = "node", value_name = "NODE")]
    nodes: Vec<String>,
}

impl Down {
    pub fn run(self) -> Result<(), Error> {
        let home = Home::open()?;
        let names: HashSet<&String> = self.nodes.iter().collect();
        let chosen =
            |entry: &Entry| names.is_empty() || names.contains(&entry.node_id) || names.contains(&entry.address);
        let mut live = home.live()?;
        let mut folders = if names.is_empty() { Folder::all_in(&home)? } else { Vec::new() };
        let starting = starting_nodes(&folders, &live);
        live.retain(|entry| runs_here(entry) && chosen(entry));
        warn_of_living_jobs(&live);
        interrupt(live.iter().map(|entry| entry.pid).chain(starting.iter().map(|process| process.pid)))?;

        folders.extend(live.iter().map(|entry| entry.folder.clone()));
        sweep(&home, chosen, folders)?;
        say(format_args!("Stopped {}.", count_nodes(live.len() + starting.len())))
    }
}

/// A node has an entry only once it has started, and its cluster may list it well before that. But it holds the folder of its
/// key from the first.
fn starting_nodes(folders: &[PathBuf], entries: &[Entry]) -> Vec<Process> {
    let known: HashSet<_> = entries.iter().filter_map(|entry| entry.key_file.parent()?.file_name()).collect();
    let unknown = folders.iter().filter(|path| path.file_name().is_some_and(|name| !known.contains(name)));
    let unknown: HashSet<PathBuf> = unknown.flat_map(|path| path.canonicalize()).collect();
    if unknown.is_empty() { Vec::new() } else { Process::holding("node", &unknown) }
}

/// Names the jobs that have something on these nodes. A job's objects are freed when it ends, so these are living.
fn warn_of_living_jobs(nodes: &[Entry]) {
    let ask = |entry: &Entry| {
        let directory = Directory::new(ClusterKey::load(&entry.key_file).ok()?, vec![entry.clone()]);
        directory.connect(&entry.node_id, &entry.address, TIMEOUT_FOR_EACH_NODE).ok()?.node_status().ok()
    };
    let (mut jobs, mut origins) = (BTreeSet::new(), Map::default());
    for (entry, status) in nodes.iter().zip(in_parallel(nodes, ask)) {
        let Some(status) = status else {
            tell!("warning: the node at {} does not answer. Any objects and work on it are discarded", entry.address);
            continue;
        };
        jobs.extend(status.jobs_with_replicas);
        jobs.extend(status.job_stats.iter().map(|stats| stats.job).chain(status.commands.iter().map(|(job, _)| *job)));
        origins.extend(status.job_stats.into_iter().filter_map(|stats| Some((stats.job, stats.origin?))));
        origins.extend(status.commands);
    }
    let listed_id = |job: JobId| origins.get(&job).and_then(|origin| origin.submission).unwrap_or(job);
    for job in jobs.into_iter().map(listed_id).collect::<BTreeSet<_>>() {
        let name = origins.get(&job).map(|it| format!(" ({})", text::escape_controls(&it.name))).unwrap_or_default();
        tell!(
            "warning: job {job}{name} has not ended, and its objects and work on {} are discarded. `treadle drain` \
             would move its objects to other nodes first",
            if nodes.len() == 1 { "this node" } else { "these nodes" }
        );
    }
}

/// Whether the entry's pid means the entry's node here, and not some other process.
fn runs_here(entry: &Entry) -> bool {
    let is_another = |started| Process::running(entry.pid).is_some_and(|process| process.started != started);
    entry.is_visible() && !entry.pid_started.is_some_and(is_another)
}

/// Tells these nodes to leave at once, and kills the nodes that do not leave in time.
pub fn interrupt(pids: impl Iterator<Item = u32>) -> Result<(), Error> {
    kill(processes::end(pids.filter_map(Process::running).collect(), Signal::INT, NODE_LEAVES_WITHIN))
}

/// Cleans up after the dead nodes that `chosen` selects, and after the nodes that used `folders`.
pub fn sweep(home: &Home, chosen: impl Fn(&Entry) -> bool, mut folders: Vec<PathBuf>) -> Result<(), Error> {
    let stale: Vec<Entry> = home.stale()?.into_iter().filter(chosen).collect();
    folders.extend(stale.iter().map(|entry| entry.folder.clone()));
    folders.extend(stale.iter().filter_map(|entry| entry.key_file.parent()).map(PathBuf::from));
    folders.sort();
    folders.dedup();
    clear(home, folders)?;
    // Dropping a claimed folder removes the node's files.
    stale.iter().flat_map(|entry| &entry.spill_folders).for_each(|path| drop(Folder::claim_spills(home, path)));
    spill_folder::sweep();
    Ok(stale.iter().try_for_each(|entry| home.forget(entry))?)
}

/// Kills the processes that the nodes of these folders had started, and then removes the nodes' files. A folder that a
/// new node is using is left alone.
fn clear(home: &Home, paths: Vec<PathBuf>) -> Result<(), Error> {
    let (mut removed_when_dropped, mut marks) = (Vec::new(), HashSet::new());
    for path in &paths {
        match Folder::claim(home, path) {
            Ok(None) => continue,
            Ok(Some(folder)) => removed_when_dropped.push(folder),
            Err(_) => {} // The node has removed its folder, but its workers may still be exiting.
        }
        marks.insert(path.as_path());
    }
    if marks.is_empty() {
        return Ok(());
    }
    let leftovers = (0..ROUNDS).map(|_| Process::marked(folder::MARK, &marks));
    leftovers.take_while(|found| !found.is_empty()).try_for_each(kill)
}

fn kill(victims: Vec<Process>) -> Result<(), Error> {
    match processes::end(victims, Signal::KILL, KILLED_NODE_DIES_WITHIN).first() {
        Some(survivor) => Err(Error::Unkillable(survivor.pid)),
        None => Ok(()),
    }
}
