//! Follows the links by which a path such as `/proc/self/cwd/data` leads from the kernel's files to ordinary ones.
//!
//! They lead elsewhere in each process, so a later life's driver could not look there again. Nothing here may allocate.

use std::io::Write;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use treadle_core::protocol::effects::Look;

use crate::path_states::{LISTENERS_MARK, PATH_MAX, as_path, kind, status};

/// Returns a name for the same place that has no such link, if one can be told.
pub(super) fn resolve<'a>(path: &'a Path, look: Look, bytes: &'a mut [u8; PATH_MAX - 1]) -> Option<&'a Path> {
    let Some(link) = link_in(path) else { return Some(path) };
    let rest = path.strip_prefix(link).ok()?.as_os_str().as_bytes();
    let has_a_name = |it: libc::statx| it.stx_nlink > 0 && matches!(kind(&it), libc::S_IFREG | libc::S_IFDIR);
    // To examine a descriptor, or to reopen a pipe or shared memory, is to look at no path.
    if rest.is_empty() && (look == Look::Existence || !status(link, 0).is_ok_and(has_a_name)) {
        return Some(path);
    }
    // The target may have been deleted, or be among another process's mounts.
    let identity = |path| status(path, 0).ok().map(|it| (it.stx_mnt_id, it.stx_ino));
    if identity(link)? != identity(follow(link.as_os_str().as_bytes(), b"", bytes)?)? {
        return None;
    }
    follow(link.as_os_str().as_bytes(), rest, bytes).filter(|it| link_in(it).is_none())
}

/// Returns the link's target, joined with the `rest`.
pub(super) fn follow<'a>(link: &[u8], rest: &[u8], bytes: &'a mut [u8; PATH_MAX - 1]) -> Option<&'a Path> {
    let mut name = [0; PATH_MAX];
    (&mut name[..PATH_MAX - 1]).write_all(link).ok()?;
    // SAFETY: the name ends with a zero, and the call writes no more than the length that it is given.
    let length = unsafe {
        let (name, target) = (name.as_ptr(), bytes.as_mut_ptr());
        libc::syscall(libc::SYS_readlinkat, libc::AT_FDCWD, name, target, bytes.len(), 0, LISTENERS_MARK)
    };
    let mut length = usize::try_from(length).ok()?;
    if !rest.is_empty() {
        let mut room = &mut bytes[length..];
        room.write_all(b"/").and_then(|()| room.write_all(rest)).ok()?;
        length += 1 + rest.len();
    }
    Some(as_path(&bytes[..length]))
}

fn link_in(path: &Path) -> Option<&Path> {
    if !path.starts_with("/proc") && !path.starts_with("/dev/fd") {
        return None;
    }
    let is_descriptor = |it: &Path| it.parent().is_some_and(|it| it.ends_with("fd"));
    path.ancestors().filter(|it| it.ends_with("cwd") || it.ends_with("root") || is_descriptor(it)).last()
}
