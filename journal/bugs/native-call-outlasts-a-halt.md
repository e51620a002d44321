# A native call goes on in a halted worker that must stay

## How it showed

A task in a long call of `hashlib` was cancelled by force, in a worker whose earlier task had left a child. The task ended
with its error, but the call went on using a core.

Found by a developer or an independent reviewer, while fixing or attacking other bugs. Which of them was not recorded.

## The cause

[Such a worker is halted and kept](memory-kill-lost-earlier-objects.md), since killing it would lose the child. A halt takes
the GIL, which stops only Python code.

## The fix

This is open. Killing the worker loses other tasks' work, which is worse. Parking the thread in a signal handler is not
safe, because it may hold a lock of `malloc` that the link's thread needs. The cure is to hand unfinished tasks and living
actors over to another owner.

## The cost

None.

## The test

`tests/known_issues/promise/native_call_outlasts_a_halt.py`.
