//! Finding out whether an object that is kept for reruns keeps an actor alive.
//!
//! Only a record's owner knows which refs are inside it. So a question follows those refs from owner to owner, and whoever
//! finds an actor, living or ended, tells the process that asked. No answer means that there is none.

use std::mem;

use super::Objects;
use crate::owner::session::Context;
use crate::protocol::ids::{OwnerId, RecordId};
use crate::protocol::message::{ActorQuestion, LIST_LIMIT, OwnerToOwner};
use crate::{Map, Set};

/// Results can have each other's refs inside, so a question is passed on only this often.
const MOST_HOPS: u8 = 8;

impl Objects {
    /// Has it found out, once for each record, whether keeping this record alive keeps an actor alive.
    pub fn look_for_actors_inside(&mut self, ctx: &Context, id: RecordId) {
        let may_have_any = !self.owns(id) || self.table[id].has_refs_inside() || self.table[id].is_pending();
        if may_have_any && self.table[id].mark_searched_for_actors() {
            self.actor_questions.push(ActorQuestion { asker: ctx.id(), about: id, inside: id, hops: 0 });
        }
    }

    pub fn on_actor_questions(&mut self, questions: Vec<ActorQuestion>) {
        self.actor_questions.extend(questions);
    }

    pub fn has_actor_questions(&self) -> bool {
        !self.actor_questions.is_empty()
    }

    pub fn on_actors_found(&mut self, records: &[RecordId]) {
        records.iter().for_each(|&id| self.table.get_mut(id).into_iter().for_each(|it| it.mark_as_keeping_an_actor()));
    }

    /// Answers the questions, or passes them on. A question about a pending record is kept for the next call.
    pub fn answer_actor_questions(&mut self, ctx: &mut Context) {
        let (mut passed_on, mut found) = (Map::<OwnerId, Vec<_>>::default(), Map::<OwnerId, Vec<_>>::default());
        for question in mem::take(&mut self.actor_questions) {
            let (mut to_visit, mut seen) = (vec![question.inside], Set::default());
            while let Some(id) = to_visit.pop() {
                let (record, further) = (self.table.get(id), ActorQuestion { inside: id, ..question });
                if !seen.insert(id) {
                    continue;
                } else if record.is_some_and(|it| it.is_living_actor() || it.is_ended_actor() || it.keeps_an_actor()) {
                    found.entry(question.asker).or_default().push(question.about);
                    break;
                } else if let Some(record) = record.filter(|_| self.owns(id)) {
                    self.actor_questions.extend(record.is_pending().then_some(further));
                    to_visit.extend(record.nested_refs().iter().flat_map(|(_, spans)| spans).map(|span| span.record));
                } else if let Some(saved) = self.standby.get(id) {
                    to_visit.extend(saved.records_inside());
                } else if question.hops < MOST_HOPS && !id.is_run_of_puts() {
                    let owner = if ctx.is_dead(id.owner) { ctx.driver_id() } else { id.owner };
                    passed_on.entry(owner).or_default().push(ActorQuestion { hops: question.hops + 1, ..further });
                }
            }
        }
        for (owner, questions) in passed_on.into_iter().filter(|(owner, _)| *owner != ctx.id()).collect::<Vec<_>>() {
            for questions in questions.chunks(LIST_LIMIT) {
                ctx.send_to_owner(owner, OwnerToOwner::LookForActors(questions.to_vec()));
            }
        }
        found.into_iter().for_each(|(asker, records)| ctx.send_to_owner(asker, OwnerToOwner::FoundActors(records)));
    }
}
