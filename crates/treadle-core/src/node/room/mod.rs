//! Admits jobs to the cluster's stores and disks, so that a full cluster delays jobs instead of failing them.
//!
//! An owner tells its node what it holds and what its ready tasks will add (`owner/room`). The node gossips that as a *claim*,
//! works out from all the claims which jobs may go on (`rules`), and tells its own owners. A claim is gossiped only when it is
//! large enough to matter, and again only when it has changed. It lasts until its node withdraws it or is gone.
//!
//! There is no coordinator. Nodes that admit too much, because they had not heard of each other's claims, all take back the
//! same admissions once they have. A job that is stopped in this way keeps what it has, and has lost only time.
//!
//! Large jobs stand in one line. Whenever a job is admitted, its user's later jobs go to the back, so users take turns.
//! journal/admission-by-room.md has the options that lost.

mod capacity;
mod rules;

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;

use self::capacity::{Capacity, CapacityMeter};
use self::rules::{Applicant, Standing, rule, window};
use crate::node::cluster::{Cluster, Peers};
use crate::node::context::Context;
use crate::protocol::ids::{JobId, OwnerId};
use crate::protocol::member::{Health, MemberStatus};
use crate::protocol::message::{GossipUpdate, NodeToOwner};
use crate::protocol::room::{Activity, DiskSize, Holder, Place, RoomClaim, RoomNeed, RoomVerdict, Ruling};
use crate::protocol::time::Time;
use crate::protocol::timing::{RULE_ON_ROOM_AT_MOST_EVERY, TICK};
use crate::{Map, Set};

/// A need of less than one part in this many of the cluster's room is not gossiped.
const GOSSIP_FROM_ONE_IN: u64 = 1024;
/// A claim is gossiped again once it has changed by one part in this many.
const NEWS_ONE_IN: u64 = 16;
/// Disks are gossiped once the claims come to one part in this many of the stores. Nobody has to wait below twice that.
const DISKS_MATTER_FROM_ONE_IN: u64 = 4;
const HOLDERS_NAMED: usize = 3;

#[derive(Debug, Default)]
pub(crate) struct Room {
    meter: CapacityMeter,
    local: Map<OwnerId, LocalClaim>,
    /// Whether any job waited at the latest review.
    is_crowded: bool,
    /// The local drivers that have stated no need, and have been told that the cluster is crowded.
    told_of_crowd: Set<OwnerId>,
    due_at: Option<Time>,
    reviewed_at: Time,
}

#[derive(Debug)]
struct LocalClaim {
    need: RoomNeed,
    place: Option<Place>,
    told: Option<RoomVerdict>,
}

/// The jobs that have claims, each with its user, in the order of their ids.
struct Docket {
    jobs: Vec<Applicant>,
    users: Vec<Arc<str>>,
    /// A stamp that is later than all that are known.
    stamp: u64,
}

/// These methods take in news.
impl Room {
    pub fn on_need(&mut self, ctx: &Context, peers: &Peers, owner: OwnerId, need: Option<RoomNeed>) {
        let known = self.local.remove(&owner);
        if let Some(need) = need {
            // A driver that has moved here keeps its place.
            let place = || peers.membership().room_claim_of(owner)?.place;
            let (place, told) = known.map_or_else(|| (place(), None), |it| (it.place, it.told));
            self.local.insert(owner, LocalClaim { need, place, told });
        }
        self.told_of_crowd.remove(&owner);
        self.review_soon(ctx);
    }

    pub fn on_disk_surveyed(&mut self, ctx: &Context, size: DiskSize, spilled_bytes: u64) {
        self.meter.on_disk_surveyed(size, spilled_bytes);
        self.review_soon(ctx);
    }

    pub fn on_scaler_seen(&mut self, ctx: &Context) {
        self.meter.on_scaler_seen(ctx.now());
    }

