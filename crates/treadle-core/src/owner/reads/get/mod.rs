//! A `get` waits until all of its objects can be read, takes the pieces that are in this process, and asks this process's
//! node for the rest. A read that misses is reported to `objects`, and is tried again at the next tick.

mod left_reads;
mod probes;

use std::mem;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;

use self::left_reads::LeftReads;
use self::probes::Probe;
pub(super) use self::probes::ask_holders_to_verify;
use super::progress::ReadProgress;
use super::read_ahead::{Found, ReadAhead, send_read};
use crate::owner::objects::{Objects, Readability, Watcher};
use crate::owner::outage::Outage;
use crate::owner::session::Context;
use crate::owner::types::{Answer, Step};
use crate::protocol::failure::{Failure, Loss, lost};
use crate::protocol::ids::{AttemptId, ObjectId, OperationId, RecordId, Span};
use crate::protocol::member::Health;
use crate::protocol::message::{OwnerToNode, ReadMiss, RequestId};
use crate::protocol::piece::IdHash;
use crate::protocol::time::Time;
use crate::protocol::timing::{BYTES_WITHIN_DEADLINE, GIVE_UP_AFTER, SMALL_READ_DEADLINE, TICK};
use crate::protocol::wire::Blobs;
use crate::{Map, Set};

/// A read within both of these limits takes a few seconds at most on any link that works.
const SMALL_READ_BYTES: u64 = 1 << 20;
const SMALL_READ_OBJECTS: usize = 64;

#[derive(Debug, Default)]
pub(super) struct Gets {
    /// The gets that have no answer yet.
    unanswered: Map<OperationId, Get>,
    /// The reads that the node has been asked for. An entry lasts until the node answers, even if its caller has gone.
    reads: Map<RequestId, Read>,
    left_reads: LeftReads,
    /// When bytes last arrived that the answer to any read may be waiting behind.
    bytes_arrived_at: Time,
    pub read_ahead: ReadAhead,
    /// By the unanswered get that each is made for.
    probes: Map<OperationId, Probe>,
}

#[derive(Clone, Copy, Debug)]
struct Read {
    operation: OperationId,
    /// The running task whose inputs are being read again, if the read is not for a `get`.
    inputs_of: Option<RecordId>,
}

/// How reading a running task's inputs again has ended.
#[derive(Clone, Copy, Debug)]
pub struct RereadResult {
    pub task: RecordId,
    pub unreadable: Option<ObjectId>,
}

#[derive(Debug)]
struct Get {
    spans: Vec<Span>,
    /// Whether the holders must verify their replicas first, because a checksum has failed in the caller.
    verify: bool,
    is_of_streamed_inputs: bool,
    is_probe: bool,
    unfired_watchers: usize,
    /// Where the objects are in the list that is being read ahead, if they are.
    listed_at: Option<Range<usize>>,
    state: GetState,
    outage: Outage,
    began_at: Time,
    /// The latest time at which the get was found to have nothing to read.
    had_nothing_to_read_at: Time,
    /// When this get last had a reason to wait that was no fault, and when it first met a fault after that.
    excused_until: Time,
    met_fault_at: Option<Time>,
    /// The records that the latest read asked their owners for, if it began during an outage.
    asked_of_owners: Vec<RecordId>,
}

#[derive(Debug)]
enum GetState {
    Waiting,
    /// The node has been asked for the pieces that are empty in `pieces`.
    Reading {
        id: RequestId,
        pieces: Vec<Bytes>,
        since: Time,
        progress: ReadProgress,
    },
    RetryAtNextTick,
}

/// What a `get` must do next.
enum NextStep {
    Answer(Answer),
    WaitFor(Vec<Span>),
    /// The pieces are being read ahead, or the get is sitting out a transient loss.
    LookAgainSoon,
    /// The pieces that are in this process, with an empty piece for each of the listed objects, which are not.
    Read(Vec<Bytes>, Vec<ObjectId>),
}

