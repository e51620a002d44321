//! How the driver of a named run records its finished tasks, and adopts those of the run's earlier lives.
//!
//! **Guarantees.** A task is adopted only if the user has marked it, and an earlier life finished the same marked call on inputs
//! with the same digests. No execution is adopted twice. A task whose promised digest something has relied on gives that digest,
//! or fails. So a life sees only what one undisturbed run could have seen: journal/resume.md has the argument. An adopted task is
//! in the lineage like any other.
//!
//! **Left to others.** The extension says what a call consists of. `node/runs` keeps the results and the ledgers between
//! lives, and stops an earlier life. `recovery` deals with an adopted result that is lost later.
//!
//! **Where a new rule goes.** This file says what enters the `ledger`, and `adoption` what is taken from it. `keys` and `inputs`
//! hash a call, `opening` begins a life, and `holdings` knows what is left of each result. `replicas` has what nodes report of those
//! results, and `retention` keeps the ones that a later life would need. `tally` tells the user.

mod adoption;
mod divergences;
mod holdings;
mod inputs;
mod keys;
mod ledger;
mod notes;
mod opening;
mod replicas;
mod retention;
mod tally;

use std::collections::VecDeque;
use std::mem;
use std::sync::Arc;
use std::time::Duration;

use self::adoption::Work;
use self::divergences::Divergences;
use self::holdings::Holdings;
use self::inputs::{Contents, InputSummaries, TaskInputs, Visit};
use self::keys::{EqualCalls, hash, short};
use self::ledger::{Earlier, Entry, Ledger, SavedResult};
use self::notes::{Candidate, Note, Notes};
use self::opening::Opening;
use self::retention::Retention;
use self::tally::Tally;
use super::objects::Objects;
use super::placement::Placement;
use super::session::Context;
use super::tasks::Tasks;
use super::types::{Answer, Call, Verdict};
use crate::Map;
use crate::protocol::failure::Failure;
use crate::protocol::ids::{NodeId, ObjectId, OperationId, RecordId, Span};
use crate::protocol::message::{AttemptReport, AttemptResult, OutputBody, OwnerToNode, TaskOutput};
use crate::protocol::replica_locations::ReplicaLocations;
use crate::protocol::resume::{RunName, RunReply, RunRequest, RunState};
use crate::protocol::task::{Kind, Template};
use crate::protocol::time::Time;
use crate::ref_counts::RefCounts;

/// The components that this one acts through.
pub struct Below<'a> {
    pub ctx: &'a mut Context,
    pub objects: &'a mut Objects,
    pub placement: &'a mut Placement,
    pub tasks: &'a mut Tasks,
}

/// What is to be noted of an attempt's output, if that is accepted.
#[derive(Debug)]
pub struct Finished {
    id: RecordId,
    digest: Option<u64>,
    template: Arc<Template>,
    took: Duration,
    entry: Result<Entry, Verdict>,
}

#[derive(Debug)]
pub struct Resumption {
    run: RunState,
    opening: Option<Opening>,
    ledger: Ledger,
    equal_calls: EqualCalls,
    notes: Notes,
    inputs: InputSummaries,
    retention: Retention,
    /// An entry leaves this when this life makes its call.
    earlier: Earlier,
    holdings: Holdings,
    /// The earlier lives' results that may yet be adopted, and the records that the adopted ones have become.
    unclaimed: Map<RecordId, Arc<ReplicaLocations>>,
    adopted_as: Map<RecordId, RecordId>,
    candidates: usize,
    /// The candidates that wait for each record to be decided.
    waiters: Map<RecordId, Vec<RecordId>>,
    work: VecDeque<Work>,
    tally: Tally,
    divergences: Divergences,
}

/// These methods begin and end a life.
impl Resumption {
    /// The operation is answered when the life may submit tasks.
    pub fn open(ctx: &mut Context, name: RunName) -> (Self, OperationId) {
        let run = RunState::new(name);
        let opening = Opening::begin(ctx, &run);
        let operation = opening.operation;
        let resumption = Self {
            run,
            opening: Some(opening),
            ledger: Default::default(),
            equal_calls: Default::default(),
            notes: Default::default(),
            inputs: Default::default(),
            retention: Default::default(),
            earlier: Default::default(),
            holdings: Default::default(),
            unclaimed: Default::default(),
            adopted_as: Default::default(),
            candidates: 0,
            waiters: Default::default(),
            work: Default::default(),
            tally: Default::default(),
            divergences: Default::default(),
        };
        (resumption, operation)
    }

