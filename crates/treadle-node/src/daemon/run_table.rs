//! Keeps the layout of each run, and knows which runs share a file.
//!
//! Trimming a file makes a new run, whose pieces stay in that file. Loads that were planned earlier still address the old one,
//! so the freed blocks are given back only once the store has deleted that.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::{Arc, Mutex};

use treadle_core::Map;
use treadle_core::node::{FileId, KeptRow, RunLayout};

use super::band_cache::Section;
use super::spill_files::lock;

#[derive(Default)]
pub struct RunTable(Mutex<State>);

#[derive(Default)]
struct State {
    runs: Map<FileId, Arc<Run>>,
    unmerged_rows: usize,
    trimmed_files: Map<FileId, TrimmedFile>,
}

struct TrimmedFile {
    /// The store's names for the file. Each has all the pieces of the later ones.
    names: BTreeSet<FileId>,
    holes: Arc<[Range<u64>]>,
}

pub struct Run {
    pub layout: RunLayout,
    /// The name under which the file was written.
    pub file: FileId,
    holes: Arc<[Range<u64>]>,
}

/// What the store no longer needs, once it has deleted a name.
pub enum Freed {
    File(FileId),
    /// The file will then take `size` bytes.
    Holes {
        file: FileId,
        holes: Vec<Range<u64>>,
        size: u64,
    },
    Nothing,
}

impl Run {
    /// Returns the section of the file that has this offset, and that section's range.
    pub fn section_at(&self, offset: u64) -> (Section, Range<u64>) {
        let merged = self.layout.merged_bytes();
        if offset < merged { (Section::Merged, 0..merged) } else { (Section::Unmerged, merged..self.layout.size()) }
    }

    pub fn size_without_holes(&self) -> u64 {
        let in_holes: u64 = self.holes.iter().map(|hole| hole.end - hole.start).sum();
        self.layout.size().next_multiple_of(RunLayout::BLOCK_BYTES) - in_holes
    }
}

impl RunTable {
    pub fn get(&self, name: FileId) -> Option<Arc<Run>> {
        lock(&self.0).runs.get(&name).cloned()
    }

    /// Lists the store's names for a file, oldest first.
    pub fn names_of(&self, file: FileId) -> BTreeSet<FileId> {
        lock(&self.0).trimmed_files.get(&file).map_or_else(|| [file].into(), |trimmed| trimmed.names.clone())
    }

    /// Returns at how many places the readers of one index may be reading.
    pub fn streams_in(&self, section: Section) -> usize {
        let state = lock(&self.0);
        if section == Section::Merged { state.runs.len() } else { state.unmerged_rows }
    }

    pub fn insert(&self, file: FileId, layout: RunLayout) {
        lock(&self.0).insert(file, Run { layout, file, holes: Arc::default() }.into());
    }

    pub fn trim(&self, from: FileId, to: FileId, rows: &[KeptRow]) -> Arc<Run> {
        let old = self.get(from);
        let layout = RunLayout::trimmed(old.as_ref().map(|old| &old.layout), rows);
        let run = Arc::new(Run { holes: layout.holes().into(), layout, file: old.map_or(from, |old| old.file) });
        let (mut state, untrimmed) = (lock(&self.0), || TrimmedFile { names: [from].into(), holes: Arc::default() });
        state.trimmed_files.entry(run.file).or_insert_with(untrimmed).names.insert(to);
        state.insert(to, run.clone());
        run
    }

    pub fn remove(&self, name: FileId) -> Freed {
        let mut guard = lock(&self.0);
        let State { runs, unmerged_rows, trimmed_files } = &mut *guard;
        let removed = runs.remove(&name);
        *unmerged_rows -= removed.as_ref().map_or(0, |run| run.layout.unmerged_rows());
        let file = removed.as_ref().map_or(name, |run| run.file);
        let Some(trimmed) = trimmed_files.get_mut(&file) else { return Freed::File(file) };
        trimmed.names.remove(&name);
        match trimmed.names.first() {
            Some(&oldest) if oldest < name => Freed::Nothing,
            Some(oldest) => {
                let run = &runs[oldest];
                let old = std::mem::replace(&mut trimmed.holes, run.holes.clone());
                let is_new =
                    |it: &&Range<u64>| old.binary_search_by_key(&(it.start, it.end), |it| (it.start, it.end)).is_err();
                Freed::Holes {
                    file,
                    holes: run.holes.iter().filter(is_new).cloned().collect(),
                    size: run.size_without_holes(),
                }
            }
            None => {
                trimmed_files.remove(&file);
                Freed::File(file)
            }
        }
    }
}

impl State {
    fn insert(&mut self, name: FileId, run: Arc<Run>) {
        self.unmerged_rows += run.layout.unmerged_rows();
        self.runs.insert(name, run);
    }
}
