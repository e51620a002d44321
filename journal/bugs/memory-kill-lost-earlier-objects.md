# A memory kill lost what earlier tasks had created

## How it showed

A task put a value and gave its ref to an actor. A later task in the same worker leaked memory and was killed, and the
actor got `OwnerDiedError`.

## The cause

The node killed the worker at once, and only refs that a task has returned have an heir.

## The fix

A victim that has created records and has run earlier tasks is halted, as at the end of a drain, and hands its records to
the driver. It is killed if that takes over 2 s. What cannot be handed over is still lost: an actor, or a child that is
still running. Waiting for those would keep the memory for an unlimited time. A kill by the kernel gives no time at all.

## The cost

The victim's memory comes free up to 2 s later.

## The test

`test_a_memory_kill_does_not_lose_what_an_earlier_task_put` in `tests/scheduling/test_out_of_memory.py`. What is still
open is in `tests/known_issues/loss/memory_kill_loses_an_earlier_tasks_running_child.py`.
