//! The errors of finding a node, or of using the folder for one.

use std::io;
use std::path::{Path, PathBuf};

#[derive(Debug, thiserror::Error)]
pub enum DiscoveryError {
    #[error("cannot use {}: {source}. Set TREADLE_HOME, or --dir, to a folder that you can write to", path.display())]
    Unusable { path: PathBuf, source: io::Error },
    #[error("{} is not a folder of yours. Set TREADLE_HOME, or --dir, to one that is", .0.display())]
    NotOurs(PathBuf),
    #[error("anyone can write to {}. Set TREADLE_HOME, or --dir, to a new folder inside it", .0.display())]
    Shared(PathBuf),
    #[error(
        "another user can change {}, and so could replace {}. Choose a folder that only you and root can move, \
         with TREADLE_HOME, --dir or --history-dir",
        spot.display(),
        path.display()
    )]
    Replaceable { path: PathBuf, spot: PathBuf },
    #[error("no cluster is running on this machine. Start one with `treadle up`, or give the address of a node")]
    NoCluster,
    #[error("{0:?} is not an address. Give HOST:PORT, as `treadle up` prints it, or \"auto\"")]
    BadAddress(String),
    #[error(
        "no node of yours is running at {0} on this machine. Check the address with `treadle status`; \
         for a cluster elsewhere, set TREADLE_KEY_FILE to a copy of its key"
    )]
    NoKey(String),
}

pub(super) fn unusable(path: &Path) -> impl Fn(io::Error) -> DiscoveryError + '_ {
    |source| DiscoveryError::Unusable { path: path.to_owned(), source }
}