    pub fn on_reply(&mut self, below: &mut Below, node: NodeId, reply: RunReply) {
        if let Some(opening) = &mut self.opening {
            opening.on_reply(below.ctx, &mut self.run, node, reply);
            self.advance_opening(below);
        }
    }

    fn advance_opening(&mut self, Below { ctx, objects, .. }: &mut Below) {
        let Some(opening) = self.opening.take_if(|it| it.advance(ctx, &mut self.run)) else { return };
        let operation = opening.operation;
        (self.earlier, self.holdings) = opening.into_findings();
        for entry in self.earlier.entries.values() {
            if let SavedResult::Stored(locations) = &entry.result {
                self.unclaimed.insert(entry.origin, locations.clone());
            }
        }
        self.holdings.holders().for_each(|node| ctx.send_to_node(node, OwnerToNode::KeepsLineage));
        self.ledger.review_keepers(ctx, &self.run);
        self.retention.review(ctx, objects);
        let earlier_lives = self.run.lives().len() - 1;
        ctx.answer(operation, Answer::RunOpened { earlier_lives, finished_tasks: self.earlier.entries.len() });
    }

    /// Makes sure that the run's next start adopts nothing.
    fn spoil(&mut self, ctx: &mut Context) {
        self.run.void_ledgers();
        for &node in self.ledger.keepers() {
            ledger::send(ctx, node, RunRequest::Announce(self.run.clone()));
        }
        self.divergences.on_keepers_told(ctx, self.ledger.keepers());
    }

    pub fn divergences(&mut self) -> &mut Divergences {
        &mut self.divergences
    }

    /// Returns what the user has yet to be told. The tasks that are still only matched have been spared too.
    pub fn close(&mut self, ctx: &mut Context, tasks: &Tasks) -> Vec<String> {
        self.ledger.send_page(ctx);
        ctx.flush_messages();
        let spared = self.notes.iter().filter(|(_, note)| note.promised_digest().is_some());
        spared.filter_map(|(id, _)| tasks.get(*id)).for_each(|task| self.tally.add(&task.template.name));
        self.tally.take_news().into_iter().chain(self.tally.take_repeats()).collect()
    }
}

/// These methods follow the program's calls and their results.
impl Resumption {
    pub fn on_put(&mut self, objects: &Objects, put: ObjectId, content_sum: u64) {
        if !put.record.is_run_of_puts() && !objects[put.record].has_refs_inside() {
            let note = Note::new(Some(content_sum.into()), Verdict::NoTask);
            self.notes.insert(put.record, Note { digest: Some(content_sum), ..note });
        }
    }

    /// A task has been submitted. If it has a `call`, it is being held back.
    pub fn on_submitted(&mut self, below: &mut Below, id: RecordId, call: Option<Box<Call>>) {
        if !below.tasks.is_unfinished(id) {
            return;
        }
        let Some(call) = call else { return self.demand_inputs(below, id) };
        let Call { fingerprint, is_marked, nested_inputs } = *call;
        self.notes.insert(id, Note { is_marked, nested_inputs, ..Note::new(None, Verdict::NewCall) });
        let key = fingerprint.and_then(|fingerprint| {
            let sources = self.inputs.sources(below.objects, &self.notes, TaskInputs::of(below.tasks, &self.notes, id));
            self.equal_calls.next_key(hash([fingerprint, sources])).ok_or(Verdict::LedgerFull)
        });
        // An unmarked call has a key too, which is part of its consumers' keys: it may pass them more than its result, as in a file.
        let note = self.notes.get_mut(&id).expect("it was just made");
        note.key = key.ok();
        note.verdict = key.err().unwrap_or(if is_marked { Verdict::NewCall } else { Verdict::Unmarked });
        if below.tasks.get(id).is_some_and(|task| task.template.kind == Kind::Actor) {
            self.note_actor(below, id);
        }
        let note = self.notes.get_mut(&id).expect("it was just made");
        let Some((key, mut entry)) = note.key.and_then(|key| self.earlier.entries.remove_entry(&key)) else {
            self.demand_inputs(below, id);
            return below.tasks.release_held(below.ctx, below.objects, below.placement, id);
        };
        let mut left = RefCounts::default();
        match &mut entry.result {
            SavedResult::Stored(locations) => left = self.holdings.locate(locations.stored_as(id), locations),
            SavedResult::Small(values) => left.add(0..values.len() as u32),
        }
        // An entry is true whether or not this life uses it.
        self.ledger.append(below.ctx, key, entry.clone());
        note.candidate = Some(Candidate { entry, left, is_matched: false, is_due: false }.into());
        self.candidates += 1;
        if is_marked {
            self.work.push_back(Work::Examine(id));
        } else {
            self.earlier.unmarked.insert(short(key));
            self.run(below, id, Verdict::Unmarked);
        }
    }

