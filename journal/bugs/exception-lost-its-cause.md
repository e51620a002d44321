# An exception lost what it was raised from

## How it showed

After `raise ValueError from error` in a task, the reader's `cause.__cause__` was `None`. Only the traceback's text had it.

Found by a tester, from the list of what a value still lost.

## The cause

Pickle leaves `__cause__` out.

## The fix

Each link of the chain is pickled apart, so one that cannot be pickled or unpickled is replaced by an error that says so, and harms no other.
The `RayTaskError` itself is not linked: its traceback would show the chain twice, and a link would hide its own `__context__` from
the search for a loss that is not final. A `__context__` is not sent, since nobody asked for it, and it is often large.

## The cost

The chain counts towards the 8 MiB above which an exception is stored. A ref inside it is kept until the job ends, as one inside the exception is.

## The test

`test_an_exception_keeps_what_it_was_raised_from`, in `tests/api/test_task_errors.py`.
