//! Clears the folders that a node has for its jobs: see `kept_files` for what stays of them.
//!
//! `_runtime_env/code_cache.py` names a worker's `JOB-KIND-DIGEST`, with a dot and more until it is complete. A command's is `JOB`,
//! beside `JOB.packages`.

use std::io::ErrorKind;
use std::path::Path;
use std::time::Instant;
use std::{fs, io, thread};

use treadle_core::protocol::ids::JobId;
use treadle_net::kept_files::{self, Kept};

use crate::timing::{KEEP_REMOVING_FOR, PAUSE_BETWEEN_REMOVALS};

/// The subfolder of a node's folder in which workers unpack the code that drivers send.
pub const CODE: &str = "treadle-code";
/// The subfolder in which commands run.
pub const SUBMITTED: &str = "treadle-submitted";
/// `_runtime_env` keeps these beside the folders, for its locks and to end uv's search for settings.
const OWN_EMPTY_FILES: [&str; 3] = ["locks", "uv.toml", "pyproject.toml"];
const KINDS: [(&str, Kind); 5] = [
    ("-files-", Kind::Copy),
    ("-trials-", Kind::Trials),
    ("-build-", Kind::Own),
    ("-packages-", Kind::Own),
    ("-scratch-", Kind::Own),
];

/// A folder that Treadle has made for a job.
#[derive(Debug)]
pub struct JobFolder {
    pub name: String,
    pub job: JobId,
    pub kind: Kind,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// The enclosure of a copy of the user's folder, or of an empty one that stands for it.
    Copy,
    /// The enclosure in which Tune's and Train's workers run. Nobody expects its files to be elsewhere, so they fail no job.
    Trials,
    /// Nothing in it is the job's output.
    Own,
}

impl JobFolder {
    fn named(name: String) -> Option<Self> {
        let (stem, is_whole) = name.split_once('.').map_or((&*name, true), |(stem, _)| (stem, false));
        let of_kind = |(word, kind)| Some((stem.split_once(word)?.0, kind));
        let (job, kind) = KINDS.into_iter().find_map(of_kind).unwrap_or((stem, Kind::Copy));
        Some(Self { job: JobId::parse(job)?, kind: if is_whole { kind } else { Kind::Own }, name })
    }

    fn clear(&self, parent: &Path) -> io::Result<Option<Kept>> {
        let path = parent.join(&self.name);
        if self.kind == Kind::Own {
            return remove_patiently(&path).map(|()| None);
        }
        let kept = kept_files::clear(&path, &self.job.to_string());
        Ok(kept.map(|it| Kept { example: it.example.filter(|_| self.kind == Kind::Copy), ..it }))
    }
}

pub fn list(parent: &Path) -> impl Iterator<Item = JobFolder> {
    let entries = fs::read_dir(parent).into_iter().flatten().flatten();
    let folders = entries.filter(|entry| entry.file_type().is_ok_and(|it| it.is_dir()));
    folders.filter_map(|entry| JobFolder::named(entry.file_name().into_string().ok()?))
}

/// Clears the enclosures in which a job has written. Its processes here must have ended.
pub fn keep_files(parent: &Path, job: JobId) -> Vec<Kept> {
    let enclosures = Vec::from_iter(list(parent).filter(|it| it.job == job && it.kind != Kind::Own));
    let written_in = enclosures.iter().filter(|it| kept_files::has_any(&parent.join(&it.name)));
    written_in.filter_map(|it| it.clear(parent).ok()?).collect()
}

/// Clears all of a job's folders. Removing its packages and its other copies may take long, so the job's end need not wait.
pub fn clear(parent: &Path, job: JobId) {
    for folder in Vec::from_iter(list(parent).filter(|it| it.job == job)) {
        if let Ok(Some(kept)) = folder.clear(parent) {
            tracing::warn!(%job, folder = %kept.folder.display(), "the files that a job wrote are kept");
        }
    }
}

/// Clears the folders of all jobs, while no node runs in this folder. Returns where files have been kept.
pub fn clear_all(node_folder: &Path) -> io::Result<Vec<Kept>> {
    let mut kept = Vec::new();
    for (name, parent) in [CODE, SUBMITTED].map(|name| (name, node_folder.join(name))) {
        for folder in Vec::from_iter(list(&parent)) {
            kept.extend(folder.clear(&parent)?);
        }
        let mut has_others = false;
        for entry in fs::read_dir(&parent).into_iter().flatten().flatten() {
            let (name, status) = (entry.file_name().to_string_lossy().into_owned(), entry.metadata());
            if OWN_EMPTY_FILES.contains(&&*name) && status.as_ref().is_ok_and(|it| it.len() == 0) {
                let _ = fs::remove_file(entry.path());
            } else {
                has_others |= status.is_ok_and(|it| !it.is_dir() || JobFolder::named(name).is_none());
            }
        }
        // Those were written above an enclosure, by a job that cannot be known.
        if has_others {
            kept.extend(kept_files::set_aside(&parent, node_folder, name).map(|folder| Kept { folder, example: None }));
        }
        let _ = fs::remove_dir(&parent);
    }
    Ok(kept)
}

/// The processes of a node that has just been killed may still be unpacking files in the folder, or removing them.
pub fn remove_patiently(folder: &Path) -> io::Result<()> {
    let give_up = Instant::now() + KEEP_REMOVING_FOR;
    loop {
        match fs::remove_dir_all(folder) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
            Err(error) if error.kind() == ErrorKind::DirectoryNotEmpty && Instant::now() < give_up => {
                thread::sleep(PAUSE_BETWEEN_REMOVALS)
            }
            outcome => return outcome,
        }
    }
}
