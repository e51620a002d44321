# A failed `await` kept its caller's local variables

## How it showed

A method opened a stream with backpressure, awaited a ref that failed, caught the error and returned. The stream was never dropped,
so its source actor answered no call again. `ref.future().result()` did the same.

Found by an independent tester of the core.

## The cause

The error's traceback had frames of ours that led to the future, which kept the error. The caller's frame joined that cycle, and an
idle worker never runs the collector.

## The fix

The frame that reads the ref is taken out of the traceback, and `result` lets go of its future as the standard library's does.

## The cost

None. An error from unpickling a value keeps its own frames, and so still waits for the collector.

## The test

`test_a_caller_that_has_caught_a_refs_error_is_freed_without_the_collector` in `tests/api/test_futures.py`.
