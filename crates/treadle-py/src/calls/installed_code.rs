//! A hash of the files in a `site-packages` folder, however they came to be as they are.
//!
//! A file is read only if its package's `RECORD` cannot speak for it. So equal installations have equal hashes, and an edit by
//! hand shows. A named run's first task waits for this, and there are tens of thousands of files, so threads share the walk.

use std::ffi::OsStr;
use std::fs::{self, Metadata};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use pyo3::exceptions::PyOSError;
use pyo3::prelude::*;
use rayon::prelude::*;
use rustc_hash::FxHashMap;
use twox_hash::XxHash3_128;

/// Metadata and bytecode differ from one installation to the next.
const NOT_CODE: [&str; 3] = [".dist-info", ".egg-info", "__pycache__"];
const MOST_THREADS: usize = 8;

struct File {
    /// The path from `site-packages`.
    name: Vec<u8>,
    status: Metadata,
}

impl File {
    /// A copy may keep its source's time, but not that of its inode. That says nothing of a file that environments share, since
    /// each new link changes it.
    fn is_no_newer_than(&self, record: &Metadata) -> bool {
        let (written, changed) =
            (|it: &Metadata| (it.mtime(), it.mtime_nsec()), |it: &Metadata| (it.ctime(), it.ctime_nsec()));
        written(&self.status) <= written(record)
            && (self.status.nlink() > 1 || changed(&self.status) <= changed(record))
    }
}

/// `hash_file` is given a path, and returns the file's hash in the form that a `RECORD` has.
#[pyfunction]
pub fn hash_installed_code(py: Python<'_>, folder: PathBuf, hash_file: &Bound<'_, PyAny>) -> PyResult<u128> {
    let threads = std::thread::available_parallelism().map_or(1, usize::from).min(MOST_THREADS);
    let scan_in_pool = || {
        let pool = rayon::ThreadPoolBuilder::new().num_threads(threads);
        pool.build_scoped(rayon::ThreadBuilder::run, |pool| pool.install(|| scan(&folder)))
    };
    let (mut sum, unrecorded) = py.detach(scan_in_pool).map_err(|error| PyOSError::new_err(error.to_string()))?;
    for name in unrecorded {
        let content: String = hash_file.call1((folder.join(OsStr::from_bytes(&name)),))?.extract()?;
        sum = sum.wrapping_add(hash(&name, content.as_bytes()));
    }
    Ok(sum)
}

fn hash(name: &[u8], content: &[u8]) -> u128 {
    XxHash3_128::oneshot(&[name, content].join(&b','))
}

/// Returns the sum of the hashes of the files that are as recorded, and the names of the others.
fn scan(folder: &Path) -> (u128, Vec<Vec<u8>>) {
    let records: Vec<_> = entries(folder).par_iter().filter_map(|it| record_in(&it.path())).collect();
    let parse = || {
        let lines = records.iter().flat_map(|(text, at)| text.lines().map(move |line| (line, at)));
        FxHashMap::from_iter(lines.filter_map(|(line, at)| {
            let (rest, size) = line.rsplit_once(',')?;
            let (name, content) = rest.rsplit_once(',')?;
            Some((name.as_bytes(), (content, size.parse::<u64>().ok()?, at)))
        }))
    };
    let (recorded, files) = rayon::join(parse, || files_in(folder, b"", &[]));
    let (mut sum, mut unrecorded) = (0_u128, Vec::new());
    for file in files {
        match recorded.get(&file.name[..]) {
            Some(&(content, size, at)) if size == file.status.len() && file.is_no_newer_than(at) => {
                sum = sum.wrapping_add(hash(&file.name, content.as_bytes()));
            }
            _ => unrecorded.push(file.name),
        }
    }
    (sum, unrecorded)
}

/// What cannot be listed cannot be imported either.
fn entries(folder: &Path) -> Vec<fs::DirEntry> {
    fs::read_dir(folder).into_iter().flatten().flatten().collect()
}

fn record_in(metadata: &Path) -> Option<(String, Metadata)> {
    let path = (metadata.extension()? == "dist-info").then(|| metadata.join("RECORD"))?;
    Some((fs::read_to_string(&path).ok()?, path.metadata().ok()?))
}

/// `above` has the device and inode of each folder on the way here, since links may form a cycle.
fn files_in(folder: &Path, prefix: &[u8], above: &[(u64, u64)]) -> Vec<File> {
    let (mut files, mut folders) = (Vec::new(), Vec::new());
    for entry in entries(folder) {
        let name = [prefix, entry.file_name().as_bytes()].concat();
        let is_link = entry.file_type().is_ok_and(|it| it.is_symlink());
        let found: Option<Metadata> = if is_link { entry.path().metadata() } else { entry.metadata() }.ok();
        match found {
            Some(it) if it.is_file() => files.push(File { name, status: it }),
            _ if NOT_CODE.iter().any(|it| name.ends_with(it.as_bytes())) => {}
            Some(it) if it.is_dir() && !above.contains(&(it.dev(), it.ino())) => {
                folders.push((entry.path(), [&name[..], b"/"].concat(), [above, &[(it.dev(), it.ino())]].concat()))
            }
            _ => {}
        }
    }
    files.par_extend(folders.par_iter().flat_map_iter(|(path, prefix, above)| files_in(path, prefix, above)));
    files
}
