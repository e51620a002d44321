//! The table of the published versions that this node keeps, and of the pieces that each one pins.
//!
//! A version stays while the registry may list it or some job reads it. Its pins need not be of pieces that are here, since a
//! replica may be on its way. The table only does the bookkeeping.

use std::ops::Range;
use std::sync::Arc;

use crate::node::context::Context;
use crate::protocol::ids::{AttemptId, JobId, OwnerId};
use crate::protocol::message::NodeToOwner;
use crate::protocol::publishing::{Indices, Label, ListedVersion, PinBlock, Review, Tenure, Version, VersionId};
use crate::protocol::time::Time;
use crate::{Map, Set};

#[derive(Debug, Default)]
pub(crate) struct PinTable {
    versions: Map<VersionId, KeptVersion>,
    /// By the base of their block. No list is empty.
    pins: Map<AttemptId, Vec<Pin>>,
}

#[derive(Debug, Default)]
struct KeptVersion {
    /// It is `None` while only readers have named the version, which then has no pins.
    label: Option<Arc<Label>>,
    is_listed: bool,
    committed: Option<Arc<Version>>,
    /// By the machine's clock, which counts pauses.
    expires_at: Option<Time>,
    readers: Set<JobId>,
    blocks: Set<AttemptId>,
}

#[derive(Debug)]
struct Pin {
    version: VersionId,
    members: u64,
    indices: Indices,
}

impl PinTable {
    pub(super) fn add(&mut self, ctx: &mut Context, tenure: Tenure, blocks: &[PinBlock]) {
        for &job in &tenure.readers {
            // The reader may have finished, and have told this node so, while the push was on its way.
            if self.add_reader(ctx, tenure.id, job) {
                ctx.send_to_owner(job.driver, NodeToOwner::AskIfReading(tenure.id));
            }
        }
        let version = self.versions.entry(tenure.id).or_default();
        version.label = Some(tenure.label);
        version.is_listed |= tenure.is_listed;
        version.committed = version.committed.take().or(tenure.committed);
        version.expires_at = version.expires_at.or(tenure.expires_in.map(|it| ctx.real_now() + it));
        for PinBlock { base, members, indices } in blocks.iter().cloned() {
            version.blocks.insert(base);
            let pins = self.pins.entry(base).or_default();
            match pins.iter_mut().find(|pin| pin.version == tenure.id && pin.indices == indices) {
                Some(pin) => pin.members |= members,
                None => pins.push(Pin { version: tenure.id, members, indices }),
            }
        }
    }

    /// Returns whether the reader is new.
    pub fn add_reader(&mut self, ctx: &mut Context, id: VersionId, job: JobId) -> bool {
        ctx.request_death_notice(job.driver);
        !ctx.is_dead(job.driver) && self.versions.entry(id).or_default().readers.insert(job)
    }

    pub fn remove_reader(&mut self, id: VersionId, job: JobId) {
        self.versions.entry(id).and_modify(|version| _ = version.readers.remove(&job));
    }

    pub fn on_committed(&mut self, committed: Arc<Version>) {
        self.versions.entry(committed.id).and_modify(|version| version.committed = Some(committed));
    }

    pub fn listed_versions(&self) -> Vec<ListedVersion> {
        let describe = |(&id, version): (_, &KeptVersion)| {
            Some(ListedVersion { id, label: version.label.clone()?, committed: version.committed.clone() })
        };
        self.versions.iter().filter(|(_, version)| version.is_listed).filter_map(describe).collect()
    }

    pub fn withdraw(&mut self, id: VersionId) {
        self.versions.entry(id).and_modify(|version| version.is_listed = false);
    }

