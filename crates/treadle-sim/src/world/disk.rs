//! Simulates one node's spill folder, which can fill up, stall, return errors and corrupt its files.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use treadle_core::Set;
use treadle_core::node::{Access, Event, Extent, FileId, IoError, IoJob, IoResult, RunLayout};
use treadle_core::protocol::frame::{Frame, Packet};
use treadle_core::protocol::ids::AttemptId;
use treadle_core::protocol::message::{Message, NodeToNode, PushBody};
use treadle_core::protocol::time::Time;
use treadle_core::protocol::timing::DISK_UNUSABLE_AFTER;

use crate::rng::Rng;

#[derive(Debug, Default)]
pub struct Disk {
    files: BTreeMap<FileId, Bytes>,
    runs: BTreeMap<FileId, RunLayout>,
    /// The runs that have several parts.
    merged: BTreeSet<FileId>,
    pub full_until: Time,
    pub stalled_until: Time,
    /// Until this time every read and write gives an error, as when the process has no free descriptor.
    pub failing_until: Time,
    pub reads_failing_until: Time,
    /// The damaged files that no I/O job has read yet.
    unread_damage: BTreeSet<FileId>,
}

impl Disk {
    pub fn is_touched_by(job: &IoJob) -> bool {
        match job {
            IoJob::Spill { .. } | IoJob::SpillRun { .. } | IoJob::WriteStep { .. } => true,
            IoJob::Trim { .. } => false,
            IoJob::Verify(replicas) => replicas.iter().any(|replica| matches!(replica.extent, Extent::Disk { .. })),
            IoJob::Load(extents, _) | IoJob::Pack(extents) => {
                extents.iter().any(|extent| matches!(extent, Extent::Disk { .. }))
            }
        }
    }

