//! Lets a submitted job succeed only once every node has accounted for what its tasks have left there.

use std::collections::BTreeSet;
use std::sync::Arc;

use tokio::time::Instant;
use treadle_core::Map;
use treadle_core::protocol::ids::{JobId, NodeId};

use super::janitor::ask_for_losses;
use super::losses::{Loss, Lost};
use super::members::status_of;
use super::statements::Statement;
use crate::daemon::Context;
use crate::timing::LONGEST_WAIT_FOR_WORKERS;

/// Waits for the workers of the ended command's drivers, and returns all that was destroyed with them. Files come first.
pub async fn settle(context: &Arc<Context>, command: JobId) -> BTreeSet<Loss> {
    let deadline = Instant::now() + LONGEST_WAIT_FOR_WORKERS;
    let mut answers = Map::default();
    loop {
        answers.extend(ask_for_losses(context, command, deadline - Instant::now()).await);
        let is_cleared = |node: NodeId| answers.get(&node).is_some_and(|&(_, is_complete)| is_complete);
        let membership = context.inbox.membership().await.unwrap_or_default();
        let all = context.jobs.statements.about(command);
        let is_awaited =
            |it: &Statement| !it.is_final && !is_cleared(it.node) && status_of(&membership, it.node).is_running();
        if Instant::now() >= deadline || !all.iter().any(is_awaited) {
            let mut losses = BTreeSet::from_iter(answers.values().flat_map(|(losses, _)| losses).cloned());
            for statement in &all {
                let stands = |it: &&Loss| !matches!(it.what, Lost::AtRisk(_)) || !is_cleared(statement.node);
                losses.extend(statement.losses.iter().filter(stands).cloned());
            }
            return losses;
        }
    }
}
