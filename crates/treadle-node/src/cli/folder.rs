//! A node's folder, which holds its socket, its copy of the key, its logs and its spill files. If the user chose
//! that folder, the key is in a second one, inside the state folder.

use std::fs::{self, File, TryLockError};
use std::io;
use std::path::{Path, PathBuf};

use rustix::io::Errno;
use treadle_net::discovery::{DiscoveryError, Home, private_folder};
use treadle_net::kept_files::{self, NODE_FOLDER_PREFIX};
use treadle_node::daemon::job_folders::{self, remove_patiently};
use treadle_node::logs::Log;

use super::Error;

pub const SOCKET: &str = "node.sock";
pub const KEY: &str = "node.key";
pub const SPILL: &str = "spill";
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
        let fresh =
            home.path().join(format!("{NODE_FOLDER_PREFIX}{:012x}", u64::from_ne_bytes(treadle_net::random()) >> 16));
        let path = private_folder(chosen.unwrap_or(&fresh))?;
        let mut folder = Self::claim(home, &path).map_err(Error::file(&path))?.ok_or(Error::FolderInUse(path))?;
        let has_logs = folder.logs().any(|file| file.exists());
        folder.keeps_logs = has_logs;
        // An earlier node may have lost power before the code that it unpacked had reached the disk.
        folder.clear_jobs_folders().map_err(Error::file(&folder.path))?;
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
        remove_patiently(&spill).and_then(|()| fs::create_dir(&spill)).map_err(Error::file(&spill))?;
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

    fn clear_jobs_folders(&self) -> io::Result<()> {
        job_folders::clear_all(&self.path).map(|kept| kept.iter().for_each(|it| tell_of_kept(&it.folder)))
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
        let mut outcomes = Vec::new();
        if !self.has_only_spills {
            outcomes.push(self.clear_jobs_folders());
            let logs = self.logs().filter(|_| !self.keeps_logs);
            outcomes.extend(logs.chain([self.path.join(SOCKET)]).map(fs::remove_file));
        }
        outcomes.push(fs::remove_dir_all(self.path.join(SPILL)));
        if self.made_by_us {
            outcomes.push(fs::remove_dir_all(self.path.join(HISTORY)));
            let logs = Log::ALL.into_iter().flat_map(|log| log.files(&self.path));
            outcomes.extend(logs.chain([self.path.join(KEY)]).map(fs::remove_file));
            // Anything else is a job's, which has written far above its copy.
            match fs::remove_dir(&self.path) {
                Err(error) if error.kind() == io::ErrorKind::DirectoryNotEmpty => {
                    kept_files::set_aside(&self.path, &self.path, "node").iter().for_each(|it| tell_of_kept(it));
                }
                outcome => outcomes.push(outcome),
            }
        }
        for error in outcomes.into_iter().filter_map(Result::err) {
            if error.kind() != io::ErrorKind::NotFound {
                tell!("warning: cannot clear {}: {error}", self.path.display());
            }
        }
    }
}

fn tell_of_kept(folder: &Path) {
    tell!("warning: files that a job wrote are kept in {}. Delete them once you do not need them", folder.display());
}

fn is_made_by_us(home: &Home, path: &Path) -> bool {
    path.parent() == Some(home.path()) && kept_files::has_generated_name(path)
}
