//! Tells a scaler of the nodes that tasks are tied to while they wait for their inputs. Such a node looks idle, but its removal
//! would fail them.

use super::Tasks;
use super::state::table::TaskState;
use crate::Set;
use crate::protocol::backlog::Waiting;
use crate::protocol::labels::{LabelRequirement, LabelSelector, NODE_ID_LABEL};
use crate::protocol::task::{Kind, Strategy, Template};

pub(super) fn is_tied(template: &Template) -> bool {
    template.kind != Kind::Method
        && (matches!(template.strategy, Strategy::OnNode { soft: false, .. })
            || template.label_selector.named_nodes().is_some())
}

impl Tasks {
    /// Each entry asks for nothing but its node, so it keeps that node and starts no other.
    pub fn ties(&mut self) -> Vec<Waiting> {
        let mut ties = Set::default();
        self.tied.retain(|&id| {
            let waiting = self.table.get(id).filter(|task| task.state() == TaskState::Waiting);
            ties.extend(waiting.map(|task| (&task.template.strategy, &task.template.label_selector)));
            waiting.is_some()
        });
        let describe = |(strategy, selector): (&Strategy, &LabelSelector)| {
            let label_selector = match strategy {
                Strategy::OnNode { node, soft: false } => {
                    let (key, values) = (NODE_ID_LABEL.into(), [node.to_string()].into());
                    LabelSelector { alternatives: vec![vec![LabelRequirement { key, values, is_negated: false }]] }
                }
                _ => selector.clone(),
            };
            Waiting { resources: Default::default(), label_selector, count: 1, spread: None, domain: None }
        };
        ties.into_iter().map(describe).collect()
    }
}
