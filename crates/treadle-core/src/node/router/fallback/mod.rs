//! Fallback paths, which carry everything between two nodes whose usual path is partitioned.
//!
//! Each far node has a preferred path, which is a direct link or a relay of the grid. When that path fails, this node
//! searches for another, as SWIM's indirect probes do: it asks a few nodes that it can reach to pass a check on, each by
//! its own path. A path that answers is then used as a source route for all frames on both lanes. The channels above
//! notice only that some packets have to be sent again.
//!
//! What this component guarantees:
//! - If this node reaches a node that a caller has suggested as a relay, and that node reaches the destination, then a
//!   path is found. A read names the node of the object's owner, so a reader reaches every holder that the owner
//!   reaches.
//! - A node that is slow or dead gets no fallback path, because a path is used only after it has carried a full-size
//!   transfer both ways while the preferred path stayed silent. A node that suspects the destination passes on no search.
//! - A node that is about to be given up on gets any path that answers, however slowly.
//! - A fallback path is given up as soon as the preferred path answers again.
//! - Relays hold a bounded number of bytes (`credit`), however large a value is (`fragments`).
//! - Each tick starts a bounded number of searches.
//!
//! It leaves to its caller the decision that a path is failing, and it leaves to the cluster component the steering of
//! new work and replicas away from the nodes that can be reached only through relays.

mod credit;
mod fragments;
mod search;
#[cfg(test)]
mod tests;

use std::mem;

use self::credit::{Flow, RelayCredit, SendWindow};
use self::fragments::Reassembly;
use self::search::{Search, Step};
use crate::node::cluster::Relays;
use crate::protocol::frame::{
    CheckPurpose, Lane, PathCheck, Probe, RoutedFrame, SourceRouted, SourceRoutedBody as Body, full_size_padding,
};
use crate::protocol::ids::NodeId;
use crate::protocol::portion::LARGEST_WHOLE_BYTES;
use crate::protocol::time::Time;
use crate::protocol::timing::{
    HEARTBEAT_INTERVAL, KEEP_SUGGESTION_FOR, PATH_ANSWERS_WITHIN, SUSPECT_AT_THE_LATEST, WATCH_FOR,
};
use crate::protocol::wire::Allocator;
use crate::{Map, Set};

/// A task's node may need its submitter's node and then its input's owner's node, with a relay of the grid on each leg.
const MOST_RELAYS: usize = 6;
/// How many nodes are drawn at random for one round of a search.
const RANDOM_RELAYS: usize = 3;
const MOST_SUGGESTIONS: usize = 4;
const ROUNDS_PER_TICK: usize = 16;
/// How many full-size checks may be under way at once. They may all have to cross one thin link.
const MOST_CONFIRMATIONS: usize = 8;

/// What the fallback paths need to know about the other nodes.
pub(crate) trait NetworkView {
    /// Whether frames may be addressed to the node: it is another member, and is not known to be dead.
    fn is_member(&self, node: NodeId) -> bool;
    /// Whether the failure detector finds the node healthy, over whatever path is in use. An unwatched node counts as healthy.
    fn answers(&self, node: NodeId) -> bool;
    /// Whether nothing at all has been heard from the node for `SUSPECT_AT_THE_LATEST`.
    fn is_long_silent(&self, node: NodeId) -> bool;
    /// Whether the membership expects the node to answer.
    fn is_listed_running(&self, node: NodeId) -> bool;
    /// Whether transfers over the direct link to the node are failing, although the node answers heartbeats.
    fn is_link_failing(&self, node: NodeId) -> bool;
    /// Whether that link fails because one of its ends loses packets to most nodes, so that no path would do better.
    fn is_either_end_lossy(&self, node: NodeId) -> bool;
    fn preferred_path(&self, node: NodeId) -> Relays;
    /// The relays of the grid that the preferred path may use, if this node has not tried that path and so cannot tell
    /// which of them works.
    fn untried_grid_relays(&self, node: NodeId) -> Relays;
    /// The node through which a nearly isolated node has announced that it can be reached.
    fn gateway_of(&self, node: NodeId) -> Option<NodeId>;
    /// The nodes that may be dialled only to serve as relays. A large cluster has none, because it must keep its links few.
    fn spare_relays(&self) -> Vec<NodeId>;
}

/// What another node has sent to this one over a fallback path.
#[derive(Debug)]
pub(crate) enum Arrival {
    Frame(RoutedFrame),
    Probe(Probe),
}

