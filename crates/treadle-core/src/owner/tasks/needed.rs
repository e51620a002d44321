//! Which of an exiting worker's unfinished tasks and living actors are needed by other processes.

use super::Tasks;
use super::state::table::Task;
use crate::owner::objects::{Objects, Record};
use crate::protocol::ids::{OwnerId, RecordId, Span};
use crate::{Map, Set};

fn whole(id: RecordId) -> Span {
    id.span(0..Span::WEAK_FROM)
}

impl Tasks {
    pub fn unfinished(&self) -> impl Iterator<Item = (RecordId, &Task)> {
        self.table.iter().filter(|(_, task)| task.is_unfinished())
    }

    /// The records to which other processes may have refs, if only because a task's arguments have carried a ref there.
    pub fn lent_records(&self, objects: &Objects) -> Set<RecordId> {
        let in_arguments = self.unfinished().flat_map(|(_, task)| task.nested_refs());
        objects.lent_records(in_arguments.copied())
    }

    /// The records that can be reached from outside this worker and its actors, whose `processes` are given. Actors that
    /// have only each other's handles are left out, and so are those whose handles are only inside values that nobody
    /// wants. The calls among `abandoned` matter only if their actors do.
    pub fn reachable_records(
        &self,
        objects: &Objects,
        processes: &Map<RecordId, OwnerId>,
        abandoned: &Set<RecordId>,
    ) -> Set<RecordId> {
        // Nothing lists the refs inside the inputs that are in transit.
        if !objects.in_transit().is_empty() {
            return self.lent_records(objects);
        }
        let (own, borrowers) = (Set::from_iter(processes.values().copied()), objects.borrowers());
        let outsiders = borrowers.iter().filter(|borrower| !own.contains(borrower));
        let mut walk = objects.walk_from(outsiders.flat_map(|it| borrowers.spans_of(it)).chain(objects.escaped()));
        let mut calls: Map<RecordId, Vec<Span>> = Map::default();
        for (id, task) in self.unfinished().filter(|(id, _)| !processes.contains_key(id)) {
            match task.target.actor().filter(|actor| abandoned.contains(&id) && processes.contains_key(actor)) {
                Some(actor) => calls.entry(actor).or_default().extend(self.arguments_of(task)),
                None => walk.follow(self.needs_of(task)),
            }
        }
        let mut found = Set::default();
        while let Some(id) = walk.next() {
            found.insert(id);
            walk.follow(processes.get(&id).into_iter().flat_map(|&process| borrowers.spans_of(process)));
            walk.follow(calls.remove(&id).into_iter().flatten());
            if let Some(task) = self.get(id.task()).filter(|task| task.is_unfinished()) {
                walk.follow(self.needs_of(task));
            }
        }
        found
    }

    /// The records that this worker keeps alive for the sake of other processes, of its unfinished tasks, or of the
    /// reruns of what those need. Returns `None` while there are refs that nothing lists.
    pub fn records_kept_for_others(&self, objects: &Objects) -> Option<Set<RecordId>> {
        if !objects.in_transit().is_empty() || objects.has_uncounted_nested_refs() {
            return None;
        }
        let lent = objects.borrowers().spans().chain(objects.escaped()).map(|span| span.record);
        let mut to_visit = Vec::from_iter(lent.chain(self.unfinished().map(|(id, _)| id)));
        let mut found = Set::default();
        while let Some(id) = to_visit.pop() {
            if !found.insert(id) {
                continue;
            }
            let inside = objects.get(id).into_iter().flat_map(|it| it.nested_refs()).flat_map(|(_, spans)| spans);
            to_visit.extend(inside.map(|span| span.record).chain([id.task()]));
            if let Some(task) = self.get(id) {
                to_visit.extend(self.arguments_of(task).map(|span| span.record).chain(task.target.actor()));
            }
        }
        Some(found)
    }

    /// The refs of other processes to this worker's objects, and those of its unfinished tasks.
    pub fn refs_in_use(&self, objects: &Objects) -> Vec<Span> {
        let of_tasks = self.unfinished().flat_map(|(id, task)| self.needs_of(task).chain([whole(id)]));
        objects.borrowers().spans().chain(objects.escaped()).chain(of_tasks).collect()
    }

    fn arguments_of<'a>(&'a self, task: &'a Task) -> impl Iterator<Item = Span> {
        self.inputs(task).map(|input| input.span()).chain(task.nested_refs().iter().copied())
    }

    fn needs_of<'a>(&'a self, task: &'a Task) -> impl Iterator<Item = Span> {
        self.arguments_of(task).chain(task.target.actor().map(|it| it.span(0..1)))
    }

    /// Returns the unfinished tasks among these records, and every record that they may need in order to finish. That
    /// includes the actors whose handles they were given, and whatever the `processes` of those actors have refs to.
    pub fn with_dependencies(
        &self,
        objects: &Objects,
        processes: &Map<RecordId, OwnerId>,
        records: Vec<RecordId>,
    ) -> Set<RecordId> {
        // Whoever has an item that has been yielded does not need the rest of its stream, which may have no end.
        let needs_task = |id: RecordId| id.item == 0 || objects.get(id).is_some_and(Record::is_pending);
        let unfinished = |id: RecordId| self.get(id.task()).filter(|task| task.is_unfinished() && needs_task(id));
        let mut walk = objects.walk_from(records.into_iter().filter(|&id| unfinished(id).is_some()).map(whole));
        let mut found = Set::default();
        while let Some(id) = walk.next() {
            found.insert(id);
            walk.follow(processes.get(&id).into_iter().flat_map(|&process| objects.borrowers().spans_of(process)));
            if let Some(task) = unfinished(id) {
                walk.follow(self.needs_of(task).chain([whole(id.task())]));
            }
        }
        found
    }
}
