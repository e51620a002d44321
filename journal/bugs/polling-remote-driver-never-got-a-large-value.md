# A remote driver that polled never got a large value

## How it showed

`get(ref, timeout=1)` timed out for ever on a value that the link carried in 3.4 s. For that reason the fetch of a large exception ignored `timeout`.

Found by a black-box test of the waits.

## The cause

What arrived for a `get` that had timed out was thrown away, and the next `get` asked for every byte again.

## The fix

The read goes on, and the next `get` of the same objects takes it over, or takes its result (`owner/reads/get/left_reads.rs`). The read keeps its deadline for progress, so a stuck one ends. A large exception's fetch now has its caller's timeout.

**A list of over 4,096 refs is open,** by a reading of the code. It is read in chunks, and a chunk that a `get` had taken before its timeout is fetched again.

## The cost

A remote driver keeps the latest such result, and up to 64 MiB of earlier ones, until it gets them or drops their refs. A polling loop gets a transient error if its read makes no progress for 25 s, as a blocked `get` does.

## The test

`tests/fixed_issues/hang/remote_driver_that_polls_never_gets_a_large_value.py`, `tests/fixed_issues/promise/remote_drivers_large_exception_outlasts_its_timeout.py`, and two tests in `owner/reads/tests.rs`.
