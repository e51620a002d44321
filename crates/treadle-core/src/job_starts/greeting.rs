//! How a node that has joined gets its vote: it makes itself known to a majority.

use super::facts::{Fact, Facts, Presence};
use super::messages::{Effect, Message};
use super::roster::Roster;
use crate::Set;
use crate::protocol::ids::NodeId;

/// To greet every member costs the square of their number. So in a larger cluster than this, which has had no id, retries or stop
/// to protect, a node goes by gossip.
const ALWAYS_GREET_UP_TO: usize = 16;

#[derive(Debug)]
pub(super) struct Greeting {
    pub address: String,
    greeted: Set<NodeId>,
    pub welcomed_by: Set<NodeId>,
}

impl Greeting {
    pub fn new(address: String) -> Self {
        Self { address, greeted: Set::default(), welcomed_by: Set::default() }
    }

    pub fn poll(&mut self, facts: &mut Facts, roster: &mut Roster, effects: &mut Vec<Effect>) {
        let me = roster.me;
        if !roster.is_running(me) || facts.presence(me).is_some_and(|own| own.has_vote && !own.has_left) {
            return;
        }
        let turn = facts.presence(me).map_or(0, |own| own.turn + u32::from(own.has_left));
        let must_greet = roster.members().len() <= ALWAYS_GREET_UP_TO || facts.has_jobs();
        let is_known = !must_greet || roster.is_majority(|node| node == me || self.welcomed_by.contains(&node));
        let has_vote = is_known && roster.behind_at().is_none();
        facts.add(Fact::Node(Presence { node: me, turn, has_left: false, has_vote, address: self.address.clone() }));
        roster.hear_of(me, facts);
        if has_vote {
            (self.greeted, self.welcomed_by) = Default::default();
        } else if must_greet {
            let strangers = roster.running().filter(|&(node, _)| node != me && self.greeted.insert(node));
            effects.extend(strangers.map(|(node, _)| Effect::Send(node, Message::Greeting(facts.presence_of(me)))));
        }
    }
}
