//! The errors of the command line. Each message says what the user can do about it.

use std::io;
use std::path::{Path, PathBuf};

use bytesize::ByteSize;
use treadle_net::discovery::DiscoveryError;
use treadle_node::daemon;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Discovery(#[from] DiscoveryError),
    #[error(transparent)]
    Net(#[from] treadle_net::Error),
    #[error(transparent)]
    Daemon(#[from] daemon::Error),
    #[error("cannot use {path}: {cause}")]
    File { path: PathBuf, cause: io::Error },
    #[error("another node is using {0}. Stop it, or give this one a different --dir")]
    FolderInUse(PathBuf),
    #[error("{0} is too long a path to hold a Unix socket. Choose a shorter TREADLE_HOME or --dir")]
    FolderTooLong(PathBuf),
    #[error("cannot find the program {0}. Give --python a Python that has Treadle installed")]
    NoPython(PathBuf),
    #[error("{nodes} ports from {first} would pass 65535. Choose a lower --port or --http-port")]
    TooFewPorts { first: u16, nodes: u16 },
    #[error("cannot launch a node: {0}. Try fewer nodes, or raise the limits on processes and files (ulimit -a)")]
    Launch(io::Error),
    /// A launched node failed to start, and sent this message.
    #[error("{0}")]
    NodeRefused(String),
    #[error("the launcher has been told why")]
    Reported,
    #[error("a node ended, or hung, as it started. Run `treadle node` with the same options to see why")]
    NodeSilent,
    #[error(
        "the node at {address} still lacks {missing} of the others. Check that they can reach each other by the name \
         in --advertise, over both TCP and UDP"
    )]
    NotJoined { address: String, missing: usize },
    #[error("cannot ask the node at {address}: {cause}")]
    Ask { address: String, cause: treadle_net::Error },
    #[error("the node at {0} gave an answer that does not fit the question. Install the same Treadle everywhere")]
    WrongReply(String),
    #[error("the cluster has no node {0}. `treadle status` lists those that it has")]
    NoSuchNode(String),
    #[error(
        "the node at {address} cannot move the last {bytes} of its copies. It goes on draining, and will leave once \
         other nodes have taken them. Add a node, or check in `treadle status` that the others answer and have room"
    )]
    StillDraining { address: String, bytes: ByteSize },
    #[error(
        "lost touch with the node at {address} before it had finished draining: {cause}. Stop no other node until \
         `treadle status` shows that no object is short of a copy"
    )]
    DrainUnconfirmed { address: String, cause: treadle_net::Error },
    #[error("the node at {address} has left, and {lost} went with it. Jobs that need those will get errors")]
    LostInDrain { address: String, lost: String },
    #[error("the node at {address} cannot read its log: {cause}")]
    Log { address: String, cause: String },
    #[error("the cluster has no job {0}. `treadle jobs` lists those that it has")]
    NoSuchJob(String),
    #[error("{count} jobs are called {name}. Give the id of one, as `treadle jobs` lists it")]
    SeveralJobs { name: String, count: usize },
    #[error("some nodes have not yet heard that job {0} is stopped. They will when the others can reach them")]
    StillStopping(String),
    #[error("process {0} survived SIGKILL. It may be stuck on a disk; run `treadle down` again once it has gone")]
    Unkillable(u32),
    #[error("cannot write to standard output: {0}")]
    Output(io::Error),
}

impl Error {
    pub fn file(path: &Path) -> impl Fn(io::Error) -> Self + '_ {
        |cause| Self::File { path: path.to_owned(), cause }
    }
}
