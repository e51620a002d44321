# The `obj` of an `AttributeError`'s subclass was sent wrongly

## How it showed

A class that set `self.obj` to an object with a lock gave `SerializationError` in a pool and in a result. One that
passed `obj=` to the builtin's constructor arrived without it. Plain pickle carries both. Also, a subclass of `OSError`
with `errno` in its own `__slots__` arrived with another text.

Found by an independent tester of the fixes.

## The cause

Exceptions are rebuilt without their constructors. Whether `obj` came from one is judged by the names in its code, and
keyword arguments were not among them. An `obj` that was judged so had to be picklable. A builtin's slot that a subclass
hides was not sent.

## The fix

`obj` is sent if a constructor names it in either way and it can be pickled. Otherwise it is left out, as plain pickle
always leaves it out. Every slot is sent, hidden or not.

## The cost

A value with an `obj` that cannot be pickled is pickled twice. At first [every `obj` was](trial-pickling-ran-reducers-twice.md).

## The test

`test_an_exception_that_pickle_can_carry_arrives_unchanged` and
`test_an_attribute_errors_obj_is_sent_if_it_can_be_and_is_otherwise_left_out` in `tests/api/test_task_errors.py`.
