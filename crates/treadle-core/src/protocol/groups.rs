//! Placement groups: what a group asks for, and the messages that reserve its bundles and tell others where they are.
//!
//! A group has an id from its creator's series of records, although no record stands for it.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::protocol::failure::Failure;
use crate::protocol::ids::{JobId, NodeId, OperationId, RecordId};
use crate::protocol::labels::LabelSelector;
use crate::protocol::resources::Resources;

/// The reason of a `Failure::Unschedulable` whose group is gone.
pub const GROUP_REMOVED: &str = "its placement group was removed, or the process that created the group has ended";

pub fn group_removed() -> Failure {
    Failure::Unschedulable { actor: None, reason: GROUP_REMOVED.to_owned() }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum GroupStrategy {
    /// As few nodes as possible.
    #[default]
    Pack,
    /// As many nodes as possible.
    Spread,
    StrictPack,
    StrictSpread,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Bundle {
    pub resources: Resources,
    pub label_selector: LabelSelector,
}

/// All that decides where a group can be placed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct GroupShape {
    pub bundles: Vec<Bundle>,
    pub strategy: GroupStrategy,
    pub preferred_node: Option<NodeId>,
    /// All of the group's nodes must have the same value of this label.
    pub domain_label: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum GroupState {
    Pending,
    Created,
    /// Some bundles have been lost, and are being placed again. The others can still be used.
    Rescheduling,
    Removed,
}

/// What a group's creator tells others of it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupView {
    pub id: RecordId,
    pub name: String,
    pub shape: Arc<GroupShape>,
    pub state: GroupState,
    /// The node of each bundle that has one.
    pub nodes: Vec<Option<NodeId>>,
}

impl GroupView {
    /// A removed group of which nothing else is remembered.
    pub fn forgotten(id: RecordId) -> Self {
        Self { id, name: String::new(), shape: Arc::default(), state: GroupState::Removed, nodes: Vec::new() }
    }

    pub fn removed(&self) -> Self {
        Self { state: GroupState::Removed, nodes: vec![None; self.nodes.len()], ..self.clone() }
    }

    /// The bundles that have no node, with their indices.
    pub fn unplaced(&self) -> impl Iterator<Item = (u32, &Bundle)> + Clone {
        (0..).zip(&self.shape.bundles).filter(|&(index, _)| self.nodes[index as usize].is_none())
    }
}

/// Orders the groups that want the same resources, the most senior first. Every node sees the same order, and a group waits
/// only for what its juniors have claimed, so no groups wait for each other in a cycle.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Seniority {
    /// A group that finds no room takes a ticket above all that its creator has heard of.
    pub ticket: u64,
    pub group: RecordId,
}

impl Seniority {
    /// A group that has lost bundles goes before all that never had any, which its program may mean to use only after it.
    pub const FIRST_TICKET: u64 = 0;
    pub const NO_TICKET: u64 = u64::MAX;
}

/// What a node has for groups.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Vacancy {
    pub free: Resources,
    /// The node's resources, less those of the actors that are too old to be expected to end.
    pub without_lasting_actors: Resources,
    /// What each task, other actor and bundle has, and for how long it has had that.
    pub held: Vec<(Duration, Resources)>,
    /// What is set aside for each group that does not have all its bundles yet.
    pub claimed: Vec<(Seniority, Resources)>,
    pub highest_ticket: u64,
    /// How often a bundle or a process has ended here.
    pub releases: u64,
}

impl Vacancy {
    /// What a group may wait for: all that is not expected to stay taken. As for a large task, that is expected of whatever
    /// has been held for half as long as the group has waited. So nothing idles for a group for longer than that had waited.
    pub fn expected(&self, seniority: Seniority, waited: Duration) -> Resources {
        let mut expected = self.without_lasting_actors.clone();
        self.held.iter().filter(|(age, _)| *age >= waited / 2).for_each(|(_, it)| expected.subtract(it));
        self.claimed.iter().filter(|(other, _)| *other < seniority).for_each(|(_, it)| expected.subtract(it));
        expected
    }
}

/// Asks one node for all of these bundles or none.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Claim {
    pub seniority: Seniority,
    /// Numbers the creator's tries at placing the group.
    pub round: u64,
    pub waited: Duration,
    pub bundles: Vec<(u32, Resources)>,
}

/// From a group's creator to a node.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum GroupRequest {
    /// Answered by `Reserved` or `Refused`, perhaps after one `Waiting`.
    Reserve(Claim),
    /// Every node of the round has reserved its bundles.
    Commit(RecordId),
    /// The round has failed, so its claim and its bundles go. Those of earlier rounds stay.
    Withdraw(RecordId),
    /// The group's bundles on this node are being placed elsewhere. What runs in them goes on, outside the group.
    Release(RecordId),
    /// The group is over, and so is all that was started in it.
    Remove(RecordId),
    /// Answered by `Vacancy` as soon as the node has had more releases than these, or else at its next tick.
    AskVacancy { releases: u64 },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ClaimAnswer {
    Reserved,
    /// What comes free is being set aside for the claim.
    Waiting(Vacancy),
    Refused(Vacancy),
}

/// From a node to a group's creator.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum GroupNotice {
    Answered {
        group: RecordId,
        round: u64,
        answer: ClaimAnswer,
    },
    /// The node has given these bundles up, because it is draining or their lease has lapsed.
    Lost {
        group: RecordId,
        indices: Vec<u32>,
    },
    Vacancy(Vacancy),
}

/// Each is answered with a list of groups.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum GroupQuestion {
    /// To the group's creator.
    Describe(RecordId),
    /// To the group's creator.
    Remove(RecordId),
    /// To the driver, which hears of all its job's groups.
    List,
    /// To the driver: which group has this name? If none has, `claimant` gets it.
    Name { name: String, claimant: Option<RecordId> },
}

/// Between two processes of a job.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum GroupMessage {
    /// To a group's creator. Answered by `View`, now and at each change.
    /// To another job's process, the group counts as removed.
    Follow(RecordId, JobId),
    View(Arc<GroupView>),
    Ask(OperationId, GroupQuestion),
    Answer(OperationId, Vec<Arc<GroupView>>),
}
