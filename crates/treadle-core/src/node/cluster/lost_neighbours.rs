//! Remembers the gossip neighbours that have left the membership without being proved dead.
//!
//! Each side of a long partition may take itself for the larger one, and forget the other. The neighbours that the
//! partition parted are then all that can bring the sides together, so they go on dialling each other.

use std::collections::VecDeque;
use std::sync::Arc;

use crate::protocol::ids::NodeId;
use crate::protocol::member::Member;

/// Machines that vanish for good are never proved dead, so only the latest losses are remembered. A node has about six
/// neighbours at a time, and one pair of neighbours is enough to bring two sides together.
const MOST_REMEMBERED: usize = 16;

#[derive(Debug, Default)]
pub(super) struct LostNeighbours {
    /// The newest comes first.
    members: VecDeque<Arc<Member>>,
}

impl LostNeighbours {
    /// Returns the neighbour that had to make room, if any.
    pub fn remember(&mut self, member: Arc<Member>) -> Option<NodeId> {
        self.forget(member.id);
        self.members.push_front(member);
        self.members.remove(MOST_REMEMBERED).map(|member| member.id)
    }

    pub fn forget(&mut self, node: NodeId) {
        self.members.retain(|member| member.id != node);
    }

    pub fn get(&self, node: NodeId) -> Option<&Arc<Member>> {
        self.members.iter().find(|member| member.id == node)
    }

    pub fn nodes(&self) -> impl Iterator<Item = NodeId> {
        self.members.iter().map(|member| member.id)
    }
}