impl Get {
    fn new(now: Time, spans: Vec<Span>, verify: bool) -> Self {
        Self {
            spans,
            verify,
            is_of_streamed_inputs: false,
            is_probe: false,
            unfired_watchers: 0,
            listed_at: None,
            state: GetState::RetryAtNextTick,
            outage: Outage::default(),
            began_at: now,
            had_nothing_to_read_at: Time::default(),
            excused_until: now,
            met_fault_at: None,
            asked_of_owners: Vec::new(),
        }
    }

    /// Counts the time that a fault keeps this get waiting as part of its outage, so that `LOSS_DEADLINE` is not
    /// counted afresh when it goes on to read, or when a driver moves.
    fn count_wait(&mut self, ctx: &Context, objects: &mut Objects) {
        let readability = |id: RecordId| objects.readability_as_input(ctx, id.object(0));
        let is_held_up = |&id: &RecordId| match readability(id) {
            Readability::BeingLocated => true,
            Readability::Pending => {
                objects.required_owner(ctx, id).is_some_and(|owner| ctx.health(owner) != Health::Healthy)
            }
            Readability::Readable | Readability::Failed(_) => false,
        };
        let is_readable = |id| matches!(readability(id), Readability::Readable);
        let mut records = self.spans.iter().map(|span| span.record);
        let held_up_by = match self.outage.missed_record(ctx.now()) {
            // The record that was missed is back, and the get now waits only for others.
            Some(id) if is_readable(id) && !records.clone().all(is_readable) => {
                self.outage = Outage::default();
                None
            }
            Some(id) => Some(id).filter(is_held_up),
            None if ctx.cluster().is_all_healthy() => None,
            None => records.find(is_held_up),
        };
        if let Some(id) = held_up_by {
            objects.count_miss(ctx.now(), &mut self.outage, id, Duration::ZERO);
        }
    }

    /// Returns the object to report as lost, if the get's read has met a fault and is now overdue. Under heavy packet loss
    /// a link goes on delivering a few bytes now and then, so no node would ever report that read as missed.
    fn check_read(&mut self, ctx: &Context, objects: &Objects) -> Option<ObjectId> {
        let GetState::Reading { since, .. } = self.state else { return None };
        let is_lagging = ctx.cluster().is_link_lagging();
        let is_link_failing = is_lagging || ctx.health(ctx.node().id) != Health::Healthy;
        let is_served_by_a_suspect = |span: &Span| {
            objects.get(span.record).is_some_and(|it| it.locations().is_none() && it.piece(span.start).is_none())
                && ctx.health(span.record.owner) != Health::Healthy
        };
        let is_owner_failing = || !ctx.cluster().is_all_healthy() && self.spans.iter().any(is_served_by_a_suspect);
        if (is_link_failing || is_owner_failing()) && self.outage.age_for_read(ctx.now(), since).is_none() {
            self.outage.add_miss(ctx.now(), self.first_being_read()?.0.record, ctx.now() - since);
        }
        let outage_age = self.outage.age_for_read(ctx.now(), since)?;
        // A link that lags shows its fault late, so there the whole of the read counts.
        let age = if is_lagging { outage_age.max(ctx.now() - since) } else { outage_age };
        if age < SMALL_READ_DEADLINE {
            return None;
        }
        Some(self.first_being_read()?.0)
    }

