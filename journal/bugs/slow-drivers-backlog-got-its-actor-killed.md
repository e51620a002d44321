# A slow driver's own backlog got its actor killed for a GPU

## How it showed

A remote driver sent 50 MB of calls over a slow link. Its trainer, which could be restarted, was killed for another job, and then answered from fresh state.

Found by a black-box test of the actors.

## The cause

A lease's request and grant wait behind calls and results, and the node took 15 s without a grant for silence.

## The fix

A lease lapses only after 15 s without any packet from its owner. It still runs out without a grant, so no two instances run calls at once.

## The cost

One look-up for each packet from a process.

## The test

`tests/fixed_issues/slow_drivers_own_calls_get_its_gpu_actor_killed.py`.
