//! Removes a job's copy of its folder, and keeps what the job wrote there. Nothing else may delete an enclosure that was used.
//!
//! Only what is known to be Treadle's is unlinked, and folders go by `rmdir`. The rest is renamed within its disk, so keeping it
//! takes no room and no time, and the disk's free space goes on counting it. Any step may be interrupted, or run twice at once.

use std::ffi::OsStr;
use std::fs::{self, Metadata};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use crate::copies::{self, BYTECODE, COPY, DISCARD};

pub const KEPT: &str = "treadle-kept";
/// A folder that Treadle makes for a node is named by this and twelve hexadecimal digits.
pub const NODE_FOLDER_PREFIX: &str = "node-";
/// The link that stands for an ignored file begins like this: see `_runtime_env/withheld_files.py`.
const WITHHELD: &str = "This ignored file was too large to send.";

#[derive(Debug)]
pub struct Kept {
    pub folder: PathBuf,
    /// The path from the copy to a file that the job's user may miss. A link is none.
    pub example: Option<PathBuf>,
}

pub fn has_generated_name(node_folder: &Path) -> bool {
    let digits = node_folder.file_name().and_then(|name| name.to_str()?.strip_prefix(NODE_FOLDER_PREFIX));
    digits.is_some_and(|it| it.len() == 12 && it.bytes().all(|byte| byte.is_ascii_hexdigit()))
}

/// Where a node keeps such files. A folder that Treadle has made goes with its node, so that is beside it.
pub fn folder_for(node_folder: &Path) -> PathBuf {
    node_folder.parent().filter(|_| has_generated_name(node_folder)).unwrap_or(node_folder).join(KEPT)
}

/// Whether clearing this enclosure would keep anything.
pub fn has_any(enclosure: &Path) -> bool {
    let mut has_any = false;
    walk(enclosure, |path, status| has_any = has_any || !may_go(enclosure, path, status));
    has_any
}

/// Takes an enclosure that is two levels inside a node's folder, and whose job's processes have ended.
pub fn clear(enclosure: &Path, job: &str) -> Option<Kept> {
    let (is_discarded, mut example) = (enclosure.join(DISCARD).exists(), None);
    let folders = walk(enclosure, |path, status| {
        if path == Path::new(DISCARD) {
            // It goes last, so that whoever finishes an interrupted removal still obeys it.
        } else if is_discarded || may_go(enclosure, path, status) {
            let _ = fs::remove_file(enclosure.join(path));
        } else if status.is_file() && example.is_none() {
            example = copies::path_from_copy(path);
        }
    });
    let _ = fs::remove_file(enclosure.join(DISCARD));
    folders.iter().rev().for_each(|folder| drop(fs::remove_dir(enclosure.join(folder))));
    if is_discarded || !enclosure.exists() {
        return None;
    }
    // The folders above the copy are left out, as far as they hold nothing else.
    let (mut top, mut steps) = (enclosure.to_owned(), Path::new(COPY).iter());
    while let Some(step) = steps.next().filter(|step| holds_only_the_folder(&top, step)) {
        top.push(step);
    }
    let folder = set_aside(&top, enclosure.parent()?.parent()?, job)?;
    top.ancestors().take_while(|it| it.starts_with(enclosure)).for_each(|it| drop(fs::remove_dir(it)));
    Some(Kept { folder, example })
}

/// Moves a folder among the kept ones, as `NAME/1` or the next free number. Returns where it is afterwards, which is where it
/// was if the disk refuses, and `None` if another process has taken it.
pub fn set_aside(folder: &Path, node_folder: &Path, name: &str) -> Option<PathBuf> {
    let of_name = folder_for(node_folder).join(name);
    let numbers = fs::create_dir_all(&of_name).map_or(0..0, |()| 1..u32::MAX);
    for place in numbers.map(|number| of_name.join(number.to_string())) {
        // A rename replaces only an empty folder.
        match fs::rename(folder, &place).map_err(|error| error.kind()) {
            Ok(()) => return Some(place),
            Err(ErrorKind::DirectoryNotEmpty | ErrorKind::AlreadyExists | ErrorKind::NotADirectory) => {}
            Err(_) => break,
        }
    }
    folder.exists().then(|| folder.to_owned())
}

fn holds_only_the_folder(folder: &Path, name: &OsStr) -> bool {
    let mut entries = fs::read_dir(folder).into_iter().flatten().flatten();
    let is_it = |entry: fs::DirEntry| entry.file_name() == name && entry.file_type().is_ok_and(|it| it.is_dir());
    entries.next().is_some_and(is_it) && entries.next().is_none()
}

/// Pipes and sockets hold nothing.
fn may_go(enclosure: &Path, path: &Path, status: &Metadata) -> bool {
    if path.parent().is_some_and(|folder| folder.iter().any(|name| name == BYTECODE)) {
        true
    } else if status.is_symlink() {
        fs::read_link(enclosure.join(path)).is_ok_and(|it| it.to_string_lossy().starts_with(WITHHELD))
    } else {
        !status.is_file() || copies::is_own(enclosure, path, status, true)
    }
}

