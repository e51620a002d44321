//! How the processes of one user find the nodes on their machine.
//!
//! A node leaves an [`Entry`] in the state folder and holds a lock on it for as long as it lives. The kernel drops the
//! lock however the node ends, so a stale entry is never mistaken for a live one, and a paused node is still found.

mod entry;
mod error;
mod folder;

use std::fs::{self, File, TryLockError};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

pub use self::entry::{Entry, split_address};
pub use self::error::DiscoveryError;
use self::error::unusable;
pub use self::folder::{check_private_folder, private_folder};
use crate::trust::user_id;

/// The address that stands for the node that this process descends from, or else for the cluster that was started last on this
/// machine.
pub const AUTO: &str = "auto";
/// Every descendant of a node has that node's folder in this variable.
pub const NODE_FOLDER_VARIABLE: &str = "TREADLE_NODE_DIR";

/// How to reach the node that an address names.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Target {
    pub address: String,
    /// The node's Unix socket, if the node runs on this machine as this user.
    pub socket: Option<PathBuf>,
    pub key_file: PathBuf,
}

/// Holds the lock that marks an entry as live. Dropping the registration removes the entry.
#[derive(Debug)]
pub struct Registration {
    path: PathBuf,
    _lock: File,
}

impl Drop for Registration {
    fn drop(&mut self) {
        // If the removal fails, the entry becomes stale as soon as the lock is released.
        let _ = fs::remove_file(&self.path);
    }
}

/// The state folder. It holds keys, so only its owner may enter it.
#[derive(Clone, Debug)]
pub struct Home(PathBuf);

impl Home {
    /// Opens `$TREADLE_HOME`, or else `/tmp/treadle-$UID`.
    pub fn open() -> Result<Self, DiscoveryError> {
        Self::at(&path_from_env("TREADLE_HOME").unwrap_or_else(|| format!("/tmp/treadle-{}", user_id()).into()))
    }

    pub fn at(path: &Path) -> Result<Self, DiscoveryError> {
        private_folder(path).map(Self)
    }

    pub fn path(&self) -> &Path {
        &self.0
    }

    pub fn register(&self, entry: &Entry) -> Result<Registration, DiscoveryError> {
        let path = self.entry_path(entry);
        let draft = path.with_extension("draft");
        let publish = || {
            let mut file = File::create(&draft)?;
            file.lock()?;
            file.write_all(&serde_json::to_vec_pretty(entry)?)?;
            fs::rename(&draft, &path).map(|()| file)
        };
        let lock = publish().map_err(unusable(&path)).inspect_err(|_| drop(fs::remove_file(&draft)))?;
        Ok(Registration { path, _lock: lock })
    }

    /// Lists the nodes that are running on this machine, the most recently started first.
    pub fn live(&self) -> Result<Vec<Entry>, DiscoveryError> {
        let (mut entries, this_boot) = (self.entries(true)?, crate::boot_id());
        entries.retain(|entry| entry.boot_id.as_ref().zip(this_boot.as_ref()).is_none_or(|(its, ours)| its == ours));
        Ok(entries)
    }

    /// Lists the nodes that ended without cleaning up.
    pub fn stale(&self) -> Result<Vec<Entry>, DiscoveryError> {
        self.entries(false)
    }

