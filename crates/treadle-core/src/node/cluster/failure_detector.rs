//! The failure detector, which finds out which of the endpoints that this node depends on are answering.
//!
//! It works only between nodes. A node probes each node that it watches, however many processes it cares about there,
//! and the reply reports on those processes. Each node judges its own processes (`process_monitor`).
//!
//! The detector guarantees three things:
//!
//! - An endpoint is `GivenUp` exactly `GIVE_UP_AFTER` after its last round trip over the route that messages take.
//!   Nothing extends that time. Only a round trip counts, so both sides notice a partition in either direction. A
//!   heartbeat counts as one only while a transfer over that route is making progress. After a long silence, a single
//!   burst of answers counts only from when the newest of its probes was sent.
//! - An endpoint is `Suspect` sooner, which is only a reason to steer work elsewhere. Heartbeats, a relay's heartbeats
//!   and poor local health all delay suspicion, but never beyond `SUSPECT_AT_THE_LATEST`.
//! - Silence never makes an endpoint `Dead`. A silent endpoint stays watched until it answers or the caller forgets it.
//!
//! In a crowd (`trust`), a watched node is probed as ever, but is pinged only while it is in doubt or its answer is overdue. Any
//! frame stands in for a heartbeat. Unless it is in doubt, it is suspect only at `SUSPECT_AT_THE_LATEST`, because being slow or being
//! contacted for the first time looks the same as being cut off from this node alone.
//!
//! It leaves to its callers whom to watch, how probes travel, and what to do when an endpoint's health changes.

use std::mem;
use std::ops::Range;
use std::time::Duration;

use super::local_health::{LocalHealth, LocalHealthScore, Observation};
use super::process_monitor::ProcessMonitor;
use super::trust::{Standing, Trust};
use crate::Map;
use crate::protocol::ids::{Endpoint, NodeId, OwnerId};
use crate::protocol::member::{Health, health_after};
use crate::protocol::time::Time;
use crate::protocol::timing::GIVE_UP_AFTER;
use crate::protocol::timing::{
    HEARTBEAT_INTERVAL, LATE_AFTER, NEXT_PROBE_WITHIN, PROBE_EVERY, SUSPECT_AFTER, SUSPECT_AT_THE_LATEST, WATCH_FOR,
    heartbeat_interval,
};

#[derive(Debug)]
pub(crate) struct FailureDetector {
    me: NodeId,
    nodes: Map<NodeId, WatchedNode>,
    remote_processes: Map<OwnerId, RemoteProcess>,
    local_processes: ProcessMonitor,
    score: LocalHealthScore,
    pub(super) trust: Trust,
    /// The changes of health that the caller has not taken yet, in order.
    changes: Vec<(Endpoint, Health)>,
    heartbeat_targets_changed: bool,
    /// How much longer than usual a heartbeat counts, because this node pings so many that it does so less often.
    heartbeat_slack: Duration,
}

#[derive(Debug)]
struct WatchedNode {
    health: Health,
    /// When something last said that it depends on the node.
    wanted_at: Time,
    /// A process has asked about the node. Its requests may be far apart, so a gap in them does not show that it has lost interest.
    has_waiter: bool,
    /// Watching began because trust in the node ended.
    was_trusted: bool,
    attention: Attention,
    /// The least attention that something has asked for, even in a crowd, and until when.
    asked_for: (Attention, Time),
    /// When this node, in a crowd, last began to ping the node. An earlier lack of heartbeats means nothing.
    pinged_since: Time,
    /// When a frame last came over the direct link. It is recorded only in a crowd.
    frame_at: Time,
    /// The time of the node's last round trip with this node, or else the time at which watching began.
    last_good: Time,
    has_answered: bool,
    /// When the node last answered a heartbeat. For a relayed node, this is when its relay last did so while the route
    /// was open.
    heartbeat_at: Option<Time>,
    /// Until when that heartbeat counts as one that has just arrived.
    heard_until: Time,
    /// A node that is reached through a relay is sent no heartbeats.
    relay: Option<RelayRoute>,
    /// Messages reach the node through the relays of a fallback path. Heartbeats still test the direct link.
    is_on_fallback_path: bool,
    probed_at: Time,
    /// When a transfer over the direct link last made progress.
    transfer_moved_at: Option<Time>,
    /// Nothing listened at the node's address when it was last dialled.
    refused: bool,
    unhealthy_at: Option<Time>,
    /// This is set while all round trips since a long silence have come in one burst.
    burst: Option<Burst>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Attention {
    /// The node is only probed.
    Little,
    /// Its answer is overdue, so it is pinged too.
    Pinged,
    /// It is pinged, and is suspect as soon as its heartbeats stop.
    Close,
}

/// A node that wakes from a pause answers the frames that have waited for it, even if it can no longer hear this node.
#[derive(Clone, Copy, Debug)]
struct Burst {
    began_at: Time,
    /// The latest time at which this node is known to have sent something that was answered.
    surely_good_at: Time,
}

/// The relay through which a far node is reached. The relay exchanges heartbeats with the far node, and says that the
/// route is blocked when those heartbeats are late.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct RelayRoute {
    pub node: NodeId,
    pub is_blocked: bool,
}

