//! Sealed memory files, and a registry that tells from a slice's address which file it lies in.

use std::collections::BTreeMap;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::{Arc, LazyLock, Mutex, MutexGuard};
use std::{io, slice, thread};

use bytes::Bytes;
use rustix::fs::{self, MemfdFlags, SealFlags};
use rustix::mm::ProtFlags;
use rustix::param::page_size;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use super::mapping::{Mapping, pointer};
use super::spares;
use crate::BURST_STACK_BYTES;

/// Freeing takes the kernel about 0.1 ms a MiB. From this size on, whoever drops a view is not made to wait for it.
const FREE_ASIDE_FROM_BYTES: usize = 16 << 20;

/// Where some bytes lie in a memory file.
#[derive(Clone, Debug)]
pub(crate) struct Place {
    pub file: Arc<OwnedFd>,
    pub offset: u64,
}

/// For the first address of each mapping that can be passed on: its end, and its place.
type Registry = BTreeMap<usize, (usize, Place)>;

pub(super) fn registry() -> MutexGuard<'static, Registry> {
    static REGISTRY: Mutex<Registry> = Mutex::new(BTreeMap::new());
    REGISTRY.lock().expect("nothing panics with the registry locked")
}

/// Lets this process open as many descriptors as it is allowed to ask for, and says how many that is.
pub fn raise_descriptor_limit() -> u64 {
    let maximum = getrlimit(Resource::Nofile).maximum;
    // If this is refused, the limit that we have will do.
    let _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
    getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX)
}

/// Half of the descriptors, and half of the kernel's usual 65,530 mappings, are left for everything else.
fn has_room() -> bool {
    static MOST_FILES: LazyLock<usize> = LazyLock::new(|| raise_descriptor_limit().min(65_530) as usize / 2);
    registry().len() < *MOST_FILES
}

/// Where `bytes` lie, if that is in a memory file that can be passed on.
pub(crate) fn locate(bytes: &[u8]) -> Option<Place> {
    let address = bytes.as_ptr().addr();
    let registry = registry();
    let (start, (end, place)) = registry.range(..=address).next_back()?;
    let offset = place.offset + (address - start) as u64;
    (address + bytes.len() <= *end).then(|| Place { file: place.file.clone(), offset })
}

/// Reading past the end of a mapped file is a crash, so it must be long enough and stay so.
pub(super) fn check_length(file: &OwnedFd, least: u64) -> io::Result<()> {
    let size = fs::fcntl_get_seals(file)?.contains(SealFlags::SHRINK).then(|| fs::fstat(file)).transpose()?;
    match size {
        Some(stat) if least <= stat.st_size as u64 => Ok(()),
        _ => Err(io::Error::other("a shared file is unsealed or too short")),
    }
}

/// A read-only view of part of another process's file. Its pages are not touched until they are read.
pub(crate) fn map(file: OwnedFd, offset: u64, len: usize, to_pass_on: bool) -> io::Result<Bytes> {
    check_length(&file, offset.saturating_add(len as u64))?;
    let lead = offset as usize % page_size();
    let offset = offset - lead as u64;
    let mapping = Mapping::of_file(file.as_fd(), offset, lead + len, ProtFlags::READ)?;
    let place = (to_pass_on && has_room()).then(|| Place { file: Arc::new(file), offset });
    Ok(View::publish(Arc::new(mapping), place).slice(lead..))
}

/// A memory file that is still being written.
#[derive(Debug)]
pub(super) struct Draft {
    file: OwnedFd,
    mapping: Arc<Mapping>,
    becomes_a_spare: bool,
}

impl Draft {
    pub fn new(len: usize) -> Option<Self> {
        let flags = MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING;
        let file = has_room().then(|| fs::memfd_create("treadle", flags))?.ok()?;
        fs::ftruncate(&file, len as u64).ok()?;
        let mapping = Mapping::of_file(file.as_fd(), 0, len, ProtFlags::READ | ProtFlags::WRITE).ok()?;
        // From here on, our mapping is the only way to change the file.
        fs::fcntl_add_seals(&file, SealFlags::SHRINK | SealFlags::GROW | SealFlags::FUTURE_WRITE).ok()?;
        Some(Self { file, mapping: Arc::new(mapping), becomes_a_spare: false })
    }

    /// It may be a little longer than `len`.
    pub fn recycled(len: usize) -> Option<Self> {
        let (file, mapping) = spares::take(len).or_else(|| Self::new(len).map(|new| (new.file, new.mapping)))?;
        Some(Self { file, mapping, becomes_a_spare: true })
    }

    pub fn start(&self) -> *mut u8 {
        pointer(self.mapping.addresses.start)
    }

    pub fn freeze(self) -> Bytes {
        let file = if self.becomes_a_spare { spares::keep(self.file, &self.mapping) } else { self.file };
        View::publish(self.mapping, Some(Place { file: Arc::new(file), offset: 0 }))
    }
}

/// A mapping that nobody writes to any more. `None` only while it is dropped.
struct View(Option<Arc<Mapping>>);

impl View {
    fn publish(mapping: Arc<Mapping>, place: Option<Place>) -> Bytes {
        if let Some(place) = place {
            registry().insert(mapping.addresses.start, (mapping.addresses.end, place));
        }
        Bytes::from_owner(Self(Some(mapping)))
    }
}

impl AsRef<[u8]> for View {
    fn as_ref(&self) -> &[u8] {
        let addresses = &self.0.as_ref().expect("a view has its mapping until it is dropped").addresses;
        // SAFETY: the mapping lives as long as we do, its file cannot shrink, and its one writer has finished.
        unsafe { slice::from_raw_parts(pointer(addresses.start), addresses.len()) }
    }
}

impl Drop for View {
    fn drop(&mut self) {
        let Some(mapping) = self.0.take() else { return };
        let entry = registry().remove(&mapping.addresses.start);
        if mapping.addresses.len() >= FREE_ASIDE_FROM_BYTES {
            drop_aside((mapping, entry));
        }
    }
}

pub(super) fn drop_aside(memory: impl Send + 'static) {
    let thread = thread::Builder::new().name("treadle-free".into()).stack_size(BURST_STACK_BYTES);
    // If no thread can be started, the closure is dropped here, to the same effect.
    let _ = thread.spawn(move || drop(memory));
}
