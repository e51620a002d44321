//! Reads the time, random bytes and facts about the machine from the kernel.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::num::NonZero;
use std::os::unix::fs::MetadataExt;
use std::time::SystemTime;
use std::{fs, thread};

use rustix::time::{ClockId, clock_gettime};
use treadle_core::protocol::time::Time;

/// The stack size for threads that start and end in bursts. glibc keeps up to 40 MiB of ended threads' stacks for good,
/// which is twenty stacks of the usual size but only two of this size. Pages that are never touched cost nothing.
pub const BURST_STACK_BYTES: usize = 16 << 20;

/// Returns the time to give to the state machines.
pub fn now() -> Time {
    let now = clock_gettime(ClockId::Boottime);
    Time(now.tv_sec as u64 * 1_000_000 + now.tv_nsec as u64 / 1000)
}

/// Returns random bytes from the kernel's generator, so they differ between forked processes too.
pub fn random<const N: usize>() -> [u8; N] {
    const { assert!(N <= 256, "a longer read may be cut short") };
    let mut bytes = [0; N];
    rustix::io::retry_on_intr(|| rustix::rand::getrandom(&mut bytes, rustix::rand::GetRandomFlags::empty()))
        .expect("Linux has had getrandom since 3.17");
    bytes
}

/// Returns the time of day, for people and for tokens. The clock may be wrong, so no promise depends on it.
pub fn unix_seconds() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs()
}

/// Returns the number of cores that this process may use.
pub fn cores() -> usize {
    thread::available_parallelism().map_or(1, NonZero::get)
}

pub fn host_name() -> String {
    rustix::system::uname().nodename().to_string_lossy().into_owned()
}

/// Identifies the running kernel, and so tells apart machines that share a folder.
pub fn boot_id() -> Option<String> {
    Some(fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?.trim().to_owned())
}

/// Returns the same number for every process of one machine, whatever becomes of its names, addresses and routes. A
/// network namespace counts as a machine. Virtual machines that were cloned while running share a boot id, so the
/// hardware address of the oldest network interface counts too.
pub fn this_machine() -> u32 {
    let links = nix::ifaddrs::getifaddrs().into_iter().flatten().filter_map(|it| it.address?.as_link_addr().copied());
    let addresses = links.filter(|link| link.halen() == 6).filter_map(|link| Some((link.ifindex(), link.addr()?)));
    let oldest = addresses.filter(|(_, address)| *address != [0; 6]).min();
    let mut machine = DefaultHasher::new();
    (boot_id().unwrap_or_else(host_name), fs::read_link("/proc/self/ns/net").ok(), oldest).hash(&mut machine);
    machine.finish() as u32
}

/// Identifies this process's PID namespace. Containers that share a state folder may have different ones.
pub fn pid_namespace() -> u64 {
    fs::metadata("/proc/self/ns/pid").map_or(0, |namespace| namespace.ino())
}
