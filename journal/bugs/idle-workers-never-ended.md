# Idle workers that had returned a put were never ended

## How it showed

Trials with different `env_vars` each left a worker behind, until a tiny task was killed for lack of memory.

Found by the independent review of a92818d.

## The cause

An idle worker stayed for as long as any process borrowed from it, although the driver could have inherited its records.

## The fix

An idle worker that is retired hands over and exits. It stays only while it has a task that it could run again for a borrower.

## The cost

More objects are inherited by the driver, which keeps them for a grace period if other workers borrow them.

## The test

`test_idle_workers_that_returned_a_put_are_ended`.
