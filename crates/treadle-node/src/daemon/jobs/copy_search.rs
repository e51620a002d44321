//! Finds a file that a running job's tasks have written in one of its copies on this node.

use std::ffi::OsStr;
use std::io::ErrorKind;
use std::mem::{self, MaybeUninit};
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use rustix::fs::inotify::{self, CreateFlags, ReadFlags, WatchFlags};
use treadle_core::protocol::ids::JobId;
use treadle_core::{Map, Set};
use treadle_net::copies::written_file;

use super::job_folders::{self, Kind};

/// A search that is repeated only if a copy has changed, since that may have 50,000 files and a task may take microseconds.
#[derive(Debug, Default)]
pub struct CopySearch {
    /// The kernel queues an event here before the call that makes the change returns.
    changes: Option<OwnedFd>,
    /// Whether each folder that the last search saw is watched, and all that has changed since is in `touched`. Watches are
    /// rationed.
    is_watched: bool,
    folder_of_watch: Map<i32, PathBuf>,
    touched: Set<PathBuf>,
    pub found: Option<String>,
}

impl CopySearch {
    /// Whether `found` still holds. This never waits for a disk.
    pub fn is_current(&mut self) -> bool {
        self.take_events(1);
        self.is_watched && self.touched.is_empty()
    }

    fn take_events(&mut self, mut reads_left: usize) {
        let Some(changes) = &self.changes else { return };
        let mut buffer = [MaybeUninit::uninit(); 4096];
        let mut events = inotify::Reader::new(changes, &mut buffer);
        while reads_left > 0
            && let Ok(event) = events.next()
        {
            match self.folder_of_watch.get(&event.wd()).zip(event.file_name()) {
                // What was moved is not gone, although nothing has its name.
                Some((folder, name)) if !event.events().intersects(ReadFlags::MOVED_FROM | ReadFlags::MOVED_TO) => {
                    self.touched.insert(folder.join(OsStr::from_bytes(name.to_bytes())));
                }
                _ => self.is_watched = false,
            }
            reads_left -= usize::from(events.is_buffer_empty());
        }
    }

    /// Whether the copies were clean at the last search, and all that has been touched since is gone, as temporary files are.
    fn is_still_clean(&mut self) -> bool {
        /// The kernel's queue fits in this many reads. What a busy writer adds meanwhile only causes another look.
        const MOST_READS: usize = 1024;
        self.take_events(MOST_READS);
        let is_gone = |path: &PathBuf| path.symlink_metadata().is_err_and(|it| it.kind() == ErrorKind::NotFound);
        let are_gone = mem::take(&mut self.touched).iter().all(is_gone);
        // One of them may have been moved just now.
        self.take_events(MOST_READS);
        are_gone && self.is_watched && self.found.is_none()
    }

    pub fn repeat(mut self, code: &Path, job: JobId) -> Self {
        if self.is_still_clean() {
            return self;
        }
        self.changes = self.changes.or_else(|| inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK).ok());
        let (mut is_watched, names) = (true, WatchFlags::CREATE | WatchFlags::DELETE | WatchFlags::MOVE);
        let mut folder_of_watch = Map::default();
        let mut watch = |folder: &Path, events| {
            let added = self.changes.as_ref().and_then(|it| inotify::add_watch(it, folder, events).ok());
            is_watched &= added.is_some();
            folder_of_watch.extend(added.map(|it| (it, folder.to_owned())));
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
        Self { is_watched, folder_of_watch, touched: Set::default(), found, ..self }
    }
}

fn find_written(code: &Path, job: JobId, mut on_folder: impl FnMut(&Path)) -> Option<String> {
    let mut copies = job_folders::list(code).filter(|it| it.job == job && it.kind == Kind::Copy);
    copies.find_map(|it| written_file(&code.join(it.name), &mut on_folder)).map(|path| path.display().to_string())
}

#[cfg(test)]
mod tests {
    use std::fs;

    use treadle_core::protocol::ids::{NodeId, OwnerId};
    use treadle_net::copies::COPY;

    use super::*;

    #[test]
    fn only_a_file_that_is_still_there_causes_a_whole_search() {
        let (folder, job) =
            (tempfile::tempdir().unwrap(), JobId { driver: OwnerId { home: NodeId::from_bits(1), number: 1 } });
        let (code, copy) = (folder.path(), folder.path().join(format!("{job}-files-0")).join(COPY));
        fs::create_dir_all(&copy).unwrap();
        let mut search = CopySearch::default().repeat(code, job);
        // A whole search makes this table afresh.
        search.folder_of_watch.insert(i32::MAX, PathBuf::new());

        fs::write(copy.join("scratch"), "x").unwrap();
        fs::remove_file(copy.join("scratch")).unwrap();
        assert!(!search.is_current());
        search = search.repeat(code, job);
        assert!(search.is_current() && search.found.is_none() && search.folder_of_watch.contains_key(&i32::MAX));

        fs::write(copy.join("result"), "x").unwrap();
        search = search.repeat(code, job);
        assert!(search.found.as_deref() == Some("result") && !search.folder_of_watch.contains_key(&i32::MAX));
    }
}
