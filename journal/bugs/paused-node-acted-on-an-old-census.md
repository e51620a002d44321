# A paused node started an id that had succeeded meanwhile

## How it showed

A node was paused a second after it took a submission. The job ran through another node. When the first woke, it ran the command again.

Found by a black-box test of submitted jobs.

## The cause

A census had no age. The others stop asking a node once they have given up on it, and so never saw its intent.

## The fix

A census is one round of answers, and is good for 10 s. After its record has reached the replicas, a node asks them once more before the command begins.

## The cost

One more round trip to three nodes before a command with an id or retries begins.

## The test

`test_a_node_that_was_paused_during_its_census_does_not_start_an_id_that_has_since_succeeded` in `tests/faults/test_ids_under_faults.py`.
