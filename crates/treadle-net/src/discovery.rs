//! How the processes of one user find the nodes on their machine.
//!
//! A node leaves an [`Entry`] in the state folder and holds a lock on it for as long as it lives. The kernel drops the
//! lock however the node ends, so a stale entry is never mistaken for a live one, and a paused node is still found.

use std::fs::{self, DirBuilder, File, TryLockError};
use std::io::{self, Write};
use std::net::IpAddr;
use std::os::unix::fs::{DirBuilderExt, MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use serde::{Deserialize, Serialize};

/// Stands for the cluster that was started last on this machine.
pub const AUTO: &str = "auto";

#[derive(Debug, thiserror::Error)]
pub enum DiscoveryError {
    #[error("cannot use {}: {source}. Set TREADLE_HOME, or --dir, to a folder that you can write to", path.display())]
    Unusable { path: PathBuf, source: io::Error },
    #[error("{} is not a folder of yours. Set TREADLE_HOME, or --dir, to one that is", .0.display())]
    NotOurs(PathBuf),
    #[error("anyone can write to {}. Set TREADLE_HOME, or --dir, to a new folder inside it", .0.display())]
    Shared(PathBuf),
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

/// What another process needs in order to reach a node, or to clean up after it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    /// In hexadecimal.
    pub node_id: String,
    pub pid: u32,
    /// `pid` means nothing outside this namespace: see [`pid_namespace`].
    pub pid_namespace: u64,
    /// The advertised `HOST:PORT`.
    pub address: String,
    pub listen: IpAddr,
    pub folder: PathBuf,
    pub socket: PathBuf,
    pub key_file: PathBuf,
    /// Belongs to the one driver that started it, so "auto" never picks it.
    pub embedded: bool,
    pub started: SystemTime,
}

impl Entry {
    /// Whether its process can be signalled from here.
    pub fn is_visible(&self) -> bool {
        self.pid_namespace == pid_namespace()
    }

    fn answers_to(&self, host: &str, port: u16) -> bool {
        let Ok((advertised, own_port)) = split_address(&self.address) else { return false };
        let on_loopback = self.listen.is_loopback() || self.listen.is_unspecified();
        let by_name = host == "localhost" || host.eq_ignore_ascii_case(&host_name());
        let by_number = |ip: IpAddr| ip == self.listen || ip.is_loopback() && self.listen.is_unspecified();
        port == own_port
            && (host.eq_ignore_ascii_case(advertised) || by_name && on_loopback || host.parse().is_ok_and(by_number))
    }
}

/// How to reach the node that an address names.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Target {
    pub address: String,
    /// Its Unix socket, if it runs on this machine as this user.
    pub socket: Option<PathBuf>,
    pub key_file: PathBuf,
}

/// Keeps an entry live. Dropping it removes the entry.
#[derive(Debug)]
pub struct Registration {
    path: PathBuf,
    _lock: File,
}

impl Drop for Registration {
    fn drop(&mut self) {
        // If this fails, the entry is stale as soon as the lock goes.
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

    /// The nodes that are running, latest first.
    pub fn live(&self) -> Result<Vec<Entry>, DiscoveryError> {
        self.entries(true)
    }

    /// The nodes that ended without cleaning up.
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

    /// The running node that `address` names, if it is on this machine.
    pub fn find(&self, address: &str) -> Result<Option<Entry>, DiscoveryError> {
        let mut live = self.live()?.into_iter();
        if address == AUTO {
            return Ok(live.find(|entry| !entry.embedded));
        }
        let (host, port) = split_address(address)?;
        Ok(live.find(|entry| entry.answers_to(host, port)))
    }

    /// The key is `key_file` if given, and a local node's own otherwise. For a node elsewhere it is
    /// `$TREADLE_KEY_FILE`, or else that of the cluster to which this machine belongs.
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
            .filter_map(|path| File::open(path).ok()) // Its node may have left since the listing.
            .filter(|file| matches!(file.try_lock_shared(), Err(TryLockError::WouldBlock)) == live)
            .filter_map(|file| serde_json::from_reader(io::BufReader::new(file)).ok())
            .collect();
        entries.sort_by_key(|entry| std::cmp::Reverse(entry.started));
        Ok(entries)
    }
}

/// Makes the folder if need be, closes it to other users, and returns its absolute path.
pub fn private_folder(path: &Path) -> Result<PathBuf, DiscoveryError> {
    DirBuilder::new().recursive(true).mode(0o700).create(path).map_err(unusable(path))?;
    // Anyone can plant a folder or a link in /tmp, so both the name and what it leads to must be ours.
    let (name, folder) = (path.symlink_metadata().map_err(unusable(path))?, path.metadata().map_err(unusable(path))?);
    if name.uid() != user_id() || folder.uid() != user_id() {
        return Err(DiscoveryError::NotOurs(path.to_owned()));
    }
    // Others may have left something in it for us to run, or may need it, as they do /tmp.
    if folder.mode() & libc::S_IWOTH != 0 {
        return Err(DiscoveryError::Shared(path.to_owned()));
    }
    fs::set_permissions(path, fs::Permissions::from_mode(0o700)).map_err(unusable(path))?;
    std::path::absolute(path).map_err(unusable(path))
}

/// Splits `HOST:PORT`, taking the brackets off an IPv6 host.
pub fn split_address(address: &str) -> Result<(&str, u16), DiscoveryError> {
    let parts = address.rsplit_once(':').and_then(|(host, port)| {
        let host = host.trim_start_matches('[').trim_end_matches(']');
        Some((host, port.parse().ok()?)).filter(|_| !host.is_empty() && !host.contains('/'))
    });
    parts.ok_or_else(|| DiscoveryError::BadAddress(address.to_owned()))
}

pub fn key_file_from_env() -> Option<PathBuf> {
    path_from_env("TREADLE_KEY_FILE")
}

pub fn host_name() -> String {
    rustix::system::uname().nodename().to_string_lossy().into_owned()
}

/// Names the namespace in which this process counts process ids. Containers may share a state folder.
pub fn pid_namespace() -> u64 {
    fs::metadata("/proc/self/ns/pid").map_or(0, |namespace| namespace.ino())
}

fn user_id() -> u32 {
    rustix::process::geteuid().as_raw()
}

fn path_from_env(name: &str) -> Option<PathBuf> {
    std::env::var_os(name).filter(|value| !value.is_empty()).map(PathBuf::from)
}

fn unusable(path: &Path) -> impl Fn(io::Error) -> DiscoveryError + '_ {
    |source| DiscoveryError::Unusable { path: path.to_owned(), source }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    fn entry(nth: u16, host: &str, listen: &str) -> Entry {
        Entry {
            node_id: format!("{nth:016x}"),
            pid: 1,
            pid_namespace: pid_namespace(),
            address: format!("{host}:{nth}"),
            listen: listen.parse().unwrap(),
            folder: "folder".into(),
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