#[derive(Debug)]
pub(crate) struct FallbackPaths {
    me: NodeId,
    rng: fastrand::Rng,
    /// The fallback path in use, by destination. No path here has more than `MOST_RELAYS` relays, or visits a node
    /// twice.
    in_use: Map<NodeId, Path>,
    /// The searches that are under way, by destination. A search lasts while the path in use is failing, or while the
    /// destination is searching for this node.
    searches: Map<NodeId, Search>,
    /// For each destination, up to `MOST_SUGGESTIONS` nodes that are believed to reach it, each with the time it was
    /// last named.
    suggestions: Map<NodeId, Map<NodeId, Time>>,
    /// When a frame last came over the direct link from each node, for up to `WATCH_FOR`.
    heard_at: Map<NodeId, Time>,
    /// What this node has promised to hold as a relay of other nodes' paths.
    credit: RelayCredit,
    reassembly: Reassembly,
    frames_cut: u64,
    /// The frames that the caller has yet to send, each with the node whose link it leaves on.
    output: Vec<(NodeId, SourceRouted)>,
    /// The destinations whose path has changed since `take_changes` was last called.
    changes: Vec<NodeId>,
    bytes_relayed: u64,
}

#[derive(Debug)]
struct Path {
    relays: Relays,
    /// One window for each lane. A path with no relays does not use them.
    windows: [SendWindow; 2],
    check_preferred_at: Time,
}

/// These methods send frames over fallback paths, and receive or relay the frames of other nodes' paths.
impl FallbackPaths {
    pub fn new(me: NodeId, seed: u64) -> Self {
        let (in_use, searches, suggestions, heard_at, credit, output, changes) = Default::default();
        let rng = fastrand::Rng::with_seed(seed);
        let (reassembly, frames_cut, bytes_relayed) = Default::default();
        Self {
            me,
            rng,
            in_use,
            searches,
            suggestions,
            heard_at,
            credit,
            reassembly,
            frames_cut,
            output,
            changes,
            bytes_relayed,
        }
    }

    pub fn set_allocator(&mut self, allocator: Allocator) {
        self.reassembly.set_allocator(allocator);
    }

    /// The relays of the fallback path to `node`, or `None` if the preferred path is in use.
    pub fn relays_to(&self, node: NodeId) -> Option<&[NodeId]> {
        if self.in_use.is_empty() { None } else { self.in_use.get(&node).map(|path| &path.relays[..]) }
    }

    /// Whether frames for `node` must be given to `send` and `send_probe`.
    pub fn is_relayed(&self, node: NodeId) -> bool {
        self.relays_to(node).is_some_and(|relays| !relays.is_empty())
    }

    /// Sends a frame over the fallback path to `node` as soon as its relays have room. Frames of one lane keep their order.
    pub fn send(&mut self, now: Time, node: NodeId, frame: RoutedFrame) {
        let lane = frame.lane();
        let Some(window) = self.in_use.get_mut(&node).map(|path| &mut path.windows[lane as usize]) else { return };
        if frame.weight() <= LARGEST_WHOLE_BYTES {
            window.push(Body::Frame(frame));
        } else {
            self.frames_cut += 1;
            fragments::cut(&frame, self.frames_cut).into_iter().for_each(|it| window.push(Body::Fragment(it)));
        }
        self.flush(now, node, lane);
    }

    /// A probe is small and is never sent again, so it does not wait for credit.
    pub fn send_probe(&mut self, probe: Probe) {
        if let Some(relays) = self.relays_to(probe.to).map(Relays::from_slice) {
            self.originate(probe.to, &relays, Body::Probe(probe));
        }
    }

    /// Call this for every frame that arrives on the link from another node.
    pub fn note_heard(&mut self, now: Time, link: NodeId) {
        self.heard_at.insert(link, now);
    }

    /// Whether a frame has come over the direct link from the node within about `WATCH_FOR`.
    pub fn has_heard(&self, link: NodeId) -> bool {
        self.heard_at.contains_key(&link)
    }

