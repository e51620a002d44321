# `why` misses a deadlock beside a slow task

## How it showed

An actor's call got a list of a slow task and of a call to itself. `why` said only that it was waiting for the slow task.

Found by an independent tester of the operator's tools.

## The cause

An explanation is a chain, so a blocked call names only one of the refs that it waits for (`first_awaited_record`).

## The fix

None yet. The chain would have to become a search, with a list of links in each answer. What `why` says is true, and it reports the
deadlock once the slow task has ended.

## The cost

None.

## The test

`tests/known_issues/promise/why_misses_a_deadlock.py`, which is expected to fail.
