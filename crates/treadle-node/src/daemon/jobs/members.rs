//! Reads the gossiped membership.

use treadle_core::protocol::ids::NodeId;
use treadle_core::protocol::member::{MemberState, MemberStatus};

use crate::daemon::Context;

pub fn status_of(membership: &[MemberState], node: NodeId) -> MemberStatus {
    membership.iter().find(|state| state.member.id == node).map_or(MemberStatus::Dead, |state| state.status)
}

pub async fn is_leaving(context: &Context) -> bool {
    let is_own_drain =
        |state: &MemberState| state.member.id == context.member.id && state.status == MemberStatus::Draining;
    context.inbox.membership().await.is_none_or(|membership| membership.iter().any(is_own_drain))
}