    /// A driver must know of a crowd before it sends its first tasks. One that has moved has forgotten what it was told.
    pub fn on_driver_attached(&mut self, ctx: &Context, driver: OwnerId) {
        self.told_of_crowd.remove(&driver);
        self.local.entry(driver).and_modify(|claim| claim.told = None);
        if self.is_crowded {
            self.review_soon(ctx);
        }
    }

    pub fn on_process_died(&mut self, ctx: &Context, owner: OwnerId) {
        if self.local.contains_key(&owner) {
            self.review_soon(ctx);
        }
    }

    /// Call this when a claim or a disk has changed. Only a node with claims of its own is in a hurry.
    pub fn review_soon(&mut self, ctx: &Context) {
        let pause = if self.local.is_empty() && !self.is_crowded { TICK } else { RULE_ON_ROOM_AT_MOST_EVERY };
        let at = ctx.now().max(self.reviewed_at + pause);
        self.due_at = Some(self.due_at.map_or(at, |due| due.min(at)));
    }

    /// Nodes and owners fall silent without any news of a claim.
    pub fn tick(&mut self, ctx: &Context) {
        if !self.local.is_empty() || self.is_crowded {
            self.review_soon(ctx);
        }
    }

    pub fn review_due_at(&self) -> Option<Time> {
        self.due_at
    }

    /// Lists the jobs whose owners on this node have been told to wait, each with what it waits for.
    pub fn waits(&self) -> impl Iterator<Item = (JobId, &RoomVerdict)> {
        let verdicts = self.local.values().filter_map(|claim| Some((claim.need.job, claim.told.as_ref()?)));
        verdicts.filter(|(_, verdict)| verdict.ruling != Ruling::Go)
    }
}

/// These methods rule on the local owners' claims, and publish them.
impl Room {
    pub fn review(&mut self, ctx: &mut Context, cluster: &mut Cluster) {
        if self.due_at.take_if(|at| *at <= ctx.now()).is_none() {
            return;
        }
        self.reviewed_at = ctx.now();
        self.drop_departed_owners(ctx, cluster);
        let Some(capacity) = self.meter.measure(ctx, cluster.peers().membership()) else { return };
        let docket = self.docket(ctx, cluster.peers());
        let standings = rule(capacity.bytes, &docket.jobs);
        self.is_crowded = standings.iter().any(|it| matches!(it, Standing::InLine(ruling) if *ruling != Ruling::Go));
        for (&owner, claim) in &mut self.local {
            let nth = docket.jobs.binary_search_by_key(&claim.need.job, |it| it.job).expect("every claim is listed");
            claim.place = docket.place_after(nth, standings[nth], claim.place);
            let ruling = match standings[nth] {
                Standing::Idle => claim.told.as_ref().map_or(Ruling::Go, |told| told.ruling),
                Standing::Small => Ruling::Go,
                Standing::InLine(ruling) => ruling,
            };
            let verdict =
                RoomVerdict { is_crowded: self.is_crowded, ..docket.verdict(nth, ruling, &standings, capacity) };
            if claim.told.as_ref() != Some(&verdict) {
                ctx.send_to_owner(owner, NodeToOwner::RoomVerdict(Box::new(verdict.clone())));
                claim.told = Some(verdict);
            }
        }
        self.tell_drivers_of_crowd(ctx, cluster.peers());
        self.publish_claims(ctx, cluster, capacity.bytes);
        let claimed = cluster.peers().membership().room_claims().filter_map(|it| Some(it.need.as_ref()?.need));
        if claimed.sum::<u64>() > capacity.stores / DISKS_MATTER_FROM_ONE_IN {
            self.meter.publish(ctx, cluster);
        }
    }

    /// This also refutes any old claim that a node has brought back from beyond a partition.
    fn drop_departed_owners(&mut self, ctx: &mut Context, cluster: &mut Cluster) {
        let peers = cluster.peers();
        self.local.retain(|&owner, _| peers.processes().is_hosted(owner) && !ctx.is_dead(owner));
        let is_stale = |claim: &&RoomClaim| {
            claim.need.is_some() && peers.node_of(claim.owner) == ctx.me() && !self.local.contains_key(&claim.owner)
        };
        for owner in Vec::from_iter(peers.membership().room_claims().filter(is_stale).map(|claim| claim.owner)) {
            publish(ctx, cluster, owner, None, None);
        }
    }

