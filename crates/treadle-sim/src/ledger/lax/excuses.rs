//! Faults cost time, never a right answer: every error needs a cause that the promises allow for.

use treadle_core::failure::{Failure, Loss};
use treadle_core::ids::{ObjectId, OwnerId, RecordId};
use treadle_core::task::Strategy;
use treadle_core::time::Time;
use treadle_core::wire;

use crate::ledger::tasks::Task;
use crate::ledger::{End, Ledger};

impl Ledger {
    pub(crate) fn check_excused(&self, reader: OwnerId, asked: Time, object: ObjectId, failure: &Failure) {
        // A failure may be a task's outcome, recorded long ago, unless the object is known to have been saved.
        let asked = if self.was_ever_saved(object) { asked } else { Time(0) };
        let ancestry = if failure.is_transient() { self.waited_for_by(object) } else { self.ancestry(object) };
        let case = Case { ledger: self, reader, asked, ancestry };
        let kind = match failure {
            Failure::Lost { cause, .. } => format!("{cause:?}"),
            other => format!("{other:?}").chars().take_while(char::is_ascii_alphabetic).collect(),
        };
        assert!(case.excuses(failure), "nothing excuses {kind}: {reader:?} read {object:?} as {failure:?}");
    }
}

struct Case<'a> {
    ledger: &'a Ledger,
    reader: OwnerId,
    asked: Time,
    /// Starts with the object that was read.
    ancestry: Vec<ObjectId>,
}

impl Case<'_> {
    fn excuses(&self, failure: &Failure) -> bool {
        let ledger = self.ledger;
        match failure {
            Failure::Raised(error) => {
                let raiser: RecordId = wire::from_bytes(error).expect("an exception arrives as it was raised");
                self.tasks().any(|(id, task)| id == raiser && task.raises > 0)
            }
            Failure::Cancelled { .. } => self.tasks().any(|(id, _)| ledger.cancels_of(id).next().is_some()),
            Failure::TimedOut(limit) => self.tasks().any(|(_, task)| task.template.timeout == Some(*limit)),
            Failure::EndOfStream => {
                let item = self.ancestry[0].record;
                ledger.tasks[&item.task()].items.is_some_and(|items| item.item > items)
            }
            Failure::WorkerCrashed { .. } | Failure::NodeDied(_) => {
                self.retries_ran_out() || self.someone_was_silenced()
            }
            Failure::Unschedulable { .. } => self.tasks().any(|(_, task)| self.lost_its_node(task)),
            Failure::NoRoom { .. } => ledger.room_may_have_run_out(),
            Failure::ActorDied { actor, .. } => self.depends_on(*actor) && self.may_have_died(*actor),
            Failure::ActorUnavailable { actor, .. } => {
                self.depends_on(*actor) && (self.may_have_died(*actor) || ledger.was_struck(*actor))
            }
            Failure::Lost { object, cause } => self.depends_on(object.record) && self.excuses_loss(*object, *cause),
        }
    }

    fn excuses_loss(&self, object: ObjectId, cause: Loss) -> bool {
        let (ledger, owner) = (self.ledger, object.record.owner);
        match cause {
            _ if ledger.was_revived(object) => true,
            Loss::OwnerDied => self.died_with_cause(owner),
            Loss::OwnerSilent => self.died_with_cause(owner) || self.someone_was_silenced(),
            Loss::NoCopy | Loss::RerunTooSlow | Loss::Unreachable => self.data_was_at_risk(),
            Loss::ActorSilent | Loss::ActorOwnerSilent => {
                self.someone_was_silenced() || self.died_with_cause(owner) || ledger.was_struck(object.record)
            }
            Loss::Freed => ledger.may_have_been_freed(self.reader, object),
        }
    }

    fn data_was_at_risk(&self) -> bool {
        let one_copy = self.ancestry.iter().any(|&object| !self.has_second_copy(object));
        self.ledger.both_copies_at_risk(self.asked)
            || one_copy && self.ledger.one_copy_at_risk(self.asked)
            || self.someone_was_silenced()
    }

    fn tasks(&self) -> impl Iterator<Item = (RecordId, &Task)> {
        let ids = self.ancestry.iter().map(|object| object.record.task());
        ids.filter_map(|id| Some((id, self.ledger.tasks.get(&id)?)))
    }

    fn depends_on(&self, record: RecordId) -> bool {
        self.ancestry.iter().any(|object| object.record.task() == record.task())
    }

    fn has_second_copy(&self, object: ObjectId) -> bool {
        let of_task = || self.ledger.tasks.get(&object.record.task()).is_none_or(|task| task.template.second_copy);
        self.ledger.puts.get(&object).map_or_else(of_task, |put| put.second_copy)
    }

    /// A worker that owns live futures is never reaped, so being reaped is no cause.
    fn died_with_cause(&self, owner: OwnerId) -> bool {
        self.ledger.lives[&owner.into()].ended.is_some_and(|(_, end)| end != End::Requested)
    }

    /// The promises are made to readers, and for owners, that can reach the cluster.
    fn someone_was_silenced(&self) -> bool {
        let owners = self.ancestry.iter().map(|object| object.record.owner);
        owners.chain([self.reader]).any(|owner| self.ledger.was_silenced(owner, self.asked))
    }

    fn retries_ran_out(&self) -> bool {
        let setbacks = self.ledger.setbacks();
        setbacks > 0 && self.tasks().any(|(_, task)| setbacks.saturating_add(task.raises) > task.template.retries)
    }

    fn lost_its_node(&self, task: &Task) -> bool {
        let Strategy::OnNode { node, soft: false } = task.template.strategy else { return false };
        let site = self.ledger.site_of(node.into());
        self.ledger.harms.iter().any(|harm| harm.sites.contains(site)) || self.someone_was_silenced()
    }

    fn may_have_died(&self, id: RecordId) -> bool {
        let ledger = self.ledger;
        if ledger.actors.get(&id).is_some_and(|actor| actor.dismissed || actor.abandoned)
            || ledger.was_revived(id.object(0))
            || self.died_with_cause(id.owner)
            || self.someone_was_silenced()
        {
            return true;
        }
        let Some(constructor) = ledger.tasks.get(&id) else { return false };
        let input_failed = constructor.inputs.iter().any(|&input| !ledger.was_ever_saved(input));
        constructor.raises > 0
            || ledger.setbacks() > constructor.template.retries && ledger.was_struck(id)
            || self.data_was_at_risk() && !constructor.inputs.is_empty()
            || input_failed
            || constructor.inputs.iter().any(|input| self.died_with_cause(input.record.owner))
            || self.lost_its_node(constructor)
    }
}
