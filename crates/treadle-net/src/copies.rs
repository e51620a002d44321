//! Tells the files that a job has written in a copy of its folder from those that were unpacked there.
//!
//! Each copy lies in an *enclosure* of its own, so that what is written beside it, as `../results`, is known to be its job's too.

use std::fs::{self, File, Metadata};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hasher};
use std::io::{self, BufRead, BufReader};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::thread;
use std::time::{Duration, UNIX_EPOCH};

/// The path of the copy in its enclosure. It is deep, so that a path such as `../../results` stays within that.
pub const COPY: &str = "_/_/_/_/_/_/_/job-folder";
const SEAL: &str = ".treadle-seal";
/// The job's user has said that what is written in this enclosure may be deleted. It is on the disk, so that it outlives a node.
pub const DISCARD: &str = ".treadle-discard";
pub const BYTECODE: &str = "__pycache__";
/// `_runtime_env/uv_inputs.py` puts the last two beside a copy, to end uv's search for settings.
const OWN_EMPTY_FILES: [&str; 4] = [SEAL, DISCARD, "uv.toml", "pyproject.toml"];
const LONGEST_TICK_MS: u32 = 20;
const START_OF_2001: u64 = 978_307_200;
const SECONDS_IN_TEN_YEARS: u64 = 3652 * 86_400;

/// The time that a file is given as it is unpacked. It depends on the file's path in the copy and on its size, because `cp -p`,
/// `mv` and `gzip` give their output their input's time.
pub fn unpacked_time(path_in_copy: &Path, size: u64) -> i64 {
    let hash = BuildHasherDefault::<DefaultHasher>::new().hash_one((path_in_copy, size));
    (START_OF_2001 + hash % SECONDS_IN_TEN_YEARS) as i64
}

/// Call this when the copy is complete, and before the job uses it.
///
/// A program can give new contents a file's old time and size. So the fraction of a second in each file's time is made a hash of
/// its contents, which is checked if the inode has changed since the seal. That change alone may be only a `chmod` or a new link.
pub fn seal(enclosure: &Path) -> io::Result<()> {
    let mark = |path: &Path, status: &Metadata| {
        let file = File::open(enclosure.join(path))?;
        file.set_modified(UNIX_EPOCH + Duration::new(status.mtime() as u64, nanos_for_contents(&file)?))
    };
    find_in_files(enclosure, |_| {}, |path, status| mark(path, status).err()).map_or(Ok(()), Err)?;
    let seal = File::create(enclosure.join(SEAL))?;
    // The clock of files ticks only every few milliseconds, and the seal must be later than all of them.
    let made_at = changed_at(&seal.metadata()?);
    for _ in 0..LONGEST_TICK_MS {
        seal.set_modified(UNIX_EPOCH)?;
        if changed_at(&seal.metadata()?) != made_at {
            break;
        }
        thread::sleep(Duration::from_millis(1));
    }
    Ok(())
}

/// Returns the path from the copy to a file that is not as it was unpacked, apart from Python's cache of bytecode. `on_folder` is
/// called just before each folder is listed.
///
/// This reads only the files whose inodes have changed. That is quick, and misses a write through a mapping on a tmpfs.
pub fn written_file(enclosure: &Path, on_folder: impl FnMut(&Path)) -> Option<PathBuf> {
    let sealed_at = enclosure.join(SEAL).metadata().ok().map(|it| changed_at(&it));
    find_in_files(enclosure, on_folder, |path, status| {
        let is_own = is_own(enclosure, path, status, Some(changed_at(status)) >= sealed_at);
        if is_own { None } else { path_from_copy(path) }
    })
}

/// Whether a regular file, given by its path in the enclosure, is as Treadle put it there.
pub(crate) fn is_own(enclosure: &Path, path: &Path, status: &Metadata, may_be_read: bool) -> bool {
    let Ok(in_copy) = path.strip_prefix(COPY) else {
        return status.len() == 0 && OWN_EMPTY_FILES.iter().any(|name| path.ends_with(name));
    };
    let has_its_contents = || {
        let nanos = File::open(enclosure.join(path)).and_then(|file| nanos_for_contents(&file));
        nanos.is_ok_and(|it| i64::from(it) == status.mtime_nsec())
    };
    // Some file systems keep only whole seconds. The inode's own time tells those from a program that has set whole seconds.
    let needs_reading = may_be_read && (status.mtime_nsec(), status.ctime_nsec()) != (0, 0);
    status.mtime() == unpacked_time(in_copy, status.len()) && (!needs_reading || has_its_contents())
}

pub(crate) fn path_from_copy(in_enclosure: &Path) -> Option<PathBuf> {
    let mut above = Path::new(COPY).ancestors().enumerate();
    above
        .find_map(|(steps, folder)| Some(Path::new(&"../".repeat(steps)).join(in_enclosure.strip_prefix(folder).ok()?)))
}

fn find_in_files<T>(
    top: &Path,
    mut on_folder: impl FnMut(&Path),
    look_at: impl Fn(&Path, &Metadata) -> Option<T>,
) -> Option<T> {
    let mut folders = vec![PathBuf::new()];
    while let Some(folder) = folders.pop() {
        on_folder(&top.join(&folder));
        for entry in fs::read_dir(top.join(&folder)).into_iter().flatten().flatten() {
            let path = folder.join(entry.file_name());
            let Ok(status) = entry.metadata() else { continue };
            if status.is_dir() && entry.file_name() != BYTECODE {
                folders.push(path);
            } else if status.is_file()
                && let Some(found) = look_at(&path, &status)
            {
                return Some(found);
            }
        }
    }
    None
}

fn changed_at(status: &Metadata) -> (i64, i64) {
    (status.ctime(), status.ctime_nsec())
}

/// The result is a whole number of microseconds, since not every file system keeps more, and is never zero.
fn nanos_for_contents(file: &File) -> io::Result<u32> {
    let (mut reader, mut hasher) = (BufReader::new(file), DefaultHasher::new());
    while !reader.fill_buf()?.is_empty() {
        hasher.write(reader.buffer());
        reader.consume(reader.buffer().len());
    }
    Ok((1 + hasher.finish() % 999_999) as u32 * 1000)
}
