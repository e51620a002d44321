//! Keeps small facts as the names of empty files, so that nodes which share a folder need no lock.

use std::fs::{self, File};
use std::path::{Path, PathBuf};

use treadle_net::discovery::private_folder;

pub type Error = Box<dyn std::error::Error + Send + Sync>;

/// Durably adds a file for each of the new names, and returns what the names of all files with the prefix then stand for.
pub fn add_and_list<T>(
    folder: &Path,
    prefix: &str,
    new: Vec<String>,
    parse: impl Fn(&str) -> Option<T>,
) -> Result<Vec<(T, PathBuf)>, Error> {
    if new.is_empty() && !folder.try_exists()? {
        return Ok(Vec::new());
    }
    let folder = private_folder(folder)?;
    for name in &new {
        File::create(folder.join(format!("{prefix}{name}")))?.sync_all()?;
    }
    if !new.is_empty() {
        File::open(&folder)?.sync_all()?;
    }
    let fact_of = |file: &fs::DirEntry| parse(file.file_name().to_str()?.strip_prefix(prefix)?);
    Ok(fs::read_dir(&folder)?.flatten().filter_map(|file| Some((fact_of(&file)?, file.path()))).collect())
}
