//! Finds a job's copies of its folder on this node, and a file that its tasks have written in one.
//!
//! `_runtime_env/code_cache.py` makes the copies, and names them `JOB-KIND-DIGEST`.

use std::fs;
use std::os::fd::OwnedFd;
use std::path::Path;

use rustix::fs::inotify::{self, CreateFlags, WatchFlags};
use rustix::io::read;
use treadle_core::protocol::ids::JobId;
use treadle_net::copies::written_file;

/// A search that is repeated only if a copy has changed, since that may have 50,000 files and a task may take microseconds.
#[derive(Debug, Default)]
pub struct CopySearch {
    /// The kernel queues an event here before the call that makes the change returns.
    changes: Option<OwnedFd>,
    /// Whether each folder that the last search saw is watched, and no event has been taken since. Watches are rationed.
    is_watched: bool,
    pub found: Option<String>,
}

impl CopySearch {
    /// Whether `found` still holds. This never waits for a disk.
    pub fn is_current(&mut self) -> bool {
        self.is_watched = self.is_watched && !self.take_events();
        self.is_watched
    }

    fn take_events(&self) -> bool {
        self.changes.as_ref().is_some_and(|changes| read(changes, &mut [0; 4096]).is_ok())
    }

    pub fn repeat(mut self, code: &Path, job: JobId) -> Self {
        /// The kernel's queue fits in this many reads. What a busy writer adds meanwhile only causes another search.
        const MOST_READS: usize = 1024;
        self.changes = self.changes.or_else(|| inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK).ok());
        (0..MOST_READS).take_while(|_| self.take_events()).for_each(drop);
        let (mut is_watched, names) = (true, WatchFlags::CREATE | WatchFlags::DELETE | WatchFlags::MOVE);
        let mut watch = |folder: &Path, events| {
            is_watched &= self.changes.as_ref().is_some_and(|it| inotify::add_watch(it, folder, events).is_ok());
        };
        // A later task may bring a new copy, even the node's first.
        if let Some(parent) = code.parent().filter(|_| !code.exists()) {
            watch(parent, WatchFlags::CREATE | WatchFlags::ONESHOT);
        }
        if code.exists() {
            watch(code, WatchFlags::MOVED_TO);
        }
        // A write through a mapping shows only when the file is closed.
        let writes = names | WatchFlags::MODIFY | WatchFlags::ATTRIB | WatchFlags::CLOSE_WRITE;
        let found = find_written(code, job, |folder| watch(folder, writes));
        Self { is_watched, found, ..self }
    }
}

pub fn names_of_copies(code: &Path, job: JobId) -> Vec<String> {
    let names = fs::read_dir(code).into_iter().flatten().flatten().filter_map(|it| it.file_name().into_string().ok());
    let own = format!("{job}-");
    names.filter(|name| name.starts_with(&own)).collect()
}

pub fn find_written(code: &Path, job: JobId, mut on_folder: impl FnMut(&Path)) -> Option<String> {
    let worked_in = format!("{job}-files-");
    // A name with a dot is that of a copy which was never finished.
    let mut searched =
        names_of_copies(code, job).into_iter().filter(|it| it.starts_with(&worked_in) && !it.contains('.'));
    searched.find_map(|name| written_file(&code.join(name), &mut on_folder)).map(|path| path.display().to_string())
}
