//! Decides whether a task that an earlier life has finished is adopted, or runs.
//!
//! Such a task is held back as a *candidate*. It is *matched* once its inputs have the digests that they had then. If its result
//! is all there it is then adopted. If not, it only promises its digest, by which its consumers are matched in their turn, and
//! waits until it is *due*.
//!
//! The script may only wait for a task that has had effects, and then go on. So a match *binds* every candidate behind it to its
//! promise. An unbound one may still run and give another value, which costs its later consumers their match and nothing else.

use super::inputs::{Contents, TaskInputs, Visit};
use super::ledger::SavedResult;
use super::notes::{Candidate, Note};
use super::{Below, Resumption};
use crate::Set;
use crate::owner::objects::{RecordState, Watcher};
use crate::owner::types::Verdict;
use crate::protocol::ids::{RecordId, Span};
use crate::protocol::piece::{self, IdHash};
use crate::ref_counts::RefCounts;

#[derive(Debug)]
pub(super) enum Work {
    Examine(RecordId),
    Demand(Span),
}

impl Resumption {
    fn candidate(&mut self, id: RecordId) -> Option<&mut Candidate> {
        self.notes.get_mut(&id)?.candidate.as_deref_mut()
    }

    pub fn has_work(&self) -> bool {
        !self.work.is_empty()
    }

    pub fn work_once(&mut self, below: &mut Below) {
        match self.work.pop_front() {
            Some(Work::Examine(id)) => self.examine(below, id),
            Some(Work::Demand(span)) => match self.candidate(span.record) {
                Some(candidate) if candidate.left.covers(span.indices()) => self.make_due(span.record),
                Some(_) => self.run(below, span.record, Verdict::ResultGone),
                None => {}
            },
            None => {}
        }
    }

    /// Somebody needs these values. Demands go first, so that whatever must run does so before anything is bound.
    pub fn demand(&mut self, span: Span) {
        if self.candidates > 0 && self.candidate(span.record).is_some() {
            self.work.push_front(Work::Demand(span));
        }
    }

    /// Somebody needs values of this record, and has not said which.
    pub fn demand_all(&mut self, below: &Below, id: RecordId) {
        if let Some(task) = below.tasks.get(id) {
            self.demand(id.span(0..task.template.returns.pieces()));
        }
    }

    pub(super) fn demand_inputs(&mut self, below: &Below, id: RecordId) {
        if self.candidates > 0 && below.tasks.is_unfinished(id) {
            let inputs = self.inputs.unvisited(TaskInputs::of(below.tasks, &self.notes, id), Visit::Demand);
            inputs.into_iter().rev().for_each(|span| self.demand(span));
        }
    }

    pub fn make_due(&mut self, id: RecordId) {
        if let Some(candidate) = self.candidate(id).filter(|it| !it.is_due) {
            candidate.is_due = true;
            self.work.push_back(Work::Examine(id));
        }
    }

    pub(super) fn contents_of_inputs(&mut self, below: &Below, id: RecordId) -> Contents {
        self.inputs.contents(below.objects, &self.notes, TaskInputs::of(below.tasks, &self.notes, id))
    }

    /// A record has a value, a promise or a failure now.
    pub fn on_decided(&mut self, id: RecordId) {
        self.work.extend(self.waiters.remove(&id).into_iter().flatten().map(Work::Examine));
    }

    fn wait_for(&mut self, below: &mut Below, id: RecordId, input: RecordId) {
        let waiters = self.waiters.entry(input).or_default();
        if waiters.is_empty() {
            below.objects.watch(below.ctx, input, Watcher::Candidates);
        }
        waiters.push(id);
    }

    fn examine(&mut self, below: &mut Below, id: RecordId) {
        let Some(wanted) = self.candidate(id).map(|it| it.entry.inputs) else { return };
        if !below.tasks.is_unfinished(id) {
            return self.run(below, id, Verdict::NewCall);
        }
        let rests_on_promises = match self.contents_of_inputs(below, id) {
            // What it was bound by still holds, or else fails by itself.
            _ if self.notes[&id].bound_to.is_some() => false,
            Contents::Undecided(input) => {
                self.withdraw_promise(id);
                return self.wait_for(below, id, input);
            }
            Contents::Known { digests, is_only_promised } if digests == wanted => is_only_promised,
            Contents::Known { .. } | Contents::Unknown => return self.run(below, id, Verdict::InputChanged),
        };
        let pieces = below.tasks.get(id).expect("it is unfinished").template.returns.pieces();
        let candidate = self.candidate(id).expect("it was one just now");
        let (is_due, is_whole) = (candidate.is_due, candidate.left.covers(0..pieces));
        if rests_on_promises && let Err(unmatched) = self.bind_inputs(below, id) {
            self.withdraw_promise(unmatched);
            self.withdraw_promise(id);
            self.work.push_back(Work::Examine(unmatched));
            return self.wait_for(below, id, unmatched);
        }
        if is_due || is_whole {
            self.adopt(below, id, pieces);
        } else {
            self.candidate(id).expect("it was one just now").is_matched = true;
            below.objects.count_as_ready(id);
        }
        self.on_decided(id);
    }

