//! Putting questions to the nodes of a running cluster.

use std::collections::HashMap;
use std::path::PathBuf;
use std::time::Duration;

use treadle_core::member::{Listing, Member};
use treadle_core::node::Report;
use treadle_net::discovery::{AUTO, Entry, Home};
use treadle_net::{ClusterKey, Connection, Hello};
use treadle_node::daemon::admin::{Reply, Request};

use super::Error;

pub const PATIENCE: Duration = Duration::from_secs(10);

/// Which cluster a command is about.
#[derive(Debug, clap::Args)]
pub struct ClusterOptions {
    /// Any node of the cluster, or "auto" for the latest on this machine
    #[arg(long, value_name = "HOST:PORT", env = "TREADLE_ADDRESS", default_value = AUTO)]
    pub address: String,
    /// The key of a cluster that is not on this machine [default: TREADLE_KEY_FILE]
    #[arg(long, value_name = "FILE")]
    pub key_file: Option<PathBuf>,
}

impl ClusterOptions {
    pub fn connect(&self, address: &str) -> Result<Admin, Error> {
        let connection = treadle_net::connect(address, self.key_file.as_deref(), Hello::Admin, PATIENCE)
            .map(|(connection, _)| connection);
        Admin::new(address, connection, PATIENCE)
    }

    pub fn directory(&self) -> Result<Directory, Error> {
        let home = Home::open()?;
        let key = ClusterKey::load(&home.locate(&self.address, self.key_file.as_deref())?.key_file)?;
        Ok(Directory::new(key, home.live()?))
    }
}

/// Reaches many nodes of one cluster, without searching the state folder for each.
#[derive(Debug)]
pub struct Directory {
    key: ClusterKey,
    sockets: HashMap<String, PathBuf>,
}

impl Directory {
    pub fn new(key: ClusterKey, local: Vec<Entry>) -> Self {
        Self { key, sockets: local.into_iter().map(|entry| (entry.node_id, entry.socket)).collect() }
    }

    pub fn connect(&self, node_id: &str, address: &str, patience: Duration) -> Result<Admin, Error> {
        let connection = match self.sockets.get(node_id) {
            Some(socket) => treadle_net::connect_unix(socket, &self.key, Hello::Admin, patience),
            None => treadle_net::connect_tls(address, &self.key, Hello::Admin, patience),
        };
        Admin::new(address, connection, patience)
    }
}

/// A link to one node.
#[derive(Debug)]
pub struct Admin {
    connection: Connection,
    patience: Duration,
}

impl Admin {
    fn new(address: &str, connection: treadle_net::Result<Connection>, patience: Duration) -> Result<Self, Error> {
        use treadle_net::Error::{Discovery, KeyFile, Unreachable};
        match connection {
            Ok(connection) => Ok(Self { connection, patience }),
            Err(cause @ (Discovery(_) | KeyFile { .. } | Unreachable { .. })) => Err(cause.into()),
            Err(cause) => Err(Error::Ask { address: address.to_owned(), cause }),
        }
    }

    pub fn member(&self) -> &Member {
        &self.connection.welcome.member
    }

    pub fn roster(&mut self) -> Result<Vec<Listing>, Error> {
        let Reply::Roster(roster) = self.ask(Request::Roster)? else { return Err(self.wrong_reply()) };
        Ok(roster)
    }

    pub fn report(&mut self) -> Result<Report, Error> {
        let Reply::Report(report) = self.ask(Request::Report)? else { return Err(self.wrong_reply()) };
        Ok(*report)
    }

    pub fn drain(&mut self) -> Result<(), Error> {
        let Reply::Accepted = self.ask(Request::Drain)? else { return Err(self.wrong_reply()) };
        Ok(())
    }

    fn ask(&mut self, request: Request) -> Result<Reply, Error> {
        let reply = self.connection.request(&request, self.patience);
        reply.map_err(|cause| Error::Ask { address: self.member().address(), cause })
    }

    fn wrong_reply(&self) -> Error {
        Error::WrongReply(self.member().address())
    }
}

/// Maps `items` in order, on enough threads that a few slow nodes do not hold up the rest.
pub fn in_parallel<T: Sync, R: Send>(items: &[T], each: impl Fn(&T) -> R + Sync) -> Vec<R> {
    const THREADS: usize = 64;
    std::thread::scope(|scope| {
        let chunks = items.chunks(items.len().div_ceil(THREADS).max(1));
        let threads: Vec<_> = chunks.map(|chunk| scope.spawn(|| chunk.iter().map(&each).collect::<Vec<_>>())).collect();
        threads.into_iter().flat_map(|thread| thread.join().expect("asking a node does not panic")).collect()
    })
}
