//! Gives all the nodes of one machine the same number, whatever becomes of its names, addresses and routes.
//!
//! A network namespace counts as a machine. Virtual machines that were cloned while running share a boot id, so the first
//! node also mixes in the hardware address of the oldest network interface. That address can change, so each node shows its
//! number in the name of an abstract socket, and a later node takes the number from there. The kernel keeps such a name
//! for exactly as long as its node runs, and shows it only within the namespace.

use std::fs;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::io::{BufRead, BufReader};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};

use crate::key::{ClusterKey, Purpose};
use crate::system::{boot_id, host_name, random};

const PREFIX: &str = "treadle-machine-";

/// This machine's number. The nodes that start while it exists are given the same.
#[derive(Debug)]
pub struct Machine {
    number: u32,
    _name: Option<UnixDatagram>,
}

impl Machine {
    pub fn claim(key: &ClusterKey) -> Self {
        // The list has several sockets for each node of the machine, and the kernel writes only as much of it as is read.
        let sockets = fs::File::open("/proc/self/net/unix").into_iter().flat_map(|it| BufReader::new(it).split(b'\n'));
        let number_in = |line: Vec<u8>| number_among(&String::from_utf8_lossy(&line), key);
        let number = sockets.map_while(Result::ok).find_map(number_in).unwrap_or_else(first_number);
        let address = SocketAddr::from_abstract_name(signed(key, number) + &hex::encode(random::<8>()));
        let name = address.and_then(|address| UnixDatagram::bind_addr(&address));
        // Anyone can send to the socket, so it takes nothing in.
        Self { number, _name: name.ok().filter(|socket| socket.shutdown(std::net::Shutdown::Read).is_ok()) }
    }

    pub fn number(&self) -> u32 {
        self.number
    }
}

/// Any user can bind any name, so the name proves that a holder of the key gave this number to this machine.
fn signed(key: &ClusterKey, number: u32) -> String {
    let proof = key.prove(Purpose::Machine, format!("{:?} {number}", namespace()).as_bytes());
    format!("{PREFIX}{number:08x}-{}-", hex::encode(&proof[..16]))
}

fn number_among(sockets: &str, key: &ClusterKey) -> Option<u32> {
    sockets.match_indices(PREFIX).map(|(at, _)| &sockets[at..]).find_map(|name| {
        let number = u32::from_str_radix(name[PREFIX.len()..].get(..8)?, 16).ok()?;
        name.starts_with(&signed(key, number)).then_some(number)
    })
}

fn namespace() -> (String, Option<std::path::PathBuf>) {
    (boot_id().unwrap_or_else(host_name), fs::read_link("/proc/self/ns/net").ok())
}

fn first_number() -> u32 {
    let links = nix::ifaddrs::getifaddrs().into_iter().flatten().filter_map(|it| it.address?.as_link_addr().copied());
    let addresses = links.filter(|link| link.halen() == 6).filter_map(|link| Some((link.ifindex(), link.addr()?)));
    let oldest = addresses.filter(|(_, address)| *address != [0; 6]).min();
    let mut machine = DefaultHasher::new();
    (namespace(), oldest).hash(&mut machine);
    machine.finish() as u32
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_number_is_taken_only_from_a_name_that_was_signed_with_the_key() {
        let (key, strangers) = (ClusterKey::generate(), ClusterKey::generate());
        let forged = signed(&key, 1).replace("00000001", "00000002");
        let false_names = format!("@{}\n@{forged}\n@{PREFIX}é\n", signed(&strangers, 3));
        assert_eq!(number_among(&false_names, &key), None);
        assert_eq!(number_among(&format!("{false_names}@{}ab\n", signed(&key, 7)), &key), Some(7));
    }
}
