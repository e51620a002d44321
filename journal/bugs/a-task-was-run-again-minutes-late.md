# A task was run again minutes late

## How it showed

In the check at 34fc6939, a remote driver's task of 1.2 s started just after packet loss had ended, and its worker recorded nothing
more. It was run again 175 s later, as the driver's machine woke from a suspension. Its waiter had no error meanwhile.

In the same run, tasks that need two CPUs waited 44 s, an actor's call was answered after 33 s, and a task failed with
`OutOfDiskError` although no disk had been filled on purpose.

Found by the black-box check.

## The cause

After the loss, a backlog of tasks with `num_cpus=0` started at once, and the node killed two of them for lack of memory. A killed task
waited for every task without which it would have had an eighth more memory. These victims were small, so that meant nearly every
task on the node, and one of those was the check's task that never ends. While a victim waits, its node starts no other task of
its job. The history shows no task of that job on that node for those 175 s, while other jobs' tasks ran there. The rule is older
than the fixes that came just before the run.

The 44 s and the 33 s were waits for a slot. The call's input was an ordinary task, which started after 33 s. Both fell within the
175 s, and both began while a second node was frozen, so the job had as few as two of the four nodes. The history does not say where a
task was queued, so it is only likely that they were queued on the node that held their job back.

The `OutOfDiskError` was true. Three nodes shared a disk of 2 GiB, and the only other machine had been frozen for 26 s when their logs
began to show "No space left on device". At that commit a full disk did not make lineage give way, which 76ee1be1 restored.

## The fix

After its first kill, a task waits only until its remaining competitors use under an eighth of the limit, and under half of what they
all used (`node/executor/scheduler/solo_retries.rs`). If it is then killed again, it waits for them all, and does not fail.

**Still open** is the wait for a competitor that is large and runs for long, or for any competitor after a second kill, a kill by the
kernel or a failed allocation. The node does not tell the owner of a kill, so the task stays there although another node has room. Letting the
owner recall it would lose the count of its kills, and it could be killed on one busy node after another.

A fix was built and undone. The owner could recall such a task for an idle slot after 4 s, which doubled with each attempt. Testers then saw
a task that used to wait and succeed fail for good beside a large actor. Sending it back to its first node cured that. But an owner sees only
idle slots, and not free memory, so a task that is known to be large could still get another job's task killed. That is worse than a wait.
A fix needs nodes to report their free memory.

## The cost

A task that needs over seven eighths of the limit may be killed once more than before.

## The test

`test_a_small_task_that_never_ends_does_not_hold_up_the_retry_of_one_of_a_crowd` in `tests/scheduling/test_out_of_memory.py`, and
`a_task_does_not_wait_for_the_last_of_its_competitors_if_that_uses_little` in the executor's tests. What is open is shown by
`a_task_that_was_killed_for_its_memory_beside_an_endless_one_goes_to_an_idle_node`, a staged fault that is expected to fail. A script on real processes passed by chance in 1 of 23 runs.

The check was run again with the fix (`--seed 1837 --seconds 300 --nodes 2 --only lose-large freeze-node suspend`), and had no violation.
No task was killed for its memory in that run, and no disk became full, so it says nothing of the fix itself.
