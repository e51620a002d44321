//! Lists the queued tasks that a further node could take.

use super::Placement;
use crate::protocol::backlog::Waiting;
use crate::protocol::task::Strategy;

impl Placement {
    /// Short tasks count only as far as this process could keep more slots busy with them.
    pub fn backlog(&self) -> impl Iterator<Item = Waiting> {
        self.classes.iter().filter(|(_, class)| class.queued() > 0).filter_map(|(key, class)| {
            let usable = self.slots_worth_using(class).map(|slots| (slots as usize).saturating_sub(class.placed()));
            let count = class.queued().min(usable.unwrap_or(usize::MAX)) as u64;
            let takes_them = |node| class.nodes.get(&node).is_some_and(|it| it.slots > 0);
            let is_tied = matches!(key.strategy, Strategy::OnNode { node, soft } if !soft || takes_them(node));
            let is_movable = !is_tied && key.resources.bundle.is_none();
            (is_movable && count > 0).then(|| Waiting {
                resources: key.resources.clone(),
                label_selector: key.label_selector.clone(),
                count,
                spread: None,
                domain: None,
            })
        })
    }
}
