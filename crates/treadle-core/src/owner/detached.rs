//! The calls that let an actor outlive its owner: a *keeper* owns it under a mandate, and its callers go through a *proxy*.
//!
//! Who the keeper is, is agreed outside this state machine. See journal/detached-actors.md.

use super::Owner;
use super::tasks::actor_died;
use super::types::Step;
use crate::protocol::ids::{NodeId, RecordId};
use crate::protocol::time::Time;

/// These calls are a keeper's.
impl Owner {
    /// Returns an actor that callers can already wait for, with one ref to it. Give it to [`Self::create_actor`] later.
    pub fn announce_actor(&mut self) -> RecordId {
        let actor = self.reserve_actor();
        self.actors.register(&mut self.objects, actor, false);
        actor
    }

    /// From now on, no lease from this process lasts beyond one [`LEASE`](crate::protocol::timing::LEASE) after
    /// `confirmed_at`, which is a time at which nobody had yet taken its place.
    pub fn set_mandate(&mut self, confirmed_at: Time) {
        self.actors.set_mandate(confirmed_at);
    }

    /// The nodes that may still run calls under a lease from this process.
    pub fn leaseholders(&self) -> Vec<NodeId> {
        self.actors.leaseholders(&self.ctx)
    }

    /// Lets every job run tasks and actors in this process's placement groups.
    pub fn share_groups(&mut self) {
        self.groups.share();
    }

    /// Returns `None` unless this process's actor has been created and lives.
    pub fn restarts_left(&self, actor: RecordId) -> Option<u32> {
        Some(self.tasks.get(actor)?.retries_left)
    }
}

/// These calls are a caller's.
impl Owner {
    /// Asks the job's driver whether the job shares a name that begins like this, after saying so if it `is_shared`.
    /// The answer is `Names`, with one such name or with none, or `Failed` if the driver is lost.
    pub fn note_name(&mut self, name: String, is_shared: bool) -> Step {
        let Self { ctx, objects, placement, tasks, actors, .. } = self;
        let operation = actors.ask_to_note_name(ctx, name, is_shared);
        actors.fail_name_requests_if_driver_is_lost(ctx, objects, placement, tasks);
        Step::Pending(operation)
    }

    /// Returns a record of this process, with one ref to it, that is called as an actor is. Its calls keep their order and
    /// their retries when it is pointed at another actor, as they do across a restart.
    pub fn create_proxy(&mut self) -> RecordId {
        let proxy = self.reserve_actor();
        self.tasks.create_proxy(&mut self.ctx, &mut self.objects, proxy);
        proxy
    }

    pub fn point_proxy(&mut self, proxy: RecordId, actor: RecordId) {
        self.tasks.point_proxy(&mut self.ctx, proxy, actor);
    }

    /// Fails the proxy's calls for good: with what its actor died of if that is known, and otherwise for `reason`.
    pub fn end_proxy(&mut self, proxy: RecordId, reason: &str) {
        self.tasks.end_proxy(proxy, actor_died(self.tasks.calls().target_of(proxy), reason));
    }

    /// Counts the calls through proxies that may never run if this process ends: those that have not been sent, and those
    /// that need its objects.
    pub fn proxied_calls_at_risk(&self) -> usize {
        let unfinished =
            self.tasks.calls().calls_through_proxies().filter_map(|it| self.tasks.get(self.ctx.own_record(it)));
        unfinished.filter(|call| call.is_unfinished() && !call.runs_without_its_owner()).count()
    }

    /// Returns `None` while the proxy's actor is in good hands, and otherwise whether that actor is known to have ended.
    pub fn doubt_about_proxy(&self, proxy: RecordId) -> Option<bool> {
        self.tasks.calls().get(proxy)?.doubt_about_target(&self.ctx)
    }
}
