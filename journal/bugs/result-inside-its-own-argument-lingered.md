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

The driver also searches from each record that it has inherited with one of its own refs inside. That frees a cycle through a
worker's object once that worker has gone.

**The rest is open.** The search does not follow the object of another living process, an inherited task, or a list of 16 refs or more, which
is pinned and not counted. It stops after 4,096 refs. A cycle through any of those stays until its job ends. A search across processes would need
all of their counts at one moment, and a mistake would forget the task of a result that is still wanted.

## The cost

While such results live, their owner follows up to 8,192 refs at each tick.

## The test

`test_a_result_inside_its_own_argument_is_freed`, `..._by_way_of_an_ended_actors_put_is_freed`, and `..._is_computed_again_while_anything_leads_to_it`. The rest is shown by
`tests/known_issues/promise/result_inside_its_own_argument_lingers.py`, which is expected to fail.
