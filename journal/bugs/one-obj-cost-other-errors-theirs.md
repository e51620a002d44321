# One `obj` that could not be pickled cost other errors theirs

## How it showed

A value had two `AttributeError`s. One's `obj` was a lock, and the other's came back as `None` too.

Found by an independent tester of the fixes.

## The cause

Since [an earlier fix](trial-pickling-ran-reducers-twice.md), such a value was pickled again without any `obj`.

## The fix

On that second try, each `obj` is tried alone, once, and left out only if it fails.

## The cost

In such a value, a reducer inside an `obj` can run three times.

## The test

`test_an_obj_that_cannot_be_pickled_does_not_cost_another_error_its_own`, in `tests/api/test_task_errors.py`.
