//! The steps by which a worker that is about to exit leaves its records to the driver. The worker exits once the driver
//! has them, and the driver then inherits them as it would after any death.

use crate::protocol::message::RequestId;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Handover {
    /// The handover begins only when no value that it covers is left in this process's memory alone.
    #[default]
    NotBegun,
    Sent {
        id: RequestId,
        /// The driver had already accepted every one of the records, as the caller of the tasks that returned them.
        is_redundant: bool,
    },
    /// The driver has the records.
    Received,
    /// There was nothing to hand over.
    Needless,
}

impl Handover {
    pub fn on_received(&mut self, id: RequestId) {
        if matches!(*self, Self::Sent { id: sent, .. } if sent == id) {
            *self = Self::Received;
        }
    }

    /// Whether the worker may exit. A worker that `may_stay` does not exit while the driver seems silent, because the
    /// readers on its node could then turn to nobody. Any other worker waits for a silent driver only if the driver lacks
    /// one of the worker's records.
    pub fn is_over(self, may_stay: bool, driver_answers: impl FnOnce() -> bool) -> bool {
        match self {
            Self::NotBegun => false,
            Self::Sent { is_redundant, .. } => is_redundant && !may_stay && !driver_answers(),
            Self::Received => !may_stay || driver_answers(),
            Self::Needless => true,
        }
    }
}
