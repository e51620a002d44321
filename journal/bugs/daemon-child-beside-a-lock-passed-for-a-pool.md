# A daemon child beside a lock passed for a pool

## How it showed

A task left an upload in a `multiprocessing` child with `daemon=True`. It was killed, and the job succeeded if the worker had a lock or an event.

Found by a black-box test of submitted jobs.

## The cause

Any daemon with a semaphore was taken for part of a pool.

## The fix

A pool needs a way to be given work. So a daemon counts unless its worker has a `multiprocessing` connection, as each queue does.

**Still open:** an upload beside a queue. It looks like a library's own idle pool, such as a data loader's.

## The cost

A worker searches its heap once for each new daemon that is not a `Pool`'s. An idle daemon that shares only locks or events gets 75, as one that shares nothing did.

## The test

`test_a_daemon_child_counts_unless_it_can_be_given_work` in `tests/faults/test_receipts_for_processes.py`.
