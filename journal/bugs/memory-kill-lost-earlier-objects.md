# A memory kill lost what earlier tasks had created

## How it showed

A task put a value and gave its ref to an actor. A later task in the same worker leaked memory and was killed, and the
actor got `OwnerDiedError`.

Found by a developer or an independent reviewer, while fixing or attacking other bugs. Which of them was not recorded.

## The cause

The node killed the worker at once, and only refs that a task has returned have an heir.

## The fix

A victim that has created records and has run earlier tasks or calls is halted, as at the end of a drain, and hands its records to
the driver. It waits for none of its children, and is killed if that takes over 2 s.

An actor or an unfinished child cannot be handed over, and waiting for one would keep the victim's memory for an unlimited
time. So a worker that has such *dependents* gets no further task until they have ended. That also covers a later task's
crash, its forced cancellation and a kill by the kernel, none of which leaves time for a handover.

This cannot be done without limit. Each such worker is a process, so 100,000 tasks that each return a pending ref would
need 100,000 processes, and holding those tasks back could deadlock. Beyond 16 such workers for a job on a node, or two
for each CPU, they are used again. Short tasks of one function also still follow each other in one worker.

So that limit now matters only for a crash. Treadle itself does not kill a worker with dependents in order to stop a task. For
a forced cancellation it halts the worker. For memory it interrupts the task, since only unwinding frees what the task holds.
The task then ends as if its worker had been killed, and the process stays until nobody needs its dependents. If the node is
still short once the worker's program has stopped, the memory is not the task's to give back, and the worker hands over and
is killed. That kill, and a crash, are the owner's death that [the promises](../../docs/promises.md) allow.

A second reason to stop a worker, such as a forced cancellation of a victim, used to kill it amid its handover. It no longer does.

## The cost

The victim's memory comes free up to 2 s later. A job whose tasks leave work running has more idle workers.
In a worker that stays, [a native call](native-call-outlasts-a-halt.md) goes on for 2 s, and a victim that ignores the interrupt grows for 2 s more.
`WorkerHasDependents` is a new message, and `BeforeItIsKilled` a new policy of retirement.

## The test

`test_a_memory_kill_does_not_lose_what_an_earlier_task_put`, `test_any_victim_hands_over_what_was_put_earlier`,
`test_stopping_a_task_spares_what_earlier_tasks_left_running_in_its_worker`,
`test_cancelling_a_short_task_by_force_spares_the_children_of_those_before_it`,
`test_a_needed_worker_that_keeps_the_memory_of_its_stopped_task_is_killed`,
`test_the_end_of_a_worker_does_not_lose_what_an_earlier_task_left_running` and
`test_tasks_that_each_leave_a_child_pending_do_not_each_keep_a_process` in `tests/scheduling/test_out_of_memory.py`.