    fn withdraw_promise(&mut self, id: RecordId) {
        if self.candidate(id).is_some_and(|it| std::mem::take(&mut it.is_matched)) {
            self.inputs.on_promise_withdrawn();
        }
    }

    /// Binds every candidate that this one rests on, or none. The error is one whose own inputs no longer match.
    fn bind_inputs(&mut self, below: &Below, id: RecordId) -> Result<(), RecordId> {
        let (mut found, mut seen, mut next) = (vec![id], Set::default(), 0);
        while let Some(&task) = found.get(next) {
            let wanted = self.candidate(task).expect("only candidates are listed").entry.inputs;
            let contents = below.tasks.is_unfinished(task).then(|| self.contents_of_inputs(below, task));
            if !matches!(contents, Some(Contents::Known { digests, .. }) if digests == wanted) {
                for &visited in &found[..next] {
                    self.inputs.undo_visit(TaskInputs::of(below.tasks, &self.notes, visited), Visit::Bind);
                }
                return Err(task);
            }
            let inputs = self.inputs.unvisited(TaskInputs::of(below.tasks, &self.notes, task), Visit::Bind);
            let is_unbound = |it: &RecordId| self.notes.get(it).is_some_and(Note::is_unbound_candidate);
            found.extend(inputs.iter().map(|it| it.record).filter(|it| is_unbound(it) && seen.insert(*it)));
            next += 1;
        }
        for input in &found[1..] {
            let note = self.notes.get_mut(input).expect("a candidate has a note");
            note.bound_to = note.promised_digest();
        }
        Ok(())
    }

    fn take_candidate(&mut self, id: RecordId, verdict: Verdict) -> (&mut Note, Box<Candidate>) {
        self.candidates -= 1;
        let note = self.notes.get_mut(&id).expect("a candidate has a note");
        note.verdict = verdict;
        let candidate = note.candidate.take().expect("the caller has seen the candidate");
        (note, candidate)
    }

    fn adopt(&mut self, Below { ctx, objects, placement, tasks }: &mut Below, id: RecordId, pieces: u32) {
        let (note, candidate) = self.take_candidate(id, Verdict::Adopted);
        let Candidate { entry, left, .. } = *candidate;
        note.digest = Some(entry.digest);
        let rebound = |(index, mut piece): (u32, Vec<u8>)| {
            // Binding a piece to its own id again unbinds it.
            [entry.origin, id].into_iter().for_each(|record| piece::bind(&mut piece, IdHash::of(record.object(index))));
            piece.into()
        };
        let state = match entry.result {
            SavedResult::Small(mut values) if pieces == 1 => RecordState::Value(rebound((0, values.remove(0)))),
            SavedResult::Small(values) => RecordState::Pieces((0..).zip(values).map(rebound).collect()),
            SavedResult::Stored(_) if left.is_empty() => {
                self.delete_unclaimed(ctx, objects, entry.origin);
                RecordState::Freed
            }
            SavedResult::Stored(locations) => {
                self.unclaimed.remove(&entry.origin);
                self.adopted_as.insert(entry.origin, id);
                RecordState::Stored(locations)
            }
        };
        self.tally.add(&tasks.get(id).expect("it is unfinished").template.name);
        tasks.adopt(ctx, objects, placement, id, (state, entry.digest));
        if !left.is_empty() {
            let mut all = RefCounts::default();
            all.add(0..pieces);
            all.without(&left).into_iter().for_each(|freed| objects.on_pieces_freed(id.span(freed)));
        }
    }

    /// Lets a candidate run after all.
    pub(super) fn run(&mut self, below: &mut Below, id: RecordId, why: Verdict) {
        self.withdraw_promise(id);
        let origin = self.take_candidate(id, why).1.entry.origin;
        self.delete_unclaimed(below.ctx, below.objects, origin);
        self.demand_inputs(below, id);
        if below.tasks.is_unfinished(id) {
            below.tasks.release_held(below.ctx, below.objects, below.placement, id);
        } else {
            self.on_decided(id);
        }
    }
}
