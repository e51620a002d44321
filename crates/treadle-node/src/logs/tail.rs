//! Reading the end of a log, and then what has been added to it.

use std::fs::File;
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;

use serde::{Deserialize, Serialize};

use super::Log;

/// A reader that is further behind than this skips ahead.
const MOST_BYTES: u64 = 256 << 10;

/// A place in a log, which keeps its meaning when the file is renamed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mark {
    inode: u64,
    offset: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Tail {
    /// Whole lines.
    pub text: String,
    /// Where to go on from.
    pub mark: Option<Mark>,
}

impl Tail {
    pub fn read(log: Log, folder: &Path, after: Option<Mark>) -> io::Result<Self> {
        let (mut bytes, mut mark, mut skipped) = (Vec::new(), None, false);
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
            if mark.is_none() {
                earlier.truncate(earlier.iter().rposition(is_newline).map_or(0, |last| last + 1));
                mark = Some(Mark { inode, offset: start + earlier.len() as u64 });
            }
            bytes.splice(..0, earlier);
            skipped = start > wanted;
            if skipped || known.is_some() {
                break;
            }
        }
        let first_whole = bytes.iter().position(is_newline).filter(|_| skipped).map_or(0, |first| first + 1);
        Ok(Self { text: String::from_utf8_lossy(&bytes[first_whole..]).into_owned(), mark })
    }
}

fn is_newline(byte: &u8) -> bool {
    *byte == b'\n'
}