#[derive(Debug)]
struct RemoteProcess {
    health: Health,
    wanted_at: Time,
    last_good: Time,
    /// When watching began.
    watched_since: Time,
    /// The node to which the process is attached, or was last attached.
    node: NodeId,
    is_reported_silent: bool,
    /// The last period in which there was no report on the process. A node does not count its own pauses, so when it
    /// wakes it reports that its processes are answering. A later report may show that the process had been silent
    /// throughout.
    last_silence: Option<Range<Time>>,
}

/// What the node must send after a tick.
#[derive(Debug, Default)]
pub(crate) struct Due {
    /// The nodes to probe, each with the processes to ask it about.
    pub probes: Vec<(NodeId, Vec<OwnerId>)>,
    /// Those of the probes that wait behind a moving transfer, and must also be sent past it for the processes' sake.
    pub overtaking_probes: Vec<(NodeId, Vec<OwnerId>)>,
    /// The local processes to ping.
    pub pings: Vec<OwnerId>,
}

impl WatchedNode {
    fn new(now: Time, attention: Attention) -> Self {
        Self {
            health: Health::Healthy,
            wanted_at: now,
            has_waiter: false,
            was_trusted: false,
            attention,
            asked_for: (Attention::Little, Time(0)),
            pinged_since: Time(0),
            frame_at: Time(0),
            last_good: now,
            has_answered: false,
            heartbeat_at: None,
            heard_until: Time(0),
            relay: None,
            is_on_fallback_path: false,
            probed_at: now,
            transfer_moved_at: None,
            refused: false,
            unhealthy_at: None,
            burst: None,
        }
    }

    fn take_round_trip(&mut self, now: Time) {
        self.burst.take_if(|burst| now - burst.began_at > HEARTBEAT_INTERVAL);
        if now - self.last_good >= SUSPECT_AT_THE_LATEST {
            self.burst = Some(Burst { began_at: now, surely_good_at: self.last_good });
        }
        (self.last_good, self.has_answered, self.refused) = (now, true, false);
    }

    fn was_good_at(&mut self, time: Time) {
        self.last_good = self.last_good.max(time);
        self.burst.iter_mut().for_each(|burst| burst.surely_good_at = burst.surely_good_at.max(time));
    }

    /// This can be in the future, as can `heard_at`.
    fn beat_at(&self) -> Option<Time> {
        self.heartbeat_at.map(|at| if self.relay.is_none() { at.max(self.heard_until) } else { at })
    }

    fn heard_at(&self) -> Time {
        let heard_at = self.beat_at().map_or(self.last_good, |at| at.max(self.last_good)).max(self.frame_at);
        if self.attention == Attention::Close { heard_at } else { heard_at.max(self.last_good + NEXT_PROBE_WITHIN) }
    }

    fn attention_needed(&self, now: Time, is_in_doubt: bool) -> Attention {
        let needed = if is_in_doubt || self.health != Health::Healthy || self.is_on_fallback_path {
            Attention::Close
        } else if now - self.last_good > NEXT_PROBE_WITHIN + LATE_AFTER || self.is_behind_a_transfer(now) {
            Attention::Pinged
        } else {
            Attention::Little
        };
        if now < self.asked_for.1 { needed.max(self.asked_for.0) } else { needed }
    }

    /// Heartbeats then count as round trips, so they must not stop just because they have shown one.
    fn is_behind_a_transfer(&self, now: Time) -> bool {
        self.attention > Attention::Little && self.transfer_moved_at.is_some_and(|at| now - at < SUSPECT_AFTER)
    }

    /// Whether the next probe is due, although nothing has depended on the node since about its last round trip.
    fn is_not_worth_a_probe(&self, now: Time) -> bool {
        self.attention == Attention::Little
            && !self.has_waiter
            && now - self.last_good >= PROBE_EVERY
            && self.wanted_at <= self.last_good + LATE_AFTER
    }

    fn is_late(&self, now: Time) -> bool {
        self.health != Health::Healthy || now - self.heard_at() > LATE_AFTER
    }

    fn may_answer(&self) -> bool {
        self.has_answered && self.health < Health::GivenUp
    }

