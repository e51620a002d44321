# A rerun gave up for a taken name or a refused connection

## How it showed

Three reruns that each made a helper actor of the same name ran at once, and two of the results were lost for good. So was a result whose rerun met a `ConnectionError`.

Found by a black-box test of reruns.

## The cause

`is_a_lack` did not count those errors as passing.

## The fix

It counts the taken name of an actor or a group, the errors of a network that is down, a busy lock or port, and the statuses of a busy server. A rerun that meets a dead owner, or whose subtask meets a dead actor, spends its retries, since those may have been its own.

## The cost

A rerun whose server or name never comes back is tried every 8 s for as long as its result is wanted, and its readers get errors that are not final.

## The test

`tests/faults/test_hindered_reruns.py`.
