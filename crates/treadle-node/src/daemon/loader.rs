//! Reads the extents of one I/O job into memory.
//!
//! The pieces in runs are read file by file, in the order in which they lie there. A reader's come from bands, and are
//! handed on without a copy where that keeps little else in memory. Whole parts are read in one pass, which skips what is
//! not wanted. An error counts only against the extent that has it.

use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use bytes::Bytes;
use treadle_core::Map;
use treadle_core::node::{Access, Extent, FileId, IoError, IoResult, RunLayout};
use treadle_core::protocol::wire::SHARE_FROM_BYTES;
use treadle_net::memory::Buffer;

use super::band_cache::{BandCache, Section};
use super::direct_io::{self, BlockBuffer};
use super::run_table::{Run, RunTable};
use super::spill_files::{SpillFiles, transient};

/// Small extents share a pooled buffer of up to this size. Separate heap allocations would leave each I/O thread's heap as
/// large as it had ever been, and a reader of any one extent keeps the whole buffer alive.
const LOAD_TOGETHER_BYTES: usize = 256 << 10;
const PREPARE_FROM_BYTES: usize = 16 << 10;
/// A cloud volume reads about this much in the time that it allows for one operation.
const WORTH_A_READ_BYTES: u64 = 32 << 10;
/// Long reads and writes are made in steps of this size, so that their progress can be seen.
const STEP_BYTES: usize = 512 << 10;
/// A buffer larger than this is nearly always for a local process, so the daemon does not keep its pages mapped.
const MOST_MAPPED_BYTES: usize = 16 << 20;
/// A job's pieces are left in their band if they are at least this fraction of it.
const LEND_FROM_ONE_IN: u64 = 8;

pub struct Loader<'d> {
    pub files: &'d SpillFiles,
    pub runs: &'d RunTable,
    pub bands: &'d BandCache,
    /// Makes the buffers for large extents.
    pub allocate_large: fn(usize) -> std::io::Result<Buffer>,
    pub on_progress: &'d dyn Fn(),
}

/// Where the extents of one job go.
struct Outputs<'l> {
    loader: &'l Loader<'l>,
    groups: Vec<Group>,
    slots: Vec<Slot>,
    /// All the extents are wanted in one buffer, which is of no use once any has failed.
    is_packed: bool,
    error: Option<IoError>,
}

struct Group {
    len: usize,
    has_large: bool,
    /// It is made when it is first needed.
    buffer: Option<Buffer>,
}

struct Slot {
    group: usize,
    place: Range<usize>,
    /// The extent's result, unless that is its place in its group's buffer.
    result: Option<IoResult>,
}

/// A range of a run's file, and where in which slot it is wanted.
struct Span {
    range: Range<u64>,
    slot: usize,
    to: usize,
}

