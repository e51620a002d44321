//! A worker that is about to exit leaves to the driver every saved record that another process borrows from it, and
//! every standby copy that it has. It exits once the driver has them, and the driver then inherits as after any death.

use super::bequests::Recipient;
use crate::owner::Owner;
use crate::owner::attempts::launch::inline_limit;
use crate::protocol::ids::OwnerId;
use crate::protocol::member::Health;
use crate::protocol::message::{Inheritance, RequestId, SavedRecord};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Handover {
    #[default]
    NotBegun,
    /// Values that were only in this process's memory are on their way to the store.
    Storing { no_other_borrowers: bool },
    Sent {
        id: RequestId,
        /// The driver had accepted every one of the records before, as the caller of the tasks that returned them.
        is_redundant: bool,
    },
    /// The driver has the records.
    Received,
    /// There was nothing to hand over.
    Needless,
}

impl Handover {
    /// From then on the worker confirms no holds, because the driver would not hear of them. A borrower stays covered by
    /// whoever gave it the ref, until it has found the worker dead and has registered with the driver.
    pub fn has_begun(self) -> bool {
        self != Self::NotBegun
    }
}

impl Owner {
    /// Begins the handover if it has not begun, and returns whether it is over. A worker that `may_stay` does so while
    /// the driver seems silent, since the readers on its node could then turn to nobody. Any other waits for a silent
    /// driver only if that lacks one of its records.
    pub(crate) fn hand_over(&mut self, may_stay: bool) -> bool {
        if !self.handover.has_begun() {
            self.begin_handover();
        }
        let driver_answers = || self.health(self.driver_id()) == Health::Healthy;
        match self.handover {
            Handover::NotBegun | Handover::Storing { .. } => false,
            Handover::Sent { is_redundant, .. } => is_redundant && !may_stay && !driver_answers(),
            Handover::Received => !may_stay || driver_answers(),
            Handover::Needless => true,
        }
    }

    fn begin_handover(&mut self) {
        if self.borrowers.is_empty() && self.standby.is_empty() && !self.bequests.has_heirs() {
            self.handover = Handover::Needless;
        } else {
            let driver = self.driver_id();
            let no_other_borrowers =
                !self.has_tasks_or_loans() && self.borrowers.iter().all(|borrower| borrower == driver);
            self.handover = Handover::Storing { no_other_borrowers };
            let records = self.borrowers.records().collect();
            if let Some(bequest) = self.start_bequest(Recipient::Handover, driver, records, inline_limit(0)) {
                self.send_bequest(bequest);
            }
        }
    }

    pub(super) fn finish_handover(&mut self, mut saved: Vec<SavedRecord>) {
        let Handover::Storing { no_other_borrowers } = self.handover else { unreachable!("a handover is sent once") };
        for creator in self.standby.creators().collect::<Vec<OwnerId>>() {
            saved.extend(self.standby.take_records_of(creator));
        }
        let (id, is_redundant) = (self.new_request(), saved.iter().all(|record| self.driver_has_accepted(record.id)));
        self.handover = Handover::Sent { id, is_redundant };
        self.tell_about_inheritance(self.driver_id(), Inheritance::HandOver { id, saved, no_other_borrowers });
        self.tend_standby();
    }

    /// Sends the driver the standby copies of a creator that is silent or dead. Until it has them, this process does not
    /// answer a roll call, so nobody frees what they name.
    pub(super) fn send_to_driver(&mut self, saved: Vec<SavedRecord>) {
        if !saved.is_empty() {
            let (id, driver) = (self.new_request(), self.driver_id());
            self.holds.let_go_of_nothing_until(id);
            self.tell_about_inheritance(driver, Inheritance::HandOver { id, saved, no_other_borrowers: false });
        }
    }

    pub(super) fn on_handed_over(&mut self, id: RequestId) {
        self.holds.confirm(id);
        if matches!(self.handover, Handover::Sent { id: sent, .. } if sent == id) {
            self.handover = Handover::Received;
            self.tend_retirement();
        }
    }
}