    /// Passes a frame on, or answers it, or returns what it carries for this node.
    pub fn receive(&mut self, now: Time, frame: SourceRouted, view: &impl NetworkView) -> Option<Arrival> {
        let place = frame.path.iter().position(|&node| node == self.me).filter(|&place| place > 0)?;
        if place + 1 < frame.path.len() {
            self.forward(now, frame, place, view);
            return None;
        }
        let origin = frame.path[0];
        let way_back: Relays = frame.path[1..place].iter().rev().copied().collect();
        match frame.body {
            Body::Frame(frame) => return Some(Arrival::Frame(frame)),
            Body::Fragment(fragment) => return self.reassembly.add(now, origin, fragment).map(Arrival::Frame),
            Body::Probe(probe) => return Some(Arrival::Probe(probe)),
            Body::Check(check) => {
                if matches!(check.purpose, CheckPurpose::Search { .. }) {
                    self.on_searched_for(now, origin, &way_back, view);
                }
                self.originate(origin, &way_back, Body::CheckReply(check));
            }
            Body::CheckReply(check) => {
                let is_last_resort = !way_back.is_empty() && view.is_long_silent(origin);
                if now - check.sent_at <= if is_last_resort { SUSPECT_AT_THE_LATEST } else { PATH_ANSWERS_WITHIN } {
                    self.on_path_answered(now, origin, way_back, &check.purpose, view);
                }
            }
            Body::CreditRequest(request) => self.originate(origin, &way_back, Body::CreditReply(request)),
            Body::CreditReply(grant) => {
                self.in_use.get_mut(&origin)?.windows[grant.lane as usize].on_reply(now, grant);
                self.flush(now, origin, grant.lane);
            }
        }
        None
    }

    /// The frames to send, each with the node whose link it leaves on.
    pub fn take_output(&mut self) -> Vec<(NodeId, SourceRouted)> {
        mem::take(&mut self.output)
    }

    /// The destinations whose path has changed. Packets that were on the old path may be lost.
    pub fn take_changes(&mut self) -> Vec<NodeId> {
        mem::take(&mut self.changes)
    }

    /// How many bytes this node has passed on for other nodes' fallback paths.
    pub fn bytes_relayed(&self) -> u64 {
        self.bytes_relayed
    }

    fn originate(&mut self, to: NodeId, relays: &[NodeId], body: Body) {
        let path: Vec<NodeId> = [self.me].into_iter().chain(relays.iter().copied()).chain([to]).collect();
        self.output.push((path[1], SourceRouted { path, body }));
    }

    fn flush(&mut self, now: Time, node: NodeId, lane: Lane) {
        let Some(path) = self.in_use.get_mut(&node) else { return };
        let (window, relays) = (&mut path.windows[lane as usize], path.relays.clone());
        let mut bodies: Vec<Body> = std::iter::from_fn(|| window.pop()).collect();
        bodies.extend(window.take_request(now, lane).map(Body::CreditRequest));
        bodies.into_iter().for_each(|body| self.originate(node, &relays, body));
    }

    /// Acts as the relay at `place` in the frame's path. A relay drops what it could not deliver, so the path falls silent.
    fn forward(&mut self, now: Time, mut frame: SourceRouted, place: usize, view: &impl NetworkView) {
        let (first, last) = (frame.path[0], frame.path[frame.path.len() - 1]);
        let is_last_relay = place + 2 == frame.path.len();
        match &mut frame.body {
            Body::Check(PathCheck { purpose: CheckPurpose::Search { may_extend }, .. })
                if *may_extend && is_last_relay =>
            {
                *may_extend = false;
                let untried = self.rng.choice(view.untried_grid_relays(last)).map(|it| Relays::from_elem(it, 1));
                frame.path.splice(place + 1..place + 1, untried.unwrap_or_else(|| self.path_to(last, view)));
                let may_answer = view.is_listed_running(last) || self.heard_at.contains_key(&last);
                if !(may_answer && view.answers(last) && is_simple_and_short(&frame.path)) {
                    return;
                }
            }
            Body::CreditRequest(request) => self.credit.renew(now, Flow { from: first, to: last, lane: request.lane }),
            Body::CreditReply(grant) => {
                self.credit.reserve(now, Flow { from: last, to: first, lane: grant.lane }, grant)
            }
            Body::Frame(carried) => self.bytes_relayed += carried.weight() as u64,
            Body::Fragment(fragment) => self.bytes_relayed += fragment.completed_bytes,
            Body::Probe(_) | Body::Check(_) | Body::CheckReply(_) => {}
        }
        let next = frame.path[place + 1];
        if self.is_link_usable(next, view) {
            self.output.push((next, frame));
        }
    }

