//! The daemon's configuration, and the errors that can keep it from starting.

use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use treadle_core::protocol::labels::Labels;
use treadle_core::protocol::resources::Resources;

/// The caller that starts the daemon provides the folders for its files, and clears them afterwards.
#[derive(Clone, Debug)]
pub struct Config {
    /// The address for both links (TCP) and heartbeats (UDP). Port 0 picks a free port.
    pub listen: SocketAddr,
    /// The port for metrics and the dashboard, which are served on the same IP address as `listen`.
    pub http_port: u16,
    /// The name or address by which other nodes reach this one.
    pub advertise: String,
    /// The `HOST:PORT` of nodes of the cluster to join. One node that answers is enough. An empty list starts a new
    /// cluster.
    pub join: Vec<String>,
    /// Workers read the key file too, so the file must exist for as long as the node runs.
    pub key_file: PathBuf,
    pub resources: Resources,
    pub labels: Labels,
    pub store_bytes: u64,
    /// How much of the store's memory the node obtains in advance, and keeps while it is idle.
    pub warm_bytes: u64,
    /// The most memory that the workers may use together. The limits of the machine and its control groups always apply.
    pub worker_memory_bytes: Option<u64>,
    /// The node has left within this time of SIGTERM, whatever it still holds.
    pub drain_deadline: Option<Duration>,
    /// The path at which the daemon creates its Unix socket.
    pub socket: PathBuf,
    /// The folders for spill files, of which there is at least one. The daemon deletes their contents at start.
    pub spill: Vec<PathBuf>,
    /// The most that the spill files may take up together. They always leave a reserve of their disk free.
    pub spill_limit_bytes: Option<u64>,
    /// The folder from which the daemon serves requests for its logs.
    pub logs: PathBuf,
    /// The folder in which the daemon saves the job history, if it saves it at all. The daemon creates this folder when
    /// it first has a job to record.
    pub history: Option<PathBuf>,
    /// That folder was chosen to outlive the node. One inside the node's own folder may be a container's scratch space.
    pub is_history_lasting: bool,
    /// The folder in which each submitted job gets a subfolder for its files.
    pub submitted: PathBuf,
    pub python: PathBuf,
    /// The version of `python`, if the launcher knows it. To ask costs a third as much as the rest of a node's start.
    pub python_version: Option<(u8, u8)>,
    /// Variables to add to the environment of workers and submitted commands.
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
    #[error(
        "cannot join: the node at {0} listens only on loopback, so other machines could not reach it. \
         Start that node with --listen and an address of its machine's network"
    )]
    HiddenOnLoopback(String),
    #[error(
        "cannot join: the name of this node's zone has the same hash as that of the zone {0:?}. Rename one of them"
    )]
    ZonesCollide(String),
    #[error(
        "cannot join: another node of the cluster is running at {0}, which this node advertises too. \
         Give this machine a name of its own, or give --advertise its address"
    )]
    AddressTaken(String),
    #[error(
        "cannot join: another node of the cluster advertises {0} too, and the cluster does not reach this node there. If this \
         machine replaces that one, wait until the name leads here. Otherwise give it a name of its own"
    )]
    AddressMayBeTaken(String),
    #[error("the node was told to stop before it had joined")]
    Stopped,
    #[error(
        "the cluster has declared this node dead, because of `treadle forget` or because another node answered at its \
         address. Start it again, with a name of its own if such a node is still running"
    )]
    DeclaredDead,
    #[error("cannot start the node: {0}")]
    System(#[from] io::Error),
}
