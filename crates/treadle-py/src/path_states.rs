//! Sums up what is at a path, so that a worker's look can be compared with that of a later life's driver.
//!
//! Times are compared only for being equal, so no clock matters. Only `of_text` allocates, which a worker's listener must not.

use std::ffi::OsStr;
use std::io::Write;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::sync::LazyLock;
use std::{fs, io, mem};

use treadle_core::protocol::effects::{Look, Sighting};
use twox_hash::XxHash3_64;

/// As a call's sixth argument, which none of the lookups has, this lets a lookup through a watched worker's filter.
pub const LISTENERS_MARK: u32 = 0x7472_646c;
pub const PATH_MAX: usize = libc::PATH_MAX as usize;
pub const MISSING: u64 = libc::ENOENT as u64;
/// The state of any folder that is not being listed.
pub const SOME_FOLDER: u64 = 0;
/// Processes that have the same number here find the same at every path.
pub static VIEW: LazyLock<u64> = LazyLock::new(|| {
    let boot = fs::read("/proc/sys/kernel/random/boot_id").unwrap_or_default();
    let mounts = fs::read_link("/proc/self/ns/mnt").unwrap_or_default();
    XxHash3_64::oneshot(&[&boot, mounts.as_os_str().as_bytes()].concat())
});

pub fn status(path: &Path, flags: i32) -> io::Result<libc::statx> {
    let mut name = [0; PATH_MAX];
    (&mut name[..PATH_MAX - 1]).write_all(path.as_os_str().as_bytes())?;
    let wanted = libc::STATX_BASIC_STATS | libc::STATX_BTIME;
    // SAFETY: the name ends with a zero, and the status is plain data, to which alone the call writes.
    unsafe {
        let (name, mut found) = (name.as_ptr(), mem::zeroed::<libc::statx>());
        match libc::syscall(libc::SYS_statx, libc::AT_FDCWD, name, flags, wanted, &raw mut found, LISTENERS_MARK) {
            0 => Ok(found),
            _ => Err(io::Error::last_os_error()),
        }
    }
}

pub fn kind(found: &libc::statx) -> u32 {
    u32::from(found.stx_mode) & libc::S_IFMT
}

pub fn of(path: &Path, look: Look, flags: i32) -> u64 {
    let sum = |found: io::Result<libc::statx>| match found {
        Err(error) => error.raw_os_error().unwrap_or(libc::ENAMETOOLONG) as u64,
        Ok(it) if kind(&it) == libc::S_IFDIR && look == Look::Existence => SOME_FOLDER,
        // The device is left out, since each machine has its own number for a file server's.
        Ok(libc::statx { stx_ino, stx_size, stx_ctime: changed, stx_mtime: written, .. }) => {
            let [changed, written] = [changed, written].map(|it| (it.tv_sec as u64) << 30 | u64::from(it.tv_nsec));
            XxHash3_64::oneshot([stx_ino, stx_size, changed, written].map(u64::to_le_bytes).as_flattened())
        }
    };
    match status(path, flags | libc::AT_SYMLINK_NOFOLLOW) {
        Ok(link) if kind(&link) == libc::S_IFLNK => sum(Ok(link)) ^ sum(status(path, flags)),
        found => sum(found),
    }
}

pub fn of_text(path: &Path) -> Option<u64> {
    fs::read(path).ok().map(|text| XxHash3_64::oneshot(&text))
}

pub fn as_path(name: &[u8]) -> &Path {
    Path::new(OsStr::from_bytes(name))
}

pub fn still_holds(sighting: &Sighting) -> bool {
    match sighting {
        // Another machine may just have changed the file, so what this one remembers of it will not do.
        Sighting::Path { path, look, state } => of(as_path(path), *look, libc::AT_STATX_FORCE_SYNC) == *state,
        Sighting::Source { path, text } => of_text(as_path(path)) == Some(*text),
        Sighting::MachinesOwn { path, look, state, view } => *view != *VIEW || of(as_path(path), *look, 0) == *state,
        // The owner judges these.
        Sighting::ShippedFiles => true,
    }
}
