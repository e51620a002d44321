# `down` discarded a living job's objects in silence

## How it showed

`treadle down` said only how many nodes it had stopped, although a job's only copies had gone with them.

Found by an independent tester of the release.

## The cause

It only sent signals, and never asked what the nodes held.

## The fix

It asks each node first, and names every job that has objects, workers, a driver or a command there. It also names a node that does not answer.
It does not refuse, because it is the command that cleans up whatever state a machine is in.

## The cost

One local request to each node. A paused node holds it up for 2 s more.

## The test

`test_down_names_the_living_jobs_whose_objects_it_discards`, in `tests/operations/test_submit.py`.