    /// Returns the object to report as lost, if this get is small and faults have kept it from its answer for too long.
    /// Each record's deadline covers only that record, and a get may meet one record's fault after another's.
    fn check_whole_wait(&mut self, ctx: &Context, objects: &Objects, is_behind_large_read: bool) -> Option<ObjectId> {
        let readability = |span: &Span| objects.readability_as_input(ctx, span.first());
        let is_only_slow = |span: &Span| {
            matches!(readability(span), Readability::Pending)
                && (objects.owns(span.record) || ctx.health(span.record.owner) == Health::Healthy)
        };
        if is_behind_large_read || self.is_larger_than(objects, SMALL_READ_BYTES) || self.spans.iter().any(is_only_slow)
        {
            (self.excused_until, self.met_fault_at) = (ctx.now(), None);
            return None;
        }
        // A fault is noticed some time after it began.
        if let Some(at) = self.spans.iter().filter_map(|span| objects.out_of_reach_since(ctx, span.record)).min() {
            self.excused_until = at.clamp(self.began_at, self.excused_until);
        }
        let missed = self.outage.missed_record(ctx.now());
        self.met_fault_at = self.met_fault_at.or(missed.map(|_| ctx.now()));
        // However long the get had taken before it met a fault, it outlasts a harmless pause.
        let since = self.excused_until.max(self.met_fault_at?.earlier_by(GIVE_UP_AFTER));
        if ctx.now() - since < SMALL_READ_DEADLINE {
            return None;
        }
        let unready = self.spans.iter().filter(|span| !matches!(readability(span), Readability::Readable));
        let awaited = unready.map(|span| span.first()).chain(self.being_read());
        awaited.min_by_key(|object| Some(object.record) != missed)
    }

    /// Returns the object to report as lost, if the get needs it to cross a link that has long been lossy, and is overdue.
    /// A link counts as lossy for some time after the loss has ended, so loss must have been seen since there was anything to read.
    fn check_read_under_loss(&mut self, ctx: &Context, objects: &Objects) -> Option<ObjectId> {
        let is_stored = |span: &&Span| objects.get(span.record).is_some_and(|it| it.locations().is_some());
        let yet_to_read = || self.spans.iter().find(is_stored).map(|span| span.first());
        let object = ctx.is_overdue_under_loss(self.began_at).then(|| self.being_read().next().or_else(yet_to_read))?;
        if object.is_none() {
            self.had_nothing_to_read_at = ctx.now();
        }
        object.filter(|_| ctx.has_seen_long_loss_since(self.had_nothing_to_read_at))
    }

    /// Whether a healthy owner has moved its value to the stores while it was being asked for it. That miss is no fault.
    fn was_stored_during_read(&self, ctx: &Context, objects: &Objects, id: RecordId) -> bool {
        self.asked_of_owners.contains(&id)
            && ctx.health(id.owner) == Health::Healthy
            && objects.get(id).is_some_and(|record| record.locations().is_some())
    }

    fn is_reading_more_than(&self, objects: &Objects, bytes: u64) -> bool {
        matches!(self.state, GetState::Reading { .. }) && self.is_larger_than(objects, bytes)
    }

    fn is_larger_than(&self, objects: &Objects, bytes: u64) -> bool {
        let stored = self.spans.iter().filter_map(|span| objects.get(span.record)?.locations());
        self.spans.len() > SMALL_READ_OBJECTS
            || self.spans.iter().map(|span| span.indices().len()).sum::<usize>() > SMALL_READ_OBJECTS
            || stored.map(|locations| locations.bytes).sum::<u64>() > bytes
    }

    /// The first object that the node has been asked for, and when it was asked.
    fn first_being_read(&self) -> Option<(ObjectId, Time)> {
        let GetState::Reading { since, .. } = self.state else { return None };
        Some((self.being_read().next()?, since))
    }

    fn being_read(&self) -> impl Iterator<Item = ObjectId> {
        let pieces = if let GetState::Reading { pieces, .. } = &self.state { &pieces[..] } else { &[] };
        let objects = self.spans.iter().flat_map(|span| span.objects());
        objects.zip(pieces).filter(|(_, piece)| piece.is_empty()).map(|(object, _)| object)
    }
}

fn lost_answer(object: ObjectId, cause: Loss) -> Answer {
    Answer::Failed(object, lost(object, cause))
}

/// A task's owner keeps its inputs until it has ended. So an attempt that finds one freed has been replaced, and has yet to hear
/// of that. Its program has dropped no ref and lost nothing, and must not be told of a final loss.
fn for_streamed_inputs(answer: Answer) -> Answer {
    match answer {
        Answer::Failed(object, failure) if matches!(*failure, Failure::Lost { cause: Loss::Freed, .. }) => {
            lost_answer(object, Loss::Unreachable)
        }
        answer => answer,
    }
}

