//! Decides, for the whole cluster, which nodes may start the work that was lost with other nodes. See `quarantine`.
//!
//! The first node to ask for a lost node's work has its *trial*, and all others may follow once it has survived that. Each lost
//! node has a trial of its own, so a wave waits no longer than one loss. Work that has been lost twice, or whose trial has
//! failed, takes *turns* instead, of which the cluster has one at a time. Nothing here matters for long.
//!
//! Work may strike after its trial. So a node that holds what cannot be computed again always takes a turn, since two such nodes
//! could have both copies. After a wave, a third as many of them as were lost may do so at once.

use crate::protocol::ids::NodeId;
use crate::protocol::message::Leave;
use crate::protocol::task::Quarantine;
use crate::protocol::time::Time;
use crate::protocol::timing::{QUARANTINE_TRIAL, QUARANTINE_TURN, REMEMBER_LOST_NODES_FOR};
use crate::{Map, Set};

const LOSSES_FOR_EACH_TURN: usize = 3;

#[derive(Debug, Default)]
pub(super) struct QuarantineGate {
    /// By the node that was lost.
    trials: Map<NodeId, Trial>,
    losses: Map<NodeId, Loss>,
    /// By the node whose turn it is.
    turns: Map<NodeId, Turn>,
}

#[derive(Debug)]
struct Loss {
    heard_at: Time,
    /// These have outlived a turn with its work.
    survivors: Set<NodeId>,
}

#[derive(Debug)]
struct Trial {
    node: NodeId,
    began_at: Time,
    is_survived: bool,
}

#[derive(Debug)]
struct Turn {
    ends_at: Time,
    unsurvived: Set<Quarantine>,
}

impl QuarantineGate {
    pub fn ask(&mut self, now: Time, node: NodeId, quarantine: Quarantine, is_overdue: bool) -> Leave {
        self.trials.retain(|_, trial| now - trial.began_at < REMEMBER_LOST_NODES_FOR);
        match self.trials.get(&quarantine.lost) {
            _ if quarantine.is_repeat => self.take_turn(now, node, quarantine, 1),
            Some(trial) if trial.is_survived => Leave::Granted,
            Some(trial) if trial.node == node => Leave::Granted,
            _ if is_overdue => self.take_turn(now, node, quarantine, 1),
            Some(_) => Leave::Refused,
            None => {
                self.trials.insert(quarantine.lost, Trial { node, began_at: now, is_survived: false });
                Leave::OnTrial(QUARANTINE_TRIAL)
            }
        }
    }

    /// Answers a node that holds what cannot be computed again.
    pub fn ask_as_holder(&mut self, now: Time, node: NodeId, quarantine: Quarantine) -> Leave {
        if quarantine.is_repeat {
            return self.take_turn(now, node, quarantine, 1);
        }
        self.losses.retain(|_, loss| now - loss.heard_at < REMEMBER_LOST_NODES_FOR);
        let loss = self.losses.entry(quarantine.lost).or_insert(Loss { heard_at: now, survivors: Set::default() });
        if loss.survivors.contains(&node) {
            return Leave::Granted;
        }
        let heard_at = loss.heard_at;
        let is_of_the_wave = |it: &&Loss| it.heard_at.max(heard_at) - it.heard_at.min(heard_at) < QUARANTINE_TURN;
        let wave = self.losses.values().filter(is_of_the_wave).count();
        self.take_turn(now, node, quarantine, wave.div_ceil(LOSSES_FOR_EACH_TURN))
    }

    fn take_turn(&mut self, now: Time, node: NodeId, quarantine: Quarantine, most_at_once: usize) -> Leave {
        self.turns.retain(|_, turn| now < turn.ends_at && !turn.unsurvived.is_empty());
        if !self.turns.contains_key(&node) && self.turns.len() >= most_at_once {
            return Leave::Refused;
        }
        let turn = self.turns.entry(node).or_insert_with(|| Turn { ends_at: now, unsurvived: Set::default() });
        turn.ends_at = now + QUARANTINE_TURN;
        turn.unsurvived.insert(quarantine);
        Leave::OnTrial(QUARANTINE_TURN)
    }

    pub fn on_survived(&mut self, node: NodeId, quarantine: Quarantine) {
        if let Some(trial) = self.trials.get_mut(&quarantine.lost).filter(|it| it.node == node && !quarantine.is_repeat)
        {
            trial.is_survived = true;
        }
        if let Some(turn) = self.turns.get_mut(&node) {
            turn.unsurvived.remove(&quarantine);
        }
        if let Some(loss) = self.losses.get_mut(&quarantine.lost) {
            loss.survivors.insert(node);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::node::testing::node;

    fn lost_with(lost: u32, is_repeat: bool) -> Quarantine {
        Quarantine { lost: node(lost), is_repeat }
    }

    #[test]
    fn each_lost_node_has_one_trial_which_opens_the_gate_to_all() {
        let (mut gate, [first, second]) = (QuarantineGate::default(), [8, 9].map(|it| lost_with(it, false)));
        assert_eq!(gate.ask(Time(0), node(1), first, false), Leave::OnTrial(QUARANTINE_TRIAL));
        assert_eq!(gate.ask(Time(0), node(2), first, false), Leave::Refused);
        assert_eq!(gate.ask(Time(0), node(2), second, false), Leave::OnTrial(QUARANTINE_TRIAL));
        gate.on_survived(node(1), first);
        assert_eq!([first, second].map(|it| gate.ask(Time(0), node(3), it, false)), [Leave::Granted, Leave::Refused]);
    }

    #[test]
    fn holders_of_what_cannot_be_computed_again_take_turns_and_more_at_once_after_a_wave() {
        let (mut gate, work) = (QuarantineGate::default(), lost_with(8, false));
        let mut ask = |at, lost| gate.ask_as_holder(Time(0), node(at), lost_with(lost, false));
        let on_trial = Leave::OnTrial(QUARANTINE_TURN);
        assert_eq!([ask(1, 8), ask(2, 8)], [on_trial, Leave::Refused]);
        assert_eq!([ask(2, 9), ask(2, 10), ask(2, 11)], [Leave::Refused, Leave::Refused, on_trial]);
        gate.on_survived(node(1), work);
        assert_eq!([1, 3].map(|at| gate.ask_as_holder(Time(0), node(at), work)), [Leave::Granted, on_trial]);
    }

    #[test]
    fn work_that_was_lost_twice_or_whose_trial_has_failed_reaches_one_node_at_a_time() {
        let (mut gate, failed, repeated) = (QuarantineGate::default(), lost_with(8, false), lost_with(1, true));
        gate.ask(Time(0), node(1), failed, false);
        assert_eq!(gate.ask(Time(0), node(2), repeated, false), Leave::OnTrial(QUARANTINE_TURN));
        assert_eq!(gate.ask(Time(0), node(3), failed, true), Leave::Refused);
        let later = Time(0) + QUARANTINE_TURN;
        assert_eq!(gate.ask(later, node(3), failed, true), Leave::OnTrial(QUARANTINE_TURN));
        assert_eq!(gate.ask(later, node(4), failed, true), Leave::Refused);
        gate.on_survived(node(3), failed);
        assert_eq!(gate.ask(later, node(4), failed, true), Leave::OnTrial(QUARANTINE_TURN));
    }
}
