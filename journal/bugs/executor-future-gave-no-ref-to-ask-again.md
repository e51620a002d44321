# An `Executor`'s future said to ask again, but gave no ref

## How it showed

A future ended with an error that was not final. Its call went on, and the result could not be had.

Found by an independent tester of the clients.

## The cause

A future can end only once, and its user never sees the ref.

## The fix

The error's `object_refs` has the ref. The future still ends, because `concurrent.futures.wait`, asyncio and joblib
could otherwise hear nothing for longer than 30 s.

## The cost

None.

## The test

`test_an_executors_call_can_be_read_after_its_future_has_met_a_transient_error` in
`tests/faults/test_pools_under_faults.py`.
