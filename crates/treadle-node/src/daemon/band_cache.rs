//! Reads runs in *bands*. A band is a range of a run that holds the pieces of several adjacent indices. The first reader
//! that wants any of it loads all of it, and the readers of the next indices then find their pieces in memory.
//!
//! A band is used up once as many bytes have been taken from it as it has. It is then kept only until the next of its file is,
//! since some inputs are read twice. A band is also dropped when it is old, or when its room is needed.
//!
//! Bands are as wide as lets every run have one. They narrow while most of what is loaded goes unused, as when readers
//! come in no order, and widen again when it is used. See journal/merged-runs.md.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};
use std::time::Instant;

use bytes::Bytes;
use treadle_core::node::FileId;

use crate::timing::KEEP_BANDS_FOR;

/// This much may be beside the store.
const LEAST_ROOM_BYTES: u64 = 16 << 20;
const NARROWEST_BYTES: u64 = 4 << 10;
const WIDEST_BYTES: u64 = 512 << 10;
/// The width is judged each time that this many bands of that width have been dropped.
const JUDGE_AFTER_BANDS: u64 = 32;

/// The two sections of a run are read by different readers, so each has its own width.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Section {
    Merged,
    Unmerged,
}

pub struct BandCache {
    most_bytes: AtomicU64,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    bands: BTreeMap<(FileId, u64), Entry>,
    /// The bands by their serial numbers, and so oldest first.
    by_age: BTreeMap<u64, (FileId, u64)>,
    /// Where the band ends that was last used up in each file.
    used_up_to: BTreeMap<FileId, u64>,
    /// Where that band begins, while it is kept.
    used_up: BTreeMap<FileId, u64>,
    last_serial: u64,
    bytes: u64,
    widths: [Width; 2],
}

struct Width {
    bytes: u64,
    /// The bands of this width that have been dropped: their number, their size, and what was taken from them.
    dropped: (u64, u64, u64),
}

impl Default for Width {
    fn default() -> Self {
        Self { bytes: WIDEST_BYTES, dropped: (0, 0, 0) }
    }
}

struct Entry {
    band: Arc<Band>,
    section: Section,
    width: u64,
    created_at: Instant,
    taken: u64,
}

pub struct Band {
    pub range: Range<u64>,
    file: FileId,
    serial: u64,
    bytes: OnceLock<Option<Bytes>>,
}

impl Band {
    /// Only the first caller runs `load`, and the others wait for it. Returns `None` if that has failed.
    pub fn get_or_load(&self, load: impl FnOnce() -> Option<Bytes>) -> Option<&Bytes> {
        self.bytes.get_or_init(load).as_ref()
    }
}

impl BandCache {
    pub fn new() -> Self {
        Self { most_bytes: LEAST_ROOM_BYTES.into(), state: Mutex::default() }
    }

    /// Bands take the room that the store's replicas leave, which is usually the fifth that spilling keeps free.
    pub fn set_room(&self, bytes: u64) {
        let most_bytes = bytes.max(LEAST_ROOM_BYTES);
        if self.most_bytes.swap(most_bytes, Ordering::Relaxed) > most_bytes {
            self.state().shrink_to(most_bytes);
        }
    }

    /// Returns what would be freed if the bands were given no room.
    pub fn droppable_bytes(&self) -> u64 {
        self.state().bytes.saturating_sub(LEAST_ROOM_BYTES)
    }

    /// Returns the band with the first byte of `wanted`, in a section of a run that has these `bounds`. Such
    /// sections are being read at up to `streams` places.
    pub fn band(
        &self,
        (file, bounds): (FileId, Range<u64>),
        wanted: Range<u64>,
        streams: usize,
        section: Section,
    ) -> Arc<Band> {
        let (mut state, most_bytes) = (self.state(), self.most_bytes.load(Ordering::Relaxed));
        let before = state.bands.range((file, 0)..=(file, wanted.start)).next_back().map(|(_, entry)| &entry.band);
        if let Some(band) = before.filter(|band| band.range.contains(&wanted.start)) {
            return band.clone();
        }
        let free_from = before.map_or(0, |band| band.range.end).max(bounds.start);
        // A band that has become wider must not go back over bytes that have been read, or it would never be used up.
        let used_up_to = state.used_up_to.get(&file).filter(|&&end| end <= wanted.start);
        let free_from = used_up_to.map_or(free_from, |&end| end.max(free_from));
        let free_to =
            state.bands.range((file, wanted.start)..(file, bounds.end)).next().map_or(bounds.end, |(key, _)| key.1);
        // Readers that straddle two bands need both.
        let share = (most_bytes * 2 / 3 / streams.max(1) as u64).max(NARROWEST_BYTES);
        let (serial, widths) = (state.last_serial + 1, &mut state.widths[section as usize]);
        widths.bytes = widths.bytes.min(1 << share.ilog2());
        let width = widths.bytes;
        let end = wanted.end.min(wanted.start + WIDEST_BYTES).next_multiple_of(width);
        let range = (wanted.start / width * width).max(free_from)..end.min(free_to);
        let key = (file, range.start);
        state.bytes += range.end - range.start;
        let band = Arc::new(Band { range, file, serial, bytes: OnceLock::new() });
        state.last_serial = serial;
        state.by_age.insert(serial, key);
        state.bands.insert(key, Entry { band: band.clone(), section, width, created_at: Instant::now(), taken: 0 });
        state.shrink_to(most_bytes);
        band
    }

