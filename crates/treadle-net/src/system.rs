//! Reads the time, random bytes and facts about the machine from the kernel.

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

/// Identifies this process's PID namespace. Containers that share a state folder may have different ones.
pub fn pid_namespace() -> u64 {
    fs::metadata("/proc/self/ns/pid").map_or(0, |namespace| namespace.ino())
}
