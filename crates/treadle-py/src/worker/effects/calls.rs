//! The system calls that can change a file without a descriptor that is open for writing, or that open or look up one.

use std::ffi::{CStr, OsStr, c_long};
use std::fs::File;
use std::io::Write;
use std::os::fd::RawFd;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::FileExt;
use std::path::{Component, Path, PathBuf};

use treadle_core::protocol::effects::{Look, SideEffect};

use self::Call::*;
use super::{excuses, new_files, process_links, sightings};
use crate::path_states::PATH_MAX;

/// What a call does. The numbers are positions among its arguments.
#[derive(Clone, Copy, Debug)]
pub enum Call {
    /// The flags follow the path.
    Open {
        path: usize,
    },
    /// `openat2`, whose flags are in memory.
    OpenHow,
    /// `stat` and its like. With `AT_EMPTY_PATH` among its flags it asks only about a descriptor.
    LookUp {
        path: usize,
        flags: Option<usize>,
    },
    MakeFolder {
        path: usize,
    },
    Change {
        paths: &'static [usize],
    },
    ChangeAnything,
    Ioctl,
    Opaque,
}

/// How the C library names the locks of `multiprocessing`. Importing joblib makes one, and so does any progress bar of tqdm.
pub const SEMAPHORES: &str = "/dev/shm/sem.";
pub const WRITING_FLAGS: i32 = libc::O_WRONLY | libc::O_RDWR | libc::O_CREAT | libc::O_TRUNC;
/// Every call from this number on is opaque, so that a later kernel's new calls are.
pub const FIRST_UNREVIEWED: u32 = 452;
/// The families of `ioctl` for terminals and sockets, and for the GPU and RDMA devices, which are used only once they have
/// been opened for writing.
pub const HARMLESS_IOCTLS: [u8; 7] = [b'T', 0x89, 0, b'F', b'K', b'd', 0x1b];

