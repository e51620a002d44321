//! The errors of a link between two processes. Each message says what the user can do about it.

use std::io;
use std::path::PathBuf;

use treadle_core::protocol::wire;

use crate::discovery::DiscoveryError;
use crate::version::Version;

pub type Result<T, E = Error> = std::result::Result<T, E>;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("cannot reach a node at {address}: {cause}. Check the address, or start a cluster with `treadle up`")]
    Unreachable { address: String, cause: io::Error },
    #[error(transparent)]
    Discovery(#[from] DiscoveryError),
    #[error("cannot use the key file {path}: {cause}")]
    KeyFile { path: PathBuf, cause: io::Error },
    #[error("that node needs its cluster's key. Copy the key file to this machine, and set TREADLE_KEY_FILE to it")]
    MissingKey,
    #[error("the other side has a different cluster key. Use the key file that the cluster was started with")]
    WrongKey,
    #[error("the other side is {theirs}, but this side is {}. Install the same version everywhere", Version::OURS)]
    WrongVersion { theirs: Version },
    #[error("the other side is not Treadle. Check the address and port")]
    NotTreadle,
    #[error("the other side belongs to user {uid}. Connect over TCP with the cluster key instead")]
    WrongUser { uid: u32 },
    #[error("the other side did not answer in time")]
    TimedOut,
    #[error("the other side closed the link")]
    Closed,
    #[error("this process can open no more files. Raise its limit with `ulimit -n`")]
    NoDescriptors,
    #[error("bad frame: {0}")]
    BadFrame(&'static str),
    #[error(transparent)]
    Malformed(#[from] wire::Malformed),
    #[error(transparent)]
    Tls(#[from] rustls::Error),
    #[error(transparent)]
    Io(io::Error),
}

impl Error {
    /// Whether a machine answered that nothing listens at the address.
    pub fn is_refused(&self) -> bool {
        matches!(self, Self::Unreachable { cause, .. } if cause.kind() == io::ErrorKind::ConnectionRefused)
    }

    /// Whether a pause or a partition could have caused this.
    pub fn may_pass(&self) -> bool {
        matches!(self, Self::Unreachable { .. } | Self::TimedOut | Self::Closed | Self::Io(_)) && !self.is_refused()
    }

    /// Whether the other side answered, but will never accept this process.
    pub fn is_mismatch(&self) -> bool {
        matches!(self, Self::WrongKey | Self::WrongVersion { .. } | Self::NotTreadle | Self::WrongUser { .. })
    }
}

impl From<io::Error> for Error {
    fn from(error: io::Error) -> Self {
        use io::ErrorKind::*;
        match error.kind() {
            UnexpectedEof | ConnectionReset | BrokenPipe => Self::Closed,
            TimedOut | WouldBlock => Self::TimedOut,
            _ => Self::Io(error),
        }
    }
}

impl From<rustix::io::Errno> for Error {
    fn from(errno: rustix::io::Errno) -> Self {
        io::Error::from(errno).into()
    }
}