    /// An actor is never adopted. But a task that was given its handle may be, if the actor is made in the same way.
    fn note_actor(&mut self, below: &Below, id: RecordId) {
        let contents = self.contents_of_inputs(below, id);
        let note = self.notes.get_mut(&id).expect("the caller has made the note");
        note.verdict = Verdict::NoPlainTask;
        if let (Contents::Known { digests, is_only_promised: false, .. }, Some(_)) = (contents, note.key) {
            note.digest = Some(digests);
        }
    }

    /// Call this before `tasks` is given the report, while the task still has its inputs. A result that breaks its task's
    /// promise is turned into a failure.
    pub fn before_attempt_ends(&mut self, below: &mut Below, report: &mut AttemptReport) -> Option<Box<Finished>> {
        let (id, mut finished) = (report.attempt_id.record, None);
        if id.item > 0 || !below.tasks.in_flight().contains(report.attempt_id) {
            return None;
        }
        match (&report.result, self.notes.get(&id).filter(|note| note.verdict != Verdict::NoPlainTask)) {
            (AttemptResult::Succeeded(output), Some(note)) if !below.objects[id].is_pending() => {
                // The rerun will be refused, and a later life would only meet the same loss.
                if note.verdict == Verdict::Adopted && note.digest != Some(output.digest) {
                    self.spoil(below.ctx);
                }
                return None;
            }
            (AttemptResult::Succeeded(output), Some(note)) if note.bound_to.is_some_and(|it| it != output.digest) => {
                let function = below.tasks.get(id).expect("it has an attempt").template.name.clone();
                let result =
                    mem::replace(&mut report.result, AttemptResult::failed(Failure::ResumeDiverged { function }));
                below.objects.discard_result(below.ctx, report.attempt_id, result);
                self.spoil(below.ctx);
            }
            (AttemptResult::Succeeded(output), Some(_)) => finished = Some(self.judge(below, id, output, report.took)),
            (AttemptResult::Succeeded(_) | AttemptResult::Failed { .. }, _) => {}
            _ => return None,
        }
        if finished.as_ref().is_none_or(|it| it.entry.is_err()) {
            for input in self.inputs.unvisited(TaskInputs::of(below.tasks, &self.notes, id), Visit::Retain) {
                self.retention.retain(below.objects, &self.notes, input.record);
            }
        }
        finished.map(Box::new)
    }

    /// Decides whether a later life may adopt this output.
    fn judge(&mut self, below: &Below, id: RecordId, output: &TaskOutput, took: Option<Duration>) -> Finished {
        let entry = match &self.notes[&id] {
            note if note.key.is_none() || !note.is_marked => Err(note.verdict),
            _ if output.nested.is_some() => Err(Verdict::HoldsRefs),
            _ if self.ledger.is_full() => Err(Verdict::LedgerFull),
            _ => match self.contents_of_inputs(below, id) {
                Contents::Known { digests, .. } => {
                    Ok(Entry { inputs: digests, digest: output.digest, origin: id, result: saved(&output.body) })
                }
                Contents::Undecided(_) | Contents::Unknown => Err(Verdict::InputUnknown),
            },
        };
        let template = below.tasks.get(id).expect("it has an attempt").template.clone();
        Finished {
            id,
            digest: output.nested.is_none().then_some(output.digest),
            template,
            took: took.unwrap_or_default(),
            entry,
        }
    }

