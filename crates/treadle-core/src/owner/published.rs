//! The calls with which Python publishes a value and looks one up. `publishing` has the protocol.

use std::sync::Arc;
use std::time::Duration;

use super::Owner;
use super::publishing::Publications;
use super::types::{Step, StoredPieces};
use crate::protocol::effects::SideEffect;
use crate::protocol::ids::{ObjectId, OperationId, OwnerId, RecordId};
use crate::protocol::message::{Catalogue, OwnerToOwner, Publishing};
use crate::protocol::publishing::{Label, Root, Tenure, Version, VersionId};

impl Owner {
    pub fn new_version_id(&mut self) -> VersionId {
        self.note_effect(SideEffect::CalledTreadle);
        VersionId { publisher: self.id(), serial: self.ctx.new_request().0 }
    }

    /// Does what `put` does for a value with no refs inside, but stores it on nodes however small it is.
    pub fn put_in_store(&mut self, piece: bytes::Bytes) -> ObjectId {
        self.objects.put_in_store(&mut self.ctx, piece)
    }

    /// The process that can describe a record.
    pub fn describer_of(&self, record: RecordId) -> OwnerId {
        let is_heir = self.objects.standby().get(record).is_some();
        if is_heir { self.id() } else { self.objects.current_owner(&self.ctx, record) }
    }

    /// The answer is `Described`, or `Unanswered`.
    pub fn describe_records(&mut self, describer: OwnerId, records: Vec<RecordId>) -> Step {
        self.ask_about_publishing(describer, |operation| Publishing::Describe(operation, records))
    }

    /// Has every node keep these pieces, to which the caller has refs. The registry must list the version. The answer is `Pinned`.
    pub fn pin_version(
        &mut self,
        id: VersionId,
        label: Label,
        ttl: Option<Duration>,
        records: Vec<StoredPieces>,
    ) -> Step {
        let tenure = Tenure {
            id,
            label: Arc::new(label),
            is_listed: true,
            committed: None,
            expires_in: ttl,
            readers: Vec::new(),
        };
        let operation = self.publications.pin(&mut self.ctx, &mut self.objects, tenure, records);
        self.send_watch_request();
        Step::Pending(operation)
    }

    /// Tells the nodes what the registry has made current.
    pub fn confirm_version(&mut self, version: Version) {
        Publications::confirm(&mut self.ctx, version);
    }

    /// Tells the nodes that a version is not current, and never will be.
    pub fn withdraw_version(&mut self, id: VersionId) {
        self.note_effect(SideEffect::CalledTreadle);
        Publications::withdraw(&mut self.ctx, id);
    }

    /// Makes this job a reader of a version. The answer is `Opened`, or `Unanswered`.
    pub fn open_version(&mut self, id: VersionId, root: Root) -> Step {
        self.note_effect(SideEffect::CalledTreadle);
        self.ask_about_publishing(self.ctx.driver_id(), |operation| Publishing::Open(operation, id, root))
    }

    /// Gives the driver the catalogue from an open version's root. The answer is `Opened`, or `Unanswered`.
    pub fn adopt_version(&mut self, id: VersionId, catalogue: Catalogue) -> Step {
        self.ask_about_publishing(self.ctx.driver_id(), |operation| Publishing::Adopt(operation, id, catalogue))
    }

    fn ask_about_publishing(&mut self, process: OwnerId, question: impl FnOnce(OperationId) -> Publishing) -> Step {
        Step::Pending(self.ctx.ask_process(process, |operation| OwnerToOwner::Publishing(question(operation).into())))
    }
}