/// Visits all but the folders, and returns those, each after its parent. It follows no link.
fn walk(top: &Path, mut visit: impl FnMut(&Path, &Metadata)) -> Vec<PathBuf> {
    let (mut folders, mut next) = (vec![PathBuf::new()], 0);
    while let Some(folder) = folders.get(next).cloned() {
        for entry in fs::read_dir(top.join(&folder)).into_iter().flatten().flatten() {
            match (folder.join(entry.file_name()), entry.metadata()) {
                (path, Ok(status)) if status.is_dir() => folders.push(path),
                (path, Ok(status)) => visit(&path, &status),
                (_, Err(_)) => {}
            }
        }
        next += 1;
    }
    folders
}

#[cfg(test)]
mod tests {
    use std::fs::File;
    use std::os::unix::fs::symlink;
    use std::time::{Duration, UNIX_EPOCH};

    use super::*;

    fn unpacked_in(node_folder: &Path) -> (PathBuf, PathBuf) {
        let enclosure = node_folder.join("code/job-files-0");
        let copy = enclosure.join(COPY);
        fs::create_dir_all(copy.join("data")).unwrap();
        for name in ["main.py", "data/rates"] {
            fs::write(copy.join(name), "sent").unwrap();
            let time = UNIX_EPOCH + Duration::from_secs(copies::unpacked_time(Path::new(name), 4) as u64);
            File::open(copy.join(name)).unwrap().set_modified(time).unwrap();
        }
        copies::seal(&enclosure).unwrap();
        (enclosure, copy)
    }

    fn contents(folder: &Path) -> Vec<String> {
        let mut found = Vec::new();
        walk(folder, |path, _| found.push(path.display().to_string()));
        found.sort();
        found
    }

    #[test]
    fn a_copy_that_was_only_read_leaves_nothing() {
        let node = tempfile::tempdir().unwrap();
        let (enclosure, copy) = unpacked_in(node.path());
        fs::create_dir_all(copy.join("data/__pycache__")).unwrap();
        fs::write(copy.join("data/__pycache__/main.pyc"), "compiled").unwrap();
        symlink(WITHHELD, copy.join("large")).unwrap();
        assert!(!has_any(&enclosure) && clear(&enclosure, "job").is_none());
        assert!(!enclosure.exists() && !node.path().join(KEPT).exists());
    }

    #[test]
    fn exactly_what_was_written_is_kept_and_an_earlier_copys_files_are_not_replaced() {
        let node = tempfile::tempdir().unwrap();
        for (written, kept_as, number) in
            [("result", "result", 1), ("../result", "result", 2), ("data/rates", "data/rates", 3)]
        {
            let (enclosure, copy) = unpacked_in(node.path());
            let time = copy.join(written).metadata().and_then(|it| it.modified());
            fs::write(copy.join(written), "mine").unwrap();
            time.iter().for_each(|&it| File::open(copy.join(written)).unwrap().set_modified(it).unwrap());
            // The seal is later than the write, as it seems to be after one through a mapping.
            fs::write(enclosure.join(".treadle-seal"), "").unwrap();
            assert!(has_any(&enclosure));
            let Kept { folder, example } = clear(&enclosure, "job").unwrap();
            assert_eq!((&folder, example), (&node.path().join(format!("{KEPT}/job/{number}")), Some(written.into())));
            assert_eq!((contents(&folder), enclosure.exists()), (vec![kept_as.to_owned()], false));
        }
        assert_eq!(contents(node.path()).len(), 3);
    }

    #[test]
    fn a_link_is_kept_and_never_followed_even_when_files_are_discarded() {
        let node = tempfile::tempdir().unwrap();
        fs::create_dir_all(node.path().join("outside/__pycache__")).unwrap();
        fs::write(node.path().join("outside/__pycache__/file"), "").unwrap();
        for is_discarded in [false, true] {
            let (enclosure, copy) = unpacked_in(node.path());
            symlink(node.path().join("outside"), copy.join("link")).unwrap();
            is_discarded.then(|| fs::write(enclosure.join(DISCARD), "").unwrap());
            assert_eq!(clear(&enclosure, "job").map(|it| it.example), (!is_discarded).then_some(None));
        }
        assert_eq!(contents(node.path()), ["outside/__pycache__/file", "treadle-kept/job/1/link"]);
    }

    #[test]
    fn files_stay_where_they_are_if_they_cannot_be_moved() {
        let node = tempfile::tempdir().unwrap();
        let (enclosure, copy) = unpacked_in(node.path());
        fs::write(copy.join("result"), "mine").unwrap();
        fs::write(node.path().join(KEPT), "").unwrap();
        assert_eq!(clear(&enclosure, "job").unwrap().folder, copy);
        assert_eq!(contents(&copy), ["result"]);
    }
}
