# A loss that may be temporary is never a task's result

## The problem

A driver was paused for 20 s while tasks read its refs. After 15 s their gets raised `OwnerDiedError`, as promised. The
exception then became each task's outcome, so the job failed although nothing had been lost. The same held for a queued
task, for a call to an actor on a paused node, for a generator whose driver had no node, and for a rerun, which forgot
its lineage when an input was out of reach. At 2f282e7 the test of this case ends with `RayTaskError(OwnerDiedError)`.

## The options

Only one design was built (1739f87). These alternatives were weighed on paper.

| Option | Why not |
|---|---|
| Let a `get` inside a task wait in silence | A waiter must be told within 30 s, and the task would keep its process for as long as the fault lasts. |
| Run the task again on a timer | It repeats the task's side effects every few seconds, for ever if a machine has vanished. |
| Let the worker that met the loss say when it is over | Its view is the right one, but it could not retire, and its death would need another rule. |

## The choice

A loss is final if the owner has died, no replica is left, or the object was freed. Every other loss is *transient*, and
is never recorded as a result. A task that meets a transient loss stays pending and is *blocked*. Its waiters and its
dependents get the error, by the same path that carries results. A task whose own code raised the error is *parked*
until its owner sees that the source is back.

The owner's view can be better than the worker's, so the parked task also waits out a backoff of 1 s, doubling to 8 s.

We measured it on five nodes of two CPUs, on a machine with a load of about 120. These are single runs, at b958119.

| | Result |
|---|---|
| 3,000 tasks read the driver's puts or call its actor, and the driver is paused for 20 s | right answer in 24.1 s; 38 attempts were told, the last after 15.2 s |
| The same, paused for 60 s | right answer in 63.9 s; 40 attempts were told |
| 50,000 tasks and one that sums them wait for a ref whose owner is paused | all told after 15.2 s; the sum comes 0.5 s after the owner resumes |
| The driver's CPU time while those are blocked | 8 ms in 10 s |

There is a price. A vanished machine is only silent, so what waits for it never fails for good, and calls queued behind
such a call wait too. `cancel` ends a blocked task at once, and one that nobody holds is dropped after an hour. A caller
that *repeats* a call after `ActorUnavailableError` now runs it twice, because the first is still queued; the message
says to get the same ref again.

## Wrong guesses

- **A wrapped error can be an outcome.** A child with `max_retries=0` records the transient error for good. Its parent
  should run again, since it will make a new child. But a task that was *given* that ref would run again for ever. So
  each raised loss has a number, and a task that fails twice in a row with the same number fails for good.
- **A task tied to a silent node** first gave its waiters a transient error (1739f87). The simulator's checker refused
  that: such a task has lost nothing. It now waits with a warning, as a task that no node can run does (25d7715).
- **A process ignored every report of its own silence,** so that a driver that resumes gets no stale error. The
  simulator found a hang in which the report kept being true. The report now takes effect if it is not withdrawn within
  5 s.
- **A call behind a blocked call** was given that call's error although its own input was lost too, so the error named
  the wrong object. The test of queued waiters caught it.

## Measuring it again

This command checks the same behaviour with fewer tasks:

```sh
TREADLE_TEST_PAUSE_S=60 pytest -k test_transient_losses
```