    /// Forgets the versions that nothing keeps any more, and returns the attempts that they had pinned.
    pub(super) fn remove_unwanted(&mut self, ctx: &Context) -> Vec<AttemptId> {
        let is_unwanted = |_: &VersionId, version: &mut KeptVersion| {
            version.readers.retain(|job| !ctx.is_dead(job.driver));
            !version.is_listed && version.readers.is_empty()
        };
        let mut unpinned = Vec::new();
        for (id, version) in self.versions.extract_if(is_unwanted) {
            for base in version.blocks {
                let pins = self.pins.get_mut(&base).expect("a version's blocks have its pins");
                let removed = pins.extract_if(.., |pin| pin.version == id);
                unpinned.extend(removed.flat_map(|pin| PinBlock::attempts(base, pin.members)));
                if pins.is_empty() {
                    self.pins.remove(&base);
                }
            }
        }
        unpinned
    }

    #[inline]
    fn of(&self, attempt_id: AttemptId) -> impl Iterator<Item = (&Pin, &KeptVersion)> {
        let (base, bit) = PinBlock::place_of(attempt_id);
        let pins = self.pins.get(&base).into_iter().flatten().filter(move |pin| pin.members & bit != 0);
        pins.map(|pin| (pin, &self.versions[&pin.version]))
    }

    pub fn is_empty(&self) -> bool {
        self.versions.is_empty()
    }

    pub fn is_pinned(&self, attempt_id: AttemptId) -> bool {
        self.of(attempt_id).next().is_some()
    }

    /// The ranges may overlap.
    pub(super) fn pinned_pieces(&self, attempt_id: AttemptId) -> impl Iterator<Item = Range<u32>> {
        self.of(attempt_id).flat_map(|(pin, _)| pin.indices.iter().cloned())
    }

    /// Lists the drivers that have given this attempt's pieces ids of their own, and so must hear what its owner would. One may be
    /// listed more than once.
    pub(super) fn readers_of(&self, attempt_id: AttemptId) -> impl Iterator<Item = OwnerId> {
        self.of(attempt_id).flat_map(|(_, version)| version.readers.iter().map(|job| job.driver))
    }

    /// The label of the first version that pinned the attempt, of those that are left.
    pub(super) fn label_of(&self, attempt_id: AttemptId) -> Option<&Arc<Label>> {
        self.of(attempt_id).find_map(|(_, version)| version.label.as_ref())
    }

    pub(super) fn tenures_of(&self, ctx: &Context, attempt_id: AttemptId) -> Vec<(Tenure, Indices)> {
        let describe = |(pin, version): (&Pin, &KeptVersion)| {
            let tenure = Tenure {
                id: pin.version,
                label: version.label.clone().expect("a version with pins has a label"),
                is_listed: version.is_listed,
                committed: version.committed.clone(),
                expires_in: version.expires_at.map(|at| at - ctx.real_now().min(at)),
                readers: version.readers.iter().copied().collect(),
            };
            (tenure, pin.indices.clone())
        };
        self.of(attempt_id).map(describe).collect()
    }

    pub(super) fn attempts_of(&self, id: VersionId) -> impl Iterator<Item = AttemptId> {
        self.versions.get(&id).into_iter().flat_map(|version| &version.blocks).flat_map(move |base| {
            let members = self.pins[base].iter().filter(|pin| pin.version == id).fold(0, |all, pin| all | pin.members);
            PinBlock::attempts(*base, members)
        })
    }

    pub fn listed(&self, ctx: &Context) -> impl Iterator<Item = Review> {
        self.versions.iter().filter(|(_, version)| version.is_listed).map(|(&id, version)| Review {
            id,
            label: version.label.clone().expect("a listed version has a label"),
            has_expired: version.expires_at.is_some_and(|at| at <= ctx.real_now()),
            is_publisher_dead: ctx.is_dead(id.publisher),
        })
    }

    pub(super) fn check_invariants(&self) {
        for (base, pins) in &self.pins {
            let is_kept = |pin: &Pin| self.versions.get(&pin.version).is_some_and(|it| it.blocks.contains(base));
            assert!(!pins.is_empty() && pins.iter().all(is_kept), "a pin outlived its version");
        }
    }
}
