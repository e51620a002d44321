//! Keeps a signal that Python handles from failing a call that the filter is holding, which without the filter would not fail.
//!
//! The kernel restarts a held call only for a handler with `SA_RESTART`. But that flag restarts a wait for a pipe or a lock too,
//! and Python runs its own handlers only once such a wait has ended. So the handler gets the flag, and ends those waits itself.

use std::ffi::{c_int, c_long, c_void};
use std::sync::OnceLock;
use std::{mem, ptr};

use pyo3::prelude::*;

use crate::path_states::{self, LISTENERS_MARK};

/// Python has one function for every signal.
static PYTHONS_HANDLER: OnceLock<extern "C" fn(c_int)> = OnceLock::new();

fn action_of(signal: c_int) -> libc::sigaction {
    // SAFETY: an action is plain data, and the call writes only to that.
    unsafe {
        let mut action = mem::zeroed();
        libc::sigaction(signal, ptr::null(), &mut action);
        action
    }
}

/// Python must have set this signal's handler, and nothing else may have replaced it since.
#[pyfunction]
pub fn note_pythons_handler(signal: c_int) {
    let handler = action_of(signal).sa_sigaction;
    if ![libc::SIG_DFL, libc::SIG_IGN].contains(&handler) {
        // SAFETY: Python's handler takes only the signal's number.
        PYTHONS_HANDLER.get_or_init(|| unsafe { mem::transmute::<usize, extern "C" fn(c_int)>(handler) });
    }
}

/// This leaves any handler but Python's alone. `ends_waits` is the flag of `siginterrupt`.
#[pyfunction]
pub fn spare_held_calls(signal: c_int, ends_waits: bool) {
    let Some(&pythons) = PYTHONS_HANDLER.get() else { return };
    let (mut action, ours) = (action_of(signal), handle as *const () as usize);
    if [pythons as usize, ours].contains(&action.sa_sigaction) {
        action.sa_sigaction = if ends_waits { ours } else { pythons as usize };
        action.sa_flags &= !libc::SA_SIGINFO;
        action.sa_flags |= libc::SA_RESTART | if ends_waits { libc::SA_SIGINFO } else { 0 };
        // SAFETY: the flags match the handler's arguments.
        unsafe { libc::sigaction(signal, &action, ptr::null_mut()) };
    }
}

extern "C" fn handle(signal: c_int, _: *mut libc::siginfo_t, context: *mut c_void) {
    // A library that has saved this handler may call it, or set it again, with no context.
    let action = action_of(signal);
    if action.sa_sigaction == handle as *const () as usize && action.sa_flags & libc::SA_SIGINFO != 0 {
        // SAFETY: the kernel has passed the registers of this thread, which it restores when the handler returns.
        unsafe {
            let errno = *libc::__errno_location();
            end_wait(&mut (*context.cast::<libc::ucontext_t>()).uc_mcontext);
            *libc::__errno_location() = errno;
        }
    }
    if let Some(pythons) = PYTHONS_HANDLER.get() {
        pythons(signal);
    }
}

/// To restart a call, the kernel puts the thread back on the instruction that made it. This steps over that, with `EINTR`.
///
/// # Safety
///
/// The context must be the one that the kernel has passed to a handler.
#[cfg(target_arch = "x86_64")]
unsafe fn end_wait(context: &mut libc::mcontext_t) {
    const SYSCALL: [u8; 2] = [0x0f, 0x05];
    let [at, after_last_call, number, first, second] =
        [libc::REG_RIP, libc::REG_RCX, libc::REG_RAX, libc::REG_RDI, libc::REG_RSI]
            .map(|it| context.gregs[it as usize]);
    // SAFETY: the thread was about to run the code at this address.
    let is_at_call = after_last_call == at + 2 && unsafe { *(at as *const [u8; 2]) } == SYSCALL;
    if is_at_call && may_wait(number, first, second) {
        context.gregs[libc::REG_RIP as usize] = after_last_call;
        context.gregs[libc::REG_RAX as usize] = -c_long::from(libc::EINTR);
    }
}

/// # Safety
///
/// The context must be the one that the kernel has passed to a handler.
#[cfg(target_arch = "aarch64")]
unsafe fn end_wait(context: &mut libc::mcontext_t) {
    const SVC: u32 = 0xd400_0001;
    let [number, first, second] = [8, 0, 1].map(|it| context.regs[it] as c_long);
    // SAFETY: the thread was about to run the code at this address.
    if unsafe { *(context.pc as *const u32) } == SVC && may_wait(number, first, second) {
        context.pc += 4;
        context.regs[0] = -c_long::from(libc::EINTR) as _;
    }
}

/// Whether a signal could end this call in a process that has no filter.
fn may_wait(number: c_long, first: c_long, second: c_long) -> bool {
    /// The `libc` crate does not name this for every processor.
    const SENDFILE: c_long = if cfg!(target_arch = "x86_64") { 40 } else { 71 };
    match number {
        libc::SYS_read | libc::SYS_readv | libc::SYS_preadv2 => true,
        libc::SYS_write | libc::SYS_writev | libc::SYS_pwritev2 => true,
        SENDFILE | libc::SYS_splice | libc::SYS_tee | libc::SYS_vmsplice => true,
        libc::SYS_accept | libc::SYS_accept4 | libc::SYS_connect => true,
        libc::SYS_recvfrom | libc::SYS_recvmsg | libc::SYS_recvmmsg | libc::SYS_mq_timedreceive => true,
        libc::SYS_sendto | libc::SYS_sendmsg | libc::SYS_sendmmsg | libc::SYS_mq_timedsend => true,
        libc::SYS_wait4 | libc::SYS_waitid | libc::SYS_flock | libc::SYS_ioctl => true,
        libc::SYS_fcntl => matches!(second as c_int, libc::F_SETLKW | libc::F_OFD_SETLKW),
        libc::SYS_futex => matches!(second as c_int & libc::FUTEX_CMD_MASK, libc::FUTEX_WAIT | libc::FUTEX_WAIT_BITSET),
        libc::SYS_openat => is_pipe(first, second),
        #[cfg(target_arch = "x86_64")]
        libc::SYS_open => is_pipe(libc::AT_FDCWD.into(), first),
        _ => false,
    }
}

fn is_pipe(folder: c_long, name: c_long) -> bool {
    // SAFETY: the kernel checks the name's address, and the status is plain data, to which alone the call writes.
    unsafe {
        let mut found = mem::zeroed::<libc::statx>();
        libc::syscall(libc::SYS_statx, folder, name, 0, libc::STATX_TYPE, &raw mut found, LISTENERS_MARK) == 0
            && path_states::kind(&found) == libc::S_IFIFO
    }
}
