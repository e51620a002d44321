//! Decides when this node starts work that was lost with another node, and may be what brought that node down.
//!
//! **Guarantees.** Such work starts only once this node has no last copy of what cannot be computed again, so this node's death
//! would lose nothing. It also needs leave from the `quarantine_gate`, so that no other node dies of it at the same moment.
//! Both rules only delay. The work already has its slot, its worker and its inputs, so an innocent task on a node that has
//! nothing to copy waits for one round trip, or for one trial.
//!
//! **Left to others.** Owners mark the work, and put it on as few nodes as they can (`owner/placement/quarantine.rs`).

use super::cluster::Peers;
use super::context::Context;
use super::executor::Executor;
use super::quarantine_gate::QuarantineGate;
use super::replicator::Replicator;
use crate::Map;
use crate::protocol::ids::NodeId;
use crate::protocol::member::MemberStatus;
use crate::protocol::message::{Leave, NodeToNode};
use crate::protocol::task::Quarantine;
use crate::protocol::time::Time;
use crate::protocol::timing::{QUARANTINE_AWAITS_COPIES_FOR, QUARANTINE_TURN, TICK};

#[derive(Debug, Default)]
pub(super) struct Ward {
    /// This is in use only while other nodes take this one for the keeper.
    gate: QuarantineGate,
    held: Map<Quarantine, Held>,
    trials: Map<Quarantine, Trial>,
}

#[derive(Debug)]
struct Held {
    since: Time,
    /// The keeper that has yet to answer.
    asked: Option<NodeId>,
    ask_at: Time,
    /// The keeper that first refused, and when.
    refused: Option<(NodeId, Time)>,
}

#[derive(Debug)]
struct Trial {
    keeper: NodeId,
    ends_at: Time,
    /// An actor's code goes on when its constructor has ended.
    has_actor: bool,
}

impl Ward {
    /// Call this at each tick, and when the executor has begun to hold more work.
    pub fn review(
        &mut self,
        ctx: &mut Context,
        peers: &mut Peers,
        replicator: &mut Replicator,
        executor: &mut Executor,
    ) {
        let (now, held) = (ctx.now(), executor.quarantines_held());
        self.held.retain(|quarantine, _| held.contains(quarantine));
        let has_last_copies = replicator.secure_last_copies(ctx, peers, held.iter().map(|it| it.lost).collect());
        if held.is_empty() {
            return;
        }
        let (keeper, is_holder) = (keeper_of_gate(ctx, peers), replicator.holds_irreplaceable_stripes());
        if keeper != ctx.me() {
            peers.watch(ctx, keeper);
        }
        for quarantine in held {
            let held =
                self.held.entry(quarantine).or_insert(Held { since: now, asked: None, ask_at: now, refused: None });
            let awaits_copies = has_last_copies && now - held.since < QUARANTINE_AWAITS_COPIES_FOR;
            if awaits_copies || held.asked == Some(keeper) || now < held.ask_at {
                continue;
            }
            held.asked = Some(keeper);
            // A new keeper knows nothing of the trial, and the old one may have died of it.
            let is_overdue = held.refused.is_some_and(|(by, at)| by != keeper || now - at >= QUARANTINE_TURN);
            if keeper == ctx.me() {
                let leave = if is_holder {
                    self.gate.ask_as_holder(now, keeper, quarantine)
                } else {
                    self.gate.ask(now, keeper, quarantine, is_overdue)
                };
                self.on_answer(ctx, executor, keeper, quarantine, leave);
            } else if is_holder {
                ctx.send_to_node(keeper, NodeToNode::AskGateAsHolder(quarantine));
            } else {
                ctx.send_to_node(keeper, NodeToNode::AskGate { quarantine, is_overdue });
            }
        }
    }

    pub fn on_answer(
        &mut self,
        ctx: &Context,
        executor: &mut Executor,
        keeper: NodeId,
        quarantine: Quarantine,
        leave: Leave,
    ) {
        let now = ctx.now();
        let asked = self.held.get_mut(&quarantine).filter(|held| held.asked == Some(keeper));
        let mut has_actor = false;
        match (asked, leave) {
            (None, _) => {}
            (Some(held), Leave::Refused) => {
                (held.asked, held.ask_at) = (None, now + TICK / 2);
                held.refused.get_or_insert((keeper, now));
            }
            (Some(_), Leave::OnTrial(_) | Leave::Granted) => {
                self.held.remove(&quarantine);
                has_actor = executor.release_from_quarantine(quarantine);
            }
        }
        // Other nodes wait for the end of a trial even if its work has left meanwhile.
        has_actor |= self.trials.get(&quarantine).is_some_and(|trial| trial.has_actor);
        if let Leave::OnTrial(length) = leave {
            self.trials.insert(quarantine, Trial { keeper, ends_at: now + length, has_actor });
        } else if let Some(trial) = self.trials.get_mut(&quarantine) {
            trial.has_actor = has_actor;
        }
    }

    /// Call this at each tick.
    pub fn end_trials(&mut self, ctx: &mut Context, executor: &Executor) {
        let now = ctx.now();
        let is_running = |quarantine| executor.task_templates().any(|it| it.strategy.quarantine() == Some(quarantine));
        for (quarantine, trial) in
            self.trials.extract_if(|&it, trial| now >= trial.ends_at || !(trial.has_actor || is_running(it)))
        {
            if trial.keeper == ctx.me() {
                self.gate.on_survived(trial.keeper, quarantine);
            } else {
                ctx.send_to_node(trial.keeper, NodeToNode::TrialSurvived(quarantine));
            }
        }
    }

    pub fn has_trials(&self) -> bool {
        !self.trials.is_empty()
    }

    pub fn gate(&mut self) -> &mut QuarantineGate {
        &mut self.gate
    }
}

/// Nodes that disagree about the keeper only have one more trial between them.
fn keeper_of_gate(ctx: &Context, peers: &Peers) -> NodeId {
    let alive = peers.membership().member_states().filter(|it| it.status == MemberStatus::Alive);
    let answering = alive.map(|it| &it.member).filter(|it| it.id == ctx.me() || peers.is_healthy(ctx, it.id));
    answering.min_by_key(|it| it.rank_as_gatekeeper()).map_or(ctx.me(), |it| it.id)
}
