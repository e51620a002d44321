# A pool sent work to a process that had died while it was idle

## How it showed

After the node with an idle pool's process had been drained, the next `map` failed.

Found by an independent tester of the clients.

## The cause

The pool learned of a death only from a chunk that failed, and it never sends a chunk twice.

## The fix

An idle process first gets an empty call, whose result is an input of the chunks that follow. If that call fails, they
are sure not to have run, and go to other processes. A first try that looked for an immediate failure did not work, since
a call is queued before it is judged. The second try sent those chunks last, which an independent tester of the fixes
found. They now keep their places.

## The cost

There is one more round trip whenever an idle process gets work.

## The test

`test_a_pool_replaces_a_process_that_ended_while_it_was_idle` in `tests/faults/test_pools_under_faults.py`.
