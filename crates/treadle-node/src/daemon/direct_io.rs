//! Writes and reads a run with direct I/O. Going through the kernel's page cache would need a fresh page for every page
//! that a spill is meant to free, and the kernel reads far ahead of what a shuffle will use in time.

use std::fs::File;
use std::io::{self, IoSlice};
use std::mem;
use std::ops::Range;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;

use bytes::Bytes;
use rustix::fs::{Advice, fadvise};
use rustix::io::{pwritev, retry_on_intr};
use treadle_core::node::RunLayout;
use treadle_net::memory::Buffer;

use super::write_back::WriteBack;

const BLOCK_BYTES: usize = RunLayout::BLOCK_BYTES as usize;
const WRITE_BYTES: usize = 1 << 20;
/// Fewer bytes are copied even if they lie well.
const IN_PLACE_FROM_BYTES: usize = 32 << 10;

type Allocate = fn(usize) -> io::Result<Buffer>;

/// Returns a buffer, and an aligned range of it with this length.
fn aligned(len: usize, allocate: Allocate) -> io::Result<(Buffer, Range<usize>)> {
    let buffer = allocate(len + BLOCK_BYTES)?;
    let start = buffer.as_ptr().align_offset(BLOCK_BYTES);
    Ok((buffer, start..start + len))
}

pub fn open(path: &Path, is_direct: bool) -> io::Result<File> {
    let file = File::options().read(true).custom_flags(if is_direct { libc::O_DIRECT } else { 0 }).open(path)?;
    // Bands are all the reading ahead that a run needs.
    let _only_advice = fadvise(&file, 0, None, Advice::Random);
    Ok(file)
}

/// Writes the pieces to a new file, at their offsets, which ascend. It pads the file to whole blocks. Returns whether it was
/// written directly, which it is unless it `is_cached` or the file system refuses.
///
/// A long piece that lies in its pages as it will in its blocks is not copied, except for its two ends.
pub fn write<'p>(
    path: &Path,
    pieces: impl Iterator<Item = (u64, &'p [u8])>,
    size: u64,
    is_cached: bool,
    on_progress: &dyn Fn(),
) -> io::Result<bool> {
    let buffered = File::create(path)?;
    let direct =
        (!is_cached).then(|| File::options().write(true).custom_flags(libc::O_DIRECT).open(path).ok()).flatten();
    let (mut buffer, place) = aligned(WRITE_BYTES, Buffer::private)?;
    buffer.prepare(place.clone());
    let staging = &mut buffer[place];
    let write_back = WriteBack::for_file_of(size);
    let mut writer =
        Writer { buffered, write_back, direct, on_progress, offset: 0, staging, queued: 0, in_place: Vec::new() };
    for (offset, piece) in pieces {
        writer.pad_to(offset)?;
        let head = piece.as_ptr().align_offset(BLOCK_BYTES);
        if piece.len() >= IN_PLACE_FROM_BYTES && (offset as usize + head).is_multiple_of(BLOCK_BYTES) {
            let (blocks, tail) = piece[head..].as_chunks::<BLOCK_BYTES>();
            writer.queue(&piece[..head], false)?;
            writer.queue(blocks.as_flattened(), true)?;
            writer.queue(tail, false)?;
        } else {
            writer.queue(piece, false)?;
        }
    }
    writer.pad_to(writer.offset + writer.queued.next_multiple_of(BLOCK_BYTES) as u64)?;
    writer.flush()?;
    // The direct descriptor is still open, so an error cannot go to its close instead.
    writer.write_back.close(writer.buffered)?;
    Ok(writer.direct.is_some())
}

/// Collects the bytes of one write.
struct Writer<'w, 'p> {
    buffered: File,
    write_back: WriteBack,
    direct: Option<File>,
    on_progress: &'w dyn Fn(),
    /// Where in the file the queued bytes go.
    offset: u64,
    /// Has the queued bytes, except for the ranges that `in_place` stands for.
    staging: &'w mut [u8],
    queued: usize,
    in_place: Vec<(usize, &'p [u8])>,
}

impl<'p> Writer<'_, 'p> {
    fn pad_to(&mut self, offset: u64) -> io::Result<()> {
        self.queue(&[0; BLOCK_BYTES][..(offset - self.offset) as usize - self.queued], false)
    }

    fn queue(&mut self, mut bytes: &'p [u8], is_in_place: bool) -> io::Result<()> {
        while !bytes.is_empty() {
            let next = bytes.split_off(..bytes.len().min(WRITE_BYTES - self.queued)).expect("it is within the bytes");
            if is_in_place {
                self.in_place.push((self.queued, next));
            } else {
                self.staging[self.queued..][..next.len()].copy_from_slice(next);
            }
            self.queued += next.len();
            if self.queued == WRITE_BYTES {
                self.flush()?;
            }
        }
        Ok(())
    }

    fn flush(&mut self) -> io::Result<()> {
        let (mut slices, mut from) = (Vec::new(), 0);
        for (at, blocks) in self.in_place.drain(..).chain([(self.queued, &[][..])]) {
            slices.extend([&self.staging[from..at], blocks].into_iter().filter(|it| !it.is_empty()).map(IoSlice::new));
            from = at + blocks.len();
        }
        self.direct.take_if(|file| write_all_at(file, &mut slices.clone(), self.offset).is_err());
        if self.direct.is_none() {
            write_all_at(&self.buffered, &mut slices, self.offset)?;
            self.write_back.wrote(&self.buffered, self.queued)?;
        }
        self.offset += mem::take(&mut self.queued) as u64;
        (self.on_progress)();
        Ok(())
    }
}

