# A native call goes on in a halted worker that must stay

## How it showed

A task in a long call of `hashlib` was cancelled by force, in a worker whose earlier task had left a child. The task ended
with its error, but the call went on using a core.

Found by a developer or an independent reviewer, while fixing or attacking other bugs. Which of them was not recorded.

## The cause

[Such a worker is halted and kept](memory-kill-lost-earlier-objects.md), since killing it would lose the child. A halt takes
the GIL, which stops only Python code.

## The fix

Killing the worker would lose other tasks' work. So after 2 s the rest of its process group is killed, and each thread that
still runs is parked in a signal handler. A thread may hold a lock that the link's thread needs, such as one of `malloc`.
The handler therefore parks it only if it was interrupted outside the system's libraries and the extension, and is otherwise
tried again. That also stops a call that never lets go of the GIL.

Still open: the worker's GPU memory stays in use until it exits. The cure is to hand unfinished tasks and living actors over
to another owner. There was no GPU to test with.

## The cost

A halted worker that stays looks at its threads 20 times a second. A thread that blocks signals is not stopped. A thread
that is parked in the constructor of a library that it is loading keeps the loader's lock, which could freeze the worker.

## The test

`test_a_forced_cancellation_stops_native_calls_and_subprocesses_in_a_worker_that_stays`.
A halted worker is now [killed for its GPU](../exclusive-resources.md), which `tests/scheduling/test_exclusive_resources.py` checks.