    fn is_link_usable(&self, node: NodeId, view: &impl NetworkView) -> bool {
        view.is_member(node) && view.answers(node) && !view.is_link_failing(node) && !self.is_relayed(node)
    }

    /// The relays of the path that frames for `node` take just now.
    fn path_to(&self, node: NodeId, view: &impl NetworkView) -> Relays {
        self.relays_to(node).map_or_else(|| view.preferred_path(node), Relays::from_slice)
    }
}

/// These methods search for a fallback path, and give the path up when it is no longer needed.
impl FallbackPaths {
    /// Says that `relay` is believed to reach `node`. Repeat it at least every `KEEP_SUGGESTION_FOR` while that
    /// matters.
    pub fn suggest_relay(&mut self, now: Time, node: NodeId, relay: NodeId) {
        if relay == self.me || relay == node {
            return;
        }
        let suggestions = self.suggestions.entry(node).or_default();
        let has_room = suggestions.len() < MOST_SUGGESTIONS || suggestions.contains_key(&relay);
        if has_room && suggestions.insert(relay, now).is_none() {
            self.searches.get_mut(&node).into_iter().for_each(|search| search.hurry(now));
        }
    }

    /// Starts, advances and ends the searches for fallback paths. `failing` has the nodes for which the path in use,
    /// whether preferred or fallback, seems to be broken.
    pub fn tick(&mut self, now: Time, failing: &Set<NodeId>, view: &impl NetworkView) {
        self.heard_at.retain(|_, at| now - *at <= WATCH_FOR);
        self.suggestions.retain(|_, suggestions| {
            suggestions.retain(|_, named_at| now - *named_at <= KEEP_SUGGESTION_FOR);
            !suggestions.is_empty()
        });
        self.credit.tick(now);
        self.reassembly.tick(now);

        let can_be_helped = |node: NodeId| view.is_member(node) && !view.is_either_end_lossy(node);
        self.changes.extend(self.in_use.extract_if(|&node, _| !can_be_helped(node)).map(|(node, _)| node));
        for &node in failing {
            self.searches.entry(node).or_insert_with(|| Search::new(now));
        }
        self.searches.retain(|node, search| can_be_helped(*node) && (failing.contains(node) || search.is_asked(now)));
        self.advance_searches(now, failing, view);

        for node in self.in_use.keys().copied().collect::<Vec<_>>() {
            let due_at = &mut self.in_use.get_mut(&node).expect("it was just listed").check_preferred_at;
            if now >= *due_at {
                *due_at = now + HEARTBEAT_INTERVAL;
                self.check(now, node, &view.preferred_path(node), CheckPurpose::Test);
            }
            [Lane::Main, Lane::Bulk].into_iter().for_each(|lane| self.flush(now, node, lane));
        }
    }

    /// The nodes that the failure detector must watch. They include the suggested relays of each search, so that a path
    /// to a suggested relay is repaired in its turn. A destination stays watched until its preferred path is back, so
    /// it attracts no work meanwhile.
    pub fn nodes_to_watch(&self) -> impl Iterator<Item = NodeId> {
        let suggestions = self.searches.keys().filter_map(|node| self.suggestions.get(node)).flat_map(Map::keys);
        self.in_use.keys().chain(self.searches.keys()).chain(suggestions).copied()
    }

    pub fn is_idle(&self) -> bool {
        self.in_use.is_empty() && self.searches.is_empty() && self.reassembly.is_empty()
    }

    /// The relay that this node should announce as its gateway, if it reaches three quarters of its peers only through
    /// relays. An announcement stands until that share has fallen to half, so that the membership does not flap.
    pub fn gateway(&self, announced: Option<NodeId>, count_other_peers: impl FnOnce() -> usize) -> Option<NodeId> {
        let first_relays = || self.in_use.values().filter_map(|path| path.relays.first().copied());
        let kept = announced.filter(|&gateway| first_relays().any(|relay| relay == gateway));
        let gateway = kept.or_else(|| first_relays().min())?;
        let needed = if announced.is_some() { 1 } else { 3 } * count_other_peers().max(1);
        (first_relays().count() >= needed).then_some(gateway)
    }

