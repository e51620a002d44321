# An `--id` ran again once the history was full

## How it showed

An id ran twice after the history had dropped its record. Either its node had crashed or been drained before telling the others of its success, or it was still running on a paused node. Found by fault tests of the operator's tools.

## The cause

Only the job's own node made the lasting note of a success. And a census excused every missing record that was older than a full history, even that of a job on a silent node.

## The fix

A node that is given a succeeded record notes the success itself. A missing record is not excused while its node is listed as living and does not answer.

## The cost

An id whose failed job has been dropped from the history gives 75 while that job's node is silent. A drain still hands over only records, so a node that was silent until the record had been dropped does not learn of the success from it.

## The test

In `tests/fixed_issues`: `drains_lose_the_note_that_an_id_has_succeeded.py`, `success_is_forgotten_if_its_node_crashes_before_noting_it.py` and `id_on_a_silent_node_runs_again_once_the_history_is_full.py`.
