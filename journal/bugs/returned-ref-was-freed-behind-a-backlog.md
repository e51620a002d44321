# A returned ref was freed while its result waited for a slow driver

## How it showed

A task returned an actor's ref, and its worker was killed. The result took 50 s to reach a remote driver, and the ref inside gave `ObjectFreedError`.

Found by a black-box test of refs on slow links.

## The cause

The barrier that ends a dead borrower's grace period asked every process, but the ref was with none. It was in a node's channel.

## The fix

A node does not answer a job's barrier while it has an undelivered result with refs from one of the job's dead workers.

## The cost

A dead borrower's objects are kept until such results have arrived.

## The test

`tests/fixed_issues/returned_ref_is_freed_while_its_result_queues_for_a_slow_driver.py`.
