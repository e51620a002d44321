//! `treadle up`: starts nodes in the background, and releases them only once they all know each other. The command then
//! waits until the nodes have caught up, so a script that restarts machines one after another loses nothing.

use std::collections::HashSet;
use std::process::{Child, Command, Stdio};
use std::thread::sleep;
use std::time::{Duration, Instant};

use bytesize::ByteSize;
use treadle_core::protocol::member::{MemberState, MemberStatus};
use treadle_core::protocol::resources::MEMORY;
use treadle_net::ClusterKey;
use treadle_net::discovery::{Entry, Home};

use super::cluster::{Directory, in_parallel};
use super::folder::Folder;
use super::launcher_socket::LauncherSocket;
use super::options::NodeOptions;
use super::{Error, count_nodes, down, history_folder, say, say_meanwhile};

const TIMEOUT: Duration = Duration::from_secs(120);
const EXPLAIN_WAIT_AFTER: Duration = Duration::from_secs(2);
const POLL: Duration = Duration::from_millis(20);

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
        let entries = start_all(&options, self.nodes, &mut launched).inspect_err(|_| abandon(&home, &launched))?;
        await_catching_up(&entries)?;
        let first = &entries[0];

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

/// Starts the nodes and returns their entries. The other nodes join through the node of the first entry.
fn start_all(options: &NodeOptions, nodes: u16, launched: &mut Vec<Launched>) -> Result<Vec<Entry>, Error> {
    launched.push(Launched::spawn(options)?);
    let first = launched[0].await_start()?;
    for nth in 1..nodes {
        let count_up = |first: Option<u16>| first.filter(|&port| port != 0).map(|port| port + nth);
        launched.push(Launched::spawn(&NodeOptions {
            join: vec![first.address.clone()],
            key_file: Some(first.key_file.clone()),
            listen: Some(first.listen),
            port: count_up(options.port),
            http_port: count_up(options.http_port),
            ..options.clone()
        })?);
    }
    let mut entries = vec![first.clone()];
    for node in &launched[1..] {
        entries.push(node.await_start()?);
    }
    await_memberships(&entries, |state| state.status == MemberStatus::Alive)?;
    launched.iter().try_for_each(|node| node.launcher_socket.release()).map_err(|_| Error::NodeSilent)?;
    Ok(entries)
}

/// Waits until the nodes have caught up, and each lists the others so. There is no time limit, since a script would go
/// on to the next machine if this returned. The nodes keep running if the wait is interrupted.
fn await_catching_up(nodes: &[Entry]) -> Result<(), Error> {
    let directory = Directory::new(ClusterKey::load(&nodes[0].key_file)?, nodes.to_vec());
    let (mut explain_at, mut explained) = (Instant::now() + EXPLAIN_WAIT_AFTER, String::new());
    for node in nodes {
        let mut admin = directory.connect(&node.node_id, &node.address, TIMEOUT)?;
        while let Some(why) = admin.node_status()?.report.why_catching_up() {
            if Instant::now() >= explain_at && why != explained {
                say_meanwhile(format_args!("Waiting until every object has its copies. {why}"));
                (explain_at, explained) = (Instant::now() + EXPLAIN_WAIT_AFTER, why);
            }
            sleep(POLL);
        }
    }
    await_memberships(nodes, |state| !state.is_catching_up)
}

/// Waits until each of the nodes lists them all in a state that passes the test.
fn await_memberships(nodes: &[Entry], test: fn(&MemberState) -> bool) -> Result<(), Error> {
    let directory = Directory::new(ClusterKey::load(&nodes[0].key_file)?, nodes.to_vec());
    let ours: HashSet<&String> = nodes.iter().map(|node| &node.node_id).collect();
    let deadline = Instant::now() + TIMEOUT;
    let await_membership = |node: &Entry| {
        let mut admin = directory.connect(&node.node_id, &node.address, TIMEOUT)?;
        loop {
            let alive = admin.membership()?.into_iter().filter(test);
            match ours.len() - alive.filter(|member_state| ours.contains(&member_state.member.id.to_string())).count() {
                0 => return Ok(()),
                _ if Instant::now() < deadline => sleep(POLL),
                missing => return Err(Error::NotJoined { address: node.address.clone(), missing }),
            }
        }
    };
    in_parallel(nodes, await_membership).into_iter().collect()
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
    fn spawn(options: &NodeOptions) -> Result<Self, Error> {
        let spawn = || {
            let (launcher_socket, stdin) = LauncherSocket::pair()?;
            let mut command = Command::new(std::env::current_exe()?);
            command.args(["node", "--launcher=up"]).args(options.arguments());
            command.stdin(stdin).stdout(Stdio::null()).stderr(Stdio::null());
            Ok(Self { process: command.spawn()?, launcher_socket })
        };
        spawn().map_err(Error::Launch)
    }

    fn await_start(&self) -> Result<Entry, Error> {
        self.launcher_socket.await_report(TIMEOUT).ok_or(Error::NodeSilent)?.map_err(Error::NodeRefused)
    }
}
