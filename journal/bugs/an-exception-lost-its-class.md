# An exception lost its class

## How it showed

`except TheClass` did not catch a task's exception if the class had a property called `args`, or derived only from
`BaseException`.

Found by the independent review of a92818d.

## The cause

The combined error was filled in by assignment, which a property or a frozen dataclass refuses. Only an `Exception` was
combined at all.

## The fix

Its fields are stored directly, and every class but `SystemExit` and `KeyboardInterrupt` is combined. `await` still
raises a plain `RayTaskError` for the three classes that asyncio would mistake for the end of the coroutine.

## The cost

None.

## The test

`test_an_unusual_exception_is_caught_by_its_own_class` in `tests/api/test_task_errors.py`.
