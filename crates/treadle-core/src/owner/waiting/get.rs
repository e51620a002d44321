//! `get`: wait until all can be read, take what is in this process, and have our node gather the rest.

use bytes::Bytes;

use super::operations::Question;
use super::readiness::Readability;
use crate::owner::objects::record::Watcher;
use crate::owner::{Answer, Outage, Owner, Step};
use crate::protocol::failure::{Loss, lost};
use crate::protocol::ids::{ObjectId, OperationId, Span};
use crate::protocol::message::{InputIndices, OwnerToNode, ReadMiss, RequestId, Sources};
use crate::protocol::time::Time;
use crate::protocol::wire::Blobs;

#[derive(Debug)]
pub(crate) struct Get {
    spans: Vec<Span>,
    careful: bool,
    /// The watchers that have not fired.
    pub missing: usize,
    stage: Stage,
    outage: Outage,
}

#[derive(Debug)]
enum Stage {
    Waiting,
    /// `pieces` has gaps for what was asked for.
    Reading {
        id: RequestId,
        pieces: Vec<Bytes>,
        since: Time,
    },
    /// A read missed. It is tried again at the next tick.
    Resting,
}

impl Get {
    /// The first object that the node has been asked for.
    fn first_being_read(&self) -> Option<ObjectId> {
        let Stage::Reading { pieces, .. } = &self.stage else { return None };
        self.spans.iter().flat_map(|span| span.objects()).nth(pieces.iter().position(Bytes::is_empty)?)
    }

    pub fn reading_since(&self) -> Option<Time> {
        if let Stage::Reading { since, .. } = self.stage { Some(since) } else { None }
    }
}

enum Survey {
    Answer(Answer),
    Unready(Vec<Span>),
    /// The pieces that are here, and the objects that are not.
    Elsewhere(Vec<Bytes>, Vec<ObjectId>),
}

impl Owner {
    /// `Pieces` once all are saved and here, or `Failed` as soon as one fails. After a checksum fails, ask again
    /// with its `Outage`: nodes then check their copies, drop the bad one and use another.
    /// The caller must hold `spans` until it has the answer or forgets the ticket.
    pub fn get(&mut self, spans: &[Span], retry: Option<Outage>) -> Step {
        match self.survey(spans) {
            Survey::Answer(answer) => Step::Done(answer),
            survey => {
                let (careful, outage) = (retry.is_some(), retry.unwrap_or_default());
                let get = Get { spans: spans.to_vec(), careful, missing: 0, stage: Stage::Waiting, outage };
                let operation = self.operations.issue(Question::Get(get.into()));
                self.act_on_survey(operation, survey);
                Step::Pending(operation)
            }
        }
    }

    fn survey(&self, spans: &[Span]) -> Survey {
        let mut unready = Vec::new();
        for &span in spans {
            match self.readability(span.first()) {
                Readability::Readable => {
                    if let Some((part, loss)) = self.lost_parts(span).next() {
                        return Survey::Answer(Answer::Failed(part.first(), loss));
                    }
                }
                Readability::Pending | Readability::Doubted => unready.push(span),
                Readability::Failed(failure) => return Survey::Answer(Answer::Failed(span.first(), failure)),
            }
        }
        if !unready.is_empty() {
            return Survey::Unready(unready);
        }
        let (mut pieces, mut elsewhere) = (Vec::with_capacity(spans.len()), Vec::new());
        for span in spans {
            let record = &self.records[&span.record];
            for object in span.objects() {
                let piece = record.piece(object.index).cloned();
                if piece.is_none() && self.owns(span.record) && record.locations().is_none() {
                    return Survey::Answer(Answer::Failed(object, lost(object, Loss::Freed)));
                }
                elsewhere.extend(piece.is_none().then_some(object));
                pieces.push(piece.unwrap_or_default());
            }
        }
        if elsewhere.is_empty() {
            Survey::Answer(Answer::Pieces(pieces, Outage::default()))
        } else {
            Survey::Elsewhere(pieces, elsewhere)
        }
    }

    fn open_get(&mut self, operation: OperationId) -> Option<&mut Get> {
        if let Some(Question::Get(get)) = self.operations.open.get_mut(&operation) { Some(get) } else { None }
    }