pub const WATCHED: &[(c_long, Call)] = &[
    (libc::SYS_openat, Open { path: 1 }),
    (libc::SYS_ioctl, Ioctl),
    (libc::SYS_openat2, OpenHow),
    (libc::SYS_newfstatat, LookUp { path: 1, flags: Some(3) }),
    (libc::SYS_statx, LookUp { path: 1, flags: Some(2) }),
    (libc::SYS_faccessat, LookUp { path: 1, flags: None }),
    (libc::SYS_faccessat2, LookUp { path: 1, flags: Some(3) }),
    (libc::SYS_readlinkat, LookUp { path: 1, flags: None }),
    (libc::SYS_chdir, LookUp { path: 0, flags: None }),
    (libc::SYS_mkdirat, MakeFolder { path: 1 }),
    (libc::SYS_unlinkat, Change { paths: &[1] }),
    (RENAMEAT, Change { paths: &[1, 3] }),
    (libc::SYS_renameat2, Change { paths: &[1, 3] }),
    (libc::SYS_mknodat, ChangeAnything),
    (libc::SYS_linkat, Change { paths: &[1, 3] }),
    (libc::SYS_symlinkat, ChangeAnything),
    (libc::SYS_truncate, ChangeAnything),
    (libc::SYS_fchmod, ChangeAnything),
    (libc::SYS_fchmodat, ChangeAnything),
    (libc::SYS_fchown, ChangeAnything),
    (libc::SYS_fchownat, ChangeAnything),
    (libc::SYS_utimensat, ChangeAnything),
    (libc::SYS_setxattr, ChangeAnything),
    (libc::SYS_lsetxattr, ChangeAnything),
    (libc::SYS_fsetxattr, ChangeAnything),
    (libc::SYS_removexattr, ChangeAnything),
    (libc::SYS_lremovexattr, ChangeAnything),
    (libc::SYS_fremovexattr, ChangeAnything),
    (libc::SYS_io_uring_setup, Opaque),
    (libc::SYS_open_by_handle_at, Opaque),
    (libc::SYS_pidfd_getfd, Opaque),
    (libc::SYS_fanotify_init, Opaque),
    (libc::SYS_ptrace, Opaque),
    (libc::SYS_process_vm_writev, Opaque),
    (libc::SYS_bpf, Opaque),
    (libc::SYS_shmget, Opaque),
    (libc::SYS_shmat, Opaque),
    (libc::SYS_shmctl, Opaque),
    (libc::SYS_mq_open, Opaque),
    (libc::SYS_mq_unlink, Opaque),
    (libc::SYS_mount, Opaque),
    (libc::SYS_umount2, Opaque),
    (libc::SYS_pivot_root, Opaque),
    (libc::SYS_move_mount, Opaque),
    (libc::SYS_fsopen, Opaque),
    (libc::SYS_fspick, Opaque),
    (libc::SYS_mount_setattr, Opaque),
    (libc::SYS_swapon, Opaque),
    (libc::SYS_acct, Opaque),
    (libc::SYS_quotactl, Opaque),
    #[cfg(target_arch = "x86_64")]
    (libc::SYS_open, Open { path: 0 }),
    #[cfg(target_arch = "x86_64")]
    (libc::SYS_stat, LookUp { path: 0, flags: None }),
    #[cfg(target_arch = "x86_64")]
    (libc::SYS_lstat, LookUp { path: 0, flags: None }),
    #[cfg(target_arch = "x86_64")]
    (libc::SYS_access, LookUp { path: 0, flags: None }),
    #[cfg(target_arch = "x86_64")]
    (libc::SYS_readlink, LookUp { path: 0, flags: None }),
    #[cfg(target_arch = "x86_64")]
    (libc::SYS_mkdir, MakeFolder { path: 0 }),
    #[cfg(target_arch = "x86_64")]
    (libc::SYS_unlink, Change { paths: &[0] }),
    #[cfg(target_arch = "x86_64")]
    (libc::SYS_rename, Change { paths: &[0, 1] }),
    #[cfg(target_arch = "x86_64")]
    (libc::SYS_creat, ChangeAnything),
    #[cfg(target_arch = "x86_64")]
    (libc::SYS_rmdir, ChangeAnything),
    #[cfg(target_arch = "x86_64")]
    (libc::SYS_mknod, ChangeAnything),
    #[cfg(target_arch = "x86_64")]
    (libc::SYS_link, Change { paths: &[0, 1] }),
    #[cfg(target_arch = "x86_64")]
    (libc::SYS_symlink, ChangeAnything),
    #[cfg(target_arch = "x86_64")]
    (libc::SYS_chmod, ChangeAnything),
    #[cfg(target_arch = "x86_64")]
    (libc::SYS_chown, ChangeAnything),
    #[cfg(target_arch = "x86_64")]
    (libc::SYS_lchown, ChangeAnything),
    #[cfg(target_arch = "x86_64")]
    (libc::SYS_utime, ChangeAnything),
    #[cfg(target_arch = "x86_64")]
    (libc::SYS_utimes, ChangeAnything),
    #[cfg(target_arch = "x86_64")]
    (libc::SYS_futimesat, ChangeAnything),
];
/// The `libc` crate does not name this for every processor.
const RENAMEAT: c_long = if cfg!(target_arch = "x86_64") { 264 } else { 38 };

fn as_path(name: &CStr) -> &Path {
    Path::new(OsStr::from_bytes(name.to_bytes()))
}

/// Tells the calls that leave nothing which a program could miss from the rest, by their arguments.
#[derive(Debug)]
pub struct Classifier {
    /// This process's memory. Reading it as a file makes a bad pointer an error.
    pub memory: File,
    /// Python's `sys.pycache_prefix`.
    pub bytecode_folder: Option<PathBuf>,
}

impl Classifier {
    /// The call must be one in which a thread of this process is waiting.
    pub fn effect_of(&self, thread: u32, call: &libc::seccomp_data) -> Option<SideEffect> {
        let path_is = |at: usize, test: &dyn Fn(&Path) -> bool| {
            self.name(call.args[at], &mut [0; _]).is_some_and(|it| test(as_path(it)))
        };
        let is_harmless = match WATCHED.iter().find(|it| it.0 == c_long::from(call.nr)).map_or(Opaque, |it| it.1) {
            Open { path } => self.note_opening(thread, call, path, call.args[path + 1] as i32),
            OpenHow => {
                let mut flags = [0; 8];
                self.memory.read_exact_at(&mut flags, call.args[2]).is_ok()
                    && self.note_opening(thread, call, 1, u64::from_ne_bytes(flags) as i32)
            }
            LookUp { path, .. } => {
                self.note_look(thread, call, path, Look::Existence, false);
                true
            }
            MakeFolder { path } => {
                self.note_look(thread, call, path, Look::Existence, true);
                path_is(path, &|it| self.is_for_bytecode(it))
            }
            Change { paths } => paths.iter().all(|&path| path_is(path, &|it| self.holds_no_data(it))),
            ChangeAnything => false,
            Ioctl | Opaque => return Some(SideEffect::Unknown),
        };
        (!is_harmless).then_some(SideEffect::WroteFile)
    }

