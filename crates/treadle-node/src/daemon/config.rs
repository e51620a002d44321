//! What a daemon is told, and why it may fail to start.

use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;

use treadle_core::protocol::resources::Resources;

/// Whoever starts the daemon provides the folder for its files, and clears it afterwards.
#[derive(Clone, Debug)]
pub struct Config {
    /// For TCP and UDP alike. Port 0 picks a free one.
    pub listen: SocketAddr,
    /// For metrics and the dashboard, on the same address.
    pub http_port: u16,
    /// The name or address by which other nodes reach this one.
    pub advertise: String,
    /// Nodes of the cluster to join, as `HOST:PORT`. One that answers is enough. With none, this is a new cluster.
    pub join: Vec<String>,
    /// Workers read it too, so it must stay for as long as the node runs.
    pub key_file: PathBuf,
    pub resources: Resources,
    pub store_bytes: u64,
    /// Where to make the Unix socket.
    pub socket: PathBuf,
    /// A folder for spill files. Whatever is in it is deleted.
    pub spill: PathBuf,
    /// The folder of the logs that it may be asked for.
    pub logs: PathBuf,
    pub python: PathBuf,
    /// Added to the workers' environment.
    pub environment: Vec<(String, PathBuf)>,
}

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("{0} is already in use. Choose another port with --port or --http-port, or stop what is using it")]
    PortInUse(SocketAddr),
    #[error("cannot listen on {address}: {cause}. Give --listen an address of this machine")]
    Listen { address: SocketAddr, cause: io::Error },
    #[error("cannot use {path}: {cause}. Choose another folder with --dir")]
    File { path: PathBuf, cause: io::Error },
    #[error(transparent)]
    Key(treadle_net::Error),
    #[error("cannot join {address}: {cause}")]
    Join { address: String, cause: treadle_net::Error },
    #[error("the node was told to stop before it had joined")]
    Stopped,
    #[error("cannot start the node: {0}")]
    System(#[from] io::Error),
}
