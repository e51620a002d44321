//! One node's part in one Raft group. Elections, replication and joint consensus are all raft-rs's.

use std::fmt;

use protobuf::Message as _;
use raft::eraftpb::{
    ConfChangeSingle, ConfChangeTransition, ConfChangeType, ConfChangeV2, Entry, EntryType, Message, MessageType,
};
use raft::{Config, INVALID_ID, RawNode, SnapshotStatus, StateRole};

use super::log::{Log, node_id, raft_id};
use super::table::{Command, Table};
use crate::node::cluster::Peers;
use crate::node::context::Context;
use crate::protocol::ids::NodeId;
use crate::protocol::message::NodeToNode;
use crate::protocol::registry::{Notice, RegistryAnswer, RegistryId, RegistryMessage, Remains, is_majority};
use crate::protocol::time::Time;
use crate::protocol::timing::{HEARTBEAT_INTERVAL, REGISTRY_ELECTS_WITHIN, SUSPECT_AFTER, TICK};
use crate::protocol::wire::Blob;

const HEARTBEAT_TICKS: usize = (HEARTBEAT_INTERVAL.as_millis() / TICK.as_millis()) as usize;
/// A follower stands for election after between one and two times this silence.
const ELECTION_TICKS: usize = (SUSPECT_AFTER.as_millis() / TICK.as_millis()) as usize;

pub(super) struct Replica {
    id: RegistryId,
    raw: RawNode<Log>,
    election_ticks: usize,
    /// This is seeded by the node's id, so no two voters draw the same timeouts.
    rng: fastrand::Rng,
    /// How many ticks ago the leader was found dead, until there is another.
    leaderless_ticks: Option<usize>,
    /// When this node last knew of a leader.
    led_at: Time,
}

impl fmt::Debug for Replica {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        (self.id, self.raw.raft.state, self.raw.raft.term, &self.log().configuration).fmt(formatter)
    }
}

fn nodes(ids: &[u64]) -> Vec<NodeId> {
    let mut nodes = Vec::from_iter(ids.iter().copied().map(node_id));
    nodes.sort();
    nodes
}

/// A new leader's first entry has no command.
fn command_of(entry: &Entry) -> Option<Command> {
    let has_command = entry.entry_type == EntryType::EntryNormal && !entry.data.is_empty();
    has_command.then(|| postcard::from_bytes(&entry.data).expect("a leader has encoded the command"))
}

/// These methods drive Raft.
impl Replica {
    pub fn new(ctx: &Context, id: RegistryId, log: Log) -> Self {
        let config = Config {
            id: raft_id(ctx.me()),
            election_tick: ELECTION_TICKS,
            heartbeat_tick: HEARTBEAT_TICKS,
            applied: log.applied,
            max_size_per_msg: 256 << 10,
            check_quorum: true,
            pre_vote: true,
            ..Config::default()
        };
        let mut raw =
            RawNode::new(&config, log, &slog::Logger::root(slog::Discard, slog::o!())).expect("the settings are valid");
        if raw.raft.promotable() {
            raw.campaign().expect("a founder is the only voter");
        }
        Self {
            id,
            raw,
            election_ticks: ELECTION_TICKS,
            rng: fastrand::Rng::with_seed(ctx.me().bits()),
            leaderless_ticks: None,
            led_at: ctx.now(),
        }
    }

    pub fn receive(&mut self, message: &Blob) {
        // Raft refuses a late answer from a node that it has removed.
        _ = Message::parse_from_bytes(&message.0).map(|message| self.raw.step(message));
    }

    pub fn tick(&mut self, ctx: &Context) {
        // The library draws its timeouts without a seed, so each is replaced before it is looked at.
        if self.raw.raft.election_elapsed == 0 {
            self.election_ticks = self.rng.usize(ELECTION_TICKS..2 * ELECTION_TICKS);
        }
        self.raw.raft.set_randomized_election_timeout(self.election_ticks);
        self.raw.tick();
        self.leaderless_ticks =
            self.leaderless_ticks.map(|it| it + 1).filter(|&it| it < ELECTION_TICKS && self.leader().is_none());
        self.stand_in_turn(ctx);
    }

    /// Does not wait out the election timeout for a leader that is known to be dead.
    pub fn replace_dead_leader(&mut self, ctx: &Context) {
        if self.leader().is_some_and(|leader| ctx.is_dead(leader)) {
            self.raw.raft.become_follower(self.term(), INVALID_ID);
            self.leaderless_ticks = Some(0);
            self.stand_in_turn(ctx);
        }
    }

