//! Chooses which source to ask for a piece, and decides when to stop waiting for a source.
//!
//! The rule is that a source is waited for while it is healthy, and that the next source is tried as soon as it is not.
//! A slow holder is asked last. These functions keep no state of their own.

use std::collections::VecDeque;
use std::time::Duration;

use super::gather::Purpose;
use super::pull_queues::{STEP_BYTES, Source};
use super::request::{CacheUse, PullRequest};
use crate::node::cluster::Peers;
use crate::node::context::Context;
use crate::protocol::ids::{Endpoint, NodeId, OwnerId};
use crate::protocol::member::Health;
use crate::protocol::timing::{ASK_MAKERS_AFTER, LAST_HOLDER_WAIT};

/// Removes the best holder that is worth asking from the request's list, together with the holders before it. Each
/// of those is given to `on_passed_over`.
pub(super) fn next_holder(
    ctx: &Context,
    peers: &Peers,
    request: &mut PullRequest,
    mut on_passed_over: impl FnMut(NodeId),
) -> Option<Source> {
    if let [first, rest @ ..] = &request.holders[..]
        && has_better_holder(ctx, peers, *first, rest)
    {
        request.holders.rotate_left(1);
    }
    while !request.holders.is_empty() {
        let node = request.holders.remove(0);
        if node == ctx.me() {
            continue;
        }
        if is_worth_waiting_for(ctx, peers, node.into()) && !is_futile_to_ask(ctx, peers, node, request) {
            return Some(Source::Holder(node));
        }
        on_passed_over(node);
        if peers.health(ctx, node) == Health::Suspect {
            request.has_suspect_holder = true;
            request.note_failure(peers.last_known_good(ctx, node));
        }
    }
    None
}

pub(super) fn owner(ctx: &Context, peers: &Peers, request: &PullRequest) -> Option<Source> {
    let owner = request.attempt_id.record.owner;
    may_ask_owner(ctx, peers, owner, request).then_some(Source::Owner(owner))
}

/// Returns whether requests that wait for a slow holder should turn to their other holders.
pub(super) fn should_hedge(
    ctx: &Context,
    peers: &Peers,
    source: Source,
    requests: &VecDeque<PullRequest>,
    waited: Duration,
) -> bool {
    let Source::Holder(node) = source else { return false };
    let is_overdue = |it: &PullRequest| {
        it.is_of_stage
            && it.expected_bytes <= STEP_BYTES
            && waited >= ASK_MAKERS_AFTER
            && has_good_holder(ctx, peers, &it.holders)
    };
    requests.iter().all(|it| !it.is_hedged && (is_overdue(it) || has_better_holder(ctx, peers, node, &it.holders)))
}

/// Returns whether requests should stop waiting for their source. The disk is never given up on here, because the store
/// fails a load that stalls.
pub(super) fn should_give_up(ctx: &Context, peers: &Peers, source: Source, requests: &VecDeque<PullRequest>) -> bool {
    match source {
        Source::Disk => false,
        Source::Holder(node) => {
            !is_worth_waiting_for(ctx, peers, node.into()) && !is_last_holder_on_a_bad_link(ctx, peers, node, requests)
        }
        Source::Owner(owner) => {
            !is_worth_waiting_for(ctx, peers, owner.into())
                && !requests.iter().all(|it| may_ask_owner(ctx, peers, owner, it))
        }
    }
}

/// Returns whether `node` is slow, and one of the `others` is neither slow nor unhealthy.
fn has_better_holder(ctx: &Context, peers: &Peers, node: NodeId, others: &[NodeId]) -> bool {
    node != ctx.me() && peers.is_slow(ctx, node) && has_good_holder(ctx, peers, others)
}

fn has_good_holder(ctx: &Context, peers: &Peers, holders: &[NodeId]) -> bool {
    let is_good = |&other: &NodeId| {
        other != ctx.me() && !peers.is_slow(ctx, other) && is_worth_waiting_for(ctx, peers, other.into())
    };
    holders.iter().any(is_good)
}

fn is_worth_waiting_for(ctx: &Context, peers: &Peers, source: Endpoint) -> bool {
    peers.health_of_transfers(peers.node_of(source)) == Health::Healthy && answers_probes(ctx, peers, source)
}

fn answers_probes(ctx: &Context, peers: &Peers, source: Endpoint) -> bool {
    !ctx.is_dead(source) && peers.detector().is_worth_waiting_for(ctx.now(), source)
}

/// On a congested link the reply may still be coming. With no other holder to ask, asking again would only add to the
/// load.
fn is_last_holder_on_a_bad_link(ctx: &Context, peers: &Peers, node: NodeId, requests: &VecDeque<PullRequest>) -> bool {
    answers_probes(ctx, peers, node.into())
        && ctx.now() - peers.last_known_good(ctx, node) < LAST_HOLDER_WAIT
        && requests.iter().all(|request| request.holders.iter().all(|&other| other == ctx.me()))
}

/// Returns whether this node is isolated, and asking `node` would dial one more node only to avoid a miss that costs
/// nothing. A miss costs nothing while some holder is only suspect.
fn is_futile_to_ask(ctx: &Context, peers: &Peers, node: NodeId, request: &PullRequest) -> bool {
    !ctx.is_on_this_machine(node)
        && peers.detector().is_futile_to_try(node.into())
        && (request.has_suspect_holder
            || request.holders.iter().any(|&other| peers.health(ctx, other) == Health::Suspect))
}

/// A suspect owner is asked only on behalf of a `get`. A task that misses is tried on another node, but a `get` can
/// only try again here, and would then read all its other pieces again.
fn may_ask_owner(ctx: &Context, peers: &Peers, owner: OwnerId, request: &PullRequest) -> bool {
    let is_only_for_a_get =
        request.caching == CacheUse::Private && matches!(request.target.purpose(), Purpose::Get(..));
    let health = peers.health(ctx, owner);
    health == Health::Healthy || (health == Health::Suspect && is_only_for_a_get)
}
