//! Keeps the facts about ids, stops and nodes in the history's folder.
//!
//! Several nodes may share the folder. So a stop is an empty file, and any other fact is a line of a file that only grows. Each
//! node also keeps a file of its own there locked. Whoever finds that unlocked knows that the node has ended, and that the folder
//! has all that it ever saved.

use std::fs::{self, File};
use std::io::{ErrorKind, Read, Seek, SeekFrom, Write};
use std::mem;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};
use treadle_core::Set;
use treadle_core::job_starts::Fact;
use treadle_core::protocol::ids::{JobId, NodeId};
use treadle_net::discovery::private_folder;
use twox_hash::XxHash3_64;

use super::earlier_ids;
use super::empty_files::{self, Error};
use crate::daemon::Context;
use crate::timing::PAUSE_AFTER_FAILED_SAVE;

const FILE: &str = "facts.jsonl";
const STOP_PREFIX: &str = "stopped-";
const LOCK_PREFIX: &str = "node-";

/// `own_folder` is the node's, if `folder` is inside it. Should that go, as with its disk, it is not made again in its place.
pub async fn keep_saved(folder: PathBuf, own_folder: Option<PathBuf>, context: Arc<Context>) -> Option<()> {
    let (starts, mut unsaved) = (&context.jobs.starts, context.jobs.starts.unsaved.subscribe());
    let mut file = FactFile::new(folder, context.member.id);
    let (mut batch, mut serial, mut is_failing) = (Vec::new(), 0, false);
    loop {
        // The disk is read before anything is written, since a full one can still be read.
        if *starts.has_read_file.borrow() {
            starts.unsaved.send_if_modified(|(facts, last)| {
                batch.append(facts);
                serial = *last;
                false
            });
            unsaved.mark_unchanged();
        }
        let own_folder = own_folder.clone();
        let work = move || {
            let is_there = own_folder.map(fs::metadata).transpose().map_err(Error::from);
            (is_there.and_then(|_| file.exchange(&batch)), file, batch)
        };
        let outcome;
        (outcome, file, batch) = spawn_blocking(work).await.ok()?;
        match outcome {
            Ok(Found { facts, ended, has_shrunk }) => {
                (batch, is_failing) = (Vec::new(), false);
                starts.change(|arbiter, _| {
                    arbiter.add_facts(facts);
                    arbiter.see_off(ended);
                    batch.extend(has_shrunk.then(|| arbiter.facts().cloned()).into_iter().flatten());
                });
                starts.has_read_file.send_replace(true);
                starts.on_saved(serial);
            }
            Err(error) => {
                if !mem::replace(&mut is_failing, true) {
                    tracing::warn!(%error, "cannot read or save ids and stops. This node keeps them in memory, and tries again");
                }
                sleep(PAUSE_AFTER_FAILED_SAVE).await;
            }
        }
        // A node that is awaited may have shared this folder, and have ended since.
        while batch.is_empty()
            && !is_failing
            && timeout(PAUSE_AFTER_FAILED_SAVE, unsaved.changed()).await.is_err()
            && starts.read(|arbiter| arbiter.awaited().is_empty())
        {}
    }
}

#[derive(Default)]
struct Found {
    facts: Vec<Fact>,
    /// The nodes that had the folder, and have ended.
    ended: Vec<NodeId>,
    /// Something has deleted or replaced the file.
    has_shrunk: bool,
}

struct FactFile {
    folder: PathBuf,
    me: NodeId,
    lock: Option<File>,
    /// This node's own presence, from before there was anything else to save.
    deferred: Vec<Fact>,
    has_read: bool,
    /// Where the file's last line began when it was read.
    position: u64,
    /// The digests of the facts that the folder has, as lines.
    known: Set<u64>,
}

impl FactFile {
    fn new(folder: PathBuf, me: NodeId) -> Self {
        Self { folder, me, lock: None, deferred: Vec::new(), has_read: false, position: 0, known: Set::default() }
    }