    /// The voters hear of a death together, and would split the vote if they all stood at once. So each has a tick in turn.
    fn stand_in_turn(&mut self, ctx: &Context) {
        let Some(turn) = self.leaderless_ticks else { return };
        if self.voters().into_iter().filter(|&it| !ctx.is_dead(it)).cycle().nth(turn) == Some(ctx.me()) {
            _ = self.raw.campaign();
        }
    }

    /// Returns whether the command has entered the log.
    pub fn propose(&mut self, command: &Command) -> bool {
        self.leads()
            && self.raw.propose(Vec::new(), postcard::to_stdvec(command).expect("a command can be encoded")).is_ok()
    }

    pub fn change_learners(&mut self, added: &[NodeId], removed: &[NodeId]) {
        self.reconfigure(ConfChangeTransition::Auto, ConfChangeType::AddLearnerNode, added, removed);
    }

    pub fn enter_joint_consensus(&mut self, promoted: &[NodeId], removed: &[NodeId]) {
        self.reconfigure(ConfChangeTransition::Explicit, ConfChangeType::AddNode, promoted, removed);
    }

    pub fn leave_joint_consensus(&mut self) {
        _ = self.raw.propose_conf_change(Vec::new(), ConfChangeV2::default());
    }

    fn reconfigure(
        &mut self,
        transition: ConfChangeTransition,
        add_as: ConfChangeType,
        added: &[NodeId],
        removed: &[NodeId],
    ) {
        let change =
            |change_type, &node| ConfChangeSingle { change_type, node_id: raft_id(node), ..Default::default() };
        let removals = removed.iter().map(|it| change(ConfChangeType::RemoveNode, it));
        let changes = added.iter().map(|it| change(add_as, it)).chain(removals).collect();
        // A change that is dropped is proposed again at the next review.
        _ = self.raw.propose_conf_change(Vec::new(), ConfChangeV2 { transition, changes, ..Default::default() });
    }

    pub fn hand_leadership_to(&mut self, node: NodeId) {
        self.raw.transfer_leader(raft_id(node));
    }

    pub fn has_work(&self) -> bool {
        self.raw.has_ready()
    }

    /// Stores, sends and applies what Raft has ready. Returns the answers to calls, each with its node and its number.
    pub fn work(&mut self, ctx: &mut Context, peers: &Peers) -> Vec<(NodeId, u64, RegistryAnswer)> {
        let mut answers = Vec::new();
        while self.raw.has_ready() {
            let mut ready = self.raw.ready();
            if !ready.snapshot().is_empty() {
                self.raw.mut_store().restore(ready.snapshot());
            }
            self.raw.mut_store().append(ready.take_entries());
            let (early, late, committed) =
                (ready.take_messages(), ready.take_persisted_messages(), ready.take_committed_entries());
            let mut rest = self.raw.advance_append(ready);
            answers.extend(committed.iter().chain(rest.committed_entries()).filter_map(|entry| self.apply(entry)));
            self.raw.advance_apply();
            self.raw.mut_store().compact();
            early.into_iter().chain(late).chain(rest.take_messages()).for_each(|it| self.send(ctx, peers, &it));
        }
        if self.leader().is_some() && self.raw.raft.election_elapsed < ELECTION_TICKS {
            self.led_at = ctx.now();
        }
        answers
    }

    fn apply(&mut self, entry: &Entry) -> Option<(NodeId, u64, RegistryAnswer)> {
        let is_leader = self.raw.raft.state == StateRole::Leader;
        if entry.entry_type == EntryType::EntryConfChangeV2 {
            let change = ConfChangeV2::parse_from_bytes(&entry.data).expect("a leader has encoded the change");
            self.raw.mut_store().configuration =
                self.raw.apply_conf_change(&change).expect("a leader proposes one valid change at a time");
            self.raw.mut_store().configured_at = entry.index;
            // The library leaves it to its user to depose a leader that was elected while it was being removed.
            if is_leader && !self.raw.raft.promotable() {
                self.raw.raft.become_follower(self.term(), INVALID_ID);
            }
        }
        self.raw.mut_store().applied = entry.index;
        self.raw.mut_store().table.apply(command_of(entry)?, is_leader)
    }

    /// Raft repeats what is lost, so nothing is queued for a node that has stopped acknowledging.
    fn send(&mut self, ctx: &mut Context, peers: &Peers, message: &Message) {
        let to = node_id(message.to);
        let is_stuck =
            ctx.transport.unacknowledged_since(to.into()).is_some_and(|since| ctx.now() - since > SUSPECT_AFTER);
        let is_sent = peers.is_addressable(ctx, to) && !is_stuck;
        if is_sent {
            let bytes = message.write_to_bytes().expect("a message can be encoded");
            ctx.send_to_node(to, NodeToNode::Registry(RegistryMessage::Raft(self.id, Blob(bytes.into())).into()));
        }
        if message.msg_type == MessageType::MsgSnapshot {
            self.raw
                .report_snapshot(message.to, if is_sent { SnapshotStatus::Finish } else { SnapshotStatus::Failure });
        }
    }
}

