//! Finds this machine's CPUs, GPUs and address, within the limits of any container that the process runs in.

use std::fs;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, ToSocketAddrs, UdpSocket};

const GPUS_FOLDER: &str = "/proc/driver/nvidia/gpus";

pub fn cpus() -> u32 {
    treadle_net::cores() as u32
}

pub fn gpus() -> u32 {
    let installed = fs::read_dir(GPUS_FOLDER).map_or(0, Iterator::count);
    let visible = std::env::var("CUDA_VISIBLE_DEVICES").map_or(installed, |list| list.split_terminator(',').count());
    installed.min(visible) as u32
}

/// Returns the model of one of the machine's NVIDIA GPUs, by the name that the option `accelerator_type` uses for it.
pub fn gpu_model() -> Option<String> {
    let folder = fs::read_dir(GPUS_FOLDER).ok()?.flatten().map(|entry| entry.path()).min()?;
    let information = fs::read_to_string(folder.join("information")).ok()?;
    model_of_product(information.lines().find_map(|line| line.strip_prefix("Model:"))?)
}

/// The model is the words after the brand, up to the first that has a digit. The form factor and memory size follow it.
fn model_of_product(product: &str) -> Option<String> {
    let words: Vec<&str> = product.split(|it: char| !it.is_ascii_alphanumeric()).filter(|it| !it.is_empty()).collect();
    let number = words.iter().position(|word| word.contains(|it: char| it.is_ascii_digit()))?;
    Some(words[number.min(1)..=number].join("-"))
}

/// Returns the local address that the route to `peer` uses. Connecting a UDP socket picks a route, and sends nothing.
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
    fn a_model_has_no_brand_or_form_factor() {
        let products =
            [" \t Tesla V100-SXM2-16GB", "NVIDIA H100 80GB HBM3", "NVIDIA RTX PRO 6000 Blackwell", "Unknown"];
        let models = products.map(|product| model_of_product(product).unwrap_or_default());
        assert_eq!(models, ["V100", "H100", "RTX-PRO-6000", ""]);
    }
}
