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
    pub(super) fn create_actor(&mut self, cx: &mut Context) {
        let actor = cx.owner.reserve_actor();
        if cx.rng.one_in(3) {
            self.ask(cx, Request::Name { claim: Some(actor) }, Vec::new(), None);
        } else {
            self.construct(cx, actor, false);
        }
    }

    pub(super) fn claim_for(actor: RecordId) -> NamedActor {
        NamedActor { actor, description: Default::default() }
    }

    /// Continues after the job's driver has said which actor has a name.
    pub(super) fn name_resolved(&mut self, cx: &mut Context, claim: Option<RecordId>, holder: Option<NamedActor>) {
        match (holder, claim) {
            (Some(holder), _) => {
                self.refs.unpickle(cx, &[Ref::Actor(holder.actor)], Default::default());
            }
            (None, Some(actor)) => self.construct(cx, actor, true),
            _ => {}
        }
    }

    fn construct(&mut self, cx: &mut Context, actor: RecordId, named: bool) {
        let mut template = Arc::unwrap_or_clone(draw_template(cx, Kind::Actor, Returns::Fixed(1)));
        template.demand = Resources::from_amounts([(ACTOR_RESOURCE, 1.0)]);
        template.strategy = cx.rng.of([Strategy::Default, Strategy::Spread]);
        let template = Arc::new(template);
        // Any task can find a named actor, including a task that the constructor waits for. A named actor is therefore
        // given only settled objects, so that the program cannot deadlock itself.
        let mut inputs = cx.rng.some(self.objects(cx), 1);
        inputs.retain(|&input| !named || cx.oracle.is_settled(input));
        let mut refs = self.draw_refs(cx);
        refs.retain(|held| !named || cx.oracle.is_settled(held.object()));
        let submission = self.draw_submission(cx, &template, function_for(&template), inputs.clone(), refs);
        cx.note(format_args!("creates actor {actor:?} on {inputs:?}, named {named}: {template:?}"));
        cx.owner.create_actor(actor, submission, named);
        cx.oracle.submitted(actor, template, inputs, None, self.task());
        if named { self.refs.adopt_named(actor) } else { self.refs.adopt(Ref::Actor(actor)) }
    }

    pub(super) fn call_methods(&mut self, cx: &mut Context) {
        let Some(actor) = cx.rng.pick(&self.actors()) else { return };
        for _ in 0..cx.rng.of([1, 1, 2, 4]) {
            let streams = cx.features.streams && cx.rng.one_in(6);
            let returns = if streams { Returns::Stream } else { Returns::Fixed(cx.rng.of([1, 1, 2])) };
            let template = draw_template(cx, Kind::Method, returns);
            // A worker's next task queues its calls behind these, and may be the task that makes their inputs. A worker
            // therefore passes only settled inputs, so that the program cannot deadlock itself.
            let mut inputs = cx.rng.some(self.objects(cx), 1);
            inputs.retain(|&input| cx.owner.id().is_driver() || cx.oracle.is_settled(input));
            self.call(cx, &template, Target::Actor(actor), inputs);
        }
    }

    pub(super) fn kill_or_look_up_actor(&mut self, cx: &mut Context) {
        match cx.rng.pick(&self.actors()) {
            Some(actor) if cx.features.cancels && cx.rng.one_in(2) => {
                let restart = cx.rng.one_in(2);
                cx.note(format_args!("kills {actor:?}, restart {restart}"));
                cx.oracle.killed_by_program(actor);
                cx.owner.kill_actor(actor, restart);
            }
            _ => self.ask(cx, Request::Name { claim: None }, Vec::new(), None),
        }
    }
}