/// A result that is computed again during its read fails the caller's check against this hash, and is then read again.
fn ids_if_adopted(objects: &Objects, spans: &[Span]) -> Option<IdHash> {
    let origin = |span: &Span| objects.get(span.record)?.locations()?.origin.as_deref().copied();
    let stored = spans.iter().map(|span| Span { record: origin(span).unwrap_or(span.record), ..*span });
    spans.iter().any(|span| origin(span).is_some()).then(|| IdHash::of_spans(&Vec::from_iter(stored)))
}

/// Works out whether a `get` of these objects can be answered now, must wait, or must ask the node for pieces.
fn next_step(ctx: &mut Context, objects: &Objects, spans: &[Span]) -> NextStep {
    let (mut unready, mut is_sitting_out) = (Vec::new(), false);
    for &span in spans {
        match objects.readability(ctx, span.first()) {
            Readability::Readable => {
                for (part, loss) in objects.lost_parts(span) {
                    if !ctx.sits_out(&loss) {
                        return NextStep::Answer(Answer::Failed(part.first(), loss));
                    }
                    is_sitting_out = true;
                }
            }
            Readability::Pending | Readability::BeingLocated => unready.push(span),
            Readability::Failed(failure) if ctx.sits_out(&failure) => is_sitting_out = true,
            Readability::Failed(failure) => return NextStep::Answer(Answer::Failed(span.first(), failure)),
        }
    }
    if is_sitting_out {
        return NextStep::LookAgainSoon;
    }
    if !unready.is_empty() {
        return NextStep::WaitFor(unready);
    }
    let (mut pieces, mut elsewhere) = (Vec::with_capacity(spans.len()), Vec::new());
    for span in spans {
        let record = &objects[span.record];
        for object in span.objects() {
            let piece = record.piece(object.index).cloned();
            if piece.is_none() && objects.owns(span.record) && record.locations().is_none() {
                return NextStep::Answer(lost_answer(object, Loss::Freed));
            }
            elsewhere.extend(piece.is_none().then_some(object));
            pieces.push(piece.unwrap_or_default());
        }
    }
    if elsewhere.is_empty() {
        NextStep::Answer(Answer::Pieces(pieces, Outage::default(), None))
    } else if ctx.has_no_node() && ctx.sits_out(&lost(elsewhere[0], Loss::Unreachable)) {
        NextStep::LookAgainSoon
    } else {
        NextStep::Read(pieces, elsewhere)
    }
}

impl Gets {
    pub fn start(&mut self, ctx: &mut Context, objects: &mut Objects, spans: &[Span], retry: Option<Outage>) -> Step {
        self.start_in_outage(ctx, objects, spans, retry.unwrap_or_default(), retry.is_some())
    }

    pub fn start_for_streamed_inputs(
        &mut self,
        ctx: &mut Context,
        objects: &mut Objects,
        spans: &[Span],
        outage: Outage,
        verify: bool,
    ) -> Step {
        let operation = ctx.open_operation();
        let get = Get { outage, is_of_streamed_inputs: true, ..Get::new(ctx.now(), spans.to_vec(), verify) };
        self.unanswered.insert(operation, get);
        self.advance(ctx, objects, operation);
        Step::Pending(operation)
    }

    fn start_in_outage(
        &mut self,
        ctx: &mut Context,
        objects: &mut Objects,
        spans: &[Span],
        outage: Outage,
        verify: bool,
    ) -> Step {
        let listed_at = if verify { None } else { self.read_ahead.follow(spans) };
        let is_in_order = listed_at.is_some();
        let step = match self.next_step_with_read_ahead(ctx, objects, spans, &listed_at, true) {
            NextStep::Answer(answer) => Step::Done(answer),
            step => {
                let operation = ctx.open_operation();
                let get = Get { listed_at, outage, ..Get::new(ctx.now(), spans.to_vec(), verify) };
                self.unanswered.insert(operation, get);
                self.take_step(ctx, objects, operation, step);
                Step::Pending(operation)
            }
        };
        if is_in_order {
            self.read_ahead.top_up(ctx, objects);
        }
        step
    }

