//! Tells the files that a job has written in a copy of its folder from those that were unpacked there.

use std::fs;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

const START_OF_2001: u64 = 978_307_200;
const SECONDS_IN_TEN_YEARS: u64 = 3652 * 86_400;

/// The time that a file is given as it is unpacked. It depends on the file's path in the copy and on its size, because `cp -p`,
/// `mv` and `gzip` give their output their input's time. A file that a named run's keys do not cover is dated one second later.
pub fn unpacked_time(path_in_copy: &Path, size: u64) -> i64 {
    let hash = BuildHasherDefault::<DefaultHasher>::new().hash_one((path_in_copy, size));
    (START_OF_2001 + hash % SECONDS_IN_TEN_YEARS) as i64
}

/// Returns the path in the copy of a file that is not as it was unpacked, apart from Python's cache of bytecode. `on_folder` is
/// called just before each folder is listed.
pub fn written_file(copy: &Path, mut on_folder: impl FnMut(&Path)) -> Option<PathBuf> {
    let mut folders = vec![PathBuf::new()];
    while let Some(folder) = folders.pop() {
        on_folder(&copy.join(&folder));
        for entry in fs::read_dir(copy.join(&folder)).into_iter().flatten().flatten() {
            let path = folder.join(entry.file_name());
            match entry.metadata() {
                Ok(it) if it.is_dir() && entry.file_name() != "__pycache__" => folders.push(path),
                Ok(it) if it.is_file() && !matches!(it.mtime().wrapping_sub(unpacked_time(&path, it.len())), 0 | 1) => {
                    return Some(path);
                }
                _ => {}
            }
        }
    }
    None
}
