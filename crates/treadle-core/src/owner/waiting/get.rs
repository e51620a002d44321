//! `get`: wait until all can be read, take what is in this process, and have our node gather the rest.

use bytes::Bytes;

use super::readiness::Readability;
use super::tickets::Question;
use crate::failure::{Loss, lost};
use crate::ids::{ObjectId, Span, Ticket};
use crate::message::{Miss, OwnerToNode, Picks, RequestId, Sources};
use crate::owner::objects::record::Watcher;
use crate::owner::{Answer, Outage, Owner, Step};
use crate::time::Time;
use crate::wire::Blobs;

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
                let ticket = self.tickets.issue(Question::Get(get.into()));
                self.act_on_survey(ticket, survey);
                Step::Pending(ticket)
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
                if piece.is_none() && self.owns(span.record) && record.seal().is_none() {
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

    fn open_get(&mut self, ticket: Ticket) -> Option<&mut Get> {
        if let Some(Question::Get(get)) = self.tickets.open.get_mut(&ticket) { Some(get) } else { None }
    }

    pub(crate) fn advance_get(&mut self, ticket: Ticket) {
        if let Some(Question::Get(get)) = self.tickets.open.get(&ticket) {
            match self.survey(&get.spans) {
                Survey::Answer(answer) => self.answer(ticket, answer),
                _ if matches!(get.stage, Stage::Reading { .. }) => {}
                _ if get.missing > 0 => {}
                survey => self.act_on_survey(ticket, survey),
            }
        }
    }

    fn act_on_survey(&mut self, ticket: Ticket, survey: Survey) {
        let (id, since) = (self.new_request(), self.now);
        let get = self.open_get(ticket).expect("it was just surveyed");
        match survey {
            Survey::Answer(answer) => self.answer(ticket, answer),
            Survey::Unready(spans) => {
                (get.missing, get.stage) = (spans.len(), Stage::Waiting);
                spans.into_iter().for_each(|span| self.watch(span.record, Watcher::Ticket(ticket, 1)));
            }
            Survey::Elsewhere(pieces, objects) => {
                get.stage = Stage::Reading { id, pieces, since };
                let (careful, picks) = (get.careful, Picks::of(objects.iter().map(|object| object.index)));
                let sources = Sources(objects.iter().map(|it| (it.record, self.outcome_of(it.record))).collect());
                self.tickets.reads.insert(id, ticket);
                self.tell_own_node(OwnerToNode::Read { id, sources, picks, verify: careful });
                if self.has_no_node() {
                    self.answer(ticket, Answer::Failed(objects[0], lost(objects[0], Loss::Unreachable)));
                }
            }
        }
    }

    pub(crate) fn on_gathered(&mut self, id: RequestId, result: Result<Blobs, Miss>) {
        let Some(ticket) = self.tickets.reads.remove(&id) else { return };
        let stalled_for = result.as_ref().err().map(|miss| miss.sought_for).unwrap_or_default();
        let result = result.map_err(|miss| miss.object);
        let is_gone = result.as_ref().is_err_and(|&object| self.is_gone(object));
        let get = match self.tickets.open.get_mut(&ticket) {
            Some(Question::Get(get)) => get,
            Some(&mut Question::Reread(task)) => return self.on_reread(ticket, task, result),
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
                self.answer(ticket, Answer::Pieces(pieces, outage));
            }
            Err(object) if is_gone => self.answer(ticket, Answer::Failed(object, lost(object, Loss::Freed))),
            Err(object) if availability.reader_missed(self.now, &mut get.outage, object.record, stalled_for) => {
                self.answer(ticket, Answer::Failed(object, lost(object, Loss::Unreachable)));
            }
            Err(object) => self.doubt(object),
        }
    }

    pub(crate) fn tend_gets(&mut self) {
        let is_due = |get: &Get| matches!(get.stage, Stage::Resting);
        for ticket in self.tickets.those(|question| matches!(question, Question::Get(get) if is_due(get))) {
            self.advance_get(ticket);
        }
    }

    /// After a move: the old node may never answer. The read counts as a miss, or a driver whose own machine loses
    /// packets could move from node to node for ever, and begin its wait again each time.
    pub(crate) fn read_again(&mut self) {
        self.streamed.drop_reads();
        let now = self.now;
        for ticket in std::mem::take(&mut self.tickets.reads).into_values() {
            let Some(get) = self.open_get(ticket) else { continue };
            let abandoned = get.first_being_read().zip(get.reading_since());
            get.stage = Stage::Resting;
            match abandoned.filter(|&(object, since)| get.outage.read_was_abandoned(now, object.record, since)) {
                Some((object, _)) => self.answer(ticket, Answer::Failed(object, lost(object, Loss::Unreachable))),
                None => self.advance_get(ticket),
            }
        }
    }

    pub(super) fn fail_reads(&mut self) {
        for ticket in self.tickets.reads.values().copied().collect::<Vec<_>>() {
            if let Some(object) = self.open_get(ticket).and_then(|get| get.first_being_read()) {
                self.answer(ticket, Answer::Failed(object, lost(object, Loss::Unreachable)));
            }
        }
    }
}
