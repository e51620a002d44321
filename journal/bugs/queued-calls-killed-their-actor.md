# Queued calls filled their actor, or held back another group

## How it showed

1,200 queued calls with inputs of 500 kB had their actor killed for its memory. Behind 70,000 calls, a call in an idle
concurrency group never started.

Found by the independent review of a92818d.

## The cause

A node sent every call to the worker as soon as it had its inputs. A caller's limit on calls in flight covered all
groups together.

## The fix

Each concurrency group is sent its calls in windows of 32 MiB, and the next window opens when the worker starts the last
call of the one before. A call that is held back still hears of a lost input. The node queues each group's calls apart, and
the caller's limit does not hold back the calls that it made before its latest change of group.

## The cost

A caller that keeps changing between groups escapes its own limit, though not the node's. `Execution` has a new field, and `CallStarted` is a new
message.

## The test

The first three tests of `tests/actors/test_actor_resources.py`, and the last two of
`tests/actors/test_concurrency_groups.py`.