    /// Works out the watched node's health from its silence, and returns the health if that has changed.
    fn judge(&mut self, now: Time, score: &LocalHealthScore) -> Option<Health> {
        let is_healthy = self.health == Health::Healthy;
        // Worsening local health must not clear a node that is already suspect.
        let suspect_after = if is_healthy { score.suspect_after(score.is_congested) } else { SUSPECT_AFTER };
        let heard_at = if is_healthy { self.heard_at().max(self.pinged_since) } else { self.heard_at() };
        let is_unheard = self.attention == Attention::Close && now - heard_at >= suspect_after;
        // A node that falls silent again at once has only answered old frames, so its earlier silence goes on.
        if let Some(burst) = self.burst.take_if(|_| now - self.last_good >= SUSPECT_AT_THE_LATEST || is_unheard) {
            self.last_good = burst.surely_good_at;
        }
        let health = match health_after(now - self.last_good) {
            Health::Healthy if self.refused || is_unheard => Health::Suspect,
            health => health,
        };
        if !is_healthy {
            self.unhealthy_at = Some(now);
        }
        (mem::replace(&mut self.health, health) != health).then_some(health)
    }

    /// Returns whether the node should be probed now. `oldest` is the earliest of the last round trips of the node and
    /// its watched processes, and `worst` is their worst health.
    fn is_due_a_probe(&self, now: Time, oldest: Time, worst: Health, slack: Duration) -> bool {
        let is_quiet = self.attention < Attention::Close;
        let is_beating = (is_quiet && !self.is_late(now)) || self.beat_at().is_some_and(|at| now - at < LATE_AFTER);
        let slack = if is_quiet { PROBE_EVERY } else { slack };
        let interval = if is_beating && worst == Health::Healthy { PROBE_EVERY } else { HEARTBEAT_INTERVAL };
        let lacks_proof = self.burst.is_some_and(|burst| self.probed_at < burst.began_at);
        lacks_proof || (now - self.probed_at >= interval && now - oldest >= interval.min(LATE_AFTER + slack))
    }
}

impl RemoteProcess {
    fn take_report(&mut self, now: Time, silent_for: Option<Duration>) {
        self.is_reported_silent = silent_for.is_some();
        let good_at = now.earlier_by(silent_for.unwrap_or_default());
        if good_at > self.last_good + PROBE_EVERY + LATE_AFTER {
            self.last_silence = Some(self.last_good..now);
        }
        self.last_good = match &self.last_silence {
            Some(silence) if self.is_reported_silent && good_at <= silence.end + HEARTBEAT_INTERVAL => silence.start,
            _ => good_at,
        };
    }

    /// Works out the watched process's health from its silence. `node` is `None` if the process's node is dead. A
    /// driver outlives its node, and may yet move to another.
    fn judge(&mut self, now: Time, node: Option<&WatchedNode>) -> Option<Health> {
        let is_in_doubt = self.is_reported_silent || node.is_none_or(|node| node.health != Health::Healthy);
        let at_best = if is_in_doubt { Health::Suspect } else { Health::Healthy };
        let health = health_after(now - self.last_good).max(at_best);
        (mem::replace(&mut self.health, health) != health).then_some(health)
    }
}

/// The earliest time from which the silence of a worker counts, given when it was first watched.
fn earliest_silence(watched_since: Time) -> Time {
    watched_since.earlier_by(GIVE_UP_AFTER - SUSPECT_AFTER)
}

/// An endpoint that nothing depends on any more is dropped only once it has answered, so that no silence goes
/// unmeasured.
fn is_no_longer_needed(now: Time, wanted_at: Time, last_good: Time) -> bool {
    now - wanted_at > WATCH_FOR && now - last_good < WATCH_FOR
}

/// These methods choose which endpoints the detector watches.
impl FailureDetector {
    pub fn new(me: NodeId) -> Self {
        let (nodes, remote_processes, local_processes, score, changes, heartbeat_slack) = Default::default();
        Self {
            me,
            nodes,
            remote_processes,
            local_processes,
            score,
            trust: Trust::default(),
            changes,
            heartbeat_targets_changed: false,
            heartbeat_slack,
        }
    }

    /// Says that something depends on `endpoint`. Repeat it at least every `WATCH_FOR` for as long as that is true.
    pub fn watch(&mut self, now: Time, endpoint: Endpoint) {
        match endpoint {
            Endpoint::Node(node) if node == self.me => {}
            Endpoint::Node(node) => {
                let watched = self.nodes.entry(node).or_insert_with(|| {
                    let is_close = self.trust.needs_close_watch(node);
                    self.heartbeat_targets_changed |= is_close;
                    WatchedNode::new(now, if is_close { Attention::Close } else { Attention::Little })
                });
                watched.wanted_at = now;
            }
            Endpoint::Owner(owner) if self.local_processes.state(owner).is_some() => {}
            Endpoint::Owner(owner) => {
                let process = self.remote_processes.entry(owner).or_insert_with(|| {
                    // A worker starts out as silent as its node. Counting afresh would let a chain of waits outlast any
                    // limit. The worker is still given time for one round trip, since the fault may have just ended.
                    let earliest = earliest_silence(now);
                    let home = self.nodes.get(&owner.home).filter(|_| !owner.is_driver());
                    RemoteProcess {
                        health: Health::Healthy,
                        wanted_at: now,
                        last_good: home.map_or(now, |home| home.last_good.max(earliest)),
                        watched_since: now,
                        node: owner.home,
                        is_reported_silent: false,
                        last_silence: None,
                    }
                });
                process.wanted_at = now;
            }
        }
    }

