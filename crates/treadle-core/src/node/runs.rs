//! Keeps what a named run needs in order to be resumed: the results of its lives, and on a few nodes their ledgers.
//!
//! Every node knows every run, since neighbours tell each other. A node that knows of two lives stops the earlier one's job, and
//! makes the later one responsible for its results. Nodes that disagree for a while cost only time: see journal/resume.md.
//!
//! A run is forgotten when its latest life ends well or is stopped, or `FORGET_AFTER` that life's death. Which results are
//! adopted is left to the driver (`owner/resumption`).

use std::collections::BTreeMap;
use std::time::Duration;

use super::cluster::{Cluster, Peers};
use super::context::Context;
use super::store::Store;
use crate::protocol::ids::{JobId, NodeId, OwnerId};
use crate::protocol::message::{LIST_LIMIT, NodeToNode, NodeToOwner};
use crate::protocol::resume::{KEEPERS, Life, ResumableRun, RunName, RunReply, RunRequest, RunState};
use crate::protocol::time::Time;
use crate::protocol::timing::FORGET_AFTER;
use crate::protocol::wire::Blob;
use crate::{Map, Set};

/// A life copies the entries that it uses into its own ledger, so older ledgers add little.
const MOST_LEDGERS: usize = 4;

#[derive(Debug, Default)]
pub(crate) struct Runs {
    all: Map<RunName, Run>,
    /// The run of each life that has not been forgotten.
    names: Map<OwnerId, RunName>,
}

#[derive(Debug)]
struct Run {
    state: RunState,
    ledgers: BTreeMap<Life, Vec<Blob>>,
    /// When the lives are forgotten, or the state itself if it has none. It is by the machine's clock, which counts pauses.
    expires_at: Option<Time>,
    /// The nodes that have been sent the state as it is now.
    told: Set<NodeId>,
    /// The ledgers that a drain has sent to other nodes, and whether each has arrived.
    handed_over: Map<(Life, NodeId), bool>,
}

impl Run {
    fn expires_in(&self, ctx: &Context) -> Option<Duration> {
        self.expires_at.map(|at| at - ctx.real_now().min(at))
    }

    /// `first` is the index of the first of these pages. A page refers to earlier ones by position, so none may be kept twice.
    fn keep_pages(&mut self, life: Life, first: usize, pages: &[Blob]) {
        let kept = self.ledgers.entry(life).or_default();
        let new = kept.len().checked_sub(first).and_then(|known| pages.get(known..));
        kept.extend(new.into_iter().flatten().map(|page| page.to_vec().into()));
        if self.ledgers.len() > MOST_LEDGERS {
            self.ledgers.pop_first();
        }
    }

    fn tell(&mut self, ctx: &mut Context, nodes: impl IntoIterator<Item = NodeId>) {
        let expires_in = self.expires_in(ctx);
        for node in nodes.into_iter().filter(|&node| self.told.insert(node)) {
            ctx.send_to_node(node, NodeToNode::Run { state: self.state.clone().into(), expires_in });
        }
    }
}

impl Runs {
    pub fn on_request(
        &mut self,
        ctx: &mut Context,
        cluster: &mut Cluster,
        store: &mut Store,
        driver: OwnerId,
        request: RunRequest,
    ) {
        let reply = |ctx: &mut Context, reply: RunReply| ctx.send_to_owner(driver, NodeToOwner::Run(reply.into()));
        match request {
            RunRequest::Survey(name) => {
                let run = self.all.get(&name);
                let ledgers = run.iter().flat_map(|run| &run.ledgers).map(|(life, pages)| (*life, pages.len()));
                reply(ctx, RunReply::Known { state: run.map(|run| run.state.clone()), ledgers: ledgers.collect() });
            }
            RunRequest::Claim { state, .. } if state.lives().iter().all(|life| life.driver != driver) => {
                cluster.stop_job(ctx, JobId { driver });
            }
            RunRequest::Claim { state, ledgers } => {
                // The earlier lives are stopped first, so that they delete nothing that is listed here.
                self.merge(ctx, cluster, store, &state, None);
                for (life, pages) in self.all[&state.name].ledgers.iter().filter(|(it, _)| ledgers.contains(it)) {
                    reply(ctx, RunReply::Pages(*life, pages.clone()));
                }
                let earlier = state.lives().iter().map(|life| life.driver).filter(|&it| it != driver).collect();
                for holdings in store.holdings_of(&earlier).chunks(LIST_LIMIT) {
                    reply(ctx, RunReply::Holdings(holdings.to_vec()));
                }
                reply(ctx, RunReply::Claimed);
            }
            RunRequest::Announce(state) => self.merge(ctx, cluster, store, &state, None),
            RunRequest::KeepPage(index, page) => {
                if let Some((run, life)) = self.led_by(driver) {
                    run.keep_pages(life, index, &[page]);
                }
            }
        }
    }

    /// Copies this node's ledgers to nodes that are staying, since their drivers may not be there to do so. Returns whether
    /// those nodes have them.
    pub fn hand_over_ledgers(&mut self, ctx: &mut Context, peers: &mut Peers) -> bool {
        let mut are_all_kept = true;
        for run in self.all.values_mut().filter(|run| !run.ledgers.is_empty()) {
            // Nodes that drain together choose alike, so that the copies do not multiply.
            let mut heirs = Vec::from_iter(peers.membership().others().filter(|&it| peers.is_healthy(ctx, it)));
            heirs.sort_unstable();
            NodeId::interleave_machines(&mut heirs);
            for heir in heirs.into_iter().take(KEEPERS) {
                peers.watch(ctx, heir);
                run.tell(ctx, [heir]);
                for (&life, pages) in &run.ledgers {
                    are_all_kept &= *run.handed_over.entry((life, heir)).or_insert_with(|| {
                        ctx.send_to_node(heir, NodeToNode::KeepLedger(life, pages.clone()));
                        false
                    });
                }
            }
        }
        are_all_kept
    }

