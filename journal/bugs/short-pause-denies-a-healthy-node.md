# A short pause makes a worker deny that a healthy node exists

## How it showed

A task submitted a child that was tied to another node, while its own node's daemon was paused for 5 s. The child failed for good
with "node X is not in this cluster".

Found by an independent tester of the core.

## The cause

A worker asks for the list of members when it first submits something. A node that was not on the list after 2 s was taken not to exist,
even if no list had come.

## The fix

Those 2 s count only while the process has the list and its own node answers.

## The cost

None.

## The test

`a_worker_whose_node_is_paused_before_it_has_listed_the_members_waits_for_a_node_that_its_task_is_tied_to`, among the staged faults.