    /// Watches an endpoint for one of this node's processes.
    pub fn watch_for_waiter(&mut self, now: Time, endpoint: Endpoint) {
        self.watch(now, endpoint);
        if let Endpoint::Node(node) = endpoint {
            self.nodes.entry(node).and_modify(|watched| watched.has_waiter = true);
        }
    }

    /// Watches the node, and pays it this much attention even in a crowd. Repeat it at every tick.
    pub(super) fn watch_with(&mut self, now: Time, node: NodeId, attention: Attention) {
        self.watch(now, node.into());
        if let Some(watched) =
            self.nodes.get_mut(&node).filter(|it| attention >= it.asked_for.0 || now >= it.asked_for.1)
        {
            watched.asked_for = (attention, now + LATE_AFTER);
        }
    }

    /// Watches the node unless it is taken on trust. When trust ends, its probe is due at once.
    pub fn rely_on(&mut self, now: Time, node: NodeId, is_listed_running: bool) {
        if self.trust.rely_on(now, node) && is_listed_running {
            return;
        }
        self.ask_at_once(now, node);
    }

    /// Watches a node that may have been silent for a while already.
    pub(super) fn ask_at_once(&mut self, now: Time, node: NodeId) {
        let was_trusted = self.trust.is_in_crowd() && !self.nodes.contains_key(&node);
        self.watch(now, node.into());
        if let Some(watched) = self.nodes.get_mut(&node).filter(|_| was_trusted) {
            watched.was_trusted = true;
            let earlier = now.earlier_by(PROBE_EVERY);
            (watched.last_good, watched.probed_at, watched.pinged_since) = (earlier, earlier, now);
        }
    }

    /// Call this before each tick. It decides how much attention each watched node gets.
    pub fn review_trust(&mut self, now: Time, standing: Standing, is_listed_silent: impl Fn(NodeId) -> bool) {
        self.trust.tick(now, standing, self.nodes.keys().copied(), is_listed_silent);
        for (&id, node) in &mut self.nodes {
            let needed = node.attention_needed(now, self.trust.needs_close_watch(id));
            let before = mem::replace(&mut node.attention, needed);
            if before == Attention::Little && needed > before {
                node.pinged_since = now;
            }
            self.heartbeat_targets_changed |= (before == Attention::Little) != (needed == Attention::Little);
        }
    }

    /// Starts to judge one of this node's own processes, until the caller forgets the process.
    pub fn monitor(&mut self, now: Time, owner: OwnerId) {
        if self.local_processes.state(owner).is_none() {
            self.driver_moved(owner);
            self.local_processes.add(now, owner);
        }
    }

    /// Call this when a driver has attached to this node or has left it for another. The driver is judged afresh, and
    /// counts as healthy for now.
    pub fn driver_moved(&mut self, driver: OwnerId) {
        let was_silent = self.health(driver.into()) != Health::Healthy;
        self.forget(driver.into());
        self.changes.extend(was_silent.then_some((driver.into(), Health::Healthy)));
    }

    /// Drops all that is known of `endpoint`, without reporting a change. The endpoint counts as healthy until it is
    /// watched again.
    pub fn forget(&mut self, endpoint: Endpoint) {
        match endpoint {
            Endpoint::Node(node) => self.heartbeat_targets_changed |= self.nodes.remove(&node).is_some(),
            Endpoint::Owner(owner) => {
                self.remote_processes.remove(&owner);
                self.local_processes.remove(owner);
            }
        }
        self.changes.retain(|&(changed, _)| changed != endpoint);
    }

    /// Call this before each tick. It forgets dead endpoints, follows drivers that have moved, and watches the node of
    /// each watched process.
    pub fn locate_processes(
        &mut self,
        now: Time,
        is_dead: impl Fn(Endpoint) -> bool,
        node_of: impl Fn(OwnerId) -> NodeId,
    ) {
        let watched = self.watched_nodes().map(Endpoint::Node).chain(self.watched_processes().map(Endpoint::Owner));
        watched
            .filter(|&endpoint| is_dead(endpoint))
            .collect::<Vec<_>>()
            .into_iter()
            .for_each(|endpoint| self.forget(endpoint));
        let mut hosts = Vec::new();
        for (&owner, process) in &mut self.remote_processes {
            process.node = node_of(owner);
            hosts.push(Endpoint::Node(process.node));
        }
        hosts.into_iter().filter(|&node| !is_dead(node)).for_each(|node| self.watch(now, node));
    }

