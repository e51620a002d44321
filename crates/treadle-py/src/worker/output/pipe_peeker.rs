//! Reads a pipe so that bytes leave it only after they have been handled, by peeking with tee(2).
//!
//! The zygote also holds the pipe's reading end, so it can read what a crashed worker had not handled. Only a partial
//! line can be lost with the worker.

use std::fs::File;
use std::io::{self, ErrorKind, PipeReader, PipeWriter, Read};

use rustix::pipe::{self, SpliceFlags};

const CHUNK_BYTES: usize = 64 << 10;

/// Holds a scratch pipe, into which the kernel copies the source's contents. The scratch pipe is made on first use,
/// because most workers never print.
#[derive(Default)]
pub struct PipePeeker(Option<(PipeReader, PipeWriter)>);

impl PipePeeker {
    /// Gives `take` the next chunk without blocking, and says whether there was one. An error means that the stream has
    /// ended.
    pub fn consume(&mut self, mut source: &File, take: impl FnOnce(&[u8])) -> io::Result<bool> {
        if self.0.is_none() {
            self.0 = io::pipe().ok();
        }
        let chunk = match &mut self.0 {
            Some(scratch) => peek(source, scratch),
            // If no descriptor is left for a scratch pipe, the source must still be emptied, or a task that prints
            // would hang.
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
