//! The file that a node writes about itself in the state folder, and the rules for which addresses refer to that node.

use std::net::IpAddr;
use std::path::PathBuf;
use std::time::SystemTime;

use serde::{Deserialize, Serialize};

use super::DiscoveryError;
use crate::{host_name, pid_namespace};

/// What another process needs in order to reach a node, or to clean up after it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    /// The node's id, in hexadecimal.
    pub node_id: String,
    pub pid: u32,
    /// The PID namespace in which `pid` is valid. See [`pid_namespace`].
    pub pid_namespace: u64,
    /// When the process started, in clock ticks since the boot. The kernel reuses pids.
    #[serde(default)]
    pub pid_started: Option<u64>,
    /// The kernel on which the node runs, since the state folder may be on a file system that several machines share.
    #[serde(default)]
    pub boot_id: Option<String>,
    /// The advertised `HOST:PORT`.
    pub address: String,
    pub listen: IpAddr,
    pub folder: PathBuf,
    /// The further folders in which the node has spill files.
    #[serde(default)]
    pub spill_folders: Vec<PathBuf>,
    pub socket: PathBuf,
    pub key_file: PathBuf,
    /// Whether the node belongs to the one driver that started it. The address "auto" never picks such a node.
    pub embedded: bool,
    pub started: SystemTime,
}

impl Entry {
    /// Whether the node's process can be signalled from this PID namespace.
    pub fn is_visible(&self) -> bool {
        self.pid_namespace == pid_namespace()
    }

    pub(super) fn answers_to(&self, host: &str, port: u16) -> bool {
        let Ok((advertised, own_port)) = split_address(&self.address) else { return false };
        let on_loopback = self.listen.is_loopback() || self.listen.is_unspecified();
        let by_name = host == "localhost" || host.eq_ignore_ascii_case(&host_name());
        let by_number = |ip: IpAddr| ip == self.listen || ip.is_loopback() && self.listen.is_unspecified();
        port == own_port
            && (host.eq_ignore_ascii_case(advertised) || by_name && on_loopback || host.parse().is_ok_and(by_number))
    }
}

/// Splits `HOST:PORT`, taking the brackets off an IPv6 host.
pub fn split_address(address: &str) -> Result<(&str, u16), DiscoveryError> {
    let parts = address.rsplit_once(':').and_then(|(host, port)| {
        let host = host.trim_start_matches('[').trim_end_matches(']');
        Some((host, port.parse().ok()?)).filter(|_| !host.is_empty() && !host.contains('/'))
    });
    parts.ok_or_else(|| DiscoveryError::BadAddress(address.to_owned()))
}