    /// Call this before each tick, for each watched node. Returns whether the route to the node has changed.
    pub fn set_relay(&mut self, now: Time, node: NodeId, relay: Option<RelayRoute>) -> bool {
        let is_close = self.nodes.get(&node).is_some_and(|it| it.attention == Attention::Close);
        let relay_heard_at = relay.filter(|relay| is_close && !relay.is_blocked).and_then(|relay| {
            self.watch(now, relay.node.into());
            self.nodes.get(&relay.node).map(|relay| relay.heard_at().min(now))
        });
        let Some(watched) = self.nodes.get_mut(&node) else { return false };
        watched.heartbeat_at = watched.heartbeat_at.max(relay_heard_at);
        if relay.is_some_and(|relay| relay.is_blocked) {
            // The node had already been late for `LATE_AFTER` when the relay reported the blockage.
            watched.heartbeat_at = watched.heartbeat_at.min(Some(now.earlier_by(LATE_AFTER)));
        }
        let before = mem::replace(&mut watched.relay, relay);
        self.heartbeat_targets_changed |= before.is_some() != relay.is_some();
        before != relay
    }

    /// Call this before each tick, for each watched node.
    pub fn set_on_fallback_path(&mut self, node: NodeId, is_on_fallback_path: bool) {
        self.nodes.entry(node).and_modify(|node| node.is_on_fallback_path = is_on_fallback_path);
    }
}

/// These methods take in evidence that an endpoint is answering, or is not.
impl FailureDetector {
    /// Call this when `endpoint` has acknowledged a packet. A process can do that only through its node.
    pub fn round_trip(&mut self, now: Time, endpoint: Endpoint) {
        match endpoint {
            Endpoint::Node(node) => {
                self.trust.on_round_trip(node);
                self.update_node(now, node, |watched| watched.take_round_trip(now));
            }
            Endpoint::Owner(owner) => {
                if self.local_processes.heard(now, owner) {
                    self.changes.push((endpoint, Health::Healthy));
                }
                self.reported(now, owner, None);
            }
        }
    }

    /// Call this instead of `round_trip` when a node has answered a probe that was sent at `asked_at`.
    pub fn probe_answered(&mut self, now: Time, node: NodeId, asked_at: Time) {
        self.trust.on_round_trip(node);
        self.update_node(now, node, |watched| {
            watched.take_round_trip(now);
            watched.was_good_at(asked_at.min(now));
        });
    }

    /// Takes a report from the process's node, which says how long the process has been silent, or `None` if it is
    /// answering.
    pub fn reported(&mut self, now: Time, owner: OwnerId, silent_for: Option<Duration>) {
        let Some(process) = self.remote_processes.get_mut(&owner) else { return };
        process.take_report(now, silent_for);
        // A process that has only just been watched is judged at the next tick, when its node is watched too.
        if let Some(node) = self.nodes.get(&process.node) {
            self.changes.extend(process.judge(now, Some(node)).map(|health| (owner.into(), health)));
        }
    }

    pub fn set_link_lossy(&mut self, now: Time, process: OwnerId, lossy_for: Option<Duration>) {
        self.local_processes.set_link_lossy(now, process, lossy_for);
    }

    /// Call this when one of this node's drivers has answered a message that was sent at this time.
    pub fn echoed(&mut self, now: Time, driver: OwnerId, sent_at: Time) {
        self.local_processes.echoed(driver, sent_at);
        self.round_trip(now, driver.into());
    }

    /// On a slow link a probe can wait behind data for longer than any limit. A stream moves only while both machines hear
    /// each other, and a node answers heartbeats only while it runs, so the two together count as a round trip. They say
    /// nothing of the node's processes, which are asked about past the backlog.
    pub fn transfer_progressed(&mut self, now: Time, node: NodeId) {
        let is_direct = |it: &&WatchedNode| it.relay.is_none() && !it.is_on_fallback_path && !it.refused;
        let heartbeat_at = self.nodes.get(&node).filter(is_direct).and_then(|watched| watched.heartbeat_at);
        if let Some(at) = heartbeat_at {
            self.update_node(now, node, |watched| {
                watched.transfer_moved_at = Some(now);
                watched.was_good_at(at.min(now));
            });
        }
    }

    /// Call this for each frame that comes over the node's direct link. Only a working core loop sends frames.
    pub fn heard(&mut self, now: Time, node: NodeId) {
        if self.trust.is_in_crowd()
            && let Some(watched) = self.nodes.get_mut(&node).filter(|it| it.health == Health::Healthy)
        {
            watched.frame_at = now;
        }
    }

