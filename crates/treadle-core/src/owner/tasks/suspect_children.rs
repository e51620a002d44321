//! Decides for how long the tasks that suspect work submits are suspect themselves.
//!
//! A subtask may have brought down its parent's node, and then its owner is gone too, and nobody knows which it was. So what the
//! retry submits is suspect (`node/quarantine.rs`), though it is placed as usual. But the subtasks of an innocent parent would then expose
//! every node for as long as they last, and have all that is irreplaceable copied everywhere. So the suspicion has two bounds.

use std::sync::Arc;

use crate::Set;
use crate::protocol::ids::{FunctionId, NodeId, RecordId};
use crate::protocol::task::Template;

/// Subtasks that fill more nodes than this did not all run on their parent's node the first time either.
const MOST_EXPOSED_NODES: usize = 16;

/// What has happened since this process last had no unfinished task.
#[derive(Debug, Default)]
pub(super) struct SuspectChildren {
    /// The functions that have returned, each with its suspect parent.
    returned: Set<(RecordId, FunctionId)>,
    exposed: Set<NodeId>,
}

impl SuspectChildren {
    pub fn on_returned(&mut self, template: &Template) {
        self.returned.extend(template.suspect_parent.map(|parent| (parent, template.function)));
    }

    /// Makes the task a first attempt like any other, if it is beyond either bound.
    pub fn before_sending(&mut self, template: &mut Arc<Template>, node: NodeId) {
        let Some(parent) = template.suspect_parent else { return };
        let is_too_wide = self.exposed.len() >= MOST_EXPOSED_NODES && !self.exposed.contains(&node);
        if is_too_wide || self.returned.contains(&(parent, template.function)) {
            Arc::make_mut(template).suspect_parent = None;
        } else {
            self.exposed.insert(node);
        }
    }

    pub fn clear(&mut self) {
        *self = Self::default();
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::owner::samples::{sample_node, sample_record, sample_template};
    use crate::protocol::task::Kind;

    fn child(function: u8) -> Template {
        let (function, suspect_parent) = (FunctionId([function; 16]), Some(sample_record(1)));
        Template { function, suspect_parent, ..Template::clone(&sample_template(Kind::Function, 0)) }
    }

    fn is_sent_as_suspect(children: &mut SuspectChildren, function: u8, node: u32) -> bool {
        let mut template = Arc::new(child(function));
        children.before_sending(&mut template, sample_node(node));
        template.is_suspect()
    }

    #[test]
    fn a_return_clears_only_its_own_function() {
        let mut children = SuspectChildren::default();
        assert!(is_sent_as_suspect(&mut children, 1, 1));
        children.on_returned(&child(1));
        assert!(!is_sent_as_suspect(&mut children, 1, 1));
        assert!(is_sent_as_suspect(&mut children, 2, 1));
    }

    #[test]
    fn a_wide_fan_out_exposes_a_bounded_number_of_nodes() {
        let mut children = SuspectChildren::default();
        assert_eq!((0..400).filter(|&node| is_sent_as_suspect(&mut children, 1, node)).count(), MOST_EXPOSED_NODES);
        assert!(is_sent_as_suspect(&mut children, 1, 0));
    }
}