    /// Saves those of the facts that the folder lacks, and returns what is new in the folder.
    fn exchange(&mut self, facts: &[Fact]) -> Result<Found, Error> {
        // A node that has known no other, and no job, leaves nothing behind.
        let is_own = |fact: &Fact| matches!(fact, Fact::Node(presence) if presence.node == self.me);
        let mut facts = [&self.deferred, facts].concat();
        if self.lock.is_none() && self.known.is_empty() && facts.iter().all(is_own) {
            self.deferred = mem::take(&mut facts);
        }
        if facts.is_empty() && !self.folder.try_exists()? {
            self.has_read = true;
            return Ok(Found::default());
        }
        let folder = private_folder(&self.folder)?;
        let ended = self.ended_nodes(&folder)?;
        let (mut found, position) = self.read(&folder)?;
        found.ended = ended;
        let read = Set::from_iter(found.facts.iter().map(digest_of));
        let is_new = |digest| !read.contains(&digest) && (found.has_shrunk || !self.known.contains(&digest));
        let new = Vec::from_iter(facts.iter().filter(|fact| is_new(digest_of(fact))));
        // A neighbour may have saved every line first, and this node needs its lock all the same.
        let needs_lock = self.lock.is_none() && facts.iter().any(is_own);
        self.write(&folder, &new, needs_lock)?;
        if found.has_shrunk {
            self.known.clear();
        }
        self.known.extend(read.into_iter().chain(new.into_iter().map(digest_of)));
        (self.position, self.has_read) = (position, true);
        for fact in facts.iter().chain(&found.facts) {
            if let Fact::Node(presence) = fact
                && presence.has_left
                && found.ended.contains(&presence.node)
            {
                // Another node that shares the folder may have removed it already.
                drop(fs::remove_file(folder.join(lock_name(presence.node))));
            }
        }
        Ok(found)
    }

    fn ended_nodes(&self, folder: &Path) -> Result<Vec<NodeId>, Error> {
        let parse = |name: &str| u64::from_str_radix(name, 16).ok().map(NodeId::from_bits);
        let is_unlocked = |path: &Path| File::open(path).is_ok_and(|file| file.try_lock_shared().is_ok());
        let locks = empty_files::add_and_list(folder, LOCK_PREFIX, Vec::new(), parse)?;
        Ok(locks
            .into_iter()
            .filter(|(node, path)| *node != self.me && is_unlocked(path))
            .map(|(node, _)| node)
            .collect())
    }

    fn read(&self, folder: &Path) -> Result<(Found, u64), Error> {
        let (mut found, mut lines, mut from) = (Found::default(), Vec::new(), 0);
        match File::open(folder.join(FILE)) {
            Err(error) if error.kind() == ErrorKind::NotFound => found.has_shrunk = self.lock.is_some(),
            file => {
                let mut file = file?;
                found.has_shrunk = file.metadata()?.len() < self.position;
                from = file.seek(SeekFrom::Start(if found.has_shrunk { 0 } else { self.position }))?;
                file.read_to_end(&mut lines)?;
            }
        }
        found.facts.extend(lines.split(|&byte| byte == b'\n').filter_map(|line| serde_json::from_slice(line).ok()));
        let stops = empty_files::add_and_list(folder, STOP_PREFIX, Vec::new(), JobId::parse)?;
        found.facts.extend(stops.into_iter().map(|(job, _)| Fact::Stopped(job)));
        if !self.has_read {
            found.facts.extend(earlier_ids::in_folder(folder)?);
        }
        Ok((found, from + memchr::memrchr(b'\n', &lines).unwrap_or(0) as u64))
    }

    fn write(&mut self, folder: &Path, facts: &[&Fact], needs_lock: bool) -> Result<(), Error> {
        let (mut lines, mut stops) = (String::new(), Vec::new());
        for fact in facts {
            match fact {
                Fact::Stopped(job) => stops.push(job.to_string()),
                // Each newline comes first, so that a write which was cut short spoils no later one.
                _ => lines += &format!("\n{}", serde_json::json!(fact)),
            }
        }
        if !stops.is_empty() {
            empty_files::add_and_list(folder, STOP_PREFIX, stops, JobId::parse)?;
        }
        if !lines.is_empty() || needs_lock {
            let mut file = File::options().create(true).append(true).open(folder.join(FILE))?;
            let is_first = self.lock.is_none() || file.metadata()?.len() == 0;
            if self.lock.is_none() {
                // The file gets its name only once it is locked.
                let unnamed = tempfile::NamedTempFile::new_in(folder)?;
                unnamed.as_file().try_lock()?;
                self.lock = Some(unnamed.persist(folder.join(lock_name(self.me)))?);
            }
            file.write_all(lines.as_bytes())?;
            file.sync_data()?;
            if is_first {
                File::open(folder)?.sync_all()?;
            }
        }
        Ok(())
    }
}

