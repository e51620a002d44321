//! A get reads nothing until all its objects are ready, but damage and packet loss are found only by reading. So a get that
//! waits for a slow task reads each of its small, ready objects once meanwhile, and fails if that read does.
//!
//! The bytes are thrown away, so no get probes more than a small read's worth, and nothing is probed over a remote driver's link.
//! The holders of the other ready objects are asked, once, to verify them where they lie.

use std::mem;

use super::{GetState, Gets, SMALL_READ_BYTES, SMALL_READ_OBJECTS};
use crate::Map;
use crate::owner::objects::{Objects, Readability};
use crate::owner::outage::Outage;
use crate::owner::session::Context;
use crate::owner::types::{Answer, Step};
use crate::protocol::ids::{OperationId, Span};
use crate::protocol::message::{LIST_LIMIT, OwnerToNode};
use crate::protocol::timing::{LOOK_AHEAD_EVERY, VERIFY_AWAITED_AFTER};

#[derive(Debug, Default)]
pub(super) struct Probe {
    /// The get that is reading, if one is.
    under_way: Option<OperationId>,
    probed: Vec<Span>,
    bytes: u64,
    objects: usize,
    has_asked_holders: bool,
}

impl Probe {
    /// Returns whether the span is to be read now, and if so counts it.
    fn admit(&mut self, ctx: &Context, objects: &Objects, span: Span) -> bool {
        if !matches!(objects.readability_as_input(ctx, span.first()), Readability::Readable) {
            return false;
        }
        let record = &objects[span.record];
        let bytes = self.bytes + record.locations().map_or(0, |it| it.bytes);
        let is_admitted = bytes <= SMALL_READ_BYTES
            && self.objects + span.indices().len() <= SMALL_READ_OBJECTS
            && record.piece(span.start).is_none()
            && !self.probed.contains(&span);
        if is_admitted {
            (self.bytes, self.objects) = (bytes, self.objects + span.indices().len());
            self.probed.push(span);
        }
        is_admitted
    }
}

/// Has the holders verify those of these pieces that are ready.
pub fn ask_holders_to_verify(ctx: &mut Context, objects: &Objects, spans: impl Iterator<Item = Span>) {
    let mut by_holder = Map::<_, Vec<_>>::default();
    for span in spans {
        let Some(locations) = objects.get(span.record).and_then(|it| it.locations()) else { continue };
        for (held, holders) in locations.holdings_with(span.indices()) {
            let pieces = (locations.stored_as(span.record), held.start.max(span.start)..held.end.min(span.end));
            for holder in holders.into_iter().filter(|&it| !ctx.is_dead(it)) {
                by_holder.entry(holder).or_default().push(pieces.clone());
            }
        }
    }
    for (holder, pieces) in by_holder {
        pieces.chunks(LIST_LIMIT).for_each(|it| ctx.send_to_node(holder, OwnerToNode::VerifyPieces(it.into())));
    }
}

impl Gets {
    pub fn tick_probes(&mut self, ctx: &mut Context, objects: &mut Objects) {
        let mut ended = Vec::new();
        for (&get, probe) in &mut self.probes {
            if let Some(answer) = probe.under_way.and_then(|it| ctx.take_answer(it)) {
                probe.under_way = None;
                ended.push((get, answer));
            }
        }
        let slow = self.unanswered.iter().filter(|(_, get)| {
            matches!(get.state, GetState::Waiting)
                && (2..=SMALL_READ_OBJECTS).contains(&get.spans.len())
                && ctx.now() - get.began_at >= LOOK_AHEAD_EVERY
                && !get.is_probe
        });
        for (get, mut spans) in Vec::from_iter(slow.map(|(&operation, get)| (operation, get.spans.clone()))) {
            let probe = self.probes.entry(get).or_default();
            spans.retain(|&span| !ctx.is_remote && probe.under_way.is_none() && probe.admit(ctx, objects, span));
            // No caller will check these bytes, so their holders must.
            match (!spans.is_empty()).then(|| self.start_in_outage(ctx, objects, &spans, Outage::default(), true)) {
                Some(Step::Pending(read)) => {
                    self.unanswered.entry(read).and_modify(|it| it.is_probe = true);
                    self.probes.entry(get).and_modify(|it| it.under_way = Some(read));
                }
                Some(Step::Done(answer)) => ended.push((get, answer)),
                None => {}
            }
        }
        for (&operation, get) in &self.unanswered {
            if matches!(get.state, GetState::Waiting)
                && get.spans.len() > 1
                && !get.is_probe
                && ctx.now() - get.began_at >= VERIFY_AWAITED_AFTER
            {
                let probe = self.probes.entry(operation).or_default();
                if !mem::replace(&mut probe.has_asked_holders, true) {
                    ask_holders_to_verify(
                        ctx,
                        objects,
                        get.spans.iter().copied().filter(|it| !probe.probed.contains(it)),
                    );
                }
            }
        }
        for (get, answer) in ended {
            if self.is_unanswered(get) && matches!(&answer, Answer::Failed(_, failure) if failure.is_loss()) {
                self.answer(ctx, get, answer);
            }
        }
    }

    /// A probe has no refs of its own, so it must end before its get's caller can drop those.
    #[inline]
    pub(super) fn end_probe(&mut self, ctx: &mut Context, get: OperationId) {
        if !self.probes.is_empty()
            && let Some(read) = self.probes.remove(&get).and_then(|probe| probe.under_way)
        {
            self.unanswered.remove(&read);
            ctx.close_operation(read);
        }
    }
}