fn write_all_at(file: &File, mut slices: &mut [IoSlice], mut offset: u64) -> io::Result<()> {
    while !slices.is_empty() {
        let written = retry_on_intr(|| pwritev(file, slices, offset))?;
        if written == 0 {
            return Err(io::ErrorKind::WriteZero.into());
        }
        IoSlice::advance_slices(&mut slices, written);
        offset += written as u64;
    }
    Ok(())
}

/// A buffer for the whole blocks that hold a range of a file.
pub struct BlockBuffer {
    pub buffer: Buffer,
    /// Where in the buffer the blocks go, and where the range goes.
    blocks: Range<usize>,
    wanted: Range<usize>,
    offset: u64,
}

/// One read of whole blocks into a [`BlockBuffer`].
pub struct Step {
    pub place: Range<usize>,
    offset: u64,
    /// The file may end after this many bytes.
    needed: usize,
}

impl BlockBuffer {
    pub fn new(range: Range<u64>, allocate: Allocate) -> io::Result<Self> {
        let (skipped, len) = (range.start as usize % BLOCK_BYTES, (range.end - range.start) as usize);
        let (buffer, blocks) = aligned((skipped + len).next_multiple_of(BLOCK_BYTES), allocate)?;
        let wanted = blocks.start + skipped..blocks.start + skipped + len;
        Ok(Self { buffer, blocks, wanted, offset: range.start - skipped as u64 })
    }

    /// Lists the reads that fill the buffer. `most_bytes` must be a whole number of blocks.
    pub fn steps(&self, most_bytes: usize) -> impl Iterator<Item = Step> + use<> {
        let (blocks, wanted_end, offset) = (self.blocks.clone(), self.wanted.end, self.offset);
        blocks.clone().step_by(most_bytes).map(move |start| Step {
            place: start..blocks.end.min(start + most_bytes),
            offset: offset + (start - blocks.start) as u64,
            needed: most_bytes.min(wanted_end - start),
        })
    }

    pub fn freeze(self) -> Bytes {
        self.buffer.freeze().slice(self.wanted)
    }
}

impl Step {
    pub fn read(&self, file: &File, into: &mut [u8]) -> io::Result<()> {
        let mut filled = 0;
        while filled < self.needed {
            match file.read_at(&mut into[filled..], self.offset + filled as u64) {
                Ok(0) => return Err(io::ErrorKind::UnexpectedEof.into()),
                Ok(count) => filled += count,
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                // Only the file's end makes a direct read stop within a block, and a read from there may be refused.
                Err(_) if filled % BLOCK_BYTES > 0 => return Err(io::ErrorKind::UnexpectedEof.into()),
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }
}

/// Reads the whole blocks that hold a range of the file, and returns that range.
pub fn read(file: &File, range: Range<u64>) -> io::Result<Bytes> {
    let mut blocks = BlockBuffer::new(range, Buffer::private)?;
    for step in blocks.steps(WRITE_BYTES) {
        blocks.buffer.prepare(step.place.clone());
        step.read(file, &mut blocks.buffer[step.place.clone()])?;
    }
    Ok(blocks.freeze())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pieces_that_are_written_in_place_keep_their_ends_and_their_order() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("file");
        let (all, mut end) = (Vec::from_iter((0..3 * WRITE_BYTES).map(|offset| (offset % 251) as u8)), 0);
        let pieces = [&all[5..90], &all[70..100_000], &all[..], &all[4000..4000 + WRITE_BYTES]].map(|piece| {
            let offset = end + piece.as_ptr().addr().wrapping_sub(end) % BLOCK_BYTES;
            end = offset + piece.len();
            (offset as u64, piece)
        });
        let file = open(&path, write(&path, pieces.into_iter(), u64::MAX, false, &|| {}).unwrap()).unwrap();
        assert!(pieces.iter().all(|&(at, piece)| read(&file, at..at + piece.len() as u64).unwrap() == piece));
    }

    #[test]
    fn any_range_is_read_back_whatever_the_lengths_of_the_pieces() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("file");
        let all = Vec::from_iter((0..2 * WRITE_BYTES + 5000).map(|offset| (offset % 251) as u8));
        for (len, piece) in [(100, 7), (WRITE_BYTES, BLOCK_BYTES), (all.len(), 1001), (all.len(), all.len())] {
            let pieces = (0..).step_by(piece).zip(all[..len].chunks(piece));
            let file = open(&path, write(&path, pieces, 0, false, &|| {}).unwrap()).unwrap();
            for range in [0..len, len / 3..len / 2, len - 1..len] {
                assert!(read(&file, range.start as u64..range.end as u64).unwrap() == all[range]);
            }
            let beyond = read(&file, 0..(len + BLOCK_BYTES) as u64);
            assert_eq!(beyond.unwrap_err().kind(), io::ErrorKind::UnexpectedEof);
        }
    }
}
