# An exception arrived with other `args` than it was raised with

## How it showed

An exception whose `__init__` makes "no row 5" from 5 arrived as "no row no row 5". A value in its `__slots__` was
replaced by the default.

Found by an independent tester of the clients.

## The cause

As with plain pickle, the reader called `__init__` again, with the finished `args`.

## The fix

An exception whose class has a constructor in Python, or slots, and no pickling of its own is rebuilt from its state
(`_serialization/values/exception_state.py`). The pickler does this, so it also holds for a group's members, a pool's errors
and exceptions that are values.

## The cost

An exception that is a value, or a pool's error, can no longer be sent if one of its slots cannot be pickled.

## The test

`test_an_exception_keeps_its_args_and_slots_however_it_travels` in `tests/api/test_task_errors.py`.
