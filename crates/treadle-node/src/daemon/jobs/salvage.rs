//! Keeps the history's damaged files, and finds the sound records in them.
//!
//! redb refuses a whole file for one bad page, and a copy of a file that was being written has many. So each record is stored with a
//! checksum of its own, as its JSON's first field, by which it can be found and trusted without the database.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fs, io};

use treadle_core::job_history::JobRecord;
use twox_hash::XxHash3_64;

const EXTENSION: &str = "damaged";
const MARK: &str = r#"{"checksum":""#;

fn heading_for(fields: &[u8]) -> Vec<u8> {
    format!(r#"{MARK}{:016x}","#, XxHash3_64::oneshot(fields)).into()
}

pub fn encode(record: &JobRecord) -> serde_json::Result<Vec<u8>> {
    let fields = &serde_json::to_vec(record)?[1..];
    Ok([&heading_for(fields), fields].concat())
}

fn record_at_start_of(bytes: &[u8]) -> Option<Arc<JobRecord>> {
    let mut values = serde_json::Deserializer::from_slice(bytes).into_iter();
    let record = values.next()?.ok()?;
    let (heading, fields) = bytes[..values.byte_offset()].split_at_checked(heading_for(&[]).len())?;
    (heading == heading_for(fields)).then_some(record)
}

pub fn set_aside(path: &Path) -> io::Result<()> {
    let aside = path.with_extension(format!("{:08x}.{EXTENSION}", u32::from_ne_bytes(treadle_net::random())));
    fs::rename(path, aside)
}

pub fn files_in(folder: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(folder).into_iter().flatten().flatten().map(|file| file.path());
    paths.filter(|path| path.extension().is_some_and(|it| it == EXTENSION)).collect()
}

/// The records may include earlier versions, as an old disk's do.
pub fn records_in(path: &Path) -> Vec<Arc<JobRecord>> {
    let bytes = fs::read(path).unwrap_or_default();
    let marks = memchr::memmem::find_iter(&bytes, MARK);
    let records = Vec::from_iter(marks.filter_map(|at| record_at_start_of(&bytes[at..])));
    tracing::warn!(
        path = %path.display(),
        sound_records = records.len(),
        "a file of the job history is damaged. Restore a backup if jobs are missing, and then delete this file"
    );
    records
}