    fn next_step_with_read_ahead(
        &self,
        ctx: &mut Context,
        objects: &Objects,
        spans: &[Span],
        listed_at: &Option<Range<usize>>,
        may_wait: bool,
    ) -> NextStep {
        let step = next_step(ctx, objects, spans);
        let (NextStep::Read(pieces, _), Some(positions)) = (&step, listed_at) else { return step };
        match self.read_ahead.find(positions, pieces) {
            Found::All(pieces) => {
                NextStep::Answer(Answer::Pieces(pieces, Outage::default(), ids_if_adopted(objects, spans)))
            }
            Found::Coming if may_wait => NextStep::LookAgainSoon,
            Found::Coming | Found::NotAll => step,
        }
    }

    pub fn reread_inputs(&mut self, ctx: &mut Context, attempt_id: AttemptId) -> OperationId {
        let (id, operation) = (ctx.new_request(), ctx.open_operation());
        self.reads.insert(id, Read { operation, inputs_of: Some(attempt_id.record) });
        ctx.send_to_own_node(OwnerToNode::Reread { id, attempt_id });
        operation
    }

    pub fn is_unanswered(&self, operation: OperationId) -> bool {
        self.unanswered.contains_key(&operation)
    }

    pub fn is_read_wanted(&self, ctx: &Context, id: RequestId) -> bool {
        self.reads.get(&id).is_some_and(|read| ctx.is_open(read.operation))
            || self.left_reads.awaits(id)
            || self.read_ahead.awaits(id)
    }

    pub fn oldest_read(&self) -> Option<Time> {
        let since = |get: &Get| if let GetState::Reading { since, .. } = get.state { Some(since) } else { None };
        self.unanswered.values().filter_map(since).min()
    }

    /// Ends a get. If the answer is a loss that the job sits out, the get begins again instead, as its caller would have had it.
    pub fn answer(&mut self, ctx: &mut Context, operation: OperationId, answer: Answer) {
        self.end_probe(ctx, operation);
        let get = self.unanswered.remove(&operation);
        let answer =
            if get.as_ref().is_some_and(|it| it.is_of_streamed_inputs) { for_streamed_inputs(answer) } else { answer };
        match (get, &answer) {
            (Some(get), Answer::Failed(_, failure)) if ctx.sits_out(failure) => {
                if let GetState::Reading { id, .. } = get.state {
                    self.reads.remove(&id);
                }
                let again = Get::new(ctx.now(), get.spans, get.verify);
                self.unanswered.insert(operation, Get { is_of_streamed_inputs: get.is_of_streamed_inputs, ..again });
            }
            _ => ctx.answer(operation, answer),
        }
    }

    pub fn forget(&mut self, ctx: &mut Context, operation: OperationId) {
        self.end_probe(ctx, operation);
        self.unanswered.remove(&operation);
    }

    /// The caller has stopped waiting, and may ask again.
    pub fn abandon(&mut self, ctx: &mut Context, operation: OperationId) {
        if ctx.is_remote
            && let Some(get) = self.unanswered.get(&operation)
            && let GetState::Reading { id, progress, .. } = get.state
        {
            self.left_reads.add(id, get.being_read().collect(), Some(progress));
        }
        self.forget(ctx, operation);
    }

    pub fn drop_unwanted_results(&mut self, objects: &Objects) {
        self.left_reads.drop_unwanted(objects);
    }

    pub fn on_record_changed(
        &mut self,
        ctx: &mut Context,
        objects: &mut Objects,
        operation: OperationId,
        readability: &Readability,
    ) {
        let Some(get) = self.unanswered.get_mut(&operation) else { return };
        get.unfired_watchers = get.unfired_watchers.saturating_sub(1);
        // One loss may block every object of the get, so they are not all looked at again for each that is sat out.
        if get.unfired_watchers == 0 || matches!(readability, Readability::Failed(failure) if !ctx.sits_out(failure)) {
            self.advance(ctx, objects, operation);
        }
    }

