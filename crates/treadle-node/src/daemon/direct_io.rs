//! Writes a spill file with direct I/O. A write through the kernel's page cache would need a fresh page for every page
//! that the spill is meant to free.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;

/// Direct I/O needs addresses, offsets and lengths to be multiples of the disk's block size, and no common disk has
/// larger blocks than this.
const BLOCK_BYTES: usize = 4096;

/// Writes `bytes` to a new file in steps, and leaves little more than the range `cached` in the page cache. Any step
/// that the file system refuses to write directly goes through the page cache instead.
pub fn write(
    path: &Path,
    bytes: &[u8],
    cached: Range<u64>,
    step_bytes: usize,
    on_progress: &dyn Fn(),
) -> io::Result<()> {
    let buffered = File::create(path)?;
    let direct = File::options().write(true).custom_flags(libc::O_DIRECT).open(path).ok();
    let whole_blocks = bytes.len() - bytes.len() % BLOCK_BYTES;
    let cached_from = cached.start as usize / BLOCK_BYTES * BLOCK_BYTES;
    let cached_to = (cached.end as usize).next_multiple_of(BLOCK_BYTES).min(whole_blocks);
    // The cached ranges come last, since a direct write may evict its neighbours.
    let ranges = [
        (0..cached_from, direct.as_ref()),
        (cached_to..whole_blocks, direct.as_ref()),
        (cached_from..cached_to, None),
        (whole_blocks..bytes.len(), None),
    ];
    for (range, direct) in ranges {
        for (offset, step) in (range.start as u64..).step_by(step_bytes).zip(bytes[range].chunks(step_bytes)) {
            if direct.is_none_or(|file| file.write_all_at(step, offset).is_err()) {
                buffered.write_all_at(step, offset)?;
            }
            on_progress();
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::fs;

    use treadle_net::memory::Buffer;

    use super::*;

    #[test]
    fn the_file_holds_the_bytes_whatever_their_alignment_and_whichever_are_cached() {
        let folder = tempfile::tempdir().unwrap();
        let (path, mut buffer) = (folder.path().join("file"), Buffer::private(100_000).unwrap());
        buffer.iter_mut().enumerate().for_each(|(offset, byte)| *byte = (offset % 251) as u8);
        for bytes in [&buffer[..], &buffer[16..], &buffer[..8 * BLOCK_BYTES], &buffer[..100]] {
            let len = bytes.len() as u64;
            for cached in [0..0, 0..len, len / 3..len / 2, len - 1..len, len..len] {
                write(&path, bytes, cached, 2 * BLOCK_BYTES, &|| {}).unwrap();
                assert!(fs::read(&path).unwrap() == bytes);
            }
        }
    }
}
