//! Notices that this worker has opened, listed, examined or missed a path which has changed since its run's script was started.
//!
//! Such a path is no outside input: the script or a task may have changed it, and may do otherwise in the next life. A worker can
//! keep what it has seen, so none of its later attempts is adopted either.
//!
//! But whatever writes a file first examines the place, so that alone would bar every stage after a run's first output. What an
//! attempt that wrote has only *glimpsed*, by listing, examining or missing it, is therefore not held against later ones.
//!
//! The thread that is held up meanwhile may have the allocator's lock, so nothing that the listener calls here may allocate.

use std::ffi::{CStr, OsStr};
use std::io::Write;
use std::mem;
use std::os::fd::RawFd;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};

use pyo3::prelude::*;

/// As a call's sixth argument, which none of the lookups has, this lets the listener's own lookups through the filter.
pub(super) const LISTENERS_MARK: u32 = 0x7472_646c;
/// 1 January 2001, the date that `archives.unpack` gives to all that it makes.
const DAY_OF_UNPACKING: std::ops::Range<i64> = 978_307_200..978_393_600;
const PATH_MAX: usize = libc::PATH_MAX as usize;

static LIFE: OnceLock<Life> = OnceLock::new();
static SEARCHING_THREAD: AtomicU32 = AtomicU32::new(0);
static HAS_SEEN_ANY: AtomicBool = AtomicBool::new(false);
static HAS_GLIMPSED_ANY: AtomicBool = AtomicBool::new(false);

#[derive(Debug)]
struct Life {
    /// In seconds since 1970.
    began: f64,
    /// Shipped files are unpacked here after the start, and are part of each call's key.
    code_cache: PathBuf,
}

/// What a call finds out about a folder. For a file the two are treated alike.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Look {
    Contents,
    Existence,
}

#[pyfunction]
pub fn note_start_of_life(began: f64, code_cache: PathBuf) {
    _ = LIFE.set(Life { began, code_cache });
}

/// Only one thread at a time is excused. A second one is judged as usual, which can cost only time.
#[pyfunction]
pub fn search_for_modules<'py>(search: &Bound<'py, PyAny>) -> PyResult<Bound<'py, PyAny>> {
    let thread = rustix::thread::gettid().as_raw_nonzero().get() as u32;
    let is_first = SEARCHING_THREAD.compare_exchange(0, thread, Ordering::SeqCst, Ordering::SeqCst).is_ok();
    let found = search.call0();
    if is_first {
        SEARCHING_THREAD.store(0, Ordering::SeqCst);
    }
    found
}

pub(super) fn has_seen_any() -> bool {
    HAS_SEEN_ANY.load(Ordering::Relaxed) || HAS_GLIMPSED_ANY.load(Ordering::Relaxed)
}

/// Call this as an attempt begins, so that its writes cannot excuse what came before it.
pub(super) fn keep_glimpses() {
    HAS_SEEN_ANY.fetch_or(HAS_GLIMPSED_ANY.load(Ordering::Relaxed), Ordering::Relaxed);
}

pub(super) fn excuse_glimpses() {
    HAS_GLIMPSED_ANY.store(false, Ordering::Relaxed);
}

/// A thread is about to look up `name`, starting from `folder`.
pub(super) fn on_look(thread: u32, folder: RawFd, name: &CStr, look: Look) {
    // A traceback looks for the source of code whose file is given as `<string>` or the like.
    let is_no_path = matches!(name.to_bytes(), [] | [.., b'>']);
    let is_moot =
        HAS_SEEN_ANY.load(Ordering::Relaxed) || is_no_path || SEARCHING_THREAD.load(Ordering::SeqCst) == thread;
    let Some(life) = LIFE.get().filter(|_| !is_moot) else { return };
    let is_file =
        |path: &Path| status(path, 0).is_some_and(|it| u32::from(it.stx_mode) & libc::S_IFMT == libc::S_IFREG);
    match absolute(folder, name.to_bytes(), &mut [0; _]) {
        Some(path) if !life.has_changed(path, look) => {}
        Some(path) if look == Look::Existence || !is_file(path) => HAS_GLIMPSED_ANY.store(true, Ordering::Relaxed),
        _ => HAS_SEEN_ANY.store(true, Ordering::Relaxed),
    }
}

