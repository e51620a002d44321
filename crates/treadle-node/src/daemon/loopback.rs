//! Works out whether a node's loopback address leads from this process to that node's own socket.
//!
//! Only then does a failed dial prove that the node is dead: no firewall can fake a refusal there, and nobody else can
//! listen there while the node does. From another machine, or through a tunnel, the same address proves nothing.

use std::fs;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::os::unix::fs::MetadataExt;
use std::sync::LazyLock;

use treadle_core::protocol::member::{Loopback, Member};

static OUR_INTERFACE: LazyLock<Option<u64>> = LazyLock::new(|| {
    let mut hasher = DefaultHasher::new();
    let boot = fs::read("/proc/sys/kernel/random/boot_id").ok()?;
    (boot, fs::metadata("/proc/self/ns/net").ok()?.ino()).hash(&mut hasher);
    Some(hasher.finish())
});

/// Describes the socket of this node, if it listens at the loopback address that it advertises.
pub fn of_this_node(advertised: &str, listen: IpAddr) -> Option<Loopback> {
    let (is_ipv6, ip) = (listen.is_ipv6(), loopback_ip(advertised, listen.is_ipv6())?);
    let listens_there = ip == listen || listen.is_unspecified() && ip.is_ipv6() == is_ipv6;
    OUR_INTERFACE.filter(|_| listens_there).map(|interface| Loopback { interface, is_ipv6 })
}

/// Returns the address of the member's own socket, if that is on this process's loopback interface.
pub fn socket_of(member: &Member) -> Option<SocketAddr> {
    let loopback = member.loopback.filter(|loopback| Some(loopback.interface) == *OUR_INTERFACE)?;
    Some((loopback_ip(&member.host, loopback.is_ipv6)?, member.port).into())
}

/// If this node and a member are on different machines, returns the one of them that listens only on loopback.
pub fn hidden_one_of<'a>(this_node: &'a Member, member: &'a Member) -> Option<&'a Member> {
    match member.loopback {
        Some(loopback) => (Some(loopback.interface) != *OUR_INTERFACE).then_some(member),
        None => (this_node.loopback.is_some() && member.id.machine() != this_node.id.machine()).then_some(this_node),
    }
}

/// Whether two nodes could not both be listening at the addresses that they advertise.
pub fn share_an_address(one: &Member, other: &Member) -> bool {
    let is_relative = loopback_ip(&one.host, false).is_some();
    one.address() == other.address() && (!is_relative || one.loopback.is_some() && one.loopback == other.loopback)
}

fn loopback_ip(host: &str, is_ipv6: bool) -> Option<IpAddr> {
    match host {
        "localhost" if is_ipv6 => Some(Ipv6Addr::LOCALHOST.into()),
        "localhost" => Some(Ipv4Addr::LOCALHOST.into()),
        _ => host.parse().ok().filter(IpAddr::is_loopback),
    }
}

#[cfg(test)]
mod tests {
    use treadle_core::protocol::ids::NodeId;

    use super::*;

    fn member(host: &str, listen: &str) -> Member {
        let loopback = of_this_node(host, listen.parse().unwrap());
        Member { host: host.into(), loopback, ..Member::clone(&Member::sample(NodeId::from_bits(1))) }
    }

    #[test]
    fn only_a_nodes_own_socket_on_this_machine_can_prove_its_death() {
        let socket = |host, listen| socket_of(&member(host, listen)).map(|address| address.to_string());
        assert_eq!(socket("localhost", "127.0.0.1").unwrap(), "127.0.0.1:1");
        assert_eq!(socket("localhost", "::").unwrap(), "[::1]:1");
        assert_eq!(socket("127.0.0.2", "0.0.0.0").unwrap(), "127.0.0.2:1");
        assert_eq!(socket("127.0.0.1", "192.0.2.1"), None, "that is one end of a tunnel");
        assert_eq!(socket("192.0.2.1", "192.0.2.1"), None);

        let here = member("127.0.0.1", "127.0.0.1");
        let elsewhere = Member { loopback: Some(Loopback { interface: 0, is_ipv6: false }), ..here.clone() };
        assert_eq!(socket_of(&elsewhere), None);
        assert!(share_an_address(&here, &here) && !share_an_address(&here, &elsewhere));
    }
}
