//! What a node never forgets about ids. Each fact is a line of a file that only grows, so nodes which share it need no lock.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::Write;
use std::path::Path;

use serde::{Deserialize, Serialize};
use treadle_core::protocol::ids::NodeId;
use treadle_net::discovery::private_folder;

use super::database::Error;

const FILE: &str = "ids.jsonl";

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Fact {
    /// A job whose id has this digest has succeeded.
    Succeeded(u64),
    /// This node has ended, and no success of its jobs is missing from these facts.
    HeardToItsEnd(NodeId),
}

pub fn read(folder: &Path) -> Result<BTreeSet<Fact>, Error> {
    if !folder.join(FILE).try_exists()? {
        return Ok(BTreeSet::new());
    }
    let lines = fs::read(private_folder(folder)?.join(FILE))?;
    Ok(lines.split(|&byte| byte == b'\n').filter_map(|line| serde_json::from_slice(line).ok()).collect())
}

pub fn append<'f>(folder: &Path, facts: impl Iterator<Item = &'f Fact>) -> Result<(), Error> {
    // Each newline comes first, so that a write which was cut short spoils no later one.
    let lines = String::from_iter(facts.map(|fact| format!("\n{}", serde_json::json!(fact))));
    if !lines.is_empty() {
        let mut file = File::options().create(true).append(true).open(private_folder(folder)?.join(FILE))?;
        file.write_all(lines.as_bytes())?;
        file.sync_all()?;
        File::open(folder)?.sync_all()?;
    }
    Ok(())
}