    /// The output counts only if `tasks` has made it the outcome.
    pub fn after_attempt_ended(&mut self, below: &mut Below, finished: Finished) {
        let Finished { id, digest, template, took, entry } = finished;
        let is_saved = below.objects.get(id).is_some_and(|it| it.is_in_memory() || it.locations().is_some());
        let Some(note) = self.notes.get_mut(&id).filter(|_| is_saved) else { return };
        note.digest = digest;
        match entry {
            Ok(entry) => self.ledger.append(below.ctx, note.key.expect("only a call with a key gets an entry"), entry),
            // No mark would help a result with refs inside, which has no digest.
            Err(Verdict::Unmarked) if digest.is_some() => {
                let key = note.key.expect("a call with no key has another verdict");
                self.ledger.append_unmarked(below.ctx, key);
                if self.earlier.unmarked.remove(&short(key)) {
                    self.tally.add_repeat(&template.name, took);
                }
            }
            Err(verdict) => note.verdict = verdict,
        }
    }

    /// The driver itself reads these objects, as a later life would.
    pub fn on_get(&mut self, spans: &[Span]) {
        for &span in spans.iter().rev() {
            self.demand(span);
            self.notes.entry(span.record).and_modify(|note| note.was_got = true);
        }
    }

    /// Nobody refers to a finished task's record any more. Returns whether it is to be kept all the same.
    pub fn retains(&mut self, objects: &mut Objects, id: RecordId) -> bool {
        if self.notes.get_mut(&id).is_some_and(|note| mem::take(&mut note.was_got)) {
            self.retention.retain(objects, &self.notes, id);
        }
        objects[id].is_pinned()
    }

    pub fn on_record_removed(&mut self, below: &mut Below, id: RecordId) {
        if self.notes.get(&id).is_some_and(|note| note.candidate.is_some()) {
            self.run(below, id, Verdict::NewCall);
        }
        self.notes.remove(&id);
    }

    pub fn verdict(&self, id: RecordId) -> Verdict {
        match self.notes.get(&id) {
            Some(note) if note.promised_digest().is_some() => Verdict::Adopted,
            Some(note) if note.candidate.is_some() => Verdict::Undecided,
            Some(note) => note.verdict,
            None if id.is_run_of_puts() => Verdict::NoTask,
            None => Verdict::NoPlainTask,
        }
    }
}

fn saved(body: &OutputBody) -> SavedResult {
    match body {
        OutputBody::Stored(locations) => SavedResult::Stored(locations.clone()),
        OutputBody::Restored => unreachable!("only a rerun restores stripes"),
        OutputBody::Inline(segment) => {
            SavedResult::Small((0..).map_while(|index| segment.piece(index)).map(Vec::from).collect())
        }
    }
}

/// The owner's schedule calls these methods, in a poll or at a tick.
impl Resumption {
    pub fn page_due_at(&self) -> Option<Time> {
        self.ledger.page_due_at()
    }

    pub fn send_page_if_due(&mut self, ctx: &mut Context) {
        if self.page_due_at().is_some_and(|at| at <= ctx.now()) {
            self.ledger.send_page(ctx);
        }
    }

    /// Returns what the user is to be told.
    pub fn tick(&mut self, below: &mut Below) -> Option<String> {
        if self.opening.is_some() {
            self.advance_opening(below);
            return None;
        }
        self.ledger.review_keepers(below.ctx, &self.run);
        // This tick may delete a whole stage, so the entries of its consumers must not be left behind.
        self.ledger.send_page(below.ctx);
        self.retention.review(below.ctx, below.objects);
        self.inputs.prune(below.tasks);
        self.tally.tick()
    }

    pub fn watched_nodes(&self) -> impl Iterator<Item = NodeId> {
        self.opening.iter().flat_map(Opening::awaited).chain(self.ledger.keepers().iter().copied())
    }

    pub fn check_invariants(&self, objects: &Objects) {
        assert!(self.notes.keys().all(|&id| objects.contains(id)), "a note outlived its record");
        let candidates = self.notes.values().filter(|note| note.candidate.is_some()).count();
        assert_eq!(self.candidates, candidates, "the candidates are miscounted");
        let keeps_promise = |note: &Note| note.digest.zip(note.bound_to).is_none_or(|(digest, it)| digest == it);
        assert!(self.notes.values().all(keeps_promise), "a result differs from the one that others were adopted by");
        self.retention.check_invariants(objects);
    }
}