impl Loader<'_> {
    pub fn load(&self, extents: Vec<Extent>, access: Access) -> Vec<IoResult> {
        let mut outputs = Outputs::new(self, &extents, false);
        self.read(extents, access, &mut outputs);
        let buffers = Vec::from_iter(outputs.groups.into_iter().map(Group::freeze));
        outputs.slots.into_iter().map(|it| it.result.unwrap_or_else(|| Ok(buffers[it.group].slice(it.place)))).collect()
    }

    /// Copies the extents into one buffer. Each extent is dropped as soon as it has been copied, so joining buffers
    /// does not need twice their memory.
    pub fn pack(&self, extents: Vec<Extent>) -> IoResult {
        let mut outputs = Outputs::new(self, &extents, true);
        self.read(extents, Access::Parts, &mut outputs);
        outputs.error.map_or_else(|| Ok(outputs.groups.pop().map(Group::freeze).unwrap_or_default()), Err)
    }

    fn read(&self, extents: Vec<Extent>, access: Access, outputs: &mut Outputs) {
        let mut in_runs = Map::<FileId, Option<(Arc<Run>, Vec<Span>)>>::default();
        for (slot, extent) in extents.into_iter().enumerate() {
            let mut to = 0;
            if let Extent::Disk { file, range } = &extent
                && let Some((_, wanted)) =
                    in_runs.entry(*file).or_insert_with(|| Some((self.runs.get(*file)?, Vec::new())))
            {
                wanted.push(Span { range: range.clone(), slot, to });
                continue;
            }
            for step in steps(&extent) {
                let place = to..to + step.bytes() as usize;
                to = place.end;
                outputs.fill(slot, place, |into| match step {
                    Extent::Memory(bytes) => copy(&bytes, into),
                    Extent::Disk { file, range } => self.files.read(file, |open| open.read_exact_at(into, range.start)),
                });
            }
        }
        let mut last_index = 0;
        for (run, wanted) in in_runs.into_values().flatten() {
            let mut spans = locate(&run.layout, wanted, &mut last_index);
            let mut left = &mut spans[..];
            while !left.is_empty() && !outputs.is_futile() {
                self.read_next(&run, left, access, outputs);
                let finished = left.iter().take_while(|it| it.range.is_empty() || outputs.has_failed(it.slot)).count();
                left = &mut left[finished..];
            }
        }
    }

    /// Makes one read, which has at least the start of the first span, and takes what it has off the spans.
    fn read_next(&self, run: &Run, spans: &mut [Span], access: Access, outputs: &mut Outputs) {
        let start = spans[0].range.start;
        let (section, bounds) = run.section_at(start);
        // A band that outlasts a bulk read would have to wait for all of that read, and there is no room for so many.
        let has_long_columns =
            section == Section::Merged && run.layout.mean_column_bytes() >= LOAD_TOGETHER_BYTES as u64;
        let reads_ahead = access != Access::Parts && !(access == Access::Bulk && has_long_columns);
        if (section == Section::Unmerged || !reads_ahead)
            && length_of(&spans[0].range) >= LOAD_TOGETHER_BYTES
            && outputs.is_whole(&spans[0])
        {
            return outputs.set(spans[0].slot, self.read_in_place(run.file, std::mem::take(&mut spans[0].range)));
        }
        let (widest_gap, most) = (if reads_ahead { 0 } else { WORTH_A_READ_BYTES }, start + STEP_BYTES as u64);
        let mut end = start;
        for span in spans.iter() {
            if span.range.start > end + widest_gap || span.range.start >= most {
                break;
            }
            // A piece that two reads share would have to be copied.
            let is_short = !reads_ahead && length_of(&span.range) <= STEP_BYTES;
            if !reads_ahead && !is_short && end > start {
                break;
            }
            end = end.max(if is_short { span.range.end } else { span.range.end.min(most) });
        }
        let band = reads_ahead
            .then(|| self.bands.band((run.file, bounds), start..end, self.runs.streams_in(section), section));
        let held = band.as_ref().map_or(start..end, |band| band.range.clone());
        let loaded = self.files.read(run.file, |open| {
            let read = || direct_io::read(open, held.clone()).ok();
            Ok(band.as_ref().map_or_else(read, |band| band.get_or_load(read).cloned()))
        });

        let count = spans.iter().take_while(|span| held.contains(&span.range.start)).count();
        let held_of = |span: &Span| span.range.start..span.range.end.min(held.end);
        let taken = spans[..count].iter().map(|span| length_of(&held_of(span)) as u64).sum::<u64>();
        let may_lend =
            matches!(access, Access::Passing | Access::Bulk) && taken * LEND_FROM_ONE_IN >= held.end - held.start;
        for span in &mut spans[..count] {
            let wanted = held_of(span);
            let (from, place) = ((wanted.start - held.start) as usize, span.to..span.to + length_of(&wanted));
            match &loaded {
                Ok(Some(bytes)) if may_lend && wanted == span.range && outputs.is_whole(span) => {
                    outputs.set(span.slot, Ok(bytes.slice(from..from + place.len())));
                }
                Ok(Some(bytes)) => {
                    outputs.fill(span.slot, place.clone(), |into| copy(&bytes[from..][..into.len()], into))
                }
                // The error may be in other pieces' bytes, so each piece is read again alone.
                Ok(None) => outputs.fill(span.slot, place.clone(), |into| {
                    copy(&self.files.read(run.file, |open| direct_io::read(open, wanted.clone()))?, into)
                }),
                Err(error) => outputs.set(span.slot, Err(*error)),
            }
            (span.range.start, span.to) = (wanted.end, place.end);
        }
        if let Some(band) = band {
            self.bands.note_taken(&band, if let Ok(Some(_)) = loaded { taken } else { held.end - held.start });
        }
    }

    /// Has the disk put a long range straight into the buffer that is returned.
    fn read_in_place(&self, file: FileId, range: Range<u64>) -> IoResult {
        let allocate = if length_of(&range) >= SHARE_FROM_BYTES { self.allocate_large } else { Buffer::private };
        let mut blocks = BlockBuffer::new(range, allocate).map_err(transient)?;
        for step in blocks.steps(STEP_BYTES) {
            self.fill(&mut blocks.buffer, step.place.clone(), |into| {
                self.files.read(file, |open| step.read(open, into))
            })?;
        }
        Ok(blocks.freeze())
    }

    /// Has `write` fill a range of a buffer.
    fn fill(
        &self,
        buffer: &mut Buffer,
        place: Range<usize>,
        write: impl FnOnce(&mut [u8]) -> Result<(), IoError>,
    ) -> Result<(), IoError> {
        // Either call costs more than the pages of a small piece do.
        let is_large = place.len() >= PREPARE_FROM_BYTES;
        if is_large {
            buffer.prepare(place.clone());
        }
        write(&mut buffer[place.clone()])?;
        if is_large && buffer.len() > MOST_MAPPED_BYTES {
            buffer.unmap_filled(place);
        }
        (self.on_progress)();
        Ok(())
    }
}

