//! Finds a disk for the spills of a node that was given no `--dir`, where the state folder is in memory, as /tmp often is.

use std::fs::File;
use std::path::{Path, PathBuf};

use treadle_net::discovery::Home;
use treadle_net::memory_limits::is_in_memory;
use treadle_net::trust::user_id;

use super::Error;
use super::folder::Folder;

/// It outlives a reboot, so systems keep it on a disk.
const LASTING_TEMPORARY_FILES: &str = "/var/tmp";

/// Returns a new folder on a disk, unless `own` is on one already or there is none to write to.
pub fn instead_of(own: &Path) -> Option<Folder> {
    if !is_in_memory(own) || is_in_memory(Path::new(LASTING_TEMPORARY_FILES)) {
        return None;
    }
    let created = with_swept_home(|home| Folder::create(home, None));
    created.inspect_err(|error| tell!("warning: this node has no disk to spill to. Give it --dir: {error}")).ok()
}

/// Removes the folders of nodes that have died. Their discovery entries may have gone with a reboot.
pub fn sweep() {
    if path().exists() {
        let _may_be_another_users = with_swept_home(|_| Ok(()));
    }
}

fn with_swept_home<T>(then: impl FnOnce(&Home) -> Result<T, Error>) -> Result<T, Error> {
    let home = Home::at(&path())?;
    // A folder that another node has made but not yet locked would look like a dead node's.
    let lock = File::open(home.path()).map_err(Error::file(home.path()))?;
    lock.lock().map_err(Error::file(home.path()))?;
    // Dropping a claimed folder removes it.
    Folder::all_in(&home)?.iter().for_each(|folder| drop(Folder::claim(&home, folder)));
    then(&home)
}

fn path() -> PathBuf {
    Path::new(LASTING_TEMPORARY_FILES).join(format!("treadle-spill-{}", user_id()))
}
