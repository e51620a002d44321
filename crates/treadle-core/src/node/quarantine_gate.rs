//! Decides, for the whole cluster, which nodes may start the work that was lost with other nodes. See `quarantine`.
//!
//! The first node to ask for a lost node's work has its *trial*, and all others may follow once it has survived that. Each lost
//! node has a trial of its own, so a wave waits no longer than one loss. Work that has been lost twice, or whose trial has
//! failed, takes *turns* instead, of which the cluster has one at a time. Nothing here matters for longer than a few seconds.

use crate::protocol::ids::NodeId;
use crate::protocol::message::Leave;
use crate::protocol::task::Quarantine;
use crate::protocol::time::Time;
use crate::protocol::timing::{QUARANTINE_TRIAL, QUARANTINE_TURN, REMEMBER_LOST_NODES_FOR};
use crate::{Map, Set};

#[derive(Debug, Default)]
pub(super) struct QuarantineGate {
    /// By the node that was lost.
    trials: Map<NodeId, Trial>,
    turn: Option<Turn>,
}

#[derive(Debug)]
struct Trial {
    node: NodeId,
    began_at: Time,
    is_survived: bool,
}

#[derive(Debug)]
struct Turn {
    node: NodeId,
    ends_at: Time,
    unsurvived: Set<Quarantine>,
}

impl QuarantineGate {
    pub fn ask(&mut self, now: Time, node: NodeId, quarantine: Quarantine, is_overdue: bool) -> Leave {
        self.trials.retain(|_, trial| now - trial.began_at < REMEMBER_LOST_NODES_FOR);
        match self.trials.get(&quarantine.lost) {
            _ if quarantine.is_repeat => self.take_turn(now, node, quarantine),
            Some(trial) if trial.is_survived => Leave::Granted,
            Some(trial) if trial.node == node => Leave::Granted,
            _ if is_overdue => self.take_turn(now, node, quarantine),
            Some(_) => Leave::Refused,
            None => {
                self.trials.insert(quarantine.lost, Trial { node, began_at: now, is_survived: false });
                Leave::OnTrial(QUARANTINE_TRIAL)
            }
        }
    }

    fn take_turn(&mut self, now: Time, node: NodeId, quarantine: Quarantine) -> Leave {
        self.turn.take_if(|turn| now >= turn.ends_at || turn.unsurvived.is_empty());
        let turn = self.turn.get_or_insert_with(|| Turn { node, ends_at: now, unsurvived: Set::default() });
        if turn.node != node {
            return Leave::Refused;
        }
        turn.ends_at = now + QUARANTINE_TURN;
        turn.unsurvived.insert(quarantine);
        Leave::OnTrial(QUARANTINE_TURN)
    }

    pub fn on_survived(&mut self, node: NodeId, quarantine: Quarantine) {
        if let Some(trial) = self.trials.get_mut(&quarantine.lost).filter(|it| it.node == node && !quarantine.is_repeat)
        {
            trial.is_survived = true;
        }
        if let Some(turn) = self.turn.as_mut().filter(|it| it.node == node) {
            turn.unsurvived.remove(&quarantine);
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
