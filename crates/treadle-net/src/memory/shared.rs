//! Sealed memory files (memfds), and a registry that finds the file in which a slice lies from the slice's address.

use std::collections::BTreeMap;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::{Arc, LazyLock, Mutex, MutexGuard};
use std::{io, slice, thread};

use bytes::Bytes;
use rustix::fs::{self, MemfdFlags, SealFlags};
use rustix::param::page_size;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use treadle_core::protocol::wire::SHARE_FROM_BYTES;

use super::mapping::{Mapping, fewer_than_eighths, pointer};
use super::{Buffer, memfd_cache};
use crate::BURST_STACK_BYTES;

/// Freeing takes the kernel about 0.1 ms for each MiB. From this size on, a view is freed on a background thread.
const FREE_IN_BACKGROUND_FROM_BYTES: usize = 16 << 20;

/// The memory file and the offset at which some bytes lie.
#[derive(Clone, Debug)]
pub(crate) struct FileLocation {
    pub file: Arc<OwnedFd>,
    pub offset: u64,
    /// Whether this description holds the lock by which `readers` knows of those who were given it.
    pub is_locked: bool,
    /// Whether the bytes are in a [`Mapping::read_only`], and not in the mapping through which this process wrote them.
    pub is_read_only: bool,
}

/// Maps the first address of each mapping that can be passed on to the mapping's end and its location in its file.
type Registry = BTreeMap<usize, (usize, FileLocation)>;

pub(super) fn registry() -> MutexGuard<'static, Registry> {
    static REGISTRY: Mutex<Registry> = Mutex::new(BTreeMap::new());
    REGISTRY.lock().expect("nothing panics with the registry locked")
}

/// Raises this process's limit on open descriptors as far as it is allowed to, and returns the new limit.
pub fn raise_descriptor_limit() -> u64 {
    let maximum = getrlimit(Resource::Nofile).maximum;
    // If the kernel refuses, the current limit stays in force.
    let _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
    getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX)
}

/// Whether another memory file may be kept open. Half of the descriptors, and half of the kernel's usual 65,530
/// mappings, are left for other uses.
fn has_room() -> bool {
    static MOST_FILES: LazyLock<usize> = LazyLock::new(|| raise_descriptor_limit().min(65_530) as usize / 2);
    registry().len() < *MOST_FILES && fewer_than_eighths(7)
}

/// Returns the location of `bytes`, if they lie in a memory file that can be passed on.
pub(crate) fn locate(bytes: &[u8]) -> Option<FileLocation> {
    let address = bytes.as_ptr().addr();
    let registry = registry();
    let (start, (end, location)) = registry.range(..=address).next_back()?;
    let offset = location.offset + (address - start) as u64;
    (address + bytes.len() <= *end).then(|| FileLocation { offset, ..location.clone() })
}

/// From now on, [`locate`] gives this description of the file in which `bytes` lie.
pub(super) fn replace_description(bytes: &[u8], new: &FileLocation) {
    let mut registry = registry();
    let (_, (_, location)) = registry.range_mut(..=bytes.as_ptr().addr()).next_back().expect("the bytes were located");
    *location = FileLocation { offset: location.offset, ..new.clone() };
}

/// Checks that a file is long enough and is sealed against shrinking, because reading past the end of a mapped file
/// crashes the process.
pub(super) fn check_length(file: &OwnedFd, least: u64) -> io::Result<()> {
    let size = fs::fcntl_get_seals(file)?.contains(SealFlags::SHRINK).then(|| fs::fstat(file)).transpose()?;
    match size {
        Some(stat) if least <= stat.st_size as u64 => Ok(()),
        _ => Err(io::Error::other("a shared file is unsealed or too short")),
    }
}

/// Returns a read-only view of part of another process's file. The pages are not touched until they are read, unless
/// mappings are so scarce that the bytes must be copied.
pub(crate) fn map(file: OwnedFd, offset: u64, len: usize) -> io::Result<Bytes> {
    check_length(&file, offset.saturating_add(len as u64))?;
    let lead = offset as usize % page_size();
    let offset = offset - lead as u64;
    let mapping = Mapping::read_only(file.as_fd(), offset, lead + len)?;
    let location =
        has_room().then(|| FileLocation { file: Arc::new(file), offset, is_locked: false, is_read_only: true });
    let view = View::publish(Arc::new(mapping), location).slice(lead..);
    if fewer_than_eighths(7) { Ok(view) } else { Buffer::copy_of(&view) }
}

/// Returns a read-only view of all of another process's file. The view keeps no descriptor, so it is passed on by copying.
pub(crate) fn map_whole(file: &OwnedFd) -> io::Result<Bytes> {
    check_length(file, 1)?;
    let mapping = Mapping::read_only(file.as_fd(), 0, fs::fstat(file)?.st_size as usize)?;
    Ok(View::publish(Arc::new(mapping), None))
}

/// Returns zeros that have an address of their own, and take no memory.
pub(crate) fn blank(len: usize) -> io::Result<Bytes> {
    Ok(Bytes::from_owner(memmap2::MmapOptions::new().len(len).no_reserve_swap().map_anon()?))
}

