//! The steps of a program that create objects: tasks, shuffles, streams and puts.

use std::sync::Arc;
use std::time::Duration;

use treadle_core::owner::{Submission, Target};
use treadle_core::protocol::ids::{FunctionId, ObjectId, RecordId};
use treadle_core::protocol::resources::{CPU, Resources};
use treadle_core::protocol::task::{Environment, Function, Kind, Returns, Strategy, Template};

use super::Context;
use super::script::{MOST_DRAWN_REFS, Script};
use super::value::{Call, CallEnd, Ref, Value, padded, spans_of};

/// A function that nearly always returns at once.
const BRIEF: FunctionId = FunctionId([0xff; 16]);

impl Script {
    pub(super) fn call_function(&mut self, ctx: &mut Context) {
        let returns = ctx.rng.of([1, 1, 1, 2, 5]);
        let template = draw_template(ctx, Kind::Function, Returns::Fixed(returns));
        let mut inputs = ctx.rng.some(self.objects(ctx), 3);
        // This sometimes submits a chain of tasks, and may drop the refs to the middle of the chain.
        for _ in 0..ctx.rng.of([1, 1, 1, 3]) {
            let previous = std::mem::take(&mut inputs);
            let is_link = |held: Ref| previous.contains(&held.object());
            let task = self.call(ctx, &template, function_for(&template), previous.clone());
            if ctx.rng.one_in(3) {
                self.refs.release_if(ctx, |_, held| is_link(held));
            }
            inputs.push(task.object(0));
        }
    }

    pub(super) fn shuffle(&mut self, ctx: &mut Context) {
        let (maps, reduces) = (ctx.rng.within(1..5), ctx.rng.of([2, 3, 4, 9]));
        let mapper = draw_template(ctx, Kind::Function, Returns::Fixed(reduces));
        let reducer = draw_template(ctx, Kind::Function, Returns::Fixed(1));
        let (map, reduce) = (function_for(&mapper), function_for(&reducer));
        let maps: Vec<RecordId> = (0..maps).map(|_| self.call(ctx, &mapper, map.clone(), Vec::new())).collect();
        for index in 0..reduces {
            let column = maps.iter().map(|map| map.object(index));
            if maps.len() > MOST_DRAWN_REFS && index % 3 > 0 && ctx.features.nested_refs && !self.is_in_actor() {
                self.call_with_refs(ctx, &reducer, reduce.clone(), Vec::new(), column.map(Ref::Object).collect());
            } else {
                self.call(ctx, &reducer, reduce.clone(), column.collect());
            }
        }
        self.refs.release_if(ctx, |ctx, held| maps.contains(&held.object().record) && !ctx.rng.one_in(8));
    }

    /// Submits enough brief tasks for them to be dispatched in batches. Often they all read one object.
    pub(super) fn fan_out(&mut self, ctx: &mut Context) {
        let mut template = Arc::unwrap_or_clone(draw_template(ctx, Kind::Function, Returns::Fixed(1)));
        template.function = BRIEF;
        let (function, template) = (function_for(&template), Arc::new(template));
        let inputs = ctx.rng.some(self.objects(ctx), 1);
        let tasks: Vec<RecordId> =
            (0..ctx.rng.within(8..40)).map(|_| self.call(ctx, &template, function.clone(), inputs.clone())).collect();
        self.refs.release_if(ctx, |ctx, held| tasks.contains(&held.object().record) && !ctx.rng.one_in(4));
    }

    pub(super) fn start_stream(&mut self, ctx: &mut Context) {
        let returns = ctx.rng.of([Returns::Stream, Returns::Stream, Returns::Dynamic]);
        let template = draw_template(ctx, Kind::Function, returns);
        let inputs = ctx.rng.some(self.objects(ctx), 1);
        self.call(ctx, &template, function_for(&template), inputs);
    }

    /// Submits a function or a method call, and keeps the refs that it returns.
    pub(super) fn call(
        &mut self,
        ctx: &mut Context,
        template: &Arc<Template>,
        target: Target,
        inputs: Vec<ObjectId>,
    ) -> RecordId {
        let refs = self.draw_refs(ctx);
        self.call_with_refs(ctx, template, target, inputs, refs)
    }