    /// Returns whether it is harmless. A file that is opened for writing may be read as well, as a database is.
    fn note_opening(&self, thread: u32, call: &libc::seccomp_data, path: usize, flags: i32) -> bool {
        let has = |wanted| flags & wanted == wanted;
        if has(libc::O_CREAT | libc::O_EXCL) {
            self.note_look(thread, call, path, Look::Existence, true);
        } else if !has(libc::O_WRONLY) && !has(libc::O_TRUNC) && !has(libc::O_TMPFILE) {
            self.note_look(thread, call, path, Look::Contents, false);
        }
        flags & WRITING_FLAGS == 0
            || (self.name(call.args[path], &mut [0; _]).map(as_path))
                .is_some_and(|it| it == Path::new("/dev/null") || self.holds_no_data(it))
    }

    /// If the path is not the first argument, it follows the folder that it starts from.
    fn note_look(&self, thread: u32, call: &libc::seccomp_data, path: usize, look: Look, is_claim: bool) {
        // The `bytecode_folder` may be one such as /tmp, which holds data too.
        let is_cache =
            |path: &Path| (look == Look::Existence && path.ends_with("__pycache__")) || self.holds_no_data(path);
        let counts = |name: &&CStr| !is_cache(as_path(name)) && !excuses::covers_call(thread, name.to_bytes());
        if let Some(name) = self.name(call.args[path], &mut [0; _]).filter(counts) {
            let folder = if path == 0 { libc::AT_FDCWD } else { call.args[0] as _ };
            let resolved = &mut [0; _];
            match absolute(folder, name.to_bytes(), &mut [0; _])
                .and_then(|it| process_links::resolve(it, look, resolved))
            {
                Some(path) if excuses::covers_path(path) || excuses::is_search_for_source(path, look) => {}
                path => {
                    new_files::on_look(path, look);
                    path.into_iter().for_each(|path| sightings::on_look(path, look, is_claim));
                }
            }
        }
    }

    fn name<'a>(&self, address: u64, bytes: &'a mut [u8; PATH_MAX]) -> Option<&'a CStr> {
        let length = self.memory.read_at(bytes, address).ok()?;
        CStr::from_bytes_until_nul(&bytes[..length]).ok()
    }

    fn holds_no_data(&self, file: &Path) -> bool {
        file.as_os_str().as_bytes().starts_with(SEMAPHORES.as_bytes()) || self.is_bytecode(file)
    }

    fn is_for_bytecode(&self, folder: &Path) -> bool {
        match &self.bytecode_folder {
            Some(root) => folder.starts_with(root) && folder.components().all(|it| it != Component::ParentDir),
            None => folder.ends_with("__pycache__"),
        }
    }

    fn is_among_bytecode(&self, file: &Path) -> bool {
        file.parent().is_some_and(|folder| self.is_for_bytecode(folder))
    }

    /// Python writes `NAME.pyc.NUMBER`, and renames that to `NAME.pyc`.
    fn is_bytecode(&self, file: &Path) -> bool {
        self.is_among_bytecode(file)
            && [file, &file.with_extension("")].iter().any(|it| it.extension().is_some_and(|it| it == "pyc"))
    }
}

fn absolute<'a>(folder: RawFd, name: &'a [u8], bytes: &'a mut [u8; PATH_MAX - 1]) -> Option<&'a Path> {
    if name.starts_with(b"/") {
        return Some(Path::new(OsStr::from_bytes(name)));
    }
    let mut link = [0; 32];
    match folder {
        libc::AT_FDCWD => write!(&mut link[..], "/proc/self/cwd").ok()?,
        _ => write!(&mut link[..], "/proc/self/fd/{folder}").ok()?,
    }
    process_links::follow(&link, name, bytes)
}