/// Returns the same bytes in memory that is writable and that nothing else reads. Use this for any bytes that the
/// user's code can keep, since that code may ignore that they are read-only, or fork.
///
/// Large bytes that lie in a memory file are mapped again, so that only a page that is written to is ever copied.
/// Returns `None` for large bytes if the process already holds as many mappings as it safely can. Copying them instead
/// would let many views of one value use up the machine's memory.
pub fn private_view(bytes: &[u8]) -> io::Result<Option<Bytes>> {
    if bytes.len() < SHARE_FROM_BYTES {
        return Buffer::copy_of(bytes).map(Some);
    }
    if !fewer_than_eighths(6) {
        return Ok(None);
    }
    let map_again = |FileLocation { file, offset, is_read_only, .. }| {
        let lead = offset as usize % page_size();
        let (start, len) = (bytes.as_ptr().addr() - lead, lead + bytes.len());
        // The checksum has just touched every page, and mapping them again would take longer than most tasks take to read them.
        //
        // SAFETY: `bytes` keep their mapping alive, and lie in its pages as they lie in their file's.
        let moved =
            is_read_only.then(|| unsafe { Mapping::taking_pages_of(start..start + len.next_multiple_of(page_size())) });
        let mapping = moved
            .and_then(Result::ok)
            .or_else(|| Mapping::copy_on_write(file.as_fd(), offset - lead as u64, len).ok())?;
        Some(View::publish(Arc::new(mapping), None).slice(lead..len))
    };
    locate(bytes).and_then(map_again).map_or_else(|| Buffer::copy_of(bytes), Ok).map(Some)
}

/// A memory file that is still being written.
#[derive(Debug)]
pub(super) struct WritableMemfd {
    file: OwnedFd,
    mapping: Arc<Mapping>,
    is_cached_when_frozen: bool,
}

impl WritableMemfd {
    pub fn new(len: usize) -> Option<Self> {
        let flags = MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING;
        let file = has_room().then(|| fs::memfd_create("treadle", flags))?.ok()?;
        fs::ftruncate(&file, len as u64).ok()?;
        let mapping = Mapping::writable(file.as_fd(), len).ok()?;
        // With these seals, the mapping above is the only way to change the file.
        fs::fcntl_add_seals(&file, SealFlags::SHRINK | SealFlags::GROW | SealFlags::FUTURE_WRITE).ok()?;
        Some(Self { file, mapping: Arc::new(mapping), is_cached_when_frozen: false })
    }

    /// Reuses a cached file if one fits, so the result may be a little longer than `len`.
    pub fn recycled(len: usize) -> Option<Self> {
        let (file, mapping) = memfd_cache::take(len).or_else(|| Self::new(len).map(|new| (new.file, new.mapping)))?;
        Some(Self { file, mapping, is_cached_when_frozen: true })
    }

    pub fn start(&self) -> *mut u8 {
        pointer(self.mapping.addresses.start)
    }

    pub fn freeze(self) -> Bytes {
        let file = if self.is_cached_when_frozen { memfd_cache::keep(self.file, &self.mapping) } else { self.file };
        View::publish(
            self.mapping,
            Some(FileLocation { file: Arc::new(file), offset: 0, is_locked: false, is_read_only: false }),
        )
    }
}

/// A mapping that is no longer written to. The option is `None` only while the view is being dropped.
struct View(Option<Arc<Mapping>>);

impl View {
    fn publish(mapping: Arc<Mapping>, location: Option<FileLocation>) -> Bytes {
        if let Some(location) = location {
            registry().insert(mapping.addresses.start, (mapping.addresses.end, location));
        }
        Bytes::from_owner(Self(Some(mapping)))
    }
}

impl AsRef<[u8]> for View {
    fn as_ref(&self) -> &[u8] {
        let addresses = &self.0.as_ref().expect("a view has its mapping until it is dropped").addresses;
        // SAFETY: the view keeps the mapping alive, its file cannot shrink, and its one writer has finished.
        unsafe { slice::from_raw_parts(pointer(addresses.start), addresses.len()) }
    }
}

impl Drop for View {
    fn drop(&mut self) {
        let Some(mapping) = self.0.take() else { return };
        let entry = registry().remove(&mapping.addresses.start);
        if mapping.addresses.len() >= FREE_IN_BACKGROUND_FROM_BYTES {
            drop_in_background((mapping, entry));
        }
    }
}

pub(super) fn drop_in_background(memory: impl Send + 'static) {
    let thread = thread::Builder::new().name("treadle-free".into()).stack_size(BURST_STACK_BYTES);
    // If no thread can be started, the closure is dropped on this thread, which frees the memory too.
    let _ = thread.spawn(move || drop(memory));
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_write_to_a_private_view_reaches_neither_the_file_nor_any_other_view() {
        let mut buffer = Buffer::shared(3 << 20).unwrap();
        buffer.fill(7);
        let written = buffer.freeze();
        let received = map(locate(&written).unwrap().file.try_clone().unwrap(), 5000, (2 << 20) + 1).unwrap();
        let is_intact = |bytes: &Bytes| bytes.iter().all(|&byte| byte == 7);
        for source in [&received, &received, &received.slice(9000..), &written] {
            assert!(is_intact(source));
            let view = private_view(source).unwrap().unwrap();
            assert!(view.len() == source.len() && is_intact(&view));
            // SAFETY: a private view is writable, and nothing else reads this one.
            unsafe { pointer(view.as_ptr().addr()).write_bytes(9, view.len()) };
            assert!(is_intact(&received) && is_intact(&written));
        }
    }
}