    /// Looks at the get's objects again. A failure ends the get even while it is waiting or reading.
    fn advance(&mut self, ctx: &mut Context, objects: &mut Objects, operation: OperationId) {
        let Some(get) = self.unanswered.get(&operation) else { return };
        let is_busy = matches!(get.state, GetState::Reading { .. }) || get.unfired_watchers > 0;
        let may_wait = ctx.now() - get.began_at < TICK;
        let step = self.next_step_with_read_ahead(ctx, objects, &get.spans, &get.listed_at, may_wait);
        if !is_busy || matches!(step, NextStep::Answer(_)) {
            self.take_step(ctx, objects, operation, step);
        }
    }

    /// Answers the `get`, makes it wait, or sends its `Read` to this process's node.
    fn take_step(&mut self, ctx: &mut Context, objects: &mut Objects, operation: OperationId, step: NextStep) {
        let get = self.unanswered.get_mut(&operation).expect("the caller has just worked out its next step");
        match step {
            NextStep::Answer(answer) => self.answer(ctx, operation, answer),
            NextStep::LookAgainSoon => get.state = GetState::RetryAtNextTick,
            NextStep::WaitFor(spans) => {
                (get.unfired_watchers, get.state) = (spans.len(), GetState::Waiting);
                spans.into_iter().for_each(|span| objects.watch(ctx, span.record, Watcher::Operation(operation, 1)));
            }
            NextStep::Read(pieces, wanted) => {
                get.asked_of_owners.clear();
                if get.outage.is_current(ctx.now()) {
                    let records = get.spans.iter().map(|span| span.record);
                    get.asked_of_owners.extend(records.filter(|&id| objects[id].locations().is_none()));
                }
                let earlier = if get.verify { None } else { self.left_reads.take_over(&wanted) };
                let (id, progress, arrived) = match earlier {
                    Some(read) => (read.id, read.progress, read.pieces),
                    None => (send_read(ctx, objects, wanted.iter().copied(), get.verify), None, None),
                };
                let progress = progress.unwrap_or(ReadProgress::new(ctx.now()));
                get.state = GetState::Reading { id, pieces, since: ctx.now(), progress };
                self.reads.insert(id, Read { operation, inputs_of: None });
                if let Some(arrived) = arrived {
                    self.on_read_result(ctx, objects, id, Ok(arrived));
                } else if ctx.has_no_node() {
                    self.answer(ctx, operation, lost_answer(wanted[0], Loss::Unreachable));
                }
            }
        }
    }