    /// Returns whether the node was lately sent no heartbeats, because this one is in a crowd, and has answered none since.
    pub fn awaits_first_heartbeat(&self, node: NodeId) -> bool {
        self.nodes.get(&node).is_some_and(|it| it.pinged_since > it.heartbeat_at.unwrap_or_default())
    }

    pub fn heartbeat(&mut self, now: Time, node: NodeId) {
        let until = now + self.heartbeat_slack;
        self.update_node(now, node, |watched| (watched.heartbeat_at, watched.heard_until) = (Some(now), until));
    }

    /// Takes an answer that has waited in a long queue. The node may have been paused since, so it counts from the ping.
    pub fn stale_heartbeat(&mut self, now: Time, node: NodeId, round_trip: Duration) {
        let sent_at = Some(now.earlier_by(round_trip));
        self.update_node(now, node, |watched| watched.heartbeat_at = watched.heartbeat_at.max(sent_at));
    }

    /// Call this when nothing listens at the node's address. A firewall can refuse connections to a healthy node, so
    /// the node is only suspect until its next round trip, and is given up on no sooner than any other silent node.
    pub fn refused(&mut self, now: Time, node: NodeId) {
        self.watch(now, node.into());
        // A fallback path gets round the firewall, while the checks of the direct link go on being refused.
        self.update_node(now, node, |watched| watched.refused = !watched.is_on_fallback_path);
    }

    fn update_node(&mut self, now: Time, node: NodeId, change: impl FnOnce(&mut WatchedNode)) {
        if let Some(watched) = self.nodes.get_mut(&node) {
            change(watched);
            self.changes.extend(watched.judge(now, &self.score).map(|health| (node.into(), health)));
        }
    }

    /// Judges every watched endpoint. `now` is by the running clock, and `real_now` is by the clock that includes this
    /// node's own pauses. A node that `has_vanished` says nothing about this one's health.
    pub fn tick(
        &mut self,
        now: Time,
        real_now: Time,
        is_idle: impl Fn(OwnerId) -> bool,
        has_vanished: impl Fn(NodeId) -> bool,
    ) -> Due {
        let observe = |(id, node): (&NodeId, &WatchedNode)| Observation {
            health: node.health,
            unheard_for: now - node.heard_at(),
            is_on_another_machine: id.machine() != self.me.machine(),
            may_answer: node.may_answer(),
        };
        let observed = self.nodes.iter().filter(|(id, _)| !has_vanished(**id));
        // Those in doubt would otherwise be most of the sample after a wave, and this node would take itself for isolated.
        let presume = |id: NodeId| Observation {
            health: Health::Healthy,
            unheard_for: Duration::ZERO,
            is_on_another_machine: id.machine() != self.me.machine(),
            may_answer: false,
        };
        let observations: Vec<_> = observed.map(observe).chain(self.trusted_nodes().map(presume)).collect();
        self.score.update(real_now, &observations);

        self.nodes.retain(|&id, node| {
            self.changes.extend(node.judge(now, &self.score).map(|health| (id.into(), health)));
            let is_needed =
                !is_no_longer_needed(now, node.wanted_at, node.last_good) && !node.is_not_worth_a_probe(now);
            let is_kept = node.is_late(now) || is_needed;
            self.heartbeat_targets_changed |= !is_kept && node.attention > Attention::Little;
            is_kept
        });
        self.remote_processes.retain(|&owner, process| {
            let health = process.judge(now, self.nodes.get(&process.node));
            self.changes.extend(health.map(|health| (owner.into(), health)));
            process.health != Health::Healthy || !is_no_longer_needed(now, process.wanted_at, process.last_good)
        });
        let pings = self.local_processes.tick(now, &self.score, is_idle, &mut self.changes);
        Due { pings, ..self.take_due_probes(now) }
    }

    fn take_due_probes(&mut self, now: Time) -> Due {
        let mut by_node = Map::<NodeId, Vec<OwnerId>>::default();
        self.remote_processes.iter().for_each(|(&owner, it)| by_node.entry(it.node).or_default().push(owner));
        let mut due = Due::default();
        for (&id, node) in &mut self.nodes {
            let owners = by_node.remove(&id).unwrap_or_default();
            let processes = owners.iter().map(|owner| &self.remote_processes[owner]);
            let (oldest, worst) = processes.fold((node.last_good, node.health), |(oldest, worst), process| {
                (oldest.min(process.last_good), worst.max(process.health))
            });
            if node.is_due_a_probe(now, oldest, worst, self.heartbeat_slack) {
                node.probed_at = now;
                let is_moving = node.transfer_moved_at.is_some_and(|at| now - at < SUSPECT_AFTER);
                if is_moving && !owners.is_empty() && now - oldest > PROBE_EVERY + LATE_AFTER + self.heartbeat_slack {
                    due.overtaking_probes.push((id, owners.clone()));
                }
                due.probes.push((id, owners));
            }
        }
        due
    }

