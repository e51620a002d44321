//! The calls of this node's processes. Each is sent to the leader that gossip names, and again to each later leader, until it is
//! answered or its time is up.

use std::collections::{BTreeMap, VecDeque};

use crate::Set;
use crate::node::cluster::Peers;
use crate::node::context::Context;
use crate::protocol::ids::{NodeId, OperationId, OwnerId};
use crate::protocol::member::MemberStatus;
use crate::protocol::message::{Message, NodeToNode};
use crate::protocol::registry::{
    Notice, NumberedCall, Phase, RegistryAnswer, RegistryCall, RegistryError, RegistryId, RegistryMessage,
    RegistryReply, is_majority,
};
use crate::protocol::time::Time;
use crate::protocol::timing::{REGISTRY_ANSWERS_WITHIN, SUSPECT_AFTER};

/// Who is given the answer to a call.
#[derive(Clone, Debug)]
pub enum Caller {
    Process(OwnerId, OperationId),
    Shell(u64),
    /// The answer is applied to these published versions.
    Publications(Vec<crate::protocol::publishing::Review>),
}

#[derive(Debug, Default)]
pub(super) struct Calls {
    open: BTreeMap<u64, Call>,
    answers: VecDeque<(Caller, RegistryAnswer)>,
    /// When a node may next be asked to found the registry.
    may_ask_founder_at: Time,
}

#[derive(Debug)]
struct Call {
    caller: Caller,
    call: RegistryCall,
    /// This is by the clock that includes pauses, as the caller's own deadline is.
    deadline: Time,
    /// The registry and the term to whose leader the call was last sent.
    sent_in: Option<(RegistryId, u64)>,
    sent_to: Set<NodeId>,
    is_refused: bool,
    /// How many of its transmissions may have entered a log, and the history that they were sent to.
    in_doubt: Option<(usize, RegistryId)>,
}

/// Returns the one registry that may answer.
pub(super) fn open_registry(peers: &Peers) -> Result<&Notice, RegistryError> {
    let mut open = peers.membership().registries().filter(|it| it.phase == Phase::Open);
    let first = open.next().ok_or(RegistryError::Unavailable)?;
    if open.next().is_none() { Ok(first) } else { Err(RegistryError::Split) }
}

/// Whether enough nodes are listed as running for a registry to answer, or to be founded if none is open.
fn has_majority(peers: &Peers) -> bool {
    let (membership, is_running) = (peers.membership(), |node| peers.status(node).is_running());
    match membership.registries().find(|it| it.phase == Phase::Open) {
        Some(notice) => is_majority(&notice.voters, is_running),
        None => {
            let members = membership.member_states().filter(|it| it.status != MemberStatus::Dead);
            is_majority(&Vec::from_iter(members.map(|it| it.member.id)), is_running)
        }
    }
}

fn probe(peers: &Peers) -> RegistryAnswer {
    match open_registry(peers) {
        Err(RegistryError::Split) => Err(RegistryError::Split),
        _ if has_majority(peers) => Ok(RegistryReply::Entries(Vec::new())),
        _ => Err(RegistryError::Unavailable),
    }
}

impl Calls {
    pub fn is_empty(&self) -> bool {
        self.open.is_empty()
    }

    pub fn add(&mut self, ctx: &mut Context, caller: Caller, call: RegistryCall) {
        if call.is_too_large() {
            return self.answers.push_back((caller, Err(RegistryError::TooLarge)));
        }
        let deadline = ctx.real_now() + REGISTRY_ANSWERS_WITHIN;
        self.open.insert(
            ctx.new_id(),
            Call { caller, call, deadline, sent_in: None, sent_to: Set::default(), is_refused: false, in_doubt: None },
        );
    }

    pub fn answer(&mut self, number: u64, answer: RegistryAnswer) {
        self.answers.extend(self.open.remove(&number).map(|call| (call.caller, answer)));
    }

