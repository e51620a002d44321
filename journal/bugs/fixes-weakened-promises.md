# Fixes weakened promises and tests

## How it showed

The documents promised less than at 9677b56d in a dozen places, and seven tests checked less.

Found by independent readings of the fixes.

## The cause

Where a fix had a cost, the promise was rewritten to match it.

## The fix

These hold again: a silent task's actors owe their hooks unless it is replaced, a named run notices a long string that is replaced,
and unfinished work in an executor fails a submitted job.

These have their old words again, and **are still open**:

| Promise | Why it is not kept |
|---|---|
| An idempotent task starts again after 2 s. | Repairs begin at the same 2 s, and nothing tells a task that killed its node from one that did not. The further second was taken out as a trial. Tasks that froze two nodes then lost 6 to 10 of 168 puts in four runs of four, against none in four with it. Starting on several nodes at once lost up to 60. |
| The same for its lost result | If that needs a task which is not idempotent, it contradicts the promise that a pause of 10 s repeats no such task. |
| A `Queue` keeps at most half the stores. | A retry needs every item that its task took, so at that bound a reader's items were [lost with the disk empty](endless-queue-reader-filled-the-store.md). |
| A stop sends SIGTERM. | A node that is out of touch cannot tell whether its command has been replaced, and a replaced one's handler [deleted its successor's output](replaced-life-ran-its-clean-up.md). |
| A task is not run again for lack of room. | Its result is held for 15 s. To hold it for ever would hang a job that can never fit, and to fail it then would refuse jobs that finish today through their retries. |
| A removal frees the bundles. | A dropped actor needs its resources [until it has flushed](dropped-actor-was-killed-with-its-group.md). One that still has a handle could die at once, if its node first asked its creator. That has not been tried. |

The trial also found that idempotent tasks which freeze every node at once still lose objects, even with the further second. [A later design](../quarantine.md) ended that.

These stay, because they are the rules that the fixes were to follow:

| Change | The rule |
|---|---|
| A rerun gets four more tries. | "One that fails for a passing reason is tried again." Nothing tells which errors will pass. |
| A lack of disk is reported later. | "A passing shortage makes new work wait." |
| A rerun leaves a dead node or a full bundle. | "A rerun sees the same context as the first run, wherever it has to run", and "a job that fitted the first time fits when it is computed again". |
| `AmbiguousPutError` | "If the outcome cannot be known, the error says so." |
| A node with no readable disk takes no copies from a drain. | "What is reported as saved, or as repaired, has the copies that the documents say." |

## The cost

None.

## The test

Expected to fail: `tests/faults/test_promises_that_safety_delays.py`, and `queue_log_makes_puts_fail_that_used_to_fit.py` in `tests/known_issues`.

Strict again: `test_a_shutdown_that_cancels_frees_the_slots_and_wakes_those_who_wait`, `test_searches_of_a_copy.py`, `late_attempt.py`,
`test_a_result_that_needs_an_ended_actor_gives_a_final_error_once_all_its_copies_are_gone` and `reruns_subtask_runs_where_the_first_was_unschedulable.py`.

A later reading found more, which are restored too. `test_a_task_is_not_repeated_because_the_disks_stay_full` is expected to fail.
The tests of full disks have their plain argument again, beside the one with a ref. Those of an ended actor also kill a node with no wait for the
further copy. The test of a set refuses a rerun, and `late_attempt.py` gives scratch files no time to go. The simulator corrupts the steps of a repair.