    pub fn has_changes(&self) -> bool {
        !self.changes.is_empty()
    }

    pub fn take_changes(&mut self) -> Vec<(Endpoint, Health)> {
        mem::take(&mut self.changes)
    }

    /// Has the next call of `take_heartbeat_targets` return the nodes, whether or not they have changed.
    pub fn repeat_heartbeat_targets(&mut self) {
        self.heartbeat_targets_changed = true;
    }

    /// Returns the nodes that should be sent heartbeats, if those have changed since the last call.
    pub fn take_heartbeat_targets(&mut self) -> Option<Vec<NodeId>> {
        let direct = self.nodes.iter().filter(|(_, it)| it.relay.is_none() && it.attention > Attention::Little);
        let direct = direct.map(|(&id, _)| id);
        let targets: Vec<NodeId> = mem::take(&mut self.heartbeat_targets_changed).then(|| direct.collect())?;
        // A node is late once it has missed two heartbeats.
        self.heartbeat_slack = 2 * (heartbeat_interval(targets.len()) - HEARTBEAT_INTERVAL);
        Some(targets)
    }
}

/// These methods say what the detector has concluded about each endpoint.
impl FailureDetector {
    fn state(&self, endpoint: Endpoint) -> Option<(Health, Time)> {
        match endpoint {
            Endpoint::Node(node) => self.nodes.get(&node).map(|node| (node.health, node.last_good)),
            Endpoint::Owner(owner) => {
                let remote = self.remote_processes.get(&owner).map(|process| (process.health, process.last_good));
                remote.or_else(|| self.local_processes.state(owner))
            }
        }
    }

    /// An endpoint that is not watched counts as healthy.
    pub fn health(&self, endpoint: Endpoint) -> Health {
        self.state(endpoint).map_or(Health::Healthy, |(health, _)| health)
    }

    /// Returns whether anything has lately come from one of this node's own processes, whatever its health.
    pub fn is_heard(&self, now: Time, process: OwnerId) -> bool {
        self.local_processes.is_heard(now, process)
    }

    /// Returns the time of the endpoint's last round trip, which may be up to `PROBE_EVERY` before the endpoint failed.
    /// Returns `now` for a healthy endpoint.
    pub fn last_known_good(&self, now: Time, endpoint: Endpoint) -> Time {
        self.state(endpoint).filter(|&(health, _)| health != Health::Healthy).map_or(now, |(_, at)| at)
    }

    /// Returns the earliest time from which a fault of the endpoint's node counts against the endpoint. A worker that has
    /// only just been asked for may have started after the fault ended.
    pub fn counts_faults_from(&self, endpoint: Endpoint) -> Time {
        let Endpoint::Owner(owner) = endpoint else { return Time(0) };
        let worker = self.remote_processes.get(&owner).filter(|_| !owner.is_driver());
        worker.map_or(Time(0), |worker| earliest_silence(worker.watched_since))
    }

    /// Returns how long nothing at all has been heard from the endpoint, not even a heartbeat. Use it for steering, and
    /// not for deadlines.
    pub fn silence(&self, now: Time, endpoint: Endpoint) -> Duration {
        match endpoint {
            Endpoint::Node(node) => self.nodes.get(&node).map_or(Duration::ZERO, |node| now - node.heard_at()),
            Endpoint::Owner(_) => now - self.last_known_good(now, endpoint),
        }
    }

    pub fn unhealthy(&self) -> impl Iterator<Item = (Endpoint, Health)> {
        let nodes = self.nodes.iter().map(|(&id, node)| (id.into(), node.health));
        let processes = self.remote_processes.iter().map(|(&id, process)| (id.into(), process.health));
        nodes.chain(processes).filter(|&(_, health)| health != Health::Healthy).chain(self.local_processes.unhealthy())
    }

    /// Returns whether the node has missed a heartbeat or two. The node need not be suspect yet.
    pub fn is_late(&self, now: Time, node: NodeId) -> bool {
        self.nodes.get(&node).is_some_and(|node| node.is_late(now))
    }

    pub(super) fn has_answered(&self, node: NodeId) -> bool {
        self.nodes.get(&node).is_some_and(|node| node.has_answered)
    }

    /// Returns whether the node has made a round trip with this one, and has not been late since.
    pub(super) fn is_answering(&self, now: Time, node: NodeId) -> bool {
        self.nodes.get(&node).is_some_and(|node| node.has_answered && !node.is_late(now))
    }