    pub fn note_taken(&self, band: &Band, bytes: u64) {
        let (mut state, key) = (self.state(), (band.file, band.range.start));
        if let Some(entry) = state.bands.get_mut(&key).filter(|entry| entry.band.serial == band.serial) {
            entry.taken += bytes;
            if entry.taken >= band.range.end - band.range.start {
                state.used_up_to.insert(band.file, band.range.end);
                match state.used_up.insert(band.file, band.range.start) {
                    Some(earlier) if earlier != band.range.start => state.drop_band((band.file, earlier)),
                    _ => {}
                }
                if band.bytes.get().is_none_or(Option::is_none) {
                    state.drop_band(key);
                }
            }
        }
    }

    pub fn forget(&self, file: FileId) {
        self.state().used_up_to.remove(&file);
    }

    pub fn expire(&self, now: Instant) {
        self.state().drop_oldest_while(|_, oldest| now - oldest.created_at >= KEEP_BANDS_FOR);
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("a panic ends the process")
    }
}

impl State {
    fn shrink_to(&mut self, most_bytes: u64) {
        while let Some((&file, &start)) = self.used_up.first_key_value().filter(|_| self.bytes > most_bytes) {
            self.drop_band((file, start));
        }
        self.drop_oldest_while(|state, _| state.bytes > most_bytes);
    }

    fn drop_oldest_while(&mut self, must_go: impl Fn(&Self, &Entry) -> bool) {
        while let Some(&oldest) = self.by_age.values().next().filter(|key| must_go(self, &self.bands[key])) {
            self.drop_band(oldest);
        }
    }

    fn drop_band(&mut self, key: (FileId, u64)) {
        let Entry { band, section, width, taken, .. } = self.bands.remove(&key).expect("the caller has seen the band");
        let size = band.range.end - band.range.start;
        self.by_age.remove(&band.serial);
        if self.used_up.get(&key.0) == Some(&key.1) {
            self.used_up.remove(&key.0);
        }
        self.bytes -= size;
        if self.widths[section as usize].bytes == width {
            self.widths[section as usize].note_dropped(size, taken.min(size));
        }
    }
}

impl Width {
    fn note_dropped(&mut self, size: u64, taken: u64) {
        let (count, loaded, used) = (self.dropped.0 + 1, self.dropped.1 + size, self.dropped.2 + taken);
        self.dropped = if count < JUDGE_AFTER_BANDS { (count, loaded, used) } else { (0, 0, 0) };
        if count == JUDGE_AFTER_BANDS && used < loaded / 2 {
            self.bytes = (self.bytes / 2).max(NARROWEST_BYTES);
        } else if count == JUDGE_AFTER_BANDS && used > loaded / 8 * 7 {
            self.bytes = (self.bytes * 2).min(WIDEST_BYTES);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const RUNS: u64 = 20;
    const COLUMNS: u64 = 2048;
    const COLUMN_BYTES: u64 = 16 << 10;

    fn with_room(bytes: u64) -> BandCache {
        BandCache { most_bytes: bytes.into(), ..BandCache::new() }
    }

    /// Reads these columns of every run. Returns the bytes loaded over the bytes wanted, and the mean size of a load.
    fn read(cache: &BandCache, columns: impl Iterator<Item = u64>) -> (f64, u64) {
        let (mut loads, mut loaded) = (0, 0);
        for (column, run) in columns.flat_map(|column| (0..RUNS).map(move |run| (column, FileId(run)))) {
            let mut wanted = column * COLUMN_BYTES..(column + 1) * COLUMN_BYTES;
            while !wanted.is_empty() {
                let band = cache.band((run, 0..COLUMNS * COLUMN_BYTES), wanted.clone(), RUNS as usize, Section::Merged);
                band.get_or_load(|| {
                    (loads, loaded) = (loads + 1, loaded + band.range.end - band.range.start);
                    Some(Bytes::new())
                });
                let taken = band.range.end.min(wanted.end) - wanted.start;
                cache.note_taken(&band, taken);
                wanted.start += taken;
                assert!(cache.state().bytes <= cache.most_bytes.load(Ordering::Relaxed));
            }
        }
        (loaded as f64 / (RUNS * COLUMNS * COLUMN_BYTES) as f64, loaded / loads)
    }

    #[test]
    fn readers_that_come_nearly_in_order_load_each_byte_once_and_leave_one_band_of_each_run() {
        for (most_bytes, width) in [(32 << 20, WIDEST_BYTES), (4 << 20, 128 << 10)] {
            let cache = with_room(most_bytes);
            assert_eq!(read(&cache, (0..COLUMNS).map(|column| column ^ 3)), (1.0, width));
            assert_eq!(cache.state().bytes, RUNS * width);
        }
    }

    #[test]
    fn bands_that_widen_load_nothing_twice() {
        let cache = with_room(32 << 20);
        cache.state().widths[0].bytes = 2 * COLUMN_BYTES;
        assert_eq!(read(&cache, 0..COLUMNS).0, 1.0);
        assert_eq!(cache.state().widths[0].bytes, WIDEST_BYTES);
    }

    #[test]
    fn a_column_that_is_soon_read_again_is_not_loaded_again() {
        let with_repeats = |column: u64| [column].into_iter().chain((column % 10 == 9).then(|| column - 2));
        assert_eq!(read(&with_room(32 << 20), (0..COLUMNS).flat_map(with_repeats)).0, 1.0);
    }

    #[test]
    fn bands_narrow_for_readers_in_no_order_and_widen_again() {
        let cache = with_room(32 << 20);
        let (amplification, _) = read(&cache, (0..COLUMNS).map(|column| column * 797 % COLUMNS));
        assert!(amplification < 2.5, "{amplification}");
        cache.expire(Instant::now() + KEEP_BANDS_FOR);
        assert_eq!(cache.state().bytes, 0);
        assert!(read(&cache, 0..COLUMNS).1 > WIDEST_BYTES / 2);
    }
}