/// These methods say how the group is, as far as this node knows.
impl Replica {
    fn log(&self) -> &Log {
        self.raw.store()
    }

    pub fn id(&self) -> RegistryId {
        self.id
    }

    pub fn table(&self) -> &Table {
        &self.log().table
    }

    pub fn term(&self) -> u64 {
        self.raw.raft.term
    }

    pub fn configured_at(&self) -> u64 {
        self.log().configured_at
    }

    pub fn leader(&self) -> Option<NodeId> {
        Some(self.raw.raft.leader_id).filter(|&id| id != INVALID_ID).map(node_id)
    }

    pub fn was_lately_led(&self, ctx: &Context) -> bool {
        ctx.now() - self.led_at < REGISTRY_ELECTS_WITHIN
    }

    /// Whether this node is the leader, and has applied all that earlier leaders committed.
    pub fn leads(&self) -> bool {
        self.raw.raft.state == StateRole::Leader && self.raw.raft.apply_to_current_term()
    }

    pub fn has_applied_all(&self) -> bool {
        self.log().unapplied().next().is_none()
    }

    pub fn is_changing(&self) -> bool {
        self.raw.raft.has_pending_conf() || self.raw.raft.lead_transferee.is_some()
    }

    /// During joint consensus, these are the incoming voters.
    pub fn voters(&self) -> Vec<NodeId> {
        nodes(&self.log().configuration.voters)
    }

    /// There are some only during joint consensus.
    pub fn outgoing_voters(&self) -> Vec<NodeId> {
        nodes(&self.log().configuration.voters_outgoing)
    }

    pub fn learners(&self) -> Vec<NodeId> {
        nodes(&self.log().configuration.learners)
    }

    pub fn members(&self) -> Vec<NodeId> {
        [self.voters(), self.outgoing_voters(), self.learners()].concat()
    }

    /// Whether the leader knows that the node has applied the latest configuration, and so everything before it.
    pub fn has_caught_up(&self, node: NodeId) -> bool {
        let progress = self.raw.raft.prs().get(raft_id(node));
        Some(node) == self.leader() || progress.is_some_and(|it| it.committed_index >= self.configured_at())
    }

    /// Has the followers say how far they are.
    pub fn ping(&mut self) {
        self.raw.ping();
    }

    pub fn notice(&self, ctx: &Context) -> Notice {
        let (id, table) = (self.id, self.table());
        let (term, configured_at, history) = (self.term(), self.configured_at(), table.continues.unwrap_or(id));
        Notice { id, history, phase: table.phase, term, configured_at, leader: ctx.me(), voters: self.voters() }
    }

    /// Whether the group has lost its majority for good, and this node is the one that may carry on with nothing lost. That is so if
    /// it is the first survivor of at most two voters, since nothing was then committed without it.
    pub fn is_sole_heir(&self, ctx: &Context) -> bool {
        let (incoming, outgoing) = (self.voters(), self.outgoing_voters());
        let is_lost = |voters: &[NodeId]| !voters.is_empty() && !is_majority(voters, |it| !ctx.is_dead(it));
        let needs_me =
            |voters: &[NodeId]| voters.len() <= 2 && voters.iter().find(|&&it| !ctx.is_dead(it)) == Some(&ctx.me());
        // Other voters take over only by an entry that ends joint consensus, which may be committed without this node's knowledge.
        let ends_joint = |entry: &&Entry| entry.entry_type == EntryType::EntryConfChangeV2 && entry.data.is_empty();
        (is_lost(&incoming) || is_lost(&outgoing))
            && match self.log().unapplied().filter(ends_joint).count() {
                0 => needs_me(if outgoing.is_empty() { &incoming } else { &outgoing }),
                1 => needs_me(&outgoing) && needs_me(&incoming),
                _ => false,
            }
    }

    /// The table after every entry of the log. A lost leader may have confirmed entries that this node has not yet applied.
    pub fn final_table(&self) -> Table {
        let mut table = self.table().clone();
        self.log().unapplied().filter_map(command_of).for_each(|command| _ = table.apply(command, false));
        table
    }

    pub fn remains(&self) -> Remains {
        let log = &self.raw.raft.raft_log;
        Remains {
            id: self.id,
            recency: (log.last_term(), log.last_index()),
            entries: self.final_table().into_entries(),
        }
    }
}
