# A forced cancellation lost what earlier tasks had put

## How it showed

A task put a value and gave its ref to an actor. A later, unrelated task in the same worker was cancelled with
`force=True`, and the actor got `OwnerDiedError`.

Found by a developer or an independent reviewer, while fixing or attacking other bugs. Which of them was not recorded.

## The cause

The node killed the worker at once.

## The fix

Every worker that must end in order to stop one task is treated as [a memory kill's victim](memory-kill-lost-earlier-objects.md)
is. If it may own what earlier tasks created, it is halted, and has 2 s to hand that over. If they have left tasks or
actors running, the halted process stays for those.

## The cost

Native code in such a task may run for up to 2 s after its cancellation, or until it returns in a process that stays.

## The test

`test_a_forced_cancellation_does_not_lose_what_an_earlier_task_put` in `tests/scheduling/test_out_of_memory.py`.
