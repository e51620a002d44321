//! Choosing whom to ask for a piece, and when to stop waiting for them. The rule is that a source is waited for while it
//! is healthy, and the next one is tried as soon as it is not. A slow holder is asked last. Nothing else in `reading`
//! asks who is answering.

use std::collections::VecDeque;

use super::pull_manager::Source;
use super::request::PullRequest;
use crate::node::Node;
use crate::protocol::ids::{Endpoint, NodeId, OwnerId};
use crate::protocol::member::Health;
use crate::protocol::timing::{HARMLESS_PAUSE, LAST_HOLDER_WAIT};

impl Node {
    /// Takes the best holder that is worth asking off the request's list.
    pub(super) fn next_holder(&self, request: &mut PullRequest) -> Option<Source> {
        if let [first, rest @ ..] = &request.holders[..]
            && self.has_better_holder(*first, rest)
        {
            request.holders.rotate_left(1);
        }
        while !request.holders.is_empty() {
            let node = request.holders.remove(0);
            if node == self.me.id {
                continue;
            }
            if self.is_worth_waiting_for(node.into()) && !self.is_futile_to_ask(node, request) {
                return Some(Source::Holder(node));
            }
            if self.health(node.into()) == Health::Suspect {
                request.has_suspect_holder = true;
                request.note_failure(self.last_known_good(node.into()));
            }
        }
        None
    }

    /// Whether `node` is slow, and one of the `others` is in good order.
    fn has_better_holder(&self, node: NodeId, others: &[NodeId]) -> bool {
        let is_good = |&other: &NodeId| {
            other != self.me.id && !self.is_slow_peer(other) && self.is_worth_waiting_for(other.into())
        };
        node != self.me.id && self.is_slow_peer(node) && others.iter().any(is_good)
    }

    /// Whether these requests, which wait for a slow holder, should turn to their other holders.
    pub(super) fn should_hedge_pull(&self, source: Source, requests: &VecDeque<PullRequest>) -> bool {
        matches!(source, Source::Holder(node) if requests.iter().all(|it| !it.is_hedged && self.has_better_holder(node, &it.holders)))
    }

    pub(super) fn owner_as_source(&self, request: &PullRequest) -> Option<Source> {
        let owner = request.attempt_id.record.owner;
        self.may_ask_owner(owner, request).then_some(Source::Owner(owner))
    }

    /// The owner's node, if a partition seems to part this node from every holder and not from that node.
    pub(super) fn proxy_as_source(&self, request: &PullRequest) -> Option<Source> {
        let holders = || request.holders.iter().copied().filter(|&node| node != self.me.id);
        let is_out_of_reach = |node: NodeId| match self.health(node.into()) {
            // A node that has lost most others is not waiting for a slow one, and need not time each afresh.
            Health::Healthy => self.liveness.is_cut_off() && self.liveness.is_futile_to_try(node.into()),
            Health::Suspect if self.liveness.is_cut_off() => true,
            // Holders that are merely slow must not turn a job's reads onto its driver's node.
            Health::Suspect => self.liveness.silence(self.now, node.into()) >= HARMLESS_PAUSE,
            Health::GivenUp | Health::Dead => true,
        };
        if request.is_proxied
            || !holders().all(is_out_of_reach)
            || holders().all(|node| self.transport.is_dead(node.into()))
        {
            return None;
        }
        let proxy = self.proxy_for(request);
        let can_help = proxy != self.me.id
            && self.health(proxy.into()) == Health::Healthy
            && self.health(self.responsible_for(request.attempt_id).into()) == Health::Healthy;
        can_help.then_some(Source::Proxy(proxy))
    }

    /// Whether these requests should stop waiting for their source. The disk fails its own reads when they stall.
    pub(super) fn is_hopeless(&self, source: Source, requests: &VecDeque<PullRequest>) -> bool {
        match source {
            Source::Disk => false,
            Source::Holder(node) => {
                !self.is_worth_waiting_for(node.into()) && !self.is_last_hope_on_a_bad_link(node, requests)
            }
            Source::Owner(owner) => {
                !self.is_worth_waiting_for(owner.into()) && !requests.iter().all(|it| self.may_ask_owner(owner, it))
            }
            // Once a driver has moved, its old node may be waiting for us in turn.
            Source::Proxy(node) => {
                !self.is_worth_waiting_for(node.into()) || requests.iter().any(|it| self.proxy_for(it) != node)
            }
        }
    }

    fn is_worth_waiting_for(&self, endpoint: Endpoint) -> bool {
        self.transfers.health(self.node_of(endpoint)) == Health::Healthy && self.answers(endpoint)
    }

    fn answers(&self, endpoint: Endpoint) -> bool {
        !self.transport.is_dead(endpoint) && self.liveness.is_worth_waiting_for(self.now, endpoint)
    }

    /// On a congested link the reply may still be coming. With nobody else to ask, asking again would only add to the load.
    fn is_last_hope_on_a_bad_link(&self, node: NodeId, requests: &VecDeque<PullRequest>) -> bool {
        self.answers(node.into())
            && self.now - self.last_known_good(node.into()) < LAST_HOLDER_WAIT
            && requests.iter().all(|request| request.holders.iter().all(|&other| other == self.me.id))
    }

    /// Whether it would be one more node to dial, for a miss that costs nothing, when nearly all others are silent.
    fn is_futile_to_ask(&self, node: NodeId, request: &PullRequest) -> bool {
        let is_suspect = |other: &NodeId| self.health((*other).into()) == Health::Suspect;
        node.machine() != self.me.id.machine()
            && self.liveness.is_futile_to_try(node.into())
            && (request.has_suspect_holder || request.holders.iter().any(is_suspect))
    }

    /// A task that misses is tried on another node. A get can only try again, and would read all its other pieces anew.
    fn may_ask_owner(&self, owner: OwnerId, request: &PullRequest) -> bool {
        let health = self.health(owner.into());
        health == Health::Healthy || (health == Health::Suspect && request.is_only_for_a_get())
    }

    fn proxy_for(&self, request: &PullRequest) -> NodeId {
        self.membership.node_of(self.responsible_for(request.attempt_id))
    }
}

impl Source {
    pub(super) fn endpoint(self) -> Option<Endpoint> {
        match self {
            Self::Disk => None,
            Self::Holder(node) | Self::Proxy(node) => Some(node.into()),
            Self::Owner(owner) => Some(owner.into()),
        }
    }
}