    pub(crate) fn advance_get(&mut self, operation: OperationId) {
        if let Some(Question::Get(get)) = self.operations.open.get(&operation) {
            match self.survey(&get.spans) {
                Survey::Answer(answer) => self.answer(operation, answer),
                _ if matches!(get.stage, Stage::Reading { .. }) => {}
                _ if get.missing > 0 => {}
                survey => self.act_on_survey(operation, survey),
            }
        }
    }

    fn act_on_survey(&mut self, operation: OperationId, survey: Survey) {
        let (id, since) = (self.new_request(), self.now);
        let get = self.open_get(operation).expect("it was just surveyed");
        match survey {
            Survey::Answer(answer) => self.answer(operation, answer),
            Survey::Unready(spans) => {
                (get.missing, get.stage) = (spans.len(), Stage::Waiting);
                spans.into_iter().for_each(|span| self.watch(span.record, Watcher::OperationId(operation, 1)));
            }
            Survey::Elsewhere(pieces, objects) => {
                get.stage = Stage::Reading { id, pieces, since };
                let (careful, input_indices) =
                    (get.careful, InputIndices::of(objects.iter().map(|object| object.index)));
                let sources = Sources(objects.iter().map(|it| (it.record, self.outcome_of(it.record))).collect());
                self.operations.reads.insert(id, operation);
                self.tell_own_node(OwnerToNode::Read { id, sources, input_indices, verify: careful });
                if self.has_no_node() {
                    self.answer(operation, Answer::Failed(objects[0], lost(objects[0], Loss::Unreachable)));
                }
            }
        }
    }

    pub(crate) fn on_read_result(&mut self, id: RequestId, result: Result<Blobs, ReadMiss>) {
        let Some(operation) = self.operations.reads.remove(&id) else { return };
        let stalled_for = result.as_ref().err().map(|miss| miss.sought_for).unwrap_or_default();
        let result = result.map_err(|miss| miss.object);
        let is_gone = result.as_ref().is_err_and(|&object| self.is_gone(object));
        let get = match self.operations.open.get_mut(&operation) {
            Some(Question::Get(get)) => get,
            Some(&mut Question::Reread(task)) => return self.on_reread(operation, task, result),
            _ => return,
        };
        let Stage::Reading { id: asked, mut pieces, .. } = std::mem::replace(&mut get.stage, Stage::Resting) else {
            return;
        };
        debug_assert_eq!(asked, id);
        let availability = &mut self.recovery.availability;
        match result {
            Ok(Blobs(gathered)) => {
                pieces.iter_mut().filter(|piece| piece.is_empty()).zip(gathered).for_each(|(gap, piece)| *gap = piece);
                let outage = get.outage;
                self.answer(operation, Answer::Pieces(pieces, outage));
            }
            Err(object) if is_gone => self.answer(operation, Answer::Failed(object, lost(object, Loss::Freed))),
            Err(object) if availability.reader_missed(self.now, &mut get.outage, object.record, stalled_for) => {
                self.answer(operation, Answer::Failed(object, lost(object, Loss::Unreachable)));
            }
            Err(object) => self.doubt(object),
        }
    }

    pub(crate) fn tend_gets(&mut self) {
        let is_due = |get: &Get| matches!(get.stage, Stage::Resting);
        for operation in self.operations.those(|question| matches!(question, Question::Get(get) if is_due(get))) {
            self.advance_get(operation);
        }
    }

    /// After a move: the old node may never answer. The read counts as a miss, or a driver whose own machine loses
    /// packets could move from node to node for ever, and begin its wait again each time.
    pub(crate) fn read_again(&mut self) {
        self.streamed.drop_reads();
        let now = self.now;
        for operation in std::mem::take(&mut self.operations.reads).into_values() {
            let Some(get) = self.open_get(operation) else { continue };
            let abandoned = get.first_being_read().zip(get.reading_since());
            get.stage = Stage::Resting;
            match abandoned.filter(|&(object, since)| get.outage.read_was_abandoned(now, object.record, since)) {
                Some((object, _)) => self.answer(operation, Answer::Failed(object, lost(object, Loss::Unreachable))),
                None => self.advance_get(operation),
            }
        }
    }

    pub(super) fn fail_reads(&mut self) {
        for operation in self.operations.reads.values().copied().collect::<Vec<_>>() {
            if let Some(object) = self.open_get(operation).and_then(|get| get.first_being_read()) {
                self.answer(operation, Answer::Failed(object, lost(object, Loss::Unreachable)));
            }
        }
    }
}
