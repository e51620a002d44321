//! `treadle up`: starts nodes in the background, and releases them only once they all know each other. The command then
//! waits until the nodes have caught up, so a script that restarts machines one after another loses nothing.

use std::collections::HashSet;
use std::process::{Child, Command, Stdio};
use std::thread::sleep;

use bytesize::ByteSize;
use treadle_core::protocol::ids::NodeId;
use treadle_core::protocol::resources::MEMORY;
use treadle_net::ClusterKey;
use treadle_net::discovery::{Entry, Home};
use treadle_node::daemon::admin::Listed;
use treadle_node::timing::{POLL_START_EVERY, START_STALLED_AFTER};

use super::cluster::Directory;
use super::folder::Folder;
use super::launcher_socket::LauncherSocket;
use super::options::NodeOptions;
use super::progress::Progress;
use super::{Error, count_nodes, down, history_folder, say};

/// With more nodes than this starting at once, each would wait so long for a core that its handshakes could time out.
const STARTING_A_CORE: usize = 8;

#[derive(Debug, clap::Args)]
pub struct Up {
    /// How many nodes to start on this machine
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..))]
    nodes: u16,
    #[command(flatten)]
    options: NodeOptions,
}

impl Up {
    pub fn run(self) -> Result<(), Error> {
        let home = Home::open()?;
        history_folder::check(&self.options)?;
        let options = NodeOptions { history_dir: self.options.lasting_history_dir(), ..self.options };
        let options = options.shared_among(self.nodes);
        let mut first_ports = options.port.into_iter().chain(options.http_port);
        if let Some(first) = first_ports.find(|first| first.checked_add(self.nodes - 1).is_none()) {
            return Err(Error::TooFewPorts { first, nodes: self.nodes });
        }
        let mut launched = Vec::new();
        let (started, have_caught_up) =
            start_all(&options, self.nodes, &mut launched).inspect_err(|_| abandon(&home, &launched))?;
        if !have_caught_up {
            started.await_catching_up()?;
        }
        let first = &started.entries[0];

        let (resources, store) = (options.resources(), ByteSize(options.store_bytes()));
        let describe = |(name, amount)| match name {
            MEMORY => format!("{name}={}, ", ByteSize(amount as u64)),
            _ => format!("{name}={amount}, "),
        };
        let offer: String = resources.amounts().map(describe).collect();
        say(format_args!("Started {}, each with {offer}store={store}.", count_nodes(self.nodes.into())))?;
        say("Watch with `treadle status`, `treadle logs` or `treadle dashboard`. Stop with `treadle down`.")?;
        if !first.listen.is_loopback() && options.key_file.is_none() && options.join.is_empty() {
            say(format_args!("Other machines join with a copy of {}.", first.key_file.display()))?;
        }
        say(&first.address)
    }
}

/// The nodes that have joined, in the order in which they were launched.
struct Started {
    entries: Vec<Entry>,
    ids: Vec<NodeId>,
    directory: Directory,
}

/// Starts the nodes, and returns them with whether they have all caught up. Each joins through the latest that has started.
fn start_all(options: &NodeOptions, nodes: u16, launched: &mut Vec<Launched>) -> Result<(Started, bool), Error> {
    let mut progress = Progress::new();
    launched.push(Launched::spawn(options, None)?);
    let task = match &options.join[..] {
        [] => "Starting the first node.".to_owned(),
        addresses => format!("Joining the cluster through {}.", addresses.join(", ")),
    };
    let first = launched[0].await_start(&mut progress, &task)?;
    let key = ClusterKey::load(&first.key_file)?;
    let python = Directory::new(key.clone(), vec![first.clone()])
        .connect(&first.node_id, &first.address, START_STALLED_AFTER)?
        .member()
        .python;
    let (mut entries, at_once) = (vec![first.clone()], STARTING_A_CORE * treadle_net::cores());
    while entries.len() < nodes.into() {
        while launched.len() < (entries.len() + at_once).min(nodes.into()) {
            let count_up =
                |first: Option<u16>| first.filter(|&port| port != 0).map(|port| port + launched.len() as u16);
            let options = NodeOptions {
                join: vec![entries[entries.len() - 1].address.clone()],
                key_file: Some(first.key_file.clone()),
                listen: Some(first.listen),
                port: count_up(options.port),
                http_port: count_up(options.http_port),
                ..options.clone()
            };
            launched.push(Launched::spawn(&options, python)?);
        }
        let task = format!("{} of {nodes} nodes have joined.", entries.len());
        entries.push(launched[entries.len()].await_start(&mut progress, &task)?);
    }
    let ids =
        entries.iter().map(|entry| NodeId::parse(&entry.node_id)).collect::<Option<_>>().ok_or(Error::NodeSilent)?;
    let started = Started { ids, directory: Directory::new(key, entries.clone()), entries };
    let have_caught_up = started.await_memberships(&mut progress, |listed| listed.alive)?;
    launched.iter().try_for_each(|node| node.launcher_socket.release()).map_err(|_| Error::NodeSilent)?;
    Ok((started, have_caught_up))
}

