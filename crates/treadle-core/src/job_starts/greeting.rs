//! How a node that has joined gets its vote: it must be made known to a majority. For each to greet every member would cost the
//! square of their number, so newcomers apply to one *usher*, which greets the members for many of them at once. Any node can
//! be an usher, and to have several only wastes messages.

use std::mem;
use std::time::Duration;

use super::facts::{Fact, Facts, Presence};
use super::messages::{Effect, Message};
use super::roster::Roster;
use crate::protocol::ids::NodeId;
use crate::protocol::time::Time;
use crate::protocol::timing::{ASK_VOTERS_EVERY, GREET_A_MEMBER_EVERY};
use crate::{Map, Set};

fn time_for_batch(roster: &Roster) -> Duration {
    GREET_A_MEMBER_EVERY * roster.members().len() as u32
}

#[derive(Debug)]
pub(super) struct Applicant {
    pub address: String,
    /// The usher that was asked last, and when to ask the next.
    asked: Option<(NodeId, Time)>,
    tries: usize,
    /// The latest turn of this node's for which a majority has welcomed it.
    pub admitted_turn: Option<u32>,
}

impl Applicant {
    pub fn new(address: String) -> Self {
        Self { address, asked: None, tries: 0, admitted_turn: None }
    }

    pub fn poll(
        &mut self,
        now: Time,
        facts: &mut Facts,
        roster: &mut Roster,
        must_wait: bool,
        effects: &mut Vec<Effect>,
    ) {
        let me = roster.me;
        if !roster.is_running(me) || facts.presence(me).is_some_and(|own| own.has_vote && !own.has_left) {
            return;
        }
        let turn = facts.presence(me).map_or(0, |own| own.turn + u32::from(own.has_left));
        let is_known = self.admitted_turn == Some(turn) || roster.is_majority(|node| node == me);
        let has_vote = is_known && roster.behind_at().is_none();
        let presence = Presence { node: me, turn, has_left: false, has_vote, address: self.address.clone() };
        facts.add(Fact::Node(presence.clone()));
        roster.hear_of(now, me, facts);
        if is_known {
            (self.asked, self.tries) = (None, 0);
        } else if !must_wait && self.asked.is_none_or(|(usher, until)| now >= until || !roster.is_running(usher)) {
            let ushers = roster.ushers();
            let usher = self.tries.checked_rem(ushers.len()).map_or(me, |nth| ushers[nth]);
            self.asked = Some((usher, now + ASK_VOTERS_EVERY + 4 * time_for_batch(roster)));
            self.tries += 1;
            effects.push(Effect::Send(usher, Message::Application(presence)));
        }
    }
}

#[derive(Debug, Default)]
pub(super) struct Usher {
    waiting: Map<NodeId, Presence>,
    batch: Vec<Presence>,
    batch_number: u32,
    next_batch_at: Time,
    greeted: Set<NodeId>,
    /// Says of each whether it had its vote then.
    welcomed_by: Map<NodeId, bool>,
}

impl Usher {
    pub fn on_application(&mut self, presence: Presence) {
        if !self.batch.contains(&presence) {
            self.waiting.insert(presence.node, presence);
        }
    }

    pub fn on_welcome(&mut self, from: NodeId, batch_number: u32, had_vote: bool) {
        self.welcomed_by.extend((batch_number == self.batch_number).then_some((from, had_vote)));
    }

    pub fn is_busy(&self) -> bool {
        !self.waiting.is_empty() || !self.batch.is_empty()
    }

    /// Returns those whom a majority has now welcomed.
    pub fn poll(&mut self, now: Time, roster: &Roster, must_wait: bool, effects: &mut Vec<Effect>) -> Vec<Presence> {
        let is_welcome = !self.batch.is_empty()
            && roster.is_majority_where(|node| self.welcomed_by.contains_key(&node), |node| self.welcomed_by[&node]);
        let admitted = if is_welcome { mem::take(&mut self.batch) } else { Vec::new() };
        if self.batch.is_empty() && !self.waiting.is_empty() && now >= self.next_batch_at && !must_wait {
            self.batch = mem::take(&mut self.waiting).into_values().collect();
            (self.batch_number, self.next_batch_at) = (self.batch_number + 1, now + time_for_batch(roster));
            (self.greeted, self.welcomed_by) = Default::default();
        }
        if !self.batch.is_empty() && !must_wait {
            let digest = roster.digest();
            let running = roster.running().map(|(node, _)| node).chain(self.batch.iter().map(|it| it.node));
            for node in running.filter(|&node| self.greeted.insert(node)) {
                effects.push(Effect::Send(node, Message::Greeting(self.batch_number, self.batch.clone(), digest)));
            }
        }
        admitted
    }
}