    /// When the budget is short, the searches that a reader is waiting for go first, and then those that have waited longest.
    fn advance_searches(&mut self, now: Time, failing: &Set<NodeId>, view: &impl NetworkView) {
        let mut order: Vec<_> = self
            .searches
            .iter()
            .map(|(node, it)| (!self.suggestions.contains_key(node), it.next_round_at(), *node))
            .collect();
        order.sort_unstable();
        let mut rounds = 0;
        let mut confirmations = self.searches.values().filter(|search| search.is_confirming(now)).count();
        for (has_no_suggestions, _, node) in order {
            let search = self.searches.get_mut(&node).expect("it was just listed");
            match search.next_step(now, view.is_long_silent(node)) {
                Step::BeginRound if failing.contains(&node) && rounds < ROUNDS_PER_TICK => {
                    rounds += 1;
                    let is_first = search.begin_round(now, !has_no_suggestions);
                    self.send_round(now, node, is_first, view);
                }
                Step::Confirm(relays) if confirmations < MOST_CONFIRMATIONS => {
                    confirmations += 1;
                    search.begin_confirming(now);
                    // The transfer monitor judges a direct link, so only a path with relays needs a full-size check.
                    let padding = if relays.is_empty() { Default::default() } else { full_size_padding() };
                    self.check_known_paths(now, node, view);
                    self.check(now, node, &relays, CheckPurpose::Confirm { padding });
                }
                Step::Adopt(relays) => {
                    search.on_adopted(now);
                    let check_preferred_at = now + HEARTBEAT_INTERVAL;
                    self.in_use.insert(node, Path { relays, windows: Default::default(), check_preferred_at });
                    self.changes.push(node);
                }
                Step::BeginRound | Step::Confirm(_) | Step::Wait => {}
            }
        }
    }

    /// The first round leaves the suggested relays out, because a suggested relay is often a driver's node, which any
    /// other relay should spare.
    fn send_round(&mut self, now: Time, node: NodeId, is_first: bool, view: &impl NetworkView) {
        let mut candidates: Vec<Relays> =
            self.draw_relays(node, view).into_iter().map(|relay| Relays::from_elem(relay, 1)).collect();
        candidates.push(Relays::new());
        // A relay that gets round the partition to one node is likely to do so for another.
        let proven: Vec<NodeId> = self.in_use.values().filter_map(|path| path.relays.first().copied()).collect();
        candidates.extend(self.rng.choice(proven).map(|relay| Relays::from_elem(relay, 1)));
        let suggestions = self.suggestions.get(&node).filter(|_| !is_first).into_iter().flat_map(Map::keys).copied();
        for waypoint in suggestions.chain(view.gateway_of(node)).filter(|&it| view.is_member(it) && view.answers(it)) {
            let mut relays = self.path_to(waypoint, view);
            // The waypoint's own path to the destination may lead back through the relay that is next to this node.
            candidates.extend(relays.first().map(|&first| Relays::from_elem(first, 1)));
            relays.push(waypoint);
            candidates.push(relays);
        }
        candidates.sort_unstable();
        candidates.dedup();
        let preferred = view.preferred_path(node);
        self.check_known_paths(now, node, view);
        // The preferred relay is asked too, because it may extend the path with a fallback path of its own.
        let is_checked = |relays: &Relays| relays.is_empty() && preferred.is_empty();
        for relays in candidates.into_iter().filter(|relays| !is_checked(relays) && !relays.contains(&node)) {
            self.check(now, node, &relays, CheckPurpose::Search { may_extend: true });
        }
    }

    /// Draws relays at random. Nodes on other machines come first, because a partition usually cuts off whole machines.
    /// Among those, the nodes that have lately been heard come first, because they need no dial and are known to be in reach.
    fn draw_relays(&mut self, destination: NodeId, view: &impl NetworkView) -> Vec<NodeId> {
        let spare = view.spare_relays().into_iter().filter(|node| !self.heard_at.contains_key(node));
        let mut relays: Vec<NodeId> = self.heard_at.keys().copied().chain(spare).collect();
        relays.retain(|&relay| relay != destination && self.is_link_usable(relay, view));
        self.rng.shuffle(&mut relays);
        let shares_a_machine =
            |relay: &NodeId| [self.me, destination].iter().any(|end| end.machine() == relay.machine());
        relays.sort_by_key(|relay| (shares_a_machine(relay), !self.heard_at.contains_key(relay)));
        // The last of the list gets a turn too, or a few nodes that are heard would hide the only one that can help.
        let extra = self.rng.choice(relays.get(RANDOM_RELAYS - 1..).unwrap_or_default()).copied();
        relays.truncate(RANDOM_RELAYS - 1);
        relays.extend(extra);
        relays
    }