impl Life {
    fn has_changed(&self, path: &Path, look: Look) -> bool {
        let is_the_kernels = ["/proc", "/sys", "/dev"].iter().any(|it| path.starts_with(it));
        // A job's own packages are installed after it has begun, and are part of each call's key.
        if (is_the_kernels && !path.starts_with("/dev/shm")) || path.iter().any(|name| name == "site-packages") {
            return false;
        }
        // A new link or a moved folder on the way can lead to other old files.
        let mut look = look;
        path.ancestors().any(|step| {
            let Some(found) = status(step, libc::AT_SYMLINK_NOFOLLOW) else {
                // That a name is missing is a fact about the contents of the folder above it.
                look = Look::Contents;
                return false;
            };
            let look = mem::replace(&mut look, Look::Existence);
            let is_link = u32::from(found.stx_mode) & libc::S_IFMT == libc::S_IFLNK;
            self.is_new(step, &found, look)
                || (is_link && status(step, 0).is_none_or(|it| self.is_new(step, &it, look)))
        })
    }

    /// This goes by the time at which the inode changed, which no program can set.
    fn is_new(&self, path: &Path, found: &libc::statx, look: Look) -> bool {
        let seconds = |time: libc::statx_timestamp| time.tv_sec as f64 + f64::from(time.tv_nsec) / 1e9;
        let is_shipped = path.starts_with(&self.code_cache);
        match u32::from(found.stx_mode) & libc::S_IFMT {
            _ if seconds(found.stx_ctime) <= self.began => false,
            // Libraries look here for the machine's settings, and the machine keeps changing others.
            libc::S_IFDIR if path == Path::new("/etc") => false,
            libc::S_IFDIR if look == Look::Existence => {
                let was_made = found.stx_mask & libc::STATX_BTIME != 0 && seconds(found.stx_btime) > self.began;
                // A move sets only one of a folder's times. A new entry sets both, but one look can fall between the two.
                let was_moved = |it: &libc::statx| seconds(it.stx_ctime) != seconds(it.stx_mtime);
                !is_shipped
                    && !self.code_cache.starts_with(path)
                    && (was_made || (was_moved(found) && status(path, 0).is_none_or(|it| was_moved(&it))))
            }
            libc::S_IFDIR | libc::S_IFREG | libc::S_IFLNK => {
                !(is_shipped && DAY_OF_UNPACKING.contains(&found.stx_mtime.tv_sec))
            }
            _ => false,
        }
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
    // SAFETY: the link's name ends with a zero, and the call writes no more than the length that it is given.
    let length = unsafe {
        let (link, target) = (link.as_ptr(), bytes.as_mut_ptr());
        libc::syscall(libc::SYS_readlinkat, libc::AT_FDCWD, link, target, bytes.len(), 0, LISTENERS_MARK)
    };
    let length = usize::try_from(length).ok()?;
    let mut rest = &mut bytes[length..];
    rest.write_all(b"/").and_then(|()| rest.write_all(name)).ok()?;
    Some(Path::new(OsStr::from_bytes(&bytes[..length + 1 + name.len()])))
}

fn status(path: &Path, flags: i32) -> Option<libc::statx> {
    let mut name = [0; PATH_MAX];
    (&mut name[..PATH_MAX - 1]).write_all(path.as_os_str().as_bytes()).ok()?;
    let wanted = libc::STATX_TYPE | libc::STATX_MTIME | libc::STATX_CTIME | libc::STATX_BTIME;
    // SAFETY: the name ends with a zero, and the status is plain data, to which alone the call writes.
    unsafe {
        let mut found: libc::statx = mem::zeroed();
        let result = libc::syscall(
            libc::SYS_statx,
            libc::AT_FDCWD,
            name.as_ptr(),
            flags,
            wanted,
            &raw mut found,
            LISTENERS_MARK,
        );
        (result == 0).then_some(found)
    }
}
