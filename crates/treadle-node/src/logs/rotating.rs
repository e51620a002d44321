//! Writes a log that rotates by size. If its files are deleted or the disk fills up, a write returns an error and never
//! panics.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use super::Log;

pub(super) const ROTATE_AT: u64 = 4 << 20;

#[derive(Debug)]
pub struct Rotating {
    paths: [PathBuf; 2],
    file: File,
    size: u64,
}

impl Rotating {
    pub fn open(log: Log, folder: &Path) -> io::Result<Self> {
        let paths = log.files(folder);
        let file = append_to(&paths[1])?;
        Ok(Self { size: file.metadata()?.len(), paths, file })
    }

    fn rotate(&mut self) -> io::Result<()> {
        let [older, current] = &self.paths;
        match fs::rename(current, older) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
            _ => (self.file, self.size) = (append_to(current)?, 0),
        }
        Ok(())
    }
}

/// The bytes of one call to `write` are never split between two files.
impl Write for Rotating {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.size >= ROTATE_AT {
            self.rotate()?;
        }
        self.file.write_all(bytes)?;
        self.size += bytes.len() as u64;
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        self.file.flush()
    }
}

fn append_to(path: &Path) -> io::Result<File> {
    File::options().append(true).create(true).open(path)
}
