//! What this process holds through which it could have an effect with no watched call: descriptors, mappings and children.

use std::os::unix::ffi::OsStrExt;
use std::{fs, io, mem};

use rustix::io::Errno;
use rustix::process::{WaitId, WaitIdOptions, waitid};

use super::calls::SEMAPHORES;
use crate::descriptors;

/// How the kernel's names begin for the things that are writable, but are no files. The last is anonymous shared memory.
const NOT_FILES: [&str; 6] = [SEMAPHORES, "pipe:", "socket:", "anon_inode:", "/memfd:", "/dev/zero (deleted)"];

fn may_reach_a_file(name: &[u8]) -> bool {
    // A ring can open files by itself.
    name == b"anon_inode:[io_uring]"
        || name != b"/dev/null" && !NOT_FILES.iter().any(|start| name.starts_with(start.as_bytes()))
}

/// Takes a link in `/proc`, whose mode is that in which its target was opened.
fn is_writable_file(link: &str) -> io::Result<bool> {
    let look = || {
        Ok(!fs::symlink_metadata(link)?.permissions().readonly()
            && may_reach_a_file(fs::read_link(link)?.as_os_str().as_bytes()))
    };
    look().or_else(|error: io::Error| if error.kind() == io::ErrorKind::NotFound { Ok(false) } else { Err(error) })
}

pub fn has_writable_descriptor() -> io::Result<bool> {
    for link in descriptors::of_program()? {
        if is_writable_file(&link.to_string_lossy())? {
            return Ok(true);
        }
    }
    Ok(false)
}

/// A mapping counts if it could be made writable, even though it is not so now.
pub fn has_writable_mapping() -> io::Result<bool> {
    for line in String::from_utf8_lossy(&fs::read("/proc/self/maps")?).lines() {
        let shared = line.split_once(' ').filter(|(_, mode)| mode.as_bytes().get(3) == Some(&b's'));
        if let Some((start, end)) = shared.and_then(|(range, _)| range.split_once('-')) {
            let [start, end] = [start, end].map(|address| address.trim_start_matches('0'));
            if is_writable_file(&format!("/proc/self/map_files/{start}-{end}"))? {
                return Ok(true);
            }
        }
    }
    Ok(false)
}

/// Whether a thread of this process is known to have returned from a call.
pub fn has_returned(thread: u32, call: i32) -> bool {
    match fs::read_to_string(format!("/proc/self/task/{thread}/syscall")) {
        Ok(state) => state.split(' ').next().and_then(|it| it.parse().ok()).is_some_and(|it: i32| it != call),
        Err(error) => error.kind() == io::ErrorKind::NotFound,
    }
}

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
