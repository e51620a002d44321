//! A node's two logs. Each log consists of its current file and the previous one, so all the files together never
//! exceed 16 MiB by more than one write.

mod relay;
mod rotating;
mod tail;

use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

pub use self::relay::Relay;
pub use self::rotating::Rotating;
pub use self::tail::{LogCursor, Tail};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Log {
    /// The node's own events, with one JSON object on each line.
    Events,
    /// The standard output and error of the node's workers, if the node has no terminal or supervisor to take them.
    Output,
}

impl Log {
    pub const ALL: [Self; 2] = [Self::Events, Self::Output];

    /// Returns the path of the previous file, and then the path of the file that is being written.
    pub fn files(self, folder: &Path) -> [PathBuf; 2] {
        let name = match self {
            Self::Events => "node.log",
            Self::Output => "output.log",
        };
        [folder.join(format!("{name}.1")), folder.join(name)]
    }
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::io::Write;

    use super::*;

    #[test]
    fn a_follower_gets_each_line_once_across_rotations() {
        let folder = tempfile::tempdir().unwrap();
        let mut log = Rotating::open(Log::Events, folder.path()).unwrap();
        let mut cursor = None;
        for nth in 0..200 {
            let line = format!("{nth} {}\n", "x".repeat(100_000));
            log.write_all(line.as_bytes()).unwrap();
            let tail = Tail::read(Log::Events, folder.path(), cursor).unwrap();
            assert!(tail.text == line, "line {nth}");
            cursor = tail.cursor;
        }
        let sizes = Log::Events.files(folder.path()).map(|path| fs::metadata(path).unwrap().len());
        assert!(sizes.iter().all(|&size| size < rotating::ROTATE_AT + 200_000), "{sizes:?}");
    }

    #[test]
    fn a_tail_has_only_whole_lines() {
        let folder = tempfile::tempdir().unwrap();
        let mut log = Rotating::open(Log::Output, folder.path()).unwrap();
        write!(log, "{}\nwhole\nhal", "x".repeat(1 << 20)).unwrap();
        let first = Tail::read(Log::Output, folder.path(), None).unwrap();
        writeln!(log, "f").unwrap();
        let second = Tail::read(Log::Output, folder.path(), first.cursor).unwrap();
        assert_eq!([first.text, second.text], ["whole\n", "half\n"]);
    }
}
