//! The leases under which this node keeps what an owner could also place elsewhere. One lease covers all that is one owner's.

use std::mem;

use crate::node::context::Context;
use crate::protocol::ids::OwnerId;
use crate::protocol::message::NodeToOwner;
use crate::protocol::time::Time;
use crate::protocol::timing::{GIVE_UP_AFTER, LEASE, RENEW_LEASE_EVERY};
use crate::{Map, Set};

#[derive(Debug, Default)]
pub(super) struct Leases(Map<OwnerId, Lease>);

/// The times of a lease are by the clock that includes pauses, because a lease must run out even while this node is
/// frozen.
#[derive(Debug, Default)]
struct Lease {
    until: Time,
    asked_at: Option<Time>,
    /// Since when a request has been unanswered and the owner unheard, by the running clock.
    unanswered_since: Option<Time>,
    /// Whether the owner has been silent for so long that it is given up on.
    has_lapsed: bool,
}

impl Leases {
    /// Asks an owner for a lease unless it was asked lately, and returns when the present one ends.
    pub fn renew(&mut self, ctx: &mut Context, owner: OwnerId) -> Time {
        let (lease, asked) = (self.0.entry(owner).or_default(), ctx.real_now());
        if lease.asked_at.is_none_or(|at| asked - at >= RENEW_LEASE_EVERY) {
            lease.asked_at = Some(asked);
            lease.unanswered_since.get_or_insert(ctx.now());
            ctx.send_to_owner(owner, NodeToOwner::RenewLease { asked });
        }
        lease.until
    }

    /// Renews the leases of these owners, and forgets the others.
    pub fn renew_only(&mut self, ctx: &mut Context, owners: Set<OwnerId>) {
        self.0.retain(|owner, _| owners.contains(owner));
        owners.into_iter().for_each(|owner| _ = self.renew(ctx, owner));
    }

    /// Returns when the lease ends. It runs from when this node asked for it. However late the grant arrives, the lease
    /// therefore ends before its owner thinks that it has ended.
    pub fn on_granted(&mut self, owner: OwnerId, asked: Time) -> Option<Time> {
        let lease = self.0.get_mut(&owner)?;
        (lease.until, lease.unanswered_since, lease.has_lapsed) = (asked + LEASE, None, false);
        Some(lease.until)
    }

    /// A packet has come from the owner. It is not silent, although a request or a grant may be waiting behind a backlog.
    pub fn on_heard(&mut self, now: Time, owner: OwnerId) {
        if let Some(since) = self.0.get_mut(&owner).and_then(|lease| lease.unanswered_since.as_mut()) {
            *since = now;
        }
    }

    /// Returns the owners that have just been found to be silent.
    pub fn take_lapsed(&mut self, now: Time) -> Set<OwnerId> {
        let has_just_lapsed = |(&owner, lease): (&OwnerId, &mut Lease)| {
            let is_silent = lease.unanswered_since.is_some_and(|since| now - since >= GIVE_UP_AFTER);
            (is_silent && !mem::replace(&mut lease.has_lapsed, true)).then_some(owner)
        };
        self.0.iter_mut().filter_map(has_just_lapsed).collect()
    }

    pub fn has_lapsed(&self, owner: OwnerId) -> bool {
        self.0.get(&owner).is_some_and(|lease| lease.has_lapsed)
    }
}
