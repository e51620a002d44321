//! What a driver knows of its job's last calls, and of the errors that its workers have not read. The end of the job would
//! otherwise destroy both in silence.

use crate::owner::session::Context;
use crate::protocol::ids::OwnerId;
use crate::protocol::member::Health;
use crate::protocol::message::{EndingNews, OwnerToOwner};
use crate::{Map, Set};

#[derive(Debug, Default)]
pub struct Endings {
    /// The workers whose last calls are under way, each with the name of its actor.
    under_way: Map<OwnerId, String>,
    with_unread_errors: Set<OwnerId>,
    /// Those of either kind that the end of the job waits for. Later ones do not count, since there may be no end of them.
    awaited: Set<OwnerId>,
    unprinted_failures: Vec<String>,
    first_failure: Option<String>,
}

impl Endings {
    pub fn on_news(&mut self, worker: OwnerId, news: EndingNews) {
        match news {
            EndingNews::Began(actor) => _ = self.under_way.insert(worker, actor),
            EndingNews::Over => _ = self.under_way.remove(&worker),
            EndingNews::Failed(what) => self.add_failure(what),
            EndingNews::HasUnreadErrors(true) => _ = self.with_unread_errors.insert(worker),
            EndingNews::HasUnreadErrors(false) => _ = self.with_unread_errors.remove(&worker),
        }
    }

    fn add_failure(&mut self, what: String) {
        self.first_failure.get_or_insert_with(|| what.clone());
        self.unprinted_failures.push(what);
    }

    /// Returns the failures that have yet to be shown.
    pub fn review(&mut self, ctx: &Context) -> Vec<String> {
        self.with_unread_errors.retain(|&worker| !ctx.is_dead(worker));
        for (_, actor) in Vec::from_iter(self.under_way.extract_if(|&worker, _| ctx.is_dead(worker))) {
            self.add_failure(format!("{actor} died before its __ray_shutdown__ and its last calls had finished."));
        }
        std::mem::take(&mut self.unprinted_failures)
    }

    pub fn needs_ticks(&self) -> bool {
        !self.under_way.is_empty() || !self.unprinted_failures.is_empty()
    }

    pub fn watched_workers(&self) -> impl Iterator<Item = OwnerId> {
        self.under_way.keys().chain(&self.awaited).copied()
    }

    pub fn ask_for_last_reports(&mut self, ctx: &mut Context) {
        self.with_unread_errors.iter().for_each(|&worker| ctx.send_to_owner(worker, OwnerToOwner::PrintUnreadErrors));
        self.awaited = self.under_way.keys().chain(&self.with_unread_errors).copied().collect();
    }

    /// Last calls are waited for only if there is `time_for_calls`.
    pub fn awaits_last_reports(&self, ctx: &Context, time_for_calls: bool) -> bool {
        self.awaited.iter().any(|worker| match ctx.health(*worker) {
            Health::Healthy if self.with_unread_errors.contains(worker) => true,
            Health::Healthy | Health::Suspect => time_for_calls && self.under_way.contains_key(worker),
            Health::GivenUp | Health::Dead => false,
        })
    }

    /// The job is ending now. Returns the first failure of a last call in all of its life.
    pub fn conclude(&mut self, ctx: &Context) -> Option<String> {
        let is_cut_short = |worker: &OwnerId, _: &mut _| self.awaited.contains(worker) && !ctx.is_dead(*worker);
        for (_, actor) in Vec::from_iter(self.under_way.extract_if(is_cut_short)) {
            self.add_failure(format!(
                "{actor} had not finished its __ray_shutdown__ and its last calls when the job ended. Have the driver \
                 wait for such long work."
            ));
        }
        self.unprinted_failures = self.review(ctx);
        self.first_failure.clone()
    }
}
