//! A node's folder, which holds its socket, its copy of the key, its logs and its spill files. If the user chose
//! that folder, the key is in a second one, inside the state folder.

use std::fs::{self, File, TryLockError};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use std::{io, thread};

use rustix::io::Errno;
use treadle_net::discovery::{DiscoveryError, Home, private_folder};
use treadle_node::daemon::CODE;
use treadle_node::logs::Log;

use super::Error;

pub const SOCKET: &str = "node.sock";
pub const KEY: &str = "node.key";
pub const SPILL: &str = "spill";
/// The subfolder for the files of submitted jobs, which is emptied without asking.
pub const SUBMITTED: &str = "treadle-submitted";
/// The default subfolder for the job history. It stays in a folder that the user chose, for the next node to read.
pub const HISTORY: &str = "job-history";

/// Every process that a node starts has the node's folder in this environment variable, so that `treadle down` can find
/// leftover processes.
pub const MARK: &str = treadle_net::discovery::NODE_FOLDER_VARIABLE;

const FAULTS_OF_A_DISK: [Errno; 9] = [
    Errno::IO,
    Errno::NOSPC,
    Errno::DQUOT,
    Errno::ROFS,
    Errno::UCLEAN,
    Errno::STALE,
    Errno::NXIO,
    Errno::NODEV,
    Errno::NOTCONN,
];
const PREFIX: &str = "node-";
const KEEP_REMOVING_FOR: Duration = Duration::from_secs(10);
const PAUSE: Duration = Duration::from_millis(20);

/// An exclusive lock on a folder, held by its node or by the command that cleans up after the node. Dropping the lock
/// removes the node's files.
#[derive(Debug)]
pub struct Folder {
    path: PathBuf,
    /// If this is false, the user chose the folder and may keep other files in it.
    made_by_us: bool,
    /// The logs begin with those of a node that was killed, and no node has started here since.
    keeps_logs: bool,
    /// Only a node with a launcher writes [`Log::Output`]. In any other's folder, a file of that name is the user's.
    has_output_log: bool,
    /// The folder is on one of the node's further disks, and all but [`SPILL`] in it is the user's.
    has_only_spills: bool,
    _lock: File,
}

impl Folder {
    /// Locks the folder `chosen`, and creates it if necessary. Without `chosen`, creates a new folder in `home`.
    pub fn create(home: &Home, chosen: Option<&Path>) -> Result<Self, Error> {
        let fresh = home.path().join(format!("{PREFIX}{:012x}", u64::from_ne_bytes(treadle_net::random()) >> 16));
        let path = private_folder(chosen.unwrap_or(&fresh))?;
        let mut folder = Self::claim(home, &path).map_err(Error::file(&path))?.ok_or(Error::FolderInUse(path))?;
        let has_logs = folder.logs().any(|file| file.exists());
        folder.keeps_logs = has_logs;
        // An earlier node may have lost power before the code that it unpacked had reached the disk.
        for code in [CODE, SUBMITTED].map(|name| folder.path.join(name)).iter().filter(|path| path.exists()) {
            remove_leftovers(code).map_err(Error::file(code))?;
        }
        Ok(folder)
    }

    /// Locks a folder that is to have nothing but spill files, and creates it if necessary. Returns `None` if its disk is dead,
    /// read-only or full, since a node can do without any of its further disks.
    pub fn for_spills(home: &Home, chosen: &Path) -> Result<Option<Self>, Error> {
        match Self::emptied_for_spills(home, chosen) {
            Err(Error::File { cause, .. } | Error::Discovery(DiscoveryError::Unusable { source: cause, .. }))
                if Errno::from_io_error(&cause).is_some_and(|errno| FAULTS_OF_A_DISK.contains(&errno)) =>
            {
                tell!("warning: cannot spill to {}: {cause}. Mend its disk, and restart the node", chosen.display());
                Ok(None)
            }
            outcome => outcome.map(Some),
        }
    }

