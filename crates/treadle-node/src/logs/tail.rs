//! Reads the end of a log, and on later calls the lines that have been added since.

use std::fs::File;
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;

use serde::{Deserialize, Serialize};

use super::Log;

/// A reader that is further behind than this skips ahead.
const MOST_BYTES: u64 = 256 << 10;

/// A position in a log. It names the file by its inode, so it stays valid when the file is rotated.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogCursor {
    inode: u64,
    offset: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Tail {
    /// The text consists of whole lines only.
    pub text: String,
    /// The position to pass to the next read.
    pub cursor: Option<LogCursor>,
    /// Some of the lines that follow the given position were skipped.
    pub has_gap: bool,
}

impl Tail {
    pub fn read(log: Log, folder: &Path, after: Option<LogCursor>) -> io::Result<Self> {
        let (mut bytes, mut cursor, mut skipped) = (Vec::new(), None, false);
        for path in log.files(folder).iter().rev() {
            let file = match File::open(path) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => continue,
                file => file?,
            };
            let (inode, end) = file.metadata().map(|metadata| (metadata.ino(), metadata.len()))?;
            let known = after.filter(|after| after.inode == inode && after.offset <= end);
            let wanted = known.map_or(0, |known| known.offset);
            let start = wanted.max(end.saturating_sub(MOST_BYTES - bytes.len() as u64));
            let mut earlier = vec![0; (end - start) as usize];
            file.read_exact_at(&mut earlier, start)?;
            if cursor.is_none() {
                earlier.truncate(earlier.iter().rposition(is_newline).map_or(0, |last| last + 1));
                cursor = Some(LogCursor { inode, offset: start + earlier.len() as u64 });
            }
            bytes.splice(..0, earlier);
            skipped = start > wanted;
            if skipped || known.is_some() {
                break;
            }
        }
        let first_whole = bytes.iter().position(is_newline).filter(|_| skipped).map_or(0, |first| first + 1);
        Ok(Self {
            text: String::from_utf8_lossy(&bytes[first_whole..]).into_owned(),
            cursor,
            has_gap: skipped && after.is_some(),
        })
    }
}

fn is_newline(byte: &u8) -> bool {
    *byte == b'\n'
}
