//! Sending tasks to a worker, and what is done with its reports.

use std::mem;

use crate::node::Node;
use crate::node::copying::commit::Storage;
use crate::node::scheduling::inputs::Inputs;
use crate::node::scheduling::tasks::Stage;
use crate::protocol::ids::{AttemptId, OwnerId};
use crate::protocol::message::{AttemptReport, AttemptResult, Execution, InputPieces, NodeToOwner, RetirePolicy};
use crate::protocol::task::{Kind, Template};

/// A worker is told to forget its functions when it has this many, or this much of them.
const MOST_FUNCTIONS: usize = 1024;
const MOST_FUNCTION_BYTES: usize = 256 << 20;

impl Node {
    pub(crate) fn feed_workers(&mut self) {
        while let Some(id) = self.workers.stirred.pop() {
            let Some(worker) = self.workers.all.get_mut(&id) else { continue };
            let ready = |attempt_id: &AttemptId| self.tasks[attempt_id].has_inputs();
            // A worker whose job ended as it started has not been told of that job, and is about to be killed.
            let able = worker.attached && self.jobs.contains_key(&worker.job);
            if able && !worker.unsent.is_empty() && worker.unsent.iter().all(ready) {
                let tasks = mem::take(&mut worker.unsent);
                self.prepare(id, tasks[0]);
                self.execute(id, &tasks);
            }
        }
    }

    /// Does what must come before a function or a constructor runs.
    fn prepare(&mut self, id: OwnerId, attempt_id: AttemptId) {
        let (task, worker) = (&self.tasks[&attempt_id], self.workers.all.get_mut(&id).expect("it is being fed"));
        let (template, function) = (task.batch.template.clone(), task.function.clone());
        let function = function.expect("an owner defines a function before it runs it");
        if !worker.functions.contains(&function.id) {
            let overfull = worker.functions.len() >= MOST_FUNCTIONS || worker.function_bytes >= MOST_FUNCTION_BYTES;
            if overfull {
                (worker.functions, worker.function_bytes) = Default::default();
            }
            worker.functions.insert(function.id);
            worker.function_bytes += function.code.len();
            if overfull {
                self.tell_owner(id, NodeToOwner::ForgetFunctions);
            }
            self.tell_owner(id, NodeToOwner::DefineFunction(function));
        }
        if let Some(timeout) = template.timeout {
            self.workers.set_deadline(id, Some(self.now + timeout));
        }
        if template.kind == Kind::Actor {
            self.host_actor(attempt_id, id);
        }
    }

    pub(super) fn execute(&mut self, id: OwnerId, tasks: &[AttemptId]) {
        let worker = self.workers.all.get_mut(&id).expect("it is being fed");
        worker.sent.extend(tasks);
        if worker.sent.len() == 1 && tasks.first().is_some_and(|task| self.tasks[task].may_share_a_worker()) {
            self.workers.on_last_task.insert(id);
        } else {
            self.workers.on_last_task.remove(&id);
        }
        let gpus = worker.grant.as_ref().map(|grant| grant.gpus.clone()).unwrap_or_default();
        let mut messages = Vec::new();
        for &attempt_id in tasks {
            let task = self.tasks.get_mut(&attempt_id).expect("it is being sent");
            self.last_id += 1;
            (task.stage, task.sent_as) = (Stage::Sent(id), self.last_id);
            assert!(task.streamed_to.take().is_none_or(|worker| worker == id), "its inputs went to another worker");
            let inputs = match mem::replace(&mut task.inputs, Inputs::NotAskedFor) {
                Inputs::Here(pieces) => pieces,
                _ => InputPieces::default(),
            };
            let (depth, arguments) = (task.rank.depth.0, task.arguments.clone());
            let input_ids = task
                .input_list
                .as_ref()
                .map(|(input_list, input_indices)| input_list.id_hash(input_indices))
                .unwrap_or_default();
            let execution = Execution { attempt_id, depth, arguments, inputs, input_ids, gpus: gpus.clone() };
            match messages.last_mut() {
                Some(NodeToOwner::Execute { batch, executions }) if *batch == task.batch => executions.push(execution),
                _ => messages.push(NodeToOwner::Execute { batch: task.batch.clone(), executions: vec![execution] }),
            }
        }
        messages.into_iter().for_each(|message| self.tell_owner(id, message));
    }

    pub(crate) fn on_worker_report(&mut self, id: OwnerId, mut report: AttemptReport) {
        let attempt_id = report.attempt_id.task();
        let Some(task) = self.tasks.get(&attempt_id).filter(|task| task.stage == Stage::Sent(id)) else { return };
        let (batch, job) = (task.batch.clone(), task.job);
        let template = &batch.template;
        let storage = Storage { inline_bytes: batch.inline_bytes, second_copy: template.second_copy, job: Some(job) };
        if report.attempt_id != attempt_id {
            return self.report_result(report, storage);
        }
        match (&report.result, template.kind) {
            (AttemptResult::NotStarted | AttemptResult::NoWorker, _) => return self.requeue(id, attempt_id),
            (AttemptResult::Succeeded(_), _)
            | (
                AttemptResult::Failed { .. }
                | AttemptResult::Interrupted { .. }
                | AttemptResult::InputMissingOutOfOrder(_),
                Kind::Method,
            )
            | (_, Kind::Function) => {}
            (_, Kind::Actor) => self.dismiss_actor(id, None),
            (AttemptResult::ActorGone { .. }, Kind::Method) => self.on_exit_actor(id),
            (&AttemptResult::InputMissing(miss), Kind::Method) => {
                return self.take_back_calls_from(id, attempt_id, miss);
            }
        }
        self.count_call(id, template);
        self.counters.tasks_finished += 1;
        self.note_result(attempt_id, &report.result);
        if let (Some(job), Some(took)) = (self.jobs.get_mut(&job), report.took) {
            job.note_run(&batch, took);
        }
        self.remember_run(job, id, &template.name, &mut report);
        self.remove_task(attempt_id);
        self.report_in_convoy(job, &batch, report, storage);
    }

    /// Retires the worker if it has run this function as often as one may.
    fn count_call(&mut self, id: OwnerId, template: &Template) {
        if template.max_calls > 0 {
            let worker = self.workers.all.get_mut(&id).expect("it has a task");
            let calls = worker.calls.entry(template.function).or_default();
            *calls += 1;
            if *calls >= template.max_calls {
                self.retire(id, RetirePolicy::WhenItsTasksEnd);
            }
        }
    }

    pub(super) fn requeue(&mut self, worker: OwnerId, attempt_id: AttemptId) {
        self.unassign(worker, attempt_id);
        self.enqueue(attempt_id);
        self.crowding.time_the_wait_of(self.now, attempt_id);
    }
}
