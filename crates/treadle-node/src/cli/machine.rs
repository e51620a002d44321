//! Finds this machine's CPUs, memory, GPUs and address, within the limits of any container that the process runs in.

use std::fs;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, ToSocketAddrs, UdpSocket};

use treadle_net::memory_limits;

const GPUS_FOLDER: &str = "/proc/driver/nvidia/gpus";

pub fn cpus() -> u32 {
    treadle_net::cores() as u32
}

/// By default Slurm does not enforce what it has allotted, and gives the rest of the machine to other jobs.
pub fn memory() -> u64 {
    let number = |name| std::env::var(name).ok()?.parse::<u64>().ok().filter(|&it| it > 0);
    let for_cpus = || number("SLURM_MEM_PER_CPU")?.checked_mul(number("SLURM_CPUS_ON_NODE")?);
    let allotted_mib = number("SLURM_MEM_PER_NODE").or_else(for_cpus).unwrap_or(u64::MAX);
    memory_limits::tightest().min(allotted_mib.saturating_mul(1 << 20))
}

/// Returns the driver's description of each GPU that this process may open. A container sees those of its whole host.
fn usable_gpus() -> Vec<String> {
    let mut folders = Vec::from_iter(fs::read_dir(GPUS_FOLDER).into_iter().flatten().flatten().map(|it| it.path()));
    folders.sort();
    let opens = |minor: &str| fs::File::options().read(true).write(true).open(format!("/dev/nvidia{minor}")).is_ok();
    let descriptions = folders.iter().filter_map(|folder| fs::read_to_string(folder.join("information")).ok());
    descriptions.filter(|it| field(it, "Device Minor:").is_some_and(opens)).collect()
}

fn field<'d>(description: &'d str, name: &str) -> Option<&'d str> {
    description.lines().find_map(|line| line.strip_prefix(name)).map(str::trim)
}

pub fn gpus() -> u32 {
    let installed = usable_gpus().len();
    std::env::var("CUDA_VISIBLE_DEVICES").map_or(installed, |list| count_visible(&list, installed)) as u32
}

/// Counts as CUDA does. The list ends at the first entry that names no device, and is empty if it names one twice.
fn count_visible(list: &str, installed: usize) -> usize {
    let is_device = |entry: &&str| match entry.parse::<usize>() {
        Ok(index) => index < installed,
        Err(_) => installed > 0 && (entry.starts_with("GPU-") || entry.starts_with("MIG-")),
    };
    let devices: Vec<&str> = list.split(',').map(str::trim).take_while(is_device).collect();
    let has_repeat = (1..devices.len()).any(|at| devices[..at].contains(&devices[at]));
    // One card may be divided into several MIG devices.
    let most = if list.contains("MIG-") { usize::MAX } else { installed };
    if has_repeat { 0 } else { devices.len().min(most) }
}

/// Returns the model of one of the machine's NVIDIA GPUs, by the name that the option `accelerator_type` uses for it.
pub fn gpu_model() -> Option<String> {
    model_of_product(field(usable_gpus().first()?, "Model:")?)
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
    fn only_the_devices_that_cuda_would_see_are_counted() {
        for list in ["", " ", "-1", "-1,0", "NoDevFiles", "none", "void", "4", ",0", "0,0"] {
            assert_eq!(count_visible(list, 4), 0, "{list:?}");
        }
        for list in ["0,2", "3, 1,", "0,2,-1,1", "1,0,4,2", "GPU-8932f937,GPU-0d1c2b3a"] {
            assert_eq!(count_visible(list, 4), 2, "{list:?}");
        }
        assert_eq!([0, 1].map(|installed| count_visible("MIG-1a,MIG-2b", installed)), [0, 2]);
    }

    #[test]
    fn a_model_has_no_brand_or_form_factor() {
        let products =
            [" \t Tesla V100-SXM2-16GB", "NVIDIA H100 80GB HBM3", "NVIDIA RTX PRO 6000 Blackwell", "Unknown"];
        let models = products.map(|product| model_of_product(product).unwrap_or_default());
        assert_eq!(models, ["V100", "H100", "RTX-PRO-6000", ""]);
    }
}
