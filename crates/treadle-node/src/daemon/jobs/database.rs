//! Saves this node's job records in a redb database, and reads them back when the node starts.
//!
//! The database follows the table in memory. Each write brings it up to the table's current state, so nothing queues up
//! while the disk is stalled or full. The job history is the only thing that a node believes from an old disk.
//!
//! Several nodes may share a folder, each with a file that it has locked. A node that starts takes over the records of
//! every file that no node has locked, because fewer nodes may start than stopped.

use std::cmp::Reverse;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::SystemTime;
use std::{fs, io};

use redb::{DatabaseError, ReadableDatabase, ReadableTable, StorageError, TableDefinition, TableError};
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};
use treadle_core::job_history::{JobRecord, Version};
use treadle_core::protocol::ids::JobId;
use treadle_core::{Map, Set};
use treadle_net::discovery::private_folder;

use super::empty_files::Error;
use super::{earlier_ids, salvage};
use crate::daemon::{Context, catch_panic};
use crate::timing::{PAUSE_AFTER_FAILED_SAVE, PAUSE_AFTER_HISTORY_WRITE};

/// Maps a job's id to its record as JSON.
const RECORDS: TableDefinition<&str, &[u8]> = TableDefinition::new("job_records");
const EXTENSION: &str = "redb";
/// Records are read only when the database is opened, so a large cache would be wasted.
const CACHE_BYTES: usize = 1 << 20;

pub async fn keep_saved(
    folder: PathBuf,
    own_folder: Option<PathBuf>,
    is_lasting: bool,
    context: Arc<Context>,
) -> Option<()> {
    let (jobs, mut recorder) = (&context.jobs, context.jobs.history.recorder.subscribe());
    let (mut database, mut own, mut is_failing) = (None, None::<PathBuf>, false);
    loop {
        let (generation, records): (u64, Vec<_>) = {
            let recorder = recorder.borrow_and_update();
            (recorder.table().generation(), recorder.table().records().cloned().collect())
        };
        let (folder, own_folder, last_used) = (folder.clone(), own_folder.clone(), own.clone());
        let had_damage = jobs.history.has_damaged_file.load(Ordering::Acquire);
        // If a file is damaged while it is open, redb may panic. The file is checked when it is next opened.
        let work = move || {
            let outcome = catch_panic(|| {
                own_folder.map(fs::metadata).transpose()?;
                step(&folder, database, last_used.as_deref(), &records)
            });
            let has_opened = matches!(outcome, Some(Ok(Step::Opened(..))));
            (outcome, (had_damage || has_opened) && !salvage::files_in(&folder).is_empty())
        };
        let (outcome, has_damage) = spawn_blocking(work).await.ok()?;
        jobs.history.has_damaged_file.store(has_damage, Ordering::Release);
        match outcome.unwrap_or_else(|| Err("the file is damaged".into())) {
            Ok(Step::Opened(opened, found)) => {
                jobs.starts.change(|arbiter, _| arbiter.add_facts(earlier_ids::in_records(&found)));
                jobs.history.update(|recorder| recorder.merge(found));
                jobs.history.has_read_disk.store(!opened.has_unread_neighbour, Ordering::Release);
                jobs.history.on_disk_answered();
                own = Some(opened.path.clone());
                database = Some(opened);
            }
            Ok(Step::Saved(used)) => {
                let has_read_all = used.as_ref().is_none_or(|used| !used.has_unread_neighbour);
                (database, is_failing) = (used, false);
                jobs.history.has_read_disk.store(has_read_all, Ordering::Release);
                jobs.history.on_disk_answered();
                jobs.history.saved.send_replace(Some(generation));
                if is_lasting {
                    jobs.history.on_saved_to_lasting_disk(generation);
                }
                let _ = timeout(PAUSE_AFTER_HISTORY_WRITE, jobs.history.save_is_awaited.notified()).await;
                if has_read_all && !has_damage {
                    recorder.changed().await.ok()?;
                } else {
                    let _ = timeout(PAUSE_AFTER_FAILED_SAVE, recorder.changed()).await;
                }
            }
            Err(error) => {
                if !std::mem::replace(&mut is_failing, true) {
                    tracing::warn!(%error, "cannot save the job history. This node keeps it in memory, and tries again");
                }
                database = None;
                jobs.history.on_disk_answered();
                jobs.history.saved.send_replace(Some(u64::MAX));
                sleep(PAUSE_AFTER_FAILED_SAVE).await;
            }
        }
    }
}