    /// Removes a stale entry.
    pub fn forget(&self, entry: &Entry) -> Result<(), DiscoveryError> {
        let path = self.entry_path(entry);
        match fs::remove_file(&path) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => Err(unusable(&path)(error)),
            _ => Ok(()),
        }
    }

    /// Returns the running node that `address` names, if that node is on this machine.
    pub fn find(&self, address: &str) -> Result<Option<Entry>, DiscoveryError> {
        let mut live = self.live()?.into_iter();
        if address == AUTO {
            let own = path_from_env(NODE_FOLDER_VARIABLE);
            return Ok(live.filter(|entry| !entry.embedded).min_by_key(|entry| Some(&entry.folder) != own.as_ref()));
        }
        let (host, port) = split_address(address)?;
        Ok(live.find(|entry| entry.answers_to(host, port)))
    }

    /// Works out how to reach `address`, and with which key. The key is `key_file` if that is given, and otherwise a
    /// local node's own key. For a node elsewhere, the key is `$TREADLE_KEY_FILE`, or else the key of the cluster to
    /// which this machine belongs.
    pub fn locate(&self, address: &str, key_file: Option<&Path>) -> Result<Target, DiscoveryError> {
        let given = key_file.map(Path::to_owned);
        match self.find(address)? {
            Some(entry) => Ok(Target {
                address: entry.address,
                socket: Some(entry.socket),
                key_file: given.unwrap_or(entry.key_file),
            }),
            None if address == AUTO => Err(DiscoveryError::NoCluster),
            None => {
                let key_file = match given.or_else(key_file_from_env) {
                    Some(key_file) => key_file,
                    None => self.find(AUTO)?.ok_or_else(|| DiscoveryError::NoKey(address.to_owned()))?.key_file,
                };
                Ok(Target { address: address.to_owned(), socket: None, key_file })
            }
        }
    }

    fn entry_path(&self, entry: &Entry) -> PathBuf {
        self.0.join(format!("{}.json", entry.node_id))
    }

    fn entries(&self, live: bool) -> Result<Vec<Entry>, DiscoveryError> {
        let paths = fs::read_dir(&self.0).map_err(unusable(&self.0))?.flatten().map(|file| file.path());
        let mut entries: Vec<Entry> = paths
            .filter(|path| path.extension().is_some_and(|extension| extension == "json"))
            .filter_map(|path| File::open(path).ok()) // The node may have left since the folder was listed.
            .filter(|file| matches!(file.try_lock_shared(), Err(TryLockError::WouldBlock)) == live)
            .filter_map(|file| serde_json::from_reader(io::BufReader::new(file)).ok())
            .collect();
        entries.sort_by_key(|entry| std::cmp::Reverse(entry.started));
        Ok(entries)
    }
}

pub fn key_file_from_env() -> Option<PathBuf> {
    path_from_env("TREADLE_KEY_FILE")
}

fn path_from_env(name: &str) -> Option<PathBuf> {
    std::env::var_os(name).filter(|value| !value.is_empty()).map(PathBuf::from)
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, SystemTime};

    use super::*;
    use crate::{host_name, pid_namespace};

    fn entry(nth: u16, host: &str, listen: &str) -> Entry {
        Entry {
            node_id: format!("{nth:016x}"),
            pid: 1,
            pid_namespace: pid_namespace(),
            pid_started: None,
            boot_id: crate::boot_id(),
            address: format!("{host}:{nth}"),
            listen: listen.parse().unwrap(),
            folder: "folder".into(),
            spill_folders: Vec::new(),
            socket: "socket".into(),
            key_file: "key".into(),
            embedded: false,
            started: SystemTime::UNIX_EPOCH + Duration::from_secs(nth.into()),
        }
    }

    #[test]
    fn a_node_answers_only_to_names_that_lead_to_it() {
        let everywhere = entry(1, "loom", "0.0.0.0");
        for host in ["loom", "localhost", "127.0.0.1", &host_name()] {
            assert!(everywhere.answers_to(host, 1), "{host}");
        }
        assert!(!everywhere.answers_to("loom", 2));
        assert!(!everywhere.answers_to("192.0.2.1", 1));
        assert!(!entry(1, "127.0.0.2", "127.0.0.2").answers_to("127.0.0.3", 1));
    }

    #[test]
    fn auto_is_the_latest_node_that_is_not_embedded() {
        let folder = tempfile::tempdir().unwrap();
        let home = Home::at(folder.path()).unwrap();
        let [old, new, last] = [1, 2, 3].map(|nth| entry(nth, "127.0.0.1", "127.0.0.1"));
        let held = [old, new.clone(), Entry { embedded: true, ..last }].map(|entry| home.register(&entry).unwrap());
        assert_eq!(home.find(AUTO).unwrap(), Some(new));
        drop(held);
        assert!(matches!(home.locate(AUTO, None), Err(DiscoveryError::NoCluster)));
    }

    #[test]
    fn an_entry_that_nobody_holds_is_stale() {
        let folder = tempfile::tempdir().unwrap();
        let home = Home::at(folder.path()).unwrap();
        let killed = entry(1, "127.0.0.1", "127.0.0.1");
        fs::write(home.entry_path(&killed), serde_json::to_vec(&killed).unwrap()).unwrap();
        assert_eq!(home.find(&killed.address).unwrap(), None);
        assert_eq!(home.stale().unwrap(), std::slice::from_ref(&killed));
        home.forget(&killed).unwrap();
        assert_eq!(home.stale().unwrap(), []);
    }
}
