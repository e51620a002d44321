//! What the kernel says of this process's children.

use std::mem;

use rustix::io::Errno;
use rustix::process::{WaitId, WaitIdOptions, waitid};

pub fn has_children() -> bool {
    let of_any_kind = WaitIdOptions::from_bits_retain(libc::__WALL as u32);
    let only_look = WaitIdOptions::EXITED | WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT;
    !matches!(waitid(WaitId::All, only_look | of_any_kind), Err(Errno::CHILD))
}

/// A number that grows whenever a child is reaped, since no program can run without a page fault.
pub fn faults_of_reaped_children() -> i64 {
    // SAFETY: the usage is plain data, and the call writes only to that.
    unsafe {
        let mut usage: libc::rusage = mem::zeroed();
        libc::getrusage(libc::RUSAGE_CHILDREN, &mut usage);
        usage.ru_minflt + usage.ru_majflt
    }
}