enum Step {
    /// A database was opened, and has these records. They must be merged into the table before anything is saved.
    Opened(Database, Vec<Arc<JobRecord>>),
    /// The disk has the records. There is no database as long as there is nothing to save.
    Saved(Option<Database>),
}

/// Opens a database if none is open, and otherwise saves the records. An error closes the database, because redb
/// refuses all further writes after one has failed. So does a change that something else has made to the file.
/// `last_used` is the file that this node opened last.
fn step(
    folder: &Path,
    database: Option<Database>,
    last_used: Option<&Path>,
    records: &[Arc<JobRecord>],
) -> Result<Step, Error> {
    let failed = last_used.filter(|_| database.is_none());
    if let Some(mut database) = database.filter(Database::is_untouched) {
        database.save(records)?;
        database.delete_absorbed()?;
        if database.has_unread_neighbour {
            let known = salvage::files_in(folder);
            let (others, error) = open_unused(folder, None)?;
            let mut found = database.absorb(others, error.is_some());
            let damaged = Vec::from_iter(salvage::files_in(folder).into_iter().filter(|it| !known.contains(it)));
            found.extend(damaged.iter().flat_map(|path| salvage::records_in(path)));
            if !database.absorbed.is_empty() || !damaged.is_empty() {
                return Ok(Step::Opened(database, found));
            }
        }
        return Ok(Step::Saved(Some(database)));
    }
    let (unused, error) = open_unused(folder, failed)?;
    let damaged = salvage::files_in(folder);
    let (mut unused, has_unread_neighbour) = (unused.into_iter(), error.is_some());
    match error {
        // A failing disk would get another file at each try.
        Some(error) if unused.len() == 0 && failed.is_some_and(Path::exists) => return Err(error),
        Some(error) => tracing::warn!(%error, "cannot read one of the job history's files. This node tries again"),
        None => {}
    }
    let (path, file) = match unused.next() {
        Some(locked) => locked,
        None if records.is_empty() && damaged.is_empty() && !has_unread_neighbour => return Ok(Step::Saved(None)),
        None => create(folder)?,
    };
    let mut found = read_all(&file)?;
    let saved = found.iter().map(|record| (record.id, record.version())).collect();
    let mut database =
        Database { file, stamp: stamp_of(&path)?, path, saved, absorbed: Vec::new(), has_unread_neighbour };
    found.extend(database.absorb(unused, has_unread_neighbour));
    found.extend(damaged.iter().flat_map(|path| salvage::records_in(path)));
    Ok(Step::Opened(database, found))
}

type LockedFile = (PathBuf, redb::Database);

/// The file gets its name only once it is a database, so that a crash or a full disk leaves nothing that looks damaged.
fn create(folder: &Path) -> Result<LockedFile, Error> {
    let name = format!("jobs-{:016x}.{EXTENSION}", u64::from_ne_bytes(treadle_net::random()));
    let path = private_folder(folder)?.join(name);
    let unfinished = tempfile::NamedTempFile::new_in(folder)?.into_temp_path();
    let file = builder().create(&unfinished)?;
    unfinished.persist(&path)?;
    fs::File::open(folder)?.sync_all()?;
    Ok((path, file))
}

/// Opens every database in the folder that no other node has locked, the most recently written first. A damaged file is
/// set aside, unless it is the one that has `failed` under this node, which has all its records in memory. A file that cannot be
/// read is left alone, and its error is returned.
fn open_unused(folder: &Path, failed: Option<&Path>) -> Result<(Vec<LockedFile>, Option<Error>), Error> {
    let (mut opened, mut unreadable) = (Vec::new(), None);
    if !folder.try_exists()? {
        return Ok((opened, unreadable));
    }
    let mut paths: Vec<PathBuf> = fs::read_dir(private_folder(folder)?)?.flatten().map(|file| file.path()).collect();
    let is_ours = |name: &str| name.starts_with("jobs-") && name.ends_with(EXTENSION);
    paths.retain(|path| path.file_name().and_then(|name| name.to_str()).is_some_and(is_ours));
    paths.sort_by_cached_key(|path| Reverse(path.metadata().and_then(|metadata| metadata.modified()).ok()));
    for path in paths {
        match builder().open(&path) {
            // Another node may have absorbed the file and deleted it, before or while it was being opened here.
            _ if !path.try_exists()? => {}
            Ok(file) => opened.push((path, file)),
            Err(DatabaseError::DatabaseAlreadyOpen | DatabaseError::LockProtocolMismatch) => {}
            Err(error) if is_damage(&error) && failed == Some(&path) => {
                tracing::warn!(%error, path = %path.display(), "deleted a damaged copy of the job history");
                fs::remove_file(path)?;
            }
            Err(error) if is_damage(&error) && salvage::set_aside(&path).is_ok() => {}
            Err(error) => unreadable = Some(format!("{}: {error}", path.display()).into()),
        }
    }
    Ok((opened, unreadable))
}