    /// Checks the preferred path, and the fallback path if one is in use. An answer from either makes a new path needless.
    fn check_known_paths(&mut self, now: Time, node: NodeId, view: &impl NetworkView) {
        self.check(now, node, &view.preferred_path(node), CheckPurpose::Test);
        if let Some(relays) = self.relays_to(node).map(Relays::from_slice) {
            self.check(now, node, &relays, CheckPurpose::Test);
        }
    }

    fn check(&mut self, now: Time, node: NodeId, relays: &[NodeId], purpose: CheckPurpose) {
        self.originate(node, relays, Body::Check(PathCheck { sent_at: now, purpose }));
    }

    /// Another node is searching for this one, so this node's own path to it is probably broken too, whether or not
    /// anything here depends on it. The path on which the search arrived is the obvious candidate.
    fn on_searched_for(&mut self, now: Time, node: NodeId, way_back: &Relays, view: &impl NetworkView) {
        let has_working_fallback = self.in_use.contains_key(&node) && !self.searches.contains_key(&node);
        let is_usable = view.is_member(node) && way_back.len() <= MOST_RELAYS && !way_back.contains(&node);
        if has_working_fallback || !is_usable || *way_back == view.preferred_path(node) {
            return;
        }
        let search = self.searches.entry(node).or_insert_with(|| Search::new(now));
        let was_asked = search.is_asked(now);
        search.on_asked(now, way_back.clone());
        if !was_asked {
            self.check_known_paths(now, node, view);
        }
    }

    fn on_path_answered(
        &mut self,
        now: Time,
        node: NodeId,
        relays: Relays,
        purpose: &CheckPurpose,
        view: &impl NetworkView,
    ) {
        // Small checks cross a link that loses large packets, so they do not show that such a link is back.
        if relays.is_empty() && view.is_link_failing(node) {
            return;
        }
        let is_preferred = relays == view.preferred_path(node);
        let is_known = is_preferred || self.relays_to(node) == Some(&relays);
        if is_preferred && self.in_use.remove(&node).is_some() {
            self.reassembly.forget(node);
            self.changes.push(node);
        }
        let is_needed = !is_known && self.searches.get(&node).is_some_and(|search| !search.is_round_moot());
        if matches!(purpose, CheckPurpose::Search { .. }) && relays.len() > 1 && is_needed {
            self.try_shortcuts(now, node, &relays, view);
        }
        let Some(search) = self.searches.get_mut(&node) else { return };
        match purpose {
            _ if is_known => search.on_known_path_answered(),
            CheckPurpose::Search { .. } if relays.len() <= MOST_RELAYS => search.on_found(now, relays),
            CheckPurpose::Confirm { .. } => search.on_confirmed(&relays),
            CheckPurpose::Search { .. } | CheckPurpose::Test => {}
        }
    }

    /// A path that one node has extended with its own fallback path is often longer than it need be. One of its relays
    /// may reach both ends, and then answers in time to take the long path's place.
    fn try_shortcuts(&mut self, now: Time, node: NodeId, relays: &Relays, view: &impl NetworkView) {
        let spare = view.spare_relays();
        for &relay in relays {
            if (spare.contains(&relay) || self.heard_at.contains_key(&relay)) && self.is_link_usable(relay, view) {
                self.check(now, node, &[relay], CheckPurpose::Search { may_extend: false });
            }
        }
    }

    pub fn check_invariants(&self) {
        for (&node, path) in &self.in_use {
            let whole: Vec<NodeId> = [self.me].into_iter().chain(path.relays.iter().copied()).chain([node]).collect();
            assert!(is_simple_and_short(&whole), "a fallback path has a loop or is too long: {whole:?}");
            path.windows.iter().for_each(SendWindow::check_invariants);
        }
        assert!(
            self.suggestions.values().all(|suggestions| suggestions.len() <= MOST_SUGGESTIONS),
            "a node has too many suggested relays"
        );
        self.credit.check_invariants();
    }
}

/// Whether a path, with both of its ends, visits no node twice and has no more relays than are allowed.
fn is_simple_and_short(path: &[NodeId]) -> bool {
    path.len() <= MOST_RELAYS + 2 && (1..path.len()).all(|place| !path[..place].contains(&path[place]))
}
