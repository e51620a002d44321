//! Records what this worker has found at each path that it has looked at, for a later life's driver to compare.
//!
//! The listener must not allocate, so it fills `Looks`, whose room is fixed. The end of each attempt turns those into sightings.

use std::mem;
use std::ops::Range;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{LazyLock, Mutex, OnceLock};

use pyo3::prelude::*;
use treadle_core::Set;
use treadle_core::protocol::effects::{Look, SideEffect, Sighting};
use twox_hash::XxHash3_64;

use super::{excuses, new_files, process_links};
use crate::path_states::{self, MISSING, SOME_FOLDER, as_path};
use crate::sync::lock;

const MOST_LOOKS_OF_AN_ATTEMPT: usize = 1 << 14;
const MOST_BYTES_OF_AN_ATTEMPT: usize = 1 << 20;
const MOST_SIGHTINGS: usize = 1 << 18;

static RECORD: OnceLock<Record> = OnceLock::new();
/// The listener never takes this lock.
static IMPORTED: LazyLock<Mutex<Set<PathBuf>>> = LazyLock::new(Mutex::default);
static HAS_MISSED_ANY: AtomicBool = AtomicBool::new(false);

#[derive(Debug)]
struct Record {
    code_cache: PathBuf,
    /// Where the node has its own packages and settings.
    nodes_own: Vec<PathBuf>,
    /// What is here may change at any time, and changes no result.
    unwatched: Vec<PathBuf>,
    view: u64,
    fresh: Mutex<Looks>,
    /// The listener never takes this lock.
    settled: Mutex<Settled>,
}

#[derive(Debug)]
struct Settled {
    spare: Looks,
    sightings: Set<Sighting>,
    has_seen_a_change: bool,
}

#[derive(Debug)]
struct Looks {
    names: Vec<u8>,
    found: Vec<Found>,
    hashes: Set<(u64, Look)>,
}

#[derive(Debug)]
struct Found {
    name: Range<usize>,
    look: Look,
    state: u64,
    /// The call was to make the path unless it was there.
    is_claim: bool,
}

impl Looks {
    fn new() -> Self {
        let mut hashes = Set::default();
        hashes.reserve(MOST_LOOKS_OF_AN_ATTEMPT);
        let found = Vec::with_capacity(MOST_LOOKS_OF_AN_ATTEMPT);
        Self { names: Vec::with_capacity(MOST_BYTES_OF_AN_ATTEMPT), found, hashes }
    }

    fn iter(&self) -> impl Iterator<Item = (&Path, &Found)> {
        self.found.iter().map(|found| (as_path(&self.names[found.name.clone()]), found))
    }

    fn clear(&mut self) {
        self.names.clear();
        self.found.clear();
        self.hashes.clear();
    }
}

#[pyfunction]
pub fn record_sightings(code_cache: PathBuf, nodes_own: Vec<PathBuf>, unwatched: Vec<PathBuf>) {
    let settled = Settled { spare: Looks::new(), sightings: Set::default(), has_seen_a_change: false }.into();
    _ = RECORD.set(Record {
        code_cache,
        nodes_own,
        unwatched,
        view: *path_states::VIEW,
        fresh: Looks::new().into(),
        settled,
    });
}

/// The search itself is excused, since it lists folders in which a run often writes. A key covers the shipped modules.
#[pyfunction]
pub fn record_missed_module(path: PathBuf) {
    let Some(path) = process_links::resolve(&path, Look::Existence, &mut [0; _]).map(Path::to_owned) else {
        return new_files::on_look(None, Look::Existence);
    };
    if RECORD.get().is_some_and(|it| !path.starts_with(&it.code_cache)) && !excuses::covers_path(&path) {
        [path.with_extension("py"), path].iter().for_each(|it| on_look(it, Look::Existence, false));
    }
}

/// Any other Python file among the shipped ones is data, which a task may rewrite.
#[pyfunction]
pub fn record_found_module(path: PathBuf) {
    let resolved = process_links::resolve(&path, Look::Contents, &mut [0; _]).map(Path::to_owned);
    lock(&IMPORTED).extend(resolved);
}