    /// Returns whether the node is watched, and has made no round trip since then.
    pub(super) fn is_silent_since(&self, since: Time, node: NodeId) -> bool {
        self.nodes.get(&node).is_some_and(|node| node.last_good <= since)
    }

    /// Returns whether this node's own loop has lately run late.
    pub(super) fn is_lagging(&self) -> bool {
        self.score.is_lagging()
    }

    /// Returns whether the node's latest messages may have been written on the other side of a partition.
    pub fn was_lately_unhealthy(&self, now: Time, node: NodeId) -> bool {
        self.nodes.get(&node).and_then(|node| node.unhealthy_at).is_some_and(|at| now - at < WATCH_FOR)
    }

    pub fn watched_nodes(&self) -> impl Iterator<Item = NodeId> {
        self.nodes.keys().copied()
    }

    /// Lists the processes that are watched through their nodes' reports.
    pub fn watched_processes(&self) -> impl Iterator<Item = OwnerId> {
        self.remote_processes.keys().copied()
    }

    /// Lists the watched nodes that have made a round trip with this node, and have not been given up on since.
    pub fn answering_nodes(&self) -> impl Iterator<Item = NodeId> {
        self.nodes.iter().filter(|(_, node)| node.may_answer()).map(|(&id, _)| id)
    }

    /// Returns whether trust in the node has ended or is about to, and it has yet to answer.
    pub fn is_unconfirmed(&self, node: NodeId) -> bool {
        self.trust.is_in_crowd()
            && (self.trust.is_in_doubt(node)
                || self.nodes.get(&node).map_or(self.trust.is_shaken(), |it| it.was_trusted && !it.has_answered))
    }

    /// Lists the nodes that something relies on, and that are presumed to answer although they are not watched.
    pub fn trusted_nodes(&self) -> impl Iterator<Item = NodeId> {
        self.trust.relied_on().filter(|id| self.trust.can_count_on_gossip() && !self.nodes.contains_key(id))
    }

    /// Lists the answering nodes that are reached over a direct link.
    pub fn answering_direct_nodes(&self) -> impl Iterator<Item = NodeId> {
        self.answering_nodes().filter(|node| self.nodes[node].relay.is_none() && !self.nodes[node].is_on_fallback_path)
    }

    pub fn local_health(&self) -> LocalHealth {
        self.score.level
    }

    /// Returns whether so many nodes are late together that a fallback, such as dialling or asking another holder,
    /// would only add to the congestion.
    pub fn is_congested(&self) -> bool {
        self.score.is_congested
    }

    pub fn is_on_fallback_path(&self, node: NodeId) -> bool {
        self.nodes.get(&node).is_some_and(|node| node.is_on_fallback_path)
    }

    pub fn nodes_on_fallback_paths(&self) -> impl Iterator<Item = NodeId> {
        self.nodes.iter().filter(|(_, node)| node.is_on_fallback_path).map(|(&id, _)| id)
    }

    /// Returns whether the node has made a round trip, is healthy, and needs no relays besides those of the grid.
    pub fn answers_on_preferred_path(&self, node: NodeId) -> bool {
        self.nodes
            .get(&node)
            .is_some_and(|it| it.has_answered && it.health == Health::Healthy && !it.is_on_fallback_path)
    }

    /// Returns the same as `silence`, except that round trips over a fallback path do not count.
    pub fn silence_of_direct_link(&self, now: Time, node: NodeId) -> Duration {
        match self.nodes.get(&node) {
            Some(watched) if watched.is_on_fallback_path => now - watched.beat_at().unwrap_or_default(),
            _ => self.silence(now, node.into()),
        }
    }

    /// Returns whether a read or a route should stay with `endpoint`. A congested node stays with a suspect for as long
    /// as suspicion can be delayed, because turning from each of its peers to another node would have it dial the whole
    /// cluster.
    pub fn is_worth_waiting_for(&self, now: Time, endpoint: Endpoint) -> bool {
        match self.health(endpoint) {
            Health::Suspect => self.is_congested() && now - self.last_known_good(now, endpoint) < SUSPECT_AT_THE_LATEST,
            health => health == Health::Healthy,
        }
    }

    /// Returns whether this node is isolated, and trying `endpoint` would only mean dialling one more node in vain.
    pub fn is_futile_to_try(&self, endpoint: Endpoint) -> bool {
        self.local_health() >= LocalHealth::Isolated && self.state(endpoint).is_none()
    }

    pub fn check_invariants(&self) {
        assert!(!self.nodes.contains_key(&self.me), "a node watches itself");
        assert!(self.unhealthy().all(|(_, health)| health != Health::Dead), "silence was taken for death");
        for &owner in self.remote_processes.keys() {
            assert!(
                self.local_processes.state(owner).is_none(),
                "a process is judged as both local and remote: {owner:?}"
            );
        }
    }
}

#[cfg(test)]
mod tests;
