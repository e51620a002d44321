//! What this machine has to offer, within the limits of the container that we may be in.

use std::fs;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, ToSocketAddrs, UdpSocket};
use std::path::Path;

pub fn cpus() -> u32 {
    std::thread::available_parallelism().map_or(1, |count| count.get() as u32)
}

pub fn gpus() -> u32 {
    let installed = fs::read_dir("/proc/driver/nvidia/gpus").map_or(0, Iterator::count);
    let visible = std::env::var("CUDA_VISIBLE_DEVICES").map_or(installed, |list| list.split_terminator(',').count());
    installed.min(visible) as u32
}

pub fn memory_bytes() -> u64 {
    let system = rustix::system::sysinfo();
    let groups = fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
    let limits = groups.lines().filter_map(|line| cgroup_limit(Path::new("/sys/fs/cgroup"), line));
    limits.fold(system.totalram * u64::from(system.mem_unit), u64::min)
}

/// The tightest memory limit on the group that one line of /proc/self/cgroup names, or on any group above it.
fn cgroup_limit(root: &Path, line: &str) -> Option<u64> {
    let (controllers, group) = line.split_once(':')?.1.split_once(":/")?;
    let file = match controllers {
        "" => "memory.max",
        "memory" => "memory.limit_in_bytes",
        _ => return None,
    };
    let limit = |group| fs::read_to_string(root.join(controllers).join(group).join(file)).ok()?.trim().parse().ok();
    Path::new(group).ancestors().filter_map(limit).min()
}

/// Our address on the way to `peer`. Connecting a UDP socket picks a route, and sends nothing.
pub fn address_facing(peer: &str) -> Option<IpAddr> {
    let peer = peer.to_socket_addrs().ok()?.min_by_key(|address| address.is_ipv6())?;
    let any: IpAddr = if peer.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
    let socket = UdpSocket::bind((any, 0)).ok()?;
    socket.connect(peer).and_then(|()| socket.local_addr()).ok().map(|address| address.ip())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_limit_above_our_own_group_counts() {
        let root = tempfile::tempdir().unwrap();
        fs::create_dir_all(root.path().join("outer/inner")).unwrap();
        fs::write(root.path().join("outer/inner/memory.max"), "max\n").unwrap();
        assert_eq!(cgroup_limit(root.path(), "0::/outer/inner"), None);
        fs::write(root.path().join("outer/memory.max"), "4096\n").unwrap();
        assert_eq!(cgroup_limit(root.path(), "0::/outer/inner"), Some(4096));
        assert_eq!(cgroup_limit(root.path(), "3:cpu:/outer/inner"), None);
    }
}