    fn emptied_for_spills(home: &Home, chosen: &Path) -> Result<Self, Error> {
        let path = private_folder(chosen)?;
        let spill = path.join(SPILL);
        let folder = Self::claim_spills(home, &path).map_err(Error::file(&path))?.ok_or(Error::FolderInUse(path))?;
        remove_leftovers(&spill).and_then(|()| fs::create_dir(&spill)).map_err(Error::file(&spill))?;
        Ok(folder)
    }

    pub fn claim_spills(home: &Home, path: &Path) -> io::Result<Option<Self>> {
        let mut folder = Self::claim(home, path)?;
        folder.iter_mut().for_each(|folder| folder.has_only_spills = true);
        Ok(folder)
    }

    /// Locks an existing folder, or returns `None` if another process has the lock.
    pub fn claim(home: &Home, path: &Path) -> io::Result<Option<Self>> {
        let lock = File::open(path)?;
        match lock.try_lock() {
            Ok(()) => Ok(Some(Self {
                path: path.to_owned(),
                made_by_us: is_made_by_us(home, path),
                keeps_logs: false,
                has_output_log: false,
                has_only_spills: false,
                _lock: lock,
            })),
            Err(TryLockError::WouldBlock) => Ok(None),
            Err(TryLockError::Error(error)) => Err(error),
        }
    }

    /// Lists every node folder in `home`, including those of nodes that were killed before they had written a discovery
    /// entry.
    pub fn all_in(home: &Home) -> Result<Vec<PathBuf>, Error> {
        let paths = fs::read_dir(home.path()).map_err(Error::file(home.path()))?.flatten().map(|file| file.path());
        Ok(paths.filter(|path| is_made_by_us(home, path)).collect())
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    pub fn note_node_started(&mut self) {
        self.keeps_logs = false;
    }

    pub fn note_output_captured(&mut self) {
        self.has_output_log = true;
    }

    fn logs(&self) -> impl Iterator<Item = PathBuf> {
        Log::ALL
            .into_iter()
            .filter(|&log| log == Log::Events || self.has_output_log)
            .flat_map(|log| log.files(&self.path))
    }
}

impl Drop for Folder {
    fn drop(&mut self) {
        let logs = self.logs().filter(|_| !self.keeps_logs);
        let files = logs.chain([self.path.join(SOCKET)]).filter(|_| !self.has_only_spills);
        let files: Vec<_> = files.map(fs::remove_file).collect();
        let rest = if self.made_by_us {
            vec![self.path.clone()]
        } else if self.has_only_spills {
            vec![self.path.join(SPILL)]
        } else {
            [SPILL, CODE, SUBMITTED].map(|name| self.path.join(name)).into()
        };
        for error in files.into_iter().chain(rest.iter().map(fs::remove_dir_all)).filter_map(Result::err) {
            if error.kind() != io::ErrorKind::NotFound {
                tell!("warning: cannot clear {}: {error}", self.path.display());
            }
        }
    }
}

/// The processes of a node that has just been killed may still be unpacking files in the folder, or removing them.
fn remove_leftovers(folder: &Path) -> io::Result<()> {
    let give_up = Instant::now() + KEEP_REMOVING_FOR;
    loop {
        match fs::remove_dir_all(folder) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
            Err(error) if error.kind() == io::ErrorKind::DirectoryNotEmpty && Instant::now() < give_up => {
                thread::sleep(PAUSE)
            }
            outcome => return outcome,
        }
    }
}

fn is_made_by_us(home: &Home, path: &Path) -> bool {
    let suffix = path.file_name().and_then(|name| name.to_str()?.strip_prefix(PREFIX));
    let is_random = |suffix: &str| suffix.len() == 12 && suffix.bytes().all(|byte| byte.is_ascii_hexdigit());
    path.parent() == Some(home.path()) && suffix.is_some_and(is_random)
}
