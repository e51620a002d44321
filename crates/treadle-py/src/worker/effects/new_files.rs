//! Notices that this worker has opened, listed, examined or missed a path which has changed since its run's script was started.
//!
//! Such a path is no outside input: the script or a task may have changed it, and may do otherwise in the next life. A worker can
//! keep what it has seen, so none of its later attempts is adopted either.
//!
//! But whatever writes a file first examines the place, so that alone would bar every stage after a run's first output. What an
//! attempt that wrote has only *glimpsed*, by listing, examining or missing it, is therefore left to `sightings`.
//!
//! An old time proves nothing, and `sightings` has the last word. This tells the driver in good time whose inputs it must keep, and
//! covers a file that is written twice within one tick of its file system's clock.
//!
//! The thread that is held up meanwhile may have the allocator's lock, so nothing that the listener calls here may allocate.

use std::mem;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering};

use pyo3::prelude::*;
use treadle_core::protocol::effects::Look;
use treadle_net::copies;

use crate::path_states::{self, kind};

static LIFE: OnceLock<Life> = OnceLock::new();
static HAS_SEEN_ANY: AtomicBool = AtomicBool::new(false);
static HAS_GLIMPSED_ANY: AtomicBool = AtomicBool::new(false);

#[derive(Debug)]
struct Life {
    /// In seconds since 1970.
    began: f64,
    /// Shipped files are unpacked here after the start, and are part of each call's key.
    code_cache: PathBuf,
}

#[pyfunction]
pub fn note_start_of_life(began: f64, code_cache: PathBuf) {
    _ = LIFE.set(Life { began, code_cache });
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

/// A thread is about to look at this path, or at one that cannot be told.
pub(super) fn on_look(path: Option<&Path>, look: Look) {
    let Some(life) = LIFE.get().filter(|_| !HAS_SEEN_ANY.load(Ordering::Relaxed)) else { return };
    let is_file = |path: &Path| status(path, 0).is_some_and(|it| kind(&it) == libc::S_IFREG);
    match path {
        Some(path) if !life.has_changed(path, look) => {}
        Some(path) if look == Look::Existence || !is_file(path) => HAS_GLIMPSED_ANY.store(true, Ordering::Relaxed),
        _ => HAS_SEEN_ANY.store(true, Ordering::Relaxed),
    }
}

impl Life {
    fn has_changed(&self, path: &Path, look: Look) -> bool {
        // A new link or a moved folder on the way can lead to other old files.
        let mut look = look;
        path.ancestors().any(|step| {
            let Some(found) = status(step, libc::AT_SYMLINK_NOFOLLOW) else {
                // That a name is missing is a fact about the contents of the folder above it.
                look = Look::Contents;
                return false;
            };
            let look = mem::replace(&mut look, Look::Existence);
            let is_link = kind(&found) == libc::S_IFLNK;
            self.is_new(step, &found, look)
                || (is_link && status(step, 0).is_none_or(|it| self.is_new(step, &it, look)))
        })
    }

    fn is_as_unpacked(&self, path: &Path, found: &libc::statx) -> bool {
        let Ok(mut in_copy) = path.strip_prefix(&self.code_cache).map(Path::components) else { return false };
        in_copy.next();
        let in_copy = in_copy.as_path().strip_prefix(copies::COPY).unwrap_or(in_copy.as_path());
        let is_folder = kind(found) == libc::S_IFDIR;
        let (in_copy, size) = if is_folder { (Path::new(""), 0) } else { (in_copy, found.stx_size) };
        found.stx_mtime.tv_sec == copies::unpacked_time(in_copy, size)
    }

    /// This goes by the time at which the inode changed, which no program can set.
    fn is_new(&self, path: &Path, found: &libc::statx, look: Look) -> bool {
        let seconds = |time: libc::statx_timestamp| time.tv_sec as f64 + f64::from(time.tv_nsec) / 1e9;
        let is_shipped = path.starts_with(&self.code_cache);
        match kind(found) {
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
            libc::S_IFDIR | libc::S_IFREG | libc::S_IFLNK => !self.is_as_unpacked(path, found),
            _ => false,
        }
    }
}

fn status(path: &Path, flags: i32) -> Option<libc::statx> {
    path_states::status(path, flags).ok()
}
