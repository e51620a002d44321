//! What the kernel tells any process: the time, random bytes, and where it is running.

use std::num::NonZero;
use std::os::unix::fs::MetadataExt;
use std::time::SystemTime;
use std::{fs, thread};

use rustix::time::{ClockId, clock_gettime};
use treadle_core::protocol::time::Time;

/// For threads that come in bursts. glibc keeps 40 MiB of ended threads' stacks for good: twenty of the usual size,
/// but only two of these. Pages that are never touched cost nothing.
pub const BURST_STACK_BYTES: usize = 16 << 20;

/// The time to give the state machines.
pub fn now() -> Time {
    let now = clock_gettime(ClockId::Boottime);
    Time(now.tv_sec as u64 * 1_000_000 + now.tv_nsec as u64 / 1000)
}

/// Bytes from the kernel's generator, so they differ between forked processes too.
pub fn random<const N: usize>() -> [u8; N] {
    const { assert!(N <= 256, "a longer read may be cut short") };
    let mut bytes = [0; N];
    rustix::io::retry_on_intr(|| rustix::rand::getrandom(&mut bytes, rustix::rand::GetRandomFlags::empty()))
        .expect("Linux has had getrandom since 3.17");
    bytes
}

/// The time of day, for people and for tokens. It may be wrong, so no promise rests on it.
pub fn unix_seconds() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs()
}

/// How many cores this process may use.
pub fn cores() -> usize {
    thread::available_parallelism().map_or(1, NonZero::get)
}

pub fn host_name() -> String {
    rustix::system::uname().nodename().to_string_lossy().into_owned()
}

/// Names the namespace in which this process counts process ids. Containers may share a state folder.
pub fn pid_namespace() -> u64 {
    fs::metadata("/proc/self/ns/pid").map_or(0, |namespace| namespace.ino())
}
