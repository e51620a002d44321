//! The thread that is told of each watched call before it runs. It notes the call and lets it go on unchanged.
//!
//! It never takes the GIL or a lock that is held across a watched call, since the caller may have those.

use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::{Mutex, mpsc};
use std::{hint, io, mem, process, thread};

use treadle_core::Set;
use treadle_core::protocol::effects::SideEffect;

use super::calls::Classifier;
use super::filter;
use crate::sync::lock;
use crate::threads;

/// Has the caller and the listener hand one CPU back and forth. Before Linux 6.6 this is refused, which only costs time.
const SYNC_WAKE_UP: libc::c_ulong = 1;

#[derive(Debug, Default)]
pub struct Seen {
    pub count: u64,
    pub latest: Option<SideEffect>,
    /// Nothing shows what a child or an opaque call has read, and the worker may keep that for any later task.
    pub lasting: Option<SideEffect>,
    /// The calls with effects that may not have returned yet, as a thread's id and a call's number.
    pub under_way: Set<(u32, i32)>,
}

pub fn start(classifier: Classifier) -> io::Result<&'static Mutex<Seen>> {
    let seen: &Mutex<Seen> = Box::leak(Box::default());
    let (sender, receiver) = mpsc::sync_channel(1);
    // The thread installs the filter, because the C library may open files as a thread starts, and none would be let through.
    thread::Builder::new().name("treadle-effects".into()).spawn(move || {
        threads::block_signals();
        // A thread's first allocation is one such occasion.
        drop(hint::black_box(Box::new(0)));
        match filter::install() {
            Ok(notifications) => sender.send(Ok(())).map(|()| serve(&notifications, &classifier, seen)),
            Err(error) => sender.send(Err(error)),
        }
    })?;
    receiver.recv().expect("the thread answers").map(|()| seen)
}

fn serve(notifications: &OwnedFd, classifier: &Classifier, seen: &Mutex<Seen>) {
    let (descriptor, worker) = (notifications.as_raw_fd(), process::id());
    // SAFETY: this request takes its flags by value.
    unsafe { libc::ioctl(descriptor, libc::SECCOMP_IOCTL_NOTIF_SET_FLAGS, SYNC_WAKE_UP) };
    loop {
        // SAFETY: a notification is plain data, which the kernel wants zeroed.
        let mut call: libc::seccomp_notif = unsafe { mem::zeroed() };
        // SAFETY: the request writes one notification.
        if unsafe { libc::ioctl(descriptor, libc::SECCOMP_IOCTL_NOTIF_RECV, &mut call) } != 0 {
            match io::Error::last_os_error().raw_os_error() {
                // This process was paused, or the caller was interrupted.
                Some(libc::EINTR | libc::ENOENT) => continue,
                // A task has closed the descriptor, so no file could be written here any more.
                _ => process::abort(),
            }
        }
        // SAFETY: signal zero only asks whether this process has such a thread.
        let is_own = unsafe { libc::syscall(libc::SYS_tgkill, worker, call.pid, 0) } == 0;
        if let Some(effect) =
            if is_own { classifier.effect_of(call.pid, &call.data) } else { Some(SideEffect::StartedProcess) }
        {
            let mut seen = lock(seen);
            (seen.count, seen.latest) = (seen.count + 1, Some(effect));
            seen.lasting = seen.lasting.or((effect != SideEffect::WroteFile).then_some(effect));
            seen.under_way.extend((is_own && call.pid != worker).then_some((call.pid, call.data.nr)));
        }
        let flags = libc::SECCOMP_USER_NOTIF_FLAG_CONTINUE as u32;
        let mut answer = libc::seccomp_notif_resp { id: call.id, val: 0, error: 0, flags };
        // SAFETY: the request reads one answer. It fails only if the caller has stopped waiting.
        while unsafe { libc::ioctl(descriptor, libc::SECCOMP_IOCTL_NOTIF_SEND, &mut answer) } != 0
            && io::Error::last_os_error().kind() == io::ErrorKind::Interrupted
        {}
    }
}
