# A result inside its own argument lingered

## How it showed

A task was given a ref to a pending object, and an actor then passed the task's result into that object. The program dropped both,
and the result stayed in the stores until the job ended.

Found by the developer who fixed [the loss that led to it](pending-ref-was-not-kept-for-a-rerun.md).

## The cause

The finished task keeps the object for a rerun, and the object keeps the result. Counts cannot free such a cycle. Not keeping the
object would bring the loss back.

## The fix

An owner notes each result that has a ref to a newer record of the same owner inside. It searches from those in turn, by trial
deletion, and forgets the tasks that only the cycle keeps (`owner/tasks/cycles.rs`).

**The rest is open.** The search does not follow another process's object, an inherited task, or a list of 16 refs or more, which
is pinned and not counted. It stops after 4,096 refs. A cycle through any of those stays until its job ends.

## The cost

While such results live, their owner follows up to 8,192 refs at each tick.

## The test

`test_a_result_inside_its_own_argument_is_freed`, and `..._is_computed_again_while_anything_leads_to_it`. The rest is shown by
`tests/known_issues/promise/result_inside_its_own_argument_lingers.py`, which is expected to fail.
