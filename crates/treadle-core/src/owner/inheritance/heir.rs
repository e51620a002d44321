//! The heir's side of inheritance: acknowledging standby records, and acting when their creator falls silent or dies.
//!
//! When a creator falls silent or dies, an heir that is a worker sends its standby records of that creator to the
//! driver. It also tells the driver beforehand whose heir it is, so that the driver does not call a record lost while
//! the worker is paused.

use super::takeover::Takeovers;
use crate::Set;
use crate::owner::objects::{Objects, UnsentToCreator, inline_limit};
use crate::owner::session::Context;
use crate::protocol::ids::OwnerId;
use crate::protocol::member::Health;
use crate::protocol::message::{IdRuns, Inheritance, LIST_LIMIT};

#[derive(Debug, Default)]
pub(super) struct Heir {
    /// The creators of which the driver has been told that this worker is an heir.
    announced: Set<OwnerId>,
}

impl Heir {
    pub fn is_idle(&self) -> bool {
        self.announced.is_empty()
    }

    /// Acts on each creator that is not healthy. A worker sends the driver its standby records of that creator, and the
    /// driver inherits them if the creator is dead.
    pub fn check_creators(&mut self, ctx: &mut Context, objects: &mut Objects, takeovers: &mut Takeovers) {
        // Without a node every creator seems silent, and the driver could not be told anyway.
        if ctx.has_no_node() {
            return;
        }
        let is_unhealthy = |&creator: &OwnerId| ctx.health(creator) != Health::Healthy;
        for creator in objects.standby().creators().filter(is_unhealthy).collect::<Vec<_>>() {
            if ctx.is_dead(creator) {
                objects.cancel_standby_requests_to(creator);
            }
            if !ctx.is_driver() {
                send_records_to_driver(ctx, objects, creator);
            } else if ctx.is_dead(creator) {
                takeovers.start(ctx.now(), objects, creator);
            }
        }
        for creator in self.announced.extract_if(|&creator| objects.standby().ids_of(creator).next().is_none()) {
            ctx.send_inheritance(ctx.driver_id(), Inheritance::IsHeir { creator, is_heir: false });
        }
    }

    /// Sends each creator the requests for standby records, and the acknowledgements of them, that have been queued.
    pub fn send(&mut self, ctx: &mut Context, objects: &mut Objects, takeovers: &mut Takeovers) {
        if objects.standby().creators_with_unsent_messages().len() == 0 {
            return;
        }
        // A result can arrive after its worker has died. The driver must have its records before a reader asks for them.
        if objects.standby().creators_with_unsent_messages().any(|creator| ctx.health(creator) != Health::Healthy) {
            self.check_creators(ctx, objects, takeovers);
        }
        let inline_bytes = inline_limit(ctx, objects.bytes_in_memory());
        for (creator, UnsentToCreator { requested, accepted }) in objects.take_unsent_to_creators() {
            if !accepted.is_empty() && !ctx.is_driver() && self.announced.insert(creator) {
                ctx.send_inheritance(ctx.driver_id(), Inheritance::IsHeir { creator, is_heir: true });
            }
            for records in requested.chunks(LIST_LIMIT).map(IdRuns::of) {
                ctx.send_inheritance(creator, Inheritance::RequestStandby { records, inline_bytes });
            }
            for records in accepted.chunks(LIST_LIMIT).map(IdRuns::of) {
                ctx.send_inheritance(creator, Inheritance::StandbyAccepted(records));
            }
        }
    }
}

/// Sends the driver this worker's standby records of one creator. Until the driver has them, this worker passes no
/// borrow barrier, so nobody frees what they name.
fn send_records_to_driver(ctx: &mut Context, objects: &mut Objects, creator: OwnerId) {
    let saved = objects.take_standby_records_of(creator);
    if !saved.is_empty() {
        let id = ctx.new_request();
        objects.delay_releases_until(id);
        let handover = Inheritance::HandOver { id, saved, escaped: Vec::new(), no_other_borrowers: false };
        ctx.send_inheritance(ctx.driver_id(), handover);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::owner::samples::sample_record;
    use crate::protocol::message::{OwnerToOwner, SavedRecord};

    #[test]
    fn records_that_arrive_after_their_creators_death_go_to_the_driver_without_waiting_for_a_tick() {
        let (mut ctx, id) = (Context::sample_worker(), sample_record(1));
        let mut objects = Objects::new(ctx.id());
        ctx.set_health(&[id.owner.into()], Health::Dead);
        objects.accept_standby_records(&ctx, id.owner, vec![SavedRecord::sample(id, b"value")]);
        Heir::default().send(&mut ctx, &mut objects, &mut Takeovers::default());
        assert!(objects.standby().is_empty());
        let is_handover = |message| matches!(message, OwnerToOwner::Inheritance(Inheritance::HandOver { .. }));
        assert!(ctx.take_sent_to_owners().into_iter().any(|(to, message)| to.is_driver() && is_handover(message)));
    }
}