    /// Says for the trace what the job does with a run of several parts, if anything.
    pub fn use_of_runs(&self, job: &IoJob) -> Option<&'static str> {
        let is_merged = |extent: &Extent| matches!(extent, Extent::Disk { file, .. } if self.merged.contains(file));
        match job {
            IoJob::WriteStep { .. } => None,
            IoJob::SpillRun { rows, .. } if rows.len() < 2 => None,
            IoJob::SpillRun { rows, .. } if rows.iter().any(|row| row.merged.is_some()) => Some("appends to a run"),
            IoJob::SpillRun { .. } => Some("merges a run"),
            IoJob::Trim { from, .. } => self.merged.contains(from).then_some("trims a run"),
            IoJob::Load(extents, Access::Parts) if extents.len() > 1 => {
                is_merged(&extents[0]).then_some("copies from a run")
            }
            IoJob::Load(extents, _) => extents.iter().any(is_merged).then_some("loads from a run"),
            IoJob::Pack(extents) | IoJob::Spill { extents, .. } => {
                extents.iter().any(is_merged).then_some("copies from a run")
            }
            IoJob::Verify(replicas) => replicas.iter().any(|it| is_merged(&it.extent)).then_some("verifies in a run"),
        }
    }

    /// Carries out an I/O job against the simulated disk, and returns its results.
    pub fn perform(&mut self, now: Time, job: IoJob) -> Vec<IoResult> {
        let read = |extent: &Extent| match extent {
            Extent::Disk { .. } if now < self.failing_until.max(self.reads_failing_until) => Err(IoError::Transient),
            _ => self.read(extent),
        };
        match job {
            IoJob::Load(extents, _) => extents.iter().map(read).collect(),
            IoJob::Verify(replicas) => replicas.iter().map(|replica| replica.verify(|extent| read(&extent))).collect(),
            _ if now < self.failing_until && Self::is_touched_by(&job) => vec![Err(IoError::Transient)],
            IoJob::Spill { ref extents, .. } | IoJob::Pack(ref extents)
                if extents.iter().any(|extent| read(extent) == Err(IoError::Transient)) =>
            {
                vec![Err(IoError::Transient)]
            }
            _ if job.is_write() && now < self.full_until => vec![Err(IoError::Full)],
            IoJob::WriteStep { file, data, .. } => {
                let written = self.files.entry(file).or_default();
                *written = [written.clone(), data].concat().into();
                vec![Ok(Bytes::new())]
            }
            IoJob::Spill { file, extents, .. } => vec![self.pack(&extents).map(|data| {
                assert!(self.files.insert(file, data).is_none(), "a spill file was written twice: {file:?}");
                Bytes::new()
            })],
            IoJob::SpillRun { file, rows, data, .. } => {
                let (layout, order) = RunLayout::new(&rows, |row| 16 * row as u64);
                let mut bytes = Vec::new();
                for placed in order {
                    bytes.resize(placed.offset as usize, 0);
                    bytes.extend(&data[placed.row][placed.bytes.start as usize..placed.bytes.end as usize]);
                }
                let extents = vec![Extent::Memory(bytes.into())];
                self.runs.insert(file, layout);
                self.merged.extend((rows.len() > 1).then_some(file));
                self.perform(now, IoJob::Spill { file, extents })
            }
            IoJob::Trim { from, to, rows } => {
                let (layout, mut bytes) = (RunLayout::trimmed(self.runs.get(&from), &rows), self.files[&from].to_vec());
                let mut size = bytes.len();
                for hole in layout.holes() {
                    let hole = hole.start as usize..bytes.len().min(hole.end as usize);
                    size -= hole.len();
                    bytes[hole].fill(0);
                }
                self.files.insert(to, bytes.into());
                self.runs.insert(to, layout);
                for set in [&mut self.merged, &mut self.unread_damage] {
                    set.extend(set.contains(&from).then_some(to));
                }
                vec![IoJob::trimmed_to(size as u64)]
            }
            IoJob::Pack(extents) => vec![self.pack(&extents)],
        }
    }

    fn pack(&self, extents: &[Extent]) -> IoResult {
        Ok(extents.iter().map(|extent| self.read(extent)).collect::<Result<Vec<_>, _>>()?.concat().into())
    }

    pub fn read(&self, extent: &Extent) -> IoResult {
        match extent {
            Extent::Memory(bytes) => Ok(bytes.clone()),
            Extent::Disk { file, range } => {
                let data = self.files.get(file).ok_or(IoError::Damaged)?;
                let slice = |range: Range<u64>| data.slice(range.start as usize..range.end as usize);
                Ok(match self.runs.get(file) {
                    Some(layout) => Vec::from_iter(layout.locate(range.clone(), &mut 0).map(slice)).concat().into(),
                    None => slice(range.clone()),
                })
            }
        }
    }

    pub fn delete(&mut self, file: FileId) {
        self.files.remove(&file);
        self.runs.remove(&file);
    }

    /// A full disk has room for just what it holds. That is not said if the store would believe it beyond the fault's end.
    pub fn size_if_full(&self, now: Time) -> Option<u64> {
        (now + DISK_UNUSABLE_AFTER < self.full_until).then(|| self.files.values().map(|it| it.len() as u64).sum())
    }

    /// While reads fail, lists every other file, as the shell would list those of one disk of two.
    pub fn failing_files(&self, now: Time) -> Option<Set<FileId>> {
        (now < self.failing_until).then(|| self.files.keys().copied().filter(|file| file.0 % 2 == 0).collect())
    }

    pub fn files(&self) -> usize {
        self.files.len()
    }

    /// Corrupts every file, because most files are never read again and one bad file would seldom be noticed.
    pub fn flip_bytes(&mut self, rng: &mut Rng) {
        self.files.values_mut().for_each(|data| flip_a_byte(data, rng));
        self.unread_damage.extend(self.files.keys());
    }

    /// Returns whether this job is the first to read some damaged file.
    pub fn finds_damage(&mut self, job: &IoJob) -> bool {
        let extents: Vec<&Extent> = match job {
            IoJob::SpillRun { .. } | IoJob::WriteStep { .. } | IoJob::Trim { .. } => Vec::new(),
            IoJob::Verify(replicas) => replicas.iter().map(|replica| &replica.extent).collect(),
            IoJob::Spill { extents, .. } | IoJob::Load(extents, _) | IoJob::Pack(extents) => extents.iter().collect(),
        };
        let is_first =
            |extent: &&Extent| matches!(extent, Extent::Disk { file, .. } if self.unread_damage.remove(file));
        extents.into_iter().filter(is_first).count() > 0
    }
}

pub enum Corrupted {
    /// A whole replica, with its attempt and its pieces.
    Replica(AttemptId, Range<u32>),
    /// One step of a repair, which does not say whose bytes it has.
    Step,
}

/// Corrupts the bytes that an event pushes to a node, if there are any.
/// The simulator cannot write to a node's memory, so this stands in for corruption there.
pub fn corrupt_pushed_replica(event: &mut Event, rng: &mut Rng) -> Option<Corrupted> {
    let Event::Frame { frame: Frame::Packet(Packet { messages: Some(messages), .. }), .. } = event else {
        return None;
    };
    Arc::make_mut(messages).iter_mut().find_map(|message| match message {
        Message::NodeToNode(NodeToNode::Push { attempt_id, indices, body: PushBody::Whole(segment), .. }) => {
            flip_a_byte(&mut segment.data.0, rng);
            Some(Corrupted::Replica(*attempt_id, indices.clone()))
        }
        Message::NodeToNode(NodeToNode::PushStep { data, .. }) => {
            flip_a_byte(&mut data.0, rng);
            Some(Corrupted::Step)
        }
        _ => None,
    })
}

fn flip_a_byte(data: &mut Bytes, rng: &mut Rng) {
    let mut damaged = data.to_vec();
    if let Some(index) = rng.index(damaged.len()) {
        damaged[index] = damaged[index].wrapping_add(1);
    }
    *data = damaged.into();
}