    fn docket(&self, ctx: &Context, peers: &Peers) -> Docket {
        let local =
            self.local.iter().map(|(&owner, it)| (owner, &it.need, it.place, activity_here(ctx, peers, owner, it)));
        let others = peers.membership().room_claims().filter(|claim| !self.local.contains_key(&claim.owner));
        let others =
            others.filter_map(|it| Some((it.owner, it.need.as_ref()?, it.place, activity_elsewhere(ctx, peers, it)?)));
        let mut claims = Vec::from_iter(local.chain(others));
        claims.sort_by_key(|(owner, ..)| !owner.is_driver());
        let stamp = 1 + claims.iter().filter_map(|(_, _, place, _)| Some(place.as_ref()?.turn)).max().unwrap_or(0);
        let last = Place { arrival: stamp, turn: stamp, is_admitted: false };
        let mut jobs = BTreeMap::new();
        for (_, RoomNeed { job, user, held, held_in_workers, need, .. }, place, activity) in claims {
            let new = Applicant { job: *job, held: 0, need: 0, growing_owners: 0, activity, place: last };
            let (sum, _, counted_by_driver) = jobs.entry(*job).or_insert_with(|| (new, user.clone(), 0));
            let twice = *held.min(counted_by_driver);
            *counted_by_driver = *counted_by_driver - twice + held_in_workers;
            (sum.held, sum.need) = (sum.held + held - twice, sum.need + need.max(held) - twice);
            sum.growing_owners += u64::from(need > held);
            sum.activity = sum.activity.min(activity);
            sum.place =
                place.into_iter().chain([sum.place]).min_by_key(|it| (it.arrival, !it.is_admitted)).unwrap_or(last);
        }
        let (jobs, users) = jobs.into_values().map(|(job, user, _)| (job, user)).unzip();
        Docket { jobs, users, stamp }
    }

    fn tell_drivers_of_crowd(&mut self, ctx: &mut Context, peers: &Peers) {
        let processes = peers.processes();
        self.told_of_crowd.retain(|&driver| processes.is_hosted(driver));
        for driver in processes.last_attached_here().filter(|it| it.is_driver() && !self.local.contains_key(it)) {
            let told = &mut self.told_of_crowd;
            if if self.is_crowded { told.insert(driver) } else { told.remove(&driver) } {
                let verdict = RoomVerdict { is_crowded: self.is_crowded, ..RoomVerdict::default() };
                ctx.send_to_owner(driver, NodeToOwner::RoomVerdict(Box::new(verdict)));
            }
        }
    }

    fn publish_claims(&self, ctx: &mut Context, cluster: &mut Cluster, capacity: u64) {
        let least = capacity / GOSSIP_FROM_ONE_IN;
        for (&owner, claim) in &self.local {
            let (peers, membership) = (cluster.peers(), cluster.peers().membership());
            let new = RoomNeed { activity: activity_here(ctx, peers, owner, claim), ..claim.need.clone() };
            let differs = |old: u64, new: u64, of: u64| old.abs_diff(new) > least.max(of / NEWS_ONE_IN);
            // Only a driver can say whether a job whose workers hold its objects is making progress.
            let speaks_for_workers = || {
                let mut others = membership.room_claims().filter(|it| it.owner != owner);
                owner.is_driver() && others.any(|it| it.need.as_ref().is_some_and(|it| it.job == new.job))
            };
            let known = membership.room_claim_of(owner).and_then(|it| Some((it.need.as_ref()?, it.place)));
            let is_news = match known {
                None => new.need > least || (self.is_crowded && speaks_for_workers()),
                // What an admitted job holds so far matters only to jobs that wait.
                Some((old, place)) => {
                    (place, old.activity) != (claim.place, new.activity)
                        || differs(old.need, new.need, old.need)
                        || (self.is_crowded && differs(old.held, new.held, old.need.min(capacity)))
                        || (self.is_crowded && (old.held == old.need) != (new.held == new.need))
                }
            };
            if is_news {
                publish(ctx, cluster, owner, Some(new), claim.place);
            }
        }
    }
}