/// A thread is about to look at this path.
pub(super) fn on_look(path: &Path, look: Look, is_claim: bool) {
    let Some(record) = RECORD.get() else { return };
    if !path.starts_with(&record.code_cache) && record.unwatched.iter().any(|it| path.starts_with(it)) {
        return;
    }
    let name = path.as_os_str().as_bytes();
    let hash = (XxHash3_64::oneshot(name), look);
    let Looks { names, found, hashes } = &mut *lock(&record.fresh);
    if hashes.contains(&hash) {
        return;
    }
    if found.len() == MOST_LOOKS_OF_AN_ATTEMPT || names.len() + name.len() > MOST_BYTES_OF_AN_ATTEMPT {
        return HAS_MISSED_ANY.store(true, Ordering::Relaxed);
    }
    let state = path_states::of(path, look, 0);
    found.push(Found { name: names.len()..names.len() + name.len(), look, state, is_claim });
    names.extend_from_slice(name);
    hashes.insert(hash);
}

/// Call this as an attempt ends. It returns the new sightings, or else why no later life could tell what this worker has seen.
pub fn take() -> Result<Vec<Sighting>, SideEffect> {
    let record = RECORD.get().ok_or(SideEffect::Unknown)?;
    let Settled { spare: looks, sightings, has_seen_a_change } = &mut *lock(&record.settled);
    mem::swap(looks, &mut lock(&record.fresh));
    let mut latest = Vec::new();
    // What is in a temporary file or folder is the attempt's own doing. One that is still there counts as a change.
    let made: Set<_> = looks.iter().filter(|(_, it)| it.is_claim && it.state == MISSING).map(|it| it.0).collect();
    for (path, found) in looks.iter() {
        let is_own = path.ancestors().any(|it| made.contains(it));
        let sighting = (!is_own).then(|| record.sighting(path, found)).flatten();
        // A later life could find the path as it was at first, and then give it other contents.
        *has_seen_a_change |=
            (!is_own || found.state == MISSING) && path_states::of(path, found.look, 0) != found.state;
        latest.extend(sighting.filter(|it| sightings.len() < MOST_SIGHTINGS && sightings.insert(it.clone())));
    }
    looks.clear();
    if HAS_MISSED_ANY.load(Ordering::Relaxed) || sightings.len() == MOST_SIGHTINGS {
        return Err(SideEffect::SawTooMuch);
    }
    if *has_seen_a_change { Err(SideEffect::ReadNewFile) } else { Ok(latest) }
}

impl Record {
    fn sighting(&self, path: &Path, &Found { look, state, .. }: &Found) -> Option<Sighting> {
        let is_file_of = |kind: &str| {
            path.extension().is_some_and(|it| it == kind)
                && path_states::status(path, 0).is_ok_and(|it| path_states::kind(&it) == libc::S_IFREG)
        };
        // The driver's machine need not have the folders on the way to these.
        if state == SOME_FOLDER
            && self.nodes_own.iter().chain(&self.unwatched).chain([&self.code_cache]).any(|it| it.starts_with(path))
        {
            return None;
        }
        if path.starts_with(&self.code_cache) {
            let is_code = lock(&IMPORTED).contains(path) || is_file_of("so");
            return (state != SOME_FOLDER && !is_code).then_some(Sighting::ShippedFiles);
        }
        if self.nodes_own.iter().any(|it| path.starts_with(it)) {
            let path = path.as_os_str().as_bytes().to_vec();
            return Some(Sighting::MachinesOwn { path, look, state, view: self.view });
        }
        let text = is_file_of("py").then(|| excuses::excusing(|| path_states::of_text(path))).flatten();
        let path = path.as_os_str().as_bytes().to_vec();
        Some(match text {
            Some(text) => Sighting::Source { path, text },
            None => Sighting::Path { path, look, state },
        })
    }
}