impl Drop for FactFile {
    /// Closing is not enough, since a child that another thread is starting shares the lock until it has begun its program.
    fn drop(&mut self) {
        if let Some(lock) = &self.lock {
            drop(lock.unlock());
        }
    }
}

fn lock_name(node: NodeId) -> String {
    format!("{LOCK_PREFIX}{:016x}", node.bits())
}

fn digest_of(fact: &Fact) -> u64 {
    XxHash3_64::oneshot(&treadle_core::protocol::wire::to_bytes(fact))
}

#[cfg(test)]
mod tests {
    use treadle_core::job_starts::Presence;

    use super::*;

    fn presence(node: NodeId, has_left: bool) -> Fact {
        Fact::Node(Presence { node, turn: 0, has_left, has_vote: false, address: String::new() })
    }

    #[test]
    fn a_neighbour_takes_a_node_for_ended_only_once_it_has_and_writes_nothing_twice() {
        let (folder, [first, second]) = (tempfile::tempdir().unwrap(), [1, 2].map(NodeId::from_bits));
        let [mut ending, mut staying] = [first, second].map(|node| FactFile::new(folder.path().to_owned(), node));
        ending.exchange(&[presence(first, false)]).unwrap();
        assert!(!folder.path().join(FILE).exists());
        ending.exchange(&[presence(second, false)]).unwrap();
        let found = staying.exchange(&[presence(first, false), presence(second, false)]).unwrap();
        assert_eq!((found.facts, found.ended), (vec![presence(first, false), presence(second, false)], vec![]));
        drop(ending);
        assert_eq!(staying.exchange(&[]).unwrap().ended, [first]);
        staying.exchange(&[presence(first, true)]).unwrap();
        assert_eq!(staying.exchange(&[]).unwrap().ended, []);
        assert_eq!(fs::read_to_string(folder.path().join(FILE)).unwrap().matches('\n').count(), 3);
    }

    #[test]
    fn a_node_whose_lines_a_neighbour_has_saved_first_is_still_seen_to_end() {
        let (folder, [first, second]) = (tempfile::tempdir().unwrap(), [1, 2].map(NodeId::from_bits));
        let [mut staying, mut ending] = [first, second].map(|node| FactFile::new(folder.path().to_owned(), node));
        staying.exchange(&[presence(first, false), presence(second, false)]).unwrap();
        ending.exchange(&[]).unwrap();
        ending.exchange(&[presence(second, false)]).unwrap();
        assert_eq!(staying.exchange(&[]).unwrap().ended, []);
        let _of_a_starting_child = ending.lock.as_ref().unwrap().try_clone().unwrap();
        drop(ending);
        assert_eq!(staying.exchange(&[]).unwrap().ended, [second]);
    }

    #[test]
    fn a_line_that_was_cut_short_spoils_no_other_and_a_deleted_file_is_noticed() {
        let (folder, node) = (tempfile::tempdir().unwrap(), NodeId::from_bits(1));
        fs::write(folder.path().join(FILE), "\n{\"Node\":{\"no").unwrap();
        let mut file = FactFile::new(folder.path().to_owned(), NodeId::from_bits(2));
        assert!(!file.exchange(&[presence(node, false)]).unwrap().has_shrunk);
        assert_eq!(FactFile::new(folder.path().to_owned(), node).exchange(&[]).unwrap().facts, [presence(node, false)]);
        fs::remove_file(folder.path().join(FILE)).unwrap();
        assert!(file.exchange(&[]).unwrap().has_shrunk);
    }
}