impl Docket {
    fn place_after(&self, nth: usize, standing: Standing, before: Option<Place>) -> Option<Place> {
        let Applicant { job, place, .. } = self.jobs[nth];
        match standing {
            Standing::Idle => before,
            Standing::Small => None,
            Standing::InLine(Ruling::Go) if place.is_admitted => Some(place),
            Standing::InLine(Ruling::Go) => Some(Place { turn: self.stamp, is_admitted: true, ..place }),
            Standing::InLine(_) => {
                let of_user = self.jobs.iter().zip(&self.users).filter(|(_, user)| **user == self.users[nth]);
                let earlier = of_user.map(|(it, _)| it).filter(|it| (it.place.arrival, it.job) < (place.arrival, job));
                let turn = earlier.filter(|it| it.place.is_admitted).map(|it| it.place.turn).fold(place.turn, u64::max);
                Some(Place { turn, is_admitted: false, ..place })
            }
        }
    }

    fn verdict(&self, nth: usize, ruling: Ruling, standings: &[Standing], capacity: Capacity) -> RoomVerdict {
        let verdict = RoomVerdict {
            ruling,
            capacity: capacity.bytes,
            is_capacity_final: capacity.is_final,
            ..RoomVerdict::default()
        };
        if ruling == Ruling::Go {
            return verdict;
        }
        let holder = |other: usize| {
            let (Applicant { job, held, need, .. }, standing) = (self.jobs[other], standings[other]);
            let bytes = if standing == Standing::InLine(Ruling::Go) { need } else { held };
            Holder { job, user: self.users[other].clone(), bytes, is_idle: standing == Standing::Idle }
        };
        let others = (0..self.jobs.len()).filter(|&other| other != nth && standings[other] != Standing::Small);
        let mut holders =
            Vec::from_iter(others.map(holder).filter(|it| it.bytes > capacity.bytes / GOSSIP_FROM_ONE_IN));
        holders.sort_by_key(|holder| Reverse(holder.bytes));
        let further_holders = holders.drain(holders.len().min(HOLDERS_NAMED)..).len() as u32;
        let window = window(capacity.bytes, &self.jobs, standings, nth);
        RoomVerdict { need: self.jobs[nth].need, window, holders, further_holders, ..verdict }
    }
}

fn activity_here(ctx: &Context, peers: &Peers, owner: OwnerId, claim: &LocalClaim) -> Activity {
    if peers.health(ctx, owner) >= Health::GivenUp { Activity::Idle } else { claim.need.activity }
}

/// Returns `None` if the claim no longer counts. A silent node's driver keeps its objects, and its workers' are inherited.
fn activity_elsewhere(ctx: &Context, peers: &Peers, claim: &RoomClaim) -> Option<Activity> {
    let (need, membership) = (claim.need.as_ref()?, peers.membership());
    let has_ended = membership.driver_state(need.job.driver).is_some_and(|state| state.node().is_none());
    match membership.member_state(peers.node_of(claim.owner))?.status {
        _ if has_ended || ctx.is_dead(claim.owner) => None,
        MemberStatus::Silent => claim.owner.is_driver().then_some(Activity::Idle),
        status => status.is_running().then_some(need.activity),
    }
}

fn publish(ctx: &mut Context, cluster: &mut Cluster, owner: OwnerId, need: Option<RoomNeed>, place: Option<Place>) {
    // The clock keeps the numbers rising after a withdrawn claim has been forgotten.
    let next = cluster.peers().membership().room_claim_of(owner).map_or(0, |known| known.sequence + 1);
    let claim = RoomClaim { owner, sequence: next.max(ctx.now().0), need, place };
    cluster.merge(ctx, GossipUpdate::Room(Box::new(claim)), None);
}