impl Started {
    /// Waits until the nodes have caught up, and each lists the others so. There is no time limit, since a script would go
    /// on to the next machine if this returned. The nodes keep running if the wait is interrupted.
    fn await_catching_up(&self) -> Result<(), Error> {
        let mut progress = Progress::new();
        for node in &self.entries {
            let mut admin = self.directory.connect(&node.node_id, &node.address, START_STALLED_AFTER)?;
            while let Some(why) = admin.node_status()?.report.why_catching_up() {
                progress.show(&format!("Waiting until every object has its copies. {why}"));
                sleep(POLL_START_EVERY);
            }
        }
        self.await_memberships(&mut progress, |listed| listed.caught_up).map(drop)
    }

    /// Waits until each of the nodes counts them all. Returns whether each then listed them all as having caught up.
    fn await_memberships(&self, progress: &mut Progress, count: fn(Listed) -> usize) -> Result<bool, Error> {
        let (all, mut have_caught_up) = (self.ids.len(), true);
        for (nth, node) in self.entries.iter().enumerate() {
            let mut admin = self.directory.connect(&node.node_id, &node.address, START_STALLED_AFTER)?;
            let (mut listed, mut most) = (admin.lists(&self.ids)?, 0);
            progress.note_advance();
            while count(listed) < all {
                if count(listed) > most {
                    most = count(listed);
                    progress.note_advance();
                } else if progress.has_stalled_for(START_STALLED_AFTER) {
                    return Err(Error::NotJoined { address: node.address.clone(), missing: all - count(listed) });
                }
                progress.show(&format!("{nth} of {all} nodes have heard of all the others."));
                sleep(POLL_START_EVERY);
                listed = admin.lists(&self.ids)?;
            }
            have_caught_up &= listed.caught_up == all;
        }
        Ok(have_caught_up)
    }
}

/// Stops and cleans up the nodes of a start that has failed. Some of those nodes may still be trying to join.
fn abandon(home: &Home, launched: &[Launched]) {
    launched.iter().for_each(|node| node.launcher_socket.close());
    let pids: HashSet<u32> = launched.iter().map(|node| node.process.id()).collect();
    let stopped = down::interrupt(pids.iter().copied()).and_then(|()| {
        // A node may have been stopped before it had an entry. The folders of other dead nodes hold their logs.
        let (mut folders, dead) = (Folder::all_in(home)?, home.stale()?);
        folders.retain(|folder| dead.iter().all(|entry| entry.folder != *folder));
        down::sweep(home, |entry| pids.contains(&entry.pid), folders)
    });
    if let Err(error) = stopped {
        tell!("warning: {error}");
    }
}

#[derive(Debug)]
struct Launched {
    process: Child,
    launcher_socket: LauncherSocket,
}

impl Launched {
    fn spawn(options: &NodeOptions, python: Option<(u8, u8)>) -> Result<Self, Error> {
        let spawn = || {
            let (launcher_socket, stdin) = LauncherSocket::pair()?;
            let mut command = Command::new(std::env::current_exe()?);
            command.args(["node", "--launcher=up"]).args(options.arguments());
            command.args(python.map(|(major, minor)| format!("--python-version={major}.{minor}")));
            command.stdin(stdin).stdout(Stdio::null()).stderr(Stdio::null());
            Ok(Self { process: command.spawn()?, launcher_socket })
        };
        spawn().map_err(Error::Launch)
    }

    fn await_start(&self, progress: &mut Progress, task: &str) -> Result<Entry, Error> {
        progress.note_advance();
        while !self.launcher_socket.has_news_within(POLL_START_EVERY) {
            if progress.has_stalled_for(START_STALLED_AFTER) {
                return Err(Error::NodeSilent);
            }
            progress.show(task);
        }
        progress.show(task);
        self.launcher_socket.await_report(START_STALLED_AFTER).ok_or(Error::NodeSilent)?.map_err(Error::NodeRefused)
    }
}
