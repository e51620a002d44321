//! Writes and reads a run with direct I/O. Going through the kernel's page cache would need a fresh page for every page
//! that a spill is meant to free, and the kernel reads far ahead of what a shuffle will use in time.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;

use bytes::Bytes;
use rustix::fs::{Advice, fadvise};
use treadle_net::memory::Buffer;

/// Direct I/O needs addresses, offsets and lengths to be multiples of the disk's block size, and no common disk has
/// larger blocks than this.
const BLOCK_BYTES: usize = 4096;
const WRITE_BYTES: usize = 1 << 20;

/// Returns a buffer, and an aligned range of it with this length.
fn aligned(len: usize) -> io::Result<(Buffer, Range<usize>)> {
    let mut buffer = Buffer::private(len + BLOCK_BYTES)?;
    let start = buffer.as_ptr().align_offset(BLOCK_BYTES);
    buffer.prepare(start..start + len);
    Ok((buffer, start..start + len))
}

pub fn open(path: &Path, is_direct: bool) -> io::Result<File> {
    let file = File::options().read(true).custom_flags(if is_direct { libc::O_DIRECT } else { 0 }).open(path)?;
    // Bands are all the reading ahead that a run needs.
    let _only_advice = fadvise(&file, 0, None, Advice::Random);
    Ok(file)
}

/// Writes the pieces to a new file, and pads it to whole blocks. Returns whether it was written directly, which it is
/// unless it `is_cached` or the file system refuses.
pub fn write<'p>(
    path: &Path,
    pieces: impl Iterator<Item = &'p [u8]>,
    is_cached: bool,
    on_progress: &dyn Fn(),
) -> io::Result<bool> {
    let buffered = File::create(path)?;
    let mut direct =
        (!is_cached).then(|| File::options().write(true).custom_flags(libc::O_DIRECT).open(path).ok()).flatten();
    let mut offset = 0;
    let mut flush = |blocks: &[u8]| {
        direct.take_if(|file| file.write_all_at(blocks, offset).is_err());
        if direct.is_none() {
            buffered.write_all_at(blocks, offset)?;
        }
        offset += blocks.len() as u64;
        on_progress();
        io::Result::Ok(())
    };
    let (mut buffer, place) = aligned(WRITE_BYTES)?;
    let (step, mut filled) = (&mut buffer[place], 0);
    for mut piece in pieces {
        while !piece.is_empty() {
            let next = piece.split_off(..piece.len().min(WRITE_BYTES - filled)).expect("it is within the piece");
            step[filled..filled + next.len()].copy_from_slice(next);
            filled = (filled + next.len()) % WRITE_BYTES;
            if filled == 0 {
                flush(step)?;
            }
        }
    }
    let padded = filled.next_multiple_of(BLOCK_BYTES);
    step[filled..padded].fill(0);
    flush(&step[..padded])?;
    Ok(direct.is_some())
}

/// Reads the whole blocks that hold a range of the file, and returns that range.
pub fn read(file: &File, range: Range<u64>) -> io::Result<Bytes> {
    let (skipped, len) = (range.start as usize % BLOCK_BYTES, (range.end - range.start) as usize);
    let (mut buffer, place) = aligned((skipped + len).next_multiple_of(BLOCK_BYTES))?;
    let mut filled = 0;
    while filled < skipped + len {
        match file.read_at(&mut buffer[place.start + filled..place.end], range.start - skipped as u64 + filled as u64) {
            Ok(0) => return Err(io::ErrorKind::UnexpectedEof.into()),
            Ok(count) => filled += count,
            Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
            // Only the file's end makes a direct read stop within a block, and a read from there may be refused.
            Err(_) if filled % BLOCK_BYTES > 0 => return Err(io::ErrorKind::UnexpectedEof.into()),
            Err(error) => return Err(error),
        }
    }
    Ok(buffer.freeze().slice(place.start + skipped..place.start + skipped + len))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_range_is_read_back_whatever_the_lengths_of_the_pieces() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("file");
        let all = Vec::from_iter((0..2 * WRITE_BYTES + 5000).map(|offset| (offset % 251) as u8));
        for (len, piece) in [(100, 7), (WRITE_BYTES, BLOCK_BYTES), (all.len(), 1001), (all.len(), all.len())] {
            let file = open(&path, write(&path, all[..len].chunks(piece), false, &|| {}).unwrap()).unwrap();
            for range in [0..len, len / 3..len / 2, len - 1..len] {
                assert!(read(&file, range.start as u64..range.end as u64).unwrap() == all[range]);
            }
            let beyond = read(&file, 0..(len + BLOCK_BYTES) as u64);
            assert_eq!(beyond.unwrap_err().kind(), io::ErrorKind::UnexpectedEof);
        }
    }
}