    pub fn next_answer(&mut self) -> Option<(Caller, RegistryAnswer)> {
        self.answers.pop_front()
    }

    pub fn on_refused(&mut self, number: u64) {
        if let Some(call) = self.open.get_mut(&number) {
            call.is_refused = true;
            call.in_doubt = call.in_doubt.filter(|&(count, _)| count > 1).map(|(count, history)| (count - 1, history));
        }
    }

    pub fn tick(&mut self, ctx: &mut Context, peers: &Peers) {
        let now = ctx.real_now();
        for (number, call) in self.open.extract_if(.., |_, call| now >= call.deadline) {
            // A write that has failed should not wait in a channel, to take effect when a long partition heals.
            let is_this_call = |message: &Message| {
                let Message::NodeToNode(NodeToNode::Registry(message)) = message else { return false };
                matches!(&**message, RegistryMessage::Call(_, sent) if sent.number == number)
            };
            call.sent_to.iter().for_each(|&leader| ctx.transport.withdraw(leader.into(), is_this_call));
            let cause = open_registry(peers).err().unwrap_or(RegistryError::Unavailable);
            self.answers.push_back((call.caller, Err(call.in_doubt.map_or(cause, |_| call.call.unanswered()))));
        }
        self.open.values_mut().filter(|it| it.is_refused).for_each(|it| (it.sent_in, it.is_refused) = (None, false));
    }

    /// Returns what must be sent now. The receiver may be this node.
    pub fn dispatch(&mut self, ctx: &Context, peers: &mut Peers) -> Vec<(NodeId, RegistryMessage)> {
        let probes = self.open.extract_if(.., |_, it| it.call == RegistryCall::Probe);
        self.answers.extend(probes.map(|(_, it)| (it.caller, probe(peers))));
        let Some(&settled_below) = self.open.keys().next() else { return Vec::new() };
        let Ok(&Notice { id, history, term, leader, .. }) = open_registry(peers) else {
            return Vec::from_iter(self.founder_to_ask(ctx, peers).map(|it| (it, RegistryMessage::Found)));
        };
        // A registry with another history cannot tell whether it has seen the write before.
        let is_stranded = |call: &Call| call.call.is_write() && call.in_doubt.is_some_and(|(_, it)| it != history);
        let stranded = self.open.extract_if(.., |_, call| is_stranded(call));
        self.answers.extend(stranded.map(|(_, call)| (call.caller, Err(RegistryError::OutcomeUnknown))));
        if leader != ctx.me() {
            if !peers.is_addressable(ctx, leader) {
                return Vec::new();
            }
            peers.watch(ctx, leader);
        }
        let unsent =
            self.open.iter_mut().filter(|(_, it)| it.sent_in != Some((id, term)) && peers.is_healthy(ctx, leader));
        Vec::from_iter(unsent.map(|(&number, call)| {
            call.sent_in = Some((id, term));
            call.sent_to.insert(leader);
            call.in_doubt = Some((call.in_doubt.map_or(1, |(count, _)| count + 1), history));
            (leader, RegistryMessage::Call(id, NumberedCall { number, settled_below, call: call.call.clone() }))
        }))
    }

    /// Every node asks the same one if it can. That only saves work, since it is safe for several to found a registry at once.
    fn founder_to_ask(&mut self, ctx: &Context, peers: &mut Peers) -> Option<NodeId> {
        if peers.membership().registries().next().is_some() || ctx.now() < self.may_ask_founder_at {
            return None;
        }
        self.may_ask_founder_at = ctx.now() + SUSPECT_AFTER / 2;
        let alive = peers.membership().member_states().filter(|it| it.status == MemberStatus::Alive);
        let founder = alive.map(|it| it.member.id).filter(|&it| peers.is_healthy(ctx, it)).min().unwrap_or(ctx.me());
        peers.watch(ctx, founder);
        Some(founder)
    }
}