impl<'l> Outputs<'l> {
    fn new(loader: &'l Loader, extents: &[Extent], is_packed: bool) -> Self {
        let (mut groups, mut slots) = (Vec::<Group>::new(), Vec::with_capacity(extents.len()));
        for len in extents.iter().map(|extent| extent.bytes() as usize) {
            if groups.last().is_none_or(|last| !is_packed && last.len + len > LOAD_TOGETHER_BYTES) {
                groups.push(Group { len: 0, has_large: false, buffer: None });
            }
            let (group, last) = (groups.len() - 1, groups.last_mut().expect("one was just added"));
            slots.push(Slot { group, place: last.len..last.len + len, result: (len == 0).then(|| Ok(Bytes::new())) });
            last.len += len;
            last.has_large |= len >= SHARE_FROM_BYTES;
        }
        Self { loader, groups, slots, is_packed, error: None }
    }

    /// Returns whether the span is all of an extent that need not be in its group's buffer.
    fn is_whole(&self, span: &Span) -> bool {
        !self.is_packed && self.slots[span.slot].place.len() == length_of(&span.range)
    }

    fn has_failed(&self, slot: usize) -> bool {
        self.error.is_some() && matches!(self.slots[slot].result, Some(Err(_)))
    }

    fn is_futile(&self) -> bool {
        self.is_packed && self.error.is_some()
    }

    fn set(&mut self, slot: usize, result: IoResult) {
        match result {
            Ok(_) => (self.loader.on_progress)(),
            Err(error) => self.error = Some(error),
        }
        self.slots[slot].result = Some(result);
    }

    /// Has `write` fill a range of an extent, unless the extent is of no use any more.
    fn fill(&mut self, slot: usize, range: Range<usize>, write: impl FnOnce(&mut [u8]) -> Result<(), IoError>) {
        if self.has_failed(slot) || self.is_futile() {
            return;
        }
        let (start, group) = (self.slots[slot].place.start, &mut self.groups[self.slots[slot].group]);
        let buffer = group.buffer(self.loader);
        if let Err(error) = buffer.and_then(|it| self.loader.fill(it, start + range.start..start + range.end, write)) {
            self.set(slot, Err(error));
        }
    }
}

impl Group {
    fn buffer(&mut self, loader: &Loader) -> Result<&mut Buffer, IoError> {
        let allocate = if self.has_large { loader.allocate_large } else { Buffer::private };
        match &mut self.buffer {
            Some(buffer) => Ok(buffer),
            none => Ok(none.insert(allocate(self.len).map_err(transient)?)),
        }
    }

    fn freeze(self) -> Bytes {
        self.buffer.map(Buffer::freeze).unwrap_or_default()
    }
}

/// Turns spans of the store's addresses into spans of the file, in the file's order.
fn locate(layout: &RunLayout, wanted: Vec<Span>, last_index: &mut u32) -> Vec<Span> {
    layout.prefetch(*last_index, wanted.len());
    let mut spans = Vec::with_capacity(wanted.len());
    for Span { range, slot, mut to } in wanted {
        for range in layout.locate(range, last_index) {
            spans.push(Span { range: range.clone(), slot, to });
            to += length_of(&range);
        }
    }
    spans.sort_unstable_by_key(|span| span.range.start);
    spans
}

fn copy(from: &[u8], into: &mut [u8]) -> Result<(), IoError> {
    into.copy_from_slice(from);
    Ok(())
}

/// Splits an extent into extents of at most [`STEP_BYTES`].
pub fn steps(extent: &Extent) -> impl Iterator<Item = Extent> {
    (0..extent.bytes())
        .step_by(STEP_BYTES)
        .map(|start| extent.slice(start..extent.bytes().min(start + STEP_BYTES as u64)))
}

fn length_of(range: &Range<u64>) -> usize {
    (range.end - range.start) as usize
}