    pub fn on_keep_ledger(&mut self, ctx: &mut Context, from: NodeId, life: Life, pages: &[Blob]) {
        if let Some(run) = self.run_of(life.driver) {
            run.keep_pages(life, 0, pages);
        }
        ctx.send_to_node(from, NodeToNode::LedgerKept(life));
    }

    pub fn on_ledger_kept(&mut self, heir: NodeId, life: Life) {
        if let Some(run) = self.run_of(life.driver) {
            run.handed_over.insert((life, heir), true);
        }
    }

    fn run_of(&mut self, driver: OwnerId) -> Option<&mut Run> {
        self.all.get_mut(self.names.get(&driver)?)
    }

    fn led_by(&mut self, driver: OwnerId) -> Option<(&mut Run, Life)> {
        let run = self.run_of(driver)?;
        run.state.latest().filter(|life| life.driver == driver).map(|life| (run, life))
    }

    /// Takes in what a driver or a neighbour knows of a run.
    pub fn merge(
        &mut self,
        ctx: &mut Context,
        cluster: &mut Cluster,
        store: &mut Store,
        news: &RunState,
        expires_in: Option<Duration>,
    ) {
        let run = self.all.entry(news.name.clone()).or_insert_with(|| Run {
            state: RunState::new(news.name.clone()),
            ledgers: BTreeMap::new(),
            expires_at: None,
            told: Set::default(),
            handed_over: Map::default(),
        });
        let before = run.state.clone();
        run.state.merge(news);
        if run.state == before {
            return;
        }
        run.expires_at = expires_in.filter(|_| run.state == *news).map(|it| ctx.real_now() + it.min(FORGET_AFTER));
        run.told.clear();
        run.tell(ctx, cluster.neighbours());
        for life in before.lives().iter().filter(|life| !run.state.lives().contains(life)) {
            run.ledgers.remove(life);
            self.names.remove(&life.driver);
            store.forget_life(ctx, life.driver);
        }
        let Some(latest) = run.state.latest() else { return };
        ctx.request_death_notice(latest.driver);
        for life in run.state.lives() {
            self.names.insert(life.driver, news.name.clone());
            if *life != latest && !ctx.is_dead(life.driver) {
                cluster.stop_job(ctx, JobId { driver: life.driver });
            }
        }
        store.keep_lives(ctx, run.state.lives().iter().map(|life| life.driver), latest.driver);
    }

    /// Forgets the run of which this driver is the latest life, if there is one.
    pub fn forget(&mut self, ctx: &mut Context, cluster: &mut Cluster, store: &mut Store, driver: OwnerId) {
        if let Some(mut state) = self.led_by(driver).map(|(run, _)| run.state.clone()) {
            state.forget_lives();
            self.merge(ctx, cluster, store, &state, Some(FORGET_AFTER));
        }
    }

    pub fn tick(&mut self, ctx: &mut Context, cluster: &mut Cluster, store: &mut Store) {
        let (now, mut expired) = (ctx.real_now(), Vec::new());
        self.all.retain(|_, run| {
            let latest = run.state.latest();
            let is_over = latest.is_none_or(|life| ctx.is_dead(life.driver));
            let has_expired = is_over && now >= *run.expires_at.get_or_insert(now + FORGET_AFTER);
            run.tell(ctx, cluster.neighbours());
            expired.extend(latest.filter(|_| has_expired));
            latest.is_some() || !has_expired
        });
        expired.into_iter().for_each(|life| self.forget(ctx, cluster, store, life.driver));
    }

    pub fn resumable(&self, ctx: &Context, cluster: &Cluster, store: &Store) -> Vec<ResumableRun> {
        let describe = |run: &Run| {
            let latest = JobId { driver: run.state.latest()?.driver };
            let is_dead = ctx.is_dead(latest.driver);
            (is_dead || cluster.is_driver_silent(latest)).then(|| ResumableRun {
                name: run.state.name.clone(),
                latest,
                bytes: run.state.lives().iter().map(|life| store.parts().bytes_of_owner(life.driver)).sum(),
                expires_in: run.expires_in(ctx).or(is_dead.then_some(FORGET_AFTER)),
            })
        };
        self.all.values().filter_map(describe).collect()
    }

    pub fn check_invariants(&self) {
        for run in self.all.values() {
            assert!(run.ledgers.keys().all(|life| run.state.lives().contains(life)), "a ledger outlived its life");
        }
        let lives: usize = self.all.values().map(|run| run.state.lives().len()).sum();
        assert_eq!(self.names.len(), lives, "the lives are miscounted");
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::node::testing::{cluster_with, node};

    #[test]
    fn a_keeper_that_is_chosen_again_keeps_each_page_once() {
        let (mut ctx, mut cluster) = cluster_with([node(1)]);
        let (mut runs, mut store, driver) = (Runs::default(), Store::default(), OwnerId::driver(node(1), 0));
        let mut state = RunState::new(RunName { user: "user".into(), name: "nightly".into() });
        state.begin_life(driver, 0, None);
        for count in [2, 3] {
            let pages = (0..count).map(|index| RunRequest::KeepPage(index, vec![index as u8].into()));
            for request in [RunRequest::Announce(state.clone())].into_iter().chain(pages) {
                runs.on_request(&mut ctx, &mut cluster, &mut store, driver, request);
            }
        }
        assert!(runs.all[&state.name].ledgers.values().flatten().map(|page| page[0]).eq(0..3));
    }
}
