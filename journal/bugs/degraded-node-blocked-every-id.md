# One degraded node blocked every id and every retry

## How it showed

One node of five lost its TCP packets while its heartbeats passed. No `--id` was taken, and no job was started again.

Found by a black-box test of submitted jobs.

## The cause

A census waited for every running node, and such a node is never given up on.

## The fix

A degraded node that does not answer counts as a silent one. So does any other that has not answered for 15 s.

## The cost

Each step of a submission still waits up to 3 s for such a node.

## The test

`test_an_id_starts_although_one_node_answers_nothing_but_heartbeats` in `tests/faults/test_ids_under_faults.py`.
