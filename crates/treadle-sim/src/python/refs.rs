//! The refs that a thread or an actor has in its variables. Each is one unit of the owner's reference count.

use treadle_core::owner::{Hints, Status};
use treadle_core::protocol::ids::{ObjectId, RecordId};

use super::Context;
use super::value::{Ref, spans_of};

#[derive(Debug)]
struct Variable {
    held: Ref,
    seen_ready: bool,
    /// Whether this is the first handle to a named actor, which is the handle that keeps the actor alive.
    sustains_name: bool,
}

#[derive(Debug, Default)]
pub struct Refs(Vec<Variable>);

impl Refs {
    /// Keeps a ref that the caller has already counted with the owner.
    pub fn adopt(&mut self, held: Ref) {
        self.0.push(Variable { held, seen_ready: false, sustains_name: false });
    }

    pub fn adopt_named(&mut self, actor: RecordId) {
        self.0.push(Variable { held: Ref::Actor(actor), seen_ready: false, sustains_name: true });
    }

    pub fn unpickle(&mut self, ctx: &mut Context, refs: &[Ref], hints: Hints) {
        if !refs.is_empty() {
            ctx.note(format_args!("acquires {refs:?}"));
            ctx.owner.acquire(&spans_of(refs), hints);
            for &held in refs {
                ctx.oracle.borrowed(ctx.owner.id(), held.object());
                self.adopt(held);
            }
        }
    }

    /// Removes the latest variable that holds this ref. The caller becomes responsible for releasing the ref.
    pub fn give_away(&mut self, held: Ref) {
        let place = self.0.iter().rposition(|variable| variable.held == held);
        self.0.remove(place.expect("the thread holds it"));
    }

    pub fn all(&self) -> Vec<Ref> {
        self.0.iter().map(|variable| variable.held).collect()
    }

    pub fn release_if(&mut self, ctx: &mut Context, mut unwanted: impl FnMut(&mut Context, Ref) -> bool) {
        self.0.retain(|variable| {
            if !unwanted(ctx, variable.held) {
                return true;
            }
            let object = variable.held.object();
            ctx.note(format_args!("releases {object:?}"));
            if variable.sustains_name {
                ctx.oracle.named_handle_dropped(object.record);
            }
            ctx.oracle.just_released.push(object);
            ctx.owner.release(object.span());
            false
        });
    }

    pub fn release_all(&mut self, ctx: &mut Context) {
        self.release_if(ctx, |_, _| true);
    }

    pub fn mark_ready(&mut self, object: ObjectId) {
        let same = self.0.iter_mut().filter(|variable| variable.held == Ref::Object(object));
        same.for_each(|variable| variable.seen_ready = true);
    }

    pub fn check_still_ready(&self, ctx: &Context) {
        for Variable { held, .. } in self.0.iter().filter(|variable| variable.seen_ready) {
            let record = held.object().record;
            let pending = ctx.owner.status(record) == Status::Pending && !ctx.owner.is_ready(record);
            assert!(!pending, "ready went back to pending: {held:?} in {:?}", ctx.owner.id());
        }
    }
}
