//! Keeps what a named run needs in order to be resumed: the results of its lives, and on a few nodes their ledgers.
//!
//! Every node knows every run, since neighbours tell each other. A node that knows of two lives stops the earlier one's job, and
//! makes the later one responsible for its results. Nodes that disagree for a while cost only time: see journal/resume.md.
//!
//! A run is forgotten when its latest life ends well or is stopped, or `FORGET_AFTER` that life's death. Which results are
//! adopted is left to the driver (`owner/resumption`).

use std::collections::BTreeMap;
use std::time::Duration;

use super::cluster::Cluster;
use super::context::Context;
use super::store::Store;
use crate::protocol::ids::{JobId, NodeId, OwnerId};
use crate::protocol::message::{LIST_LIMIT, NodeToNode, NodeToOwner};
use crate::protocol::resume::{Life, ResumableRun, RunName, RunReply, RunRequest, RunState};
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
    /// The neighbours that have been sent the state as it is now.
    told: Set<NodeId>,
}

impl Run {
    fn expires_in(&self, ctx: &Context) -> Option<Duration> {
        self.expires_at.map(|at| at - ctx.real_now().min(at))
    }

    fn tell_neighbours(&mut self, ctx: &mut Context, cluster: &Cluster) {
        let expires_in = self.expires_in(ctx);
        for node in cluster.neighbours().filter(|&node| self.told.insert(node)) {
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
            RunRequest::KeepPage(page) => {
                if let Some((run, life)) = self.led_by(driver) {
                    run.ledgers.entry(life).or_default().push(page.to_vec().into());
                    if run.ledgers.len() > MOST_LEDGERS {
                        run.ledgers.pop_first();
                    }
                }
            }
        }
    }

    fn led_by(&mut self, driver: OwnerId) -> Option<(&mut Run, Life)> {
        let run = self.all.get_mut(self.names.get(&driver)?)?;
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
        });
        let before = run.state.clone();
        run.state.merge(news);
        if run.state == before {
            return;
        }
        run.expires_at = expires_in.filter(|_| run.state == *news).map(|it| ctx.real_now() + it.min(FORGET_AFTER));
        run.told.clear();
        run.tell_neighbours(ctx, cluster);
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
            run.tell_neighbours(ctx, cluster);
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
