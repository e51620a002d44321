//! The seccomp filter, which has the kernel hold each watched call until the listener has seen it.
//!
//! A signal can end a held call, and a shell or the like takes a failed lookup or listing for a missing file. Children inherit the
//! filter, so it holds those calls only if they come from this process's C library, which another program loads elsewhere.

use std::mem::offset_of;
use std::ops::Range;
use std::os::fd::{FromRawFd, OwnedFd, RawFd};
use std::{fs, io};

use libc::{BPF_JEQ, BPF_JGE, BPF_JSET, seccomp_data, sock_filter};

use super::calls::{Call, FIRST_UNREVIEWED, HARMLESS_IOCTLS, WATCHED, WRITING_FLAGS};
use crate::path_states::LISTENERS_MARK;

/// The kernel's `AUDIT_ARCH` for each processor whose calls have been reviewed.
const ARCHITECTURE: Option<u32> = match (cfg!(target_arch = "x86_64"), cfg!(target_arch = "aarch64")) {
    (true, _) => Some(0xc000_003e),
    (_, true) => Some(0xc000_00b7),
    _ => None,
};
/// The listener is under the filter too, and must not wait for itself.
const LISTENERS_IOCTLS: u8 = b'!';

const ALLOW: sock_filter = statement(libc::BPF_RET, libc::SECCOMP_RET_ALLOW);
const NOTIFY: sock_filter = statement(libc::BPF_RET, libc::SECCOMP_RET_USER_NOTIF);

const fn statement(code: u32, k: u32) -> sock_filter {
    sock_filter { code: code as u16, jt: 0, jf: 0, k }
}

fn load(offset: usize) -> sock_filter {
    statement(libc::BPF_LD | libc::BPF_W | libc::BPF_ABS, offset as u32)
}

/// Loads the lower half of an argument.
fn load_argument(position: usize) -> sock_filter {
    load(offset_of!(seccomp_data, args) + 8 * position)
}

/// Runs `then`, which must return, if the loaded value passes the test.
fn when(test: u32, value: u32, then: &[sock_filter]) -> Vec<sock_filter> {
    [&[sock_filter { jf: then.len() as u8, ..statement(libc::BPF_JMP | test, value) }], then].concat()
}

fn code_of_the_c_library() -> io::Result<Range<u64>> {
    let addresses = |line: &str| {
        let (start, end) = line.split_once(' ')?.0.split_once('-')?;
        Some(u64::from_str_radix(start, 16).ok()?..u64::from_str_radix(end, 16).ok()?)
    };
    // No preloaded library has a reason to replace this function.
    let inside = libc::getpgrp as *const () as u64;
    let maps = fs::read("/proc/self/maps")?;
    let found = String::from_utf8_lossy(&maps).lines().filter_map(addresses).find(|it| it.contains(&inside));
    Ok(found.ok_or(io::ErrorKind::NotFound)?)
}

/// Holds the call only if it is made by this code. A filter compares an address in halves.
fn notify_within(code: &Range<u64>) -> Vec<sock_filter> {
    let pointer = offset_of!(seccomp_data, instruction_pointer);
    let from = |address: u64, action| {
        let (upper, lower) = ((address >> 32) as u32, address as u32);
        let by_lower = [vec![load(pointer)], when(BPF_JGE, lower, &[action])].concat();
        [vec![load(pointer + 4)], when(libc::BPF_JGT, upper, &[action]), when(BPF_JEQ, upper, &by_lower)].concat()
    };
    [from(code.end, ALLOW), from(code.start, NOTIFY), vec![ALLOW]].concat()
}

fn verdict(call: Call, c_library: &Range<u64>) -> Vec<sock_filter> {
    match call {
        Call::Open { path } => {
            let writing = when(BPF_JSET, WRITING_FLAGS as u32, &[NOTIFY]);
            let listing = when(BPF_JSET, libc::O_DIRECTORY as u32, &notify_within(c_library));
            [vec![load_argument(path + 1)], writing, listing, vec![NOTIFY]].concat()
        }
        Call::LookUp { flags, .. } => {
            let of_a_descriptor = flags.map(|at| (at, BPF_JSET, libc::AT_EMPTY_PATH as u32));
            let exempt = of_a_descriptor.into_iter().chain([(5, BPF_JEQ, LISTENERS_MARK)]);
            let tests = exempt.flat_map(|(at, test, value)| [vec![load_argument(at)], when(test, value, &[ALLOW])]);
            tests.flatten().chain(notify_within(c_library)).collect()
        }
        Call::Ioctl => {
            let family = [load_argument(1), statement(libc::BPF_ALU | libc::BPF_AND, 0xff00)];
            let harmless = HARMLESS_IOCTLS.into_iter().chain([LISTENERS_IOCTLS]);
            let tests = harmless.flat_map(|it| when(BPF_JEQ, u32::from(it) << 8, &[ALLOW]));
            family.into_iter().chain(tests).chain([NOTIFY]).collect()
        }
        _ => vec![NOTIFY],
    }
}

fn program(architecture: u32, c_library: &Range<u64>) -> Vec<sock_filter> {
    // A program for another architecture is another process, whose start has counted already.
    let skip_if_native = sock_filter { jt: 1, ..statement(libc::BPF_JMP | BPF_JEQ, architecture) };
    let mut program = vec![load(offset_of!(seccomp_data, arch)), skip_if_native, ALLOW];
    program.push(load(offset_of!(seccomp_data, nr)));
    program.extend(WATCHED.iter().flat_map(|&(number, call)| when(BPF_JEQ, number as u32, &verdict(call, c_library))));
    program.extend(when(BPF_JGE, FIRST_UNREVIEWED, &[NOTIFY]));
    program.push(ALLOW);
    program
}

/// Puts every thread and every future descendant of this process under the filter, for good. This needs Linux 5.7. The caller
/// must serve the returned descriptor from now on.
pub fn install() -> io::Result<OwnedFd> {
    let mut program = program(ARCHITECTURE.ok_or(io::ErrorKind::Unsupported)?, &code_of_the_c_library()?);
    let program = libc::sock_fprog { len: program.len() as u16, filter: program.as_mut_ptr() };
    // Without the last flag, some kernels take a filter for a sandbox, and slow its process with mitigations of Spectre.
    let flags = libc::SECCOMP_FILTER_FLAG_NEW_LISTENER
        | libc::SECCOMP_FILTER_FLAG_TSYNC
        | libc::SECCOMP_FILTER_FLAG_TSYNC_ESRCH
        | libc::SECCOMP_FILTER_FLAG_SPEC_ALLOW;
    // SAFETY: the kernel copies the program, and returns a new descriptor that nothing else owns.
    let install = || unsafe {
        match libc::syscall(libc::SYS_seccomp, libc::SECCOMP_SET_MODE_FILTER, flags, &program) {
            ..0 => Err(io::Error::last_os_error()),
            listener => Ok(OwnedFd::from_raw_fd(listener as RawFd)),
        }
    };
    match install() {
        // This stops `sudo` from working in tasks, so it is done only where the kernel demands it.
        Err(error) if error.raw_os_error() == Some(libc::EACCES) => {
            rustix::thread::set_no_new_privs(true)?;
            install()
        }
        result => result,
    }
}
