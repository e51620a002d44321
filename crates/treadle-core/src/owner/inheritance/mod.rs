//! How a saved object outlives the worker that created it.
//!
//! The creator owns a record for as long as it lives. But a saved record never changes, so another process can keep a
//! standby copy of it. When a task returns refs, its caller becomes an *heir*: it is sent a standby copy of each record,
//! and keeps it until the creator frees the record. The bytes are then either in that copy or on two nodes.
//!
//! If the creator dies, the job's driver *inherits*: it becomes the record's one owner. Heirs that are workers send it
//! their standby copies as soon as the creator is in doubt. Every process and node knows its job's driver, so they all
//! agree on the new owner without an election or a search, however many heirs there were.
//!
//! A creator that is only silent stays the owner, so nothing is freed in its absence. Its records stay readable,
//! because the driver says where their copies are.
//!
//! In the order to read them:
//!
//! - `bequests`: the creator's side, which gets records ready for an heir.
//! - `standby`: the heir's side, which keeps them.
//! - `succession`: the driver's side, which takes over when the creator has died.
//! - `lookup`: a borrower's side, which turns to the driver when the creator does not answer.
//! - `handover`: a worker that is about to exit, which leaves its records to the driver.

pub(super) mod bequests;
pub(super) mod handover;
pub(super) mod lookup;
pub(super) mod standby;
pub(super) mod succession;

use crate::owner::Owner;
use crate::protocol::ids::{Endpoint, OwnerId};
use crate::protocol::message::Inheritance;

impl Owner {
    pub(crate) fn on_inheritance_message(&mut self, from: OwnerId, message: Inheritance) {
        use Inheritance::*;
        match message {
            RequestStandby { records, inline_bytes } => self.on_standby_requested(from, records.unfold(), inline_bytes),
            StandbyRecords { saved, declined } => self.on_standby_records(from, saved, &declined),
            StandbyAccepted(records) => self.on_standby_accepted(from, records.unfold()),
            Freed(records) => self.on_creator_freed(&records.unfold()),
            HandOver { id, saved, no_other_borrowers } => self.on_hand_over(from, id, saved, no_other_borrowers),
            HandedOver(id) => self.on_handed_over(id),
            IsHeir { creator, is_heir } => self.succession.note_heir(creator, from, is_heir),
            Lookup { creator_died, records } => self.on_lookup(from, creator_died, records.unfold()),
            Found(outcomes) => self.on_found(outcomes.0),
            NotFound { creator_died, records } => self.on_not_found(creator_died, &records.unfold()),
            LookAgain => self.lookups.rescan(self.records.len()),
        }
    }

    /// Some process has become healthy, silent or dead.
    pub(crate) fn reconsider_creators(&mut self) {
        self.tend_standby();
        if self.holds.borrowed_records() > 0 {
            self.lookups.rescan(self.records.len());
        }
    }

    pub(crate) fn tend_inheritance(&mut self) {
        self.tend_standby();
        self.tend_succession();
        self.lookups.tick(self.now);
    }

    pub(crate) fn step_inheritance(&mut self) -> bool {
        self.inherit_one() || self.look_up_one()
    }

    /// Sends, in batches, what the last steps and messages have queued.
    pub(crate) fn send_inheritance_messages(&mut self) {
        self.send_to_heirs();
        self.send_to_creators();
        self.send_lookups();
    }

    pub(crate) fn inheritance_has_work(&self) -> bool {
        self.succession.has_work() || self.lookups.has_work() || self.bequests.has_unsent()
    }

    /// The processes whose silence or death this one must hear of, beyond those that it borrows from.
    pub(crate) fn inheritance_watch_list(&self) -> impl Iterator<Item = Endpoint> {
        let needs_driver = self.lookups.relies_on_driver() || self.handover.has_begun();
        let driver = self.job.as_ref().filter(|_| needs_driver).map(|job| job.id.driver);
        self.standby.creators().chain(self.succession.awaited()).chain(driver).map(Endpoint::Owner)
    }

    fn tell_about_inheritance(&mut self, to: OwnerId, message: Inheritance) {
        self.tell_owner(to, crate::protocol::message::OwnerToOwner::Inheritance(message));
    }
}
