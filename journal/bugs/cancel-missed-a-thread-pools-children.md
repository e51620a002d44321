# A recursive cancellation missed the children that a kept thread pool had submitted

## How it showed

A task submitted its child through a pool that an earlier task of its worker had started. The child ran on after the task
was cancelled.

Found by an independent tester of the fixes.

## The cause

[What a leftover thread submits](stopping-a-task-lost-a-threads-work.md) belonged to the task that had left the thread,
whoever had given it the work.

## The fix

Once a function has left a thread, `ThreadPoolExecutor` and `ThreadPool` note which task gives them each piece of work. What
that work submits is a child of that task.

This stays open for a thread that takes its work from a queue of the program's own, since nothing shows whose work it does.
Counting its tasks as children of the running task was tried, and lost an earlier task's work, which is worse.

Passing the task on with each item of the queue was tried too. A thread that batches its items then submitted one task with the rows of a
finished task and of the running one, and the cancellation lost both. To Treadle that thread looks exactly like one that does not batch.

No rule can be right for every such thread. Take two programs whose thread takes orders from a plain list, and submits one while the second
task runs. In one the second task gave that order, and in the other the first task had left it. Both make the same calls to Treadle at the
same moments. The cancellation must stop the child in the one, and spare it in the other.

Never reusing a worker that has a leftover thread would make the question go away. But gRPC, tqdm, fsspec and most logging clients keep a
thread, so under any of them each task would cost a process, and would lose the module's caches.

So the rule is the one that loses nothing: **what a thread submits belongs to the task that started the thread.** The case is no longer
silent. The worker lists what earlier tasks' threads submit while a function runs. If that function is cancelled with its children, the
driver is warned of those that are unfinished, and told of three ways to be exact. The warning may be about an earlier task's own work.

## The cost

In such a worker, the methods that give those two pools work are wrapped.

## The test

`test_what_a_thread_pool_submits_is_a_child_of_the_task_that_gave_it_the_work`. The warning is tested by
`test_a_cancellation_warns_of_what_a_kept_thread_has_submitted` in `tests/observability/test_kept_threads.py`.
