//! Asks the kernel which files the program is writing, whichever library holds them.

use std::os::fd::RawFd;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::sync::Mutex;
use std::{fs, mem};

use pyo3::prelude::*;

use crate::sync::lock;
use crate::{descriptors, hooks};

/// The device and the inode of each file that a handler of `logging` writes to. Those flush each record.
static LOGS: Mutex<Vec<(u64, u64)>> = Mutex::new(Vec::new());

/// A regular file that has a name, and that the program has open for writing.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Output {
    pub path: PathBuf,
    identity: (u64, u64),
}

impl Output {
    pub fn name(&self) -> String {
        format!("{:?}", self.path)
    }

    pub fn has_its_name(&self) -> bool {
        fs::metadata(&self.path).is_ok_and(|it| (it.dev(), it.ino()) == self.identity)
    }
}

pub fn note_logs(py: Python<'_>) {
    if let Ok(logs) = hooks::call(py, "log_files", ()).and_then(|it| it.extract()) {
        *lock(&LOGS) = logs;
    }
}

/// Leaves out the logs that were last noted. This needs no GIL.
pub fn list() -> Vec<Output> {
    among(&descriptors::of_program().unwrap_or_default()).into_iter().map(|(_, output)| output).collect()
}

pub fn among(descriptors: &[RawFd]) -> Vec<(RawFd, Output)> {
    let output = |descriptor: RawFd| {
        // SAFETY: these calls only read the state of a descriptor, if it is still open, into plain data.
        let (flags, file) = unsafe {
            let mut file: libc::stat = mem::zeroed();
            (libc::fstat(descriptor, &mut file) == 0 && file.st_mode & libc::S_IFMT == libc::S_IFREG).then_some(())?;
            (libc::fcntl(descriptor, libc::F_GETFL), file)
        };
        (flags >= 0 && flags & libc::O_ACCMODE != libc::O_RDONLY && file.st_nlink > 0).then_some(())?;
        let path = fs::read_link(format!("/proc/self/fd/{descriptor}")).ok()?;
        let output = Output { path, identity: (file.st_dev, file.st_ino) };
        // Shared memory is mapped, and has no buffer.
        (output.path.parent() != Some("/dev/shm".as_ref()) && !lock(&LOGS).contains(&output.identity)).then_some(output)
    };
    descriptors.iter().filter_map(|&it| Some((it, output(it)?))).collect()
}
