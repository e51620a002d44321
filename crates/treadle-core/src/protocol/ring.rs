//! The ring in which jobs' shares of the cluster are laid end to end. Nodes and owners compute it from the membership.

use crate::Set;
use crate::protocol::ids::NodeId;
use crate::protocol::member::{Member, MemberState, MemberStatus};

/// More links than this cost a node more than a second hop does (journal/wide-stages.md).
pub const MOST_SINKS: usize = 128;
/// A large stage fills its links better, and gains from one hop up to this many (journal/large-stages.md).
pub const MOST_SINKS_IF_LARGE: usize = 240;

/// Cuts a list of positions to this length, or adds those that follow its first round the ring.
pub fn widen(mut positions: Vec<usize>, len: usize, ring_len: usize) -> Vec<usize> {
    if positions.len() < len {
        let (start, listed) = (positions.first().copied().unwrap_or(0), Set::from_iter(positions.iter().copied()));
        positions.extend((start..ring_len).chain(0..start).filter(|position| !listed.contains(position)));
    }
    positions.truncate(len);
    positions
}

/// Returns the nodes that can run tasks. The nodes of each zone and of each machine are evenly spaced, so that any
/// stretch of the ring spans as many of those as it can.
pub fn ring<'a>(states: impl Iterator<Item = &'a MemberState>) -> Vec<&'a Member> {
    let can_run_tasks = |state: &&MemberState| state.status == MemberStatus::Alive && state.member.resources.cpu > 0;
    let mut members: Vec<&Member> = states.filter(can_run_tasks).map(|state| &*state.member).collect();
    members.sort_unstable_by_key(|member| member.id);
    let mut members = interleave(members, NodeId::machine);
    members.sort_by_key(|member| member.id.zone());
    interleave(members, NodeId::zone)
}

/// Spaces out evenly the members of each group. They must be adjacent in `members`.
fn interleave<Group: Eq>(members: Vec<&Member>, group_of: fn(NodeId) -> Group) -> Vec<&Member> {
    let mut ring = Vec::with_capacity(members.len());
    for group in members.chunk_by(|one, next| group_of(one.id) == group_of(next.id)) {
        ring.extend(group.iter().enumerate().map(|(nth, &it)| (nth * members.len() / group.len(), it)));
    }
    ring.sort_by_key(|&(place, _)| place);
    ring.into_iter().map(|(_, member)| member).collect()
}
