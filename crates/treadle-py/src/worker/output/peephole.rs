//! Bytes leave a pipe only after they have been dealt with. The zygote holds its reading end as well, and so finds the
//! last words of a worker that crashes. Only a line that is still waiting for its end can be lost with the worker.

use std::fs::File;
use std::io::{self, ErrorKind, PipeReader, PipeWriter, Read};

use rustix::pipe::{self, SpliceFlags};

const CHUNK_BYTES: usize = 64 << 10;

/// A second pipe, into which the kernel copies what the first holds. Most workers never print, and never make it.
#[derive(Default)]
pub struct Peephole(Option<(PipeReader, PipeWriter)>);

impl Peephole {
    /// Gives `take` the next chunk without blocking, and says whether there was one. An error is the end of the stream.
    pub fn consume(&mut self, mut source: &File, take: impl FnOnce(&[u8])) -> io::Result<bool> {
        if self.0.is_none() {
            self.0 = io::pipe().ok();
        }
        let chunk = match &mut self.0 {
            Some(scratch) => peek(source, scratch),
            // With no descriptors left, the pipe must still be emptied, or a task that prints would hang.
            None => read(source),
        };
        let mut chunk = match chunk {
            Ok(chunk) if chunk.is_empty() => return Err(ErrorKind::UnexpectedEof.into()),
            Err(error) if matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::Interrupted) => return Ok(false),
            chunk => chunk?,
        };
        take(&chunk);
        if self.0.is_some() {
            source.read_exact(&mut chunk)?;
        }
        Ok(true)
    }
}

fn peek(source: &File, (reader, writer): &mut (PipeReader, PipeWriter)) -> io::Result<Vec<u8>> {
    let mut chunk = vec![0; pipe::tee(source, writer, CHUNK_BYTES, SpliceFlags::NONBLOCK)?];
    reader.read_exact(&mut chunk).map(|()| chunk)
}

fn read(mut source: &File) -> io::Result<Vec<u8>> {
    let mut chunk = vec![0; CHUNK_BYTES];
    let count = source.read(&mut chunk)?;
    chunk.truncate(count);
    Ok(chunk)
}
