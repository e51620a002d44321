# The reruns of a task whose `get` timed out took every CPU

## How it showed

A task gave its subtask 2 s with `get(timeout=2)`. After a node was killed, the subtask of each rerun waited for ever for a file that had
gone. Within 25 s those subtasks held every CPU, and no other task could run.

Found by an independent tester of the fixes.

## The cause

[An earlier fix](rerun-that-meets-the-fault-is-final.md) tried such a rerun again without limit, and each try left its subtask running.

## The fix

A rerun that ends with a timeout first waits for its unfinished subtasks, and lends its CPUs meanwhile. It waits for at most five minutes,
because a subtask may be meant to run for ever. A rerun that holds anything but CPUs does not wait. A first version did, and a tester
showed it keeping the only licence for ever from the subtask that it waited for. That version also missed the siblings of that subtask.

**The rest was [cured later](timed-out-reruns-left-endless-grandchildren.md).** Tasks that never end still piled up if they are not the rerun's own subtasks, or if the rerun does not wait, and
otherwise by one in five minutes. Cancelling them could leave a file half written. Giving up on such a rerun was built, and
[lost results](rerun-that-times-out-on-a-future-is-lost.md) whose subtasks were only waiting for another rerun, which is worse.

## The cost

Such a rerun keeps its worker while it waits, and readers have an error that is not final.

## The test

`test_a_rerun_that_gave_up_on_a_subtask_is_not_tried_again_until_that_has_ended` and
`test_a_rerun_that_timed_out_lets_its_subtask_have_the_resource_that_it_holds`.