fn is_damage(error: &DatabaseError) -> bool {
    match error {
        // Every version of Treadle has written the same format, so any other is a damaged header.
        DatabaseError::Storage(StorageError::Corrupted(_)) | DatabaseError::UpgradeRequired(_) => true,
        DatabaseError::Storage(StorageError::Io(error)) => {
            matches!(error.kind(), io::ErrorKind::InvalidData | io::ErrorKind::UnexpectedEof)
        }
        _ => false,
    }
}

/// The integrity check makes redb refuse a damaged file. Without it, redb may panic or give wrong records.
fn builder() -> redb::Builder {
    let mut builder = redb::Database::builder();
    builder.set_cache_size(CACHE_BYTES).set_check_integrity_on_open(true);
    builder
}

fn read_all(file: &redb::Database) -> Result<Vec<Arc<JobRecord>>, Error> {
    let table = match file.begin_read()?.open_table(RECORDS) {
        Err(TableError::TableDoesNotExist(_)) => return Ok(Vec::new()),
        table => table?,
    };
    let mut records = Vec::new();
    for entry in table.iter()? {
        records.extend(serde_json::from_slice(entry?.1.value()).ok());
    }
    Ok(records)
}

/// A file's inode, length and time of modification.
type Stamp = (u64, u64, SystemTime);

fn stamp_of(path: &Path) -> io::Result<Stamp> {
    let metadata = path.metadata()?;
    Ok((metadata.ino(), metadata.len(), metadata.modified()?))
}

struct Database {
    file: redb::Database,
    path: PathBuf,
    /// How this node's last write left the file.
    stamp: Stamp,
    /// The version of each record in the file.
    saved: Map<JobId, Version>,
    /// Other nodes' old files, whose records have been read. They stay locked until `file` has those records.
    absorbed: Vec<LockedFile>,
    /// Another file in the folder could not be read, so the history may be incomplete.
    has_unread_neighbour: bool,
}

impl Database {
    fn is_untouched(&self) -> bool {
        stamp_of(&self.path).is_ok_and(|stamp| stamp == self.stamp)
    }

    /// Returns the records of those files that can be read. `are_more` says that yet others could not be opened.
    fn absorb(&mut self, files: impl IntoIterator<Item = LockedFile>, are_more: bool) -> Vec<Arc<JobRecord>> {
        let mut found = Vec::new();
        self.has_unread_neighbour = are_more;
        for file in files {
            match read_all(&file.1) {
                Ok(records) => {
                    found.extend(records);
                    self.absorbed.push(file);
                }
                Err(_) => self.has_unread_neighbour = true,
            }
        }
        found
    }

    fn delete_absorbed(&mut self) -> io::Result<()> {
        self.absorbed.drain(..).try_for_each(|(path, _locked)| fs::remove_file(path))
    }

