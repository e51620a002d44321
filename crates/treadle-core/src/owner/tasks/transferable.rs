//! Which unfinished tasks another process could submit in this one's place, with nobody the wiser.

use super::Tasks;
use super::state::table::TaskState;
use crate::owner::objects::Objects;
use crate::owner::types::Target;
use crate::protocol::ids::{OwnerId, RecordId};
use crate::protocol::message::{SavedTask, TransferredTask};
use crate::protocol::task::Kind;
use crate::{Map, Set};

impl Tasks {
    /// Whether the task is not running, and no attempt at it can have told another process its id. A queue, for one, keeps the
    /// items that an attempt has read for the next attempt with the same id.
    pub fn is_transferable(&self, objects: &Objects, id: RecordId) -> bool {
        let task = &self.table[id];
        let template = &task.template;
        let handed_back = if template.kind == Kind::Method { 0 } else { task.spillbacks.into() };
        matches!(task.state(), TaskState::Waiting | TaskState::Queued)
            && objects[id].is_pending()
            && task.attempts == handed_back
            && !self.in_flight.has_any(id.serial)
            && !self.former_workers.may_have_made_calls(id)
            && !task.is_cancelled
            && !task.has_spent_a_retry()
            && !template.returns.yields_items()
            && template.serves_rerun.is_none()
            && template.resources.bundle.is_none()
    }

    /// Puts each task after those that it needs, and each call after the earlier calls to its actor. Serials alone do not,
    /// since an actor's is reserved apart from those of tasks.
    fn in_dependency_order(&self, ids: &Set<RecordId>) -> Vec<RecordId> {
        let mut stack = Vec::from_iter(ids.iter().map(|&id| (id, false)));
        stack.sort_unstable();
        let mut latest_calls = Map::default();
        let previous_call = |&(id, _): &_| Some((id, latest_calls.insert(self.table[id].target.actor()?, id)?));
        let previous_calls: Map<RecordId, RecordId> = stack.iter().filter_map(previous_call).collect();
        stack.reverse();
        let (mut seen, mut in_order) = (Set::default(), Vec::new());
        while let Some((id, are_needs_listed)) = stack.pop() {
            if are_needs_listed {
                in_order.push(id);
            } else if seen.insert(id) {
                let task = &self.table[id];
                let needs = self.inputs(task).map(|input| input.record).chain(task.target.actor());
                let needs = needs.chain(previous_calls.get(&id).copied()).filter(|it| ids.contains(it));
                stack.push((id, true));
                stack.extend(needs.map(|it| (it, false)));
            }
        }
        in_order
    }

    pub fn to_transferred(&self, ids: &Set<RecordId>) -> Vec<TransferredTask> {
        let mut functions = Set::default();
        let describe = |id| {
            let task = &self.table[id];
            let (inputs, nested, actor) =
                (Vec::from_iter(self.inputs(task)), task.nested_refs().to_vec(), task.target.actor());
            let needed = inputs.iter().map(|input| input.span()).chain(actor.map(|actor| actor.span(0..1)));
            let held = needed.filter(|span| !ids.contains(&span.record)).chain(nested.iter().copied()).collect();
            let function = match &task.target {
                Target::Function(function) if functions.insert(task.template.function) => Some(function.clone()),
                _ => None,
            };
            let (template, arguments) = (task.template.clone(), task.arguments().to_vec().into());
            TransferredTask { task: SavedTask { id, template, function, arguments, inputs, nested, held }, actor }
        };
        self.in_dependency_order(ids).into_iter().map(describe).collect()
    }

    pub fn on_submitted_nothing(&mut self, worker: OwnerId) {
        self.former_workers.on_submitted_nothing(worker);
    }

    /// While this is set, a task that is ended counts as never submitted, since its new owner counts it.
    pub fn set_transferring(&mut self, is_transferring: bool) {
        self.counter.set_withdrawing(is_transferring);
    }
}
