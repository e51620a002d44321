//! The steps of a program that create, name, call and kill actors.

use std::sync::Arc;

use treadle_core::owner::Target;
use treadle_core::protocol::ids::RecordId;
use treadle_core::protocol::message::NamedActor;
use treadle_core::protocol::resources::Resources;
use treadle_core::protocol::task::{Kind, Returns, Strategy};

use super::Context;
use super::calls::{draw_template, function_for};
use super::reads::Request;
use super::script::Script;
use super::value::Ref;

/// A resource of which each actor holds one unit, and each node has plenty. It shows whether actors give back what they
/// held, without starving tasks of CPUs.
pub const ACTOR_RESOURCE: &str = "actor";

impl Script {
    pub(super) fn create_actor(&mut self, ctx: &mut Context) {
        let actor = ctx.owner.reserve_actor();
        if ctx.rng.one_in(3) {
            self.ask(ctx, Request::Name { claim: Some(actor) }, Vec::new(), None);
        } else {
            self.construct(ctx, actor, false);
        }
    }

    pub(super) fn claim_for(actor: RecordId) -> NamedActor {
        NamedActor { actor, description: Default::default() }
    }

    /// Continues after the job's driver has said which actor has a name.
    pub(super) fn name_resolved(&mut self, ctx: &mut Context, claim: Option<RecordId>, holder: Option<NamedActor>) {
        match (holder, claim) {
            (Some(holder), _) => {
                self.refs.unpickle(ctx, &[Ref::Actor(holder.actor)], Default::default());
            }
            (None, Some(actor)) => self.construct(ctx, actor, true),
            _ => {}
        }
    }

    fn construct(&mut self, ctx: &mut Context, actor: RecordId, named: bool) {
        let mut template = Arc::unwrap_or_clone(draw_template(ctx, Kind::Actor, Returns::Fixed(1)));
        template.resources = Resources::from_amounts([(ACTOR_RESOURCE, 1.0)]);
        template.strategy = ctx.rng.of([Strategy::Default, Strategy::Spread]);
        let template = Arc::new(template);
        // Any task can find a named actor, including a task that the constructor waits for. A named actor is therefore
        // given only settled objects, so that the program cannot deadlock itself.
        let mut inputs = ctx.rng.some(self.objects(ctx), 1);
        inputs.retain(|&input| !named || ctx.oracle.is_settled(input));
        let mut refs = self.draw_refs(ctx);
        refs.retain(|held| !named || ctx.oracle.is_settled(held.object()));
        let submission = self.draw_submission(ctx, &template, function_for(&template), inputs.clone(), refs);
        ctx.note(format_args!("creates actor {actor:?} on {inputs:?}, named {named}: {template:?}"));
        ctx.owner.create_actor(actor, submission, named);
        ctx.oracle.submitted(actor, template, inputs, None, self.task());
        if named { self.refs.adopt_named(actor) } else { self.refs.adopt(Ref::Actor(actor)) }
    }

    pub(super) fn call_methods(&mut self, ctx: &mut Context) {
        let Some(actor) = ctx.rng.pick(&self.actors()) else { return };
        for _ in 0..ctx.rng.of([1, 1, 2, 4]) {
            let streams = ctx.features.streams && ctx.rng.one_in(6);
            let returns = if streams { Returns::Stream } else { Returns::Fixed(ctx.rng.of([1, 1, 2])) };
            let template = draw_template(ctx, Kind::Method, returns);
            // A worker's next task queues its calls behind these, and may be the task that makes their inputs. A worker
            // therefore passes only settled inputs, so that the program cannot deadlock itself.
            let mut inputs = ctx.rng.some(self.objects(ctx), 1);
            inputs.retain(|&input| ctx.owner.id().is_driver() || ctx.oracle.is_settled(input));
            self.call(ctx, &template, Target::Actor(actor), inputs);
        }
    }

    pub(super) fn kill_or_look_up_actor(&mut self, ctx: &mut Context) {
        match ctx.rng.pick(&self.actors()) {
            Some(actor) if ctx.features.cancels && ctx.rng.one_in(2) => {
                let restart = ctx.rng.one_in(2);
                ctx.note(format_args!("kills {actor:?}, restart {restart}"));
                ctx.oracle.killed_by_program(actor);
                ctx.owner.kill_actor(actor, restart);
            }
            _ => self.ask(ctx, Request::Name { claim: None }, Vec::new(), None),
        }
    }
}
