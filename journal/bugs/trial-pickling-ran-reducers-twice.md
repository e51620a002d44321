# A trial pickling ran a user's reducer twice

## How it showed

A value whose reducer drains an iterator arrived empty if it was an exception's `obj`, or an attribute of a class that a
task had defined. Ten thousand errors with one `obj` took 21 s to return.

Found by an independent tester of the fixes.

## The cause

The fixes for [`obj`](attribute-errors-obj-is-sent-wrongly.md) and for [classes that were
sent](class-that-was-sent-is-not-recomputed.md) each pickled something and threw the pickle away.

## The fix

There is no trial for `obj`. A value that holds an `AttributeError` and cannot be pickled is tried once more without any
`obj`. A class gets no digest, and so a random id as before, if describing it would run a reducer that is neither
Python's nor Treadle's.

## The cost

A result with such a class in it is still not computed again if the class had been sent before. In a value that has to
be tried again, reducers that came before the unpicklable `obj` run twice.

## The test

`test_a_reducer_runs_only_once` in `tests/api/test_task_errors.py`.