    fn call_with_refs(
        &mut self,
        ctx: &mut Context,
        template: &Arc<Template>,
        target: Target,
        inputs: Vec<ObjectId>,
        refs: Vec<Ref>,
    ) -> RecordId {
        let actor = target.actor();
        let submission = self.draw_submission(ctx, template, target, inputs.clone(), refs.clone());
        ctx.owner.renew(ctx.permit).expect("no program here can fill a backlog");
        let task = ctx.permit.admit(&submission).expect("it was just renewed");
        let template = submission.template.clone();
        ctx.owner.submit(task, submission);
        ctx.note(format_args!("submits {task:?} on {inputs:?}, actor {actor:?}: {template:?}"));
        ctx.oracle.submitted(task, template.clone(), inputs, actor, self.task());
        self.record_creation(task);
        self.passed_on.extend(refs);
        match template.returns {
            Returns::Fixed(count) => (0..count).for_each(|index| self.refs.adopt(Ref::Object(task.object(index)))),
            Returns::Dynamic => self.refs.adopt(Ref::Object(task.object(0))),
            Returns::Stream => self.streams.push(task),
        }
        task
    }

    pub(super) fn draw_submission(
        &self,
        ctx: &mut Context,
        template: &Arc<Template>,
        target: Target,
        inputs: Vec<ObjectId>,
        refs: Vec<Ref>,
    ) -> Submission {
        let features = ctx.features;
        let nested = spans_of(&refs);
        for held in &refs {
            if !matches!(held, Ref::Object(_)) {
                ctx.owner.mark_actor(held.object().record);
            }
        }
        let brief = template.function == BRIEF && !ctx.rng.one_in(20);
        let busy = !brief && (features.nested_tasks || features.nested_refs);
        let longest_micros = match ctx.rng.one_in(4) {
            _ if brief => 50,
            true if features.long_tasks => 20_000_000,
            _ => 100_000,
        };
        let call = Call {
            hints: ctx.owner.hints(&nested),
            refs,
            depth: self.depth() + 1,
            under_actor: self.is_in_actor() || template.kind != Kind::Function,
            steps: if busy && (features.forwards_refs || ctx.rng.one_in(2)) {
                ctx.rng.within(1..if features.forwards_refs { 3 } else { 7 - self.depth() })
            } else {
                0
            },
            sleep: ctx.rng.micros(10..longest_micros),
            result_bytes: if brief { 0 } else { ctx.draw_size() },
            items: ctx.rng.within(0..5),
            deterministic: !features.forwards_refs && !ctx.rng.one_in(3),
            end: match ctx.rng.within(0..20) {
                0 if features.exceptions => CallEnd::Raise,
                1 | 2 if features.exceptions && template.kind != Kind::Actor => CallEnd::Flake,
                3 if features.cancels && template.kind == Kind::Method => CallEnd::ExitActor,
                _ => CallEnd::Return,
            },
        };
        let padding = if ctx.rng.one_in(20) { ctx.draw_size() } else { 0 };
        let arguments = padded(&call, padding).into();
        let mut template = template.clone();
        // This takes no draw of its own, so that the seeds which once failed go on making the same calls.
        let choice = call.sleep.as_micros() as usize;
        if !inputs.is_empty() && choice.is_multiple_of(3) {
            Arc::make_mut(&mut template).streams_inputs_from = Some((choice / 3 % inputs.len() / 2) as u32);
        }
        Submission {
            template,
            target,
            arguments,
            inputs,
            put_bytes: 0,
            nested,
            parent: self.running().map(|it| it.task),
            call: None,
        }
    }