    pub fn on_read_result(
        &mut self,
        ctx: &mut Context,
        objects: &mut Objects,
        id: RequestId,
        result: Result<Blobs, ReadMiss>,
    ) -> Option<RereadResult> {
        if self.read_ahead.awaits(id) {
            self.read_ahead.on_read_result(result.ok().map(|pieces| pieces.0));
            self.retry_missed(ctx, objects);
            return None;
        }
        if let Some(wanted) = self.left_reads.end(id) {
            self.reads.remove(&id);
            if let Some(pieces) = result.ok().filter(|_| ctx.is_remote) {
                self.left_reads.keep(id, wanted, pieces);
            }
            return None;
        }
        let Read { operation, inputs_of } = self.reads.remove(&id)?;
        if let Some(task) = inputs_of {
            let unreadable = result.as_ref().err().map(|miss| miss.object);
            let answer = match result {
                Ok(Blobs(pieces)) => Answer::Pieces(pieces, Outage::default(), None),
                Err(miss) => lost_answer(miss.object, Loss::NoCopy),
            };
            ctx.answer(operation, answer);
            return ctx.is_open(operation).then_some(RereadResult { task, unreadable });
        }
        let get = self.unanswered.get_mut(&operation)?;
        let GetState::Reading { id: asked, mut pieces, .. } = mem::replace(&mut get.state, GetState::RetryAtNextTick)
        else {
            return None;
        };
        debug_assert_eq!(asked, id);
        let answer = match result {
            Ok(Blobs(read)) => {
                if get.listed_at.is_some() {
                    self.read_ahead.note_sizes(&read);
                }
                pieces.iter_mut().filter(|piece| piece.is_empty()).zip(read).for_each(|(gap, piece)| *gap = piece);
                Answer::Pieces(pieces, get.outage, ids_if_adopted(objects, &get.spans))
            }
            Err(ReadMiss { object, lacks_memory: true, .. }) => {
                Answer::Failed(object, Failure::no_memory_for(&format!("object {object}"), ctx.node()).into())
            }
            Err(miss) if objects.is_piece_freed(miss.object) => lost_answer(miss.object, Loss::Freed),
            Err(miss) if get.was_stored_during_read(ctx, objects, miss.object.record) => return None,
            Err(miss) if objects.count_miss(ctx.now(), &mut get.outage, miss.object.record, miss.sought_for) => {
                lost_answer(miss.object, Loss::Unreachable)
            }
            Err(miss) => {
                objects.report_miss(ctx, miss.object);
                return None;
            }
        };
        self.answer(ctx, operation, answer);
        None
    }

    pub fn on_bytes_arriving(&mut self, now: Time) {
        self.bytes_arrived_at = now;
    }

    pub fn on_read_checked(&mut self, now: Time, id: RequestId, is_under_way: bool) {
        let get = self.reads.get(&id).and_then(|read| self.unanswered.get_mut(&read.operation));
        if let Some(Get { state: GetState::Reading { progress, .. }, .. }) = get {
            progress.on_reply(now, is_under_way);
        } else if let Some(progress) = self.left_reads.progress_of(id) {
            progress.on_reply(now, is_under_way);
        }
    }

    /// Asks about the reads that have been quiet, and fails those that have long made no progress. A get that is tried again
    /// does not take such a read over.
    pub fn fail_idle_reads(&mut self, ctx: &mut Context) {
        let (mut undelivered, mut idle) = (None::<Set<RequestId>>, Vec::new());
        let mut is_idle = |id: RequestId, progress: &mut ReadProgress| {
            if progress.is_in_doubt() {
                let is_undelivered =
                    undelivered.get_or_insert_with(|| ctx.undelivered_read_checks().collect()).contains(&id);
                progress.on_queue_moved(if is_undelivered { ctx.now() } else { self.bytes_arrived_at });
            }
            let is_due = progress.take_turn_to_ask(ctx.now());
            if is_due {
                ctx.send_to_own_node(OwnerToNode::CheckRead(id));
            }
            !is_due && progress.is_overdue(ctx.now())
        };
        self.left_reads.drop_idle(&mut is_idle);
        for (&operation, get) in &mut self.unanswered {
            if let GetState::Reading { id, progress, .. } = &mut get.state
                && is_idle(*id, progress)
            {
                idle.extend(get.being_read().next().map(|object| (operation, object)));
            }
        }
        idle.into_iter()
            .for_each(|(operation, object)| self.answer(ctx, operation, lost_answer(object, Loss::Unreachable)));
    }

    pub fn count_waits(&mut self, ctx: &Context, objects: &mut Objects) {
        let waiting = self.unanswered.values_mut().filter(|get| matches!(get.state, GetState::Waiting));
        waiting.for_each(|get| get.count_wait(ctx, objects));
    }