    /// Makes the file hold exactly these records, in one durable transaction.
    fn save(&mut self, records: &[Arc<JobRecord>]) -> Result<(), Error> {
        let kept: Set<JobId> = records.iter().map(|record| record.id).collect();
        let dropped: Vec<&JobId> = self.saved.keys().filter(|job| !kept.contains(job)).collect();
        let changed: Vec<_> = records.iter().filter(|it| self.saved.get(&it.id) != Some(&it.version())).collect();
        if dropped.is_empty() && changed.is_empty() {
            return Ok(());
        }
        let transaction = self.file.begin_write()?;
        let mut table = transaction.open_table(RECORDS)?;
        for job in dropped {
            table.remove(&*job.to_string())?;
        }
        for record in changed {
            table.insert(&*record.id.to_string(), &*salvage::encode(record)?)?;
        }
        drop(table);
        transaction.commit()?;
        self.stamp = stamp_of(&self.path)?;
        self.saved = records.iter().map(|record| (record.id, record.version())).collect();
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use treadle_core::job_history::Table;
    use treadle_core::protocol::ids::{NodeId, OwnerId};

    use super::*;

    fn record(nth: u32, output_bytes: usize) -> Arc<JobRecord> {
        let node = NodeId::from_bits(1);
        let mut record = JobRecord::new(JobId { driver: OwnerId::driver(node, nth) }, Default::default(), node);
        (record.last_seen_ms, record.output.text) = (nth.into(), "x".repeat(output_bytes));
        record.into()
    }

    #[test]
    fn a_record_that_was_saved_without_a_priority_is_read_whole() {
        let mut saved = serde_json::to_value(&*record(1, 10)).unwrap();
        assert!(saved["origin"].as_object_mut().unwrap().remove("priority").is_some());
        assert_eq!(serde_json::from_value::<JobRecord>(saved).unwrap(), *record(1, 10));
    }

    fn open(folder: &Path) -> (Database, Vec<Arc<JobRecord>>) {
        match step(folder, None, None, &[record(0, 0)]).unwrap() {
            Step::Opened(database, found) => (database, found),
            Step::Saved(_) => panic!("there was a record to save"),
        }
    }

    fn only_file(folder: &Path) -> PathBuf {
        let [file] = fs::read_dir(folder).unwrap().map(Result::unwrap).collect::<Vec<_>>().try_into().unwrap();
        file.path()
    }

    #[test]
    fn nodes_that_share_a_folder_each_get_a_file_and_only_when_they_have_records() {
        let parent = tempfile::tempdir().unwrap();
        let folder = parent.path().join("history");
        assert!(matches!(step(&folder, None, None, &[]), Ok(Step::Saved(None))) && !folder.exists());
        let (mut first, mut second) = (open(&folder).0, open(&folder).0);
        first.save(&[record(1, 0), record(2, 0)]).unwrap();
        first.save(&[record(2, 0)]).unwrap();
        second.save(&[record(3, 0)]).unwrap();
        drop(first);
        assert_eq!(open(&folder).1, [record(2, 0)]);
    }

    #[test]
    fn a_node_takes_over_every_unused_file_and_deletes_none_before_it_has_saved_its_records() {
        let folder = tempfile::tempdir().unwrap();
        let records: Vec<_> = (0..3).map(|nth| record(nth, 0)).collect();
        let old_nodes: Vec<_> = records.iter().map(|it| (open(folder.path()).0, [it.clone()])).collect();
        old_nodes.into_iter().for_each(|(mut database, own)| database.save(&own).unwrap());
        drop(open(folder.path()));
        let (database, mut found) = open(folder.path());
        found.sort_by_key(|record| record.id);
        assert_eq!(found, records);
        drop(step(folder.path(), Some(database), None, &found).unwrap());
        only_file(folder.path());
        assert_eq!(open(folder.path()).1, records);
    }

    #[test]
    fn a_damaged_file_gives_only_true_records_and_is_kept_if_it_lacks_any() {
        let folder = tempfile::tempdir().unwrap();
        let records: Vec<_> = (0..8).map(|nth| record(nth, 3000)).collect();
        open(folder.path()).0.save(&records).unwrap();
        let intact = fs::read(only_file(folder.path())).unwrap();
        let used_pages = (0..intact.len()).step_by(4096).filter(|&at| intact[at..].iter().take(64).any(|&it| it != 0));
        for at in used_pages {
            let mut overwritten = intact.clone();
            overwritten[at + 2..][..200].fill(0xa5);
            for damaged in [&overwritten, &intact[..at + 100]] {
                let folder = tempfile::tempdir().unwrap();
                fs::write(folder.path().join("jobs-0.redb"), damaged).unwrap();
                let found = open(folder.path()).1;
                assert!(found.iter().all(|it| records.contains(it)), "damage at byte {at}");
                assert!(found == records || salvage::files_in(folder.path()).len() == 1, "damage at byte {at}");
                for record in &records {
                    let is_sound = memchr::memmem::find(damaged, &salvage::encode(record).unwrap()).is_some();
                    assert_eq!(found.contains(record), is_sound, "damage at byte {at}");
                }
            }
        }
    }

    #[test]
    fn the_file_stops_growing_when_the_table_is_full() {
        let (folder, mut table) = (tempfile::tempdir().unwrap(), Table::default());
        let mut database = open(folder.path()).0;
        for batch in 0..25 {
            (0..100).for_each(|nth| table.merge(record(batch * 100 + nth, 70_000)));
            database.save(&table.records().cloned().collect::<Vec<_>>()).unwrap();
        }
        let bytes = only_file(folder.path()).metadata().unwrap().len();
        assert!(bytes < 140 << 20, "{bytes}");
    }
}