    pub(super) fn put(&mut self, ctx: &mut Context) {
        let refs = self.draw_refs(ctx);
        let nested = spans_of(&refs);
        let value = Value { stamp: ctx.rng.bits(), index: 0, hints: ctx.owner.hints(&nested), refs };
        let piece = value.to_piece(ctx.draw_size(), |bytes| ctx.owner.next_put_id(bytes, !nested.is_empty()));
        let second_copy = !(ctx.features.options && ctx.rng.one_in(4));
        let bytes = piece.len();
        let object = ctx.owner.put(piece.clone(), nested, second_copy);
        // Some puts stand for large arguments.
        if value.stamp.is_multiple_of(4) {
            ctx.owner.keep_argument(object, piece);
        }
        ctx.note(format_args!("puts {object:?}, {bytes} bytes, second copy {second_copy}, with {:?}", value.refs));
        ctx.oracle.put(object, &value, second_copy);
        self.record_creation(object.record);
        self.passed_on.extend(value.refs);
        self.refs.adopt(Ref::Object(object));
    }

    /// Draws some refs to pickle inside a value or a task's arguments.
    pub(super) fn draw_refs(&self, ctx: &mut Context) -> Vec<Ref> {
        if ctx.features.nested_refs { ctx.rng.some(self.usable(ctx), MOST_DRAWN_REFS as u32) } else { Vec::new() }
    }

    /// Half of the time, drops the refs that this step has passed on, so that the receiver has the only ones left.
    pub(super) fn hand_over(&mut self, ctx: &mut Context) {
        let passed_on = std::mem::take(&mut self.passed_on);
        if ctx.rng.one_in(2) {
            self.refs.release_if(ctx, |_, held| passed_on.contains(&held));
        }
    }

    fn record_creation(&mut self, record: RecordId) {
        if let Some(running) = self.running_mut() {
            running.created.push(record);
        }
    }
}

pub fn draw_template(ctx: &mut Context, kind: Kind, returns: Returns) -> Arc<Template> {
    let function = u128::from(ctx.rng.within(0..4));
    let mut template = Template {
        kind,
        function: FunctionId(function.to_le_bytes()),
        name: String::new(),
        returns,
        resources: Resources::default(),
        strategy: Strategy::Default,
        label_selector: Default::default(),
        retries: ctx.rng.of([0, 1, 3]),
        is_idempotent: function < ctx.features.idempotent_functions,
        max_calls: 0,
        timeout: None,
        second_copy: !(ctx.features.options && ctx.rng.one_in(4)),
        may_be_passed: kind == Kind::Method && function == 0,
        concurrency: 1,
        replaces: None,
        serves_rerun: None,
        refused_nodes: Default::default(),
        suspect_parent: None,
        left_bundle: None,
        tenure: None,
        streams_inputs_from: None,
        concurrency_group: 0,
        details: Default::default(),
        folder: Default::default(),
        preload: Default::default(),
        environment: Default::default(),
    };
    if kind == Kind::Function {
        template.resources = Resources::from_amounts([(CPU, ctx.rng.of([1.0, 1.0, 1.0, 0.5, 0.0]))]);
        template.strategy = ctx.rng.of([Strategy::Default, Strategy::Default, Strategy::Spread]);
        template.retries = 3;
        if ctx.features.options {
            draw_options(ctx, &mut template);
        }
    }
    if ctx.features.environments && kind != Kind::Method {
        let settings = ctx.rng.of(["", "variables", "packages", "other packages"]);
        template.environment = Environment {
            settings: settings.into(),
            installs_packages: settings.contains("packages"),
            ..Environment::default()
        };
    }
    Arc::new(template)
}

fn draw_options(ctx: &mut Context, template: &mut Template) {
    match ctx.rng.within(0..8) {
        0 | 1 => template.retries = 0,
        2 => template.max_calls = ctx.rng.within(1..3),
        3 => template.timeout = Some(Duration::from_millis(ctx.rng.of([20, 3_000]))),
        4 => template.strategy = Strategy::OnNode { node: ctx.owner.node().id, soft: ctx.rng.one_in(2) },
        _ => {}
    }
}

pub fn function_for(template: &Template) -> Target {
    Target::Function(Arc::new(Function { id: template.function, code: template.function.0.to_vec().into() }))
}