    /// A large read may take any time on a link that is only slow, and so may the reads that are queued behind it.
    pub fn fail_overdue_reads(&mut self, ctx: &mut Context, objects: &Objects) {
        let check = |(&operation, get): (&OperationId, &mut Get)| Some((operation, get.check_read(ctx, objects)?));
        let mut overdue: Vec<_> = self.unanswered.iter_mut().filter_map(check).collect();
        let bytes = if ctx.cluster().is_link_lagging() { BYTES_WITHIN_DEADLINE } else { SMALL_READ_BYTES };
        let has_large_read = self.unanswered.values().any(|get| get.is_reading_more_than(objects, bytes));
        if has_large_read {
            overdue.clear();
        }
        for (&operation, get) in &mut self.unanswered {
            overdue.extend(get.check_whole_wait(ctx, objects, has_large_read).map(|object| (operation, object)));
        }
        let check =
            |(&operation, get): (&OperationId, &mut Get)| Some((operation, get.check_read_under_loss(ctx, objects)?));
        overdue.extend(self.unanswered.iter_mut().filter_map(check));
        for (operation, object) in overdue {
            let Some(get) = self.unanswered.get(&operation) else { continue };
            if let GetState::Reading { id, .. } = get.state {
                self.left_reads.add(id, get.being_read().collect(), None);
            }
            self.answer(ctx, operation, lost_answer(object, Loss::Unreachable));
        }
    }

    pub fn retry_missed(&mut self, ctx: &mut Context, objects: &mut Objects) {
        let missed = self.unanswered.iter().filter(|(_, get)| matches!(get.state, GetState::RetryAtNextTick));
        for operation in missed.map(|(operation, _)| *operation).collect::<Vec<_>>() {
            self.advance(ctx, objects, operation);
        }
    }

    pub fn advance_all(&mut self, ctx: &mut Context, objects: &mut Objects) {
        for operation in self.unanswered.keys().copied().collect::<Vec<_>>() {
            self.advance(ctx, objects, operation);
        }
    }

    /// Repeats every read at a driver's new node. An abandoned read counts as a miss. Otherwise a driver whose own machine
    /// loses packets could move from node to node for ever, and begin its wait again each time.
    pub fn read_again(&mut self, ctx: &mut Context, objects: &mut Objects) {
        self.left_reads.on_reattached();
        for Read { operation, .. } in mem::take(&mut self.reads).into_values() {
            let Some(get) = self.unanswered.get_mut(&operation) else { continue };
            let abandoned = get.first_being_read();
            get.state = GetState::RetryAtNextTick;
            if let Some((object, since)) = abandoned {
                get.outage.add_abandoned_read(ctx.now(), object.record, since);
                if get.outage.is_overdue(ctx.now()) {
                    self.answer(ctx, operation, lost_answer(object, Loss::Unreachable));
                }
            }
            self.advance(ctx, objects, operation);
        }
    }

    pub fn fail_reads(&mut self, ctx: &mut Context) -> Vec<RereadResult> {
        for Read { operation, .. } in self.reads.values().copied().collect::<Vec<_>>() {
            if let Some((object, _)) = self.unanswered.get(&operation).and_then(Get::first_being_read) {
                self.answer(ctx, operation, lost_answer(object, Loss::Unreachable));
            }
        }
        let rereads: Vec<_> = self.reads.iter().filter_map(|(&id, read)| Some((id, read.inputs_of?))).collect();
        let fail = |(id, task): (RequestId, RecordId)| {
            let Read { operation, .. } = self.reads.remove(&id)?;
            // Only the node knows the ids of a task's inputs, so the task's own result stands for them.
            ctx.answer(operation, lost_answer(task.object(0), Loss::Unreachable));
            ctx.is_open(operation).then_some(RereadResult { task, unreadable: Some(task.object(0)) })
        };
        rereads.into_iter().filter_map(fail).collect()
    }

    pub fn check_invariants(&self, ctx: &Context) {
        assert!(self.probes.keys().all(|get| self.unanswered.contains_key(get)), "a probe outlived its get");
        for (&operation, get) in &self.unanswered {
            assert!(ctx.is_unanswered(operation), "a get outlived its operation");
            if let GetState::Reading { id, .. } = get.state {
                let read = self.reads.get(&id);
                assert!(
                    read.is_some_and(|read| read.operation == operation),
                    "a get awaits a read that nobody expects"
                );
            }
        }
    }
}
