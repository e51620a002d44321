//! Finds this machine's CPUs, GPUs and address, within the limits of any container that the process runs in.

use std::fs;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, ToSocketAddrs, UdpSocket};

pub fn cpus() -> u32 {
    treadle_net::cores() as u32
}

pub fn gpus() -> u32 {
    let installed = fs::read_dir("/proc/driver/nvidia/gpus").map_or(0, Iterator::count);
    let visible = std::env::var("CUDA_VISIBLE_DEVICES").map_or(installed, |list| list.split_terminator(',').count());
    installed.min(visible) as u32
}

/// Returns the local address that the route to `peer` uses. Connecting a UDP socket picks a route, and sends nothing.
pub fn address_facing(peer: &str) -> Option<IpAddr> {
    let peer = peer.to_socket_addrs().ok()?.min_by_key(|address| address.is_ipv6())?;
    let any: IpAddr = if peer.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
    let socket = UdpSocket::bind((any, 0)).ok()?;
    socket.connect(peer).and_then(|()| socket.local_addr()).ok().map(|address| address.ip())
}
