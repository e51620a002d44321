//! The process's working folder, which is looked at for every task.
//!
//! C code can change it without telling Python, so only the kernel can be asked. `env::current_dir` would double the cost
//! of that with its allocations.

use std::ffi::CStr;
use std::mem::MaybeUninit;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

/// The path is empty if the folder has been removed.
pub fn get() -> PathBuf {
    std::env::current_dir().unwrap_or_default()
}

pub fn is(path: &Path) -> bool {
    let mut buffer = [MaybeUninit::<u8>::uninit(); 1024];
    // SAFETY: the buffer has this length.
    let found = unsafe { libc::getcwd(buffer.as_mut_ptr().cast(), buffer.len()) };
    if found.is_null() {
        return get() == path;
    }
    // SAFETY: the call has succeeded, so it has put a string with a NUL in the buffer.
    unsafe { CStr::from_ptr(found) }.to_bytes() == path.as_os_str().as_bytes()
}
