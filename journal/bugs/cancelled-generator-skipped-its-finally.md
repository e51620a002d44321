# A cancelled generator did not run its `finally` clause

## How it showed

`test_the_rerun_of_an_endless_generator_that_had_crashed_is_stopped` failed in CI, and in 2 of 24 runs on a busy machine. A generator that
only yields items of 1 MiB lost its `finally` clause in 20 cancellations of 20, at d757a03a too. Nothing was printed.

Found by a tester who traced that failure.

## The cause

A cancellation that came while an item was being stored was raised twice. The loop that stores items saw the request and closed the
generator. The signal's handler then ran at the first Python instruction, which was that of the `finally` clause, and raised there. Python
discards an exception from a generator that is being finalised.

The first guess was that the rerun had been halted as a superseded attempt, since that rule was new. No such path exists.

## The fix

Native code that raises the interruption takes the task's one interruption (`Cancellation::raise_now`), so the handler raises none.

## The cost

None.

## The test

`test_a_generator_that_is_cancelled_between_its_items_runs_its_finally_clause` in `tests/api/test_generators.py`.
